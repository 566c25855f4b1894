// Operations on disks that no controller is using.
#pragma once

#include <functional>
#include <string>
#include <vector>

#include "engine/controller/set_status.h"
#include "engine/disk/disk.h"

namespace ecvol {

inline constexpr Duration kOfflineConnectTimeout = 5s;

using ProgressHandler = std::function<void(uint64_t completed_bytes, uint64_t total_bytes)>;

struct FormatReport {
  std::string set_uuid;
  uint64_t capacity_bytes = 0;
};

// Creates a set. Member indexes follow `addresses`. Nothing is written unless every disk is acceptable.
Task<Result<FormatReport>> format_set(DiskConnector& connector, std::vector<std::string> addresses,
                                      FormatOptions options, ProgressHandler progress_handler);

struct CheckReport {
  uint64_t checked_row_count = 0;
  uint64_t mismatched_row_count = 0;
  std::vector<uint64_t> first_mismatched_rows;
};

// Compares every row's parity with its data, and writes nothing. Fails with kFailedPrecondition unless the set was
// stopped cleanly with every member in sync.
Task<Result<CheckReport>> check_set(DiskConnector& connector, std::vector<std::string> addresses,
                                    ProgressHandler progress_handler);

struct DiskDescription {
  uint32_t format_version = 0;
  std::string disk_uuid;
  std::optional<uint32_t> member_index;
  uint64_t promised_term = 0;
  uint64_t checkpoint_sequence = 0;
  bool is_stopped_cleanly = false;
  uint64_t strip_size = 0;
  uint64_t journal_offset = 0;
  uint64_t journal_size = 0;
  uint64_t stripe_area_offset = 0;
  uint64_t stripe_area_size = 0;
  SetStatus set;  // As far as the disk's checkpoint records it.
};

// Fails with kNotFound if the disk has no superblock.
Task<Result<DiskDescription>> examine_disk(DiskConnector& connector, std::string address);

}  // namespace ecvol
