#include "backup/job_concurrency.h"

#include <algorithm>
#include <future>

namespace ecvol {
namespace {

using Clock = std::chrono::steady_clock;

// Both are for all sends together.
constexpr size_t kJobQueueDepth = 512;
constexpr size_t kRebuildQueueDepth = 16;
constexpr Duration kRebuildStatusInterval = 250ms;
constexpr Duration kRebuildStatusTimeout = 1s;

// A set that does not answer fails the send's own requests.
bool is_set_rebuilding(const SetConnection& set) {
  const Result<SetStatus> status =
      set.get_endpoint().admin.copy_with_deadline(Clock::now() + kRebuildStatusTimeout).get_status();
  return status.ok() && status->state == SetState::kRebuilding && !status->is_rebuild_paused;
}

}  // namespace

void process_volumes(size_t volume_count, size_t max_thread_count, const VolumeAction& action) {
  std::atomic<size_t> next_index = 0;
  std::vector<uint8_t> are_finished(volume_count);
  const auto run_thread = [&] {
    for (size_t index = 0; (index = next_index++) < volume_count;) {
      if (!action(index, /*is_alone=*/false)) return;
      are_finished[index] = 1;
    }
  };
  // A round ends when no volume is left, or each of its threads has lacked a resource.
  for (size_t count = std::min(max_thread_count, volume_count); count > 1 && next_index < volume_count; count /= 2) {
    std::vector<std::future<void>> threads;
    while (threads.size() < count) threads.push_back(std::async(std::launch::async, run_thread));
    for (std::future<void>& thread : threads) thread.get();
  }
  for (size_t index = 0; index < volume_count; ++index) {
    if (are_finished[index] == 0) ECVOL_CHECK(action(index, /*is_alone=*/true), index);
  }
}

size_t choose_queue_depth(size_t send_count, bool is_rebuilding) {
  return std::clamp<size_t>((is_rebuilding ? kRebuildQueueDepth : kJobQueueDepth) / send_count, 1, kSendQueueDepth);
}

size_t QueueDepthSelector::get_queue_depth() {
  const std::lock_guard lock(mutex_);
  if (Clock::now() >= next_status_time_) {
    is_rebuilding_ = is_set_rebuilding(source_) || is_set_rebuilding(target_);
    next_status_time_ = Clock::now() + kRebuildStatusInterval;
  }
  return choose_queue_depth(send_count_, is_rebuilding_);
}

}  // namespace ecvol
