// An incremental backup of every volume to a second set, beside the main load and beside rebuilds.
#include <spdlog/spdlog.h>

#include <future>

#include "io/event_loop.h"
#include "tools/bench/interruption.h"
#include "tools/bench/load_session.h"
#include "tools/bench/scenario.h"

namespace ecvol {
namespace {

// Leaves space for a snapshot and for a bookmark's log.
constexpr double kVolumeCoverage = 0.25;
constexpr uint64_t kMaxDiskSize = 2 * kGiB;

// Each set gets half of the CPUs and of the memory, and the job gets half of the load generator's CPUs.
struct BackupSetup {
  BenchmarkSetup source;
  BenchmarkSetup target;
  std::vector<int> job_cpus;
};

// With an odd count, both halves have the middle CPU.
std::pair<std::vector<int>, std::vector<int>> split_cpus(const std::vector<int>& cpus) {
  const auto half_count = static_cast<ptrdiff_t>(divide_rounding_up(cpus.size(), 2));
  return {{cpus.begin(), cpus.begin() + half_count}, {cpus.end() - half_count, cpus.end()}};
}

BackupSetup divide_machine(BenchmarkSetup setup) {
  setup.disk_size = std::min(setup.disk_size, kMaxDiskSize);
  setup.disk_cpus.clear();
  setup.destage_cpus.clear();
  setup.emulator_thread_count = divide_rounding_up(setup.emulator_thread_count, 2);
  setup.load_thread_count = divide_rounding_up(setup.load_thread_count, 2);
  setup.writes_per_second /= 2;
  BackupSetup halves{setup, setup, {}};
  std::tie(halves.source.set_cpus, halves.target.set_cpus) = split_cpus(setup.set_cpus);
  std::tie(halves.source.load_cpus, halves.job_cpus) = split_cpus(setup.load_cpus);
  halves.source.volume_coverage = kVolumeCoverage;
  halves.target.volume_coverage = 0;
  halves.target.volume_count = halves.target.load_thread_count = 1;
  halves.target.load_cpus = halves.target.set_cpus;
  return halves;
}

class BackupScenario {
 public:
  BackupScenario(BackupSetup setup, BenchmarkSet& source, BenchmarkSet& target, AccessPattern pattern)
      : setup_(std::move(setup)), source_(source), target_(target), load_(setup_.source.make_main_load(pattern)) {}

  Result<Measurement> run() {
    const Result<JobResult> full_job = start_job().get();
    ECVOL_RETURN_IF_ERROR(full_job.status());
    ECVOL_RETURN_IF_ERROR(target_.wait_until_idle());
    Result<Measurement> measurement = measure_incremental_job();
    ECVOL_RETURN_IF_ERROR(measurement.status());
    measurement->add_result("full_backup_gb_per_second", full_job->copied_bytes / full_job->seconds / 1e9);
    ECVOL_RETURN_IF_ERROR(measure_rebuilds(*measurement));
    return measurement;
  }

 private:
  struct JobResult {
    double seconds = 0;  // With up to 1 s in which the job waits for the time in its snapshots' name.
    double copied_bytes = 0;
  };

  // The job fails after `timeout`.
  std::future<Result<JobResult>> start_job(Duration timeout = 1h) const {
    return std::async(std::launch::async, [this, timeout]() -> Result<JobResult> {
      ECVOL_RETURN_IF_ERROR(set_allowed_cpus(setup_.job_cpus));
      const TimePoint start_time = get_steady_time();
      const Result<std::string> output =
          source_.get_cluster().run_cli({"--socket", source_.get_controller().socket_path, "snapshot", "backup",
                                         "--all", "--json", "--to", target_.get_controller().socket_path, "--prefix",
                                         "copy-", "--keep", "1", "--timeout", std::to_string(to_seconds(timeout))});
      ECVOL_RETURN_IF_ERROR(output.status());
      JobResult result{.seconds = to_seconds(get_steady_time() - start_time)};
      const Json reports = Json::parse(*output, nullptr, /*allow_exceptions=*/false);
      if (!reports.is_array()) return make_error(ErrorCode::kInternal, "the backup job printed: {:.500}", *output);
      for (const Json& report : reports) result.copied_bytes += report.value("copied_bytes", 0.0);
      return result;
    });
  }

  // The load runs on during the job, so its writes are first writes after a snapshot until their volume is sent.
  Result<Measurement> measure_incremental_job() const {
    const Result<std::unique_ptr<LoadSession>> session = LoadSession::start(source_, {load_});
    ECVOL_RETURN_IF_ERROR(session.status());
    ECVOL_RETURN_IF_ERROR((*session)->run_steady_phase(setup_.source.healthy_duration).status());
    const CpuSnapshot source_start = source_.take_cpu_snapshot();
    const CpuSnapshot target_start = target_.take_cpu_snapshot();
    (*session)->enter_phase(Phase::kFault);
    const Result<JobResult> job = start_job().get();
    (*session)->enter_phase(Phase::kUnmeasured);
    ECVOL_RETURN_IF_ERROR(job.status());
    CpuUsage source_usage;
    CpuUsage target_usage;
    source_usage.add_interval(source_start, source_.take_cpu_snapshot());
    target_usage.add_interval(target_start, target_.take_cpu_snapshot());
    Measurement measurement = (*session)->finish_load();
    measurement.core_counts = source_usage.get_core_counts();
    for (const auto& [name, count] : target_usage.get_core_counts()) measurement.core_counts["target_" + name] = count;
    measurement.add_result("blocks_per_second", job->copied_bytes / kBlockSize / job->seconds);
    measurement.add_result("backup_seconds", job->seconds);
    measurement.add_latencies("", (*session)->get_statistics(Phase::kFault));
    measurement.add_latencies("healthy_", (*session)->get_statistics(Phase::kSteady));
    for (const char* name : {"write_p99_ms", "read_p99_ms", "healthy_write_p99_ms"}) measurement.promote_metric(name);
    return measurement;
  }

  // Both sets rebuild at once, without a job and then with one, which times out when the rebuilds have ended.
  Status measure_rebuilds(Measurement& measurement) const {
    const Duration duration = setup_.source.cycle_duration;
    for (const std::string prefix : {"baseline_", ""}) {
      std::future<Result<JobResult>> job;
      if (prefix.empty()) job = start_job(duration + 2s);
      std::future<Result<Measurement>> target_rebuilds =
          std::async(std::launch::async, [&] { return measure_rebuild(target_, {}, 1s, duration); });
      const Result<Measurement> source = measure_rebuild(source_, {load_}, 1s, duration);
      const Result<Measurement> target = target_rebuilds.get();
      if (job.valid()) job.wait();
      ECVOL_RETURN_IF_ERROR(source.status());
      ECVOL_RETURN_IF_ERROR(target.status());
      measurement.add_result(prefix + "source_rebuild_gb_per_second", source->get_value(kHeadlineMetricName));
      measurement.add_result(prefix + "target_rebuild_gb_per_second", target->get_value(kHeadlineMetricName));
      measurement.add_result(prefix + "rebuild_write_p99_ms", source->get_value("write_p99_ms"));
    }
    return {};
  }

  const BackupSetup setup_;
  BenchmarkSet& source_;
  BenchmarkSet& target_;
  const Workload load_;
};

}  // namespace

Result<Measurement> measure_backup(const ScenarioContext& context) {
  const BackupSetup setup = divide_machine(context.setup);
  const auto source = BenchmarkSet::create_set(setup.source, context.unused_directory, SetKind::kTemporary);
  ECVOL_RETURN_IF_ERROR(source.status());
  const auto target =
      BenchmarkSet::create_set(setup.target, context.unused_directory.string() + ".target", SetKind::kTemporary);
  ECVOL_RETURN_IF_ERROR(target.status());
  ECVOL_RETURN_IF_ERROR((*source)->wait_until_idle());
  Result<Measurement> measurement = BackupScenario(setup, **source, **target, context.pattern).run();
  ECVOL_RETURN_IF_ERROR(measurement.status());
  if (!context.setup.skips_read_back) ECVOL_RETURN_IF_ERROR((*source)->read_back_degraded());
  ECVOL_RETURN_IF_ERROR(check_no_wrong_blocks((*source)->get_generator().get_totals()));
  return measurement;
}

}  // namespace ecvol
