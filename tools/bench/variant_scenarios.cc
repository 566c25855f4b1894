// Scenarios on a set of their own, whose settings or hardware differ from the reference.
#include <absl/cleanup/cleanup.h>

#include <algorithm>
#include <future>

#include "process/text_file.h"
#include "tools/bench/interruption.h"
#include "tools/bench/scenario.h"
#include "tools/bench/stream_reader.h"

namespace ecvol {
namespace {

constexpr size_t kSmallMachineCpuCount = 8;
constexpr uint32_t kCapacityRequestCount = 600;  // Outstanding, over all volumes.
constexpr double kLocalRequestsPerSecond = 40'000;
// Leaves space for a copy of every block.
constexpr double kSnapshotVolumeCoverage = 0.4;

using MeasureFunction = std::function<Result<Measurement>(const ScenarioContext&)>;

Result<Measurement> measure_own_set(const ScenarioContext& context, const BenchmarkSetup& setup,
                                    const MeasureFunction& measure) {
  const auto set = BenchmarkSet::create_set(setup, context.unused_directory, SetKind::kTemporary);
  if (!set.ok()) return set.status();
  ECVOL_RETURN_IF_ERROR((*set)->wait_until_idle());
  Result<Measurement> measurement = measure({setup, set->get(), context.pattern});
  if (!measurement.ok()) return measurement;
  if (!setup.skips_read_back) ECVOL_RETURN_IF_ERROR((*set)->read_back_degraded());
  ECVOL_RETURN_IF_ERROR(check_no_wrong_blocks((*set)->get_generator().get_totals()));
  return measurement;
}

// Smaller disks keep the prefill and a rebuild cycle short on slow hardware.
BenchmarkSetup limit_disk_size(BenchmarkSetup setup, uint64_t max_disk_size) {
  setup.disk_size = std::min(setup.disk_size, max_disk_size);
  return setup;
}

// A file beside the set's directory, which has to start empty.
std::filesystem::path get_side_path(const ScenarioContext& context, const char* extension) {
  return context.unused_directory.string() + extension;
}

// The capacity is the rate of the main load's mix in a closed loop.
Result<Measurement> measure_half_capacity(const ScenarioContext& context) {
  const auto queue_depth = static_cast<uint32_t>(divide_rounding_up(kCapacityRequestCount, context.setup.volume_count));
  const Duration duration = context.setup.scenario_duration;
  const Result<SteadyResult> saturated = run_steady_load(*context.set, {{.queue_depth = queue_depth}}, duration);
  if (!saturated.ok()) return saturated.status();
  const double capacity = std::max(saturated->sustained_write_bytes_per_second, 0.0) / kBlockSize * 4 / 3;
  ECVOL_RETURN_IF_ERROR(context.set->wait_until_idle());
  Result<Measurement> measurement =
      measure_rebuild(*context.set, {{.requests_per_second = std::max(capacity / 2, 1.0)}}, duration / 2, duration);
  if (!measurement.ok()) return measurement;
  measurement->add_result("capacity_requests_per_second", capacity);
  measurement->promote_metric("write_p99_ratio", require_at_most(2));
  return measurement;
}

// Runs `action` while one client reads a volume, and returns that client's bytes per second.
Result<double> read_during(const ScenarioContext& context, const std::filesystem::path& psk_path,
                           const std::function<Status()>& action) {
  const std::stop_source stop_source;
  const std::string uri = fmt::format("{}/{}", context.set->get_controller().get_uri(), make_volume_name(0));
  std::future<Result<double>> rate =
      std::async(std::launch::async, read_stream, uri, psk_path, stop_source.get_token());
  const Status status = action();
  stop_source.request_stop();
  ECVOL_RETURN_IF_ERROR(status);
  return rate.get();
}

Result<Measurement> measure_tls_reader(const std::filesystem::path& psk_path, const ScenarioContext& context) {
  const Duration duration = context.setup.scenario_duration;
  const auto wait = [&] { return sleep_interruptibly(duration / 2); };
  const Result<double> plain_rate = read_during(context, {}, wait);
  if (!plain_rate.ok()) return plain_rate.status();
  const Result<double> tls_rate = read_during(context, psk_path, wait);
  if (!tls_rate.ok()) return tls_rate.status();
  Result<SteadyResult> others;
  const auto run_main_load = [&] {
    others = run_steady_load(*context.set, {context.setup.make_main_load(AccessPattern::kUniform)}, duration);
    return others.status();
  };
  ECVOL_RETURN_IF_ERROR(read_during(context, psk_path, run_main_load).status());
  Measurement& measurement = others->measurement;
  measurement.add_result("tls_rate_ratio", *tls_rate / *plain_rate, require_at_least(0.7));
  measurement.add_detail("plain_gb_per_second", *plain_rate / 1e9);
  measurement.add_detail("tls_gb_per_second", *tls_rate / 1e9);
  measurement.promote_metric("write_p99_ms", require_at_most(2));
  return measurement;
}

// Returns the request's duration in seconds.
Result<double> time_request(const BenchmarkSet& set, const std::string& operation, const Json& arguments) {
  const TimePoint start_time = get_steady_time();
  ECVOL_RETURN_IF_ERROR(set.get_admin().send_request(operation, arguments).status());
  return to_seconds(get_steady_time() - start_time);
}

// Runs the main job without snapshots, and again just after a snapshot of every volume.
Result<Measurement> compare_snapshot_job(const ScenarioContext& context) {
  BenchmarkSet& set = *context.set;
  const auto run_main_job = [&] {
    return measure_rebuild(set, {context.setup.make_main_load(context.pattern)}, context.setup.healthy_duration,
                           context.setup.cycle_duration);
  };
  const Result<Measurement> baseline = run_main_job();
  if (!baseline.ok()) return baseline.status();
  ECVOL_RETURN_IF_ERROR(set.wait_until_idle());
  const Result<double> group_seconds = time_request(set, "snapshot/create", {{"name", "all"}, {"all", true}});
  if (!group_seconds.ok()) return group_seconds.status();
  Result<Measurement> measurement = run_main_job();
  if (!measurement.ok()) return measurement;
  const Result<SetStatus> status = set.get_admin().get_status();
  if (!status.ok()) return status.status();
  const Result<double> single_seconds =
      time_request(set, "snapshot/create", {{"name", "one"}, {"volumes", make_volume_name(0)}});
  if (!single_seconds.ok()) return single_seconds.status();
  const Result<double> deletion_seconds = time_request(set, "snapshot/delete", {{"name", "all"}, {"group", true}});
  if (!deletion_seconds.ok()) return deletion_seconds.status();

  const auto add_ratio = [&](const std::string& name, std::optional<Target> target) {
    measurement->add_result(name + "_over_baseline", measurement->get_value(name) / baseline->get_value(name), target);
    measurement->add_detail("baseline_" + name, baseline->get_value(name));
  };
  add_ratio(std::string(kHeadlineMetricName), require_at_least(0.7));
  add_ratio("write_p99_ms", require_at_most(1.2));
  for (const char* name : {"healthy_write_p99_ms", "writes_per_second", "request_cpu_us"}) add_ratio(name, {});
  measurement->add_result("create_all_seconds", *group_seconds, require_at_most(1));
  measurement->add_result("create_one_seconds", *single_seconds, require_at_most(0.3));
  measurement->add_result("delete_all_seconds", *deletion_seconds);
  measurement->add_result("expired_snapshot_count", status->expired_snapshot_count, require_at_most(0));
  measurement->add_detail("snapshot_gb", status->snapshot_bytes / 1e9);
  return measurement;
}

}  // namespace

Result<Measurement> measure_snapshots(const ScenarioContext& context) {
  BenchmarkSetup setup = context.setup;
  setup.volume_coverage = kSnapshotVolumeCoverage;
  return measure_own_set(context, setup, compare_snapshot_job);
}

Result<Measurement> measure_uncached_rebuild(const ScenarioContext& context) {
  BenchmarkSetup setup = context.setup;
  setup.controller_settings.emplace_back("engine.checksum_cache_size=0");
  Result<Measurement> measurement = measure_own_set(context, setup, [](const ScenarioContext& own) {
    return measure_rebuild(*own.set, {own.setup.make_main_load(own.pattern)}, own.setup.healthy_duration,
                           own.setup.cycle_duration);
  });
  if (measurement.ok() && context.headline_gb_per_second) {
    measurement->add_result("headline_ratio",
                            measurement->get_value(kHeadlineMetricName) / *context.headline_gb_per_second,
                            require_at_least(0.85));
  }
  return measurement;
}

Result<Measurement> measure_small_machine(const ScenarioContext& context) {
  BenchmarkSetup setup = limit_disk_size(context.setup, kGiB);
  setup.set_cpus.resize(std::min(setup.set_cpus.size(), kSmallMachineCpuCount));
  setup.disk_cpus.clear();
  return measure_own_set(context, setup, measure_half_capacity);
}

Result<Measurement> measure_sata_disks(const ScenarioContext& context) {
  BenchmarkSetup setup = limit_disk_size(context.setup, kGiB);
  setup.disk_backend = DiskBackend::kNbd;
  setup.disk_profile = "sata";
  return measure_own_set(context, setup, measure_half_capacity);
}

Result<Measurement> measure_slow_link(const ScenarioContext& context) {
  BenchmarkSetup setup = limit_disk_size(context.setup, 256 * kMiB);
  const std::filesystem::path link_path = get_side_path(context, ".link");
  const absl::Cleanup remove_link_file = [&] { remove_file(link_path).IgnoreError(); };
  setup.disk_backend = DiskBackend::kNbd;
  setup.disk_options.push_back("link-file=" + link_path.string());
  return measure_own_set(context, setup, measure_half_capacity);
}

Result<Measurement> measure_local_disk_hang(const ScenarioContext& context) {
  BenchmarkSetup setup = limit_disk_size(context.setup, kGiB);
  setup.disk_backend = DiskBackend::kFreezableLoop;
  setup.disk_cpus.clear();
  setup.writes_per_second = kLocalRequestsPerSecond * 3 / 4 * context.setup.get_rate_scale();
  return measure_own_set(context, setup, std::bind_front(measure_disk_outage, FaultLoad::kMain));
}

Result<Measurement> measure_tls(const ScenarioContext& context) {
  BenchmarkSetup setup = limit_disk_size(context.setup, kGiB);
  const std::filesystem::path psk_path = get_side_path(context, ".psk");
  const absl::Cleanup remove_psk_file = [&] { remove_file(psk_path).IgnoreError(); };
  // The set listens on loopback and admits anonymous clients too, so the key protects nothing.
  ECVOL_RETURN_IF_ERROR(replace_text_file(psk_path, fmt::format("{}:{:064}\n", kTlsUserName, 1)));
  setup.controller_settings.insert(setup.controller_settings.end(),
                                   {"tls.psk_file=" + psk_path.string(), "access.anonymous=loopback",
                                    fmt::format("identity.{}.volumes=*", kTlsUserName)});
  return measure_own_set(context, setup, std::bind_front(measure_tls_reader, psk_path));
}

}  // namespace ecvol
