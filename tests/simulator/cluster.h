// A set of simulated disks and the controller processes that run the real engine on them.
#pragma once

#include <deque>
#include <map>
#include <memory>
#include <string>
#include <vector>

#include "base/task_group.h"
#include "engine/controller/controller.h"
#include "engine/controller/offline.h"
#include "engine/format/superblock.h"
#include "simulator/absence_check.h"
#include "simulator/simulated_disk.h"

namespace ecvol::simulator {

struct ClusterOptions {
  uint64_t seed = 1;
  bool is_tracing = false;
  FormatOptions format;
  EngineOptions engine;
  uint64_t stripe_area_size = 512 * kKiB;  // Bytes of one member, without the checksum table.
  Duration disk_latency = 80us;
  bool has_local_disks = false;
  // Instead of a random arrangement: one thread each for control and rebuild, foreground, and this many for destage.
  uint32_t separate_destage_thread_count = 0;
  // Instead of a random arrangement: four foreground threads, and one for everything else.
  bool has_four_foreground_threads = false;
  bool has_lane_executors = false;  // Those four get one each, which follow them in Node::executors.
};

// A small set whose timeouts are a tenth of the defaults.
ClusterOptions make_cluster_options(uint32_t data_count, uint32_t parity_count, uint64_t seed = 1);

// The set is like one of format version 1 until Cluster::upgrade_controllers().
inline ClusterOptions remove_checksums(ClusterOptions options) {
  options.format.checksum_table = options.engine.added_checksum_table = std::nullopt;
  return options;
}

// One controller process.
struct OpenVolume {
  std::shared_ptr<Volume> handle;
  uint64_t term = 0;  // No later than the handle's term.
};

struct Node {
  bool is_running() const { return !is_crashed && !is_stopping; }
  Duration get_paused_duration(TimePoint now) const { return paused_duration + (is_paused ? now - pause_time : 0ns); }

  HostId host = 0;
  std::vector<SimulatedExecutor*> executors;
  std::unique_ptr<SimulatedConnector> connector;
  std::unique_ptr<Controller> controller;  // Null once the process has ended.
  std::map<std::string, OpenVolume> open_volumes;
  uint32_t call_count = 0;  // Calls in progress; the controller is destroyed after them.
  bool is_crashed = false;
  bool is_stopping = false;
  bool is_paused = false;
  bool is_cut_off = false;
  TimePoint pause_time;
  Duration paused_duration{};
};

class Cluster {
 public:
  // Creates k + p blank disks.
  explicit Cluster(ClusterOptions options);
  ~Cluster();

  const ClusterOptions& get_options() const { return options_; }
  Scheduler& get_scheduler() { return scheduler_; }
  uint32_t get_member_count() const { return options_.format.data_count + options_.format.parity_count; }
  uint64_t get_disk_size() const;
  // For offline operations.
  DiskConnector& get_connector() { return connector_; }

  // Adds a blank disk and returns its address. A `size` of zero selects the members' size.
  std::string add_disk(uint64_t size = 0);
  // Returns a further address of `disk`.
  std::string add_alias(SimulatedDisk& disk, uint32_t port = 2);
  SimulatedDisk& get_disk(const std::string& address) { return *address_map_.at(address); }
  std::deque<SimulatedDisk>& get_disks() { return disks_; }
  std::string get_address(const SimulatedDisk& disk) const;
  std::vector<std::string> get_all_addresses() const;
  void swap_addresses(SimulatedDisk& first, SimulatedDisk& second);
  // Observers see the operations of every disk, in the order of their registration.
  void add_observer(SimulatedDisk::Observer observer) { observers_.push_back(std::move(observer)); }
  void remove_last_observer() { observers_.pop_back(); }
  void clear_observers() { observers_.clear(); }
  // Requires that no operator's command names the address of a spare as a replacement.
  void enable_absence_check(AbsenceCheck::Observer observer = nullptr) {
    absence_check_.emplace(scheduler_, options_.engine, std::move(observer));
  }

  // Formats the first k + p disks.
  void format_disks();
  // Byte offsets and sizes on every member.
  const DiskDescription& get_layout() const { return layout_; }

  // Lets the controllers that start from now on give the set a checksum table.
  void upgrade_controllers(ChecksumTableOptions options) { options_.engine.added_checksum_table = options; }
  void set_next_pacer_options(PacerOptions options) { options_.engine.pacer = options; }
  void set_next_rank(uint32_t rank) { options_.engine.rank = rank; }
  // An empty `addresses` selects every disk, and the set of format_disks().
  Node& start_controller(std::vector<std::string> addresses = {}, KnownSet known_set = {});
  // From this instant, the process reaches no disk and its answers are void. Its requests in transit may still execute.
  void crash_controller(Node& node);
  void crash_all_controllers();
  Task<Status> stop_controller(Node& node, StopMode mode);
  void set_controller_paused(Node& node, bool is_paused);
  void add_crash_handler(std::function<void(Node&)> handler) { crash_handlers_.push_back(std::move(handler)); }
  std::vector<Node*> get_running_nodes();
  const std::vector<Event>& get_events() const { return events_; }

  // Fails the run unless the node stops cleanly and every row's parity matches its data.
  Task<> stop_and_check_parity(Node& node, std::vector<std::string> member_addresses);
  // Powers p random members off, starts a controller and waits until it serves.
  Task<Node*> start_without_p_disks(std::vector<std::string> member_addresses);

  // Runs a task of `node.controller` on one of the node's executors. Fails with kAborted if the node crashes.
  template <typename T>
  Task<T> call_node(Node& node, Task<T> task) {
    ++node.call_count;
    T result =
        co_await run_on(*scheduler_.get_random().draw_element(node.executors), limit_duration(node, std::move(task)));
    --node.call_count;
    if (node.is_crashed) co_return make_error(ErrorCode::kAborted, "the controller has crashed");
    co_return result;
  }
  // Fails the run if `task` outlasts `timeout_count` I/O timeouts while the node is not paused (promise P4).
  template <typename T>
  Task<T> limit_duration(Node& node, Task<T> task, uint32_t timeout_count = 3) {
    const TimePoint start_time = get_running_time(node);
    T result = co_await task;
    check_duration(node, get_running_time(node) - start_time, timeout_count);
    co_return result;
  }

  // A clock that stands still while the node is paused.
  TimePoint get_running_time(const Node& node) const;
  // The default I/O timeout is 4.5 s, and the bound of promise P4 is 5 s.
  Duration get_reply_bound() const { return options_.engine.io_timeout * 10 / 9; }
  void check_duration(const Node& node, Duration duration, uint32_t timeout_count);
  // P4 does not bound the wait for a slow disk that the set cannot leave out. The bound starts no earlier than `time`.
  void suspend_reply_bound_until(TimePoint time) { reply_bound_start_time_ = time; }

 private:
  void check_checkpoint(SimulatedDisk& disk, const OperationInfo& operation);
  ControllerExecutors create_executors(Node& node);
  Task<> end_process(Node& node, StopMode mode, std::shared_ptr<Status> result);
  void add_engine_counters(const Node& node);

  ClusterOptions options_;
  Scheduler scheduler_;
  std::optional<AbsenceCheck> absence_check_;
  std::deque<SimulatedDisk> disks_;
  AddressMap address_map_;
  SimulatedConnector connector_{address_map_, 0};
  DiskDescription layout_;
  std::deque<Node> nodes_;
  std::vector<Event> events_;
  std::vector<SimulatedDisk::Observer> observers_;
  std::vector<std::function<void(Node&)>> crash_handlers_;
  TaskGroup ending_processes_;
  std::vector<uint8_t> superblock_slots_;
  uint64_t superblock_write_count_ = 0;
  TimePoint reply_bound_start_time_;
};

// Whether the controller answers requests.
inline bool is_serving(const SetStatus& status) {
  return status.state == SetState::kHealthy || status.state == SetState::kDegraded ||
         status.state == SetState::kRebuilding;
}

// Reads the disk without a connection, so no time passes.
Result<Superblock> read_superblock(SimulatedDisk& disk);
std::string describe_status(const SetStatus& status);

}  // namespace ecvol::simulator
