#include "engine/rebuild/pacer.h"

#include <algorithm>

#include "engine/format/pacer_floor.h"

namespace ecvol {
namespace {

constexpr Duration kActiveInterval = 10ms;
constexpr Duration kIdleInterval = 250ms;
// Windows may start this much earlier than their turn, which makes up for late timers.
constexpr Duration kMaxCredit = 1ms;
// Without tenants, one window is on the disks while the other is decoded.
constexpr size_t kQuietWindowsPerWorker = 2;
constexpr double kInitialRate = 1e9;
constexpr double kMinRate = 1e6;
constexpr double kMaxRate = 1e11;
constexpr double kSlowShare = 0.01;
constexpr double kMinSampleCount = 50;
constexpr uint64_t kIdleSampleCount = 2000;
// Below this, the foreground threads have time for windows.
constexpr double kMaxQuietRequestsPerSecond = 10'000;
// Windows wait for the end of a burst while they are ahead of the floor, but at most this long.
constexpr Duration kMaxLead = 250ms;
// Windows that are left on the foreground threads would delay the next burst.
constexpr Duration kMinQuietDurationAfterBurst = 1s;

Duration get_transfer_duration(uint64_t byte_count, double bytes_per_second) {
  return Duration(static_cast<int64_t>(1e9 * static_cast<double>(byte_count) / bytes_per_second));
}

}  // namespace

Pacer::Pacer(Context& context, const PacerSettings& settings, size_t worker_count,
             std::function<PacerInputs()> read_inputs, std::function<uint64_t()> count_requests)
    : context_(context),
      settings_(settings),
      worker_count_(worker_count),
      read_inputs_(std::move(read_inputs)),
      count_requests_(std::move(count_requests)),
      rate_(kInitialRate) {
  context.scope.watch(finished_);
  context.scope.watch(started_);
}

double Pacer::get_floor() const {
  return std::max(kMinRate, static_cast<double>(get_effective_floor(settings_.get_options(), has_redundancy_)));
}

double Pacer::get_rate() const {
  const PacerOptions options = settings_.get_options();
  const double rate = std::max(rate_, static_cast<double>(get_effective_floor(options, has_redundancy_)));
  return options.max_bytes_per_second != 0 ? std::min(rate, static_cast<double>(options.max_bytes_per_second)) : rate;
}

bool Pacer::has_spare_time(ThreadRole role) const {
  // A rebuild thread may share its CPU with a disk, which is the bottleneck of a rebuild without load.
  if (role == ThreadRole::kRebuild) return !is_quiet_ || is_destage_behind_;
  return !is_destage_behind_ && (role == ThreadRole::kDestage || is_quiet_);
}

bool Pacer::should_wait_for_burst(TimePoint now) {
  burst_detector_.add_sample(now, count_requests_());
  if (!burst_detector_.is_in_burst()) return false;
  if (has_redundancy_ && now < floor_time_) {
    burst_time_ = now;
    is_quiet_ = false;
    return true;
  }
  // The rate was found under a lighter load, so the search starts again.
  burst_detector_.accept_burst();
  if (has_redundancy_) rate_ = std::min(rate_, get_floor());
  return false;
}

Task<bool> Pacer::start_window(uint64_t byte_count, std::function<bool()> is_cancelled) {
  if (!has_windows()) started_.notify_all();
  const uint64_t call_index = call_count_++;
  co_await served_.wait_until([&] { return served_count_ == call_index; });
  bool is_started = false;
  while (!is_started && !context_.scope.is_stopped() && !is_cancelled()) {
    const uint64_t ticket = finished_.get_ticket();
    const TimePoint now = get_time();
    if (should_wait_for_burst(now)) {
      co_await sleep_for(BurstDetector::kSampleInterval);
      continue;
    }
    const TimePoint turn = start_time_ + get_transfer_duration(window_byte_count_, get_rate());
    if (window_count_ >= worker_count_ * (is_quiet_ ? kQuietWindowsPerWorker : 1)) {
      co_await finished_.wait(ticket, now + kActiveInterval);
    } else if (now < turn) {
      was_delayed_ = true;
      co_await sleep_until(std::min(turn, now + kActiveInterval));
    } else {
      const TimePoint previous_start_time = std::exchange(start_time_, std::max(turn, now - kMaxCredit));
      floor_time_ =
          std::min(std::max(floor_time_, previous_start_time) + get_transfer_duration(window_byte_count_, get_floor()),
                   now + kMaxLead);
      ++window_count_;
      window_byte_count_ = byte_count;
      interval_byte_count_ += byte_count;
      is_started = true;
    }
  }
  ++served_count_;
  served_.notify_all();
  co_return is_started;
}

void Pacer::finish_window() {
  --window_count_;
  finished_.notify_all();
}

Task<> Pacer::run() {
  const auto is_active = [this] { return has_windows() || interval_byte_count_ != 0; };
  // The inputs include the controller's earlier terms, whose latencies are no measure of an idle set.
  const PacerInputs first_inputs = read_inputs_();
  previous_latencies_ = first_inputs.write_latencies;
  previous_request_count_ = first_inputs.request_count;
  previous_overdue_count_ = first_inputs.overdue_count;
  while (!context_.scope.is_stopped()) {
    const TimePoint start_time = get_time();
    const bool was_active = is_active();
    if (was_active) {
      interval_byte_count_ = 0;
      co_await sleep_for(kActiveInterval);
    } else {
      co_await context_.scope.wait_until(started_, is_active, start_time + kIdleInterval);
    }
    PacerInputs inputs = read_inputs_();
    const uint64_t request_count = inputs.request_count - std::exchange(previous_request_count_, inputs.request_count);
    is_destage_behind_ = inputs.is_destage_behind;
    is_quiet_ =
        static_cast<double>(request_count) <= kMaxQuietRequestsPerSecond * to_seconds(get_time() - start_time) &&
        get_time() > burst_time_ + kMinQuietDurationAfterBurst;
    burst_detector_.add_sample(get_time(), count_requests_());
    const LatencyHistogram total = inputs.write_latencies;
    inputs.write_latencies -= std::exchange(previous_latencies_, total);
    inputs.overdue_count -= std::exchange(previous_overdue_count_, inputs.overdue_count);
    if (was_active) {
      adapt_rate(inputs, get_time() - start_time);
    } else if (inputs.overdue_count == 0) {  // Writes that waited for the end of an outage must not raise the goal.
      idle_latencies_ += inputs.write_latencies;
      if (idle_latencies_.get_count() >= kIdleSampleCount) {
        idle_p99_ = std::exchange(idle_latencies_, {}).get_quantile(0.99);
      }
    }
  }
}

void Pacer::adapt_rate(const PacerInputs& inputs, Duration elapsed) {
  const PacerOptions options = settings_.get_options();
  // If tenants miss the goal without any rebuild, slowing the rebuild down cannot restore it.
  Duration goal = std::max(options.latency_goal, idle_p99_ * 3 / 2);
  if (!inputs.has_redundancy) goal *= 4;
  // A saturated link endangers the timeout of large requests, which are too rare for a quantile. One of them is enough.
  if (inputs.overdue_count != 0) backoff_end_time_ = get_time() + context_.options.io_timeout;
  has_redundancy_ = inputs.has_redundancy;
  // Latencies without any window say nothing about the rate.
  if (interval_byte_count_ == 0 && burst_time_ >= get_time() - elapsed) {
    limit_ = "latency";
    return;
  }
  const uint64_t count = inputs.write_latencies.get_count();
  sample_count_ = sample_count_ * 0.75 + static_cast<double>(count);
  slow_count_ = slow_count_ * 0.75 + static_cast<double>(count - inputs.write_latencies.count_at_most(goal));
  const bool misses_goal = slow_count_ > kSlowShare * std::max(sample_count_, kMinSampleCount);
  const bool is_slow = (misses_goal && count != 0) || get_time() < backoff_end_time_;

  const double achieved_rate = static_cast<double>(interval_byte_count_) / to_seconds(elapsed);
  const bool is_backing_off = is_slow || (inputs.is_destage_behind && inputs.has_redundancy);
  if (is_backing_off) {
    rate_ = (was_delayed_ ? get_rate() : std::min(rate_, std::max(achieved_rate, rate_ / 2))) * 0.9;
  } else if (was_delayed_ && is_cap_below_floor(options)) {
    // At such rates windows are many intervals apart. Growth in each interval would reach the cap before any feedback.
    if (interval_byte_count_ != 0 && !misses_goal) rate_ = get_rate() * 1.1;
  } else if (was_delayed_) {
    rate_ = get_rate() * (count == 0 || sample_count_ < kMinSampleCount ? 2 : 1.1);
  }
  rate_ = std::clamp(rate_, kMinRate, kMaxRate);

  if (!std::exchange(was_delayed_, false)) {
    limit_ = "disks";
  } else if (get_rate() != rate_) {
    limit_ = get_rate() == static_cast<double>(options.max_bytes_per_second) ? "cap" : "floor";
  } else {
    limit_ = inputs.is_destage_behind && !is_slow ? "backlog" : "latency";
  }
}

}  // namespace ecvol
