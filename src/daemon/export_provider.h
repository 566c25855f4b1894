// Offers the controller's volumes to the NBD server under the access policy.
#pragma once

#include <map>
#include <mutex>

#include "daemon/volume_export.h"
#include "engine/controller/controller.h"

namespace ecvol {

// Thread-safe.
class ExportProvider final : public NbdExportProvider {
 public:
  ExportProvider(Controller& controller, AccessPolicy policy);

  Task<Result<std::shared_ptr<NbdExport>>> open_export(NbdOpenRequest request) override;
  Task<Result<std::vector<std::string>>> list_exports(NbdClientInfo client) override;

  std::shared_ptr<const AccessPolicy> get_policy() const;
  // Applies the limits, and revokes each grant that `policy` would no longer give. Returns the volumes on which every
  // grant is revoked, whose connections can be closed without disturbing a permitted client.
  std::vector<std::string> set_policy(AccessPolicy policy);
  // Lets the waiting requests finish at once, before a stop.
  void remove_limits();
  void forget_volume(const std::string& name);

  uint64_t get_refusal_count() const { return refusal_count_; }

 private:
  // Outlives the connections, so that reconnecting does not reset the token buckets.
  struct VolumeEntry {
    Executor* executor = nullptr;
    std::shared_ptr<RateLimiter> limiter;
    std::vector<std::weak_ptr<AccessGrant>> grants;
  };

  Result<std::shared_ptr<NbdExport>> grant_access(const NbdOpenRequest& request, std::shared_ptr<Volume> volume);

  Controller& controller_;
  std::atomic<uint64_t> refusal_count_ = 0;
  mutable std::mutex mutex_;
  std::shared_ptr<const AccessPolicy> policy_;
  std::map<std::string, VolumeEntry> entries_;
};

}  // namespace ecvol
