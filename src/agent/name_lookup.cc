#include "agent/name_lookup.h"

#include "base/task_group.h"

namespace ecvol::agent {
namespace {

Task<SetAnswer> ask_set(Controllers& controllers, SearchOptions search, nbd::AttachmentRequest request,
                        bool& is_decided) {
  const SetAnswer answer{search.set_name, co_await controllers.run_operation(search, std::move(request))};
  is_decided |= answer.entries.ok() && std::ranges::any_of(*answer.entries, &nbd::AttachmentEntry::is_inherited);
  co_return answer;
}

Status describe_set_error(const SetAnswer& answer) {
  const Status& error = answer.entries.status();
  if (answer.set_name.empty()) return error;
  return make_error(error.code(), "set {}: {}{}", answer.set_name, get_message(error),
                    absl::IsPermissionDenied(error) ? "" : "; unlike a name, NAME@IDENTITY needs only its own set");
}

}  // namespace

Result<nbd::AttachmentEntry> choose_volume(const std::string& name, const std::vector<SetAnswer>& answers) {
  std::map<std::string, std::pair<std::string, const nbd::AttachmentEntry*>> matches;  // With its set, by the volume.
  Status error;
  for (const SetAnswer& answer : answers) {
    if (!answer.entries.ok()) {
      error.Update(describe_set_error(answer));
      continue;
    }
    for (const nbd::AttachmentEntry& entry : *answer.entries) {
      if (entry.is_inherited) return entry;
      matches.try_emplace(entry.volume, answer.set_name.empty() ? get_set_uuid(entry.volume) : answer.set_name, &entry);
    }
  }
  ECVOL_RETURN_IF_ERROR(error);
  if (matches.empty()) {
    return make_error(ErrorCode::kNotFound,
                      "no set has a volume '{:.200}' for this host; a backup needs its NAME@IDENTITY", name);
  }
  if (matches.size() == 1) return *matches.begin()->second.second;
  const auto [first_set, second_set] = std::minmax(matches.begin()->second.first, matches.rbegin()->second.first);
  return make_error(ErrorCode::kPermissionDenied,
                    "the sets {} and {} each have a volume '{:.200}'; open the NAME@IDENTITY of `ecvol volume show`",
                    first_set, second_set, name);
}

Task<Result<nbd::AttachmentEntry>> look_up_name(Controllers& controllers, SearchOptions search,
                                                nbd::AttachmentRequest request) {
  std::vector<std::string> set_names = controllers.list_set_names();
  request.is_only_set = !controllers.has_fleet();
  if (!get_set_uuid(request.volume).empty()) {
    set_names.assign(1, "");
    request.is_only_set = true;
  }
  bool is_decided = false;
  search.is_cancelled = [&is_decided, is_cancelled = std::move(search.is_cancelled)] {
    return is_decided || (is_cancelled && is_cancelled());
  };
  std::vector<Task<SetAnswer>> questions;
  for (const std::string& set_name : set_names) {
    search.set_name = set_name;
    questions.push_back(ask_set(controllers, search, request, is_decided));
  }
  const std::vector<SetAnswer> answers = co_await run_all(std::move(questions));
  co_return choose_volume(request.volume, answers);
}

}  // namespace ecvol::agent
