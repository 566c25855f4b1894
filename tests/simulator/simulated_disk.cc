#include "simulator/simulated_disk.h"

#include <algorithm>
#include <cstring>
#include <deque>

#include "base/notifier.h"
#include "engine/format/metadata_layout.h"

namespace ecvol::simulator {
namespace {

// The longest delay of a write whose connection is lost.
constexpr Duration kMaxLateWriteDelay = 300ms;

const char* get_operation_name(DiskOperation operation) {
  constexpr const char* kNames[] = {"read", "write", "write_zeroes", "flush"};
  return kNames[static_cast<size_t>(operation)];
}

const char* get_fault_name(ReadFault::Kind kind) {
  constexpr const char* kNames[] = {"media error", "EIO", "timeout"};
  return kNames[static_cast<size_t>(kind)];
}

// Calls `function` with the index and the address of each block of the request's buffers.
template <typename Function>
void visit_blocks(const DiskRequest& request, Function function) {
  uint64_t index = 0;
  for (const iovec& buffer : request.buffers) {
    for (size_t offset = 0; offset < buffer.iov_len; offset += kBlockSize) {
      function(index++, static_cast<uint8_t*>(buffer.iov_base) + offset);
    }
  }
}

Status make_connection_error() {
  return {ErrorCode::kUnavailable, "the connection is lost"};
}

}  // namespace

// The state of one connection, which outlives the Connection while operations are in transit.
struct SimulatedDisk::Session {
  struct CompletedWrite {
    uint64_t first_block;
    uint64_t block_count;
    uint64_t write_serial;
  };

  HostId host;
  DiskConnectOptions options;
  Executor* executor;
  uint64_t reservation_serial;
  uint64_t power_cycle_count;
  bool can_stream_reads;
  bool is_closed = false;  // The host knows that the connection is lost.
  std::vector<OperationPointer> operations;
  std::deque<CompletedWrite> unflushed_writes;  // In completion order.
  uint64_t flushed_write_count = 0;
};

struct SimulatedDisk::Operation : OperationInfo {
  std::shared_ptr<Session> session;
  DiskRequest* request = nullptr;  // Null once it is completed.
  bool force_unit_access = false;
  bool is_late = false;
  bool is_discarded = false;  // It never executes after its connection is lost.
  std::vector<Block> blocks;
  std::optional<ReadFault> read_fault;
  uint64_t write_serial = 0;
  uint64_t covered_write_count = 0;  // For a flush: the session's writes that completed before it was submitted.
};

struct SimulatedDisk::ConnectAttempt {
  std::optional<Result<std::shared_ptr<Session>>> result;
  Notifier answered;
};

class SimulatedDisk::Connection final : public DiskConnection {
 public:
  Connection(SimulatedDisk& disk, std::shared_ptr<Session> session) : disk_(disk), session_(std::move(session)) {}
  ~Connection() override {
    Connection::close();
    if (!has_session_) report_event(ReservationEvent::kEndWithoutSession);
  }

  uint64_t get_size() const override { return disk_.media_.get_block_count() * kBlockSize; }
  DriveIdentity get_drive_identity() const override {
    return {.serial_number = disk_.serial_number_, .server = disk_.server_, .rack = disk_.rack_};
  }
  bool can_stream_reads() const override { return session_->can_stream_reads; }
  bool is_local() const override { return disk_.is_local_; }
  bool is_lost() const override { return session_->is_closed; }
  void submit(DiskRequest& request) override {
    check_executor();
    if (request.operation == DiskOperation::kWrite && !is_superblock_offset(request.offset) && !is_closed_ &&
        !std::exchange(has_session_, true)) {
      report_event(ReservationEvent::kSessionStart);
    }
    disk_.submit_request(session_, request);
  }
  void close() override {
    if (!std::exchange(is_closed_, true) && has_session_) report_event(ReservationEvent::kSessionEnd);
    check_executor();
    disk_.close_session(*session_);
  }

 private:
  void check_executor() const {
    if (&Executor::get_current() == session_->executor) return;
    disk_.scheduler_.fail("a connection to {} was used on an executor that did not open it", disk_.name_);
  }

  void report_event(ReservationEvent event) const {
    if (session_->options.access == DiskAccess::kReserve && disk_.reservation_observer_)
      disk_.reservation_observer_(disk_, session_->options.reservation_key, event);
  }

  SimulatedDisk& disk_;
  const std::shared_ptr<Session> session_;
  bool has_session_ = false;
  bool is_closed_ = false;
};

SimulatedDisk::SimulatedDisk(Scheduler& scheduler, std::string name, uint64_t size, Duration latency)
    : scheduler_(scheduler),
      random_(scheduler.get_random()),
      name_(std::move(name)),
      latency_(latency),
      media_(size / kBlockSize, random_),
      has_outstanding_write_(size / kBlockSize) {}

SimulatedDisk::~SimulatedDisk() = default;

Task<Result<std::unique_ptr<DiskConnection>>> SimulatedDisk::connect_host(HostId host, DiskConnectOptions options) {
  if (options.access != DiskAccess::kReadOnly && options.reservation_key == 0) {
    scheduler_.fail("reservation_key is zero in a connection to {}", name_);
  }
  const auto attempt = std::make_shared<ConnectAttempt>();
  if (links_[host].is_banned) {
    co_await sleep_for(latency_);
    co_return make_error(ErrorCode::kUnavailable, "{} is unreachable", name_);
  }
  send_message(host, Direction::kRequest, {},
               [this, host, options, attempt, executor = &Executor::get_current(), address_serial = address_serial_] {
                 if (address_serial != address_serial_) return;
                 send_message(host, Direction::kReply, {}, [attempt, result = open_session(host, options, *executor)] {
                   attempt->result = result;
                   attempt->answered.notify_all();
                 });
               });
  if (!co_await attempt->answered.wait_until([&] { return attempt->result.has_value(); },
                                             get_time() + options.timeout)) {
    co_return make_error(ErrorCode::kUnavailable, "{} did not answer", name_);
  }
  if (!attempt->result->ok()) co_return attempt->result->status();
  co_return std::make_unique<Connection>(*this, **attempt->result);
}

Result<std::shared_ptr<SimulatedDisk::Session>> SimulatedDisk::open_session(HostId host,
                                                                            const DiskConnectOptions& options,
                                                                            Executor& executor) {
  if (!is_powered_) return make_error(ErrorCode::kUnavailable, "{} refused the connection", name_);
  ECVOL_RETURN_IF_ERROR(check_held_requests(host, options.access));
  if (options.access == DiskAccess::kReserve) {
    scheduler_.trace("{} is reserved by host {}", name_, host);
    replace_reservation(options.reservation_key);
    reservation_host_ = host;
  } else if (options.access == DiskAccess::kJoin && options.reservation_key != reservation_key_) {
    return make_error(ErrorCode::kPermissionDenied, "{} is reserved under another key", name_);
  }
  if (links_[host].is_banned) return make_connection_error();
  std::erase_if(sessions_, [](const auto& session) { return session->is_closed || session.use_count() == 1; });
  return sessions_.emplace_back(std::make_shared<Session>(Session{.host = host,
                                                                  .options = options,
                                                                  .executor = &executor,
                                                                  .reservation_serial = reservation_serial_,
                                                                  .power_cycle_count = power_cycle_count_,
                                                                  .can_stream_reads = !random_.draw_one_in(4)}));
}

bool SimulatedDisk::is_preempted(const Session& session) const {
  return session.options.access != DiskAccess::kReadOnly && session.reservation_serial != reservation_serial_;
}

Status SimulatedDisk::check_held_requests(HostId host, DiskAccess access) const {
  if (access == DiskAccess::kJoin) return {};
  std::vector<OperationPointer> operations = held_operations_;
  operations.insert(operations.end(), timed_out_reads_.begin(), timed_out_reads_.end());
  for (const OperationPointer& operation : operations) {
    const Session& session = *operation->session;
    const bool blocks_reservation = access == DiskAccess::kReserve && session.options.access != DiskAccess::kReadOnly;
    if (session.host == host && (session.is_closed || blocks_reservation)) {
      return make_error(ErrorCode::kUnavailable, "{} holds a request of an earlier connection", name_);
    }
    if (blocks_reservation)
      return make_error(ErrorCode::kPermissionDenied, "{} is held by host {}", name_, session.host);
  }
  return {};
}

void SimulatedDisk::release_held_requests() {
  hold_one_in_ = 0;
  std::vector<OperationPointer> operations = std::exchange(held_operations_, {});
  random_.shuffle_elements(operations);
  for (const OperationPointer& operation : operations) {
    operation->is_late = operation->session->is_closed;
    // An observer may cut the power.
    if (operation->session->power_cycle_count == power_cycle_count_) answer_operation(operation);
  }
}

void SimulatedDisk::replace_reservation(uint64_t key) {
  abort_pending_writes();
  reservation_key_ = key;
  ++reservation_serial_;
  reservation_write_serial_ = next_write_serial_;
  std::fill(has_outstanding_write_.begin(), has_outstanding_write_.end(), false);
}

void SimulatedDisk::discard_pending_writes() {
  for (const OperationPointer& write : std::exchange(pending_writes_, {})) write->is_discarded = true;
}

void SimulatedDisk::abort_pending_writes() {
  for (const OperationPointer& write : std::exchange(pending_writes_, {})) {
    if (random_.draw_one_in(3)) apply_write(*write, /*is_torn=*/true);
  }
}

void SimulatedDisk::send_message(HostId host, Direction direction, Duration delay, Callback callback) {
  delay += random_.draw_duration(latency_ / 8, random_.draw_one_in(100) ? 16 * latency_ : latency_);
  scheduler_.schedule_event(delay, [this, host, direction, callback = std::move(callback)]() mutable {
    const LinkState state = links_[host].state;
    const bool is_blocked =
        is_paused_ || state == LinkState::kCutOff || (state != LinkState::kOpen && direction == Direction::kReply);
    if (!is_blocked) return callback();
    held_messages_.emplace_back([this, host, direction, callback = std::move(callback)]() mutable {
      send_message(host, direction, {}, std::move(callback));
    });
  });
}

void SimulatedDisk::release_held_messages() {
  for (Callback& resend : std::exchange(held_messages_, {})) resend();
}

void SimulatedDisk::validate_request(const Session& session, const DiskRequest& request) {
  if (request.operation == DiskOperation::kFlush) return;
  const bool has_buffers = request.operation != DiskOperation::kWriteZeroes;
  const uint64_t size = media_.get_block_count() * kBlockSize;
  bool is_valid =
      request.length > 0 && (request.offset | request.length) % kBlockSize == 0 && request.offset < size &&
      request.length <= std::min(size - request.offset, has_buffers ? kMaxDiskTransferSize : kMaxDiskZeroSize);
  if (request.consumer != nullptr) {
    is_valid &= session.can_stream_reads && request.operation == DiskOperation::kRead && request.buffers.empty();
  } else if (has_buffers) {
    uint64_t buffer_size = 0;
    for (const iovec& buffer : request.buffers) {
      is_valid &= buffer.iov_base != nullptr &&
                  (reinterpret_cast<uintptr_t>(buffer.iov_base) | buffer.iov_len) % kBlockSize == 0;
      buffer_size += buffer.iov_len;
    }
    is_valid &= buffer_size == request.length && request.buffers.size() <= 1024;
  }
  is_valid &= request.operation == DiskOperation::kRead || session.options.access != DiskAccess::kReadOnly;
  if (is_valid) return;
  scheduler_.fail("invalid {} on {}: offset={} length={} buffer_count={}", get_operation_name(request.operation), name_,
                  request.offset, request.length, request.buffers.size());
}

void SimulatedDisk::submit_request(const std::shared_ptr<Session>& session, DiskRequest& request) {
  validate_request(*session, request);
  const auto operation = std::make_shared<Operation>();
  static_cast<OperationInfo&>(*operation) = {session->host, session->options.traffic_class, request.operation,
                                             request.offset / kBlockSize, request.length / kBlockSize};
  operation->session = session;
  operation->request = &request;
  operation->force_unit_access = request.force_unit_access;
  operation->covered_write_count = session->flushed_write_count + session->unflushed_writes.size();
  if (request.operation == DiskOperation::kRead) {
    // A read's buffers are undefined until it succeeds.
    visit_blocks(request, [](uint64_t, uint8_t* data) { std::memset(data, 0xdb, 32); });
  }
  if (session->is_closed) return post_completion(operation, make_connection_error());
  session->operations.push_back(operation);
  if (request.operation == DiskOperation::kWrite) {
    operation->blocks.reserve(operation->block_count);
    visit_blocks(request, [&](uint64_t, uint8_t* data) { operation->blocks.push_back(Block::copy_from(data)); });
  }
  if (operation->is_write()) mark_write_outstanding(operation);
  send_message(session->host, Direction::kRequest, delay_function_ ? delay_function_(*operation) : Duration(),
               [this, operation] { receive_operation(operation); });
}

void SimulatedDisk::mark_write_outstanding(const OperationPointer& operation) {
  const Session& session = *operation->session;
  if (session.reservation_serial != reservation_serial_) return;
  for (uint64_t index = operation->first_block; index < operation->first_block + operation->block_count; ++index) {
    if (has_outstanding_write_[index])
      scheduler_.fail("A4: two writes to block {} of {} are outstanding", index, name_);
    has_outstanding_write_[index] = true;
  }
  if (session.power_cycle_count == power_cycle_count_) pending_writes_.push_back(operation);
}

void SimulatedDisk::receive_operation(const OperationPointer& operation) {
  const Session& session = *operation->session;
  if (session.power_cycle_count != power_cycle_count_) return;
  if (hold_one_in_ != 0 && !is_preempted(session) && random_.draw_one_in(hold_one_in_)) {
    ++scheduler_.get_counters()["disk.held_requests"];
    return held_operations_.push_back(operation);
  }
  if (session.is_closed && operation->is_discarded) return;
  if (session.is_closed && !std::exchange(operation->is_late, true)) {
    if (!operation->is_write() || random_.draw_one_in(3)) return;
    const Duration delay = random_.draw_one_in(2) ? random_.draw_duration({}, kMaxLateWriteDelay) : Duration();
    return send_message(session.host, Direction::kRequest, delay, [this, operation] { receive_operation(operation); });
  }
  answer_operation(operation);
}

void SimulatedDisk::answer_operation(const OperationPointer& operation) {
  const Session& session = *operation->session;
  Status status = execute_operation(*operation);
  scheduler_.trace("  {} host={} class={} {}{} block={}+{}{} {}", name_, session.host,
                   static_cast<int>(operation->traffic_class), get_operation_name(operation->operation),
                   operation->force_unit_access ? " fua" : "", operation->first_block, operation->block_count,
                   operation->is_late ? " late" : "",
                   std::string_view(status.message().data(), status.message().size()));
  if (status.ok() && operation->is_late) ++scheduler_.get_counters()["disk.late_writes"];
  if (status.ok() && observer_) observer_(*this, *operation);
  if (status.code() == ErrorCode::kPermissionDenied && random_.draw_one_in(2)) return break_session(operation->session);
  if (operation->read_fault) return fail_read(operation, std::move(status));
  send_reply(operation, std::move(status));
}

void SimulatedDisk::send_reply(const OperationPointer& operation, Status status, Duration delay) {
  send_message(operation->session->host, Direction::kReply, delay,
               [this, operation, status = std::move(status)]() mutable {
                 if (!operation->session->is_closed) post_completion(operation, std::move(status));
               });
}

void SimulatedDisk::fail_read(const OperationPointer& operation, Status status) {
  const ReadFault& fault = *operation->read_fault;
  Counters& counters = scheduler_.get_counters();
  if (fault.kind == ReadFault::Kind::kMediaError) {
    ++counters["disk.read_media_errors"];
    return send_reply(operation, std::move(status), fault.delay);
  }
  const bool is_timeout = fault.kind == ReadFault::Kind::kTimeout;
  ++counters[is_timeout ? "disk.read_timeouts" : "disk.read_io_errors"];
  if (is_timeout && fault.delay == Duration()) return;
  if (is_timeout) timed_out_reads_.push_back(operation);
  scheduler_.schedule_event(fault.delay, [this, operation] {
    std::erase(timed_out_reads_, operation);
    break_session(operation->session);
  });
}

Status SimulatedDisk::execute_operation(Operation& operation) {
  const Session& session = *operation.session;
  if (is_preempted(session)) return {ErrorCode::kPermissionDenied, "reservation conflict"};
  if (operation.is_write()) return execute_write(operation);
  if (operation.operation == DiskOperation::kRead) return execute_read(operation);
  execute_flush(operation);
  return {};
}

Status SimulatedDisk::execute_read(Operation& operation) {
  const uint64_t end_block = operation.first_block + operation.block_count;
  for (const OperationPointer& write : pending_writes_) {
    if (write->first_block < end_block && operation.first_block < write->first_block + write->block_count &&
        random_.draw_one_in(2)) {
      apply_write(*write, /*is_torn=*/true);
      ++scheduler_.get_counters()["disk.torn_reads"];
    }
  }
  operation.blocks.reserve(operation.block_count);
  for (uint64_t index = operation.first_block; index < end_block; ++index) {
    if (const ReadFault* const fault = read_faults_.find_fault(index, scheduler_.get_time())) {
      operation.read_fault = *fault;
      return make_error(ErrorCode::kDataLoss, "{} in block {}", get_fault_name(fault->kind), index);
    }
    if (media_.has_media_error(index)) return make_error(ErrorCode::kDataLoss, "media error in block {}", index);
    operation.blocks.push_back(media_.get_block(index));
  }
  return {};
}

Status SimulatedDisk::execute_write(Operation& operation) {
  std::erase_if(pending_writes_, [&](const OperationPointer& write) { return write.get() == &operation; });
  if (operation.request != nullptr && operation.operation == DiskOperation::kWrite && random_.draw_one_in(16)) {
    visit_blocks(*operation.request, [&](uint64_t index, const uint8_t* data) {
      if (std::memcmp(data, operation.blocks[index].data(), kBlockSize) == 0) return;
      scheduler_.fail("the buffer of a write to block {} of {} has changed", operation.first_block + index, name_);
    });
  }
  if (is_read_only_) return {write_error_code_, "read-only"};
  for (uint64_t index = 0; is_full_ && index < operation.blocks.size(); ++index) {
    if (media_.get_block(operation.first_block + index)) continue;
    if (tears_refused_writes_) apply_write(operation, /*is_torn=*/true);
    return {write_error_code_, "no space"};
  }
  apply_write(operation, /*is_torn=*/false);
  for (uint64_t index = 0; operation.force_unit_access && index < operation.block_count; ++index) {
    media_.flush_block(operation.first_block + index, operation.write_serial);
  }
  return {};
}

void SimulatedDisk::apply_write(Operation& operation, bool is_torn) {
  operation.write_serial = next_write_serial_++;
  for (uint64_t index = 0; index < operation.block_count; ++index) {
    const uint64_t block_index = operation.first_block + index;
    Block content = operation.blocks.empty() ? Block() : operation.blocks[index];
    const WriteFault fault = is_torn ? WriteFault() : take_write_fault(operation, block_index);
    if (fault.kind == WriteFault::Kind::kNone) {
      media_.write_block(block_index, std::move(content), operation.write_serial, is_torn);
      if (!is_torn) read_faults_.record_write(block_index);
      continue;
    }
    const bool is_misdirected = fault.kind == WriteFault::Kind::kMisdirected;
    scheduler_.trace("{} {} the write of block {}", name_, is_misdirected ? "misdirects" : "loses", block_index);
    ++scheduler_.get_counters()[is_misdirected ? "disk.misdirected_blocks" : "disk.lost_blocks"];
    media_.lose_block_write(block_index, content, operation.write_serial);
    if (is_misdirected) media_.overwrite_block(fault.target_block, std::move(content));
  }
  if (!is_torn) loses_next_write_ = false;
}

WriteFault SimulatedDisk::take_write_fault(const Operation& operation, uint64_t block_index) {
  if (loses_next_write_) return {.kind = WriteFault::Kind::kLost};
  if (const auto node = next_write_faults_.extract(block_index)) return node.mapped();
  return write_fault_function_ ? write_fault_function_(operation, block_index) : WriteFault();
}

void SimulatedDisk::execute_flush(const Operation& operation) {
  Session& session = *operation.session;
  if (session.options.access == DiskAccess::kReserve && reservation_write_serial_)
    media_.flush_writes_before(*std::exchange(reservation_write_serial_, std::nullopt));
  for (; session.flushed_write_count < operation.covered_write_count; ++session.flushed_write_count) {
    const Session::CompletedWrite& write = session.unflushed_writes.front();
    for (uint64_t index = 0; index < write.block_count; ++index) {
      media_.flush_block(write.first_block + index, write.write_serial);
    }
    session.unflushed_writes.pop_front();
  }
}

void SimulatedDisk::post_completion(const OperationPointer& operation, Status status) {
  static_cast<SimulatedExecutor*>(operation->session->executor)
      ->post_completion([this, operation, status = std::move(status)] { complete_operation(*operation, status); });
}

void SimulatedDisk::complete_operation(Operation& operation, const Status& status) {
  DiskRequest* const request = std::exchange(operation.request, nullptr);
  if (request == nullptr) return;
  Session& session = *operation.session;
  std::erase_if(session.operations, [&](const OperationPointer& other) { return other.get() == &operation; });
  if (operation.is_write() && status.code() != ErrorCode::kUnavailable &&
      session.reservation_serial == reservation_serial_) {
    std::fill_n(has_outstanding_write_.begin() + operation.first_block, operation.block_count, false);
  }
  if (status.ok() && operation.is_write() && !operation.force_unit_access) {
    session.unflushed_writes.push_back({operation.first_block, operation.block_count, operation.write_serial});
  }
  if (request->consumer != nullptr) {
    // A read that fails may have passed on a part.
    stream_blocks(std::span(operation.blocks).first(status.ok() ? operation.block_count : operation.blocks.size() / 2),
                  *request);
  } else if (status.ok() && operation.operation == DiskOperation::kRead) {
    visit_blocks(*request, [&](uint64_t index, uint8_t* data) {
      std::memcpy(data, get_content(operation.blocks[index]), kBlockSize);
    });
  }
  request->complete(status);
}

void SimulatedDisk::stream_blocks(std::span<const Block> blocks, DiskRequest& request) {
  for (uint64_t first = 0; first < blocks.size();) {
    const uint64_t count = random_.draw_between(1, blocks.size() - first);
    const auto part = std::make_shared<AlignedBuffer>(count * kBlockSize);
    for (uint64_t index = 0; index < count; ++index) {
      std::memcpy(part->data() + index * kBlockSize, get_content(blocks[first + index]), kBlockSize);
    }
    if (request.leased_parts != nullptr && !random_.draw_one_in(4)) {
      request.leased_parts->push_back({first * kBlockSize, part->get_bytes(), part});
    } else {
      (*request.consumer)(first* kBlockSize, part->get_bytes());
    }
    first += count;
  }
}

void SimulatedDisk::close_session(Session& session) {
  session.is_closed = true;
  std::vector<OperationPointer> operations = std::exchange(session.operations, {});
  random_.shuffle_elements(operations);
  for (const OperationPointer& operation : operations) post_completion(operation, make_connection_error());
}

void SimulatedDisk::break_session(const std::shared_ptr<Session>& session) {
  send_message(session->host, Direction::kReply, {}, [this, session] { close_session(*session); });
}

void SimulatedDisk::power_off() {
  abort_pending_writes();
  held_operations_.clear();
  timed_out_reads_.clear();
  media_.lose_power();
  is_powered_ = false;
  ++power_cycle_count_;
  reset_connections();
}

void SimulatedDisk::restore_image(const DiskImage& image) {
  const bool was_powered = is_powered_;
  power_off();
  replace_reservation(0);
  media_.restore_image(image);
  read_faults_.clear_faults();
  is_powered_ = was_powered;
}

void SimulatedDisk::reset_connections(uint64_t one_in) {
  for (const std::shared_ptr<Session>& session : sessions_) {
    if (!session->is_closed && random_.draw_one_in(one_in)) break_session(session);
  }
}

void SimulatedDisk::ban_host(HostId host) {
  links_[host].is_banned = true;
  for (const std::shared_ptr<Session>& session : sessions_) {
    if (session->host == host) close_session(*session);
  }
}

void SimulatedDisk::set_paused(bool is_paused) {
  is_paused_ = is_paused;
  release_held_messages();
}

void SimulatedDisk::set_link_state(HostId host, LinkState state) {
  links_[host].state = state;
  release_held_messages();
}

bool SimulatedConnector::is_decoding_enabled() const {
  return std::ranges::any_of(disks_, [](const auto& entry) { return entry.second->can_decode(); });
}

Task<Result<std::unique_ptr<DiskConnection>>> SimulatedConnector::connect_disk(std::string address,
                                                                               DiskConnectOptions options) {
  if (!address.starts_with("nbd://")) co_return make_error(ErrorCode::kInvalidArgument, "invalid address {}", address);
  const auto disk = disks_.find(address);
  if (disk != disks_.end()) co_return co_await disk->second->connect_host(host_, options);
  co_await sleep_for(100us);
  co_return make_error(ErrorCode::kUnavailable, "no disk has the address {}", address);
}

}  // namespace ecvol::simulator
