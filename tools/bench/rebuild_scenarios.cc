// Scenarios that repeatedly kill, replace and rebuild a disk.
#include <spdlog/spdlog.h>

#include <algorithm>
#include <numeric>

#include "tools/bench/cpu_gaps.h"
#include "tools/bench/cursor_follower.h"
#include "tools/bench/interruption.h"
#include "tools/bench/load_session.h"
#include "tools/bench/scenario.h"

namespace ecvol {
namespace {

// Short, because degraded time without a rebuild would dilute the percentiles.
constexpr Duration kDegradedDuration = 250ms;
constexpr double kDominantVolumeFraction = 0.4;
constexpr double kLargeDiskGigabytes = 7680;

struct RebuildCycles {
  double decoded_gigabytes = 0;  // Of one cycle.
  std::vector<double> rebuild_seconds;
  CpuUsage cpu_usage;

  double get_gb_per_second() const {
    return decoded_gigabytes * rebuild_seconds.size() / std::reduce(rebuild_seconds.begin(), rebuild_seconds.end());
  }
};

// Phase::kFault lasts from the kill to the end of the rebuild.
Status run_rebuild_cycle(BenchmarkSet& set, LoadSession& session, RebuildCycles& cycles) {
  const uint32_t index = set.choose_next_member();
  session.enter_phase(Phase::kFault);
  const TimePoint kill_time = get_steady_time();
  ECVOL_RETURN_IF_ERROR(set.kill_member(index));
  ECVOL_RETURN_IF_ERROR(sleep_interruptibly(kill_time + kDegradedDuration - get_steady_time()));
  const CpuSnapshot first_snapshot = set.take_cpu_snapshot();
  const TimePoint replace_time = get_steady_time();
  ECVOL_RETURN_IF_ERROR(set.replace_member(index));
  const auto is_rebuilt = [index](const SetStatus& status) {
    return status.members.at(index).state == MemberState::kInSync;
  };
  ECVOL_RETURN_IF_ERROR(set.wait_for_status(fmt::format("the rebuild of member {}", index), is_rebuilt).status());
  const double seconds = cycles.rebuild_seconds.emplace_back(to_seconds(get_steady_time() - replace_time));
  session.enter_phase(Phase::kUnmeasured);
  cycles.cpu_usage.add_interval(first_snapshot, set.take_cpu_snapshot());
  spdlog::info("rebuilt member {} in {:.2f} s at {:.2f} GB/s", index, seconds, cycles.decoded_gigabytes / seconds);
  ECVOL_RETURN_IF_ERROR(set.prepare_blank_disk());
  return set.wait_until_healthy();
}

Result<RebuildCycles> run_rebuild_cycles(BenchmarkSet& set, LoadSession& session, Duration min_duration) {
  const Result<uint64_t> decoded_bytes = set.count_decoded_bytes();
  if (!decoded_bytes.ok()) return decoded_bytes.status();
  RebuildCycles cycles{.decoded_gigabytes = static_cast<double>(*decoded_bytes) / 1e9};
  const TimePoint end_time = get_steady_time() + min_duration;
  do {
    ECVOL_RETURN_IF_ERROR(run_rebuild_cycle(set, session, cycles));
  } while (get_steady_time() < end_time);
  return cycles;
}

void add_rebuild_metrics(Measurement& measurement, const RebuildCycles& cycles) {
  for (const double seconds : cycles.rebuild_seconds) {
    measurement.cycle_gb_per_second.push_back(cycles.decoded_gigabytes / seconds);
  }
  measurement.core_counts = cycles.cpu_usage.get_core_counts();
  measurement.add_result(std::string(kHeadlineMetricName), cycles.get_gb_per_second());
  measurement.add_detail("slowest_cycle_gb_per_second", std::ranges::min(measurement.cycle_gb_per_second));
  measurement.add_detail("extrapolated_hours_for_7680_gb", kLargeDiskGigabytes / cycles.get_gb_per_second() / 3600);
}

void add_tenant_metrics(Measurement& measurement, const LoadSession& session, const SteadyInterval& healthy_interval) {
  const RequestStatistics healthy = session.get_statistics(Phase::kSteady);
  const std::vector<RequestStatistics> volumes = session.get_volume_statistics(Phase::kFault);
  const RequestStatistics rebuilding = sum_statistics(volumes);
  double worst_volume_p99_ms = 0;
  for (const RequestStatistics& volume : volumes) {
    worst_volume_p99_ms = std::max(worst_volume_p99_ms, get_worse_quantile_ms(volume, 0.99));
  }
  measurement.add_latencies("", rebuilding);
  measurement.add_detail("write_p99_ratio", to_seconds(rebuilding.writes.get_quantile(0.99)) /
                                                to_seconds(healthy.writes.get_quantile(0.99)));
  if (healthy.reads.get_count() > 0) {
    measurement.add_detail("read_p99_ratio", to_seconds(rebuilding.reads.get_quantile(0.99)) /
                                                 to_seconds(healthy.reads.get_quantile(0.99)));
  }
  measurement.add_detail("worst_volume_p99_ms", worst_volume_p99_ms);
  const double healthy_backlog = session.get_mean_backlog_mib(Phase::kSteady);
  const double rebuilding_backlog = session.get_mean_backlog_mib(Phase::kFault);
  measurement.add_detail("backlog_mib", std::max(healthy_backlog, rebuilding_backlog));
  measurement.add_detail("backlog_rise_mib", rebuilding_backlog - healthy_backlog);
  measurement.add_detail("writes_per_second", rebuilding.writes.get_count() / session.get_phase_seconds(Phase::kFault));
  measurement.add_latencies("healthy_", healthy);
  measurement.add_detail("write_amplification", static_cast<double>(healthy_interval.count_disk_written_bytes()) /
                                                    static_cast<double>(healthy.writes.byte_count));
  measurement.add_detail("healthy_packet_rate", healthy_interval.packet_count / to_seconds(healthy_interval.duration));
  double healthy_core_count = 0;
  double controller_core_count = 0;
  for (const auto& [name, count] : healthy_interval.cpu_usage.get_core_counts()) {
    healthy_core_count += count;
    if (name.starts_with("controller/")) controller_core_count += count;
  }
  const double healthy_seconds = to_seconds(healthy_interval.duration);
  measurement.add_detail("request_cpu_us", 1e6 * controller_core_count * healthy_seconds /
                                               (healthy.reads.get_count() + healthy.writes.get_count()));
  measurement.add_detail("healthy_read_gb_per_second", healthy.reads.byte_count / healthy_seconds / 1e9);
  measurement.add_detail("read_gb_per_second",
                         rebuilding.reads.byte_count / session.get_phase_seconds(Phase::kFault) / 1e9);
  measurement.add_detail("healthy_core_count", healthy_core_count);
  measurement.add_detail("between_cycles_max_ms", get_worse_quantile_ms(session.get_statistics(Phase::kUnmeasured), 1));
  measurement.promote_metric("write_p99_ms");
}

}  // namespace

Result<Measurement> measure_rebuild(BenchmarkSet& set, std::vector<Workload> workloads, Duration healthy_duration,
                                    Duration cycle_duration) {
  const Result<std::unique_ptr<LoadSession>> session = LoadSession::start(set, std::move(workloads));
  if (!session.ok()) return session.status();
  const Result<SteadyInterval> healthy_interval = (*session)->run_steady_phase(healthy_duration);
  if (!healthy_interval.ok()) return healthy_interval.status();
  const Result<RebuildCycles> cycles = run_rebuild_cycles(set, **session, cycle_duration);
  if (!cycles.ok()) return cycles.status();
  Measurement measurement = (*session)->finish_load();
  add_rebuild_metrics(measurement, *cycles);
  add_tenant_metrics(measurement, **session, *healthy_interval);
  return measurement;
}

Result<Measurement> measure_loaded_rebuild(const ScenarioContext& context) {
  const BenchmarkSetup& setup = context.setup;
  Result<Measurement> measurement = measure_rebuild(*context.set, {setup.make_main_load(context.pattern)},
                                                    setup.healthy_duration, setup.cycle_duration);
  if (!measurement.ok()) return measurement;
  measurement->promote_metric(kHeadlineMetricName, require_at_least(2.2));
  measurement->promote_metric("write_p99_ms", require_at_most(1));
  measurement->promote_metric("write_p99_ratio", require_at_most(1.5));
  measurement->promote_metric("read_p99_ms", require_at_most(2));
  measurement->promote_metric("p999_ms", require_at_most(5));
  measurement->promote_metric("worst_volume_p99_ms", require_at_most(3));
  measurement->promote_metric("max_ms", require_at_most(50));
  measurement->promote_metric("backlog_mib", require_at_most(256));
  measurement->promote_metric("backlog_rise_mib", require_at_most(64));
  measurement->promote_metric("healthy_write_p99_ms");
  measurement->promote_metric("write_amplification", context.pattern == AccessPattern::kUniform
                                                         ? std::optional(require_at_most(5))
                                                         : std::nullopt);
  measurement->promote_metric("healthy_packet_rate");
  measurement->promote_metric("healthy_core_count");
  if (setup.has_emulated_drives()) measurement->promote_metric("request_cpu_us", require_at_most(50));
  return measurement;
}

Result<Measurement> measure_idle_rebuild(const ScenarioContext& context) {
  const Result<std::unique_ptr<LoadSession>> session = LoadSession::start(*context.set, {});
  if (!session.ok()) return session.status();
  const Result<RebuildCycles> cycles = run_rebuild_cycles(*context.set, **session, context.setup.scenario_duration);
  if (!cycles.ok()) return cycles.status();
  Measurement measurement = (*session)->finish_load();
  add_rebuild_metrics(measurement, *cycles);
  measurement.promote_metric(kHeadlineMetricName, require_at_least(3.2));
  measurement.add_detail("core_seconds_per_rebuilt_gb",
                         measurement.count_cores("controller") / cycles->get_gb_per_second());
  if (context.setup.has_emulated_drives())
    measurement.promote_metric("core_seconds_per_rebuilt_gb", require_at_most(1.2));
  return measurement;
}

Result<Measurement> measure_traffic_shape(std::vector<Workload> workloads, const ScenarioContext& context) {
  for (Workload& workload : workloads) workload.requests_per_second *= context.setup.get_rate_scale();
  const Duration duration = context.setup.scenario_duration;
  Result<Measurement> measurement = measure_rebuild(*context.set, std::move(workloads), duration / 2, duration);
  if (!measurement.ok()) return measurement;
  measurement->promote_metric(kHeadlineMetricName, require_at_least(1.5));
  measurement->promote_metric("write_p99_ratio", require_at_most(2));
  measurement->promote_metric("read_p99_ratio", require_at_most(2));
  return measurement;
}

Result<Measurement> measure_dominant_volume(const ScenarioContext& context) {
  const BenchmarkSetup& setup = context.setup;
  Workload all_volumes = setup.make_main_load(context.pattern);
  Workload dominant_volume = all_volumes;
  all_volumes.requests_per_second *= 1 - kDominantVolumeFraction;
  dominant_volume.requests_per_second *= kDominantVolumeFraction;
  dominant_volume.first_volume_index = setup.seed % setup.volume_count;
  dominant_volume.volume_count = 1;
  Result<Measurement> measurement =
      measure_rebuild(*context.set, {all_volumes, dominant_volume}, setup.healthy_duration, setup.cycle_duration);
  if (measurement.ok()) measurement->promote_metric("p999_ms", require_at_most(5));
  return measurement;
}

Result<Measurement> measure_boot_storm(const ScenarioContext& context) {
  const BenchmarkSetup& setup = context.setup;
  // A closed loop exceeds the capacity of any set. Its queue depth is that of a guest's disk.
  const Workload boot_reads{.queue_depth = 128,
                            .write_fraction = 0,
                            .sizes = {{4 * kKiB}, {8 * kKiB}, {16 * kKiB}, {32 * kKiB}, {64 * kKiB}, {128 * kKiB}},
                            .volume_count = setup.volume_count * 3 / 5};
  Result<Measurement> measurement =
      measure_rebuild(*context.set, {setup.make_main_load(AccessPattern::kUniform), boot_reads},
                      setup.scenario_duration / 2, setup.scenario_duration);
  if (!measurement.ok()) return measurement;
  measurement->promote_metric("write_p99_ms", require_at_most(10));
  measurement->promote_metric("healthy_write_p99_ms", require_at_most(10));
  measurement->promote_metric("read_gb_per_second");
  measurement->promote_metric("healthy_read_gb_per_second");
  return measurement;
}

Result<Measurement> measure_saturated_rebuild(const ScenarioContext& context) {
  const Result<Measurement> idle = measure_idle_rebuild(context);
  if (!idle.ok()) return idle.status();
  const Duration duration = context.setup.scenario_duration;
  Result<Measurement> measurement =
      measure_rebuild(*context.set, {make_sustained_load(*context.set)}, duration / 2, duration);
  if (!measurement.ok()) return measurement;
  measurement->add_result("idle_rate_ratio",
                          measurement->get_value(kHeadlineMetricName) / idle->get_value(kHeadlineMetricName),
                          require_at_least(0.25));
  return measurement;
}

Result<Measurement> measure_cpu_gaps(const ScenarioContext& context) {
  const BenchmarkSetup& setup = context.setup;
  const Result<std::unique_ptr<CpuGaps>> gaps = CpuGaps::start(setup.set_cpus, setup.seed);
  if (!gaps.ok()) return gaps.status();
  Result<Measurement> measurement = measure_rebuild(*context.set, {setup.make_main_load(AccessPattern::kUniform)},
                                                    setup.scenario_duration / 2, setup.scenario_duration);
  if (measurement.ok()) measurement->promote_metric("write_p99_ms", require_at_most(5));
  return measurement;
}

Result<Measurement> measure_cursor_writer(const ScenarioContext& context) {
  const Result<std::unique_ptr<CursorFollower>> follower = CursorFollower::start(*context.set);
  if (!follower.ok()) return follower.status();
  // A fifth of the main load's writes follow the cursor.
  return measure_traffic_shape(
      {{.requests_per_second = 170'000, .write_fraction = 120.0 / 170},
       {.requests_per_second = 30'000, .write_fraction = 1, .pattern = AccessPattern::kFocused, .focus_size = kMiB}},
      context);
}

}  // namespace ecvol
