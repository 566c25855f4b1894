// Executes the requests of one NBD connection on a local drive, or on a decoded member.
#pragma once

#include "engine/disk/disk.h"
#include "io/event_loop.h"
#include "nbd/export.h"

namespace ecvol {

// Requests must be aligned to kBlockSize, and within the size limits of engine/disk/disk.h.
class DriveExport final : public NbdExport {
 public:
  // `connection` belongs to `loop`.
  DriveExport(std::unique_ptr<DiskConnection> connection, EventLoop& loop, const DiskConnectOptions& options,
              std::string description);
  ~DriveExport() override;

  uint64_t get_size() const override { return size_; }
  Executor& get_executor() const override { return loop_; }
  NbdExportProperties get_properties() const override { return properties_; }
  std::string get_description() const override { return description_; }
  // The driver then refuses new connections until the drive has returned the requests, so none pile up on a hung one.
  void abandon_requests() override { connection_->close(); }
  Task<Status> read_bytes(uint64_t offset, MutableBytes buffer) override;
  Task<Status> write_bytes(uint64_t offset, Bytes data, bool force_unit_access) override;
  Task<Status> write_zeroes(uint64_t offset, uint64_t length, bool force_unit_access) override;
  Task<Status> flush_writes() override;
  Task<Result<std::vector<NbdExtent>>> get_allocation(uint64_t offset, uint64_t length) override;

 private:
  Task<Status> execute_request(DiskOperation operation, uint64_t offset, iovec buffer, bool force_unit_access);

  std::unique_ptr<DiskConnection> connection_;
  EventLoop& loop_;
  const uint64_t size_;
  const NbdExportProperties properties_;
  const std::string description_;
  bool has_logged_failure_ = false;
};

}  // namespace ecvol
