#include "daemon/writer_record.h"

#include <absl/strings/escaping.h>
#include <absl/strings/str_join.h>
#include <absl/strings/str_split.h>

#include "io/socket.h"

namespace ecvol {
namespace {

constexpr char kWriterAttribute[] = "writer";
constexpr char kGuestLabelAttribute[] = "guest_label";
// Replaces kGuestLabelAttribute if that is the writer's label, because the volume table has 256 bytes for each volume.
constexpr char kGuestAttribute[] = "guest";
constexpr char kStartedGuestsAttribute[] = "started_guests";
constexpr char kFencedAttribute[] = "fenced_clients";
constexpr std::string_view kProvisionalSuffix = "\tprovisional";

void store_attribute(VolumeAttributes& attributes, const std::string& key, std::string value) {
  if (value.empty()) {
    attributes.erase(key);
  } else {
    attributes[key] = std::move(value);
  }
}

}  // namespace

std::string get_client_label(const std::string& client_name) {
  const size_t position = client_name.find_last_of("+@");
  return position != std::string::npos && client_name[position] == '+' ? client_name.substr(position + 1) : "";
}

std::string normalize_client_name(std::string client_name) {
  constexpr std::string_view kMappedPrefix = "::ffff:";
  const size_t host_begin = client_name.rfind('@') + 1;
  const std::string host = client_name.substr(host_begin, client_name.find('+', host_begin) - host_begin);
  if (host.starts_with(kMappedPrefix) && host.find('.') != std::string::npos)
    client_name.erase(host_begin, kMappedPrefix.size());
  return client_name;
}

std::string format_client_name(const NbdClientInfo& client, const std::string& label) {
  const Result<HostPort> address = parse_host_port(client.peer_address);
  const std::string peer_host = address.ok() ? address->host : client.peer_address;
  return normalize_client_name(
      fmt::format("{}{}{}", client.identity ? fmt::format("{:.100}@", absl::CHexEscape(*client.identity)) : "",
                  client.proxied_host.empty() ? peer_host : client.proxied_host, label.empty() ? "" : "+" + label));
}

bool have_same_label(const std::string& first_name, const std::string& second_name) {
  return !get_client_label(first_name).empty() && get_client_label(first_name) == get_client_label(second_name);
}

WriterRecord WriterRecord::parse_attributes(const VolumeAttributes& attributes) {
  WriterRecord record;
  if (const auto entry = attributes.find(kWriterAttribute); entry != attributes.end()) record.writer = entry->second;
  if (attributes.contains(kGuestAttribute)) record.guest_label = get_client_label(record.writer);
  if (const auto entry = attributes.find(kGuestLabelAttribute); entry != attributes.end())
    record.guest_label = entry->second;
  if (const auto entry = attributes.find(kStartedGuestsAttribute); entry != attributes.end())
    record.started_guests = absl::StrSplit(entry->second, '\n');
  if (const auto entry = attributes.find(kFencedAttribute); entry != attributes.end()) {
    record.fenced_clients = absl::StrSplit(entry->second, '\n');
  }
  record.writer = normalize_client_name(record.writer);
  for (std::string& name : record.started_guests) name = normalize_client_name(name);
  for (std::string& name : record.fenced_clients) {
    name = normalize_client_name(name);
    if (!name.ends_with(kProvisionalSuffix)) continue;
    name.resize(name.size() - kProvisionalSuffix.size());
    record.provisional_clients.insert(name);
  }
  return record;
}

void WriterRecord::store(VolumeAttributes& attributes) const {
  store_attribute(attributes, kWriterAttribute, writer);
  store_attribute(attributes, kGuestAttribute, has_guest_label(writer) ? "1" : "");
  store_attribute(attributes, kGuestLabelAttribute, has_guest_label(writer) ? "" : guest_label);
  store_attribute(attributes, kStartedGuestsAttribute, absl::StrJoin(started_guests, "\n"));
  std::vector<std::string> lines = fenced_clients;
  for (std::string& line : lines) {
    if (provisional_clients.contains(line)) line += kProvisionalSuffix;
  }
  store_attribute(attributes, kFencedAttribute, absl::StrJoin(lines, "\n"));
}

std::optional<std::string> WriterRecord::fence_client(const std::string& client_name, bool is_provisional) {
  if (!is_provisional) provisional_clients.erase(client_name);
  if (is_fenced(client_name)) return std::nullopt;
  fenced_clients.push_back(client_name);
  if (is_provisional) provisional_clients.insert(client_name);
  if (provisional_clients.size() <= kMaxProvisionalFenceCount) return std::nullopt;
  std::string oldest_name = *std::ranges::find_first_of(fenced_clients, provisional_clients);
  remove_fence(oldest_name);
  return oldest_name;
}

void WriterRecord::remove_fence(const std::string& client_name) {
  provisional_clients.erase(client_name);
  std::erase(fenced_clients, client_name);
}

}  // namespace ecvol
