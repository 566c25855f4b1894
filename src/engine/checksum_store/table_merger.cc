#include "engine/checksum_store/table_merger.h"

#include <algorithm>

#include "engine/array/row_reader.h"
#include "engine/checksum_store/block_recomputation.h"

namespace ecvol {
namespace {
// A merge then writes at most half a block for each change.
constexpr uint64_t kMergedChangesPerBlock = 2;

// The merge visits one more region at a time for each step that it is behind.
constexpr uint64_t kMaxConcurrentMergeCount = 16;

uint32_t get_next_copy(WriteVersion write_version) {
  return write_version.is_empty() ? 0 : 1 - write_version.get_copy();
}

void add_write_versions(MergeStep& step, uint64_t region, WriteVersion write_version,
                        std::span<const WriteVersion> row_write_versions) {
  if (write_version.is_empty()) return;
  step.region_write_versions.push_back(LogRecord::make_region_write_version(region, write_version));
  for (size_t index = 0; index < row_write_versions.size(); ++index) {
    if (row_write_versions[index] != write_version)
      step.region_write_versions.push_back(LogRecord::make_row_write_version(region, index, row_write_versions[index]));
  }
}

void add_current_write_versions(MergeStep& step, const ChecksumTable& table, uint64_t region) {
  add_write_versions(step, region, table.get_region_write_version(region), table.list_row_write_versions(region));
}
}  // namespace

TableMerger::TableMerger(Array& array, std::vector<Channels*> channels, ChecksumLog& log)
    : array_(array),
      layout_(array.context.layout),
      table_(array.checksums),
      geometry_(table_.get_geometry()),
      channels_(std::move(channels)),
      log_(log) {}

uint64_t TableMerger::get_step_end(uint64_t first_region) const {
  return std::min(geometry_.get_region_count(layout_), first_region + geometry_.step_region_count);
}

uint64_t TableMerger::get_copy_row(uint64_t region, uint32_t copy, size_t row_index) const {
  return geometry_.get_array_row(layout_, geometry_.get_copy_table_row(layout_, region, copy) + row_index);
}

std::vector<uint64_t> TableMerger::list_step_rows() const {
  std::vector<uint64_t> rows;
  if (!log_.may_have_begun_step()) return rows;
  uint64_t region = log_.get_record().next_region;
  for (uint64_t step = 0; step < geometry_.get_concurrent_step_count(layout_); ++step) {
    for (const uint64_t end = get_step_end(region); region < end; ++region) {
      // An empty write version may have been lost with the log, and then either copy may have been in flight.
      const std::vector<WriteVersion> write_versions = table_.list_row_write_versions(region);
      for (const uint32_t copy : {0, 1}) {
        for (size_t index = 0; index < write_versions.size(); ++index) {
          const WriteVersion write_version = write_versions[index];
          if (write_version.is_empty() || copy != write_version.get_copy())
            rows.push_back(get_copy_row(region, copy, index));
        }
      }
    }
    region %= geometry_.get_region_count(layout_);
  }
  return rows;
}

size_t TableMerger::compute_max_location_count(const Step& step) const {
  size_t count = log_.get_step_record_count() - geometry_.step_region_count;
  for (uint64_t region = step.next_region; region < step.end_region; ++region) {
    count -= geometry_.region_row_count -
             std::ranges::count(table_.list_row_write_versions(region), table_.get_region_write_version(region));
  }
  return count;
}

void TableMerger::mark_region_allocated(uint64_t region) {
  for (const uint32_t copy : {0, 1}) {
    for (size_t index = 0; index < geometry_.region_row_count; ++index)
      array_.set_extent_state(get_copy_row(region, copy, index) / layout_.get_extent_row_count(),
                              ExtentState::kAllocated);
  }
}

void TableMerger::mark_unwritten_extents_free() {
  const uint64_t extent_row_count = layout_.get_extent_row_count();
  for (uint64_t index = divide_rounding_up(geometry_.log_row_count, extent_row_count);
       index < geometry_.count_extents(); ++index) {
    array_.set_extent_state(geometry_.get_array_row(layout_, index * extent_row_count) / extent_row_count,
                            ExtentState::kFree);
  }
  for (uint64_t region = 0; region < geometry_.get_region_count(layout_); ++region) {
    if (!table_.get_region_write_version(region).is_empty()) mark_region_allocated(region);
  }
}

void TableMerger::close() {
  is_closed_ = true;
  array_.checksum_queue.changed.notify_all();
}

Task<> TableMerger::run() {
  Scope& scope = array_.context.scope;
  const auto has_work = [&] {
    // The pass for the headers waits for every member, so that it does not compete with a rebuild.
    return is_closed_ || log_.count_due_steps() != 0 || (table_.has_pending_discards() && log_.is_damage_committed()) ||
           (log_.has_earlier_headers() && array_.sessions.get_lost_members().is_empty());
  };
  const uint64_t pass_step_count = geometry_.get_step_count(layout_) + geometry_.get_section_step_count(layout_) - 1;
  uint64_t next_region = log_.get_record().next_region;
  uint64_t discard_count = 0;
  // Until a pass has ended that began after those discards, and after the last header mask or the replica extents.
  uint64_t remaining_step_count = log_.has_earlier_headers() ? pass_step_count : 0;
  bool had_replica_extents = !geometry_.replica_extents.empty();
  TaskGroup commit;
  while (!scope.is_stopped() && !is_closed_) {
    const TimePoint poll_time =
        log_.has_earlier_headers() ? get_time() + array_.context.options.absence_timeout : kNoDeadline;
    if (!co_await scope.wait_until(array_.checksum_queue.changed, has_work, poll_time) || is_closed_) continue;
    if (const uint64_t count = table_.get_discard_count(); std::exchange(discard_count, count) != count)
      remaining_step_count = pass_step_count;
    if (!had_replica_extents && !table_.get_geometry().replica_extents.empty()) {
      had_replica_extents = true;
      if (log_.has_earlier_headers()) remaining_step_count = pass_step_count;
    }
    auto step = std::make_unique<Step>(next_region, get_step_end(next_region));
    step->max_location_count = compute_max_location_count(*step);
    next_region = step->end_region % geometry_.get_region_count(layout_);
    const uint64_t visitor_count = std::clamp<uint64_t>(log_.count_due_steps(), 1, kMaxConcurrentMergeCount);
    log_.begin_step();
    TaskGroup visitors;
    for (uint64_t index = 0; index < visitor_count; ++index) visitors.spawn(visit_regions(*step));
    co_await visitors.join();
    co_await resolve_blocked_merges(*step);
    co_await commit.join();
    if (scope.is_stopped()) break;
    const bool needs_further_pass = step->needs_further_pass && remaining_step_count != 0;
    if (needs_further_pass) remaining_step_count = pass_step_count + 1;
    const bool ends_discards = remaining_step_count == 1;
    if (remaining_step_count != 0) --remaining_step_count;
    commit.spawn(commit_step(std::move(step), ends_discards ? std::optional(discard_count) : std::nullopt));
    if (ends_discards || geometry_.get_concurrent_step_count(layout_) == 1) co_await commit.join();
    if (!needs_further_pass) continue;
    co_await scope.wait_until(
        array_.checksum_queue.changed, [&] { return is_closed_ || log_.count_due_steps() != 0; },
        get_time() + array_.context.options.absence_timeout);
  }
  co_await commit.join();
}

bool TableMerger::has_earlier_headers(uint64_t region) const {
  const WriteVersion write_version = std::ranges::min(table_.list_row_write_versions(region));
  return log_.has_earlier_headers() && !write_version.is_empty() &&
         write_version.term < table_.get_header_masks().back().first_term;
}

Task<> TableMerger::visit_regions(Step& step) {
  const size_t max_relogged_count = std::min(step.max_location_count / geometry_.step_region_count,
                                             kMergedChangesPerBlock * geometry_.get_region_block_count(layout_));
  while (step.next_region < step.end_region && !array_.context.scope.is_stopped()) {
    const uint64_t region = step.next_region++;
    extra_row_counts_.erase(region);
    const bool is_requested = table_.take_recomputation_request(region);
    if (const auto locations =
            table_.list_or_freeze_changes(region, max_relogged_count, is_requested || has_earlier_headers(region))) {
      std::ranges::copy(*locations, std::back_inserter(step.records.locations));
      add_current_write_versions(step.records, table_, region);
      continue;
    }
    RegionMerge& merge = step.merges.emplace_back(array_, region);
    merge.may_read_rows = is_requested;
    co_await try_merge_region(step, merge);
  }
}

Task<> TableMerger::try_merge_region(Step& step, RegionMerge& merge) {
  merge.write_version = {static_cast<uint32_t>(array_.context.term),
                         2 * ++merge_count_ + get_next_copy(table_.get_region_write_version(merge.region))};
  merge.row_write_versions = table_.list_row_write_versions(merge.region);
  for (uint32_t index = 0; index < geometry_.region_row_count; ++index) {
    WriteVersion& write_version = merge.row_write_versions[index];
    if (!merge.skips_row(index))
      write_version = {merge.write_version.term, 2 * merge_count_ + get_next_copy(write_version)};
  }
  Channels& channels = *channels_[merge_count_ % channels_.size()];
  co_await run_on(channels.get_executor(), merge_region(channels, merge));
  if (merge.blocking_rows.empty())
    add_write_versions(step.records, merge.region, merge.write_version, merge.row_write_versions);
}

uint64_t TableMerger::count_available_extra_rows() const {
  auto row_count = static_cast<uint64_t>(geometry_.log_row_count * array_.context.options.max_unmerged_log_fraction);
  for (const auto& [region, extra_row_count] : extra_row_counts_) row_count -= extra_row_count;
  return std::min(row_count, log_.count_free_rows());
}

size_t TableMerger::count_available_records(const Step& step, uint64_t extra_row_count) const {
  return step.max_location_count - step.records.locations.size() +
         extra_row_count * layout_.data_count * kLogBlockRecordCount;
}

Task<> TableMerger::relog_locations(Step& step, uint64_t region, std::vector<BlockLocation> locations) {
  std::vector<BlockLocation>& step_locations = step.records.locations;
  step_locations.insert(step_locations.end(), locations.begin(), locations.end());
  if (step_locations.size() <= step.max_location_count) co_return;
  locations.assign(step_locations.begin() + step.max_location_count, step_locations.end());
  step_locations.resize(step.max_location_count);
  extra_row_counts_[region] += log_.count_rows(locations.size());
  co_await log_.relog_changes(std::move(locations));
}

Task<bool> TableMerger::try_relog_changes(Step& step, uint64_t region, uint64_t max_extra_row_count) {
  auto locations = table_.try_unfreeze_changes(region, count_available_records(step, max_extra_row_count));
  if (!locations) co_return false;
  add_current_write_versions(step.records, table_, region);
  step.needs_further_pass |= has_earlier_headers(region) || table_.has_discarded_rows(region);
  co_await relog_locations(step, region, *std::move(locations));
  co_return true;
}

Task<bool> TableMerger::try_skip_blocking_rows(Step& step, RegionMerge& merge) {
  std::vector<uint32_t> row_indexes;
  size_t record_count = 0;  // For the rows that get their own write version.
  const std::vector<WriteVersion> write_versions = table_.list_row_write_versions(merge.region);
  for (uint32_t index = 0; index < geometry_.region_row_count; ++index) {
    const uint64_t row = get_copy_row(merge.region, write_versions[index].get_copy(), index);
    if (std::ranges::count(merge.blocking_rows, row) == 0) continue;
    row_indexes.push_back(index);
    record_count += write_versions[index] == table_.get_region_write_version(merge.region) ? 1 : 0;
  }
  const size_t available_count = count_available_records(step, count_available_extra_rows());
  if (row_indexes.size() == geometry_.region_row_count || merge.region >= LogRecord::kRowRegionLimit ||
      record_count > std::min(step.max_location_count, available_count)) {
    co_return false;
  }
  auto locations = table_.try_unfreeze_rows(merge.region, row_indexes, available_count - record_count);
  if (!locations) co_return false;
  step.max_location_count -= record_count;
  std::ranges::copy(row_indexes, std::back_inserter(merge.skipped_row_indexes));
  step.needs_further_pass |= has_earlier_headers(merge.region);
  co_await relog_locations(step, merge.region, *std::move(locations));
  co_return true;
}

// There is no deadline, because the entries may be all that can confirm their blocks (K7).
Task<> TableMerger::resolve_blocked_merges(Step& step) {
  Context& context = array_.context;
  for (Duration delay = context.options.reconnect_grace; !context.scope.is_stopped();
       delay = std::min(2 * delay + 1ms, context.options.absence_timeout)) {
    std::vector<uint64_t> blocking_rows;
    for (auto merge = step.merges.begin(); merge != step.merges.end() && !context.scope.is_stopped();) {
      bool is_relogged = false;
      if (!merge->blocking_rows.empty()) is_relogged = co_await try_relog_changes(step, merge->region, 0);
      if (!is_relogged && !merge->blocking_rows.empty()) {
        merge->may_read_rows = true;
        co_await try_merge_region(step, *merge);
        while (!merge->blocking_rows.empty() && !context.scope.is_stopped()) {
          if (!co_await try_skip_blocking_rows(step, *merge)) break;
          co_await try_merge_region(step, *merge);
        }
        if (!merge->blocking_rows.empty())
          is_relogged = co_await try_relog_changes(step, merge->region, count_available_extra_rows());
      }
      if (!is_relogged) std::ranges::copy(merge->blocking_rows, std::back_inserter(blocking_rows));
      merge = is_relogged ? step.merges.erase(merge) : std::next(merge);
    }
    table_.set_blocking_rows(blocking_rows);
    if (blocking_rows.empty()) break;
    co_await context.scope.sleep_for(delay);
  }
}

Task<> TableMerger::commit_step(std::unique_ptr<Step> step, std::optional<uint64_t> discard_count) {
  for (RegionMerge& merge : step->merges) {
    if (!co_await merge.writes.wait_until_settled()) co_return;
  }
  if (!co_await log_.commit_step(std::move(step->records))) co_return;
  array_.context.counters.merged_regions.add(step->merges.size());
  for (; !step->merges.empty(); step->merges.pop_front()) {
    const RegionMerge& merge = step->merges.front();
    table_.finish_merge(merge.region, merge.write_version, merge.row_write_versions);
    co_await yield_execution();
  }
  if (!discard_count) co_return;
  table_.finish_discards(*discard_count);
  log_.record_rewritten_headers();
}

Task<std::vector<Block>> TableMerger::read_old_blocks(Channels& channels, RegionMerge& merge) {
  Context& context = array_.context;
  const bool is_stored = !table_.get_region_write_version(merge.region).is_empty();
  const std::vector<WriteVersion> write_versions = table_.list_row_write_versions(merge.region);
  std::vector<Block> blocks(geometry_.get_region_block_count(layout_));
  std::vector<TableBlockId> ids;
  for (size_t index = 0; index < blocks.size(); ++index) {
    const size_t row_index = index / layout_.data_count;
    if (is_stored && !merge.skips_row(row_index)) {
      ids.push_back(table_.get_block_id(merge.region * blocks.size() + index, write_versions[row_index]));
    } else {
      blocks[index] = Block::copy_from(Block::get_zero_block().data());
    }
  }
  if (!is_stored) co_return blocks;
  TableBlocks stored;
  while (!co_await read_table_blocks(array_, channels, ids,
                                     {.deadline = context.get_io_deadline(), .waits_for_members = true}, stored)) {
    if (!co_await context.scope.sleep_for(context.options.reconnect_grace)) co_return {};
  }
  merge.blocking_rows.clear();
  for (const TableBlockId& id : ids) {
    Block& block = blocks[id.index % blocks.size()] = std::move(stored.at(id.index).block);
    if (block && !block.is_unique()) block = Block::copy_from(block.data());
    // Only a window or the operator discards a row. The read has queued this one for a window.
    if (block || table_.is_row_discarded(id.location.row)) continue;
    const bool may_read_rows = merge.may_read_rows && merge.blocking_rows.empty();
    block = co_await recompute_table_block(array_, channels, id.index, may_read_rows);
    if (!block) merge.blocking_rows.push_back(id.location.row);
  }
  if (!merge.blocking_rows.empty()) blocks.clear();
  co_return blocks;
}

Task<> TableMerger::merge_region(Channels& channels, RegionMerge& merge) {
  const uint64_t region = merge.region;
  const Context& context = array_.context;
  std::vector<Block> new_blocks = co_await read_old_blocks(channels, merge);
  if (new_blocks.empty()) co_return;
  for (size_t index = 0; index < new_blocks.size(); ++index) {
    Block& block = new_blocks[index];
    if (block) continue;
    block = Block::copy_from(Block::get_zero_block().data());
    std::ranges::fill(get_table_entries(block).first(size_t{geometry_.block_row_count} * layout_.data_count),
                      kLostEntry);
    const uint64_t first_row = (region * new_blocks.size() + index) * geometry_.block_row_count;
    table_.uncover_rows({first_row, first_row + geometry_.block_row_count});
  }
  table_.apply_frozen_changes(region, new_blocks);

  std::vector<RowUpdate> updates;
  for (size_t index = 0; index < geometry_.region_row_count; ++index) {
    if (merge.skips_row(index)) continue;
    const WriteVersion write_version = merge.row_write_versions[index];
    const uint64_t row = get_copy_row(region, write_version.get_copy(), index);
    // A disk may share this thread's CPU.
    co_await yield_execution();
    const auto row_blocks = std::span(new_blocks).subspan(index * layout_.data_count, layout_.data_count);
    updates.push_back(complete_table_row(context, row, write_version, table_.get_header_masks(), row_blocks));
  }
  if (context.scope.is_stopped()) co_return;
  mark_region_allocated(region);
  co_await merge.writes.publish_rows(std::move(updates));
}

}  // namespace ecvol
