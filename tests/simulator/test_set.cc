#include "simulator/test_set.h"

#include <algorithm>
#include <cstring>

#include "engine/journal/segment_map.h"
#include "simulator/checksum_area.h"

namespace ecvol::simulator {
namespace {

Task<> store_result(Task<Status> task, std::shared_ptr<std::optional<Status>> result) {
  *result = co_await task;
}

Task<Status> read_unchecked(Controller& controller, std::string name, uint64_t offset, MutableBytes buffer) {
  const Result<std::shared_ptr<Volume>> volume = co_await controller.open_volume(std::move(name));
  if (!volume.ok()) co_return volume.status();
  co_return co_await (*volume)->read_bytes(offset, buffer);
}

}  // namespace

TestSet::TestSet(ClusterOptions options) : cluster_(options), scheduler_(cluster_.get_scheduler()), tenant_(cluster_) {
  for (SimulatedDisk& disk : cluster_.get_disks()) member_disks_.push_back(&disk);
  cluster_.format_disks();
  const Layout layout = read_superblock(get_disk(0))->layout;
  segment_table_offset_ = SegmentMap(layout, /*has_table=*/true).get_entry_offset(0);
  start_controller();
  wait_for_state(SetState::kHealthy);
}

TestSet::~TestSet() {
  // They may refer to local variables of the test, which are already destroyed.
  cluster_.clear_observers();
  cluster_.crash_all_controllers();
  stop_load();
}

std::vector<std::string> TestSet::get_member_addresses() {
  std::vector<std::string> addresses;
  addresses.reserve(member_disks_.size());
  for (const SimulatedDisk* disk : member_disks_) addresses.push_back(cluster_.get_address(*disk));
  return addresses;
}

bool TestSet::is_in_stripe_area(const OperationInfo& operation) const {
  const DiskDescription& layout = cluster_.get_layout();
  const uint64_t offset = operation.first_block * kBlockSize;
  return operation.operation != DiskOperation::kFlush && offset >= layout.stripe_area_offset &&
         offset < layout.stripe_area_offset + layout.stripe_area_size;
}

bool TestSet::is_in_volume_area(const OperationInfo& operation) const {
  return is_in_stripe_area(operation) && VolumeArea(cluster_).contains(operation.first_block);
}

bool TestSet::is_data_record_write(const OperationInfo& operation) const {
  const DiskDescription& layout = cluster_.get_layout();
  const uint64_t offset = operation.first_block * kBlockSize;
  return operation.is_write() && operation.traffic_class == TrafficClass::kForeground &&
         offset >= layout.journal_offset && offset < segment_table_offset_;
}

void TestSet::set_delay_function(const SimulatedDisk::DelayFunction& function) {
  for (SimulatedDisk& disk : cluster_.get_disks()) disk.set_delay_function(function);
}

void TestSet::require_ok(const Status& status, std::source_location location) {
  if (!status.ok()) scheduler_.fail("{}:{}: {}", location.file_name(), location.line(), status.ToString());
}

void TestSet::wait_until(const std::function<bool(const SetStatus&)>& predicate, std::source_location location) {
  const TimePoint deadline = scheduler_.get_time() + 30s;
  while (!predicate(get_status())) {
    if (scheduler_.get_time() > deadline) {
      scheduler_.fail("{}:{}: timeout; status: {}", location.file_name(), location.line(),
                      describe_status(get_status()));
    }
    run_for(2ms);
  }
}

void TestSet::wait_for_state(SetState state, std::source_location location) {
  wait_until([&](const SetStatus& status) { return status.state == state; }, location);
}

void TestSet::wait_for_member_state(uint32_t index, MemberState state, std::source_location location) {
  wait_until([&](const SetStatus& status) { return status.is_active && status.members[index].state == state; },
             location);
}

void TestSet::wait_until_destaged() {
  run_for(25ms);
  wait_until([](const SetStatus& status) { return is_serving(status) && status.destage_backlog_bytes == 0; });
  run_for(cluster_.get_options().engine.lease_duration);
}

VolumeModel& TestSet::create_volume(const std::string& name, uint64_t size) {
  require_ok(call(get_controller().create_volume(name, size)));
  return *volumes_.emplace_back(&tenant_.add_volume(name, size));
}

VolumeModel& TestSet::create_full_volume() {
  VolumeModel& volume = create_volume("full", get_status().free_bytes);
  fill_volume(volume);
  wait_until_destaged();
  return volume;
}

Status TestSet::freeze_volume(VolumeModel& volume) {
  node_->open_volumes.erase(volume.name);
  return call(get_controller().freeze_volume(volume.name));
}

Status TestSet::delete_volume(VolumeModel& volume) {
  node_->open_volumes.erase(volume.name);
  ECVOL_RETURN_IF_ERROR(call(get_controller().delete_volume(volume.name)));
  std::erase(volumes_, &volume);
  return {};
}

VolumeModel& TestSet::clone_volume(const VolumeModel& source, const std::string& name) {
  require_ok(call(get_controller().clone_volume(source.name, {name})));
  return *volumes_.emplace_back(&tenant_.add_clone(source, name));
}

Status TestSet::flatten_volume(const VolumeModel& volume) {
  Result<uint64_t> remaining_size = volume.size;
  while (remaining_size.ok() && *remaining_size != 0)
    remaining_size = call(get_controller().flatten_volume(volume.name));
  return remaining_size.status();
}

std::vector<VolumeModel*> TestSet::create_snapshots(const std::string& name, const std::vector<VolumeModel*>& volumes) {
  std::vector<SnapshotStart> starts;
  std::vector<std::string> volume_names;
  for (VolumeModel* volume : volumes) {
    starts.push_back(tenant_.start_snapshot(*volume));
    volume_names.push_back(volume->name);
  }
  require_ok(call(get_controller().create_snapshots(name, volume_names, /*unix_seconds=*/1)));
  std::vector<VolumeModel*> snapshots = tenant_.add_snapshots(name, starts);
  snapshots_.insert(snapshots_.end(), snapshots.begin(), snapshots.end());
  return snapshots;
}

Status TestSet::delete_snapshot(const VolumeModel& snapshot) {
  forget_snapshot(snapshot);
  return call(get_controller().delete_snapshots(snapshot.get_snapshot_name(), {snapshot.origin->name}));
}

Status TestSet::write_blocks(VolumeModel& volume, uint64_t first_block, uint64_t block_count) {
  return scheduler_.run_task(
      tenant_.send_request(*node_, volume, {RequestType::kWrite, first_block * kBlockSize, block_count * kBlockSize}));
}

Status TestSet::read_blocks(VolumeModel& volume, uint64_t first_block, uint64_t block_count) {
  return scheduler_.run_task(
      tenant_.send_request(*node_, volume, {RequestType::kRead, first_block * kBlockSize, block_count * kBlockSize}));
}

std::shared_ptr<std::optional<Status>> TestSet::start_request(VolumeModel& volume, Request request) {
  auto result = std::make_shared<std::optional<Status>>();
  requests_.spawn_on(scheduler_.get_main_executor(),
                     store_result(tenant_.send_request(*node_, volume, request), result));
  return result;
}

void TestSet::fill_volume(VolumeModel& volume) {
  const uint64_t max_count = cluster_.get_options().format.max_request_size / kBlockSize;
  for (uint64_t block = 0; block < volume.size / kBlockSize; block += max_count) {
    require_ok(write_blocks(volume, block, std::min(max_count, volume.size / kBlockSize - block)));
  }
}

Home TestSet::find_home(VolumeModel& volume, uint64_t block) {
  std::vector<uint8_t> content(kBlockSize);
  require_ok(call(read_unchecked(get_controller(), volume.name, block * kBlockSize, content)));
  const DiskDescription& layout = cluster_.get_layout();
  for (uint32_t index = 0; index < member_disks_.size(); ++index) {
    for (uint64_t offset = 0; offset < layout.stripe_area_size; offset += kBlockSize) {
      const uint64_t disk_block = (layout.stripe_area_offset + offset) / kBlockSize;
      const uint8_t* const stored = get_content(get_disk(index).get_media().get_block(disk_block));
      if (std::memcmp(stored, content.data(), kBlockSize) == 0) return {index, disk_block};
    }
  }
  scheduler_.fail("block {} of volume {} is on no member", block, volume.name);
}

void TestSet::start_load(uint32_t client_count, Duration interval) {
  is_load_running_ = true;
  load_report_ = {};
  for (uint32_t index = 0; index < client_count; ++index) {
    requests_.spawn_on(scheduler_.get_main_executor(), run_client(interval));
  }
}

Task<> TestSet::run_client(Duration interval) {
  Random& random = scheduler_.get_random();
  while (is_load_running_) {
    VolumeModel& volume = *random.draw_element(volumes_);
    const Request request{random.draw_one_in(3) ? RequestType::kRead : RequestType::kWrite,
                          random.draw_below(volume.size / kBlockSize) * kBlockSize, kBlockSize};
    const TimePoint start_time = get_time();
    const Status status = co_await tenant_.send_request(*node_, volume, request);
    ++(status.ok() ? load_report_.success_count : load_report_.error_count);
    load_report_.max_latency = std::max(load_report_.max_latency, get_time() - start_time);
    co_await sleep_for(random.draw_duration({}, status.ok() ? 2 * interval : 5ms));
  }
}

TestSet::LoadReport TestSet::stop_load() {
  is_load_running_ = false;
  scheduler_.run_task(requests_.join());
  return load_report_;
}

void TestSet::crash_and_discard_caches() {
  crash_controller();
  for (SimulatedDisk& disk : cluster_.get_disks()) disk.get_media().discard_volatile_writes();
}

void TestSet::restart_controller() {
  crash_controller();
  start_controller();
  wait_until(is_serving);
}

void TestSet::restart_and_accept_checksum_loss() {
  crash_controller();
  start_controller();
  accept_checksum_loss_until_serving();
}

void TestSet::accept_checksum_loss_until_serving() {
  wait_until([this](const SetStatus& status) {
    // The wait may have ended since the status was reported.
    if (status.reason.find("checksum") != std::string::npos && status.state == SetState::kUnavailable)
      std::ignore = call(get_controller().accept_journal_loss());
    return is_serving(status);
  });
}

Node& TestSet::depose_controller() {
  Node& old_node = get_node();
  for (uint32_t index = 0; index < get_cluster().get_member_count(); ++index) {
    get_disk(index).set_link_state(old_node.host, LinkState::kCutOff);
  }
  start_controller();
  wait_for_state(SetState::kHealthy);
  return old_node;
}

void TestSet::remove_member(uint32_t index) {
  get_disk(index).power_off();
  wait_for_member_state(index, MemberState::kAbsent);
}

SimulatedDisk& TestSet::replace_member(uint32_t index, Controller::ReplaceOptions options) {
  const std::string address = cluster_.add_disk();
  member_disks_[index] = &cluster_.get_disk(address);
  require_ok(call(get_controller().replace_disk(index, address, options)));
  return get_disk(index);
}

void TestSet::switch_to_former_disk(uint32_t index, SimulatedDisk& former_disk) {
  get_disk(index).power_off();
  former_disk.power_on();
  wait_until([&](const SetStatus& status) {
    return status.members[index].address == cluster_.get_address(former_disk) && status.members[index].is_reachable;
  });
  get_disk(index).power_on();
  wait_for_session(get_disk(index));
}

void TestSet::wait_for_session(SimulatedDisk& disk) {
  const CheckpointId id = read_superblock(disk).value().checkpoint.id;
  wait_until([&](const SetStatus&) { return read_superblock(disk).value().checkpoint.id > id; });
}

void TestSet::complete_scrub() {
  const uint64_t completed_count = get_status().scrub.completed_count;
  require_ok(call(get_controller().start_scrub(1)));
  wait_until([&](const SetStatus& status) { return status.scrub.completed_count > completed_count; });
}

void TestSet::set_repairs_held(bool is_held) {
  PacerOptions options = pacer_options_;
  if (is_held) options.max_bytes_per_second = 1;
  cluster_.set_next_pacer_options(options);
  if (is_held) require_ok(get_controller().set_pacer_options(options));
  require_ok(call(get_controller().set_rebuild_paused(is_held)));
  if (!is_held) require_ok(get_controller().set_pacer_options(options));
}

void TestSet::verify_volumes() {
  for (const std::vector<VolumeModel*>* volumes : {&volumes_, &snapshots_}) {
    for (VolumeModel* volume : *volumes) require_ok(scheduler_.run_task(tenant_.verify_volume(*node_, *volume)));
  }
}

void TestSet::verify_set() {
  stop_load();
  run_for(25ms);
  wait_for_state(SetState::kHealthy);
  verify_volumes();
  for (Node* node : cluster_.get_running_nodes()) {
    if (node != node_) cluster_.crash_controller(*node);
  }
  scheduler_.run_task(cluster_.stop_and_check_parity(*node_, get_member_addresses()));
  node_ = scheduler_.run_task(cluster_.start_without_p_disks(get_member_addresses()));
  verify_volumes();
}

ClusterOptions limit_rebuild_rate(ClusterOptions options, Duration duration) {
  options.engine.pacer.max_bytes_per_second =
      static_cast<double>(compute_cluster_layout(options).get_row_count() * kBlockSize) / to_seconds(duration);
  options.engine.pacer.min_bytes_per_second = options.engine.pacer.max_bytes_per_second;
  return options;
}

std::vector<std::vector<uint32_t>> enumerate_subsets(uint32_t index_count, uint32_t max_size) {
  std::vector<std::vector<uint32_t>> subsets(1);
  for (uint32_t index = 0; index < index_count; ++index) {
    for (size_t position = 0, count = subsets.size(); position < count; ++position) {
      if (subsets[position].size() == max_size) continue;
      subsets.push_back(subsets[position]);
      subsets.back().push_back(index);
    }
  }
  return subsets;
}

}  // namespace ecvol::simulator
