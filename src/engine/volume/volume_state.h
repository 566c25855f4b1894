// One volume's extent map and requests.
#pragma once

#include <functional>
#include <list>
#include <memory>

#include "base/latency_histogram.h"
#include "engine/lane/lane.h"
#include "engine/volume/volume.h"

namespace ecvol {

// Written by one executor.
struct LatencyRecorders {
  LatencyRecorder reads;
  LatencyRecorder small_writes;  // The pacer watches these.
  LatencyRecorder large_writes;
};

// What all volumes share.
struct VolumeServices {
  Context& context;
  Sessions& sessions;
  Checkpointer& checkpointer;
  // Commits the mapping of one of a volume's extents (V1).
  std::function<Task<Result<uint32_t>>(uint32_t volume_id, uint32_t volume_extent)> allocate_extent;
  // If a part of the extent map is unreadable, an unmapped extent may hold data.
  bool is_map_complete = true;
  std::atomic<bool> is_closed = false;  // The controller answers no more requests.
};

// Belongs to the lane's executor, except for the methods that say otherwise.
class VolumeState {
 public:
  static constexpr uint32_t kUnmapped = 0;  // Extent 0 is the catalog's.

  VolumeState(VolumeServices& services, Lane& lane, LatencyRecorders& latencies, uint32_t id, uint64_t size);
  // Any thread.
  Executor& get_executor() const { return lane_.get_executor(); }
  uint64_t get_size() const { return size_.load(); }

  SharedEntry& get_scope_entry() const { return lane_.get_scope_entry(); }
  void set_size(uint64_t size);
  // Before the first request.
  void load_mapping(uint32_t volume_extent, uint32_t extent) { extents_[volume_extent] = extent; }

  Task<Status> read_bytes(uint64_t offset, MutableBytes buffer);
  Task<Status> write_bytes(uint64_t offset, Bytes data);
  Task<Status> write_zeroes(uint64_t offset, uint64_t length);
  Task<Result<std::vector<AllocationRun>>> get_allocation(uint64_t offset, uint64_t length);
  Task<Status> resolve_bad_block(uint64_t offset, bool is_stored);
  // Returns when no write or allocation is in progress, failed ones included.
  Task<> wait_until_idle();

 private:
  static constexpr uint32_t kAllocating = UINT32_MAX;

  struct WriteSource {
    const uint8_t* data = nullptr;        // Null for zeros.
    std::optional<bool> is_stored_value;  // Set if the block is bad and gets one of its own values.
  };
  // A write from its arrival until it has committed or can no longer commit.
  struct WriteEntry {
    RowRange blocks;  // Of the volume.
    bool is_queued = false;
    bool is_failed = false;
  };
  using WriteEntries = std::list<WriteEntry>;

  Status check_range(uint64_t offset, uint64_t length, bool has_payload) const;
  bool is_mapped(uint64_t block) const;
  uint64_t get_address(uint64_t block) const;
  // Waits for the lease, without which another controller may have changed the volume (M4).
  Task<Status> confirm_authority(TimePoint deadline);
  // Returns `error`, unless it may rest on a size or a mapping that another controller has changed.
  Task<Status> confirm_error(Status error);
  Task<Status> wait_for_failed_writes(RowRange blocks, TimePoint deadline);
  Task<Status> read_part(uint64_t offset, MutableBytes buffer, TimePoint deadline);

  // The write is ordered before the entry at `position`.
  Task<Status> write_range(uint64_t offset, uint64_t length, WriteSource source, WriteEntries::iterator position);
  Task<Status> wait_for_earlier_writes(WriteEntries::iterator entry, bool reads_old_data, TimePoint& deadline);
  bool try_extend_deadline(TimePoint& deadline) const;
  Task<Status> map_extents(RowRange blocks, TimePoint deadline);
  Task<> allocate_extent(uint32_t volume_extent);
  Task<Result<std::vector<BlockWrite>>> build_writes(uint64_t offset, uint64_t length, WriteSource source,
                                                     TimePoint deadline);
  Task<> resolve_failed_write(WriteEntries::iterator entry, std::shared_ptr<WriteRequest> request);
  void remove_entry(WriteEntries::iterator entry);

  VolumeServices& services_;
  Context& context_;
  Lane& lane_;
  LatencyRecorders& latencies_;
  const uint32_t id_;
  const uint64_t extent_block_count_;
  std::atomic<uint64_t> size_ = 0;
  std::vector<uint32_t> extents_;
  WriteStream stream_;
  WriteEntries entries_;                      // In arrival order.
  TimePoint commit_time_ = TimePoint::min();  // Of the last write.
  size_t unqueued_count_ = 0;
  size_t failed_count_ = 0;
  size_t allocation_count_ = 0;
  Notifier changed_;
};

}  // namespace ecvol
