#include "tools/campaign/campaign.h"

#include <absl/cleanup/cleanup.h>

#include <algorithm>
#include <fstream>

#include "tools/campaign/client_mode.h"
#include "tools/campaign/fault_injector.h"
#include "tools/campaign/hung_drive.h"
#include "tools/campaign/long_rebuild.h"
#include "tools/campaign/recovery.h"
#include "tools/campaign/scratch_volumes.h"
#include "tools/checker/history_checker.h"

namespace ecvol::campaign {
namespace {

namespace fs = std::filesystem;

constexpr uint64_t kVolumeCapacityPercent = 75;

bool is_long_rebuild(const CampaignOptions& options) {
  return options.rebuild_duration > Duration::zero();
}

// A rebuild of the random campaign takes a few seconds, so that other faults overlap it. The long rebuild covers about
// half of the disk in its time, which is less than the volumes allocate.
uint64_t get_rebuild_rate_cap(const CampaignOptions& options) {
  const double seconds = is_long_rebuild(options) ? 2.2 * to_seconds(options.rebuild_duration) : 3;
  return static_cast<uint64_t>(options.disk_size / seconds);
}

ClusterOptions get_cluster_options(const CampaignOptions& options) {
  ClusterOptions cluster{.data_count = options.data_count,
                         .parity_count = options.parity_count,
                         .extra_disk_count = 2 * options.parity_count + 3,
                         .has_standby = true,
                         .disk_size = options.disk_size,
                         .disk_backend = options.has_loop_devices ? DiskBackend::kFreezableLoop : DiskBackend::kNbd,
                         .has_volatile_cache = true,
                         .controller_arguments = options.controller_arguments,
                         .is_bound_to_parent = true,
                         .program_directory = options.program_directory};
  // A floor at the cap keeps the rebuild's duration independent of the load.
  const uint64_t cap = get_rebuild_rate_cap(options);
  cluster.controller_arguments.push_back(fmt::format("--set=pacer.max_bytes_per_second={}", cap));
  cluster.controller_arguments.push_back(fmt::format("--set=pacer.min_bytes_per_second={}", cap));
  if (options.spare_timeout > Duration::zero()) {
    ++cluster.extra_disk_count;
    cluster.controller_arguments.push_back(fmt::format("--set=engine.spare_timeout={}us", options.spare_timeout / 1us));
  }
  if (options.has_servers) {
    cluster.controller_arguments.emplace_back("--set=pod.drives=");  // The campaign assigns the extra disks itself.
    cluster.server_count = cluster.data_count + cluster.parity_count + cluster.extra_disk_count;
    // The campaign's commands need the controller that it has just found, so it chooses the times of the hand-overs.
    cluster.controller_arguments.emplace_back("--set=failback_delay=0");
  }
  if (options.has_agent)
    std::ranges::copy(get_agent_controller_arguments(options.directory),
                      std::back_inserter(cluster.controller_arguments));
  return cluster;
}

// Returns their export names.
Result<std::vector<std::string>> create_volumes(const Testbed& testbed, const CampaignOptions& options) {
  const uint32_t volume_count = options.volume_count;
  const Result<ActiveController> controller = testbed.wait_for_active_controller(30s);
  if (!controller.ok()) return controller.status();
  const uint64_t size = controller->status.free_bytes / 100 * kVolumeCapacityPercent / volume_count / kMiB * kMiB;
  std::vector<std::string> names;
  for (uint32_t index = 0; index < volume_count; ++index) {
    const std::string name = fmt::format("volume{}", index);
    const ClientMode mode = get_client_mode(options, index);
    ECVOL_RETURN_IF_ERROR(create_volume(controller->client, name, size, mode));
    names.push_back(mode.get_export_name(name));
  }
  return names;
}

Status run_random_faults(Testbed& testbed, history::Recorder& recorder, HostAgent* agent,
                         const history::ClientOptions& client_options, const CampaignOptions& options) {
  ScratchVolumes scratch_volumes(testbed, options, client_options);
  FaultInjector injector(testbed, recorder, agent, options);
  while (count_faults(testbed.get_fault_counts()) < options.fault_count) {
    ECVOL_RETURN_IF_ERROR(injector.run_episode());
    ECVOL_RETURN_IF_ERROR(testbed.get_writer().flush_file());
  }
  return scratch_volumes.stop_and_check();
}

Status verify_set(Testbed& testbed, history::Recorder& recorder, uint64_t seed) {
  testbed.log_message("read-back");
  recorder.read_back_volumes();
  ECVOL_RETURN_IF_ERROR(wait_for_healthy_set(testbed).status());
  ECVOL_RETURN_IF_ERROR(check_parity(testbed));
  std::vector<Member> removed_members = testbed.get_members();
  Random(seed).shuffle_elements(removed_members);
  removed_members.resize(testbed.get_parity_count());
  for (const Member& member : removed_members) {
    const ClusterNode& disk = testbed.get_disk(member.disk_indexes.back());
    testbed.log_message("remove " + disk.name);
    ECVOL_RETURN_IF_ERROR(testbed.set_node_fault(disk, NodeFault::kKilled));
  }
  ECVOL_RETURN_IF_ERROR(start_controllers(testbed));
  testbed.log_message("read-back without p disks");
  recorder.read_back_volumes();
  return testbed.stop_controllers();
}

Status run_load_and_faults(Testbed& testbed, HostAgent* agent, const CampaignOptions& options, Json& measurements) {
  const Result<std::vector<std::string>> volume_names = create_volumes(testbed, options);
  if (!volume_names.ok()) return volume_names.status();
  history::ClientOptions client_options{.max_span = UINT64_MAX, .seed = options.seed, .workload = options.workload};
  std::vector<std::string> admin_endpoints;
  for (const ClusterNode& node : testbed.get_cluster().get_controllers()) {
    client_options.addresses.push_back(history::parse_server_address(node.listen_address).value());
    admin_endpoints.push_back(node.socket_path);
  }
  if (agent != nullptr) {
    ECVOL_RETURN_IF_ERROR(agent->start_listener());
    client_options.addresses = {{.host = fs::absolute(agent->get_socket_path())}};
  }
  history::Recorder recorder(testbed.get_writer(), client_options, *volume_names, admin_endpoints);
  // After a failure, requests to a paused or hung process would delay the recorder's end.
  absl::Cleanup kill_nodes = [&] {
    testbed.kill_all_nodes().IgnoreError();
    if (agent != nullptr) agent->kill_processes();
  };
  ECVOL_RETURN_IF_ERROR(recorder.open_volumes(history::InitialContent::kAssumeZeros));
  // In the random campaign one volume starts unallocated.
  ECVOL_RETURN_IF_ERROR(recorder.fill_volumes(options.volume_count - (is_long_rebuild(options) ? 0 : 1)));
  recorder.start_workload();
  if (is_long_rebuild(options)) {
    ECVOL_RETURN_IF_ERROR(run_long_rebuild(testbed, options, measurements));
  } else if (options.hang_duration > Duration::zero()) {
    ECVOL_RETURN_IF_ERROR(run_hung_drive(testbed, options, measurements));
  } else {
    ECVOL_RETURN_IF_ERROR(run_random_faults(testbed, recorder, agent, client_options, options));
  }
  recorder.stop_workload();
  return verify_set(testbed, recorder, options.seed);
}

Status check_logs(const Testbed& testbed, const HostAgent& agent) {
  std::vector<const char*> markers = {"Sanitizer", "runtime error:", "check failed:", "terminate called"};
  // A read or a scrub repairs a wrong block before `ecvol check` can find it.
  if (!testbed.has_injected_corruption) markers.insert(markers.end(), {" checksum_error: ", " parity_mismatch: "});
  std::vector<fs::path> paths = {agent.get_log_path()};
  for (const ClusterNode& node : testbed.list_nodes()) paths.push_back(node.log_path);
  for (const fs::path& path : paths) {
    std::ifstream log(path);
    for (std::string line; std::getline(log, line);) {
      if (std::ranges::any_of(markers, [&](const char* marker) { return line.find(marker) != std::string::npos; })) {
        return make_error(ErrorCode::kInternal, "{}: {}", path.string(), line);
      }
    }
  }
  return Status{};
}

// The directory was empty at the start, so everything in it belongs to the campaign.
Status remove_files(const fs::path& directory) {
  std::error_code error;
  fs::remove_all(directory, error);
  return error ? make_error(ErrorCode::kUnavailable, "cannot remove {}: {}", directory.string(), error.message())
               : Status{};
}

}  // namespace

uint64_t count_faults(const std::map<std::string, uint64_t>& fault_counts) {
  uint64_t total_count = 0;
  for (const auto& [name, count] : fault_counts) total_count += count;
  return total_count;
}

Result<CampaignReport> run_campaign(const CampaignOptions& options) {
  ECVOL_RETURN_IF_ERROR(history::validate_workload(options.workload));
  const auto write_key = [&](const LocalCluster&) { return write_agent_key(options.directory); };
  Result<LocalCluster> cluster =
      LocalCluster::create_cluster(options.directory, get_cluster_options(options),
                                   options.has_agent ? LocalCluster::FormatHandler(write_key) : nullptr);
  if (!cluster.ok()) return cluster.status();
  const fs::path history_path = options.directory / "history";
  const auto writer = history::HistoryWriter::create_file(history_path);
  if (!writer.ok()) return writer.status();
  const Result<Superblock> superblock = read_superblock(*cluster);
  if (!superblock.ok()) return superblock.status();
  Testbed testbed(*std::move(cluster), *superblock, **writer);
  // The nodes' logs use the wall clock.
  testbed.log_message(fmt::format("seed {}, at {}", options.seed,
                                  absl::FormatTime("%H:%M:%E3S UTC", absl::Now(), absl::UTCTimeZone())));

  CampaignReport report;
  HostAgent agent(testbed.get_cluster());
  report.failure = run_load_and_faults(testbed, options.has_agent ? &agent : nullptr, options, report.measurements);
  report.failure.Update(check_logs(testbed, agent));
  report.fault_counts = testbed.get_fault_counts();
  ECVOL_RETURN_IF_ERROR((*writer)->flush_file());
  Result<history::HistoryReport> history_report =
      history::check_history_file(history_path, {.limits = {.has_agent = options.has_agent}});
  if (!history_report.ok()) return report.failure.ok() ? history_report.status() : report.failure;
  report.history = *std::move(history_report);
  if (report.is_clean() && !options.should_keep_files) ECVOL_RETURN_IF_ERROR(remove_files(options.directory));
  return report;
}

}  // namespace ecvol::campaign
