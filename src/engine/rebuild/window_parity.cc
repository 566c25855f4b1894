// The rows of a window that have no checksums: spare parities verify them, and their entries are computed.
#include <algorithm>

#include "engine/rebuild/window.h"

namespace ecvol {

bool Window::try_decode_from(Row& row, BitMask positions) {
  const BitMask sources = positions.take_lowest(layout_.data_count);
  const RowEvidence evidence{.row = row.row, .blocks = get_buffers(row), .available = positions};
  const CodewordBuffers outputs = get_decoding_buffers(row);
  array_.context.code.compute_positions(kBlockSize, sources, evidence.blocks, layout_.get_all_members() - sources,
                                        outputs);
  accept_sources(row, sources);
  return find_differing_blocks(evidence, sources, outputs).is_empty();
}

// With two spare parities, one wrong block is the only one whose removal makes the others agree.
bool Window::try_locate_wrong_block(Row& row) {
  for (const uint32_t position : row.available) {
    const BitMask wrong = BitMask::make_single(position);
    if (!try_decode_from(row, row.available - wrong)) continue;
    if (position >= layout_.data_count || row.checksums->check == RowCheck::kUnused) {
      report_corruption(row, wrong);
    } else if (row.published.contains(position)) {
      // The overlay's data is right, so the block that it replaced was wrong and has gone into every parity.
      if (!row.available.contains_all(layout_.get_data_positions())) return false;
      try_decode_from(row, layout_.get_data_positions());
      report_corruption(row, row.available & layout_.get_parity_positions());
    } else {
      // Without a checksum, a wrong data block cannot be told from parities that have all missed its last write.
      mark_lost(row, wrong);
      mark_invalid(row.row, position, RowMark::kContradicted);
      ++result_.corrupt_row_count;
    }
    return true;
  }
  return false;
}

void Window::reject_distrusted_blocks(Row& row) {
  const BitMask distrusted =
      layout_.get_positions(row.row, array_.checksums.get_distrusted_members()) & (row.available - row.published);
  if (row.available.get_count() > layout_.data_count || distrusted.is_empty() ||
      (row.checksums && row.checksums->check != RowCheck::kParity)) {
    return;
  }
  const BitMask unconfirmed = find_unconfirmed_blocks(
      layout_, array_.context.code, row.checksums.value_or(RowChecksums{}), make_evidence(row), distrusted);
  if (unconfirmed.is_empty()) return;
  row.is_skipped = !row.checksums || !row.unreachable.is_empty();
  if (row.is_skipped) return;
  mark_lost(row, unconfirmed);
  damages_.push_back({row.row, {}});
}

void Window::decode_by_parity(Row& row) {
  if (row.available.get_count() < layout_.data_count) return handle_undecodable_row(row);
  if (try_decode_from(row, row.available)) return reject_distrusted_blocks(row);
  // An unreachable member may be what tells the wrong block from the others, or have the checksums (A5).
  const uint32_t locating_count = layout_.data_count + 2;
  const bool can_locate = row.available.get_count() >= locating_count;
  row.is_skipped = !row.checksums || (!can_locate && (row.available | row.unreachable).get_count() >= locating_count);
  if (row.is_skipped) return;
  array_.context.counters.corrupt_rows.add();
  if (can_locate && try_locate_wrong_block(row)) return;

  // Any block may be the wrong one. All data reads as errors, and k blocks define a codeword that protects later
  // writes.
  if (row.checksums->check == RowCheck::kUnused) array_.checksums.record_damage();
  mark_lost(row, layout_.get_data_positions() - row.published);
  const BitMask published = row.published.take_lowest(layout_.data_count);
  try_decode_from(row, published | (row.available - published).take_lowest(layout_.data_count - published.get_count()));
  BitMask bad_positions = layout_.get_all_members() - row.sources;
  if (target_ && target_->slot == target_->member) bad_positions.erase(layout_.get_position(row.row, target_->member));
  damages_.push_back({row.row, bad_positions});
  result_.corrupt_row_count += row.checksums->check != RowCheck::kUnused ? 1 : 0;
}

void Window::set_entries() {
  ChecksumTable& table = array_.checksums;
  if (!table.exists()) return;
  const RowRange uncovered = table.get_coverage().uncovered_rows;
  std::vector<LogRecord> records;
  for (const Row& row : rows_) {
    if (!uncovered.overlaps({row.row, row.row + 1}) || table.get_geometry().find_table_row(layout_, row.row)) continue;
    if (!row.is_allocated) {
      table.clear_rows({row.row, row.row + 1}, records);
      continue;
    }
    // A set that had checksums waits for a parity that can check the row. One that had none loses nothing.
    const bool is_checked = row.available.get_count() > layout_.data_count || row.unreachable.is_empty() ||
                            (row.checksums && row.checksums->check == RowCheck::kNone);
    if (!is_checked || (row.is_skipped && (!row.unreachable.is_empty() || !row.checksums))) {
      result_.are_entries_complete = false;
      continue;
    }
    const CodewordBuffers blocks = get_buffers(row);
    const BitMask decoded = row.sources.is_empty() ? BitMask{} : layout_.get_data_positions() - row.available;
    array_.context.code.compute_positions(kBlockSize, row.sources, blocks, decoded, blocks);
    const BitMask known =
        (row.available | decoded) - array_.get_marked_positions(row.row, layout_.get_data_positions(), RowMark::kLost);
    for (const uint32_t position : layout_.get_data_positions())
      table.set_entry(
          {row.row, position},
          known.contains(position) ? table.compute_entry({row.row, position}, blocks[position]) : kLostEntry, records);
  }
  if (!records.empty()) array_.checksum_queue.append_records(std::move(records), nullptr);
}

}  // namespace ecvol
