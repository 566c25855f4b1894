#include "drivers/block_device/drive_identity.h"

#include <gtest/gtest.h>
#include <sys/sysmacros.h>
#include <unistd.h>

#include <fstream>

#include "drivers/block_device/chunk_layout.h"
#include "drivers/block_device/other_paths.h"

namespace ecvol {
namespace {

using namespace std::string_view_literals;

class DriveIdentityTest : public testing::Test {
 protected:
  ~DriveIdentityTest() override { std::filesystem::remove_all(sysfs_directory); }

  void write_attribute(const std::string& name, std::string_view content) const {
    std::filesystem::create_directories((sysfs_directory / name).parent_path());
    std::ofstream(sysfs_directory / name) << content;
  }

  const std::filesystem::path sysfs_directory = testing::TempDir() + fmt::format("sysfs-{}", getpid());
};

TEST_F(DriveIdentityTest, FindsThePcieSlotOfAnNvmeSubsystem) {
  write_attribute("dev/block/259:0/device/model", "SAMSUNG MZQL27T6HBLA-00A07              \n");
  write_attribute("dev/block/259:0/device/serial", "S6CKNE0R123456      \n");
  write_attribute("dev/block/259:0/device/nvme3/address", "0000:41:00.0\n");
  write_attribute("bus/pci/slots/6/address", "0000:40:00\n");
  write_attribute("bus/pci/slots/7/address", "0000:41:00\n");
  EXPECT_EQ(read_drive_identity(makedev(259, 0), sysfs_directory),
            (DriveIdentity{"SAMSUNG MZQL27T6HBLA-00A07", "S6CKNE0R123456", "7"}));
}

TEST_F(DriveIdentityTest, FindsTheEnclosureBayOfAScsiPartition) {
  write_attribute("block/sda/device/model", "ST8000NM0075    \n");
  write_attribute("block/sda/device/vpd_pg80", "\0\x80\0\x41  ZA1234\0"sv);
  write_attribute("block/sda/device/enclosure_device:Slot 04/status", "OK\n");
  write_attribute("block/sda/sda1/partition", "1\n");
  std::filesystem::create_directories(sysfs_directory / "dev/block");
  std::filesystem::create_directory_symlink("../../block/sda/sda1", sysfs_directory / "dev/block/8:1");
  EXPECT_EQ(read_drive_identity(makedev(8, 1), sysfs_directory), (DriveIdentity{"ST8000NM0075", "ZA1234", "Slot 04"}));
}

TEST_F(DriveIdentityTest, PartitionHasTheChunkBoundariesOfItsDrive) {
  write_attribute("block/nvme0n1/queue/chunk_sectors", "256\n");
  write_attribute("block/nvme0n1/nvme0n1p1/partition", "1\n");
  write_attribute("block/nvme0n1/nvme0n1p1/start", "2056\n");
  std::filesystem::create_directories(sysfs_directory / "dev/block");
  std::filesystem::create_directory_symlink("../../block/nvme0n1", sysfs_directory / "dev/block/259:0");
  std::filesystem::create_directory_symlink("../../block/nvme0n1/nvme0n1p1", sysfs_directory / "dev/block/259:1");
  const auto limit_length = [&](int minor_number, uint64_t offset) {
    return read_chunk_layout(makedev(259, minor_number), sysfs_directory).limit_length(offset, 16 * kKiB);
  };
  EXPECT_EQ(limit_length(0, 120 * kKiB), 8 * kKiB);
  EXPECT_EQ(limit_length(0, 128 * kKiB), 16 * kKiB);
  EXPECT_EQ(limit_length(1, 120 * kKiB), 4 * kKiB);
  EXPECT_EQ(limit_length(2, 120 * kKiB), 16 * kKiB);
  write_attribute("block/nvme0n1/nvme0n1p1/start", "63\n");
  EXPECT_EQ(limit_length(1, 92 * kKiB), 16 * kKiB);
}

TEST_F(DriveIdentityTest, IsEmptyForADeviceWithoutAttributes) {
  write_attribute("bus/pci/slots/1/address", "0000:40:00\n");
  EXPECT_EQ(read_drive_identity(makedev(7, 0), sysfs_directory), DriveIdentity());
}

TEST_F(DriveIdentityTest, AliasHasTheSameSizeAndSerialNumberAndNoHolder) {
  const auto add_device = [&](int minor_number, std::string_view serial_number, std::string_view size) {
    write_attribute(fmt::format("dev/block/259:{}/device/serial", minor_number), serial_number);
    write_attribute(fmt::format("dev/block/259:{}/size", minor_number), size);
    return makedev(259, minor_number);
  };
  const dev_t device = add_device(0, "A", "100");
  const dev_t second_port = add_device(1, "A", "100");
  const dev_t other_namespace = add_device(2, "A", "50");
  const dev_t other_drive = add_device(3, "B", "100");
  const dev_t multipath_port = add_device(4, "A", "100");
  write_attribute("dev/block/259:4/holders/dm-0", "");
  const dev_t virtual_drive = add_device(5, "", "100");
  for (const dev_t previous_number : {device, other_namespace, other_drive, multipath_port})
    EXPECT_EQ(list_possible_aliases(device, previous_number, sysfs_directory), std::vector{second_port});
  EXPECT_EQ(list_possible_aliases(virtual_drive, device, sysfs_directory), std::vector{device});
}

}  // namespace
}  // namespace ecvol
