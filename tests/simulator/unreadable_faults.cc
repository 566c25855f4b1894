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
// must be readable without an operator. No other fault starts until then, but a rebuild may be running.
Task<> FaultInjector::add_transient_media_errors() {
  if (random_.draw_one_in(2)) co_await kill_disks();
  co_await sleep_for(draw_fault_duration());
  monitor_.poll_status();
  const uint64_t dead_count = std::ranges::count_if(
      monitor_.get_set_disks(), [&](const SimulatedDisk* disk) { return monitor_.has_fault(*disk); });
  const uint64_t min_count = parity_count_ + 1 - std::min<uint64_t>(dead_count, parity_count_);
  const Disks disks = select_disks(random_.draw_between(min_count, min_count + 1), /*is_destructive=*/false);
  if (disks.empty()) co_return;
  record_fault("add_transient_media_errors", disks);
  monitor_.begin_unreadable_rows();
  const BlockRange range = draw_unreadable_range();
  const ReadFault fault{.delay = random_.draw_choice<Duration>({0ms, 0ms, options_.absence_timeout / 10}),
                        .duration = random_.draw_duration(1ms, options_.io_timeout),
                        .is_cleared_by_write = random_.draw_one_in(2)};
  for (SimulatedDisk* disk : disks) disk->add_read_fault(range.first_block, range.block_count, fault);
  TaskGroup other_faults;
  if (random_.draw_one_in(2)) other_faults.spawn(start_scrub());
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
