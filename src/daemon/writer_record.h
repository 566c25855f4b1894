// Who writes to a volume and who must not, as stored in the volume's attributes.
#pragma once

#include <algorithm>
#include <optional>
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

struct WriterRecord {
  // A further provisional fence replaces the oldest.
  static constexpr size_t kMaxProvisionalFenceCount = 10;
  static constexpr size_t kMaxStartedGuestCount = 3;

  static WriterRecord parse_attributes(const VolumeAttributes& attributes);
  void store(VolumeAttributes& attributes) const;
  bool operator==(const WriterRecord&) const = default;

  bool is_fenced(const std::string& client_name) const { return std::ranges::count(fenced_clients, client_name) != 0; }
  bool has_guest_label(const std::string& client_name) const {
    return !guest_label.empty() && guest_label == get_client_label(client_name);
  }
  // A fence that exists never becomes provisional. Returns the client whose fence was dropped to make space, if any.
  std::optional<std::string> fence_client(const std::string& client_name, bool is_provisional);
  void remove_fence(const std::string& client_name);

  std::string writer;       // Of a single-writer volume. May be empty.
  std::string guest_label;  // Of the last writer that had sent a start notification.
  // The guests that have not written since their start notifications, in that order.
  std::vector<std::string> started_guests;
  // They cannot begin to write. The writer is among them while a second process has its name.
  std::vector<std::string> fenced_clients;
  // Those of them that were replaced, and have not tried to write since. A start notification ends the fence.
  std::set<std::string> provisional_clients;
};

}  // namespace ecvol
