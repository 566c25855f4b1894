#include "engine/lane/parity_recovery.h"

#include <algorithm>
#include <deque>

namespace ecvol {
namespace {

// Bounds the memory, and the queue behind which a slow disk's checkpoints wait.
constexpr size_t kMaxChunkRowCount = 256;
constexpr size_t kMaxMergedBlockCount = 64;

// Shared with the disk requests, which outlive a chunk that was solved without them.
class ParityRecovery : public std::enable_shared_from_this<ParityRecovery> {
 public:
  ParityRecovery(Array& array, Channels& channels)
      : array_(array), context_(array.context), layout_(context_.layout), channels_(channels) {}

  Task<std::vector<std::optional<RecoveredRow>>> run(std::vector<WitnessedRow> rows) {
    std::vector<std::optional<RecoveredRow>> results;
    for (std::span rest(rows); !rest.empty(); ++chunk_index_) {
      const std::span<WitnessedRow> chunk = rest.first(std::min(rest.size(), kMaxChunkRowCount));
      rest = rest.subspan(chunk.size());
      for (WitnessedRow& row : chunk) add_row(row);
      while (!context_.scope.is_stopped() && start_round()) co_await wait_for_round();
      for (const uint32_t member : layout_.get_all_members()) {
        for (const uint32_t slot : array_.validity.get_mirror_slots(member)) co_await solve_with_mirror(member, slot);
      }
      for (Row& row : rows_) results.push_back(finish_row(row));
      rows_.clear();
    }
    co_return results;
  }

 private:
  struct Row {
    WitnessedRow& content;
    ParitySolver solver;
    BitMask received{};  // Both hold positions.
    BitMask unreadable{};
    std::array<SessionId, kMaxMemberCount> error_session_ids{};  // By position in `unreadable`.
    bool has_new_blocks = false;
  };

  void add_row(WitnessedRow& row) {
    // A window writes an invalid parity from the row's other blocks. A mirror may have it valid, and needs the new one
    // (M13).
    RowUpdate& update = row.update;
    const Validity& validity = array_.validity;
    for (const uint32_t member : validity.get_invalid_members(update.row)) {
      if (!validity.has_mark(member, RowMark::kDirty, update.row) || validity.get_mirror_slots(member).is_empty())
        update.witnessed_parities.erase(layout_.get_position(update.row, member));
    }
    rows_.push_back({row, ParitySolver(layout_, context_.code, context_.hash, row)});
  }

  // The member's mirror in `slot` may have been its primary when the intent was written. Its marks are ignored,
  // because a repeated write makes a row dirty there without changing it, and the witnesses check the result (W3).
  Task<> solve_with_mirror(uint32_t member, uint32_t slot) {
    std::vector<Row*> unsolved_rows;
    std::vector<uint64_t> array_rows;
    for (Row& row : rows_) {
      const uint64_t array_row = row.content.update.row;
      if (row.solver.get_unsolved_parities().is_empty() || array_row >= array_.validity.get_cursor(slot)) continue;
      unsolved_rows.push_back(&row);
      array_rows.push_back(array_row);
    }
    if (array_rows.empty()) co_return;
    Sessions& sessions = array_.sessions;
    co_await context_.scope.wait_until(sessions.changed,
                                       [&] { return !sessions.connecting_mirrors.load().contains(slot); });
    const SessionId session_id = sessions.get_session_id(slot);
    if (session_id == kNoSession || array_.validity.get_member(slot) != member) co_return;
    std::vector<Task<Block>> reads;
    reads.reserve(array_rows.size());
    for (const uint64_t row : array_rows)
      reads.push_back(read_slot_block(channels_, slot, session_id, layout_.get_row_offset(row)));
    const std::vector<Block> blocks = co_await run_all(std::move(reads));
    for (size_t index = 0; index < blocks.size(); ++index) {
      if (blocks[index])
        unsolved_rows[index]->solver.solve_with_other_block(layout_.get_position(array_rows[index], member),
                                                            blocks[index]);
    }
  }

  // Returns false if no further answer can help.
  bool start_round() {
    // The sessions are read before the validity: a disk that is replaced is invalid before its session starts.
    BitMask connected;
    for (const uint32_t member : layout_.get_all_members()) {
      session_ids_[member] = array_.sessions.get_session_id(member);
      if (session_ids_[member] != kNoSession) connected.insert(member);
    }
    const BitMask late = get_busy_members();
    std::vector<std::vector<uint32_t>> row_indexes(layout_.get_member_count());
    bool has_open_row = false;
    for (uint32_t index = 0; index < rows_.size(); ++index) {
      Row& row = rows_[index];
      if (std::exchange(row.has_new_blocks, false)) row.solver.solve_parities();
      if (row.solver.get_unsolved_parities().is_empty()) continue;
      const uint64_t array_row = row.content.update.row;
      const BitMask candidates = get_unread_positions(row) & layout_.get_positions(array_row, connected);
      has_open_row |= !row.solver.choose_reads(candidates).is_empty();
      for (const uint32_t position : row.solver.choose_reads(candidates - layout_.get_positions(array_row, late)))
        row_indexes[layout_.get_member(array_row, position)].push_back(index);
    }
    round_members_ = {};
    for (const uint32_t member : layout_.get_all_members()) {
      const size_t max_count = members_with_media_errors_.contains(member) ? 1 : kMaxMergedBlockCount;
      for (std::span rest(row_indexes[member]); !rest.empty(); rest = rest.subspan(std::min(rest.size(), max_count)))
        submit_read(member, rest.first(std::min(rest.size(), max_count)));
    }
    return has_open_row;
  }

  // Waits for the round's members. Once at most p are left, it waits as long again as the others took.
  Task<> wait_for_round() {
    if (round_members_.is_empty()) {
      co_await answered_.wait(answered_.get_ticket());
      co_return;
    }
    const TimePoint start_time = get_time();
    const auto count_busy = [this] { return (get_busy_members() & round_members_).get_count(); };
    co_await answered_.wait_until([&] { return count_busy() <= layout_.parity_count; });
    co_await answered_.wait_until([&] { return count_busy() == 0; },
                                  get_time() + (get_time() - start_time) + 4 * context_.options.min_hedge_delay);
  }

  BitMask get_busy_members() const {
    BitMask members;
    for (const uint32_t member : layout_.get_all_members()) {
      if (request_counts_[member] != 0) members.insert(member);
    }
    return members;
  }

  BitMask get_unread_positions(const Row& row) const {
    const uint64_t array_row = row.content.update.row;
    const BitMask valid = layout_.get_all_members() - array_.validity.get_invalid_members(array_row);
    // No window reads an undetermined row, so its unreadable blocks are read again here. The witnesses check them (W3).
    const BitMask retried = array_.undetermined_rows.contains(array_row) ? get_unreadable_positions(row) : BitMask{};
    return (layout_.get_positions(array_row, valid) | retried) - row.received - row.unreadable;
  }

  BitMask get_unreadable_positions(const Row& row) const {
    return row.unreadable |
           array_.get_marked_positions(row.content.update.row, layout_.get_all_members(), RowMark::kUnreadable);
  }

  void submit_read(uint32_t member, std::span<const uint32_t> row_indexes) {
    MemberIo io;
    for (const uint32_t index : row_indexes) {
      io.add_range(layout_.get_row_offset(rows_[index].content.update.row), kBlockSize);
      io.add_block(Block::allocate());
    }
    round_members_.insert(member);
    ++request_counts_[member];
    channels_.submit(
        member, session_ids_[member], std::move(io),
        [self = shared_from_this(), member, session_id = session_ids_[member], chunk_index = chunk_index_,
         indexes = std::vector(row_indexes.begin(), row_indexes.end())](const Status& status, MemberIo& answer) {
          if (chunk_index == self->chunk_index_) self->store_blocks(member, session_id, indexes, status, answer);
          if (--self->request_counts_[member] == 0) self->answered_.notify_all();
        });
  }

  void store_blocks(uint32_t member, SessionId session_id, std::span<const uint32_t> row_indexes, const Status& status,
                    MemberIo& io) {
    // The next round reads single blocks, to find the bad ones.
    if (absl::IsDataLoss(status)) members_with_media_errors_.insert(member);
    for (size_t index = 0; index < row_indexes.size(); ++index) {
      Row& row = rows_[row_indexes[index]];
      const uint64_t array_row = row.content.update.row;
      const uint32_t position = layout_.get_position(array_row, member);
      if (absl::IsDataLoss(status) && row_indexes.size() == 1) {
        row.unreadable.insert(position);
        row.error_session_ids[position] = session_id;
      }
      if (!status.ok()) continue;
      row.solver.add_stored_block(position, std::move(io.blocks[index]));
      row.received.insert(position);
      row.has_new_blocks = true;
    }
  }

  // An unsolved parity was wrong before the destage, or some received block is wrong now. Only the unread blocks can
  // tell which, so the parity is kept until their members return or are replaced (A5).
  bool needs_disconnected_member(const Row& row) const {
    return !row.solver.choose_reads(get_unread_positions(row)).is_empty();
  }

  // Whether a data block may be decodable only when unreadable blocks return. That needs the unsolved parities and the
  // old content of the changed blocks, which the row's publication invalidates and overwrites (A7).
  bool needs_unreadable_block(const Row& row) const {
    const RowUpdate& update = row.content.update;
    const BitMask unsolved = row.solver.get_unsolved_parities();
    const BitMask unreadable = get_unreadable_positions(row) - row.received;
    if (unsolved.is_empty() || unreadable.is_empty() || array_.undetermined_rows.is_loss_accepted(update.row))
      return false;
    BitMask known = (row.received & layout_.get_data_positions()) | (update.witnessed_parities - unsolved);
    for (const PositionBlock& content : update.blocks) {
      if (content.position < layout_.data_count) known.insert(content.position);
    }
    return known.get_count() < layout_.data_count &&
           !(known | row.content.cached).contains_all(layout_.get_data_positions());
  }

  void report_media_errors(const Row& row, BitMask positions) {
    const uint64_t array_row = row.content.update.row;
    for (const uint32_t position : positions) {
      array_.report_media_error(array_row, layout_.get_member(array_row, position),
                                array_.overlay.get_version(array_row, position), row.error_session_ids[position]);
    }
  }

  // Lets readers decode an undetermined row from its solved parity (P7). Nothing writes these blocks home, and the
  // row's publication replaces them.
  void publish_solved_blocks(const Row& row) {
    const RowUpdate& update = row.content.update;
    const BitMask solved = update.witnessed_parities - row.solver.get_unsolved_parities();
    if (solved.is_empty()) return;
    RowUpdate solved_update{.row = update.row};
    for (const PositionBlock& content : update.blocks) {
      if ((solved | row.content.changed).contains(content.position)) solved_update.blocks.push_back(content);
    }
    array_.overlay.publish_row(solved_update, /*batch_id=*/0, /*is_replayed=*/true);
  }

  std::optional<RecoveredRow> finish_row(Row& row) {
    if (context_.scope.is_stopped()) return std::nullopt;
    if (!row.content.is_data_verified && (needs_disconnected_member(row) || needs_unreadable_block(row))) {
      // add_row() would discard the witness of an invalid parity, and the replay rewrites these blocks anyway.
      report_media_errors(row, row.unreadable - row.content.update.witnessed_parities - row.content.changed);
      publish_solved_blocks(row);
      return std::nullopt;
    }
    report_media_errors(row, row.unreadable);
    context_.counters.recovered_witnessed_rows.add();
    if (!row.content.changed.contains_all(row.received & layout_.get_data_positions()))
      context_.counters.reread_witnessed_rows.add();
    const BitMask unsolved = row.solver.get_unsolved_parities();
    RowUpdate& update = row.content.update;
    // The data need not wait for a stored parity, which the start of its session has flushed (A6).
    update.witnessed_parities = update.witnessed_parities - row.solver.get_written_parities();
    return RecoveredRow{std::move(update), unsolved};
  }

  Array& array_;
  Context& context_;
  const Layout& layout_;
  Channels& channels_;
  std::deque<Row> rows_;  // Of the current chunk.
  size_t chunk_index_ = 0;
  std::array<SessionId, kMaxMemberCount> session_ids_{};
  std::array<size_t, kMaxMemberCount> request_counts_{};  // Outstanding, by member.
  BitMask round_members_;                                 // Those that got a request in this round.
  BitMask members_with_media_errors_;
  Notifier answered_;
};

}  // namespace

Task<std::vector<std::optional<RecoveredRow>>> recover_parity(Array& array, Channels& channels,
                                                              std::vector<WitnessedRow> rows) {
  const auto recovery = std::make_shared<ParityRecovery>(array, channels);
  co_return co_await recovery->run(std::move(rows));
}

}  // namespace ecvol
