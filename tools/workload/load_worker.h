// One thread of the load generator.
#pragma once

#include <atomic>
#include <deque>
#include <memory>
#include <vector>

#include "base/task_group.h"
#include "nbd/client.h"
#include "tools/workload/load_generator.h"
#include "tools/workload/request_source.h"

namespace ecvol {

// Values that the generator's caller changes during a load.
struct LoadControls {
  std::atomic<uint32_t> phase_index = 0;
  std::atomic<uint64_t> focus = 0;
};

struct LoadPlan {
  std::vector<Workload> workloads;
  std::vector<uint64_t> volume_sizes;
  uint64_t seed = 0;
  TimePoint start_time;
};

enum class SweepMode : uint8_t { kPrefill, kAllocate, kReadBack };

struct Sweep {
  SweepMode mode = SweepMode::kPrefill;
  uint64_t write_distance = 0;  // For kAllocate: the bytes from one written block to the next.
};

// Owns the volumes whose index is `thread_index` modulo the thread count. Every method runs on the worker's EventLoop.
class LoadWorker {
 public:
  static constexpr size_t kMaxProblemCount = 10;

  LoadWorker(const LoadOptions& options, std::vector<HostPort> addresses, uint32_t thread_index,
             const LoadControls& controls);
  ~LoadWorker();

  // Stores the sizes of this worker's volumes in `volume_sizes`, by volume index. With a block stride, sizes and
  // offsets count only the used blocks.
  Task<Status> connect_volumes(std::span<uint64_t> volume_sizes);
  // Must complete before the worker is destroyed.
  Task<> disconnect_volumes();

  Task<> sweep_volumes(Sweep sweep);
  // Allocates the statistics, which takes too long for the timed part.
  void prepare_load(std::span<const Workload> workloads, uint32_t phase_count);
  void start_load(const LoadPlan& plan);
  Task<> stop_load();

  void copy_phase_statistics(uint32_t phase_index, std::span<RequestStatistics> statistics) const;
  void move_interval_statistics(RequestStatistics& sum);
  const LatencyHistogram& get_schedule_lag(uint32_t phase_index) const { return schedule_lags_.at(phase_index); }
  const LoadTotals& get_totals() const { return totals_; }
  std::optional<TimePoint> get_first_write_time_after_reconnect() const { return first_write_time_after_reconnect_; }

 private:
  struct Request;
  struct Stream;
  struct VolumeState;

  struct ScheduledRequest {
    LoadRequest request;
    TimePoint time;
    uint32_t phase_index = 0;
    Stream* stream = nullptr;  // Null during a sweep.
  };

  VolumeState* find_volume(size_t volume_index) const;
  Task<Result<std::unique_ptr<NbdClient>>> connect_volume(std::string name);
  Task<> reconnect_volume(VolumeState* volume);
  Task<> wait_until_idle();

  void process_arrivals(Stream& stream);
  ScheduledRequest schedule_request(Stream& stream, const VolumeState& volume, TimePoint time);
  void send_queued_requests(VolumeState& volume);
  ByteRange take_sweep_range(VolumeState& volume) const;
  void send_sweep_requests();
  uint64_t get_export_offset(const VolumeState& volume, uint64_t offset) const;
  Request& add_free_request(size_t size_class);
  void send_request(VolumeState& volume, const ScheduledRequest& scheduled);
  void submit_request(Request& request);
  void handle_reply(Request& request, const Status& status);
  void finish_request(Request& request, const Status& status);
  void record_result(const Request& request, const Status& status, TimePoint now);
  void record_problem(std::string problem);

  const LoadOptions& options_;
  const std::vector<HostPort> addresses_;
  size_t address_index_ = 0;  // Of the last successful connection.
  const uint32_t thread_index_;
  const LoadControls& controls_;
  std::vector<std::unique_ptr<VolumeState>> volumes_;
  TaskGroup reconnect_tasks_;

  bool is_running_ = false;
  TimePoint start_time_;
  std::vector<std::unique_ptr<Stream>> streams_;
  Sweep sweep_;
  std::deque<VolumeState*> sweep_volumes_;  // They alternate, which spreads the requests over the server's threads.
  uint64_t sweep_outstanding_bytes_ = 0;
  size_t queued_count_ = 0;
  size_t outstanding_count_ = 0;
  Notifier became_idle_;
  std::vector<std::unique_ptr<Request>> requests_;
  std::array<std::vector<Request*>, 32> free_requests_;  // By the base 2 logarithm of the buffer size.

  RequestStatistics interval_statistics_;
  std::vector<LatencyHistogram> schedule_lags_;  // By phase.
  LoadTotals totals_;
  std::optional<TimePoint> first_write_time_after_reconnect_;
};

}  // namespace ecvol
