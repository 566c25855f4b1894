#include "drivers/block_device/block_device_connection.h"

#include <cstring>
#include <list>
#include <set>

#include "drivers/block_device/device_queue.h"
#include "drivers/block_device/zero_sizer.h"

namespace ecvol {
namespace {

using CommandSlot = DeviceQueue::CommandSlot;
using SlotKind = DeviceQueue::SlotKind;

// The block layer reports a medium error as ENODATA and a failed integrity check as EILSEQ. A removed or dead device
// returns EIO, which is therefore a media error only if another block is readable.
ErrorCode classify_error(int error_number, DiskOperation operation) {
  // After a failed flush it is unknown which writes were lost.
  if (operation == DiskOperation::kFlush) return ErrorCode::kUnavailable;
  if (error_number == ENODATA || error_number == EILSEQ) return ErrorCode::kDataLoss;
  return error_number == ENOSPC ? ErrorCode::kResourceExhausted : ErrorCode::kUnavailable;
}

// Whether a bad sector can cause the error of a read.
bool may_be_media_error(int error_number) {
  return error_number == ENODATA || error_number == EILSEQ || error_number == EIO || error_number == ETIMEDOUT;
}

Status make_reservation_error() {
  return make_error(ErrorCode::kPermissionDenied, "the connection does not hold the reservation");
}

// A position in a request's buffers.
struct BufferCursor {
  // Advances by `length` bytes, and calls `function` with each contiguous part and its distance from the old position.
  template <typename Function>
  void advance(uint64_t length, Function function) {
    for (uint64_t done = 0; done < length;) {
      const uint64_t size = std::min(length - done, buffer->iov_len - offset);
      function(MutableBytes(static_cast<uint8_t*>(buffer->iov_base) + offset, size), done);
      done += size;
      offset += size;
      if (offset == buffer->iov_len) *this = {buffer + 1, 0};
    }
  }

  const iovec* buffer = nullptr;
  uint64_t offset = 0;
};

class BlockDeviceConnection final : public DiskConnection, public DeviceQueue::Listener {
 public:
  BlockDeviceConnection(const OpenDevice& device, const DiskConnectOptions& options)
      : size_(device.get_size()),
        identity_(device.get_identity()),
        chunk_layout_(device.get_chunk_layout()),
        is_writable_(options.access != DiskAccess::kReadOnly),
        zero_sizer_(options.timeout) {}
  ~BlockDeviceConnection() override { close(); }

  void set_queue(DeviceQueue::Pointer queue) {
    queue_ = std::move(queue);
    commands_.resize(queue_->get_slot_count());
  }

  uint64_t get_size() const override { return size_; }
  DriveIdentity get_drive_identity() const override { return identity_; }
  bool can_stream_reads() const override { return true; }
  bool can_scatter() const override { return true; }
  bool is_local() const override { return true; }
  bool is_lost() const override { return is_lost_; }
  void submit(DiskRequest& request) override;
  void close() override {
    is_lost_ = true;
    if (queue_) fail_connection(make_error(ErrorCode::kUnavailable, "the block device connection is closed"));
  }

 private:
  // An outstanding request.
  struct Job {
    bool is_started() const { return remaining_length == 0 && next_ranges.empty(); }

    DiskRequest* request = nullptr;
    std::list<Job>::iterator position;
    uint64_t offset = 0;  // The part of the current range for which no command has started.
    uint64_t remaining_length = 0;
    std::span<const ByteRange> next_ranges;
    BufferCursor cursor;
    size_t slot_count = 0;
    CommandSlot* first_slot = nullptr;  // For a streamed read: its slots in order, linked through Command::next_slot.
    CommandSlot* last_slot = nullptr;
    Status status;
  };
  // The use of a slot.
  struct Command {
    Job* job = nullptr;
    BufferCursor cursor;
    CommandSlot* next_slot = nullptr;
    bool is_finished = false;
    bool is_repeated = false;              // The read has failed once.
    std::optional<ByteRange> failed_read;  // It has returned EIO, and the slot is reading another block.
    size_t probe_count = 0;                // The number of such other blocks so far.
  };

  Status validate_request(const DiskRequest& request) const;
  void start_commands(std::deque<Job*>& jobs);
  SlotKind choose_slot_kind(const Job& job) const;
  void start_command(Job& job, CommandSlot& slot, SlotKind kind);
  void finish_command(CommandSlot& slot, int error_number) override;
  bool start_repeated_reads();
  bool try_start_probe(CommandSlot& slot, ByteRange failed_read);
  void stream_finished_commands(Job& job);
  void deliver_part(DiskRequest& request, CommandSlot& slot);
  void release_slot(Job& job, CommandSlot& slot);
  DiskRequest& remove_job(Job& job);
  void handle_helper_exit() override;
  void fail_connection(Status status);
  void post_completion(DiskRequest& request, Status status);
  std::deque<Job*>& get_waiting_jobs(DiskOperation operation);

  Executor& executor_ = Executor::get_current();
  const uint64_t size_;
  const DriveIdentity identity_;
  const ChunkLayout chunk_layout_;
  const bool is_writable_;
  DeviceQueue::Pointer queue_;  // Null once the connection has failed with `failure_`.
  Status failure_;
  bool is_lost_ = false;
  std::vector<Command> commands_;  // By slot index.
  std::list<Job> jobs_;
  std::list<Job> spare_jobs_;
  // The jobs that wait for a slot. No kind waits for another.
  std::deque<Job*> waiting_transfers_;
  std::deque<Job*> waiting_flushes_;
  std::deque<Job*> waiting_zeroings_;
  std::vector<CommandSlot*> waiting_repeated_reads_;
  std::set<uint64_t> repeated_read_offsets_;  // Of the repeated reads in the kernel.
  ZeroSizer zero_sizer_;
  TimePoint zeroing_start_time_;
};

// A short run of zeros is written as data, because a drive executes many writes at once but one zeroing at a time.
DiskOperation get_command_operation(const DiskRequest& request) {
  const bool is_short = request.length <= DeviceQueue::kMaxTransferSize;
  return request.operation == DiskOperation::kWriteZeroes && is_short ? DiskOperation::kWrite : request.operation;
}

void BlockDeviceConnection::submit(DiskRequest& request) {
  if (Status rejection = validate_request(request); !rejection.ok())
    return post_completion(request, std::move(rejection));
  if (spare_jobs_.empty()) spare_jobs_.emplace_back();
  Job& job = spare_jobs_.front();
  job = {.request = &request, .position = spare_jobs_.begin(), .cursor = {request.buffers.data()}};
  if (request.operation != DiskOperation::kFlush) {
    job.offset = request.offset;
    job.remaining_length = request.ranges.empty() ? request.length : 0;
    job.next_ranges = request.ranges;
  }
  jobs_.splice(jobs_.end(), spare_jobs_, job.position);
  std::deque<Job*>& waiting_jobs = get_waiting_jobs(get_command_operation(request));
  waiting_jobs.push_back(&job);
  start_commands(waiting_jobs);
}

Status BlockDeviceConnection::validate_request(const DiskRequest& request) const {
  if (!queue_) return failure_;
  if (!is_writable_ && request.operation != DiskOperation::kRead) {
    return make_error(ErrorCode::kPermissionDenied, "the connection is read-only");
  }
  if (request.operation == DiskOperation::kFlush) return {};
  const auto check_range = [&](uint64_t offset, uint64_t length) {
    if (length != 0 && offset <= size_ && length <= size_ - offset) return Status();
    return make_error(ErrorCode::kOutOfRange, "offset={} length={} is empty or exceeds device_size={}", offset, length,
                      size_);
  };
  for (const ByteRange& range : request.ranges) ECVOL_RETURN_IF_ERROR(check_range(range.offset, range.length));
  return request.ranges.empty() ? check_range(request.offset, request.length) : Status();
}

std::deque<BlockDeviceConnection::Job*>& BlockDeviceConnection::get_waiting_jobs(DiskOperation operation) {
  if (operation == DiskOperation::kFlush) return waiting_flushes_;
  return operation == DiskOperation::kWriteZeroes ? waiting_zeroings_ : waiting_transfers_;
}

void BlockDeviceConnection::start_commands(std::deque<Job*>& jobs) {
  while (!jobs.empty()) {
    Job& job = *jobs.front();
    if (job.remaining_length == 0 && !job.next_ranges.empty()) {
      job.offset = job.next_ranges.front().offset;
      job.remaining_length = job.next_ranges.front().length;
      job.next_ranges = job.next_ranges.subspan(1);
    }
    const SlotKind kind = choose_slot_kind(job);
    if (!queue_->has_free_slot(kind)) return;
    if (CommandSlot* const slot = queue_->acquire_slot(kind)) {
      start_command(job, *slot, kind);
    } else {
      job.status.Update(make_reservation_error());
      job.remaining_length = 0;
      job.next_ranges = {};
    }
    if (!job.is_started()) continue;
    jobs.pop_front();
    if (job.slot_count == 0) post_completion(remove_job(job), job.status);
  }
}

SlotKind BlockDeviceConnection::choose_slot_kind(const Job& job) const {
  const DiskOperation operation = get_command_operation(*job.request);
  if (operation == DiskOperation::kFlush) return SlotKind::kFlush;
  if (operation == DiskOperation::kWriteZeroes) return SlotKind::kZeroing;
  return job.remaining_length == kBlockSize ? SlotKind::kOneBlock : SlotKind::kTransfer;
}

void BlockDeviceConnection::start_command(Job& job, CommandSlot& slot, SlotKind kind) {
  const DiskRequest& request = *job.request;
  const bool is_zeroing = kind == SlotKind::kZeroing;
  uint64_t length =
      std::min(job.remaining_length, is_zeroing ? zero_sizer_.get_length() : DeviceQueue::kMaxTransferSize);
  if (request.operation == DiskOperation::kWrite) length = chunk_layout_.limit_length(job.offset, length);
  slot.command.operation = get_command_operation(request);
  slot.command.offset = job.offset;
  slot.command.length = length;
  job.offset += length;
  job.remaining_length -= length;
  // The commands of a zeroing run in sequence, and the flush after the last one covers them all.
  slot.command.force_unit_access =
      request.force_unit_access && request.operation != DiskOperation::kRead && (!is_zeroing || job.is_started());
  commands_[slot.command.slot_index] = {.job = &job, .cursor = job.cursor};
  ++job.slot_count;

  if (is_zeroing) {
    zeroing_start_time_ = executor_.get_time();
  } else if (request.operation == DiskOperation::kWriteZeroes) {
    std::memset(queue_->get_buffer(slot), 0, length);
  } else if (request.retain_buffers != nullptr) {
    job.cursor.advance(length,
                       [&](MutableBytes part, uint64_t) { slot.lent_buffers.emplace_back(part.data(), part.size()); });
  } else if (request.operation == DiskOperation::kWrite) {
    job.cursor.advance(length, [&](Bytes part, uint64_t start) {
      std::memcpy(queue_->get_buffer(slot) + start, part.data(), part.size());
    });
  } else if (request.consumer != nullptr) {
    (job.first_slot == nullptr ? job.first_slot : commands_[job.last_slot->command.slot_index].next_slot) = &slot;
    job.last_slot = &slot;
  } else {
    job.cursor.advance(length, [](Bytes, uint64_t) {});
  }
  if (request.prevents_merging) return queue_->send_to_helper(slot);
  queue_->start_command(slot);
}

void BlockDeviceConnection::finish_command(CommandSlot& slot, int error_number) {
  Command& command = commands_[slot.command.slot_index];
  Job& job = *command.job;
  const DiskOperation operation = slot.command.operation;
  if (operation == DiskOperation::kWriteZeroes) {
    zero_sizer_.add_sample(slot.command.length, executor_.get_time() - zeroing_start_time_);
  }
  // At the device's end, fallocate() truncates its range and succeeds, and a write fails with ENOSPC.
  const bool needs_size_check =
      operation == DiskOperation::kWriteZeroes || error_number == ENOSPC || error_number == EIO;
  if (needs_size_check && queue_->get_device().has_shrunk()) error_number = ENXIO;
  const ByteRange range =
      command.failed_read.value_or(ByteRange{slot.command.offset, static_cast<uint32_t>(slot.command.length)});
  if (command.is_repeated && !command.failed_read) {
    repeated_read_offsets_.erase(range.offset);
    if (!start_repeated_reads()) return;
  } else if (operation == DiskOperation::kRead && range.length == kBlockSize && !command.is_repeated &&
             may_be_media_error(error_number)) {
    command.is_repeated = true;
    job.request->record_progress();
    waiting_repeated_reads_.push_back(&slot);
    start_repeated_reads();
    return;
  }
  if (operation == DiskOperation::kRead && (error_number == EIO || error_number == ETIMEDOUT) &&
      try_start_probe(slot, range)) {
    return job.request->record_progress();
  }
  if (command.failed_read && error_number == 0) error_number = ENODATA;
  if (error_number != 0) {
    Status error =
        make_system_error(classify_error(error_number, operation), error_number,
                          fmt::format("block device request at offset={} length={}", range.offset, range.length));
    if (absl::IsUnavailable(error)) return fail_connection(std::move(error));
    job.status.Update(std::move(error));
  }

  command.is_finished = true;
  if (job.first_slot != nullptr) {
    stream_finished_commands(job);
  } else {
    if (operation == DiskOperation::kRead && error_number == 0 && slot.lent_buffers.empty()) {
      command.cursor.advance(slot.command.length, [&](MutableBytes part, uint64_t start) {
        std::memcpy(part.data(), queue_->get_buffer(slot) + start, part.size());
      });
    }
    release_slot(job, slot);
  }
  if (!job.is_started() || job.slot_count != 0) {
    job.request->record_progress();
    return start_commands(get_waiting_jobs(operation));
  }
  Status status = std::exchange(job.status, {});
  DiskRequest& request = remove_job(job);
  start_commands(get_waiting_jobs(operation));
  request.complete(std::move(status));  // It may destroy this connection.
}

// The kernel merges adjacent reads into one command, and gives its error to all of them. So a block counts as
// unreadable only after a second read, during which its neighbors are not repeated. Returns false if the connection
// has failed.
bool BlockDeviceConnection::start_repeated_reads() {
  for (CommandSlot* const slot : std::exchange(waiting_repeated_reads_, {})) {
    const uint64_t offset = slot->command.offset;
    const auto neighbor = repeated_read_offsets_.lower_bound(offset - std::min(offset, kBlockSize));
    if (neighbor != repeated_read_offsets_.end() && *neighbor <= offset + kBlockSize) {
      waiting_repeated_reads_.push_back(slot);
    } else if (queue_->try_add_command()) {
      repeated_read_offsets_.insert(offset);
      queue_->send_to_helper(*slot);
    } else {
      fail_connection(make_reservation_error());
      return false;
    }
  }
  return true;
}

// Reads the next of three distant blocks, any of which may be bad too.
bool BlockDeviceConnection::try_start_probe(CommandSlot& slot, ByteRange failed_read) {
  Command& command = commands_[slot.command.slot_index];
  const uint64_t block_count = size_ / kBlockSize;
  const std::array<uint64_t, 3> block_indexes{0, block_count - 1, block_count / 2};
  if (command.probe_count == block_indexes.size() || !queue_->try_add_command()) return false;
  command.failed_read = failed_read;
  slot.lent_buffers.clear();
  slot.command.offset = block_indexes[command.probe_count++] * kBlockSize;
  slot.command.length = kBlockSize;
  queue_->start_command(slot);
  return true;
}

void BlockDeviceConnection::stream_finished_commands(Job& job) {
  while (job.first_slot != nullptr && commands_[job.first_slot->command.slot_index].is_finished) {
    CommandSlot& slot = *std::exchange(job.first_slot, commands_[job.first_slot->command.slot_index].next_slot);
    if (job.status.ok()) deliver_part(*job.request, slot);
    release_slot(job, slot);
  }
}

void BlockDeviceConnection::deliver_part(DiskRequest& request, CommandSlot& slot) {
  LeasedPart part{.offset = slot.command.offset - request.offset,
                  .bytes = {queue_->get_buffer(slot), slot.command.length}};
  if (request.leased_parts != nullptr) part.owner = queue_->try_lease_buffer(slot);
  part.owner ? request.leased_parts->push_back(std::move(part)) : (*request.consumer)(part.offset, part.bytes);
}

void BlockDeviceConnection::release_slot(Job& job, CommandSlot& slot) {
  --job.slot_count;
  queue_->release_slot(slot);
}

DiskRequest& BlockDeviceConnection::remove_job(Job& job) {
  spare_jobs_.splice(spare_jobs_.begin(), jobs_, job.position);
  return *job.request;
}

void BlockDeviceConnection::handle_helper_exit() {
  is_lost_ = true;
  fail_connection(make_error(ErrorCode::kUnavailable, "the drive's helper process has ended"));
}

void BlockDeviceConnection::fail_connection(Status status) {
  failure_ = std::move(status);
  for (const Job& job : jobs_) {
    if (job.slot_count != 0 && job.request->retain_buffers != nullptr)
      queue_->add_buffer_owner((*job.request->retain_buffers)(job.request->buffers));
  }
  queue_.reset();
  for (const Job& job : std::exchange(jobs_, {})) post_completion(*job.request, failure_);
  for (std::deque<Job*>* const jobs : {&waiting_transfers_, &waiting_flushes_, &waiting_zeroings_}) jobs->clear();
}

void BlockDeviceConnection::post_completion(DiskRequest& request, Status status) {
  executor_.post([&request, status = std::move(status)] { request.complete(status); });
}

}  // namespace

Result<std::unique_ptr<DiskConnection>> create_block_device_connection(std::shared_ptr<Drive> drive,
                                                                       std::shared_ptr<OpenDevice> device,
                                                                       uint64_t generation,
                                                                       std::shared_ptr<BufferPool> buffer_pool,
                                                                       const DiskConnectOptions& options) {
  auto connection = std::make_unique<BlockDeviceConnection>(*device, options);
  Result<DeviceQueue::Pointer> queue =
      DeviceQueue::create(std::move(drive), std::move(device), generation, std::move(buffer_pool), *connection);
  if (!queue.ok()) return queue.status();
  connection->set_queue(*std::move(queue));
  return connection;
}

}  // namespace ecvol
