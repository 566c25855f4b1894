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

// More than p members cannot read the same rows for up to 2 s. No block may stay bad afterwards.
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
  for (const size_t index : indexes) ECVOL_RETURN_IF_ERROR(make_unreadable(index, command));
  if (random_.draw_chance(50)) ECVOL_RETURN_IF_ERROR(start_scrub());
  std::this_thread::sleep_for(random_.draw_duration(200ms, 2s));
  for (const size_t index : indexes) ECVOL_RETURN_IF_ERROR(restore_node(get_newest_disk(index)));
  testbed_.bad_block_deadline = testbed_.get_writer().get_time() + kBadBlockRetryTimeout;
  return Status{};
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
