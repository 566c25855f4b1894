#include "tools/workload/load_worker.h"

#include <algorithm>
#include <bit>

namespace ecvol {
namespace {

// Open-loop requests beyond these limits of a volume wait in its queue, and the wait counts as latency.
constexpr size_t kMaxOutstandingCount = 1024;
constexpr uint64_t kMaxOutstandingBytes = 16 * kMiB;
constexpr size_t kMaxQueuedCountPerThread = 1 << 20;
// A thread that is behind its schedule polls for replies after this many arrivals of its own.
constexpr int kMaxArrivalsPerIteration = 64;
// Arrivals are drawn at most this far ahead, so that they follow the focus.
constexpr Duration kMaxLookahead = 200us;

constexpr uint32_t kSweepRequestSize = kMiB;
constexpr uint64_t kSweepBytesPerThread = 6 * kMiB;
constexpr uint64_t kMaxSweepDepth = 256;
constexpr Duration kReconnectInterval = 25ms;
constexpr Duration kHandshakeTimeout = 10s;
constexpr uint64_t kMaxDescribedFailureCount = 1;

size_t get_size_class(uint32_t length) {
  return std::bit_width(std::max<uint32_t>(length, kBlockSize) - 1);
}

// A volume's clock advances once per request. Unix time in units of 250 ns outruns it, so a later generator's versions
// are higher.
uint64_t choose_first_version() {
  return std::chrono::system_clock::now().time_since_epoch() / 250ns;
}

}  // namespace

struct LoadWorker::VolumeState {
  size_t index = 0;
  uint64_t size = 0;
  ExpectedContent model;
  std::unique_ptr<NbdClient> client;
  bool is_reconnecting = false;
  bool has_reconnected = false;
  std::vector<Request*> unsent_requests;  // Waiting for the reconnect.
  std::deque<ScheduledRequest> queue;
  size_t outstanding_count = 0;
  uint64_t outstanding_bytes = 0;
  uint64_t sweep_offset = 0;
  std::vector<RequestStatistics> phase_statistics;
};

struct LoadWorker::Request final : NbdRequest {
  void complete(Status status) override { worker->handle_reply(*this, status); }
  MutableBytes get_data() const { return buffer.get_bytes().first(length); }

  LoadWorker* worker = nullptr;
  VolumeState* volume = nullptr;
  ScheduledRequest scheduled;
  AlignedBuffer buffer;
  iovec data_vector{};
  uint64_t version = 0;
  ExpectedContent::PendingRead read;
};

struct LoadWorker::Stream {
  bool is_open_loop() const { return source.get_workload().requests_per_second > 0; }

  RequestSource source;
  RequestSource::Arrival next_arrival;
  TimerId timer;
};

LoadWorker::LoadWorker(const LoadOptions& options, std::vector<HostPort> addresses, uint32_t thread_index,
                       const LoadControls& controls)
    : options_(options), addresses_(std::move(addresses)), thread_index_(thread_index), controls_(controls) {}

LoadWorker::~LoadWorker() = default;

Task<Status> LoadWorker::connect_volumes(std::span<uint64_t> volume_sizes) {
  for (size_t index = thread_index_; index < options_.volume_names.size(); index += options_.thread_count) {
    const std::string& name = options_.volume_names[index];
    Result<std::unique_ptr<NbdClient>> client = co_await connect_volume(name);
    if (!client.ok()) {
      co_return make_error(client.status().code(), "cannot open volume={} at address={}: {}", name, options_.address,
                           get_message(client.status()));
    }
    const uint64_t size = volume_sizes[index] =
        (*client)->get_size() / options_.block_stride.value_or(1) / kBlockSize * kBlockSize;
    const ContentFormat format =
        options_.block_stride ? ContentFormat::kPeriodicBlocks : ContentFormat::kLabelledSectors;
    volumes_.push_back(std::make_unique<VolumeState>(
        VolumeState{.index = index,
                    .size = size,
                    .model = ExpectedContent(name, size, options_.initial_content, choose_first_version(), format),
                    .client = *std::move(client)}));
  }
  co_return Status();
}

Task<> LoadWorker::disconnect_volumes() {
  co_await stop_load();
  co_await reconnect_tasks_.join();
  volumes_.clear();
}

Task<> LoadWorker::sweep_volumes(Sweep sweep) {
  sweep_ = sweep;
  for (const auto& volume : volumes_) {
    if (sweep.mode != SweepMode::kReadBack) volume->model.use_dense_versions();
    volume->sweep_offset = 0;
    sweep_volumes_.push_back(volume.get());
  }
  send_sweep_requests();
  co_await wait_until_idle();
}

void LoadWorker::prepare_load(std::span<const Workload> workloads, uint32_t phase_count) {
  for (const auto& volume : volumes_) {
    volume->phase_statistics.assign(phase_count, {});
    volume->has_reconnected = false;
  }
  schedule_lags_.assign(phase_count, {});
  first_write_time_after_reconnect_.reset();
  // Faulting in the buffers of a deep closed loop takes long, and would count as the latency of other requests.
  for (const Workload& workload : workloads) {
    const size_t volume_count = std::ranges::count_if(volumes_, [&](const auto& volume) {
      return volume->index >= workload.first_volume_index &&
             (workload.volume_count == 0 || volume->index < workload.first_volume_index + workload.volume_count);
    });
    double total_weight = 0;
    for (const RequestSize& size : workload.sizes) total_weight += size.weight;
    for (const RequestSize& size : workload.sizes) {
      const double request_count =
          static_cast<double>(volume_count * workload.queue_depth) * size.weight / total_weight;
      for (auto count = static_cast<size_t>(request_count); count > 0; --count)
        std::ranges::fill(add_free_request(get_size_class(size.byte_count)).buffer.get_bytes(), 0);
    }
  }
}

LoadWorker::Request& LoadWorker::add_free_request(size_t size_class) {
  Request& request = *requests_.emplace_back(std::make_unique<Request>());
  request.buffer = AlignedBuffer(size_t{1} << size_class);
  free_requests_[size_class].push_back(&request);
  return request;
}

void LoadWorker::start_load(const LoadPlan& plan) {
  is_running_ = true;
  start_time_ = plan.start_time;
  for (const Workload& workload : plan.workloads) {
    Stream& stream = *streams_.emplace_back(std::make_unique<Stream>(
        Stream{.source = RequestSource(workload, plan.volume_sizes, plan.seed + streams_.size(), thread_index_)}));
    if (stream.is_open_loop()) {
      stream.next_arrival = stream.source.draw_arrival(controls_.focus.load());
      process_arrivals(stream);
      continue;
    }
    for (const auto& volume : volumes_) {
      if (!stream.source.has_volume(volume->index)) continue;
      for (uint32_t count = 0; count < workload.queue_depth; ++count) {
        send_request(*volume, schedule_request(stream, *volume, get_time()));
      }
    }
  }
}

Task<> LoadWorker::stop_load() {
  is_running_ = false;
  for (const auto& stream : streams_) Executor::get_current().cancel_timer(stream->timer);
  for (const auto& volume : volumes_) volume->queue.clear();
  totals_.dropped_request_count += std::exchange(queued_count_, 0);
  co_await wait_until_idle();
  streams_.clear();
}

void LoadWorker::copy_phase_statistics(uint32_t phase_index, std::span<RequestStatistics> statistics) const {
  for (const auto& volume : volumes_) statistics[volume->index] = volume->phase_statistics.at(phase_index);
}

void LoadWorker::move_interval_statistics(RequestStatistics& sum) {
  sum += std::exchange(interval_statistics_, {});
}

LoadWorker::VolumeState* LoadWorker::find_volume(size_t volume_index) const {
  if (volume_index % options_.thread_count != thread_index_) return nullptr;
  return volumes_[volume_index / options_.thread_count].get();
}

Task<Result<std::unique_ptr<NbdClient>>> LoadWorker::connect_volume(std::string name) {
  const NbdClientOptions client_options{.export_name = std::move(name), .timeout = kHandshakeTimeout};
  Status first_error;
  for (size_t count = 0, index = address_index_; count < addresses_.size(); ++count, ++index) {
    auto client = co_await NbdClient::connect(addresses_[index % addresses_.size()], client_options);
    if (client.ok()) {
      address_index_ = index % addresses_.size();
      co_return client;
    }
    first_error.Update(client.status());
  }
  co_return first_error;
}

Task<> LoadWorker::reconnect_volume(VolumeState* volume) {
  const TimePoint deadline = get_time() + options_.reconnect_timeout;
  Result<std::unique_ptr<NbdClient>> client;
  while (!client.ok() && get_time() < deadline) {
    co_await sleep_for(kReconnectInterval);
    client = co_await connect_volume(options_.volume_names[volume->index]);
  }
  const std::vector<Request*> requests = std::exchange(volume->unsent_requests, {});
  volume->is_reconnecting = false;
  if (!client.ok()) {
    const Status error = make_error(ErrorCode::kUnavailable, "no connection within reconnect_timeout={}s: {}",
                                    to_seconds(options_.reconnect_timeout), get_message(client.status()));
    // A sweep would otherwise wait for the timeout once per remaining request.
    totals_.failed_request_count += std::exchange(sweep_volumes_, {}).size();
    for (Request* request : requests) finish_request(*request, error);
    co_return;
  }
  volume->client = *std::move(client);
  volume->has_reconnected = true;
  ++totals_.reconnect_count;
  for (Request* request : requests) submit_request(*request);
}

Task<> LoadWorker::wait_until_idle() {
  co_await became_idle_.wait_until([this] { return outstanding_count_ == 0; });
  free_requests_ = {};
  requests_.clear();
}

void LoadWorker::process_arrivals(Stream& stream) {
  const Duration elapsed = get_time() - start_time_;
  const uint64_t focus = controls_.focus.load(std::memory_order_relaxed);
  RequestSource::Arrival& arrival = stream.next_arrival;
  for (int count = 0; count < kMaxArrivalsPerIteration; arrival = stream.source.draw_arrival(focus)) {
    VolumeState* const volume = find_volume(arrival.volume_index);
    if (arrival.time > elapsed + (volume == nullptr ? kMaxLookahead : 0s)) break;
    if (volume == nullptr) continue;
    ++count;
    schedule_lags_[controls_.phase_index.load(std::memory_order_relaxed)].record_latency(elapsed - arrival.time);
    for (uint32_t index = 0; index < stream.source.get_workload().batch_size; ++index) {
      if (queued_count_ == kMaxQueuedCountPerThread) {
        ++totals_.dropped_request_count;
        continue;
      }
      volume->queue.push_back(schedule_request(stream, *volume, start_time_ + arrival.time));
      ++queued_count_;
    }
    send_queued_requests(*volume);
  }
  // An expired deadline would fire again before the loop polls.
  const TimePoint deadline = std::max(start_time_ + arrival.time, get_time() + 1ns);
  stream.timer = Executor::get_current().start_timer(deadline, [this, &stream] { process_arrivals(stream); });
}

LoadWorker::ScheduledRequest LoadWorker::schedule_request(Stream& stream, const VolumeState& volume, TimePoint time) {
  return {stream.source.draw_request(volume.index, time - start_time_), time,
          controls_.phase_index.load(std::memory_order_relaxed), &stream};
}

void LoadWorker::send_queued_requests(VolumeState& volume) {
  while (!volume.queue.empty() && volume.outstanding_count < kMaxOutstandingCount &&
         volume.outstanding_bytes < kMaxOutstandingBytes) {
    send_request(volume, volume.queue.front());
    volume.queue.pop_front();
    --queued_count_;
  }
}

// Empty at the volume's end.
ByteRange LoadWorker::take_sweep_range(VolumeState& volume) const {
  if (volume.sweep_offset >= volume.size) return {};
  if (sweep_.mode == SweepMode::kAllocate)
    return {std::exchange(volume.sweep_offset, volume.sweep_offset + sweep_.write_distance), kBlockSize};
  const auto max_length = static_cast<uint32_t>(
      std::min(options_.block_stride ? kBlockSize : kSweepRequestSize, volume.size - volume.sweep_offset));
  const ByteRange range = sweep_.mode == SweepMode::kPrefill
                              ? ByteRange{volume.sweep_offset, max_length}
                              : volume.model.find_written_range(volume.sweep_offset, max_length);
  volume.sweep_offset = range.offset + range.length;
  return range;
}

void LoadWorker::send_sweep_requests() {
  if (!options_.check_cancellation().ok()) sweep_volumes_.clear();
  while (!sweep_volumes_.empty() && outstanding_count_ < kMaxSweepDepth &&
         sweep_outstanding_bytes_ < kSweepBytesPerThread) {
    VolumeState& volume = *sweep_volumes_.front();
    sweep_volumes_.pop_front();
    const ByteRange range = take_sweep_range(volume);
    if (range.length == 0) continue;
    sweep_volumes_.push_back(&volume);
    sweep_outstanding_bytes_ += range.length;
    send_request(volume, {.request = {range, sweep_.mode != SweepMode::kReadBack}, .time = get_time()});
  }
}

uint64_t LoadWorker::get_export_offset(const VolumeState& volume, uint64_t offset) const {
  if (!options_.block_stride) return offset;
  const uint64_t block_stride = *options_.block_stride;
  return offset * block_stride + mix_bits(mix_bits(volume.index) + offset) % block_stride * kBlockSize;
}

void LoadWorker::send_request(VolumeState& volume, const ScheduledRequest& scheduled) {
  const ByteRange range = scheduled.request.range;
  const size_t size_class = get_size_class(range.length);
  std::vector<Request*>& free_list = free_requests_[size_class];
  if (free_list.empty()) add_free_request(size_class);
  Request& request = *free_list.back();
  free_list.pop_back();
  request.worker = this;
  request.volume = &volume;
  request.scheduled = scheduled;
  request.offset = get_export_offset(volume, range.offset);
  request.length = range.length;
  request.data_vector = {request.buffer.data(), range.length};
  request.buffers = {&request.data_vector, 1};
  if (scheduled.request.is_write) {
    request.command = NbdCommand::kWrite;
    request.version = volume.model.begin_write(range, request.get_data());
  } else {
    request.command = NbdCommand::kRead;
    request.read = volume.model.begin_read(range);
  }
  ++outstanding_count_;
  ++volume.outstanding_count;
  volume.outstanding_bytes += range.length;
  submit_request(request);
}

void LoadWorker::submit_request(Request& request) {
  VolumeState& volume = *request.volume;
  if (!volume.is_reconnecting && volume.client->is_connected()) {
    volume.client->submit(request);
    return;
  }
  volume.unsent_requests.push_back(&request);
  if (!std::exchange(volume.is_reconnecting, true)) reconnect_tasks_.spawn(reconnect_volume(&volume));
}

void LoadWorker::handle_reply(Request& request, const Status& status) {
  if (status.code() == ErrorCode::kUnavailable) {
    submit_request(request);
  } else {
    finish_request(request, status);
  }
}

void LoadWorker::finish_request(Request& request, const Status& status) {
  const TimePoint now = get_time();
  VolumeState& volume = *request.volume;
  Stream* const stream = request.scheduled.stream;
  record_result(request, status, now);
  --outstanding_count_;
  --volume.outstanding_count;
  volume.outstanding_bytes -= request.length;
  free_requests_[get_size_class(request.length)].push_back(&request);

  if (stream == nullptr) {
    sweep_outstanding_bytes_ -= request.length;
    send_sweep_requests();
  } else if (is_running_ && !stream->is_open_loop()) {
    send_request(volume, schedule_request(*stream, volume, get_time()));
  }
  send_queued_requests(volume);
  if (!is_running_ && outstanding_count_ == 0) became_idle_.notify_all();
}

void LoadWorker::record_result(const Request& request, const Status& status, TimePoint now) {
  VolumeState& volume = *request.volume;
  const auto& [range, is_write] = request.scheduled.request;
  if (is_write) volume.model.end_write(range, request.version, status.ok());
  if (!status.ok()) {
    // Failures come in bursts, and must not displace the description of a wrong block.
    if (++totals_.failed_request_count > kMaxDescribedFailureCount) return;
    record_problem(fmt::format("volume={} offset={} length={}: {} failed: {}", options_.volume_names[volume.index],
                               request.offset, range.length, is_write ? "write" : "read", get_message(status)));
    return;
  }
  if (!is_write) {
    ExpectedContent::ReadVerdict verdict = volume.model.end_read(request.read, request.get_data());
    totals_.checked_block_count += verdict.checked_block_count;
    totals_.wrong_block_count += verdict.wrong_block_count;
    if (verdict.wrong_block_count > 0) record_problem(std::move(verdict.first_problem));
  } else if (volume.has_reconnected && !first_write_time_after_reconnect_) {
    first_write_time_after_reconnect_ = now;
  }
  const auto operation = is_write ? &RequestStatistics::writes : &RequestStatistics::reads;
  const Duration latency = now - request.scheduled.time;
  (interval_statistics_.*operation).record_request(latency, range.length);
  if (request.scheduled.stream == nullptr) return;
  (volume.phase_statistics[request.scheduled.phase_index].*operation).record_request(latency, range.length);
}

void LoadWorker::record_problem(std::string problem) {
  if (totals_.first_problems.size() < kMaxProblemCount) totals_.first_problems.push_back(std::move(problem));
}

}  // namespace ecvol
