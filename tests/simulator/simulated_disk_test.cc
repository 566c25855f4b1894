// The simulator finds bugs only if its disks really lose, tear and delay writes.
#include "simulator/simulated_disk.h"

#include <gmock/gmock.h>
#include <gtest/gtest.h>

#include <algorithm>
#include <bit>
#include <cstring>
#include <set>

namespace ecvol::simulator {
namespace {

enum class Content : uint8_t { kOld, kNew, kTorn };
constexpr uint64_t kSeedCount = 200;

struct BlockWrite final : DiskRequest {
  explicit BlockWrite(bool is_durable = false) {
    std::memset(block.data(), 1, kBlockSize);
    operation = DiskOperation::kWrite;
    force_unit_access = is_durable;
    length = kBlockSize;
    buffers = {&buffer, 1};
  }
  void complete(Status status) override { result = status; }

  Block block = Block::allocate();
  iovec buffer{block.data(), kBlockSize};
  std::optional<Status> result;
};

struct BlockRead final : DiskRequest {
  explicit BlockRead(uint64_t block_index = 0) {
    offset = block_index * kBlockSize;
    length = kBlockSize;
    buffers = {&buffer, 1};
  }
  void complete(Status status) override { code = status.code(); }

  Block block = Block::allocate();
  iovec buffer{block.data(), kBlockSize};
  std::optional<ErrorCode> code;
};

struct Flush final : DiskRequest {
  Flush() { operation = DiskOperation::kFlush; }
  void complete(Status status) override { result = status; }
  std::optional<Status> result;
};

class DiskUser {
 public:
  explicit DiskUser(uint64_t seed) : scheduler(seed) {}
  ~DiskUser() {
    execute([&] { connections_.clear(); });
  }

  DiskConnection& connect(DiskAccess access, uint64_t key = 1) {
    return *connections_.emplace_back(
        *scheduler.run_task(disk.connect_host(1, {.access = access, .reservation_key = key})));
  }
  // Calls `function` on the connections' executor and lets every message arrive.
  void execute(Callback function) {
    scheduler.get_main_executor().post(std::move(function));
    scheduler.run_for(1s);
  }
  Content get_block_content() {
    const uint8_t* const data = get_content(disk.get_media().get_block(0));
    const uint64_t new_byte_count = std::count(data, data + kBlockSize, 1);
    return new_byte_count == 0 ? Content::kOld : new_byte_count == kBlockSize ? Content::kNew : Content::kTorn;
  }

  Scheduler scheduler;
  SimulatedDisk disk{scheduler, "disk", 16 * kBlockSize, 100us};

 private:
  std::vector<std::unique_ptr<DiskConnection>> connections_;
};

std::set<Content> collect_contents_after_power_loss(const std::function<void(DiskUser&, DiskConnection&)>& scenario) {
  std::set<Content> contents;
  for (uint64_t seed = 0; seed < kSeedCount; ++seed) {
    DiskUser user(seed);
    scenario(user, user.connect(DiskAccess::kReserve));
    user.disk.power_off();
    contents.insert(user.get_block_content());
  }
  return contents;
}

TEST(SimulatedDiskTest, FlushOnAnotherConnectionLeavesWriteVolatile) {
  const auto contents = collect_contents_after_power_loss([](DiskUser& user, DiskConnection& connection) {
    DiskConnection& other_connection = user.connect(DiskAccess::kJoin);
    BlockWrite write;
    Flush flush;
    user.execute([&] { connection.submit(write); });
    user.execute([&] { other_connection.submit(flush); });
  });
  EXPECT_THAT(contents, testing::ElementsAre(Content::kOld, Content::kNew, Content::kTorn));
}

TEST(SimulatedDiskTest, LostWriteIsAcknowledgedAndDamagesTheBlockUntilARewriteIsDurable) {
  DiskUser user(1);
  DiskConnection& connection = user.connect(DiskAccess::kReserve);
  std::vector<bool> damage_changes;
  user.disk.get_media().set_damage_observer([&](uint64_t, bool is_damaged) { damage_changes.push_back(is_damaged); });
  BlockWrite write(/*is_durable=*/true);
  user.disk.lose_next_write();
  user.execute([&] { connection.submit(write); });
  EXPECT_EQ(write.result, Status());
  EXPECT_EQ(user.get_block_content(), Content::kOld);

  BlockWrite rewrite;
  user.execute([&] { connection.submit(rewrite); });
  EXPECT_EQ(user.get_block_content(), Content::kNew);
  EXPECT_THAT(damage_changes, testing::ElementsAre(true));
  Flush flush;
  user.execute([&] { connection.submit(flush); });
  EXPECT_THAT(damage_changes, testing::ElementsAre(true, false));
}

TEST(SimulatedDiskTest, MisdirectedWriteDamagesBothBlocks) {
  DiskUser user(1);
  DiskConnection& connection = user.connect(DiskAccess::kReserve);
  user.disk.set_next_write_fault(0, {.kind = WriteFault::Kind::kMisdirected, .target_block = 5});
  BlockWrite write;
  user.execute([&] { connection.submit(write); });
  EXPECT_EQ(user.get_block_content(), Content::kOld);
  EXPECT_EQ(get_content(user.disk.get_media().get_block(5))[0], 1);
  EXPECT_THAT(user.disk.get_media().get_damaged_blocks(), testing::ElementsAre(0, 5));
}

TEST(SimulatedDiskTest, TransientMediaErrorIsSlowAndKeepsTheContent) {
  DiskUser user(1);
  DiskConnection& connection = user.connect(DiskAccess::kReserve);
  BlockWrite write;
  user.execute([&] { connection.submit(write); });
  user.disk.add_read_fault(0, 1, {.delay = 1500ms, .duration = 500ms});
  BlockRead failed_read;
  user.execute([&] { connection.submit(failed_read); });
  EXPECT_EQ(failed_read.code, std::nullopt);
  BlockRead later_read;
  user.execute([&] { connection.submit(later_read); });
  EXPECT_EQ(failed_read.code, ErrorCode::kDataLoss);
  EXPECT_EQ(later_read.code, ErrorCode::kOk);
  EXPECT_EQ(later_read.block.data()[0], 1);
}

TEST(SimulatedDiskTest, IoErrorEndsTheConnectionUnlessAWriteHasClearedIt) {
  for (const bool is_cleared_by_write : {false, true}) {
    DiskUser user(1);
    DiskConnection& connection = user.connect(DiskAccess::kReserve);
    user.disk.add_read_fault(0, 1, {.kind = ReadFault::Kind::kIoError, .is_cleared_by_write = is_cleared_by_write});
    BlockWrite write;
    user.execute([&] { connection.submit(write); });
    BlockRead read;
    user.execute([&] { connection.submit(read); });
    EXPECT_EQ(read.code, is_cleared_by_write ? ErrorCode::kOk : ErrorCode::kUnavailable);
    EXPECT_EQ(connection.is_lost(), !is_cleared_by_write);
  }
}

TEST(SimulatedDiskTest, TimeoutAffectsOneBlockAndBlocksReservationsForItsDelay) {
  for (const Duration delay : {0s, 2s}) {
    DiskUser user(1);
    DiskConnection& connection = user.connect(DiskAccess::kReserve);
    user.disk.add_read_fault(0, 1, {.kind = ReadFault::Kind::kTimeout, .delay = delay});
    BlockRead held_read(0);
    BlockRead other_read(1);
    user.execute([&] {
      connection.submit(held_read);
      connection.submit(other_read);
    });
    EXPECT_EQ(held_read.code, std::nullopt);
    EXPECT_EQ(other_read.code, ErrorCode::kOk);
    const DiskConnectOptions options{.access = DiskAccess::kReserve, .reservation_key = 2};
    if (delay > 0s) {
      EXPECT_FALSE(user.scheduler.run_task(user.disk.connect_host(2, options)).ok());
    }
    user.scheduler.run_for(2s);
    EXPECT_EQ(held_read.code.has_value(), delay > 0s);
    user.execute([&] { connection.close(); });
    EXPECT_EQ(held_read.code, ErrorCode::kUnavailable);
    user.connect(DiskAccess::kReserve);
  }
}

TEST(SimulatedDiskTest, FlipsTheRequestedNumberOfBits) {
  DiskUser user(1);
  user.disk.get_media().flip_bits(3, 7);
  const uint8_t* const data = get_content(user.disk.get_media().get_block(3));
  int bit_count = 0;
  for (uint64_t offset = 0; offset < kBlockSize; ++offset) bit_count += std::popcount(data[offset]);
  EXPECT_EQ(bit_count, 7);
  EXPECT_TRUE(user.disk.get_media().is_damaged(3));
}

TEST(SimulatedDiskTest, FlushDoesNotCoverOutstandingWrite) {
  const auto contents = collect_contents_after_power_loss([](DiskUser& user, DiskConnection& connection) {
    BlockWrite write;
    Flush flush;
    user.execute([&] {
      connection.submit(write);
      connection.submit(flush);
    });
  });
  EXPECT_THAT(contents, testing::Contains(Content::kOld));
}

TEST(SimulatedDiskTest, FlushedAndForcedWritesAreDurable) {
  for (const bool is_forced : {false, true}) {
    const auto contents = collect_contents_after_power_loss([&](DiskUser& user, DiskConnection& connection) {
      BlockWrite write(is_forced);
      Flush flush;
      user.execute([&] { connection.submit(write); });
      if (!is_forced) user.execute([&] { connection.submit(flush); });
    });
    EXPECT_THAT(contents, testing::ElementsAre(Content::kNew));
  }
}

TEST(SimulatedDiskTest, WriteOfClosedConnectionMayExecuteLate) {
  const auto contents = collect_contents_after_power_loss([](DiskUser& user, DiskConnection& connection) {
    BlockWrite write(/*is_durable=*/true);
    user.execute([&] {
      connection.submit(write);
      connection.close();
    });
    EXPECT_EQ(write.result->code(), ErrorCode::kUnavailable);
  });
  EXPECT_THAT(contents, testing::IsSupersetOf({Content::kOld, Content::kNew}));
}

TEST(SimulatedDiskTest, ReservationRejectsOlderConnections) {
  DiskUser user(1);
  DiskConnection& old_connection = user.connect(DiskAccess::kReserve, 1);
  user.connect(DiskAccess::kReserve, 2);
  BlockWrite write;
  user.execute([&] { old_connection.submit(write); });
  EXPECT_FALSE(write.result->ok());
  EXPECT_EQ(user.get_block_content(), Content::kOld);
}

TEST(SimulatedDiskDeathTest, RepeatingLostWriteWithoutReservationFailsTheRun) {
  const auto repeat_write = [](DiskAccess access) {
    DiskUser user(1);
    DiskConnection& connection = user.connect(DiskAccess::kReserve);
    BlockWrite write;
    user.execute([&] {
      connection.submit(write);
      connection.close();
    });
    DiskConnection& new_connection = user.connect(access);
    user.execute([&] { new_connection.submit(write); });
    return write.result->ok();
  };
  EXPECT_TRUE(repeat_write(DiskAccess::kReserve));
  EXPECT_DEATH(repeat_write(DiskAccess::kJoin), "A4: two writes");
}

}  // namespace
}  // namespace ecvol::simulator
