#include "engine/volume/name_holders.h"

#include <absl/strings/str_join.h>
#include <absl/strings/str_split.h>

#include "base/archive.h"

namespace ecvol {
namespace {

constexpr char kNameHoldersAttribute[] = "name_holders";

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

void retire_name_holders(const std::string& name, uint32_t volume_id, VolumeAttributes& attributes,
                         std::vector<FormerNameHolder>& former_holders) {
  for (std::string& client_name : list_name_holders(attributes)) {
    FormerNameHolder holder{name, volume_id, std::move(client_name)};
    std::erase(former_holders, holder);
    former_holders.push_back(std::move(holder));
  }
  attributes.erase(kNameHoldersAttribute);
}

Status check_name_retirement(const std::string& name, uint32_t volume_id, VolumeAttributes attributes,
                             std::vector<FormerNameHolder> former_holders) {
  const std::vector<std::string> holders = list_name_holders(attributes);
  retire_name_holders(name, volume_id, attributes, former_holders);
  if (encode_value(former_holders).size() <= kMaxFormerNameHoldersSize) return {};
  return make_error(ErrorCode::kFailedPrecondition,
                    "the clients [{1}] may still use the name {0}, and the set's list of former name holders is full; "
                    "once they have ended, use `ecvol volume readmit {0} --client CLIENT` for each",
                    name, absl::StrJoin(holders, ", "));
}

}  // namespace ecvol
