#include "tools/bench/load_session.h"

#include "tools/bench/interruption.h"

namespace ecvol {
namespace {

constexpr Duration kProgressInterval = 20ms;
constexpr Duration kLatencyInterval = 100ms;

ProgressSample make_progress_sample(double seconds, const SetStatus& status) {
  ProgressSample sample{.seconds = seconds,
                        .backlog_mib = static_cast<double>(status.destage_backlog_bytes) / kMiB,
                        .is_healthy = status.state == SetState::kHealthy};
  for (const MemberStatus& member : status.members) {
    if (!member.rebuild || member.rebuild->total_bytes == 0) continue;
    const auto total_bytes = static_cast<double>(member.rebuild->total_bytes);
    sample.cursor_fraction = static_cast<double>(member.rebuild->cursor_bytes) / total_bytes;
    sample.checkpoint_fraction = static_cast<double>(member.rebuild->checkpoint_bytes) / total_bytes;
  }
  return sample;
}

}  // namespace

uint64_t SteadyInterval::count_disk_written_bytes() const {
  uint64_t byte_count = 0;
  for (const MemberStatus& member : last_status.members) {
    byte_count += member.written_bytes - first_status.members.at(member.index).written_bytes;
  }
  return byte_count;
}

Result<std::unique_ptr<LoadSession>> LoadSession::start(BenchmarkSet& set, std::vector<Workload> workloads) {
  const Result<SetStatus> status = set.get_admin().get_status();
  if (!status.ok()) return status.status();
  LoadGenerator& generator = set.get_generator();
  std::unique_ptr<LoadSession> session(new LoadSession(set));
  session->first_counters_ = status->counters;
  session->first_totals_ = generator.get_totals();
  session->first_emulator_counts_ = set.read_emulator_counts();
  generator.take_interval_statistics();
  ECVOL_RETURN_IF_ERROR(generator.start_load(std::move(workloads), kPhaseCount));
  session->start_time_ = session->phase_start_time_ = get_steady_time();
  session->progress_thread_ = std::jthread(std::bind_front(&LoadSession::sample_progress, session.get()));
  session->latency_thread_ = std::jthread(std::bind_front(&LoadSession::sample_latencies, session.get()));
  return session;
}

void LoadSession::enter_phase(Phase phase) {
  const std::lock_guard lock(mutex_);
  set_.get_generator().set_phase(static_cast<uint32_t>(phase));
  const TimePoint now = get_steady_time();
  phases_[static_cast<size_t>(std::exchange(phase_, phase))].duration += now - std::exchange(phase_start_time_, now);
}

Result<SteadyInterval> LoadSession::run_steady_phase(Duration duration) {
  ECVOL_RETURN_IF_ERROR(sleep_interruptibly(duration / 5));
  const CpuSnapshot first_snapshot = set_.take_cpu_snapshot();
  const Result<PacketCounts> first_packets = set_.read_packet_counts();
  if (!first_packets.ok()) return first_packets.status();
  const Result<SetStatus> first_status = set_.get_admin().get_status();
  if (!first_status.ok()) return first_status.status();
  const TimePoint start_time = get_steady_time();
  enter_phase(Phase::kSteady);
  ECVOL_RETURN_IF_ERROR(sleep_interruptibly(duration));
  enter_phase(Phase::kUnmeasured);
  const Duration elapsed = get_steady_time() - start_time;
  const Result<SetStatus> last_status = set_.get_admin().get_status();
  if (!last_status.ok()) return last_status.status();
  const Result<PacketCounts> last_packets = set_.read_packet_counts();
  if (!last_packets.ok()) return last_packets.status();
  SteadyInterval interval{elapsed, *first_status, *last_status, {}, count_new_packets(*first_packets, *last_packets)};
  interval.cpu_usage.add_interval(first_snapshot, set_.take_cpu_snapshot());
  return interval;
}

double LoadSession::get_elapsed_seconds() const {
  return to_seconds(get_steady_time() - start_time_);
}

std::vector<ProgressSample> LoadSession::copy_progress() const {
  const std::lock_guard lock(mutex_);
  return timeline_.progress;
}

Measurement LoadSession::finish_load() {
  enter_phase(Phase::kUnmeasured);
  stop_threads();
  Measurement measurement{.timeline = timeline_};
  measurement.add_request_errors(first_totals_, set_.get_generator().get_totals());
  if (const LatencyHistogram lag = set_.get_generator().get_schedule_lag(static_cast<uint32_t>(Phase::kFault));
      lag.get_count() > 0) {
    measurement.add_detail("generator_lag_p999_ms", to_milliseconds(lag.get_quantile(0.999)));
  }
  if (const EmulatorCounts counts = set_.read_emulator_counts();
      counts.command_count > first_emulator_counts_.command_count) {
    measurement.add_detail("emulator_late_percent",
                           100.0 * (counts.late_command_count - first_emulator_counts_.late_command_count) /
                               (counts.command_count - first_emulator_counts_.command_count));
  }
  if (const Result<SetStatus> status = set_.get_admin().get_status(); status.ok()) {
    for (const auto& [name, value] : status->counters) {
      // A restarted controller counts from zero.
      measurement.counters[name] = value >= first_counters_[name] ? value - first_counters_[name] : value;
    }
  }
  return measurement;
}

std::vector<RequestStatistics> LoadSession::get_volume_statistics(Phase phase) const {
  return set_.get_generator().get_phase_statistics(static_cast<uint32_t>(phase));
}

double LoadSession::get_mean_backlog_mib(Phase phase) const {
  const PhaseTotals& totals = phases_[static_cast<size_t>(phase)];
  return totals.backlog_mib_sum / std::max<uint64_t>(totals.sample_count, 1);
}

void LoadSession::sample_progress(const std::stop_token& stop_token) {
  for (; !stop_token.stop_requested(); std::this_thread::sleep_for(kProgressInterval)) {
    const Result<SetStatus> status = set_.get_admin().get_status();
    if (!status.ok() || !status->is_active) continue;
    const std::lock_guard lock(mutex_);
    const ProgressSample& sample =
        timeline_.progress.emplace_back(make_progress_sample(get_elapsed_seconds(), *status));
    PhaseTotals& totals = phases_[static_cast<size_t>(phase_)];
    totals.backlog_mib_sum += sample.backlog_mib;
    ++totals.sample_count;
  }
}

void LoadSession::sample_latencies(const std::stop_token& stop_token) {
  for (double previous_seconds = 0; !stop_token.stop_requested();) {
    std::this_thread::sleep_for(kLatencyInterval);
    const RequestStatistics statistics = set_.get_generator().take_interval_statistics();
    const double seconds = get_elapsed_seconds();
    const std::lock_guard lock(mutex_);
    timeline_.latencies.push_back(
        {.seconds = seconds,
         .writes_per_second = statistics.writes.get_count() / (seconds - std::exchange(previous_seconds, seconds)),
         .write_p50_ms = to_milliseconds(statistics.writes.get_quantile(0.5)),
         .write_p99_ms = to_milliseconds(statistics.writes.get_quantile(0.99)),
         .read_p99_ms = to_milliseconds(statistics.reads.get_quantile(0.99)),
         .max_ms = get_worse_quantile_ms(statistics, 1)});
  }
}

void LoadSession::stop_threads() {
  progress_thread_ = {};
  latency_thread_ = {};
  set_.get_generator().stop_load();
}

}  // namespace ecvol
