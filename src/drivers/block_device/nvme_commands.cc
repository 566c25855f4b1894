#include "drivers/block_device/nvme_commands.h"

#include <algorithm>
#include <cerrno>

#include "base/buffer.h"

namespace ecvol {
namespace {

constexpr uint8_t kIdentifyOpcode = 0x06;
constexpr uint8_t kWriteZeroesOpcode = 0x08;
constexpr uint32_t kDeallocateBit = 1U << 25;
constexpr uint32_t kProtectionActionBit = 1U << 29;  // PRACT: the drive generates the protection information.

// The offsets of FLBAS, DPS, DLFEAT and LBAF0 in a NamespaceDescription.
constexpr size_t kFormatIndexOffset = 26;
constexpr size_t kProtectionSettingsOffset = 29;
constexpr size_t kDeallocationFeaturesOffset = 33;
constexpr size_t kFormatTableOffset = 128;
constexpr size_t kFormatEntrySize = 4;
// With more metadata in a sector, the width of the reference tag depends on a further Identify structure.
constexpr int kProtectionInformationSize = 8;
// Linux reports about 2^32 sectors for a drive that it zeroes with discards (NVME_QUIRK_DEALLOCATE_ZEROES).
constexpr uint64_t kMinDiscardingLimit = uint64_t{1} << 40;

}  // namespace

nvme_passthru_cmd make_identify_command(uint32_t namespace_id, NamespaceDescription& description) {
  return {.opcode = kIdentifyOpcode,
          .nsid = namespace_id,
          .addr = reinterpret_cast<uintptr_t>(description.data()),
          .data_len = sizeof(description)};
}

uint64_t get_max_zeroing_size(uint64_t write_zeroes_max_bytes, uint64_t sector_size) {
  if (write_zeroes_max_bytes >= kMinDiscardingLimit) return 0;
  return std::min(write_zeroes_max_bytes, kMaxZeroedSectorCount * sector_size) / kBlockSize * kBlockSize;
}

bool reads_deallocated_blocks_as_zeros(const NamespaceDescription& description) {
  return (description[kDeallocationFeaturesOffset] & 0x7) == 1;
}

std::optional<ProtectionType> decode_protection_type(const NamespaceDescription& description) {
  const auto type = static_cast<ProtectionType>(description[kProtectionSettingsOffset] & 0x7);
  if (type == ProtectionType::kNone) return type;
  // Bit 4 selects extended LBAs, and splits the index.
  const size_t format_index = (description[kFormatIndexOffset] & 0x0f) | (description[kFormatIndexOffset] & 0x60) >> 1;
  const size_t format_offset = kFormatTableOffset + format_index * kFormatEntrySize;
  const int metadata_size = description[format_offset] | description[format_offset + 1] << 8;
  if (type > ProtectionType::kType3 || metadata_size != kProtectionInformationSize) return std::nullopt;
  return type;
}

nvme_passthru_cmd make_write_zeroes_command(uint32_t namespace_id, ProtectionType protection_type,
                                            uint64_t first_sector, uint64_t sector_count) {
  nvme_passthru_cmd command{.opcode = kWriteZeroesOpcode,
                            .nsid = namespace_id,
                            .cdw10 = static_cast<uint32_t>(first_sector),
                            .cdw11 = static_cast<uint32_t>(first_sector >> 32),
                            .cdw12 = static_cast<uint32_t>(sector_count - 1) | kDeallocateBit};
  if (protection_type == ProtectionType::kNone) return command;
  command.cdw12 |= kProtectionActionBit;
  // Linux's reads expect the low 32 bits of the sector number as the reference tag.
  if (protection_type != ProtectionType::kType3) command.cdw14 = command.cdw10;
  return command;
}

bool is_passthrough_refused(int result, int error_number) {
  constexpr int kStatusMask = 0x7ff;  // The status code and its type.
  constexpr int kInvalidOpcode = 1;
  constexpr int kInvalidField = 2;
  if (result >= 0) return (result & kStatusMask) == kInvalidOpcode || (result & kStatusMask) == kInvalidField;
  return error_number == EACCES || error_number == EPERM || error_number == ENOTTY || error_number == EINVAL;
}

}  // namespace ecvol
