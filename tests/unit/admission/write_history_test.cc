#include "admission/write_history.h"

#include <gtest/gtest.h>

#include <random>

#include "base/buffer.h"

namespace ecvol {
namespace {

// Compares random queries with the last write of each byte. Returns the number of writes that were reported wrongly.
// All offsets are multiplied by `scale`.
size_t count_false_conflicts(uint64_t byte_count, const std::function<uint64_t(uint64_t, uint64_t)>& choose_writer,
                             uint64_t scale = 1) {
  std::mt19937_64 random(byte_count);
  WriteHistory history;
  std::vector<WriteHistory::Origin> origins(byte_count + 8);
  size_t false_count = 0;
  for (uint64_t serial = 1; serial <= 8 * WriteHistory::kCapacity; ++serial) {
    const uint64_t begin = random() % byte_count / 8 * 8 + random() % 4;
    const uint64_t end = begin + 1 + random() % 4;
    const uint64_t connection_id = choose_writer(begin, random());
    const uint64_t handshake_serial = random() % serial;
    const auto is_conflict = [&](const WriteHistory::Origin& origin) {
      return origin.connection_id != connection_id && origin.epoch > handshake_serial;
    };
    const bool is_expected = std::any_of(&origins[begin], &origins[end], is_conflict);
    const bool is_reported = history.has_write(begin * scale, end * scale, is_conflict);
    EXPECT_TRUE(is_reported || !is_expected) << "serial=" << serial;
    false_count += is_reported && !is_expected ? 1 : 0;
    const WriteHistory::Origin origin{.connection_id = connection_id, .epoch = serial};
    history.record_write(begin * scale, end * scale, origin);
    std::fill(&origins[begin], &origins[end], origin);
  }
  return false_count;
}

uint64_t choose_any_writer(uint64_t /*offset*/, uint64_t random_value) {
  return 1 + random_value % 3;
}

TEST(WriteHistoryTest, IsExactWithinItsCapacity) {
  EXPECT_EQ(count_false_conflicts(WriteHistory::kCapacity, choose_any_writer), 0U);
}

TEST(WriteHistoryTest, MissesNoWriteBeyondItsCapacity) {
  EXPECT_GT(count_false_conflicts(32 * WriteHistory::kCapacity, choose_any_writer), 0U);
}

TEST(WriteHistoryTest, IsExactForWholeBlocksBeyondItsCapacity) {
  // Some of these ranges cross the end of a bitmap.
  EXPECT_EQ(count_false_conflicts(32 * WriteHistory::kCapacity, choose_any_writer, 3 * kBlockSize), 0U);
}

TEST(WriteHistoryTest, InterleavedSectorsNeverConflict) {
  const auto choose_owner = [](uint64_t offset, uint64_t) { return 1 + offset / 8 % 4; };
  EXPECT_EQ(count_false_conflicts(32 * WriteHistory::kCapacity, choose_owner, 512), 0U);
}

TEST(WriteHistoryTest, MissesNoWriteAmongWholeAndPartialBlocks) {
  count_false_conflicts(32 * WriteHistory::kCapacity, choose_any_writer, kBlockSize / 2);
}

TEST(WriteHistoryTest, ConnectionsWithRegionsOfTheirOwnNeverConflict) {
  const auto choose_owner = [](uint64_t offset, uint64_t) { return 1 + offset / (8 * WriteHistory::kCapacity); };
  EXPECT_EQ(count_false_conflicts(32 * WriteHistory::kCapacity, choose_owner), 0U);
}

}  // namespace
}  // namespace ecvol
