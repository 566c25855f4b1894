#include "engine/controller/stored_checksums.h"

#include <algorithm>
#include <ranges>

namespace ecvol {
namespace {
// Each table block is used by consecutive rows only.
constexpr uint64_t kCacheSize = 8 * kMiB;
}  // namespace

StoredChecksums::StoredChecksums(const Layout& layout, Bytes hash_secret, Validity& validity, RowSource read_row)
    : layout_(layout),
      code_(layout.data_count, layout.parity_count),
      hash_(hash_secret),
      read_row_(std::move(read_row)),
      table_(layout, hash_, validity, kCacheSize) {}

Task<Status> StoredChecksums::load_log(ChecksumRecord record) {
  if (!record.geometry.exists()) co_return Status{};
  table_.create(record);
  bool is_complete = true;
  for (uint64_t sequence = record.log_head; sequence-- > record.log_tail;) {
    const Result<std::vector<Block>> blocks = co_await read_table_row(record.geometry.get_log_row(layout_, sequence));
    if (!blocks.ok()) co_return blocks.status();
    is_complete &= !blocks->empty();
    std::vector<LogRecord> records;
    for (const Block& block : *blocks)
      std::ranges::copy(get_block_payload<LogRecord>(block), std::back_inserter(records));
    std::erase_if(records, [](const LogRecord& entry) { return entry.get_kind() == LogRecord::Kind::kPadding; });
    is_complete &= std::erase_if(records, [&](const LogRecord& entry) { return !table_.is_record_valid(entry); }) == 0;
    std::erase_if(records, [&](const LogRecord& entry) { return !table_.is_record_needed(entry, sequence); });
    std::ranges::reverse(records);
    table_.load_records(records);
  }
  table_.finish_load(is_complete);
  co_return Status{};
}

Task<Result<std::vector<Block>>> StoredChecksums::read_table_row(uint64_t row) {
  const Result<CodewordBuffers> stored = co_await read_row_(row);
  if (!stored.ok()) co_return stored.status();
  RowChecksums checksums;
  table_.find_checksums(row, {}, {}, checksums);
  RowEvidence evidence{.row = row, .blocks = *stored, .available = layout_.get_all_members()};
  const auto find_corrupt = [&] { return find_corrupt_blocks(layout_, checksums, evidence, evidence.available); };
  if (checksums.write_version.is_empty()) {
    // The checkpoint lacks this log row's term, and a stale block has a lower one than the others.
    for (const uint32_t position : layout_.get_data_positions() - find_corrupt())
      checksums.write_version = std::max(checksums.write_version, read_write_version(evidence.blocks[position]));
    table_.set_log_write_version(checksums.write_version.serial, checksums.write_version);
  }
  evidence.available = evidence.available - find_corrupt();
  std::vector<Block> blocks;
  CodewordBuffers outputs;
  for (const uint32_t position : layout_.get_all_members())
    outputs[position] = blocks.emplace_back(Block::copy_from(evidence.blocks[position])).data();
  blocks.resize(solve_row(layout_, code_, checksums, evidence, outputs) ? layout_.data_count : 0);
  co_return blocks;
}

Task<Result<RowChecksums>> StoredChecksums::read_checksums(uint64_t row) {
  RowChecksums checksums;
  while (const std::optional<TableBlockId> id =
             table_.find_checksums(row, layout_.get_all_members(), blocks_, checksums)) {
    const Result<std::vector<Block>> blocks = co_await read_table_row(id->location.row);
    if (!blocks.ok()) co_return blocks.status();
    blocks_.clear();
    for (const uint32_t position : layout_.get_data_positions())
      blocks_[id->index - id->location.position + position] = {id->write_version,
                                                               blocks->empty() ? Block() : (*blocks)[position]};
  }
  co_return checksums;
}

}  // namespace ecvol
