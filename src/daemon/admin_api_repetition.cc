// Recognizes a repeated request. The evidence is on the disks, so the repetition may go to another controller.
#include <absl/strings/str_split.h>
#include <xxhash.h>

#include "daemon/admin_api.h"
#include "engine/volume/request_record.h"

namespace ecvol {
namespace {

// Their record follows in a commit of its own. A crash between the two lets them set the same values again.
bool is_recorded_afterwards(const std::string& operation) {
  return operation == "volume/set" || operation == "volume/protect" || operation == "volume/unprotect" ||
         operation == "volume/readmit";
}

// The others look for their record themselves, in each volume, because they can stop halfway.
bool is_complete_when_recorded(const std::string& operation) {
  return is_recorded_afterwards(operation) || operation == "snapshot/create" || operation == "snapshot/delete";
}

}  // namespace

Status check_request_id(const std::string& operation, RequestArguments& arguments) {
  constexpr size_t kMaxRequestIdLength = 64;
  if (!arguments.has_value(kRequestIdKey)) return {};
  const auto request_id = arguments.read_value<std::string>(kRequestIdKey);
  if (request_id.empty() || request_id.size() > kMaxRequestIdLength) {
    return make_error(ErrorCode::kInvalidArgument, "argument '{}' is not a string of 1 to {} bytes", kRequestIdKey,
                      kMaxRequestIdLength);
  }
  // Only an identity contains a colon.
  if ((operation == "volume/delete" || operation == "volume/rename") &&
      arguments.read_value<std::string>("name").find(':') == std::string::npos) {
    return make_error(ErrorCode::kInvalidArgument,
                      "with '{}', argument 'name' of {} must be the volume's identity, because a repetition could "
                      "reach a later volume of that name",
                      kRequestIdKey, operation);
  }
  return {};
}

Result<std::optional<Json>> AdminApi::answer_recorded_request(const std::string& operation,
                                                              RequestArguments& arguments) {
  const auto has_record = [request_hash = hash_request(arguments)](const VolumeView& volume) {
    return has_request(volume.attributes, request_hash);
  };
  const Result<std::vector<VolumeInfo>> volumes =
      run_task({"", Json::object(), ""}, controller_.list_volumes(has_record));
  ECVOL_RETURN_IF_ERROR(volumes.status());
  if (volumes->empty()) return std::optional<Json>();
  Json reply = {{"is_successful", true}};
  if (operation == "snapshot/create") reply = describe_snapshots(*volumes, arguments.read_value<std::string>("name"));
  if (operation == "snapshot/delete") reply = {{"snapshot_count", volumes->size()}};
  if (operation == "snapshot/rollback") reply = {{"volume_count", volumes->size()}, {"remaining_bytes", 0}};
  if (operation == "volume/evict") reply = {{"attachments", Json::array()}, {"closed_connection_count", 0}};
  return std::optional(std::move(reply));
}

Result<Json> AdminApi::run_operation_once(const std::string& name, const Operation& operation,
                                          RequestArguments& arguments) {
  if (is_complete_when_recorded(name)) {
    const Result<std::optional<Json>> reply = answer_recorded_request(name, arguments);
    ECVOL_RETURN_IF_ERROR(reply.status());
    if (reply->has_value()) return reply->value_or(Json());
  }
  Result<Json> result = operation(arguments);
  if (result.ok()) {
    if (!is_recorded_afterwards(name)) return result;
    const auto add_record = [request_hash = hash_request(arguments)](VolumeInfo& volume) {
      add_request(volume.attributes, request_hash);
      return Status();
    };
    // The change is made, also if the volume table has no space for its record.
    run_task(arguments, controller_.update_volume_attributes(arguments.read_value<std::string>("name"), add_record))
        .IgnoreError();
    return result;
  }
  const Result<bool> is_made = is_change_made(name, arguments, result.status());
  ECVOL_RETURN_IF_ERROR(is_made.status());
  if (*is_made) return Json{{"is_successful", true}};
  if (!absl::IsNotFound(result.status()) && !absl::IsAlreadyExists(result.status())) return result;
  // The original may have committed only now, or what it has named may be gone.
  const Result<std::optional<Json>> reply = answer_recorded_request(name, arguments);
  ECVOL_RETURN_IF_ERROR(reply.status());
  if (reply->has_value()) return reply->value_or(Json());
  return result;
}

Result<bool> AdminApi::is_change_made(const std::string& operation, RequestArguments& arguments,
                                      const Status& refusal) {
  const auto read_text = [&](const std::string& key) { return arguments.read_value<std::string>(key); };
  if (absl::IsNotFound(refusal)) {
    const SetStatus status = controller_.get_status();
    // A damaged catalog may hide the volume.
    if (operation == "volume/delete")
      return read_text("name").starts_with(status.set_uuid) && !status.is_catalog_damaged;
    return operation == "disk/remove-spare";
  }
  if (!absl::IsAlreadyExists(refusal)) return false;
  if (operation == "disk/add-spare") return true;
  if (operation != "volume/create" && operation != "volume/clone" && operation != "volume/rename") return false;
  const std::vector<std::string> names = absl::StrSplit(read_text(operation == "volume/clone" ? "names" : "name"), ',');
  const Result<VolumeInfo> volume = run_task(arguments, controller_.get_volume_info(names.front()));
  if (absl::IsNotFound(volume.status())) return false;
  ECVOL_RETURN_IF_ERROR(volume.status());
  if (operation == "volume/rename") return volume->name == read_text("new_name");
  const auto attribute = volume->attributes.find(kRequestIdKey);
  return attribute != volume->attributes.end() && attribute->second == hash_request(arguments);
}

std::string hash_request(const RequestArguments& arguments) {
  if (!arguments.has_value(kRequestIdKey)) return {};
  const std::string text = arguments.format_request();
  return fmt::format("{:016x}", XXH3_64bits(text.data(), text.size()));
}

}  // namespace ecvol
