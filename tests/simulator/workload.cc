#include "simulator/workload.h"

#include <absl/strings/match.h>
#include <fmt/ranges.h>

#include <algorithm>
#include <set>

#include "engine/lane/records.h"
#include "simulator/checksum_area.h"

namespace ecvol::simulator {
namespace {

constexpr uint64_t kMaxVolumeCount = 5;
constexpr uint32_t kMaxRequestsPerNode = 48;
constexpr Duration kMeanRequestInterval = 1200us;

Task<Status> discard_value(Task<Result<uint64_t>> task) {
  co_return (co_await task).status();
}

}  // namespace

Workload::Workload(Cluster& cluster, Monitor& monitor)
    : cluster_(cluster),
      scheduler_(cluster.get_scheduler()),
      random_(scheduler_.get_random()),
      monitor_(monitor),
      tenant_(cluster),
      hot_block_count_(random_.draw_choice<uint64_t>({2, 8, 32, 1024})),
      max_burst_size_(random_.draw_choice<uint64_t>({2, 8, 40})),
      read_percent_(random_.draw_choice<uint64_t>({20, 40, 60})),
      large_request_percent_(random_.draw_choice<uint64_t>({1, 3, 10})),
      abandoned_write_percent_(random_.draw_choice<uint64_t>({0, 1, 5})),
      has_clones_(random_.draw_one_in(2)),
      has_snapshots_(mix_bits(cluster.get_options().seed) % 2 == 0),
      snapshot_operation_count_(has_snapshots_ ? random_.draw_choice<uint64_t>({1, 2, 6}) : 0) {
  // One layout for all volumes, so that a stale block of any volume has the CRC-32C of the expected one.
  if (!random_.draw_one_in(4))
    tenant_.set_self_checking_layout(kSelfCheckingLayouts[random_.draw_below(kSelfCheckingLayouts.size())]);
}

Task<> Workload::run() {
  is_stopped_ = false;
  TaskGroup generators;
  generators.spawn(generate_volume_operations());
  generators.spawn(generate_requests());
  co_await generators.join();
  co_await requests_.join();
}

Task<> Workload::generate_requests() {
  while (!is_stopped_) {
    const uint64_t burst_size = random_.draw_between(1, max_burst_size_);
    co_await sleep_for(random_.draw_duration({}, 2 * burst_size * kMeanRequestInterval));
    const std::vector<Node*> nodes = monitor_.get_claiming_nodes();
    for (uint64_t count = 0; count < burst_size && suspension_count_ == 0 && !volumes_.empty() && !nodes.empty();
         ++count) {
      Node& node = *random_.draw_element(nodes);
      VolumeModel& volume = !snapshots_.empty() && random_.draw_one_in(5) ? *random_.draw_element(snapshots_).model
                                                                          : *random_.draw_element(volumes_);
      if (node.call_count < kMaxRequestsPerNode) requests_.spawn(send_request(node, volume, draw_request(volume)));
      if (random_.draw_one_in(3)) co_await sleep_for(random_.draw_duration({}, 300us));
    }
  }
}

Request Workload::draw_request(const VolumeModel& volume) {
  RequestType type = random_.draw_one_in(20) ? RequestType::kGetAllocation : RequestType::kRead;
  if (random_.draw_below(100) >= read_percent_ && !volume.is_template) {
    type = random_.draw_one_in(8) ? RequestType::kWriteZeroes : RequestType::kWrite;
  }
  const uint64_t volume_block_count = volume.size / kBlockSize;
  const uint64_t first_block =
      random_.draw_below(random_.draw_one_in(2) ? std::min(hot_block_count_, volume_block_count) : volume_block_count);
  uint64_t block_count = random_.draw_one_in(3) ? random_.draw_between(2, 6) : 1;
  if (random_.draw_below(100) < large_request_percent_) {
    const uint64_t max_block_count = cluster_.get_options().format.max_request_size / kBlockSize;
    block_count = random_.draw_one_in(4) ? max_block_count : random_.draw_between(1, max_block_count);
    if (type == RequestType::kWriteZeroes && random_.draw_one_in(2)) block_count *= 3;
  }
  // Trims of a few extents release them, so that volumes exchange extents under every kind of fault.
  if (type == RequestType::kWriteZeroes && random_.draw_one_in(3))
    block_count = random_.draw_between(1, 3 * monitor_.get_status().extent_bytes / kBlockSize + 1);
  block_count = std::min(block_count, volume_block_count - first_block);
  uint64_t first_cell = 0;
  uint64_t end_cell = kCellBoundaries.size() - 1;
  if (random_.draw_one_in(5)) {
    first_cell = random_.draw_below(end_cell);
    end_cell = random_.draw_between(block_count == 1 ? first_cell + 1 : 1, end_cell);
  }
  const uint64_t offset = first_block * kBlockSize + kCellBoundaries[first_cell];
  Request request{type, offset, (first_block + block_count - 1) * kBlockSize + kCellBoundaries[end_cell] - offset};
  request.has_zero_payload = type == RequestType::kWrite && random_.draw_one_in(16);
  if (type == RequestType::kRead && volume.origin != nullptr && random_.draw_one_in(2))
    request.change_base = draw_change_base(volume);
  const bool is_write = type == RequestType::kWrite || type == RequestType::kWriteZeroes;
  if (is_write && random_.draw_below(100) < abandoned_write_percent_) {
    request.late_arrival_delay = random_.draw_duration({}, random_.draw_choice<Duration>({100us, 5ms, 100ms}));
  }
  return request;
}

Task<> Workload::send_request(Node& node, VolumeModel& volume, Request request) {
  const TimePoint start_time = get_time();
  const Status status = co_await tenant_.send_request(node, volume, request);
  ++scheduler_.get_counters()[status.ok() ? "requests.successful" : "requests.failed"];
  if (volume.origin != nullptr) ++scheduler_.get_counters()[status.ok() ? "snapshots.read" : "snapshots.read_failed"];
  if (status.ok()) {
    ++successful_request_count_;
  } else if (absl::IsNotFound(status) && request.change_base != nullptr) {
    // Either of the two may be gone. verify_snapshots() repeats the query for those that remain.
  } else if (volume.origin == nullptr || !is_snapshot_error_permitted(volume, status)) {
    check_error(node, status, start_time);
  }
}

void Workload::check_error(const Node& node, const Status& status, TimePoint start_time) {
  if (is_undecided(status) && (node.is_crashed || monitor_.were_disks_unavailable_since(start_time))) return;
  if (status.code() == ErrorCode::kDataLoss && monitor_.were_rows_unreadable_since(start_time)) return;
  if (monitor_.is_data_loss_permitted() && (is_undecided(status) || status.code() == ErrorCode::kDataLoss)) return;
  if (status.code() == ErrorCode::kAborted && &node != monitor_.get_active_node()) return;
  if (status.code() == ErrorCode::kAborted) {
    // The term may have ended since the last poll. The monitor fails the run unless that had a cause.
    monitor_.poll_status();
    if (monitor_.was_outage_since(start_time)) return;
  }
  scheduler_.report_violation("P4: a request to host {} from {} s ago failed with {} members lost: {}; status: {}",
                              node.host, to_seconds(get_time() - start_time), monitor_.count_lost_members(),
                              status.ToString(), describe_status(monitor_.get_status()));
}

Task<> Workload::generate_volume_operations() {
  const auto max_interval = random_.draw_choice<Duration>({100ms, 400ms, 1s}) / (has_clones_ || has_snapshots_ ? 3 : 1);
  while (!is_stopped_) {
    co_await sleep_for(random_.draw_duration({}, volumes_.size() < 2 ? 10ms : max_interval));
    if (suspension_count_ > 0 || is_stopped_) continue;
    is_volume_operation_running_ = true;
    const uint64_t choice = random_.draw_below(4);
    if (has_snapshots_ && !volumes_.empty() && random_.draw_one_in(2)) {
      uint64_t count = random_.draw_between(1, snapshot_operation_count_);
      while (count-- > 0 && !volumes_.empty() && suspension_count_ == 0) co_await run_snapshot_operation();
    } else if (has_clones_ && !volumes_.empty() && !random_.draw_one_in(3)) {
      co_await run_clone_operation();
    } else if (volumes_.empty() || (choice < 2 && volumes_.size() < kMaxVolumeCount)) {
      co_await create_volume();
    } else if (choice == 2) {
      co_await resize_volume();
    } else {
      co_await delete_volume(*random_.draw_element(volumes_));
    }
    is_volume_operation_running_ = false;
  }
}

uint64_t Workload::draw_growth() {
  return kBlockSize * random_.draw_between(1, monitor_.get_status().capacity_bytes / kBlockSize /
                                                  (has_snapshots_ ? 8
                                                   : has_clones_  ? 5
                                                                  : 3));
}

std::string Workload::draw_unused_name() {
  std::string name;
  do {
    name = fmt::format("volume{}", random_.draw_below(kMaxVolumeCount + 1));
  } while (std::ranges::count(volumes_, name, &VolumeModel::name) > 0);
  return name;
}

Task<> Workload::create_volume() {
  const std::string name = draw_unused_name();
  const uint64_t size = draw_growth();
  const Status status = co_await repeat_until_decided(
      fmt::format("create {} size={}", name, size),
      [&](Controller& controller) { return controller.create_volume(name, size); }, ErrorCode::kAlreadyExists);
  if (status.ok()) volumes_.push_back(&tenant_.add_volume(name, size));
}

Task<> Workload::resize_volume() {
  VolumeModel& volume = *random_.draw_element(volumes_);
  if (volume.is_template) co_return;
  const uint64_t size = volume.size + draw_growth();
  const Status status = co_await repeat_until_decided(
      fmt::format("resize {} size={}", volume.name, size),
      [&](Controller& controller) { return controller.resize_volume(volume.name, size); }, ErrorCode::kOk);
  if (status.ok()) volume.size = size;
}

Task<> Workload::close_volume(VolumeModel& volume) {
  std::erase(volumes_, &volume);
  while (volume.request_count > 0) co_await sleep_for(1ms);
  for (Node* node : cluster_.get_running_nodes()) node->open_volumes.erase(volume.name);
}

Task<> Workload::delete_volume(VolumeModel& volume) {
  while (!list_clones(volume).empty()) {
    VolumeModel& clone = *list_clones(volume).front();
    if (random_.draw_one_in(2)) co_await flatten_volume(clone);
    if (clone.source != nullptr) co_await delete_volume(clone);
  }
  forget_snapshots(volume);
  co_await close_volume(volume);
  const Status status = co_await repeat_until_decided(
      "delete " + volume.name,
      [&](Controller& controller) { return controller.delete_volume(volume.name, has_snapshots_); },
      ErrorCode::kNotFound);
  if (!status.ok()) scheduler_.fail("delete_volume failed: {}", status.ToString());
}

std::vector<VolumeModel*> Workload::list_clones(const VolumeModel& source) const {
  std::vector<VolumeModel*> clones = volumes_;
  std::erase_if(clones, [&](const VolumeModel* volume) { return volume->source != &source; });
  return clones;
}

Task<> Workload::run_clone_operation() {
  VolumeModel& volume = *random_.draw_element(volumes_);
  if (volume.source != nullptr) {
    if (random_.draw_one_in(4)) co_await flatten_volume(volume);
  } else if (const auto source = std::ranges::find_if(volumes_, &VolumeModel::is_template); source != volumes_.end()) {
    co_await clone_volume(**source);
  } else {
    co_await freeze_volume(volume);
    if (volume.is_template) co_await clone_volume(volume);
  }
}

Task<> Workload::freeze_volume(VolumeModel& volume) {
  co_await close_volume(volume);
  const VolumeInfo info = co_await attempt_operation(
      "freeze", volume, [&](Controller& controller) { return controller.freeze_volume(volume.name); });
  volume.is_template = info.attributes.contains(kTemplateAttribute);
  volumes_.push_back(&volume);
}

Task<> Workload::clone_volume(const VolumeModel& source) {
  if (volumes_.size() == kMaxVolumeCount) co_return;
  std::vector<std::string> names = {draw_unused_name()};
  if (const std::string name = draw_unused_name(); name != names.front() && volumes_.size() + 2 <= kMaxVolumeCount)
    names.push_back(name);
  const Status status = co_await repeat_until_decided(
      fmt::format("clone {} {}", source.name, fmt::join(names, " ")),
      [&](Controller& controller) { return controller.clone_volume(source.name, names); }, ErrorCode::kAlreadyExists);
  if (!status.ok()) co_return;
  for (const std::string& name : names) volumes_.push_back(&tenant_.add_clone(source, name));
}

Task<> Workload::flatten_volume(VolumeModel& volume) {
  const VolumeInfo info = co_await attempt_operation(
      "flatten", volume, [&](Controller& controller) { return discard_value(controller.flatten_volume(volume.name)); });
  if (info.template_name.empty()) volume.source = nullptr;
}

Task<VolumeInfo> Workload::attempt_operation(std::string verb, const VolumeModel& volume, VolumeOperation operation) {
  if (Node* const node = monitor_.get_active_node()) {
    const TimePoint start_time = get_time();
    scheduler_.trace("host {} {} {} starts", node->host, verb, volume.name);
    const Status status = co_await cluster_.call_node(*node, operation(*node->controller));
    scheduler_.trace("host {} {} {} ends: {}", node->host, verb, volume.name, status.ToString());
    ++scheduler_.get_counters()["volumes." + verb + (status.ok() ? "" : "_failed")];
    if (!status.ok()) check_error(*node, status, start_time);
  }
  co_return co_await inspect_volume(volume);
}

Task<VolumeInfo> Workload::inspect_volume(const VolumeModel& volume) {
  // An editor runs after every earlier change has committed.
  VolumeInfo info;
  const AttributeEditor copy_info = [&](const VolumeInfo& current) {
    info = current;
    return Status();
  };
  std::ignore = co_await repeat_until_decided(
      "inspect " + volume.name,
      [&](Controller& controller) { return controller.update_volume_attributes(volume.name, copy_info); },
      ErrorCode::kOk);
  co_return info;
}

// Returns OK or kResourceExhausted. `repetition_code` is the answer if an earlier, undecided attempt took effect.
Task<Status> Workload::repeat_until_decided(std::string description, VolumeOperation operation,
                                            ErrorCode repetition_code) {
  for (bool was_attempted = false;; co_await sleep_for(5ms)) {
    Node* const node = monitor_.get_active_node();
    if (node == nullptr) continue;
    const TimePoint start_time = get_time();
    scheduler_.trace("host {} {} starts", node->host, description);
    const Status status = co_await cluster_.call_node(*node, operation(*node->controller));
    scheduler_.trace("host {} {} ends: {}", node->host, description, status.ToString());
    if (status.code() == ErrorCode::kResourceExhausted) co_return status;
    if (status.ok() || (was_attempted && status.code() == repetition_code)) break;
    check_error(*node, status, start_time);
    was_attempted = true;
  }
  ++scheduler_.get_counters()["volumes." + description.substr(0, description.find(' '))];
  co_return Status();
}

Task<> Workload::overwrite_bad_blocks(Node& node, bool were_discarded) {
  const Result<std::vector<BadBlock>> blocks =
      co_await cluster_.call_node(node, node.controller->list_bad_blocks(100'000));
  if (!blocks.ok()) scheduler_.fail("list_bad_blocks failed: {}", blocks.status().ToString());
  std::set<std::string> template_names;
  for (const BadBlock& block : *blocks) {
    if (co_await try_free_log_block(node, block)) continue;
    const auto volume = std::ranges::find(volumes_, block.volume_name, &VolumeModel::name);
    if (volume == volumes_.end()) scheduler_.fail("a bad block is in the unknown volume '{}'", block.volume_name);
    if ((*volume)->is_template) template_names.insert(block.volume_name);
    for (VolumeModel* target : (*volume)->is_template ? list_clones(**volume) : std::vector{*volume}) {
      // A snapshot keeps a write from replacing a bad block that may return (N10).
      if (!were_discarded) co_await delete_snapshots_of(target->name);
      co_await overwrite_block(node, *target, block.offset);
    }
  }
  for (const std::string& name : template_names) {
    VolumeModel& source = **std::ranges::find(volumes_, name, &VolumeModel::name);
    for (VolumeModel* clone : list_clones(source)) {
      while (clone->source != nullptr) co_await flatten_volume(*clone);
    }
    co_await delete_volume(source);
    while (node.controller->get_status().freeing_bytes != 0) co_await sleep_for(5ms);
  }
}

Task<> Workload::overwrite_block(Node& node, VolumeModel& volume, uint64_t block_offset) {
  Status status = co_await tenant_.send_request(node, volume, {RequestType::kWrite, block_offset, kBlockSize});
  if (absl::StrContains(status.message(), "which a snapshot needs")) {
    // The discard has left the block, so it must have two values. The snapshots would share a wrong choice.
    co_await delete_snapshots_of(volume.name);
    const std::string& name = volume.source != nullptr ? volume.source->name : volume.name;
    const auto resolve_block = [&](const std::string& owner) {
      return cluster_.call_node(node,
                                node.controller->resolve_bad_block(owner, block_offset, BadBlockChoice::kDecoded));
    };
    status = co_await resolve_block(volume.name);
    if (!status.ok()) status = co_await resolve_block(name);
    if (status.ok())
      status = co_await tenant_.send_request(node, volume, {RequestType::kWrite, block_offset, kBlockSize});
  }
  const uint64_t max_held_count = std::min<uint64_t>(
      kMaxRecordRunCount, compute_cluster_layout(cluster_.get_options()).get_max_record_block_count());
  if (absl::IsUnavailable(status) && node.controller->get_status().undestageable_bytes >= max_held_count * kBlockSize) {
    // The lane holds too many blocks of damaged rows, and only a write of whole rows adds none (J15).
    const FormatOptions& format = cluster_.get_options().format;
    const uint64_t stripe_size = format.data_count * format.strip_size;
    const uint64_t offset = block_offset / stripe_size * stripe_size;
    const RequestType type = stripe_size > format.max_request_size ? RequestType::kWriteZeroes : RequestType::kWrite;
    status = co_await tenant_.send_request(node, volume, {type, offset, std::min(stripe_size, volume.size - offset)});
  }
  if (!status.ok()) scheduler_.fail("overwriting a bad block failed: {}", status.ToString());
  ++scheduler_.get_counters()["operator.overwrite_bad_block"];
}

Task<> Workload::verify_volumes(Node& node) {
  const Result<std::vector<VolumeInfo>> infos = co_await cluster_.call_node(node, node.controller->list_volumes());
  if (!infos.ok()) scheduler_.fail("list_volumes failed: {}", infos.status().ToString());
  if (infos->size() != volumes_.size())
    scheduler_.fail("{} volumes exist, expected {}", infos->size(), volumes_.size());
  for (VolumeModel* volume : volumes_) {
    const auto info = std::ranges::find(*infos, volume->name, &VolumeInfo::name);
    if (info == infos->end() || info->size_bytes != volume->size) {
      scheduler_.fail("volume {} with size {} is not listed", volume->name, volume->size);
    }
    if (info->attributes.contains(kTemplateAttribute) != volume->is_template ||
        info->template_name != (volume->source != nullptr ? volume->source->name : "")) {
      scheduler_.fail("volume {} has the wrong role; its template is '{}'", volume->name, info->template_name);
    }
    const Status status = co_await tenant_.verify_volume(node, *volume);
    if (!status.ok()) scheduler_.fail("P1: volume {} is unreadable: {}", volume->name, status.ToString());
    co_await verify_snapshots(node, *volume, *info);
  }
}

}  // namespace ecvol::simulator
