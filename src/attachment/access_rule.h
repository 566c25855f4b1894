// Who may write to one volume: a state machine without sockets, clocks or disks. docs/access.md states the rule for
// users, and journal/attachments.md has the reasoning.
//
//   T1  A change of the attachments is stored before it has an effect or a reply. An event only proposes a list, and
//       the state adopts no list except by LoadEvent.
//   T2  A connection is closed as soon as the stored list no longer gives it its right.
//   T3  No handshake, first write or change of the list completes while a closed connection has a running write.
//       VolumeAccess does that waiting.
//   T4  A revocation is final, and only DetachEvent removes an entry. A revoked one stays while its process runs.
#pragma once

#include <map>
#include <optional>
#include <variant>

#include "engine/volume/attachment.h"

namespace ecvol {

inline constexpr size_t kMaxAttachmentCount = 16;  // Without the read-only ones.

struct AccessConnection {
  std::string attachment_id;  // Empty for a direct connection.
  std::string peer_host;      // Its IP address.
  bool is_read_only = false;
  bool is_writer = false;  // Its first write was admitted. At most one connection is, unless the volume is shared.
};

struct AccessState {
  std::string volume_name;  // For messages.
  bool is_shared = false;
  AttachmentList attachments;                        // As stored.
  std::map<uint64_t, AccessConnection> connections;  // The open ones, by id.
};

// The catalog holds `attachments`.
struct LoadEvent {
  std::string volume_name;
  bool is_shared = false;
  AttachmentList attachments;
};
// A process asks for an attachment, or the operator for a manual one. An existing entry keeps its id.
// A process can have a read-only entry and another one.
struct AttachEvent {
  Attachment attachment;
  bool is_incoming = false;  // The process is the destination of a live migration.
  std::string plain_name{};  // The name by which the process asks for the volume, unless it gives an identity (V6).
  bool is_name_inherited = false;  // The process or its guest resolved `plain_name` earlier, maybe before a rename.
};
struct EvictEvent {
  // Without ids, it applies to all attachments and direct connections that may write.
  std::optional<std::vector<std::string>> attachment_ids;
  std::vector<std::string> peer_hosts{};  // With ids, it also applies to the direct connections from these addresses.
};
struct DetachEvent {
  std::vector<std::string> attachment_ids;
  bool keeps_revoked = false;  // Their process still runs, and could attach again with its outdated caches.
};
struct HandshakeEvent {
  uint64_t connection_id = 0;
  AccessConnection connection;
};
// A connection that has not written asks to. The caller repeats the event after it has stored the proposed list.
struct FirstWriteEvent {
  uint64_t connection_id = 0;
  bool has_foreign_write = false;  // Another connection has started a write since the handshake.
};
struct CloseEvent {
  uint64_t connection_id = 0;
};
// Changes Attachment::is_repeatable, by attachment id.
struct RepeatableEvent {
  std::map<std::string, bool> flags;
};
using AccessEvent = std::variant<LoadEvent, AttachEvent, EvictEvent, DetachEvent, HandshakeEvent, FirstWriteEvent,
                                 CloseEvent, RepeatableEvent>;

struct AccessEffects {
  // Unless the list stays as it is: the one to store, and then to load.
  std::optional<AttachmentList> proposed_attachments;
  // They have left the state, and must start no further request.
  std::vector<uint64_t> closed_connection_ids;
  // The entries that an AttachEvent, an EvictEvent or a DetachEvent selects, with the event's change.
  AttachmentList selected_attachments;
};

// An error leaves `state` unchanged:
//   kFailedPrecondition  the rule refuses the event, and the message names the holder and the command that helps
//   kResourceExhausted   the volume has kMaxAttachmentCount entries
//   kAborted             the connection must be closed, so that a live client repeats its write on a new one
Result<AccessEffects> apply_access_event(AccessState& state, const AccessEvent& event);

}  // namespace ecvol
