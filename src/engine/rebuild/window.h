// The general window: it verifies its rows one by one, marks their damage, and writes the blocks of its targets.
#pragma once

#include <vector>

#include "engine/checksum/row_verifier.h"
#include "engine/rebuild/window_reader.h"
#include "engine/rebuild/window_worker.h"

namespace ecvol {

class Window {
 public:
  // The rows' fence is exclusive. It admits destages while the window waits for a late member (R6). If `fence` is null,
  // the rows that need such a member are left out instead.
  Window(Array& array, Channels& channels, RowLocks::Fence* fence, std::span<const uint64_t> rows, const WindowJob& job,
         const AlternateReader& read_alternate);
  // `failed_members` are read although they are no longer responsive, so that their media errors are repaired.
  Task<WindowResult> process_rows(BitMask failed_members);

 private:
  // All masks hold positions.
  struct Row {
    uint64_t row = 0;
    bool is_allocated = false;
    std::optional<RowChecksums> checksums;  // Nothing while their table block is unreachable.
    std::optional<RowVerdict> verdict;      // Nothing while the row needs more blocks.
    RowEvidence evidence;                   // These four describe what the verdict is based on.
    BitMask unreadable;
    BitMask marked_lost;                      // Includes the provisional marks, which `evidence` may omit.
    BitMask unread;                           // Valid blocks.
    BitMask distrusted;                       // The operator's consent does not cover these blocks (K5).
    BitMask writable;                         // The blocks of the verdict's codeword that a target may get.
    BitMask copyable;                         // The stored blocks that a target may get, whatever their value is.
    BitMask outdated;                         // The stored blocks that the deferred marks invalidate.
    std::vector<PositionBlock> other_blocks;  // From the members' incoming and alternate disks.
    BitMask confirmed_others;                 // Those of them that the verdict rests on.
    Block stored_candidate;                   // The stored bytes of the copied member's contradicted block.
    bool is_waiting = false;
    bool stays_dirty = false;  // Its wait ends without the operator, so a target that lacks it is not in sync yet.
    // The marks that follow from the verdict wait until the row's lost marks are durable.
    bool has_deferred_marks = false;
  };

  // window_reads.cc
  Task<> read_rows(BitMask failed_members);
  Task<> start_round(BitMask failed_members);
  bool needs_every_block(const Row& row) const;
  // Returns the blocks to read if there is no verdict yet.
  BitMask try_verify_row(Row& row, const WindowRow& blocks);
  // Returns the members that some row needs.
  BitMask verify_rows();
  void decide_row(Row& row) const;
  // Whether the operator lets the row's blocks be believed although nothing checks them.
  bool has_consent(const Row& row) const;
  RowVerdict compute_verdict(const Row& row, const RowChecksums& checksums, const RowEvidence& evidence) const;
  // Replaces the verdict if CRC entries or the parity confirm all lost blocks, which have no current entries.
  void try_verify_lost_blocks(Row& row) const;
  // Gives lost blocks their stored values although nothing checks them: in a row that has never had entries, or with
  // the operator's consent.
  void accept_returned_blocks(Row& row) const;
  // In a row that is not intact, lets the parity confirm the unknown blocks that have kRestorable or no lost mark.
  // A discarded row with fewer than k valid blocks gets the codeword of those and its returned ones.
  void try_verify_restorable_blocks(Row& row) const;

  // window_other_disks.cc
  // Adds the blocks of the members' other disks to the rows that the members cannot complete (M13).
  Task<> read_other_disks();
  Task<> read_other_disk(uint32_t member, uint32_t slot);
  void apply_other_blocks(Row& row) const;
  bool needs_stored_candidate(const Row& row, const WindowTarget& target) const;
  Task<> read_stored_candidates();
  // The positions whose member has got another disk since the start of the window.
  BitMask get_switched_positions(const Row& row) const;
  // For blocks that the other disks may hold from another codeword.
  void invalidate_other_disks(const Row& row, BitMask positions);

  // window_losses.cc
  void handle_unknown_blocks(Row& row);
  // Returns whether the row still waits for its unreadable blocks before it takes `step`.
  bool delay_step(const Row& row, LossStep step);
  void handle_table_row(Row& row);
  // Those of `positions` that are no placeholders, unless the entries or the parity refute the row's stored blocks.
  BitMask select_restorable_positions(const Row& row, BitMask positions) const;
  // Whether the row is intact, or one of its unknown blocks has kRestorable.
  bool has_restorable_block(const Row& row) const;
  // Whether the stored blocks of a row with unknown ones are free of placeholders, and of values that entries refute.
  bool has_intact_codeword(const Row& row) const;
  // Whether the valid blocks define a codeword whose unknown blocks were given up, or await the operator's choice.
  bool can_extend_codeword(const Row& row) const;
  // Whether a discarded row has fewer than k valid blocks again, and none of its members has a media error in it.
  bool should_repeat_discard(const Row& row) const;
  // Ignores the contradicted blocks.
  bool are_unknown_blocks_given_up(const Row& row) const;
  // Whether the operator's consent would restore further blocks if no member were distrusted.
  bool depends_on_distrusted_member(const Row& row) const;
  void add_marks(const Row& row, BitMask positions, RowMark mark);
  void mark_lost(const Row& row, BitMask positions);
  void discard_unknown_blocks(Row& row);
  // Returns false if the entries are not in the checksum log within the I/O timeout.
  Task<bool> log_discarded_entries();
  // Gives the restored blocks their entries. Returns false if their lost marks must stay until those are in the log.
  Task<bool> log_restored_entries();
  void publish_loss_change(const Row& row);
  void apply_deferred_marks(const Row& row);

  // window.cc
  void apply_verdict(Row& row);
  // Removes kUnreadable from the blocks that were read and have failed a check.
  void remove_refuted_marks(const Row& row);
  void accept_row(Row& row);
  // Makes those of `positions` valid that were only unreadable, and agree with the verdict.
  void validate_returned_blocks(const Row& row, BitMask positions);
  void report_corruption(const Row& row, BitMask positions);
  void mark_invalid(uint64_t row, BitMask positions, RowMark mark);
  // Whether a row that has never had entries would have no spare block when its unreadable blocks return. With
  // kLostEntry it would then need the operator's consent (A7).
  bool needs_unchecked_blocks(const Row& row) const;
  // Gives the uncovered and the unconverted rows their entries.
  void set_entries();
  // Returns null if the target's block must not be written.
  uint8_t* find_target_block(const Row& row, size_t target_index);

  Array& array_;
  const Layout& layout_;
  Channels& channels_;
  RowLocks::Fence* const fence_;
  const WindowJob& job_;
  const AlternateReader& read_alternate_;
  const std::shared_ptr<WindowReader> reader_;
  std::vector<Row> rows_;
  std::vector<uint64_t> generations_;       // By member, before the first read.
  std::vector<LogRecord> discard_records_;  // The entries of the discarded blocks.
  bool needs_checkpoint_ = false;
  bool has_reported_loss_ = false;
  bool has_reported_restoration_ = false;
  WindowResult result_;
};

}  // namespace ecvol
