// Reads a fenced window from the members, verifies it, and writes one member's blocks.
#pragma once

#include <optional>
#include <vector>

#include "engine/array/array.h"

namespace ecvol {

struct WindowTarget {
  uint32_t slot = 0;
  uint32_t member = 0;
  SessionId session_id = kNoSession;
};

struct WindowResult {
  bool is_successful = false;
  bool has_unreachable_member = false;  // One of its valid blocks was not read.
  bool are_entries_complete = true;     // Without a target: every uncovered row has got its entries.
  std::vector<uint64_t> skipped_rows;   // Not written: valid already, or not decodable until a member returns.
  uint64_t decoded_row_count = 0;
  uint64_t repaired_block_count = 0;  // On members other than the target; marked for their own repair.
  uint64_t corrupt_row_count = 0;
};

// What else a worker's thread does.
enum class ThreadRole : uint8_t { kRebuild, kDestage, kForeground };

// Belongs to the executor of its channels.
class WindowWorker {
 public:
  WindowWorker(Array& array, Channels& channels, ThreadRole thread_role)
      : role(thread_role), array_(array), channels_(channels) {}
  Executor& get_executor() const { return channels_.get_executor(); }

  // `rows` ascend and lie in the fence. Without a target, the rows are verified, and those without checksum entries get
  // them. The writes are durable on success.
  Task<WindowResult> process_rows(RowLocks::Fence& fence, std::vector<uint64_t> rows,
                                  std::optional<WindowTarget> target);
  Task<WindowResult> zero_range(RowLocks::Fence& fence, WindowTarget target);

  const ThreadRole role;
  size_t window_count = 0;  // Kept by the control thread, which gives the next window to the least busy worker.

 private:
  Array& array_;
  Channels& channels_;
  SpareBuffers spare_buffers_;
};

}  // namespace ecvol
