#include "engine/checksum_store/checksum_log.h"

#include <algorithm>
#include <cmath>

#include "base/archive.h"

namespace ecvol {

ChecksumLog::ChecksumLog(Array& array, ChecksumRecord record, RecordHandler record_handler)
    : array_(array),
      layout_(array.context.layout),
      geometry_(array.checksums.get_geometry()),
      record_handler_(std::move(record_handler)),
      row_record_count_(layout_.data_count * kLogBlockRecordCount),
      record_(std::move(record)),
      next_record_(record_),
      committed_head_(record_.log_head) {}

std::vector<uint64_t> ChecksumLog::list_window_rows() const {
  std::vector<uint64_t> rows;
  for (uint64_t sequence = record_.log_head; sequence < record_.log_head + geometry_.get_log_window(); ++sequence) {
    rows.push_back(geometry_.get_log_row(layout_, sequence));
    for (uint32_t index = 0; record_.geometry.has_replica_rows(sequence) && index < get_max_replica_count(layout_);
         ++index)
      rows.push_back(record_.geometry.get_replica_row(layout_, sequence, index));
  }
  return rows;
}

// The merge always has the rows that it needs to free others, so a full log slows the destage and cannot deadlock.
uint64_t ChecksumLog::count_free_rows() const {
  const uint64_t step_row_count = geometry_.get_step_log_row_count(layout_);
  const uint64_t head = next_record_.log_head;
  uint64_t length = std::max(head - record_.log_tail, next_record_.predict_log_length(layout_, step_row_count));
  // A step that has begun may start a pass, which holds the tail until the end of the same section's next visit.
  if (!step_start_sequences_.empty()) {
    const uint64_t step_count = geometry_.get_step_count(layout_) + geometry_.get_section_step_count(layout_) +
                                geometry_.get_concurrent_step_count(layout_);
    length = std::max(length, head - step_start_sequences_.front() + step_count * step_row_count);
  }
  return geometry_.get_max_log_length() - std::min(geometry_.get_max_log_length(), length);
}

uint64_t ChecksumLog::count_due_steps() const {
  const double interval = geometry_.get_step_interval(layout_);
  const uint64_t length = next_record_.predict_log_length(layout_, interval);
  const uint64_t excess_length = length - std::min(length, geometry_.get_target_log_length());
  const auto step_count = static_cast<uint64_t>(std::ceil(static_cast<double>(excess_length) / interval));
  return step_count - std::min<uint64_t>(step_count, step_start_sequences_.size());
}

bool ChecksumLog::may_have_begun_step() const {
  const uint64_t length = record_.predict_log_length(layout_, geometry_.get_step_interval(layout_));
  return record_.was_damaged || record_.has_earlier_headers ||
         length + geometry_.get_log_window() > geometry_.get_target_log_length();
}

ChecksumRecord ChecksumLog::add_coverage(ChecksumRecord record) const {
  const ChecksumTable::Coverage coverage = array_.checksums.get_coverage();
  record.uncovered_rows = coverage.uncovered_rows;
  record.later_uncovered_rows = {coverage.later_uncovered_rows.begin(), coverage.later_uncovered_rows.end()};
  record.unconverted_row_count = array_.checksums.get_unconverted_rows().get_count();
  record.was_damaged = coverage.was_damaged;
  record.uncomputed_row_count = coverage.was_damaged ? layout_.get_row_count() - coverage.first_uncomputed_row : 0;
  record.has_earlier_headers = has_earlier_headers_;
  return record;
}

void ChecksumLog::append_entries(std::span<const BlockLocation> locations, std::vector<LogRecord>& records) const {
  for (const BlockLocation location : locations)
    records.push_back(LogRecord::make_entry(location, array_.checksums.find_unfrozen_entry(location).value()));
}

std::vector<LogRecord> ChecksumLog::list_step_records(const MergeStep& step) const {
  std::vector<LogRecord> records = step.region_write_versions;
  append_entries(step.locations, records);
  ECVOL_CHECK(records.size() <= get_step_record_count());
  return records;
}

// The records outlast the loss of all but one block of each row: a row whose records fit one block is replicated
// itself, and a longer one has them in replica rows too (K7).
uint32_t ChecksumLog::encode_log_row(uint64_t sequence, std::span<const LogRecord> records,
                                     std::vector<RowUpdate>& updates) const {
  const Context& context = array_.context;
  const WriteVersion write_version{static_cast<uint32_t>(context.term), sequence};
  const uint64_t row = geometry_.get_log_row(layout_, sequence);
  if (records.size() <= kReplicaRecordCount && context.options.replicates_log_rows) {
    updates.push_back(encode_replicated_row(context, row, write_version, record_.header_masks, records));
    return 0;
  }
  updates.push_back(encode_table_row(context, row, write_version, record_.header_masks,
                                     {reinterpret_cast<const uint8_t*>(records.data()), records.size_bytes()},
                                     kLogBlockRecordCount * kLogRecordSize));
  const uint32_t replica_count = record_.geometry.has_replica_rows(sequence) ? count_replica_rows(records.size()) : 0;
  for (uint32_t index = 0; index < replica_count; ++index) {
    const auto part = records.first(std::min<size_t>(records.size(), kReplicaRecordCount));
    records = records.subspan(part.size());
    updates.push_back(encode_replicated_row(context, record_.geometry.get_replica_row(layout_, sequence, index),
                                            write_version, record_.header_masks, part));
  }
  return replica_count;
}

void ChecksumLog::add_replica_extents(std::vector<ExtentRun> extents) {
  added_replica_extents_ = std::move(extents);
  array_.checksum_queue.changed.notify_all();
}

// Until a checkpoint has the extents, a later controller would take them for free ones, which hold zeros.
Task<> ChecksumLog::commit_replica_extents() {
  record_.geometry.replica_extents = std::exchange(added_replica_extents_, {});
  record_.geometry.first_replicated_sequence = record_.log_head;
  record_.has_earlier_headers |= record_.log_head != record_.log_tail;
  ECVOL_CHECK(record_.is_valid(layout_));
  co_await record_handler_(record_);
  if (!(co_await array_.checkpointer.commit_checkpoint(kNoDeadline)).ok()) co_return;
  array_.checksums.add_replica_extents(record_.geometry);
  has_earlier_headers_ |= record_.has_earlier_headers;
  array_.checksum_queue.changed.notify_all();
}

// Each write takes a row, so one starts only every few checkpoints. Behind a slow disk they become rarer, so that the
// window lasts until the first is settled, and the log adds little to the time for which that disk holds the tails.
TimePoint ChecksumLog::get_next_write_time() const {
  if (writes_.empty()) return TimePoint::min();
  return writes_.back().start_time + std::max(2 * array_.context.options.checkpoint_interval,
                                              std::max(write_duration_, get_time() - writes_.front().start_time) / 4);
}

Task<> ChecksumLog::run() {
  Notifier& changed = array_.checksum_queue.changed;
  TaskGroup commits;
  commits.spawn(commit_writes());
  while (true) {
    const uint64_t ticket = changed.get_ticket();
    if (array_.context.scope.is_stopped() || is_closed_) break;
    if (!added_replica_extents_.empty()) {
      if (writes_.empty()) {
        co_await commit_replica_extents();
      } else {
        co_await changed.wait(ticket);
      }
    } else if (const TimePoint write_time = get_next_write_time(); get_time() < write_time) {
      co_await changed.wait(ticket, write_time);
    } else if (!co_await try_start_write()) {
      co_await changed.wait(ticket);
    }
  }
  has_started_last_write_ = true;
  changed.notify_all();
  co_await commits.join();
}

Task<bool> ChecksumLog::try_start_write() {
  std::vector<LogRecord> records = step_ ? list_step_records(*step_) : std::vector<LogRecord>();
  const uint64_t step_row_count = count_rows(records.size());
  uint64_t& head = next_record_.log_head;
  const uint64_t window_row_count =
      std::min(committed_head_ + geometry_.get_log_window(), record_.log_tail + geometry_.get_max_log_length()) - head;
  const uint64_t free_row_count = count_free_rows();
  const uint64_t reserved_row_count = geometry_.get_reserved_log_row_count();
  const uint64_t tenant_row_count = free_row_count - std::min(free_row_count, reserved_row_count);
  const bool is_nearly_full =
      free_row_count < (geometry_.get_max_log_length() - geometry_.get_target_log_length() + reserved_row_count) / 2;
  if (array_.checksum_queue.is_log_nearly_full.exchange(is_nearly_full) && !is_nearly_full)
    array_.checksum_queue.changed.notify_all();
  if (step_row_count > window_row_count) co_return false;
  const auto count_fitting_records = [&](uint64_t row_count) {
    return std::min(window_row_count, step_row_count + row_count) * row_record_count_ - records.size();
  };
  std::vector<Callback> callbacks;
  if (relogged_locations_.empty()) {
    callbacks = array_.checksum_queue.take_records(count_fitting_records(tenant_row_count), records);
  } else {
    const size_t count = std::min<size_t>(relogged_locations_.size(), count_fitting_records(window_row_count));
    append_entries(std::span(relogged_locations_).last(count), records);
    relogged_locations_.resize(relogged_locations_.size() - count);
  }
  if (tenant_row_count == 0 && array_.checksum_queue.get_record_count() != 0)
    array_.context.counters.checksum_log_waits.add();
  const bool has_new_coverage = writes_.empty() && encode_value(add_coverage(record_)) != encode_value(record_);
  if (!step_ && records.empty() && callbacks.empty() && !has_new_coverage) co_return false;

  Write& write = writes_.emplace_back(array_);
  std::vector<RowUpdate> updates;
  for (size_t index = 0; index < records.size(); index += row_record_count_, ++head) {
    const auto row_records = std::span(records).subspan(index, std::min(row_record_count_, records.size() - index));
    write.replica_counts.push_back(encode_log_row(head, row_records, updates));
  }
  array_.context.counters.checksum_log_rows.add(write.replica_counts.size());
  if (std::exchange(step_, std::nullopt)) {
    write.step_start_sequence = step_start_sequences_.front();
    next_record_.advance_merge(layout_, step_start_sequences_.front());
    step_start_sequences_.pop_front();
  }
  write.callbacks = std::move(callbacks);
  co_await write.rows.publish_rows(std::move(updates));
  write.is_published = true;
  array_.checksum_queue.changed.notify_all();
  co_return true;
}

void ChecksumLog::advance_record(const Write& write) {
  const auto term = static_cast<uint32_t>(array_.context.term);
  for (const uint32_t replica_count : write.replica_counts) {
    array_.checksums.set_log_write_version(record_.log_head, WriteVersion{term, record_.log_head}, replica_count);
    record_.append_log_row(term);
  }
  if (write.step_start_sequence) record_.advance_merge(layout_, *write.step_start_sequence);
  record_ = add_coverage(std::move(record_));
  ECVOL_CHECK(record_.is_valid(layout_), record_.log_tail, record_.log_head, record_.next_region);
  write_duration_ = get_time() - write.start_time;
}

Task<> ChecksumLog::commit_writes() {
  const auto is_settled = [this](size_t index) {
    return index < writes_.size() && writes_[index].is_published && writes_[index].rows.is_settled();
  };
  while (co_await array_.context.scope.wait_until(array_.checksum_queue.changed, [&] {
    return is_settled(0) || (writes_.empty() && has_started_last_write_);
  }) && !writes_.empty()) {
    const uint64_t previous_tail = record_.log_tail;
    size_t write_count = 0;
    while (is_settled(write_count)) advance_record(writes_[write_count++]);
    co_await record_handler_(record_);
    for (size_t index = 0; index < write_count; ++index) {
      for (Callback& callback : writes_[index].callbacks) callback();
    }
    if (!(co_await array_.checkpointer.commit_checkpoint(kNoDeadline, Urgency::kNextInterval)).ok()) co_return;
    committed_head_ = record_.log_head;
    is_damage_committed_ = record_.was_damaged;
    for (uint64_t sequence = previous_tail; sequence < record_.log_tail; ++sequence)
      array_.checksums.set_log_write_version(sequence, std::nullopt);
    for (; write_count > 0; --write_count, writes_.pop_front())
      committed_step_count_ += writes_.front().step_start_sequence ? 1 : 0;
    array_.checksum_queue.changed.notify_all();
  }
}

Task<> ChecksumLog::relog_changes(std::vector<BlockLocation> locations) {
  ECVOL_CHECK(count_rows(locations.size()) <= count_free_rows(), locations.size());
  relogged_locations_ = std::move(locations);
  array_.checksum_queue.changed.notify_all();
  co_await array_.context.scope.wait_until(array_.checksum_queue.changed,
                                           [this] { return relogged_locations_.empty(); });
}

Task<bool> ChecksumLog::commit_step(MergeStep step) {
  ECVOL_CHECK(!step_ && !step_start_sequences_.empty());
  step_ = std::move(step);
  array_.checksum_queue.changed.notify_all();
  const uint64_t step_count = committed_step_count_;
  co_return co_await array_.context.scope.wait_until(array_.checksum_queue.changed,
                                                     [&] { return committed_step_count_ > step_count; });
}

void ChecksumLog::record_rewritten_headers() {
  has_earlier_headers_ = false;
  array_.checksum_queue.changed.notify_all();
}

void ChecksumLog::close() {
  is_closed_ = true;
  array_.checksum_queue.changed.notify_all();
}

}  // namespace ecvol
