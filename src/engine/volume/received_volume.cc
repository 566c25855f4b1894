#include "engine/volume/received_volume.h"

#include <algorithm>
#include <array>

namespace ecvol {
namespace {

constexpr std::array kSendStageNames = {"none", "checking", "copying", "verifying", "unknown"};

void erase_send_claim(VolumeAttributes& attributes) {
  for (const char* key : {kSendTokenAttribute, kSendStageAttribute, kSendProgressAttribute}) attributes.erase(key);
}

}  // namespace

std::string get_send_token(const VolumeAttributes& attributes) {
  const auto token = attributes.find(kSendTokenAttribute);
  return token == attributes.end() ? "" : token->second;
}

SendStage get_send_stage(const VolumeAttributes& attributes) {
  if (const auto stage = attributes.find(kSendStageAttribute); stage != attributes.end())
    return parse_send_stage(stage->second);
  return attributes.contains(kSendProgressAttribute) ? SendStage::kUnknown : SendStage::kNone;
}

const char* get_send_stage_name(SendStage stage) {
  return kSendStageNames.at(static_cast<size_t>(stage));
}

SendStage parse_send_stage(std::string_view name) {
  const auto* const entry = std::ranges::find(kSendStageNames, name);
  return entry == kSendStageNames.end() ? SendStage::kNone : static_cast<SendStage>(entry - kSendStageNames.begin());
}

bool is_backup_volume(const VolumeInfo& volume) {
  const auto entry = volume.attributes.find(kReceivedAttribute);
  return entry != volume.attributes.end() && entry->second == kReceivedBackupValue;
}

// Under 5.0.0, a guest may have been started on a target that was rolled back. It must survive the upgrade.
bool is_partial_copy(const VolumeAttributes& attributes, const AttachmentList& attachments) {
  const SendStage stage = get_send_stage(attributes);
  return stage == SendStage::kCopying ||
         (stage == SendStage::kUnknown && std::ranges::none_of(attachments, &Attachment::is_active_writer));
}

bool is_closed_by_send(const VolumeAttributes& attributes, const AttachmentList& attachments) {
  return is_partial_copy(attributes, attachments) || get_send_stage(attributes) == SendStage::kVerifying;
}

Status make_unfinished_send_error(const std::string& volume_name) {
  return make_error(ErrorCode::kFailedPrecondition,
                    "volume {0} is the target of an unfinished send; let that finish or repeat it, roll the volume "
                    "back, or keep its partial content with `ecvol snapshot abandon-send {0}`",
                    volume_name);
}

Status check_not_abandoned(const std::string& volume_name, const VolumeAttributes& attributes) {
  if (!attributes.contains(kAbandonedAttribute)) return {};
  return make_error(ErrorCode::kFailedPrecondition,
                    "volume {} holds the partial copy of an abandoned send, which is not backed up; repeat the send, "
                    "roll the volume back, or write to it",
                    volume_name);
}

Status make_ended_send_error(const std::string& volume_name) {
  return make_error(ErrorCode::kFailedPrecondition,
                    "another send, a client's write, a rollback or an operator has ended this send to volume {}",
                    volume_name);
}

void end_send_claim(VolumeAttributes& attributes, const AttachmentList& attachments, bool is_sender) {
  if (is_sender && get_send_stage(attributes) == SendStage::kVerifying) {
    attributes.erase(kAbandonedAttribute);
  } else if (is_closed_by_send(attributes, attachments)) {
    attributes.emplace(kAbandonedAttribute, "");
  }
  erase_send_claim(attributes);
}

bool has_send_attributes(const VolumeAttributes& attributes) {
  return attributes.contains(kReceivedAttribute) || attributes.contains(kAbandonedAttribute) ||
         get_send_stage(attributes) != SendStage::kNone;
}

void erase_send_attributes(VolumeAttributes& attributes) {
  erase_send_claim(attributes);
  attributes.erase(kReceivedAttribute);
  attributes.erase(kAbandonedAttribute);
}

}  // namespace ecvol
