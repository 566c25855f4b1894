#include "drivers/block_device/block_device_connection.h"

#include <liburing.h>
#include <linux/falloc.h>

#include "io/event_loop.h"

namespace ecvol {
namespace {

// Submits the entry that `Prepare` fills in, and resumes with its result.
template <typename Prepare>
class RingAwaiter final : public RingOperation, public std::suspend_always {
 public:
  explicit RingAwaiter(Prepare prepare) : prepare_(prepare) {}
  void await_suspend(std::coroutine_handle<> handle) {
    handle_ = handle;
    prepare_(EventLoop::get_current().prepare_operation(*this));
  }
  int await_resume() const { return result_; }

 private:
  void complete_operation(int result) override {
    result_ = result;
    handle_.resume();
  }

  Prepare prepare_;
  std::coroutine_handle<> handle_;
  int result_ = 0;
};

// The following three functions return zero or a negative errno.

Task<int> transfer_blocks(int descriptor, const DiskRequest& request) {
  const int result = co_await RingAwaiter([&](io_uring_sqe* entry) {
    if (request.operation == DiskOperation::kRead) {
      io_uring_prep_readv(entry, descriptor, request.buffers.data(), request.buffers.size(), request.offset);
    } else {
      // With O_DIRECT, RWF_DSYNC becomes the device's FUA bit, or a write and a flush on a device without one.
      io_uring_prep_writev2(entry, descriptor, request.buffers.data(), request.buffers.size(), request.offset,
                            request.force_unit_access ? RWF_DSYNC : 0);
    }
  });
  if (result < 0) co_return result;
  // io_uring continues partial transfers on block devices itself, so a short one means that the device has shrunk.
  co_return static_cast<uint64_t>(result) == request.length ? 0 : -ENXIO;
}

Task<int> flush_device(int descriptor) {
  co_return co_await RingAwaiter(
      [&](io_uring_sqe* entry) { io_uring_prep_fsync(entry, descriptor, IORING_FSYNC_DATASYNC); });
}

// On a block device, FALLOC_FL_PUNCH_HOLE is not a discard: it is the device's write-zeroes command with deallocation
// allowed, and fails on a device without that command. FALLOC_FL_ZERO_RANGE then makes the kernel write zero pages.
// io_uring runs both on a kernel worker.
Task<int> write_zeroes(int descriptor, const DiskRequest& request) {
  int result = 0;
  for (const int mode : {FALLOC_FL_PUNCH_HOLE, FALLOC_FL_ZERO_RANGE}) {
    result = co_await RingAwaiter([&](io_uring_sqe* entry) {
      io_uring_prep_fallocate(entry, descriptor, mode | FALLOC_FL_KEEP_SIZE, request.offset, request.length);
    });
    if (result != -EOPNOTSUPP) break;
  }
  if (result == 0 && request.force_unit_access) result = co_await flush_device(descriptor);
  co_return result;
}

Task<int> execute_request(int descriptor, const DiskRequest& request) {
  if (request.operation == DiskOperation::kFlush) return flush_device(descriptor);
  if (request.operation == DiskOperation::kWriteZeroes) return write_zeroes(descriptor, request);
  return transfer_blocks(descriptor, request);
}

// The block layer reports a medium error as ENODATA and a failed integrity check as EILSEQ. A removed or dead device
// returns EIO, which therefore must not make blocks bad.
ErrorCode classify_error(int error_number, DiskOperation operation) {
  // After a failed flush it is unknown which writes were lost.
  if (operation == DiskOperation::kFlush) return ErrorCode::kUnavailable;
  if (error_number == ENODATA || error_number == EILSEQ) return ErrorCode::kDataLoss;
  return error_number == ENOSPC ? ErrorCode::kResourceExhausted : ErrorCode::kUnavailable;
}

Status make_closed_error() {
  return make_error(ErrorCode::kUnavailable, "the block device connection is closed");
}

}  // namespace

BlockDeviceConnection::BlockDeviceConnection(std::shared_ptr<OpenDevice> device, uint64_t generation, bool is_writable)
    : size_(device->get_size()),
      identity_(device->get_identity()),
      state_(std::make_shared<State>(State{std::move(device), generation, is_writable})) {}

void BlockDeviceConnection::submit(DiskRequest& request) {
  run_request(state_, &request);
}

Status BlockDeviceConnection::admit_request(const State& state, const DiskRequest& request) {
  if (!state.device) return make_closed_error();
  const uint64_t size = state.device->get_size();
  if (request.operation != DiskOperation::kFlush && (request.offset > size || request.length > size - request.offset)) {
    return make_error(ErrorCode::kOutOfRange, "offset={} length={} exceeds device_size={}", request.offset,
                      request.length, size);
  }
  const bool is_allowed = state.is_writable || request.operation == DiskOperation::kRead;
  if (is_allowed && state.device->begin_request(state.generation)) return {};
  return make_error(ErrorCode::kPermissionDenied, "the connection does not hold the reservation");
}

DetachedTask BlockDeviceConnection::run_request(std::shared_ptr<State> state, DiskRequest* request) {
  if (Status rejection = admit_request(*state, *request); !rejection.ok()) {
    co_await yield_execution();
    co_return request->complete(std::move(rejection));
  }
  std::shared_ptr<OpenDevice> device = state->device;
  int result = 0;
  do {
    result = co_await execute_request(device->get_descriptor(), *request);
  } while ((result == -EAGAIN || result == -EINTR) && state->device);
  // At the device's end, fallocate() truncates its range and succeeds, and a write fails with ENOSPC.
  const bool needs_size_check = request->operation == DiskOperation::kWriteZeroes || result == -ENOSPC;
  if (needs_size_check && device->has_shrunk()) result = -ENXIO;
  device->end_request(state->generation);
  device.reset();

  if (!state->device) co_return request->complete(make_closed_error());
  if (result == 0) co_return request->complete({});
  const ErrorCode code = classify_error(-result, request->operation);
  if (code == ErrorCode::kUnavailable) state->device.reset();
  request->complete(make_system_error(
      code, -result, fmt::format("block device request at offset={} length={}", request->offset, request->length)));
}

}  // namespace ecvol
