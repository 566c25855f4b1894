// Keeps the checksum table on the disks during one term.
#pragma once

#include <optional>

#include "engine/checksum_store/log_loader.h"
#include "engine/checksum_store/table_merger.h"

namespace ecvol {

// Belongs to the control thread. The log runs on the executor of the first of `channels`, and merges on all.
class ChecksumStore {
 public:
  // The load of the log runs on `load_channels`. Every checkpoint carries `record`, which belongs to the control
  // thread.
  ChecksumStore(Array& array, std::vector<Channels*> channels, std::vector<Channels*> load_channels,
                ChecksumRecord& record, const Uuid& set_uuid);

  // Opens the set's table, if it has one, before the replay of the journals. A checkpoint is committed between this and
  // start(), unless the table is new.
  void open_table();
  // Has the next checkpoint carry the rows that are uncovered now. Precedes start().
  void record_coverage();
  // Loads the log in the background. The previous controller's lease has ended.
  void start(bool was_stopped_cleanly);
  // Gives a set of format version 1 a table in the zeroed `geometry.extents`, with every row uncovered.
  Task<Status> create_table(ChecksumGeometry geometry);
  // Gives the log of an earlier release the zeroed replica `extents`.
  Task<> add_replica_extents(std::vector<ExtentRun> extents);
  // Also true for a set without a table.
  Task<bool> wait_until_loaded(TimePoint deadline);
  // Empty unless the load waits for a row of the log that is damaged or needs an absent member.
  // `undecided_members` are still connecting.
  std::string describe_log_wait(BitMask undecided_members) const;
  // Whether the checksum record has the result of the load, including the checksums that it has given up.
  bool is_load_recorded() const;
  // Ends all writes, so that no row is half written at a clean stop.
  Task<bool> drain(TimePoint deadline);

 private:
  std::string describe_member_wait(BitMask undecided_members) const;
  Task<> store_record(ChecksumRecord record);
  Task<> run(bool was_stopped_cleanly);
  Task<> zero_rows(std::vector<uint64_t> rows, TableWrites& writes);

  Array& array_;
  Context& context_;
  const std::vector<Channels*> channels_;
  const std::vector<Channels*> load_channels_;
  Executor& control_executor_;
  ChecksumRecord& record_;
  const Uuid set_uuid_;
  LogWait log_wait_;
  std::optional<ChecksumLog> log_;
  std::optional<TableMerger> merger_;
  std::atomic<bool> is_loaded_ = true;
  std::atomic<bool> is_running_ = false;
  bool is_closed_ = false;
  Notifier progressed_;
};

}  // namespace ecvol
