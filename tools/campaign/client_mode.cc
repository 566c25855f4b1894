#include "tools/campaign/client_mode.h"

namespace ecvol::campaign {

ClientMode get_client_mode(const CampaignOptions& options, uint64_t volume_index) {
  return {.is_single_writer = volume_index % 3 != 1,
          .label = volume_index % 3 == 0 && !options.has_agent ? "recorder" : ""};
}

Status create_volume(const AdminClient& client, const std::string& name, uint64_t size, const ClientMode& mode) {
  Status status = client
                      .send_request("volume/create",
                                    {{"name", name}, {"size_bytes", size}, {"single_writer", mode.is_single_writer}})
                      .status();
  if (!status.ok() && !absl::IsAlreadyExists(status)) return status;
  if (mode.label.empty()) return {};
  return client.send_request("volume/attach", {{"name", name}, {"label", mode.label}, {"address", "127.0.0.1"}})
      .status();
}

}  // namespace ecvol::campaign
