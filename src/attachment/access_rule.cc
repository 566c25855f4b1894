#include "attachment/access_rule.h"

#include <algorithm>

namespace ecvol {
namespace {

const Attachment* find_attachment(const AttachmentList& attachments, const std::string& attachment_id) {
  const auto entry = std::ranges::find(attachments, attachment_id, &Attachment::id);
  return entry == attachments.end() ? nullptr : &*entry;
}

// A connection uses no read-only entry.
const Attachment* find_writer_attachment(const AccessState& state, const AccessConnection& connection) {
  const Attachment* const attachment = find_attachment(state.attachments, connection.attachment_id);
  return attachment == nullptr || attachment->is_read_only ? nullptr : attachment;
}

template <typename Predicate>
void close_connections(AccessState& state, AccessEffects& effects, Predicate predicate) {
  std::erase_if(state.connections, [&](const auto& entry) {
    if (!predicate(entry.second)) return false;
    effects.closed_connection_ids.push_back(entry.first);
    return true;
  });
}

// Whether the attachment with the connection's id admits it.
Status check_attachment(const AccessState& state, const AccessConnection& connection) {
  const Attachment* const attachment = find_writer_attachment(state, connection);
  if (attachment == nullptr) {
    return make_error(ErrorCode::kFailedPrecondition,
                      "volume {0} has no attachment {1}; open it without '+{1}', or for a client that reconnects by "
                      "itself, use `ecvol volume attach {0} --label {1} --address {2}`",
                      state.volume_name, connection.attachment_id, connection.peer_host);
  }
  if (!attachment->is_active()) {
    return make_error(ErrorCode::kFailedPrecondition,
                      "volume {} was taken from {}; end that client, because its caches are outdated",
                      state.volume_name, attachment->format_holder());
  }
  if (attachment->is_manual() && std::ranges::count(attachment->addresses, connection.peer_host) == 0) {
    return make_error(ErrorCode::kFailedPrecondition,
                      "volume {0} is attached to {1}; if {2} is that client, use `ecvol volume attach {0} --label {3} "
                      "--address {4},{2}`",
                      state.volume_name, attachment->format_holder(), connection.peer_host, attachment->id,
                      attachment->format_host());
  }
  return {};
}

Status check_no_active_attachment(const AccessState& state) {
  // The last one is the destination of a migration, or else the only one.
  const auto holder = std::find_if(state.attachments.rbegin(), state.attachments.rend(),
                                   [](const Attachment& attachment) { return attachment.is_active_writer(); });
  return holder == state.attachments.rend() ? Status() : make_attached_error(state.volume_name, *holder);
}

// `own_id` is a connection that does not count, or 0.
Status check_no_holder(const AccessState& state, uint64_t own_id = 0) {
  for (const auto& [id, connection] : state.connections) {
    if (id == own_id || !connection.is_writer || !connection.attachment_id.empty()) continue;
    return make_error(ErrorCode::kFailedPrecondition,
                      "volume {0} is being written by a direct connection from {1}; stop that client, or use `ecvol "
                      "volume evict {0}` if its host is unreachable, or `ecvol volume set {0} --shared` for several "
                      "writers",
                      state.volume_name, connection.peer_host);
  }
  return check_no_active_attachment(state);
}

Status check_new_attachment(const AccessState& state, const AttachEvent& event) {
  if (event.attachment.is_read_only) return {};
  AttachmentList attachments = state.attachments;
  std::erase_if(attachments, [](const Attachment& attachment) { return attachment.is_read_only; });
  const auto revoked = std::ranges::find_if_not(attachments, &Attachment::is_active);
  // The source of the migration may be the revoked process, whose guest is outdated.
  if (event.is_incoming && revoked != attachments.end()) {
    return make_error(ErrorCode::kFailedPrecondition,
                      "volume {0} admits no migration while it lists the revoked {1}; end that process, or if its host "
                      "is off, use `ecvol volume detach {0} --attachment {2}`",
                      state.volume_name, revoked->format_holder(), revoked->id);
  }
  const std::string& guest = event.attachment.guest;
  const bool is_migration = event.is_incoming && !guest.empty() && attachments.size() == 1 &&
                            (attachments.front().guest == guest || attachments.front().is_manual());
  if (!state.is_shared && !is_migration) ECVOL_RETURN_IF_ERROR(check_no_holder(state));
  if (attachments.size() < kMaxAttachmentCount) return {};
  return make_error(ErrorCode::kResourceExhausted,
                    "volume {0} has the maximum of {1} attachments; use `ecvol volume detach {0} --attachment ID` for "
                    "those whose processes have ended",
                    state.volume_name, kMaxAttachmentCount);
}

Result<AccessEffects> handle_event(AccessState& state, const LoadEvent& event) {
  AccessEffects effects;
  state.volume_name = event.volume_name;
  if (state.is_shared == event.is_shared && state.attachments == event.attachments) return effects;
  const bool has_become_exclusive = std::exchange(state.is_shared, event.is_shared) && !event.is_shared;
  state.attachments = event.attachments;
  // A direct writer meets an active attachment only if the commit of that attachment had timed out.
  const bool admits_direct_writer = state.is_shared || check_no_active_attachment(state).ok();
  close_connections(state, effects, [&](const AccessConnection& connection) {
    if (has_become_exclusive && !connection.is_read_only) return true;
    if (connection.attachment_id.empty()) return connection.is_writer && !admits_direct_writer;
    return !check_attachment(state, connection).ok();
  });
  return effects;
}

Result<AccessEffects> handle_event(const AccessState& state, const AttachEvent& event) {
  Attachment requested = event.attachment;
  requested.is_name_holder = !event.plain_name.empty() && event.plain_name == state.volume_name;
  if (!event.plain_name.empty() && !requested.is_name_holder && !event.is_name_inherited)
    return make_error(ErrorCode::kNotFound, "volume '{}' does not exist", event.plain_name);
  requested.is_repeatable = !requested.is_manual() && !requested.is_read_only;
  AttachmentList attachments = state.attachments;
  const auto is_same_use = [&](const Attachment& attachment) {
    return !requested.is_manual() && attachment.process == requested.process &&
           attachment.is_read_only == requested.is_read_only;
  };
  auto entry = std::ranges::find_if(attachments, [&](const Attachment& attachment) {
    return attachment.id == requested.id || is_same_use(attachment);
  });
  if (entry == attachments.end()) {
    ECVOL_RETURN_IF_ERROR(check_new_attachment(state, event));
    entry = attachments.insert(entry, requested);
  } else if (requested.is_manual() && entry->is_manual() && entry->is_active()) {
    entry->addresses = requested.addresses;
  } else if (is_same_use(*entry)) {
    entry->is_name_holder |= requested.is_name_holder;
  } else {
    return make_error(ErrorCode::kFailedPrecondition,
                      "volume {0} lists the {1} {2}; once it has ended, use `ecvol volume detach {0} --attachment {3}`",
                      state.volume_name, entry->is_active() ? "active" : "revoked", entry->format_holder(), entry->id);
  }
  return AccessEffects{.proposed_attachments = attachments, .selected_attachments = {*entry}};
}

Result<AccessEffects> handle_event(AccessState& state, const EvictEvent& event) {
  AccessEffects effects{.proposed_attachments = state.attachments};
  for (Attachment& attachment : *effects.proposed_attachments) {
    if (attachment.is_read_only) continue;
    if (event.attachment_ids && std::ranges::count(*event.attachment_ids, attachment.id) == 0) continue;
    attachment.state = AttachmentState::kRevoked;
    effects.selected_attachments.push_back(attachment);
  }
  close_connections(state, effects, [&](const AccessConnection& connection) {
    return connection.attachment_id.empty() && !connection.is_read_only &&
           (!event.attachment_ids || std::ranges::count(event.peer_hosts, connection.peer_host) != 0);
  });
  return effects;
}

Result<AccessEffects> handle_event(const AccessState& state, const DetachEvent& event) {
  AccessEffects effects{.proposed_attachments = AttachmentList()};
  for (const Attachment& attachment : state.attachments) {
    const bool is_selected = std::ranges::count(event.attachment_ids, attachment.id) != 0;
    if (is_selected) effects.selected_attachments.push_back(attachment);
    if (!is_selected || (event.keeps_revoked && !attachment.is_active()))
      effects.proposed_attachments->push_back(attachment);
  }
  return effects;
}

Result<AccessEffects> handle_event(AccessState& state, const HandshakeEvent& event) {
  ECVOL_CHECK(event.connection_id != 0 && !state.connections.contains(event.connection_id), event.connection_id);
  AccessEffects effects;
  AccessConnection connection = event.connection;
  connection.is_writer = false;
  // A read-only connection needs no attachment, whatever label its export name has.
  if (connection.is_read_only && find_writer_attachment(state, connection) == nullptr) connection.attachment_id.clear();
  if (!connection.attachment_id.empty()) {
    ECVOL_RETURN_IF_ERROR(check_attachment(state, connection));
    close_connections(state, effects, [&](const AccessConnection& other) {
      return other.attachment_id == connection.attachment_id && !connection.is_read_only;
    });
  }
  state.connections.emplace(event.connection_id, std::move(connection));
  return effects;
}

Result<AccessEffects> handle_event(AccessState& state, const FirstWriteEvent& event) {
  const auto entry = state.connections.find(event.connection_id);
  if (entry == state.connections.end()) return absl::AbortedError("the connection is closed");
  AccessConnection& connection = entry->second;
  ECVOL_CHECK(!connection.is_read_only);
  if (!state.is_shared) {
    if (connection.attachment_id.empty()) ECVOL_RETURN_IF_ERROR(check_no_holder(state, event.connection_id));
    // The write may be that of a dead client, or rest on outdated reads.
    if (event.has_foreign_write) return absl::AbortedError("another client has written since the handshake");
    AttachmentList attachments = state.attachments;
    for (Attachment& attachment : attachments) {
      if (attachment.id == connection.attachment_id) break;
      if (!attachment.is_read_only) attachment.state = AttachmentState::kRevoked;
    }
    if (attachments != state.attachments) return AccessEffects{.proposed_attachments = std::move(attachments)};
    ECVOL_CHECK(std::ranges::none_of(state.connections, [&](const auto& other) {
      return other.second.is_writer && other.first != event.connection_id;
    }));
  }
  connection.is_writer = true;
  return AccessEffects();
}

Result<AccessEffects> handle_event(AccessState& state, const CloseEvent& event) {
  if (state.connections.erase(event.connection_id) == 0) return AccessEffects();
  return AccessEffects{.closed_connection_ids = {event.connection_id}};
}

Result<AccessEffects> handle_event(const AccessState& state, const RepeatableEvent& event) {
  AccessEffects effects{.proposed_attachments = state.attachments};
  for (Attachment& attachment : *effects.proposed_attachments) {
    if (const auto flag = event.flags.find(attachment.id); flag != event.flags.end())
      attachment.is_repeatable = flag->second;
  }
  return effects;
}

// T4.
void check_proposal(const AttachmentList& stored, const AttachmentList& proposed, const DetachEvent* detach) {
  for (const Attachment& attachment : stored) {
    const Attachment* const successor = find_attachment(proposed, attachment.id);
    const bool may_be_removed = detach != nullptr && (attachment.is_active() || !detach->keeps_revoked);
    ECVOL_CHECK(successor == nullptr ? may_be_removed : attachment.is_active() || !successor->is_active(),
                attachment.id);
  }
}

}  // namespace

Result<AccessEffects> apply_access_event(AccessState& state, const AccessEvent& event) {
  Result<AccessEffects> effects = std::visit([&](const auto& value) { return handle_event(state, value); }, event);
  if (!effects.ok() || !effects->proposed_attachments) return effects;
  check_proposal(state.attachments, *effects->proposed_attachments, std::get_if<DetachEvent>(&event));
  if (effects->proposed_attachments == state.attachments) effects->proposed_attachments.reset();
  return effects;
}

}  // namespace ecvol
