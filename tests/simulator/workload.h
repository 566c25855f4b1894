// Random tenant requests and volume operations.
#pragma once

#include "simulator/monitor.h"
#include "simulator/tenant.h"

namespace ecvol::simulator {

class Workload {
 public:
  Workload(Cluster& cluster, Monitor& monitor);

  // Runs until stop() is called and every request has ended.
  Task<> run();
  void stop() { is_stopped_ = true; }
  // No operation starts between suspend() and the matching resume().
  void suspend() { ++suspension_count_; }
  void resume() { --suspension_count_; }
  bool is_idle() const { return requests_.get_task_count() == 0 && !is_volume_operation_running_; }
  uint64_t get_successful_request_count() const { return successful_request_count_; }

  Task<> overwrite_bad_blocks(Node& node);
  // Fails the run unless `node` lists exactly the expected volumes and all their blocks read correctly.
  Task<> verify_volumes(Node& node);

 private:
  using VolumeOperation = std::function<Task<Status>(Controller&)>;

  Task<> generate_requests();
  Request draw_request(const VolumeModel& volume);
  Task<> send_request(Node& node, VolumeModel& volume, Request request);
  void check_error(const Node& node, const Status& status, TimePoint start_time);

  Task<> generate_volume_operations();
  Task<> create_volume();
  Task<> resize_volume();
  Task<> delete_volume();
  uint64_t draw_growth();
  Task<Status> repeat_until_decided(std::string description, VolumeOperation operation, ErrorCode repetition_code);

  Cluster& cluster_;
  Scheduler& scheduler_;
  Random& random_;
  Monitor& monitor_;
  Tenant tenant_;
  std::vector<VolumeModel*> volumes_;
  TaskGroup requests_;
  // The traffic's shape, which differs by seed.
  const uint64_t hot_block_count_;
  const uint64_t max_burst_size_;
  const uint64_t read_percent_;
  const uint64_t large_request_percent_;
  const uint64_t abandoned_write_percent_;
  uint64_t successful_request_count_ = 0;
  uint32_t suspension_count_ = 0;
  bool is_volume_operation_running_ = false;
  bool is_stopped_ = false;
};

}  // namespace ecvol::simulator
