// Writes published blocks to their homes on one disk, and reports when they are settled (J3).
#pragma once

#include <absl/container/flat_hash_set.h>

#include <list>
#include <memory>

#include "engine/array/omission_reader.h"
#include "engine/array/overlay.h"
#include "engine/array/round_sizer.h"
#include "engine/array/verification_queue.h"
#include "engine/checkpoint/checkpointer.h"
#include "engine/session/channels.h"

namespace ecvol {

// Gets the progress of HomeWrites on their writers' executors, and keeps their `writes` and data alive.
class HomeWriteOwner {
 public:
  virtual ~HomeWriteOwner() = default;
  // These two are called once for each HomeWrites, in this order. The first says that each write is flushed, superseded
  // or omitted.
  virtual void record_flush(bool has_omission) = 0;
  virtual void record_settlement() = 0;
  // Called repeatedly while a damaged row needs one of the writes (A12). Returns whether the tails still move.
  virtual bool record_hold() = 0;
};

// The part of one destage, or of one zeroing, that is for one disk.
struct HomeWrites {
  struct Write {
    uint64_t row = 0;
    uint8_t* data = nullptr;  // Null for zeros.
    uint32_t version = 0;     // As published.
  };
  void report_flush(bool has_omission) {
    if (!std::exchange(is_flush_reported, true)) owner->record_flush(has_omission);
  }

  uint32_t member = 0;
  bool is_flush_reported = false;
  uint64_t batch_id = 0;
  std::span<const Write> writes;  // In row order.
  RowRange zeroed_rows;           // Nobody reads these, so they are not in the overlay.
  DiskReference disk;
  std::shared_ptr<HomeWriteOwner> owner;
};

// Belongs to the executor of its channels. It has one round of writes outstanding and writes only a block's newest
// content, so two writes to a block are never outstanding together (A4). What is unsettled when a session ends is
// written again in the next one, or omitted once the validity allows it (A3, M2, M3).
class HomeWriter {
 public:
  // `forward` gets the writes for a disk that has left the slot.
  HomeWriter(Array& array, Context& context, Sessions& sessions, Validity& validity, Checkpointer& checkpointer,
             Overlay& overlay, VerificationQueue& verification_queue, Channels& channels, uint32_t slot,
             std::function<void(HomeWrites)> forward);
  Executor& get_executor() const { return channels_.get_executor(); }
  void start();
  void enqueue_writes(HomeWrites writes);

 private:
  struct Item {
    HomeWrites content;
    size_t next_write = 0;
    uint64_t settle_sequence = 0;
    TimePoint start_time;
    bool has_omission = false;
    bool needs_verification = false;  // See request_verifications().
    VerificationQueue::Tickets tickets{};
    TimePoint verification_deadline = kNoDeadline;  // Set once it is the first item that needs one.
  };

  Task<> write_items();
  Task<> settle_items();
  Task<> follow_sessions();
  void restart_items(SessionId session_id);
  // Returns whether an item remains that a damaged row needs, and that stops the tails (A12).
  bool omit_items();
  void request_verifications();
  void start_omission_reads();
  bool needs_omission_read(const HomeWrites& content) const;
  bool is_needed_by_damaged_row(const HomeWrites& content) const;
  void update_tail_hold(bool is_holding);
  void report_held_write();
  bool is_current(const HomeWrites& content, const HomeWrites::Write& write) const;
  bool try_omit(const HomeWrites& content, RowRange rows) { return validity_.try_omit(content.disk, rows); }
  bool try_omit(const HomeWrites& content);
  void take_round();
  void add_write(const HomeWrites::Write& write);
  void submit_round();
  void forward_stale_items();
  // Returns the next item.
  std::list<Item>::iterator settle_item(std::list<Item>& items, std::list<Item>::iterator item);
  void publish_lag();
  Task<> measure_disk_wait();
  bool has_lagging_writer(TimePoint now) const;
  bool is_waiting_for_disk(TimePoint time, uint64_t committed_sequence) const;

  Context& context_;
  Sessions& sessions_;
  Validity& validity_;
  Checkpointer& checkpointer_;
  Overlay& overlay_;
  VerificationQueue& verification_queue_;
  Channels& channels_;
  const uint32_t slot_;
  const std::function<void(HomeWrites)> forward_;

  // Items move through these in order. Their progress refers to `session_id_`.
  std::list<Item> queued_;
  std::list<Item> written_;
  std::list<Item> flushed_;
  size_t queued_block_count_ = 0;  // The writes of `queued_` that no round has taken. Valid only with a session.
  RoundSizer round_sizer_{2 * context_.options.checkpoint_interval};
  // A round has few blocks, so its containers keep their memory for the next one.
  std::vector<MemberIo> round_ios_;
  absl::flat_hash_set<uint64_t> round_rows_;
  MemberIo answered_write_;
  size_t unanswered_count_ = 0;
  bool has_round_failed_ = false;
  Notifier round_answered_;
  SessionId session_id_ = kNoSession;
  std::optional<uint64_t> generation_;  // Of the slot, when forward_stale_items() last examined all of `queued_`.
  bool is_any_writer_lagging_ = false;  // As of the last sample of measure_disk_wait().
  bool is_holding_tail_ = false;
  bool has_reported_hold_ = false;  // Since the last session.
  Notifier wake_;
  OmissionReader omission_reader_;
};

}  // namespace ecvol
