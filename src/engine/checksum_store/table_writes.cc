#include "engine/checksum_store/table_writes.h"

#include <algorithm>
#include <cstring>

#include "engine/checksum/replicated_row.h"

namespace ecvol {
namespace {
constexpr Duration kFencePollInterval = 2ms;
}  // namespace

RowUpdate complete_table_row(const Context& context, uint64_t row, WriteVersion write_version,
                             std::span<const HeaderMask> masks, std::span<Block> data_blocks) {
  RowBlocks blocks =
      encode_versioned_row(context.layout, context.code, row, write_version, masks,
                           {std::move_iterator(data_blocks.begin()), std::move_iterator(data_blocks.end())});
  RowUpdate update{.row = row};
  update.blocks.reserve(blocks.size());
  for (const uint32_t position : context.layout.get_all_members())
    update.blocks.push_back({position, std::move(blocks[position])});
  return update;
}

RowUpdate encode_table_row(const Context& context, uint64_t row, WriteVersion write_version,
                           std::span<const HeaderMask> masks, Bytes payload, size_t block_payload_size) {
  ECVOL_CHECK(block_payload_size <= kBlockSize - kChecksumHeaderSize);
  std::vector<Block> blocks(context.layout.data_count);
  for (Block& block : blocks) {
    const Bytes part = payload.first(std::min(payload.size(), block_payload_size));
    payload = payload.subspan(part.size());
    block = Block::allocate();
    std::fill(std::ranges::copy(part, block.data() + kChecksumHeaderSize).out, block.data() + kBlockSize, 0);
  }
  return complete_table_row(context, row, write_version, masks, blocks);
}

RowUpdate encode_replicated_row(const Context& context, uint64_t row, WriteVersion write_version,
                                std::span<const HeaderMask> masks, std::span<const LogRecord> records) {
  ECVOL_CHECK(records.size() <= kReplicaRecordCount, records.size());
  std::array<LogRecord, kLogBlockRecordCount> payload;
  std::ranges::copy(records, payload.begin());
  payload.back() = LogRecord::make_replica_mark();
  std::vector<Block> blocks(context.layout.data_count);
  for (Block& block : blocks) {
    block = Block::allocate();
    std::memcpy(block.data() + kChecksumHeaderSize, payload.data(), kBlockSize - kChecksumHeaderSize);
  }
  return complete_table_row(context, row, write_version, masks, blocks);
}

RowUpdate make_zero_row(const Layout& layout, uint64_t row) {
  RowUpdate update{.row = row};
  for (const uint32_t position : layout.get_all_members()) update.blocks.push_back({position, Block::get_zero_block()});
  return update;
}

TableWrites::~TableWrites() {
  // Unsettled rows stay, because a reader that is still running must not see them half written.
  for (const std::shared_ptr<Batch>& batch : batches_) {
    if (batch->is_settled) array_.overlay.remove_rows(batch->updates, batch->id);
  }
}

Task<> TableWrites::publish_rows(std::vector<RowUpdate> updates) {
  std::ranges::sort(updates, {}, &RowUpdate::row);
  while (!updates.empty()) {
    {
      std::vector<uint64_t> rows;
      rows.reserve(updates.size());
      for (const RowUpdate& update : updates) rows.push_back(update.row);
      const RowLocks::BatchLock lock(array_.locks, rows);
      const auto batch = batches_.emplace_back(std::make_shared<Batch>());
      for (RowUpdate& update : std::exchange(updates, {}))
        (std::ranges::binary_search(rows, update.row) ? batch->updates : updates).push_back(std::move(update));
      batch->id = array_.publish_table_rows(batch->updates, [batch, &queue = array_.checksum_queue] {
        batch->is_settled = true;
        queue.changed.notify_all();
      });
    }
    if (!updates.empty() && !co_await array_.context.scope.sleep_for(kFencePollInterval)) co_return;
  }
}

bool TableWrites::is_settled() const {
  return std::ranges::all_of(batches_, [](const std::shared_ptr<Batch>& batch) { return batch->is_settled.load(); });
}

Task<bool> TableWrites::wait_until_settled() {
  return array_.context.scope.wait_until(array_.checksum_queue.changed, [this] { return is_settled(); });
}

}  // namespace ecvol
