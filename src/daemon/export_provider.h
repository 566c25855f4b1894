// Offers the controller's volumes to the NBD server under the access policy.
#pragma once

#include <map>
#include <mutex>

#include "daemon/exported_volume.h"
#include "daemon/recent_hosts.h"
#include "daemon/recent_recoveries.h"

namespace ecvol {

// Thread-safe.
class ExportProvider final : public NbdExportProvider {
 public:
  struct ClientVolume {
    std::shared_ptr<ExportedVolume> volume;
    VolumeInfo info;
    NbdExportProperties properties;  // What the access policy gives the client.
  };

  ExportProvider(ExportServices services, AccessPolicy policy);

  Task<Result<std::shared_ptr<NbdExport>>> open_export(NbdOpenRequest request) override;
  Task<Result<std::vector<std::string>>> list_exports(NbdClientInfo client) override;
  // A snapshot has one for each earlier snapshot and bookmark of its volume, and the target of a send for all.
  Task<Result<std::vector<std::string>>> list_bitmaps(NbdOpenRequest request) override;
  Task<Result<std::vector<nbd::AttachmentEntry>>> run_attachment_request(NbdClientInfo client,
                                                                         nbd::AttachmentRequest request) override;
  Result<nbd::Readiness> get_readiness(const NbdClientInfo& client) override;
  Result<nbd::ControllerIdentity> get_controller_identity() override;
  void report_refusal(const NbdClientInfo& client, const Status& reason) override;

  Controller& get_controller() const { return services_.controller; }
  std::shared_ptr<const AccessPolicy> get_policy() const;
  // Applies the limits, and revokes each grant that `policy` would no longer give.
  void set_policy(AccessPolicy policy);
  // Lets the waiting requests finish at once, before a stop.
  void remove_limits();

  // Applies the volume's current name and attributes, like set_policy().
  Task<Result<std::shared_ptr<ExportedVolume>>> load_volume(std::string name_or_identity);
  // The same for all volumes, and forgets the deleted ones.
  Task<Status> load_volumes();
  // Runs on the control executor, and loads the volume too.
  Task<Result<ClientVolume>> find_client_volume(NbdClientInfo client, ExportName export_name);
  // As last loaded.
  std::vector<std::shared_ptr<ExportedVolume>> list_volumes() const;

  // Call it after each change of the set's state.
  void record_state_change();
  uint64_t get_refusal_count() const { return refusal_count_; }
  // The hosts whose agents reach this controller.
  uint32_t count_recent_hosts() const { return recent_hosts_.count_hosts(std::chrono::steady_clock::now()); }

 private:
  Status admit_client(const NbdClientInfo& client);
  Status hide_error(const Status& error, const NbdClientInfo& client, const ExportName& export_name) const;
  // These run on the control executor.
  Task<Result<std::shared_ptr<NbdExport>>> grant_access(NbdOpenRequest request);
  Task<Result<std::shared_ptr<ExportedVolume>>> read_volume(std::string name_or_identity);
  Task<Status> read_volumes();
  std::shared_ptr<ExportedVolume> store_info(VolumeInfo info);

  const ExportServices services_;
  std::map<Executor*, std::shared_ptr<ExecutorAdmission>> admission_pools_;  // Used on the control executor.
  std::atomic<uint64_t> refusal_count_ = 0;
  RecentHosts recent_hosts_{nbd::kAnnouncementInterval * 5 / 2};
  RecentRecoveries recent_recoveries_;
  // Used on the handshake loop.
  TimePoint refusal_interval_end_;
  uint64_t interval_refusal_count_ = 0;

  mutable std::mutex mutex_;
  std::shared_ptr<const AccessPolicy> policy_;
  std::map<std::string, std::shared_ptr<ExportedVolume>> volumes_;  // By identity.
};

}  // namespace ecvol
