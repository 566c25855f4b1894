#include "engine/checksum_store/table_merger.h"

#include <algorithm>

#include "engine/array/row_reader.h"
#include "engine/checksum_store/session_ids.h"

namespace ecvol {
namespace {
// A merge then writes at most half a block for each change.
constexpr uint64_t kMergedChangesPerBlock = 2;

// The merge visits one more region at a time for each step that it is behind.
constexpr uint64_t kMaxConcurrentMergeCount = 16;

uint32_t get_next_copy(WriteVersion write_version) {
  return write_version.is_empty() ? 0 : 1 - write_version.get_copy();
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

std::vector<uint64_t> TableMerger::list_copy_rows(uint64_t region, uint32_t copy) const {
  std::vector<uint64_t> rows;
  for (uint64_t table_row = geometry_.get_copy_table_row(layout_, region, copy);
       rows.size() < geometry_.region_row_count; ++table_row) {
    rows.push_back(geometry_.get_array_row(layout_, table_row));
  }
  return rows;
}

std::vector<uint64_t> TableMerger::list_step_rows() const {
  std::vector<uint64_t> rows;
  if (!log_.may_have_begun_step()) return rows;
  uint64_t region = log_.get_record().next_region;
  for (uint64_t step = 0; step < geometry_.get_concurrent_step_count(layout_); ++step) {
    for (const uint64_t end = get_step_end(region); region < end; ++region) {
      // An empty write version may have been lost with the log, and then either copy may have been in flight.
      const WriteVersion write_version = table_.get_region_write_version(region);
      for (const uint32_t copy : {0, 1}) {
        if (write_version.is_empty() || copy != write_version.get_copy())
          std::ranges::copy(list_copy_rows(region, copy), std::back_inserter(rows));
      }
    }
    region %= geometry_.get_region_count(layout_);
  }
  return rows;
}

void TableMerger::mark_region_allocated(uint64_t region) {
  for (const uint32_t copy : {0, 1}) {
    for (const uint64_t row : list_copy_rows(region, copy))
      array_.set_extent_state(row / layout_.get_extent_row_count(), ExtentState::kAllocated);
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
    // The pass for the headers waits for every member, because a merge gives up the blocks that it cannot decode.
    return is_closed_ || log_.count_due_steps() != 0 || (table_.has_pending_discards() && log_.is_damage_committed()) ||
           (log_.has_earlier_headers() && array_.sessions.get_lost_members().is_empty());
  };
  const uint64_t pass_step_count = geometry_.get_step_count(layout_) + geometry_.get_section_step_count(layout_) - 1;
  uint64_t next_region = log_.get_record().next_region;
  uint64_t discard_count = 0;
  // Until a pass has ended that began after those discards, and after the last header mask.
  uint64_t remaining_step_count = log_.has_earlier_headers() ? pass_step_count : 0;
  TaskGroup commit;
  while (!scope.is_stopped() && !is_closed_) {
    const TimePoint poll_time =
        log_.has_earlier_headers() ? get_time() + array_.context.options.absence_timeout : kNoDeadline;
    if (!co_await scope.wait_until(array_.checksum_queue.changed, has_work, poll_time) || is_closed_) continue;
    if (const uint64_t count = table_.get_discard_count(); std::exchange(discard_count, count) != count)
      remaining_step_count = pass_step_count;
    auto step = std::make_unique<Step>(next_region, get_step_end(next_region));
    next_region = step->end_region % geometry_.get_region_count(layout_);
    const uint64_t visitor_count = std::clamp<uint64_t>(log_.count_due_steps(), 1, kMaxConcurrentMergeCount);
    log_.begin_step();
    TaskGroup visitors;
    for (uint64_t index = 0; index < visitor_count; ++index) visitors.spawn(visit_regions(*step));
    co_await visitors.join();
    co_await commit.join();
    if (scope.is_stopped()) break;
    const bool ends_discards = remaining_step_count == 1;
    if (remaining_step_count != 0) --remaining_step_count;
    commit.spawn(commit_step(std::move(step), ends_discards ? std::optional(discard_count) : std::nullopt));
    if (ends_discards || geometry_.get_concurrent_step_count(layout_) == 1) co_await commit.join();
  }
  co_await commit.join();
}

Task<> TableMerger::visit_regions(Step& step) {
  const uint64_t step_record_count =
      geometry_.get_step_log_row_count(layout_) * layout_.data_count * kLogBlockRecordCount;
  const size_t max_relogged_count = std::min(step_record_count / geometry_.step_region_count - 1,
                                             kMergedChangesPerBlock * geometry_.get_region_block_count(layout_));
  while (step.next_region < step.end_region && !array_.context.scope.is_stopped()) {
    const uint64_t region = step.next_region++;
    WriteVersion write_version = table_.get_region_write_version(region);
    const bool has_earlier_headers = log_.has_earlier_headers() && !write_version.is_empty() &&
                                     write_version.term < table_.get_header_masks().back().first_term;
    if (const auto locations = table_.list_or_freeze_changes(region, max_relogged_count, has_earlier_headers)) {
      std::ranges::copy(*locations, std::back_inserter(step.records.locations));
    } else {
      RegionMerge& merge = step.merges.emplace_back(array_, region);
      merge.write_version = write_version = {static_cast<uint32_t>(array_.context.term),
                                             2 * ++merge_count_ + get_next_copy(write_version)};
      Channels& channels = *channels_[merge_count_ % channels_.size()];
      co_await run_on(channels.get_executor(), merge_region(channels, merge));
    }
    if (!write_version.is_empty())
      step.records.region_write_versions.push_back(LogRecord::make_region_write_version(region, write_version));
  }
}

Task<> TableMerger::commit_step(std::unique_ptr<Step> step, std::optional<uint64_t> discard_count) {
  for (RegionMerge& merge : step->merges) {
    if (!co_await merge.writes.wait_until_settled()) co_return;
  }
  if (!co_await log_.commit_step(std::move(step->records))) co_return;
  array_.context.counters.merged_regions.add(step->merges.size());
  for (; !step->merges.empty(); step->merges.pop_front()) {
    table_.finish_merge(step->merges.front().region, step->merges.front().write_version);
    co_await yield_execution();
  }
  if (!discard_count) co_return;
  table_.finish_discards(*discard_count);
  log_.record_rewritten_headers();
}

Task<bool> TableMerger::read_old_blocks(Channels& channels, std::vector<TableBlockId> ids, TableBlocks& blocks) {
  Context& context = array_.context;
  const Sessions& sessions = array_.sessions;
  // The merge gives a block's entries up, so reconnecting members and marked blocks get `absence_timeout` to return.
  const auto has_marked_block = [&](const TableBlockId& id) {
    return !array_.get_marked_positions(id.location.row, layout_.get_all_members(), RowMark::kRepairable).is_empty();
  };
  TimePoint damage_deadline = kNoDeadline;
  do {
    const std::vector<SessionId> session_ids = list_session_ids(array_);
    // The read queues a damaged row for a window, which may remove its marks before the read returns (A10).
    const bool had_marked_block = std::ranges::any_of(ids, has_marked_block);
    const RowReadOptions options{.deadline = context.get_io_deadline(), .waits_for_members = true};
    if (!co_await read_table_blocks(array_, channels, ids, options, blocks)) continue;
    std::erase_if(ids, [&](const TableBlockId& id) { return static_cast<bool>(blocks.at(id.index).block); });
    const bool has_reconnecting_member = list_session_ids(array_) != session_ids ||
                                         !sessions.out_of_sync_members.load().contains_all(sessions.get_lost_members());
    damage_deadline = std::min(damage_deadline, get_time() + context.options.absence_timeout);
    const bool may_return = has_reconnecting_member || had_marked_block || std::ranges::any_of(ids, has_marked_block);
    if (ids.empty() || !may_return || get_time() >= damage_deadline) co_return true;
  } while (co_await context.scope.sleep_for(context.options.reconnect_grace));
  co_return false;
}

Task<> TableMerger::merge_region(Channels& channels, RegionMerge& merge) {
  const uint64_t region = merge.region;
  const Context& context = array_.context;
  const uint64_t block_count = geometry_.get_region_block_count(layout_);
  const size_t block_entry_count = geometry_.block_row_count * layout_.data_count;
  const WriteVersion old_write_version = table_.get_region_write_version(region);
  std::vector<TableBlockId> ids;
  while (!old_write_version.is_empty() && ids.size() < block_count)
    ids.push_back(table_.get_block_id(region * block_count + ids.size(), old_write_version));
  TableBlocks blocks;
  if (!co_await read_old_blocks(channels, ids, blocks)) co_return;

  std::vector<Block> new_blocks(block_count);
  for (size_t index = 0; index < block_count; ++index) {
    Block& block = new_blocks[index];
    if (!ids.empty()) block = std::move(blocks.at(ids[index].index).block);
    if (block) {
      if (!block.is_unique()) block = Block::copy_from(block.data());
      continue;
    }
    block = Block::copy_from(Block::get_zero_block().data());
    if (ids.empty()) continue;
    std::ranges::fill(get_table_entries(block).first(block_entry_count), kLostEntry);
    const uint64_t first_row = ids[index].index * geometry_.block_row_count;
    table_.uncover_rows({first_row, first_row + geometry_.block_row_count});
  }
  table_.apply_frozen_changes(region, new_blocks);

  std::vector<RowUpdate> updates;
  for (const uint64_t row : list_copy_rows(region, merge.write_version.get_copy())) {
    // A disk may share this thread's CPU.
    co_await yield_execution();
    const auto row_blocks = std::span(new_blocks).subspan(updates.size() * layout_.data_count, layout_.data_count);
    updates.push_back(complete_table_row(context, row, merge.write_version, table_.get_header_masks(), row_blocks));
  }
  if (context.scope.is_stopped()) co_return;
  mark_region_allocated(region);
  co_await merge.writes.publish_rows(std::move(updates));
}

}  // namespace ecvol
