// Streams the first key of each block from consecutive undo logs (N3), with one bit of memory for each block.
#pragma once

#include "engine/volume/undo_log.h"

namespace ecvol {

// Belongs to the executor of the logs. Its keys are those of a snapshot only while no log has left the volume.
class FirstKeyReader {
 public:
  FirstKeyReader() = default;
  // Oldest first.
  explicit FirstKeyReader(std::vector<std::shared_ptr<UndoLog>> logs) : logs_(std::move(logs)) {}

  const std::vector<std::shared_ptr<UndoLog>>& get_logs() const { return logs_; }
  bool is_finished() const { return log_index_ == logs_.size(); }
  // Passes some further keys to `consumer`, in the order of the logs, and returns is_finished(). After an error, the
  // next call continues at the unreadable key.
  Task<Result<bool>> read_keys(UndoLog::KeyConsumer consumer, RequestDeadline deadline);
  // After kDataLoss: skips the rest of the extent and returns true if the unreadable key block can never return.
  Task<bool> try_skip_lost_keys(RequestDeadline deadline);

 private:
  std::vector<std::shared_ptr<UndoLog>> logs_;
  size_t log_index_ = 0;
  UndoPosition cursor_;
  SavedBlocks found_blocks_;
};

}  // namespace ecvol
