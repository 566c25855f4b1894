// Faults in which a disk returns wrong bytes and no error (promise P6).
#include "simulator/checksum_area.h"
#include "simulator/fault_injector.h"

namespace ecvol::simulator {

FaultInjector::Disks FaultInjector::select_disk_to_corrupt() {
  // The promise begins when a set has all its checksums.
  const ChecksumState state = monitor_.get_status().checksums.state;
  if (has_excess_faults_ || (state != ChecksumState::kComplete && state != ChecksumState::kLoading)) return {};
  if (!cluster_.get_options().format.checksum_table && state != ChecksumState::kComplete) return {};
  Disks disks = select_disks(1, /*is_destructive=*/true);
  // A scrub does not read the incoming disk of a copy.
  if (!disks.empty() && !find_member_index(*disks[0])) release_disks(std::exchange(disks, {}));
  if (!disks.empty()) ++latent_damage_count_;
  return disks;
}

uint64_t FaultInjector::draw_corruptible_block(SimulatedDisk& disk) {
  const DiskDescription& layout = cluster_.get_layout();
  if (random_.draw_one_in(6)) {
    const Result<Superblock> superblock = read_superblock(disk);
    if (superblock.ok() && random_.draw_one_in(2)) return superblock->get_state_log_offset() / kBlockSize;
    monitor_.record_superblock_fault(disk);
    return random_.draw_below(2) * kSuperblockSlotSize / kBlockSize;
  }
  if (random_.draw_one_in(3)) {
    // The first segments are used most, and the segment table is at the end.
    const uint64_t distance = random_.draw_below(layout.journal_size / random_.draw_choice<uint64_t>({1, 8, 32}));
    return (layout.journal_offset + (random_.draw_one_in(4) ? layout.journal_size - 1 - distance : distance)) /
           kBlockSize;
  }
  const std::vector<uint64_t> home_blocks = get_written_home_blocks(disk);
  if (!home_blocks.empty() && random_.draw_one_in(2)) return random_.draw_element(home_blocks);
  return (layout.stripe_area_offset + random_.draw_below(layout.stripe_area_size)) / kBlockSize;
}

Task<> FaultInjector::flip_bits() {
  const Disks disks = select_disk_to_corrupt();
  if (disks.empty()) co_return;
  record_fault("flip_bits", disks);
  for (uint64_t count = random_.draw_between(1, 60); count > 0; --count)
    disks[0]->get_media().flip_bits(draw_corruptible_block(*disks[0]), random_.draw_choice<uint64_t>({1, 1, 3, 1000}));
  co_await crash_controller_sometimes();
  co_await sleep_for(draw_fault_duration());
  co_await repair_corruption(*disks[0]);
}

Task<> FaultInjector::lose_writes() {
  return disturb_writes(WriteFault::Kind::kLost, "lose_writes");
}

Task<> FaultInjector::misdirect_writes() {
  return disturb_writes(WriteFault::Kind::kMisdirected, "misdirect_writes");
}

Task<> FaultInjector::disturb_writes(WriteFault::Kind kind, std::string name) {
  const Disks disks = select_disk_to_corrupt();
  if (disks.empty()) co_return;
  record_fault(name, disks);
  SimulatedDisk& disk = *disks[0];
  const auto rarity = random_.draw_choice<uint64_t>({1, 3, 20});
  disk.set_write_fault_function([&, kind, rarity](const OperationInfo&, uint64_t block) {
    if (!random_.draw_one_in(rarity)) return WriteFault{};
    if (block < kStateLogOffset / kBlockSize) monitor_.record_superblock_fault(disk);
    return WriteFault{kind, draw_corruptible_block(disk)};
  });
  co_await sleep_for(draw_fault_duration());
  co_await crash_controller_sometimes();
  co_await sleep_for(draw_fault_duration());
  disk.set_write_fault_function(nullptr);
  co_await repair_corruption(disk);
}

// Ends the fault with a scrub, which must leave no wrong block in the rows of the catalog and the volumes.
Task<> FaultInjector::repair_corruption(SimulatedDisk& disk) {
  // A replacement becomes the target of a copy if its former disk returns, and a scrub reads no such target.
  const auto is_disk = [&](const std::string& address) {
    return !address.empty() && &cluster_.get_disk(address) == &disk;
  };
  const auto can_be_copy_target = [&](const MemberStatus& member) {
    return is_disk(member.incoming_address) || (!member.former_address.empty() && is_disk(member.address));
  };
  co_await wait_until([&] { return std::ranges::none_of(monitor_.get_status().members, can_be_copy_target); },
                      "the end of the rebuild of " + disk.get_name());
  co_await complete_scrub();
  // An unused row of the checksum table may keep its garbage, as a part of a valid codeword.
  const bool has_table = cluster_.get_options().format.checksum_table.has_value();
  const VolumeArea volume_area(cluster_);
  const std::set<uint64_t>& damaged_blocks = disk.get_media().get_damaged_blocks();
  co_await wait_until(
      [&] {
        // A misdirected block of zeros may have made a damaged block right again.
        return !find_member_index(disk) || std::ranges::none_of(damaged_blocks, [&](uint64_t block) {
          return has_table && volume_area.contains(block) &&
                 !is_all_zero({get_content(disk.get_media().get_block(block)), kBlockSize});
        });
      },
      "the repair of the corrupt blocks of " + disk.get_name());
  --latent_damage_count_;
  release_disks({&disk});
}

// Runs alone, on an idle set: without checksums, a write to a corrupt row is outside the promises.
Task<> FaultInjector::corrupt_block_without_checksum() {
  if (parity_count_ < 2 || cluster_.get_options().engine.added_checksum_table) co_return;
  co_await wait_until([&] { return monitor_.count_lost_members() == 0; }, "a healthy set");
  workload_.suspend();
  co_await wait_until_destaged();
  co_await wait_until([&] { return monitor_.get_status().freeing_bytes == 0; }, "the end of freeing");
  SimulatedDisk* const disk = random_.draw_element(monitor_.get_set_disks());
  if (const std::vector<uint64_t> blocks = get_written_home_blocks(*disk); !blocks.empty()) {
    record_fault("corrupt_block", {disk});
    monitor_.set_bad_blocks_expected(true);
    disk->get_media().corrupt_block(random_.draw_element(blocks));
    co_await complete_scrub();
    Node& node = *monitor_.get_active_node();
    const Result<std::vector<BadBlock>> bad_blocks =
        co_await cluster_.call_node(node, node.controller->list_bad_blocks(9));
    if (!bad_blocks.ok() || bad_blocks->size() > 1) scheduler_.fail("one corrupt block is not listed as at most one");
    for (const BadBlock& block : *bad_blocks) {
      if (block.volume_name.empty()) continue;  // The controller repairs the catalog by itself.
      if (co_await workload_.try_free_log_block(node, block)) continue;
      record_command("resolve_bad_block");
      co_await repeat_until_accepted("resolve", [&](Controller& controller) {
        return controller.resolve_bad_block(block.volume_name, block.offset, BadBlockChoice::kDecoded);
      });
    }
    co_await wait_until_destaged();
    co_await wait_until([&] { return monitor_.get_status().bad_block_count == 0; }, "the repair of the bad block");
    co_await wait_until_destaged();
    monitor_.set_bad_blocks_expected(false);
  }
  workload_.resume();
}

// Only the parity reveals the wrong blocks, and cannot locate them. So they may become bad, but give no wrong answer.
Task<> FaultInjector::corrupt_disk_during_recomputation() {
  monitor_.poll_status();
  if (monitor_.is_data_loss_permitted() || monitor_.get_status().checksums.state != ChecksumState::kComplete) co_return;
  const Result<Superblock> superblock = read_superblock(monitor_.get_member_disk(0));
  if (!superblock.ok()) co_return;
  const Layout& layout = superblock->layout;
  const ChecksumRecord& record = superblock->checkpoint.checksums;
  if (record.log_head == record.log_tail) co_return;
  SimulatedDisk& disk = monitor_.get_member_disk(random_.draw_below(cluster_.get_member_count()));
  record_fault("corrupt_disk_during_recomputation", {&disk});
  monitor_.permit_data_loss();
  for (const uint64_t row : list_sequence_rows(layout, record.geometry, record.log_head - 1)) {
    for (const uint32_t member : layout.get_all_members())
      monitor_.get_member_disk(member).get_media().corrupt_block(layout.get_row_offset(row) / kBlockSize);
  }
  const auto is_in_volume_row = [&](uint64_t block) {
    const uint64_t row = block - layout.get_row_offset(0) / kBlockSize;
    return row >= layout.get_first_volume_extent() * layout.get_extent_row_count() && row < layout.get_row_count() &&
           !record.geometry.find_table_row(layout, row);
  };
  for (const uint64_t block : get_written_home_blocks(disk)) {
    if (is_in_volume_row(block) && random_.draw_one_in(32)) disk.get_media().flip_bits(block);
  }
  disk.set_write_fault_function([&](const OperationInfo&, uint64_t block) {
    return is_in_volume_row(block) && random_.draw_one_in(16) ? WriteFault{WriteFault::Kind::kLost} : WriteFault{};
  });
  co_await crash_controller();
  co_await sleep_for(options_.lease_duration + draw_fault_duration());
  disk.set_write_fault_function(nullptr);
}

// The set, which is like one of format version 1, is taken over by a release with checksums.
Task<> FaultInjector::upgrade_controllers() {
  if (cluster_.get_options().engine.added_checksum_table) co_return;
  record_command("upgrade");
  cluster_.upgrade_controllers({.block_row_count = 16,
                                .region_row_count = 2,
                                .step_region_count = 4,
                                .has_replica_extents = random_.draw_one_in(2)});
  co_await crash_controller();
}

}  // namespace ecvol::simulator
