// Creating, opening and destroying a LocalCluster.
#include <sys/un.h>

#include <algorithm>
#include <future>
#include <nlohmann/json.hpp>
#include <random>

#include "process/text_file.h"
#include "tools/cluster/local_cluster.h"

namespace ecvol {

NLOHMANN_DEFINE_TYPE_NON_INTRUSIVE_WITH_DEFAULT(ClusterOptions, data_count, parity_count, extra_disk_count, has_standby,
                                                server_count, set_count, disk_size, disk_backend, disk_profile,
                                                has_volatile_cache, listen_address, disk_arguments, format_arguments,
                                                controller_arguments, cpus, disk_cpus, emulator_cpus,
                                                is_bound_to_parent, program_directory)

namespace {

namespace fs = std::filesystem;

constexpr const char* kConfigurationName = "cluster.json";
constexpr const char* kFailureLogName = "failed-start.log";
constexpr uint64_t kMaxDiskCount = 64;
// Below Linux's ephemeral range, so that no outgoing connection takes the port of a stopped node.
constexpr uint32_t kFirstDiskPort = 20000;
constexpr uint32_t kFirstNbdPort = 20100;
constexpr uint32_t kFirstHttpPort = 20200;
// With servers, the other ports of a controller have fixed distances from this one.
constexpr uint32_t kFirstFleetPort = 23000;
constexpr uint32_t kMaxFleetDiskCount = 1000;

// Each cluster has one of 16 million loopback addresses to itself. A port that is merely free on 127.0.0.1 could be
// given to another cluster while its node is stopped.
std::string choose_host() {
  std::random_device random;
  std::uniform_int_distribution<int> octet(1, 254);
  return fmt::format("127.{}.{}.{}", octet(random), octet(random), octet(random));
}

Result<fs::path> make_absolute_path(const fs::path& path) {
  std::error_code error;
  fs::path result = fs::absolute(path, error);
  if (!error) result = fs::weakly_canonical(result, error);
  if (error) return make_error(ErrorCode::kInvalidArgument, "'{}': {}", path.string(), error.message());
  return result;
}

Status create_empty_directory(const fs::path& directory) {
  std::error_code error;
  fs::create_directories(directory, error);
  const auto is_failure_log = [](const fs::directory_entry& entry) {
    return entry.path().filename() == kFailureLogName;
  };
  if (!error && std::ranges::all_of(fs::directory_iterator(directory, error), is_failure_log) && !error)
    return remove_file(directory / kFailureLogName);
  return make_error(ErrorCode::kFailedPrecondition, "cannot create a cluster in '{}': {}", directory.string(),
                    error ? error.message() : "the directory is not empty");
}

// Deletes a cluster whose creation failed with `error`, but keeps its nodes' logs in one file, which the result names.
Status destroy_failed_cluster(const LocalCluster& cluster, const Status& error) {
  std::string logs;
  for (const ClusterNode& node : cluster.list_nodes()) {
    if (const std::string log = read_text_file(node.log_path); !log.empty())
      logs += fmt::format("--- {}\n{}", node.name, log);
  }
  const fs::path path = cluster.get_directory() / kFailureLogName;
  const bool has_log = !logs.empty() && replace_text_file(path, logs).ok();
  cluster.destroy_cluster().IgnoreError();
  return has_log ? make_error(error.code(), "{}; the logs are in {}", get_message(error), path.string()) : error;
}

}  // namespace

Result<LocalCluster> LocalCluster::create_cluster(const fs::path& directory, ClusterOptions options,
                                                  const FormatHandler& format_handler) {
  const Result<fs::path> absolute_directory = make_absolute_path(directory);
  if (!absolute_directory.ok()) return absolute_directory.status();
  LocalCluster cluster;
  cluster.directory_ = *absolute_directory;
  cluster.options_ = std::move(options);
  cluster.host_ = choose_host();
  ECVOL_RETURN_IF_ERROR(cluster.assign_nodes());
  ECVOL_RETURN_IF_ERROR(create_empty_directory(cluster.directory_));
  Status status = cluster.create_loop_disks();
  if (status.ok()) status = cluster.start_new_set(format_handler);
  if (!status.ok()) return destroy_failed_cluster(cluster, status);
  return cluster;
}

Result<LocalCluster> LocalCluster::open_cluster(const fs::path& directory) {
  const Result<fs::path> absolute_directory = make_absolute_path(directory);
  if (!absolute_directory.ok()) return absolute_directory.status();
  LocalCluster cluster;
  cluster.directory_ = *absolute_directory;
  const fs::path path = cluster.directory_ / kConfigurationName;
  const std::string text = read_text_file(path);
  if (text.empty()) return make_error(ErrorCode::kNotFound, "'{}' holds no cluster", directory.string());
  try {
    const nlohmann::json document = nlohmann::json::parse(text);
    document.at("options").get_to(cluster.options_);
    document.at("host").get_to(cluster.host_);
  } catch (const nlohmann::json::exception& exception) {
    return make_error(ErrorCode::kDataLoss, "cannot parse '{}': {}", path.string(), exception.what());
  }
  ECVOL_RETURN_IF_ERROR(cluster.assign_nodes());
  return cluster;
}

Status LocalCluster::assign_nodes() {
  const uint64_t member_count = uint64_t{options_.data_count} + options_.parity_count;
  const uint64_t disk_count = member_count * options_.set_count + options_.extra_disk_count;
  if (const uint64_t limit = options_.set_count > 1 ? kMaxFleetDiskCount : kMaxDiskCount; disk_count > limit)
    return make_error(ErrorCode::kInvalidArgument, "disk_count={} exceeds the limit of {}", disk_count, limit);
  const uint32_t server_count = options_.server_count;
  if (server_count > disk_count) {
    return make_error(ErrorCode::kInvalidArgument, "server_count={} exceeds disk_count={}; raise --extra-disks",
                      server_count, disk_count);
  }
  const auto make_node = [&](NodeKind kind, const std::string& name, uint32_t port, uint32_t position) {
    return ClusterNode{.name = name,
                       .server = server_count == 0 ? "" : fmt::format("server{}", position % server_count),
                       .kind = kind,
                       .listen_address = fmt::format("{}:{}", host_, port),
                       .socket_path = directory_ / (name + ".sock"),
                       .log_path = directory_ / (name + ".log")};
  };
  for (uint32_t index = 0; index < disk_count; ++index) {
    // Each set begins one server later, and the extra disks follow the first set's members.
    const uint32_t set_index = index / member_count;
    const uint32_t position = set_index < options_.set_count ? set_index + index % member_count
                                                             : index - (options_.set_count - 1) * member_count;
    disks_.push_back(make_node(NodeKind::kDisk, fmt::format("disk{}", index), kFirstDiskPort + index, position));
    disks_.back().file_path = directory_ / (disks_.back().name + ".img");
  }
  const uint32_t controller_count =
      std::max(options_.has_standby ? 2U : 1U, std::min(options_.parity_count + 1, server_count));
  for (uint32_t index = 0; index < controller_count * options_.set_count; ++index) {
    const uint32_t set_index = index / controller_count;
    const uint32_t port = (server_count == 0 ? kFirstNbdPort : kFirstFleetPort) + index;
    // A set's first one is on the server before its first member, which has the fewest of its members.
    ClusterNode& node =
        controllers_.emplace_back(make_node(NodeKind::kController, fmt::format("controller{}", index), port,
                                            server_count - 1 + set_index + index % controller_count));
    node.set_index = set_index;
    node.http_address = fmt::format(
        "{}:{}", host_, server_count == 0 ? kFirstHttpPort + index : port - FleetController::kHttpPortOffset);
  }
  if (!options_.listen_address.empty()) controllers_[0].listen_address = options_.listen_address;
  const std::string socket_path = controllers_.back().socket_path;
  if (socket_path.size() < sizeof(sockaddr_un::sun_path)) return {};
  return make_error(ErrorCode::kInvalidArgument, "the socket path '{}' exceeds {} bytes; choose a shorter directory",
                    socket_path, sizeof(sockaddr_un::sun_path) - 1);
}

Status LocalCluster::create_loop_disks() {
  if (options_.disk_backend == DiskBackend::kNbd) return {};
  if (!LoopDisk::is_supported()) {
    return make_error(ErrorCode::kPermissionDenied, "this process may not create loop devices and mount file systems");
  }
  const bool is_emulated = options_.disk_backend == DiskBackend::kEmulatedNvme;
  if (is_emulated && !fs::exists(get_emulator_path())) {
    return make_error(ErrorCode::kNotFound, "emulated drives need '{}', which only a build directory has",
                      get_emulator_path().string());
  }
  // In parallel, because preallocation takes seconds.
  std::vector<std::future<Result<std::unique_ptr<LoopDisk>>>> results;
  for (ClusterNode& node : disks_) {
    node.device_path = get_node_path(node, ".device");
    const LoopDiskOptions options{.link_path = node.device_path,
                                  .image_path = node.file_path,
                                  .size = options_.disk_size,
                                  .sector_size = results.size() % 2 == 0 ? 512U : 4096U,
                                  .has_file_system = options_.disk_backend == DiskBackend::kFreezableLoop,
                                  .is_emulated = is_emulated,
                                  .store_size = options_.emulator_store_size};
    results.push_back(std::async(is_emulated ? std::launch::async : std::launch::deferred, LoopDisk::create, options));
  }
  for (ClusterNode& node : disks_) {
    Result<std::unique_ptr<LoopDisk>> disk = results[loop_disks_.size()].get();
    if (!disk.ok()) return disk.status();
    node.file_path = (*disk)->get_file_path();
    loop_disks_[node.name] = *std::move(disk);
  }
  return {};
}

Status LocalCluster::save_configuration() const {
  try {
    const nlohmann::json document = {{"host", host_}, {"options", options_}};
    return replace_text_file(directory_ / kConfigurationName, document.dump(2) + "\n");
  } catch (const nlohmann::json::exception& exception) {
    return make_error(ErrorCode::kInvalidArgument, "cannot record the cluster's options: {}", exception.what());
  }
}

Status LocalCluster::start_new_set(const FormatHandler& format_handler) const {
  ECVOL_RETURN_IF_ERROR(save_configuration());
  if (options_.server_count != 0) ECVOL_RETURN_IF_ERROR(create_fleet_files());
  ECVOL_RETURN_IF_ERROR(start_nodes(disks_));
  for (uint32_t set_index = 0; set_index < options_.set_count; ++set_index) {
    std::vector<std::string> arguments = {"format", "--data", std::to_string(options_.data_count), "--parity",
                                          std::to_string(options_.parity_count)};
    arguments.insert(arguments.end(), options_.format_arguments.begin(), options_.format_arguments.end());
    std::ranges::copy(list_member_uris(set_index), std::back_inserter(arguments));
    ECVOL_RETURN_IF_ERROR(run_cli(arguments).status());
  }
  if (format_handler) ECVOL_RETURN_IF_ERROR(format_handler(*this));
  return start_cluster();
}

Status LocalCluster::destroy_cluster() const {
  Status status;
  for (const ClusterNode& node : list_nodes()) status.Update(kill_node(node));
  ECVOL_RETURN_IF_ERROR(status);
  for (const ClusterNode& node : list_nodes()) {
    for (const char* extension :
         {".img", ".img.reservation", ".img.state", ".img.store", ".sock", ".log", ".pid", ".cut", ".lock",
          ".members.json", ".members.json.new", ".events.jsonl", ".events.jsonl.1"}) {
      ECVOL_RETURN_IF_ERROR(remove_file(get_node_path(node, extension)));
    }
  }
  std::error_code error;
  if (options_.server_count != 0) {
    for (const fs::path& path : {get_key_path(), get_fleet_path(), describe_fleet().credentials_root})
      fs::remove_all(path, error);
  }
  ECVOL_RETURN_IF_ERROR(remove_file(directory_ / kConfigurationName));
  fs::remove(directory_, error);  // Fails, as intended, if the directory holds other files.
  return {};
}

}  // namespace ecvol
