// Admits one lane's writes and group-commits them to its data journal.
#pragma once

#include <deque>
#include <list>
#include <memory>

#include "engine/journal/journal.h"
#include "engine/journal/journal_floors.h"
#include "engine/lane/block_cache.h"
#include "engine/lane/record_filler.h"

namespace ecvol {

struct WriteRequest {
  enum class State : uint8_t { kQueued, kSubmitted, kCommitted, kAborted };
  bool is_finished() const { return state == State::kCommitted || state == State::kAborted; }

  std::vector<BlockWrite> writes;  // Atomic. Not empty.
  State state = State::kQueued;
  ClientPattern* client = nullptr;  // Of its stream, if it has one.
  Notifier finished;
};

// The writes of one volume, which commit in the order in which they were queued.
struct WriteStream {
  DirtyAccount account;
  ClientPattern client;
  std::list<std::shared_ptr<WriteRequest>> requests;
  bool is_listed = false;
  TimePoint turn_time;  // Since when its first request has waited for admission.
};

// Belongs to the lane's executor. Volumes take turns, and one whose dirty data exceeds the unused part of the cache
// waits, so that an overload slows the volumes that cause it. A request reserves its journal space at admission (J4).
// No volume starves (J12): after a long wait it is no longer held back by its own dirty data, and a large request gets
// journal space before the small ones, which need less.
class WriteQueue {
 public:
  // `on_commit` is called after each record has entered the cache.
  WriteQueue(Context& context, JournalSpace& space, Journal& journal, BlockCache& cache, CacheBudget& budget,
             std::vector<Channels*> helper_channels, JournalFloors floors, bool is_catalog,
             std::function<void()> on_commit);
  // Until the scope stops; then it aborts every request.
  Task<> run();

  void enqueue_request(WriteStream& stream, std::shared_ptr<WriteRequest> request);
  // Fails once the request is submitted (J8).
  bool try_cancel_request(WriteStream& stream, const std::shared_ptr<WriteRequest>& request);
  // Journals a prefix of the undestageable blocks at `addresses` again, in one record. Returns its length, which is 0
  // if the journal refuses the record or the scope stops. One call is in progress at a time.
  Task<size_t> rejournal_blocks(std::span<const uint64_t> addresses);
  // Whether undestageable blocks hold the tail. Requests of other lanes may wait for it too, through a freed extent.
  void set_blocked(bool is_blocked);
  // The rows of that record, until it has committed.
  const std::vector<uint64_t>& get_rejournaled_rows() const { return rejournaled_rows_; }
  // Another thread for the per-byte work of a large request, or null if this one should do it.
  Channels* choose_helper();
  bool has_recent_small_write() const;
  bool is_waiting_for_space() const { return is_waiting_for_space_; }
  // Whether rows that wait for a lost member or a repair hold the space that the queued requests need.
  bool is_blocked_by_damage() const;

 private:
  enum class RecordPurpose : uint8_t { kRequests, kRejournal, kCompaction };
  struct LargeRequest {
    WriteStream* stream = nullptr;
    std::vector<size_t> part_ends;
    size_t next_part = 0;
    TimePoint start_time = get_time();
  };

  // Until `group_commit_delay` after the last record.
  bool should_wait_for_writes() const;
  bool can_admit(const WriteStream& stream) const;
  uint32_t get_admission_floor(uint64_t block_count) const;
  bool try_reserve(uint64_t block_count, uint32_t floor);
  bool try_reserve(uint64_t block_count) { return try_reserve(block_count, get_admission_floor(block_count)); }
  bool is_overdue(TimePoint start_time) const;
  void set_starved(bool is_starved);
  // Each returns whether it appended a record.
  bool append_whole_record();
  bool append_request_part();
  // Sets `record` and `accounts` to every cached block, if that is a permitted compaction record (J14).
  bool try_build_compaction(DataRecord& record, std::vector<DirtyAccount*>& accounts);

  // The length of the longest prefix of `writes` that fits one part of a large request.
  size_t count_part_writes(std::span<const BlockWrite> writes) const;
  // Among those whose first request is large and may be admitted. Null if there is none.
  WriteStream* find_oldest_large_stream() const;
  void start_large_request();
  void append_record(DataRecord record, std::vector<DirtyAccount*> accounts, size_t request_count,
                     uint64_t reserved_count, RecordPurpose purpose = RecordPurpose::kRequests);
  bool has_only_undestageable_blocks() const;  // In all lanes.
  void update_stall_time(bool has_appended, TimePoint now);
  void abort_requests();

  Context& context_;
  JournalSpace& space_;
  Journal& journal_;
  BlockCache& cache_;
  CacheBudget& budget_;
  const std::vector<Channels*> helper_channels_;
  const JournalFloors floors_;
  const bool is_catalog_;
  const std::function<void()> on_commit_;
  const RecordSize record_limit_;
  const RecordSize part_limit_;

  RecordFiller filler_{context_.options.group_commit_delay};
  std::deque<WriteStream*> streams_;
  std::deque<std::shared_ptr<WriteRequest>> submitted_;  // In commit order.
  std::optional<LargeRequest> large_request_;
  std::vector<uint64_t> rejournaled_rows_;
  bool is_draining_ = false;              // No record starts, because rejournal_blocks() waits for those in flight.
  bool is_compaction_too_large_ = false;  // At the last attempt that met the other conditions.
  size_t whole_record_count_ = 0;         // In flight.
  size_t part_count_ = 0;                 // In flight.
  size_t helped_count_ = 0;
  TimePoint whole_record_time_ = TimePoint::min();
  std::optional<TimePoint> large_refusal_time_;  // Since when a large request has found no journal space.
  std::optional<TimePoint>
      stall_time_;  // Since when requests are refused, and the set holds only undestageable blocks.
  bool is_blocked_ = false;
  bool is_starved_ = false;
  bool is_waiting_for_space_ = false;
  bool is_sleeping_ = false;
  Notifier wake_;
};

}  // namespace ecvol
