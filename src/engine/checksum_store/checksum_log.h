// Appends to the checksum log, and keeps the checkpoint's record of it.
#pragma once

#include <deque>
#include <functional>

#include "engine/checksum_store/table_writes.h"

namespace ecvol {

// What one step of a pass adds to the log, and the state of the pass after it.
struct PassStep {
  std::vector<LogRecord> region_stamps;
  // Logged with the entries that they have when they get their position in the log, so that none hides a newer one.
  std::vector<BlockLocation> locations;
  uint64_t log_tail = 0;
  uint64_t pass_head = 0;
  uint64_t next_region = 0;
};

// Belongs to one executor. It writes only within a window beyond the committed head (K3).
class ChecksumLog {
 public:
  // Has every later checkpoint carry the record.
  using RecordHandler = std::function<Task<>(ChecksumRecord)>;

  ChecksumLog(Array& array, ChecksumRecord record, RecordHandler record_handler);
  Task<> run();
  const ChecksumRecord& get_record() const { return record_; }
  // The rows that a controller that crashed may have left half written.
  std::vector<uint64_t> list_window_rows() const;
  // Returns false if the scope stops.
  Task<bool> commit_step(PassStep step);
  // Lets run() return after the writes that are in flight.
  void close();

 private:
  struct Write {
    explicit Write(Array& array) : rows(array) {}
    TableWrites rows;
    bool is_published = false;
    uint64_t end_sequence = 0;
    TimePoint start_time = get_time();
    std::optional<PassStep> step;
    std::vector<Callback> callbacks;
  };

  TimePoint get_next_write_time() const;
  uint64_t count_free_rows() const;
  ChecksumRecord add_coverage(ChecksumRecord record) const;
  std::vector<LogRecord> list_step_records(const PassStep& step) const;
  // Returns false if there is nothing to write, or no space for it.
  Task<bool> try_start_write();
  Task<> commit_writes();
  void advance_record(const Write& write);

  Array& array_;
  const Layout& layout_;
  const ChecksumGeometry& geometry_;
  const RecordHandler record_handler_;
  const uint64_t row_record_count_;
  ChecksumRecord record_;
  std::deque<Write> writes_;  // Until they are committed.
  uint64_t committed_head_;
  uint64_t next_sequence_;
  Duration write_duration_{};  // Of the last write that was settled.
  std::optional<PassStep> step_;
  uint64_t committed_step_count_ = 0;
  bool is_closed_ = false;
  bool has_started_last_write_ = false;
};

}  // namespace ecvol
