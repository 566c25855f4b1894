#include "tools/bench/benchmark_set.h"

#include <fcntl.h>
#include <spdlog/spdlog.h>

#include <algorithm>

#include "base/units.h"
#include "io/file_descriptor.h"
#include "io/socket.h"
#include "tools/bench/interruption.h"
#include "tools/bench/table_aging.h"
#include "tools/cluster/memory_usage.h"

namespace ecvol {
namespace {

constexpr Duration kStatusTimeout = 5min;

Status make_file_error(std::string_view operation, const std::filesystem::path& path) {
  return make_system_error(ErrorCode::kInternal, errno, fmt::format("cannot {} {}", operation, path.string()));
}

Status overwrite_with_zeros(const std::filesystem::path& path, uint64_t size) {
  const FileDescriptor file(open(path.c_str(), O_WRONLY | O_CLOEXEC));
  if (!file) return make_file_error("open", path);
  const std::vector<uint8_t> zeros(128 * kKiB);
  for (uint64_t offset = 0; offset < size;) {
    const ssize_t written = pwrite(file.get(), zeros.data(), std::min(zeros.size(), size - offset), offset);
    if (written <= 0) return make_file_error("overwrite", path);
    offset += written;
  }
  return {};
}

ClusterOptions make_cluster_options(const BenchmarkSetup& setup, SetKind kind) {
  ClusterOptions options{.data_count = kDataDiskCount,
                         .parity_count = kParityDiskCount,
                         .extra_disk_count = 1,
                         .has_standby = true,
                         .disk_size = setup.disk_size,
                         .disk_backend = setup.disk_backend,
                         .disk_profile = setup.disk_profile,
                         .cpus = setup.set_cpus,
                         .disk_cpus = setup.disk_cpus,
                         .is_bound_to_parent = kind != SetKind::kPersistent};
  options.disk_arguments.push_back(setup.compact ? fmt::format("--store-size={}", setup.compact->store_size)
                                                 : "--preallocate");
  if (setup.has_emulated_drives()) {
    if (setup.compact) options.emulator_store_size = setup.compact->store_size;
    const size_t emulator_cpu_count = std::min<size_t>(setup.emulator_thread_count, options.cpus.size());
    options.emulator_cpus.assign(options.cpus.end() - emulator_cpu_count, options.cpus.end());
    options.cpus.resize(std::max<size_t>(1, options.cpus.size() - emulator_cpu_count));
  }
  for (const std::string& option : setup.disk_options) options.disk_arguments.push_back("--" + option);
  for (const std::string& setting : setup.controller_settings) {
    options.controller_arguments.insert(options.controller_arguments.end(), {"--set", setting});
  }
  return options;
}

Status check_store_memory(const BenchmarkSetup& setup) {
  const uint64_t available_bytes = measure_resources(setup.parent_directory).available_bytes;
  if (setup.compact->store_size <= available_bytes / (kMemberCount + 1)) return {};
  return make_error(ErrorCode::kResourceExhausted,
                    "{} disks with store_size={} exceed the {} available for them; lower --disk-size or --store-size",
                    kMemberCount + 1, format_size(setup.compact->store_size), format_size(available_bytes));
}

bool is_healthy(const SetStatus& status) {
  return status.state == SetState::kHealthy;
}

}  // namespace

LoadOptions make_load_options(const BenchmarkSetup& setup) {
  return {.thread_count = setup.load_thread_count,
          .cpus = setup.load_cpus,
          .is_polling = setup.load_cpus != setup.set_cpus && setup.load_thread_count <= setup.load_cpus.size(),
          .seed = setup.seed,
          .check_cancellation = check_not_interrupted};
}

std::string make_volume_name(uint32_t index) {
  return fmt::format("{}{:04}", BenchmarkSet::kVolumePrefix, index);
}

Result<std::unique_ptr<BenchmarkSet>> BenchmarkSet::create_set(const BenchmarkSetup& setup,
                                                               const std::filesystem::path& directory, SetKind kind) {
  spdlog::info("starting {} disks of {} in {}", kMemberCount + 1, format_size(setup.disk_size), directory.string());
  Result<uint64_t> log_capacity = 0;
  const auto age_table = [&](const LocalCluster& formatted) {
    if (!setup.compact) return Status();
    spdlog::info("aging the checksum table in compact stores of {}", format_size(setup.compact->store_size));
    log_capacity = age_checksum_table(formatted, setup.compact->log_fraction);
    return log_capacity.status();
  };
  if (setup.compact) ECVOL_RETURN_IF_ERROR(check_store_memory(setup));
  Result<LocalCluster> cluster = LocalCluster::create_cluster(directory, make_cluster_options(setup, kind), age_table);
  if (!cluster.ok()) return cluster.status();
  std::unique_ptr<BenchmarkSet> set(new BenchmarkSet(setup, *std::move(cluster)));
  ECVOL_RETURN_IF_ERROR(set->cluster_.kill_node(set->get_standby()));
  if (setup.has_emulated_drives() && set->read_emulator_counts().command_count == 0)
    return make_error(ErrorCode::kInternal, "the controller's requests bypass the NVMe emulator");
  ECVOL_RETURN_IF_ERROR(set->create_volumes());
  ECVOL_RETURN_IF_ERROR(set->attach_to_set(InitialContent::kZeros));
  ECVOL_RETURN_IF_ERROR(set->fill_volumes());
  set->checksum_log_capacity_ = *log_capacity;
  set->is_persistent_ = kind == SetKind::kPersistent;
  return set;
}

Result<std::unique_ptr<BenchmarkSet>> BenchmarkSet::open_set(const BenchmarkSetup& setup,
                                                             const std::filesystem::path& directory) {
  Result<LocalCluster> cluster = LocalCluster::open_cluster(directory);
  if (!cluster.ok()) return cluster.status();
  if (cluster->get_disks().size() != kMemberCount + 1 || cluster->get_controllers().size() != 2) {
    return make_error(ErrorCode::kFailedPrecondition, "directory={} was not made by `ecvol-bench up`",
                      directory.string());
  }
  std::unique_ptr<BenchmarkSet> set(new BenchmarkSet(setup, *std::move(cluster)));
  set->is_persistent_ = true;
  const Result<ClusterNode> controller = set->cluster_.wait_for_active_controller(10s);
  if (!controller.ok()) return controller.status();
  if (controller->name != set->get_controller().name) set->swap_controllers();
  ECVOL_RETURN_IF_ERROR(set->attach_to_set(InitialContent::kEarlierLoad));
  return set;
}

BenchmarkSet::~BenchmarkSet() {
  generator_.reset();
  if (is_persistent_) return;
  if (const Status status = cluster_.destroy_cluster(); !status.ok()) spdlog::warn("{}", get_message(status));
}

LoadOptions BenchmarkSet::make_load_options() const {
  LoadOptions options = ecvol::make_load_options(setup_);
  options.address = get_controller().listen_address;
  options.standby_address = get_standby().listen_address;
  return options;
}

Result<SetStatus> BenchmarkSet::wait_for_status(std::string_view goal, const StatusPredicate& predicate) const {
  return ecvol::wait_for_status(cluster_, get_controller(), {goal, predicate, kStatusTimeout, check_not_interrupted});
}

Status BenchmarkSet::wait_until_healthy() const {
  return wait_for_status("a healthy set", is_healthy).status();
}

Status BenchmarkSet::wait_until_idle() const {
  const auto is_idle = [](const SetStatus& status) { return is_healthy(status) && status.destage_backlog_bytes == 0; };
  return wait_for_status("a healthy set without a destage backlog", is_idle).status();
}

CpuSnapshot BenchmarkSet::take_cpu_snapshot() const {
  CpuSnapshot snapshot;
  snapshot.add_process(cluster_.get_node_status(get_controller()).process_id, "controller");
  for (const ClusterNode& disk : cluster_.get_disks()) {
    snapshot.add_process(cluster_.get_node_status(disk).process_id, "disks");
  }
  return snapshot;
}

Result<PacketCounts> BenchmarkSet::read_packet_counts() const {
  return ecvol::read_packet_counts(parse_host_port(get_standby().listen_address)->host);
}

EmulatorCounts BenchmarkSet::read_emulator_counts() const {
  EmulatorCounts counts;
  if (!setup_.has_emulated_drives()) return counts;
  for (const ClusterNode& disk : cluster_.get_disks()) {
    const EmulatedDriveState& state = *cluster_.find_loop_disk(disk)->get_emulated_state();
    counts.command_count += state.command_count;
    counts.late_command_count += state.late_command_count;
  }
  return counts;
}

uint64_t BenchmarkSet::get_controller_peak_bytes() const {
  return get_peak_resident_bytes(cluster_.get_node_status(get_controller()).process_id);
}

Result<double> BenchmarkSet::read_store_fraction(uint32_t member_index) const {
  if (const LoopDisk* const disk = cluster_.find_loop_disk(members_[member_index]))
    return static_cast<double>(disk->get_used_store_bytes()) / setup_.compact->store_size;
  const Result<std::string> reply = cluster_.send_disk_command(members_[member_index], "store-usage");
  const Result<uint64_t> used_bytes = reply.ok() ? parse_count(*reply) : reply.status();
  if (!used_bytes.ok()) return used_bytes.status();
  return static_cast<double>(*used_bytes) / setup_.compact->store_size;
}

Result<uint64_t> BenchmarkSet::count_decoded_bytes() const {
  const Result<std::vector<VolumeInfo>> volumes = get_admin().list_volumes();
  if (!volumes.ok()) return volumes.status();
  const Result<SetStatus> status = get_admin().get_status();
  if (!status.ok()) return status.status();
  uint64_t byte_count = status->snapshot_bytes;
  for (const VolumeInfo& volume : *volumes) byte_count += std::min(volume.allocated_bytes, volume.size_bytes);
  return byte_count / kDataDiskCount;
}

Status BenchmarkSet::kill_member(uint32_t index) const {
  ECVOL_RETURN_IF_ERROR(cluster_.kill_node(members_[index]));
  const auto is_lost = [index](const SetStatus& status) {
    return status.members.at(index).state != MemberState::kInSync && !status.members.at(index).is_reachable;
  };
  return wait_for_status(fmt::format("member {} to be absent", index), is_lost).status();
}

Status BenchmarkSet::replace_member(uint32_t index) {
  ECVOL_RETURN_IF_ERROR(get_admin().replace_disk(index, blank_disk_.get_uri()));
  std::swap(members_[index], blank_disk_);
  return {};
}

Status BenchmarkSet::prepare_blank_disk() const {
  ECVOL_RETURN_IF_ERROR(
      overwrite_with_zeros(blank_disk_.file_path, setup_.compact ? kBlockSize : cluster_.get_options().disk_size));
  // A new drive has no reservation either.
  std::error_code error;
  std::filesystem::remove(blank_disk_.file_path.string() + ".reservation", error);
  return cluster_.start_node(blank_disk_);
}

Status BenchmarkSet::read_back_degraded() const {
  ECVOL_RETURN_IF_ERROR(wait_until_idle());
  const Result<uint32_t> offline_count = read_back_without_redundancy();
  if (!offline_count.ok()) return offline_count.status();
  for (uint32_t index = kMemberCount - *offline_count; index < kMemberCount; ++index)
    ECVOL_RETURN_IF_ERROR(get_admin().send_request("disk/online", {{"index", index}}).status());
  return wait_until_healthy();
}

Result<uint32_t> BenchmarkSet::read_back_without_redundancy() const {
  // With a backlog, the cache would answer some of the reads.
  const Result<SetStatus> status = wait_for_status(
      "an empty destage backlog", [](const SetStatus& current) { return current.destage_backlog_bytes == 0; });
  if (!status.ok()) return status.status();
  const uint32_t offline_count =
      std::max<uint32_t>(std::ranges::count(status->members, MemberState::kInSync, &MemberStatus::state),
                         kDataDiskCount) -
      kDataDiskCount;
  spdlog::info("reading everything back with the last {} of the members offline", offline_count);
  for (uint32_t index = kMemberCount - offline_count; index < kMemberCount; ++index)
    ECVOL_RETURN_IF_ERROR(
        get_admin().send_request("disk/offline", {{"index", index}, {"is_confirmed", true}}).status());
  ECVOL_RETURN_IF_ERROR(generator_->read_back_volumes());
  return offline_count;
}

void BenchmarkSet::save_logs(const std::filesystem::path& output_directory) const {
  std::error_code error;
  std::filesystem::create_directories(output_directory, error);
  for (const auto* nodes : {&cluster_.get_controllers(), &cluster_.get_disks()}) {
    for (const ClusterNode& node : *nodes) {
      if (cluster_.find_loop_disk(node) != nullptr) continue;
      std::filesystem::copy_file(node.log_path, output_directory / (node.name + ".log"),
                                 std::filesystem::copy_options::overwrite_existing, error);
      if (error) spdlog::warn("cannot copy {}: {}", node.log_path.string(), error.message());
    }
  }
}

Status BenchmarkSet::create_volumes() const {
  const Result<SetStatus> status = wait_for_status("a healthy set", is_healthy);
  if (!status.ok()) return status.status();
  const uint64_t covered_bytes =
      setup_.compact ? status->free_bytes
                     : static_cast<uint64_t>(setup_.volume_coverage * static_cast<double>(status->capacity_bytes)) + 1;
  const uint64_t extent_count =
      std::max<uint64_t>(divide_rounding_up(covered_bytes, status->extent_bytes), setup_.volume_count);
  if (extent_count * status->extent_bytes > status->free_bytes) {
    return make_error(ErrorCode::kInvalidArgument,
                      "volume_count={} volumes of at least extent_bytes={} exceed free_bytes={}; "
                      "use fewer volumes or larger disks",
                      setup_.volume_count, status->extent_bytes, status->free_bytes);
  }
  spdlog::info("creating {} volumes", setup_.volume_count);
  std::vector<std::string> names;
  names.reserve(setup_.volume_count);
  for (uint32_t index = 0; index < setup_.volume_count; ++index) names.push_back(make_volume_name(index));
  return ecvol::create_volumes(get_admin(), names, extent_count, status->extent_bytes);
}

Status BenchmarkSet::fill_volumes() const {
  if (!setup_.compact) {
    spdlog::info("prefilling {} volumes of {}", volumes_.size(), format_size(volumes_.front().size_bytes));
    return generator_->prefill_volumes();
  }
  const Result<SetStatus> status = get_admin().get_status();
  if (!status.ok()) return status.status();
  spdlog::info("allocating {} extents of {}", status->capacity_bytes / status->extent_bytes,
               format_size(status->extent_bytes));
  ECVOL_RETURN_IF_ERROR(generator_->allocate_extents(status->extent_bytes));
  const Result<uint64_t> member_bytes = count_decoded_bytes();
  if (!member_bytes.ok()) return member_bytes.status();
  if (*member_bytes * kDataDiskCount == status->capacity_bytes) return wait_until_idle();
  return make_error(ErrorCode::kInternal, "allocated_bytes={} differs from capacity_bytes={}",
                    *member_bytes * kDataDiskCount, status->capacity_bytes);
}

Status BenchmarkSet::attach_to_set(InitialContent initial_content) {
  const Result<SetStatus> status = get_admin().get_status();
  if (!status.ok()) return status.status();
  members_.resize(kMemberCount);
  for (const ClusterNode& disk : cluster_.get_disks()) {
    const auto member = std::ranges::find(status->members, disk.get_uri(), &MemberStatus::address);
    (member == status->members.end() ? blank_disk_ : members_.at(member->index)) = disk;
  }

  Result<std::vector<VolumeInfo>> volumes = get_admin().list_volumes();
  if (!volumes.ok()) return volumes.status();
  volumes_ = *std::move(volumes);
  std::erase_if(volumes_, [](const VolumeInfo& volume) { return !volume.name.starts_with(kVolumePrefix); });
  std::ranges::sort(volumes_, {}, &VolumeInfo::name);
  LoadOptions options = make_load_options();
  options.initial_content = initial_content;
  if (setup_.compact) options.block_stride = setup_.compact->block_stride;
  for (const VolumeInfo& volume : volumes_) options.volume_names.push_back(volume.name);
  Result<std::unique_ptr<LoadGenerator>> generator = LoadGenerator::connect(std::move(options));
  if (!generator.ok()) return generator.status();
  generator_ = *std::move(generator);
  return {};
}

}  // namespace ecvol
