#include "io/host_resolver.h"

#include <thread>

namespace ecvol {

bool HostResolver::Entry::collect_lookup() {
  if (lookup.valid() && lookup.wait_for(0s) == std::future_status::ready) last_answer = lookup.get();
  return lookup.valid();
}

// A lookup cannot be cancelled and may outlive the event loop, so its thread is detached and the result is polled.
Task<HostResolver::LookupResult> HostResolver::resolve_host(HostPort address, TimePoint deadline) {
  const TimePoint start_time = std::chrono::steady_clock::now();
  std::unique_lock lock(mutex_);
  Entry& entry = entries_[format_host_port(address)];
  while (true) {
    const bool is_running = entry.collect_lookup();
    const bool has_answer = entry.last_answer.expiry_time >= start_time;
    // An answer from before this call is refreshed, so that a slow name server causes no gap.
    if (!is_running && entry.last_answer.arrival_time < start_time) {
      std::packaged_task<Answer()> lookup([look_up = look_up_, address, start_time] {
        LookupResult result = look_up(address);
        const TimePoint time = std::chrono::steady_clock::now();
        return Answer{std::move(result), time, time + 2 * (time - start_time)};
      });
      std::future<Answer> answer = lookup.get_future();
      try {
        std::thread(std::move(lookup)).detach();
      } catch (const std::system_error& error) {
        co_return make_error(ErrorCode::kUnavailable, "cannot resolve host '{}': {}", address.host, error.what());
      }
      entry.lookup = std::move(answer);
    }
    if (has_answer) co_return entry.last_answer.result;
    if (get_time() >= deadline)
      co_return make_error(ErrorCode::kUnavailable, "cannot resolve host '{}': timeout", address.host);
    lock.unlock();
    co_await sleep_for(1ms);
    lock.lock();
  }
}

}  // namespace ecvol
