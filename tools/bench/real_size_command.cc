#include "tools/bench/real_size_command.h"

#include <absl/cleanup/cleanup.h>
#include <spdlog/spdlog.h>
#include <unistd.h>

#include "base/units.h"
#include "process/text_file.h"
#include "tools/bench/chart.h"
#include "tools/bench/interval_recorder.h"
#include "tools/bench/phase_runner.h"
#include "tools/bench/report.h"
#include "tools/bench/scenario.h"
#include "tools/bench/setup_options.h"

namespace ecvol {

NLOHMANN_DEFINE_TYPE_NON_INTRUSIVE(IntervalSample, seconds, phase, writes_per_second, reads_per_second, write_p50_ms,
                                   write_p99_ms, read_p99_ms, max_ms, gb_per_second, cursor_percent, log_percent,
                                   backlog_mib, memory_gib, cache_gib, write_amplification, controller_core_count,
                                   steal_core_count)

namespace {

// Allows for the variance of Poisson arrivals, and for requests that complete in the next minute.
constexpr double kMinWriteRateFraction = 0.99;

struct RealSizeOptions {
  BenchmarkSetup setup{.disk_size = kRealDiskSize, .compact = CompactSetup{}};
  std::vector<std::string> phases = {"healthy:3m",     "scrubbing:2m",  "degraded:2m",
                                     "catching_up:2m", "rebuilding:6m", "takeover:1m"};
  std::vector<std::string> distributions = {"uniform", "skewed"};
  Duration interval = 10s;
  std::filesystem::path output_directory = "benchmark-results";
  bool fails_on_miss = false;
};

void add_phase_targets(Measurement& measurement, PhaseKind kind, const BenchmarkSetup& setup) {
  if (kind == PhaseKind::kControllerRestart || kind == PhaseKind::kTakeover) {
    measurement.promote_metric("max_ms", require_at_most(2000));
    return;
  }
  measurement.promote_metric("worst_minute_writes_per_second",
                             require_at_least(kMinWriteRateFraction * setup.writes_per_second));
  measurement.promote_metric("worst_minute_write_p99_ms", require_at_most(2));
  if (kind == PhaseKind::kCatchingUp) measurement.promote_metric("seconds", require_at_most(30));
  if (kind == PhaseKind::kRebuilding) measurement.promote_metric(kHeadlineMetricName, require_at_least(2.2));
}

class RealSizeRun {
 public:
  RealSizeRun(const RealSizeOptions& options, std::vector<PlannedPhase> phases)
      : options_(options), phases_(std::move(phases)), report_{.setup = prepare_process(options.setup)} {
    report_.deviations = list_deviations(report_.setup);
  }

  Result<int> run_and_report() {
    for (const std::string& distribution : options_.distributions) {
      if (report_.status.ok()) report_.status = run_on_new_set(distribution);
    }
    fmt::print("\n{}\n{}", format_report_table(report_), format_report_summary(report_));
    Json document = format_report_json(report_);
    document["intervals"] = intervals_;
    ECVOL_RETURN_IF_ERROR(
        replace_text_file(options_.output_directory / "result.json", format_json(document, 1) + "\n"));
    ECVOL_RETURN_IF_ERROR(report_.status);
    return options_.fails_on_miss && report_.count_missed_targets() > 0 ? 1 : 0;
  }

 private:
  Status run_on_new_set(const std::string& distribution) {
    const BenchmarkSetup& setup = report_.setup;
    const auto set = BenchmarkSet::create_set(setup, setup.parent_directory / fmt::format("ecvol-bench-{}", getpid()),
                                              SetKind::kTemporary);
    if (!set.ok()) return set.status();
    IntervalRecorder recorder(**set, (*set)->get_checksum_log_capacity(), options_.interval, stdout);
    Status status = run_phases(**set, recorder, distribution);
    intervals_[distribution] = recorder.copy_intervals();
    const std::string title = fmt::format("{}+{} disks of {}, {} load", kDataDiskCount, kParityDiskCount,
                                          format_size(setup.disk_size), distribution);
    status.Update(replace_text_file(options_.output_directory / fmt::format("real-size-{}.svg", distribution),
                                    draw_interval_chart(title, intervals_[distribution])));
    if (status.ok() && !setup.skips_read_back) status = read_back_volumes(**set, recorder, distribution);
    spdlog::info("the compact store of member 0 is {:.0f}% full", 100 * (*set)->read_store_fraction(0).value_or(NAN));
    report_.totals += (*set)->get_generator().get_totals();
    (*set)->save_logs(options_.output_directory / "logs" / distribution);
    return status;
  }

  Status run_phases(BenchmarkSet& set, IntervalRecorder& recorder, const std::string& distribution) {
    LoadGenerator& generator = set.get_generator();
    ECVOL_RETURN_IF_ERROR(generator.start_load({report_.setup.make_main_load(kPatternsByName.at(distribution))}));
    const absl::Cleanup stop_load = [&] { generator.stop_load(); };
    PhaseRunner runner(set);
    for (const PlannedPhase& phase : phases_) {
      recorder.begin_phase(get_phase_name(phase.kind));
      const Status status = runner.run_phase(phase);
      Measurement measurement = recorder.end_phase();
      add_phase_targets(measurement, phase.kind, report_.setup);
      report_.add_measurement(get_phase_name(phase.kind), distribution, std::move(measurement));
      ECVOL_RETURN_IF_ERROR(status);
    }
    generator.stop_load();
    return check_no_wrong_blocks(generator.get_totals());
  }

  Status read_back_volumes(const BenchmarkSet& set, IntervalRecorder& recorder, const std::string& distribution) {
    const uint64_t earlier_count = set.get_generator().get_totals().checked_block_count;
    recorder.begin_phase("read_back");
    const Result<uint32_t> offline_count = set.read_back_without_redundancy();
    recorder.end_phase();
    if (!offline_count.ok()) return offline_count.status();
    Measurement measurement;
    measurement.add_result("block_count", set.get_generator().get_totals().checked_block_count - earlier_count);
    measurement.add_result("offline_member_count", *offline_count);
    report_.add_measurement("read_back", distribution, std::move(measurement));
    ++report_.read_back_count;
    return {};
  }

  const RealSizeOptions& options_;
  const std::vector<PlannedPhase> phases_;
  BenchmarkReport report_;
  std::map<std::string, std::vector<IntervalSample>> intervals_;  // By distribution.
};

Result<int> run_real_size(const RealSizeOptions& options) {
  Result<std::vector<PlannedPhase>> phases = parse_phase_plan(options.phases);
  if (!phases.ok()) return phases.status();
  ECVOL_RETURN_IF_ERROR(create_output_directory(options.output_directory));
  return RealSizeRun(options, *std::move(phases)).run_and_report();
}

void add_compact_options(CLI::App& command, CompactSetup& compact) {
  command.add_option("--block-stride", compact.block_stride, "The load uses one of this many consecutive blocks")
      ->check(CLI::IsMember({1, 2, 4, 8, 16, 32, 64, 128}))
      ->capture_default_str();
  add_size_option(command, "--store-size", compact.store_size,
                  "Memory of each of the 13 disks [enough for a run of any length]");
  command.add_option("--log-fraction", compact.log_fraction, "The used part of the checksum log at the start")
      ->check(CLI::Range(0.05, 0.95))
      ->capture_default_str();
}

}  // namespace

void add_real_size_command(CLI::App& app) {
  const auto options = std::make_shared<RealSizeOptions>();
  BenchmarkSetup& setup = options->setup;
  CLI::App& command = *app.add_subcommand("real-size", "Run the main load on 12 x 7.68 TB in memory, through phases");
  command.footer(
      "Phases: healthy, scrubbing, degraded, catching_up, rebuilding, controller_restart, takeover, "
      "replacement_restart\nExample: ecvol-bench real-size --distributions uniform "
      "--phases healthy:1m,rebuilding:30%,controller_restart:60%,replacement_restart");
  command.add_option("--phases", options->phases, "Each ends after a time, at a rebuild's cursor, or with its work")
      ->type_name("NAME[:DURATION|:PERCENT%]")
      ->delimiter(',')
      ->capture_default_str();
  add_main_load_options(command, setup, options->distributions);
  add_duration_option(command, "--interval", options->interval, "Time that one printed line covers");
  add_set_options(command, setup);
  command.get_option("--disk-size")->description("Size of each disk");
  command.get_option("--volumes")->description("Number of volumes, which cover the whole capacity");
  add_compact_options(command, *setup.compact);
  add_local_drive_options(command, setup);
  add_generator_options(command, setup);
  add_output_options(command, setup, options->output_directory, options->fails_on_miss);
  set_command_handler(command, [options] { return run_real_size(*options); });
}

}  // namespace ecvol
