// Appends to the checksum log, and keeps the checkpoint's record of it.
#pragma once

#include <deque>
#include <functional>

#include "engine/checksum_store/table_writes.h"

namespace ecvol {

// What one step of the merge adds to the log.
struct MergeStep {
  std::vector<LogRecord> region_write_versions;
  // Logged with the entries that they have when they get their position in the log, so that none hides a newer one.
  std::vector<BlockLocation> locations;
};

// Belongs to one executor. It writes only within a window beyond the committed head (K3).
class ChecksumLog {
 public:
  // Has every later checkpoint carry the record.
  using RecordHandler = std::function<Task<>(ChecksumRecord)>;

  ChecksumLog(Array& array, ChecksumRecord record, RecordHandler record_handler);
  Task<> run();
  const ChecksumRecord& get_record() const { return record_; }
  ChecksumRecord add_coverage(ChecksumRecord record) const;
  // The rows that a controller that crashed may have left half written.
  std::vector<uint64_t> list_window_rows() const;
  // The most records that one step may append.
  uint64_t get_step_record_count() const { return geometry_.get_step_log_row_count(layout_) * row_record_count_; }
  // Precedes a step's first access to its regions. Steps are committed in the order in which they begin.
  void begin_step() { step_start_sequences_.push_back(next_record_.log_head); }
  uint64_t count_rows(uint64_t record_count) const { return divide_rounding_up(record_count, row_record_count_); }
  // The rows that no step needs.
  uint64_t count_free_rows() const;
  // Logs unfrozen changes again like a step, but in free rows. Returns when they have their positions in the log.
  Task<> relog_changes(std::vector<BlockLocation> locations);
  // Returns false if the scope stops.
  Task<bool> commit_step(MergeStep step);
  // The steps that should have begun by now and have not.
  uint64_t count_due_steps() const;
  // Only with one of these two may a step begin before it is due.
  bool is_damage_committed() const { return is_damage_committed_; }
  bool has_earlier_headers() const { return has_earlier_headers_; }
  // A pass that began in this term has ended.
  void record_rewritten_headers();
  // Whether a controller that crashed may have begun the next step.
  bool may_have_begun_step() const;
  // Gives the later rows replica rows in the zeroed `extents`, and has the merge replace the earlier ones.
  void add_replica_extents(std::vector<ExtentRun> extents);
  // Lets run() return after the writes that are in flight.
  void close();

 private:
  struct Write {
    explicit Write(Array& array) : rows(array) {}
    TableWrites rows;
    bool is_published = false;
    std::vector<uint32_t> replica_counts;  // For each of its log rows.
    TimePoint start_time = get_time();
    std::optional<uint64_t> step_start_sequence;  // If it holds a step.
    std::vector<Callback> callbacks;
  };

  TimePoint get_next_write_time() const;
  void append_entries(std::span<const BlockLocation> locations, std::vector<LogRecord>& records) const;
  std::vector<LogRecord> list_step_records(const MergeStep& step) const;
  // Adds the log row `sequence` and its replica rows to `updates`, and returns the number of the latter.
  uint32_t encode_log_row(uint64_t sequence, std::span<const LogRecord> records, std::vector<RowUpdate>& updates) const;
  Task<> commit_replica_extents();
  // Returns false if there is nothing to write, or no space for it.
  Task<bool> try_start_write();
  Task<> commit_writes();
  void advance_record(const Write& write);

  Array& array_;
  const Layout& layout_;
  const ChecksumGeometry& geometry_;
  const RecordHandler record_handler_;
  const uint64_t row_record_count_;
  ChecksumRecord record_;       // After the writes that are settled.
  ChecksumRecord next_record_;  // After those that have started.
  std::deque<Write> writes_;    // Until they are committed.
  uint64_t committed_head_;
  Duration write_duration_{};                  // Of the last write that was settled.
  std::deque<uint64_t> step_start_sequences_;  // Of the steps that have begun and are in no write yet.
  std::optional<MergeStep> step_;
  std::vector<BlockLocation> relogged_locations_;  // They precede the tenants' records.
  std::vector<ExtentRun> added_replica_extents_;   // No write starts until they are committed.
  uint64_t committed_step_count_ = 0;
  bool is_damage_committed_ = record_.was_damaged;
  bool has_earlier_headers_ = record_.has_earlier_headers;
  bool is_closed_ = false;
  bool has_started_last_write_ = false;
};

}  // namespace ecvol
