// Decides a row that a window has read: which blocks are known, which marks change, and what may be written (A7).
// The functions are pure, and speak of the members' blocks, whichever disks have supplied them.
#pragma once

#include <optional>

#include "engine/checksum/row_verifier.h"

namespace ecvol {

// What a discard does with the unverifiable blocks that depend on a distrusted member (K5).
enum class DistrustedBlockChoice : uint8_t { kKeep, kBelieve, kDiscard };

// The set's constants.
struct RowCoding {
  const Layout& layout;
  const ErasureCode& code;
  const KeyedHash& hash;
};

// All masks hold positions.
struct RowState {
  std::optional<RowChecksums> checksums;  // Nothing while their table block is unreachable.
  RowEvidence evidence;                   // Its `lost` has the lost marks.
  BitMask unproven;                       // The lost blocks with RowMark::kUnproven.
  BitMask unread;                         // Valid blocks of unreachable members.
  BitMask unreadable;                     // Suspect blocks that have not been read.
  BitMask distrusted;                     // The blocks of distrusted members (K5).
  BitMask superseded;                     // The row's next destage replaces them.
  bool has_readable_blocks = false;       // The window can still read further blocks.
  bool may_crcs_return = false;           // The row's CRC entries are in an undecodable block of the table.
  bool is_lost_mark_due = false;          // The row has waited long enough for its unreadable blocks.
  // The operator's consent.
  bool are_unverified_reads_allowed = false;
  bool is_data_loss_accepted = false;
  DistrustedBlockChoice distrusted_choice = DistrustedBlockChoice::kKeep;
};

enum class RowOutcome : uint8_t {
  kComplete,    // Every data block is known. All other rows have unknown blocks.
  kBlocked,     // An unreachable member may have the block or the checksums that are needed (A5).
  kSuperseded,  // The row's next destage replaces the unknown blocks.
  kTableRow,    // It is a row of the checksum table or its log, which gets no lost marks.
  kDelayed,     // It waits for its unreadable blocks before it gets lost marks.
  kUndecided,   // It waits for its CRC entries.
  kBad,         // The unknown blocks are listed as bad.
  kDistrusted,  // The same, and the discard waits for the operator's choice.
  kDiscarded,   // The row is written whole, with poison in its unknown blocks.
};

// All masks hold positions.
struct RowDecision {
  RowOutcome outcome = RowOutcome::kComplete;
  // The marks to add.
  BitMask lost;
  BitMask unproven;
  BitMask contradicted;
  BitMask poisoned;
  BitMask outdated;  // Stored blocks that become repairable through no fault of their members.
  // Known blocks that had a lost mark or no entry. They get their entries and lose the mark.
  BitMask restored;
  BitMask returned;  // Blocks that become valid if they were only unreadable.
  BitMask mixed;     // Blocks that may belong to another codeword on every disk that the window has not compared.
  // What a target may get.
  BitMask writable;  // The blocks of the verdict's codeword.
  BitMask copyable;  // The stored blocks, whatever their value is.
};

// Whether the operator lets the row's blocks be believed although nothing checks them.
bool may_believe_blocks(const RowState& state);
// The lost blocks, and those without an entry in a row that has entries.
BitMask get_open_positions(const Layout& layout, const RowState& state);

// A block is known if it matches its entry. Without one, more than k blocks must agree, and no valid one may differ.
// k suffice in a row that has never had entries, and with the operator's consent.
RowVerdict prove_row(const RowCoding& coding, const RowState& state);

// `verdict` is from prove_row(). Aborts on an impossible `state`.
RowDecision decide_row(const RowCoding& coding, const RowState& state, const RowVerdict& verdict);

}  // namespace ecvol
