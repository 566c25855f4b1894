// The admin operations by which a send claims its target, reserves space, and names the verified copy.
#include <absl/strings/numbers.h>

#include "daemon/admin_api.h"

namespace ecvol {
namespace {

constexpr size_t kMaxSendProgressSize = 384;
// A client's connection closes and its attachment ends a moment after its program exits.
constexpr Duration kCloseGrace = 500ms;
constexpr Duration kSnapshotTimeout = 20s;
constexpr Duration kClaimPollInterval = 10ms;

struct SendClaim {
  std::string volume;
  std::string token;
};

SendClaim read_claim(RequestArguments& arguments) {
  return {arguments.read_value<std::string>("volume"), arguments.read_value<std::string>("token")};
}

Status check_claim(const VolumeInfo& volume, const std::string& token) {
  if (!token.empty() && get_send_token(volume.attributes) == token) return {};
  return make_ended_send_error(volume.name);
}

Status check_received_value(const std::string& value) {
  if (value == kReceivedBackupValue || value == kReceivedRestoreValue || value == kReceivedCopyValue) return {};
  return make_error(ErrorCode::kInvalidArgument, "argument 'received' is '{:.64}'; expected backup, restore or copy",
                    value);
}

// A direct connection counts even before its first write, and on a shared volume too.
Status check_no_client(const VolumeInfo& volume, const ExportedVolume& exported_volume) {
  std::string client;
  if (!volume.rollback_name.empty()) {
    client = "a rollback";
  } else if (const auto attachment = std::ranges::find_if(volume.attachments, &Attachment::is_active);
             attachment != volume.attachments.end()) {
    client = attachment->format_holder();
  } else if (const std::optional<std::string> address = exported_volume.find_writable_connection()) {
    client = "a connection from " + *address;
  } else {
    return {};
  }
  return make_error(ErrorCode::kFailedPrecondition, "the target volume {} is in use by {}", volume.name, client);
}

// A snapshot that was accepted before the volume was closed must be cut before the first write of the copy.
Task<Status> wait_for_pending_snapshot(Controller& controller, std::string identity) {
  for (const TimePoint deadline = get_time() + kSnapshotTimeout; get_time() < deadline;) {
    const Result<VolumeInfo> volume = co_await controller.get_volume_info(identity);
    if (!volume.ok() || !volume->has_pending_snapshot || get_send_stage(volume->attributes) != SendStage::kCopying)
      co_return volume.status();
    co_await sleep_for(kClaimPollInterval);
  }
  co_return absl::UnavailableError("timeout while waiting for a snapshot of the target");
}

// Refuses a volume with clients. One that connects during the commit loses its connection.
Task<Status> edit_claim(ExportProvider& provider, std::string name, AttributeEditor editor) {
  const Result<std::shared_ptr<ExportedVolume>> volume = co_await provider.load_volume(std::move(name));
  ECVOL_CO_RETURN_IF_ERROR(volume.status());
  const std::string& identity = (*volume)->get_identity();
  Status use;
  const auto edit_volume = [&](VolumeInfo& info) {
    use = is_closed_by_send(info.attributes, info.attachments) ? Status() : check_no_client(info, **volume);
    return use.ok() ? editor(info) : use;
  };
  for (const TimePoint deadline = get_time() + kCloseGrace;; co_await sleep_for(kClaimPollInterval)) {
    const Status status = co_await provider.get_controller().update_volume_attributes(identity, edit_volume);
    if (status.ok()) break;
    if (use.ok() || get_time() >= deadline) co_return status;
  }
  ECVOL_CO_RETURN_IF_ERROR((co_await provider.load_volume(identity)).status());
  co_return co_await wait_for_pending_snapshot(provider.get_controller(), identity);
}

// A new volume has no content of its own, so it is closed from the start. The new token ends an earlier sender's
// access.
Task<Result<Json>> begin_send(ExportProvider& provider, std::string name, std::optional<uint64_t> new_size,
                              std::string received) {
  uint64_t nonce = 0;
  Executor::get_current().fill_secret({reinterpret_cast<uint8_t*>(&nonce), sizeof(nonce)});
  const std::string token = format_snapshot_nonce(nonce);
  Controller& controller = provider.get_controller();
  if (new_size) {
    ECVOL_CO_RETURN_IF_ERROR(check_received_value(received));
    VolumeAttributes attributes = {{kSingleWriterDefaultAttribute, ""},
                                   {kReceivedAttribute, received},
                                   {kSendTokenAttribute, token},
                                   {kSendStageAttribute, get_send_stage_name(SendStage::kCopying)}};
    ECVOL_CO_RETURN_IF_ERROR(co_await controller.create_volume(name, *new_size, std::move(attributes)));
  } else {
    ECVOL_CO_RETURN_IF_ERROR(co_await edit_claim(provider, name, [&](VolumeInfo& volume) {
      if (get_send_stage(volume.attributes) == SendStage::kNone)
        volume.attributes[kSendStageAttribute] = get_send_stage_name(SendStage::kChecking);
      volume.attributes[kSendTokenAttribute] = token;
      return Status();
    }));
  }
  const Result<VolumeInfo> volume = co_await controller.get_volume_info(name);
  ECVOL_CO_RETURN_IF_ERROR(volume.status());
  co_return Json{{"identity", volume->identity},
                 {"token", token},
                 {"export_name", format_export_name({volume->name, volume->identity, "", kSendExportName, nonce})}};
}

Task<Result<VolumeInfo>> get_claimed_volume(Controller& controller, SendClaim claim) {
  Result<VolumeInfo> volume = co_await controller.get_volume_info(claim.volume);
  ECVOL_CO_RETURN_IF_ERROR(volume.status());
  ECVOL_CO_RETURN_IF_ERROR(check_claim(*volume, claim.token));
  co_return volume;
}

Task<Status> record_send(ExportProvider& provider, SendClaim claim, SendStage stage, std::string received,
                         std::string progress) {
  if (!received.empty()) ECVOL_CO_RETURN_IF_ERROR(check_received_value(received));
  if (stage == SendStage::kNone || stage == SendStage::kUnknown)
    co_return absl::InvalidArgumentError("argument 'stage' must be checking, copying or verifying");
  if (progress.size() > kMaxSendProgressSize)
    co_return make_error(ErrorCode::kInvalidArgument, "argument 'progress' exceeds {} bytes", kMaxSendProgressSize);
  co_return co_await edit_claim(provider, claim.volume, [&](VolumeInfo& volume) {
    ECVOL_RETURN_IF_ERROR(check_claim(volume, claim.token));
    if (stage == SendStage::kChecking && get_send_stage(volume.attributes) != SendStage::kChecking)
      return absl::InvalidArgumentError("a send that has begun to copy cannot return to the stage checking");
    if (stage != SendStage::kChecking && !received.empty()) volume.attributes[kReceivedAttribute] = received;
    volume.attributes[kSendStageAttribute] = get_send_stage_name(stage);
    volume.attributes[kSendProgressAttribute] = progress;
    return Status();
  });
}

Task<Result<uint64_t>> reserve_send(Controller& controller, SendClaim claim, uint64_t saved_block_count) {
  const Result<VolumeInfo> volume = co_await get_claimed_volume(controller, claim);
  ECVOL_CO_RETURN_IF_ERROR(volume.status());
  co_return co_await controller.reserve_send_space(volume->identity, saved_block_count);
}

// Without a token, it ends any claim.
Task<Status> end_send(ExportProvider& provider, SendClaim claim) {
  Controller& controller = provider.get_controller();
  ECVOL_CO_RETURN_IF_ERROR(co_await controller.update_volume_attributes(claim.volume, [&](VolumeInfo& volume) {
    if (!claim.token.empty()) ECVOL_RETURN_IF_ERROR(check_claim(volume, claim.token));
    if (get_send_stage(volume.attributes) == SendStage::kNone)
      return make_error(ErrorCode::kFailedPrecondition, "volume {} has no unfinished send", volume.name);
    end_send_claim(volume.attributes, volume.attachments, /*is_sender=*/!claim.token.empty());
    return Status();
  }));
  ECVOL_CO_RETURN_IF_ERROR(co_await controller.release_send_space(claim.volume));
  co_return (co_await provider.load_volume(claim.volume)).status();
}

Task<Status> finish_send(ExportProvider& provider, SendClaim claim, std::string id, std::string origin_text,
                         ReceivedSnapshot received) {
  if (!absl::SimpleHexAtoi(origin_text, &received.origin))
    co_return make_error(ErrorCode::kInvalidArgument, "argument 'origin' is not a snapshot's id: {:.64}", origin_text);
  Controller& controller = provider.get_controller();
  const Result<VolumeInfo> volume = co_await get_claimed_volume(controller, claim);
  ECVOL_CO_RETURN_IF_ERROR(volume.status());
  if (get_send_stage(volume->attributes) != SendStage::kVerifying) co_return make_unfinished_send_error(volume->name);
  const auto snapshot = std::ranges::find(volume->snapshots, id, format_snapshot_id);
  if (snapshot == volume->snapshots.end()) {
    co_return make_error(ErrorCode::kFailedPrecondition, "volume {} has no snapshot with the id {:.64}", volume->name,
                         id);
  }
  ECVOL_CO_RETURN_IF_ERROR(
      co_await controller.name_received_snapshot(volume->identity, snapshot->nonce, std::move(received)));
  co_return co_await end_send(provider, std::move(claim));
}

}  // namespace

void AdminApi::add_send_operations() {
  ExportProvider& provider = dependencies_.export_provider;
  operations_["snapshot/begin-send"] = [this, &provider](RequestArguments& arguments) {
    std::optional<uint64_t> new_size;
    if (arguments.has_value("size_bytes")) new_size = arguments.read_value<uint64_t>("size_bytes");
    Result<Json> claim = run_task(arguments, begin_send(provider, arguments.read_value<std::string>("volume"), new_size,
                                                        arguments.read_value<std::string>("received", "")));
    if (claim.ok()) record_request(arguments);
    return claim;
  };
  operations_["snapshot/reserve-send"] = [this](RequestArguments& arguments) -> Result<Json> {
    const Result<uint64_t> missing_size =
        run_task(arguments,
                 reserve_send(controller_, read_claim(arguments), arguments.read_value<uint64_t>("saved_block_count")));
    ECVOL_RETURN_IF_ERROR(missing_size.status());
    return Json{{"missing_bytes", *missing_size}};
  };
  operations_["snapshot/record-send"] = [this, &provider](RequestArguments& arguments) -> Result<Json> {
    ECVOL_RETURN_IF_ERROR(run_task(
        arguments,
        record_send(provider, read_claim(arguments), parse_send_stage(arguments.read_value<std::string>("stage")),
                    arguments.read_value<std::string>("received"), arguments.read_value<std::string>("progress"))));
    return Json{{"is_successful", true}};
  };
  operations_["snapshot/finish-send"] = [this, &provider](RequestArguments& arguments) {
    ReceivedSnapshot received{.name = arguments.read_value<std::string>("name"),
                              .creator = arguments.read_value<uint32_t>("creator", kOperatorCreator),
                              .size = arguments.read_value<uint64_t>("size_bytes")};
    return run_change(arguments, finish_send(provider, read_claim(arguments), arguments.read_value<std::string>("id"),
                                             arguments.read_value<std::string>("origin"), std::move(received)));
  };
  operations_["snapshot/abandon-send"] = [this, &provider](RequestArguments& arguments) {
    return run_change(arguments, end_send(provider, {arguments.read_value<std::string>("volume"),
                                                     arguments.read_value<std::string>("token", "")}));
  };
}

}  // namespace ecvol
