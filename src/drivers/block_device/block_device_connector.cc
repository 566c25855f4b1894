#include "drivers/block_device/block_device_connector.h"

#include <map>
#include <thread>

#include "drivers/block_device/block_device_connection.h"

namespace ecvol {
namespace {

// The kernel drops an exclusive claim slightly after its descriptor is closed, when io_uring releases the file.
constexpr int kBusyAttemptCount = 10;
constexpr Duration kBusyRetryDelay = 5ms;

using DeviceResult = Result<std::shared_ptr<OpenDevice>>;

// The result of an open() on another thread, which may outlive the coroutine that waits for it.
struct PendingOpen {
  DeviceResult result;
  std::atomic<bool> is_finished = false;
  Notifier notifier;
};

Task<Result<uint64_t>> acquire_generation(OpenDevice& device, const DiskConnectOptions& options, TimePoint deadline) {
  if (options.access == DiskAccess::kReadOnly) co_return 0;
  if (options.access == DiskAccess::kJoin) co_return device.join_reservation(options.reservation_key);
  co_return co_await device.replace_reservation(options.reservation_key, deadline);
}

}  // namespace

class BlockDeviceConnector::DeviceRegistry : public std::enable_shared_from_this<DeviceRegistry> {
 public:
  // open() waits while a driver recovers from an error, so it runs on a thread of its own.
  Task<DeviceResult> get_device(std::string path, DiskAccess access, TimePoint deadline) {
    const Result<dev_t> number = get_device_number(path);
    if (!number.ok()) co_return number.status();
    if (access != DiskAccess::kReadOnly) {
      if (std::shared_ptr<OpenDevice> device = find_reserved_device(*number)) co_return device;
      if (access == DiskAccess::kJoin) co_return make_error(ErrorCode::kPermissionDenied, "the device is not reserved");
    }
    if (is_stalled(*number)) co_return make_error(ErrorCode::kUnavailable, "an earlier open() has not returned");

    const auto pending = std::make_shared<PendingOpen>();
    std::thread([registry = shared_from_this(), pending, path, number = *number, access] {
      pending->result = access == DiskAccess::kReserve ? registry->open_exclusively(path, number)
                                                       : OpenDevice::open_device(path, number, false);
      pending->is_finished = true;
      pending->notifier.notify_all();
    }).detach();
    if (co_await pending->notifier.wait_until([&] { return pending->is_finished.load(); }, deadline)) {
      co_return std::move(pending->result);
    }
    const std::lock_guard lock(mutex_);
    entries_[*number].stalled_open = pending;
    co_return make_error(ErrorCode::kUnavailable, "open() timed out");
  }

 private:
  struct Entry {
    std::weak_ptr<OpenDevice> reserved_device;
    std::weak_ptr<PendingOpen> stalled_open;  // While it is set, no further thread is started.
  };

  std::shared_ptr<OpenDevice> find_reserved_device(dev_t number) {
    const std::lock_guard lock(mutex_);
    return entries_[number].reserved_device.lock();
  }

  bool is_stalled(dev_t number) {
    const std::lock_guard lock(mutex_);
    return !entries_[number].stalled_open.expired();
  }

  DeviceResult open_exclusively(const std::string& path, dev_t number) {
    for (int attempt_count = 1;; ++attempt_count) {
      DeviceResult device = OpenDevice::open_device(path, number, true);
      if (device.ok()) {
        const std::lock_guard lock(mutex_);
        entries_[number].reserved_device = *device;
        return device;
      }
      if (!absl::IsPermissionDenied(device.status()) || attempt_count == kBusyAttemptCount) return device;
      std::this_thread::sleep_for(kBusyRetryDelay);
      if (std::shared_ptr<OpenDevice> concurrent_device = find_reserved_device(number)) return concurrent_device;
    }
  }

  std::mutex mutex_;
  std::map<dev_t, Entry> entries_;
};

BlockDeviceConnector::BlockDeviceConnector() : registry_(std::make_shared<DeviceRegistry>()) {}

Task<Result<std::unique_ptr<DiskConnection>>> BlockDeviceConnector::connect_disk(std::string address,
                                                                                 DiskConnectOptions options) {
  const bool is_writable = options.access != DiskAccess::kReadOnly;
  ECVOL_CHECK(!is_writable || options.reservation_key != 0);
  const TimePoint deadline = get_time() + options.timeout;
  DeviceResult device = co_await registry_->get_device(address, options.access, deadline);
  Result<uint64_t> generation;
  if (device.ok()) generation = co_await acquire_generation(**device, options, deadline);
  if (const Status& status = device.ok() ? generation.status() : device.status(); !status.ok()) {
    co_return make_error(status.code(), "{}: {}", address, get_message(status));
  }
  co_return std::make_unique<BlockDeviceConnection>(*std::move(device), *generation, is_writable);
}

}  // namespace ecvol
