#include "attachment/name_rule.h"

#include <algorithm>
#include <set>

namespace ecvol {

const VolumeInfo* find_inherited_volume(std::span<const VolumeInfo> volumes, const std::string& name,
                                        const std::string& guest) {
  // A reader's entry stores no guest, so the guest's other disks identify its processes.
  std::set<std::string> sources;
  for (const VolumeInfo& volume : volumes) {
    for (const Attachment& attachment : volume.attachments) {
      if (attachment.is_active() && attachment.guest == guest) sources.insert(attachment.process.format_client_name());
    }
  }
  std::set<const VolumeInfo*> former_volumes;
  const VolumeInfo* current_volume = nullptr;
  for (const VolumeInfo& volume : volumes) {
    for (const auto& [former_name, client_name] : volume.retired_name_holders) {
      if (former_name == name && sources.contains(client_name)) former_volumes.insert(&volume);
    }
    if (volume.name != name) continue;
    for (const Attachment& attachment : volume.attachments) {
      // A source that has attached this volume by its identity may still use the name for a deleted one.
      const std::string client_name = attachment.process.format_client_name();
      if (sources.contains(client_name) && !volume.has_unknown_former_holders &&
          std::ranges::count(volume.former_name_holders, client_name) == 0)
        current_volume = &volume;
    }
  }
  if (former_volumes.empty()) return current_volume;
  return former_volumes.size() == 1 ? *former_volumes.begin() : nullptr;
}

void update_retired_name_holders(VolumeInfo& volume, const AccessEvent& event, const AccessEffects& effects) {
  auto& holders = volume.retired_name_holders;
  const auto* const attach = std::get_if<AttachEvent>(&event);
  for (const Attachment& attachment : effects.selected_attachments) {
    const std::string client_name = attachment.process.format_client_name();
    if (std::ranges::count(volume.attachments, attachment.process, &Attachment::process) == 0) {
      std::erase_if(holders, [&](const auto& holder) { return holder.second == client_name; });
    } else if (attach != nullptr && attach->is_name_inherited && attach->plain_name != volume.name &&
               !attachment.is_unlisted_readers()) {
      // The next migration finds the volume through this entry.
      const std::pair holder(attach->plain_name, client_name);
      const auto has_name = [&](const auto& other) { return other.first == holder.first; };
      if (std::ranges::any_of(holders, has_name) && std::ranges::count(holders, holder) == 0) holders.push_back(holder);
    }
  }
}

}  // namespace ecvol
