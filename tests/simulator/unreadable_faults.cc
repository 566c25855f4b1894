// Faults in which reads fail slowly, temporarily or without a media error, as on a failing drive.
#include "engine/session/timeouts.h"
#include "simulator/checksum_area.h"
#include "simulator/fault_injector.h"

namespace ecvol::simulator {

// Sectors that return EIO or time out must be repaired like those with a media error.
Task<> FaultInjector::add_failing_sectors() {
  if (has_excess_faults_) co_return;
  const Disks disks = select_disks(1, /*is_destructive=*/true);
  if (disks.empty()) co_return;
  SimulatedDisk& disk = *disks[0];
  const bool was_member = find_member_index(disk).has_value();
  const bool is_timeout = random_.draw_one_in(2);
  record_fault(is_timeout ? "add_timeout_sectors" : "add_io_error_sectors", disks);
  ++latent_damage_count_;
  const ReadFault fault{.kind = is_timeout ? ReadFault::Kind::kTimeout : ReadFault::Kind::kIoError,
                        .delay = random_.draw_one_in(2)
                                     ? Duration()
                                     : (is_timeout ? 5 * options_.absence_timeout : options_.absence_timeout / 4)};
  const std::vector<uint64_t> home_blocks = get_written_home_blocks(disk);
  for (uint64_t count = random_.draw_between(1, 3); count > 0; --count) {
    const bool is_home = !home_blocks.empty() && !random_.draw_one_in(4);
    disk.add_read_fault(is_home ? random_.draw_element(home_blocks) : draw_unreadable_range().first_block, 1, fault);
  }
  co_await crash_controller_sometimes();
  co_await sleep_for(draw_fault_duration());
  co_await complete_scrub();
  // A scrub reads neither the target of a copy, nor free extents, nor unused rows of the checksum table.
  const bool has_table = cluster_.get_options().format.checksum_table.has_value();
  const VolumeArea volume_area(cluster_);
  const auto is_unrepaired = [&](uint64_t block) {
    return has_table && volume_area.contains(block) && disk.has_read_fault(block);
  };
  co_await wait_until(
      [&] {
        return !was_member || !find_member_index(disk) ||
               std::ranges::none_of(get_written_home_blocks(disk), is_unrepaired);
      },
      "the repair of the failing sectors of " + disk.get_name());
  disk.clear_read_faults();
  co_await sleep_for(is_timeout ? 5 * options_.absence_timeout : fault.delay);  // A read may just have started to fail.
  --latent_damage_count_;
  release_disks(disks);
}

// The disk is slow and cannot read a large range, during a scrub or the rebuild of another member.
Task<> FaultInjector::degrade_disk() {
  if (has_excess_faults_) co_return;
  const Disks disks = select_disks(1, /*is_destructive=*/true);
  if (disks.empty()) co_return;
  record_fault("degrade_disk", disks);
  SimulatedDisk& disk = *disks[0];
  ++latent_damage_count_;
  const Duration latency = options_.absence_timeout / random_.draw_choice({10, 10, 100});
  const Duration failure_delay = random_.draw_choice<Duration>({0ms, options_.absence_timeout / 2});
  disk.set_delay_function([latency](const OperationInfo&) { return latency; });
  const BlockRange range = draw_unreadable_range();
  disk.add_read_fault(range.first_block, range.block_count,
                      {.delay = failure_delay, .is_cleared_by_write = random_.draw_one_in(2)});
  co_await (random_.draw_one_in(2) ? kill_disks() : start_scrub());
  co_await sleep_for(random_.draw_duration({}, 4 * options_.io_timeout));
  if (random_.draw_one_in(3)) {
    scheduler_.trace("{} fails permanently", disk.get_name());
    disk.power_off();
    replacement_times_[&disk] = get_time();
  } else {
    scheduler_.trace("{} recovers", disk.get_name());
    disk.set_delay_function(nullptr);
    disk.clear_read_faults();
    co_await sleep_for(latency + failure_delay);
    co_await complete_scrub();
    release_disks(disks);
  }
  --latent_damage_count_;
}

// More than p members cannot read the same range for a time. Requests may fail meanwhile, but afterwards every block
// must be readable without an operator. A rebuild may be running, and replaced disks may return. Errors that outlast
// the engine's timers also overlap a copy, a spare or an absence.
Task<> FaultInjector::add_transient_media_errors() {
  TaskGroup other_faults;
  const bool is_long = random_.draw_one_in(2);
  if (is_long && random_.draw_one_in(3)) {
    other_faults.spawn(return_replaced_disks());
  } else if (random_.draw_one_in(2)) {
    co_await kill_disks();
  }
  co_await sleep_for(draw_fault_duration());
  monitor_.poll_status();
  const uint64_t dead_count = std::ranges::count_if(
      monitor_.get_set_disks(), [&](const SimulatedDisk* disk) { return monitor_.has_fault(*disk); });
  const uint64_t min_count = parity_count_ + 1 - std::min<uint64_t>(dead_count, parity_count_);
  const Disks disks = select_disks(random_.draw_between(min_count, min_count + 1), /*is_destructive=*/false);
  if (disks.empty()) co_return co_await other_faults.join();
  record_fault(is_long ? "add_long_media_errors" : "add_transient_media_errors", disks);
  monitor_.begin_unreadable_rows();
  const BlockRange range = is_long ? draw_volume_range() : draw_unreadable_range();
  const Duration max_duration = is_long ? 8 * options_.spare_timeout : options_.io_timeout;
  const ReadFault fault{.delay = random_.draw_choice<Duration>({0ms, 0ms, options_.absence_timeout / 10}),
                        .duration = random_.draw_duration(1ms, max_duration),
                        .is_cleared_by_write = random_.draw_one_in(2)};
  for (SimulatedDisk* disk : disks) disk->add_read_fault(range.first_block, range.block_count, fault);
  if (random_.draw_one_in(2)) other_faults.spawn(start_scrub());
  if (is_long) other_faults.spawn(disturb_unreadable_rows(disks, fault.duration));
  co_await sleep_for(fault.duration / 2);
  if (random_.draw_one_in(4)) other_faults.spawn(crash_controller());
  co_await sleep_for(fault.duration / 2 + fault.delay);
  scheduler_.trace("the transient media errors have ended");
  // The rows are read again within the retry interval, and each member's repair then obeys the rebuild's cap.
  const Duration retry_interval = Timeouts(options_).max_repair_retry_interval;
  const uint64_t cap = options_.pacer.max_bytes_per_second;
  const Duration repair_duration(cap == 0 ? 0 : disks.size() * range.block_count * kBlockSize * 1'000'000'000 / cap);
  monitor_.end_unreadable_rows(retry_interval + repair_duration);
  release_disks(disks);
  co_await other_faults.join();
  // The monitor fails the run if a block is still bad at its deadline.
  TimePoint damage_time = get_time();
  co_await wait_until(
      [&] {
        const SetStatus& status = monitor_.get_status();
        if (status.bad_block_count > 0 || status.is_catalog_damaged || monitor_.count_lost_members() > 0)
          damage_time = get_time();
        return get_time() - damage_time > retry_interval + cluster_.get_reply_bound();
      },
      "the return of the unreadable blocks");
  monitor_.record_readable_rows();
}

// Copies one of the `failing_disks`, adds a spare, or interrupts another disk, for at most `duration`.
Task<> FaultInjector::disturb_unreadable_rows(Disks failing_disks, Duration duration) {
  co_await sleep_for(random_.draw_duration({}, duration / 4));
  monitor_.poll_status();
  const uint64_t method = random_.draw_below(3);
  if (method == 0) {
    const Disks disks = select_disks(1, /*is_destructive=*/false);
    if (disks.empty()) co_return;
    record_fault("interrupt_disk_beside_media_errors", disks);
    co_await interrupt_disk(*disks[0], {}, random_.draw_duration({}, duration / 2));
    release_disks(disks);
    co_return;
  }
  const std::optional<uint32_t> index = find_member_index(*random_.draw_element(failing_disks));
  if (!index) co_return;
  const std::string address = cluster_.add_disk();
  const Status status =
      co_await call_active_node(fmt::format("add {} for member {}", address, *index), [&](Controller& controller) {
        return method == 1 ? controller.add_spare(address) : controller.replace_disk(*index, address, {});
      });
  if (status.ok()) record_command(method == 1 ? "add_spare" : "copy_disk");
}

// Rows of the catalog and of volumes. The checksum table would be given up, after which p dead disks need the operator.
FaultInjector::BlockRange FaultInjector::draw_volume_range() {
  const VolumeArea volume_area(cluster_);
  const DiskDescription& layout = cluster_.get_layout();
  const uint64_t area_block = layout.stripe_area_offset / kBlockSize;
  const uint64_t max_count = layout.stripe_area_size / kBlockSize;
  BlockRange range{0, 0};
  while (!volume_area.contains(range.first_block)) range.first_block = area_block + random_.draw_below(max_count);
  for (const uint64_t count = random_.draw_between(1, max_count);
       range.block_count < count && volume_area.contains(range.first_block + range.block_count);) {
    ++range.block_count;
  }
  scheduler_.trace("the unreadable range is block={}+{}", range.first_block, range.block_count);
  return range;
}

// The range excludes the superblocks and the state log, without which a disk counts as failed.
FaultInjector::BlockRange FaultInjector::draw_unreadable_range() {
  const DiskDescription& layout = cluster_.get_layout();
  uint64_t first_block = (random_.draw_one_in(4) ? layout.journal_offset : layout.stripe_area_offset) / kBlockSize;
  uint64_t end_block = (layout.stripe_area_offset + layout.stripe_area_size) / kBlockSize;
  if (!random_.draw_one_in(3)) {
    first_block = random_.draw_between(first_block, end_block - 1);
    end_block = random_.draw_between(first_block + 1, end_block);
  }
  scheduler_.trace("the unreadable range is block={}+{}", first_block, end_block - first_block);
  return {first_block, end_block - first_block};
}

}  // namespace ecvol::simulator
