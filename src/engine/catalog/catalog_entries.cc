#include "engine/catalog/catalog_entries.h"

#include "engine/catalog/catalog_arbiter.h"
#include "engine/catalog/catalog_format.h"
#include "engine/checksum/row_solver.h"

namespace ecvol {

ConfirmedBlocks::ConfirmedBlocks(const Context& context, const CatalogRow& first, const CatalogRow& second,
                                 BitMask changing_positions)
    : context_(context), rows_{&first, &second}, changing_positions_(changing_positions) {
  for (const uint32_t position : context.layout.get_data_positions() - changing_positions) {
    for (const CatalogRow* row : rows_) {
      if ((row->present | row->doubtful).contains(position)) add_candidate(position, row->blocks[position]);
    }
    add_candidate(position, Block::get_zero_block());
  }
  // A block that one copy has supplied is a source for the other.
  while (decode_row(0) || decode_row(1)) {
  }
}

bool ConfirmedBlocks::has_entry(uint32_t copy, uint32_t position) const {
  const RowChecksums& checksums = rows_[copy]->checksums;
  return checksums.check == RowCheck::kEntries && checksums.entries[position] != kLostEntry;
}

bool ConfirmedBlocks::add_candidate(uint32_t position, const Block& block) {
  bool is_added = false;
  for (const uint32_t copy : {0, 1}) {
    if (blocks_[copy][position] || !has_entry(copy, position) ||
        !rows_[copy]->checksums.matches_entry({rows_[copy]->row, position}, block.data())) {
      continue;
    }
    blocks_[copy][position] = block;
    is_added = true;
  }
  return is_added;
}

bool ConfirmedBlocks::decode_row(uint32_t copy) {
  const Layout& layout = context_.layout;
  const CatalogRow& row = *rows_[copy];
  BitMask known;
  BitMask unchecked = row.present | row.doubtful;
  BitMask targets;
  CodewordBuffers inputs{};
  for (const uint32_t position : unchecked) inputs[position] = row.blocks[position].data();
  for (const uint32_t position : layout.get_data_positions() - changing_positions_) {
    const bool is_checked = has_entry(copy, position);
    // A placeholder fails its check, and is a part of the codeword.
    const bool is_placeholder = row.lost.contains(position) && row.present.contains(position);
    if (const Block& block = blocks_[is_checked ? copy : 1 - copy][position]; block && !is_placeholder) {
      known.insert(position);
      inputs[position] = block.data();
    } else if (!block && has_entry(position)) {
      targets.insert(position);
      if (is_checked && !is_placeholder) unchecked.erase(position);
    }
  }
  if (targets.is_empty()) return false;
  bool is_added = false;
  visit_subsets(unchecked - known, layout.data_count - known.get_count(), [&](BitMask subset) {
    const BitMask positions = targets - subset;
    if (positions.is_empty()) return true;
    std::array<Block, kMaxMemberCount> decoded;
    CodewordBuffers outputs{};
    for (const uint32_t position : positions) outputs[position] = (decoded[position] = Block::allocate()).data();
    context_.code.compute_positions(kBlockSize, known | subset, inputs, positions, outputs);
    for (const uint32_t position : positions) is_added |= add_candidate(position, decoded[position]);
    return !is_added;
  });
  return is_added;
}

// The entries of the two copies differ only if a record was given up after one copy's destage.
Block ConfirmedBlocks::get_block(uint64_t index, uint32_t position) const {
  const Block& first = blocks_[0][position];
  const Block& second = blocks_[1][position];
  if (first && second) {
    if (has_same_content(first, second)) return first;
    return verify_block_header(index, first) > verify_block_header(index, second) ? first : second;
  }
  const Block& block = first ? first : second;
  const uint32_t other_copy = first ? 1 : 0;
  if (!block || !has_entry(other_copy, position)) return block;
  const CatalogRow& other = *rows_[other_copy];
  return other.present.contains(position) && has_same_content(block, other.blocks[position]) ? block : Block();
}

}  // namespace ecvol
