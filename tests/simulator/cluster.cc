#include "simulator/cluster.h"

#include <fmt/ranges.h>

#include <algorithm>
#include <cstring>

#include "simulator/checksum_area.h"

namespace ecvol::simulator {

ClusterOptions make_cluster_options(uint32_t data_count, uint32_t parity_count, uint64_t seed) {
  return {.seed = seed,
          .is_tracing = std::getenv("ECVOL_SIMULATOR_TRACE") != nullptr,
          .format = {.data_count = data_count,
                     .parity_count = parity_count,
                     .strip_size = 8 * kKiB,
                     .extent_stripe_count = 2,
                     .segment_size = 32 * kKiB,
                     .segment_count = 96,
                     .state_log_size = 64 * kKiB,
                     .max_request_size = 256 * kKiB,
                     .max_volume_count = 16,
                     .checksum_table = ChecksumTableOptions{}},
          .engine = {.io_timeout = 450ms,
                     .absence_timeout = 100ms,
                     .reconnect_grace = 5ms,
                     .spare_timeout = 300ms,
                     .lease_duration = 75ms,
                     .checkpoint_interval = 5ms,
                     .destage_delay = 5ms,
                     .rebuild_window_size = 32 * kKiB}};
}

Cluster::Cluster(ClusterOptions options)
    : options_(options), scheduler_(options.seed, options.is_tracing), superblock_slots_(2 * kSuperblockSlotSize) {
  // The set keeps the parts of the table that it is formatted with, until upgrade_controllers().
  if (options_.format.checksum_table) options_.engine.added_checksum_table = options_.format.checksum_table;
  for (uint32_t index = 0; index < get_member_count(); ++index) add_disk();
}

Cluster::~Cluster() {
  crash_handlers_.clear();
  observers_.clear();
  crash_all_controllers();
  scheduler_.run_task(ending_processes_.join());
}

uint64_t Cluster::get_disk_size() const {
  return compute_cluster_layout(options_).get_required_disk_size() + kDiskEdgeSize;
}

std::string Cluster::add_disk(uint64_t size) {
  const std::string name = fmt::format("disk{}", disks_.size());
  SimulatedDisk& disk =
      disks_.emplace_back(scheduler_, name, size == 0 ? get_disk_size() : size, options_.disk_latency);
  disk.set_local(options_.has_local_disks);
  disk.set_observer([this](SimulatedDisk& source, const OperationInfo& operation) {
    check_checkpoint(source, operation);
    for (const SimulatedDisk::Observer& observer : observers_) observer(source, operation);
  });
  disk.set_reservation_observer([this](SimulatedDisk& source, uint64_t key, ReservationEvent event) {
    if (absence_check_) absence_check_->record_reservation(key, event, read_superblock(source));
  });
  for (const Node& node : nodes_) {
    if (node.is_crashed) disk.ban_host(node.host);
  }
  return address_map_.emplace(fmt::format("nbd://{}:1", name), &disk).first->first;
}

std::string Cluster::add_alias(SimulatedDisk& disk, uint32_t port) {
  return address_map_.emplace(fmt::format("nbd://{}:{}", disk.get_name(), port), &disk).first->first;
}

void Cluster::check_checkpoint(SimulatedDisk& disk, const OperationInfo& operation) {
  if (absence_check_ && disk.is_full() && operation.is_write()) {
    // The controller's 4 absence timeouts start with the reply, and end before the checkpoint that shows the progress.
    if (const Result<Superblock> full = read_superblock(disk); full.ok())
      absence_check_->record_full_disk(full->disk_uuid, scheduler_.get_time() + 6 * options_.engine.absence_timeout);
  }
  if (operation.operation != DiskOperation::kWrite || operation.first_block >= kStateLogOffset / kBlockSize) return;
  if (absence_check_ && disk.has_delay_function()) {
    if (const Result<Superblock> delayed = read_superblock(disk); delayed.ok())
      absence_check_->record_delay(delayed->disk_uuid);
  }
  // Decoding is slow, and a committed checkpoint is written k times.
  if (++superblock_write_count_ % options_.format.data_count != 0) return;
  for (uint64_t index = 0; index < operation.block_count; ++index) {
    std::memcpy(&superblock_slots_[index * kBlockSize],
                get_content(disk.get_media().get_block(operation.first_block + index)), kBlockSize);
  }
  const Result<Superblock> superblock = decode_superblock_slots(superblock_slots_);
  if (!superblock.ok() || !superblock->has_checkpoint()) return;
  const auto members = std::span(superblock->checkpoint.slots).first(superblock->layout.get_member_count());
  const auto out_of_sync_count = std::ranges::count(members, true, &MemberRecord::is_out_of_sync);
  if (out_of_sync_count > superblock->layout.parity_count) {
    scheduler_.fail("M3: a checkpoint on {} records {} members as out of sync", disk.get_name(), out_of_sync_count);
  }
  if (absence_check_) absence_check_->check_checkpoint(superblock->checkpoint, superblock->layout);
}

std::string Cluster::get_address(const SimulatedDisk& disk) const {
  return std::ranges::find(address_map_, &disk, &AddressMap::value_type::second)->first;
}

std::vector<std::string> Cluster::get_all_addresses() const {
  std::vector<std::string> addresses;
  addresses.reserve(disks_.size());
  for (const SimulatedDisk& disk : disks_) addresses.push_back(get_address(disk));
  return addresses;
}

void Cluster::swap_addresses(SimulatedDisk& first, SimulatedDisk& second) {
  first.change_address();
  second.change_address();
  std::swap(address_map_[get_address(first)], address_map_[get_address(second)]);
}

void Cluster::format_disks() {
  std::vector<std::string> addresses = get_all_addresses();
  addresses.resize(get_member_count());
  const Result<FormatReport> report =
      scheduler_.run_task(format_set(connector_, addresses, options_.format, [](uint64_t, uint64_t) {}));
  if (!report.ok()) scheduler_.fail("format_set failed: {}", report.status().ToString());
  Result<DiskDescription> description = scheduler_.run_task(examine_disk(connector_, addresses.front()));
  if (!description.ok()) scheduler_.fail("examine_disk failed: {}", description.status().ToString());
  layout_ = std::move(*description);
}

ControllerExecutors Cluster::create_executors(Node& node) {
  if (options_.has_four_foreground_threads) {
    while (node.executors.size() < (options_.has_lane_executors ? 9 : 5))
      node.executors.push_back(&scheduler_.create_executor());
    const auto first = node.executors.begin();
    return {*first, {first + 1, first + 5}, {*first}, {*first}, {first + 5, node.executors.end()}};
  }
  if (options_.separate_destage_thread_count != 0) {
    while (node.executors.size() < 2 + options_.separate_destage_thread_count)
      node.executors.push_back(&scheduler_.create_executor());
    return {node.executors[0],
            {node.executors[1]},
            {node.executors.begin() + 2, node.executors.end()},
            {node.executors[0]}};
  }
  Random& random = scheduler_.get_random();
  for (uint64_t count = random.draw_between(1, 6); count > 0; --count) {
    node.executors.push_back(&scheduler_.create_executor());
  }
  const auto draw_executors = [&] {
    std::vector<Executor*> executors(node.executors.begin(), node.executors.end());
    random.shuffle_elements(executors);
    executors.resize(random.draw_between(1, std::min<uint64_t>(executors.size(), 3)));
    return executors;
  };
  return {node.executors.front(), draw_executors(), draw_executors(), draw_executors()};
}

Node& Cluster::start_controller(std::vector<std::string> addresses, KnownSet known_set) {
  if (addresses.empty()) {
    addresses = get_all_addresses();
    if (known_set.set_uuid.empty()) known_set.set_uuid = layout_.set.set_uuid;
  }
  scheduler_.get_random().shuffle_elements(addresses);
  Node& node = nodes_.emplace_back();
  node.host = nodes_.size();
  node.connector = std::make_unique<SimulatedConnector>(address_map_, node.host);
  node.controller =
      std::make_unique<Controller>(options_.engine, create_executors(node), *node.connector, std::move(addresses),
                                   [this, &node](const Event& event) {
                                     if (node.is_crashed) return;
                                     scheduler_.trace("host {} event {}: {}", node.host, event.type, event.message);
                                     ++scheduler_.get_counters()["event." + event.type];
                                     events_.push_back(event);
                                   });
  scheduler_.trace("host {} starts", node.host);
  node.controller->start(std::move(known_set));
  return node;
}

void Cluster::crash_controller(Node& node) {
  if (node.controller == nullptr || node.is_crashed) return;
  scheduler_.trace("host {} crashes", node.host);
  node.is_crashed = true;
  add_engine_counters(node);
  for (const auto& handler : crash_handlers_) handler(node);
  for (SimulatedDisk& disk : disks_) disk.ban_host(node.host);
  set_controller_paused(node, false);
  if (node.is_stopping) return;
  ending_processes_.spawn_on(scheduler_.get_main_executor(),
                             end_process(node, StopMode::kImmediate, std::make_shared<Status>()));
}

void Cluster::crash_all_controllers() {
  for (Node& node : nodes_) crash_controller(node);
}

Task<Status> Cluster::stop_controller(Node& node, StopMode mode) {
  scheduler_.trace("host {} stops", node.host);
  node.is_stopping = true;
  const auto result = std::make_shared<Status>();
  ending_processes_.spawn(end_process(node, mode, result));
  while (node.controller != nullptr) co_await sleep_for(1ms);
  co_return *result;
}

Task<> Cluster::end_process(Node& node, StopMode mode, std::shared_ptr<Status> result) {
  *result = co_await run_on(*node.executors.back(), node.controller->stop(mode));
  const TimePoint deadline = get_time() + 10s;
  while (node.call_count > 0) {
    if (get_time() > deadline) scheduler_.fail("{} calls of host {} outlive stop()", node.call_count, node.host);
    co_await sleep_for(1ms);
  }
  if (!node.is_crashed) add_engine_counters(node);
  node.open_volumes.clear();
  node.controller.reset();
}

void Cluster::add_engine_counters(const Node& node) {
  for (const auto& [name, value] : node.controller->get_status().counters) {
    scheduler_.get_counters()["engine." + name] += value;
  }
}

void Cluster::set_controller_paused(Node& node, bool is_paused) {
  if (node.is_paused == is_paused) return;
  scheduler_.trace("host {} {}", node.host, is_paused ? "is paused" : "resumes");
  node.paused_duration = node.get_paused_duration(scheduler_.get_time());
  node.pause_time = scheduler_.get_time();
  node.is_paused = is_paused;
  for (SimulatedExecutor* executor : node.executors) executor->set_paused(is_paused);
}

std::vector<Node*> Cluster::get_running_nodes() {
  std::vector<Node*> running_nodes;
  for (Node& node : nodes_) {
    if (node.is_running()) running_nodes.push_back(&node);
  }
  return running_nodes;
}

Task<> Cluster::stop_and_check_parity(Node& node, std::vector<std::string> member_addresses) {
  const Status status = co_await stop_controller(node, StopMode::kDrain);
  if (!status.ok()) scheduler_.fail("the clean stop failed: {}", status.ToString());
  // A clean stop leaves nothing in a volatile cache.
  for (SimulatedDisk& disk : disks_) disk.get_media().discard_volatile_writes();
  const Result<CheckReport> report = co_await check_set(connector_, member_addresses, [](uint64_t, uint64_t) {});
  if (!report.ok()) scheduler_.fail("check_set failed: {}", report.status().ToString());
  if (report->checked_row_count == 0) scheduler_.fail("check_set has checked no row");
  if (!report->orphaned_clones.empty())
    scheduler_.fail("V14: clone {} has no template", report->orphaned_clones.front());
  if (!report->damaged_snapshots.empty())
    scheduler_.fail("N3: snapshot {} needs a damaged undo log", report->damaged_snapshots.front());
  if (report->mismatched_row_count > 0) {
    scheduler_.fail(
        "P5: {} of {} rows have wrong parity or a wrong checksum, the first is row {}; wrong checksums by member: {}",
        report->mismatched_row_count, report->checked_row_count, report->first_mismatched_rows.at(0),
        fmt::join(report->corrupt_block_counts, " "));
  }
}

Task<Node*> Cluster::start_without_p_disks(std::vector<std::string> member_addresses) {
  scheduler_.get_random().shuffle_elements(member_addresses);
  for (uint32_t index = 0; index < options_.format.parity_count; ++index) get_disk(member_addresses[index]).power_off();
  Node& node = start_controller(member_addresses);
  const TimePoint deadline = get_time() + 5s;
  while (!is_serving(node.controller->get_status())) {
    if (get_time() > deadline) {
      scheduler_.fail("P1: the set does not start without p disks: {}", describe_status(node.controller->get_status()));
    }
    co_await sleep_for(5ms);
  }
  co_return &node;
}

TimePoint Cluster::get_running_time(const Node& node) const {
  return scheduler_.get_time() - node.get_paused_duration(scheduler_.get_time());
}

void Cluster::check_duration(const Node& node, Duration duration, uint32_t timeout_count) {
  const Duration limit = timeout_count * get_reply_bound();
  if (duration <= limit || scheduler_.get_time() - limit <= reply_bound_start_time_ || node.is_crashed) return;
  scheduler_.report_violation("P4: a request to host {} took {} s, limit {} s", node.host, to_seconds(duration),
                              to_seconds(limit));
}

Result<Superblock> read_superblock(SimulatedDisk& disk) {
  const auto read_slots = [&](uint64_t start) {
    std::vector<uint8_t> slots(kSuperblockPairSize);
    const uint64_t block_count = disk.get_media().get_block_count();
    for (uint64_t offset = 0; offset < slots.size() && (start + offset) / kBlockSize < block_count;
         offset += kBlockSize)
      std::memcpy(&slots[offset], get_content(disk.get_media().get_block((start + offset) / kBlockSize)), kBlockSize);
    return slots;
  };
  return decode_superblock_copies(read_slots(0), read_slots(kBackupSuperblockOffset));
}

std::string describe_status(const SetStatus& status) {
  constexpr const char* kSetStates[] = {"healthy", "degraded", "rebuilding", "unavailable", "recovering", "standby"};
  constexpr const char* kMemberStates[] = {"in_sync", "absent", "catching_up", "rebuilding", "failed"};
  std::string text = fmt::format("{} ({}) term={} backlog={} freeing={}", kSetStates[static_cast<size_t>(status.state)],
                                 status.reason, status.term, status.destage_backlog_bytes, status.freeing_bytes);
  for (const MemberStatus& member : status.members) {
    if (member.state == MemberState::kInSync && member.is_reachable && !member.rebuild) continue;
    text += fmt::format(" [{} {} {} reachable={} dirty={} cursor={} {}]", member.index, member.address,
                        kMemberStates[static_cast<size_t>(member.state)], member.is_reachable, member.dirty_bytes,
                        member.rebuild ? member.rebuild->checkpoint_bytes : 0, member.reason);
  }
  return text;
}

}  // namespace ecvol::simulator
