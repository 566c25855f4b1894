#include "daemon/writer_record.h"

#include <absl/strings/escaping.h>
#include <absl/strings/str_join.h>
#include <absl/strings/str_split.h>
#include <absl/strings/strip.h>

#include "admin/volume_address.h"
#include "base/archive.h"
#include "io/socket.h"

namespace ecvol {
namespace {

constexpr char kWriterAttribute[] = "writer";
constexpr char kGuestLabelAttribute[] = "guest_label";
// Replaces kGuestLabelAttribute if that is the writer's label, because the volume table has 256 bytes for each volume.
constexpr char kGuestAttribute[] = "guest";
constexpr char kGuestHostAttribute[] = "guest_host";
constexpr char kMayBeIdleAttribute[] = "may_be_idle";
constexpr char kGrowingClientAttribute[] = "growing_client";
constexpr char kStartedGuestsAttribute[] = "started_guests";
constexpr char kCandidateHashesAttribute[] = "candidate_hashes";
// WriterRecord::replaced_node_ids, followed by writer_node_id.
constexpr char kNodesAttribute[] = "nodes";
constexpr char kFencedAttribute[] = "fenced_clients";
constexpr char kFenceHashesAttribute[] = "fence_hashes";
constexpr char kPermanentFenceHashesAttribute[] = "permanent_fence_hashes";
constexpr std::string_view kProvisionalSuffix = "\tprovisional";
// Marks a candidate that has sent no start notification.
constexpr char kOpenedSuffix[] = "\to";
constexpr char kMayBeIdleSuffix[] = "\ti";
// Marks a guest without WriterCandidate::may_be_idle. An entry without a suffix is of format version 3.
constexpr char kEndedSuffix[] = "\te";
constexpr int kNodeIdShift = 16;
// Between the ids of two nodes of one process, for a heap of 1 GiB.
constexpr uint32_t kMaxNodeIdDistance = 1U << (30 - kNodeIdShift);

bool may_share_process(uint32_t first_node_id, uint32_t second_node_id) {
  return std::max(first_node_id, second_node_id) - std::min(first_node_id, second_node_id) <= kMaxNodeIdDistance;
}

uint32_t hash_client_name(const std::string& client_name) {
  return compute_crc32c({reinterpret_cast<const uint8_t*>(client_name.data()), client_name.size()});
}

bool contains_name(const std::vector<uint32_t>& hashes, const std::string& client_name) {
  return !hashes.empty() && std::ranges::count(hashes, hash_client_name(client_name)) != 0;
}

// Base64 of the little-endian values, because attributes are text.
std::string encode_hashes(const std::vector<uint32_t>& hashes) {
  return absl::Base64Escape({reinterpret_cast<const char*>(hashes.data()), hashes.size() * sizeof(uint32_t)});
}

std::vector<uint32_t> decode_hashes(const std::string& text) {
  std::string bytes;
  absl::Base64Unescape(text, &bytes);
  std::vector<uint32_t> hashes(bytes.size() / sizeof(uint32_t));
  std::copy_n(bytes.begin(), hashes.size() * sizeof(uint32_t), reinterpret_cast<char*>(hashes.data()));
  return hashes;
}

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

uint32_t compute_node_id(uint64_t cookie) {
  // Other clients count their requests, and the kernel's does so in the upper half of the cookie.
  return cookie < uint64_t{1} << 44 ? 0 : static_cast<uint32_t>(cookie >> kNodeIdShift);
}

bool WriterCandidate::is_temporary() const {
  return !is_guest && get_client_label(client_name).starts_with(kTemporaryLabelPrefix);
}

WriterRecord WriterRecord::parse_attributes(const VolumeAttributes& attributes) {
  WriterRecord record;
  if (const auto entry = attributes.find(kWriterAttribute); entry != attributes.end()) record.writer = entry->second;
  record.may_writer_be_idle = attributes.contains(kMayBeIdleAttribute);
  if (attributes.contains(kGuestAttribute)) record.guest_label = get_client_label(record.writer);
  if (const auto entry = attributes.find(kGuestLabelAttribute); entry != attributes.end())
    record.guest_label = entry->second;
  if (const auto entry = attributes.find(kGuestHostAttribute); entry != attributes.end())
    record.guest_host = entry->second;
  if (const auto entry = attributes.find(kGrowingClientAttribute); entry != attributes.end())
    record.growing_client = entry->second;
  if (const auto entry = attributes.find(kStartedGuestsAttribute); entry != attributes.end()) {
    for (absl::string_view line : absl::StrSplit(entry->second, '\n')) {
      const bool is_guest = !absl::ConsumeSuffix(&line, kOpenedSuffix);
      const bool may_be_idle = absl::ConsumeSuffix(&line, kMayBeIdleSuffix);
      const bool has_ended = absl::ConsumeSuffix(&line, kEndedSuffix);
      record.candidates.push_back({normalize_client_name(std::string(line)), is_guest, may_be_idle,
                                   /*is_state_unknown=*/is_guest && !may_be_idle && !has_ended});
    }
  }
  if (const auto entry = attributes.find(kCandidateHashesAttribute); entry != attributes.end())
    record.candidate_hashes = decode_hashes(entry->second);
  if (const auto entry = attributes.find(kNodesAttribute); entry != attributes.end())
    record.replaced_node_ids = decode_hashes(entry->second);
  if (!record.replaced_node_ids.empty()) {
    record.writer_node_id = record.replaced_node_ids.back();
    record.replaced_node_ids.pop_back();
  }
  if (const auto entry = attributes.find(kFenceHashesAttribute); entry != attributes.end())
    record.fence_hashes = decode_hashes(entry->second);
  if (const auto entry = attributes.find(kPermanentFenceHashesAttribute); entry != attributes.end())
    record.permanent_fence_hashes = decode_hashes(entry->second);
  if (const auto entry = attributes.find(kFencedAttribute); entry != attributes.end()) {
    record.fenced_clients = absl::StrSplit(entry->second, '\n');
  }
  record.writer = normalize_client_name(record.writer);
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
  store_attribute(attributes, kGuestHostAttribute, guest_host);
  store_attribute(attributes, kMayBeIdleAttribute, may_writer_be_idle ? "1" : "");
  store_attribute(attributes, kGrowingClientAttribute, growing_client);
  const auto append_candidate = [](std::string* text, const WriterCandidate& candidate) {
    *text += candidate.client_name;
    if (!candidate.is_guest) {
      *text += kOpenedSuffix;
    } else if (!candidate.is_state_unknown) {
      *text += candidate.may_be_idle ? kMayBeIdleSuffix : kEndedSuffix;
    }
  };
  store_attribute(attributes, kStartedGuestsAttribute, absl::StrJoin(candidates, "\n", append_candidate));
  store_attribute(attributes, kCandidateHashesAttribute, encode_hashes(candidate_hashes));
  std::vector<uint32_t> node_ids = replaced_node_ids;
  if (writer_node_id != 0 || !node_ids.empty()) node_ids.push_back(writer_node_id);
  store_attribute(attributes, kNodesAttribute, encode_hashes(node_ids));
  store_attribute(attributes, kFenceHashesAttribute, encode_hashes(fence_hashes));
  store_attribute(attributes, kPermanentFenceHashesAttribute, encode_hashes(permanent_fence_hashes));
  std::vector<std::string> lines = fenced_clients;
  for (std::string& line : lines) {
    if (provisional_clients.contains(line)) line += kProvisionalSuffix;
  }
  store_attribute(attributes, kFencedAttribute, absl::StrJoin(lines, "\n"));
}

bool WriterRecord::is_fenced(const std::string& client_name) const {
  return std::ranges::count(fenced_clients, client_name) != 0 || has_provisional_fence(client_name) ||
         contains_name(permanent_fence_hashes, client_name);
}

bool WriterRecord::has_provisional_fence(const std::string& client_name) const {
  return provisional_clients.contains(client_name) || contains_name(fence_hashes, client_name);
}

void WriterRecord::fence_client(const std::string& client_name, bool is_provisional) {
  if (!is_provisional && has_provisional_fence(client_name)) remove_fence(client_name);
  if (is_fenced(client_name)) return;
  fenced_clients.push_back(client_name);
  if (is_provisional) provisional_clients.insert(client_name);
  const auto has_same_kind = [&](const std::string& name) {
    return name != kAnyClient && provisional_clients.contains(name) == is_provisional;
  };
  if (std::cmp_less_equal(std::ranges::count_if(fenced_clients, has_same_kind),
                          is_provisional ? kMaxProvisionalFenceCount : kMaxPermanentFenceCount))
    return;
  const std::string oldest_name = *std::ranges::find_if(fenced_clients, has_same_kind);
  remove_fence(oldest_name);
  add_fence_hash(hash_client_name(oldest_name), is_provisional);
}

void WriterRecord::add_fence_hash(uint32_t hash, bool is_provisional) {
  (is_provisional ? fence_hashes : permanent_fence_hashes).push_back(hash);
  if (fence_hashes.size() + permanent_fence_hashes.size() <= kMaxFenceHashCount) return;
  std::vector<uint32_t>& hashes = fence_hashes.empty() ? permanent_fence_hashes : fence_hashes;
  hashes.erase(hashes.begin());
  if (!is_fenced(kAnyClient)) fenced_clients.emplace_back(kAnyClient);
}

void WriterRecord::remove_fence(const std::string& client_name) {
  provisional_clients.erase(client_name);
  std::erase(fenced_clients, client_name);
  std::erase(fence_hashes, hash_client_name(client_name));
  std::erase(permanent_fence_hashes, hash_client_name(client_name));
}

void WriterRecord::append_candidate(const WriterCandidate& candidate) {
  if (std::cmp_equal(std::ranges::count(candidates, candidate.is_guest, &WriterCandidate::is_guest),
                     kMaxCandidateCount)) {
    const auto oldest = std::ranges::find(candidates, candidate.is_guest, &WriterCandidate::is_guest);
    candidate_hashes.push_back(hash_client_name(oldest->client_name));
    candidates.erase(oldest);
  }
  candidates.push_back(candidate);
}

void WriterRecord::fence_unlisted_candidates() {
  std::erase(candidate_hashes, hash_client_name(writer));
  for (const std::string& name : fenced_clients) std::erase(candidate_hashes, hash_client_name(name));
  for (const uint32_t hash : std::exchange(candidate_hashes, {})) {
    if (std::ranges::count(permanent_fence_hashes, hash) == 0) add_fence_hash(hash, /*is_provisional=*/true);
  }
}

bool WriterRecord::is_near_replaced_node(uint32_t node_id) const {
  // One in 500 pairs of processes have heaps that close, so the writer's own must be excluded.
  return (writer_node_id != 0 || writer.empty()) && !may_share_process(node_id, writer_node_id) &&
         std::ranges::any_of(replaced_node_ids, [&](uint32_t id) { return may_share_process(node_id, id); });
}

void WriterRecord::set_writer_node(uint32_t node_id, bool is_new_process) {
  const uint32_t previous_id = std::exchange(writer_node_id, node_id);
  if (previous_id == 0 || previous_id == node_id) return;
  if (!is_new_process && may_share_process(previous_id, node_id)) return;
  if (replaced_node_ids.size() >= kMaxReplacedNodeCount) replaced_node_ids.erase(replaced_node_ids.begin());
  replaced_node_ids.push_back(previous_id);
}

}  // namespace ecvol
