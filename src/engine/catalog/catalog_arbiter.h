// Chooses the content of a catalog block from its two copies and their parity (V4).
#pragma once

#include <vector>

#include "engine/catalog/catalog_rows.h"

namespace ecvol {

// Every codeword that k of a row's blocks determine. If at most p blocks are missing or wrong, one of them is right.
class RowDecodings {
 public:
  struct Candidate {
    Block block;
    uint32_t fault_count = 0;  // How many of the row's blocks are wrong if this is the content.
  };

  RowDecodings(const Context& context, const CatalogRow& row);
  const CatalogRow& get_row() const { return row_; }
  bool is_consistent() const { return codewords_.size() <= 1; }
  std::vector<Candidate> list_candidates(uint32_t position) const;
  // The fewest wrong blocks that a content of `position` implies if it is no candidate.
  uint32_t get_min_other_fault_count(uint32_t position) const;
  // The positions whose stored block differs from the codeword of `data`, which has k blocks.
  BitMask find_wrong_positions(const std::vector<Block>& data) const;

 private:
  struct Codeword {
    std::vector<PositionBlock> differences;  // From the blocks that are present.
    uint32_t fault_count = 0;
  };

  Codeword decode_codeword(BitMask sources) const;
  void add_codewords(BitMask sources, BitMask removable);

  const Context& context_;
  const CatalogRow& row_;
  std::vector<Codeword> codewords_;
};

// Returns the candidate whose block header has the highest generation. Without one, returns the content that implies
// the fewest wrong blocks, if there is only one such and two independent blocks support it. Otherwise returns null. If
// `have_all_blocks_headers`, zeros are the only other valid content, and it suffices that both copies allow them.
Block choose_catalog_block(uint64_t index, uint32_t position, const RowDecodings& first, const RowDecodings& second,
                           bool have_all_blocks_headers);

bool has_same_content(const Block& first, const Block& second);

}  // namespace ecvol
