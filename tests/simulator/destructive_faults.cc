// Faults that destroy data on a disk.
#include "engine/checksum/row_verifier.h"
#include "simulator/checksum_area.h"
#include "simulator/fault_injector.h"

namespace ecvol::simulator {

// The worst time for a disk loss is a crash at the same instant, because only the journal has the recent writes.
Task<> FaultInjector::crash_controller_sometimes() {
  if (random_.draw_one_in(2)) co_await crash_controller();
}

Task<> FaultInjector::kill_disks() {
  const Disks disks = select_disks_to_destroy();
  if (disks.empty()) co_return;
  record_fault("kill_disks", disks);
  for (SimulatedDisk* disk : disks) {
    if (random_.draw_one_in(4)) {
      disk->set_paused(true);
    } else {
      disk->power_off();
    }
    replacement_times_[disk] = get_time() + random_.draw_duration({}, 2 * options_.absence_timeout);
  }
  co_await crash_controller_sometimes();
}

Task<> FaultInjector::kill_disk_with_spare() {
  const std::string address = cluster_.add_disk();
  const Status status = co_await call_active_node(
      "add spare " + address, [&](Controller& controller) { return controller.add_spare(address); });
  if (!status.ok()) co_return;
  record_command("add_spare");
  monitor_.poll_status();
  const Disks disks = select_disks(1, /*is_destructive=*/true);
  if (disks.empty()) co_return;
  record_fault("kill_disk_with_spare", disks);
  disks[0]->power_off();
  co_await crash_controller_sometimes();
  // The spare may have replaced an absent member at once, and then be the disk that died.
  if (SimulatedDisk& spare = cluster_.get_disk(address); &spare != disks[0]) co_await wait_for_spare(*disks[0], spare);
  replacement_times_[disks[0]] = get_time();
}

// Fails the run if the spare stays unused although the set has had no outage. Returns early if other faults keep
// causing one.
Task<> FaultInjector::wait_for_spare(SimulatedDisk& dead_disk, SimulatedDisk& spare) {
  const Duration timeout = options_.spare_timeout + 4 * options_.absence_timeout;
  const TimePoint start_time = get_time();
  for (; get_time() < start_time + 3 * timeout; co_await sleep_for(5ms)) {
    if (const Result<Superblock> superblock = read_superblock(spare); superblock.ok() && superblock->has_checkpoint()) {
      ++scheduler_.get_counters()["monitor.used_spares"];
      co_return;
    }
    // A member that another disk has replaced, or that is being copied to one, needs no spare.
    const std::optional<uint32_t> index = find_member_index(dead_disk);
    if (!index || !monitor_.get_status().members[*index].incoming_address.empty()) co_return;
    if (get_time() > start_time + timeout && !monitor_.was_outage_since(get_time() - timeout)) {
      scheduler_.report_violation("P5: spare {} is unused {} s after {} died; status: {}", spare.get_name(),
                                  to_seconds(get_time() - start_time), dead_disk.get_name(),
                                  describe_status(monitor_.get_status()));
    }
  }
}

Task<> FaultInjector::blank_disks() {
  const Disks disks = select_disks_to_destroy();
  if (disks.empty()) co_return;
  record_fault("blank_disks", disks);
  for (SimulatedDisk* disk : disks) {
    monitor_.allow_cursor_reset(*disk);
    disk->restore_image({});
  }
  release_disks(disks);
  co_await crash_controller_sometimes();
}

Task<> FaultInjector::roll_disk_back() {
  SimulatedDisk* const disk = random_.draw_element(monitor_.get_set_disks());
  const DiskImage image = disk->get_media().copy_image();
  co_await sleep_for(random_.draw_duration(
      {}, random_.draw_choice<Duration>({options_.checkpoint_interval, 3 * options_.checkpoint_interval, 300ms})));
  monitor_.poll_status();
  if (monitor_.has_fault(*disk) || !find_member_index(*disk) || monitor_.count_lost_members({disk}) > parity_count_) {
    co_return;
  }
  record_fault("roll_disk_back", {disk});
  monitor_.begin_fault(*disk);
  monitor_.allow_cursor_reset(*disk);
  ++latent_damage_count_;
  disk->restore_image(image);
  co_await crash_controller_sometimes();
  co_await sleep_for(random_.draw_duration({}, options_.absence_timeout));
  workload_.suspend();
  co_await wait_until_destaged(/*skips_damaged_rows=*/has_excess_faults_);
  workload_.resume();
  --latent_damage_count_;
  monitor_.end_fault(*disk);
}

Task<> FaultInjector::replace_working_disk() {
  const uint32_t index = random_.draw_below(cluster_.get_member_count());
  // The member may be absent or rebuilding by the time the command arrives, and is then given up.
  SimulatedDisk& disk = monitor_.get_member_disk(index);
  if (monitor_.count_lost_members({&disk}) > parity_count_) co_return;
  record_fault("replace_working_disk", {&disk});
  monitor_.begin_fault(disk);
  const std::string address = cluster_.add_disk();
  const Status status =
      co_await call_active_node(fmt::format("replace {} by {}", index, address),
                                [&](Controller& controller) { return controller.replace_disk(index, address, {}); });
  if (status.ok()) record_command("copy_disk");
  monitor_.end_fault(disk);
}

// The pause stands for the hours of a real rebuild.
Task<> FaultInjector::return_replaced_disks() {
  const Disks disks = select_disks_to_destroy();
  if (disks.empty()) co_return;
  record_fault("return_replaced_disks", disks);
  for (SimulatedDisk* disk : disks) disk->power_off();
  for (SimulatedDisk* disk : disks) {
    const std::optional<uint32_t> index = find_member_index(*disk);
    if (index) co_await repair_member(monitor_.get_status().members[*index]);
  }
  co_await sleep_for(random_.draw_duration({}, options_.absence_timeout / 2));
  (co_await call_active_node("pause rebuild", [](Controller& controller) {
    return controller.set_rebuild_paused(true);
  })).IgnoreError();
  for (SimulatedDisk* disk : disks) disk->power_on();
  co_await sleep_for(
      random_.draw_duration(options_.absence_timeout, options_.spare_timeout + 3 * options_.absence_timeout));
  co_await crash_controller_sometimes();
  release_disks(disks);
  co_await resume_rebuild();
}

// A real copy lasts much longer than the spare timeout. This one does because the rebuild is paused.
Task<> FaultInjector::interrupt_long_copy() {
  const Status status = co_await call_active_node(
      "pause rebuild", [](Controller& controller) { return controller.set_rebuild_paused(true); });
  if (status.ok()) {
    co_await replace_working_disk();
    if (random_.draw_one_in(2)) co_await kill_disk_with_spare();
    co_await sleep_for(random_.draw_duration(options_.spare_timeout, 2 * options_.spare_timeout));
    monitor_.poll_status();
    Disks targets = monitor_.get_set_disks();
    std::erase_if(targets, [&](SimulatedDisk* disk) { return find_member_index(*disk) || monitor_.has_fault(*disk); });
    if (!targets.empty() && monitor_.count_lost_members(targets) <= parity_count_) {
      targets.resize(1);
      record_fault("interrupt_long_copy", targets);
      monitor_.begin_fault(*targets[0]);
      co_await interrupt_disk(*targets[0], {}, draw_fault_duration());
      release_disks(targets);
    }
  }
  co_await resume_rebuild();
}

std::vector<uint64_t> FaultInjector::get_written_home_blocks(SimulatedDisk& disk) const {
  const uint64_t first_block = cluster_.get_layout().stripe_area_offset / kBlockSize;
  std::vector<uint64_t> blocks;
  for (uint64_t row = 0; row < cluster_.get_layout().stripe_area_size / kBlockSize; ++row) {
    const Block& content = disk.get_media().get_block(first_block + row);
    if (content && !is_all_zero(content.get_bytes())) blocks.push_back(first_block + row);
  }
  return blocks;
}

// Returns when a scrub that started after the call has finished.
Task<> FaultInjector::complete_scrub() {
  const auto is_scrub_idle = [&] {
    Node* const node = monitor_.get_active_node();
    if (node == nullptr) return false;
    const SetStatus status = node->controller->get_status();
    return is_serving(status) && status.scrub.state == ScrubState::kIdle;
  };
  co_await wait_until(is_scrub_idle, "the end of the previous scrub");
  co_await repeat_until_accepted("scrub", [](Controller& controller) { return controller.start_scrub(1); });
  co_await wait_until(is_scrub_idle, "the end of the scrub");
}

Task<> FaultInjector::add_media_errors() {
  const Disks disks = select_disks(1, /*is_destructive=*/true);
  if (disks.empty()) co_return;
  record_fault("add_media_errors", disks);
  ++latent_damage_count_;
  DiskMedia& media = disks[0]->get_media();
  const std::vector<uint64_t> home_blocks = get_written_home_blocks(*disks[0]);
  for (uint64_t count = random_.draw_between(1, 40); count > 0; --count) {
    const bool is_home = !home_blocks.empty() && random_.draw_one_in(2);
    media.set_media_error(is_home ? random_.draw_element(home_blocks) : random_.draw_below(media.get_block_count()));
  }
  co_await crash_controller_sometimes();
  co_await sleep_for(draw_fault_duration());
  const bool was_member = find_member_index(*disks[0]).has_value();
  co_await complete_scrub();
  // A scrub does not read the target of a copy, which may have become a member meanwhile.
  if (!was_member && find_member_index(*disks[0])) co_await complete_scrub();
  const DiskDescription& layout = cluster_.get_layout();
  for (uint64_t offset = 0; offset < layout.journal_size && find_member_index(*disks[0]); offset += kBlockSize) {
    if (media.has_media_error((layout.journal_offset + offset) / kBlockSize))
      scheduler_.fail("J9: the scrub left a media error at journal offset {} of {}", offset, disks[0]->get_name());
  }
  // The scrub does not read free extents.
  media.clear_media_errors();
  --latent_damage_count_;
  release_disks(disks);
}

void FaultInjector::add_excess_media_errors() {
  Disks disks = monitor_.get_set_disks();
  std::vector<uint64_t> blocks = get_written_home_blocks(*random_.draw_element(disks));
  // Losing both copies of the catalog would stop the volume operations.
  const Layout layout = *compute_layout(cluster_.get_options().format, cluster_.get_disk_size());
  const uint64_t first_offset = layout.get_row_offset(layout.get_first_volume_extent() * layout.get_extent_row_count());
  std::erase_if(blocks, [&](uint64_t block) { return block * kBlockSize < first_offset; });
  if (blocks.empty() || random_.draw_one_in(2)) return;
  record_fault("add_excess_media_errors");
  monitor_.permit_data_loss();
  for (uint64_t count = random_.draw_between(1, 6); count > 0; --count) {
    const uint64_t block = random_.draw_element(blocks);
    random_.shuffle_elements(disks);
    for (SimulatedDisk* disk : std::span(disks).first(random_.draw_between(1, parity_count_ + 2))) {
      disk->get_media().set_media_error(block);
    }
  }
}

// Permanent damage beyond p holds a copy or the merge, and held writes can hold a journal's tail.
bool FaultInjector::is_discard_required() const {
  const SetStatus& status = monitor_.get_status();
  const auto is_being_copied = [](const MemberStatus& member) { return !member.incoming_address.empty(); };
  return monitor_.is_data_loss_permitted() && (status.undestageable_bytes != 0 || status.checksums.is_merge_blocked ||
                                               std::ranges::any_of(status.members, is_being_copied));
}

Task<> FaultInjector::discard_bad_blocks() {
  Node* const node = monitor_.get_active_node();
  if (node == nullptr) co_return;
  record_command("discard_bad_blocks");
  uint64_t first_row = 0;
  do {
    const Result<DiscardProgress> part = co_await cluster_.call_node(
        *node, node->controller->discard_bad_blocks("", first_row, DistrustedBlockChoice::kDiscard));
    first_row = part.ok() ? part->next_row : 0;
  } while (first_row != 0);
}

// Fails the run if a row outside the checksum table has wrong parity that only a scrub would repair.
Task<> FaultInjector::check_stored_parity() {
  co_await wait_until(
      [&] {
        const SetStatus& status = monitor_.get_status();
        return status.state == SetState::kHealthy && status.freeing_bytes == 0 && status.destage_backlog_bytes == 0 &&
               std::ranges::none_of(status.members, &MemberStatus::repairable_bytes);
      },
      "the repair of the marked blocks");
  const Layout layout = compute_cluster_layout(cluster_.get_options());
  const Result<Superblock> superblock = read_superblock(monitor_.get_member_disk(0));
  if (!superblock.ok()) scheduler_.fail("member 0 has no superblock: {}", superblock.status().ToString());
  const ErasureCode code(layout.data_count, layout.parity_count);
  const AlignedBuffer parity_buffer(layout.parity_count * kBlockSize);
  CodewordBuffers parities;
  for (const uint32_t position : layout.get_parity_positions())
    parities[position] = parity_buffer.data() + (position - layout.data_count) * kBlockSize;
  for (uint64_t row = 0; row < layout.get_row_count(); ++row) {
    if (superblock->checkpoint.checksums.geometry.find_table_row(layout, row)) continue;
    RowEvidence evidence{.row = row, .available = layout.get_all_members()};
    for (const uint32_t position : evidence.available) {
      const DiskMedia& media = monitor_.get_member_disk(layout.get_member(row, position)).get_media();
      const Block& block = media.get_block(layout.get_row_offset(row) / kBlockSize);
      evidence.blocks[position] = (block ? block : Block::get_zero_block()).data();
    }
    code.compute_positions(kBlockSize, layout.get_data_positions(), evidence.blocks, layout.get_parity_positions(),
                           parities);
    if (!find_differing_blocks(evidence, layout.get_data_positions(), parities).is_empty())
      scheduler_.fail("P5: row {} has wrong parity after the overwrite of the bad blocks", row);
  }
}

Task<> FaultInjector::repair_data_loss() {
  if (!monitor_.is_data_loss_permitted()) co_return;
  co_await wait_until_destaged(/*skips_damaged_rows=*/true);
  co_await complete_scrub();
  // The overwrites must end the damage with a discard and without one.
  const bool is_discarded = random_.draw_one_in(2);
  if (is_discarded) co_await discard_bad_blocks();
  co_await workload_.overwrite_bad_blocks(*monitor_.get_active_node(), is_discarded);
  co_await wait_until([&] { return monitor_.get_status().checksums.state != ChecksumState::kRecomputing; },
                      "the recomputation of the checksums");
  co_await wait_until_destaged();
  for (SimulatedDisk* disk : monitor_.get_set_disks()) disk->get_media().clear_media_errors();
  co_await check_stored_parity();
  // Only now can a window find that a row of the checksum table is lost.
  co_await complete_scrub();
  co_await wait_until([&] { return monitor_.get_status().checksums.state != ChecksumState::kRecomputing; },
                      "the recomputation of the checksums");
}

}  // namespace ecvol::simulator
