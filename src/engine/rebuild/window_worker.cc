#include "engine/rebuild/window_worker.h"

#include <algorithm>

#include "engine/rebuild/streamed_window.h"
#include "engine/rebuild/window.h"

namespace ecvol {
namespace {

// The home writer may still be storing a bad block that is in the overlay, so its repair follows later (A4).
bool has_pending_home_write(const Array& array, const WindowTarget& target, uint64_t row) {
  return array.validity.has_mark(target.slot, RowMark::kRepairable, row) &&
         std::ranges::count(array.overlay.get_blocks(row), array.context.layout.get_position(row, target.member),
                            &PositionBlock::position) != 0;
}

}  // namespace

Task<WindowResult> WindowWorker::process_rows(RowLocks::Fence& fence, std::vector<uint64_t> rows,
                                              std::optional<WindowTarget> target) {
  co_await fence.wait_until_exclusive();
  std::vector<uint64_t> valid_rows;
  std::vector<uint64_t> skipped_rows;
  if (target) {
    // A destage or a zeroing may have replaced a bad block while the fence waited for it. If that write is omitted, the
    // row becomes dirty, and this window must not clear the mark.
    std::erase_if(rows, [&](uint64_t row) {
      const bool is_valid = array_.validity.is_block_valid(target->slot, row);
      if (is_valid) valid_rows.push_back(row);
      return is_valid;
    });
    std::erase_if(rows, [&](uint64_t row) {
      const bool is_pending = has_pending_home_write(array_, *target, row);
      if (is_pending) skipped_rows.push_back(row);
      return is_pending;
    });
  }
  std::ranges::copy(valid_rows, std::back_inserter(skipped_rows));
  std::ranges::sort(skipped_rows);
  if (rows.empty())
    co_return WindowResult{.is_successful = !valid_rows.empty(), .skipped_rows = std::move(skipped_rows)};
  AlignedBuffer buffer = spare_buffers_.take_buffer(0);
  std::optional<WindowResult> result;
  if (const RowRange range{rows.front(), rows.back() + 1}; target && range.get_count() == rows.size()) {
    StreamedWindow window(array_, channels_, range, *target, buffer);
    result = co_await window.process();
  }
  if (!result) {
    Window window(array_, channels_, rows, target, buffer);
    result = co_await window.process();
  }
  spare_buffers_.put_buffer(std::move(buffer));
  result->skipped_rows.insert(result->skipped_rows.end(), skipped_rows.begin(), skipped_rows.end());
  std::ranges::sort(result->skipped_rows);
  co_return *std::move(result);
}

Task<WindowResult> WindowWorker::zero_range(RowLocks::Fence& fence, WindowTarget target) {
  co_await fence.wait_until_exclusive();
  const Status status =
      co_await channels_.execute(target.slot, target.session_id,
                                 {.operation = DiskOperation::kWriteZeroes,
                                  .force_unit_access = true,
                                  .offset = array_.context.layout.get_row_offset(fence.get_range().begin),
                                  .length = fence.get_range().get_count() * kBlockSize});
  co_return WindowResult{.is_successful = status.ok()};
}

}  // namespace ecvol
