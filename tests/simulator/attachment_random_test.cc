// Random schedules of guests, migrations, direct clients, late messages, evictions and failovers on one block. Messages
// take any time, and the controller need never learn that a client has abandoned a connection. It checks that
//   - no guest finds, and no write replaces, a value that the guest has neither written nor seen last,
//   - no write of an ended process starts after a later one was acknowledged, and
//   - no guest is refused unless it was evicted or has migrated.
#include <gtest/gtest.h>

#include "simulator/attachment_set.h"

namespace ecvol::simulator {
namespace {

class AttachmentSchedule {
 public:
  explicit AttachmentSchedule(uint64_t seed) : set_(seed) {}

  void run_steps(size_t step_count) {
    for (size_t index = 0; index < step_count; ++index) {
      collect_replies();
      switch (random_.draw_weighted_index({40, 6, 10, 1, 1, 4})) {
        case 0:
          if (!live_processes_.empty()) run_process_step(*random_.draw_element(live_processes_));
          break;
        case 1:
          if (live_processes_.size() < kMaxLiveProcessCount) begin_process();
          break;
        case 2:
          deliver_message();
          break;
        case 3:
          if (random_.draw_one_in(2)) evict_all();
          break;
        case 4:
          if (random_.draw_one_in(2)) fail_over();
          break;
        default:
          set_.delay_commits(random_.draw_choice<Duration>({0ms, 0ms, 5ms}));
          set_.run_for(random_.draw_duration(0ms, 6ms));
      }
    }
  }
  Counters& get_counters() { return scheduler_.get_counters(); }

 private:
  // More would mostly be refused.
  static constexpr size_t kMaxLiveProcessCount = 4;

  enum class Kind : uint8_t { kStart, kOtherGuest, kDirect, kDestination };
  enum class Phase : uint8_t { kIncoming, kRunning, kMigrated, kReplaced, kEnded };
  struct Process {
    AttachEvent make_event() const {
      return make_attach_event(pid, kind == Kind::kOtherGuest ? fmt::format("guest{}", pid) : guest,
                               kind != Kind::kStart);
    }

    uint32_t pid = 0;
    Kind kind = Kind::kStart;
    Phase phase = Phase::kRunning;
    std::string guest = "guest";
    Process* source = nullptr;
    std::string attachment_id{};
    ServedConnection* connection = nullptr;
    std::optional<uint64_t> pending_value{};
    bool is_pending_value_sent = false;  // On `connection`.
    PendingResult<Status> reply{};
    std::optional<uint64_t> expected_value{};  // In the guest's memory.
    bool may_lose_attachment = false;
  };
  // A write, or without a connection an attach request that its sender has given up.
  struct Message {
    Process* process = nullptr;
    ServedConnection* connection = nullptr;
    uint64_t value = 0;
  };

  void begin_process() {
    Process process{.pid = static_cast<uint32_t>(processes_.size() + 1),
                    .kind = static_cast<Kind>(random_.draw_weighted_index({3, 1, 2, 0}))};
    if (!live_processes_.empty()) {
      Process& source = *random_.draw_element(live_processes_);
      if (source.kind != Kind::kDirect && source.phase != Phase::kIncoming && !source.attachment_id.empty())
        process = {process.pid, Kind::kDestination, Phase::kIncoming, source.make_event().attachment.guest, &source};
    }
    if (process.kind == Kind::kDirect) process.connection = set_.open_connection().value();
    live_processes_.push_back(&processes_.emplace_back(process));
  }

  static void abandon_connection(Process& process) {
    if (process.kind != Kind::kDirect) process.connection = nullptr;
    process.is_pending_value_sent = false;
    process.reply = nullptr;
  }

  void run_process_step(Process& process) {
    if (process.phase == Phase::kEnded) return release_process(process);
    const bool is_direct = process.kind == Kind::kDirect;
    if (random_.draw_one_in(12) || (is_direct && process.connection->is_closed())) {
      abandon_connection(process);
      process.phase = Phase::kEnded;
      process.attachment_id.clear();
    } else if (!is_direct && process.attachment_id.empty()) {
      attach_process(process);
    } else if (process.connection == nullptr) {
      connect_process(process);
    } else if (!is_direct && (process.connection->is_closed() || random_.draw_one_in(12))) {
      abandon_connection(process);
      if (random_.draw_one_in(3)) process.attachment_id.clear();  // Its worker has crashed.
    } else if (process.phase == Phase::kRunning) {
      send_request(process);
    }
    change_phase(process);
  }

  void release_process(Process& process) {
    std::erase(live_processes_, &process);
    if (process.kind == Kind::kDirect && !process.connection->is_closed()) process.connection->access->close();
    for (const Attachment& attachment : set_.get_stored_attachments()) {
      if (attachment.process.pid == process.pid)
        set_.require_ok(set_.run_change(DetachEvent{{attachment.id}}).status());
    }
  }

  void attach_process(Process& process) {
    if (random_.draw_one_in(8)) return messages_.push_back({&process});
    const bool has_entry = std::ranges::any_of(set_.get_stored_attachments(), [&](const Attachment& attachment) {
      return attachment.process.pid == process.pid;
    });
    process.attachment_id = set_.attach_process(process.make_event()).value_or("");
    if (has_entry && process.attachment_id.empty()) scheduler_.fail("process {} was refused its entry", process.pid);
  }

  void connect_process(Process& process) {
    process.connection = set_.open_connection(process.attachment_id).value_or(nullptr);
    if (process.connection == nullptr && process.phase == Phase::kRunning && !process.may_lose_attachment)
      scheduler_.fail("process {} was neither evicted nor migrated, and its handshake failed", process.pid);
  }

  void change_phase(Process& process) {
    Process* const source = process.source;
    if (process.phase == Phase::kIncoming && !process.attachment_id.empty() && source->phase == Phase::kRunning &&
        !source->pending_value) {
      process.phase = Phase::kRunning;
      process.expected_value = source->expected_value;
      process.may_lose_attachment |= std::exchange(source->may_lose_attachment, true);
      source->phase = Phase::kMigrated;
      ++get_counters()["migrations"];
    }
    // The rule assumes that a source is not resumed beside a running destination that has not written.
    const bool has_destination = std::ranges::any_of(processes_, [&](const Process& other) {
      return other.source == &process && other.phase != Phase::kIncoming && other.phase != Phase::kEnded;
    });
    if (process.phase == Phase::kReplaced || (process.phase == Phase::kMigrated && !has_destination))
      process.phase = Phase::kRunning;
  }

  void send_request(Process& process) {
    if (!process.pending_value && random_.draw_one_in(2)) {
      const Result<uint64_t> value = set_.read_value(*process.connection);
      if (!value.ok()) return;
      if (!process.expected_value) process.expected_value = *value;
      if (process.kind != Kind::kDirect && process.expected_value != *value)
        scheduler_.fail("process {} read {}, and expected {}", process.pid, *value, *process.expected_value);
      return;
    }
    if (!process.pending_value) process.pending_value = ++last_value_;
    if (!std::exchange(process.is_pending_value_sent, true))
      messages_.push_back({&process, process.connection, *process.pending_value});
  }

  void deliver_message() {
    if (messages_.empty()) return;
    // The oldest message is often overtaken.
    const auto position = messages_.end() - 1 - (random_.draw_one_in(3) ? random_.draw_below(messages_.size()) : 0);
    const Message message = *position;
    messages_.erase(position);
    Process& process = *message.process;
    if (message.connection == nullptr) {
      if (set_.attach_process(process.make_event()).ok() && std::ranges::count(live_processes_, &process) == 0)
        live_processes_.push_back(&process);
      return;
    }
    PendingResult<Status> reply =
        set_.start_write(*message.connection, message.value, [this, message] { check_write_start(message); });
    if (process.connection == message.connection && process.phase != Phase::kEnded) process.reply = std::move(reply);
  }

  void check_write_start(const Message& write) {
    const Process& process = *write.process;
    if (process.phase == Phase::kEnded && write.value < acknowledged_value_)
      scheduler_.fail("write {} started after write {} was acknowledged", write.value, acknowledged_value_);
    if (process.phase != Phase::kEnded && process.expected_value.value_or(started_value_) != started_value_ &&
        started_value_ != write.value) {
      scheduler_.fail("write {} of process {} replaces the foreign value {}", write.value, process.pid, started_value_);
    }
    if (process.source != nullptr && process.source->phase == Phase::kMigrated)
      process.source->phase = Phase::kReplaced;
    started_value_ = write.value;
  }

  void collect_replies() {
    for (Process& process : processes_) {
      if (process.reply == nullptr || !process.reply->has_value()) continue;
      if (process.reply->value().ok()) {
        process.expected_value = std::exchange(process.pending_value, std::nullopt);
        acknowledged_value_ = std::max(acknowledged_value_, process.expected_value.value());
        ++get_counters()[process.kind == Kind::kDirect ? "direct_writes" : "attached_writes"];
      }
      process.reply = nullptr;
      process.is_pending_value_sent = false;
    }
  }

  void evict_all() {
    const Result<AccessEffects> effects = set_.run_change(EvictEvent());
    set_.require_ok(effects.status());
    for (const Attachment& attachment : effects->selected_attachments)
      processes_.at(attachment.process.pid - 1).may_lose_attachment = true;
  }

  void fail_over() {
    set_.crash_and_discard_caches();
    set_.fail_over();
    collect_replies();
    started_value_ = set_.read_stored_value();
  }

  // These outlive the set, whose last writes refer to them.
  std::deque<Process> processes_;
  std::vector<Process*> live_processes_;  // Also the ended ones that are not released yet.
  std::vector<Message> messages_;
  uint64_t last_value_ = 0;
  uint64_t started_value_ = 0;
  uint64_t acknowledged_value_ = 0;
  AttachmentSet set_;
  Scheduler& scheduler_ = set_.get_scheduler();
  Random& random_ = scheduler_.get_random();
};

// --gtest_random_seed=N with --gtest_shuffle selects other seeds.
TEST(AttachmentRandomTest, GuestsSeeOnlyTheirOwnWrites) {
  constexpr uint64_t kSeedCount = 100;
  const uint64_t first_seed =
      kSeedCount * (GTEST_FLAG_GET(shuffle) ? testing::UnitTest::GetInstance()->random_seed() : 0);
  Counters totals;
  for (uint64_t seed = first_seed; seed < first_seed + kSeedCount; ++seed) {
    AttachmentSchedule schedule(seed);
    schedule.run_steps(1000);
    for (const auto& [name, count] : schedule.get_counters()) totals[name] += count;
  }
  for (const char* name : {"migrations", "direct_writes", "attached_writes"})
    EXPECT_GT(totals[name], kSeedCount) << name;
}

}  // namespace
}  // namespace ecvol::simulator
