// Resolves host names without blocking an event loop.
#pragma once

#include <functional>
#include <future>
#include <map>
#include <mutex>

#include "io/socket.h"

namespace ecvol {

// A lookup can take longer than any connection may wait, for example while the first name server is down. Its result
// then serves the later connections, but only for twice its duration, because a host may have moved. Thread-safe.
class HostResolver {
 public:
  using LookupResult = Result<std::vector<SocketAddress>>;

  // `look_up` blocks, and may outlive the resolver.
  explicit HostResolver(std::function<LookupResult(const HostPort&)> look_up) : look_up_(std::move(look_up)) {}

  Task<LookupResult> resolve_host(HostPort address, TimePoint deadline);

 private:
  struct Answer {
    LookupResult result;
    TimePoint arrival_time;
    TimePoint expiry_time;
  };
  struct Entry {
    // Returns whether a lookup is running.
    bool collect_lookup();

    std::future<Answer> lookup;
    Answer last_answer;
  };

  const std::function<LookupResult(const HostPort&)> look_up_;
  std::mutex mutex_;
  std::map<std::string, Entry> entries_;
};

}  // namespace ecvol
