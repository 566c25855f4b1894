#include "tools/disk_server/compact_store.h"

#include <gmock/gmock.h>
#include <gtest/gtest.h>
#include <sys/mman.h>
#include <sys/wait.h>

#include <algorithm>
#include <csignal>
#include <cstring>
#include <thread>

#include "tools/test_data/random.h"

namespace ecvol {
namespace {

using Data = std::vector<uint8_t>;

Data make_periodic_block(uint32_t word) {
  Data block(kBlockSize);
  for (size_t offset = 0; offset < kBlockSize; offset += sizeof(word)) std::memcpy(&block[offset], &word, sizeof(word));
  return block;
}

// Covers every object size, and the limit between sparse and whole blocks.
Data draw_nonperiodic_block(Random& random) {
  Data block(kBlockSize);
  for (uint64_t count = random.draw_between(1, 1 << random.draw_below(11)); count > 0; --count)
    block[random.draw_below(kBlockSize)] = random.draw_between(1, 255);
  return block;
}

Data read_range(const CompactStore& store, uint64_t offset, uint64_t length) {
  Data data(length, 0xff);
  store.read_bytes(offset, data);
  return data;
}

class CompactStoreTest : public testing::Test {
 protected:
  static constexpr uint64_t kMemorySize = 16 * kMiB;
  static constexpr uint64_t kDiskSize = 4 * kMiB;
  static constexpr uint64_t kBlockCount = kDiskSize / kBlockSize;

  ~CompactStoreTest() override { munmap(memory.data(), memory.size()); }
  std::unique_ptr<CompactStore> open_store(uint64_t disk_size = kDiskSize, uint64_t store_size = kMemorySize / 2) {
    return CompactStore::open_store(memory.first(store_size), disk_size).value();
  }

  const MutableBytes memory{
      static_cast<uint8_t*>(mmap(nullptr, kMemorySize, PROT_READ | PROT_WRITE, MAP_SHARED | MAP_ANONYMOUS, -1, 0)),
      kMemorySize};
};

TEST_F(CompactStoreTest, MatchesAnArrayAfterRandomWritesAndReopening) {
  Random random(1);
  Data expected(kDiskSize);
  for (int count = 0; count < 4000; ++count) {
    // The first writes are all periodic and aligned, so that chains grow to their limit.
    const bool is_arbitrary = count > 1000 && random.draw_one_in(2);
    Data data = is_arbitrary ? draw_nonperiodic_block(random)
                             : make_periodic_block(random.draw_one_in(8) ? 0 : random.draw_bits());
    uint64_t offset = random.draw_below(kBlockCount) * kBlockSize;
    if (is_arbitrary && random.draw_one_in(4)) {
      data.resize(random.draw_between(1, 3 * kBlockSize), 7);
      offset = random.draw_below(kDiskSize - data.size());
    }
    const std::unique_ptr<CompactStore> store = open_store();
    ASSERT_TRUE(store->write_bytes(offset, data).ok());
    std::ranges::copy(data, &expected[offset]);
    const uint64_t length = random.draw_between(1, 4 * kBlockSize);
    offset = random.draw_below(kDiskSize - length);
    ASSERT_EQ(read_range(*store, offset, length), Data(&expected[offset], &expected[offset + length])) << count;
  }
  EXPECT_EQ(read_range(*open_store(), 0, kDiskSize), expected);
}

TEST_F(CompactStoreTest, ScatteredPeriodicBlocksTakeNoSpaceBeyondTheIndex) {
  const std::unique_ptr<CompactStore> store = open_store(64 * kGiB);
  const uint64_t index_size = store->get_used_bytes();
  for (uint64_t offset = 63 * kGiB; offset < 64 * kGiB; offset += 128 * kKiB)
    ASSERT_TRUE(store->write_bytes(offset, make_periodic_block(offset / kBlockSize)).ok());
  EXPECT_EQ(store->get_used_bytes(), index_size);
  EXPECT_EQ(store->find_data(0, 64 * kGiB), 63 * kGiB);
  EXPECT_EQ(store->find_data(0, kGiB + 1), kGiB + 1);
}

TEST_F(CompactStoreTest, OverwritesReuseSpaceAndAFullStoreKeepsItsContent) {
  const std::unique_ptr<CompactStore> store = open_store(kDiskSize, 64 * kKiB);
  Random random(2);
  for (int count = 0; count < 2000; ++count) ASSERT_TRUE(store->write_bytes(0, draw_nonperiodic_block(random)).ok());
  Data expected;
  Status status;
  while (status.ok()) {
    const Data block = draw_nonperiodic_block(random);
    status = store->write_bytes(expected.size(), block);
    if (status.ok()) expected.insert(expected.end(), block.begin(), block.end());
  }
  EXPECT_EQ(status.code(), ErrorCode::kResourceExhausted);
  expected.resize(kDiskSize);
  EXPECT_EQ(read_range(*store, 0, kDiskSize), expected);
}

TEST_F(CompactStoreTest, ZeroingTheFirstBlockErasesTheDisk) {
  ASSERT_TRUE(open_store()->write_bytes(kMiB, make_periodic_block(5)).ok());
  EXPECT_THAT(get_message(CompactStore::open_store(memory, 2 * kDiskSize).status()),
              testing::HasSubstr("not a compact store of disk_size=8388608"));
  std::ranges::fill(memory.first(kBlockSize), 0);
  EXPECT_THAT(get_message(CompactStore::open_store(memory, 1024 * kGiB).status()), testing::HasSubstr("store_size="));
  EXPECT_EQ(read_range(*open_store(), kMiB, kBlockSize), Data(kBlockSize));
}

TEST_F(CompactStoreTest, KilledWriterLeavesEachBlockOldOrNew) {
  Random random(3);
  std::vector<Data> blocks;
  while (blocks.size() < 101)
    blocks.push_back(random.draw_one_in(2) ? draw_nonperiodic_block(random) : make_periodic_block(random.draw_bits()));
  // Write number n stores blocks[n % blocks.size()] at block n % kBlockCount.
  const std::atomic_ref completed_count(*reinterpret_cast<uint64_t*>(memory.last(kBlockSize).data()));
  for (int round = 0; round < 20; ++round) {
    const std::unique_ptr<CompactStore> store = open_store();
    const uint64_t first_number = completed_count;
    const pid_t writer_id = fork();
    ASSERT_GE(writer_id, 0);
    if (writer_id == 0) {
      for (uint64_t number = first_number;; completed_count = ++number) {
        if (!store->write_bytes(number % kBlockCount * kBlockSize, blocks[number % blocks.size()]).ok()) _exit(1);
      }
    }
    while (completed_count < first_number + kBlockCount) {
      ASSERT_EQ(waitpid(writer_id, nullptr, WNOHANG), 0);
      std::this_thread::yield();
    }
    kill(writer_id, SIGKILL);
    waitpid(writer_id, nullptr, 0);
    for (uint64_t number = completed_count - kBlockCount; number < completed_count; ++number) {
      const Data block = read_range(*store, number % kBlockCount * kBlockSize, kBlockSize);
      const bool has_interrupted_write =
          number + kBlockCount == completed_count && block == blocks[completed_count % blocks.size()];
      ASSERT_TRUE(has_interrupted_write || block == blocks[number % blocks.size()]) << "write number " << number;
    }
  }
}

}  // namespace
}  // namespace ecvol
