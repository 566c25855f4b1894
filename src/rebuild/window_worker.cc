#include "rebuild/window_worker.h"

#include <algorithm>

#include "rebuild/streamed_window.h"
#include "rebuild/window.h"

namespace ecvol {

Task<WindowResult> WindowWorker::process_rows(RowLocks::Fence& fence, std::vector<uint64_t> rows,
                                              std::optional<WindowTarget> target) {
  co_await fence.wait_until_exclusive();
  if (target && target->slot == target->member) {
    // A destage may have replaced a bad block while the fence waited for it.
    std::erase_if(rows,
                  [&](uint64_t row) { return !array_.validity.get_invalid_members(row).contains(target->member); });
    if (rows.empty()) co_return WindowResult{.is_successful = true};
  }
  // The overlay has the new content of a held block, which must not reach the disk before the parity has.
  const std::vector<uint64_t> held_rows =
      target ? array_.held_writes.extract_held_rows(target->member, rows) : std::vector<uint64_t>();
  if (!held_rows.empty()) array_.context.counters.skipped_held_rows.add(held_rows.size());
  if (rows.empty()) co_return WindowResult{.skipped_rows = held_rows};
  AlignedBuffer buffer = spare_buffers_.take_buffer(0);
  std::optional<WindowResult> result;
  if (const RowRange range{rows.front(), rows.back() + 1}; range.get_count() == rows.size()) {
    StreamedWindow window(array_, channels_, range, target, buffer);
    result = co_await window.process();
  }
  if (!result) {
    Window window(array_, channels_, rows, target, buffer);
    result = co_await window.process();
  }
  spare_buffers_.put_buffer(std::move(buffer));
  std::vector<uint64_t>& skipped_rows = result->skipped_rows;
  skipped_rows.insert(skipped_rows.end(), held_rows.begin(), held_rows.end());
  std::ranges::sort(skipped_rows);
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
