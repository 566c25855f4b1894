#include "daemon/writer_record.h"

#include <absl/strings/escaping.h>
#include <absl/strings/str_join.h>
#include <absl/strings/str_split.h>

#include "io/socket.h"

namespace ecvol {
namespace {

constexpr char kWriterAttribute[] = "writer";
constexpr char kFencedAttribute[] = "fenced_clients";

void store_attribute(VolumeAttributes& attributes, const std::string& key, std::string value) {
  if (value.empty()) {
    attributes.erase(key);
  } else {
    attributes[key] = std::move(value);
  }
}

}  // namespace

std::string format_client_name(const NbdClientInfo& client, const std::string& label) {
  const Result<HostPort> address = parse_host_port(client.peer_address);
  return fmt::format("{}{}{}", client.identity ? fmt::format("{:.100}@", absl::CHexEscape(*client.identity)) : "",
                     address.ok() ? address->host : client.peer_address, label.empty() ? "" : "+" + label);
}

WriterRecord WriterRecord::load(const VolumeAttributes& attributes) {
  WriterRecord record;
  if (const auto entry = attributes.find(kWriterAttribute); entry != attributes.end()) record.writer = entry->second;
  if (const auto entry = attributes.find(kFencedAttribute); entry != attributes.end()) {
    record.fenced_clients = absl::StrSplit(entry->second, '\n');
  }
  return record;
}

void WriterRecord::store(VolumeAttributes& attributes) const {
  store_attribute(attributes, kWriterAttribute, writer);
  store_attribute(attributes, kFencedAttribute, absl::StrJoin(fenced_clients, "\n"));
}

void WriterRecord::fence_client(const std::string& client_name) {
  if (is_fenced(client_name)) return;
  if (fenced_clients.size() == kMaxFencedCount) fenced_clients.erase(fenced_clients.begin());
  fenced_clients.push_back(client_name);
}

}  // namespace ecvol
