#include "tools/checker/availability_checker.h"

#include <algorithm>

namespace ecvol::history {
namespace {

std::string describe_request(const RequestEvent& request) {
  return fmt::format("{} {} (volume_index={} offset={} length={} address_index={})",
                     request.type == RequestType::kRead ? "read" : "write", request.request_id, request.volume_index,
                     request.offset, request.length, request.address_index);
}

}  // namespace

void AvailabilityChecker::update_periods(Periods& periods, Timestamp time, bool is_present) {
  const bool was_present = !periods.empty() && periods.back().end == Timestamp::max();
  if (is_present && !was_present) periods.push_back({.begin = time});
  if (!is_present && was_present) periods.back().end = time;
}

// Each of `periods` counts as `extension` longer.
bool AvailabilityChecker::overlaps_any(const Periods& periods, Period period, Duration extension) {
  const auto position = std::partition_point(periods.begin(), periods.end(),
                                             [&](const Period& other) { return other.end < period.begin - extension; });
  return position != periods.end() && position->begin <= period.end;
}

Duration AvailabilityChecker::sum_overlaps(const Periods& periods, Period period) {
  Duration sum{};
  for (auto other = periods.rbegin(); other != periods.rend() && other->end > period.begin; ++other)
    sum += std::max(Duration::zero(), std::min(other->end, period.end) - std::max(other->begin, period.begin));
  return sum;
}

void AvailabilityChecker::add_condition(Timestamp time, const ConditionEvent& event) {
  has_conditions_ = true;
  has_path_conditions_ |= event.condition == Condition::kPathFault;
  update_periods(conditions_[static_cast<size_t>(event.condition)], time - event.age, event.is_present);
}

void AvailabilityChecker::add_pause(Timestamp time, const PauseEvent& event) {
  update_periods(pauses_[event.address_index], time, event.is_paused);
}

void AvailabilityChecker::add_status(Timestamp time, const StatusEvent& event) {
  has_status_ = true;
  update_periods(reported_excess_loss_, time, event.has_excess_loss && !limits_.is_within_parity);
}

void AvailabilityChecker::add_load(Timestamp time, const LoadEvent& event) {
  end_write_gap(time, event.volume_index);
  if (event.is_running) {
    last_write_times_[event.volume_index] = time;
  } else {
    last_write_times_.erase(event.volume_index);
  }
}

void AvailabilityChecker::add_reply(Timestamp submit_time, Timestamp time, const RequestEvent& request,
                                    Outcome outcome) {
  const Period period{submit_time, time};
  if (outcome == Outcome::kSuccess && request.type != RequestType::kRead) {
    add_successful_write(submit_time, time, request);
  }
  if (outcome == Outcome::kError) errors_.push_back({period, describe_request(request)});
  // Without condition events, a request that has no reply may have been sent to a paused or unreachable controller.
  const bool has_reply = outcome == Outcome::kSuccess || outcome == Outcome::kError;
  if (!has_reply && !has_conditions_) return;
  const Duration pause_duration = limits_.has_agent ? 0s : sum_overlaps(pauses_[request.address_index], period);
  const Duration reply_time = time - submit_time - pause_duration;
  max_reply_time_ = std::max(max_reply_time_, reply_time);
  const bool may_be_held =
      !has_path_conditions_ || overlaps_any(get_periods(Condition::kPathFault), period, limits_.resume_timeout);
  if (limits_.has_agent && may_be_held) {
    if (reply_time > limits_.resume_timeout) held_requests_.push_back({period, describe_request(request)});
  } else if (reply_time > limits_.reply_timeout) {
    report_period(ViolationKind::kLateReply, {period, describe_request(request)});
  }
}

void AvailabilityChecker::add_successful_write(Timestamp submit_time, Timestamp time, const RequestEvent& request) {
  end_write_gap(time, request.volume_index);
  const Periods& periods = get_periods(Condition::kExcessUnreachable);
  // Zeroing a range that is already zero may succeed without any disk.
  if (request.type == RequestType::kWrite && !periods.empty() && periods.back().end == Timestamp::max() &&
      submit_time > periods.back().begin + limits_.refusal_delay) {
    report_period(ViolationKind::kWriteWithoutQuorum, {{submit_time, time}, describe_request(request)});
  }
}

void AvailabilityChecker::end_write_gap(Timestamp time, uint32_t volume_index) {
  const auto position = last_write_times_.find(volume_index);
  if (position == last_write_times_.end()) return;
  const Timestamp last_write_time = std::exchange(position->second, time);
  if (time - last_write_time > limits_.resume_timeout) {
    write_gaps_.push_back(
        {{last_write_time, time}, fmt::format("no successful write on volume_index={}", volume_index)});
  }
}

// The longest part of `period` in which the set has a controller and enough members.
Duration AvailabilityChecker::get_longest_unexcused_time(Period period) const {
  Periods excuses = {{.begin = period.end}};
  for (const Condition condition : {Condition::kExcessLoss, Condition::kControllerDown}) {
    excuses.insert(excuses.end(), get_periods(condition).begin(), get_periods(condition).end());
  }
  std::sort(excuses.begin(), excuses.end(), [](Period left, Period right) { return left.begin < right.begin; });
  Duration longest_time{};
  Timestamp cursor = period.begin;
  for (const Period& excuse : excuses) {
    if (cursor >= period.end) break;
    longest_time = std::max(longest_time, excuse.begin - cursor);
    cursor = std::max(cursor, excuse.end);
  }
  return longest_time;
}

void AvailabilityChecker::finish_history(Timestamp end_time) {
  report_.statistics["max_reply_milliseconds"] = max_reply_time_ / 1ms;
  for (const SuspectPeriod& request : held_requests_) {
    if (get_longest_unexcused_time(request.period) > limits_.resume_timeout)
      report_period(ViolationKind::kLateReply, request);
  }
  if (!has_conditions_ && !has_status_ && !limits_.is_within_parity) return;
  const Periods& excess_loss = has_conditions_ ? get_periods(Condition::kExcessLoss) : reported_excess_loss_;
  for (const SuspectPeriod& error : errors_) {
    // A status sample may arrive after the error that it explains.
    const Period period{error.period.begin, error.period.end + (has_conditions_ ? 0s : 1s)};
    if (!overlaps_any(excess_loss, period, limits_.resume_timeout)) {
      report_period(ViolationKind::kUnexpectedError, error);
    }
  }
  if (!has_conditions_) return;
  for (const auto& [volume_index, last_write_time] : last_write_times_) end_write_gap(end_time, volume_index);
  for (const SuspectPeriod& gap : write_gaps_) {
    if (get_longest_unexcused_time(gap.period) > limits_.resume_timeout) {
      report_period(ViolationKind::kServiceNotResumed, gap);
    }
  }
}

void AvailabilityChecker::report_period(ViolationKind kind, const SuspectPeriod& suspect) {
  report_.add_violation({kind, suspect.period.end,
                         fmt::format("{} from {} for {}", suspect.subject, format_timestamp(suspect.period.begin),
                                     format_timestamp(suspect.period.end - suspect.period.begin))});
}

}  // namespace ecvol::history
