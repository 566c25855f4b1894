// One row of a read, and the rules by which its blocks are believed.
#pragma once

#include "engine/array/array.h"

namespace ecvol {

struct RowRead : RowSnapshot {
  // The read succeeds with all positions of either choice. The first may be decoded; the second is optional.
  BitMask first_choice;
  std::optional<BitMask> second_choice;
  uint32_t second_choice_cost = 0;  // What the second choice costs the caller besides its reads, in blocks.
  bool is_rewritten = false;        // The first choice gets a new entry or is encoded into a new parity (K9).
  bool is_deferrable = false;       // See RowReadOptions::deferred_reads.
  bool is_successful = false;
  bool is_deferred = false;
  bool is_decoded = false;  // Some blocks come from neither their member nor the overlay.
  bool is_damaged = false;  // It has failed, and not because more than p members are lost.
  BitMask lost;             // With `skips_lost_blocks`: the requested positions that are lost or poison.

  // Internal.
  BitMask pending;     // Positions with an outstanding disk read.
  BitMask failed;      // Positions whose read has hung or failed, alone or merged with other rows.
  BitMask answered;    // Go to a tenant, so a lost mark that appears after the refresh does not waive their check.
  BitMask verified;    // Present data blocks that have passed their check.
  BitMask distrusted;  // Present blocks that may serve a decoding, and not a read-modify-write.
  VerificationTicket verification;                 // For the lost blocks of the first choice.
  TimePoint next_verification_time = kNoDeadline;  // When a block that its window may not read is due for a retry.
  bool needs_every_block = false;                  // The fewest blocks have not given a verified result.
  bool awaits_comparison = false;  // It needs every block only while that is readable, and otherwise k suffice.

  bool has_choice(BitMask positions) const {
    return positions.contains_all(first_choice) || (second_choice && positions.contains_all(*second_choice));
  }
};

// Checks the blocks of `row`, drops and reports the wrong ones, and decodes what is missing. Returns whether the row is
// complete. `checksums` were found after the row's last refresh, for all data positions if it has k blocks. `readable`
// are its valid positions on connected members.
bool try_complete_row(Array& array, const RowChecksums& checksums, BitMask readable, RowRead& row);

}  // namespace ecvol
