// The general window: it verifies its rows one by one, marks their damage, and writes the blocks of its targets.
#pragma once

#include <vector>

#include "engine/checksum/row_decision.h"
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
  struct Row : RowState {
    uint64_t row = 0;
    bool is_allocated = false;
    bool is_extent_state_known = false;
    std::optional<RowVerdict> verdict;  // Nothing while the row needs more blocks.
    RowDecision decision;
    BitMask mirrored;        // The available blocks that a mirror has supplied.
    Block stored_candidate;  // The stored bytes of the copied member's contradicted block.
    bool is_waiting = false;
    bool stays_dirty = false;  // Its wait ends without the operator, so a target that lacks it is not in sync yet.
  };

  // window_reads.cc
  Task<> read_rows(BitMask failed_members);
  Task<> start_round(BitMask failed_members);
  bool needs_every_block(const Row& row) const;
  // The suspect blocks that a discard has failed to read before this window, which does not read them again.
  BitMask find_failed_retries(const WindowRow& blocks) const;
  // The suspect blocks for which a discard's window has no answer of the disk: it is disconnected, or the read was
  // refused (S6). Their errors may have ended, so they count as those of an unreachable member (A5).
  BitMask find_untried_positions(const WindowRow& blocks) const;
  // Returns the blocks to read if there is no verdict yet.
  BitMask try_verify_row(Row& row, const WindowRow& blocks);
  // Returns the members that some row needs.
  BitMask verify_rows();
  // Turns to another disk of each member whose block has failed its check. Returns whether there is one.
  bool try_replace_corrupt_blocks(Row& row);
  bool needs_stored_candidate(const Row& row, const WindowTarget& target) const;
  Task<> read_stored_candidates();

  // window_losses.cc
  void handle_unknown_blocks(Row& row);
  // Returns whether the row still waits for its unreadable blocks before it takes `step`.
  bool delay_step(const Row& row, LossStep step);
  // Whether a mirror has a block that the row lacks, and is absent or has only had a media error there.
  bool may_mirror_supply_block(const Row& row) const;
  void handle_table_row(Row& row);
  void add_marks(const Row& row, BitMask positions, RowMark mark);
  void mark_lost(const Row& row, BitMask positions);
  void discard_unknown_blocks(Row& row);
  Task<bool> rewrite_discarded_rows();
  void publish_loss_change(const Row& row);
  void apply_deferred_marks(const Row& row);
  void restore_blocks(const Row& row);

  // window.cc
  void apply_verdict(Row& row);
  void record_undecodable_blocks(const Row& row);
  // Removes kUnreadable from the blocks that were read and have failed a check.
  void remove_refuted_marks(const Row& row);
  void accept_row(Row& row);
  void report_corruption(const Row& row, BitMask positions);
  void mark_invalid(uint64_t row, BitMask positions, RowMark mark);
  const WindowRow& get_blocks(const Row& row) const { return reader_->get_row(&row - rows_.data()); }
  // The positions whose member has got another primary since the start of the window.
  BitMask get_switched_positions(const Row& row) const;
  // For blocks that the mirrors may hold from another codeword.
  void invalidate_mirrors(const Row& row, BitMask positions);
  // Whether a row that has never had entries would have no spare block when its unreadable blocks return. With
  // kLostEntry it would then need the operator's consent (A7).
  bool needs_unchecked_blocks(const Row& row) const;
  // Gives the uncovered and the unconverted rows their entries.
  void set_entries();
  void set_undetermined_row_entries(uint64_t row, std::vector<LogRecord>& records);
  // Returns null if the target's block must not be written.
  uint8_t* find_target_block(const Row& row, size_t target_index);

  Array& array_;
  const Layout& layout_;
  const RowCoding coding_{layout_, array_.context.code, array_.context.hash};
  Channels& channels_;
  RowLocks::Fence* const fence_;
  const WindowJob& job_;
  const std::shared_ptr<WindowReader> reader_;
  std::vector<Row> rows_;
  std::vector<uint64_t> generations_;      // By member, before the first read.
  std::vector<RowUpdate> discarded_rows_;  // Their data blocks.
  bool needs_checkpoint_ = false;
  bool has_reported_loss_ = false;
  bool has_reported_restoration_ = false;
  WindowResult result_;
};

}  // namespace ecvol
