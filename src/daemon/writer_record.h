// Who writes to a volume and who must not, as stored in the volume's attributes.
#pragma once

#include <algorithm>
#include <set>
#include <string>
#include <vector>

#include "engine/volume/volume.h"
#include "nbd/export.h"

namespace ecvol {

// "[IDENTITY@]HOST[+LABEL]": all that stays the same when a client connects again.
std::string format_client_name(const NbdClientInfo& client, const std::string& label);
// Writes an IPv4 address as a listener for IPv4 reports it. Release 3.0.0 stored the form that one for IPv6 reports.
std::string normalize_client_name(std::string client_name);
// Empty if the client has none.
std::string get_client_label(const std::string& client_name);
// Whether two results of format_client_name() have one label, as the source and the destination of a migration do.
bool have_same_label(const std::string& first_name, const std::string& second_name);
// The cookie of QEMU 7.2 is the address of its block node XOR an index below 16. Address space randomization makes that
// differ between processes, and a reconnection keeps it. Returns 32 bits of it, or zero if `cookie` is no address.
uint32_t compute_node_id(uint64_t cookie);

// A client with a label that has opened the volume, and has neither written nor closed it.
struct WriterCandidate {
  bool operator==(const WriterCandidate&) const = default;
  // Whether its label declares a program that does not reconnect.
  bool is_temporary() const;

  std::string client_name;
  bool is_guest = false;     // It has sent a start notification.
  bool may_be_idle = false;  // It is a guest that keeps the volume without a connection.
  // It is a guest whose entry is of format version 3, which is the same for an idle guest and an ended one.
  bool is_state_unknown = false;
};

struct WriterRecord {
  // Beyond these counts, only a hash of the oldest such fence's name is kept.
  static constexpr size_t kMaxProvisionalFenceCount = 10;
  static constexpr size_t kMaxPermanentFenceCount = 10;
  // Of both kinds together. Beyond it, kAnyClient replaces the oldest hash, a provisional fence's if there is one.
  static constexpr size_t kMaxFenceHashCount = 128;
  // Among the fenced clients, it stands for all but the writer and the guests that have sent a start notification.
  static constexpr char kAnyClient[] = "*";
  // Of the guests, and of the other candidates.
  static constexpr size_t kMaxCandidateCount = 3;
  static constexpr size_t kMaxReplacedNodeCount = 5;

  static WriterRecord parse_attributes(const VolumeAttributes& attributes);
  void store(VolumeAttributes& attributes) const;
  bool operator==(const WriterRecord&) const = default;

  bool is_fenced(const std::string& client_name) const;
  bool has_provisional_fence(const std::string& client_name) const;
  bool has_candidate(const std::string& client_name) const {
    return std::ranges::count(candidates, client_name, &WriterCandidate::client_name) != 0;
  }
  bool has_guest_label(const std::string& client_name) const {
    return !guest_label.empty() && guest_label == get_client_label(client_name);
  }
  void set_guest(const std::string& client_name) {
    guest_label = get_client_label(client_name);
    guest_host.clear();
  }
  // A fence that exists never becomes provisional.
  void fence_client(const std::string& client_name, bool is_provisional);
  void remove_fence(const std::string& client_name);
  // Beyond kMaxCandidateCount, the oldest candidate of that kind moves to `candidate_hashes`.
  void append_candidate(const WriterCandidate& candidate);
  // For a controller that does not know the names in `candidate_hashes`, and so cannot tell who replaces them.
  void fence_unlisted_candidates();
  // Whether the node belongs to the process of a replaced node, which a grow has given another one.
  bool is_near_replaced_node(uint32_t node_id) const;
  // The previous one becomes a replaced node, unless it is of the same process, whose next grow may reuse its address.
  void set_writer_node(uint32_t node_id, bool is_new_process);

  std::string writer;               // Of a single-writer volume. May be empty.
  std::string guest_label;          // Of the last writer that had sent a start notification.
  std::string guest_host;           // The rest of that writer's name, once it has released the volume.
  bool may_writer_be_idle = false;  // It is not a guest, and has not been seen to close its last connection.
  // It may have opened a second connection after a resize, so its next NBD_CMD_DISC is no exit.
  std::string growing_client;
  // In the order of their start notifications, or else of their first handshakes.
  std::vector<WriterCandidate> candidates;
  std::vector<uint32_t> candidate_hashes;  // The CRC-32C of the names of older candidates.
  // compute_node_id() of the last writer if that is a guest, and of the earlier ones, oldest first. NBD_CMD_DISC
  // removes a node.
  uint32_t writer_node_id = 0;
  std::vector<uint32_t> replaced_node_ids;
  // They cannot begin to write. The writer is among them while a second process has its name.
  std::vector<std::string> fenced_clients;
  // Those of them that were replaced, and have not tried to write since. A start notification ends the fence.
  std::set<std::string> provisional_clients;
  // The CRC-32C of the names of further provisional fences, oldest first.
  std::vector<uint32_t> fence_hashes;
  std::vector<uint32_t> permanent_fence_hashes;  // The same for the other fences.

 private:
  void add_fence_hash(uint32_t hash, bool is_provisional);
};

}  // namespace ecvol
