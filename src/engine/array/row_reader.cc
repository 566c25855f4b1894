#include "engine/array/row_reader.h"

#include <absl/container/flat_hash_set.h>

#include <algorithm>

#include "engine/format/marker_block.h"

namespace ecvol {
namespace {

constexpr size_t kMaxMergedBlockCount = 64;
constexpr Duration kMemberPollInterval = 10ms;
constexpr Duration kLockPollInterval = 20us;
// One of the locks of more rows may be held most of the time.
constexpr size_t kMaxPolledRowCount = 32;
constexpr Duration kLoadPollInterval = 100ms;
// Decoding costs k reads, so under overload an early hedge would add to what made the disks late.
constexpr int kHedgeDelayFactor = 4;
// A member is late only at this multiple of the latency of k others. A burst delays all disks alike, and would
// otherwise multiply its own reads by k.
constexpr int kDecodeLatencyFactor = 4;

// Shared with the disk requests, which outlive a read that was answered by decoding.
class RowReader : public std::enable_shared_from_this<RowReader> {
 public:
  RowReader(Array& array, Channels& channels, std::vector<RowRead> rows, RowReadOptions options)
      : array_(array), layout_(array.context.layout), channels_(channels), options_(options), rows_(std::move(rows)) {}

  Task<std::vector<RowRead>> run() {
    while (!array_.context.scope.is_stopped()) {
      if (is_lookup_blocked()) {
        co_await sleep_for(kLockPollInterval);
        continue;
      }
      const TimePoint now = get_time();
      if (++round_ == 1) start_time_ = now;
      round_request_count_ = 0;
      const uint64_t load_ticket = array_.checksums_loaded.get_ticket();
      const Outcome outcome = advance_rows(now);
      // Sessions remembers the outages, and leaves the short ones out.
      if (has_blocked_row_ && !is_outage_) options_.deadline.add_blockage(now);
      const bool waits_for_members = options_.waits_for_members && !array_.sessions.is_failing_fast();
      if (outcome == Outcome::kBlocked && waits_for_members && is_waiting_for_checksums()) {
        co_await array_.checksums_loaded.wait(load_ticket, now + kLoadPollInterval);
        continue;
      }
      if (outcome == Outcome::kComplete || (outcome == Outcome::kBlocked && !waits_for_members) ||
          array_.sessions.try_expire_request(options_.deadline, now, get_blockage(now))) {
        break;
      }
      if (outcome == Outcome::kDeferred) {
        std::exchange(options_.deferred_reads, nullptr)->push_back(finish_deferred_rows(shared_from_this()));
        co_return rows_;
      }
      if (waits_for_members && has_blocked_row_) array_.blocked_read_time = now;
      // A row may wait only for its entries, whose table block a member's return or a repair makes readable again.
      if (outcome == Outcome::kBlocked)
        absl::erase_if(table_blocks_, [](const auto& entry) { return !entry.second.block; });
      const Duration delay = outcome == Outcome::kBlocked ? kMemberPollInterval : get_hedge_delay();
      // The requests started after `now`, and must count as late when this wait ends.
      co_await answered_.wait(answered_.get_ticket(),
                              std::min(get_time() + delay, array_.sessions.get_wake_time(options_.deadline, now)));
    }
    is_finished_ = true;
    co_return std::move(rows_);
  }

 private:
  enum class Outcome : uint8_t { kComplete, kBlocked, kDeferred, kReading };
  struct Target {
    uint32_t row_index = 0;
    uint32_t version = 0;
  };
  using Targets = absl::InlinedVector<Target, 2>;
  // The reads of one disk.
  struct Run {
    void reserve(size_t block_count) {
      io.buffers.reserve(block_count);
      io.blocks.reserve(block_count);
      io.ranges.reserve(block_count);
      targets.reserve(block_count);
    }
    uint32_t member = 0;
    MemberIo io{.retain_buffers = retain_blocks};
    Targets targets{};
  };

  struct ReadSources {
    BitMask answering;  // Members without a late request.
    BitMask preferred;  // Those of them that are not slow, and have not been late recently.
  };

  static Task<> finish_deferred_rows(std::shared_ptr<RowReader> self) {
    for (RowRead& row : self->rows_) row.is_successful = !row.is_deferred;
    co_await self->run();
  }

  // The owner of a lock may have lost its CPU. A foreground thread that slept on it would delay all its requests.
  bool is_lookup_blocked() const {
    return channels_.get_traffic_class() == TrafficClass::kForeground && rows_.size() <= kMaxPolledRowCount &&
           std::ranges::any_of(rows_, [this](const RowRead& row) { return array_.checksums.is_row_locked(row.row); });
  }

  Duration get_hedge_delay() const { return kHedgeDelayFactor * channels_.get_hedge_delay(); }

  ReadSources find_sources(BitMask connected, TimePoint now) const {
    const BitMask slow = array_.sessions.slow_members;
    if (channels_.get_responsive_members(now, get_hedge_delay()).contains_all(connected))
      return {connected, connected - slow};
    const Duration late_latency =
        std::max(get_hedge_delay(), kDecodeLatencyFactor * channels_.estimate_decode_latency(now));
    return {channels_.get_answering_members(now, late_latency),
            channels_.get_responsive_members(now, late_latency) - slow};
  }

  // A row that is checked by its parity needs every block. Once it has a spare one, members that are very late count as
  // lost, because a sector that never answers would otherwise hold the reader until its session ends (P4).
  BitMask find_dispensable_blocks(const RowRead& row, BitMask connected, TimePoint now) const {
    if (!row.needs_every_block || row.present.get_count() <= layout_.data_count ||
        now < start_time_ + array_.context.timeouts.redundant_read_timeout)
      return {};
    return row.pending - (layout_.get_positions(row.row, find_sources(connected, now).answering) - row.mirrored);
  }

  // The pending positions that their disks have passed over. Each takes most of the I/O timeout to become a media
  // error.
  BitMask find_hung_blocks(const RowRead& row, TimePoint now) const {
    BitMask hung;
    for (const uint32_t position :
         now > start_time_ + array_.context.options.absence_timeout ? row.pending : BitMask{}) {
      if (channels_.has_hung_read(row.get_slot(layout_, position), layout_.get_row_offset(row.row)))
        hung.insert(position);
    }
    return hung;
  }

  // Failures in different rows damage none of them, and must not fail the requests of an overloaded set (P7).
  bool has_excess_failures(const RowRead& row) const {
    const BitMask valid_members = array_.sessions.get_readable_members(row.row);
    return (layout_.get_positions(row.row, valid_members) - (row.failed - row.present)).get_count() <
           layout_.data_count;
  }

  void record_failures(RowRead& row, BitMask positions) {
    row.failed = row.failed | positions;
    if (!has_excess_failures(row)) return;
    has_found_excess_failures_ = true;
    options_.deadline.add_blockage(get_time());
    if (get_time() >= start_time_ + array_.context.timeouts.redundant_read_timeout)
      array_.sessions.record_excess_read_failures();
  }

  bool should_defer_row(const RowRead& row, TimePoint now) const {
    if (!row.is_deferrable || options_.deferred_reads == nullptr) return false;
    // Such rows come in runs, and each would hold the journal's tail up (P7). So after the first one a late read
    // suffices, unless all disks are late, as in an overload.
    if (const Duration timeout = array_.context.timeouts.redundant_read_timeout;
        now >= start_time_ + timeout && array_.sessions.has_excess_read_failures() &&
        !channels_.get_answering_members(now, timeout).is_empty()) {
      return true;
    }
    return !row.failed.is_empty() && now >= start_time_ + array_.context.options.absence_timeout &&
           has_excess_failures(row);
  }

  Blockage get_blockage(TimePoint now) const {
    // A reader that does not wait for members holds rows or a takeover up, so slow disks also end it at its deadline.
    if (!options_.waits_for_members) return now >= options_.deadline.time ? Blockage::kPresent : Blockage::kNone;
    if (has_blocked_row_ || options_.is_blocked) return Blockage::kPresent;
    return has_found_excess_failures_ ? Blockage::kPast : Blockage::kNone;
  }

  bool is_waiting_for_checksums() const {
    return array_.checksums.exists() && array_.checksums.is_loading() && !array_.sessions.has_excess_loss();
  }

  void prefetch_rows() const {
    PrefetchList prefetches;
    for (const RowRead& row : rows_) {
      if (!row.is_successful) array_.prefetch_row(row.row, prefetches);
    }
    prefetches.start_prefetches();
    // The first round has no blocks to check.
    if (round_ == 1 || rows_.empty()) return;
    rows_.front().prefetch_blocks(layout_.get_data_positions());
    for (const RowRead& row : rows_) {
      if (!row.is_successful && !row.first_choice.is_empty())
        array_.checksums.prefetch_entry({row.row, *row.first_choice.begin()}, /*is_for_change=*/false, prefetches);
    }
  }

  Outcome advance_rows(TimePoint now) {
    // This precedes the sessions, so the first round after an outage has the session that ended it.
    is_outage_ = array_.sessions.has_excess_loss();
    // The sessions are read before the validity: a disk that is replaced is invalid before its session starts.
    connected_slots_ = {};
    has_new_session_ = false;
    for (const uint32_t slot : array_.sessions.get_connected_slots()) {
      const SessionId previous_id = std::exchange(session_ids_[slot], array_.sessions.get_session_id(slot));
      if (session_ids_[slot] == kNoSession) continue;
      connected_slots_.insert(slot);
      has_new_session_ |= session_ids_[slot] != previous_id;
    }
    const BitMask connected = connected_slots_ & layout_.get_all_members();
    std::optional<ReadSources> sources;
    Outcome outcome = Outcome::kComplete;
    has_blocked_row_ = false;
    runs_.clear();
    if (rows_.size() > 1) runs_.reserve(layout_.get_member_count());
    prefetch_rows();
    for (uint32_t index = 0; index < rows_.size(); ++index) {
      RowRead& row = rows_[index];
      if (row.is_successful) continue;
      if (index + 1 < rows_.size()) rows_[index + 1].prefetch_blocks(layout_.get_data_positions());
      if (!try_refresh_row(row, now)) {
        has_blocked_row_ = true;
        outcome = std::max(outcome, Outcome::kBlocked);
        continue;
      }
      const BitMask mirrored_members = array_.validity.get_mirrored_members(row.row, connected_slots_);
      const BitMask row_members = connected | mirrored_members;
      BitMask invalid = array_.validity.get_invalid_members(row.row) - mirrored_members;
      for (const uint32_t position : array_.undetermined_rows.get_unknown_positions(row.row))
        invalid.insert(layout_.get_member(row.row, position));
      const BitMask readable = layout_.get_positions(row.row, row_members - invalid);
      const Outcome check_outcome = check_row(row, readable - find_dispensable_blocks(row, connected, now));
      row.is_successful = check_outcome == Outcome::kComplete;
      row.is_damaged = row.is_deferred = false;
      if (row.is_successful) find_poison_blocks(row);
      if (row.is_successful) continue;
      if (!sources) sources = find_sources(connected, now);
      std::optional<BitMask> plan;
      if (check_outcome == Outcome::kReading && !row.needs_every_block) {
        // Nothing measures a mirror's latency, so it is the last choice.
        const BitMask preferred = readable & layout_.get_positions(row.row, sources->preferred - mirrored_members);
        plan = plan_row(row, preferred);
        if (!plan)
          plan = plan_row(row, readable & layout_.get_positions(row.row, sources->answering - mirrored_members));
        if (!plan) plan = plan_around_late_members(row, readable);
        for (const uint32_t position : (row.first_choice & readable) - preferred - plan.value_or(readable) -
                                           layout_.get_positions(row.row, mirrored_members))
          channels_.probe_latency(layout_.get_member(row.row, position), layout_.get_row_offset(row.row), now);
      } else if (check_outcome == Outcome::kReading && !row.present.contains_all(readable)) {
        plan = readable - row.present;
      }
      if (const BitMask hung = plan ? find_hung_blocks(row, now) : BitMask{}; !hung.is_empty()) {
        record_failures(row, hung);
        // Further sectors of the row may hang too, and must not time out one after the other (P4).
        plan = readable - row.present;
        // A member that answers nothing on this connection cannot show that its sector hangs too.
        const BitMask answering = channels_.get_answering_members(now, array_.context.options.absence_timeout);
        const BitMask stalled = hung | (row.pending - row.mirrored - layout_.get_positions(row.row, answering));
        has_blocked_row_ |= row.needs_every_block && !row.awaits_comparison ? (*plan - stalled).is_empty()
                                                                            : !plan_row(row, readable - stalled);
      }
      row.is_damaged = !plan && check_outcome != Outcome::kBlocked && is_row_damaged(row, row_members, invalid);
      if (row.is_damaged && options_.waits_for_members) array_.verification_queue.add_row(row.row);
      if (row.is_damaged && options_.skips_damaged_rows) continue;
      has_blocked_row_ |= !plan && !is_waiting_for_checksums();
      row.is_deferred = plan && should_defer_row(row, now);
      outcome = std::max(outcome, row.is_deferred ? Outcome::kDeferred : plan ? Outcome::kReading : Outcome::kBlocked);
      if (!plan || (*plan - row.pending).is_empty()) continue;
      if (!row.pending.is_empty()) array_.context.counters.hedged_reads.add();
      for (const uint32_t position : *plan - row.pending) add_read(index, position, mirrored_members);
    }
    for (auto& [slot, run] : runs_) submit_run(slot, std::move(run));
    if (!missing_table_blocks_.empty()) {
      ++round_request_count_;
      array_.context.scope.get_tasks().spawn(
          load_table_blocks(shared_from_this(), std::exchange(missing_table_blocks_, {}), round_));
    }
    return outcome;
  }

  // The first time after `now` at which a block of `row` with an inferred media error may be read again (S6).
  TimePoint find_next_retry_time(uint64_t row, TimePoint now) const {
    TimePoint next_time = kNoDeadline;
    for (const uint32_t slot : array_.sessions.get_connected_slots()) {
      const TimePoint retry_time =
          array_.sessions.get_activity(slot).failed_reads.get_retry_time(layout_.get_row_offset(row));
      if (retry_time > now) next_time = std::min(next_time, retry_time);
    }
    return next_time;
  }

  // Has a window read the suspect blocks of a row with lost ones again. Returns whether to wait for a window, because
  // media errors may have ended or a member may have returned since the last retry (A10).
  bool request_verification(RowRead& row, TimePoint now) {
    if (!row.verification || *row.verification == VerificationState::kSkipped || has_new_session_ ||
        now >= row.next_verification_time) {
      row.verification = array_.verification_queue.add_row(row.row);
      row.next_verification_time = find_next_retry_time(row.row, now);
    }
    const BitMask lost = array_.get_marked_positions(row.row, layout_.get_data_positions(), RowMark::kLost);
    if ((array_.get_marked_positions(row.row, lost, RowMark::kUnproven) |
         array_.get_marked_positions(row.row, lost, RowMark::kContradicted)) == lost &&
        array_.get_marked_positions(row.row, layout_.get_all_members(), RowMark::kRepairable).is_empty()) {
      return false;
    }
    // In an outage no window has all of the row, so the read waits and expires like any other (P4).
    if (is_outage_) {
      outage_time_ = now;
      return true;
    }
    const TimePoint end_time = std::max(start_time_, outage_time_) + array_.context.timeouts.bad_block_retry_timeout;
    return now < end_time && (!row.verification || *row.verification != VerificationState::kFinished ||
                              row.next_verification_time < end_time);
  }

  // Returns false while the row waits for a window.
  bool try_refresh_row(RowRead& row, TimePoint now) {
    if (options_.skips_lost_blocks) {
      // Before the refresh: a write that clears the mark has then changed the version, too.
      const auto get_lost_positions = [&] {
        return array_.get_marked_positions(row.row, row.first_choice, RowMark::kLost);
      };
      if (!get_lost_positions().is_empty()) {
        if (request_verification(row, now)) return false;
        row.lost = row.lost | get_lost_positions();
      }
      row.answered = row.first_choice = row.first_choice - row.lost;
    }
    array_.overlay.refresh_snapshot(row);
    if (!row.second_choice) return true;
    row.distrusted = array_.get_marked_positions(row.row, row.first_choice, RowMark::kLost) |
                     array_.get_marked_positions(row.row, row.first_choice & row.present, RowMark::kRepairable);
    // A read-modify-write would carry an error of one disk's parity to the member's other disks (P6).
    if (!(connected_slots_ - layout_.get_all_members()).is_empty()) {
      const BitMask members = array_.sessions.get_members_with_connected_mirror();
      row.distrusted = row.distrusted | (layout_.get_positions(row.row, members) & layout_.get_parity_positions());
    }
    return true;
  }

  // The state log may have dropped their marks (M8).
  void find_poison_blocks(RowRead& row) {
    for (const uint32_t position : row.answered) {
      if (!is_poison_block(array_.context.hash, layout_.get_address({row.row, position}), row.blocks[position].data()))
        continue;
      row.lost.insert(position);
      if (!array_.validity.has_mark(layout_.get_member(row.row, position), RowMark::kPoisoned, row.row))
        array_.overlay.try_mark_invalid(row.row, position, row.versions[position], RowMark::kPoisoned);
    }
  }

  // Returns kReading if more blocks may complete the row.
  Outcome check_row(RowRead& row, BitMask readable) {
    if (row.has_choice(row.published - row.distrusted)) return Outcome::kComplete;
    const BitMask positions = row.present.get_count() < layout_.data_count ? row.present : layout_.get_all_members();
    RowChecksums checksums;
    // A replayed write of a deleted volume may meet rows that are partly zeroed.
    const bool is_freeing = array_.get_extent_state(row.row / layout_.get_extent_row_count()) == ExtentState::kFreeing;
    if (const auto id =
            is_freeing ? std::nullopt : array_.checksums.find_checksums(row.row, positions, table_blocks_, checksums)) {
      if (is_table_unreachable_) return Outcome::kBlocked;
      if (requested_table_blocks_.insert(id->index).second) missing_table_blocks_.push_back(*id);
      row.needs_every_block = false;
      return Outcome::kReading;
    }
    // A stale block and a stale parity confirm each other, so no read precedes the load of the entries (K2).
    if (checksums.check == RowCheck::kParity && checksums.is_loading) return Outcome::kBlocked;
    return try_complete_row(array_, checksums, readable, row) ? Outcome::kComplete : Outcome::kReading;
  }

  // Whether a row that cannot be read has lost too many blocks for good, or has more wrong ones than at most p lost
  // members leave parity for.
  bool is_row_damaged(const RowRead& row, BitMask connected, BitMask invalid) const {
    const BitMask valid = layout_.get_positions(row.row, layout_.get_all_members() - invalid) | row.published;
    BitMask bad;
    for (const RowMark mark : kDefectMarks)
      bad = bad | array_.get_marked_positions(row.row, layout_.get_all_members(), mark);
    return valid.get_count() < layout_.data_count ||
           ((valid | bad) & layout_.get_positions(row.row, connected)).get_count() >= layout_.data_count;
  }

  static Task<> load_table_blocks(std::shared_ptr<RowReader> self, std::vector<TableBlockId> ids, uint64_t round) {
    // The caller is still planning its round.
    co_await yield_execution();
    self->is_table_unreachable_ |=
        !co_await read_table_blocks(self->array_, self->channels_, ids, self->options_, self->table_blocks_);
    for (const TableBlockId& id : ids) self->requested_table_blocks_.erase(id.index);
    self->finish_request(round);
  }

  void finish_request(uint64_t round) {
    const bool is_round_answered = round == round_ && --round_request_count_ == 0;
    const bool is_awaited_late_answer = round != round_ && round_request_count_ == 0;
    if (is_round_answered || is_awaited_late_answer) answered_.notify_all();
  }

  // The fewest positions among `readable` that complete the row.
  std::optional<BitMask> plan_row(const RowRead& row, BitMask readable) const {
    std::optional<BitMask> best;
    uint32_t best_cost = 0;
    const auto consider = [&](BitMask missing, uint32_t extra_cost) {
      const uint32_t cost = (missing - row.pending).get_count() + extra_cost;
      if (!readable.contains_all(missing) || (best && cost >= best_cost)) return;
      best = missing;
      best_cost = cost;
    };
    if ((row.first_choice & row.distrusted).is_empty()) consider(row.first_choice - row.present, 0);
    if (row.second_choice) consider(*row.second_choice - row.present, row.second_choice_cost);
    const uint32_t missing_count = layout_.data_count - std::min(layout_.data_count, row.present.get_count());
    const BitMask candidates = readable - row.present;
    if (candidates.get_count() >= missing_count) {
      const BitMask reused = (candidates & row.pending).take_lowest(missing_count);
      consider(reused | (candidates - reused).take_lowest(missing_count - reused.get_count()), row.second_choice_cost);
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

  void add_read(uint32_t row_index, uint32_t position, BitMask mirrored_members) {
    RowRead& row = rows_[row_index];
    const uint32_t member = layout_.get_member(row.row, position);
    const std::optional<uint32_t> slot =
        mirrored_members.contains(member) ? array_.validity.select_slot(member, row.row, connected_slots_) : member;
    // The mirror's block has just become invalid, so the next round has another plan.
    if (!slot) return;
    row.set_slot(layout_, position, *slot);
    auto entry = std::ranges::find(runs_, *slot, &std::pair<uint32_t, Run>::first);
    if (entry == runs_.end()) entry = runs_.emplace(runs_.end(), *slot, Run{.member = member});
    Run& run = entry->second;
    if (run.targets.size() == max_merged_count_) submit_run(*slot, std::exchange(run, {.member = member}));
    if (run.targets.size() == 2) run.reserve(std::min(rows_.size(), kMaxMergedBlockCount));
    run.io.add_range(layout_.get_row_offset(row.row), kBlockSize);
    run.io.add_block(Block::allocate());
    run.targets.emplace_back(row_index, row.versions[position]);
    row.pending.insert(position);
  }

  void submit_run(uint32_t slot, Run run) {
    ++round_request_count_;
    channels_.submit(slot, session_ids_[slot], std::move(run.io),
                     [self = shared_from_this(), member = run.member, slot, session_id = session_ids_[slot],
                      round = round_, targets = std::move(run.targets)](const Status& status, MemberIo& io) {
                       if (self->is_finished_) return;
                       self->store_blocks(member, slot, session_id, targets, status, io);
                       self->finish_request(round);
                     });
  }

  void store_blocks(uint32_t member, uint32_t slot, SessionId session_id, const Targets& targets, const Status& status,
                    MemberIo& io) {
    // The next round reads single blocks, to find the bad ones.
    if (absl::IsDataLoss(status)) max_merged_count_ = 1;
    for (size_t index = 0; index < targets.size(); ++index) {
      RowRead& row = rows_[targets[index].row_index];
      const uint32_t position = layout_.get_position(row.row, member);
      row.pending.erase(position);
      if (absl::IsDataLoss(status)) record_failures(row, BitMask::make_single(position));
      if (absl::IsDataLoss(status) && targets.size() == 1) {
        array_.report_media_error(row.row, slot, targets[index].version, session_id);
      }
      if (!status.ok() || row.is_successful || row.present.contains(position)) continue;
      row.present.insert(position);
      row.verified.erase(position);
      row.blocks[position] = std::move(io.blocks[index]);
      row.versions[position] = targets[index].version;
    }
  }

  Array& array_;
  const Layout& layout_;
  Channels& channels_;
  RowReadOptions options_;
  std::vector<RowRead> rows_;
  TableBlocks table_blocks_;
  absl::flat_hash_set<uint64_t> requested_table_blocks_;
  std::vector<TableBlockId> missing_table_blocks_;  // Of this round.
  bool is_table_unreachable_ = false;
  std::array<SessionId, kMaxSlotCount> session_ids_{};
  BitMask connected_slots_;
  absl::InlinedVector<std::pair<uint32_t, Run>, 1> runs_;  // Each slot's open run in this round.
  size_t max_merged_count_ = kMaxMergedBlockCount;
  TimePoint start_time_;
  TimePoint outage_time_ = TimePoint::min();  // When a bad block last waited for the end of an outage.
  uint64_t round_ = 0;
  size_t round_request_count_ = 0;
  bool has_blocked_row_ = false;  // The connected members cannot supply a row of this round.
  bool has_new_session_ = false;  // Since the previous round.
  bool has_found_excess_failures_ = false;
  bool is_outage_ = false;
  bool is_finished_ = false;
  Notifier answered_;
};

}  // namespace

Task<std::vector<RowRead>> read_rows(Array& array, Channels& channels, std::vector<RowRead> rows,
                                     RowReadOptions options) {
  const auto reader = std::make_shared<RowReader>(array, channels, std::move(rows), options);
  co_return co_await reader->run();
}

Task<bool> read_table_blocks(Array& array, Channels& channels, std::vector<TableBlockId> ids, RowReadOptions options,
                             TableBlocks& blocks) {
  std::ranges::sort(ids, {}, [](const TableBlockId& id) { return id.location.row; });
  std::vector<RowRead> rows;
  rows.reserve(ids.size());
  blocks.reserve(blocks.size() + ids.size());
  for (const TableBlockId& id : ids) {
    if (rows.empty() || rows.back().row != id.location.row) rows.emplace_back().row = id.location.row;
    rows.back().first_choice.insert(id.location.position);
  }
  array.context.counters.table_block_reads.add(ids.size());
  // This read may outlast the request that has started it.
  rows = co_await read_rows(
      array, channels, std::move(rows),
      {.deadline = options.deadline.time, .waits_for_members = options.waits_for_members, .skips_damaged_rows = true});
  bool is_complete = true;
  auto row = rows.begin();
  for (const TableBlockId& id : ids) {
    if (row->row != id.location.row) ++row;
    if (row->is_damaged && row->first_choice.get_count() > 1) {
      // A row that cannot be decoded may still have this block.
      is_complete &= co_await read_table_blocks(array, channels, {id}, options, blocks);
    } else if (row->is_successful || row->is_damaged) {
      // The read has not checked the blocks of a discarded row.
      const Block& block = row->blocks[id.location.position];
      const bool is_checked = row->verified.contains(id.location.position);
      const bool is_intact =
          row->is_successful && (is_checked ? read_write_version(block.data())
                                            : verify_write_version(id.location, array.checksums.get_header_masks(),
                                                                   block.data())) == id.write_version;
      blocks[id.index] = {id.write_version, is_intact ? block : Block()};
    } else {
      is_complete = false;
    }
  }
  co_return is_complete;
}

Task<std::vector<std::optional<RowChecksums>>> read_checksums(Array& array, Channels& channels,
                                                              std::span<const uint64_t> rows) {
  std::vector<std::optional<RowChecksums>> results(rows.size());
  TableBlocks blocks;
  // A merge may replace a block that was just read.
  for (bool is_reachable = true;;) {
    std::vector<TableBlockId> ids = array.checksums.find_missing_checksums(rows, blocks, results);
    if (ids.empty() || !is_reachable) co_return results;
    is_reachable = co_await read_table_blocks(array, channels, std::move(ids),
                                              {.deadline = array.context.get_io_deadline()}, blocks);
  }
}

}  // namespace ecvol
