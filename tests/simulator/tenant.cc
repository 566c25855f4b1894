#include "simulator/tenant.h"

namespace ecvol::simulator {
namespace {

Status make_crash_error() {
  return {ErrorCode::kAborted, "the controller has crashed"};
}

// As in the NBD server, a payload of one block is passed as a Block, at any offset.
Task<Status> write_payload(Volume& handle, uint64_t offset, Bytes payload) {
  if (payload.size() != kBlockSize) co_return co_await handle.write_bytes(offset, payload);
  const Block block = Block::copy_from(payload.data());
  co_return co_await handle.write_block(offset, block, {});
}

}  // namespace

Tenant::Tenant(Cluster& cluster) : cluster_(cluster), scheduler_(cluster.get_scheduler()) {
  cluster.add_crash_handler([this](const Node& node) {
    for (const OutstandingWrite& write : outstanding_writes_) {
      if (write.node != &node) continue;
      write.volume->history.end_write(write.id, /*is_acknowledged=*/false);
    }
  });
}

VolumeModel& Tenant::add_volume(std::string name, uint64_t size) {
  VolumeHistory history(volumes_.size());
  history.set_self_checking_layout(self_checking_layout_);
  return volumes_.emplace_back(VolumeModel{std::move(name), size, std::move(history)});
}

VolumeModel& Tenant::add_clone(const VolumeModel& source, std::string name) {
  return volumes_.emplace_back(VolumeModel{.name = std::move(name),
                                           .size = source.size,
                                           .history = source.history.make_clone(volumes_.size()),
                                           .source = &source});
}

std::vector<VolumeModel*> Tenant::add_snapshots(const std::string& name, std::span<const SnapshotStart> starts) {
  std::vector<VolumeModel*> snapshots;
  std::vector<SnapshotWrite> writes;
  for (const auto& [volume, start_time] : starts) {
    VolumeModel& snapshot = volumes_.emplace_back(VolumeModel{.name = volume->name + "/" + name,
                                                              .size = volume->size,
                                                              .history = volume->history.make_snapshot(start_time),
                                                              .is_template = true,
                                                              .origin = volume});
    snapshots.push_back(&snapshot);
    for (const auto& [id, times] : volume->write_times) {
      if (id >= volume->first_write_after_rollback && !snapshot.history.find_outcome(id))
        writes.push_back({&snapshot, id});
    }
  }
  for (const VolumeModel* snapshot : snapshots) concurrent_writes_[snapshot] = writes;
  return snapshots;
}

void Tenant::check_snapshot_prefix(const VolumeModel& snapshot) {
  TimePoint last_included_start_time = TimePoint::min();
  TimePoint first_excluded_acknowledgement_time = kNoDeadline;
  for (const SnapshotWrite write : concurrent_writes_.at(&snapshot)) {
    const std::optional<bool> is_included = write.snapshot->history.find_outcome(write.id);
    const WriteTimes times = write.snapshot->origin->write_times.at(write.id);
    if (is_included == true) last_included_start_time = std::max(last_included_start_time, times.start_time);
    if (is_included == false)
      first_excluded_acknowledgement_time = std::min(first_excluded_acknowledgement_time, times.acknowledgement_time);
  }
  if (first_excluded_acknowledgement_time < last_included_start_time)
    scheduler_.fail("N12: the group of snapshot {} has a write, and lacks one that was acknowledged before",
                    snapshot.name);
}

Task<Status> Tenant::send_request(Node& node, VolumeModel& volume, Request request) {
  if (!node.is_running()) co_return make_crash_error();
  ++node.call_count;
  ++volume.request_count;
  const Status status =
      co_await run_on(*scheduler_.get_random().draw_element(node.executors), execute_request(node, volume, request));
  --volume.request_count;
  --node.call_count;
  co_return status;
}

Task<Status> Tenant::execute_request(Node& node, VolumeModel& volume, Request request) {
  auto [handle, term] = node.open_volumes[volume.name];
  const bool was_open = handle != nullptr;
  if (!was_open) {
    const SetStatus set_status = node.controller->get_status();
    term = set_status.is_active ? set_status.term : 0;
    Task<Result<std::shared_ptr<Volume>>> opening =
        volume.origin != nullptr ? node.controller->open_snapshot(volume.origin->name, volume.get_snapshot_name())
                                 : node.controller->open_volume(volume.name);
    Result<std::shared_ptr<Volume>> opened = co_await cluster_.limit_duration(node, std::move(opening), 1);
    if (node.is_crashed) co_return make_crash_error();
    if (!opened.ok()) co_return opened.status();
    handle = std::move(*opened);
    node.open_volumes[volume.name] = {handle, term};
  }
  Executor& origin = Executor::get_current();
  if (!scheduler_.get_random().draw_one_in(4)) co_await switch_to(handle->get_executor());
  Status status;
  if (request.type == RequestType::kRead) {
    status = co_await execute_read(node, volume, *handle, request);
  } else if (request.type == RequestType::kGetAllocation) {
    status = co_await execute_allocation_query(node, volume, *handle, request);
  } else {
    status = co_await execute_write(node, volume, *handle, request);
  }
  if (status.code() == ErrorCode::kAborted && node.open_volumes[volume.name].handle == handle) {
    node.open_volumes.erase(volume.name);
  }
  co_await switch_to(origin);
  // A client whose handle is of an earlier term connects again and repeats the request. Within the handle's term,
  // kAborted is returned, so that the caller judges it like any other error.
  if (status.code() == ErrorCode::kAborted && was_open && node.is_running() &&
      node.controller->get_status().term > term) {
    co_return co_await execute_request(node, volume, request);
  }
  co_return status;
}

template <typename T>
Task<T> Tenant::run_ordered_read(Node& node, VolumeModel& volume, Request request, Task<T> read) {
  const RequestRange range{request.offset, request.offset + request.length, false};
  ClientConnection& connection = connections_[{&node, &volume}].main;
  co_await connection.wait_until_startable(range);
  co_return co_await connection.run_request(range, cluster_.limit_duration(node, std::move(read), 1));
}

Task<Status> Tenant::execute_read(Node& node, VolumeModel& volume, Volume& handle, Request request) {
  std::vector<uint8_t> buffer(request.length, 0xa5);
  const VolumeHistory::LogicalTime start_time = volume.history.begin_read();
  scheduler_.trace("host {} read {} {}+{} starts at {}", node.host, volume.name, request.offset, request.length,
                   start_time);
  const Status status = co_await run_ordered_read(node, volume, request, handle.read_bytes(request.offset, buffer));
  if (node.is_crashed) co_return make_crash_error();
  scheduler_.trace("host {} read {} from {} ends: {}", node.host, volume.name, start_time, status.ToString());
  if (!status.ok()) co_return status;
  check_content(node, volume, start_time, request.offset, buffer);
  if (request.change_base == nullptr) co_return status;
  co_return co_await execute_change_query(node, volume, handle, request, buffer);
}

// A backup skips an unchanged run, so the snapshot's `data` in it counts as a read of the base (N16).
Task<Status> Tenant::execute_change_query(Node& node, VolumeModel& snapshot, Volume& handle, Request request,
                                          Bytes data) {
  VolumeModel& base = *request.change_base;
  const Result<std::vector<ChangeRun>> runs = co_await run_ordered_read(
      node, snapshot, request, handle.get_changes(base.get_snapshot_name(), request.offset, request.length));
  if (node.is_crashed) co_return make_crash_error();
  scheduler_.trace("host {} changes from {} to {} {}+{}: {}", node.host, base.name, snapshot.name, request.offset,
                   request.length, runs.status().ToString());
  if (!runs.ok()) co_return runs.status();
  uint64_t length = 0;
  for (const ChangeRun& run : *runs) {
    ++scheduler_.get_counters()[run.is_changed ? "snapshots.changed_runs" : "snapshots.unchanged_runs"];
    if (!run.is_changed)
      check_content(node, base, base.history.begin_read(), request.offset + length, data.subspan(length, run.length));
    length += run.length;
  }
  if (length != request.length) scheduler_.fail("change runs cover length={}, expected {}", length, request.length);
  co_return Status();
}

// A client skips an unallocated run, so the answer counts as a read of zeros.
Task<Status> Tenant::execute_allocation_query(Node& node, VolumeModel& volume, Volume& handle, Request request) {
  const VolumeHistory::LogicalTime start_time = volume.history.begin_read();
  const Result<std::vector<AllocationRun>> runs =
      co_await run_ordered_read(node, volume, request, handle.get_allocation(request.offset, request.length));
  if (node.is_crashed) co_return make_crash_error();
  if (!runs.ok()) co_return runs.status();
  uint64_t offset = request.offset;
  for (const AllocationRun& run : *runs) {
    if (!run.is_allocated) check_content(node, volume, start_time, offset, std::vector<uint8_t>(run.length));
    offset += run.length;
  }
  if (offset != request.offset + request.length) scheduler_.fail("allocation runs end at offset {}", offset);
  co_return Status();
}

void Tenant::check_content(const Node& node, VolumeModel& volume, VolumeHistory::LogicalTime start_time,
                           uint64_t offset, Bytes data) {
  const Status verdict = volume.history.end_read(start_time, offset, data);
  if (!verdict.ok()) scheduler_.fail("P2: volume {} on host {}: {}", volume.name, node.host, get_message(verdict));
  if (volume.origin != nullptr) check_snapshot_prefix(volume);
}

Task<Status> Tenant::execute_write(Node& node, VolumeModel& volume, Volume& handle, Request request) {
  const RequestRange range{request.offset, request.offset + request.length, true};
  Connections& connections = connections_[{&node, &volume}];
  if (!request.late_arrival_delay) co_await connections.main.wait_until_startable(range);
  // Overlapping writes have a defined order only if they start on one executor.
  while (Executor* const executor = find_conflicting_executor(node, volume, request)) {
    co_await switch_to(*executor);
    if (find_conflicting_executor(node, volume, request) != nullptr) co_await sleep_for(1ms);
    if (!request.late_arrival_delay) co_await connections.main.wait_until_startable(range);
  }
  if (node.is_crashed) co_return make_crash_error();
  const WriteContent content =
      request.type == RequestType::kWrite && !request.has_zero_payload ? WriteContent::kPattern : WriteContent::kZeros;
  const auto write = outstanding_writes_.insert(outstanding_writes_.end(),
                                                {&node, &volume, &Executor::get_current(), request,
                                                 volume.history.begin_write(request.offset, request.length, content)});
  scheduler_.trace("host {} {} {} {}+{} starts as {}", node.host,
                   request.type == RequestType::kWrite ? "write" : "zero", volume.name, request.offset, request.length,
                   write->id);
  WriteTimes& times = volume.write_times[write->id] = {get_time()};
  std::optional<ClientConnection> abandoned_connection;
  if (request.late_arrival_delay) {
    abandoned_connection.emplace(connections.order).close_socket();
    // From here on the client assumes nothing but P2, and nobody tells it the outcome.
    volume.history.end_write(write->id, /*is_acknowledged=*/false);
    co_await sleep_for(*request.late_arrival_delay);
    const bool can_start = co_await abandoned_connection->wait_until_startable(range) && !node.is_crashed;
    ++scheduler_.get_counters()[can_start ? "late_writes.started" : "late_writes.discarded"];
    if (!can_start) {
      outstanding_writes_.erase(write);
      co_return Status();
    }
  }
  const TimePoint start_time = cluster_.get_running_time(node);
  const bool has_payload = request.type == RequestType::kWrite;
  const std::vector<uint8_t> payload = has_payload ? volume.history.make_payload(write->id) : std::vector<uint8_t>();
  Status status = co_await (abandoned_connection ? *abandoned_connection : connections.main)
                      .run_request(range, has_payload ? write_payload(handle, request.offset, payload)
                                                      : handle.write_zeroes(request.offset, request.length));
  check_write_duration(*write, start_time, status.ok());
  if (node.is_crashed) status = make_crash_error();
  scheduler_.trace("host {} write {} {} ends: {}", node.host, volume.name, write->id, status.ToString());
  volume.history.end_write(write->id, status.ok() && !abandoned_connection);
  if (status.ok()) times.acknowledgement_time = get_time();
  outstanding_writes_.erase(write);
  co_return status;
}

uint64_t Tenant::count_parts(Request request) const {
  return divide_rounding_up(request.length, cluster_.get_options().format.max_request_size);
}

// An overloaded volume fails no write: a write's timeout ends no earlier than half a timeout after the volume's last
// commit (J4). Commits of other volumes do not count, so a starved volume fails the run. The parts of a long zeroing
// commit at any time until it ends.
void Tenant::check_write_duration(const OutstandingWrite& write, TimePoint start_time, bool is_acknowledged) {
  const TimePoint now = cluster_.get_running_time(*write.node);
  Progress& progress = progress_[{write.node, write.volume}];
  TimePoint& commit_time = progress.commit_time;
  for (const OutstandingWrite& other : outstanding_writes_) {
    if (&other != &write && other.node == write.node && other.volume == write.volume && count_parts(other.request) > 1)
      commit_time = now;
  }
  start_time = std::max(start_time, commit_time - cluster_.get_options().engine.io_timeout / 2);
  const uint64_t part_count = count_parts(write.request);
  cluster_.check_duration(*write.node, now - start_time, part_count == 1 ? 1 : part_count + 1);
  if (!is_acknowledged && part_count == 1) return;
  progress = {.commit_time = now};
  if (!are_long_rounds_permitted_) return;
  for (const VolumeModel& other : volumes_) {
    Progress& other_progress = progress_[{write.node, &other}];
    if (++other_progress.commit_counts[write.volume] <= 2) other_progress.commit_time = now;
  }
}

Executor* Tenant::find_conflicting_executor(const Node& node, const VolumeModel& volume, Request request) const {
  for (const OutstandingWrite& write : outstanding_writes_) {
    if (write.node == &node && write.volume == &volume && write.executor != &Executor::get_current() &&
        write.request.offset < request.offset + request.length &&
        request.offset < write.request.offset + write.request.length) {
      return write.executor;
    }
  }
  return nullptr;
}

Task<Status> Tenant::verify_volume(Node& node, VolumeModel& volume) {
  const uint64_t max_length = cluster_.get_options().format.max_request_size;
  for (uint64_t offset = 0; offset < volume.size; offset += max_length) {
    const Request request{RequestType::kRead, offset, std::min(max_length, volume.size - offset)};
    ECVOL_CO_RETURN_IF_ERROR(co_await send_request(node, volume, request));
  }
  co_return Status();
}

}  // namespace ecvol::simulator
