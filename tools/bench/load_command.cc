#include "tools/bench/load_command.h"

#include "tools/bench/benchmark_set.h"
#include "tools/bench/interruption.h"
#include "tools/bench/measurement.h"
#include "tools/bench/scenario.h"
#include "tools/bench/setup_options.h"
#include "tools/workload/request_source.h"

namespace ecvol {
namespace {

struct LoadCommandOptions {
  BenchmarkSetup setup;
  std::filesystem::path directory;
  std::string address;
  std::vector<std::string> volume_names;
  Workload workload;
  std::string pattern_name = "uniform";
  uint64_t request_size = kBlockSize;
  Duration duration = 10s;
  bool prefills = false;
  bool reads_back = false;
};

void print_statistics(std::string_view label, const RequestStatistics& statistics, Duration duration) {
  const double seconds = to_seconds(duration);
  Measurement latencies;
  latencies.add_latencies("", statistics);
  fmt::print("{:>5} writes_per_second={:.0f} reads_per_second={:.0f} mb_per_second={:.0f}", label,
             statistics.writes.get_count() / seconds, statistics.reads.get_count() / seconds,
             static_cast<double>(statistics.writes.byte_count + statistics.reads.byte_count) / seconds / 1e6);
  for (const Metric& metric : latencies.metrics) fmt::print(" {}={:.3f}", metric.name, metric.value);
  fmt::print("\n");
  std::fflush(stdout);
}

Result<Workload> make_workload(const LoadCommandOptions& options) {
  if (options.request_size > kMaxLoadRequestSize) {
    return make_error(ErrorCode::kInvalidArgument, "--size={} exceeds {}", options.request_size, kMaxLoadRequestSize);
  }
  Workload workload = options.workload;
  workload.pattern = kPatternsByName.at(options.pattern_name);
  workload.sizes = {{static_cast<uint32_t>(options.request_size)}};
  if (options.request_size % kBlockSize != 0) workload.alignment = kLabelledSectorSize;
  if (workload.queue_depth == 0 && workload.requests_per_second == 0) {
    workload.requests_per_second = options.setup.get_requests_per_second();
  }
  return workload;
}

Result<int> drive_load(const LoadCommandOptions& options, LoadGenerator& generator) {
  const Result<Workload> workload = make_workload(options);
  if (!workload.ok()) return workload.status();
  if (options.prefills) ECVOL_RETURN_IF_ERROR(generator.prefill_volumes());
  generator.take_interval_statistics();
  ECVOL_RETURN_IF_ERROR(generator.start_load({*workload}));
  const TimePoint start_time = get_steady_time();
  for (Duration elapsed{}; elapsed < options.duration;) {
    const Duration interval = std::min<Duration>(1s, options.duration - elapsed);
    elapsed += interval;
    if (!sleep_interruptibly(start_time + elapsed - get_steady_time()).ok()) break;
    print_statistics(fmt::format("{}s", to_seconds(elapsed)), generator.take_interval_statistics(), interval);
  }
  generator.stop_load();
  const Duration duration = get_steady_time() - start_time;
  print_statistics("total", sum_statistics(generator.get_phase_statistics(0)), duration);
  Status status = options.reads_back ? generator.read_back_volumes() : Status();
  const LoadTotals totals = generator.get_totals();
  fmt::print("checked_blocks={} wrong_blocks={} failed_requests={} dropped_requests={} reconnects={}\n",
             totals.checked_block_count, totals.wrong_block_count, totals.failed_request_count,
             totals.dropped_request_count, totals.reconnect_count);
  status.Update(check_load_totals(totals));
  if (!status.ok()) return status;
  return 0;
}

Result<int> run_load(LoadCommandOptions options) {
  if (options.directory.empty() && options.address.empty()) {
    return make_error(ErrorCode::kInvalidArgument, "one of --reuse and --address is required");
  }
  options.setup = prepare_process(options.setup);
  if (!options.directory.empty()) {
    const auto set = BenchmarkSet::open_set(options.setup, options.directory);
    if (!set.ok()) return set.status();
    return drive_load(options, (*set)->get_generator());
  }
  LoadOptions load_options = make_load_options(options.setup);
  load_options.address = options.address;
  load_options.volume_names = options.volume_names;
  load_options.initial_content = InitialContent::kEarlierLoad;
  const auto generator = LoadGenerator::connect(std::move(load_options));
  if (!generator.ok()) return generator.status();
  return drive_load(options, **generator);
}

}  // namespace

void add_load_command(CLI::App& app) {
  const auto options = std::make_shared<LoadCommandOptions>();
  Workload& workload = options->workload;
  CLI::App& command = *app.add_subcommand("load", "Overwrite existing volumes with a load, and check every read");
  command.footer("Example: ecvol-bench load --reuse /dev/shm/set --rate 200000 --pattern skewed --duration 30s");
  CLI::Option* reuse = command.add_option("--reuse", options->directory, "The directory of `ecvol-bench up`");
  CLI::Option* address = command.add_option("--address", options->address,
                                            "HOST:PORT of an NBD server, or the absolute path of an agent's socket");
  CLI::Option* volumes = command.add_option("--volume", options->volume_names, "Exports of --address to overwrite");
  address->excludes(reuse)->needs(volumes);
  volumes->needs(address)->delimiter(',');
  CLI::Option* rate = command.add_option("--rate", workload.requests_per_second, "Requests per second, open loop")
                          ->check(CLI::Range(1e-3, 1e7));
  command.add_option("--queue-depth", workload.queue_depth, "Outstanding requests per volume, closed loop")
      ->check(CLI::Range(1, 4096))
      ->excludes(rate);
  command.add_option("--write-fraction", workload.write_fraction, "Fraction of the requests that are writes")
      ->capture_default_str();
  command.add_option("--pattern", options->pattern_name, "Distribution of volumes and offsets")
      ->check(CLI::IsMember(kPatternsByName))
      ->capture_default_str();
  command.add_option("--active-volumes", workload.volume_count, "Use only this many of the volumes");
  add_size_option(command, "--size", options->request_size, "Request size, a multiple of 512");
  add_duration_option(command, "--duration", options->duration, "Length of the load");
  command.add_flag("--prefill", options->prefills, "Overwrite every block first; needed if they hold other data");
  command.add_flag("--read-back", options->reads_back, "Finally check every block that was written");
  add_generator_options(command, options->setup);
  set_command_handler(command, [options] { return run_load(*options); });
}

}  // namespace ecvol
