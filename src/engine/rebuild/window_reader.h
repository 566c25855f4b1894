// Reads the blocks of a window. A member that is slow or fails delays only those who wait for it.
#pragma once

#include <deque>
#include <memory>
#include <vector>

#include "engine/array/array.h"

namespace ecvol {

// All masks hold positions.
struct BlockStates {
  BitMask valid;  // On the disk or in the overlay.
  // Invalid only because of a media error or wrong content. Both may be transient, so a window can read them again.
  BitMask suspect;
  BitMask unreadable;  // The suspect blocks that have had a media error in this window.
  BitMask disconnected;
};

// A block that a mirror supplies is valid. The state of every other block is that on its primary.
struct WindowRow : RowSnapshot, BlockStates {
  // The blocks that a read may still add.
  BitMask get_unread_positions() const { return (valid | suspect) - present - unreadable - disconnected; }

  BitMask pending;
  BlockStates primary;
  BitMask failed_slots;  // Their block of this row has been unreadable or wrong in this window.
};

// Belongs to the executor of its channels. It is shared with the disk requests, which may outlive the window.
class WindowReader : public std::enable_shared_from_this<WindowReader> {
 public:
  // `rows` ascend.
  WindowReader(Array& array, Channels& channels, std::span<const uint64_t> rows);
  const WindowRow& get_row(size_t row_index) const { return rows_[row_index]; }

  // Drops the blocks that have changed since their read, and adds the overlay's. The caller's fence is exclusive.
  void refresh_rows();
  // Skips the positions that are pending. The reads start with submit_reads().
  void add_reads(size_t row_index, BitMask positions);
  void submit_reads();
  // Drops the wrong block at `position` if another disk of its member has that block. Returns whether it has.
  bool try_replace_block(size_t row_index, uint32_t position);
  // The reads that are outstanding still report their media errors.
  void cancel_queued_reads() { is_cancelled_ = true; }

  // Waits until at most `max_busy_count` of `members` have pending reads. Returns false at `deadline`.
  Task<bool> wait_for_members(BitMask members, uint32_t max_busy_count, TimePoint deadline);
  BitMask get_busy_members() const;
  // The members that have had a media error in this window.
  BitMask get_failing_members() const { return failing_members_; }
  // Of blocks that were valid.
  uint64_t get_media_error_count() const { return media_error_count_; }

 private:
  struct BlockRead {
    uint32_t row_index = 0;
    uint32_t version = 0;
    uint32_t buffer_index = 0;
  };
  using Request = std::vector<BlockRead>;
  struct DiskReads {
    uint32_t member = 0;
    SessionId session_id = kNoSession;
    Request added_reads;
    std::deque<Request> queued_requests;
    size_t outstanding_count = 0;
  };

  uint32_t select_slot(const WindowRow& row, uint32_t position, BitMask failed_slots) const;
  void select_slots(WindowRow& row) const;
  void store_block(uint32_t slot, SessionId session_id, const BlockRead& read, const Status& status, MemberIo& io);
  void queue_requests(uint32_t slot, std::span<const BlockRead> reads, size_t max_block_count);
  void submit_queued_requests(uint32_t slot);
  void finish_request(uint32_t slot, SessionId session_id, const Request& request, const Status& status, MemberIo& io);

  Array& array_;
  const Layout& layout_;
  Channels& channels_;
  std::vector<WindowRow> rows_;
  std::vector<DiskReads> disks_;  // By slot.
  BitMask connected_mirrors_;
  BitMask failing_members_;
  uint64_t media_error_count_ = 0;
  bool is_cancelled_ = false;
  Notifier answered_;
};

}  // namespace ecvol
