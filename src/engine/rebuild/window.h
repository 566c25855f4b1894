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
  Window(Array& array, Channels& channels, RowLocks::Fence* fence, std::span<const uint64_t> rows,
         const WindowJob& job);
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
    BitMask marked_lost;  // Includes the provisional marks, which `evidence` may omit.
    BitMask unread;       // Valid blocks.
    BitMask writable;     // The blocks of the verdict's codeword that a target may get.
    bool is_waiting = false;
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
  RowVerdict compute_verdict(const RowChecksums& checksums, const RowEvidence& evidence) const;
  // Replaces the verdict if CRC entries or the parity confirm all lost blocks, which have no current entries.
  void try_verify_lost_blocks(Row& row) const;
  // Gives the lost blocks that were only unreadable their stored values, if neither an entry nor the parity can check
  // them.
  void accept_returned_blocks(Row& row) const;

  // window.cc
  void apply_verdict(Row& row);
  // Removes kUnreadable from the blocks that were read and have failed a check.
  void remove_refuted_marks(const Row& row);
  void accept_row(Row& row);
  // Makes those of `positions` valid that were only unreadable, and agree with the verdict.
  void validate_returned_blocks(const Row& row, BitMask positions);
  void handle_unknown_blocks(Row& row);
  void discard_table_row(Row& row);
  void report_corruption(const Row& row, BitMask positions);
  void mark_lost(const Row& row, BitMask positions);
  void mark_invalid(uint64_t row, BitMask positions, RowMark mark);
  void invalidate_codeword(const Row& row);
  void apply_deferred_marks(const Row& row);
  // Gives the uncovered and the unconverted rows their entries.
  void set_entries();
  // Returns null if the target's block must not be written.
  uint8_t* find_target_block(const Row& row, const WindowTarget& target);

  Array& array_;
  const Layout& layout_;
  Channels& channels_;
  RowLocks::Fence* const fence_;
  const WindowJob& job_;
  const std::shared_ptr<WindowReader> reader_;
  std::vector<Row> rows_;
  bool needs_checkpoint_ = false;
  bool has_reported_loss_ = false;
  bool has_reported_restoration_ = false;
  WindowResult result_;
};

}  // namespace ecvol
