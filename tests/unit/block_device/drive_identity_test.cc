#include "drivers/block_device/drive_identity.h"

#include <gtest/gtest.h>
#include <sys/sysmacros.h>
#include <unistd.h>

#include <fstream>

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

TEST_F(DriveIdentityTest, IsEmptyForADeviceWithoutAttributes) {
  write_attribute("bus/pci/slots/1/address", "0000:40:00\n");
  EXPECT_EQ(read_drive_identity(makedev(7, 0), sysfs_directory), DriveIdentity());
}

}  // namespace
}  // namespace ecvol
