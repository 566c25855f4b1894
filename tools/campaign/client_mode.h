// How the campaign's clients hold a volume.
#pragma once

#include "admin/client.h"
#include "tools/campaign/options.h"

namespace ecvol::campaign {

// The volumes take these modes in turn, because the controller orders the connections of each by other rules.
struct ClientMode {
  std::string get_export_name(const std::string& name) const { return label.empty() ? name : name + "+" + label; }

  bool is_single_writer;
  std::string label;  // Of a manual attachment.
};

ClientMode get_client_mode(const CampaignOptions& options, uint64_t volume_index);
// Succeeds if the volume exists already.
Status create_volume(const AdminClient& client, const std::string& name, uint64_t size, const ClientMode& mode);

}  // namespace ecvol::campaign
