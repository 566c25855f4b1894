#include "engine/array/row_read.h"

#include "engine/checksum/row_solver.h"

namespace ecvol {
namespace {

// Holds the result of a decoding until it is accepted.
class DecodedBlocks {
 public:
  explicit DecodedBlocks(BitMask positions) {
    for (const uint32_t position : positions) buffers[position] = (blocks_[position] = Block::allocate()).data();
  }
  void move_to(RowRead& row, BitMask positions) {
    for (const uint32_t position : positions) row.blocks[position] = std::move(blocks_[position]);
    row.present = row.present | positions;
    row.is_decoded |= !positions.is_empty();
  }

  CodewordBuffers buffers;

 private:
  std::array<Block, kMaxMemberCount> blocks_;
};

RowEvidence make_evidence(const RowRead& row) {
  RowEvidence evidence{.row = row.row, .available = row.present};
  for (const uint32_t position : row.present) evidence.blocks[position] = row.blocks[position].data();
  return evidence;
}

// Decodes from the lowest k blocks. With `compares_spares`, it fails unless the other blocks agree with those.
bool try_decode_without_checksums(Array& array, RowRead& row, bool compares_spares) {
  const RowEvidence evidence = make_evidence(row);
  const BitMask sources = row.present.take_lowest(array.context.layout.data_count);
  const BitMask missing = row.first_choice - row.present;
  const BitMask targets = compares_spares ? missing | (row.present - sources) : missing;
  DecodedBlocks decoded(targets);
  array.context.code.compute_positions(kBlockSize, sources, evidence.blocks, targets, decoded.buffers);
  if (compares_spares && !find_differing_blocks(evidence, sources, decoded.buffers).is_empty()) return false;
  decoded.move_to(row, missing);
  if (!missing.is_empty()) array.context.counters.decoded_reads.add();
  return true;
}

bool try_complete_by_parity(Array& array, const RowChecksums& checksums, BitMask readable, RowRead& row) {
  const Layout& layout = array.context.layout;
  row.needs_every_block = true;
  if (row.present.get_count() < layout.data_count || !row.present.contains_all(readable)) return false;
  if (row.present.get_count() == layout.data_count) {
    // Nothing can check these blocks.
    if (checksums.is_loading) return false;
    const BitMask distrusted = layout.get_positions(row.row, array.checksums.get_distrusted_members()) - row.published;
    const BitMask unconfirmed =
        find_unconfirmed_blocks(layout, array.context.code, checksums, make_evidence(row), distrusted);
    if (!unconfirmed.is_empty()) return row.has_choice((row.present & layout.get_data_positions()) - unconfirmed);
  }
  return try_decode_without_checksums(array, row, /*compares_spares=*/true);
}

bool try_complete_by_checksums(Array& array, const RowChecksums& checksums, RowRead& row) {
  const Layout& layout = array.context.layout;
  RowEvidence evidence = make_evidence(row);
  BitMask corrupt = find_corrupt_blocks(layout, checksums, evidence, row.present - row.published - row.verified);
  // Lost marks that the state log has widened may cover rows of the checksum table, whose stamps still decide.
  const BitMask unchecked =
      checksums.check == RowCheck::kStamp ? BitMask{} : layout.get_data_positions() - row.answered;
  if (!corrupt.is_empty()) corrupt = corrupt - array.get_marked_positions(row.row, corrupt & unchecked, RowMark::kLost);
  for (const uint32_t position : corrupt)
    array.report_corruption(row.row, position, row.versions[position], /*is_published=*/false);
  evidence.available = row.verified = row.present = row.present - corrupt;
  if (row.has_choice(row.present - row.distrusted)) return true;
  if (row.present.get_count() < layout.data_count) return false;

  evidence.lost = array.get_marked_positions(row.row, unchecked, RowMark::kLost);
  DecodedBlocks decoded(layout.get_all_members() - ((row.present & layout.get_data_positions()) - evidence.lost));
  const std::optional<BitMask> sources = solve_row(layout, array.context.code, checksums, evidence, decoded.buffers);
  row.needs_every_block = !sources;
  if (!sources) {
    // A row of the table does not change under its reader, so one of these parities is wrong.
    for (const uint32_t position : checksums.check == RowCheck::kStamp && !checksums.stamp.is_empty()
                                       ? (row.present - row.published) & layout.get_parity_positions()
                                       : BitMask{}) {
      array.checksums.suspect_member(layout.get_member(row.row, position), row.row);
    }
    return false;
  }
  // Which block of a row with lost ones is wrong is decided under a fence.
  for (const uint32_t position :
       evidence.lost.is_empty() ? find_differing_blocks(evidence, *sources, decoded.buffers) : BitMask{}) {
    array.report_corruption(row.row, position, row.versions[position], row.published.contains(position));
  }
  decoded.move_to(row, layout.get_all_members() - *sources);
  array.context.counters.decoded_reads.add();
  return true;
}

// For the destage of a row that has fewer than k valid blocks, and whose other data blocks are all lost. Returns those
// valid blocks if they are readable, and otherwise nothing.
std::optional<BitMask> find_remaining_blocks(const Array& array, BitMask readable, const RowRead& row) {
  const Layout& layout = array.context.layout;
  const BitMask remaining = readable | row.published;
  if (!row.second_choice || remaining.get_count() >= layout.data_count) return std::nullopt;
  const BitMask missing = layout.get_all_members() - remaining;
  const BitMask missing_data = missing & layout.get_data_positions();
  // A block that is absent or not rebuilt yet may still be decoded from an unreadable parity.
  const BitMask damaged = array.get_marked_positions(row.row, missing, RowMark::kRepairable) |
                          array.get_marked_positions(row.row, missing, RowMark::kContradicted);
  if (damaged != missing || array.get_marked_positions(row.row, missing_data, RowMark::kLost) != missing_data)
    return std::nullopt;
  return remaining;
}

// Any k blocks define a codeword. The placeholders are not written, so the lost blocks keep their content (A7).
void add_placeholders(const Layout& layout, RowRead& row) {
  const uint32_t count = layout.data_count - std::min(layout.data_count, row.present.get_count());
  const BitMask positions = (layout.get_data_positions() - row.present).take_lowest(count);
  for (const uint32_t position : positions) row.blocks[position] = Block::get_zero_block();
  row.present = row.present | positions;
  row.verified = row.verified | positions;
  row.is_decoded = true;
}

}  // namespace

bool try_complete_row(Array& array, const RowChecksums& checksums, BitMask readable, RowRead& row) {
  if (const std::optional<BitMask> remaining = find_remaining_blocks(array, readable, row)) {
    row.needs_every_block = true;
    if (!row.present.contains_all(*remaining)) return false;
    add_placeholders(array.context.layout, row);
  }
  if (checksums.check == RowCheck::kParity) return try_complete_by_parity(array, checksums, readable, row);
  row.needs_every_block = false;
  if (checksums.can_verify()) return try_complete_by_checksums(array, checksums, row);
  row.distrusted = {};
  return row.has_choice(row.present) || (row.present.get_count() >= array.context.layout.data_count &&
                                         try_decode_without_checksums(array, row, /*compares_spares=*/false));
}

}  // namespace ecvol
