#include "cache/ordered_recovery.h"

#include <algorithm>

#include "cache/parity_solver.h"

namespace ecvol {
namespace {

constexpr size_t kMaxConcurrentRowCount = 256;

// The witnessed positions that have no block yet.
BitMask get_unsolved_positions(const RowUpdate& update) {
  BitMask positions;
  for (const ParityWitness& witness : update.witnesses) positions.insert(witness.position);
  for (const auto& [position, block] : update.blocks) {
    if (block) positions.erase(position);
  }
  return positions;
}

class RowRecovery {
 public:
  RowRecovery(Array& array, Channels& channels, RowUpdate& update)
      : array_(array), layout_(array.context.layout), channels_(channels), update_(update) {}

  Task<Status> restore_parity() {
    const Context& context = array_.context;
    const BitMask unsolved = get_unsolved_positions(update_);
    BitMask written = unsolved;
    for (const auto& [position, block] : update_.blocks) {
      if (block) {
        written.insert(position);
      } else if (!unsolved.contains(position)) {
        // The mark may not have reached a checkpoint, and the solver takes a valid block without a witness as new.
        array_.validity.replay_omission(layout_.get_member(update_.row, position), update_.row);
      }
    }
    // The blocks that the destage writes are enough if all of them can be read.
    co_await read_positions(written);
    SolverOutcome outcome = solve_parity(layout_, context.code, stored_, update_);
    if (outcome != SolverOutcome::kSolved) {
      context.counters.decoded_ordered_rows.add();
      co_await read_positions(layout_.get_all_members() - written);
      outcome = solve_parity(layout_, context.code, stored_, update_);
    }
    if (outcome == SolverOutcome::kTooFewBlocks && unreachable_member_) {
      co_return make_error(ErrorCode::kUnavailable, "the parity at offset {} cannot be restored without member {}",
                           layout_.get_row_offset(update_.row), *unreachable_member_);
    }
    context.counters.recovered_ordered_rows.add();
    if (outcome == SolverOutcome::kChecksumMismatch) context.counters.mismatched_ordered_rows.add();
    invalidate_unsolved_parity();
    co_return Status{};
  }

 private:
  Task<> read_positions(BitMask positions) {
    TaskGroup reads;
    for (const uint32_t position : positions) reads.spawn(read_position(position));
    co_await reads.join();
  }

  Task<> read_position(uint32_t position) {
    // The session is read before the validity: a disk that is replaced is invalid before its session starts.
    const uint32_t member = layout_.get_member(update_.row, position);
    const SessionId session_id = array_.sessions.get_session_id(member);
    if (array_.validity.get_invalid_members(update_.row).contains(member)) co_return;
    const Block block = Block::allocate();
    MemberIo io{.offset = layout_.get_row_offset(update_.row)};
    io.add_block(block);
    const Status status = co_await channels_.execute(member, session_id, std::move(io));
    if (status.ok()) {
      stored_[position] = block;
    } else if (absl::IsDataLoss(status)) {
      array_.report_media_error(update_.row, member, array_.overlay.get_version(update_.row, position), session_id);
    } else {
      unreachable_member_ = member;
    }
  }

  // From then on it is an omitted parity: the walker repairs it, or marks the data that cannot be decoded as lost.
  void invalidate_unsolved_parity() {
    for (const uint32_t position : get_unsolved_positions(update_)) {
      const uint32_t member = layout_.get_member(update_.row, position);
      array_.context.counters.unrestored_parity_blocks.add();
      array_.validity.add_mark(member, RowMark::kBad, update_.row);
    }
  }

  Array& array_;
  const Layout& layout_;
  Channels& channels_;
  RowUpdate& update_;
  StoredBlocks stored_;
  std::optional<uint32_t> unreachable_member_;
};

Task<Status> restore_row(Array& array, Channels& channels, RowUpdate& update) {
  RowRecovery recovery(array, channels, update);
  co_return co_await recovery.restore_parity();
}

}  // namespace

Task<Status> restore_ordered_parity(Array& array, Channels& channels, std::span<RowUpdate> updates) {
  Status status;
  for (auto update = updates.begin(); update != updates.end();) {
    std::vector<Task<Status>> rows;
    for (; update != updates.end() && rows.size() < kMaxConcurrentRowCount; ++update) {
      if (!get_unsolved_positions(*update).is_empty()) rows.push_back(restore_row(array, channels, *update));
    }
    status.Update(co_await run_all_checked(std::move(rows)));
  }
  co_return status;
}

}  // namespace ecvol
