// The private extensions of NBD between ecvol-agent and a controller (docs/agent.md).
//
// kOptAttachment carries one AttachmentRequest as JSON. The server answers with a kRepAttachment for each
// AttachmentEntry and then NBD_REP_ACK, or with an error reply, and the handshake continues. A controller that is not
// active closes the connection.
//
// kOptProbes has no data. After its NBD_REP_ACK, the server may send a Probe between any two replies. The client
// answers with a request of type kCommandProbeAnswer whose cookie is the probe's token, and that request gets no reply.
// The answer confirms that the authors of all earlier, unanswered writes were connected after the probe was sent. A
// TCP acknowledgement confirms nothing on such a connection. An answer without kCmdFlagUnsettled also confirms that the
// client will repeat no write of an earlier connection, and none whose reply precedes the probe.
//
// On such a connection, NBD_CMD_BLOCK_STATUS with kCmdFlagOverwrites reports where other clients have written over
// writes that are not confirmed in that way. EINVAL means that the attachment has been the only writer.
//
// kOptReadiness has no data. Every controller answers at once, with one kRepReadiness whose only byte is a Readiness,
// and then NBD_REP_ACK. Each host sends it to every controller once in each kAnnouncementInterval.
//
// kOptController has no data. Every controller answers at once, whatever its access policy, with one kRepController
// that carries a ControllerIdentity as JSON, and then NBD_REP_ACK. The agent begins each handshake with it.
#pragma once

#include <chrono>
#include <optional>
#include <string>
#include <string_view>

#include "base/status.h"
#include "nbd/protocol.h"

namespace ecvol::nbd {

inline constexpr uint32_t kOptAttachment = 0x45430001;
inline constexpr uint32_t kOptProbes = 0x45430002;
inline constexpr uint32_t kOptReadiness = 0x45430010;
inline constexpr uint32_t kOptController = 0x45430011;
inline constexpr uint32_t kRepAttachment = 0x45430001;
inline constexpr uint32_t kRepReadiness = 0x45430010;
inline constexpr uint32_t kRepController = 0x45430011;
inline constexpr std::chrono::seconds kAnnouncementInterval{10};
inline constexpr uint32_t kProbeMagic = 0x45435052;
inline constexpr Command kCommandProbeAnswer{0x4543};
inline constexpr uint16_t kCmdFlagUnsettled = 1 << 14;
inline constexpr uint16_t kCmdFlagOverwrites = 1 << 15;
// The answer follows the requests in transit, so the server must read past a waiting write. At most this many bytes lie
// between the end of an unanswered write and the answer.
inline constexpr uint64_t kMaxBytesBeforeProbeAnswer = 16 * kMiB;
// Ends the name of a read-only export. As the id of an AttachmentEntry, it is a reader without an entry of its own.
inline constexpr std::string_view kReadOnlyAttachmentId = "ro";
inline constexpr size_t kAttachmentIdLength = 16;
// Of a host name, a machine id, a boot id and a guest. They consist of printable ASCII characters other than space.
inline constexpr size_t kMaxAttachmentFieldLength = 64;

struct Probe {
  Uint32 magic = kProbeMagic;
  Uint32 reserved;
  Uint64 token;
};
static_assert(sizeof(Probe) == sizeof(SimpleReplyHeader));

// The state of a descriptor in the answer to kCmdFlagOverwrites, unless that is 0.
struct OverwriteAge {
  // The time since the *cutoff*, rounded down. No write that was sent after the cutoff has been overwritten here.
  std::chrono::nanoseconds cutoff_age{};
  // Another client's write, which started at least kMinOverwriteDelay after the cutoff, has succeeded here.
  bool is_certain = false;
};
inline constexpr std::chrono::milliseconds kOverwriteAgeUnit{1};
inline constexpr std::chrono::milliseconds kMinOverwriteDelay{250};
uint32_t encode_overwrite_state(OverwriteAge overwrite);
std::optional<OverwriteAge> decode_overwrite_state(uint32_t state);

enum class Readiness : uint8_t {
  kUnable,   // More than p members are lost to this controller, or its takeover is blocked.
  kAble,     // It does not serve, but reaches enough members.
  kServing,  // It serves, with at most p members lost.
};

struct ControllerIdentity {
  bool operator==(const ControllerIdentity&) const = default;

  std::string set_uuid;      // Empty until the controller has read a superblock.
  uint64_t active_term = 0;  // 0 for a standby. No two controllers of a set have the same term.
};

struct HostIdentity {
  bool operator==(const HostIdentity&) const = default;

  std::string name;
  std::string machine_id;
};

struct ProcessIdentity {
  bool operator==(const ProcessIdentity&) const = default;

  std::string boot_id;
  uint32_t pid = 0;
  uint64_t start_time = 0;  // In clock ticks since the boot.
};

enum class AttachmentOperation : uint8_t {
  kAttach,  // Returns one entry, which is read-only if the client may not or will not write.
  kDetach,  // Returns the entry only if it is kept. It also succeeds if the attachment or the volume is absent.
  kList,    // Returns the entries of `host` that the client may detach.
  // Returns an entry without an id, or none if the client has no such volume. It fails instead if `process` or `guest`
  // may still be using an earlier volume by that name, or if a damaged catalog may hide the name.
  kFind,
};

// What the NAME of NAME@IDENTITY in an `attach` means to its process.
enum class NameUse : uint8_t {
  kNone,       // The process has given the identity.
  kCurrent,    // The process has given only NAME, which the volume must still have.
  kInherited,  // The same, but the volume may have lost NAME since the process or its guest resolved it.
};

struct AttachmentRequest {
  bool operator==(const AttachmentRequest&) const = default;

  AttachmentOperation operation = AttachmentOperation::kList;
  HostIdentity host;
  std::string volume;  // NAME[@IDENTITY], except for kList.
  // The entry to detach, or kAttachmentIdLength random hexadecimal digits, whose prefix is the id of a new entry.
  // So a repeated `attach` still tells whether the entry is older than the request.
  std::string id;
  ProcessIdentity process;  // For kAttach and kFind. Release 5.0.0 sends none with the latter.
  // QEMU's -uuid. Empty for any other process, and in kFind unless the process continues an earlier one of that guest.
  std::string guest;
  // For kAttach:
  bool is_incoming = false;   // The process is the destination of a live migration.
  bool is_read_only = false;  // The process will not write, and needs only the right to read `volume`.
  NameUse name_use = NameUse::kNone;
  bool is_only_set = false;  // For kFind: no other set is asked, so an absent volume is an error, and a backup counts.
  bool keeps_revoked = false;  // For kDetach: the process still runs, so a revoked entry stays.
};

struct AttachmentEntry {
  bool operator==(const AttachmentEntry&) const = default;

  std::string volume;  // NAME@IDENTITY. The export name is VOLUME+ID, or VOLUME+ro if the entry is read-only.
  std::string id;
  ProcessIdentity process;
  std::string guest;
  bool is_revoked = false;
  bool is_read_only = false;
  bool is_inherited = false;  // For kFind: the guest has this volume under that name, so no other set's answer matters.
};

// Fails with kInvalidArgument unless `value` has 1 to kMaxAttachmentFieldLength allowed characters.
Status check_attachment_field(std::string_view field_name, std::string_view value);

// The decoders ignore unknown fields, and fail with kInvalidArgument.
std::string encode_attachment_request(const AttachmentRequest& request);
Result<AttachmentRequest> decode_attachment_request(std::string_view data);
std::string encode_attachment_entry(const AttachmentEntry& entry);
Result<AttachmentEntry> decode_attachment_entry(std::string_view data);
std::string encode_controller_identity(const ControllerIdentity& identity);
Result<ControllerIdentity> decode_controller_identity(std::string_view data);

}  // namespace ecvol::nbd
