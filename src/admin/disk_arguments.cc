#include "admin/disk_arguments.h"

#include <filesystem>

#include "base/task_group.h"

namespace ecvol {
namespace {

constexpr Duration kProbeTimeout = 2s;
constexpr Duration kRetryInterval = 10ms;

Task<> wait_for_disk(DiskConnector& connector, std::string address, TimePoint deadline) {
  while (get_time() < deadline) {
    const Status status = (co_await connector.connect_disk(address, {.timeout = deadline - get_time()})).status();
    if (status.code() != ErrorCode::kUnavailable) co_return;
    co_await sleep_for(kRetryInterval);
  }
}

}  // namespace

std::string resolve_disk_address(const std::string& address) {
  std::error_code error;
  return std::filesystem::exists(address, error) ? std::filesystem::absolute(address).string() : address;
}

Task<> wait_for_disks(DiskConnector& connector, std::vector<std::string> addresses) {
  const TimePoint deadline = get_time() + kProbeTimeout;
  TaskGroup probes;
  for (std::string& address : addresses) probes.spawn(wait_for_disk(connector, std::move(address), deadline));
  co_await probes.join();
}

}  // namespace ecvol
