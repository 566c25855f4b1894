// A formatted set with a running controller, for directed tests. Every method runs the simulation until it is done, and
// aborts the process if a promise is broken or a step that the test relies on fails.
#pragma once

#include "simulator/tenant.h"

namespace ecvol::simulator {

// Where a block is stored.
struct Home {
  uint32_t member_index = 0;
  uint64_t disk_block = 0;
};

class TestSet {
 public:
  explicit TestSet(ClusterOptions options);
  TestSet(uint32_t data_count, uint32_t parity_count, uint64_t seed = 1)
      : TestSet(make_cluster_options(data_count, parity_count, seed)) {}
  ~TestSet();

  Cluster& get_cluster() { return cluster_; }
  Scheduler& get_scheduler() { return scheduler_; }
  Tenant& get_tenant() { return tenant_; }
  Node& get_node() { return *node_; }
  Controller& get_controller() { return *node_->controller; }
  SetStatus get_status() { return get_controller().get_status(); }
  // The disk that format or the last replace_member() gave to the member.
  SimulatedDisk& get_disk(uint32_t index) { return *member_disks_[index]; }
  std::vector<std::string> get_member_addresses();
  bool is_in_stripe_area(const OperationInfo& operation) const;
  // The same, outside the checksum table.
  bool is_in_volume_area(const OperationInfo& operation) const;
  // Whether `operation` writes a fragment of a tenant's or the catalog's data record.
  bool is_data_record_write(const OperationInfo& operation) const;
  // Sets the function of every disk that exists now.
  void set_delay_function(const SimulatedDisk::DelayFunction& function);

  // Runs a task of get_controller().
  template <typename T>
  T call(Task<T> task) {
    return scheduler_.run_task(cluster_.call_node(*node_, std::move(task)));
  }
  void require_ok(const Status& status, std::source_location location = std::source_location::current());
  void run_for(Duration duration) { scheduler_.run_for(duration); }
  void wait_until(const std::function<bool(const SetStatus&)>& predicate,
                  std::source_location location = std::source_location::current());
  void wait_for_state(SetState state, std::source_location location = std::source_location::current());
  void wait_for_member_state(uint32_t index, MemberState state,
                             std::source_location location = std::source_location::current());
  // Returns when every acknowledged write is at home and the journals are trimmed.
  void wait_until_destaged();

  VolumeModel& create_volume(const std::string& name, uint64_t size);
  // Creates a volume of all the free space, writes all of it and waits for the destage.
  VolumeModel& create_full_volume();
  // These two close the tenant's handle first.
  Status freeze_volume(VolumeModel& volume);
  Status delete_volume(VolumeModel& volume);
  VolumeModel& clone_volume(const VolumeModel& source, const std::string& name);
  Status flatten_volume(const VolumeModel& volume);
  // verify_volumes() includes the snapshots until they are deleted or forgotten.
  std::vector<VolumeModel*> create_snapshots(const std::string& name, const std::vector<VolumeModel*>& volumes);
  VolumeModel& create_snapshot(VolumeModel& volume, const std::string& name) {
    return *create_snapshots(name, {&volume}).front();
  }
  Status delete_snapshot(const VolumeModel& snapshot);
  void forget_snapshot(const VolumeModel& snapshot) { std::erase(snapshots_, &snapshot); }
  Status write_blocks(VolumeModel& volume, uint64_t first_block, uint64_t block_count = 1);
  Status read_blocks(VolumeModel& volume, uint64_t first_block, uint64_t block_count = 1);
  // Returns before the request runs. The result is stored when it ends.
  std::shared_ptr<std::optional<Status>> start_request(VolumeModel& volume, Request request);
  void fill_volume(VolumeModel& volume);
  // Finds a written and destaged block by its content.
  Home find_home(VolumeModel& volume, uint64_t block);

  // Sends random small reads and writes to the current controller, with `interval` between those of one client.
  void start_load(uint32_t client_count = 4, Duration interval = 2ms);
  struct LoadReport {
    uint64_t success_count = 0;
    uint64_t error_count = 0;
    Duration max_latency{};
  };
  LoadReport stop_load();

  void crash_controller() { cluster_.crash_controller(*node_); }
  // Crashes the controller and drops every unflushed write.
  void crash_and_discard_caches();
  // These two do not wait for the new controller.
  void start_controller() { node_ = &cluster_.start_controller(); }
  void select_node(Node& node) { node_ = &node; }
  // Crashes the controller if it runs, and waits until a new one serves.
  void restart_controller();
  // The same, with an operator who gives the checksums up if the takeover waits for them.
  void restart_and_accept_checksum_loss();
  void accept_checksum_loss_until_serving();
  // Cuts the selected controller off from every member, and waits until a new one is healthy. Returns the old one.
  Node& depose_controller();
  // Powers the member's disk off and waits until it is absent.
  void remove_member(uint32_t index);
  SimulatedDisk& replace_member(uint32_t index, Controller::ReplaceOptions options = {});
  // Makes `former_disk` the primary before it has caught up, by an absence of the member's replacement.
  void switch_to_former_disk(uint32_t index, SimulatedDisk& former_disk);
  // Waits until `disk` has stored a new checkpoint, and so has a session.
  void wait_for_session(SimulatedDisk& disk);
  void complete_scrub();
  // Pauses the rebuild, and caps this and later controllers at 1 B/s. Cursors and marks then stay, as on a large disk.
  void set_repairs_held(bool is_held);

  void verify_volumes();
  // Waits for a healthy set, verifies the volumes and the parity, and verifies the volumes again without p disks.
  void verify_set();

 private:
  Task<> run_client(Duration interval);

  Cluster cluster_;
  Scheduler& scheduler_;
  Tenant tenant_;
  Node* node_ = nullptr;
  std::vector<SimulatedDisk*> member_disks_;
  std::vector<VolumeModel*> volumes_;
  std::vector<VolumeModel*> snapshots_;
  uint64_t segment_table_offset_ = 0;
  TaskGroup requests_;
  LoadReport load_report_;
  const PacerOptions pacer_options_ = cluster_.get_options().engine.pacer;
  bool is_load_running_ = false;
};

// Limits the rebuild so that it takes `duration` on a full set.
ClusterOptions limit_rebuild_rate(ClusterOptions options, Duration duration);
// Every set of at most `max_size` indexes below `index_count`, including the empty one.
std::vector<std::vector<uint32_t>> enumerate_subsets(uint32_t index_count, uint32_t max_size);

}  // namespace ecvol::simulator
