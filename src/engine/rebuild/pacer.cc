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
// The writes of a fast drive can queue for this long.
constexpr Duration kMinSlowWriteDuration = 4ms;

// The windows' queueing delay is at most the lease divided by this, and a quarter of that unless a guaranteed rate
// needs more. The lease is renewed five times in its duration.
constexpr int kMaxDelayDivisor = 10;
constexpr int kUsualDelayDivisor = 4;
// Where the tenants have long queues of their own, a guaranteed rate may also take up to this share of the queues,
// while a window's read and its write each take at most the first of these fractions of the lease, and a checkpoint's
// commit the second. A commit passes through the queues at least twice.
constexpr double kMaxQueueShare = 3.0 / 4;
constexpr double kMaxStageLeaseFraction = 1.0 / 2;
constexpr double kMaxCommitLeaseFraction = 2.0 / 3;
// The rebuild is guaranteed this many bytes of disk traffic for each byte of the tenants'.
constexpr double kShareRatio = 0.5;
constexpr double kShareRatioWithoutRedundancy = 1;
// A request is queued if it takes this multiple of the latency goal and of a single row's window.
constexpr int kQueuedLatencyFactor = 4;
// On a saturated set, windows may always queue for this multiple of the latency goal.
constexpr int kSaturatedDelayFactor = 3;
// The tenants' latency may rise to this multiple of its baseline. By Little's law, tenants that saturate the set then
// leave a third of the scarce resource to the rebuild.
constexpr double kBaselineFactor = 1.5;
constexpr double kMaxShareAboveBaseline = 1 - LatencyMonitor::kBaselineQuantile;
// One overloaded lane hardly moves that quantile, so few more requests than without a rebuild may take this multiple
// of its target.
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
      slow_targets_(context.layout.get_slot_count()),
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

uint64_t Pacer::get_window_row_count(std::optional<uint32_t> slot, bool is_deferred) const {
  const auto limit = static_cast<uint64_t>(get_in_flight_limit(slot));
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
bool Pacer::has_short_queues(const Interval& interval, int goal_factor) const {
  return base_duration_ &&
         interval.get_mean_duration() < *base_duration_ + goal_factor * settings_.get_options().latency_goal;
}

double Pacer::get_in_flight_limit(std::optional<uint32_t> slot) const {
  return slot && is_slow(slot) ? std::min(in_flight_limit_, slow_targets_.get_limit(*slot)) : in_flight_limit_;
}

WindowLoad Pacer::get_shared_load() const {
  WindowLoad load = load_;
  for (const uint32_t slot : slow_targets_.get_slow_slots()) load -= slow_targets_.get_load(slot);
  return load;
}

bool Pacer::has_capacity(const Client& client) const {
  const std::optional<uint32_t> slot = client.get_first_target();
  const WindowLoad load = slot && is_slow(slot) ? slow_targets_.get_load(*slot) : get_shared_load();
  const double limit = get_in_flight_limit(slot);
  if (client.next_byte_count == 0)
    return load.zero_window_count < std::max(kMinZeroWindowCount, static_cast<uint64_t>(limit) / get_max_window_size());
  return load.byte_count == 0 ||
         (load.window_count < get_max_window_count() &&
          static_cast<double>(load.byte_count) + static_cast<double>(client.next_byte_count) / 2 < limit);
}

// The limit was found for other targets than those that share it now.
void Pacer::update_slow_targets() {
  if (slow_targets_.update_slow_slots(kMinSlowWriteDuration, get_time())) restart_search();
}

Duration Pacer::get_max_delay() const {
  return context_.options.lease_duration / kMaxDelayDivisor;
}

const Pacer::Client* Pacer::select_client() const {
  const Client* early_client = nullptr;
  for (const Client* client : waiting_clients_) {
    if (is_slow(client->get_first_target()) && !has_capacity(*client)) continue;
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
  load_ += WindowLoad::make_single(byte_count);
  if (const auto slot = client.get_first_target()) slow_targets_.get_load(*slot) += WindowLoad::make_single(byte_count);
  interval_.max_in_flight_bytes = std::max(interval_.max_in_flight_bytes, get_shared_load().byte_count);
  return {&client, byte_count, get_time(), is_deferred};
}

Task<std::optional<Pacer::Permit>> Pacer::start_window(Client& client, uint64_t byte_count,
                                                       std::function<bool()> is_cancelled) {
  if (!has_windows()) started_.notify_all();
  const auto entry = waiting_clients_.insert(waiting_clients_.end(), &client);
  client.next_byte_count = byte_count;
  std::optional<Permit> permit;
  while (!permit && !context_.scope.is_stopped() && !is_cancelled()) {
    observe_requests();
    if (const auto slot = client.get_first_target(); slot && !client.is_serial)
      slow_targets_.record_job(*slot, client.is_deferred(), get_time());
    update_slow_targets();
    const uint64_t ticket = changed_.get_ticket();
    const TimePoint now = get_time();
    const uint64_t cap = settings_.get_options().max_bytes_per_second;
    const TimePoint turn_time = cap_turn_time_ + Duration(cap == 0 ? 0 : cap_byte_count_ * 1'000'000'000 / cap);
    if (select_client() != &client) {
      co_await changed_.wait(ticket, now + kMinInterval);
    } else if (now < turn_time) {
      interval_.was_capped = true;
      co_await sleep_until(std::min(turn_time, now + kMinInterval));
    } else if (!has_capacity(client)) {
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
  const std::optional<uint32_t> slot = client.get_first_target();
  --client.window_count;
  load_ -= WindowLoad::make_single(permit.byte_count);
  if (slot) slow_targets_.get_load(*slot) -= WindowLoad::make_single(permit.byte_count);
  changed_.notify_all();
  const Duration duration = get_time() - permit.start_time - outcome.idle_duration;
  if (permit.is_deferred) {
    client.due_byte_count = preferred_byte_count_ + kDeferralFactor * get_charged_bytes(permit.byte_count);
    client.due_time = get_time() + kDeferralFactor * duration;
  }
  if (!outcome.has_transferred || permit.byte_count == 0) return;
  interval_.has_only_scrub &= client.is_scrub;
  interval_.completed_bytes += permit.byte_count;
  if (slot) {
    slow_targets_.add_sample(*slot, {permit.byte_count, permit.start_time, duration, outcome.write_duration},
                             get_max_delay() / kUsualDelayDivisor, in_flight_limit_);
  }
  if (permit.is_deferred || is_slow(slot)) return;
  // The walker may have sized the window under an earlier limit.
  if (permit.start_time < sample_start_time_ || static_cast<double>(permit.byte_count) > in_flight_limit_) return;
  interval_.has_round_trip |= permit.start_time >= interval_.start_time;
  ++interval_.sample_count;
  interval_.duration_sum += duration;
  interval_.commit_duration_sum += outcome.commit_duration;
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
  while (!context_.scope.is_stopped()) {
    if (!has_windows()) {
      const bool is_started =
          co_await context_.scope.wait_until(started_, [this] { return has_windows(); }, get_time() + kIdleInterval);
      if (end_interval().completed_bytes == 0) monitor_.add_to_baseline(kBaselineFactor * kTailFactor);
      if (!is_started) restart_search();
      baseline_due_time_ = std::max(baseline_due_time_, get_time() + kIdleInterval);
      continue;
    }
    co_await wait_for_samples(is_slow_start_ || is_load_paused() ? kPollInterval : kMinInterval);
    const Interval interval = end_interval();
    adapt_limit(interval);
    // At the smallest limit, whatever still misses its target is not delayed by the rebuild.
    const bool is_smallest = in_flight_limit_ == kBlockSize && !is_slow_start_;
    // Overdue requests and a lasting backlog decide without a baseline, whose measurement would cost guaranteed bytes.
    const bool needs_baseline = !are_requests_overdue_ && !(is_destage_behind_ && saturation_.is_saturated());
    const bool is_due =
        needs_baseline && monitor_.get_request_count() != 0 && interval.was_limited && get_time() >= baseline_due_time_;
    if (is_smallest || is_due) co_await measure_baselines();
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
    if (has_requests && (interval_.has_round_trip || get_shared_load().byte_count == 0)) co_return;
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
  is_destage_behind_ = inputs.is_destage_behind;
  is_checksum_log_nearly_full_ = inputs.is_checksum_log_nearly_full;
  has_redundancy_ = inputs.has_redundancy;
  max_read_size_ = inputs.max_read_size;
  const uint64_t throttle_count =
      context_.counters.throttled_writes.value + context_.counters.journal_space_waits.value;
  const bool has_throttled_write = std::exchange(throttle_count_, throttle_count) != throttle_count;
  interval_.tenant_bytes = inputs.tenant_disk_bytes - std::exchange(tenant_disk_bytes_, inputs.tenant_disk_bytes);
  const uint64_t window_bytes = interval_.completed_bytes * (context_.layout.data_count + 1);
  saturated_share_.add_interval(now - interval_.start_time,
                                {static_cast<double>(interval_.tenant_bytes), static_cast<double>(window_bytes)},
                                saturation_.is_saturated() && (has_windows() || window_bytes != 0));
  saturation_.add_interval(now - interval_.start_time, are_tenants_queued(has_throttled_write));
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
  co_await context_.scope.wait_until(changed_, [this] { return get_shared_load().byte_count <= kBlockSize; });
  end_interval();
  co_await wait_for_samples(kMinInterval);
  // With too few requests, a stale baseline would last for another period.
  while (has_tenants() && !is_load_paused() && get_time() < interval_.start_time + 2 * kMaxSampleWait &&
         request_count_ < interval_start_request_count_ + LatencyMonitor::kMinBaselineSampleCount) {
    co_await sleep_for(kMinInterval);
    observe_requests();
  }
  const Interval interval = end_interval();
  monitor_.add_to_baseline(kBaselineFactor * kTailFactor);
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
                             monitor_.get_share_above_baseline(factor * kTailFactor) - kMaxTailShare) -
                        monitor_.get_baseline_tail_share());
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
  if (is_destage_behind_ && has_redundancy_) return {std::min(factor, kDecreaseFactor), "backlog"};
  if (factor < 1) return {factor, "latency"};
  if (!may_increase_fast) return {weight_factor(kIncreaseFactor), nullptr};
  if (is_slow_start_ || !has_tenants() || is_load_paused()) return {kMaxFactor, nullptr};
  return {weight_factor(get_excess_share(kFastIncreaseScale) > 0 ? kIncreaseFactor : kFastIncreaseFactor), nullptr};
}

bool Pacer::are_tenants_queued(bool has_throttled_write) const {
  if (is_destage_behind_ || is_checksum_log_nearly_full_) return true;
  const auto do_most_exceed = [this](Duration latency) {
    return monitor_.get_share_above(kQueuedLatencyFactor * latency) > 0.5;
  };
  // Overdue requests complete rarely, and a set that throttles nothing has another cause for them than its load.
  if (are_requests_overdue_ || monitor_.get_request_count() == 0) return has_throttled_write;
  return do_most_exceed(settings_.get_options().latency_goal) &&
         (has_throttled_write || (base_duration_ && do_most_exceed(*base_duration_)));
}

double Pacer::get_share_ratio() const {
  const double ratio = has_redundancy_ ? kShareRatio : kShareRatioWithoutRedundancy;
  return saturation_.is_saturated() ? std::max(ratio, saturated_share_.get_ratio()) : ratio;
}

// By Little's law, the windows have the same share of a disk's queue as of its traffic.
double Pacer::get_queue_factor(const Interval& interval) const {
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
  const auto get_mean_seconds = [&](Duration sum) {
    return to_seconds(std::max(sum, 1ns)) / static_cast<double>(interval.sample_count);
  };
  const double write_seconds = get_mean_seconds(interval.write_duration_sum);
  const double read_seconds = get_mean_seconds(interval.duration_sum - interval.write_duration_sum);
  const double write_share = get_max_share(interval.targets);
  const double read_share = get_max_share(survivors_);
  const double own_seconds = std::max(write_seconds * write_share + read_seconds * read_share, 1e-9);
  const double lease_seconds = to_seconds(context_.options.lease_duration);
  return std::max(to_seconds(get_max_delay()) / own_seconds,
                  std::min({kMaxQueueShare * (write_seconds + read_seconds) / own_seconds,
                            kMaxStageLeaseFraction * lease_seconds / std::max(write_seconds, read_seconds),
                            kMaxCommitLeaseFraction * lease_seconds / get_mean_seconds(interval.commit_duration_sum)}));
}

void Pacer::adapt_limit(const Interval& interval) {
  recent_seconds_ = recent_seconds_ * kRecentWeight + to_seconds(get_time() - interval.start_time);
  recent_window_bytes_ = recent_window_bytes_ * kRecentWeight + static_cast<double>(interval.completed_bytes);
  recent_tenant_bytes_ = recent_tenant_bytes_ * kRecentWeight + static_cast<double>(interval.tenant_bytes);
  for (size_t slot = 0; slot < recent_slot_bytes_.size(); ++slot)
    recent_slot_bytes_[slot] =
        recent_slot_bytes_[slot] * kRecentWeight + static_cast<double>(interval.slot_bytes[slot]);
  // On a saturated set the gaps would shorten no request's wait, and would keep the rate from following the limit.
  if (has_tenants() && !is_load_paused() && !saturation_.is_saturated()) {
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
  const Duration max_delay = get_max_delay();
  Duration usual_delay = std::clamp(base / 2, max_delay / kUsualDelayDivisor, max_delay);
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

  // A share of the bytes is too small if the tenants wait for something else, such as CPUs or one slow disk.
  if (get_share_ratio() >= SaturatedShare::kMaxRatio && !interval.has_only_scrub &&
      has_short_queues(interval, kSaturatedDelayFactor) && factor < kIncreaseFactor &&
      delay_factor >= kIncreaseFactor) {
    std::tie(factor, limit) = std::pair(kIncreaseFactor, "share");
  }

  // The rate is about proportional to the limit. A window transfers its size on k + 1 disks.
  const double floor_bytes = static_cast<double>(settings_.get_options().min_bytes_per_second) * recent_seconds_;
  const double share_bytes =
      interval.has_only_scrub ? 0 : recent_tenant_bytes_ * get_share_ratio() / (context_.layout.data_count + 1);
  const double required_factor = std::max(floor_bytes, share_bytes) / recent_window_bytes_;
  const double added_delay_safe_factor = get_delay_factor(max_delay);
  // The tenants' own queues vary by more than `max_delay` in an overload, and a slower rebuild would not shorten them.
  const double own_delay_factor = get_queue_factor(interval);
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
