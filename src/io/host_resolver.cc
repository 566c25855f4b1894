#include "io/host_resolver.h"

#include <thread>

namespace ecvol {
namespace {

// How long a connection waits for a lookup if an earlier one has succeeded.
constexpr Duration kRefreshTimeout = 20ms;

}  // namespace

bool HostResolver::Entry::collect_lookup() {
  if (!lookup.valid()) return false;
  if (lookup.wait_for(0s) != std::future_status::ready) return true;
  if (LookupResult new_result = lookup.get(); new_result.ok() || !result.ok()) result = std::move(new_result);
  return false;
}

// A lookup cannot be cancelled and may outlive the event loop, so its thread is detached and the result is polled.
Task<HostResolver::LookupResult> HostResolver::resolve_host(HostPort address, TimePoint deadline) {
  std::unique_lock lock(mutex_);
  Entry& entry = entries_[format_host_port(address)];
  if (!entry.collect_lookup()) {
    std::packaged_task<LookupResult()> lookup([look_up = look_up_, address] { return look_up(address); });
    entry.lookup = lookup.get_future();
    std::thread(std::move(lookup)).detach();
  }
  if (entry.result.ok()) deadline = std::min(deadline, get_time() + kRefreshTimeout);
  while (entry.collect_lookup() && get_time() < deadline) {
    lock.unlock();
    co_await sleep_for(1ms);
    lock.lock();
  }
  if (!entry.result.ok() && entry.lookup.valid())
    co_return make_error(ErrorCode::kUnavailable, "cannot resolve host '{}': timeout", address.host);
  co_return entry.result;
}

}  // namespace ecvol
