// Recognizes a repeated request. The evidence is on the disks, so the repetition may go to another controller.
#include <absl/strings/str_split.h>
#include <xxhash.h>

#include "daemon/admin_api.h"

namespace ecvol {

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
  const std::string text = arguments.format_request();
  return fmt::format("{:016x}", XXH3_64bits(text.data(), text.size()));
}

}  // namespace ecvol
