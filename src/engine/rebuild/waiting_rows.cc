#include "engine/rebuild/waiting_rows.h"

namespace ecvol {

void WaitingRows::add_rows(std::span<const uint64_t> rows, bool needs_placeholders) {
  for (const uint64_t row : rows) rows_.insert_range({row, row + 1});
  if (needs_placeholders) placeholder_time_ = std::min(placeholder_time_, get_time() + timeouts_.placeholder_delay);
}

void WaitingRows::remove_rows(std::span<const uint64_t> rows) {
  if (rows_.is_empty()) return;
  for (const uint64_t row : rows) rows_.erase_range({row, row + 1});
}

void WaitingRows::request_retry() {
  if (is_pass_running_ || !rows_.is_empty()) retry_time_ = get_time();
}

bool WaitingRows::start_pass() {
  is_pass_running_ = true;
  if (!is_retry_due()) return writes_placeholders_;
  rows_.erase_range({0, row_count_});
  retry_time_ = kNoDeadline;
  if (get_time() >= placeholder_time_) {
    placeholder_time_ = kNoDeadline;
    writes_placeholders_ = true;
  }
  return writes_placeholders_;
}

void WaitingRows::finish_pass(bool is_complete) {
  is_pass_running_ = false;
  writes_placeholders_ &= !is_complete;
  if (rows_.is_empty()) {
    retry_time_ = kNoDeadline;
    if (is_complete) placeholder_time_ = kNoDeadline;
    if (is_complete) retry_interval_ = {};
  } else if (retry_time_ == kNoDeadline) {
    retry_interval_ =
        std::clamp(2 * retry_interval_, timeouts_.min_repair_pass_interval, timeouts_.max_repair_retry_interval);
    retry_time_ = get_time() + retry_interval_;
  }
}

}  // namespace ecvol
