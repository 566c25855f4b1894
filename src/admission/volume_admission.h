// Decides when a volume's requests may start: under its rate limits, and within its share of the work in progress.
#pragma once

#include <algorithm>
#include <coroutine>
#include <deque>
#include <functional>
#include <memory>

#include "admission/rate_limiter.h"
#include "admission/read_scheduler.h"
#include "admission/volume_statistics.h"
#include "base/buffer.h"
#include "base/task.h"

namespace ecvol {

struct RequestDemand {
  bool is_write() const { return kind == RequestKind::kWrite || kind == RequestKind::kZero; }

  RequestKind kind = RequestKind::kRead;
  uint64_t length = 0;
  bool is_background = false;  // Of a snapshot's reader or of a send, which no guest waits for.
};

// Bounds the cost of the running requests of one direction on one executor. A cost is about the memory that the engine
// needs for the request. Below the capacity every volume may start requests. Above it, only a volume that has less than
// an equal share may, so a light tenant never waits for a heavy one.
class AdmissionPool {
 public:
  // The capacity follows the disks' speed between the bounds, so that a request takes about `latency_goal`.
  struct Limits {
    uint64_t min_capacity = 0;
    uint64_t max_capacity = 0;
    Duration latency_goal{};
  };
  // This goal is far from every timeout.
  static constexpr Limits kReadLimits{4 * kMiB, 32 * kMiB, 100ms};
  // Writes wait in the queues that reads build on the disks and the threads (journal/read-bursts.md).
  static constexpr Limits kReadLimitsWithWrites{kMiB, 32 * kMiB, 1ms};
  static constexpr Limits kWriteLimits{128 * kMiB, 128 * kMiB, Duration::max()};

  explicit AdmissionPool(const Limits& limits) : capacity_(limits.min_capacity) {}

  // `volume_cost` is the cost of one volume's running requests.
  bool can_start(uint64_t volume_cost) const;
  void add_request(uint64_t& volume_cost, uint64_t cost);
  void remove_request(uint64_t& volume_cost, uint64_t cost, Duration latency, const Limits& limits);

 private:
  uint64_t capacity_;
  uint64_t running_cost_ = 0;
  uint64_t busy_volume_count_ = 0;
};

// A backup can keep any thread busy, so its share decides the tenants' latency (journal/backup-throughput.md). With
// slow disks the same number of reads leaves the thread idle, so their capacity follows the thread's utilization.
class BackgroundReadSizer {
 public:
  static constexpr uint64_t kMinCapacity = 128 * kKiB;
  static constexpr uint64_t kMaxCapacity = AdmissionPool::kReadLimitsWithWrites.min_capacity;

  // For a thread with recent writes.
  AdmissionPool::Limits update_limits();

 private:
  uint64_t capacity_ = kMinCapacity;
  TimePoint sample_time_{};
  Duration occupied_duration_{};  // Of the executor, at `sample_time_`.
};

// Separate pools, because writes that wait for the destage must not hold up reads. Their capacity is fixed, since the
// journal has a fair queue of its own in front of the disks.
struct ExecutorAdmission {
  AdmissionPool reads{AdmissionPool::kReadLimits};
  AdmissionPool background_reads{{.min_capacity = BackgroundReadSizer::kMinCapacity}};
  BackgroundReadSizer background_read_sizer;
  AdmissionPool writes{AdmissionPool::kWriteLimits};
  std::shared_ptr<ReadScheduler> read_scheduler = std::make_shared<ReadScheduler>();
};

// One queue each of reads, writes and background reads for all connections of a volume. They take the tokens of the
// rate limits in arrival order, and otherwise do not wait for each other. Only set_limits() may be called from outside
// the volume's executor. Must be owned by a std::shared_ptr.
class VolumeAdmission : public std::enable_shared_from_this<VolumeAdmission> {
 public:
  VolumeAdmission(std::shared_ptr<ExecutorAdmission> pools, std::shared_ptr<VolumeStatistics> statistics)
      : pools_(std::move(pools)), statistics_(std::move(statistics)) {}

  void set_limits(RateLimits limits) { limiter_.set_limits(limits); }
  bool has_limits() const { return limiter_.has_limits(); }

  ReadScheduler& get_read_scheduler() const { return *pools_->read_scheduler; }

  bool try_admit(RequestDemand demand) {
    return get_queue(demand).empty() && find_startable_queue() == nullptr && can_start(demand) &&
           try_take_tokens(demand);
  }
  // `owner` identifies the caller for cancel_wait().
  auto wait_for_admission(RequestDemand demand, const void* owner) {
    struct Awaiter : std::suspend_always {
      bool await_ready() const { return admission->try_admit(demand); }
      void await_suspend(std::coroutine_handle<> handle) const { admission->add_waiter({handle, demand, owner}); }
      VolumeAdmission* admission;
      RequestDemand demand;
      const void* owner;
    };
    return Awaiter{{}, this, demand, owner};
  }
  // Resumes the waiting requests of `owner` without admitting them.
  void cancel_wait(const void* owner);

  // While the volume itself is in use, its snapshots get at most half of its limits. In arrival order alone, a guest
  // would get one small request for each large one of a backup.
  void record_volume_use() {
    if (has_limits()) volume_use_time_ = get_time();
  }
  bool limits_snapshots() const { return has_limits() && get_time() < volume_use_time_ + kVolumeIdleDuration; }
  // Precedes the admission of a snapshot's request. It ends early once `is_cancelled` returns true.
  Task<> wait_for_snapshot_share(RequestDemand demand, std::function<bool()> is_cancelled);

  // An admitted request counts from here on, so one that is never started needs no release.
  void start_request(RequestDemand demand);
  // May resume waiting requests.
  void finish_request(RequestDemand demand, Duration latency, bool is_successful);
  // A request has just spent `duration` in the engine, or waiting for other connections. A long one counts as slow.
  void record_delay(Duration duration);
  // The part of a request's I/O timeout that has passed before it starts (P4). Its wait counts only if it may have been
  // behind a slow request or if one has recently failed, so that a backlog under a rate limit outlasts a short outage.
  Duration get_queue_duration(TimePoint arrival_time) const;

 private:
  static constexpr Duration kVolumeIdleDuration = 1s;

  struct Waiter {
    std::coroutine_handle<> handle;
    RequestDemand demand;
    const void* owner = nullptr;
    TimePoint arrival_time = get_time();
    uint64_t serial = 0;
  };
  using Queue = std::deque<Waiter>;

  static size_t get_queue_index(RequestDemand demand) { return demand.is_write() ? 1 : demand.is_background ? 2 : 0; }
  Queue& get_queue(RequestDemand demand) { return queues_[get_queue_index(demand)]; }
  bool has_waiters() const { return !std::ranges::all_of(queues_, &Queue::empty); }
  // The queue with the oldest first waiter that needs nothing but tokens, or null.
  Queue* find_startable_queue();
  AdmissionPool& get_pool(RequestDemand demand) {
    return demand.is_write() ? pools_->writes : demand.is_background ? pools_->background_reads : pools_->reads;
  }
  AdmissionPool::Limits choose_limits(RequestDemand demand);
  uint64_t& get_running_cost(RequestDemand demand) { return running_costs_[get_queue_index(demand)]; }
  bool can_start(RequestDemand demand) { return get_pool(demand).can_start(get_running_cost(demand)); }
  bool try_take_tokens(RequestDemand demand);
  void add_waiter(Waiter waiter);
  void record_wait_time();
  void resume_waiters();
  void schedule_retry();

  const std::shared_ptr<ExecutorAdmission> pools_;
  const std::shared_ptr<VolumeStatistics> statistics_;
  RateLimiter limiter_;
  std::array<uint64_t, 3> running_costs_{};  // By queue.
  std::array<Queue, 3> queues_;
  uint64_t last_serial_ = 0;
  TimePoint wait_start_time_;
  TimePoint delay_end_time_ = TimePoint::min();  // The end of the last request that failed or was slow.
  TimePoint failure_time_ = TimePoint::min();
  TimePoint volume_use_time_ = TimePoint::min();
  TimePoint next_snapshot_time_ = TimePoint::min();
  bool has_timer_ = false;  // A waiter needs tokens. Otherwise all need the end of a running request.
  bool is_resuming_ = false;
};

}  // namespace ecvol
