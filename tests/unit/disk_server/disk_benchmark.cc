// Measures the latency, throughput and CPU cost of the transport against a running ecvol-disk. It overwrites the disk.
#include <CLI/CLI.hpp>
#include <ctime>
#include <list>

#include "base/latency_histogram.h"
#include "base/task_group.h"
#include "drivers/system/system_connector.h"
#include "io/event_loop.h"

namespace ecvol {
namespace {

struct BenchmarkOptions {
  std::string address;
  std::string psk_file;
  pid_t disk_process_id = 0;
  bool is_write = false;
  uint64_t request_size = kBlockSize;
  size_t batch_size = 1;
  size_t batch_count = 1;
  size_t thread_count = 1;
  TrafficClass traffic_class = TrafficClass::kForeground;
  int poll_microseconds = 50;
  double seconds = 2;
};

constexpr uint64_t kReservationKey = 1;

// Requests that are submitted together and awaited together.
class Batch {
 public:
  explicit Batch(const BenchmarkOptions& options)
      : memory_(options.request_size * options.batch_size), requests_(options.batch_size) {
    std::ranges::fill(memory_.get_bytes(), 0x5a);
    for (size_t index = 0; index < requests_.size(); ++index) {
      Request& request = requests_[index];
      request.batch = this;
      request.buffer = {memory_.data() + index * options.request_size, options.request_size};
      request.operation = options.is_write ? DiskOperation::kWrite : DiskOperation::kRead;
      request.force_unit_access = options.is_write;
      request.length = options.request_size;
      request.buffers = {&request.buffer, 1};
    }
  }

  Task<> run_until(DiskConnection& connection, TimePoint deadline, LatencyHistogram& latencies) {
    for (TimePoint start = get_time(); start < deadline; start = get_time()) {
      for (Request& request : requests_) {
        request.offset =
            Executor::get_current().get_random() % (connection.get_size() / request.length) * request.length;
        connection.submit(request);
      }
      co_await Completion{{}, this};
      latencies.record_latency(get_time() - start);
    }
  }

 private:
  struct Request final : DiskRequest {
    void complete(Status status) override {
      ECVOL_CHECK(status.ok());
      if (++batch->completed_count_ % batch->requests_.size() == 0) batch->continuation_.resume();
    }
    Batch* batch = nullptr;
    iovec buffer{};
  };
  struct Completion : std::suspend_always {
    void await_suspend(std::coroutine_handle<> handle) const { batch->continuation_ = handle; }
    Batch* batch;
  };

  AlignedBuffer memory_;
  std::vector<Request> requests_;
  size_t completed_count_ = 0;
  std::coroutine_handle<> continuation_;
};

Task<LatencyHistogram> run_connection(BenchmarkOptions options) {
  SystemDiskConnector connector;
  ECVOL_CHECK(connector.load_key(options.psk_file).ok(), options.psk_file);
  DiskConnectOptions connect_options{DiskAccess::kJoin, kReservationKey, options.traffic_class};
  Result<std::unique_ptr<DiskConnection>> connection;
  while (!(connection = co_await connector.connect_disk(options.address, connect_options)).ok()) {
    ECVOL_CHECK(connect_options.access == DiskAccess::kJoin);
    connect_options.access = DiskAccess::kReserve;
  }
  const TimePoint deadline = get_time() + Duration(static_cast<int64_t>(options.seconds * 1e9));
  LatencyHistogram latencies;
  std::list<Batch> batches;
  TaskGroup group;
  for (size_t index = 0; index < options.batch_count; ++index) {
    group.spawn(batches.emplace_back(options).run_until(**connection, deadline, latencies));
  }
  co_await group.join();
  co_return latencies;
}

double get_cpu_seconds(pid_t process_id) {
  clockid_t clock = 0;
  timespec time{};
  ECVOL_CHECK(clock_getcpuclockid(process_id, &clock) == 0 && clock_gettime(clock, &time) == 0);
  return time.tv_sec + time.tv_nsec / 1e9;
}

void run_benchmark(const BenchmarkOptions& options) {
  std::vector<std::unique_ptr<EventLoopThread>> threads;
  threads.reserve(options.thread_count);
  for (size_t index = 0; index < options.thread_count; ++index) {
    threads.push_back(EventLoopThread::start({.loop = {options.poll_microseconds * 1us}}).value());
  }
  BenchmarkOptions reservation_only = options;
  reservation_only.batch_count = 0;
  start_with_future(threads[0]->get_loop(), run_connection(reservation_only)).get();

  const double client_start = get_cpu_seconds(0);
  const double disk_start = get_cpu_seconds(options.disk_process_id);
  std::vector<std::future<LatencyHistogram>> results;
  results.reserve(threads.size());
  for (const auto& thread : threads) results.push_back(start_with_future(thread->get_loop(), run_connection(options)));
  LatencyHistogram latencies;
  for (std::future<LatencyHistogram>& result : results) latencies += result.get();
  const double client_seconds = get_cpu_seconds(0) - client_start;
  const double disk_seconds = get_cpu_seconds(options.disk_process_id) - disk_start;

  const double request_count = latencies.get_count() * options.batch_size;
  const double gigabytes = request_count * options.request_size / 1e9;
  fmt::print(
      "{:.0f} requests/s, {:.2f} GB/s; batch p50/p99 {}/{} us; CPU of client + disk: {:.1f} + {:.1f} us/request, "
      "{:.2f} + {:.2f} s/GB\n",
      request_count / options.seconds, gigabytes / options.seconds, latencies.get_quantile(0.5) / 1us,
      latencies.get_quantile(0.99) / 1us, client_seconds * 1e6 / request_count, disk_seconds * 1e6 / request_count,
      client_seconds / gigabytes, disk_seconds / gigabytes);
}

}  // namespace
}  // namespace ecvol

int main(int argument_count, char** arguments) {
  using namespace ecvol;
  BenchmarkOptions options;
  CLI::App app("Measures the transport against a running ecvol-disk, whose content it overwrites.");
  app.add_option("address", options.address, "nbd://HOST:PORT")->required();
  app.add_option("pid", options.disk_process_id, "The disk's process, for its CPU time")->required();
  app.add_option("--psk-file", options.psk_file, "The key of the disk");
  app.add_flag("--write", options.is_write, "Write with FUA instead of reading");
  app.add_option("--size", options.request_size, "Bytes per request")->transform(CLI::AsSizeValue(false));
  app.add_option("--batch", options.batch_size, "Requests per batch");
  app.add_option("--depth", options.batch_count, "Batches in flight per connection");
  app.add_option("--threads", options.thread_count, "Threads, each with one connection");
  const std::map<std::string, TrafficClass> classes = {
      {"foreground", TrafficClass::kForeground}, {"destage", TrafficClass::kDestage}, {"bulk", TrafficClass::kBulk}};
  app.add_option("--class", options.traffic_class, "Traffic class")->transform(CLI::CheckedTransformer(classes));
  app.add_option("--poll", options.poll_microseconds, "The client's longest busy wait in microseconds");
  app.add_option("--seconds", options.seconds, "Duration");
  CLI11_PARSE(app, argument_count, arguments);
  run_benchmark(options);
}
