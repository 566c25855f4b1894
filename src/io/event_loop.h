// The production Executor: socket readiness, io_uring operations, timers and posted callbacks on one thread.
//
// One iteration handles I/O events, then expired timers, then the callbacks posted so far, and finally the batch
// handlers, which send everything that the iteration produced. Requests leave first, so that the disks work on them
// while shared tasks send the replies. Background handlers come last and take turns for a limited time, so bulk
// transfers can share a thread with small requests.
//
// A loop may own an auxiliary loop, which has no thread. The owner's thread runs its iterations between its own, and
// another thread does while the owner is behind. So two stages of a pipeline take one thread or two, as the load
// requires.
//
// Sockets are watched with epoll: an io_uring poll keeps a killed process's sockets open for several milliseconds,
// which delays failure detection and makes an immediate restart fail to bind (journal/transport.md).
#pragma once

#include <atomic>
#include <deque>
#include <memory>
#include <optional>
#include <random>
#include <string>
#include <thread>
#include <vector>

#include "base/buffer.h"
#include "base/executor.h"
#include "base/spinning_mutex.h"
#include "base/status.h"
#include "io/file_descriptor.h"
#include "io/loop_stealing_group.h"
#include "io/task_sharing_group.h"

struct io_uring_sqe;  // NOLINT(readability-identifier-naming)

namespace ecvol {

struct EventLoopOptions {
  // The longest busy wait before the thread sleeps. The loop polls only while its recent waits were shorter, or for a
  // timer that is this close, so an idle loop uses no CPU. Waking a sleeping thread costs about 40 us of latency and 20
  // us of CPU in a virtual machine. Zero never polls. A polling loop yields the CPU between polls.
  Duration max_poll_duration = 50us;
  // Yields the CPU in every iteration, and not only while polling. Such a loop runs in the idle time of a polling loop
  // on the same CPU, and delays it by one iteration at most.
  bool is_cooperative = false;
  // Without it the loop has no prepare_operation() and no registered buffers, and runs where io_uring is disabled.
  bool uses_io_uring = true;
  // While the loop polls, it runs the shared tasks of the group's other loops.
  std::shared_ptr<TaskSharingGroup> sharing_group = nullptr;
  // If it finds no such task, it runs a step of this queue's jobs.
  std::shared_ptr<IdleWorkQueue> idle_work_queue = nullptr;
  // Gives the loop an auxiliary loop, and makes it run those of the group's members that are behind.
  std::shared_ptr<LoopStealingGroup> stealing_group = nullptr;
};

class DescriptorWatcher {
 public:
  virtual ~DescriptorWatcher() = default;
  // `events` is a mask of EPOLLIN, EPOLLOUT, EPOLLRDHUP, EPOLLHUP and EPOLLERR. It is edge-triggered and may be
  // spurious.
  virtual void handle_events(uint32_t events) = 0;
};

class BatchHandler {
 public:
  virtual ~BatchHandler() = default;
  virtual void process_batch() = 0;

 protected:
  explicit BatchHandler(bool is_background = false, bool sends_requests = false)
      : is_background_(is_background), sends_requests_(sends_requests) {}
  bool is_background() const { return is_background_; }

 private:
  friend class EventLoop;
  const bool is_background_;
  const bool sends_requests_;
  bool is_scheduled_ = false;
};

class RingOperation {
 public:
  virtual ~RingOperation() = default;
  // `result` is the completion entry's result: a negative errno on failure.
  virtual void complete_operation(int result) = 0;
};

// Only post() and stop() may be called from another thread.
class EventLoop final : public Executor {
 public:
  // Fails with kFailedPrecondition where io_uring is disabled. Makes the process ignore SIGPIPE.
  static Result<std::unique_ptr<EventLoop>> create(EventLoopOptions options = {});
  // The current executor, which must be an EventLoop.
  static EventLoop& get_current();
  ~EventLoop() override;

  // Runs on the calling thread until stop(). Callbacks and timers that are still pending then are not run.
  void run();
  void stop();
  // Null without `stealing_group`. It runs from run() to stop() of this loop, on one thread at a time.
  EventLoop* get_auxiliary_loop() const { return auxiliary_loop_.get(); }
  // This loop itself, unless it is an auxiliary one.
  EventLoop& get_owner() const { return *owner_; }

  TimePoint get_time() override { return std::chrono::steady_clock::now(); }
  BootTime get_boot_time() override {
    timespec time{};
    clock_gettime(CLOCK_BOOTTIME, &time);
    return BootTime(std::chrono::seconds(time.tv_sec) + Duration(time.tv_nsec));
  }
  uint64_t get_random() override { return random_generator_(); }
  // From another thread this costs a system call only if the loop is sleeping.
  void post(Callback callback) override;
  // A timer never fires early.
  TimerId start_timer(TimePoint deadline, Callback callback) override;
  void cancel_timer(TimerId timer) override { timers_.remove_timer(timer); }
  // The time in which other threads or the hypervisor had the CPU while the loop was polling or yielding. Unless the
  // loop is cooperative, also the time that it has spent on anything except waiting and background handlers. Both
  // include the current iteration or poll, so a stalled loop does not look idle.
  Duration get_occupied_duration() const override;
  IdleWorkQueue* get_idle_work_queue() const override { return options_.idle_work_queue.get(); }

  // Reports the current readiness of the non-blocking `descriptor`, and every later change.
  Status watch_descriptor(int descriptor, DescriptorWatcher& watcher);
  // Call it before closing the descriptor. The watcher receives no further event.
  void unwatch_descriptor(int descriptor);

  // Calls `handler` once at the end of this iteration, however often it is scheduled. A handler that is scheduled by a
  // batch handler runs at the end of the next iteration. A background handler may wait for more iterations.
  void schedule_batch(BatchHandler& handler);
  void cancel_batch(BatchHandler& handler);
  // For a batch handler that is not a background handler. Runs `task` after this iteration's batch handlers, possibly
  // on an idle loop of the sharing group. No handler or shared task may destroy it before it has finished.
  void add_shared_task(SharedTask& task) { shared_tasks_.push_back(&task); }
  // How many bytes a background handler should transfer in one turn: few, if it may be delaying something else.
  size_t get_background_turn_size() const;

  // Returns a submission entry for one io_uring_prep_*() call, which is submitted in this iteration. The
  // caller leaves its user data alone and keeps `operation` alive until it completes.
  io_uring_sqe* prepare_operation(RingOperation& operation);
  // Pins `buffer`, which the kernel otherwise does for each operation, and returns its index for fixed reads and
  // writes. Returns nothing if the ring's table is full or RLIMIT_MEMLOCK is reached.
  std::optional<uint16_t> register_buffer(MutableBytes buffer);
  void unregister_buffer(uint16_t index);

 private:
  explicit EventLoop(EventLoopOptions options);
  Status initialize();
  Status create_ring();
  Status create_auxiliary_loop();
  bool has_ready_work() const;
  void wait_for_events();
  bool poll_for_events(TimePoint deadline);
  TimePoint yield_cpu(TimePoint start_time);
  void sleep_for_events(TimePoint deadline);
  void sleep_with_auxiliary_loop(TimePoint deadline);
  // These three return whether an auxiliary loop had work.
  bool poll_auxiliary_loop(Duration iteration_duration);
  bool poll_stolen_loops(Duration iteration_duration);
  bool poll_and_release_loop(size_t owner_index, bool polls_descriptors, TimePoint now);
  void run_auxiliary_iteration(EventLoop& loop);
  void finish_iteration(TimePoint now);
  void run_handlers();
  // Returns whether any event is for this loop, and not for its auxiliary loop.
  bool set_event_count(int event_count);
  bool collect_events();
  void dispatch_events();
  void submit_operations();
  void complete_operations();
  void run_timers();
  void run_callbacks(bool includes_local_callbacks = true);
  void run_batch_handlers();
  void submit_operations_and_run_shared_tasks();
  void run_background_handlers();
  void start_occupied_interval(TimePoint start_time);
  void finish_occupied_interval(Duration duration);
  // Counts the interval only if the thread has lost its CPU in it. Returns the time.
  TimePoint finish_poll_interval(TimePoint start_time);

  struct KernelState;

  const EventLoopOptions options_;
  const size_t sharing_index_;  // In options_.sharing_group.
  std::unique_ptr<KernelState> kernel_;
  EventLoop* owner_ = this;
  std::unique_ptr<EventLoop> auxiliary_loop_;
  size_t stealing_index_ = 0;  // In options_.stealing_group.
  std::mt19937_64 random_generator_;
  TimerQueue timers_;
  std::vector<DescriptorWatcher*> watchers_;  // Indexed by descriptor.
  std::vector<Callback> local_callbacks_;
  std::vector<Callback> running_callbacks_;
  std::vector<BatchHandler*> batch_handlers_;
  std::vector<SharedTask*> shared_tasks_;
  std::deque<BatchHandler*> background_handlers_;
  uint64_t background_only_count_ = 0;  // Consecutive iterations with background handlers and no others.
  TimePoint contention_start_time_;
  Duration contended_duration_{};  // Spent in long yields since then.
  TimePoint run_start_time_;       // Of a cooperative loop: when it last woke up or yielded.
  TimePoint contention_end_time_;
  int64_t poll_credit_ = 0;
  bool is_stopped_ = false;
  bool is_in_iteration_ = false;
  bool has_auxiliary_events_ = false;  // A descriptor of the auxiliary loop is ready.
  bool is_help_requested_ = false;
  Duration iteration_duration_{};      // A decaying maximum. It includes the auxiliary loops that the thread has run.
  Duration last_occupied_duration_{};  // At the end of the last iteration.
  Duration occupied_duration_{};       // Of the finished intervals.
  // `occupied_duration_`, less the start time of the current interval if there is one, which makes it negative.
  std::atomic<Duration> published_occupied_duration_{};

  alignas(64) SpinningMutex remote_mutex_;
  std::vector<Callback> remote_callbacks_;
  std::atomic<bool> has_remote_callbacks_ = false;
  std::atomic<bool> is_sleeping_ = false;
  std::atomic<int> active_waker_count_ = 0;
};

enum class SchedulingPolicy : uint8_t {
  kNormal,
  kBatch,  // SCHED_BATCH: a normal share of the CPU, but waking up never preempts another thread.
  kIdle,   // SCHED_IDLE: any other thread preempts it at once, and it may starve while all CPUs are busy.
};

struct EventLoopThreadOptions {
  std::string name = "event-loop";  // The kernel keeps the first 15 bytes.
  std::vector<int> cpus;            // Empty keeps the inherited affinity mask.
  SchedulingPolicy scheduling_policy = SchedulingPolicy::kNormal;
  EventLoopOptions loop;
};

// A thread that runs an EventLoop. It blocks all asynchronous signals.
class EventLoopThread {
 public:
  static Result<std::unique_ptr<EventLoopThread>> start(EventLoopThreadOptions options = {});
  ~EventLoopThread() { stop(); }

  EventLoop& get_loop() const { return *loop_; }
  // Runs the callbacks posted so far and joins the thread. post() stays safe until destruction, so stop all threads
  // that post to each other before destroying any of them.
  void stop();

 private:
  EventLoopThread() = default;

  std::unique_ptr<EventLoop> loop_;
  std::thread thread_;
};

// Restricts the calling thread, and the threads that it starts later, to `cpus`. An empty list changes nothing.
Status set_allowed_cpus(const std::vector<int>& cpus);
// The CPUs in the calling thread's affinity mask, in ascending order.
std::vector<int> get_allowed_cpus();

}  // namespace ecvol
