// Checks when requests may fail and how long they may take (P4 and P7).
#pragma once

#include <array>
#include <map>
#include <span>
#include <vector>

#include "tools/checker/report.h"

namespace ecvol::history {

struct AvailabilityLimits {
  Duration reply_timeout = 5s;  // For every reply, without the pauses of its controller.
  // After a fault that excuses errors has ended, errors stop and writes succeed within this time.
  Duration resume_timeout = 10s;
  Duration refusal_delay = 2s;  // Writes are refused this long after more than p members became unreachable.
  // For a history without condition events: the faults never exceeded p members, so the status excuses no error.
  bool is_within_parity = false;
  // An agent holds requests during a failover. So near a kPathFault, and in a history that does not record those, a
  // reply is due `resume_timeout` after the set has a controller and enough members again, in place of `reply_timeout`.
  bool has_agent = false;
};

// The periods with more than p lost members come from condition events. A history without any takes them from the
// status samples, and is not checked for the resumption of service. With neither, and without
// `is_within_parity`, only reply times are checked.
class AvailabilityChecker {
 public:
  AvailabilityChecker(AvailabilityLimits limits, HistoryReport& report) : limits_(limits), report_(report) {}

  void add_condition(Timestamp time, const ConditionEvent& event);
  void add_pause(Timestamp time, const PauseEvent& event);
  void add_status(Timestamp time, const StatusEvent& event);
  void add_load(Timestamp time, const LoadEvent& event);
  void add_reply(Timestamp submit_time, Timestamp time, const RequestEvent& request, Outcome outcome);
  void finish_history(Timestamp end_time);

 private:
  struct Period {
    Timestamp begin{};
    Timestamp end = Timestamp::max();
  };
  using Periods = std::vector<Period>;
  struct SuspectPeriod {
    Period period;
    std::string subject;
  };

  static void update_periods(Periods& periods, Timestamp time, bool is_present);
  static bool overlaps_any(const Periods& periods, Period period, Duration extension);
  static Duration sum_overlaps(const Periods& periods, Period period);
  const Periods& get_periods(Condition condition) const { return conditions_[static_cast<size_t>(condition)]; }
  void add_successful_write(Timestamp submit_time, Timestamp time, const RequestEvent& request);
  void end_write_gap(Timestamp time, uint32_t volume_index);
  Duration get_longest_unexcused_time(Period period) const;
  void report_period(ViolationKind kind, const SuspectPeriod& suspect);

  AvailabilityLimits limits_;
  HistoryReport& report_;
  bool has_conditions_ = false;
  bool has_path_conditions_ = false;
  bool has_status_ = false;
  std::array<Periods, 4> conditions_;
  std::map<uint32_t, Periods> pauses_;  // By address index.
  Periods reported_excess_loss_;
  std::map<uint32_t, Timestamp> last_write_times_;  // Of the volumes under load.
  std::vector<SuspectPeriod> errors_;
  std::vector<SuspectPeriod> write_gaps_;
  std::vector<SuspectPeriod> held_requests_;
  Duration max_reply_time_{};
};

}  // namespace ecvol::history
