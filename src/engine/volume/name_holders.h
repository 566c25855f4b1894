// The clients that may still open a name to reach a volume that has been deleted or renamed (V6).
#pragma once

#include "engine/volume/volume.h"

namespace ecvol {

// Replaces the entries for which a volume's attribute has no space, and stands for every client.
inline constexpr char kAnyNameHolder[] = "*";
// In bytes.
inline constexpr size_t kMaxNameHoldersSize = 512;         // Of one volume's attribute.
inline constexpr size_t kMaxFormerNameHoldersSize = 4000;  // Of the list in the catalog's header.

struct FormerNameHolder {
  bool operator==(const FormerNameHolder&) const = default;
  static void visit_fields(auto& self, auto& archive) { archive(self.name, self.volume_id, self.client_name); }

  std::string name;
  uint32_t volume_id = 0;  // Of the volume that had the name.
  std::string client_name;
};

// The clients that have opened a volume by its name alone, and are not known to have finished.
std::vector<std::string> list_name_holders(const VolumeAttributes& attributes);
void set_name_holder(VolumeAttributes& attributes, const std::string& client_name, bool is_holder);

// Writes an IPv4 address as a listener for IPv4 reports it. Format version 3 has the form that one for IPv6 reports.
std::string normalize_client_name(std::string client_name);

// Whether the client may open `volume` by its name alone, which it may not if it has held an earlier volume's.
Status check_name_use(const VolumeInfo& volume, const std::string& client_name);

// Moves the holders in `attributes` and `attachments` to `former_holders`, as the volume gives up `name`.
void retire_name_holders(const std::string& name, uint32_t volume_id, VolumeAttributes& attributes,
                         AttachmentList& attachments, std::vector<FormerNameHolder>& former_holders);
// Adds the entries of `volume.retired_name_holders` that `former_holders` lacks. Fails if they do not fit.
Status add_retired_name_holders(const VolumeInfo& volume, uint32_t volume_id,
                                std::vector<FormerNameHolder>& former_holders);
// Fails if retire_name_holders() would make `former_holders` exceed kMaxFormerNameHoldersSize.
Status check_name_retirement(const std::string& name, uint32_t volume_id, VolumeAttributes attributes,
                             AttachmentList attachments, std::vector<FormerNameHolder> former_holders);

}  // namespace ecvol
