// A mutex for data whose parts are mostly used by one thread each.
#pragma once

#include <array>

#include "base/spinning_mutex.h"

namespace ecvol {

// The owner of a shard excludes only the users of that shard and of the whole mutex. So its thread shares no cache line
// with the others, and does not hold them up when it loses its CPU. It must lock neither another shard nor the whole.
class ShardedMutex {
 public:
  // ThreadSanitizer tracks at most 64 locks of a thread.
  static constexpr size_t kShardCount = 32;

  SpinningMutex& get_shard(size_t key) { return shards_[key % kShardCount].mutex; }
  void lock() {
    for (Shard& shard : shards_) shard.mutex.lock();
  }
  void unlock() {
    for (Shard& shard : shards_) shard.mutex.unlock();
  }

 private:
  struct alignas(64) Shard {
    SpinningMutex mutex;
  };
  std::array<Shard, kShardCount> shards_;
};

}  // namespace ecvol
