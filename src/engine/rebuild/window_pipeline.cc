#include "engine/rebuild/window_pipeline.h"

namespace ecvol {
namespace {
constexpr size_t kMaxFencedWindowCount = 512;
}  // namespace

WindowPipeline::WindowPipeline(Array& array, Pacer& pacer, std::span<const std::unique_ptr<WindowWorker>> workers,
                               std::optional<WindowTarget> target, CompletionHandler completion_handler)
    : array_(array),
      pacer_(pacer),
      workers_(workers),
      target_(target),
      completion_handler_(std::move(completion_handler)) {
  tasks_.spawn(complete_windows());
}

void WindowPipeline::release_permit() {
  if (permit_) pacer_.finish_window(*std::exchange(permit_, std::nullopt), /*has_transferred=*/false);
}

Task<bool> WindowPipeline::wait_for_turn(uint64_t byte_count) {
  release_permit();
  if (windows_.size() >= kMaxFencedWindowCount) array_.checkpointer.request_checkpoint(Urgency::kNow);
  co_await completed_.wait_until([this] { return windows_.size() < kMaxFencedWindowCount; });
  const auto is_cancelled = [this] {
    return is_ended_ || (target_ && array_.sessions.get_session_id(target_->slot) != target_->session_id);
  };
  if (!is_cancelled()) permit_ = co_await pacer_.start_window(byte_count, is_cancelled);
  co_return permit_.has_value();
}

void WindowPipeline::add_window(std::unique_ptr<RowLocks::Fence> fence, std::vector<uint64_t> rows, bool is_last) {
  ECVOL_CHECK(permit_.has_value());
  const Pacer::Permit permit = *permit_;
  permit_.reset();
  tasks_.spawn(process_window(windows_.emplace_back(std::move(fence), std::move(rows), is_last), permit));
}

Task<> WindowPipeline::process_window(Window& window, Pacer::Permit permit) {
  WindowWorker& worker = pacer_.select_worker(workers_);
  ++worker.window_count;
  window.result = co_await run_on(worker.get_executor(),
                                  window.rows.empty() ? worker.zero_range(*window.fence, *target_)
                                                      : worker.process_rows(*window.fence, window.rows, target_));
  window.duration = get_time() - permit.start_time;
  --worker.window_count;
  pacer_.finish_window(permit, window.result.decoded_row_count != 0);
  if (target_ && window.result.is_successful) {
    window.settle_sequence =
        array_.checkpointer.request_checkpoint(windows_.back().is_last ? Urgency::kNow : Urgency::kNextInterval);
  }
  window.is_processed = true;
  if (&window == &windows_.front()) progressed_.notify_all();
}

Task<> WindowPipeline::complete_windows() {
  while (true) {
    co_await progressed_.wait_until([this] { return windows_.empty() ? is_closed_ : windows_.front().is_processed; });
    if (windows_.empty()) co_return;
    Window& window = windows_.front();
    if (target_ && window.result.is_successful && !is_ended_) {
      window.result.is_successful =
          co_await array_.checkpointer.wait_until_settled(target_->slot, target_->session_id, window.settle_sequence);
    }
    is_ended_ = is_ended_ || !completion_handler_(window);
    windows_.pop_front();
    completed_.notify_all();
  }
}

Task<> WindowPipeline::finish() {
  release_permit();
  is_closed_ = true;
  progressed_.notify_all();
  return tasks_.join();
}

}  // namespace ecvol
