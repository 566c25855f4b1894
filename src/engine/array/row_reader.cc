#include "engine/array/row_reader.h"

#include <algorithm>

namespace ecvol {
namespace {

constexpr size_t kMaxMergedBlockCount = 64;
constexpr Duration kMemberPollInterval = 10ms;
// Decoding costs k reads, so under overload an early hedge would add to what made the disks late.
constexpr int kHedgeDelayFactor = 4;

// Shared with the disk requests, which outlive a read that was answered by decoding.
class RowReader : public std::enable_shared_from_this<RowReader> {
 public:
  RowReader(Array& array, Channels& channels, std::vector<RowRead> rows)
      : array_(array), layout_(array.context.layout), channels_(channels), rows_(std::move(rows)) {}

  Task<std::vector<RowRead>> run(RowReadOptions options) {
    skips_lost_blocks_ = options.skips_lost_blocks;
    while (!array_.context.scope.is_stopped()) {
      const TimePoint now = get_time();
      ++round_;
      round_request_count_ = 0;
      const Outcome outcome = advance_rows(now);
      const bool waits_for_members = options.waits_for_members && !array_.sessions.is_failing_fast();
      if (outcome == Outcome::kComplete || (outcome == Outcome::kBlocked && !waits_for_members) ||
          array_.sessions.try_expire_request(options.deadline, now)) {
        break;
      }
      const Duration delay = outcome == Outcome::kBlocked ? kMemberPollInterval : get_hedge_delay();
      co_await answered_.wait(answered_.get_ticket(),
                              std::min(now + delay, array_.sessions.get_wake_time(options.deadline, now)));
    }
    is_finished_ = true;
    co_return std::move(rows_);
  }

 private:
  enum class Outcome : uint8_t { kComplete, kBlocked, kReading };
  struct Target {
    uint32_t row_index = 0;
    uint32_t version = 0;
  };
  using Targets = absl::InlinedVector<Target, 2>;
  // The reads of one member.
  struct Run {
    void reserve(size_t block_count) {
      io.buffers.reserve(block_count);
      io.blocks.reserve(block_count);
      io.ranges.reserve(block_count);
      targets.reserve(block_count);
    }
    MemberIo io;
    Targets targets;
  };

  Duration get_hedge_delay() const { return kHedgeDelayFactor * channels_.get_hedge_delay(); }

  Outcome advance_rows(TimePoint now) {
    // The sessions are read before the validity: a disk that is replaced is invalid before its session starts.
    BitMask connected;
    for (const uint32_t member : layout_.get_all_members()) {
      session_ids_[member] = array_.sessions.get_session_id(member);
      if (session_ids_[member] != kNoSession) connected.insert(member);
    }
    std::optional<BitMask> responsive;
    Outcome outcome = Outcome::kComplete;
    runs_.clear();
    if (rows_.size() > 1) runs_.reserve(layout_.get_member_count());
    for (const RowRead& row : rows_) array_.overlay.prefetch_row(row.row);
    for (uint32_t index = 0; index < rows_.size(); ++index) {
      RowRead& row = rows_[index];
      if (row.is_successful || try_finish_row(row)) continue;
      if (!responsive) responsive = channels_.get_responsive_members(now, get_hedge_delay()) & connected;
      const BitMask invalid = array_.validity.get_invalid_members(row.row);
      std::optional<BitMask> plan = plan_row(row, layout_.get_positions(row.row, *responsive - invalid));
      if (!plan) plan = plan_around_late_members(row, layout_.get_positions(row.row, connected - invalid));
      outcome = std::max(outcome, plan ? Outcome::kReading : Outcome::kBlocked);
      if (!plan || (*plan - row.pending).is_empty()) continue;
      if (!row.pending.is_empty()) array_.context.counters.hedged_reads.add();
      for (const uint32_t position : *plan - row.pending) add_read(index, position);
    }
    for (auto& [member, run] : runs_) submit_run(member, std::move(run));
    return outcome;
  }

  bool try_finish_row(RowRead& row) {
    // Before the refresh: a write that clears the mark has then changed the version, too.
    for (const uint32_t position : skips_lost_blocks_ ? row.first_choice : BitMask{}) {
      if (array_.validity.has_mark(layout_.get_member(row.row, position), RowMark::kLost, row.row))
        row.lost.insert(position);
    }
    row.first_choice = row.first_choice - row.lost;
    array_.overlay.refresh_snapshot(row);
    if (!row.present.contains_all(row.first_choice) &&
        !(row.second_choice && row.present.contains_all(*row.second_choice))) {
      if (row.present.get_count() < layout_.data_count) return false;
      const BitMask sources = row.present.take_lowest(layout_.data_count);
      const BitMask targets = row.first_choice - row.present;
      CodewordBuffers buffers;
      for (const uint32_t position : targets) row.blocks[position] = Block::allocate();
      for (const uint32_t position : sources | targets) buffers[position] = row.blocks[position].data();
      array_.context.code.compute_positions(kBlockSize, sources, buffers, targets, buffers);
      row.present = row.present | targets;
      array_.context.counters.decoded_reads.add();
    }
    row.is_successful = true;
    return true;
  }

  // The fewest positions among `readable` that complete the row.
  std::optional<BitMask> plan_row(const RowRead& row, BitMask readable) const {
    std::optional<BitMask> best;
    const auto consider = [&](BitMask missing) {
      if (readable.contains_all(missing) &&
          (!best || (missing - row.pending).get_count() < (*best - row.pending).get_count())) {
        best = missing;
      }
    };
    consider(row.first_choice - row.present);
    if (row.second_choice) consider(*row.second_choice - row.present);
    const uint32_t missing_count = layout_.data_count - row.present.get_count();
    const BitMask candidates = readable - row.present;
    if (candidates.get_count() >= missing_count) {
      const BitMask reused = (candidates & row.pending).take_lowest(missing_count);
      consider(reused | (candidates - reused).take_lowest(missing_count - reused.get_count()));
    }
    return best;
  }

  // Too few members are responsive. It is unknown which of the others is hung, so a later round asks them all.
  std::optional<BitMask> plan_around_late_members(const RowRead& row, BitMask readable) const {
    const std::optional<BitMask> plan = plan_row(row, readable);
    if (plan && round_ > 2 && !row.pending.is_empty() && (readable | row.present).get_count() > layout_.data_count) {
      return readable - row.present;
    }
    return plan;
  }

  void add_read(uint32_t row_index, uint32_t position) {
    RowRead& row = rows_[row_index];
    const uint32_t member = layout_.get_member(row.row, position);
    auto entry = std::ranges::find(runs_, member, &std::pair<uint32_t, Run>::first);
    if (entry == runs_.end()) entry = runs_.emplace(runs_.end(), member, Run{});
    Run& run = entry->second;
    if (run.targets.size() == max_merged_count_) submit_run(member, std::exchange(run, {}));
    if (run.targets.size() == 2) run.reserve(std::min(rows_.size(), kMaxMergedBlockCount));
    run.io.add_range(layout_.get_row_offset(row.row), kBlockSize);
    run.io.add_block(Block::allocate());
    run.targets.push_back({row_index, row.versions[position]});
    row.pending.insert(position);
  }

  void submit_run(uint32_t member, Run run) {
    ++round_request_count_;
    channels_.submit(member, session_ids_[member], std::move(run.io),
                     [self = shared_from_this(), member, session_id = session_ids_[member], round = round_,
                      targets = std::move(run.targets)](const Status& status, MemberIo& io) {
                       if (self->is_finished_) return;
                       self->store_blocks(member, session_id, targets, status, io);
                       const bool is_round_answered = round == self->round_ && --self->round_request_count_ == 0;
                       const bool is_awaited_late_answer = round != self->round_ && self->round_request_count_ == 0;
                       if (is_round_answered || is_awaited_late_answer) self->answered_.notify_all();
                     });
  }

  void store_blocks(uint32_t member, SessionId session_id, const Targets& targets, const Status& status, MemberIo& io) {
    // The next round reads single blocks, to find the bad ones.
    if (absl::IsDataLoss(status)) max_merged_count_ = 1;
    for (size_t index = 0; index < targets.size(); ++index) {
      RowRead& row = rows_[targets[index].row_index];
      const uint32_t position = layout_.get_position(row.row, member);
      row.pending.erase(position);
      if (absl::IsDataLoss(status) && targets.size() == 1) {
        array_.report_media_error(row.row, member, targets[index].version, session_id);
      }
      if (!status.ok() || row.is_successful || row.present.contains(position)) continue;
      row.present.insert(position);
      row.blocks[position] = std::move(io.blocks[index]);
      row.versions[position] = targets[index].version;
    }
  }

  Array& array_;
  const Layout& layout_;
  Channels& channels_;
  std::vector<RowRead> rows_;
  std::array<SessionId, kMaxMemberCount> session_ids_{};
  absl::InlinedVector<std::pair<uint32_t, Run>, 1> runs_;  // Each member's open run in this round.
  size_t max_merged_count_ = kMaxMergedBlockCount;
  uint64_t round_ = 0;
  size_t round_request_count_ = 0;
  bool skips_lost_blocks_ = false;
  bool is_finished_ = false;
  Notifier answered_;
};

}  // namespace

Task<std::vector<RowRead>> read_rows(Array& array, Channels& channels, std::vector<RowRead> rows,
                                     RowReadOptions options) {
  const auto reader = std::make_shared<RowReader>(array, channels, std::move(rows));
  co_return co_await reader->run(options);
}

}  // namespace ecvol
