#include "daemon/admin_api.h"

#include <absl/strings/str_split.h>

#include <algorithm>
#include <cmath>
#include <ctime>

#include "admin/disk_arguments.h"

namespace ecvol {
namespace {

template <typename T>
Result<Json> encode_result(const Result<T>& result) {
  ECVOL_RETURN_IF_ERROR(result.status());
  return Json(*result);
}

// The configuration's rules match names, so the open connections get those of the new one.
Task<Status> rename_volume(const AdminDependencies& dependencies, std::string name, std::string new_name) {
  ECVOL_CO_RETURN_IF_ERROR(co_await dependencies.controller.rename_volume(std::move(name), new_name));
  co_return (co_await dependencies.export_provider.load_volume(new_name)).status();
}

Result<VolumeAttributes> read_new_volume_settings(RequestArguments& arguments) {
  VolumeAttributes attributes = read_volume_settings(arguments);
  ECVOL_RETURN_IF_ERROR(check_settings(attributes));
  attributes.emplace(kSingleWriterDefaultAttribute, "");
  if (arguments.has_value(kRequestIdKey)) attributes.emplace(kRequestIdKey, hash_request(arguments));
  return attributes;
}

// A client that has connected during the commit becomes read-only.
Task<Status> freeze_volume(const AdminDependencies& dependencies, std::string name) {
  ECVOL_CO_RETURN_IF_ERROR(co_await dependencies.controller.freeze_volume(name));
  co_return (co_await dependencies.export_provider.load_volume(name)).status();
}

Task<Status> set_protection(Controller& controller, std::string name, bool is_protected) {
  return controller.update_volume_attributes(std::move(name), [is_protected](VolumeInfo& volume) {
    volume.attributes.erase(kProtectedAttribute);
    if (is_protected) volume.attributes.emplace(kProtectedAttribute, "");
    return Status();
  });
}

}  // namespace

AdminApi::AdminApi(AdminDependencies dependencies)
    : dependencies_(std::move(dependencies)), controller_(dependencies_.controller) {
  add_volume_operations();
  add_client_operations();
  add_attachment_operations();
  add_snapshot_operations();
  add_backup_operations();
  add_disk_operations();
  add_background_operations();
  add_process_operations();
}

Result<Json> AdminApi::run_operation(const std::string& name, const std::string& body, const AdminCaller& caller) {
  const auto operation = operations_.find(name);
  if (operation == operations_.end()) return make_error(ErrorCode::kUnimplemented, "unknown operation '{}'", name);
  Json document = Json::parse(body.empty() ? "{}" : body, nullptr, /*allow_exceptions=*/false);
  if (!document.is_object() || !std::ranges::all_of(document, &Json::is_primitive)) {
    return make_error(ErrorCode::kInvalidArgument, "the request body is not a JSON object of scalar values");
  }
  RequestArguments arguments(name, std::move(document), caller.format_caller());
  ECVOL_RETURN_IF_ERROR(check_request_id(name, arguments));
  if (caller.role == Role::kHost && !is_read_only_operation(name))
    ECVOL_RETURN_IF_ERROR(authorize_host(caller, arguments));
  if (is_read_only_operation(name)) return operation->second(arguments);
  Result<Json> result = arguments.has_value(kRequestIdKey) ? run_operation_once(name, operation->second, arguments)
                                                           : operation->second(arguments);
  if (absl::IsUnavailable(result.status()) || absl::IsAborted(result.status()))
    record_request(arguments, result.status());
  return result;
}

Result<Json> AdminApi::run_change(const RequestArguments& arguments, Task<Status> task) {
  ECVOL_RETURN_IF_ERROR(run_task(arguments, std::move(task)));
  record_request(arguments);
  return Json{{"is_successful", true}};
}

void AdminApi::record_request(const RequestArguments& arguments, const Status& error) const {
  const std::string message = fmt::format("{} by {}", arguments.format_request(), arguments.get_caller());
  dependencies_.event_log.record_event(
      error.ok() ? Event{EventSeverity::kInfo, "admin_request", message}
                 : Event{EventSeverity::kInfo, "admin_request_interrupted", message + ": " + get_message(error)});
}

Task<Status> AdminApi::run_when_reachable(std::string address, Task<Status> task) {
  co_await wait_for_disks(dependencies_.connector, std::vector{address});
  co_return co_await task;
}

void AdminApi::add_volume_operations() {
  operations_["volume/create"] = [this](RequestArguments& arguments) -> Result<Json> {
    const Result<VolumeAttributes> attributes = read_new_volume_settings(arguments);
    ECVOL_RETURN_IF_ERROR(attributes.status());
    return run_change(arguments,
                      controller_.create_volume(arguments.read_value<std::string>("name"),
                                                arguments.read_value<uint64_t>("size_bytes"), *attributes,
                                                arguments.read_nullable_value<uint64_t>("snapshot_reserve_bytes")));
  };
  operations_["volume/freeze"] = [this](RequestArguments& arguments) {
    return run_change(arguments, freeze_volume(dependencies_, arguments.read_value<std::string>("name")));
  };
  operations_["volume/clone"] = [this](RequestArguments& arguments) -> Result<Json> {
    const Result<VolumeAttributes> attributes = read_new_volume_settings(arguments);
    ECVOL_RETURN_IF_ERROR(attributes.status());
    const std::vector<std::string> names = absl::StrSplit(arguments.read_value<std::string>("names"), ',');
    return run_change(arguments,
                      controller_.clone_volume(arguments.read_value<std::string>("template"), names, *attributes,
                                               arguments.read_nullable_value<uint64_t>("snapshot_reserve_bytes")));
  };
  operations_["volume/flatten"] = [this](RequestArguments& arguments) -> Result<Json> {
    const Result<uint64_t> remaining_size =
        run_task(arguments, controller_.flatten_volume(arguments.read_value<std::string>("name")));
    ECVOL_RETURN_IF_ERROR(remaining_size.status());
    if (*remaining_size == 0) record_request(arguments);
    return Json{{"remaining_bytes", *remaining_size}};
  };
  operations_["volume/resize"] = [this](RequestArguments& arguments) {
    return run_change(arguments, controller_.resize_volume(arguments.read_value<std::string>("name"),
                                                           arguments.read_value<uint64_t>("size_bytes")));
  };
  operations_["volume/delete"] = [this](RequestArguments& arguments) {
    return run_change(arguments, controller_.delete_volume(arguments.read_value<std::string>("name"),
                                                           arguments.read_value<bool>("with_snapshots", false)));
  };
  operations_["volume/rename"] = [this](RequestArguments& arguments) {
    return run_change(arguments, rename_volume(dependencies_, arguments.read_value<std::string>("name"),
                                               arguments.read_value<std::string>("new_name")));
  };
  for (const bool is_protected : {true, false}) {
    operations_[is_protected ? "volume/protect" : "volume/unprotect"] = [this,
                                                                         is_protected](RequestArguments& arguments) {
      return run_change(arguments,
                        set_protection(controller_, arguments.read_value<std::string>("name"), is_protected));
    };
  }
  operations_["catalog/restore"] = [this](RequestArguments& arguments) -> Result<Json> {
    if (arguments.read_value<bool>("accept_data_loss", false))
      return run_change(arguments, controller_.restore_catalog());
    return absl::InvalidArgumentError("argument 'accept_data_loss' must be true");
  };
  operations_["bad-block/list"] = [this](RequestArguments& arguments) {
    return encode_result(
        run_task(arguments, controller_.list_bad_blocks(arguments.read_value<uint32_t>("max_count", 1000))));
  };
  operations_["bad-block/resolve"] = [this](RequestArguments& arguments) -> Result<Json> {
    const auto choice = arguments.read_value<std::string>("use");
    Task<Status> task = controller_.resolve_bad_block(
        arguments.read_value<std::string>("volume_name"), arguments.read_value<uint64_t>("offset"),
        choice == "stored" ? BadBlockChoice::kStored : BadBlockChoice::kDecoded);
    if (choice == "stored" || choice == "decoded") return run_change(arguments, std::move(task));
    return make_error(ErrorCode::kInvalidArgument, "argument 'use' is '{}'; expected stored or decoded", choice);
  };
  operations_["bad-block/discard"] = [this](RequestArguments& arguments) -> Result<Json> {
    if (!arguments.read_value<bool>("accept_data_loss", false))
      return absl::InvalidArgumentError("argument 'accept_data_loss' must be true");
    const auto volume_name = arguments.read_value<std::string>("volume_name", "");
    const auto first_row = arguments.read_value<uint64_t>("first_row", 0);
    const std::map<std::string, DistrustedBlockChoice> choices = {{"keep", DistrustedBlockChoice::kKeep},
                                                                  {"believe", DistrustedBlockChoice::kBelieve},
                                                                  {"discard", DistrustedBlockChoice::kDiscard}};
    const auto choice = arguments.read_value<std::string>("distrusted", "keep");
    if (!choices.contains(choice)) {
      return make_error(ErrorCode::kInvalidArgument, "argument 'distrusted' is '{}'; expected keep, believe or discard",
                        choice);
    }
    const Result<DiscardProgress> progress =
        run_task(arguments, controller_.discard_bad_blocks(volume_name, first_row, choices.at(choice)));
    ECVOL_RETURN_IF_ERROR(progress.status());
    if (first_row == 0) record_request(arguments);
    return Json{{"discarded_row_count", progress->discarded_row_count},
                {"blocked_row_count", progress->blocked_row_count},
                {"distrusted_row_count", progress->distrusted_row_count},
                {"next_row", progress->next_row}};
  };
}

void AdminApi::add_disk_operations() {
  operations_["disk/replace"] = [this](RequestArguments& arguments) {
    const auto address = arguments.read_value<std::string>("address");
    const Controller::ReplaceOptions options = {
        .force = arguments.read_value<bool>("force", false),
        .accept_data_loss = arguments.read_value<bool>("accept_data_loss", false),
        .needs_confirmation = !arguments.read_value<bool>("is_confirmed", false)};
    Task<Status> task = controller_.replace_disk(arguments.read_value<uint32_t>("index"), address, options);
    return run_change(arguments, run_when_reachable(address, std::move(task)));
  };
  operations_["disk/offline"] = [this](RequestArguments& arguments) {
    return run_change(arguments, controller_.set_disk_offline(arguments.read_value<uint32_t>("index"),
                                                              !arguments.read_value<bool>("is_confirmed", false)));
  };
  operations_["disk/cancel"] = [this](RequestArguments& arguments) {
    return run_change(arguments, controller_.cancel_replacement(arguments.read_value<uint32_t>("index"),
                                                                !arguments.read_value<bool>("is_confirmed", false)));
  };
  operations_["disk/online"] = [this](RequestArguments& arguments) {
    return run_change(arguments, controller_.set_disk_online(arguments.read_value<uint32_t>("index"),
                                                             arguments.read_value<std::string>("address", "")));
  };
  operations_["disk/clear-errors"] = [this](RequestArguments& arguments) {
    return run_change(arguments, controller_.clear_disk_errors(arguments.read_value<uint32_t>("index")));
  };
  operations_["disk/add-spare"] = [this](RequestArguments& arguments) {
    const auto address = arguments.read_value<std::string>("address");
    Task<Status> task = controller_.add_spare(address, arguments.read_value<bool>("force", false));
    return run_change(arguments, run_when_reachable(address, std::move(task)));
  };
  operations_["disk/remove-spare"] = [this](RequestArguments& arguments) {
    return run_change(arguments, controller_.remove_spare(arguments.read_value<std::string>("address")));
  };
}

void AdminApi::add_background_operations() {
  for (const bool is_paused : {true, false}) {
    const std::string verb = is_paused ? "pause" : "resume";
    operations_["rebuild/" + verb] = [this, is_paused](RequestArguments& arguments) {
      return run_change(arguments, controller_.set_rebuild_paused(is_paused));
    };
    operations_["scrub/" + verb] = [this, is_paused](RequestArguments& arguments) {
      return run_change(arguments, controller_.set_scrub_paused(is_paused));
    };
  }
  operations_["rebuild/set"] = [this](RequestArguments& arguments) { return set_pacer_options(arguments); };
  operations_["recover"] = [this](RequestArguments& arguments) -> Result<Json> {
    if (arguments.read_value<bool>("accept_data_loss", false))
      return run_change(arguments, controller_.accept_journal_loss());
    return absl::InvalidArgumentError("argument 'accept_data_loss' must be true");
  };
  operations_["scrub/cancel"] = [this](RequestArguments& arguments) {
    return run_change(arguments, controller_.cancel_scrub());
  };
  operations_["scrub/start"] = [this](RequestArguments& arguments) {
    return run_change(arguments, controller_.start_scrub(std::time(nullptr)));
  };
}

Result<Json> AdminApi::set_pacer_options(RequestArguments& arguments) {
  const std::lock_guard lock(pacer_mutex_);
  const PacerOptions previous = controller_.get_status().pacer;
  PacerOptions options = {
      .min_bytes_per_second = arguments.read_value<uint64_t>("min_bytes_per_second", previous.min_bytes_per_second),
      .max_bytes_per_second = arguments.read_value<uint64_t>("max_bytes_per_second", previous.max_bytes_per_second)};
  const auto goal_seconds = arguments.read_value<double>("latency_goal_seconds", to_seconds(previous.latency_goal));
  ECVOL_RETURN_IF_ERROR(arguments.validate_arguments());
  if (goal_seconds < 1e-6 || goal_seconds > 60) {
    return make_error(ErrorCode::kInvalidArgument, "the latency goal of {} s is not between 1 us and 60 s",
                      goal_seconds);
  }
  options.latency_goal = Duration(std::llround(goal_seconds * 1e9));
  if (Json(options) != Json(previous)) {
    ECVOL_RETURN_IF_ERROR(controller_.set_pacer_options(options));
    record_request(arguments);
  }
  return Json(options);
}

void AdminApi::add_process_operations() {
  operations_["event/list"] = [this](RequestArguments& arguments) -> Result<Json> {
    const auto after_sequence = arguments.read_value<uint64_t>("after_sequence", 0);
    const auto max_count = arguments.read_value<uint64_t>("max_count", EventLog::kCapacity);
    ECVOL_RETURN_IF_ERROR(arguments.validate_arguments());
    return Json(dependencies_.event_log.list_events(after_sequence, max_count));
  };
  operations_["controller/hand-over"] = [this](RequestArguments& arguments) -> Result<Json> {
    const auto successor_rank = arguments.read_nullable_value<uint32_t>("successor_rank");
    ECVOL_RETURN_IF_ERROR(arguments.validate_arguments());
    ECVOL_RETURN_IF_ERROR(dependencies_.hand_over(successor_rank));
    record_request(arguments);
    return Json{{"is_successful", true}};
  };
  operations_["config/reload"] = [this](RequestArguments& arguments) -> Result<Json> {
    ECVOL_RETURN_IF_ERROR(arguments.validate_arguments());
    const Result<std::string> message = dependencies_.reload_configuration();
    ECVOL_RETURN_IF_ERROR(message.status());
    record_request(arguments);
    return Json{{"message", *message}};
  };
}

}  // namespace ecvol
