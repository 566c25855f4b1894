#include "engine/rebuild/waiting_rows.h"

namespace ecvol {

void WaitingRows::add_rows(std::span<const uint64_t> rows, BitMask awaited_steps) {
  for (const uint64_t row : rows) rows_.insert_range({row, row + 1});
  undecodable_count_ = std::max(undecodable_count_.load(), rows_.get_count());
  if (awaited_steps.contains(static_cast<uint32_t>(LossStep::kTableDiscard)))
    table_discard_time_ = std::min(table_discard_time_, get_time() + timeouts_.irreversible_loss_delay);
  if (awaited_steps.contains(static_cast<uint32_t>(LossStep::kLostMarks)))
    lost_mark_time_ = std::min(lost_mark_time_, get_time() + timeouts_.placeholder_delay);
}

void WaitingRows::remove_rows(std::span<const uint64_t> rows) {
  if (undecodable_count_ == 0 || rows.empty()) return;
  for (const uint64_t row : rows) rows_.erase_range({row, row + 1});
  undecodable_count_ = rows_.get_count();
}

void WaitingRows::request_retry() {
  if (is_pass_running_ || !rows_.is_empty()) retry_time_ = get_time();
}

LossStep WaitingRows::start_pass() {
  is_pass_running_ = true;
  if (!is_retry_due()) return allowed_step_;
  rows_.erase_range({0, row_count_});
  retry_time_ = kNoDeadline;
  if (get_time() >= lost_mark_time_) {
    lost_mark_time_ = kNoDeadline;
    allowed_step_ = std::max(allowed_step_, LossStep::kLostMarks);
  }
  if (get_time() >= table_discard_time_) {
    table_discard_time_ = kNoDeadline;
    allowed_step_ = LossStep::kTableDiscard;
  }
  return allowed_step_;
}

void WaitingRows::finish_pass(bool is_complete) {
  is_pass_running_ = false;
  if (is_complete) allowed_step_ = LossStep::kNone;
  if (is_complete) undecodable_count_ = rows_.get_count();
  if (rows_.is_empty()) {
    retry_time_ = kNoDeadline;
    if (is_complete) lost_mark_time_ = table_discard_time_ = kNoDeadline;
    if (is_complete) retry_interval_ = {};
  } else if (retry_time_ == kNoDeadline) {
    retry_interval_ =
        std::clamp(2 * retry_interval_, timeouts_.min_repair_pass_interval, timeouts_.max_repair_retry_interval);
    retry_time_ = get_time() + retry_interval_;
  }
}

}  // namespace ecvol
