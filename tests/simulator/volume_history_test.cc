// The oracle accepts what the promises allow and rejects each way of breaking them.
#include "simulator/volume_history.h"

#include <gtest/gtest.h>

#include "base/archive.h"

namespace ecvol::simulator {
namespace {

using Payload = std::vector<uint8_t>;

class VolumeHistoryTest : public testing::Test {
 protected:
  static constexpr uint64_t kLength = 2 * kBlockSize;

  VolumeHistory::WriteId begin_write() { return history.begin_write(0, kLength, WriteContent::kPattern); }
  Payload write_blocks(bool is_acknowledged) {
    const VolumeHistory::WriteId id = begin_write();
    history.end_write(id, is_acknowledged);
    return history.make_payload(id);
  }
  bool accepts_read(Bytes data, uint64_t offset = 0) {
    return history.end_read(history.begin_read(), offset, data).ok();
  }

  VolumeHistory history{1};
};

TEST_F(VolumeHistoryTest, RejectsLostAndStaleWrites) {
  EXPECT_TRUE(accepts_read(Payload(kLength)));
  const Payload first = write_blocks(true);
  const Payload second = write_blocks(true);
  EXPECT_TRUE(accepts_read(second));
  EXPECT_FALSE(accepts_read(first));
  EXPECT_FALSE(accepts_read(Payload(kLength)));
}

TEST_F(VolumeHistoryTest, RejectsStaleSelfCheckingBlocksWhoseCrcIsEqual) {
  for (const SelfCheckingLayout layout : kSelfCheckingLayouts) {
    history.set_self_checking_layout(layout);
    const Payload first = write_blocks(true);
    const Payload second = write_blocks(true);
    for (const uint32_t seed : {0, 12345})
      EXPECT_EQ(compute_crc32c(Bytes(first).first(kBlockSize), seed),
                compute_crc32c(Bytes(second).last(kBlockSize), seed));
    EXPECT_TRUE(accepts_read(second));
    EXPECT_FALSE(accepts_read(first));
  }
}

TEST_F(VolumeHistoryTest, RejectsDataOfAnotherBlockOrVolume) {
  const Payload payload = write_blocks(true);
  EXPECT_FALSE(accepts_read(Bytes(payload).first(kBlockSize), kBlockSize));
  VolumeHistory other_history(2);
  EXPECT_FALSE(accepts_read(other_history.make_payload(other_history.begin_write(0, kLength, WriteContent::kPattern))));
}

TEST_F(VolumeHistoryTest, FirstReadOfOldContentExcludesFailedWrite) {
  const Payload old_payload = write_blocks(true);
  const Payload new_payload = write_blocks(false);
  EXPECT_TRUE(accepts_read(Bytes(old_payload).first(kBlockSize)));
  EXPECT_FALSE(accepts_read(Bytes(new_payload).last(kBlockSize), kBlockSize));
}

TEST_F(VolumeHistoryTest, FirstReadOfNewContentFixesFailedWrite) {
  const Payload old_payload = write_blocks(true);
  const Payload new_payload = write_blocks(false);
  EXPECT_TRUE(accepts_read(Bytes(new_payload).first(kBlockSize)));
  EXPECT_FALSE(accepts_read(Bytes(old_payload).last(kBlockSize), kBlockSize));
}

TEST_F(VolumeHistoryTest, RejectsTornFailedWriteWithinOneRead) {
  const Payload old_payload = write_blocks(true);
  Payload torn_payload = write_blocks(false);
  std::copy_n(old_payload.begin() + kBlockSize, kBlockSize, torn_payload.begin() + kBlockSize);
  EXPECT_FALSE(accepts_read(torn_payload));
}

TEST_F(VolumeHistoryTest, ConcurrentReadMayReturnEitherVersionUntilOneSeesTheNew) {
  const Payload old_payload = write_blocks(true);
  const Payload new_payload = history.make_payload(begin_write());
  EXPECT_TRUE(accepts_read(old_payload));
  const VolumeHistory::LogicalTime slow_read_start_time = history.begin_read();
  EXPECT_TRUE(accepts_read(new_payload));
  EXPECT_TRUE(history.end_read(slow_read_start_time, 0, old_payload).ok());
  EXPECT_FALSE(accepts_read(old_payload));
}

}  // namespace
}  // namespace ecvol::simulator
