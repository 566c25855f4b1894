#include "engine/checksum_store/table_writes.h"

#include <algorithm>

namespace ecvol {
namespace {
constexpr Duration kFencePollInterval = 2ms;
}  // namespace

RowUpdate encode_table_row(const Context& context, uint64_t row, Stamp stamp, Bytes payload,
                           size_t block_payload_size) {
  const Layout& layout = context.layout;
  RowUpdate update{.row = row};
  CodewordBuffers buffers;
  for (const uint32_t position : layout.get_all_members()) {
    const Bytes part = payload.first(std::min(payload.size(), block_payload_size));
    payload = payload.subspan(part.size());
    update.blocks.push_back({position, position < layout.data_count ? encode_stamped_block({row, position}, stamp, part)
                                                                    : Block::allocate()});
    buffers[position] = update.blocks.back().block.data();
  }
  context.code.compute_positions(kBlockSize, layout.get_data_positions(), buffers, layout.get_parity_positions(),
                                 buffers);
  return update;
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
