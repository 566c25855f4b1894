#include "tools/bench/run_command.h"

#include <spdlog/spdlog.h>
#include <unistd.h>

#include <algorithm>
#include <set>

#include "process/text_file.h"
#include "tools/bench/chart.h"
#include "tools/bench/report.h"
#include "tools/bench/scenario.h"
#include "tools/bench/setup_options.h"

namespace ecvol {
namespace {

struct RunOptions {
  BenchmarkSetup setup;
  std::vector<std::string> scenario_names = {"targets"};
  std::vector<std::string> distributions = {"skewed", "uniform"};
  std::filesystem::path reused_directory;
  std::filesystem::path output_directory = "benchmark-results";
  bool prints_json = false;
  bool fails_on_miss = false;

  bool is_selected(const Scenario& scenario) const {
    return std::ranges::any_of(scenario_names, [&](const std::string& name) {
      return name == scenario.name || name == "all" || (name == "targets" && scenario.is_in_target_table);
    });
  }
};

class BenchmarkRunner {
 public:
  explicit BenchmarkRunner(const RunOptions& options)
      : options_(options),
        report_{.setup = prepare_process(options.setup)},
        directory_(report_.setup.parent_directory / fmt::format("ecvol-bench-{}", getpid())) {}

  BenchmarkReport run_benchmark() {
    report_.status = run_on_shared_set();
    if (set_) {
      report_.totals = set_->get_generator().get_totals();
      set_->save_logs(options_.output_directory / "logs");
      set_.reset();
    }
    if (report_.status.ok()) report_.status = run_scenarios({SetUsage::kOwn});
    report_.deviations = list_deviations(report_.setup);
    if (!options_.reused_directory.empty()) report_.deviations.emplace_back("reused_set=true");
    return report_;
  }

 private:
  Status run_on_shared_set() {
    const auto needs_set = [&](const Scenario& item) {
      return item.set_usage == SetUsage::kShared && options_.is_selected(item);
    };
    if (std::ranges::none_of(list_scenarios(), needs_set)) return run_scenarios({SetUsage::kNone});
    BenchmarkSetup& setup = report_.setup;
    auto set = options_.reused_directory.empty() ? BenchmarkSet::create_set(setup, directory_, SetKind::kTemporary)
                                                 : BenchmarkSet::open_set(setup, options_.reused_directory);
    if (!set.ok()) return set.status();
    set_ = *std::move(set);
    setup.disk_size = set_->get_cluster().get_options().disk_size;
    setup.disk_profile = set_->get_cluster().get_options().disk_profile;
    setup.volume_count = set_->get_volumes().size();
    ECVOL_RETURN_IF_ERROR(run_scenarios({SetUsage::kNone, SetUsage::kShared}));
    return read_back_volumes();
  }

  // Runs are interleaved, so that a disturbance of the machine does not affect every run of one scenario.
  Status run_scenarios(const std::set<SetUsage>& set_usages) {
    for (uint32_t run_index = 0; run_index < report_.setup.run_count; ++run_index) {
      for (const Scenario& scenario : list_scenarios()) {
        if (!set_usages.contains(scenario.set_usage) || !options_.is_selected(scenario)) continue;
        for (const std::string& distribution :
             scenario.has_distributions ? options_.distributions : std::vector<std::string>{""}) {
          const std::string label = ScenarioResult{std::string(scenario.name), distribution, {}}.get_label();
          const uint64_t seed = report_.setup.seed + run_index;
          spdlog::info("run {} of {}: {} seed={}", run_index + 1, report_.setup.run_count, label, seed);
          const Status status = run_scenario(scenario, distribution, seed);
          if (!status.ok()) return make_error(status.code(), "{}: {}", label, get_message(status));
        }
      }
    }
    return {};
  }

  Status run_scenario(const Scenario& scenario, const std::string& distribution, uint64_t seed) {
    BenchmarkSetup setup = report_.setup;
    setup.seed = seed;
    if (set_) {
      ECVOL_RETURN_IF_ERROR(set_->wait_until_idle());
      set_->get_generator().set_seed(seed);
    }
    const AccessPattern pattern = distribution.empty() ? AccessPattern::kUniform : kPatternsByName.at(distribution);
    Result<Measurement> measurement = scenario.measure(
        {setup, set_.get(), pattern, directory_, report_.find_rebuild_rate(kHeadlineScenarioName, distribution)});
    if (!measurement.ok()) return measurement.status();
    report_.add_measurement(scenario.name, distribution, *std::move(measurement));
    if (scenario.set_usage != SetUsage::kShared) return {};
    ECVOL_RETURN_IF_ERROR(check_no_wrong_blocks(set_->get_generator().get_totals()));
    needs_read_back_ = true;
    return scenario.name == kHeadlineScenarioName ? read_back_volumes() : Status();
  }

  Status read_back_volumes() {
    if (report_.setup.skips_read_back || !std::exchange(needs_read_back_, false)) return {};
    ECVOL_RETURN_IF_ERROR(set_->read_back_degraded());
    ++report_.read_back_count;
    return {};
  }

  const RunOptions& options_;
  BenchmarkReport report_;
  std::filesystem::path directory_;
  std::unique_ptr<BenchmarkSet> set_;
  bool needs_read_back_ = false;
};

Status write_charts(const BenchmarkReport& report, const std::filesystem::path& output_directory) {
  for (const ScenarioResult& result : report.scenarios) {
    const Measurement& run = result.find_median_run();
    if (run.timeline.latencies.empty()) continue;
    std::string title = fmt::format("ecvol {}+{}, {}", kDataDiskCount, kParityDiskCount, result.get_label());
    if (result.scenario_name == kHeadlineScenarioName) {
      title += fmt::format(": {:.2f} GB/s while {} volumes are offered {:.0f} writes/s",
                           std::ranges::find(run.metrics, kHeadlineMetricName, &Metric::name)->value,
                           report.setup.volume_count, report.setup.writes_per_second);
    }
    std::string file_name = result.get_label() + ".svg";
    std::ranges::replace(file_name, '/', '-');
    ECVOL_RETURN_IF_ERROR(replace_text_file(output_directory / file_name, draw_timeline_chart(title, run.timeline)));
  }
  return {};
}

Result<int> run_and_report(const RunOptions& options) {
  ECVOL_RETURN_IF_ERROR(create_output_directory(options.output_directory));
  const BenchmarkReport report = BenchmarkRunner(options).run_benchmark();
  const std::string json = format_json(format_report_json(report), 1) + "\n";
  fmt::print("{}", options.prints_json ? json : format_report_table(report) + "\n" + format_report_summary(report));
  ECVOL_RETURN_IF_ERROR(replace_text_file(options.output_directory / "result.json", json));
  ECVOL_RETURN_IF_ERROR(write_charts(report, options.output_directory));
  ECVOL_RETURN_IF_ERROR(report.status);
  return options.fails_on_miss && report.count_missed_targets() > 0 ? 1 : 0;
}

void add_selection_options(CLI::App& command, RunOptions& options) {
  std::vector<std::string> names = {"targets", "all"};
  for (const Scenario& scenario : list_scenarios()) names.emplace_back(scenario.name);
  command.add_option("--scenarios", options.scenario_names, "`targets` is the whole target table")
      ->delimiter(',')
      ->check(CLI::IsMember(names))
      ->capture_default_str();
  command.add_option("--runs", options.setup.run_count, "Runs of each scenario; the median counts")
      ->check(CLI::Range(1, 1000))
      ->capture_default_str();
}

void add_duration_options(CLI::App& command, BenchmarkSetup& setup) {
  add_duration_option(command, "--healthy", setup.healthy_duration, "Healthy load before the rebuild cycles");
  add_duration_option(command, "--cycles", setup.cycle_duration, "Minimum time of the rebuild cycles");
  add_duration_option(command, "--duration", setup.scenario_duration, "Measured time of the other scenarios");
  add_duration_option(command, "--absence", setup.absence_duration, "Absence of a disk before its catch-up");
}

}  // namespace

void add_run_command(CLI::App& app) {
  const auto options = std::make_shared<RunOptions>();
  CLI::App& command = *app.add_subcommand("run", "Measure the benchmark's targets on a temporary set");
  command.footer("Example: ecvol-bench run --scenarios rebuild,floor --runs 1 --healthy 5s --cycles 10s");
  add_selection_options(command, *options);
  add_main_load_options(command, options->setup, options->distributions);
  add_duration_options(command, options->setup);
  add_set_options(command, options->setup);
  add_local_drive_options(command, options->setup);
  add_generator_options(command, options->setup);
  add_output_options(command, options->setup, options->output_directory, options->fails_on_miss);
  command.add_option("--reuse", options->reused_directory, "Use the set of `ecvol-bench up` in this directory")
      ->excludes("--disk-size", "--profile", "--volumes", "--set", "--local-drives");
  command.add_flag("--json", options->prints_json, "Print result.json instead of the table and the summary");
  set_command_handler(command, [options] { return run_and_report(*options); });
}

}  // namespace ecvol
