// Runs several fenced windows at once, and completes them in order unless they are repairs.
#pragma once

#include <list>
#include <memory>

#include "engine/rebuild/pacer.h"
#include "engine/rebuild/window_worker.h"

namespace ecvol {

// Belongs to the control thread. A window keeps its fence until its writes are settled and it is completed, so a row
// becomes valid only when nothing can take its content away again (R1, J3).
class WindowPipeline {
 public:
  struct Window {
    Duration get_max_write_time() const;

    std::unique_ptr<RowLocks::Fence> fence;
    std::vector<uint64_t> rows;  // Empty if the whole fenced range is to be zeroed.
    bool is_last = false;
    bool is_deferred = false;
    WindowJob job;  // The pipeline's, with targets that point to `write_times`.
    std::vector<std::atomic<Duration::rep>> write_times;
    WindowResult result;
    Duration duration{};
    TimePoint end_time;
    uint64_t settle_sequence = 0;  // Zero if nothing was written.
    bool is_processed = false;
  };
  // Called for failed windows too. Returning false ends the pipeline.
  using CompletionHandler = std::function<bool(const Window&)>;

  WindowPipeline(Array& array, Pacer& pacer, std::span<const std::unique_ptr<WindowWorker>> workers, WindowJob job,
                 CompletionHandler completion_handler);

  void set_deferral_check(std::function<bool()> is_deferred) { client_.is_deferred = std::move(is_deferred); }
  // Waits for the pacer. Unless it returns false, the caller may call add_window() without suspending.
  Task<bool> wait_for_turn(uint64_t byte_count);
  // The same, for a window that follows all earlier ones of this pipeline. It takes nothing of the pacer's limit, and
  // its duration does not lower that limit.
  Task<bool> wait_for_serial_turn(uint64_t byte_count);
  void add_window(std::unique_ptr<RowLocks::Fence> fence, std::vector<uint64_t> rows, bool is_last);
  // Must complete before the pipeline is destroyed.
  Task<> finish_windows();

 private:
  // For a turn that the caller has not used.
  void release_permit();
  Task<> process_window(std::list<Window>::iterator entry, std::optional<Pacer::Permit> permit);
  Task<> complete_window(std::list<Window>::iterator entry);
  void abandon_waiting_windows();
  Task<> complete_windows();

  Array& array_;
  Pacer& pacer_;
  const std::span<const std::unique_ptr<WindowWorker>> workers_;
  const WindowJob job_;
  const CompletionHandler completion_handler_;
  Pacer::Client client_;
  std::optional<Pacer::Permit> permit_;  // From wait_for_turn() to add_window().
  std::list<Window> windows_;
  bool is_ended_ = false;
  bool is_stalled_ = false;  // No further window starts.
  bool is_closed_ = false;
  Notifier progressed_;
  Notifier completed_;
  TaskGroup tasks_;
};

}  // namespace ecvol
