#include "engine/rebuild/window_pipeline.h"

#include <algorithm>

namespace ecvol {
namespace {
constexpr size_t kMaxFencedWindowCount = 512;
}  // namespace

Duration WindowPipeline::Window::get_max_write_time() const {
  Duration max_time{};
  for (const std::atomic<Duration::rep>& write_time : write_times) max_time = std::max(max_time, Duration(write_time));
  return max_time;
}

WindowPipeline::WindowPipeline(Array& array, Pacer& pacer, std::span<const std::unique_ptr<WindowWorker>> workers,
                               WindowJob job, CompletionHandler completion_handler)
    : array_(array),
      pacer_(pacer),
      workers_(workers),
      job_(std::move(job)),
      completion_handler_(std::move(completion_handler)) {
  client_.is_scrub = job_.is_scrub;
  for (const WindowTarget& target : job_.targets) client_.targets.insert(target.slot);
  if (!job_.is_repair) tasks_.spawn(complete_windows());
}

void WindowPipeline::release_permit() {
  if (permit_) pacer_.finish_window(*std::exchange(permit_, std::nullopt), {});
}

Task<bool> WindowPipeline::wait_for_turn(uint64_t byte_count) {
  release_permit();
  if (windows_.size() >= kMaxFencedWindowCount) array_.checkpointer.request_checkpoint(Urgency::kNow);
  co_await completed_.wait_until([this] { return windows_.size() < kMaxFencedWindowCount; });
  const auto is_cancelled = [this] {
    return is_ended_ || is_stalled_ || std::ranges::any_of(job_.targets, [this](const WindowTarget& target) {
             return array_.sessions.get_session_id(target.slot) != target.session_id;
           });
  };
  if (!is_cancelled()) permit_ = co_await pacer_.start_window(client_, byte_count, is_cancelled);
  co_return permit_.has_value();
}

Task<bool> WindowPipeline::wait_for_serial_turn(uint64_t byte_count) {
  co_await completed_.wait_until([this] { return windows_.empty(); });
  client_.is_serial = true;
  const bool has_turn = co_await wait_for_turn(byte_count);
  client_.is_serial = false;
  release_permit();
  co_return has_turn;
}

void WindowPipeline::add_window(std::unique_ptr<RowLocks::Fence> fence, std::vector<uint64_t> rows, bool is_last) {
  const std::optional<Pacer::Permit> permit = std::exchange(permit_, std::nullopt);
  tasks_.spawn(process_window(windows_.emplace(windows_.end(), std::move(fence), std::move(rows), is_last), permit));
}

Task<> WindowPipeline::process_window(std::list<Window>::iterator entry, std::optional<Pacer::Permit> permit) {
  const TimePoint start_time = get_time();
  Window& window = *entry;
  window.is_deferred = permit && permit->is_deferred;
  window.job = job_;
  window.write_times = std::vector<std::atomic<Duration::rep>>(job_.targets.size());
  for (size_t index = 0; index < job_.targets.size(); ++index)
    window.job.targets[index].write_time = &window.write_times[index];
  WindowWorker& worker = pacer_.select_worker(workers_);
  ++worker.window_count;
  Task<WindowResult> task = window.rows.empty() ? worker.zero_range(*window.fence, job_.targets)
                                                : worker.process_rows(*window.fence, window.rows, window.job,
                                                                      permit ? &pacer_.get_read_spacer() : nullptr);
  window.result = co_await run_on(worker.get_executor(), std::move(task));
  window.end_time = get_time();
  window.duration = window.end_time - start_time;
  --worker.window_count;
  if (permit) {
    pacer_.finish_window(*permit,
                         {.has_transferred = window.result.decoded_row_count + window.result.discarded_row_count != 0,
                          .idle_duration = window.result.idle_duration,
                          .write_duration = window.get_max_write_time(),
                          .commit_duration = array_.checkpointer.get_commit_duration()});
  }
  const bool has_written =
      window.rows.empty() || !std::ranges::all_of(window.result.written_rows, &std::vector<uint64_t>::empty);
  if (has_written && window.result.is_successful) {
    window.settle_sequence =
        array_.checkpointer.request_checkpoint(windows_.back().is_last ? Urgency::kNow : Urgency::kNextInterval);
  }
  // An earlier window may be waiting for a slow member (R6).
  if (job_.targets.empty()) window.fence->release();
  window.is_processed = true;
  if (job_.is_repair) {
    co_await complete_window(entry);
  } else if (entry == windows_.begin()) {
    progressed_.notify_all();
  }
}

Task<> WindowPipeline::complete_window(std::list<Window>::iterator entry) {
  WindowResult& result = entry->result;
  for (const WindowTarget& target : job_.targets) {
    if (entry->settle_sequence == 0 || !result.is_successful || is_ended_) break;
    result.is_successful =
        co_await array_.checkpointer.wait_until_settled(target.slot, target.session_id, entry->settle_sequence);
  }
  is_ended_ = is_ended_ || !completion_handler_(*entry);
  windows_.erase(entry);
  completed_.notify_all();
}

// The fences of the windows behind a stalled one would hold up the destage of their rows. The next pass repeats them.
void WindowPipeline::abandon_waiting_windows() {
  if (job_.targets.empty() || windows_.empty() || windows_.front().is_processed) return;
  const auto delays_destage = [this](const Window& window) {
    // On disks with long queues, the windows' durations vary by as much as they last.
    return window.is_processed &&
           get_time() - window.end_time >= array_.context.timeouts.redundant_read_timeout + window.duration &&
           window.fence->has_delayed_destage();
  };
  is_stalled_ = is_stalled_ || std::ranges::any_of(windows_, delays_destage);
  for (Window& window : windows_) {
    if (!is_stalled_ || !window.is_processed) continue;
    window.result.is_successful = false;
    window.fence->release();
  }
}

Task<> WindowPipeline::complete_windows() {
  while (true) {
    const auto is_ready = [this] { return windows_.empty() ? is_closed_ : windows_.front().is_processed; };
    while (!co_await progressed_.wait_until(is_ready, get_time() + array_.context.timeouts.redundant_read_timeout))
      abandon_waiting_windows();
    if (windows_.empty()) co_return;
    co_await complete_window(windows_.begin());
  }
}

Task<> WindowPipeline::finish_windows() {
  release_permit();
  is_closed_ = true;
  progressed_.notify_all();
  return tasks_.join();
}

}  // namespace ecvol
