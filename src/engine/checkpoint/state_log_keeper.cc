#include "engine/checkpoint/state_log_keeper.h"

#include <algorithm>

#include "engine/format/metadata_layout.h"

namespace ecvol {
namespace {

// A takeover replays the changes one by one, at about 30 MB/s (journal/large-state-log.md).
constexpr uint64_t kMaxChangesLength = 4 * kMiB;

}  // namespace

StateLogKeeper::StateLogKeeper(Context& context, Validity& validity)
    : context_(context), validity_(validity), capacity_(get_state_log_capacity(context.layout)) {
  context.scope.watch(compacted_);
}

void StateLogKeeper::continue_log(const Checkpoint& checkpoint, std::vector<uint8_t> bytes) {
  if (bytes.size() <= kStateLogPartSize || bytes.size() > capacity_ || validity_.has_omitted_marks()) return;
  log_ = std::make_shared<StateLog>(std::move(bytes), checkpoint.state_log_crc, checkpoint.state_log_snapshot_length);
}

std::shared_ptr<const StateLog> StateLogKeeper::extend_log(Checkpoint& checkpoint, bool is_next_log_staged) {
  has_checksums_ = checkpoint.checksums.geometry.exists() && checkpoint.checksums.uncovered_rows.get_count() == 0;
  collect_changes(checkpoint);
  if (!compaction_changes_ && !next_log_ && should_compact()) context_.scope.get_tasks().spawn(compact_log());
  if (next_log_ && (is_next_log_staged || next_log_->snapshot_length <= kStateLogPartSize || !log_ ||
                    log_->bytes.size() > log_->snapshot_length + 4 * kMaxChangesLength)) {
    log_ = std::exchange(next_log_, nullptr);
  }
  if (!log_) return nullptr;
  checkpoint.state_log_length = log_->bytes.size();
  checkpoint.state_log_crc = log_->crc;
  checkpoint.state_log_snapshot_length = log_->snapshot_length;
  return log_;
}

void StateLogKeeper::collect_changes(Checkpoint& checkpoint) {
  const std::vector<uint8_t> changes = validity_.take_changes(checkpoint);
  if (compaction_changes_) compaction_changes_->insert(compaction_changes_->end(), changes.begin(), changes.end());
  for (std::shared_ptr<StateLog>* log : {&log_, &next_log_}) {
    if (!*log) continue;
    // A burst of changes takes longer to write and to replay than the snapshot that replaces it.
    const bool can_append = changes.size() <= kMaxChangesLength && (*log)->bytes.size() + changes.size() <= capacity_;
    if (can_append && (has_checksums_ || !(*log)->has_omitted_marks)) {
      (*log)->append_bytes(changes);
    } else {
      log->reset();
    }
  }
}

bool StateLogKeeper::should_compact() const {
  if (!log_ || (grouped_mark_count_ && validity_.count_damage_marks() <= *grouped_mark_count_ / 2)) return true;
  // A snapshot is repeated only after changes in proportion to its length, which bounds the bytes that a change costs.
  // Half of the remaining capacity is left for the changes during the compaction.
  return log_->bytes.size() - log_->snapshot_length >
         std::min(std::max(kMaxChangesLength, log_->snapshot_length / 4), (capacity_ - log_->snapshot_length) / 2);
}

Task<> StateLogKeeper::compact_log() {
  compaction_changes_.emplace();
  SnapshotBuilder builder(context_.layout, validity_, get_max_snapshot_length(capacity_), has_checksums_,
                          std::bind_front(&StateLogKeeper::report_damage_overflow, this));
  std::optional<StateLog> snapshot;
  while (!(snapshot = builder.encode_next_part())) {
    if (!co_await context_.scope.sleep_for(1us)) co_return;
  }
  grouped_mark_count_ = builder.has_grouped_damage() ? std::optional(validity_.count_damage_marks()) : std::nullopt;
  report_dirty_groups(builder.get_dirty_group_row_count());
  snapshot->append_bytes(*compaction_changes_);
  if (snapshot->bytes.size() <= capacity_) next_log_ = std::make_shared<StateLog>(*std::move(snapshot));
  compaction_changes_.reset();
  if (std::exchange(has_compacted_, true) || log_) context_.counters.state_log_compactions.add();
  compacted_.notify_all();
}

Task<> StateLogKeeper::wait_for_compaction() {
  co_await context_.scope.wait_until(compacted_, [&] { return !compaction_changes_; });
}

void StateLogKeeper::report_damage_overflow(uint32_t slot, RowMark mark) {
  if (grouped_mark_count_) return;
  context_.emit_event(
      EventSeverity::kCritical, "state_log_overflow",
      "the {} damaged blocks of member {} exceed the state log of {} bytes; after a restart, a scrub finds them again",
      validity_.count_marks(slot, mark), slot, capacity_);
}

void StateLogKeeper::report_dirty_groups(uint64_t group_row_count) {
  const bool had_widened_dirty_rows = std::exchange(has_widened_dirty_rows_, group_row_count > 1);
  if (!has_widened_dirty_rows_) return;
  context_.counters.state_log_overflows.add();
  if (had_widened_dirty_rows) return;
  context_.emit_event(EventSeverity::kInfo, "dirty_rows_grouped",
                      "the state log of {} bytes records dirty rows in groups of up to {}; after a restart, a catch-up "
                      "copies whole groups",
                      capacity_, group_row_count);
}

}  // namespace ecvol
