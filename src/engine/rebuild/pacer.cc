#include "engine/rebuild/pacer.h"

#include <algorithm>
#include <bit>
#include <cmath>

namespace ecvol {
namespace {

constexpr Duration kPollInterval = 1ms;
constexpr Duration kMinInterval = 10ms;
// An interval lasts until this many tenant requests have completed, or for kMaxSampleWait.
constexpr uint64_t kMinRequestCount = 100;
constexpr Duration kMaxSampleWait = 50ms;
constexpr Duration kIdleInterval = 250ms;
// Tenants count as present for this long after a request.
constexpr Duration kTenantTimeout = 1s;
// A load is paused after this many mean gaps between its requests, and at least kMinPauseDuration.
constexpr int kPauseGapCount = 20;
constexpr Duration kMinPauseDuration = 3ms;
// Meanwhile windows may queue for this multiple of the latency goal.
constexpr int kPauseDelayFactor = 3;
// The time from one measurement of the baselines to the next, in multiples of the measurement's duration.
constexpr int kBaselinePeriodFactor = 60;
// Windows may start this much earlier than their turn under the cap, which makes up for late timers.
constexpr Duration kMaxCapCredit = 1ms;

// Each step of a window waits for the other work on its thread's CPU, which would often find no window to decode.
constexpr size_t kWindowsPerWorker = 4;
// The walker sizes a write of zeros by its duration. This many may be in flight, or as many as windows of the largest
// size.
constexpr uint64_t kMinZeroWindowCount = 4;
// The limit is split into two windows, so that reads overlap writes. Above this window size it is split among the
// workers, because one thread processes a window. Smaller windows cost more in packets than in bytes.
constexpr uint64_t kEfficientWindowSize = 128 * kKiB;
// After each window, a deferred client waits for this multiple of its duration, and until the others have had this
// multiple of its bytes. Its windows are smaller by the divisor, because the limit was not found on its disk.
constexpr int kDeferralFactor = 32;
constexpr uint64_t kDeferredWindowDivisor = 8;

// The windows' queueing delay is at most the lease divided by this, and a quarter of that unless a guaranteed rate
// needs more. The lease is renewed five times in its duration.
constexpr int kMaxDelayDivisor = 10;
// The rebuild is guaranteed this many bytes of disk traffic for each byte of the tenants'. It gets twice as many on a
// set without redundancy, and during a backlog, which suspends the share for the other half of the time.
constexpr double kShareRatio = 0.5;
// Backlogs suspend that share for at most this many I/O timeouts more than it has been in force.
constexpr int kShareSuspensionTimeoutCount = 8;
// A destage that has been behind for this long without any window would not catch up in a suspension either.
constexpr Duration kMinSaturationDuration = 2s;
// The tenants' latency may rise to this multiple of its baseline. By Little's law, tenants that saturate the set then
// leave a third of the scarce resource to the rebuild.
constexpr double kBaselineFactor = 1.5;
constexpr double kMaxShareAboveBaseline = 1 - LatencyMonitor::kBaselineQuantile;
// One overloaded lane hardly moves that quantile, so few requests may take this multiple of its target.
constexpr double kTailFactor = 2.5;
constexpr double kMaxTailShare = 0.02;
constexpr double kMaxShareAboveGoal = 0.01;
// The goal is for the latency that a client sees. The controller measures about this fraction of it, without the time
// in the sockets.
constexpr double kMeasuredLatencyFraction = 0.75;
constexpr int kToleranceWithoutRedundancy = 4;
// The requests that an interval needs for a full step of the limit. A few slow requests show that the p99 misses its
// target, but fewer than 100 fast ones do not show that it meets it.
constexpr double kFullDecreaseRequestCount = 30;
constexpr double kFullIncreaseRequestCount = kMinRequestCount;
constexpr double kFullMeanRequestCount = 16;

constexpr double kMinFactor = 0.5;
constexpr double kDecreaseFactor = 0.94;
constexpr double kIncreaseFactor = 1.04;
constexpr double kFastIncreaseFactor = 1.25;
constexpr double kMaxFactor = 2;
// The limit rises fast while the latency is below this fraction of its target.
constexpr double kFastIncreaseScale = 0.75;
constexpr double kRecentWeight = 0.75;

}  // namespace

Pacer::Pacer(Context& context, const PacerSettings& settings, size_t worker_count,
             std::function<PacerInputs()> read_inputs, std::function<uint64_t()> count_requests)
    : context_(context),
      settings_(settings),
      worker_count_(worker_count),
      read_inputs_(std::move(read_inputs)),
      count_requests_(std::move(count_requests)),
      slot_bytes_(context.layout.get_slot_count()),
      recent_slot_bytes_(slot_bytes_.size()) {
  ECVOL_CHECK(get_max_window_size() >= kBlockSize && get_max_window_size() <= kMaxDiskTransferSize);
  context.scope.watch(changed_);
  context.scope.watch(started_);
}

uint64_t Pacer::get_max_window_size() const {
  return std::min(context_.options.rebuild_window_size, max_read_size_);
}

size_t Pacer::get_max_window_count() const {
  return worker_count_ * kWindowsPerWorker;
}

uint64_t Pacer::get_window_row_count(bool is_deferred) const {
  const auto limit = static_cast<uint64_t>(in_flight_limit_);
  uint64_t size = std::max(std::min(limit / 2, kEfficientWindowSize), limit / worker_count_);
  // Under a low cap the jobs' turns stay short, so that a disk with short sessions makes progress in each.
  if (const auto cap = static_cast<double>(settings_.get_options().max_bytes_per_second); cap != 0)
    size = std::min(size, static_cast<uint64_t>(cap * to_seconds(context_.options.absence_timeout / 4)));
  size = std::min(std::bit_floor(size), get_max_window_size()) / (is_deferred ? kDeferredWindowDivisor : 1);
  return std::max(size, kBlockSize) / kBlockSize;
}

bool Pacer::has_tenants() const {
  return get_time() < request_time_ + kTenantTimeout;
}

bool Pacer::is_load_paused() const {
  return has_tenants() && get_time() > request_time_ + min_pause_duration_;
}

void Pacer::observe_requests() {
  const uint64_t count = count_requests_();
  if (std::exchange(request_count_, count) == count) return;
  request_time_ = get_time();
  if (!loaded_limit_) return;
  set_in_flight_limit(std::min(in_flight_limit_, *loaded_limit_));
  loaded_limit_.reset();
}

// Windows that queue for less than the latency goal cannot delay a request by more.
bool Pacer::has_short_queues(const Interval& interval) const {
  return base_duration_ && interval.get_mean_duration() < *base_duration_ + settings_.get_options().latency_goal;
}

bool Pacer::has_capacity(uint64_t byte_count) const {
  if (byte_count == 0)
    return zero_window_count_ <
           std::max(kMinZeroWindowCount, static_cast<uint64_t>(in_flight_limit_) / get_max_window_size());
  return in_flight_bytes_ == 0 ||
         (window_count_ < get_max_window_count() &&
          static_cast<double>(in_flight_bytes_) + static_cast<double>(byte_count) / 2 < in_flight_limit_);
}

const Pacer::Client* Pacer::select_client() const {
  const Client* early_client = nullptr;
  for (const Client* client : waiting_clients_) {
    if (!client->is_deferred()) return client;
    if (client->window_count != 0) continue;
    if (preferred_byte_count_ >= client->due_byte_count && get_time() >= client->due_time) return client;
    if (early_client == nullptr) early_client = client;
  }
  return early_client;
}

Pacer::Permit Pacer::issue_permit(Client& client, uint64_t byte_count) {
  const bool is_deferred = client.is_deferred();
  // The limit was found on another client's disk.
  if (std::exchange(client.was_deferred, is_deferred) && !is_deferred) restart_search();
  if (!is_deferred) preferred_byte_count_ += get_charged_bytes(byte_count);
  ++client.window_count;
  ++window_count_;
  zero_window_count_ += byte_count == 0 ? 1 : 0;
  in_flight_bytes_ += byte_count;
  interval_.max_in_flight_bytes = std::max(interval_.max_in_flight_bytes, in_flight_bytes_);
  return {&client, byte_count, get_time(), is_deferred};
}

Task<std::optional<Pacer::Permit>> Pacer::start_window(Client& client, uint64_t byte_count,
                                                       std::function<bool()> is_cancelled) {
  if (!has_windows()) started_.notify_all();
  const auto entry = waiting_clients_.insert(waiting_clients_.end(), &client);
  std::optional<Permit> permit;
  while (!permit && !context_.scope.is_stopped() && !is_cancelled()) {
    observe_requests();
    const uint64_t ticket = changed_.get_ticket();
    const TimePoint now = get_time();
    const uint64_t cap = settings_.get_options().max_bytes_per_second;
    const TimePoint turn_time = cap_turn_time_ + Duration(cap == 0 ? 0 : cap_byte_count_ * 1'000'000'000 / cap);
    if (select_client() != &client) {
      co_await changed_.wait(ticket, now + kMinInterval);
    } else if (now < turn_time) {
      interval_.was_capped = true;
      co_await sleep_until(std::min(turn_time, now + kMinInterval));
    } else if (!has_capacity(byte_count)) {
      interval_.was_limited |= byte_count != 0;
      co_await changed_.wait(ticket, now + kMinInterval);
    } else {
      cap_turn_time_ = std::max(turn_time, now - kMaxCapCredit);
      cap_byte_count_ = byte_count;
      permit = issue_permit(client, byte_count);
    }
  }
  waiting_clients_.erase(entry);
  if (!waiting_clients_.empty()) changed_.notify_all();
  co_return permit;
}

void Pacer::finish_window(const Permit& permit, const WindowOutcome& outcome) {
  Client& client = *permit.client;
  ECVOL_CHECK(window_count_ != 0 && in_flight_bytes_ >= permit.byte_count);
  --client.window_count;
  --window_count_;
  zero_window_count_ -= permit.byte_count == 0 ? 1 : 0;
  in_flight_bytes_ -= permit.byte_count;
  changed_.notify_all();
  const Duration duration = get_time() - permit.start_time - outcome.idle_duration;
  if (permit.is_deferred) {
    client.due_byte_count = preferred_byte_count_ + kDeferralFactor * get_charged_bytes(permit.byte_count);
    client.due_time = get_time() + kDeferralFactor * duration;
  }
  if (!outcome.has_transferred || permit.byte_count == 0) return;
  interval_.has_only_scrub &= client.is_scrub;
  interval_.completed_bytes += permit.byte_count;
  if (permit.is_deferred) return;
  // The walker may have sized the window under an earlier limit.
  if (permit.start_time < sample_start_time_ || static_cast<double>(permit.byte_count) > in_flight_limit_) return;
  interval_.has_round_trip |= permit.start_time >= interval_.start_time;
  ++interval_.sample_count;
  interval_.duration_sum += duration;
  interval_.write_duration_sum += outcome.write_duration;
  interval_.targets = interval_.targets | client.targets;
}

void Pacer::set_in_flight_limit(double byte_count) {
  if (byte_count < in_flight_limit_ || (is_slow_start_ && has_tenants())) sample_start_time_ = get_time();
  in_flight_limit_ = std::clamp<double>(byte_count, kBlockSize, get_max_window_count() * get_max_window_size());
  changed_.notify_all();
}

// The disks, their link and the load may all have changed since the last window.
void Pacer::restart_search() {
  set_in_flight_limit(kBlockSize);
  is_slow_start_ = true;
  base_duration_.reset();
  loaded_limit_.reset();
  read_spacer_.reset_rate();
  recent_seconds_ = recent_window_bytes_ = recent_tenant_bytes_ = 0;
  std::ranges::fill(recent_slot_bytes_, 0);
  limit_ = "disks";
}

Task<> Pacer::run() {
  // The inputs include the controller's earlier terms, whose latencies are no baseline.
  end_interval();
  request_time_ = TimePoint::min();
  TimePoint unsaturated_time = get_time();  // When windows last ran, or the destage was not behind.
  while (!context_.scope.is_stopped()) {
    if (!has_windows()) {
      const bool is_started =
          co_await context_.scope.wait_until(started_, [this] { return has_windows(); }, get_time() + kIdleInterval);
      if (end_interval().completed_bytes == 0) monitor_.add_to_baseline();
      if (!is_started) restart_search();
      if (!is_destage_behind_) unsaturated_time = get_time();
      if (is_started && get_time() >= unsaturated_time + kMinSaturationDuration) enforce_share();
      baseline_due_time_ = std::max(baseline_due_time_, get_time() + kIdleInterval);
      continue;
    }
    co_await wait_for_samples(is_slow_start_ || is_load_paused() ? kPollInterval : kMinInterval);
    const Interval interval = end_interval();
    adapt_limit(interval);
    // At the smallest limit, whatever still misses its target is not delayed by the rebuild.
    const bool is_smallest = in_flight_limit_ == kBlockSize && !is_slow_start_;
    const bool is_due = monitor_.get_request_count() != 0 && interval.was_limited && get_time() >= baseline_due_time_;
    if (is_smallest || is_due) co_await measure_baselines();
    unsaturated_time = get_time();
  }
}

// Each decision waits for the effect of the previous one: for a window that started after it, and for enough requests.
Task<> Pacer::wait_for_samples(Duration min_duration) {
  co_await sleep_for(min_duration);
  while (has_windows() && !context_.scope.is_stopped()) {
    const Duration elapsed = get_time() - interval_.start_time;
    observe_requests();
    const bool has_requests = !has_tenants() || is_load_paused() ||
                              elapsed >= (is_slow_start_ ? kMinInterval : kMaxSampleWait) ||
                              request_count_ >= interval_start_request_count_ + kMinRequestCount;
    if (has_requests && (interval_.has_round_trip || in_flight_bytes_ == 0)) co_return;
    if (is_slow_start_ && interval_.has_round_trip && has_short_queues(interval_)) co_return;
    if (elapsed >= context_.options.absence_timeout) limit_ = "disks";
    co_await sleep_for(std::clamp(elapsed / 4, kPollInterval, kMinInterval));
  }
}

Pacer::Interval Pacer::end_interval() {
  const TimePoint now = get_time();
  const PacerInputs inputs = read_inputs_();
  monitor_.end_interval(inputs.latencies);
  observe_requests();
  interval_start_request_count_ = request_count_;
  if (const auto count = static_cast<int64_t>(monitor_.get_request_count()); count != 0)
    min_pause_duration_ = std::max(kMinPauseDuration, kPauseGapCount * (now - interval_.start_time) / count);
  // Overdue requests complete rarely, so an interval without a completion keeps the verdict.
  if (monitor_.get_request_count() != 0)
    are_requests_overdue_ = monitor_.get_share_above(context_.options.io_timeout / 10) > kMaxShareAboveGoal;
  update_share_deficit(now - interval_.start_time);
  is_destage_behind_ = inputs.is_destage_behind;
  is_checksum_log_nearly_full_ = inputs.is_checksum_log_nearly_full;
  has_redundancy_ = inputs.has_redundancy;
  max_read_size_ = inputs.max_read_size;
  interval_.tenant_bytes = inputs.tenant_disk_bytes - std::exchange(tenant_disk_bytes_, inputs.tenant_disk_bytes);
  survivors_ = inputs.survivors;
  // A slot's count starts again when it gets another disk.
  for (size_t slot = 0; slot < slot_bytes_.size(); ++slot) {
    const uint64_t byte_count = inputs.slot_bytes[slot];
    interval_.slot_bytes.push_back(byte_count - std::min(byte_count, std::exchange(slot_bytes_[slot], byte_count)));
  }
  return std::exchange(interval_, {.start_time = now});
}

// Runs one row at a time for an interval. That shows the latencies of the tenants and of a window without the rebuild's
// queues, under the present load.
Task<> Pacer::measure_baselines() {
  const TimePoint start_time = get_time();
  const double previous_limit = in_flight_limit_;
  const bool was_slow_start = std::exchange(is_slow_start_, false);
  set_in_flight_limit(kBlockSize);
  co_await context_.scope.wait_until(changed_, [this] { return in_flight_bytes_ <= kBlockSize; });
  end_interval();
  co_await wait_for_samples(kMinInterval);
  // With too few requests, a stale baseline would last for another period.
  while (has_tenants() && !is_load_paused() && get_time() < interval_.start_time + 2 * kMaxSampleWait &&
         request_count_ < interval_start_request_count_ + LatencyMonitor::kMinBaselineSampleCount) {
    co_await sleep_for(kMinInterval);
    observe_requests();
  }
  const Interval interval = end_interval();
  monitor_.add_to_baseline();
  // The search has been restarted meanwhile.
  if (is_slow_start_) co_return;
  if (interval.sample_count != 0) base_duration_ = interval.get_mean_duration();
  baseline_due_time_ = get_time() + kBaselinePeriodFactor * (get_time() - start_time);
  is_slow_start_ = was_slow_start;
  set_in_flight_limit(previous_limit);
}

std::pair<double, const char*> Pacer::get_tenant_factor(const Interval& interval) const {
  if (get_time() < restoration_time_ + kIdleInterval) return {kFastIncreaseFactor, nullptr};
  // A saturated link endangers the timeout of large requests, whatever their baseline is.
  if (are_requests_overdue_ && has_tenants()) return {kMinFactor, "latency"};
  const int tolerance = has_redundancy_ ? 1 : kToleranceWithoutRedundancy;
  const Duration goal = settings_.get_options().latency_goal * tolerance;
  // By how much the share of slow requests exceeds what the targets, multiplied by `scale`, allow.
  const auto get_excess_share = [&](double scale) {
    const double factor = kBaselineFactor * tolerance * scale;
    const auto measured_goal = std::chrono::duration_cast<Duration>(goal * kMeasuredLatencyFraction * scale);
    return std::min(monitor_.get_share_above(measured_goal) - kMaxShareAboveGoal,
                    std::max(monitor_.get_share_above_baseline(factor) - kMaxShareAboveBaseline,
                             monitor_.get_share_above_baseline(factor * kTailFactor) - kMaxTailShare));
  };
  // A few requests say little about a quantile, so they change the limit by little.
  const auto weight_factor = [&](double full_factor) {
    const double full_count = full_factor < 1 ? kFullDecreaseRequestCount : kFullIncreaseRequestCount;
    return std::pow(full_factor, std::min(1.0, static_cast<double>(monitor_.get_request_count()) / full_count));
  };
  double factor = 1;
  if (const double excess_share = get_excess_share(1); excess_share > 0)
    factor = weight_factor(std::clamp(1 - excess_share, kMinFactor, kDecreaseFactor));
  // With few requests, the queueing that the windows and the tenants' mean show is less noisy than a quantile. A
  // request waits for at most the windows' queueing delay, and on average for half of its own longest wait.
  const bool is_load_light = static_cast<double>(monitor_.get_request_count()) <
                             kMinRequestCount * to_seconds(get_time() - interval.start_time) / to_seconds(kMinInterval);
  bool may_increase_fast = true;
  if (const std::optional<MeanLatencies> means = monitor_.get_means(); means && base_duration_ && is_load_light) {
    const double allowed_delay =
        std::max(to_seconds(goal), (kBaselineFactor * tolerance - 1) * to_seconds(means->baseline));
    const double target = to_seconds(means->baseline) + allowed_delay / 2;
    may_increase_fast = to_seconds(interval.get_mean_duration() - *base_duration_) < allowed_delay;
    if (may_increase_fast) {
      factor = 1;
    } else if (to_seconds(means->measured) > target) {
      const double weight = std::min(1.0, static_cast<double>(monitor_.get_request_count()) / kFullMeanRequestCount);
      factor = std::clamp(std::pow(target / to_seconds(means->measured), weight), kMinFactor, factor);
    } else {
      may_increase_fast = to_seconds(means->measured - means->baseline) < allowed_delay / 4;
    }
  }
  // An enforced share is the rate around which the limit oscillates.
  if (is_destage_behind_ && has_redundancy_)
    return {std::min(factor, kDecreaseFactor), is_share_enforced_ ? "share" : "backlog"};
  if (factor < 1) return {factor, "latency"};
  if (!may_increase_fast) return {weight_factor(kIncreaseFactor), nullptr};
  if (is_slow_start_ || !has_tenants() || is_load_paused()) return {kMaxFactor, nullptr};
  return {weight_factor(get_excess_share(kFastIncreaseScale) > 0 ? kIncreaseFactor : kFastIncreaseFactor), nullptr};
}

bool Pacer::has_backlog() const {
  return (is_destage_behind_ && has_redundancy_) || is_checksum_log_nearly_full_;
}

double Pacer::get_share_ratio() const {
  if (is_share_suspended()) return 0;
  return kShareRatio * (has_redundancy_ && !has_backlog() ? 1 : 2);
}

Duration Pacer::get_max_share_deficit() const {
  return kShareSuspensionTimeoutCount * context_.options.io_timeout;
}

void Pacer::enforce_share() {
  share_deficit_ = get_max_share_deficit();
  is_share_enforced_ = true;
}

// Backlogs that last for most of the time are due to the load alone, which must not stop a rebuild (R5).
void Pacer::update_share_deficit(Duration elapsed) {
  share_deficit_ = std::max(share_deficit_ + (is_share_suspended() ? elapsed : -elapsed), Duration());
  if (share_deficit_ == Duration()) is_share_enforced_ = false;
  if (share_deficit_ >= get_max_share_deficit()) enforce_share();
}

// By Little's law, the windows have the same share of a disk's queue as of its traffic.
Duration Pacer::estimate_own_delay(const Interval& interval) const {
  const auto get_max_share = [this](BitMask slots) {
    double share = 0;
    for (const uint32_t slot : slots) {
      // The slots' counts lag behind the other two.
      const double tenant_bytes =
          std::clamp(recent_slot_bytes_[slot] - recent_window_bytes_, 0.0, recent_tenant_bytes_);
      share = std::max(share, recent_window_bytes_ / (recent_window_bytes_ + tenant_bytes));
    }
    return share;
  };
  const Duration write_duration = std::min(interval.write_duration_sum, interval.duration_sum);
  return std::chrono::duration_cast<Duration>((write_duration * get_max_share(interval.targets) +
                                               (interval.duration_sum - write_duration) * get_max_share(survivors_)) /
                                              static_cast<double>(interval.sample_count));
}

void Pacer::adapt_limit(const Interval& interval) {
  recent_seconds_ = recent_seconds_ * kRecentWeight + to_seconds(get_time() - interval.start_time);
  recent_window_bytes_ = recent_window_bytes_ * kRecentWeight + static_cast<double>(interval.completed_bytes);
  recent_tenant_bytes_ = recent_tenant_bytes_ * kRecentWeight + static_cast<double>(interval.tenant_bytes);
  for (size_t slot = 0; slot < recent_slot_bytes_.size(); ++slot)
    recent_slot_bytes_[slot] =
        recent_slot_bytes_[slot] * kRecentWeight + static_cast<double>(interval.slot_bytes[slot]);
  if (has_tenants() && !is_load_paused()) {
    read_spacer_.add_interval(interval.completed_bytes, get_time() - interval.start_time);
  } else {
    read_spacer_.reset_rate();
  }
  if (interval.sample_count == 0) {
    if (interval.was_capped) limit_ = "cap";
    return;
  }
  auto [factor, limit] = get_tenant_factor(interval);
  // A stall that the windows did not cause must not end the search.
  if (is_slow_start_ && (!base_duration_ || has_short_queues(interval)))
    std::tie(factor, limit) = std::pair(kMaxFactor, nullptr);

  // Any queue of the windows delays a checkpoint by no more than it delays a window (R4).
  const Duration duration = std::max(interval.get_mean_duration(), 1ns);
  const Duration previous_base = base_duration_.value_or(duration);
  const Duration base = previous_base - std::max(previous_base - duration, 0ns) / (is_slow_start_ ? 1 : 8);
  base_duration_ = base;
  const auto get_delay_factor = [&](Duration delay) {
    return std::max(kMinFactor, to_seconds(base + delay) / to_seconds(duration));
  };
  const Duration max_delay = context_.options.lease_duration / kMaxDelayDivisor;
  Duration usual_delay = std::clamp(base / 2, max_delay / 4, max_delay);
  if (is_load_paused()) {
    loaded_limit_ = loaded_limit_.value_or(in_flight_limit_);
    // The next burst meets the windows that are in flight.
    usual_delay = std::min(usual_delay, kPauseDelayFactor * settings_.get_options().latency_goal);
  }
  // The samples lag behind the limit, so a double step may overshoot by several windows.
  const bool may_overshoot = !has_tenants() || is_load_paused();
  if (factor == kMaxFactor && may_overshoot && has_short_queues(interval) &&
      in_flight_limit_ <= 2 * kEfficientWindowSize)
    factor *= kMaxFactor;
  const double delay_factor = get_delay_factor(usual_delay);
  if (delay_factor < factor) {
    factor = delay_factor;
    limit = "disks";
  }

  // A full log would stop the tenants' writes.
  if (is_checksum_log_nearly_full_ && factor > kDecreaseFactor)
    std::tie(factor, limit) = std::pair(kDecreaseFactor, "checksum_log");

  // The rate is about proportional to the limit. A window transfers its size on k + 1 disks.
  const double floor_bytes = is_checksum_log_nearly_full_
                                 ? 0
                                 : static_cast<double>(settings_.get_options().min_bytes_per_second) * recent_seconds_;
  const double share_bytes =
      interval.has_only_scrub ? 0 : recent_tenant_bytes_ * get_share_ratio() / (context_.layout.data_count + 1);
  const double required_factor = std::max(floor_bytes, share_bytes) / recent_window_bytes_;
  const double added_delay_safe_factor = get_delay_factor(max_delay);
  // The tenants' own queues vary by more than `max_delay` in an overload, and a slower rebuild would not shorten them.
  const double own_delay_factor = to_seconds(max_delay) / to_seconds(std::max(estimate_own_delay(interval), 1ns));
  const double safe_factor = std::max(added_delay_safe_factor, own_delay_factor);
  // The sums and the durations lag behind the limit, so it approaches both bounds in steps.
  const double step_factor =
      std::min({std::max(std::sqrt(required_factor), kFastIncreaseFactor), std::sqrt(safe_factor), kMaxFactor});
  if (const double guaranteed_factor = std::min({required_factor, safe_factor, step_factor});
      guaranteed_factor > factor) {
    factor = guaranteed_factor;
    const bool is_reachable = required_factor <= std::min(safe_factor, kFastIncreaseFactor);
    limit = !is_reachable ? "disks" : floor_bytes > share_bytes ? "floor" : "share";
  }

  if (factor < 1) is_slow_start_ = false;
  const double previous_limit = in_flight_limit_;
  // A limit far above what was in flight has not been shown to be safe.
  const bool was_tested =
      interval.was_limited || static_cast<double>(4 * interval.max_in_flight_bytes) > previous_limit;
  if (factor < 1 || was_tested) set_in_flight_limit(previous_limit * factor);
  // The past rate would hold back the windows of a much higher limit.
  if (in_flight_limit_ > kFastIncreaseFactor * previous_limit) read_spacer_.reset_rate();
  if (interval.was_capped && (limit == nullptr || !interval.was_limited)) {
    limit_ = "cap";
  } else if (factor > 1 && in_flight_limit_ == previous_limit) {
    limit_ = "disks";
  } else if (limit != nullptr) {
    limit_ = limit;
  }
}

}  // namespace ecvol
