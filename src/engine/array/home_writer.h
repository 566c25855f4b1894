// Writes published blocks to their homes on one disk, and reports when they are settled (J3).
#pragma once

#include <deque>
#include <memory>

#include "engine/array/overlay.h"
#include "engine/array/round_sizer.h"
#include "engine/array/verification_queue.h"
#include "engine/checkpoint/checkpointer.h"
#include "engine/session/channels.h"

namespace ecvol {

// The part of one destage, or of one zeroing, that is for one disk.
struct HomeWrites {
  struct Write {
    uint64_t row = 0;
    uint8_t* data = nullptr;  // Valid until on_settled is called or destroyed. Null for zeros.
    uint32_t version = 0;     // As published.
  };
  uint32_t member = 0;
  uint64_t batch_id = 0;
  std::vector<Write> writes;  // In row order.
  RowRange zeroed_rows;       // Nobody reads these, so they are not in the overlay.
  uint64_t generation = 0;    // Of the writer's slot, which identifies the disk.
  // Both are called once, in this order and on the writer's executor. The first says that each write is flushed,
  // superseded or omitted.
  absl::AnyInvocable<void(bool has_omission)> on_flushed;
  Callback on_settled;
  // Optional. Called repeatedly while a damaged row needs one of the writes (A12). Returns whether the tails still
  // move.
  std::function<bool()> on_held{};
};

// Belongs to the executor of its channels. It has one round of writes outstanding and writes only a block's newest
// content, so two writes to a block are never outstanding together (A4). What is unsettled when a session ends is
// written again in the next one, or omitted once the validity allows it (A3, M2, M3).
class HomeWriter {
 public:
  // `forward` gets the writes for a disk that has left the slot.
  HomeWriter(Context& context, Sessions& sessions, Validity& validity, Checkpointer& checkpointer, Overlay& overlay,
             VerificationQueue& verification_queue, Channels& channels, uint32_t slot,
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

    void report_flush();
  };

  Task<> write_items();
  Task<> settle_items();
  Task<> follow_sessions();
  void restart_items(SessionId session_id);
  // Returns whether an item remains that a damaged row needs, and that stops the tails (A12).
  bool omit_items();
  void request_verifications();
  bool is_needed_by_damaged_row(const HomeWrites& content) const;
  void update_tail_hold(bool is_holding);
  void report_held_write();
  bool is_current(const HomeWrites& content, const HomeWrites::Write& write) const;
  bool try_omit(const HomeWrites& content, RowRange rows) {
    return validity_.try_omit({slot_, content.generation}, rows);
  }
  bool try_omit(const HomeWrites& content);
  std::vector<MemberIo> take_round();
  void add_write(std::vector<MemberIo>& ios, const HomeWrites::Write& write, size_t max_block_count) const;
  void forward_stale_items();
  void settle_item(std::deque<Item>& items, size_t index);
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
  std::deque<Item> queued_;
  std::deque<Item> written_;
  std::deque<Item> flushed_;
  size_t queued_block_count_ = 0;  // The writes of `queued_` that no round has taken. Valid only with a session.
  RoundSizer round_sizer_{2 * context_.options.checkpoint_interval};
  SessionId session_id_ = kNoSession;
  std::optional<uint64_t> generation_;  // Of the slot, when forward_stale_items() last examined all of `queued_`.
  bool is_any_writer_lagging_ = false;  // As of the last sample of measure_disk_wait().
  bool is_holding_tail_ = false;
  bool has_reported_hold_ = false;  // Since the last session.
  Notifier wake_;
};

}  // namespace ecvol
