#include "engine/checksum/row_solver.h"

#include <algorithm>
#include <cstring>

namespace ecvol {

BitMask find_corrupt_blocks(const Layout& layout, const RowChecksums& checksums, const RowEvidence& evidence,
                            BitMask positions) {
  BitMask corrupt;
  for (const uint32_t position : (positions & layout.get_data_positions()) - evidence.lost) {
    if (!checksums.verify_block({evidence.row, position}, evidence.blocks[position])) corrupt.insert(position);
  }
  return corrupt;
}

std::optional<BitMask> solve_row(const Layout& layout, const ErasureCode& code, const RowChecksums& checksums,
                                 const RowEvidence& evidence, const CodewordBuffers& outputs) {
  if (evidence.available.get_count() < layout.data_count) return std::nullopt;
  const BitMask verified = (evidence.available & layout.get_data_positions()) - evidence.lost;
  if (checksums.check == RowCheck::kWriteVersion && checksums.write_version.is_empty()) {
    // The CRC of a block that is decoded from a stale one can be valid, with a term that no controller wrote. So a
    // decoded block of a log row must have the highest term of the stored ones.
    RowChecksums with_term = checksums;
    for (const uint32_t position : verified)
      with_term.write_version = std::max(with_term.write_version, read_write_version(evidence.blocks[position]));
    if (!with_term.write_version.is_empty()) return solve_row(layout, code, with_term, evidence, outputs);
  }
  const RowEvidence decoded{.row = evidence.row, .blocks = outputs, .lost = evidence.lost};
  std::optional<BitMask> result;
  visit_subsets(evidence.available - verified, layout.data_count - verified.get_count(), [&](BitMask subset) {
    const BitMask sources = verified | subset;
    const BitMask targets = layout.get_all_members() - sources;
    code.compute_positions(kBlockSize, sources, evidence.blocks, targets, outputs);
    if (find_corrupt_blocks(layout, checksums, decoded, targets).is_empty()) result = sources;
    return !result;
  });
  return result;
}

BitMask find_differing_blocks(const RowEvidence& evidence, BitMask sources, const CodewordBuffers& outputs) {
  BitMask differing;
  for (const uint32_t position : evidence.available - sources) {
    if (std::memcmp(evidence.blocks[position], outputs[position], kBlockSize) != 0) differing.insert(position);
  }
  return differing;
}

}  // namespace ecvol
