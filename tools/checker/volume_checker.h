// Checks the reads of one volume against its writes (P1, P2 and P3).
//
// Model: a write takes effect on its whole range at one instant between its submission and its reply. A write that
// failed does so or never takes effect. One that the client abandoned takes effect before every overlapping request of
// a connection that was opened afterwards, or never. A read observes each 4 KiB block at one instant between its
// submission and its reply.
//
// When a read finds write W in a sector, every other write X to that sector that had taken effect must precede W.
// That is impossible if W ended before X began, or if earlier reads already ordered W before X. If X failed and no read
// has seen it, the constraint is kept until one does. Every reported violation is therefore a real contradiction.
//
// A block keeps only the writes that a future read may still return, so memory follows the volume's size and not the
// history's length.
#pragma once

#include <absl/container/flat_hash_map.h>
#include <absl/container/flat_hash_set.h>
#include <absl/container/inlined_vector.h>

#include <map>
#include <memory>
#include <optional>

#include "tools/checker/report.h"
#include "tools/test_data/sector_content.h"

namespace ecvol::history {

class VolumeChecker {
 public:
  VolumeChecker(VolumeEvent volume, HistoryReport& report);

  void add_connection(uint64_t connection_id);
  void add_request(Timestamp time, const RequestEvent& request);
  // `last_fault_time` only selects between the names "lost write" and "stale read".
  void add_reply(Timestamp time, const RequestEvent& request, const ReplyEvent& reply, Timestamp last_fault_time);
  // Keeps the writes that a snapshot from `time` on may have, until this volume is the source of copy_content().
  void start_snapshot(Timestamp time) { snapshot_start_time_ = time; }
  // A write of `source` that was concurrent with the copy counts here as one that has failed by `time`.
  void copy_content(Timestamp time, VolumeChecker& source);
  uint64_t get_size() const { return volume_.size; }
  bool has_outstanding_requests() const { return !outstanding_writes_.empty() || !outstanding_reads_.empty(); }

 private:
  struct Write {
    bool covers_sector(uint64_t sector_index) const {
      return sector_index >= first_sector && sector_index < end_sector;
    }
    bool has_failed() const { return outcome && *outcome != Outcome::kSuccess; }
    bool has_taken_effect() const { return was_read || outcome == Outcome::kSuccess; }

    int64_t id = 0;  // Zero for the volume's initial content.
    uint64_t first_sector = 0;
    uint64_t end_sector = 0;
    Timestamp submit_time{};
    Timestamp deadline = Timestamp::max();  // If the write takes effect, it has done so by this time.
    std::optional<Outcome> outcome;
    uint64_t first_later_connection_id = UINT64_MAX;  // The first that was opened after the write was abandoned.
    bool is_zeroing = false;
    bool was_read = false;
    int64_t excluding_read_id = 0;                 // The read that proved that this failed write did not take effect.
    std::vector<std::weak_ptr<Write>> successors;  // Concurrent writes that reads have ordered after this one.
  };
  using WritePointer = std::shared_ptr<Write>;
  using BlockWrites = absl::InlinedVector<WritePointer, 1>;

  struct Read {
    int64_t id = 0;
    uint64_t connection_id = 0;
    Timestamp submit_time{};
    Timestamp reply_time{};
    Timestamp last_fault_time{};
  };
  struct Contradiction {
    ViolationKind kind = ViolationKind::kStaleRead;
    uint64_t sector_index = 0;
    std::string description;
  };

  static std::string describe_write(const Write& write);
  static bool add_successor(Write& write, const WritePointer& successor);
  static bool is_ordered_before(const Write& first, const Write& second);
  static const Write* find_latest_write(const BlockWrites& writes, uint64_t sector_index, Timestamp before_time);
  static Contradiction describe_missing_write(const Read& read, uint64_t sector_index, SectorValue value,
                                              const Write& missing_write);

  BlockWrites& get_block_writes(uint64_t block_index);
  void complete_write(Timestamp time, const RequestEvent& request, Outcome outcome);
  void order_abandoned_writes(uint64_t block_index, uint64_t connection_id, const WritePointer& later_write);
  void remove_superseded_writes(uint64_t block_index, Timestamp horizon);
  void check_read(const Read& read, const RequestEvent& request, const std::vector<SectorRun>& runs);
  std::optional<Contradiction> check_block(const Read& read, uint64_t first_sector,
                                           std::span<const SectorValue> values);
  // Sets `source` to the write that produced the sector, or to null if several write-zeroes requests may have.
  std::optional<Contradiction> find_source(const Read& read, uint64_t sector_index, SectorValue value,
                                           WritePointer& source);
  std::optional<Contradiction> mark_as_read(const Read& read, uint64_t sector_index, Write& write);
  std::optional<Contradiction> order_before_source(const Read& read, uint64_t sector_index, Write& write,
                                                   const WritePointer& source);

  VolumeEvent volume_;
  HistoryReport& report_;
  WritePointer initial_content_;
  absl::flat_hash_map<uint64_t, BlockWrites> blocks_;
  absl::flat_hash_map<int64_t, WritePointer> outstanding_writes_;
  std::vector<WritePointer> recently_abandoned_writes_;  // Since the last new connection.
  absl::flat_hash_set<int64_t> abandoned_write_ids_;     // Only selects the name "late write".
  std::map<int64_t, Timestamp> outstanding_reads_;       // Submission times; the first is the oldest.
  Timestamp snapshot_start_time_ = Timestamp::max();
};

}  // namespace ecvol::history
