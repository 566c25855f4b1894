// Chooses the content of a catalog block without a checksum entry from its two copies and their parity (V4).
#pragma once

#include <vector>

#include "engine/catalog/catalog_rows.h"

namespace ecvol {

// The codewords that k of a row's blocks determine. If at most p blocks are missing or wrong, one of them is right.
class RowDecodings {
 public:
  struct Candidate {
    Block block;
    uint32_t fault_count = 0;  // How many of the row's blocks are wrong if this is the content.
    BitMask members;           // All of them have a wrong block if this is not the content.
  };

  RowDecodings(const Context& context, const CatalogRow& row);
  const CatalogRow& get_row() const { return row_; }
  std::vector<Candidate> list_candidates(uint32_t position) const;
  // The fewest wrong blocks that a content of `position` implies if it is no candidate.
  uint32_t get_min_other_fault_count(uint32_t position) const;

 private:
  struct Codeword {
    std::vector<PositionBlock> differences;  // From the blocks that are present.
    uint32_t fault_count = 0;
    BitMask parity_members;     // Those whose parity agrees.
    bool is_confirmed = false;  // By a spare block, or by the block headers of all `differences`.
  };

  Codeword decode_codeword(BitMask sources) const;

  const Context& context_;
  const CatalogRow& row_;
  std::vector<Codeword> codewords_;
  uint32_t min_other_fault_count_ = 0;  // Of the codewords that were not decoded.
};

struct CatalogChoice {
  Block block;
  bool is_confirmed = false;  // The wrong blocks of a single member cannot explain it.
  // Other contents that no generation refutes, and for which neither row has more than p missing or wrong blocks.
  std::vector<Block> alternatives{};
};

// Chooses the candidate whose block header has the highest generation, unless one member alone has it and more than p
// have another. Without a block header, it chooses the content that implies the fewest wrong blocks, if there is only
// one such and two independent blocks support it. Otherwise the block is null. If `have_all_blocks_headers`, zeros are
// the only other valid content, and it suffices that both copies allow them.
CatalogChoice choose_catalog_block(uint64_t index, uint32_t position, const RowDecodings& first,
                                   const RowDecodings& second, bool have_all_blocks_headers, uint32_t parity_count);

// The positions whose stored block differs from the codeword of `data`, which has k blocks.
BitMask find_wrong_positions(const Context& context, const CatalogRow& row, const std::vector<Block>& data);
// Whether the spare blocks of `row` agree with the others.
bool is_row_consistent(const Context& context, const CatalogRow& row);

bool has_same_content(const Block& first, const Block& second);

}  // namespace ecvol
