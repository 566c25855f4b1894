// The timing model of one network link between a controller and several disks.
#pragma once

#include <atomic>
#include <memory>
#include <string>

#include "base/executor.h"
#include "base/status.h"

namespace ecvol {

// Thread-safe. Each direction is a first-in, first-out timeline in a file that all the disks' processes map.
class SharedLink {
 public:
  enum class Direction : uint8_t { kToDisk, kFromDisk };

  // Creates the file if it is missing. It must not outlive the boot, because it holds times of the monotonic clock.
  static Result<std::unique_ptr<SharedLink>> open_file(const std::string& path, uint64_t bytes_per_second);
  ~SharedLink();

  // Returns the time at which a payload of `length` bytes that is sent at `send_time` has arrived.
  TimePoint add_transfer(Direction direction, uint64_t length, TimePoint send_time);

 private:
  SharedLink(std::atomic<TimePoint>* busy_until, uint64_t bytes_per_second)
      : busy_until_(busy_until), bytes_per_second_(bytes_per_second) {}

  std::atomic<TimePoint>* busy_until_;  // By direction.
  const uint64_t bytes_per_second_;
};

}  // namespace ecvol
