#include "tools/nvme_emulator/emulator_thread.h"

#include <liburing.h>

#include <algorithm>
#include <deque>
#include <mutex>
#include <optional>
#include <queue>
#include <sstream>
#include <thread>

#include "tools/nvme_emulator/media_copy.h"

namespace ecvol {
namespace {

constexpr uint32_t kRingEntryCount = 1024;
// A command of this size is large, and a thread polls after transferring as much.
constexpr uint64_t kBatchSize = 64 * kKiB;
constexpr size_t kMaxUrgentSubmissionLength = 16;
// The CPU time of the block layer, the NVMe driver and the interrupt, which an emulated command bypasses.
constexpr Duration kCommandCpuTime = 2us;
// The kernel passes the commands of a long submission to the drives in groups of BLK_MAX_REQUEST_COUNT.
constexpr size_t kPlugCommandCount = 32;
constexpr Duration kMaxLateness = 100us;
constexpr Duration kPollDuration = 20ms;
constexpr Duration kSleepDuration = 50us;
constexpr Duration kThrottleCheckInterval = 1ms;

TimePoint read_clock() {
  return std::chrono::steady_clock::now();
}

std::vector<int> list_emulator_cpus() {
  const char* const text = std::getenv(kEmulatorCpusVariable);
  std::istringstream stream(text != nullptr ? text : "");
  std::vector<int> cpus;
  for (int cpu = 0; stream >> cpu; stream.ignore()) cpus.push_back(cpu);
  errno = EINVAL;
  check_system_call(!cpus.empty(), kEmulatorCpusVariable);
  return cpus;
}

void configure_current_thread(const std::vector<int>& cpus) {
  pthread_setname_np(pthread_self(), kEmulatorThreadName);
  cpu_set_t mask{};
  for (const int cpu : cpus) CPU_SET(cpu, &mask);
  check_system_call(sched_setaffinity(0, sizeof(mask), &mask) == 0, "sched_setaffinity");
}

void transfer_bytes(const EmulatedCommand& command) {
  const iovec single_vector{command.buffer, command.length};
  const DriveMedia& media = *command.drive->media;
  uint64_t offset = command.offset;
  for (const iovec& vector : command.vectors.empty() ? std::span(&single_vector, 1) : std::span(command.vectors)) {
    const MutableBytes buffer(static_cast<uint8_t*>(vector.iov_base), vector.iov_len);
    command.is_write ? media.write_bytes(offset, buffer) : media.read_bytes(offset, buffer);
    offset += buffer.size();
  }
}

// Starts to load the first bytes that transfer_bytes() will read.
void prefetch_source(const EmulatedCommand& command) {
  if (!command.vectors.empty()) return;
  command.is_write ? prefetch_for_copy(static_cast<const uint8_t*>(command.buffer))
                   : command.drive->media->prefetch_bytes(command.offset);
}

// Puts the command on its drive's timeline, and sets `command.time` to the time of its completion.
void occupy_drive(EmulatedCommand& command) {
  const OperationLimits& limits = command.is_write ? kNvmeWrite : kNvmeRead;
  EmulatedDriveState& state = *command.drive->state;
  command.time = occupy_timeline(state.busy_until, command.time, limits.get_occupancy(command.length)) + limits.latency;
  state.command_count.fetch_add(1, std::memory_order_relaxed);
}

// A futex would add system calls to the controller's threads.
class SpinLock {
 public:
  void lock() {
    for (uint32_t count = 1; flag_.test() || flag_.test_and_set(std::memory_order_acquire); ++count) {
      if (count % 4096 == 0) sched_yield();
    }
  }
  void unlock() { flag_.clear(std::memory_order_release); }

 private:
  std::atomic_flag flag_;
};

// Large commands that are on their drives' timelines. Any thread without a small command takes the next one, so a busy
// thread delays none of them.
class SharedCommandQueue {
 public:
  void add_commands(std::span<EmulatedCommand> commands) {
    const std::lock_guard lock(lock_);
    std::ranges::move(commands, std::back_inserter(commands_));
    has_commands_.store(!commands_.empty(), std::memory_order_relaxed);
  }

  std::optional<EmulatedCommand> take_command() {
    if (!has_commands_.load(std::memory_order_relaxed)) return std::nullopt;
    const std::lock_guard lock(lock_);
    if (commands_.empty()) return std::nullopt;
    EmulatedCommand command = std::move(commands_.front());
    commands_.pop_front();
    if (commands_.empty()) has_commands_.store(false, std::memory_order_relaxed);
    return command;
  }

 private:
  SpinLock lock_;
  std::deque<EmulatedCommand> commands_;
  alignas(64) std::atomic<bool> has_commands_ = false;
};

class EmulatorThread {
 public:
  explicit EmulatorThread(SharedCommandQueue& large_commands) : large_commands_(large_commands) {}

  void add_commands(std::span<EmulatedCommand> commands) {
    const std::lock_guard lock(inbox_lock_);
    std::ranges::move(commands, std::back_inserter(inbox_));
    has_inbox_commands_.store(true, std::memory_order_relaxed);
  }

  [[noreturn]] void serve_commands(int cpu) {
    configure_current_thread({cpu});
    errno = -io_uring_queue_init(kRingEntryCount, &ring_, IORING_SETUP_SUBMIT_ALL);
    check_system_call(errno == 0, "io_uring_queue_init");
    for (TimePoint active_time;;) {
      receive_commands();
      release_throttled_commands();
      const bool has_transferred =
          transfer_batch(urgent_commands_) || transfer_batch(small_commands_) || transfer_large_command();
      if (!completions_.empty()) active_time = read_clock();
      post_completions();
      if (has_transferred) continue;
      read_clock() - active_time < kPollDuration ? std::this_thread::yield()
                                                 : std::this_thread::sleep_for(kSleepDuration);
    }
  }

 private:
  struct Completion {
    TimePoint time;
    EmulatedDriveState* state;
    int ring_descriptor;
    uint32_t length;
    uint64_t user_data;

    bool operator>(const Completion& other) const { return time > other.time; }
  };

  void receive_commands() {
    if (!has_inbox_commands_.load(std::memory_order_relaxed)) return;
    {
      const std::lock_guard lock(inbox_lock_);
      received_commands_.swap(inbox_);
      has_inbox_commands_.store(false, std::memory_order_relaxed);
    }
    for (EmulatedCommand& command : received_commands_) {
      const TimePoint submission_time = command.time;
      command.time = command.drive->state->throttle.add_request(command.length, submission_time);
      command.time == submission_time ? schedule_command(command) : throttled_commands_.push_back(std::move(command));
    }
    received_commands_.clear();
  }

  void release_throttled_commands() {
    if (throttled_commands_.empty() || read_clock() < throttle_check_time_ + kThrottleCheckInterval) return;
    throttle_check_time_ = read_clock();
    for (EmulatedCommand& command : std::exchange(throttled_commands_, {})) {
      if (command.time > throttle_check_time_ && command.drive->state->throttle.get_rate() != 0) {
        throttled_commands_.push_back(std::move(command));
      } else {
        command.time = throttle_check_time_;
        schedule_command(command);
      }
    }
  }

  // Moves from `command`.
  void schedule_command(EmulatedCommand& command) {
    occupy_drive(command);
    if (command.length >= kBatchSize) return large_commands_.add_commands({&command, 1});
    (command.is_urgent ? urgent_commands_ : small_commands_).push_back(std::move(command));
  }

  void transfer_command(const EmulatedCommand& command) {
    transfer_bytes(command);
    completions_.push(
        {command.time, command.drive->state.get(), command.ring_descriptor, command.length, command.user_data});
  }

  bool transfer_batch(std::deque<EmulatedCommand>& commands) {
    uint64_t byte_count = 0;
    for (; !commands.empty() && byte_count < kBatchSize; commands.pop_front()) {
      if (commands.size() > 1) prefetch_source(commands[1]);
      transfer_command(commands.front());
      byte_count += commands.front().length;
    }
    return byte_count != 0;
  }

  bool transfer_large_command() {
    const std::optional<EmulatedCommand> command = large_commands_.take_command();
    if (command) transfer_command(*command);
    return command.has_value();
  }

  void post_completions() {
    finish_copies();
    const TimePoint now = read_clock();
    for (; !completions_.empty() && completions_.top().time <= now && io_uring_sq_space_left(&ring_) != 0;
         completions_.pop()) {
      const Completion& completion = completions_.top();
      if (now - completion.time > kMaxLateness)
        completion.state->late_command_count.fetch_add(1, std::memory_order_relaxed);
      io_uring_sqe* const entry = io_uring_get_sqe(&ring_);
      io_uring_prep_msg_ring(entry, completion.ring_descriptor, completion.length, completion.user_data, 0);
      entry->flags = IOSQE_CQE_SKIP_SUCCESS;
    }
    if (io_uring_sq_ready(&ring_) != 0) io_uring_submit(&ring_);
    // A message fails only if its event loop has ended.
    io_uring_cq_advance(&ring_, io_uring_cq_ready(&ring_));
  }

  SpinLock inbox_lock_;
  std::atomic<bool> has_inbox_commands_ = false;
  std::vector<EmulatedCommand> inbox_;

  alignas(64) io_uring ring_{};
  std::vector<EmulatedCommand> received_commands_;
  std::vector<EmulatedCommand> throttled_commands_;
  TimePoint throttle_check_time_;
  // In the order of priority, because the timeline already holds a command's wait behind others of the same drive.
  std::deque<EmulatedCommand> urgent_commands_;
  std::deque<EmulatedCommand> small_commands_;
  SharedCommandQueue& large_commands_;
  std::priority_queue<Completion, std::vector<Completion>, std::greater<>> completions_;
};

// The threads run until the process ends.
std::vector<EmulatorThread*> start_threads(SharedCommandQueue& large_commands) {
  std::vector<EmulatorThread*> threads;
  for (const int cpu : list_emulator_cpus())
    std::thread(&EmulatorThread::serve_commands, threads.emplace_back(new EmulatorThread(large_commands)), cpu)
        .detach();
  return threads;
}

void dispatch_commands(std::span<EmulatedCommand> commands, bool is_urgent) {
  static SharedCommandQueue& large_commands = *new SharedCommandQueue;
  static const std::vector<EmulatorThread*> threads = start_threads(large_commands);
  const TimePoint arrival_time = read_clock() + std::ssize(commands) * kCommandCpuTime;
  while (read_clock() < arrival_time) continue;
  for (EmulatedCommand& command : commands) {
    command.time = arrival_time;
    command.is_urgent = is_urgent;
  }
  const auto shared_commands = std::ranges::partition(commands, [](const EmulatedCommand& command) {
    return command.length < kBatchSize || command.drive->state->throttle.get_rate() != 0;
  });
  if (shared_commands.size() != commands.size()) {
    // Threads that post many completions to one ring would contend for its locks in the kernel.
    threads[sched_getcpu() % threads.size()]->add_commands({commands.begin(), shared_commands.begin()});
  }
  std::ranges::for_each(shared_commands, occupy_drive);
  if (!shared_commands.empty()) large_commands.add_commands(shared_commands);
}

}  // namespace

void start_emulated_commands(std::vector<EmulatedCommand>& commands) {
  for (size_t index = 0; index < commands.size(); index += kPlugCommandCount) {
    dispatch_commands(std::span(commands).subspan(index, std::min(kPlugCommandCount, commands.size() - index)),
                      commands.size() <= kMaxUrgentSubmissionLength);
  }
  commands.clear();
}

void transfer_synchronously(const EmulatedCommand& command) {
  transfer_bytes(command);
  finish_copies();
}

void zero_emulated_range(const EmulatedDrive& drive, uint64_t offset, uint64_t length) {
  configure_current_thread(list_emulator_cpus());
  Throttle& throttle = drive.state->throttle;
  const TimePoint release_time = throttle.add_request(kBlockSize, read_clock());
  while (throttle.get_rate() != 0 && read_clock() < release_time) std::this_thread::sleep_for(kThrottleCheckInterval);
  // A compact store skips its zeros.
  const uint64_t step_size = drive.media->is_compact() ? 16 * kMiB : kBatchSize;
  for (const uint64_t end = offset + length; offset < end; offset += step_size) {
    drive.media->zero_bytes(offset, std::min(step_size, end - offset));
    std::this_thread::yield();
  }
}

}  // namespace ecvol
