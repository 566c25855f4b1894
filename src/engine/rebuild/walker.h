// Chooses the windows of rebuild, catch-up, repair and scrub, and those that compute missing checksums.
#pragma once

#include <deque>
#include <memory>
#include <vector>

#include "engine/membership/membership.h"
#include "engine/rebuild/discard_progress.h"
#include "engine/rebuild/rebuild_speeds.h"
#include "engine/rebuild/repair_schedule.h"
#include "engine/rebuild/waiting_rows.h"
#include "engine/rebuild/window_pipeline.h"
#include "engine/rebuild/zero_range_sizer.h"

namespace ecvol {

// Readable from any thread.
struct RebuildProgress {
  std::atomic<uint64_t> decoded_bytes = 0;
  std::atomic<uint64_t> bytes_per_second = 0;
  std::atomic<uint64_t> eta_seconds = 0;  // For the allocated rows ahead of the cursor. Zero if it is unknown.
};

// Belongs to the control thread.
class Walker {
 public:
  // Scrubs what is outside the stripe area. Returns the number of repaired blocks, or nothing if it was interrupted.
  using RegionScrub = std::function<Task<std::optional<uint64_t>>(std::function<bool()> can_continue)>;
  // Names the volume and the offsets of a row's data blocks.
  using RowDescriber = std::function<std::string(uint64_t row)>;
  using RowPredicate = std::function<bool(uint64_t row)>;

  Walker(Array& array, Membership& membership, Pacer& pacer, std::vector<std::unique_ptr<WindowWorker>> workers,
         RowDescriber describe_row, RegionScrub scrub_regions);
  void start();
  const RebuildProgress& get_progress(uint32_t slot) const { return progress_[slot]; }

  // Calls `visit`, until it returns false, with each data block that reads as an error and has no lost mark: its row
  // waits for a lost member (A5), or no window has reached it yet. It omits the blocks that only an outage fails.
  Task<> visit_unreadable_blocks(std::function<bool(BlockLocation)> visit) const;
  // Those of the first damaged rows that wait for a lost member. None in an outage.
  std::vector<BlockLocation> list_unreadable_blocks(size_t max_count) const;
  // Their number at the last poll. Thread-safe.
  uint64_t get_unreadable_block_count() const { return unreadable_block_count_.load(); }
  // Whether rows have lost their entries, p members are lost, and the operator has not accepted those rows.
  // Thread-safe.
  bool has_unverifiable_rows() const;
  // Whether a member has repairable blocks in rows that are not known to be undecodable. Thread-safe.
  bool has_decodable_damage() const;

  Task<Status> start_scrub(uint64_t unix_seconds);
  Task<Status> cancel_scrub();
  Task<Status> set_scrub_paused(bool is_paused);
  // Gives up the unknown blocks of the rows from `first_row` on, for about half of the I/O timeout. A null `selection`
  // covers all rows.
  Task<Result<DiscardProgress>> discard_bad_blocks(uint64_t first_row, RowPredicate selection,
                                                   DistrustedBlockChoice distrusted_choice, RowRewriter rewrite_rows);

 private:
  std::optional<WindowTarget> get_target(uint32_t slot) const;
  // Calls `run_pass` whenever `has_work`. A pass returns whether it made progress.
  Task<> run_passes(Notifier& notifier, std::function<bool()> has_work, std::function<Task<bool>()> run_pass);
  // Starts the repairs that a change of the membership makes possible.
  Task<> follow_membership();
  void handle_findings(const WindowResult& result);
  bool needs_read_backs(uint32_t slot) const {
    return !read_back_slots_.contains(slot) && !validity_.get_defects(slot).is_empty();
  }
  void start_read_backs(uint32_t slot);
  Task<> run_read_backs(uint32_t slot);

  // unreadable_blocks.cc
  // The data blocks without a lost mark that `slots` cannot supply, or with `needs_spare_block` cannot verify.
  BitMask find_unreadable_positions(uint64_t row, BitMask slots, bool needs_spare_block) const;
  // The first rows from `first_row` on that have a damaged block, or that a window could not decode.
  std::vector<uint64_t> list_failing_rows(uint64_t first_row) const;
  // Whether more than k of `members` are valid in all of `rows`.
  bool has_spare_member(RowRange rows, BitMask members) const;
  Task<> count_unreadable_blocks();

  RepairAssignment get_assignment(uint32_t slot) const;
  // The function that tells the pacer whether the windows of `slot` yield to others.
  std::function<bool()> make_deferral_check(uint32_t slot) const;
  void record_speeds(const WindowPipeline::Window& window);
  Task<bool> advance_cursors(BitMask group);
  bool complete_rebuild_window(const WindowJob& job, const WindowPipeline::Window& window);

  // repair_walk.cc
  uint64_t count_marked_rows(uint32_t slot) const;
  bool has_marked_rows(uint32_t slot) const;
  std::vector<uint64_t> list_marked_rows(uint32_t slot, uint64_t first_row) const;
  // The first rows from `first_row` on in which a member has one of `marks`.
  std::vector<uint64_t> list_damaged_rows(uint64_t first_row, std::initializer_list<RowMark> marks) const;
  Task<bool> zero_dirty_free_rows(WindowTarget target);
  // The first run of unallocated extents from `first_row` on whose rows are all dirty, or an empty range.
  Task<RowRange> find_dirty_free_rows(uint32_t slot, uint64_t first_row, uint64_t max_count) const;
  Task<bool> repair_marked_rows(uint32_t slot);
  Task<bool> verify_queued_rows();
  // Returns those of the ascending `rows` that its window has read.
  Task<std::vector<uint64_t>> verify_unfenced_rows(std::vector<uint64_t> rows);
  // Verifies the rows with lost blocks that no repair visits, because a disk has returned with all of their blocks.
  Task<bool> verify_lost_rows();

  // discard_walk.cc
  // Ends their wait for unreadable blocks. Returns the number of rows that still wait for a member.
  Task<uint64_t> release_undetermined_rows(const RowPredicate& is_selected);

  // scrub_walk.cc
  bool can_scrub() const;
  Task<bool> advance_scrub();
  // A window takes a published block from the overlay, which hides damage that the disk has had since its write. So a
  // pass waits until the overlay has only blocks that are written after its start. Returns false if the scrub cannot
  // continue.
  Task<bool> wait_for_earlier_batches();
  // Waits for the repairs, also those of a lost member, and for the blocks that cannot be repaired to be listed as bad.
  // Returns false if the scrub is cancelled or the scope stops.
  Task<bool> wait_for_repairs(std::function<bool()> is_cancelled);
  uint64_t count_pending_repairs() const;
  // Reads one repaired block of each suspected member again, which reveals a disk that loses its repairs too. Returns
  // whether every member was read.
  Task<bool> verify_suspected_rows();
  // Reads `repaired_rows_` again. Returns the number of their blocks that are wrong, or nothing if it was interrupted.
  Task<std::optional<uint64_t>> count_lost_repairs();
  // Zeroes the free extents from `first_row` on again, and returns their end. A scrub does not read them, but damage in
  // one would stay there after its allocation.
  Task<std::optional<uint64_t>> zero_free_rows(uint64_t first_row, ZeroRangeSizer& sizer);
  Task<bool> add_reading_window(WindowPipeline& pipeline, RowRange range);
  // checksum_walk.cc
  bool can_compute_checksums() const;
  Task<bool> compute_checksums();

  bool can_advance_cursor(uint32_t slot) const;
  // The end of the unallocated rows that start at `first_row`, at most `max_count` rows further.
  uint64_t find_allocated_row(uint64_t first_row, uint64_t max_count) const;
  RowRange get_window_range(uint64_t first_row, std::optional<uint32_t> slot = std::nullopt,
                            bool is_deferred = false) const;

  Array& array_;
  Context& context_;
  Validity& validity_;
  Membership& membership_;
  Pacer& pacer_;
  const RowDescriber describe_row_;
  const RegionScrub scrub_regions_;
  std::vector<std::unique_ptr<WindowWorker>> workers_;
  std::vector<RebuildProgress> progress_;
  std::vector<uint64_t> progress_generations_;  // Of each slot, when its last pass of the rebuild began.
  BitMask advancing_slots_;
  BitMask read_back_slots_;          // Those for which run_read_backs() is running.
  std::vector<uint64_t> next_rows_;  // Of each advancing slot, the end of its last window.
  RebuildSpeeds speeds_;
  std::deque<WaitingRows> waiting_rows_;  // By slot.
  bool has_unverified_losses_ = true;     // A session has changed since verify_lost_rows() started.
  std::atomic<uint64_t> unreadable_block_count_ = 0;
  uint64_t parity_mismatch_count_ = 0;
  uint64_t cancelled_scrub_count_ = 0;
  RowSet repaired_rows_{context_.layout.get_row_count()};  // In which this term's part of the scrub found wrong blocks.
};

}  // namespace ecvol
