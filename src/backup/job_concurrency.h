// How many volumes a backup job sends at once, and how many requests each send keeps in flight.
#pragma once

#include <absl/cleanup/cleanup.h>

#include <atomic>
#include <functional>
#include <mutex>

#include "backup/failover.h"

namespace ecvol {

// A volume is served by one thread of each controller. journal/backup-throughput.md has the measurements.
inline constexpr size_t kMaxConcurrentSendCount = 8;

// Returns false if it has lacked a resource that concurrent calls may have held. It must not do so if `is_alone`.
using VolumeAction = std::function<bool(size_t index, bool is_alone)>;

// Calls `action` for each index below `volume_count`, in up to `max_thread_count` threads. An index for which it
// returns false is repeated at the end, alone, and each such result lowers the number of threads. Rethrows its
// exceptions.
void process_volumes(size_t volume_count, size_t max_thread_count, const VolumeAction& action);

// For each of `send_count` concurrent sends, which is positive.
size_t choose_queue_depth(size_t send_count, bool is_rebuilding);

// Applies choose_queue_depth() to the sends of a job. Thread-safe.
class QueueDepthSelector {
 public:
  QueueDepthSelector(const SetConnection& source, const SetConnection& target) : source_(source), target_(target) {}

  // A send counts while the result exists.
  [[nodiscard]] auto register_send() {
    ++send_count_;
    return absl::Cleanup([this] { --send_count_; });
  }
  // Only a registered send calls it.
  size_t get_queue_depth();

 private:
  const SetConnection& source_;
  const SetConnection& target_;
  std::atomic<size_t> send_count_ = 0;
  std::mutex mutex_;
  TimePoint next_status_time_;
  bool is_rebuilding_ = false;
};

}  // namespace ecvol
