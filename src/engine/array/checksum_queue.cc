#include "engine/array/checksum_queue.h"

#include <algorithm>

namespace ecvol {

void ChecksumQueue::append_records(std::vector<LogRecord> records, Callback on_logged) {
  {
    const std::lock_guard lock(mutex_);
    record_count_ += records.size();
    items_.push_back({.records = std::move(records), .on_logged = std::move(on_logged)});
    if (items_.size() > 1) return;
  }
  changed.notify_all();
}

std::vector<Callback> ChecksumQueue::take_records(size_t max_count, std::vector<LogRecord>& records) {
  std::vector<Callback> callbacks;
  const std::lock_guard lock(mutex_);
  while (!items_.empty()) {
    Item& item = items_.front();
    const size_t count = std::min(max_count, item.records.size() - item.taken_count);
    std::ranges::copy(std::span(item.records).subspan(item.taken_count, count), std::back_inserter(records));
    item.taken_count += count;
    max_count -= count;
    record_count_ -= count;
    if (item.taken_count < item.records.size()) break;
    if (item.on_logged) callbacks.push_back(std::move(item.on_logged));
    items_.pop_front();
  }
  return callbacks;
}

}  // namespace ecvol
