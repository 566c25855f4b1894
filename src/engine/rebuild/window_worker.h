// Reads a fenced window from the members, verifies it, and writes the blocks of its targets.
#pragma once

#include <atomic>
#include <functional>
#include <map>
#include <memory>
#include <optional>
#include <vector>

#include "engine/array/array.h"
#include "engine/rebuild/decode_queue.h"
#include "engine/rebuild/discard_progress.h"
#include "engine/rebuild/read_spacer.h"

namespace ecvol {

class RemoteDecoders;

struct WindowTarget {
  uint32_t slot = 0;
  uint32_t member = 0;
  SessionId session_id = kNoSession;
  std::atomic<Duration::rep>* write_time = nullptr;  // If set, it gets the durations of the windows' writes added.
};

// The steps that a row with unreadable blocks takes after a delay of their own. None destroys a volume's block (A7).
enum class LossStep : uint8_t {
  kNone,
  kLostMarks,     // A row without keyed entries gets lost marks, so its reads no longer wait.
  kTableDiscard,  // A row of the checksum log is discarded, and one of the table recomputed (K7).
};

// Writes the fenced rows whole, on any executor. Each has all its data blocks. Returns the rows that belong to a volume
// and are therefore written, or nothing if that has failed.
using RowRewriter = std::function<Task<std::optional<std::vector<uint64_t>>>(std::vector<RowUpdate> updates)>;

// What the windows of one pass do.
struct WindowJob {
  // Without a target, every valid block is verified, and the rows without current checksum entries get them.
  std::vector<WindowTarget> targets;
  // The windows complete in any order, so one may take as long as a failing member needs to locate its media errors.
  bool is_repair = false;
  LossStep allowed_step = LossStep::kNone;
  bool is_scrub = false;  // Sets no entries.
  // The operator accepts the loss: blocks that nothing can check are believed, and unknown ones get poison.
  bool is_discard = false;
  DistrustedBlockChoice distrusted_choice = DistrustedBlockChoice::kKeep;
  RowRewriter rewrite_rows;  // For a discard.
  // For a discard, RetriedRows::failed_slots. It outlives the windows.
  const std::map<uint64_t, BitMask>* failed_retries = nullptr;
};

struct WindowResult {
  bool is_successful = false;                       // Every write is durable.
  bool has_unreachable_member = false;              // One of its valid blocks was needed and not read.
  bool are_entries_complete = true;                 // Without a target: every row that needed entries has got them.
  BitMask awaited_steps;                            // The values of LossStep for which rows wait.
  std::vector<std::vector<uint64_t>> written_rows;  // For each target, in ascending order.
  // For each target, the waiting rows that no unreachable member can complete.
  std::vector<std::vector<uint64_t>> undecodable_rows;
  std::vector<uint64_t> waiting_rows;          // Not decodable until a member or an unreadable block returns.
  std::vector<uint64_t> restored_rows;         // Lost or suspect blocks of theirs are known again.
  std::vector<uint64_t> parity_mismatch_rows;  // All of their parities contradicted verified data.
  std::vector<uint64_t> wrong_rows;            // One entry for each wrong block that was marked for its repair.
  uint64_t decoded_row_count = 0;
  uint64_t repaired_block_count = 0;  // On members other than the targets; marked for their own repair.
  uint64_t corrupt_row_count = 0;
  uint64_t discarded_row_count = 0;
  uint64_t blocked_row_count = 0;     // Rows that wait for an unreachable member.
  uint64_t distrusted_row_count = 0;  // Rows whose discard waits for the operator's choice.
  // The wait for the spacer before the reads, and for an intent and a checkpoint before the writes.
  Duration idle_duration{};
};

// Makes the ranges of `io` durable on the target. Returns whether that has succeeded.
Task<bool> write_durably(Channels& channels, WindowTarget target, MemberIo io);

// A member is late if it has not answered by this time, once the other members of a round have.
inline TimePoint get_late_time(const Channels& channels, TimePoint round_start_time) {
  const TimePoint now = get_time();
  return now + (now - round_start_time) + 2 * channels.get_hedge_delay();
}

// What else a worker's thread does.
enum class ThreadRole : uint8_t { kRebuild, kDestage, kForeground };

// Belongs to the executor of its channels.
class WindowWorker {
 public:
  // `remote_decoders` may be null.
  WindowWorker(Array& array, Channels& channels, ThreadRole thread_role,
               std::shared_ptr<RemoteDecoders> remote_decoders)
      : role(thread_role), array_(array), channels_(channels), remote_decoders_(std::move(remote_decoders)) {}
  Executor& get_executor() const { return channels_.get_executor(); }
  Channels& get_channels() const { return channels_; }
  // Any thread.
  bool are_members_local() const { return channels_.are_members_local(); }

  // `rows` ascend and lie in the fence. `spacer` may be null.
  Task<WindowResult> process_rows(RowLocks::Fence& fence, std::vector<uint64_t> rows, const WindowJob& job,
                                  ReadSpacer* spacer);
  Task<WindowResult> zero_range(RowLocks::Fence& fence, std::vector<WindowTarget> targets);

  const ThreadRole role;
  size_t window_count = 0;  // Kept by the control thread, which gives the next window to the least busy worker.

 private:
  Task<WindowResult> process_fenced_rows(RowLocks::Fence& fence, std::vector<uint64_t> rows, const WindowJob& job);

  Array& array_;
  Channels& channels_;
  const std::shared_ptr<RemoteDecoders> remote_decoders_;
  DecodeQueue decode_queue_;
  // Shared with the reads that a window has abandoned.
  const std::shared_ptr<SpareBuffers> spare_buffers_ = std::make_shared<SpareBuffers>();
};

}  // namespace ecvol
