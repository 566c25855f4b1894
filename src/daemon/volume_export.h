// One NBD connection's use of a volume.
#pragma once

#include <atomic>
#include <memory>

#include "daemon/rate_limiter.h"
#include "engine/volume/volume.h"
#include "nbd/export.h"

namespace ecvol {

// The rights that a connection received in its handshake.
struct AccessGrant {
  NbdClientInfo client;
  NbdExportProperties properties;
  std::atomic<bool> is_revoked = false;  // The next request closes the connection.
};

// Every write is durable when it completes, so FLUSH and FUA need no work.
class VolumeExport final : public NbdExport {
 public:
  VolumeExport(std::shared_ptr<Volume> volume, std::shared_ptr<const AccessGrant> grant,
               std::shared_ptr<RateLimiter> limiter)
      : volume_(std::move(volume)), grant_(std::move(grant)), limiter_(std::move(limiter)) {}

  uint64_t get_size() const override { return volume_->get_size(); }
  Executor& get_executor() const override { return volume_->get_executor(); }
  NbdExportProperties get_properties() const override { return grant_->properties; }

  Task<Status> read_bytes(uint64_t offset, MutableBytes buffer) override;
  Task<Status> write_bytes(uint64_t offset, Bytes data, bool force_unit_access) override;
  Task<Status> write_zeroes(uint64_t offset, uint64_t length, bool force_unit_access) override;
  Task<Status> flush_writes() override;
  Task<Result<std::vector<NbdExtent>>> get_allocation(uint64_t offset, uint64_t length) override;

 private:
  // Without a limit, the volume's own task is returned: the request costs three flag tests and no coroutine frame.
  template <typename StartRequest>
  Task<Status> admit_request(uint64_t byte_count, StartRequest start_request);
  template <typename StartRequest>
  Task<Status> run_restricted_request(uint64_t byte_count, StartRequest start_request);
  Status check_grant() const;

  std::shared_ptr<Volume> volume_;
  std::shared_ptr<const AccessGrant> grant_;
  std::shared_ptr<RateLimiter> limiter_;
};

}  // namespace ecvol
