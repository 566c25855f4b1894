#include "engine/volume/request_record.h"

#include <absl/strings/str_join.h>
#include <absl/strings/str_split.h>

#include <algorithm>

namespace ecvol {
namespace {

constexpr char kRequestsAttribute[] = "requests";

// The oldest is first.
std::vector<std::string> list_requests(const VolumeAttributes& attributes) {
  const auto attribute = attributes.find(kRequestsAttribute);
  if (attribute == attributes.end()) return {};
  return absl::StrSplit(attribute->second, ' ', absl::SkipEmpty());
}

}  // namespace

bool has_request(const VolumeAttributes& attributes, const std::string& request_hash) {
  return std::ranges::count(list_requests(attributes), request_hash) != 0;
}

void add_request(VolumeAttributes& attributes, const std::string& request_hash) {
  if (request_hash.empty() || has_request(attributes, request_hash)) return;
  std::vector<std::string> hashes = list_requests(attributes);
  if (hashes.size() >= kMaxRecordedRequestCount) hashes.erase(hashes.begin());
  hashes.push_back(request_hash);
  attributes[kRequestsAttribute] = absl::StrJoin(hashes, " ");
}

}  // namespace ecvol
