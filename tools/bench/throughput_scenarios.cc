// Scenarios that measure one steady phase.
#include <algorithm>
#include <numeric>

#include "tools/bench/interruption.h"
#include "tools/bench/load_session.h"
#include "tools/bench/scenario.h"
#include "tools/workload/null_server.h"

namespace ecvol {
namespace {

constexpr uint32_t kSustainedRequestCount = 4800;  // Outstanding, over all volumes.
constexpr const char* kBulkVolumeName = "bulk-writer";

Result<Measurement> measure_write_rate(const ScenarioContext& context, const Workload& workload, Target target) {
  Result<SteadyResult> result = run_steady_load(*context.set, {workload}, context.setup.scenario_duration);
  if (!result.ok()) return result.status();
  result->measurement.add_result("writes_per_second", result->sustained_write_bytes_per_second / kBlockSize, target);
  return result->measurement;
}

Result<Measurement> measure_sequential_rate(const ScenarioContext& context, double write_fraction, Target target) {
  const Workload workload{.queue_depth = 1,
                          .write_fraction = write_fraction,
                          .pattern = AccessPattern::kSequential,
                          .sizes = {{kMiB}},
                          .volume_count = std::min<size_t>(96, context.set->get_volumes().size())};
  Result<SteadyResult> result = run_steady_load(*context.set, {workload}, context.setup.scenario_duration);
  if (!result.ok()) return result.status();
  const double bytes_per_second = result->sustained_write_bytes_per_second + result->read_bytes_per_second;
  result->measurement.add_result("gb_per_second", bytes_per_second / 1e9, target);
  return result->measurement;
}

// Filling a 32 MiB request takes milliseconds, so this generator has its own thread, on one of the set's CPUs that
// answers no request.
Result<std::unique_ptr<LoadGenerator>> connect_bulk_writer(const BenchmarkSet& set, const BenchmarkSetup& setup) {
  const Result<SetStatus> status = set.get_admin().get_status();
  if (!status.ok()) return status.status();
  ECVOL_RETURN_IF_ERROR(set.get_admin().create_volume(kBulkVolumeName, std::min(status->free_bytes, kGiB)));
  LoadOptions options = set.make_load_options();
  options.volume_names = {kBulkVolumeName};
  options.cpus = setup.destage_cpus;
  options.is_polling = false;
  return LoadGenerator::connect(std::move(options));
}

Status delete_bulk_volume(const BenchmarkSet& set) {
  // The controller refuses until it has noticed that the connection is closed.
  const auto try_to_delete = [&](const SetStatus&) { return set.get_admin().delete_volume(kBulkVolumeName).ok(); };
  ECVOL_RETURN_IF_ERROR(set.wait_for_status("the deletion of the bulk volume", try_to_delete).status());
  return set.wait_for_status("free extents", [](const SetStatus& status) { return status.freeing_bytes == 0; })
      .status();
}

std::vector<double> count_writes(std::span<const RequestStatistics> volumes) {
  std::vector<double> counts;
  for (const RequestStatistics& volume : volumes) counts.push_back(static_cast<double>(volume.writes.get_count()));
  return counts;
}

double compute_mean(const std::vector<double>& values) {
  return std::reduce(values.begin(), values.end()) / static_cast<double>(values.size());
}

}  // namespace

Workload make_sustained_load(const BenchmarkSet& set) {
  const auto queue_depth = static_cast<uint32_t>(divide_rounding_up(kSustainedRequestCount, set.get_volumes().size()));
  return {.queue_depth = queue_depth, .write_fraction = 1};
}

Result<SteadyResult> run_steady_load(BenchmarkSet& set, std::vector<Workload> workloads, Duration duration) {
  const Result<std::unique_ptr<LoadSession>> session = LoadSession::start(set, std::move(workloads));
  if (!session.ok()) return session.status();
  const Result<SteadyInterval> interval = (*session)->run_steady_phase(duration);
  if (!interval.ok()) return interval.status();
  SteadyResult result{(*session)->finish_load(), (*session)->get_volume_statistics(Phase::kSteady), interval->duration};

  const RequestStatistics statistics = sum_statistics(result.volumes);
  const double backlog_growth = std::max(0.0, static_cast<double>(interval->last_status.destage_backlog_bytes) -
                                                  static_cast<double>(interval->first_status.destage_backlog_bytes));
  const double sustained_bytes = static_cast<double>(statistics.writes.byte_count) - backlog_growth;
  result.sustained_write_bytes_per_second = sustained_bytes / to_seconds(interval->duration);
  result.read_bytes_per_second = static_cast<double>(statistics.reads.byte_count) / to_seconds(interval->duration);

  Measurement& measurement = result.measurement;
  measurement.core_counts = interval->cpu_usage.get_core_counts();
  measurement.add_latencies("", statistics);
  if (statistics.writes.byte_count == 0) return result;
  measurement.add_detail("backlog_mib", (*session)->get_mean_backlog_mib(Phase::kSteady));
  measurement.add_detail("backlog_growth_mib", backlog_growth / kMiB);
  measurement.add_detail("write_amplification",
                         static_cast<double>(interval->count_disk_written_bytes()) / std::max(sustained_bytes, 1.0));
  return result;
}

Result<Measurement> measure_latency_floor(const ScenarioContext& context) {
  const BenchmarkSetup& setup = context.setup;
  const auto server = NullServer::start(128 * kMiB, setup.load_thread_count, setup.set_cpus);
  if (!server.ok()) return server.status();
  LoadOptions options = make_load_options(setup);
  options.address = (*server)->get_address();
  options.initial_content = InitialContent::kUnchecked;
  for (uint32_t index = 0; index < setup.volume_count; ++index) options.volume_names.push_back(make_volume_name(index));
  const Result<std::unique_ptr<LoadGenerator>> connection = LoadGenerator::connect(std::move(options));
  if (!connection.ok()) return connection.status();
  LoadGenerator& generator = **connection;
  ECVOL_RETURN_IF_ERROR(generator.start_load({setup.make_main_load(context.pattern)}, 2));
  ECVOL_RETURN_IF_ERROR(sleep_interruptibly(setup.scenario_duration / 5));
  generator.set_phase(1);
  ECVOL_RETURN_IF_ERROR(sleep_interruptibly(setup.scenario_duration));
  generator.stop_load();
  ECVOL_RETURN_IF_ERROR(check_load_totals(generator.get_totals()));
  Measurement measurement;
  measurement.add_latencies("", sum_statistics(generator.get_phase_statistics(1)));
  measurement.promote_metric("write_p99_ms");
  return measurement;
}

Result<Measurement> measure_sustained_writes(const ScenarioContext& context) {
  Result<Measurement> measurement =
      measure_write_rate(context, make_sustained_load(*context.set), require_at_least(450'000));
  if (measurement.ok()) measurement->promote_metric("write_amplification", require_at_most(7));
  return measurement;
}

Result<Measurement> measure_degraded_writes(const ScenarioContext& context) {
  BenchmarkSet& set = *context.set;
  // Members that are not adjacent, so that more rows lose a data block and fewer lose both parities.
  const uint32_t first_index = set.choose_next_member();
  const std::array indexes = {first_index, (first_index + kDataDiskCount / 2) % kDataDiskCount};
  for (const uint32_t index : indexes) ECVOL_RETURN_IF_ERROR(set.kill_member(index));
  Result<Measurement> measurement = measure_write_rate(context, make_sustained_load(set), require_at_least(350'000));
  if (!measurement.ok()) return measurement;
  for (const uint32_t index : indexes) {
    ECVOL_RETURN_IF_ERROR(set.replace_member(index));
    ECVOL_RETURN_IF_ERROR(set.prepare_blank_disk());
  }
  return measurement;
}

Result<Measurement> measure_queue_depth_one(const ScenarioContext& context) {
  const Workload workload{.queue_depth = 1, .write_fraction = 1, .volume_count = 1};
  Result<SteadyResult> result = run_steady_load(*context.set, {workload}, context.setup.scenario_duration);
  if (!result.ok()) return result.status();
  result->measurement.promote_metric("write_p50_ms", require_at_most(0.1));
  return result->measurement;
}

Result<Measurement> measure_low_rate(const ScenarioContext& context) {
  const Workload workload{.requests_per_second = 2'000, .write_fraction = 1, .volume_count = 1};
  Result<SteadyResult> result = run_steady_load(*context.set, {workload}, context.setup.scenario_duration);
  if (!result.ok()) return result.status();
  Measurement& measurement = result->measurement;
  measurement.add_result("controller_core_count", measurement.count_cores("controller"), require_at_most(0.3));
  return measurement;
}

Result<Measurement> measure_sequential_writes(const ScenarioContext& context) {
  return measure_sequential_rate(context, 1, require_at_least(4));
}

Result<Measurement> measure_sequential_reads(const ScenarioContext& context) {
  return measure_sequential_rate(context, 0, require_at_least(8));
}

Result<Measurement> measure_hot_volume(const ScenarioContext& context) {
  return measure_write_rate(context, {.queue_depth = 256, .write_fraction = 1, .volume_count = 1},
                            require_at_least(150'000));
}

Result<Measurement> measure_bulk_writer(const ScenarioContext& context) {
  Result<std::unique_ptr<LoadGenerator>> writer = connect_bulk_writer(*context.set, context.setup);
  if (!writer.ok()) return writer.status();
  const TimePoint start_time = get_steady_time();
  ECVOL_RETURN_IF_ERROR((*writer)->start_load(
      {{.queue_depth = 4, .write_fraction = 1, .pattern = AccessPattern::kSequential, .sizes = {{32 * kMiB}}}}));
  Result<SteadyResult> result = run_steady_load(*context.set, {context.setup.make_main_load(AccessPattern::kUniform)},
                                                context.setup.scenario_duration);
  if (!result.ok()) return result.status();
  (*writer)->stop_load();
  const double seconds = to_seconds(get_steady_time() - start_time);
  const auto bulk_bytes = static_cast<double>((*writer)->take_interval_statistics().writes.byte_count);
  ECVOL_RETURN_IF_ERROR((*writer)->read_back_volumes());
  ECVOL_RETURN_IF_ERROR(check_load_totals((*writer)->get_totals()));
  writer->reset();
  ECVOL_RETURN_IF_ERROR(delete_bulk_volume(*context.set));

  Measurement& measurement = result->measurement;
  // The disks' bytes include the bulk volume's, and the tenants' bytes do not.
  std::erase_if(measurement.metrics, [](const Metric& metric) { return metric.name == "write_amplification"; });
  measurement.promote_metric("write_p99_ms", require_at_most(2));
  measurement.promote_metric("read_p99_ms", require_at_most(2));
  measurement.add_result("bulk_gb_per_second", bulk_bytes / seconds / 1e9);
  return measurement;
}

Result<Measurement> measure_overload(const ScenarioContext& context) {
  const size_t deep_count = divide_rounding_up(context.set->get_volumes().size(), 10);
  Result<SteadyResult> result =
      run_steady_load(*context.set,
                      {{.queue_depth = 1024, .write_fraction = 1, .volume_count = deep_count},
                       {.queue_depth = 128, .write_fraction = 1, .first_volume_index = deep_count}},
                      context.setup.scenario_duration);
  if (!result.ok()) return result.status();
  const std::vector<double> deep_counts = count_writes(std::span(result->volumes).first(deep_count));
  const std::vector<double> counts = count_writes(std::span(result->volumes).subspan(deep_count));
  Measurement& measurement = result->measurement;
  measurement.add_detail("writes_per_second", result->sustained_write_bytes_per_second / kBlockSize);
  measurement.add_result("slowest_volume_ratio", std::ranges::min(counts) / compute_mean(counts));
  measurement.add_result("deep_queue_ratio", compute_mean(deep_counts) / compute_mean(counts));
  measurement.add_result("peak_memory_gib", static_cast<double>(context.set->get_controller_peak_bytes()) / kGiB);
  return measurement;
}

}  // namespace ecvol
