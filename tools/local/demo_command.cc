#include "tools/local/demo_command.h"

#include <sys/sysinfo.h>

#include "base/units.h"
#include "cli/application.h"
#include "io/event_loop.h"
#include "io/socket.h"
#include "tools/cluster/set_operations.h"
#include "tools/workload/load_generator.h"

namespace ecvol {
namespace {

namespace fs = std::filesystem;
using Clock = std::chrono::steady_clock;

constexpr uint32_t kDataCount = 10;
constexpr uint32_t kParityCount = 2;
constexpr uint32_t kDiskCount = kDataCount + kParityCount + 1;
constexpr uint32_t kReplacedIndex = 3;
constexpr uint32_t kRemovedIndexes[kParityCount] = {0, 7};
constexpr uint64_t kMinDiskSize = 256 * kMiB;
constexpr uint64_t kMaxVolumeCount = 300;
// The rebuild is capped at one disk size in this time, so that the controller is killed in the middle of it on any
// machine.
constexpr uint64_t kCappedRebuildSeconds = 12;
constexpr Duration kDefaultStepTimeout = 300s;

struct DemoOptions {
  std::string parent_directory;
  uint64_t disk_size = 0;  // Zero selects a value for the machine, as it does in the next field.
  uint32_t requests_per_second = 0;
};

struct DemoPlan {
  fs::path parent_directory;
  uint64_t disk_size = 0;
  uint64_t volume_count = 0;
  uint32_t thread_count = 0;
  uint32_t requests_per_second = 0;
};

uint64_t get_available_space(const fs::path& directory) {
  std::error_code error;
  const fs::space_info space = fs::space(directory, error);
  return error ? 0 : space.available;
}

Result<DemoPlan> plan_demo(const DemoOptions& options) {
  const uint32_t cpu_count = get_allowed_cpus().size();
  struct sysinfo machine{};
  sysinfo(&machine);
  const uint64_t memory_budget = uint64_t{machine.totalram} * machine.mem_unit / 3;
  const uint64_t preferred_size = std::min({cpu_count * 32 * kMiB, memory_budget / kDiskCount / kMiB * kMiB, kGiB});
  DemoPlan plan{.parent_directory = options.parent_directory,
                .disk_size = options.disk_size != 0 ? options.disk_size : std::max(preferred_size, kMinDiskSize),
                .volume_count = std::min<uint64_t>(cpu_count * 10, kMaxVolumeCount),
                .thread_count = std::clamp(cpu_count / 8, 1U, 4U),
                .requests_per_second = options.requests_per_second != 0 ? options.requests_per_second
                                                                        : std::min(cpu_count * 2'500, 200'000U)};
  if (plan.parent_directory.empty()) {
    const bool fits_in_memory = plan.disk_size <= std::min(memory_budget, get_available_space("/dev/shm")) / kDiskCount;
    plan.parent_directory = fits_in_memory ? "/dev/shm" : "/var/tmp";
  }
  const uint64_t available_space = get_available_space(plan.parent_directory);
  if (plan.disk_size <= available_space / kDiskCount) return plan;
  return make_error(ErrorCode::kResourceExhausted, "'{}' has {} free, too little for {} disks of {}; use --directory",
                    plan.parent_directory.string(), format_size(available_space), kDiskCount,
                    format_size(plan.disk_size));
}

std::string format_operations(const char* name, const OperationStatistics& statistics, Duration interval) {
  return fmt::format("{:6.0f} {}/s, p99 {:7.2f} ms", statistics.get_count() / to_seconds(interval), name,
                     to_seconds(statistics.get_quantile(0.99)) * 1e3);
}

class Demo {
 public:
  Demo(const CommandContext& context, DemoPlan plan, fs::path directory)
      : context_(context), plan_(std::move(plan)), directory_(std::move(directory)) {}

  Status run_steps() {
    const std::pair<std::string, Status (Demo::*)()> steps[] = {
        {fmt::format("Start a {}+{} set of {} disks in {}", kDataCount, kParityCount, format_size(plan_.disk_size),
                     directory_.string()),
         &Demo::start_set},
        {"Create volumes and fill them with random data", &Demo::fill_volumes},
        {fmt::format("Offer {} random 4 KiB requests/s and check every read", plan_.requests_per_second),
         &Demo::start_load},
        {fmt::format("Kill disk {}", kReplacedIndex), &Demo::kill_member},
        {fmt::format("Replace it, with the rebuild capped at {}/s", format_size(get_rebuild_cap())),
         &Demo::replace_member},
        {"Kill the controller mid-rebuild and start it again", &Demo::restart_controller},
        {"Lift the cap and finish the rebuild", &Demo::finish_rebuild},
        {"Stop the controller cleanly and compare all parity with its data", &Demo::check_parity},
        {fmt::format("Kill disks {} and {} and read every block back", kRemovedIndexes[0], kRemovedIndexes[1]),
         &Demo::verify_degraded_set}};
    for (size_t index = 0; index < std::size(steps); ++index) {
      print_progress(fmt::format("[{}/{}] {}", index + 1, std::size(steps), steps[index].first));
      ECVOL_RETURN_IF_ERROR((this->*steps[index].second)());
    }
    return report_verdict();
  }

 private:
  // Under --json, standard output is reserved for the result.
  void print_progress(const std::string& line) const {
    (context_.is_json ? std::cerr : std::cout) << line << '\n' << std::flush;
  }
  void print_detail(const std::string& line) const { print_progress("      " + line); }
  const ClusterNode& get_controller() const { return cluster_->get_controllers()[0]; }
  AdminClient make_client() const { return AdminClient(get_controller().socket_path); }
  Duration get_step_timeout() const { return context_.timeout.value_or(kDefaultStepTimeout); }
  uint64_t get_rebuild_cap() const { return plan_.disk_size / kCappedRebuildSeconds; }
  const std::optional<RebuildStatus>& get_rebuild() const { return set_.members.at(kReplacedIndex).rebuild; }

  Status refresh_status() {
    Result<SetStatus> set = make_client().get_status();
    if (set.ok()) set_ = *set;
    return set.status();
  }

  void print_sample() {
    const Duration interval = Clock::now() - std::exchange(sample_time_, Clock::now());
    const RequestStatistics statistics = generator_->take_interval_statistics();
    std::string state = get_name(set_.state);
    if (const std::optional<RebuildStatus>& rebuild = get_rebuild()) {
      state += fmt::format(" {:3}%", rebuild->cursor_bytes * 100 / rebuild->total_bytes);
    }
    print_detail(fmt::format("{:<15} | {} | {}", state, format_operations("writes", statistics.writes, interval),
                             format_operations("reads", statistics.reads, interval)));
  }

  // Prints the load's figures every second until `is_done` holds for a new status.
  Status watch_until(const std::function<bool()>& is_done) {
    const auto handle_status = [&](const SetStatus& status) {
      set_ = status;
      if (Clock::now() - sample_time_ >= 1s) print_sample();
      return is_done();
    };
    return wait_for_status(*cluster_, get_controller(), {"the end of the step", handle_status, get_step_timeout()})
        .status();
  }

  Status watch_for(Duration duration) {
    const TimePoint end_time = Clock::now() + duration;
    return watch_until([&] { return Clock::now() >= end_time; });
  }

  Status start_set() {
    // On the command line, because the cap has to survive the controller's restart.
    const std::string cap_argument = fmt::format("--set=pacer.max_bytes_per_second={}", get_rebuild_cap());
    const std::string floor_argument = fmt::format("--set=pacer.min_bytes_per_second={}", get_rebuild_cap());
    const ClusterOptions options{.data_count = kDataCount,
                                 .parity_count = kParityCount,
                                 .extra_disk_count = 1,
                                 .disk_size = plan_.disk_size,
                                 .disk_profile = "nvme",
                                 .controller_arguments = {cap_argument, floor_argument},
                                 .is_bound_to_parent = true};
    Result<LocalCluster> cluster = LocalCluster::create_cluster(directory_, options);
    if (!cluster.ok()) return cluster.status();
    cluster_ = *std::move(cluster);
    // No disk restarts, so the files need no names, and their space is released however the demo ends.
    for (const ClusterNode& disk : cluster_->get_disks()) unlink(disk.file_path.c_str());
    return refresh_status();
  }

  Status fill_volumes() {
    const uint64_t extent_count = set_.free_bytes / set_.extent_bytes;
    const uint64_t volume_count = std::clamp<uint64_t>(extent_count, 1, plan_.volume_count);
    LoadOptions options{.address = get_controller().listen_address, .thread_count = plan_.thread_count};
    for (uint64_t index = 0; index < volume_count; ++index) {
      options.volume_names.push_back(fmt::format("volume{}", index));
    }
    ECVOL_RETURN_IF_ERROR(create_volumes(make_client(), options.volume_names, extent_count, set_.extent_bytes));
    Result<std::unique_ptr<LoadGenerator>> generator = LoadGenerator::connect(options);
    if (!generator.ok()) return generator.status();
    generator_ = *std::move(generator);
    const TimePoint start_time = Clock::now();
    ECVOL_RETURN_IF_ERROR(generator_->prefill_volumes());
    print_detail(fmt::format("{} written to {} volumes in {:.1f} s", format_size(set_.free_bytes), volume_count,
                             to_seconds(Clock::now() - start_time)));
    return {};
  }

  Status start_load() {
    generator_->take_interval_statistics();
    sample_time_ = Clock::now();
    ECVOL_RETURN_IF_ERROR(generator_->start_load(
        {{.requests_per_second = static_cast<double>(plan_.requests_per_second), .pattern = AccessPattern::kSkewed}}));
    return watch_for(3s);
  }

  Status kill_member() {
    ECVOL_RETURN_IF_ERROR(cluster_->kill_node(cluster_->get_disks()[kReplacedIndex]));
    ECVOL_RETURN_IF_ERROR(watch_until([&] { return set_.state == SetState::kDegraded; }));
    return watch_for(2s);
  }

  Status replace_member() {
    ECVOL_RETURN_IF_ERROR(make_client().replace_disk(kReplacedIndex, cluster_->get_disks().back().get_uri()));
    return watch_until(
        [&] { return !get_rebuild() || get_rebuild()->checkpoint_bytes >= get_rebuild()->total_bytes / 3; });
  }

  Status restart_controller() {
    if (!get_rebuild()) return make_error(ErrorCode::kInternal, "the rebuild ended before the controller was killed");
    const RebuildStatus before = *get_rebuild();
    const TimePoint kill_time = Clock::now();
    ECVOL_RETURN_IF_ERROR(cluster_->restart_node(get_controller()));
    print_detail(fmt::format("killed with the checkpoint at {} of {}", format_size(before.checkpoint_bytes),
                             format_size(before.total_bytes)));
    ECVOL_RETURN_IF_ERROR(cluster_->wait_for_active_controller(get_step_timeout()).status());
    ECVOL_RETURN_IF_ERROR(refresh_status());
    const RebuildStatus after = get_rebuild().value_or(RebuildStatus{});
    if (std::min(after.cursor_bytes, after.checkpoint_bytes) < before.checkpoint_bytes) {
      return make_error(ErrorCode::kDataLoss,
                        "the rebuild did not resume: cursor_bytes={} checkpoint_bytes={} after {}", after.cursor_bytes,
                        after.checkpoint_bytes, before.checkpoint_bytes);
    }
    print_detail(fmt::format("recovered after {:.2f} s; the rebuild resumed from {}",
                             to_seconds(Clock::now() - kill_time), format_size(after.checkpoint_bytes)));
    report_["checkpoint_bytes_at_kill"] = before.checkpoint_bytes;
    report_["checkpoint_bytes_after_restart"] = after.checkpoint_bytes;
    report_["rebuild_total_bytes"] = before.total_bytes;
    return watch_for(2s);
  }

  Status finish_rebuild() {
    ECVOL_RETURN_IF_ERROR(make_client().send_request("rebuild/set", Json(PacerOptions{})).status());
    ECVOL_RETURN_IF_ERROR(watch_until([&] { return set_.state == SetState::kHealthy; }));
    ECVOL_RETURN_IF_ERROR(watch_for(2s));
    generator_->stop_load();
    return {};
  }

  // The restart also empties the controller's cache, so the next step reads from the disks.
  Status check_parity() {
    ECVOL_RETURN_IF_ERROR(cluster_->stop_controllers());
    ECVOL_RETURN_IF_ERROR(ecvol::check_parity(*cluster_, set_));
    print_detail("every stripe is consistent");
    ECVOL_RETURN_IF_ERROR(cluster_->start_node(get_controller()));
    return cluster_->wait_for_active_controller(get_step_timeout()).status();
  }

  Status verify_degraded_set() {
    for (const uint32_t index : kRemovedIndexes) {
      ECVOL_RETURN_IF_ERROR(cluster_->kill_node(cluster_->get_disks()[index]));
    }
    return generator_->read_back_volumes();
  }

  Status report_verdict() {
    const LoadTotals totals = generator_->get_totals();
    if (totals.wrong_block_count != 0 || totals.failed_request_count != 0) {
      for (const std::string& problem : totals.first_problems) print_detail(problem);
      return make_error(ErrorCode::kDataLoss, "wrong_block_count={} failed_request_count={}", totals.wrong_block_count,
                        totals.failed_request_count);
    }
    report_["checked_block_count"] = totals.checked_block_count;
    report_["wrong_block_count"] = totals.wrong_block_count;
    context_.print_result(
        report_, fmt::format("PASS: {} blocks checked, none wrong, and no request failed", totals.checked_block_count));
    return {};
  }

  const CommandContext& context_;
  const DemoPlan plan_;
  const fs::path directory_;
  std::optional<LocalCluster> cluster_;
  std::unique_ptr<LoadGenerator> generator_;
  SetStatus set_;
  TimePoint sample_time_;
  Json report_;
};

Status run_demo(const CommandContext& context, const DemoOptions& options) {
  // Reports a disabled io_uring before any node is started.
  ECVOL_RETURN_IF_ERROR(EventLoop::create().status());
  raise_descriptor_limit();
  const Result<DemoPlan> plan = plan_demo(options);
  if (!plan.ok()) return plan.status();
  std::string directory = plan->parent_directory / "ecvol-demo-XXXXXX";
  if (mkdtemp(directory.data()) == nullptr) return make_system_error(ErrorCode::kUnavailable, errno, directory);

  const Status status = Demo(context, *plan, directory).run_steps();
  if (!status.ok()) {
    return make_error(status.code(), "FAIL: {}{}", get_message(status),
                      fs::exists(directory) ? "; the logs are in " + directory : "");
  }
  const Result<LocalCluster> cluster = LocalCluster::open_cluster(directory);
  return cluster.ok() ? cluster->destroy_cluster() : cluster.status();
}

}  // namespace

void add_demo_commands(CLI::App& app, CommandContext& context) {
  const auto options = std::make_shared<DemoOptions>();
  const CommandDescription description = {"demo", kDemoSummary, "ecvol demo"};
  CLI::App& command =
      add_command(app, context, description, [&context, options] { return run_demo(context, *options); });
  command
      .add_option("--directory", options->parent_directory,
                  "Where to create the set (default: /dev/shm if it fits in memory, else /var/tmp)")
      ->check(CLI::ExistingDirectory);
  add_size_option(
      command, "--disk-size", [options](uint64_t size) { options->disk_size = size; },
      "Size of each of the 13 disks (default: 256MiB to 1GiB, by CPU count and memory)");
  command.add_option("--rate", options->requests_per_second, "Requests per second (default: 2500 per CPU)")
      ->check(CLI::Range(1, 10'000'000));
}

}  // namespace ecvol
