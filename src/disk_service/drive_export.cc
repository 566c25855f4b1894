#include "disk_service/drive_export.h"

#include "io/connection_log.h"

namespace ecvol {
namespace {

struct AwaitedDriveRequest final : DiskRequest, std::suspend_always {
  void await_suspend(std::coroutine_handle<> handle) {
    continuation = handle;
    connection->submit(*this);
  }
  void complete(Status status) override {
    result = std::move(status);
    continuation.resume();
  }

  DiskConnection* connection = nullptr;
  std::coroutine_handle<> continuation;
  Status result;
};

}  // namespace

DriveExport::DriveExport(std::unique_ptr<DiskConnection> connection, EventLoop& loop, const DiskConnectOptions& options,
                         std::string description)
    : connection_(std::move(connection)),
      loop_(loop),
      size_(connection_->get_size()),
      properties_{.is_read_only = options.access == DiskAccess::kReadOnly,
                  .is_background = options.traffic_class != TrafficClass::kForeground},
      description_(std::move(description)) {}

DriveExport::~DriveExport() {
  loop_.post([connection = std::move(connection_)] {});
}

// Without a payload, `buffer` has only the length.
Task<Status> DriveExport::execute_request(DiskOperation operation, uint64_t offset, iovec buffer,
                                          bool force_unit_access) {
  const uint64_t max_length = buffer.iov_base != nullptr ? kMaxDiskTransferSize : kMaxDiskZeroSize;
  if (offset % kBlockSize != 0 || buffer.iov_len % kBlockSize != 0 || buffer.iov_len > max_length) {
    co_return make_error(ErrorCode::kInvalidArgument, "offset={} length={} is unaligned or exceeds max_length={}",
                         offset, buffer.iov_len, max_length);
  }
  AwaitedDriveRequest request;
  request.connection = connection_.get();
  request.operation = operation;
  request.force_unit_access = force_unit_access;
  request.offset = offset;
  request.length = buffer.iov_len;
  if (buffer.iov_base != nullptr) request.buffers = {&buffer, 1};
  co_await request;
  if (request.result.ok() || absl::IsPermissionDenied(request.result)) co_return std::move(request.result);
  // The reply carries no message.
  if (!std::exchange(has_logged_failure_, true))
    get_connection_log()->warn("a request failed: {}", get_message(request.result));
  // EIO would mean a media error, so the loss of the drive closes the connection.
  co_return absl::IsUnavailable(request.result) ? Status(ErrorCode::kAborted, request.result.message())
                                                : request.result;
}

Task<Status> DriveExport::read_bytes(uint64_t offset, MutableBytes buffer) {
  return execute_request(DiskOperation::kRead, offset, {buffer.data(), buffer.size()}, false);
}

Task<Status> DriveExport::write_bytes(uint64_t offset, Bytes data, bool force_unit_access) {
  return execute_request(DiskOperation::kWrite, offset, {const_cast<uint8_t*>(data.data()), data.size()},
                         force_unit_access);
}

Task<Status> DriveExport::write_zeroes(uint64_t offset, uint64_t length, bool force_unit_access) {
  return execute_request(DiskOperation::kWriteZeroes, offset, {nullptr, length}, force_unit_access);
}

Task<Status> DriveExport::flush_writes() {
  return execute_request(DiskOperation::kFlush, 0, {}, false);
}

Task<Result<std::vector<NbdExtent>>> DriveExport::get_allocation(uint64_t /*offset*/, uint64_t length) {
  co_return std::vector{NbdExtent{.length = length, .is_allocated = true}};
}

}  // namespace ecvol
