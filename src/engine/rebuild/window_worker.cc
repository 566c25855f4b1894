#include "engine/rebuild/window_worker.h"

#include <algorithm>

#include "engine/rebuild/streamed_window.h"
#include "engine/rebuild/window.h"

namespace ecvol {

Task<bool> write_durably(Channels& channels, WindowTarget target, MemberIo io) {
  if (io.ranges.empty()) co_return true;
  const TimePoint start_time = get_time();
  const bool needs_flush = io.ranges.size() > 1;
  io.operation = DiskOperation::kWrite;
  io.force_unit_access = !needs_flush;
  if (io.ranges.size() == 1) io.offset = std::exchange(io.ranges, {}).front().offset;
  Status status = co_await channels.execute(target.slot, target.session_id, std::move(io));
  if (status.ok() && needs_flush)
    status = co_await channels.execute(target.slot, target.session_id, {.operation = DiskOperation::kFlush});
  if (target.write_time != nullptr) *target.write_time += (get_time() - start_time).count();
  co_return status.ok();
}

Task<WindowResult> WindowWorker::process_rows(RowLocks::Fence& fence, std::vector<uint64_t> rows, const WindowJob& job,
                                              ReadSpacer* spacer) {
  if (fence.is_behind_fence()) {
    // That fence's window may be waiting for a slow member.
    fence.admit_destages();
    co_await fence.exclude_destages();
  }
  co_await fence.wait_until_exclusive();
  const TimePoint ready_time = get_time();
  const TimePoint start_time =
      spacer != nullptr ? spacer->reserve_start_time(rows.size() * kBlockSize, ready_time) : ready_time;
  if (start_time > ready_time) co_await sleep_until(start_time);
  WindowResult result = co_await process_fenced_rows(fence, std::move(rows), job);
  result.idle_duration += start_time - ready_time;
  co_return result;
}

Task<WindowResult> WindowWorker::process_fenced_rows(RowLocks::Fence& fence, std::vector<uint64_t> rows,
                                                     const WindowJob& job) {
  std::shared_ptr<StreamedWindow> streamed;
  BitMask failed_members;
  if (const RowRange range{rows.front(), rows.back() + 1}; !job.targets.empty() && range.get_count() == rows.size()) {
    bool is_remote = false;
    if (remote_decoders_ != nullptr && !job.is_repair) {
      streamed = std::make_shared<StreamedWindow>(array_, channels_, range, job.targets, spare_buffers_);
      is_remote = co_await streamed->decode_remotely(*remote_decoders_);
    }
    if (!is_remote) streamed = std::make_shared<StreamedWindow>(array_, channels_, range, job.targets, spare_buffers_);
    if (is_remote || co_await streamed->decode_rows(decode_queue_)) {
      rows = streamed->list_wrong_rows();
    } else {
      failed_members = std::exchange(streamed, nullptr)->get_failed_sources();
    }
  }
  if (rows.empty()) co_return co_await streamed->write_targets();
  // A destage would outdate the rows that are decoded already.
  Window window(array_, channels_, streamed ? nullptr : &fence, rows, job);
  if (!streamed) co_return co_await window.process_rows(failed_members);

  std::vector<Task<WindowResult>> parts;
  parts.push_back(window.process_rows({}));
  parts.push_back(streamed->write_targets());
  std::vector<WindowResult> results = co_await run_all(std::move(parts));
  WindowResult& result = results.front();
  result.is_successful &= results.back().is_successful;
  result.decoded_row_count += results.back().decoded_row_count;
  for (size_t index = 0; index < job.targets.size(); ++index) {
    std::ranges::copy(results.back().written_rows[index], std::back_inserter(result.written_rows[index]));
    std::ranges::sort(result.written_rows[index]);
  }
  co_return std::move(result);
}

Task<WindowResult> WindowWorker::zero_range(RowLocks::Fence& fence, std::vector<WindowTarget> targets) {
  co_await fence.wait_until_exclusive();
  std::vector<Task<Status>> writes;
  writes.reserve(targets.size());
  for (const WindowTarget& target : targets) {
    writes.push_back(channels_.execute(target.slot, target.session_id,
                                       {.operation = DiskOperation::kWriteZeroes,
                                        .force_unit_access = true,
                                        .offset = array_.context.layout.get_row_offset(fence.get_range().begin),
                                        .length = fence.get_range().get_count() * kBlockSize}));
  }
  const Status status = co_await run_all_checked(std::move(writes));
  co_return WindowResult{.is_successful = status.ok()};
}

}  // namespace ecvol
