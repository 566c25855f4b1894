#include "engine/checksum_store/checksum_store.h"

namespace ecvol {

ChecksumStore::ChecksumStore(Array& array, std::vector<Channels*> channels, std::vector<Channels*> load_channels,
                             ChecksumRecord& record, const Uuid& set_uuid)
    : array_(array),
      context_(array.context),
      channels_(std::move(channels)),
      load_channels_(std::move(load_channels)),
      control_executor_(Executor::get_current()),
      record_(record),
      set_uuid_(set_uuid) {
  context_.scope.watch(progressed_);
}

void ChecksumStore::open_table() {
  if (!record_.geometry.exists()) return;
  is_loaded_ = false;
  record_.set_header_mask(static_cast<uint32_t>(context_.term), static_cast<uint32_t>(set_uuid_.low));
  array_.checksums.create(record_);
  // Wrong blocks that an earlier term has marked are not read again, so they count here. Media errors do not.
  for (const uint32_t member : context_.layout.get_all_members()) {
    if (array_.sessions.get_statistics(member).checksum_error_count < 2) continue;
    const Validity& validity = array_.validity;
    const uint64_t unreadable_count = validity.count_marks(member, RowMark::kUnreadable);
    const uint64_t wrong_count =
        std::max(validity.count_marks(member, RowMark::kRepairable), unreadable_count) - unreadable_count;
    for (const uint64_t row : validity.list_marks(member, RowMark::kRepairable, {0, context_.layout.get_row_count()},
                                                  std::min<uint64_t>(wrong_count, 2))) {
      array_.checksums.suspect_member(member, row);
    }
  }
  log_.emplace(array_, record_,
               [this](ChecksumRecord record) { return run_on(control_executor_, store_record(std::move(record))); });
  merger_.emplace(array_, channels_, *log_);
}

Task<> ChecksumStore::store_record(ChecksumRecord record) {
  record_ = std::move(record);
  co_return;
}

void ChecksumStore::record_coverage() {
  if (log_) record_ = log_->add_coverage(std::move(record_));
}

void ChecksumStore::start(bool was_stopped_cleanly) {
  if (!log_ || is_closed_) return;
  is_running_ = true;
  context_.scope.get_tasks().spawn_on(channels_.front()->get_executor(), run(was_stopped_cleanly));
}

Task<Status> ChecksumStore::create_table(ChecksumGeometry geometry) {
  record_ = {.geometry = std::move(geometry), .uncovered_rows = {0, context_.layout.get_row_count()}};
  ECVOL_CHECK(record_.is_valid(context_.layout));
  ECVOL_CO_RETURN_IF_ERROR(co_await array_.checkpointer.commit_checkpoint(kNoDeadline));
  open_table();
  // The log is empty, so the load reads no disk.
  start(/*was_stopped_cleanly=*/true);
  co_return Status{};
}

Task<> ChecksumStore::add_replica_extents(std::vector<ExtentRun> extents) {
  co_await call_on(channels_.front()->get_executor(), [&] { log_->add_replica_extents(std::move(extents)); });
}

Task<> ChecksumStore::zero_rows(std::vector<uint64_t> rows, TableWrites& writes) {
  std::vector<RowUpdate> updates;
  updates.reserve(rows.size());
  for (const uint64_t row : rows) {
    // A window zeroes a free extent without regard to the overlay (A4).
    array_.set_extent_state(row / context_.layout.get_extent_row_count(), ExtentState::kAllocated);
    updates.push_back(make_zero_row(context_.layout, row));
  }
  return writes.publish_rows(std::move(updates));
}

Task<> ChecksumStore::run(bool was_stopped_cleanly) {
  const ChecksumRecord first_record = log_->get_record();
  // Rows that a crash left half written hold nothing, but their parity must match their data (P5).
  std::optional<TableWrites> zero_writes(std::in_place, array_);
  if (!was_stopped_cleanly) co_await zero_rows(log_->list_window_rows(), *zero_writes);
  TaskGroup log_task;
  log_task.spawn(log_->run());

  const bool is_complete =
      co_await load_checksum_log(array_, load_channels_, first_record.log_tail, first_record.log_head, log_wait_);
  if (!context_.scope.is_stopped()) {
    array_.checksums.finish_load(is_complete);
    array_.checksums_loaded.notify_all();
    // After damage, a region without a write version may have been written.
    if (!array_.checksums.get_coverage().was_damaged) merger_->mark_unwritten_extents_free();
    if (!was_stopped_cleanly) co_await zero_rows(merger_->list_step_rows(), *zero_writes);
    is_loaded_ = true;
    progressed_.notify_all();
    array_.checksum_queue.changed.notify_all();
    if (!is_complete) {
      context_.emit_event(
          EventSeverity::kCritical, "checksums_lost",
          "the checksum log is damaged; reads are verified by parity until all checksums are recomputed");
    }
  }
  if (co_await zero_writes->wait_until_settled()) {
    zero_writes.reset();
    co_await merger_->run();
  }
  log_->close();
  co_await log_task.join();
  is_running_ = false;
  progressed_.notify_all();
}

Task<bool> ChecksumStore::wait_until_loaded(TimePoint deadline) {
  return context_.scope.wait_until(progressed_, [this] { return is_loaded_.load(); }, deadline);
}

std::string ChecksumStore::describe_member_wait(BitMask undecided_members) const {
  const Layout& layout = context_.layout;
  const uint64_t row = log_wait_.repeated_row;
  if (row == LogWait::kNoRow) return {};
  const BitMask valid_members = layout.get_all_members() - array_.validity.get_invalid_members(row);
  const BitMask readable_members = array_.sessions.get_readable_members(row);
  const BitMask absent_members = valid_members - readable_members - undecided_members;
  if (absent_members.is_empty() ||
      ((valid_members | readable_members) - absent_members).get_count() >= layout.data_count)
    return {};
  return fmt::format(
      "the row at offset {} of the checksum log needs an unreachable member, such as member {}; bring it back, or give "
      "it up with 'ecvol disk replace --accept-data-loss'",
      layout.get_row_offset(row), *absent_members.begin());
}

std::string ChecksumStore::describe_log_wait(BitMask undecided_members) const {
  if (log_wait_.row_count == 0 || !context_.loss_consent.has_request()) return describe_member_wait(undecided_members);
  return fmt::format(
      "the row at offset {} of the checksum log has more than {} missing, unreadable or wrong blocks; bring a missing "
      "disk back, or give all checksums up with 'ecvol recover --accept-data-loss'",
      context_.layout.get_row_offset(log_wait_.row), context_.layout.parity_count);
}

bool ChecksumStore::is_load_recorded() const {
  return is_loaded_ && (!array_.checksums.has_pending_discards() || record_.was_damaged);
}

Task<bool> ChecksumStore::drain(TimePoint deadline) {
  is_closed_ = true;
  if (merger_) co_await call_on(channels_.front()->get_executor(), [this] { merger_->close(); });
  co_return co_await context_.scope.wait_until(progressed_, [this] { return !is_running_; }, deadline);
}

}  // namespace ecvol
