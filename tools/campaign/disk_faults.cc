// The faults and the operator's commands that FaultInjector applies to disks.
#include <fmt/format.h>

#include <numeric>

#include "tools/campaign/corruption.h"
#include "tools/campaign/fault_injector.h"
#include "tools/campaign/recovery.h"

namespace ecvol::campaign {
namespace {

namespace fs = std::filesystem;

Status check_file_error(const std::error_code& error, const fs::path& path) {
  return error ? make_error(ErrorCode::kUnavailable, "{}: {}", path.string(), error.message()) : Status{};
}

Status rename_file(const fs::path& source, const fs::path& destination) {
  std::error_code error;
  fs::rename(source, destination, error);
  return check_file_error(error, source);
}

// Either file may be missing.
Status exchange_files(const fs::path& first, const fs::path& second) {
  const fs::path temporary = first.string() + ".swap";
  for (const auto& [source, destination] : {std::pair{first, temporary}, {second, first}, {temporary, second}}) {
    if (fs::exists(source)) ECVOL_RETURN_IF_ERROR(rename_file(source, destination));
  }
  return Status{};
}

}  // namespace

fs::path FaultInjector::get_copy_path(size_t member_index) const {
  return testbed_.get_cluster().get_directory() / fmt::format("member{}.copy", member_index);
}

Status FaultInjector::disconnect_disk(size_t member_index) {
  const ClusterNode& disk = draw_disk(member_index);
  const NodeFault previous_fault = testbed_.get_node_fault(disk);
  if (previous_fault == NodeFault::kKilled) return Status{};
  NodeFault fault = NodeFault::kKilled;
  if (previous_fault == NodeFault::kNone && random_.draw_chance(55))
    fault = options_.has_loop_devices || random_.draw_chance(50) ? NodeFault::kPaused : NodeFault::kCut;
  testbed_.mark_member_faulty(member_index);
  const char* const loop_fault_name = fault == NodeFault::kKilled ? "unplug" : "hang";
  testbed_.log_fault(fmt::format("disk_{}", options_.has_loop_devices ? loop_fault_name : get_fault_name(fault)),
                     fmt::format("{} (member {})", disk.name, member_index));
  ECVOL_RETURN_IF_ERROR(testbed_.set_node_fault(disk, fault));
  if (options_.has_loop_devices) return Status{};
  if (fault != NodeFault::kKilled || &disk != &get_newest_disk(member_index) || !random_.draw_chance(50))
    return Status{};
  std::error_code error;
  fs::copy_file(disk.file_path, get_copy_path(member_index), fs::copy_options::overwrite_existing, error);
  copied_members_.insert(member_index);
  return check_file_error(error, disk.file_path);
}

Status FaultInjector::disconnect_excess_disks() {
  std::vector<size_t> indexes(testbed_.get_members().size());
  std::iota(indexes.begin(), indexes.end(), 0);
  random_.shuffle_elements(indexes);
  indexes.resize(random_.draw_chance(70) ? testbed_.get_parity_count() + 1
                                         : random_.draw_between(testbed_.get_parity_count() + 1, indexes.size()));
  testbed_.log_message(fmt::format("{} members become unreachable", indexes.size()));
  for (const size_t index : indexes) {
    ECVOL_RETURN_IF_ERROR(disconnect_disk(index));
    sleep_randomly(200ms);
  }
  // Long enough for two rounds of requests to time out.
  if (random_.draw_chance(50)) std::this_thread::sleep_for(random_.draw_between(4, 10) * 1s);
  return Status{};
}

// Each disk returns just before the next one leaves, so catch-up has no time to finish.
Status FaultInjector::disconnect_disks_in_turn() {
  const size_t first_index = draw_member();
  for (size_t count = 0; count <= testbed_.get_parity_count(); ++count) {
    const size_t index = (first_index + count) % testbed_.get_members().size();
    ECVOL_RETURN_IF_ERROR(disconnect_disk(index));
    std::this_thread::sleep_for(random_.draw_between(100, 1500) * 1ms);
    ECVOL_RETURN_IF_ERROR(restore_node(get_newest_disk(index)));
  }
  return Status{};
}

Status FaultInjector::slow_disk() {
  const size_t member_index = draw_member();
  const ClusterNode& disk = draw_disk(member_index);
  if (testbed_.get_node_fault(disk) != NodeFault::kNone) return Status{};
  const Duration latency =
      random_.draw_chance(60) ? random_.draw_between(1, 50) * 1ms : random_.draw_between(50, 1500) * 1ms;
  testbed_.mark_member_faulty(member_index);
  testbed_.log_fault("disk_latency", fmt::format("{} (member {}) {} ms", disk.name, member_index, latency / 1ms));
  return testbed_.set_node_fault(disk, NodeFault::kSlow, latency);
}

Status FaultInjector::fill_disk() {
  const size_t member_index = draw_member();
  const ClusterNode& disk = draw_disk(member_index);
  if (testbed_.get_node_fault(disk) != NodeFault::kNone) return Status{};
  testbed_.mark_member_faulty(member_index);
  testbed_.log_fault(options_.has_loop_devices ? "disk_write_errors" : "disk_no_space",
                     fmt::format("{} (member {})", disk.name, member_index));
  return testbed_.set_node_fault(disk, NodeFault::kFull);
}

// The ranges lie anywhere on the disk, the superblocks and the journal included.
Status FaultInjector::add_media_errors() {
  const size_t member_index = draw_member();
  const ClusterNode& disk = get_newest_disk(member_index);
  if (testbed_.get_node_fault(disk) != NodeFault::kNone || !can_destroy_member(member_index)) return Status{};
  testbed_.mark_member_faulty(member_index);
  has_media_errors_ = true;
  std::string ranges;
  const uint64_t disk_block_count = testbed_.get_cluster().get_options().disk_size / kBlockSize;
  for (uint64_t count = random_.draw_between(1, 40); count > 0; --count) {
    const uint64_t block_count = uint64_t{1} << random_.draw_between(0, 6);
    const std::string range = fmt::format(
        " {} {}", random_.draw_between(0, disk_block_count - block_count) * kBlockSize, block_count * kBlockSize);
    ECVOL_RETURN_IF_ERROR(testbed_.get_cluster().send_disk_command(disk, "media-error" + range).status());
    ranges += range;
  }
  testbed_.log_fault("media_errors", fmt::format("{} (member {}){}", disk.name, member_index, ranges));
  return random_.draw_chance(40) ? start_scrub() : Status{};
}

Status FaultInjector::corrupt_disk() {
  if (!options_.has_silent_corruption) return Status{};
  const size_t member_index = draw_member();
  const ClusterNode& disk = get_newest_disk(member_index);
  if (testbed_.get_node_fault(disk) != NodeFault::kNone || !can_destroy_member(member_index)) return Status{};
  const Corruption corruption = draw_corruption(testbed_.get_first_superblock(), random_);
  testbed_.mark_member_faulty(member_index);
  if (corruption.may_damage_superblock) testbed_.mark_member_reset(member_index);
  has_corruption_ = testbed_.has_injected_corruption = true;
  testbed_.log_fault(corruption.fault_name, fmt::format("{} (member {}) in {}: {}", disk.name, member_index,
                                                        corruption.region_name, fmt::join(corruption.commands, ", ")));
  for (const std::string& command : corruption.commands) {
    ECVOL_RETURN_IF_ERROR(testbed_.get_cluster().send_disk_command(disk, command).status());
  }
  return Status{};
}

// Leaves the member's disk killed, and either empty or as an older copy.
Status FaultInjector::reset_disk(size_t member_index) {
  const ClusterNode& disk = get_newest_disk(member_index);
  const bool has_copy = copied_members_.erase(member_index) > 0;
  testbed_.log_fault(has_copy ? "disk_older_copy" : "disk_empty",
                     fmt::format("{} (member {})", disk.name, member_index));
  testbed_.mark_member_reset(member_index);
  ECVOL_RETURN_IF_ERROR(testbed_.set_node_fault(disk, NodeFault::kKilled));
  return has_copy ? rename_file(get_copy_path(member_index), disk.file_path) : testbed_.get_cluster().erase_disk(disk);
}

Status FaultInjector::reset_random_disk() {
  const size_t member_index =
      copied_members_.empty() || random_.draw_chance(50) ? draw_member() : *copied_members_.begin();
  if (!can_destroy_member(member_index)) return Status{};
  ECVOL_RETURN_IF_ERROR(reset_disk(member_index));
  return random_.draw_chance(70) ? restore_node(get_newest_disk(member_index)) : Status{};
}

// An older copy of a member appears at another address, and the member's own disk is then unreachable for a while.
Status FaultInjector::start_older_clone() {
  const size_t member_index = draw_member();
  if (!copied_members_.contains(member_index)) return Status{};
  const Result<size_t> disk_index = testbed_.prepare_blank_disk();
  if (!disk_index.ok()) return absl::IsResourceExhausted(disk_index.status()) ? Status{} : disk_index.status();
  const ClusterNode& disk = testbed_.get_disk(*disk_index);
  testbed_.log_fault("disk_older_clone", fmt::format("{} (member {})", disk.name, member_index));
  copied_members_.erase(member_index);
  ECVOL_RETURN_IF_ERROR(testbed_.set_node_fault(disk, NodeFault::kKilled));
  ECVOL_RETURN_IF_ERROR(rename_file(get_copy_path(member_index), disk.file_path));
  // The copy may be current, so the conditions that restore_node() records must count it.
  std::vector<size_t>& disk_indexes = testbed_.get_members()[member_index].disk_indexes;
  disk_indexes.insert(disk_indexes.begin(), *disk_index);
  ECVOL_RETURN_IF_ERROR(restore_node(disk));
  return disconnect_disk(member_index);
}

Status FaultInjector::swap_disks() {
  std::vector<Member>& members = testbed_.get_members();
  const size_t first_index = draw_member();
  testbed_.mark_member_faulty(first_index);
  const size_t second_index = draw_member();
  const ClusterNode& first = get_newest_disk(first_index);
  const ClusterNode& second = get_newest_disk(second_index);
  if (first_index == second_index) return Status{};
  testbed_.mark_member_faulty(second_index);
  testbed_.log_fault("disk_swap", fmt::format("{} (member {}) and {} (member {})", first.name, first_index, second.name,
                                              second_index));
  ECVOL_RETURN_IF_ERROR(testbed_.set_node_fault(first, NodeFault::kKilled));
  ECVOL_RETURN_IF_ERROR(testbed_.set_node_fault(second, NodeFault::kKilled));
  for (const char* suffix : {"", ".reservation"}) {
    ECVOL_RETURN_IF_ERROR(exchange_files(first.file_path.string() + suffix, second.file_path.string() + suffix));
  }
  std::swap(members[first_index].disk_indexes.back(), members[second_index].disk_indexes.back());
  ECVOL_RETURN_IF_ERROR(restore_node(first));
  return restore_node(second);
}

// The dead disk returns later with its old content.
Status FaultInjector::replace_dead_disk() {
  const size_t member_index = draw_member();
  const Result<ActiveController> controller = testbed_.find_active_controller();
  if (!controller.ok() || !can_destroy_member(member_index)) return Status{};
  testbed_.mark_member_faulty(member_index);
  ECVOL_RETURN_IF_ERROR(testbed_.set_node_fault(get_newest_disk(member_index), NodeFault::kKilled));
  sleep_randomly(500ms);
  return start_replacement("replace_dead_disk", *controller, member_index);
}

// The member does not become suspect, because the copy must never lower the redundancy.
Status FaultInjector::replace_working_disk() {
  const size_t member_index = random_.draw_between(0, testbed_.get_members().size() - 1);
  const Result<ActiveController> controller = testbed_.find_active_controller();
  if (!controller.ok()) return Status{};
  testbed_.add_suspects(controller->status);
  if (testbed_.get_members()[member_index].is_suspect) return Status{};
  return start_replacement("replace_working_disk", *controller, member_index);
}

Status FaultInjector::start_replacement(const char* fault_name, const ActiveController& controller,
                                        size_t member_index) {
  testbed_.log_fault(fault_name, fmt::format("{} (member {})", get_newest_disk(member_index).name, member_index));
  // Otherwise the copy is later restored over the replacement, as the disk of a former member.
  if (random_.draw_chance(80)) copied_members_.erase(member_index);
  return replace_member(testbed_, controller, member_index);
}

Status FaultInjector::set_disk_offline() {
  const size_t member_index = draw_member();
  const Result<ActiveController> controller = testbed_.find_active_controller();
  if (!controller.ok() || controller->status.state == SetState::kUnavailable) return Status{};
  const bool is_offline = controller->status.members[member_index].is_offline;
  testbed_.mark_member_faulty(member_index);
  Json arguments = {{"index", member_index}};
  if (!is_offline) arguments["is_confirmed"] = true;
  const Status status =
      controller->client.send_request(is_offline ? "disk/online" : "disk/offline", arguments).status();
  testbed_.log_fault(is_offline ? "disk_online" : "disk_offline",
                     fmt::format("member {}: {}", member_index, status.ToString()));
  return Status{};
}

}  // namespace ecvol::campaign
