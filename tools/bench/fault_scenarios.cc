// Scenarios that pause, cut off or restart a node under the main load.
#include <algorithm>

#include "tools/bench/interruption.h"
#include "tools/bench/load_session.h"
#include "tools/bench/scenario.h"

namespace ecvol {
namespace {

constexpr Duration kOutageDuration = 2s;  // Twice the default absence timeout.
constexpr uint64_t kSlowDiskBytesPerSecond = 1'000'000;
constexpr double kCrashCursorFraction = 0.4;
constexpr double kMaxStatusAgeSeconds = 0.02;
constexpr const char* kCatchUpCounterName = "caught_up_rows";

using NodeAction = std::function<Status(const LocalCluster&, const ClusterNode&)>;

Result<std::unique_ptr<LoadSession>> start_warm_load(const ScenarioContext& context,
                                                     FaultLoad load = FaultLoad::kMain) {
  Workload workload = context.setup.make_main_load(context.pattern);
  if (load == FaultLoad::kOnlyReads) workload.write_fraction = 0;
  auto session = LoadSession::start(*context.set, {workload});
  if (session.ok()) ECVOL_RETURN_IF_ERROR(sleep_interruptibly(context.setup.scenario_duration / 5));
  return session;
}

// Phase::kFault lasts until the disk is in sync again.
Status run_outage(BenchmarkSet& set, LoadSession& session, const NodeAction& begin_outage, const NodeAction& end_outage,
                  Duration duration = kOutageDuration) {
  const ClusterNode& disk = set.get_member(set.choose_next_member());
  session.enter_phase(Phase::kFault);
  ECVOL_RETURN_IF_ERROR(begin_outage(set.get_cluster(), disk));
  const Status sleep_status = sleep_interruptibly(duration);
  ECVOL_RETURN_IF_ERROR(end_outage(set.get_cluster(), disk));
  ECVOL_RETURN_IF_ERROR(sleep_status);
  ECVOL_RETURN_IF_ERROR(set.wait_until_healthy());
  session.enter_phase(Phase::kUnmeasured);
  return {};
}

NodeAction make_throttle_action(uint64_t bytes_per_second) {
  return [=](const LocalCluster& cluster, const ClusterNode& disk) {
    return cluster.throttle_disk(disk, bytes_per_second);
  };
}

Measurement finish_outage_measurement(LoadSession& session) {
  Measurement measurement = session.finish_load();
  measurement.add_latencies("", session.get_statistics(Phase::kFault));
  measurement.promote_metric("max_ms", require_at_most(20));
  measurement.promote_metric("failed_request_count", require_at_most(0));
  return measurement;
}

// Returns the seconds from the kill to the first answered write.
Result<double> measure_service_gap(const ScenarioContext& context, bool has_standby) {
  BenchmarkSet& set = *context.set;
  const LocalCluster& cluster = set.get_cluster();
  ECVOL_RETURN_IF_ERROR(set.wait_until_idle());
  if (has_standby) ECVOL_RETURN_IF_ERROR(cluster.start_node(set.get_standby()));
  const Result<std::unique_ptr<LoadSession>> session = start_warm_load(context);
  if (!session.ok()) return session.status();
  const TimePoint kill_time = get_steady_time();
  ECVOL_RETURN_IF_ERROR(cluster.kill_node(set.get_controller()));
  if (has_standby) set.swap_controllers();
  ECVOL_RETURN_IF_ERROR(cluster.start_node(set.get_controller()));
  std::optional<TimePoint> write_time;
  const auto has_answered = [&](const SetStatus& status) {
    write_time = set.get_generator().get_first_write_time_after_reconnect();
    return write_time.has_value() && status.state == SetState::kHealthy;
  };
  ECVOL_RETURN_IF_ERROR(set.wait_for_status("a write to the new controller", has_answered).status());
  return to_seconds(*write_time - kill_time);
}

// The last time at which the cursor was certainly not beyond `fraction`.
double find_cursor_time(const std::vector<ProgressSample>& samples, double fraction) {
  double seconds = 0;
  for (const ProgressSample& sample : samples) {
    if (sample.cursor_fraction > fraction) break;
    seconds = sample.seconds - kMaxStatusAgeSeconds;
  }
  return seconds;
}

}  // namespace

Result<Measurement> measure_disk_outage(FaultLoad load, const ScenarioContext& context) {
  const Result<std::unique_ptr<LoadSession>> session = start_warm_load(context, load);
  if (!session.ok()) return session.status();
  ECVOL_RETURN_IF_ERROR(run_outage(*context.set, **session, &LocalCluster::pause_node, &LocalCluster::resume_node));
  ECVOL_RETURN_IF_ERROR(sleep_interruptibly(context.setup.scenario_duration / 5));
  if (context.setup.disk_backend == DiskBackend::kNbd) {
    ECVOL_RETURN_IF_ERROR(run_outage(*context.set, **session, &LocalCluster::cut_node, &LocalCluster::heal_node));
  }
  return finish_outage_measurement(**session);
}

Result<Measurement> measure_slow_disk(FaultLoad load, const ScenarioContext& context) {
  const Result<std::unique_ptr<LoadSession>> session = start_warm_load(context, load);
  if (!session.ok()) return session.status();
  ECVOL_RETURN_IF_ERROR(run_outage(*context.set, **session, make_throttle_action(kSlowDiskBytesPerSecond),
                                   make_throttle_action(0), 2 * context.setup.scenario_duration));
  return finish_outage_measurement(**session);
}

Result<Measurement> measure_catch_up(const ScenarioContext& context) {
  BenchmarkSet& set = *context.set;
  const Result<std::unique_ptr<LoadSession>> session = start_warm_load(context);
  if (!session.ok()) return session.status();
  const uint32_t index = set.choose_next_member();
  ECVOL_RETURN_IF_ERROR(set.kill_member(index));
  ECVOL_RETURN_IF_ERROR(sleep_interruptibly(context.setup.absence_duration));
  const Result<SetStatus> absent_status = set.get_admin().get_status();
  if (!absent_status.ok()) return absent_status.status();
  (*session)->enter_phase(Phase::kFault);
  ECVOL_RETURN_IF_ERROR(set.get_cluster().start_node(set.get_member(index)));
  ECVOL_RETURN_IF_ERROR(set.wait_until_healthy());
  Measurement measurement = (*session)->finish_load();

  if (!measurement.counters.contains(kCatchUpCounterName)) {
    return make_error(ErrorCode::kNotFound, "the controller's status has no counter={}", kCatchUpCounterName);
  }
  const auto dirty_bytes = static_cast<double>(absent_status->members.at(index).dirty_bytes);
  measurement.add_result("seconds", (*session)->get_phase_seconds(Phase::kFault), require_at_most(2));
  const auto written_bytes = static_cast<double>(measurement.counters[kCatchUpCounterName] * kBlockSize);
  measurement.add_result("write_ratio", written_bytes / dirty_bytes, require_at_most(1.2));
  measurement.add_detail("dirty_mib", dirty_bytes / kMiB);
  measurement.add_latencies("", (*session)->get_statistics(Phase::kFault));
  return measurement;
}

Result<Measurement> measure_controller_loss(const ScenarioContext& context) {
  Measurement measurement;
  for (const bool has_standby : {false, true}) {
    const Result<double> seconds = measure_service_gap(context, has_standby);
    if (!seconds.ok()) return seconds.status();
    measurement.add_result(has_standby ? "takeover_seconds" : "restart_seconds", *seconds, require_at_most(1.5));
  }
  return measurement;
}

Result<Measurement> measure_rebuild_crash(const ScenarioContext& context) {
  BenchmarkSet& set = *context.set;
  const Result<std::unique_ptr<LoadSession>> session = start_warm_load(context);
  if (!session.ok()) return session.status();
  const uint32_t index = set.choose_next_member();
  ECVOL_RETURN_IF_ERROR(set.kill_member(index));
  ECVOL_RETURN_IF_ERROR(set.replace_member(index));

  RebuildStatus before;
  const auto is_at_crash_point = [&](const SetStatus& status) {
    const MemberStatus& member = status.members.at(index);
    before = member.rebuild.value_or(before);
    return member.state == MemberState::kInSync || before.cursor_bytes > kCrashCursorFraction * before.total_bytes;
  };
  ECVOL_RETURN_IF_ERROR(set.wait_for_status("the middle of the rebuild", is_at_crash_point).status());
  const double kill_seconds = (*session)->get_elapsed_seconds();
  ECVOL_RETURN_IF_ERROR(set.get_cluster().kill_node(set.get_controller()));
  const std::vector<ProgressSample> samples = (*session)->copy_progress();
  ECVOL_RETURN_IF_ERROR(set.get_cluster().start_node(set.get_controller()));

  const auto is_serving = [](const SetStatus& status) {
    return status.state == SetState::kRebuilding || status.state == SetState::kHealthy;
  };
  const Result<SetStatus> status = set.wait_for_status("the restarted controller", is_serving);
  if (!status.ok()) return status.status();
  if (const auto& after = status->members.at(index).rebuild; after && after->cursor_bytes < before.checkpoint_bytes) {
    return make_error(ErrorCode::kDataLoss, "the rebuild resumed at cursor_bytes={}, before checkpoint_bytes={}",
                      after->cursor_bytes, before.checkpoint_bytes);
  }
  ECVOL_RETURN_IF_ERROR(set.wait_until_healthy());
  ECVOL_RETURN_IF_ERROR(set.prepare_blank_disk());

  // An upper bound: the checkpoint may have advanced between the last status and the kill.
  const double checkpoint_fraction =
      static_cast<double>(before.checkpoint_bytes) / static_cast<double>(std::max<uint64_t>(before.total_bytes, 1));
  Measurement measurement = (*session)->finish_load();
  measurement.add_result("lost_seconds", kill_seconds - find_cursor_time(samples, checkpoint_fraction),
                         require_at_most(0.1));
  return measurement;
}

}  // namespace ecvol
