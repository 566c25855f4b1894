// A whole set on this machine, one process per node.
//
// All state is in the cluster's directory, so any process can open it. Every method is thread-safe and blocks; do not
// call one on an event loop that is being timed.
#pragma once

#include <filesystem>
#include <functional>
#include <map>
#include <optional>
#include <string>
#include <string_view>
#include <vector>

#include "base/buffer.h"
#include "base/executor.h"
#include "base/status.h"
#include "fleet/fleet.h"
#include "process/process.h"
#include "tools/cluster/loop_disk.h"

namespace ecvol {

// Loop devices need root, and exist only in the process that creates the cluster. Their sector size alternates between
// 512 bytes and 4 KiB.
enum class DiskBackend : uint8_t {
  kNbd,
  kFreezableLoop,  // Killing a disk unplugs it, and pausing it makes it hang.
  kEmulatedNvme,   // The same, and the controllers access the preallocated files through tools/nvme_emulator.
};

struct ClusterOptions {
  uint32_t data_count = 10;
  uint32_t parity_count = 2;
  uint32_t extra_disk_count = 2;  // Blank disks for replacement. They run, but are not members.
  bool has_standby = false;
  // Unless zero, the disks and p + 1 controllers are distributed over this many servers, and the disks need a key.
  uint32_t server_count = 0;
  uint32_t set_count = 1;  // More need servers. The sets share the extra disks.
  uint64_t disk_size = kGiB;
  DiskBackend disk_backend = DiskBackend::kNbd;
  std::string disk_profile = "none";
  bool has_volatile_cache = false;
  std::string listen_address;                     // HOST:PORT of controller0's NBD server. Empty selects a free port.
  std::vector<std::string> disk_arguments;        // Added to each ecvol-disk command line.
  std::vector<std::string> format_arguments;      // Added to the `ecvol format` command line.
  std::vector<std::string> controller_arguments;  // Added to each ecvold command line.
  std::vector<int> cpus;                          // Affinity of every node. Empty inherits the caller's.
  // If set, the disks run on these CPUs instead, each with one polling thread.
  std::vector<int> disk_cpus;
  std::vector<int> emulator_cpus;           // For kEmulatedNvme: one for each emulator thread.
  uint64_t emulator_store_size = 0;         // For kEmulatedNvme: the size of each compact store, or zero for none.
  bool is_bound_to_parent = false;          // A node is killed when the process that started it ends.
  std::filesystem::path program_directory;  // Empty selects the directory of the running executable.

  bool operator==(const ClusterOptions&) const = default;
};

enum class NodeKind : uint8_t { kDisk, kController };
enum class NodeState : uint8_t { kStopped, kRunning, kPaused };

struct ClusterNode {
  std::string name;        // "disk0", "disk1", ... (extra disks continue the numbering), "controller0", "controller1".
  std::string server{};    // "server0", "server1", ..., or empty in a cluster without servers.
  uint32_t set_index = 0;  // Of a controller.
  NodeKind kind = NodeKind::kDisk;
  std::string listen_address;         // HOST:PORT of the node's NBD server. It does not change across restarts.
  std::string http_address;           // HOST:PORT of a controller's health and metrics endpoint.
  std::filesystem::path socket_path;  // A controller's admin socket, or a disk's control socket.
  std::filesystem::path file_path;    // A disk's backing file.
  std::filesystem::path log_path;
  std::filesystem::path device_path;  // The link to a loop device.

  // A disk's DISK argument, or the prefix of a controller's export URIs.
  std::string get_uri() const { return device_path.empty() ? "nbd://" + listen_address : device_path.string(); }
};

struct NodeStatus {
  NodeState state = NodeState::kStopped;
  int process_id = 0;  // Zero while stopped.
  bool is_cut = false;
};

// A handle: destroying it leaves the nodes running.
class LocalCluster {
 public:
  // Runs between the format and the first start of a controller. It may leave disks stopped.
  using FormatHandler = std::function<Status(const LocalCluster&)>;

  // Starts the disks, formats the set, starts the controllers and waits until controller0 serves. `directory` must be
  // missing or empty. After an error no node is running.
  static Result<LocalCluster> create_cluster(const std::filesystem::path& directory, ClusterOptions options,
                                             const FormatHandler& format_handler = nullptr);
  // Fails with kNotFound if `directory` holds no cluster.
  static Result<LocalCluster> open_cluster(const std::filesystem::path& directory);

  const std::filesystem::path& get_directory() const { return directory_; }
  const ClusterOptions& get_options() const { return options_; }
  std::filesystem::path get_program_path(const char* name) const;
  // The original members of each set in index order, then the extra disks.
  const std::vector<ClusterNode>& get_disks() const { return disks_; }
  const std::vector<ClusterNode>& get_controllers() const { return controllers_; }
  // The controllers, then the disks.
  std::vector<ClusterNode> list_nodes() const;
  // Accepts a node's name, a disk's number or URI, or "controller" for the active (or else the first) controller.
  Result<ClusterNode> find_node(std::string_view name) const;
  // The controllers, then the disks of a server. Empty if no server has that name.
  std::vector<ClusterNode> list_server_nodes(std::string_view server) const;
  // The key of the disks of a cluster with servers.
  std::filesystem::path get_key_path() const { return directory_ / "disks.psk"; }
  // Of a cluster with servers.
  std::filesystem::path get_fleet_path() const { return directory_ / "fleet.toml"; }
  // Null unless `node` is a loop device.
  LoopDisk* find_loop_disk(const ClusterNode& node) const;
  NodeStatus get_node_status(const ClusterNode& node) const;
  // The controller with the highest term that owns the set and has finished recovery.
  Result<ClusterNode> wait_for_active_controller(Duration timeout, uint32_t set_index = 0) const;

  // Does nothing if the node runs. Returns once a disk accepts connections or a controller's admin socket answers.
  Status start_node(const ClusterNode& node) const;
  // SIGKILL, which is a power cut for a disk with a volatile cache. Returns once the process has ended.
  Status kill_node(const ClusterNode& node) const;
  // SIGTERM, which drains a controller. After two minutes the node is killed and the result is an error.
  Status stop_node(const ClusterNode& node) const;
  // kill_node(), then start_node(). The new process is neither paused nor cut.
  Status restart_node(const ClusterNode& node) const;
  Status pause_node(const ClusterNode& node) const;
  Status resume_node(const ClusterNode& node) const;
  // Drops the traffic between the node and the other nodes, and leaves the connections open. Clients still reach a
  // controller that is cut off.
  Status cut_node(const ClusterNode& node) const;
  Status heal_node(const ClusterNode& node) const;
  // Limits an ecvol-disk process or an emulated drive to `bytes_per_second`. 0 removes the limit.
  Status throttle_disk(const ClusterNode& disk, uint64_t bytes_per_second) const;
  // Kills a disk and deletes its backing file, so that it starts blank.
  Status erase_disk(const ClusterNode& disk) const;
  // The same for a disk. A controller loses its record of the set.
  Status erase_node(const ClusterNode& node) const;
  // Sends one command to a disk's control socket and returns the reply.
  Result<std::string> send_disk_command(const ClusterNode& disk, std::string_view command) const;

  // Starts every stopped node and waits for an active controller.
  Status start_cluster() const;
  // Stops the controllers cleanly and leaves the disks running, as `ecvol check` requires.
  Status stop_controllers() const;
  // Stops the controllers cleanly, then the disks. The files remain.
  Status stop_cluster() const;
  // Kills every node and removes the cluster's files, and its directory if nothing else is in it.
  Status destroy_cluster() const;

  // Runs `ecvol` with `arguments` and returns its output. A nonzero exit status is an error that carries the output.
  Result<std::string> run_cli(const std::vector<std::string>& arguments) const;

 private:
  LocalCluster() = default;
  Status assign_nodes();
  Status create_loop_disks();
  Status save_configuration() const;
  Fleet describe_fleet() const;
  Status create_fleet_files() const;
  std::vector<std::string> list_member_uris(uint32_t set_index) const;
  std::vector<std::string> list_fleet_arguments(const ClusterNode& controller) const;
  Status start_new_set(const FormatHandler& format_handler) const;
  std::filesystem::path get_node_path(const ClusterNode& node, const char* extension) const;
  std::filesystem::path get_emulator_path() const { return get_program_path("../lib/libecvol_nvme_emulator.so"); }
  std::optional<Process> find_process(const ClusterNode& node) const;
  std::vector<std::string> build_command_prefix(const char* program_name) const;
  std::vector<std::string> build_command(const ClusterNode& node) const;
  Status launch_node(const ClusterNode& node) const;
  Status wait_until_ready(const ClusterNode& node) const;
  Status start_nodes(const std::vector<ClusterNode>& nodes) const;
  Status set_cut(const ClusterNode& node, bool is_cut) const;
  Status send_controller_cuts(const ClusterNode& disk) const;
  Status set_paused(const ClusterNode& node, bool is_paused) const;

  std::filesystem::path directory_;
  std::string host_;
  ClusterOptions options_;
  std::vector<ClusterNode> disks_;
  std::vector<ClusterNode> controllers_;
  std::map<std::string, std::shared_ptr<LoopDisk>> loop_disks_;  // By node name.
};

}  // namespace ecvol
