// Changes of the checksum table that wait for its log.
#pragma once

#include <deque>
#include <mutex>
#include <vector>

#include "base/notifier.h"
#include "engine/checksum/checksum_block.h"

namespace ecvol {

// Thread-safe.
class ChecksumQueue {
 public:
  // `on_logged` is called on any executor, once every later checkpoint has a log head beyond these and all earlier
  // records.
  void append_records(std::vector<LogRecord> records, Callback on_logged);
  uint64_t get_record_count() const { return record_count_.load(); }
  // Moves at most `max_count` records to `records`, and returns the callbacks that are due when those are logged.
  std::vector<Callback> take_records(size_t max_count, std::vector<LogRecord>& records);

  // The merge is far behind, so background work should leave the log and the disks to it.
  std::atomic<bool> is_log_nearly_full = false;
  // Notified when the queue stops being empty, and when the log stops being nearly full.
  Notifier changed;

 private:
  struct Item {
    std::vector<LogRecord> records;
    size_t taken_count = 0;
    Callback on_logged;
  };

  std::mutex mutex_;
  std::deque<Item> items_;
  std::atomic<uint64_t> record_count_ = 0;
};

}  // namespace ecvol
