// Virtual time, and executors that one seed interleaves on a single thread.
#pragma once

#include <deque>
#include <functional>
#include <map>
#include <memory>
#include <set>
#include <string>
#include <vector>

#include "base/status.h"
#include "base/task.h"
#include "tools/test_data/random.h"

namespace ecvol::simulator {

class Scheduler;

// How often each fault and each code path occurred, by name.
using Counters = std::map<std::string, uint64_t>;

class SimulatedExecutor final : public Executor {
 public:
  explicit SimulatedExecutor(Scheduler& scheduler) : scheduler_(scheduler) {}

  TimePoint get_time() override;
  BootTime get_boot_time() override;
  uint64_t get_random() override;
  void fill_secret(std::span<uint8_t> secret) override;
  void post(Callback callback) override;
  TimerId start_timer(TimePoint deadline, Callback callback) override;
  void cancel_timer(TimerId timer) override { timers_.remove_timer(timer); }

  // A paused executor runs nothing while time passes, like a thread of a stopped process.
  void set_paused(bool is_paused);
  // The share of the time that the thread reports as occupied. It delays nothing.
  void set_utilization(double utilization) { utilization_ = utilization; }
  Duration get_occupied_duration() const override;
  // Makes get_time() and the timers omit `duration` of the current pause, as on a machine that was suspended.
  void add_suspended_duration(Duration duration) { suspended_duration_ += duration; }
  // Delays the callbacks of post() by `delay`, in their order, so that timers and disk completions run before them.
  void set_post_delay(Duration delay) { post_delay_ = delay; }
  // Like post(), but ignores the post delay.
  void post_completion(Callback callback);
  // The callbacks and timers that have run.
  uint64_t get_callback_count() const { return callback_count_; }

 private:
  void schedule_wakeup();
  void run_callbacks();

  Scheduler& scheduler_;
  std::deque<Callback> callbacks_;
  std::deque<Callback> delayed_callbacks_;
  Duration post_delay_{};
  double utilization_ = 0;
  Duration suspended_duration_{};
  TimerQueue timers_;
  TimePoint work_time_ = kNoDeadline;  // When the work that the pending wakeup serves became ready.
  uint64_t wakeup_serial_ = 0;
  uint64_t callback_count_ = 0;
  bool is_running_ = false;
  bool is_paused_ = false;
};

class Scheduler {
 public:
  // The longest time for which a runnable executor is kept waiting.
  static constexpr Duration kMaxStall = 1ms;

  explicit Scheduler(uint64_t seed, bool is_tracing = false);
  ~Scheduler();

  TimePoint get_time() const { return time_; }
  Random& get_random() { return random_; }
  Counters& get_counters() { return counters_; }
  // Equal for two runs only if they executed their events at the same times.
  uint64_t get_event_hash() const { return event_hash_; }

  // The executor lives as long as the scheduler.
  SimulatedExecutor& create_executor();
  // Runs the code that drives a simulation. It is never paused.
  SimulatedExecutor& get_main_executor() { return *executors_.front(); }
  // Calls `callback` outside every executor.
  void schedule_event(Duration delay, Callback callback);

  // Returns false if `predicate`, which is tested after every event, is still false after `timeout`.
  bool run_until(const std::function<bool()>& predicate, Duration timeout);
  void run_for(Duration duration);
  // The running callback takes `duration`, and the events that become due meanwhile run late.
  void spend_time(Duration duration) { time_ += duration; }
  template <typename T>
  T run_task(Task<T> task, Duration timeout = 600s) {
    bool is_finished = false;
    std::future<T> future = start_with_future(get_main_executor(), flag_completion(std::move(task), &is_finished));
    if (!run_until([&] { return is_finished; }, timeout)) fail("a task did not finish in {} s", to_seconds(timeout));
    return future.get();
  }

  template <typename... Arguments>
  void trace(fmt::format_string<Arguments...> format, Arguments&&... arguments) {
    if (is_tracing_) print_line(fmt::format(format, std::forward<Arguments>(arguments)...));
  }
  // Reports a violation with the seed and the time, and aborts the process.
  template <typename... Arguments>
  [[noreturn]] void fail(fmt::format_string<Arguments...> format, Arguments&&... arguments) {
    abort_run(fmt::format(format, std::forward<Arguments>(arguments)...));
  }
  // Like fail(), for a violation after which the run can still verify its data. After defer_violations(), it reports
  // the first violation of each `format` and returns.
  template <typename... Arguments>
  void report_violation(fmt::format_string<Arguments...> format, Arguments&&... arguments) {
    if (!are_violations_deferred_) fail(format, std::forward<Arguments>(arguments)...);
    if (violation_formats_.emplace(fmt::string_view(format).data()).second)
      print_violation(fmt::format(format, std::forward<Arguments>(arguments)...));
  }
  void defer_violations() { are_violations_deferred_ = true; }
  bool has_deferred_violation() const { return !violation_formats_.empty(); }

 private:
  struct Entry {
    TimePoint time;
    uint32_t callback_index;
    uint64_t serial;
    bool operator<(const Entry& other) const { return std::tie(other.time, other.serial) < std::tie(time, serial); }
  };

  template <typename T>
  static Task<T> flag_completion(Task<T> task, bool* is_finished) {
    if constexpr (std::is_void_v<T>) {
      co_await task;
      *is_finished = true;
    } else {
      T result = co_await task;
      *is_finished = true;
      co_return result;
    }
  }
  void print_line(const std::string& line) const;
  void print_violation(const std::string& message) const;
  [[noreturn]] void abort_run(const std::string& message) const;

  const uint64_t seed_;
  const bool is_tracing_;
  Random random_;
  TimePoint time_{1000s};
  uint64_t next_serial_ = 0;
  uint64_t event_hash_ = 0;
  Counters counters_;
  bool are_violations_deferred_ = false;
  std::set<std::string> violation_formats_;
  std::vector<std::unique_ptr<SimulatedExecutor>> executors_;
  std::vector<Entry> heap_;
  std::vector<Callback> callbacks_;
  std::vector<uint32_t> free_callback_indexes_;
};

}  // namespace ecvol::simulator
