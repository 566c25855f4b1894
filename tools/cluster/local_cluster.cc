// Starting, stopping and disturbing the nodes of a LocalCluster.
#include "tools/cluster/local_cluster.h"

#include <absl/strings/ascii.h>
#include <absl/strings/str_cat.h>
#include <fcntl.h>
#include <sys/file.h>

#include <csignal>
#include <set>
#include <thread>

#include "admin/client.h"
#include "io/file_descriptor.h"
#include "process/process.h"
#include "process/text_file.h"
#include "tools/cluster/set_operations.h"
#include "tools/disk_server/control_client.h"

namespace ecvol {
namespace {

namespace fs = std::filesystem;

constexpr Duration kStartTimeout = 60s;
constexpr Duration kStopTimeout = 120s;
constexpr Duration kKillTimeout = 60s;
constexpr Duration kStatusTimeout = 1s;
constexpr Duration kPollInterval = 5ms;

// Returns the first success of `attempt`, or its last error after `timeout`. kAborted ends the attempts at once.
template <typename Attempt>
auto retry_until_ok(Duration timeout, Attempt attempt) {
  const auto deadline = std::chrono::steady_clock::now() + timeout;
  while (true) {
    Status status = attempt();
    if (status.ok() || absl::IsAborted(status) || std::chrono::steady_clock::now() >= deadline) return status;
    std::this_thread::sleep_for(kPollInterval);
  }
}

std::string read_last_line(const fs::path& path) {
  std::string text = read_text_file(path);
  absl::StripTrailingAsciiWhitespace(&text);
  return text.substr(text.rfind('\n') + 1);
}

Status make_not_running_error(const ClusterNode& node) {
  return make_error(ErrorCode::kFailedPrecondition, "{} is not running", node.name);
}

}  // namespace

fs::path LocalCluster::get_node_path(const ClusterNode& node, const char* extension) const {
  return directory_ / (node.name + extension);
}

fs::path LocalCluster::get_program_path(const char* name) const {
  const fs::path& directory = options_.program_directory;
  return (directory.empty() ? fs::read_symlink("/proc/self/exe").parent_path() : directory) / name;
}

std::optional<Process> LocalCluster::find_process(const ClusterNode& node) const {
  return Process::find_process(read_text_file(get_node_path(node, ".pid")));
}

std::vector<ClusterNode> LocalCluster::list_nodes() const {
  std::vector<ClusterNode> nodes = controllers_;
  nodes.insert(nodes.end(), disks_.begin(), disks_.end());
  return nodes;
}

Result<ClusterNode> LocalCluster::find_node(std::string_view name) const {
  if (name == "controller") {
    return controllers_.size() > 1 ? wait_for_active_controller(0s).value_or(controllers_[0]) : controllers_[0];
  }
  for (const ClusterNode& node : list_nodes()) {
    if (node.name == name || node.get_uri() == name || node.name == fmt::format("disk{}", name)) return node;
  }
  return make_error(ErrorCode::kNotFound, "no node is named '{}'; the nodes are disk0 to disk{}, controller0{}{}", name,
                    disks_.size() - 1, controllers_.size() > 1 ? " to " + controllers_.back().name : "",
                    options_.server_count != 0 ? fmt::format(", server0 to server{}", options_.server_count - 1) : "");
}

std::vector<ClusterNode> LocalCluster::list_server_nodes(std::string_view server) const {
  std::vector<ClusterNode> nodes = list_nodes();
  std::erase_if(nodes, [&](const ClusterNode& node) { return server.empty() || node.server != server; });
  return nodes;
}

LoopDisk* LocalCluster::find_loop_disk(const ClusterNode& node) const {
  const auto position = loop_disks_.find(node.name);
  return position == loop_disks_.end() ? nullptr : position->second.get();
}

NodeStatus LocalCluster::get_node_status(const ClusterNode& node) const {
  if (const LoopDisk* const disk = find_loop_disk(node)) {
    if (!disk->is_plugged()) return {};
    return {.state = disk->is_hung() ? NodeState::kPaused : NodeState::kRunning};
  }
  const std::optional<Process> process = find_process(node);
  if (!process) return {};
  return {.state = process->is_paused() ? NodeState::kPaused : NodeState::kRunning,
          .process_id = process->get_id(),
          .is_cut = fs::exists(get_node_path(node, ".cut"))};
}

Result<ClusterNode> LocalCluster::wait_for_active_controller(Duration timeout, uint32_t set_index) const {
  Result<ActiveController> controller;
  ECVOL_RETURN_IF_ERROR(retry_until_ok(timeout, [&] {
    controller = find_active_controller(*this, set_index);
    return controller.status();
  }));
  return controller->node;
}

std::vector<std::string> LocalCluster::build_command_prefix(const char* program_name) const {
  if (options_.disk_backend != DiskBackend::kEmulatedNvme) return {get_program_path(program_name)};
  return {"/usr/bin/env", "LD_PRELOAD=" + get_emulator_path().string(),
          fmt::format("{}={}", kEmulatorCpusVariable, fmt::join(options_.emulator_cpus, ",")),
          get_program_path(program_name)};
}

std::vector<std::string> LocalCluster::build_command(const ClusterNode& node) const {
  std::vector<std::string> command;
  const auto append = [&](const std::vector<std::string>& arguments) {
    command.insert(command.end(), arguments.begin(), arguments.end());
  };
  if (node.kind == NodeKind::kDisk) {
    append({get_program_path("ecvol-disk"), "--file", node.file_path, "--size", std::to_string(options_.disk_size)});
    append({"--listen", node.listen_address, "--control", node.socket_path, "--profile", options_.disk_profile});
    if (options_.has_volatile_cache) append({"--volatile-cache"});
    if (!options_.disk_cpus.empty()) append({"--destage-threads", "0", "--bulk-threads", "0", "--poll", "1ms"});
    if (!node.server.empty()) append({"--server", node.server, "--psk-file", get_key_path()});
    append(options_.disk_arguments);
    return command;
  }
  append(build_command_prefix("ecvold"));
  append({"--listen", node.listen_address, "--socket", node.socket_path});
  append({"--http-listen", node.http_address});
  if (!node.server.empty()) append(list_fleet_arguments(node));
  // The disks, and maybe other sets, share the controller's CPUs in no fixed arrangement.
  if (options_.disk_cpus.empty())
    append({"--set", "resources.pin_threads=false", "--set", "resources.background_poll_duration=0s"});
  append(options_.controller_arguments);
  if (options_.set_count > 1) {
    append(list_member_uris(node.set_index));
    return command;
  }
  // Every disk is a starting point, because the extra disks may have replaced most of the original members.
  for (const ClusterNode& disk : disks_) append({disk.get_uri()});
  return command;
}

Status LocalCluster::launch_node(const ClusterNode& node) const {
  if (LoopDisk* const disk = find_loop_disk(node)) return disk->plug_device();
  const fs::path lock_path = get_node_path(node, ".lock");
  const FileDescriptor lock(open(lock_path.c_str(), O_RDWR | O_CREAT | O_CLOEXEC, 0644));
  if (!lock || TEMP_FAILURE_RETRY(flock(lock.get(), LOCK_EX)) != 0) {
    return make_system_error(ErrorCode::kUnavailable, errno, lock_path.string());
  }
  if (find_process(node)) return {};
  if (fs::exists(get_node_path(node, ".cut"))) ECVOL_RETURN_IF_ERROR(heal_node(node));
  const bool has_disk_cpus = node.kind == NodeKind::kDisk && !options_.disk_cpus.empty();
  const Result<Process> process = Process::spawn_process({.command = build_command(node),
                                                          .log_path = node.log_path,
                                                          .cpus = has_disk_cpus ? options_.disk_cpus : options_.cpus,
                                                          .is_bound_to_parent = options_.is_bound_to_parent});
  if (!process.ok()) return process.status();
  Status status = replace_text_file(get_node_path(node, ".pid"), process->get_identity());
  if (!status.ok()) process->send_signal(SIGKILL).IgnoreError();
  return status;
}

Status LocalCluster::wait_until_ready(const ClusterNode& node) const {
  if (find_loop_disk(node) != nullptr) return {};
  return retry_until_ok(kStartTimeout, [&]() -> Status {
    const NodeState state = get_node_status(node).state;
    if (state == NodeState::kPaused) return {};
    if (state == NodeState::kStopped) {
      return make_error(ErrorCode::kAborted, "{} ended while starting: {}", node.name, read_last_line(node.log_path));
    }
    if (node.kind == NodeKind::kDisk) return send_controller_cuts(node);
    return AdminClient(node.socket_path, kStatusTimeout).get_status_json().status();
  });
}

Status LocalCluster::start_nodes(const std::vector<ClusterNode>& nodes) const {
  for (const ClusterNode& node : nodes) ECVOL_RETURN_IF_ERROR(launch_node(node));
  for (const ClusterNode& node : nodes) ECVOL_RETURN_IF_ERROR(wait_until_ready(node));
  return {};
}

Status LocalCluster::start_node(const ClusterNode& node) const {
  return start_nodes({node});
}

Status LocalCluster::kill_node(const ClusterNode& node) const {
  if (LoopDisk* const disk = find_loop_disk(node)) return disk->unplug_device();
  const std::optional<Process> process = find_process(node);
  if (!process) return {};
  ECVOL_RETURN_IF_ERROR(process->send_signal(SIGKILL));
  if (process->wait_for_exit(kKillTimeout)) return {};
  return make_error(ErrorCode::kDeadlineExceeded, "{} (process {}) did not end", node.name, process->get_id());
}

Status LocalCluster::stop_node(const ClusterNode& node) const {
  if (find_loop_disk(node) != nullptr) return kill_node(node);
  const std::optional<Process> process = find_process(node);
  if (!process) return {};
  // A SIGCONT during the exit would discard the SIGSTOP with which LeakSanitizer attaches, and the exit would hang.
  ECVOL_RETURN_IF_ERROR(process->send_signal(SIGCONT));
  ECVOL_RETURN_IF_ERROR(process->send_signal(SIGTERM));
  if (process->wait_for_exit(kStopTimeout)) return {};
  ECVOL_RETURN_IF_ERROR(kill_node(node));
  return make_error(ErrorCode::kDeadlineExceeded, "{} was killed {} s after SIGTERM", node.name,
                    to_seconds(kStopTimeout));
}

Status LocalCluster::restart_node(const ClusterNode& node) const {
  ECVOL_RETURN_IF_ERROR(kill_node(node));
  return start_node(node);
}

Status LocalCluster::set_paused(const ClusterNode& node, bool is_paused) const {
  if (LoopDisk* const disk = find_loop_disk(node)) return disk->set_hung(is_paused);
  const std::optional<Process> process = find_process(node);
  if (!process) return make_not_running_error(node);
  ECVOL_RETURN_IF_ERROR(process->send_signal(is_paused ? SIGSTOP : SIGCONT));
  return retry_until_ok(kKillTimeout, [&]() -> Status {
    if (process->is_paused() == is_paused || process->wait_for_exit(0s)) return {};
    return make_error(ErrorCode::kDeadlineExceeded, "{} did not react to the signal", node.name);
  });
}

Status LocalCluster::pause_node(const ClusterNode& node) const {
  return set_paused(node, true);
}

Status LocalCluster::resume_node(const ClusterNode& node) const {
  ECVOL_RETURN_IF_ERROR(set_paused(node, false));
  return node.kind == NodeKind::kDisk && find_loop_disk(node) == nullptr ? send_controller_cuts(node) : Status();
}

// A controller is cut off at the disks, which learn its process id now, or when they start or resume.
Status LocalCluster::send_controller_cuts(const ClusterNode& disk) const {
  std::vector<int> process_ids;
  for (const ClusterNode& controller : controllers_) {
    if (const NodeStatus status = get_node_status(controller); status.is_cut) process_ids.push_back(status.process_id);
  }
  return DiskControlClient(disk.socket_path).set_cut_processes(process_ids);
}

Status LocalCluster::set_cut(const ClusterNode& node, bool is_cut) const {
  if (node.kind == NodeKind::kDisk && find_process(node)) {
    ECVOL_RETURN_IF_ERROR(send_disk_command(node, is_cut ? "cut" : "heal").status());
  }
  const fs::path marker_path = get_node_path(node, ".cut");
  ECVOL_RETURN_IF_ERROR(is_cut ? replace_text_file(marker_path, "") : remove_file(marker_path));
  if (node.kind == NodeKind::kDisk) return {};
  for (const ClusterNode& disk : disks_) {
    if (get_node_status(disk).state == NodeState::kRunning) ECVOL_RETURN_IF_ERROR(send_controller_cuts(disk));
  }
  return {};
}

Status LocalCluster::cut_node(const ClusterNode& node) const {
  return find_process(node) ? set_cut(node, true) : make_not_running_error(node);
}

Status LocalCluster::heal_node(const ClusterNode& node) const {
  return set_cut(node, false);
}

Status LocalCluster::throttle_disk(const ClusterNode& disk, uint64_t bytes_per_second) const {
  if (options_.disk_backend != DiskBackend::kEmulatedNvme)
    return send_disk_command(disk, fmt::format("throttle {}", bytes_per_second)).status();
  loop_disks_.at(disk.name)->get_emulated_state()->throttle.set_rate(bytes_per_second);
  return {};
}

Status LocalCluster::erase_disk(const ClusterNode& disk) const {
  if (disk.kind != NodeKind::kDisk) return make_error(ErrorCode::kInvalidArgument, "{} is not a disk", disk.name);
  ECVOL_RETURN_IF_ERROR(kill_node(disk));
  LoopDisk* const loop_disk = find_loop_disk(disk);
  return loop_disk != nullptr ? loop_disk->erase_content() : remove_file(disk.file_path);
}

Status LocalCluster::erase_node(const ClusterNode& node) const {
  if (node.kind == NodeKind::kDisk) return erase_disk(node);
  ECVOL_RETURN_IF_ERROR(kill_node(node));
  return remove_file(get_node_path(node, ".members.json"));
}

Result<std::string> LocalCluster::send_disk_command(const ClusterNode& disk, std::string_view command) const {
  if (disk.kind != NodeKind::kDisk) return make_error(ErrorCode::kInvalidArgument, "{} is not a disk", disk.name);
  if (const NodeState state = get_node_status(disk).state; state != NodeState::kRunning) {
    return make_error(ErrorCode::kFailedPrecondition, "{} is {}", disk.name,
                      state == NodeState::kPaused ? "paused" : "not running");
  }
  return DiskControlClient(disk.socket_path).send_command(command);
}

Status LocalCluster::start_cluster() const {
  ECVOL_RETURN_IF_ERROR(start_nodes(disks_));
  // The standbys start last, so that rank 0 takes a stopped set over.
  const size_t controller_count = controllers_.size() / options_.set_count;
  for (uint32_t index = 0; index < options_.set_count; ++index)
    ECVOL_RETURN_IF_ERROR(start_node(controllers_[index * controller_count]));
  for (uint32_t index = 0; index < options_.set_count; ++index)
    ECVOL_RETURN_IF_ERROR(wait_for_active_controller(kStartTimeout, index).status());
  return start_nodes(controllers_);
}

Status LocalCluster::stop_controllers() const {
  // A standby stops first; otherwise it would take the set over from the controller that is stopping.
  std::set<std::string> active_names;
  for (uint32_t index = 0; index < options_.set_count; ++index)
    active_names.insert(wait_for_active_controller(0s, index).value_or(controllers_[0]).name);
  Status status;
  for (const bool is_active : {false, true}) {
    for (const ClusterNode& node : controllers_) {
      if (active_names.contains(node.name) == is_active) status.Update(stop_node(node));
    }
  }
  return status;
}

Status LocalCluster::stop_cluster() const {
  Status status = stop_controllers();
  for (const ClusterNode& disk : disks_) status.Update(stop_node(disk));
  return status;
}

Result<std::string> LocalCluster::run_cli(const std::vector<std::string>& arguments) const {
  std::vector<std::string> command = build_command_prefix("ecvol");
  if (options_.server_count != 0)
    command.insert(command.begin(), {"/usr/bin/env", "ECVOL_DISK_PSK_FILE=" + get_key_path().string()});
  command.insert(command.end(), arguments.begin(), arguments.end());
  return run_command(command);
}

}  // namespace ecvol
