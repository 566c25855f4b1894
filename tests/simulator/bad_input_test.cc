// A rejected request names the offending value and changes nothing.
#include <gmock/gmock.h>
#include <gtest/gtest.h>

#include "simulator/test_set.h"

namespace ecvol::simulator {
namespace {

MATCHER_P(FailsNaming, value, "") {  // NOLINT(readability-identifier-naming): GoogleMock naming.
  return !arg.ok() && get_message(arg).find(value) != std::string::npos;
}

class FormatInputTest : public testing::Test {
 protected:
  FormatInputTest() {
    cluster.add_observer(
        [this](SimulatedDisk&, const OperationInfo& operation) { write_count += operation.is_write(); });
  }

  Status format_disks() {
    write_count = 0;
    const Status status =
        cluster.get_scheduler()
            .run_task(format_set(cluster.get_connector(), addresses, options, [](uint64_t, uint64_t) {}))
            .status();
    EXPECT_EQ(write_count > 0, status.ok()) << status;
    return status;
  }

  Cluster cluster{make_cluster_options(3, 2)};
  FormatOptions options = cluster.get_options().format;
  std::vector<std::string> addresses = cluster.get_all_addresses();
  uint64_t write_count = 0;
};

TEST_F(FormatInputTest, RejectsWrongGeometry) {
  for (const auto& [data_count, parity_count, value] :
       {std::tuple{5, 0, "0"}, {2, 3, "3"}, {0, 5, "5"}, {31, 2, "31"}, {4, 2, "6"}}) {
    options.data_count = data_count;
    options.parity_count = parity_count;
    EXPECT_THAT(format_disks(), FailsNaming(value));
  }
}

TEST_F(FormatInputTest, OverwritesOnlyAFormatThatReachedFewerThanKDisks) {
  for (uint32_t written_count = 0; written_count <= addresses.size(); ++written_count) {
    SCOPED_TRACE(written_count);
    options.force = true;
    ASSERT_EQ(format_disks(), Status());
    options.force = false;
    uint32_t index = 0;
    for (SimulatedDisk& disk : cluster.get_disks()) {
      if (index++ >= written_count) disk.restore_image({});
    }
    // These are the disks of another set, as far as their addresses show.
    std::swap(addresses.front(), addresses.back());
    if (written_count != 0) EXPECT_THAT(format_disks(), FailsNaming("holds a superblock"));
    std::swap(addresses.front(), addresses.back());
    EXPECT_EQ(format_disks().ok(), written_count < options.data_count);
  }
}

TEST_F(FormatInputTest, RejectsUnalignedStripSize) {
  options.strip_size = 5000;
  EXPECT_THAT(format_disks(), FailsNaming("5000"));
}

TEST_F(FormatInputTest, RejectsUnusableDisk) {
  for (const std::string& address :
       {cluster.add_disk(64 * kKiB), std::string("nbd://missing:1"), std::string("ftp://x"), addresses[0]}) {
    addresses[4] = address;
    EXPECT_THAT(format_disks(), FailsNaming(address));
  }
}

TEST_F(FormatInputTest, OverwritesASetOnlyOnRequest) {
  ASSERT_TRUE(format_disks().ok());
  EXPECT_THAT(format_disks(), FailsNaming(addresses[0]));
  options.force = true;
  EXPECT_TRUE(format_disks().ok());
}

TEST_F(FormatInputTest, OverwritesAFileSystemOnlyOnRequest) {
  Block content = Block::copy_from(Block::get_zero_block().data());
  content.data()[0x438] = 0x53;  // The ext4 magic number.
  content.data()[0x439] = 0xef;
  cluster.get_disk(addresses[2]).get_media().write_block(0, content, 1, /*is_torn=*/false);
  EXPECT_THAT(format_disks(), FailsNaming(addresses[2]));
}

TEST_F(FormatInputTest, KeepsASetThatWasCreatedBetweenTheCheckAndTheReservation) {
  DiskMedia& media = cluster.get_disk(addresses[2]).get_media();
  ASSERT_TRUE(format_disks().ok());
  const DiskImage image = media.copy_image();
  cluster.add_observer([&](SimulatedDisk& disk, const OperationInfo& operation) {
    if (&disk.get_media() == &media && disk.is_reserved_by(operation.host)) media.restore_image(image);
  });
  for (const bool force : {false, true}) {
    for (const std::string& address : addresses) cluster.get_disk(address).restore_image({});
    options.force = force;
    EXPECT_THAT(format_disks(), FailsNaming(addresses[2]));
  }
}

TEST(CheckSetTest, RefusesRunningSetAndFindsWrongParity) {
  TestSet set(3, 2);
  const Home home = set.find_home(set.create_full_volume(), 5);
  const auto check = [&] {
    return set.get_scheduler().run_task(
        check_set(set.get_cluster().get_connector(), set.get_member_addresses(), [](uint64_t, uint64_t) {}));
  };
  EXPECT_EQ(check().status().code(), ErrorCode::kFailedPrecondition);
  ASSERT_TRUE(set.get_scheduler().run_task(set.get_cluster().stop_controller(set.get_node(), StopMode::kDrain)).ok());
  set.get_disk(home.member_index).get_media().corrupt_block(home.disk_block);
  EXPECT_EQ(check()->mismatched_row_count, 1);
}

class ControllerInputTest : public testing::Test {
 protected:
  void TearDown() override {
    const Result<std::vector<VolumeInfo>> infos = set.call(controller.list_volumes());
    ASSERT_EQ(infos->size(), 1);
    EXPECT_EQ(infos->front().size_bytes, volume.size);
    EXPECT_EQ(set.get_status().state, SetState::kHealthy);
    set.verify_set();
  }

  TestSet set{3, 2};
  Controller& controller = set.get_controller();
  VolumeModel& volume = set.create_volume("existing", 512 * kKiB);
};

TEST_F(ControllerInputTest, RejectsWrongVolumeNamesAndSizes) {
  for (const std::string& name : {std::string(), std::string("a/b"), std::string("a b"), std::string(129, 'x')}) {
    EXPECT_EQ(set.call(controller.create_volume(name, kBlockSize)).code(), ErrorCode::kInvalidArgument) << name;
  }
  EXPECT_THAT(set.call(controller.create_volume("existing", kBlockSize)), FailsNaming("existing"));
  EXPECT_THAT(set.call(controller.create_volume("new", 0)), FailsNaming("0"));
  EXPECT_THAT(set.call(controller.create_volume("new", 4097)), FailsNaming("4097"));
  for (const uint64_t size : {set.get_status().free_bytes + kBlockSize, UINT64_MAX - kBlockSize + 1}) {
    EXPECT_EQ(set.call(controller.create_volume("new", size)).code(), ErrorCode::kResourceExhausted) << size;
  }
  EXPECT_EQ(set.call(controller.resize_volume("existing", UINT64_MAX - kBlockSize + 1)).code(),
            ErrorCode::kResourceExhausted);
  EXPECT_THAT(set.call(controller.resize_volume("existing", kBlockSize)), FailsNaming("4096"));
  EXPECT_THAT(set.call(controller.resize_volume("missing", kMiB)), FailsNaming("missing"));
  EXPECT_THAT(set.call(controller.delete_volume("missing")), FailsNaming("missing"));
  EXPECT_THAT(set.call(controller.open_volume("missing")).status(), FailsNaming("missing"));
}

TEST_F(ControllerInputTest, RefusesToDeleteOpenVolume) {
  ASSERT_TRUE(set.write_blocks(volume, 0).ok());
  EXPECT_EQ(set.call(controller.delete_volume("existing")).code(), ErrorCode::kFailedPrecondition);
}

TEST_F(ControllerInputTest, RefusesMoreThanTheMaximumVolumeCount) {
  const uint32_t max_count = set.get_cluster().get_options().format.max_volume_count;
  for (uint32_t index = 1; index < max_count; ++index) {
    ASSERT_TRUE(set.call(controller.create_volume(std::to_string(index), kBlockSize)).ok());
  }
  EXPECT_EQ(set.call(controller.create_volume("last", kBlockSize)).code(), ErrorCode::kResourceExhausted);
  for (uint32_t index = 1; index < max_count; ++index) {
    ASSERT_TRUE(set.call(controller.delete_volume(std::to_string(index))).ok());
  }
}

TEST_F(ControllerInputTest, RejectsRequestsOutsideTheVolumeOrAboveTheMaximumSize) {
  const std::shared_ptr<Volume> handle = *set.call(controller.open_volume("existing"));
  std::vector<uint8_t> buffer(set.get_cluster().get_options().format.max_request_size + 1, 7);
  const MutableBytes two_bytes = MutableBytes(buffer).first(2);
  for (const uint64_t offset : {volume.size - 1, UINT64_MAX}) {
    EXPECT_EQ(set.call(handle->write_bytes(offset, two_bytes)).code(), ErrorCode::kOutOfRange);
    EXPECT_EQ(set.call(handle->read_bytes(offset, two_bytes)).code(), ErrorCode::kOutOfRange);
    EXPECT_EQ(set.call(handle->write_zeroes(offset, 2)).code(), ErrorCode::kOutOfRange);
    EXPECT_EQ(set.call(handle->get_allocation(offset, 2)).status().code(), ErrorCode::kOutOfRange);
  }
  EXPECT_EQ(set.call(handle->write_bytes(0, buffer)).code(), ErrorCode::kInvalidArgument);
  EXPECT_EQ(set.call(handle->read_bytes(0, buffer)).code(), ErrorCode::kInvalidArgument);
  EXPECT_TRUE(set.call(handle->write_bytes(volume.size, {})).ok());
  EXPECT_TRUE(set.call(handle->read_bytes(5, {})).ok());
  EXPECT_TRUE(set.call(handle->write_zeroes(5, 0)).ok());
}

TEST_F(ControllerInputTest, RejectsUnusableReplacementsAndSpares) {
  Cluster& cluster = set.get_cluster();
  EXPECT_THAT(set.call(controller.replace_disk(77, cluster.add_disk(), {})), FailsNaming("77"));
  EXPECT_THAT(set.call(controller.set_disk_offline(77)), FailsNaming("77"));
  EXPECT_THAT(set.call(controller.set_disk_online(77, "")), FailsNaming("77"));
  EXPECT_THAT(set.call(controller.remove_spare("nbd://missing:1")), FailsNaming("nbd://missing:1"));
  const std::string used_address = cluster.add_disk();
  cluster.get_disk(used_address).get_media().restore_image(set.get_disk(3).get_media().copy_image());
  for (const std::string& address : {cluster.add_disk(64 * kKiB), std::string("nbd://missing:1"),
                                     std::string("ftp://x"), set.get_member_addresses()[1], used_address}) {
    EXPECT_THAT(set.call(controller.replace_disk(0, address, {})), FailsNaming(address));
    EXPECT_THAT(set.call(controller.add_spare(address)), FailsNaming(address));
  }
  EXPECT_FALSE(set.call(controller.replace_disk(0, set.get_member_addresses()[1], {.force = true})).ok());
  EXPECT_TRUE(set.get_status().spare_addresses.empty());
}

}  // namespace
}  // namespace ecvol::simulator
