// The marked rows of one slot that cannot be decoded at present, and the schedule on which they are tried again.
#pragma once

#include <atomic>
#include <optional>
#include <set>

#include "engine/metadata/row_set.h"
#include "engine/rebuild/window_worker.h"

namespace ecvol {

// Belongs to the control thread. A repair pass skips these rows, so they delay no other repair.
class WaitingRows {
 public:
  explicit WaitingRows(const Context& context)
      : timeouts_(context.timeouts), row_count_(context.layout.get_row_count()), rows_(row_count_) {}

  bool contains(uint64_t row) const { return rows_.contains(row); }
  uint64_t get_count() const { return rows_.get_count(); }
  // Like get_count(), but a retry keeps its value until a row turns out to be decodable. Thread-safe.
  uint64_t get_undecodable_count() const { return undecodable_count_; }
  bool has_pending_step() const { return allowed_step_ != LossStep::kNone || get_step_time() != kNoDeadline; }
  bool is_retry_due() const { return get_time() >= std::min(retry_time_, get_step_time()); }

  void add_rows(std::span<const uint64_t> rows, BitMask awaited_steps);
  void remove_rows(std::span<const uint64_t> rows);
  void request_retry();
  // A running pass takes these rows out of order, because a reader needs them and they can be decoded again.
  void add_urgent_row(uint64_t row) {
    if (is_pass_running_) urgent_rows_.insert(row);
  }
  std::optional<uint64_t> take_urgent_row() {
    if (urgent_rows_.empty()) return std::nullopt;
    return urgent_rows_.extract(urgent_rows_.begin()).value();
  }
  // Empties the set if a retry is due. Returns the step that the pass may take.
  LossStep start_pass();
  // `is_complete` says that every marked row was written or added.
  void finish_pass(bool is_complete);

 private:
  TimePoint get_step_time() const { return std::min(lost_mark_time_, table_discard_time_); }

  const Timeouts& timeouts_;
  const uint64_t row_count_;
  RowSet rows_;
  std::atomic<uint64_t> undecodable_count_ = 0;
  std::set<uint64_t> urgent_rows_;
  bool is_pass_running_ = false;
  TimePoint retry_time_ = kNoDeadline;
  Duration retry_interval_{};  // Doubles with each retry.
  TimePoint lost_mark_time_ = kNoDeadline;
  TimePoint table_discard_time_ = kNoDeadline;
  LossStep allowed_step_ = LossStep::kNone;  // From its time until a pass is complete.
};

}  // namespace ecvol
