#include "io/event_loop.h"

#include <fcntl.h>
#include <liburing.h>
#include <sched.h>
#include <sys/epoll.h>
#include <sys/eventfd.h>
#include <sys/prctl.h>

#include <algorithm>
#include <array>
#include <csignal>
#include <span>

#include "base/idle_work_queue.h"

namespace ecvol {
namespace {

constexpr unsigned kRingEntryCount = 256;
constexpr unsigned kCompletionEntryCount = 2048;
constexpr uint16_t kRegisteredBufferCount = 4096;
// A wait that polling would have ended earns one credit. A longer one costs kLongWaitCost for each max_poll_duration
// that it lasted, so the few short waits of a rare request do not make the loop poll through the gap after it.
constexpr int64_t kLongWaitCost = 4;
constexpr int64_t kMinPollCredit = 8;
constexpr int64_t kMaxPollCredit = 16;
// A wait of a sleeping thread includes its own wake-up, and often that of its peer.
constexpr Duration kWakeUpLatency = 80us;
// A shorter yield has run no other thread, or one that only polled.
constexpr Duration kMinSwitchDuration = 10us;
// Polling pauses when longer yields fill four fifths of the interval.
constexpr Duration kMaxYieldDuration = 2ms;
constexpr Duration kContentionInterval = 50ms;
constexpr Duration kContentionPause = 1s;
// Meanwhile a cooperative loop yields only after running for this long. Its neighbour may be a saturated disk, which
// looks like any other busy process and must not wait for a whole time slice.
constexpr Duration kContendedRunDuration = 300us;
// Background handlers start no further turn after this time in one iteration.
constexpr Duration kBackgroundTimeLimit = 30us;
// A turn takes about 25 us for 128 KiB. Larger ones save system calls once nothing else has run for a while.
constexpr size_t kSharedTurnSize = 128 * kKiB;
constexpr size_t kExclusiveTurnSize = 512 * kKiB;
constexpr uint64_t kMinBackgroundOnlyCount = 16;
// A sleeping thread resumes about 25 us after its timeout in a virtual machine, so its timeout is this much earlier.
constexpr Duration kTimerAdvance = 20us;
// Without credit, a loop that may poll still polls for a timer that is this close.
constexpr Duration kMaxTimerPollDuration = 50us;
// A loop that has been idle for this long takes its auxiliary loop back from another thread.
constexpr Duration kMinIdleDuration = 10us;
// A longer iteration wakes a thread to run the auxiliary loop.
constexpr Duration kMaxUnhelpedIterationDuration = 150us;
constexpr int kIterationDecayDivisor = 8;

thread_local EventLoop* running_loop = nullptr;

void set_running_loop(EventLoop* loop) {
  running_loop = loop;
  Executor::set_current(loop);
}

}  // namespace

struct EventLoop::KernelState {
  ~KernelState() {
    if (has_ring) io_uring_queue_exit(&ring);
  }

  Status add_descriptor(int descriptor, uint32_t event_mask) const {
    epoll_event event{.events = event_mask, .data = {.fd = descriptor}};
    if (epoll_ctl(epoll.get(), EPOLL_CTL_ADD, descriptor, &event) == 0) return {};
    return make_system_error(ErrorCode::kUnavailable, errno, fmt::format("cannot watch descriptor {}", descriptor));
  }

  bool has_unsubmitted_operation() const { return has_ring && io_uring_sq_ready(&ring) > 0; }
  bool has_completion() const { return has_ring && io_uring_cq_ready(&ring) > 0; }
  std::span<epoll_event> get_events() { return std::span(events).first(std::max(event_count, 0)); }

  FileDescriptor epoll;
  FileDescriptor wakeup;  // An edge-triggered eventfd, which never needs to be read.
  io_uring ring{};
  bool has_ring = false;
  bool has_buffer_table = false;
  std::vector<uint16_t> free_buffer_indexes;
  std::array<epoll_event, 256> events{};
  int event_count = 0;
};

EventLoop::EventLoop(EventLoopOptions options)
    : options_(std::move(options)),
      sharing_index_(options_.sharing_group ? options_.sharing_group->add_member() : 0),
      kernel_(std::make_unique<KernelState>()),
      random_generator_([] {
        std::random_device device;
        return uint64_t{device()} << 32 | device();
      }()) {}

EventLoop::~EventLoop() {
  // The post() whose callback led to this destruction may not have returned yet.
  while (active_waker_count_.load() > 0) std::this_thread::yield();
  // A pending callback may own an object whose destructor uses this loop.
  while (timers_.get_next_deadline() != kNoDeadline) timers_.pop_timer();
  while (!local_callbacks_.empty() || !remote_callbacks_.empty()) {
    std::exchange(local_callbacks_, {});
    std::exchange(remote_callbacks_, {});
  }
}

Result<std::unique_ptr<EventLoop>> EventLoop::create(EventLoopOptions options) {
  std::unique_ptr<EventLoop> loop(new EventLoop(std::move(options)));
  ECVOL_RETURN_IF_ERROR(loop->initialize());
  return loop;
}

Status EventLoop::initialize() {
  // sendfile() has no MSG_NOSIGNAL.
  static std::once_flag signal_flag;
  std::call_once(signal_flag, [] { std::signal(SIGPIPE, SIG_IGN); });

  kernel_->epoll = FileDescriptor(epoll_create1(EPOLL_CLOEXEC));
  if (kernel_->epoll) kernel_->wakeup = FileDescriptor(eventfd(0, EFD_CLOEXEC | EFD_NONBLOCK));
  if (!kernel_->wakeup) return make_system_error(ErrorCode::kResourceExhausted, errno, "cannot create an event loop");
  ECVOL_RETURN_IF_ERROR(kernel_->add_descriptor(kernel_->wakeup.get(), EPOLLIN | EPOLLET));
  if (options_.uses_io_uring) ECVOL_RETURN_IF_ERROR(create_ring());
  return options_.stealing_group ? create_auxiliary_loop() : Status();
}

// One epoll_wait() of this loop polls both. Other threads see the auxiliary loop's completions without a system call.
Status EventLoop::create_auxiliary_loop() {
  auxiliary_loop_.reset(new EventLoop({.uses_io_uring = options_.uses_io_uring}));
  auxiliary_loop_->owner_ = this;
  ECVOL_RETURN_IF_ERROR(auxiliary_loop_->initialize());
  ECVOL_RETURN_IF_ERROR(kernel_->add_descriptor(auxiliary_loop_->kernel_->epoll.get(), EPOLLIN));
  FileDescriptor wakeup(fcntl(kernel_->wakeup.get(), F_DUPFD_CLOEXEC, 0));
  if (!wakeup) return make_system_error(ErrorCode::kResourceExhausted, errno, "cannot create an event loop");
  stealing_index_ = options_.stealing_group->add_member(auxiliary_loop_.get(), std::move(wakeup));
  return {};
}

Status EventLoop::create_ring() {
  io_uring_params parameters{.cq_entries = kCompletionEntryCount, .flags = IORING_SETUP_CQSIZE};
  if (const int result = io_uring_queue_init_params(kRingEntryCount, &kernel_->ring, &parameters); result < 0) {
    const bool is_disabled = result == -EPERM || result == -EACCES || result == -ENOSYS;
    return make_system_error(ErrorCode::kFailedPrecondition, -result,
                             is_disabled
                                 ? "io_uring is disabled on this system; check the sysctl "
                                   "kernel.io_uring_disabled and the container's seccomp profile"
                                 : "cannot create an io_uring; check the limits on locked memory and open files");
  }
  kernel_->has_ring = true;
  return owner_->kernel_->add_descriptor(kernel_->ring.ring_fd, EPOLLIN);
}

EventLoop& EventLoop::get_current() {
  ECVOL_CHECK(running_loop != nullptr);
  return *running_loop;
}

void EventLoop::run() {
  ECVOL_CHECK(running_loop == nullptr);
  set_running_loop(this);
  prctl(PR_SET_TIMERSLACK, 1UL);
  is_stopped_ = false;
  if (auxiliary_loop_) options_.stealing_group->release_loop(stealing_index_, get_time());
  while (!is_stopped_) {
    wait_for_events();
    const TimePoint start_time = get_time();
    if (!options_.is_cooperative) start_occupied_interval(start_time);
    is_in_iteration_ = true;
    run_handlers();
    is_in_iteration_ = false;
    const TimePoint end_time = get_time();
    if (!options_.is_cooperative) finish_occupied_interval(end_time - start_time);
    if (auxiliary_loop_) finish_iteration(end_time);
    run_background_handlers();
    submit_operations();
  }
  if (auxiliary_loop_) {
    // It stays acquired, so no other thread uses it from now on.
    while (!options_.stealing_group->try_acquire_loop(stealing_index_, {stealing_index_}, get_time())) sched_yield();
    run_auxiliary_iteration(*auxiliary_loop_);
  }
  set_running_loop(nullptr);
}

void EventLoop::run_handlers() {
  // The posts of the other stage count as I/O events, so the callbacks that they post run in this iteration.
  if (owner_->auxiliary_loop_) run_callbacks(/*includes_local_callbacks=*/false);
  dispatch_events();
  complete_operations();
  run_timers();
  run_callbacks();
  run_batch_handlers();
  submit_operations_and_run_shared_tasks();
}

void EventLoop::finish_iteration(TimePoint now) {
  const Duration duration = occupied_duration_ - std::exchange(last_occupied_duration_, occupied_duration_);
  iteration_duration_ = std::max(duration, iteration_duration_ - iteration_duration_ / kIterationDecayDivisor);
  if (duration > kMaxUnhelpedIterationDuration && options_.max_poll_duration > 0ns)
    options_.stealing_group->request_help(stealing_index_, now);
}

bool EventLoop::poll_auxiliary_loop(Duration iteration_duration) {
  if (!auxiliary_loop_) return false;
  const TimePoint now = get_time();
  return options_.stealing_group->try_acquire_loop(stealing_index_, {stealing_index_, iteration_duration}, now) &&
         poll_and_release_loop(stealing_index_, std::exchange(has_auxiliary_events_, false), now);
}

bool EventLoop::poll_stolen_loops(Duration iteration_duration) {
  if (!auxiliary_loop_) return false;
  LoopStealingGroup& group = *options_.stealing_group;
  const TimePoint now = get_time();
  for (size_t step = 1; step < group.get_member_count(); ++step) {
    const size_t owner_index = (stealing_index_ + step) % group.get_member_count();
    if (group.try_acquire_loop(owner_index, {stealing_index_, iteration_duration}, now) &&
        poll_and_release_loop(owner_index, /*polls_descriptors=*/true, now)) {
      return true;
    }
  }
  return false;
}

bool EventLoop::poll_and_release_loop(size_t owner_index, bool polls_descriptors, TimePoint now) {
  EventLoop& loop = options_.stealing_group->get_loop(owner_index);
  const bool has_work = (polls_descriptors && loop.collect_events()) || loop.kernel_->has_completion() ||
                        loop.has_ready_work() || loop.timers_.get_next_deadline() <= now;
  if (has_work) {
    if (!is_in_iteration_) start_occupied_interval(now);
    run_auxiliary_iteration(loop);
    const TimePoint start_time = std::exchange(now, get_time());
    if (!is_in_iteration_) finish_occupied_interval(now - start_time);
  }
  options_.stealing_group->release_loop(owner_index, now);
  return has_work;
}

void EventLoop::run_auxiliary_iteration(EventLoop& loop) {
  set_running_loop(&loop);
  loop.run_handlers();
  loop.run_background_handlers();
  loop.submit_operations();
  set_running_loop(this);
}

void EventLoop::start_occupied_interval(TimePoint start_time) {
  published_occupied_duration_.store(occupied_duration_ - start_time.time_since_epoch(), std::memory_order_relaxed);
}

void EventLoop::finish_occupied_interval(Duration duration) {
  published_occupied_duration_.store(occupied_duration_ += duration, std::memory_order_relaxed);
}

Duration EventLoop::get_occupied_duration() const {
  // The clock is read first, so a preemption of the caller cannot extend an interval that has ended.
  const Duration now = std::chrono::steady_clock::now().time_since_epoch();
  const Duration duration = published_occupied_duration_.load(std::memory_order_relaxed);
  return duration < 0ns ? duration + now : duration;
}

void EventLoop::stop() {
  post([this] { is_stopped_ = true; });
}

void EventLoop::post(Callback callback) {
  if (running_loop == this) {
    local_callbacks_.push_back(std::move(callback));
    return;
  }
  {
    const std::lock_guard lock(remote_mutex_);
    remote_callbacks_.push_back(std::move(callback));
    if (remote_callbacks_.size() > 1) return;
    has_remote_callbacks_.store(true);
    if (!is_sleeping_.load()) return;
    active_waker_count_.fetch_add(1);
  }
  // Outside the mutex, because the woken thread may preempt this one and needs the mutex at once.
  eventfd_write(kernel_->wakeup.get(), 1);
  active_waker_count_.fetch_sub(1);
}

TimerId EventLoop::start_timer(TimePoint deadline, Callback callback) {
  return timers_.add_timer(deadline, std::move(callback));
}

Status EventLoop::watch_descriptor(int descriptor, DescriptorWatcher& watcher) {
  ECVOL_RETURN_IF_ERROR(kernel_->add_descriptor(descriptor, EPOLLIN | EPOLLOUT | EPOLLRDHUP | EPOLLET));
  if (std::ssize(watchers_) <= descriptor) watchers_.resize(descriptor + 1);
  watchers_[descriptor] = &watcher;
  return {};
}

void EventLoop::unwatch_descriptor(int descriptor) {
  epoll_ctl(kernel_->epoll.get(), EPOLL_CTL_DEL, descriptor, nullptr);
  if (descriptor < std::ssize(watchers_)) watchers_[descriptor] = nullptr;
  // The descriptor's number may be reused before the collected events have been dispatched.
  for (epoll_event& event : kernel_->get_events()) {
    if (event.data.fd == descriptor) event.events = 0;
  }
}

void EventLoop::schedule_batch(BatchHandler& handler) {
  if (std::exchange(handler.is_scheduled_, true)) return;
  if (handler.is_background_) {
    background_handlers_.push_back(&handler);
  } else {
    batch_handlers_.push_back(&handler);
  }
}

void EventLoop::cancel_batch(BatchHandler& handler) {
  if (!std::exchange(handler.is_scheduled_, false)) return;
  if (handler.is_background_) {
    std::erase(background_handlers_, &handler);
  } else {
    *std::ranges::find(batch_handlers_, &handler) = nullptr;
  }
}

std::optional<uint16_t> EventLoop::register_buffer(MutableBytes buffer) {
  std::vector<uint16_t>& free_indexes = kernel_->free_buffer_indexes;
  if (!std::exchange(kernel_->has_buffer_table, true) &&
      io_uring_register_buffers_sparse(&kernel_->ring, kRegisteredBufferCount) == 0) {
    for (uint16_t index = 0; index < kRegisteredBufferCount; ++index) free_indexes.push_back(index);
  }
  if (free_indexes.empty()) return std::nullopt;
  const uint16_t index = free_indexes.back();
  const iovec vector{buffer.data(), buffer.size()};
  if (io_uring_register_buffers_update_tag(&kernel_->ring, index, &vector, nullptr, 1) != 1) return std::nullopt;
  free_indexes.pop_back();
  return index;
}

void EventLoop::unregister_buffer(uint16_t index) {
  // After a failure the buffer stays pinned until its index is used again.
  const iovec empty_vector{};
  io_uring_register_buffers_update_tag(&kernel_->ring, index, &empty_vector, nullptr, 1);
  kernel_->free_buffer_indexes.push_back(index);
}

io_uring_sqe* EventLoop::prepare_operation(RingOperation& operation) {
  io_uring_sqe* entry = nullptr;
  while ((entry = io_uring_get_sqe(&kernel_->ring)) == nullptr) submit_operations();
  io_uring_sqe_set_data(entry, &operation);
  return entry;
}

bool EventLoop::has_ready_work() const {
  return !local_callbacks_.empty() || !batch_handlers_.empty() || !background_handlers_.empty() ||
         has_remote_callbacks_.load() || kernel_->has_unsubmitted_operation();
}

void EventLoop::wait_for_events() {
  if (options_.is_cooperative) {
    const TimePoint now = get_time();
    if (now >= contention_end_time_ || now >= run_start_time_ + kContendedRunDuration) run_start_time_ = yield_cpu(now);
  }
  const bool has_run_stolen_loop = poll_stolen_loops(iteration_duration_);
  if (has_run_stolen_loop || has_ready_work()) {
    collect_events();
    poll_auxiliary_loop(iteration_duration_);
    return;
  }
  if (std::exchange(is_help_requested_, false)) poll_credit_ = kMaxPollCredit;
  const TimePoint timer_deadline = timers_.get_next_deadline();
  const TimePoint now = get_time();
  const bool is_timer_close = timer_deadline <= now + std::min(options_.max_poll_duration, kMaxTimerPollDuration);
  const bool should_poll = is_timer_close || (poll_credit_ >= kMinPollCredit && now >= contention_end_time_);
  const bool has_found_work =
      should_poll && poll_for_events(std::min(timer_deadline, now + options_.max_poll_duration));
  if (!has_found_work && timer_deadline > get_time()) {
    auxiliary_loop_ ? sleep_with_auxiliary_loop(timer_deadline) : sleep_for_events(timer_deadline);
    run_start_time_ = get_time();
  }
  if (options_.max_poll_duration <= 0ns) return;
  const int64_t cost = has_found_work ? 0 : (get_time() - now - kWakeUpLatency) / options_.max_poll_duration;
  poll_credit_ = std::clamp<int64_t>(poll_credit_ + (cost <= 0 ? 1 : -kLongWaitCost * cost), 0, kMaxPollCredit);
}

bool EventLoop::poll_for_events(TimePoint deadline) {
  const TimePoint start_time = get_time();
  for (TimePoint now = start_time;; now = yield_cpu(now)) {
    start_occupied_interval(now);
    const bool has_work = collect_events() || has_remote_callbacks_.load();
    if (has_work || now >= deadline || now < contention_end_time_) {
      finish_poll_interval(now);
      return poll_auxiliary_loop(iteration_duration_) || has_work;
    }
    if (poll_auxiliary_loop(now < start_time + kMinIdleDuration ? iteration_duration_ : 0ns) ||
        poll_stolen_loops(/*iteration_duration=*/0ns)) {
      return true;
    }
    if (options_.sharing_group && options_.sharing_group->try_steal_task(sharing_index_)) continue;
    if (options_.idle_work_queue) options_.idle_work_queue->try_run_step();
  }
}

TimePoint EventLoop::finish_poll_interval(TimePoint start_time) {
  const TimePoint now = get_time();
  finish_occupied_interval(now - start_time > kMinSwitchDuration ? now - start_time : 0ns);
  return now;
}

// Returns the time at which the thread continues. A neighbour that keeps the CPU for long does not yield. Polling would
// then wait for its whole time slice, whereas a thread that wakes up preempts it.
TimePoint EventLoop::yield_cpu(TimePoint start_time) {
  start_occupied_interval(start_time);
  sched_yield();
  const TimePoint now = finish_poll_interval(start_time);
  if (now - start_time < kMaxYieldDuration) return now;
  if (now - contention_start_time_ > kContentionInterval) {
    contention_start_time_ = start_time;
    contended_duration_ = {};
  }
  contended_duration_ += now - start_time;
  if (contended_duration_ > kContentionInterval * 4 / 5) {
    contention_end_time_ = now + kContentionPause;
    poll_credit_ = 0;
  }
  return now;
}

// The auxiliary loop stays acquired during the sleep, because another thread could give it an earlier timer.
void EventLoop::sleep_with_auxiliary_loop(TimePoint deadline) {
  LoopStealingGroup& group = *options_.stealing_group;
  EventLoop& auxiliary = *auxiliary_loop_;
  if (!group.try_acquire_loop(stealing_index_, {stealing_index_}, get_time())) {
    sched_yield();
    collect_events();
    return;
  }
  group.start_sleep(stealing_index_);
  auxiliary.is_sleeping_.store(true);
  sleep_for_events(auxiliary.has_ready_work() ? get_time() : std::min(deadline, auxiliary.timers_.get_next_deadline()));
  auxiliary.is_sleeping_.store(false, std::memory_order_relaxed);
  is_help_requested_ = group.finish_sleep(stealing_index_);
  poll_and_release_loop(stealing_index_, std::exchange(has_auxiliary_events_, false), get_time());
}

void EventLoop::sleep_for_events(TimePoint deadline) {
  timespec timeout{};
  if (deadline != kNoDeadline) {
    const Duration duration =
        std::max(deadline - get_time() - std::min(kTimerAdvance, options_.max_poll_duration), 0ns);
    timeout = {.tv_sec = duration / 1s, .tv_nsec = (duration % 1s).count()};
  }
  // post() sets has_remote_callbacks_ and then reads is_sleeping_, so one of the two threads sees the other's store.
  is_sleeping_.store(true);
  if (!has_remote_callbacks_.load()) {
    const int event_count = epoll_pwait2(kernel_->epoll.get(), kernel_->events.data(), kernel_->events.size(),
                                         deadline == kNoDeadline ? nullptr : &timeout, nullptr);
    ECVOL_CHECK(event_count >= 0 || errno == EINTR);
    set_event_count(event_count);
  }
  is_sleeping_.store(false, std::memory_order_relaxed);
}

bool EventLoop::collect_events() {
  return set_event_count(epoll_wait(kernel_->epoll.get(), kernel_->events.data(), kernel_->events.size(), 0));
}

bool EventLoop::set_event_count(int event_count) {
  kernel_->event_count = event_count;
  if (!auxiliary_loop_) return event_count > 0;
  const KernelState& auxiliary = *auxiliary_loop_->kernel_;
  for (const epoll_event& event : kernel_->get_events()) {
    const bool is_auxiliary_epoll = event.data.fd == auxiliary.epoll.get();
    has_auxiliary_events_ |= is_auxiliary_epoll;
    if (is_auxiliary_epoll || (auxiliary.has_ring && event.data.fd == auxiliary.ring.ring_fd)) --event_count;
  }
  return event_count > 0;
}

void EventLoop::dispatch_events() {
  for (const epoll_event& event : kernel_->get_events()) {
    const int descriptor = event.data.fd;
    if (event.events != 0 && descriptor < std::ssize(watchers_) && watchers_[descriptor] != nullptr) {
      watchers_[descriptor]->handle_events(event.events);
    }
  }
  kernel_->event_count = 0;
}

void EventLoop::submit_operations() {
  if (!kernel_->has_unsubmitted_operation()) return;
  // After a transient error the entries stay queued, and has_ready_work() keeps the loop awake to repeat the call.
  const int result = io_uring_submit(&kernel_->ring);
  ECVOL_CHECK(result >= 0 || result == -EAGAIN || result == -EBUSY || result == -EINTR);
}

void EventLoop::complete_operations() {
  io_uring_cqe* entry = nullptr;
  while (kernel_->has_ring && io_uring_peek_cqe(&kernel_->ring, &entry) == 0) {
    auto* const operation = static_cast<RingOperation*>(io_uring_cqe_get_data(entry));
    const int result = entry->res;
    io_uring_cqe_seen(&kernel_->ring, entry);
    operation->complete_operation(result);
  }
}

void EventLoop::run_timers() {
  if (timers_.get_next_deadline() == kNoDeadline) return;
  const TimePoint now = get_time();
  while (timers_.get_next_deadline() <= now) timers_.pop_timer()();
}

void EventLoop::run_callbacks(bool includes_local_callbacks) {
  if (includes_local_callbacks) running_callbacks_.swap(local_callbacks_);
  if (has_remote_callbacks_.load()) {
    const std::lock_guard lock(remote_mutex_);
    std::ranges::move(remote_callbacks_, std::back_inserter(running_callbacks_));
    remote_callbacks_.clear();
    has_remote_callbacks_.store(false, std::memory_order_relaxed);
  }
  for (Callback& callback : running_callbacks_) std::exchange(callback, nullptr)();
  running_callbacks_.clear();
}

void EventLoop::run_batch_handlers() {
  const size_t handler_count = batch_handlers_.size();
  if (handler_count != 0) background_only_count_ = 0;
  for (const bool sends_requests : {true, false}) {
    for (size_t index = 0; index < handler_count; ++index) {
      BatchHandler* const handler = batch_handlers_[index];
      if (handler == nullptr || handler->sends_requests_ != sends_requests) continue;
      batch_handlers_[index] = nullptr;
      handler->is_scheduled_ = false;
      handler->process_batch();
    }
  }
  batch_handlers_.erase(batch_handlers_.begin(), batch_handlers_.begin() + handler_count);
}

void EventLoop::submit_operations_and_run_shared_tasks() {
  // An offer saves time only if this thread has something else to do meanwhile.
  const bool has_auxiliary_work = auxiliary_loop_ && auxiliary_loop_->has_remote_callbacks_.load();
  const bool has_other_work = has_auxiliary_work || kernel_->has_unsubmitted_operation();
  const bool is_offered = options_.sharing_group && shared_tasks_.size() > (has_other_work ? 0 : 1);
  if (is_offered) options_.sharing_group->offer_tasks(sharing_index_, shared_tasks_);
  submit_operations();
  if (has_auxiliary_work) poll_auxiliary_loop(iteration_duration_);
  if (is_offered) {
    options_.sharing_group->join_tasks(sharing_index_);
  } else {
    for (SharedTask* const task : shared_tasks_) task->run_on_any_thread();
  }
  for (SharedTask* const task : shared_tasks_) task->finish_on_owner_thread();
  shared_tasks_.clear();
}

size_t EventLoop::get_background_turn_size() const {
  return options_.is_cooperative || background_only_count_ < kMinBackgroundOnlyCount ? kSharedTurnSize
                                                                                     : kExclusiveTurnSize;
}

void EventLoop::run_background_handlers() {
  if (background_handlers_.empty()) return;
  ++background_only_count_;
  const TimePoint deadline = get_time() + kBackgroundTimeLimit;
  do {
    BatchHandler* const handler = background_handlers_.front();
    background_handlers_.pop_front();
    handler->is_scheduled_ = false;
    handler->process_batch();
  } while (!background_handlers_.empty() && batch_handlers_.empty() && get_time() < deadline);
}

}  // namespace ecvol
