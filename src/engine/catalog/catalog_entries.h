// Finds the content of the catalog's blocks that their checksum entries confirm (V4).
#pragma once

#include <array>

#include "engine/catalog/catalog_rows.h"

namespace ecvol {

// An entry depends on the set, the address and the content, so it tells a current block from a stale or foreign one.
class ConfirmedBlocks {
 public:
  // `first` and `second` are the same row of both copies, with their checksums. The stored blocks of
  // `changing_positions` may be older or newer than their entries.
  ConfirmedBlocks(const Context& context, const CatalogRow& first, const CatalogRow& second,
                  BitMask changing_positions);
  // Whether either copy has an entry for `position`.
  bool has_entry(uint32_t position) const { return has_entry(0, position) || has_entry(1, position); }
  // Null if neither copy can supply the block. `index` is the block's index within a copy.
  Block get_block(uint64_t index, uint32_t position) const;

 private:
  bool has_entry(uint32_t copy, uint32_t position) const;
  // Returns whether `block` matches an entry that had no block yet.
  bool add_candidate(uint32_t position, const Block& block);
  // Returns whether the row of `copy` has supplied another block.
  bool decode_row(uint32_t copy);

  const Context& context_;
  const std::array<const CatalogRow*, 2> rows_;
  const BitMask changing_positions_;
  std::array<std::array<Block, kMaxMemberCount>, 2> blocks_;  // By copy and position.
};

}  // namespace ecvol
