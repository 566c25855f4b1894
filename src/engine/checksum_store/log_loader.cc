#include "engine/checksum_store/log_loader.h"

#include <absl/cleanup/cleanup.h>

#include <algorithm>
#include <ranges>
#include <set>

#include "engine/array/row_reader.h"
#include "engine/checksum/replicated_row.h"
#include "engine/checksum_store/replica_reader.h"

namespace ecvol {
namespace {

// The rows that one thread reads at a time. Tenants' requests on that thread wait for their check.
constexpr uint64_t kChunkRowCount = 32;
// One thread applies this many adjacent regions, because they share cache lines.
constexpr uint64_t kAdjacentRegionCount = 8;

constexpr uint64_t kWriteVersionSearchRegionCount = 256;

// Some consecutive rows' records, the newest first, by the thread that applies them.
using Chunk = std::vector<std::vector<LogRecord>>;

class LogLoader {
 public:
  LogLoader(Array& array, std::vector<Channels*> channels, LogWait& wait)
      : array_(array),
        layout_(array.context.layout),
        geometry_(array.checksums.get_geometry()),
        channels_(std::move(channels)),
        wait_(wait) {}

  Task<bool> load_rows(uint64_t tail, uint64_t head) {
    while (head > tail) {
      std::vector<Chunk> chunks(channels_.size(), Chunk(channels_.size()));
      std::vector<Task<bool>> reads;
      for (size_t thread = 0; thread < channels_.size() && head > tail; ++thread) {
        const uint64_t end = std::exchange(head, head - std::min(head - tail, kChunkRowCount));
        reads.push_back(
            run_on(channels_[thread]->get_executor(), read_chunk(*channels_[thread], head, end, chunks[thread])));
      }
      if (std::ranges::count(co_await run_all(std::move(reads)), false) != 0) co_return false;
      TaskGroup applications;
      for (size_t thread = 0; thread < channels_.size(); ++thread)
        applications.spawn_on(channels_[thread]->get_executor(), apply_chunks(chunks, thread));
      co_await applications.join();
    }
    if (!is_complete_) co_await find_lost_write_versions();
    co_return is_complete_.load();
  }

 private:
  Task<bool> read_chunk(Channels& channels, uint64_t begin, uint64_t end, Chunk& chunk) {
    std::vector<RowRead> rows(end - begin);
    for (uint64_t sequence = begin; sequence < end; ++sequence) rows[sequence - begin] = make_read(sequence);
    std::vector<BitMask> suspect_members(rows.size());
    std::ranges::transform(rows, suspect_members.begin(),
                           [&](const RowRead& row) { return find_wrong_members(row.row); });
    rows = co_await read_rows(array_, channels, std::move(rows), {.deadline = array_.context.get_io_deadline()});
    for (std::vector<LogRecord>& records : chunk)
      records.reserve(rows.size() * layout_.data_count * kLogBlockRecordCount / chunk.size() * 9 / 8);
    for (uint64_t sequence = end; sequence-- > begin;) {
      const RowRead& row = rows[sequence - begin];
      if (row.is_successful && record_term(sequence, row)) {
        add_row(sequence, row, chunk);
        continue;
      }
      const bool is_read = co_await repeat_read(channels, sequence, suspect_members[sequence - begin], chunk);
      if (array_.context.scope.is_stopped()) co_return false;
      // The other rows still give the write versions of regions.
      if (!is_read) discard_row(row.row);
    }
    co_return true;
  }

  // Adds the needed `records` of the log row `sequence` in reverse order. Returns how many `records` are no padding.
  size_t add_records(uint64_t sequence, std::span<const LogRecord> records, Chunk& chunk) {
    const uint64_t region_span = geometry_.get_region_span(layout_);
    size_t record_count = 0;
    for (const LogRecord& record : records | std::views::reverse) {
      if (record.get_kind() == LogRecord::Kind::kPadding) continue;
      ++record_count;
      if (!array_.checksums.is_record_valid(record)) {
        discard_row(geometry_.get_log_row(layout_, sequence));
      } else if (array_.checksums.is_record_needed(record, sequence)) {
        chunk[record.get_region(region_span) / kAdjacentRegionCount % chunk.size()].push_back(record);
      }
    }
    return record_count;
  }

  void add_row(uint64_t sequence, const RowRead& row, Chunk& chunk) {
    const bool is_replicated = has_replica_mark(row.blocks[0]);
    size_t record_count = 0;
    for (uint32_t position = is_replicated ? 1 : layout_.data_count; position-- > 0;)
      record_count += add_records(sequence, get_block_payload<LogRecord>(row.blocks[position]), chunk);
    if (!is_replicated && is_complete_ && geometry_.has_replica_rows(sequence)) {
      array_.checksums.set_log_write_version(sequence, read_write_version(row.blocks[0].data()),
                                             count_replica_rows(record_count));
    }
  }

  // Returns false if the row is given up or the scope stops. `suspect_members` were marked as wrong before the load.
  Task<bool> repeat_read(Channels& channels, uint64_t sequence, BitMask suspect_members, Chunk& chunk) {
    Context& context = array_.context;
    bool has_term = false;
    bool is_waiting = false;
    const std::string loss_id = std::to_string(sequence);
    RowRead row = make_read(sequence);
    RowChecksums initial_checksums;
    array_.checksums.find_checksums(row.row, {}, {}, initial_checksums);
    const absl::Cleanup end_wait = [&] {
      uint64_t expected_row = row.row;
      wait_.repeated_row.compare_exchange_strong(expected_row, LogWait::kNoRow);
      wait_.row_count -= is_waiting ? 1 : 0;
      context.loss_consent.withdraw_request(LossKind::kChecksumLogRow, loss_id);
    };
    for (Duration delay = context.options.reconnect_grace; !context.scope.is_stopped();) {
      wait_.repeated_row = row.row;
      const BitMask retried_members = suspend_marks(row.row, suspect_members);
      remove_media_error_marks(array_.validity, row.row);
      const std::vector<SessionId> session_ids = array_.sessions.list_session_ids();
      const std::vector<RowRead> rows = co_await read_rows(
          array_, channels, {make_read(sequence)},
          {.deadline = context.get_io_deadline(), .waits_for_members = true, .skips_damaged_rows = true});
      suspect_members = suspect_members - (retried_members & find_wrong_members(row.row));
      // The read may not have needed these blocks, so only a window makes them valid.
      for (const uint32_t member : suspect_members - array_.validity.get_invalid_members(row.row))
        array_.validity.add_mark(member, RowMark::kRepairable, row.row);
      row = rows.front();
      if (row.is_successful && !record_term(sequence, row)) continue;
      if (row.is_successful) {
        add_row(sequence, row, chunk);
        co_return true;
      }
      // A stale block that passes for any term spoils every decoding, until the other blocks have given the term.
      if (row.is_damaged && !(row.present & layout_.get_data_positions()).is_empty() &&
          !std::exchange(has_term, true)) {
        record_term(sequence, row);
        continue;
      }
      // That term has decoded nothing, and may be that of a single stale block.
      if (std::exchange(has_term, false))
        array_.checksums.set_log_write_version(sequence, initial_checksums.write_version);
      const ReplicaRead replicas = co_await read_replicated_records(array_, channels, sequence);
      if (replicas.records) {
        add_records(sequence, *replicas.records, chunk);
        co_return true;
      }
      if (row.is_damaged) {
        // One discarded row uncovers every row of the array, so the others are not worth a wait.
        if (!is_complete_ || is_array_uncovered_) break;
        const bool may_return =
            may_row_return(row.row) || (replicas.missing_row && may_row_return(*replicas.missing_row));
        if (!may_return && session_ids == array_.sessions.list_session_ids()) break;
        wait_.row = row.row;
        if (context.loss_consent.request_consent(LossKind::kChecksumLogRow, {loss_id})) {
          context.emit_event(EventSeverity::kCritical, "data_loss_accepted",
                             "the row at offset {} of the checksum log is given up", layout_.get_row_offset(row.row));
          break;
        }
        if (!std::exchange(is_waiting, true)) ++wait_.row_count;
      }
      co_await context.scope.sleep_for(delay);
      if (row.is_damaged) delay = std::min(2 * delay + 1ms, context.timeouts.min_repair_pass_interval);
    }
    co_return false;
  }

  // Whether a block of the row is unreadable, or is on an absent disk or a replaced one.
  bool may_row_return(uint64_t row) const {
    const Validity& validity = array_.validity;
    const BitMask readable_members = array_.sessions.get_readable_members(row);
    uint32_t missed_count = 0;
    bool may_return = false;
    for (const uint32_t member : layout_.get_all_members()) {
      if (readable_members.contains(member)) continue;
      bool has_mirrored_block = false;
      for (const uint32_t slot : validity.get_mirror_slots(member))
        has_mirrored_block |= validity.is_block_current(slot, row);
      if (has_mirrored_block) {
        may_return = true;
        continue;
      }
      const bool is_dirty = validity.has_mark(member, RowMark::kDirty, row);
      const bool is_replaced = row >= validity.get_cursor(member);
      missed_count += is_dirty || is_replaced ? 1 : 0;
      may_return |= !is_dirty && (is_replaced || array_.sessions.get_session_id(member) == kNoSession ||
                                  validity.has_mark(member, RowMark::kUnreadable, row));
    }
    // More than p members lack a row only after the operator has accepted the loss of one (M3).
    return may_return && missed_count <= layout_.parity_count;
  }

  // Gives each region without a write version that of its newer copy, so that a merge writes the other one.
  Task<> find_lost_write_versions() {
    const uint64_t region_count = geometry_.get_region_count(layout_);
    for (uint64_t region = 0; region < region_count && !array_.context.scope.is_stopped();) {
      std::vector<uint64_t> regions;
      std::vector<RowRead> rows;
      for (; region < region_count && regions.size() < kWriteVersionSearchRegionCount; ++region) {
        if (!array_.checksums.get_region_write_version(region).is_empty()) continue;
        regions.push_back(region);
        for (const uint32_t copy : {0, 1}) rows.push_back(make_write_version_read(region, copy));
      }
      rows = co_await read_rows(array_, *channels_.front(), std::move(rows),
                                {.deadline = array_.context.get_io_deadline()});
      std::vector<LogRecord> records;
      for (size_t index = 0; index < regions.size(); ++index) {
        const WriteVersion write_version =
            std::max(find_newest_write_version(rows[2 * index]), find_newest_write_version(rows[2 * index + 1]));
        if (!write_version.is_empty())
          records.push_back(LogRecord::make_region_write_version(regions[index], write_version));
      }
      array_.checksums.load_records(records);
    }
  }

  // Two blocks of the copy's last row, which a merge writes last.
  RowRead make_write_version_read(uint64_t region, uint32_t copy) const {
    RowRead row;
    row.row = geometry_.get_array_row(
        layout_, geometry_.get_copy_table_row(layout_, region, copy) + geometry_.region_row_count - 1);
    const BitMask members = array_.sessions.get_readable_members(row.row);
    row.first_choice = (layout_.get_positions(row.row, members) & layout_.get_data_positions()).take_lowest(2);
    return row;
  }

  WriteVersion find_newest_write_version(const RowRead& row) const {
    WriteVersion write_version;
    for (const uint32_t position : row.present & layout_.get_data_positions())
      write_version = std::max(
          write_version,
          verify_write_version({row.row, position}, array_.checksums.get_header_masks(), row.blocks[position].data())
              .value_or(WriteVersion{}));
    return write_version;
  }

  // A full state log omits the marks that tell media errors from wrong content, so these blocks may be intact.
  BitMask find_wrong_members(uint64_t row) const {
    const Validity& validity = array_.validity;
    BitMask members;
    for (const uint32_t member : validity.get_invalid_members(row)) {
      if (validity.has_mark(member, RowMark::kRepairable, row) && !validity.has_mark(member, RowMark::kUnreadable, row))
        members.insert(member);
    }
    return members;
  }

  // Whether fewer than k connected members have a valid block of the row.
  bool lacks_members(uint64_t row) const {
    return array_.sessions.get_readable_members(row).get_count() < layout_.data_count;
  }

  // Makes the blocks of `members` valid and returns them, if the row is undecodable otherwise. Write versions reveal
  // the wrong ones.
  BitMask suspend_marks(uint64_t row, BitMask members) {
    if (!lacks_members(row)) return {};
    for (const uint32_t member : members) array_.validity.remove_mark(member, RowMark::kRepairable, row);
    return members;
  }

  void discard_row(uint64_t row) {
    is_complete_ = false;
    array_.checksums.discard_table_row(row);
  }

  RowRead make_read(uint64_t sequence) const {
    RowRead row;
    row.row = geometry_.get_log_row(layout_, sequence);
    row.first_choice = layout_.get_data_positions();
    return row;
  }

  // The checkpoint may lack the row's term, but fewer than k of its blocks can be stale, so the highest one is right.
  // Returns whether all blocks have it.
  bool record_term(uint64_t sequence, const RowRead& row) {
    std::set<WriteVersion> write_versions;
    for (const uint32_t position : row.present & layout_.get_data_positions())
      write_versions.insert(read_write_version(row.blocks[position].data()));
    array_.checksums.set_log_write_version(sequence, *write_versions.rbegin());
    return write_versions.size() == 1;
  }

  Task<> apply_chunks(const std::vector<Chunk>& chunks, size_t thread) {
    for (const Chunk& chunk : chunks) {
      array_.checksums.load_records(chunk[thread]);
      co_await yield_execution();
    }
  }

  Array& array_;
  const Layout& layout_;
  const ChecksumGeometry& geometry_;
  const std::vector<Channels*> channels_;
  LogWait& wait_;
  // An earlier term has given all entries up.
  const bool is_array_uncovered_ =
      array_.checksums.get_coverage().was_damaged &&
      array_.checksums.get_coverage().uncovered_rows.get_count() == layout_.get_row_count();
  std::atomic<bool> is_complete_ = true;
};

}  // namespace

Task<bool> load_checksum_log(Array& array, std::vector<Channels*> channels, uint64_t tail, uint64_t head,
                             LogWait& wait) {
  LogLoader loader(array, std::move(channels), wait);
  co_return co_await loader.load_rows(tail, head);
}

}  // namespace ecvol
