// Faults in which reads fail slowly, temporarily or without a media error, as on a failing drive.
#include <fmt/format.h>

#include <numeric>

#include "tools/campaign/fault_injector.h"

namespace ecvol::campaign {
namespace {

// The controller reads a bad block again at least every 16 s. The rest is for that pass.
constexpr Duration kBadBlockRetryTimeout = 20s;

// Returns "OFFSET LENGTH" of `row_count` rows.
std::string draw_rows(const Layout& layout, uint64_t row_count, Random& random) {
  const uint64_t first_row = random.draw_between(0, layout.get_row_count() - row_count);
  return fmt::format("{} {}", layout.get_row_offset(first_row), row_count * kBlockSize);
}

std::string draw_large_range(const Layout& layout, Random& random) {
  return draw_rows(layout, layout.get_row_count() / random.draw_choice<uint64_t>({1, 2, 8}), random);
}

}  // namespace

// The sectors fail until they are written, and the episode ends only when the scrub has passed them.
Status FaultInjector::add_failing_sectors() {
  const size_t member_index = draw_member();
  const ClusterNode& disk = get_newest_disk(member_index);
  if (testbed_.get_node_fault(disk) != NodeFault::kNone || !can_destroy_member(member_index)) return Status{};
  testbed_.mark_member_faulty(member_index);
  has_media_errors_ = true;
  const bool is_timeout = random_.draw_chance(50);
  std::vector<std::string> commands(random_.draw_between(1, 3));
  for (std::string& command : commands) {
    command =
        (is_timeout ? "read-timeout " : "io-error ") + draw_rows(testbed_.get_first_superblock().layout, 1, random_);
    ECVOL_RETURN_IF_ERROR(testbed_.get_cluster().send_disk_command(disk, command).status());
  }
  testbed_.log_fault(is_timeout ? "timeout_sectors" : "io_error_sectors",
                     fmt::format("{} (member {}) {}", disk.name, member_index, fmt::join(commands, ", ")));
  return start_scrub();
}

// The disk is slow and cannot read a large range, until it is restored.
Status FaultInjector::degrade_disk() {
  const size_t member_index = draw_member();
  const ClusterNode& disk = get_newest_disk(member_index);
  if (testbed_.get_node_fault(disk) != NodeFault::kNone || !can_destroy_member(member_index)) return Status{};
  const std::string range = draw_large_range(testbed_.get_first_superblock().layout, random_);
  const std::string command = fmt::format("media-error {} delay={}ms", range, random_.draw_choice({0, 500}));
  testbed_.log_fault("degraded_disk", fmt::format("{} (member {}) {}", disk.name, member_index, command));
  ECVOL_RETURN_IF_ERROR(make_unreadable(member_index, command));
  ECVOL_RETURN_IF_ERROR(testbed_.get_cluster().send_disk_command(disk, "latency 100ms").status());
  return random_.draw_chance(50) ? replace_dead_disk() : start_scrub();
}

// More than p members cannot read the same rows for up to 2 s, and then for `media_error_overlap`. No
// block may stay bad afterwards.
Status FaultInjector::add_transient_media_errors() {
  std::vector<size_t> indexes(testbed_.get_members().size());
  std::iota(indexes.begin(), indexes.end(), 0);
  std::erase_if(indexes,
                [&](size_t index) { return testbed_.get_node_fault(get_newest_disk(index)) != NodeFault::kNone; });
  if (indexes.size() <= testbed_.get_parity_count()) return Status{};
  random_.shuffle_elements(indexes);
  indexes.resize(testbed_.get_parity_count() + 1);
  const std::string command = "media-error " + draw_large_range(testbed_.get_first_superblock().layout, random_);
  has_transient_errors_ = true;
  testbed_.log_fault("transient_media_errors", fmt::format("members {}: {}", fmt::join(indexes, ", "), command));
  // A copy may give a member a newer disk meanwhile.
  std::vector<ClusterNode> disks;
  for (const size_t index : indexes) {
    disks.push_back(get_newest_disk(index));
    ECVOL_RETURN_IF_ERROR(make_unreadable(index, command));
  }
  if (random_.draw_chance(50)) ECVOL_RETURN_IF_ERROR(start_scrub());
  std::this_thread::sleep_for(random_.draw_duration(200ms, 2s));
  ECVOL_RETURN_IF_ERROR(overlap_media_errors());
  for (const ClusterNode& disk : disks) ECVOL_RETURN_IF_ERROR(restore_node(disk));
  testbed_.bad_block_deadline = testbed_.get_writer().get_time() + kBadBlockRetryTimeout;
  return Status{};
}

// None of these faults destroys data.
Status FaultInjector::overlap_media_errors() {
  const history::Timestamp end_time = testbed_.get_writer().get_time() + options_.media_error_overlap;
  while (testbed_.get_writer().get_time() < end_time) {
    detect_spare_activation();
    const auto inject_fault =
        random_.draw_choice({&FaultInjector::disconnect_disk_briefly, &FaultInjector::copy_random_member,
                             &FaultInjector::kill_controller, &FaultInjector::start_scrub});
    ECVOL_RETURN_IF_ERROR((this->*inject_fault)());
    std::this_thread::sleep_for(random_.draw_duration(0s, options_.media_error_overlap / 2));
  }
  return Status{};
}

Status FaultInjector::disconnect_disk_briefly() {
  const size_t member_index = random_.draw_between(0, testbed_.get_members().size() - 1);
  const ClusterNode& disk = get_newest_disk(member_index);
  if (testbed_.get_node_fault(disk) != NodeFault::kNone) return Status{};
  ECVOL_RETURN_IF_ERROR(disconnect_disk(member_index));
  std::this_thread::sleep_for(random_.draw_duration(500ms, 4s));
  return random_.draw_chance(70) ? restore_node(disk) : Status{};
}

// Unlike replace_working_disk(), this also copies a member that has media errors.
Status FaultInjector::copy_random_member() {
  const size_t member_index = draw_member();
  const Result<ActiveController> controller = testbed_.find_active_controller();
  if (!controller.ok() || !controller->status.members[member_index].is_reachable) return Status{};
  return start_replacement("copy_during_media_errors", *controller, member_index);
}

Status FaultInjector::make_unreadable(size_t member_index, const std::string& command) {
  const ClusterNode& disk = get_newest_disk(member_index);
  testbed_.mark_member_faulty(member_index);
  has_media_errors_ = true;
  ECVOL_RETURN_IF_ERROR(testbed_.set_node_fault(disk, NodeFault::kUnreadable));
  return testbed_.get_cluster()
      .send_disk_command(disk, random_.draw_chance(50) ? command : command + " persistent")
      .status();
}

}  // namespace ecvol::campaign
