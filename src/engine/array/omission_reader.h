// Reads a row from the other disks before an omission takes its last spare block from a member that may be only slow.
// A destage reads no block that it overwrites, and such a sector may stay unreadable after the write (A12).
#pragma once

#include <absl/container/flat_hash_set.h>

#include <span>
#include <vector>

#include "engine/session/channels.h"

namespace ecvol {

class Array;

// Belongs to the executor of its channels. It needs no fence, because it only records media errors.
class OmissionReader {
 public:
  static constexpr size_t kMaxRowCount = 1024;

  // `finished` is notified after each read of rows.
  OmissionReader(Array& array, Channels& channels, uint32_t slot, Notifier& finished)
      : array_(array), channels_(channels), slot_(slot), finished_(finished) {}

  // Whether the omission of a write to `row` has to wait for start_reads().
  bool needs_read(uint64_t row) const { return !read_rows_.contains(row) && is_row_exposed(row); }
  bool can_start_reads() const;
  // A row still needs a read afterwards if a disk has returned neither its block nor a media error.
  void start_reads(std::vector<uint64_t> rows);
  void forget_rows() { read_rows_.clear(); }

 private:
  bool is_row_exposed(uint64_t row) const;
  bool can_read_row(uint64_t row, BitMask slots) const;
  Task<> read_rows(std::vector<uint64_t> rows, std::vector<SessionId> session_ids, BitMask slots);
  Task<> read_blocks(uint32_t slot, SessionId session_id, std::span<const uint64_t> rows);

  Array& array_;
  Channels& channels_;
  const uint32_t slot_;
  Notifier& finished_;
  absl::flat_hash_set<uint64_t> read_rows_;
  absl::flat_hash_set<uint64_t> interrupted_rows_;  // Of the running read. A disk's session has ended.
  bool is_reading_ = false;
};

}  // namespace ecvol
