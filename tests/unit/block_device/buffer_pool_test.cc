#include "drivers/block_device/buffer_pool.h"

#include <gtest/gtest.h>

#include <map>
#include <set>

#include "unit/io/test_support.h"

namespace ecvol {
namespace {

using enum BufferPool::SizeClass;

void run_with_pool(const std::function<void(std::shared_ptr<BufferPool>)>& body) {
  TestLoop().run_task([](const auto& function) -> Task<> { co_return function(BufferPool::create().value()); }(body));
}

TEST(BufferPoolTest, AllQuotasFitAtOnceWithoutOverlap) {
  run_with_pool([](const std::shared_ptr<BufferPool>& pool) {
    std::map<uint64_t, uint64_t> sizes_by_offset;
    const auto acquire_buffer = [&](BufferPool::SizeClass size_class) {
      uint8_t* const buffer = pool->acquire_buffer(size_class);
      const uint64_t size = size_class == kBlock ? kBlockSize : BufferPool::kTransferSize;
      EXPECT_TRUE(sizes_by_offset.emplace(pool->get_offset(buffer), size).second);
      return buffer;
    };
    // The chunks of the warm-up are retired, and transfer buffers fill the most of them.
    std::vector<uint8_t*> early_buffers(255);
    for (uint8_t*& buffer : early_buffers) buffer = pool->acquire_buffer(kTransfer);
    for (uint8_t* const buffer : early_buffers) pool->release_buffer(buffer, kTransfer);
    std::vector<std::shared_ptr<void>> leases(BufferPool::kLeaseQuota);
    for (std::shared_ptr<void>& lease : leases) lease = pool->try_lease_buffer(acquire_buffer(kTransfer));
    EXPECT_EQ(std::ranges::count(leases, nullptr), 0);
    while (pool->can_add_queue()) {
      pool->add_queue();
      for (size_t count = 0; count < BufferPool::kBlockQuota; ++count) acquire_buffer(kBlock);
      for (size_t count = 0; count < BufferPool::kTransferQuota; ++count) acquire_buffer(kTransfer);
    }
    uint64_t end_offset = 0;
    for (const auto& [offset, size] : sizes_by_offset) {
      ASSERT_GE(offset, end_offset);
      end_offset = offset + size;
      ASSERT_EQ(offset / kHugePageSize, (end_offset - 1) / kHugePageSize);
    }
    EXPECT_LE(end_offset, static_cast<uint64_t>(lseek(pool->get_file().get(), 0, SEEK_END)));
  });
}

TEST(BufferPoolTest, LeaseBeyondTheQuotaIsRefusedUntilAnotherEnds) {
  run_with_pool([](const std::shared_ptr<BufferPool>& pool) {
    std::vector<std::shared_ptr<void>> leases(BufferPool::kLeaseQuota);
    for (std::shared_ptr<void>& lease : leases) lease = pool->try_lease_buffer(pool->acquire_buffer(kTransfer));
    uint8_t* const buffer = pool->acquire_buffer(kTransfer);
    EXPECT_EQ(pool->try_lease_buffer(buffer), nullptr);
    const void* const released_buffer = leases.back().get();
    leases.pop_back();
    EXPECT_EQ(pool->acquire_buffer(kTransfer), released_buffer);
    EXPECT_NE(pool->try_lease_buffer(buffer), nullptr);
  });
}

TEST(BufferPoolTest, RegistersNoBufferForAFewCommands) {
  run_with_pool([](const std::shared_ptr<BufferPool>& pool) {
    std::set<uint8_t*> buffers;
    for (int count = 0; count < 100; ++count) {
      uint8_t* const buffer = *buffers.insert(pool->acquire_buffer(kBlock)).first;
      EXPECT_EQ(pool->get_ring_index(buffer), std::nullopt);
      pool->release_buffer(buffer, kBlock);
    }
    EXPECT_EQ(buffers.size(), 1U);
  });
}

}  // namespace
}  // namespace ecvol
