// Appends events to a history file.
#pragma once

#include <chrono>
#include <filesystem>
#include <fstream>
#include <memory>
#include <mutex>

#include "tools/checker/event.h"

namespace ecvol::history {

// Thread-safe. Timestamps are taken under the lock, so the file's order is the order in time.
class HistoryWriter {
 public:
  // Fails with kAlreadyExists instead of overwriting `path`.
  static Result<std::unique_ptr<HistoryWriter>> create_file(const std::filesystem::path& path);

  void append_event(const EventBody& body);
  // These two assign and return the request ID and the volume index.
  int64_t append_request(RequestEvent request);
  uint32_t append_volume(VolumeEvent volume);

  Timestamp get_time() const { return std::chrono::steady_clock::now() - start_time_; }
  // Distinguishes this recording's data from that of earlier recordings on the same volumes.
  uint64_t get_recording_id() const { return recording_id_; }
  // Reports any write error since the file was created.
  Status flush_file();

 private:
  explicit HistoryWriter(std::filesystem::path path);
  void write_line(std::string_view body);

  const std::filesystem::path path_;
  const std::chrono::steady_clock::time_point start_time_ = std::chrono::steady_clock::now();
  const uint64_t recording_id_;
  std::mutex mutex_;
  std::ofstream file_;
  int64_t last_request_id_ = 0;
  uint32_t volume_count_ = 0;
};

}  // namespace ecvol::history
