// Reads of a loop device whose backing file, which nbdfuse serves, returns EIO for some blocks.
#include <gmock/gmock.h>

#include <deque>
#include <fstream>

#include "drivers/block_device/block_device_connector.h"
#include "tools/cluster/loop_disk.h"
#include "unit/disk_contract/test_request.h"
#include "unit/io/test_support.h"

namespace ecvol {
namespace {

using enum ErrorCode;
using testing::ElementsAre;

constexpr uint64_t kFaultyDeviceSize = 16 * kMiB;

class BadSectorTest : public testing::Test {
 protected:
  void attach_device(uint64_t bad_offset, uint64_t bad_length) {
    // The format of GNU ddrescue: a status line, then the readable ranges.
    std::ofstream map(directory_.get_path("map"));
    map << "0 +\n";
    if (bad_offset != 0) map << "0 " << bad_offset << " +\n";
    if (const uint64_t end = bad_offset + bad_length; end != kFaultyDeviceSize)
      map << end << " " << kFaultyDeviceSize - end << " +\n";
    map.close();
    const std::string file_path = directory_.get_path("mount/disk");
    std::filesystem::create_directory(directory_.get_path("mount"));
    server_ = Process::spawn_process({.command = {"/usr/bin/nbdfuse", file_path, "--command", "nbdkit", "--single",
                                                  "--filter=ddrescue", "memory", std::to_string(kFaultyDeviceSize),
                                                  "ddrescue-mapfile=" + directory_.get_path("map")},
                                      .log_path = directory_.get_path("log")})
                  .value();
    EXPECT_TRUE(wait_until([&] { return std::filesystem::exists(file_path); }));
    device_path_ = run_command({"/sbin/losetup", "--find", "--show", "--direct-io=on", file_path}).value();
    device_path_.pop_back();
  }
  // Submits the reads of `block_count` blocks together.
  std::vector<ErrorCode> read_blocks(uint64_t block_count) { return loop_.run_task(submit_reads(block_count)); }

  void SetUp() override {
    if (!LoopDisk::is_supported() || access("/dev/fuse", W_OK) != 0)
      GTEST_SKIP() << "loop devices or FUSE are unavailable";
  }
  void TearDown() override {
    if (!server_) return;
    EXPECT_EQ(run_command({"/sbin/losetup", "--detach", device_path_}).status(), Status());
    EXPECT_EQ(run_command({"/bin/umount", "--lazy", directory_.get_path("mount")}).status(), Status());
    // This also unmounts the copies in the mount namespaces that other processes have created meanwhile.
    std::filesystem::remove(directory_.get_path("mount"));
    EXPECT_TRUE(server_->wait_for_exit(kTestTimeout));
  }

  uint64_t first_read_progress_count = 0;

 private:
  Task<std::vector<ErrorCode>> submit_reads(uint64_t block_count) {
    const auto connection = (co_await connector_.connect_disk(device_path_, {.timeout = kTestTimeout})).value();
    std::deque<TestRequest> reads;
    for (uint64_t index = 0; index < block_count; ++index)
      connection->submit(reads.emplace_back(DiskOperation::kRead, index * kBlockSize, kBlockSize));
    std::vector<ErrorCode> codes;
    codes.reserve(block_count);
    for (TestRequest& read : reads) codes.push_back(co_await read.wait_for_code());
    first_read_progress_count = reads.front().progress_count;
    co_return codes;
  }

  TemporaryDirectory directory_;
  std::optional<Process> server_;
  std::string device_path_;
  BlockDeviceConnector connector_;
  TestLoop loop_;  // A failed connection holds the device until the loop has received its other commands.
};

// The block layer merges adjacent reads that are submitted together.
TEST_F(BadSectorTest, OnlyTheReadOfTheBadBlockFails) {
  attach_device(3 * kBlockSize, kBlockSize);
  EXPECT_THAT(read_blocks(6), ElementsAre(kOk, kOk, kOk, kDataLoss, kOk, kOk));
}

TEST_F(BadSectorTest, BadFirstBlocksAreMediaErrors) {
  attach_device(0, 2 * kBlockSize);
  EXPECT_THAT(read_blocks(3), ElementsAre(kDataLoss, kDataLoss, kOk));
}

// A drive may need most of the timeout for each failure. The block is read twice, and once more as the first probe.
TEST_F(BadSectorTest, EachFailedAttemptRestartsTheTimeout) {
  attach_device(0, kBlockSize);
  EXPECT_THAT(read_blocks(1), ElementsAre(kDataLoss));
  EXPECT_EQ(first_read_progress_count, 3);
}

TEST_F(BadSectorTest, DriveWithoutAReadableBlockIsUnavailable) {
  attach_device(0, kFaultyDeviceSize);
  EXPECT_THAT(read_blocks(2), ElementsAre(kUnavailable, kUnavailable));
}

}  // namespace
}  // namespace ecvol
