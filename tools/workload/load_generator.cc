#include "tools/workload/load_generator.h"

#include <absl/container/flat_hash_set.h>

#include <algorithm>

#include "io/event_loop.h"
#include "tools/workload/load_worker.h"

namespace ecvol {
namespace {

constexpr Duration kPollDuration = 20ms;
// Lets every thread receive the plan before the first arrival is due.
constexpr Duration kStartDelay = 10ms;

Status validate_options(const LoadOptions& options) {
  if (options.volume_names.empty() || options.thread_count == 0) {
    return make_error(ErrorCode::kInvalidArgument, "volume_count={} and thread_count={} must be positive",
                      options.volume_names.size(), options.thread_count);
  }
  absl::flat_hash_set<std::string_view> names;
  for (const std::string& name : options.volume_names) {
    if (!names.insert(name).second) return make_error(ErrorCode::kInvalidArgument, "volume={} is listed twice", name);
  }
  return {};
}

bool has_only_single_blocks(const Workload& workload) {
  return workload.alignment % kBlockSize == 0 &&
         std::ranges::all_of(workload.sizes, [](const RequestSize& size) { return size.byte_count == kBlockSize; });
}

}  // namespace

LoadTotals& LoadTotals::operator+=(const LoadTotals& other) {
  checked_block_count += other.checked_block_count;
  wrong_block_count += other.wrong_block_count;
  failed_request_count += other.failed_request_count;
  dropped_request_count += other.dropped_request_count;
  reconnect_count += other.reconnect_count;
  for (const std::string& problem : other.first_problems) {
    if (first_problems.size() < LoadWorker::kMaxProblemCount) first_problems.push_back(problem);
  }
  return *this;
}

class LoadGenerator::Implementation {
 public:
  explicit Implementation(LoadOptions load_options)
      : options(std::move(load_options)), volume_sizes(options.volume_names.size()) {}

  ~Implementation() {
    run_on_workers([](LoadWorker& worker) { return worker.disconnect_volumes(); });
    threads_.clear();
  }

  Status start_workers() {
    std::vector<HostPort> addresses;
    for (const std::string& text : {options.address, options.standby_address}) {
      if (text.empty() && !addresses.empty()) continue;
      const Result<HostPort> address = parse_endpoint(text);
      if (!address.ok()) return address.status();
      addresses.push_back(*address);
    }
    for (uint32_t index = 0; index < options.thread_count; ++index) {
      EventLoopThreadOptions thread_options{.name = fmt::format("load-{}", index)};
      if (!options.cpus.empty()) thread_options.cpus = {options.cpus[index % options.cpus.size()]};
      if (options.is_polling) thread_options.loop.max_poll_duration = kPollDuration;
      Result<std::unique_ptr<EventLoopThread>> thread = EventLoopThread::start(thread_options);
      if (!thread.ok()) return thread.status();
      threads_.push_back(*std::move(thread));
      workers_.push_back(std::make_unique<LoadWorker>(options, addresses, index, controls));
    }
    Status status;
    for (auto& future : start_on_workers([this](LoadWorker& worker) { return worker.connect_volumes(volume_sizes); })) {
      status.Update(future.get());
    }
    return status;
  }

  // Runs the tasks that `make_task` returns concurrently.
  template <typename TaskFactory>
  void run_on_workers(TaskFactory make_task) {
    for (auto& future : start_on_workers(make_task)) future.get();
  }

  // Calls `function` on one worker's thread at a time.
  template <typename Function>
  void visit_workers(Function function) {
    for (size_t index = 0; index < workers_.size(); ++index) {
      std::packaged_task<void()> call([&] { function(*workers_[index]); });
      std::future<void> future = call.get_future();
      threads_[index]->get_loop().post(std::move(call));
      future.get();
    }
  }

  LoadTotals get_totals() {
    LoadTotals sum;
    visit_workers([&](const LoadWorker& worker) { sum += worker.get_totals(); });
    return sum;
  }

  Status sweep_volumes(Sweep sweep) {
    ECVOL_CHECK(!is_running);
    const LoadTotals before = get_totals();
    run_on_workers([sweep](LoadWorker& worker) { return worker.sweep_volumes(sweep); });
    ECVOL_RETURN_IF_ERROR(options.check_cancellation());
    const LoadTotals after = get_totals();
    const uint64_t wrong_block_count = after.wrong_block_count - before.wrong_block_count;
    const uint64_t failed_request_count = after.failed_request_count - before.failed_request_count;
    if (wrong_block_count == 0 && failed_request_count == 0) return {};
    return make_error(ErrorCode::kDataLoss, "{}: wrong_block_count={} failed_request_count={}; first problem: {}",
                      sweep.mode == SweepMode::kReadBack ? "read-back" : "prefill", wrong_block_count,
                      failed_request_count, after.first_problems.front());
  }

  const LoadOptions options;
  std::vector<uint64_t> volume_sizes;
  LoadControls controls;
  bool is_running = false;
  uint32_t phase_count = 0;
  Random seed_source{options.seed};

 private:
  template <typename TaskFactory>
  auto start_on_workers(TaskFactory make_task)
      -> std::vector<std::future<decltype(make_task(std::declval<LoadWorker&>()).await_resume())>> {
    decltype(start_on_workers(make_task)) futures;
    futures.reserve(workers_.size());
    for (size_t index = 0; index < workers_.size(); ++index) {
      futures.push_back(start_with_future(threads_[index]->get_loop(), make_task(*workers_[index])));
    }
    return futures;
  }

  std::vector<std::unique_ptr<EventLoopThread>> threads_;
  std::vector<std::unique_ptr<LoadWorker>> workers_;
};

LoadGenerator::LoadGenerator(std::unique_ptr<Implementation> implementation)
    : implementation_(std::move(implementation)) {}

LoadGenerator::~LoadGenerator() = default;

Result<std::unique_ptr<LoadGenerator>> LoadGenerator::connect(LoadOptions options) {
  ECVOL_RETURN_IF_ERROR(validate_options(options));
  raise_descriptor_limit();
  options.thread_count = std::min<size_t>(options.thread_count, options.volume_names.size());
  auto implementation = std::make_unique<Implementation>(std::move(options));
  ECVOL_RETURN_IF_ERROR(implementation->start_workers());
  return std::unique_ptr<LoadGenerator>(new LoadGenerator(std::move(implementation)));
}

Status LoadGenerator::prefill_volumes() {
  return implementation_->sweep_volumes({SweepMode::kPrefill});
}

Status LoadGenerator::allocate_extents(uint64_t extent_size) {
  const uint32_t block_stride = implementation_->options.block_stride.value_or(1);
  ECVOL_CHECK(extent_size % (block_stride * kBlockSize) == 0, extent_size, block_stride);
  return implementation_->sweep_volumes({SweepMode::kAllocate, extent_size / block_stride});
}

Status LoadGenerator::read_back_volumes() {
  return implementation_->sweep_volumes({SweepMode::kReadBack});
}

void LoadGenerator::set_seed(uint64_t seed) {
  implementation_->seed_source = Random(seed);
}

Status LoadGenerator::start_load(std::vector<Workload> workloads, uint32_t phase_count) {
  Implementation& state = *implementation_;
  ECVOL_CHECK(!state.is_running && phase_count > 0);
  for (const Workload& workload : workloads) ECVOL_RETURN_IF_ERROR(validate_workload(workload, state.volume_sizes));
  if (state.options.block_stride && !std::ranges::all_of(workloads, has_only_single_blocks))
    return make_error(ErrorCode::kInvalidArgument, "block_stride needs aligned requests of {} bytes", kBlockSize);
  state.is_running = true;
  state.phase_count = phase_count;
  set_phase(0);
  state.visit_workers([&](LoadWorker& worker) { worker.prepare_load(workloads, phase_count); });
  const LoadPlan plan{std::move(workloads), state.volume_sizes, state.seed_source.draw_bits(),
                      std::chrono::steady_clock::now() + kStartDelay};
  state.visit_workers([&](LoadWorker& worker) { worker.start_load(plan); });
  return {};
}

void LoadGenerator::stop_load() {
  implementation_->run_on_workers([](LoadWorker& worker) { return worker.stop_load(); });
  implementation_->is_running = false;
}

void LoadGenerator::set_phase(uint32_t phase_index) {
  ECVOL_CHECK(phase_index < implementation_->phase_count);
  implementation_->controls.phase_index = phase_index;
}

void LoadGenerator::set_focus(uint64_t offset) {
  implementation_->controls.focus = offset;
}

std::vector<RequestStatistics> LoadGenerator::get_phase_statistics(uint32_t phase_index) {
  ECVOL_CHECK(phase_index < implementation_->phase_count);
  std::vector<RequestStatistics> statistics(implementation_->volume_sizes.size());
  implementation_->visit_workers([&](LoadWorker& worker) { worker.copy_phase_statistics(phase_index, statistics); });
  return statistics;
}

LatencyHistogram LoadGenerator::get_schedule_lag(uint32_t phase_index) {
  LatencyHistogram sum;
  implementation_->visit_workers([&](const LoadWorker& worker) { sum += worker.get_schedule_lag(phase_index); });
  return sum;
}

RequestStatistics LoadGenerator::take_interval_statistics() {
  RequestStatistics sum;
  implementation_->visit_workers([&](LoadWorker& worker) { worker.move_interval_statistics(sum); });
  return sum;
}

LoadTotals LoadGenerator::get_totals() {
  return implementation_->get_totals();
}

std::optional<TimePoint> LoadGenerator::get_first_write_time_after_reconnect() {
  std::optional<TimePoint> first_time;
  implementation_->visit_workers([&](const LoadWorker& worker) {
    const std::optional<TimePoint> time = worker.get_first_write_time_after_reconnect();
    if (time && (!first_time || *time < *first_time)) first_time = time;
  });
  return first_time;
}

}  // namespace ecvol
