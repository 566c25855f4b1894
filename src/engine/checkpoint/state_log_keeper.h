// Extends the state log for each checkpoint, and compacts it in the background.
#pragma once

#include <functional>

#include "engine/metadata/state_log.h"
#include "engine/session/context.h"

namespace ecvol {

// Belongs to the control thread.
class StateLogKeeper {
 public:
  StateLogKeeper(Context& context, Validity& validity);

  // Goes on with the log from which the marks were loaded, so that the disks that have it need no new one.
  void continue_log(const Checkpoint& checkpoint, std::vector<uint8_t> bytes);
  // Appends the latest changes, and stores the cursors and the log's description in `checkpoint`. The compacted log
  // replaces the current one if `is_next_log_staged`, or if the current one is too long. Returns null if the changes
  // fit neither; the caller then awaits wait_for_compaction() and repeats the call.
  std::shared_ptr<const StateLog> extend_log(Checkpoint& checkpoint, bool is_next_log_staged);
  Task<> wait_for_compaction();
  // The result of a compaction that the disks should get ahead of its first checkpoint, or null.
  std::shared_ptr<const StateLog> get_next_log() const { return next_log_; }

 private:
  void collect_changes(Checkpoint& checkpoint);
  bool should_compact() const;
  Task<> compact_log();
  void report_damage_overflow(uint32_t slot, RowMark mark);
  void report_dirty_groups(uint64_t group_row_count);

  Context& context_;
  Validity& validity_;
  const uint64_t capacity_;
  std::shared_ptr<StateLog> log_;       // Null if changes did not fit.
  std::shared_ptr<StateLog> next_log_;  // Null if changes did not fit.
  // The changes since the start of the running compaction.
  std::optional<std::vector<uint8_t>> compaction_changes_;
  // The number of damage marks at the last compaction, if it had to record them in groups.
  std::optional<uint64_t> grouped_mark_count_;
  bool has_checksums_ = false;           // For every row, by the checkpoint that is being built.
  bool has_compacted_ = false;           // The first snapshot of a term is not counted as a compaction.
  bool has_widened_dirty_rows_ = false;  // In the last snapshot.
  Notifier compacted_;
};

}  // namespace ecvol
