#include "base/sharded_mutex.h"

#include <gtest/gtest.h>

#include <thread>
#include <vector>

namespace ecvol {
namespace {

TEST(ShardedMutexTest, HeldShardDoesNotBlockAnother) {
  ShardedMutex mutex;
  const std::lock_guard first_lock(mutex.get_shard(0));
  bool has_locked = false;
  std::thread([&] {
    const std::lock_guard second_lock(mutex.get_shard(1));
    has_locked = true;
  }).join();
  EXPECT_TRUE(has_locked);
}

TEST(ShardedMutexTest, WholeMutexExcludesEveryShard) {
  constexpr size_t kIncrementCount = 500;
  ShardedMutex mutex;
  // The keys exceed the shard count.
  std::vector<size_t> counts(ShardedMutex::kShardCount + 2);
  std::vector<std::jthread> threads;
  threads.reserve(counts.size());
  for (size_t key = 0; key < counts.size(); ++key) {
    threads.emplace_back([&, key] {
      for (size_t index = 0; index < kIncrementCount; ++index) {
        const std::lock_guard lock(mutex.get_shard(key));
        ++counts[key];
      }
    });
  }
  for (size_t index = 0; index < kIncrementCount; ++index) {
    const std::lock_guard lock(mutex);
    for (size_t& count : counts) ++count;
  }
  threads.clear();
  EXPECT_EQ(counts, std::vector(counts.size(), 2 * kIncrementCount));
}

}  // namespace
}  // namespace ecvol
