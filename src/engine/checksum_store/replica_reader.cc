#include "engine/checksum_store/replica_reader.h"

#include <algorithm>

#include "engine/array/row_reader.h"
#include "engine/checksum/replicated_row.h"

namespace ecvol {
namespace {

// Returns a data block of the row, or null.
Task<Block> read_replicated_row(Array& array, Channels& channels, RowChecksums checksums, uint64_t row) {
  const Context& context = array.context;
  const Layout& layout = context.layout;
  std::vector<RowRead> reads;
  RowEvidence evidence{.row = row};
  const BitMask members = array.sessions.get_readable_members(row);
  // One at a time, because the reader takes one request for each row.
  for (const uint32_t position : layout.get_positions(row, members)) {
    RowRead read;
    read.row = row;
    read.first_choice = BitMask::make_single(position);
    std::vector<RowRead> results = co_await read_rows(
        array, channels, {read}, {.deadline = context.get_io_deadline(), .skips_damaged_rows = true});
    if (!results.front().is_successful) continue;
    evidence.available.insert(position);
    evidence.blocks[position] = reads.emplace_back(std::move(results.front())).blocks[position].data();
  }
  const std::optional<RowBlocks> blocks = restore_replicated_row(layout, context.code, checksums, evidence);
  co_return blocks ? blocks->front() : Block();
}

}  // namespace

void remove_media_error_marks(Validity& validity, uint64_t row) {
  for (const uint32_t member : validity.get_invalid_members(row)) {
    for (const uint32_t slot : validity.get_slots(member)) {
      if (validity.has_mark(slot, RowMark::kUnreadable, row)) validity.remove_mark(slot, RowMark::kRepairable, row);
    }
  }
}

Task<ReplicaRead> read_replicated_records(Array& array, Channels& channels, uint64_t sequence) {
  const Layout& layout = array.context.layout;
  ChecksumTable& table = array.checksums;
  const ChecksumGeometry& geometry = table.get_geometry();
  const uint64_t row = geometry.get_log_row(layout, sequence);
  RowChecksums checksums;
  table.find_checksums(row, {}, {}, checksums);
  std::vector<LogRecord> records;
  const auto add_block = [&](const Block& block) {
    checksums.write_version = read_write_version(block.data());
    std::ranges::copy(get_block_payload<LogRecord>(block).first(kReplicaRecordCount), std::back_inserter(records));
  };
  uint32_t replica_count = 0;
  // The marks of `row` stay. If it is not replicated, they tell the caller that reading it again may succeed.
  if (const Block block = co_await read_replicated_row(array, channels, checksums, row)) {
    add_block(block);
  } else if (!geometry.has_replica_rows(sequence)) {
    co_return ReplicaRead{};
  } else {
    // These rows count as unused until all are found, so no member is blamed for one that was never written.
    do {
      const uint64_t replica_row = geometry.get_replica_row(layout, sequence, replica_count++);
      remove_media_error_marks(array.validity, replica_row);
      const Block replica = co_await read_replicated_row(array, channels, checksums, replica_row);
      if (!replica) co_return ReplicaRead{.missing_row = replica_row};
      add_block(replica);
    } while (records.back().get_kind() != LogRecord::Kind::kPadding && replica_count < get_max_replica_count(layout));
  }
  table.set_log_write_version(sequence, checksums.write_version, replica_count);
  co_return ReplicaRead{.records = std::move(records)};
}

}  // namespace ecvol
