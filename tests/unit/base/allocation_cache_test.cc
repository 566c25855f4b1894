#include "base/allocation_cache.h"

#include <gtest/gtest.h>

#include <algorithm>
#include <cstring>
#include <span>
#include <thread>
#include <vector>

namespace ecvol {
namespace {

// Each allocation is filled with the low byte of its size.
std::vector<std::span<uint8_t>> allocate_sizes(size_t max_size, size_t copy_count) {
  std::vector<std::span<uint8_t>> allocations;
  for (size_t index = 0; index < (max_size + 1) * copy_count; ++index) {
    const size_t size = index / copy_count;
    std::ranges::fill(allocations.emplace_back(static_cast<uint8_t*>(allocate_cached(size)), size), size % 256);
  }
  return allocations;
}

void verify_and_free(const std::vector<std::span<uint8_t>>& allocations) {
  for (const std::span<uint8_t> bytes : allocations) {
    EXPECT_EQ(static_cast<size_t>(std::ranges::count(bytes, bytes.size() % 256)), bytes.size());
    free_cached(bytes.data(), bytes.size());
  }
}

TEST(AllocationCacheTest, ReusedAllocationsDoNotOverlap) {
  for (int round = 0; round < 3; ++round) verify_and_free(allocate_sizes(2200, 5));
  free_cached(nullptr, 64);
  verify_and_free(allocate_sizes(64, 1));
}

TEST(AllocationCacheTest, AnotherThreadMayFreeAnAllocationAndExit) {
  for (const bool allocates_first : {false, true}) {
    std::vector<std::span<uint8_t>> allocations = allocate_sizes(300, 5);
    std::thread([&] {
      if (allocates_first) verify_and_free(allocate_sizes(1, 1));
      verify_and_free(allocations);
      allocations = allocate_sizes(100, 5);
    }).join();
    verify_and_free(allocations);
  }
}

TEST(AllocationCacheTest, ReturnsTheAllocationThatWasFreedLast) {
#if __has_feature(address_sanitizer)
  GTEST_SKIP() << "AddressSanitizer needs the cache disabled";
#endif
  void* const first = allocate_cached(100);
  void* const second = allocate_cached(100);
  free_cached(second, 100);
  free_cached(first, 100);
  EXPECT_EQ(allocate_cached(128), first);
  EXPECT_EQ(allocate_cached(65), second);
  free_cached(first, 128);
  free_cached(second, 65);
}

}  // namespace
}  // namespace ecvol
