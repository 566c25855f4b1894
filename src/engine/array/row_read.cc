#include "engine/array/row_read.h"

#include "engine/checksum/row_verifier.h"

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

// Without entries, only a spare block can confirm the others (K2).
bool try_complete_by_parity(Array& array, BitMask readable, RowRead& row) {
  row.needs_every_block = true;
  return row.present.get_count() > array.context.layout.data_count && row.present.contains_all(readable) &&
         try_decode_without_checksums(array, row, /*compares_spares=*/true);
}

// The lost blocks, which are a part of the codeword although they fail their check.
BitMask find_unchecked_blocks(const Array& array, const RowChecksums& checksums, const RowRead& row) {
  // Marks that the state log has widened may cover rows of the checksum table, whose write versions still decide.
  if (checksums.check == RowCheck::kWriteVersion) return {};
  return array.get_marked_positions(row.row, array.context.layout.get_data_positions() - row.answered, RowMark::kLost);
}

void drop_corrupt_blocks(Array& array, const RowChecksums& checksums, RowRead& row) {
  const Layout& layout = array.context.layout;
  BitMask corrupt =
      find_corrupt_blocks(layout, checksums, make_evidence(row), row.present - row.published - row.verified);
  if (!corrupt.is_empty()) corrupt = corrupt - find_unchecked_blocks(array, checksums, row);
  for (const uint32_t position : corrupt) {
    // The state log may have dropped the lost mark of a block without an entry (M8).
    if (checksums.check == RowCheck::kEntries && checksums.entries[position] == kLostEntry) {
      array.overlay.try_mark_invalid(row.row, position, row.versions[position], RowMark::kLost);
      array.verification_queue.add_row(row.row);
      continue;
    }
    array.report_corruption(row, position, row.versions[position], /*is_published=*/false, row.blocks[position].data());
  }
  row.verified = row.present = row.present - corrupt;
}

bool try_complete_by_checksums(Array& array, const RowChecksums& checksums, RowRead& row) {
  const Layout& layout = array.context.layout;
  drop_corrupt_blocks(array, checksums, row);
  if (row.has_choice(row.present - row.distrusted)) return true;
  if (row.present.get_count() < layout.data_count) return false;

  RowEvidence evidence = make_evidence(row);
  evidence.lost = find_unchecked_blocks(array, checksums, row);
  DecodedBlocks decoded(layout.get_all_members() - ((row.present & layout.get_data_positions()) - evidence.lost));
  const std::optional<BitMask> sources = solve_row(layout, array.context.code, checksums, evidence, decoded.buffers);
  row.needs_every_block = !sources;
  if (!sources) {
    // The parities of a row that an earlier term has discarded encode its placeholders (K5).
    bool may_be_discarded = true;
    for (const uint32_t position : layout.get_data_positions() - row.present)
      may_be_discarded &= array.checksums.may_be_from_earlier_merge({row.row, position}, decoded.buffers[position]);
    if (may_be_discarded) return false;
    // A row of the table does not change under its reader, so one of these parities is wrong.
    for (const uint32_t position : checksums.check == RowCheck::kWriteVersion && !checksums.write_version.is_empty()
                                       ? (row.present - row.published) & layout.get_parity_positions()
                                       : BitMask{}) {
      array.checksums.suspect_member(layout.get_member(row.row, position), row.row);
    }
    return false;
  }
  // Which block of a row with lost ones is wrong is decided under a fence.
  for (const uint32_t position :
       evidence.lost.is_empty() ? find_differing_blocks(evidence, *sources, decoded.buffers) : BitMask{}) {
    array.report_corruption(row, position, row.versions[position], row.published.contains(position));
  }
  decoded.move_to(row, layout.get_all_members() - *sources);
  array.context.counters.decoded_reads.add();
  return true;
}

// Replaces the blocks of `row` by the codeword that they determine, if that has a choice. A window marks the wrong
// ones.
bool try_complete_by_verdict(Array& array, const RowChecksums& checksums, RowRead& row) {
  const Layout& layout = array.context.layout;
  RowEvidence evidence = make_evidence(row);
  evidence.lost = find_unchecked_blocks(array, checksums, row) - row.published;
  evidence.published = row.published & row.present;
  const RowVerdict verdict = verify_row(layout, array.context.code, checksums, evidence);
  const BitMask usable = verdict.known | evidence.lost;
  if (!verdict.differing.is_empty() || usable != layout.get_data_positions()) array.verification_queue.add_row(row.row);
  if (!row.has_choice(usable)) return false;
  const BitMask decoded = (layout.get_all_members() - row.present) | verdict.differing;
  for (const uint32_t position : decoded) row.blocks[position] = Block::copy_from(verdict.codeword[position]);
  row.present = layout.get_all_members();
  row.is_decoded = !decoded.is_empty();
  if (!(decoded & layout.get_data_positions()).is_empty()) array.context.counters.decoded_reads.add();
  return true;
}

// For a row with CRC entries or none, in which a stale block can pass its check. Only the parities reveal that block,
// so they are compared before it is answered, gets a new entry or is encoded into them (K9).
bool try_complete_unconverted_row(Array& array, const RowChecksums& checksums, BitMask readable, RowRead& row) {
  const Layout& layout = array.context.layout;
  if (checksums.can_verify()) drop_corrupt_blocks(array, checksums, row);
  const bool has_first_choice = (row.present - row.distrusted).contains_all(row.first_choice);
  const bool has_second_choice = row.second_choice && row.present.contains_all(*row.second_choice);
  const bool is_compared = row.is_rewritten || !row.answered.is_empty();
  if (has_first_choice && !has_second_choice && !is_compared) return true;
  const uint32_t block_count = row.present.get_count();
  row.needs_every_block = is_compared || has_second_choice || block_count >= layout.data_count;
  row.awaits_comparison = (is_compared || row.second_choice) && !row.present.contains_all(readable);
  if (row.awaits_comparison) return false;
  if (block_count < layout.data_count) return row.has_choice(row.present - row.distrusted);
  if (try_complete_by_verdict(array, checksums, row)) return true;
  // A read-modify-write keeps the difference between the parities and the data.
  if (!has_first_choice || is_compared) return false;
  row.present = row.first_choice;
  return true;
}

}  // namespace

bool try_complete_row(Array& array, const RowChecksums& checksums, BitMask readable, RowRead& row) {
  row.awaits_comparison = false;
  if (checksums.check == RowCheck::kParity) return try_complete_by_parity(array, readable, row);
  row.needs_every_block = false;
  if (!checksums.can_verify()) row.distrusted = {};
  // The parity of a row that is being freed may be wrong.
  const bool is_unconverted =
      checksums.check != RowCheck::kNone
          ? checksums.is_unconverted
          : array.get_extent_state(row.row / array.context.layout.get_extent_row_count()) != ExtentState::kFreeing;
  if (is_unconverted) return try_complete_unconverted_row(array, checksums, readable, row);
  if (checksums.can_verify()) return try_complete_by_checksums(array, checksums, row);
  return row.has_choice(row.present) || (row.present.get_count() >= array.context.layout.data_count &&
                                         try_decode_without_checksums(array, row, /*compares_spares=*/false));
}

}  // namespace ecvol
