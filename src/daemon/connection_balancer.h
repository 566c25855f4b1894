// Moves the NBD connections of light volumes away from a busy foreground thread (journal/connection-balance.md).
//
// A volume's lane never changes, so the thread of a lane with a hot volume saturates first. Sockets, the protocol and
// the admission are about half of that thread's work, and any foreground thread can do them.
#pragma once

#include <optional>
#include <span>
#include <vector>

#include "admission/volume_admission.h"
#include "engine/session/utilization_sampler.h"

namespace ecvol {

// Indexes of foreground threads.
struct VolumeThreads {
  size_t lane_index = 0;
  size_t connection_index = 0;
};

// The thread that should serve a volume's idle connection. `utilizations` has a value between 0 and 1 for each thread.
size_t choose_connection_thread(std::span<const double> utilizations, VolumeThreads threads);

// Thread-safe, if each foreground thread passes only its own index as `connection_index`.
class ConnectionBalancer {
 public:
  // One thread gives up one connection in this time, so that the utilizations show the effect of the earlier moves.
  static constexpr Duration kMoveInterval = 4ms;
  // The same for a return to the lane's thread, which is not urgent, and which all other threads decide at once.
  static constexpr Duration kReturnInterval = 40ms;

  explicit ConnectionBalancer(const std::vector<Executor*>& foreground_executors);

  size_t get_thread_index(const Executor& executor) const;
  Executor& get_executor(size_t index) const { return *threads_[index].executor; }
  const std::shared_ptr<ExecutorAdmission>& get_admission_pools(size_t index) const { return threads_[index].pools; }

  // The thread to which the connection should move now, if any.
  std::optional<size_t> find_target_thread(VolumeThreads threads);
  void record_move(VolumeThreads threads, size_t target_index);
  uint64_t get_move_count() const { return move_count_; }

 private:
  struct alignas(64) Thread {
    Executor* executor = nullptr;
    std::shared_ptr<ExecutorAdmission> pools = std::make_shared<ExecutorAdmission>();
    UtilizationSampler sampler;
    std::vector<double> utilizations;  // Of all threads, at `sample_time`.
    TimePoint sample_time = TimePoint::min();
    TimePoint move_time = TimePoint::min();
    TimePoint return_time = TimePoint::min();
  };

  std::vector<Thread> threads_;
  std::atomic<uint64_t> move_count_ = 0;
};

}  // namespace ecvol
