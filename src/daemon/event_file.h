// The events of earlier processes, as one JSON document on each line.
#pragma once

#include <deque>
#include <filesystem>

#include "admin/json.h"
#include "io/file_descriptor.h"

namespace ecvol {

// A file of `capacity` events is renamed to PATH.1, so the two files hold at least the last `capacity` events.
class EventFile {
 public:
  EventFile(std::filesystem::path path, size_t capacity) : path_(std::move(path)), capacity_(capacity) {}

  // Returns the last `capacity` events, oldest first. It skips the lines that a crash has damaged.
  std::deque<EventRecord> load_records();
  Status append_record(const EventRecord& record);

 private:
  std::string get_previous_path() const { return path_.string() + ".1"; }

  const std::filesystem::path path_;
  const size_t capacity_;
  size_t record_count_ = 0;
  FileDescriptor file_;
};

}  // namespace ecvol
