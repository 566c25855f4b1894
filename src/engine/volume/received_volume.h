// What a volume's attributes say about the sends that write it. docs/format.md lists the values.
#pragma once

#include "engine/volume/volume.h"

namespace ecvol {

// Only sends have written the volume since one began to copy. Any other write and a rollback erase it first.
inline constexpr char kReceivedAttribute[] = "received";
inline constexpr char kReceivedBackupValue[] = "backup";    // By `snapshot backup`.
inline constexpr char kReceivedRestoreValue[] = "restore";  // By `snapshot send` of a snapshot that is itself a copy.
inline constexpr char kReceivedCopyValue[] = "copy";        // By any other `snapshot send`.

// The claim of an unfinished send. Only the holder of the token writes the volume and changes the other two.
inline constexpr char kSendTokenAttribute[] = "send_token";
inline constexpr char kSendStageAttribute[] = "send_stage";
inline constexpr char kSendProgressAttribute[] = "send";  // Only the sender interprets it.
// The content is what an abandoned send has left. It ends with a client's write, a rollback, a freeze or a complete
// send.
inline constexpr char kAbandonedAttribute[] = "abandoned";

enum class SendStage : uint8_t {
  kNone,
  kChecking,   // The send has changed nothing, and any other write ends its claim.
  kCopying,    // The content is a partial copy.
  kVerifying,  // All blocks are copied.
  // Release 5.0.0 has stored only the progress. It did not notice other writers, so the content may also be theirs.
  kUnknown,
};

// Empty if there is none.
std::string get_send_token(const VolumeAttributes& attributes);
SendStage get_send_stage(const VolumeAttributes& attributes);
const char* get_send_stage_name(SendStage stage);
// kNone for any other text.
SendStage parse_send_stage(std::string_view name);

// Whether the volume holds the backups of another one, and no client has taken it into use.
bool is_backup_volume(const VolumeInfo& volume);
// Whether the content may mix two states, so that it must not get a snapshot.
bool is_partial_copy(const VolumeAttributes& attributes, const AttachmentList& attachments);
// Whether only the sender may open the volume.
bool is_closed_by_send(const VolumeAttributes& attributes, const AttachmentList& attachments);
// A refusal with kFailedPrecondition that names the commands which end the send.
Status make_unfinished_send_error(const std::string& volume_name);
// Refuses a backup job's snapshot of an abandoned copy with kFailedPrecondition.
Status check_not_abandoned(const std::string& volume_name, const VolumeAttributes& attributes);
// For a sender whose token is no longer the stored one.
Status make_ended_send_error(const std::string& volume_name);
inline Status check_volume_whole(const VolumeInfo& volume) {
  return is_closed_by_send(volume.attributes, volume.attachments) ? make_unfinished_send_error(volume.name) : Status();
}

// Erases the claim, and records whether the content is complete. Only a sender that has verified it knows that it is.
void end_send_claim(VolumeAttributes& attributes, const AttachmentList& attachments, bool is_sender);
// Whether erase_send_attributes() would change them.
bool has_send_attributes(const VolumeAttributes& attributes);
// Makes the volume an ordinary one.
void erase_send_attributes(VolumeAttributes& attributes);

}  // namespace ecvol
