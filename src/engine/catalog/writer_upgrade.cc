#include "engine/catalog/writer_upgrade.h"

#include <absl/strings/str_split.h>

#include <algorithm>
#include <array>

namespace ecvol {
namespace {

constexpr std::array kWriterRecordKeys = {"writer",
                                          "started_guests",
                                          "fenced_clients",
                                          "guest",
                                          "guest_label",
                                          "guest_host",
                                          "may_be_idle",
                                          "nodes",
                                          "growing_client",
                                          "fence_hashes",
                                          "permanent_fence_hashes",
                                          "candidate_hashes"};

// Each line of an attribute is a client, and may continue with a tab and a state.
struct RecordedClient {
  std::string name;
  std::string state;
};

std::vector<RecordedClient> list_recorded_clients(const VolumeAttributes& attributes, const char* key) {
  std::vector<RecordedClient> clients;
  const auto attribute = attributes.find(key);
  if (attribute == attributes.end()) return clients;
  for (const absl::string_view line : absl::StrSplit(attribute->second, '\n')) {
    std::pair<std::string, std::string> fields = absl::StrSplit(line, '\t');
    clients.push_back({normalize_client_name(std::move(fields.first)), std::move(fields.second)});
  }
  return clients;
}

std::optional<std::string> find_holder(const VolumeAttributes& attributes) {
  std::vector<RecordedClient> clients = list_recorded_clients(attributes, "writer");
  if (clients.empty()) clients = list_recorded_clients(attributes, "started_guests");
  const std::vector<RecordedClient> fenced_clients = list_recorded_clients(attributes, "fenced_clients");
  std::erase_if(clients, [&](const RecordedClient& client) {
    return client.state == "e" || std::ranges::count(fenced_clients, client.name, &RecordedClient::name) != 0;
  });
  if (clients.empty()) return std::nullopt;
  // The state "o" is that of a client without a start notification, which yielded the volume to a guest.
  return std::ranges::min(clients, {}, [](const RecordedClient& client) { return client.state == "o"; }).name;
}

}  // namespace

void convert_writer_record(VolumeEntry& volume) {
  const std::optional<std::string> holder = find_holder(volume.attributes);
  for (const char* key : kWriterRecordKeys) volume.attributes.erase(key);
  if (!holder) return;
  // The name is [IDENTITY@]HOST[+LABEL].
  const std::pair<std::string, std::string> fields = absl::StrSplit(holder->substr(holder->rfind('@') + 1), '+');
  const auto& [address, label] = fields;
  if (!label.empty() && !label.starts_with("tmp-")) volume.attachments.push_back({.id = label, .addresses = {address}});
}

}  // namespace ecvol
