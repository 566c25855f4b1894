#include "tools/bench/interval_recorder.h"

#include <algorithm>

#include "tools/bench/interruption.h"
#include "tools/cluster/memory_usage.h"

namespace ecvol {
namespace {

constexpr Duration kSampleInterval = 1s;
constexpr Duration kPollInterval = 10ms;

uint64_t get_counter(const std::map<std::string, uint64_t>& counters, const std::string& name) {
  const auto entry = counters.find(name);
  return entry == counters.end() ? 0 : entry->second;
}

uint64_t count_repaired_bytes(const IntervalTotals& totals) {
  return (get_counter(totals.counters, "rebuilt_rows") + get_counter(totals.counters, "caught_up_rows")) * kBlockSize;
}

IntervalTotals subtract_statuses(const SetStatus& current, const SetStatus& previous) {
  // A new controller, or a member's new disk, counts from zero.
  const auto get_increase = [&](uint64_t value, uint64_t previous_value) {
    return current.term == previous.term && value >= previous_value ? value - previous_value : value;
  };
  IntervalTotals totals{.log_bytes = current.checksums.log_bytes,
                        .backlog_bytes = current.destage_backlog_bytes,
                        .cached_bytes = current.checksums.cached_bytes};
  for (const auto& [name, value] : current.counters)
    totals.counters[name] = get_increase(value, get_counter(previous.counters, name));
  for (const MemberStatus& member : previous.members)
    totals.disk_written_bytes += get_increase(current.members.at(member.index).written_bytes, member.written_bytes);
  return totals;
}

}  // namespace

IntervalTotals& IntervalTotals::operator+=(const IntervalTotals& other) {
  duration += other.duration;
  requests += other.requests;
  disk_written_bytes += other.disk_written_bytes;
  for (const auto& [name, value] : other.counters) counters[name] += value;
  for (const auto& [name, value] : other.cpu_seconds) cpu_seconds[name] += value;
  steal_seconds += other.steal_seconds;
  for (const auto level : {&IntervalTotals::log_bytes, &IntervalTotals::backlog_bytes, &IntervalTotals::cached_bytes,
                           &IntervalTotals::memory_bytes}) {
    this->*level = std::max(this->*level, other.*level);
  }
  return *this;
}

double IntervalTotals::get_gb_per_second() const {
  return (count_repaired_bytes(*this) + get_counter(counters, "scrubbed_rows") * kBlockSize) / to_seconds(duration) /
         1e9;
}

double IntervalTotals::get_write_amplification() const {
  if (requests.writes.byte_count == 0) return 0;
  return static_cast<double>(disk_written_bytes - std::min(disk_written_bytes, count_repaired_bytes(*this))) /
         requests.writes.byte_count;
}

void WorstMinute::add_sample(Duration duration, const OperationStatistics& writes) {
  window_.emplace_back(duration, writes);
  window_duration_ += duration;
  for (; window_duration_ - window_.front().first >= 1min; window_.pop_front())
    window_duration_ -= window_.front().first;
  if (window_duration_ < 1min) return;
  const Figures current = summarize_window();
  const Figures worst = worst_.value_or(current);
  worst_ = {std::min(worst.writes_per_second, current.writes_per_second),
            std::max(worst.write_p99_ms, current.write_p99_ms)};
}

WorstMinute::Figures WorstMinute::summarize_window() const {
  OperationStatistics sum;
  for (const auto& [duration, writes] : window_) sum += writes;
  return {sum.get_count() / to_seconds(window_duration_), to_milliseconds(sum.get_quantile(0.99))};
}

IntervalRecorder::IntervalRecorder(const BenchmarkSet& set, uint64_t log_capacity, Duration interval, std::FILE* output)
    : set_(set), log_capacity_(log_capacity), interval_(interval), output_(output) {
  fmt::print(output_,
             "seconds phase                writes/s  reads/s write_p50 write_p99  read_p99    max_ms   GB/s cursor%  "
             "log% backlog_MiB memory_GiB cache_GiB written/byte cores steal\n");
  set_.get_generator().take_interval_statistics();
  previous_ = take_snapshot();
  start_time_ = previous_.time;
  thread_ = std::jthread(std::bind_front(&IntervalRecorder::run_sampling, this));
}

void IntervalRecorder::begin_phase(std::string_view name) {
  const std::lock_guard lock(mutex_);
  phase_name_ = name;
}

Measurement IntervalRecorder::end_phase() {
  const std::lock_guard lock(mutex_);
  take_sample();
  finish_interval();
  phase_name_.clear();
  const IntervalTotals totals = std::exchange(phase_totals_, {});
  const WorstMinute::Figures worst = std::exchange(worst_minute_, {}).get_figures();
  const IntervalSample summary = summarize_totals(totals);
  const double seconds = to_seconds(totals.duration);
  Measurement measurement{.counters = totals.counters};
  for (const auto& [name, value] : totals.cpu_seconds) measurement.core_counts[name] = value / seconds;
  measurement.add_detail("seconds", seconds);
  measurement.add_detail("gb_per_second", summary.gb_per_second);
  measurement.add_detail("writes_per_second", summary.writes_per_second);
  measurement.add_detail("worst_minute_writes_per_second", worst.writes_per_second);
  measurement.add_detail("worst_minute_write_p99_ms", worst.write_p99_ms);
  measurement.add_latencies("", totals.requests);
  measurement.add_result("write_amplification", summary.write_amplification);
  measurement.add_result("max_log_percent", summary.log_percent);
  measurement.add_result("checksum_log_waits", get_counter(totals.counters, "checksum_log_waits"), require_at_most(0));
  measurement.add_detail("merged_regions_per_second", get_counter(totals.counters, "merged_regions") / seconds);
  measurement.add_detail("max_backlog_mib", summary.backlog_mib);
  measurement.add_result("max_memory_gib", summary.memory_gib, require_at_most(4));
  measurement.add_detail("max_cache_gib", summary.cache_gib);
  measurement.add_detail("steal_core_count", summary.steal_core_count);
  const LoadTotals load_totals = set_.get_generator().get_totals();
  measurement.add_request_errors(std::exchange(phase_first_totals_, load_totals), load_totals);
  return measurement;
}

std::vector<IntervalSample> IntervalRecorder::copy_intervals() const {
  const std::lock_guard lock(mutex_);
  return intervals_;
}

IntervalRecorder::Snapshot IntervalRecorder::take_snapshot() const {
  const TimePoint time = get_steady_time();
  const Result<SetStatus> status = AdminClient(set_.get_controller().socket_path, kSampleInterval).get_status();
  const bool is_serving = status.ok() && status->is_active && status->state != SetState::kRecovering;
  return {time, is_serving ? *status : previous_.status, set_.take_cpu_snapshot(), read_steal_seconds()};
}

void IntervalRecorder::take_sample() {
  const RequestStatistics requests = set_.get_generator().take_interval_statistics();
  Snapshot snapshot = take_snapshot();
  IntervalTotals sample = subtract_statuses(snapshot.status, previous_.status);
  sample.duration = snapshot.time - previous_.time;
  sample.requests = requests;
  sample.steal_seconds = snapshot.steal_seconds - previous_.steal_seconds;
  const int process_id = set_.get_cluster().get_node_status(set_.get_controller()).process_id;
  const uint64_t resident_bytes = get_resident_bytes(process_id);
  // The NVMe emulator maps the drives' stores into the controller. This also omits the block device driver's buffers.
  const uint64_t excluded_bytes = sample.cached_bytes + get_resident_shared_bytes(process_id);
  sample.memory_bytes = resident_bytes - std::min(resident_bytes, excluded_bytes);
  CpuUsage cpu_usage;
  cpu_usage.add_interval(previous_.cpu, snapshot.cpu);
  for (const auto& [name, count] : cpu_usage.get_core_counts())
    sample.cpu_seconds[name] = count * to_seconds(sample.duration);
  previous_ = std::move(snapshot);
  interval_totals_ += sample;
  phase_totals_ += sample;
  worst_minute_.add_sample(sample.duration, requests.writes);
}

IntervalSample IntervalRecorder::summarize_totals(const IntervalTotals& totals) const {
  const double seconds = to_seconds(totals.duration);
  IntervalSample sample{.seconds = to_seconds(previous_.time - start_time_),
                        .phase = phase_name_,
                        .writes_per_second = totals.get_writes_per_second(),
                        .reads_per_second = totals.requests.reads.get_count() / seconds,
                        .write_p50_ms = to_milliseconds(totals.requests.writes.get_quantile(0.5)),
                        .write_p99_ms = to_milliseconds(totals.requests.writes.get_quantile(0.99)),
                        .read_p99_ms = to_milliseconds(totals.requests.reads.get_quantile(0.99)),
                        .max_ms = get_worse_quantile_ms(totals.requests, 1),
                        .gb_per_second = totals.get_gb_per_second(),
                        .log_percent = 100.0 * totals.log_bytes / log_capacity_,
                        .backlog_mib = static_cast<double>(totals.backlog_bytes) / kMiB,
                        .memory_gib = static_cast<double>(totals.memory_bytes) / kGiB,
                        .cache_gib = static_cast<double>(totals.cached_bytes) / kGiB,
                        .write_amplification = totals.get_write_amplification(),
                        .steal_core_count = totals.steal_seconds / seconds};
  for (const auto& [name, value] : totals.cpu_seconds)
    sample.controller_core_count += name.starts_with("controller/") ? value / seconds : 0;
  for (const MemberStatus& member : previous_.status.members) {
    if (member.rebuild && member.rebuild->total_bytes > 0)
      sample.cursor_percent = 100.0 * member.rebuild->cursor_bytes / member.rebuild->total_bytes;
  }
  return sample;
}

void IntervalRecorder::finish_interval() {
  const IntervalSample& sample = intervals_.emplace_back(summarize_totals(std::exchange(interval_totals_, {})));
  fmt::print(output_,
             "{:7.1f} {:<20} {:8.0f} {:8.0f} {:9.2f} {:9.2f} {:9.2f} {:9.1f} {:6.2f} {:7.2f} {:5.1f} {:11.0f} {:10.2f} "
             "{:9.1f} {:12.2f} {:5.1f} {:5.2f}\n",
             sample.seconds, sample.phase, sample.writes_per_second, sample.reads_per_second, sample.write_p50_ms,
             sample.write_p99_ms, sample.read_p99_ms, sample.max_ms, sample.gb_per_second, sample.cursor_percent,
             sample.log_percent, sample.backlog_mib, sample.memory_gib, sample.cache_gib, sample.write_amplification,
             sample.controller_core_count, sample.steal_core_count);
  std::fflush(output_);
}

void IntervalRecorder::run_sampling(const std::stop_token& stop_token) {
  for (; !stop_token.stop_requested(); std::this_thread::sleep_for(kPollInterval)) {
    const std::lock_guard lock(mutex_);
    if (phase_name_.empty()) continue;
    const Duration sample_interval = std::min(interval_, kSampleInterval);
    const Duration sample_age = get_steady_time() - previous_.time;
    // If the phase ends within this delay, its remainder joins the last interval and gets no line of its own.
    if (interval_totals_.duration >= interval_ && sample_age >= sample_interval / 2) finish_interval();
    if (sample_age >= sample_interval) take_sample();
  }
}

}  // namespace ecvol
