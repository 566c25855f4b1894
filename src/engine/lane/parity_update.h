// Computes the parity that goes with new data blocks.
#pragma once

#include <vector>

#include "engine/array/row_read.h"
#include "engine/lane/parity_witness.h"

namespace ecvol {

// Sets the parity blocks of an update that has every position.
void compute_full_row_parity(const Context& context, RowUpdate& update);

// The rows are sorted.
struct UnreadRows {
  std::vector<uint64_t> rows;
  std::vector<uint64_t> damaged_rows;   // Those that an outage does not explain.
  std::vector<uint64_t> deferred_rows;  // Those whose hung or failing blocks `deferred_reads` go on reading.
  std::vector<Task<>> deferred_reads;
};

// Whether the stored parity or a suspect block may still prove a lost block. The destage would replace those bytes.
bool can_lost_block_return(const Array& array, uint64_t row, BitMask changed);

// What the destage of the data positions `changed` has to read, so that `row` has k known blocks afterwards (A11).
// Nothing if the destage would overwrite bytes from which a bad block may return (A7).
std::optional<RowRead> plan_parity_read(const Array& array, uint64_t row, BitMask changed,
                                        bool is_parity_distrusted = false);

// Runs on the executor of `channels`, while the caller holds the rows. Appends every parity position to each update, by
// read-modify-write or reconstruct-write, whichever transfers less. Rows that cannot be read now are removed and
// returned. Unless `witnesses` is null, it gets those of every row whose parity replay can compute without the intent.
Task<UnreadRows> add_parity(Array& array, Channels& channels, std::vector<RowUpdate>& updates,
                            std::vector<ParityWitness>* witnesses);

}  // namespace ecvol
