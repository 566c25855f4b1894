// Settings of a set and of its controller.
#pragma once

#include <optional>

#include "base/buffer.h"
#include "base/executor.h"
#include "base/pool_reserve.h"

namespace ecvol {

// Fixed when the checksum table is created. Tests shrink these to make every limit reachable.
struct ChecksumTableOptions {
  uint32_t block_row_count = UINT32_MAX;  // Lowered to what fits a table block.
  uint32_t region_row_count = 16;
  uint32_t step_region_count = 128;
  bool has_replica_extents = false;  // Without them, the set is like a full one of format version 4.
};

inline constexpr ChecksumTableOptions kDefaultChecksumTable{.has_replica_extents = true};

// Fixed when the set is created. Zero selects a value from the disk size.
struct FormatOptions {
  uint32_t data_count = 10;
  uint32_t parity_count = 2;
  bool force = false;  // Overwrites disks that are not blank.

  // Tests shrink these to make every limit reachable. Sizes are multiples of kBlockSize.
  uint64_t strip_size = 64 * kKiB;
  uint32_t extent_stripe_count = 0;
  uint64_t segment_size = 0;   // At least 32 KiB.
  uint32_t segment_count = 0;  // Raised to what one request of max_request_size needs. More allow more lanes.
  uint64_t state_log_size = 0;
  uint64_t max_request_size = 32 * kMiB;
  uint32_t max_volume_count = 4096;
  std::optional<ChecksumTableOptions> checksum_table = kDefaultChecksumTable;  // Without one, the first start adds it.
  bool is_checksum_table_last = false;                                         // As in the sets of release 2.0.0.
};

// May be changed while the controller runs.
struct PacerOptions {
  uint64_t min_bytes_per_second = 0;  // Kept unless its queues would delay the checkpoints.
  uint64_t max_bytes_per_second = 0;  // Zero is unlimited. A cap below the floor wins.
  Duration latency_goal = 1ms;        // A p99 of the tenants below this never slows the rebuild down.
};

struct EngineOptions {
  Duration io_timeout = 4500ms;           // A tenant request that makes no progress fails after this time.
  Duration absence_timeout = 1s;          // A disk that answers nothing for this time is disconnected.
  Duration reconnect_grace = 50ms;        // A disconnected disk is recorded as absent after this time.
  Duration spare_timeout = 60s;           // An absent disk is replaced by a spare after this time.
  Duration lease_duration = 750ms;        // Also the silence after which a standby takes over.
  Duration checkpoint_interval = 20ms;    // While there is progress to record; otherwise a fifth of the lease.
  Duration min_hedge_delay = 2ms;         // A request that takes longer may be repeated on other disks.
  Duration group_commit_delay = 300us;    // Minimum time between data records while one is in flight.
  Duration destage_delay = 100ms;         // Time in which writes to one row merge.
  uint32_t max_mirrored_block_count = 8;  // Larger journal records are erasure-coded.
  uint32_t destage_batch_row_count = 96;
  uint64_t max_dirty_bytes = 384 * kMiB;      // Acknowledged data that destage has not started on.
  uint64_t max_journal_bytes = 2560 * kMiB;   // Untrimmed journal payload, which bounds the cache and recovery memory.
  uint64_t rebuild_window_size = 512 * kKiB;  // The most bytes of one member in a window.
  uint64_t checksum_cache_size = kGiB;        // The daemon derives its default from the memory limit.
  uint64_t max_snapshot_index_bytes = 4 * kGiB;  // For the keys of the snapshots that are being read.
  // Without it, the checksum cache takes only blocks that are needed repeatedly.
  PoolReserve* checksum_cache_reserve = nullptr;
  // For a set without a table or without replica extents. Tests remove it to make sets like those of format version 1.
  std::optional<ChecksumTableOptions> added_checksum_table = kDefaultChecksumTable;
  // Tests clear it, so that every row of the checksum log is as easy to lose as a full one.
  bool replicates_log_rows = true;
  // Tests clear it, so that only its blocks decide a prepared trim, as they do if their checksum entries are lost.
  bool stores_trim_entries = true;
  // The part of the checksum log that one pass may fill with the changes of regions that it cannot merge, beyond the
  // shares of its steps. Near a quarter, a pass would make the next one due. Tests clear it to reach the limit.
  double max_unmerged_log_fraction = 0.125;
  // Standbys take over in the order of their ranks, which are below `controller_count`.
  uint32_t rank = 0;
  uint32_t controller_count = 1;
  // As a standby, it reads a twentieth as much, and takes over up to a third of a lease later. It is for the many
  // standbys of a pod, so the daemon sets it with `controllers` (journal/ranked-controllers.md).
  bool is_light_standby = false;
  // Other sets may have borrowed the drives at some of the listed addresses (M14).
  bool shares_drives = false;
  // After this time without Controller::record_client_contact(), a standby that clients wait for may take over. Zero is
  // for programs that never call it.
  Duration client_silence_timeout{};
  PacerOptions pacer;
};

}  // namespace ecvol
