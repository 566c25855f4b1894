#include "io/migration_policy.h"

#include <algorithm>

namespace ecvol {
namespace {

// A round of checks costs about 40 us, which is 2% of this.
constexpr Duration kCriticalCpuTimePerRound = 2ms;
constexpr uint64_t kRoundsPerBackgroundCheck = 8;
// A return to a CPU that is still taken costs one wait, and a needless absence half of its duration on a busy CPU.
constexpr int kMinAbsenceInWaits = 5;
// A fair task takes the CPU again only after the returned thread's time slice.
constexpr Duration kMinEarlyReturnWindow = 4ms;

}  // namespace

MigrationPolicy::MigrationPolicy(const std::vector<PinnedThread>& threads, ThreadController& controller)
    : controller_(controller) {
  entries_.reserve(threads.size());
  for (const PinnedThread& thread : threads) entries_.push_back({thread, thread.home_cpu});
}

TimePoint MigrationPolicy::check_threads(TimePoint now) {
  const bool is_round_due = now >= round_time_ + check_interval_;
  if (is_round_due) start_round(now);
  TimePoint next_time = round_time_ + check_interval_;
  for (size_t index = 0; index < entries_.size(); ++index) {
    Entry& entry = entries_[index];
    const bool is_returning = entry.cpu != entry.home_cpu && now >= entry.return_time;
    if (is_returning) return_home(index, now);
    const bool is_in_round =
        is_round_due && (entry.is_latency_critical() || (round_count_ + index) % kRoundsPerBackgroundCheck == 0);
    if (is_returning || (entry.wait_start_time ? now >= *entry.wait_start_time + entry.get_max_wait() : is_in_round))
      check_thread(index, now);
    if (entry.wait_start_time) next_time = std::min(next_time, *entry.wait_start_time + entry.get_max_wait());
    if (entry.cpu != entry.home_cpu) next_time = std::min(next_time, entry.return_time);
  }
  return next_time;
}

void MigrationPolicy::start_round(TimePoint now) {
  const Duration elapsed = std::min(now - std::exchange(round_time_, now), kMaxCheckInterval);
  const Duration cpu_time = std::max(std::exchange(critical_cpu_time_, 0ns), 1ns);
  // A stalled thread uses no CPU time either, so the interval grows gradually.
  check_interval_ = std::clamp(elapsed * kCriticalCpuTimePerRound.count() / cpu_time.count(), kMinCheckInterval,
                               std::min(2 * check_interval_, kMaxCheckInterval));
  ++round_count_;
}

void MigrationPolicy::check_thread(size_t thread_index, TimePoint now) {
  Entry& entry = entries_[thread_index];
  const ThreadSample sample = controller_.sample_thread(thread_index);
  const Duration used_time = sample.cpu_time - std::exchange(entry.cpu_time, sample.cpu_time);
  if (entry.is_latency_critical()) critical_cpu_time_ += used_time;
  const bool was_waiting = std::exchange(entry.wait_start_time, std::nullopt).has_value();
  if (sample.state != ThreadState::kWaitingForCpu) return;
  if (!was_waiting || used_time != 0ns) {
    entry.wait_start_time = now;
  } else if (entry.cpu == entry.home_cpu) {
    leave_home(thread_index, now);
  } else {
    leave_host(thread_index, now);
  }
}

void MigrationPolicy::leave_home(size_t thread_index, TimePoint now) {
  Entry& entry = entries_[thread_index];
  const std::optional<int> cpu = choose_cpu(entry.priority, now);
  if (!cpu || !move_thread(thread_index, *cpu)) return;
  const Duration min_absence = kMinAbsenceInWaits * entry.get_max_wait();
  const bool was_return_early = now < entry.return_time + std::max(min_absence, kMinEarlyReturnWindow);
  entry.absence = std::clamp(was_return_early ? 2 * entry.absence : 0ns, min_absence, kMaxAbsence);
  entry.return_time = now + entry.absence;
}

void MigrationPolicy::leave_host(size_t thread_index, TimePoint now) {
  Entry& entry = entries_[thread_index];
  // A wait for one of these threads ends with its time slice.
  for (size_t index = 0; index < entries_.size(); ++index) {
    if (entries_[index].cpu == entry.cpu && controller_.sample_thread(index).state == ThreadState::kRunning) return;
  }
  std::ranges::find(entries_, entry.cpu, &Entry::home_cpu)->next_hosting_time = now + kHostingPause;
  const std::optional<int> cpu = choose_cpu(entry.priority, now);
  if (!cpu || !move_thread(thread_index, *cpu)) return_home(thread_index, now);
}

void MigrationPolicy::return_home(size_t thread_index, TimePoint now) {
  Entry& entry = entries_[thread_index];
  entry.return_time = move_thread(thread_index, entry.home_cpu) ? now : now + kMaxAbsence;
}

// The home CPU of a background thread: among those with the fewest threads, preferably one whose own thread sleeps.
std::optional<int> MigrationPolicy::choose_cpu(ThreadPriority priority, TimePoint now) {
  std::optional<size_t> host_index;
  std::pair<ptrdiff_t, bool> min_cost;
  for (size_t step = 0; step < entries_.size(); ++step) {
    const size_t index = (next_host_index_ + step) % entries_.size();
    const Entry& host = entries_[index];
    if (host.is_latency_critical() || host.priority > priority || host.cpu != host.home_cpu ||
        now < host.next_hosting_time)
      continue;
    const ThreadState state = controller_.sample_thread(index).state;
    const std::pair cost(std::ranges::count(entries_, host.cpu, &Entry::cpu) - 1, state == ThreadState::kRunning);
    if (state == ThreadState::kWaitingForCpu || (host_index && cost >= min_cost)) continue;
    host_index = index;
    min_cost = cost;
    if (cost == decltype(min_cost)()) break;
  }
  if (!host_index) return std::nullopt;
  next_host_index_ = *host_index + 1;
  return entries_[*host_index].home_cpu;
}

bool MigrationPolicy::move_thread(size_t thread_index, int cpu) {
  if (!controller_.pin_thread(thread_index, cpu)) return false;
  entries_[thread_index].cpu = cpu;
  entries_[thread_index].wait_start_time.reset();
  return true;
}

}  // namespace ecvol
