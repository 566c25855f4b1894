#include "drivers/block_device/nvme_commands.h"

#include <gtest/gtest.h>

namespace ecvol {
namespace {

// The expected values follow nvme_setup_write_zeroes() of Linux. The upper half of dword 12 is its `control`, in which
// NVME_WZ_DEAC is 0x200 and NVME_RW_PRINFO_PRACT is 0x2000. Dword 14 is its `reftag`.
TEST(NvmeCommandsTest, WriteZeroesGeneratesProtectionInformationAsLinuxDoes) {
  for (const auto& [type, expected_control, expected_reference_tag] :
       {std::tuple(ProtectionType::kNone, 0x0200U, 0U), std::tuple(ProtectionType::kType1, 0x2200U, 0x8765'4321U),
        std::tuple(ProtectionType::kType2, 0x2200U, 0x8765'4321U), std::tuple(ProtectionType::kType3, 0x2200U, 0U)}) {
    const nvme_passthru_cmd command = make_write_zeroes_command(7, type, 0x3'8765'4321, kMaxZeroedSectorCount);
    EXPECT_EQ(command.opcode, 0x08);
    EXPECT_EQ(command.nsid, 7);
    EXPECT_EQ(command.cdw10, 0x8765'4321);
    EXPECT_EQ(command.cdw11, 3);
    EXPECT_EQ(command.cdw12, expected_control << 16 | 0xffff);
    EXPECT_EQ(command.cdw14, expected_reference_tag);
  }
}

TEST(NvmeCommandsTest, TransientErrorDoesNotEndPassthrough) {
  constexpr int kDoNotRetry = 0x4000;
  constexpr int kHostAborted = 0x371;
  constexpr int kNamespaceNotReady = 0x82;
  for (const int result : {0, kHostAborted, kNamespaceNotReady}) EXPECT_FALSE(is_passthrough_refused(result, EACCES));
  for (const int error_number : {EINTR, EIO, EWOULDBLOCK}) EXPECT_FALSE(is_passthrough_refused(-1, error_number));
  for (const int result : {1, kDoNotRetry | 2}) EXPECT_TRUE(is_passthrough_refused(result, 0));
  for (const int error_number : {EACCES, ENOTTY}) EXPECT_TRUE(is_passthrough_refused(-1, error_number));
}

NamespaceDescription make_description(uint8_t flbas, uint8_t dps, size_t format_index, uint8_t metadata_size) {
  NamespaceDescription description{};
  description[26] = flbas;
  description[29] = dps;
  description[128 + 4 * format_index] = metadata_size;
  return description;
}

TEST(NvmeCommandsTest, ProtectionTypeComesFromTheFormatInUse) {
  EXPECT_EQ(decode_protection_type(make_description(0x00, 0x0, 0, 0)), ProtectionType::kNone);
  EXPECT_EQ(decode_protection_type(make_description(0x01, 0x0, 1, 64)), ProtectionType::kNone);
  EXPECT_EQ(decode_protection_type(make_description(0x11, 0x1, 1, 8)), ProtectionType::kType1);
  EXPECT_EQ(decode_protection_type(make_description(0x32, 0xb, 18, 8)), ProtectionType::kType3);
}

TEST(NvmeCommandsTest, WiderOrUnknownProtectionInformationIsLeftToTheKernel) {
  EXPECT_EQ(decode_protection_type(make_description(0x12, 0x1, 2, 16)), std::nullopt);
  EXPECT_EQ(decode_protection_type(make_description(0x11, 0x4, 1, 8)), std::nullopt);
}

TEST(NvmeCommandsTest, DeallocationNeedsTheGuaranteeOfZeros) {
  for (const auto& [dlfeat, expected] :
       {std::pair(0x00, false), {0x08, false}, {0x0a, false}, {0x01, true}, {0x19, true}}) {
    NamespaceDescription description{};
    description[33] = dlfeat;
    EXPECT_EQ(reads_deallocated_blocks_as_zeros(description), expected) << "dlfeat=" << dlfeat;
  }
}

TEST(NvmeCommandsTest, DriveThatLinuxZeroesWithDiscardsIsLeftToTheKernel) {
  EXPECT_EQ(get_max_zeroing_size(uint64_t{UINT32_MAX} * 512, 512), 0);
  EXPECT_EQ(get_max_zeroing_size(128 << 10, 512), 128 << 10);
  EXPECT_EQ(get_max_zeroing_size(1 << 30, 512), 32 << 20);
}

}  // namespace
}  // namespace ecvol
