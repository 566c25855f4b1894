#include "drivers/block_device/block_device_connector.h"

#include "drivers/block_device/block_device_connection.h"
#include "drivers/block_device/drive.h"
#include "drivers/block_device/other_paths.h"

namespace ecvol {
namespace {

Task<Result<uint64_t>> acquire_generation(OpenDevice& device, const DiskConnectOptions& options, TimePoint deadline) {
  if (options.access == DiskAccess::kReadOnly) co_return 0;
  if (options.access == DiskAccess::kJoin) co_return device.join_reservation(options.reservation_key);
  co_return co_await device.replace_reservation(options.reservation_key, deadline);
}

}  // namespace

BlockDeviceConnector::BlockDeviceConnector() : launcher_(std::make_shared<HelperLauncher>()) {}

Task<Result<std::unique_ptr<DiskConnection>>> BlockDeviceConnector::connect_disk(std::string address,
                                                                                 DiskConnectOptions options) {
  ECVOL_CHECK(options.access == DiskAccess::kReadOnly || options.reservation_key != 0);
  Result<std::unique_ptr<DiskConnection>> connection = co_await open_connection(address, options);
  if (connection.ok()) co_return connection;
  co_return make_error(connection.status().code(), "{}: {}", address, get_message(connection.status()));
}

Task<Result<std::unique_ptr<DiskConnection>>> BlockDeviceConnector::open_connection(std::string path,
                                                                                    DiskConnectOptions options) {
  const TimePoint deadline = get_time() + options.timeout;
  const Result<dev_t> number = get_device_number(path);
  if (!number.ok()) co_return number.status();
  const std::shared_ptr<Drive> drive = get_drive(*number);
  Result<std::shared_ptr<OpenDevice>> device = co_await drive->get_device(path, options.access, deadline);
  if (!device.ok()) co_return device.status();
  const Result<uint64_t> generation = co_await acquire_generation(**device, options, deadline);
  if (!generation.ok()) co_return generation.status();
  Result<std::shared_ptr<BufferPool>> buffer_pool = get_buffer_pool();
  if (!buffer_pool.ok()) co_return buffer_pool.status();
  co_return create_block_device_connection(drive, *std::move(device), *generation, *std::move(buffer_pool), options);
}

std::string BlockDeviceConnector::resolve_path(const std::string& address) {
  const Result<dev_t> number = get_device_number(address);
  return number.ok() ? get_kernel_path(*number) : address;
}

std::vector<std::string> BlockDeviceConnector::list_other_paths(const std::string& address,
                                                                const std::string& previous_address) {
  const Result<dev_t> number = get_device_number(address);
  if (!number.ok()) return {};
  const Result<dev_t> previous_device = get_device_number(previous_address);
  const std::optional<dev_t> previous_number = previous_device.ok() ? std::optional(*previous_device) : std::nullopt;
  std::vector<std::string> paths;
  for (const dev_t alias : list_possible_aliases(*number, previous_number))
    paths.push_back(alias == previous_number ? previous_address : get_kernel_path(alias));
  return paths;
}

Task<bool> BlockDeviceConnector::is_path_held(std::string address, Duration timeout) {
  const Result<dev_t> number = get_device_number(address);
  co_return number.ok() && co_await get_drive(*number)->is_held(std::move(address), get_time() + timeout);
}

std::shared_ptr<Drive> BlockDeviceConnector::get_drive(dev_t number) {
  const std::lock_guard lock(mutex_);
  std::shared_ptr<Drive>& drive = drives_[number];
  if (!drive) drive = std::make_shared<Drive>(number, launcher_);
  return drive;
}

Result<std::shared_ptr<BufferPool>> BlockDeviceConnector::get_buffer_pool() {
  const std::lock_guard lock(mutex_);
  std::weak_ptr<BufferPool>& entry = buffer_pools_[&Executor::get_current()];
  if (std::shared_ptr<BufferPool> pool = entry.lock(); pool && pool->can_add_queue()) return pool;
  Result<std::shared_ptr<BufferPool>> new_pool = BufferPool::create();
  if (new_pool.ok()) entry = *new_pool;
  return new_pool;
}

}  // namespace ecvol
