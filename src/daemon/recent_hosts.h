// Counts the hosts that have connected within a period.
#pragma once

#include <map>
#include <mutex>
#include <string>

#include "base/executor.h"

namespace ecvol {

// Thread-safe.
class RecentHosts {
 public:
  explicit RecentHosts(Duration period) : period_(period) {}

  // `peer_address` is HOST:PORT.
  void record_peer(const std::string& peer_address, TimePoint now) {
    const std::lock_guard lock(mutex_);
    expiry_times_[peer_address.substr(0, peer_address.rfind(':'))] = now + period_;
  }

  uint32_t count_hosts(TimePoint now) const {
    const std::lock_guard lock(mutex_);
    std::erase_if(expiry_times_, [now](const auto& item) { return item.second <= now; });
    return expiry_times_.size();
  }

 private:
  const Duration period_;
  mutable std::mutex mutex_;
  mutable std::map<std::string, TimePoint> expiry_times_;
};

}  // namespace ecvol
