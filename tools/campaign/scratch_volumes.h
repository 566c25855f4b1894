// Creates, uses and deletes small volumes, snapshots and clones, so that extents are freed and reused during the
// faults. A new volume must read as zeros, and never as the data of a deleted one.
#pragma once

#include <set>
#include <thread>

#include "tools/campaign/client_mode.h"
#include "tools/campaign/testbed.h"
#include "tools/checker/volume_client.h"

namespace ecvol::campaign {

class ScratchVolumes {
 public:
  // Starts a thread.
  ScratchVolumes(const Testbed& testbed, const CampaignOptions& options, history::ClientOptions client_options);
  // Fails if a volume exists whose deletion was confirmed.
  Status stop_and_check();

 private:
  // Each bool result is false if a stop was requested, or if a violation is recorded.
  void run_cycles();
  void run_plain_cycle(const std::string& name, const ClientMode& mode);
  void run_snapshot_cycle(const std::string& name, const ClientMode& mode);
  bool run_snapshot_steps(const std::string& name, history::VolumeClient& client);
  void run_clone_steps(const std::string& name, const history::VolumeClient& template_client);

  // Repeats `operation` on the active controller until it succeeds.
  bool retry_operation(const std::stop_token& stop_token, const std::function<bool(const AdminClient&)>& operation);
  // Repeats the request until it succeeds with no `remaining_bytes`, or has `repetition_code`.
  bool retry_request(const std::stop_token& stop_token, const std::string& volume_name, const std::string& operation,
                     const Json& arguments, ErrorCode repetition_code = ErrorCode::kOk);
  bool delete_volume(const std::string& name);
  // Records a violation unless `status`, the result of opening the export `name`, is OK or a stop was requested.
  bool check_opened(const Status& status, const std::string& name, const std::stop_token& stop_token);

  const Testbed& testbed_;
  const CampaignOptions& options_;
  history::ClientOptions client_options_;
  std::set<std::string> deleted_names_;
  std::stop_token stop_token_;
  std::jthread thread_;
};

}  // namespace ecvol::campaign
