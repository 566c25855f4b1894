// The recent events in memory and in a file, and their lines in the process's log.
#pragma once

#include <condition_variable>
#include <deque>
#include <mutex>
#include <thread>

#include "daemon/event_file.h"

namespace ecvol {

// Thread-safe. A thread of its own writes the log, so that a blocked standard error never blocks the engine.
class EventLog {
 public:
  static constexpr size_t kCapacity = 4096;

  // Begins with the events in the file at `path`, and appends to it. An empty path stores nothing.
  explicit EventLog(const std::filesystem::path& path = {});
  // Writes the remaining lines.
  ~EventLog();

  void record_event(const Event& event);
  // The newest `max_count` events after `after_sequence`, oldest first.
  std::vector<EventRecord> list_events(uint64_t after_sequence, size_t max_count) const;

 private:
  void write_lines(uint64_t written_sequence);

  mutable std::mutex mutex_;
  std::condition_variable changed_;
  std::deque<EventRecord> records_;
  uint64_t last_sequence_ = 0;
  bool is_stopping_ = false;
  std::optional<EventFile> file_;  // Used by the writer.
  std::thread writer_;
};

}  // namespace ecvol
