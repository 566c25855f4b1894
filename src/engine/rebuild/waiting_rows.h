// The marked rows of one slot that cannot be decoded at present, and the schedule on which they are tried again.
#pragma once

#include "engine/metadata/row_set.h"
#include "engine/session/context.h"

namespace ecvol {

// Belongs to the control thread. A repair pass skips these rows, so they delay no other repair.
class WaitingRows {
 public:
  explicit WaitingRows(const Context& context)
      : timeouts_(context.timeouts), row_count_(context.layout.get_row_count()), rows_(row_count_) {}

  bool contains(uint64_t row) const { return rows_.contains(row); }
  uint64_t get_count() const { return rows_.get_count(); }
  bool needs_placeholders() const { return writes_placeholders_ || placeholder_time_ != kNoDeadline; }
  bool is_retry_due() const { return get_time() >= std::min(retry_time_, placeholder_time_); }

  void add_rows(std::span<const uint64_t> rows, bool needs_placeholders);
  void remove_rows(std::span<const uint64_t> rows);
  void request_retry();
  // Empties the set if a retry is due. Returns whether the pass writes placeholders.
  bool start_pass();
  // `is_complete` says that every marked row was written or added.
  void finish_pass(bool is_complete);

 private:
  const Timeouts& timeouts_;
  const uint64_t row_count_;
  RowSet rows_;
  bool is_pass_running_ = false;
  TimePoint retry_time_ = kNoDeadline;
  Duration retry_interval_{};  // Doubles with each retry.
  TimePoint placeholder_time_ = kNoDeadline;
  bool writes_placeholders_ = false;  // From that time until a pass is complete.
};

}  // namespace ecvol
