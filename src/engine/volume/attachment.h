// A client's stored use of a volume. attachment/access_rule.h decides how the list changes.
#pragma once

#include <cstdint>
#include <string>
#include <vector>

#include "base/status.h"

namespace ecvol {

// This attribute makes a volume single-writer unless a rule or a stored setting says otherwise. Every new volume gets
// it, and those of format versions 1 and 2 lack it.
inline constexpr char kSingleWriterDefaultAttribute[] = "exclusive";

// No value is 0, so a revocation keeps the encoded size and succeeds in a full volume table.
enum class AttachmentState : uint8_t { kActive = 1, kRevoked = 2 };

// The id of the read-only entry that stands for all readers for which the volume's entry had no space.
inline constexpr char kUnlistedReadersId[] = "unlisted-readers";

// A process of a host that runs ecvol-agent. All text is printable ASCII.
struct AttachedProcess {
  bool operator==(const AttachedProcess&) const = default;
  // As a holder of a volume's name (V6).
  std::string format_client_name() const;

  std::string host_name;
  std::string machine_id;
  std::string boot_id;
  uint32_t pid = 0;
  uint64_t start_time = 0;  // In clock ticks since the boot.
};

struct Attachment {
  bool operator==(const Attachment&) const = default;
  bool is_active() const { return state == AttachmentState::kActive; }
  bool is_manual() const { return !addresses.empty(); }
  bool is_active_writer() const { return is_active() && !is_read_only; }
  bool is_unlisted_readers() const { return is_read_only && id == kUnlistedReadersId; }
  // The host's name, or the addresses of a manual attachment, separated by commas.
  std::string format_host() const;
  // For messages, such as "process 812 on host h1 (attachment 5f0c9a1be2d34467)".
  std::string format_holder() const;

  std::string id;  // Random bits in hexadecimal, or the operator's label.
  AttachmentState state = AttachmentState::kActive;
  AttachedProcess process{};             // Empty for a manual attachment.
  std::string guest{};                   // QEMU's -uuid. Empty for any other process, and for a reader.
  std::vector<std::string> addresses{};  // The IP addresses that a manual attachment admits.
  bool is_name_holder = false;           // The process has opened the volume by its current name alone (V6).
  // A reader's entry only prevents the deletion of the volume. It excludes no client, and is never revoked.
  bool is_read_only = false;
  // On a shared volume: no other client has overwritten a write that the agent may still repeat (O2).
  bool is_repeatable = false;
};

using AttachmentList = std::vector<Attachment>;  // Those that may write are in the order of their creation.

// A refusal with kFailedPrecondition that names the holder and the command that ends its active attachment.
Status make_attached_error(const std::string& volume_name, const Attachment& attachment);

}  // namespace ecvol
