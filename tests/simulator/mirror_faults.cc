// Gives members several mirrors at once, and checks that a block is readable whenever k members have a current block of
// its row on any connected disk (M13).
#include <cstring>

#include "engine/controller/stored_marks.h"
#include "simulator/fault_injector.h"

namespace ecvol::simulator {
namespace {

constexpr uint64_t kMaxCopyCount = 4;
// A connected disk confirms every checkpoint of an idle set, and the next one records that.
constexpr uint64_t kMaxConfirmationLag = 2;

struct StoredBlock {
  uint32_t member = 0;
  SimulatedDisk* disk = nullptr;
};
using StoredRows = std::vector<std::vector<StoredBlock>>;  // By row, the current blocks on the connected disks.

SimulatedDisk* find_connected_disk(Cluster& cluster, const Checkpoint& checkpoint, const MemberRecord& record) {
  if (record.role == SlotRole::kVacant || record.address.empty() || record.confirmed.term != checkpoint.id.term ||
      record.confirmed.sequence + kMaxConfirmationLag < checkpoint.id.sequence) {
    return nullptr;
  }
  return &cluster.get_disk(record.address);
}

// Follows the checkpoint and the state log on `address`, and none of the controller's memory.
Task<StoredRows> list_current_blocks(Cluster& cluster, std::string address) {
  Scheduler& scheduler = cluster.get_scheduler();
  const Superblock superblock = read_superblock(cluster.get_disk(address)).value();
  const Checkpoint& checkpoint = superblock.checkpoint;
  const Layout& layout = superblock.layout;
  Validity validity(layout);
  Result<DiskHandle> handle = co_await DiskHandle::open_read_only(cluster.get_connector(), address, 1s);
  if (!handle.ok() || !co_await try_load_marks(*handle, superblock, checkpoint, validity))
    scheduler.fail("the state log of {} is unreadable", address);
  StoredRows rows(layout.get_row_count());
  for (uint32_t slot = 0; slot < checkpoint.slots.size(); ++slot) {
    SimulatedDisk* const disk = find_connected_disk(cluster, checkpoint, checkpoint.slots[slot]);
    for (uint64_t row = 0; row < rows.size() && disk != nullptr; ++row) {
      const uint64_t block = layout.get_row_offset(row) / kBlockSize;
      const DiskMedia& media = disk->get_media();
      if (validity.is_block_valid(slot, row) && !media.is_damaged(block) && !media.has_media_error(block))
        rows[row].push_back({checkpoint.get_member(slot), disk});
    }
  }
  co_return rows;
}

// A row outside the checksum table in which two current blocks of one member differ.
std::optional<uint64_t> find_diverged_row(const StoredRows& rows, const Superblock& superblock) {
  for (uint64_t row = 0; row < rows.size(); ++row) {
    if (superblock.checkpoint.checksums.geometry.find_table_row(superblock.layout, row)) continue;
    const uint64_t block = superblock.layout.get_row_offset(row) / kBlockSize;
    std::map<uint32_t, const uint8_t*> contents;
    for (const auto& [member, disk] : rows[row]) {
      const uint8_t* const content = get_content(disk->get_media().get_block(block));
      if (std::memcmp(contents.try_emplace(member, content).first->second, content, kBlockSize) != 0) return row;
    }
  }
  return std::nullopt;
}

uint32_t count_row_members(std::span<const StoredBlock> blocks) {
  BitMask members;
  for (const StoredBlock& block : blocks) members.insert(block.member);
  return members.get_count();
}

}  // namespace

Task<> FaultInjector::interrupt_former_disk() {
  Disks disks;
  for (const MemberStatus& member : monitor_.get_status().members) {
    if (member.former_address.empty()) continue;
    SimulatedDisk& disk = cluster_.get_disk(member.former_address);
    // It may become the member's primary, or have the address of another disk by now.
    if (!monitor_.has_fault(disk) &&
        monitor_.count_lost_members({&disk, &cluster_.get_disk(member.address)}) <= parity_count_) {
      disks = {&disk};
    }
  }
  if (disks.empty()) co_return;
  record_fault("interrupt_former_disk", disks);
  monitor_.begin_fault(*disks[0]);
  co_await interrupt_disk(*disks[0], {}, draw_fault_duration());
  release_disks(disks);
}

Task<> FaultInjector::set_rebuild_paused(bool is_paused) {
  co_await repeat_until_accepted(is_paused ? "pause rebuild" : "resume rebuild",
                                 [=](Controller& controller) { return controller.set_rebuild_paused(is_paused); });
}

// Leaves the rebuild paused, with replacements and copies at random cursors, and former disks with dirty rows.
Task<> FaultInjector::add_mirrors() {
  co_await set_rebuild_paused(true);
  const Disks disks = random_.draw_one_in(4) ? Disks{} : select_disks_to_destroy();
  for (SimulatedDisk* disk : disks) disk->power_off();
  for (SimulatedDisk* disk : disks) {
    const std::optional<uint32_t> index = find_member_index(*disk);
    if (index) co_await repair_member(monitor_.get_status().members[*index]);
  }
  co_await sleep_for(random_.draw_duration({}, options_.absence_timeout / 2));
  for (SimulatedDisk* disk : disks) disk->power_on();
  release_disks(disks);
  for (uint64_t count = random_.draw_between(1, kMaxCopyCount); count > 0; --count) {
    monitor_.poll_status();
    const MemberStatus member = random_.draw_element(monitor_.get_status().members);
    if (member.state != MemberState::kInSync) continue;
    const std::string address = cluster_.add_disk();
    const Status status = co_await call_active_node(
        fmt::format("replace {} by {}", member.index, address),
        [&](Controller& controller) { return controller.replace_disk(member.index, address, {}); });
    if (status.ok()) record_command("copy_disk");
    co_await set_rebuild_paused(false);
    co_await sleep_for(random_.draw_duration({}, random_.draw_choice<Duration>({1ms, 10ms, 100ms})));
    co_await set_rebuild_paused(true);
  }
  co_await sleep_for(random_.draw_duration({}, options_.absence_timeout));
  co_await crash_controller_sometimes();
}

// Makes blocks unreadable until each row is at its limit, which often leaves only a mirror's block of a member.
Task<> FaultInjector::verify_mirrored_rows() {
  const std::string address = monitor_.get_status().members[0].address;
  const Superblock superblock = read_superblock(cluster_.get_disk(address)).value();
  StoredRows rows = co_await list_current_blocks(cluster_, address);
  // The release of an extent may be writing a row.
  for (int attempt = 0; const std::optional<uint64_t> row = find_diverged_row(rows, superblock); ++attempt) {
    if (attempt == 4) scheduler_.fail("M13: two disks of a member have different valid blocks in row {}", *row);
    co_await sleep_for(options_.lease_duration);
    rows = co_await list_current_blocks(cluster_, address);
  }
  std::set<SimulatedDisk*> failing_disks;
  monitor_.begin_unreadable_rows();
  for (uint64_t row = 0; row < rows.size(); ++row) {
    std::vector<StoredBlock>& blocks = rows[row];
    if (!random_.draw_one_in(std::max<uint64_t>(2, rows.size() / 64))) continue;
    random_.shuffle_elements(blocks);
    std::span<const StoredBlock> remaining = blocks;
    for (; count_row_members(remaining.subspan(1)) >= superblock.layout.data_count; remaining = remaining.subspan(1)) {
      remaining.front().disk->add_read_fault(superblock.layout.get_row_offset(row) / kBlockSize, 1,
                                             {.is_cleared_by_write = false});
      failing_disks.insert(remaining.front().disk);
    }
    const auto is_primary = [this](const StoredBlock& block) { return find_member_index(*block.disk).has_value(); };
    if (std::ranges::count_if(remaining, is_primary) < superblock.layout.data_count)
      ++scheduler_.get_counters()["monitor.rows_that_need_a_mirror"];
  }
  co_await crash_controller_sometimes();
  co_await wait_until([&] { return monitor_.get_active_node() != nullptr && is_serving(monitor_.get_status()); },
                      "a takeover with k current blocks of every row");
  co_await workload_.verify_volumes(*monitor_.get_active_node());
  for (SimulatedDisk* disk : failing_disks) disk->clear_read_faults();
  monitor_.end_unreadable_rows(/*repair_timeout=*/{});
}

Task<> FaultInjector::exercise_mirrors() {
  const auto is_settled = [this] {
    const SetStatus& status = monitor_.get_status();
    return monitor_.get_active_node() != nullptr && monitor_.count_lost_members() == 0 &&
           status.state == SetState::kHealthy && status.bad_block_count == 0 &&
           (status.checksums.state == ChecksumState::kComplete || status.checksums.state == ChecksumState::kNoTable);
  };
  co_await wait_until(is_settled, "a healthy set");
  record_fault("exercise_mirrors");
  co_await add_mirrors();
  workload_.suspend();
  // A pause holds no rebuild without redundancy, and its end releases mirrors whose blocks the check would count on.
  co_await wait_until(
      [this] {
        const auto is_lost = [](const MemberStatus& member) { return member.state != MemberState::kInSync; };
        return monitor_.get_active_node() != nullptr &&
               std::ranges::count_if(monitor_.get_status().members, is_lost) < parity_count_;
      },
      "redundancy during the pause");
  // Every disk connects meanwhile, and every complete mirror has its switch.
  co_await sleep_for(2 * options_.absence_timeout);
  co_await wait_until_destaged();
  co_await verify_mirrored_rows();
  workload_.resume();
  co_await set_rebuild_paused(false);
  co_await wait_until(is_settled, "the end of the copies");
}

}  // namespace ecvol::simulator
