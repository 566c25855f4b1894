// Executes the requests of one connection on the disk.
#pragma once

#include "nbd/export.h"
#include "tools/disk_server/device_timeline.h"
#include "tools/disk_server/fault_state.h"
#include "tools/disk_server/reservation.h"
#include "tools/disk_server/shared_link.h"
#include "tools/disk_server/sync_worker.h"
#include "tools/disk_server/volatile_cache.h"

namespace ecvol {

// What all connections share.
struct DiskDevice {
  DiskDevice(std::unique_ptr<BackingFile> backing_file, DiskProfile profile)
      : timeline(profile), file(std::move(backing_file)), sync_worker(*file) {}

  DeviceTimeline timeline;
  std::unique_ptr<BackingFile> file;
  std::unique_ptr<Reservation> reservation;
  std::unique_ptr<VolatileCache> volatile_cache;  // Null unless enabled.
  std::unique_ptr<SharedLink> link;               // Null unless enabled.
  SyncWorker sync_worker;
  FaultState faults;
};

class DiskExport final : public NbdExport {
 public:
  // `generation` is the reservation's, and is absent for a read-only connection.
  DiskExport(DiskDevice& device, EventLoop& loop, TrafficClass traffic_class, std::optional<uint64_t> generation,
             std::string description);

  uint64_t get_size() const override { return device_.file->get_size(); }
  Executor& get_executor() const override { return loop_; }
  NbdExportProperties get_properties() const override;
  std::string get_description() const override { return description_; }
  void handle_close(NbdCloseCause /*cause*/) override { is_closed_ = true; }
  Task<Status> read_bytes(uint64_t offset, MutableBytes buffer) override;
  Task<Status> write_bytes(uint64_t offset, Bytes data, bool force_unit_access) override;
  Task<Status> write_zeroes(uint64_t offset, uint64_t length, bool force_unit_access) override;
  Task<Status> flush_writes() override;
  Task<Result<std::vector<NbdExtent>>> get_allocation(uint64_t offset, uint64_t length) override;
  NbdDirectRead locate_read(uint64_t offset, uint64_t length) override;
  Task<Status> prepare_direct_read(uint64_t offset, uint64_t length) override;

 private:
  // Returns the time at which the request may complete.
  TimePoint start_request(DiskOperation operation, uint64_t length);
  Task<Status> finish_request(Status status, TimePoint completion_time, bool needs_sync = false);
  Status check_access() const;
  // Returns the error of a read that overlaps an unreadable range, or OK if the fault ends while it holds the read.
  Task<Status> apply_read_failure(DiskRange range);
  Status check_writable() const;
  // Changes `offset` if the write is misdirected. Returns false if it is lost.
  bool redirect_write(uint64_t& offset, uint64_t length);
  Status write_chunk(uint64_t offset, Bytes data, bool force_unit_access);
  Status zero_chunk(uint64_t offset, size_t length, bool force_unit_access);

  DiskDevice& device_;
  EventLoop& loop_;
  const TrafficClass traffic_class_;
  const std::optional<uint64_t> generation_;
  const std::string description_;
  std::atomic<bool> is_closed_ = false;
  CompletionScheduler completions_;
  VolatileCache::BlockSet unflushed_blocks_;
};

}  // namespace ecvol
