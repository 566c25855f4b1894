#include "engine/checksum_store/table_merger.h"

#include <algorithm>

#include "engine/array/row_reader.h"

namespace ecvol {
namespace {
// A merge then writes at most half a block for each change.
constexpr uint64_t kMergedChangesPerBlock = 2;

uint32_t get_next_copy(Stamp stamp) {
  return stamp.is_empty() ? 0 : 1 - stamp.get_copy();
}
}  // namespace

TableMerger::TableMerger(Array& array, Channels& channels, ChecksumLog& log)
    : array_(array),
      layout_(array.context.layout),
      table_(array.checksums),
      geometry_(table_.get_geometry()),
      channels_(channels),
      log_(log) {}

uint64_t TableMerger::get_step_end() const {
  return std::min(geometry_.get_region_count(layout_), log_.get_record().next_region + geometry_.step_region_count);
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
  if (log_.get_record().pass_head == 0) return rows;
  for (uint64_t region = log_.get_record().next_region; region < get_step_end(); ++region) {
    // An empty stamp may have been lost with the log, and then either copy may have been in flight.
    const Stamp stamp = table_.get_region_stamp(region);
    for (const uint32_t copy : {0, 1}) {
      if (stamp.is_empty() || copy != stamp.get_copy())
        std::ranges::copy(list_copy_rows(region, copy), std::back_inserter(rows));
    }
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
    if (!table_.get_region_stamp(region).is_empty()) mark_region_allocated(region);
  }
}

void TableMerger::close() {
  is_closed_ = true;
  array_.checksum_queue.changed.notify_all();
}

Task<> TableMerger::run() {
  const ChecksumRecord& record = log_.get_record();
  const auto has_work = [&] {
    return is_closed_ || record.pass_head != 0 || record.log_head - record.log_tail >= geometry_.log_row_count / 2 ||
           table_.has_pending_discards();
  };
  uint64_t discard_count = 0;  // At the start of the pass.
  while (co_await array_.context.scope.wait_until(array_.checksum_queue.changed, has_work) && !is_closed_) {
    if (record.pass_head != 0) {
      if (!co_await run_step()) co_return;
    } else {
      discard_count = table_.get_discard_count();
      if (record.log_head != record.log_tail &&
          !co_await log_.commit_step({.log_tail = record.log_tail, .pass_head = record.log_head})) {
        co_return;
      }
    }
    if (record.pass_head == 0) table_.finish_discards(discard_count);
  }
}

Task<bool> TableMerger::run_step() {
  const ChecksumRecord& record = log_.get_record();
  const uint64_t step_record_count =
      geometry_.get_step_log_row_count(layout_) * layout_.data_count * kLogBlockRecordCount;
  const size_t max_relogged_count = std::min(step_record_count / geometry_.step_region_count - 1,
                                             kMergedChangesPerBlock * geometry_.get_region_block_count(layout_));
  const uint64_t end = get_step_end();
  PassStep step = end < geometry_.get_region_count(layout_)
                      ? PassStep{.log_tail = record.log_tail, .pass_head = record.pass_head, .next_region = end}
                      : PassStep{.log_tail = record.pass_head};
  TableWrites writes(array_);
  std::vector<std::pair<uint64_t, Stamp>> merged_regions;
  for (uint64_t region = record.next_region; region < end; ++region) {
    Stamp stamp = table_.get_region_stamp(region);
    if (const auto locations = table_.list_or_freeze_changes(region, max_relogged_count)) {
      std::ranges::copy(*locations, std::back_inserter(step.locations));
    } else {
      const std::optional<Stamp> merged_stamp = co_await merge_region(region, writes);
      if (!merged_stamp) co_return false;
      merged_regions.emplace_back(region, stamp = *merged_stamp);
    }
    if (!stamp.is_empty()) step.region_stamps.push_back(LogRecord::make_region_stamp(region, stamp));
  }
  if (!co_await writes.wait_until_settled() || !co_await log_.commit_step(std::move(step))) co_return false;
  for (const auto& [region, stamp] : merged_regions) table_.finish_merge(region, stamp);
  array_.context.counters.merged_regions.add(merged_regions.size());
  co_return true;
}

Task<std::optional<Stamp>> TableMerger::merge_region(uint64_t region, TableWrites& writes) {
  const Context& context = array_.context;
  const uint64_t block_count = geometry_.get_region_block_count(layout_);
  const size_t block_entry_count = geometry_.block_row_count * layout_.data_count;
  const Stamp old_stamp = table_.get_region_stamp(region);
  std::vector<TableBlockId> ids;
  while (!old_stamp.is_empty() && ids.size() < block_count)
    ids.push_back(table_.get_block_id(region * block_count + ids.size(), old_stamp));
  TableBlocks blocks;
  co_await yield_execution();
  while (!co_await read_table_blocks(array_, channels_, ids,
                                     {.deadline = context.get_io_deadline(), .waits_for_members = true}, blocks)) {
    if (!co_await array_.context.scope.sleep_for(context.options.reconnect_grace)) co_return std::nullopt;
  }
  // The blocks of a copy that was discarded meanwhile are not verified.
  const bool is_discarded = table_.get_region_stamp(region) != old_stamp;
  std::vector<uint32_t> entries(block_count * block_entry_count);
  for (size_t index = 0; index < ids.size(); ++index) {
    if (const Block& block = blocks.at(ids[index].index).block; block && !is_discarded) {
      std::ranges::copy(get_stamped_payload<uint32_t>(block).first(block_entry_count),
                        entries.begin() + index * block_entry_count);
    } else {
      const uint64_t first_row = ids[index].index * geometry_.block_row_count;
      table_.uncover_rows({first_row, first_row + geometry_.block_row_count});
    }
  }
  table_.apply_frozen_changes(region, entries);

  const Stamp stamp{static_cast<uint32_t>(context.term), 2 * ++merge_count_ + get_next_copy(old_stamp)};
  const size_t block_payload_size = block_entry_count * sizeof(uint32_t);
  const Bytes payload(reinterpret_cast<const uint8_t*>(entries.data()), entries.size() * sizeof(uint32_t));
  std::vector<RowUpdate> updates;
  for (const uint64_t row : list_copy_rows(region, stamp.get_copy())) {
    updates.push_back(encode_table_row(context, row, stamp,
                                       payload.subspan(updates.size() * layout_.data_count * block_payload_size),
                                       block_payload_size));
  }
  mark_region_allocated(region);
  co_await writes.publish_rows(std::move(updates));
  co_return stamp;
}

}  // namespace ecvol
