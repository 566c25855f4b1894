// Ordered destage: a row's parity is written and settled before its data, so that the intent needs only a witness of
// each parity block. journal/ordered-destage.md has the proof, and docs/format.md the bytes.
#pragma once

#include <span>
#include <vector>

#include "array/array.h"

namespace ecvol {

// With more parities, a mixture of old and new parity sectors can be a singular system of equations.
inline constexpr uint32_t kMaxOrderedParityCount = 2;

inline bool is_ordered_destage_enabled(const Context& context) {
  return context.options.ordered_destage && context.layout.parity_count <= kMaxOrderedParityCount;
}

// Whether a destage that holds `row` and writes the `changed` and `parities` positions may be ordered.
bool can_order_row(const Array& array, uint64_t row, BitMask changed, BitMask parities);
// Adds a witness for each parity block of `update`. `old` has the previous content of the changed data position if
// there is only one, and otherwise of the parities.
void add_witnesses(const Layout& layout, const RowSnapshot& old, RowUpdate& update);

// Appends the witnesses of `rows` to an intent's payload.
void encode_witnesses(std::span<const RowUpdate> rows, std::vector<Block>& payload);
// Adds the witnesses in `blocks` to `rows`. Returns false if they are malformed.
[[nodiscard]] bool decode_witnesses(std::span<const Block> blocks, const Layout& layout, std::span<RowUpdate> rows);

}  // namespace ecvol
