// The NVMe passthrough commands that zero a namespace. The NVM Command Set Specification defines their fields.
#pragma once

#include <linux/nvme_ioctl.h>

#include <array>
#include <cstdint>
#include <optional>

namespace ecvol {

// The Identify Namespace data structure.
using NamespaceDescription = std::array<uint8_t, 4096>;
// The type of a namespace's protection information.
enum class ProtectionType : uint8_t { kNone, kType1, kType2, kType3 };

inline constexpr uint64_t kMaxZeroedSectorCount = 1U << 16;

nvme_passthru_cmd make_identify_command(uint32_t namespace_id, NamespaceDescription& description);
// The bytes that one command may zero, given sysfs's write_zeroes_max_bytes. Zero if the kernel sends no such command.
uint64_t get_max_zeroing_size(uint64_t write_zeroes_max_bytes, uint64_t sector_size);
// Linux does not set the deallocate bit without this guarantee either.
bool reads_deallocated_blocks_as_zeros(const NamespaceDescription& description);
// Returns nothing if make_write_zeroes_command() cannot generate the namespace's protection information.
std::optional<ProtectionType> decode_protection_type(const NamespaceDescription& description);
// The command of Linux's nvme_setup_write_zeroes(), with the deallocate bit.
nvme_passthru_cmd make_write_zeroes_command(uint32_t namespace_id, ProtectionType protection_type,
                                            uint64_t first_sector, uint64_t sector_count);
// Whether every later passthrough command would fail like the one whose ioctl returned `result`, with `error_number` if
// that is negative. Linux does not retry passthrough commands, so a reset or a path error fails one too.
bool is_passthrough_refused(int result, int error_number);

}  // namespace ecvol
