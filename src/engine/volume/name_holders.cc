#include "engine/volume/name_holders.h"

#include <absl/strings/str_join.h>
#include <absl/strings/str_split.h>

#include <algorithm>

#include "base/archive.h"

namespace ecvol {
namespace {

constexpr char kNameHoldersAttribute[] = "name_holders";

std::vector<std::string> list_all_holders(const VolumeAttributes& attributes, const AttachmentList& attachments) {
  std::vector<std::string> holders = list_name_holders(attributes);
  for (const Attachment& attachment : attachments) {
    if (!attachment.is_name_holder) continue;
    holders.push_back(attachment.is_unlisted_readers() ? kAnyNameHolder : attachment.process.format_client_name());
  }
  return holders;
}

}  // namespace

std::vector<std::string> list_name_holders(const VolumeAttributes& attributes) {
  const auto entry = attributes.find(kNameHoldersAttribute);
  if (entry == attributes.end()) return {};
  return absl::StrSplit(entry->second, '\n');
}

void set_name_holder(VolumeAttributes& attributes, const std::string& client_name, bool is_holder) {
  std::vector<std::string> holders = list_name_holders(attributes);
  if ((std::erase(holders, client_name) != 0) == is_holder) return;
  if (is_holder) holders.push_back(client_name);
  while (encode_value(holders).size() > kMaxNameHoldersSize) {
    if (holders.front() != kAnyNameHolder) holders.insert(holders.begin(), kAnyNameHolder);
    holders.erase(holders.begin() + 1);
  }
  attributes.erase(kNameHoldersAttribute);
  if (!holders.empty()) attributes[kNameHoldersAttribute] = absl::StrJoin(holders, "\n");
}

std::string normalize_client_name(std::string client_name) {
  constexpr std::string_view kMappedPrefix = "::ffff:";
  const size_t host_begin = client_name.rfind('@') + 1;
  const std::string host = client_name.substr(host_begin, client_name.find('+', host_begin) - host_begin);
  if (host.starts_with(kMappedPrefix) && host.find('.') != std::string::npos)
    client_name.erase(host_begin, kMappedPrefix.size());
  return client_name;
}

Status check_name_use(const VolumeInfo& volume, const std::string& client_name) {
  const auto former_holder = std::ranges::find_if(volume.former_name_holders, [&](const std::string& name) {
    return normalize_client_name(name) == client_name || name == kAnyNameHolder;
  });
  if (former_holder != volume.former_name_holders.end()) {
    return make_error(
        ErrorCode::kFailedPrecondition,
        "client {0} may still be using an earlier volume named {1}; open {1}@{2}, or once that client has "
        "ended, use `ecvol volume readmit {1} --client '{3}'`",
        client_name, volume.name, volume.identity, *former_holder);
  }
  // A holder of this volume has passed the check above with the complete list. kAnyNameHolder identifies no client.
  if (volume.has_unknown_former_holders &&
      std::ranges::count(list_all_holders(volume.attributes, volume.attachments), client_name) == 0) {
    return make_error(ErrorCode::kFailedPrecondition,
                      "the catalog is damaged, so it is unknown whether client {0} has used an earlier volume named "
                      "{1}; open {1}@{2}",
                      client_name, volume.name, volume.identity);
  }
  return {};
}

void retire_name_holders(const std::string& name, uint32_t volume_id, VolumeAttributes& attributes,
                         AttachmentList& attachments, std::vector<FormerNameHolder>& former_holders) {
  for (std::string& client_name : list_all_holders(attributes, attachments)) {
    FormerNameHolder holder{name, volume_id, std::move(client_name)};
    std::erase(former_holders, holder);
    former_holders.push_back(std::move(holder));
  }
  attributes.erase(kNameHoldersAttribute);
  for (Attachment& attachment : attachments) attachment.is_name_holder = false;
}

Status add_retired_name_holders(const VolumeInfo& volume, uint32_t volume_id,
                                std::vector<FormerNameHolder>& former_holders) {
  for (const auto& [name, client_name] : volume.retired_name_holders) {
    FormerNameHolder holder{name, volume_id, client_name};
    if (std::ranges::count(former_holders, holder) != 0) continue;
    former_holders.push_back(std::move(holder));
    if (encode_value(former_holders).size() <= kMaxFormerNameHoldersSize) continue;
    return make_error(ErrorCode::kFailedPrecondition,
                      "the set's list of former name holders is full, so client {} cannot use the name {}; open {}@{}",
                      client_name, name, volume.name, volume.identity);
  }
  return {};
}

Status check_name_retirement(const std::string& name, uint32_t volume_id, VolumeAttributes attributes,
                             AttachmentList attachments, std::vector<FormerNameHolder> former_holders) {
  const std::vector<std::string> holders = list_all_holders(attributes, attachments);
  retire_name_holders(name, volume_id, attributes, attachments, former_holders);
  if (encode_value(former_holders).size() <= kMaxFormerNameHoldersSize) return {};
  return make_error(ErrorCode::kFailedPrecondition,
                    "the clients [{1}] may still use the name {0}, and the set's list of former name holders is full; "
                    "once they have ended, use `ecvol volume readmit {0} --client CLIENT` or `ecvol volume detach` for "
                    "each",
                    name, absl::StrJoin(holders, ", "));
}

}  // namespace ecvol
