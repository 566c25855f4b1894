#include "admin/json.h"

#include <absl/strings/ascii.h>

#include <algorithm>
#include <cmath>

namespace ecvol {

// Fields that keep their name and type in JSON.
#define ECVOL_MEMBER_FIELDS                                                                                       \
  index, address, disk_uuid, state, reason, is_reachable, is_offline, former_address, incoming_address,           \
      incoming_disk_uuid, dirty_bytes, read_bytes, written_bytes, media_error_count, checksum_error_count, model, \
      serial_number, slot, latency_seconds, is_slow, disconnect_count, failure_symptom, is_unreliable,            \
      same_drive_members, has_abandoned_copy, repairable_bytes
#define ECVOL_SET_FIELDS                                                                                               \
  state, reason, is_active, set_uuid, term, data_count, parity_count, tolerated_failure_count, capacity_bytes,         \
      free_bytes, freeing_bytes, unerased_journal_bytes, extent_bytes, volume_count, destage_backlog_bytes,            \
      bad_block_count, unreadable_block_count, is_catalog_damaged, members, spare_addresses, spares, scrub, checksums, \
      is_rebuild_paused, pacer, pacer_limit, counters, former_drives, duplicate_disks, outage_cause,                   \
      members_file_error, undestageable_bytes
// A controller of release 4.0.0 lacks these.
#define ECVOL_NEWER_MEMBER_FIELDS server, rack, needs_spare
#define ECVOL_NEWER_SET_FIELDS                                                                                      \
  rank, has_handed_over, tolerated_server_failure_count, tolerated_rack_failure_count, template_count, clone_count, \
      seconds_without_redundancy, total_seconds_without_redundancy, snapshot_count, expired_snapshot_count,         \
      snapshot_bytes, snapshot_space_bytes, unprotected_volume_count, lost_snapshot_block_count,                    \
      recent_writes_per_second, recent_host_count
#define ECVOL_ENCODE_FIELD(field) document[#field] = value.field;
#define ECVOL_DECODE_FIELD(field) document.at(#field).get_to(value.field);
#define ECVOL_DECODE_NEWER_FIELD(field) value.field = document.value(#field, value.field);
#define ECVOL_FOR_EACH_FIELD(action, ...) NLOHMANN_JSON_EXPAND(NLOHMANN_JSON_PASTE(action, __VA_ARGS__))

std::string format_json(const Json& document, int indent) {
  return document.dump(indent, ' ', /*ensure_ascii=*/false, Json::error_handler_t::replace);
}

Status make_decode_error(const Json::exception& exception) {
  return make_error(ErrorCode::kInternal,
                    "the controller's answer has an unknown form, so it probably runs another version; restart it "
                    "after an upgrade ({})",
                    exception.what());
}

std::string escape_control_characters(std::string_view text) {
  std::string escaped;
  for (const char character : text) {
    escaped += absl::ascii_iscntrl(character) ? fmt::format("\\x{:02x}", character) : std::string(1, character);
  }
  return escaped;
}

Json encode_error(const Status& error) {
  return {{"error", {{"code", absl::StatusCodeToString(error.code())}, {"message", get_message(error)}}}};
}

Status decode_error(const Json& document) {
  using Fields = std::map<std::string, std::string>;
  Result<Fields> fields = decode_json<Fields>(document.contains("error") ? document["error"] : Json());
  if (!fields.ok()) return fields.status();
  ErrorCode code = ErrorCode::kUnknown;
  for (int number = 1; number <= static_cast<int>(ErrorCode::kUnauthenticated); ++number) {
    if (absl::StatusCodeToString(ErrorCode{number}) == (*fields)["code"]) code = ErrorCode{number};
  }
  return {code, (*fields)["message"]};
}

void to_json(Json& document, const BadBlock& block) {
  document = {{"volume_name", block.volume_name},
              {"offset", block.offset},
              {"member_index", block.member_index ? Json(*block.member_index) : Json()}};
}

void from_json(const Json& document, BadBlock& block) {
  const Json& member_index = document.at("member_index");
  block = {document.at("volume_name"), document.at("offset"),
           member_index.is_null() ? std::nullopt : std::optional(member_index.get<uint32_t>())};
}

void to_json(Json& document, const PacerOptions& options) {
  document = {{"min_bytes_per_second", options.min_bytes_per_second},
              {"max_bytes_per_second", options.max_bytes_per_second},
              {"latency_goal_seconds", to_seconds(options.latency_goal)}};
}

void from_json(const Json& document, PacerOptions& options) {
  document.at("min_bytes_per_second").get_to(options.min_bytes_per_second);
  document.at("max_bytes_per_second").get_to(options.max_bytes_per_second);
  options.latency_goal = Duration(std::llround(document.at("latency_goal_seconds").get<double>() * 1e9));
}

void to_json(Json& document, const MemberStatus& value) {
  ECVOL_FOR_EACH_FIELD(ECVOL_ENCODE_FIELD, ECVOL_MEMBER_FIELDS, ECVOL_NEWER_MEMBER_FIELDS)
  if (value.rebuild) document["rebuild"] = *value.rebuild;
}

void from_json(const Json& document, MemberStatus& value) {
  ECVOL_FOR_EACH_FIELD(ECVOL_DECODE_FIELD, ECVOL_MEMBER_FIELDS)
  ECVOL_FOR_EACH_FIELD(ECVOL_DECODE_NEWER_FIELD, ECVOL_NEWER_MEMBER_FIELDS)
  if (document.contains("rebuild")) value.rebuild = document["rebuild"].get<RebuildStatus>();
}

void to_json(Json& document, const SetStatus& value) {
  ECVOL_FOR_EACH_FIELD(ECVOL_ENCODE_FIELD, ECVOL_SET_FIELDS, ECVOL_NEWER_SET_FIELDS)
}

void from_json(const Json& document, SetStatus& value) {
  ECVOL_FOR_EACH_FIELD(ECVOL_DECODE_FIELD, ECVOL_SET_FIELDS)
  ECVOL_FOR_EACH_FIELD(ECVOL_DECODE_NEWER_FIELD, ECVOL_NEWER_SET_FIELDS)
}

void to_json(Json& document, SetState state) {
  document = get_state_name(state);
}

void from_json(const Json& document, SetState& state) {
  const auto* const name =
      std::ranges::find_if(kSetStateNames, [&](const char* candidate) { return document == candidate; });
  state = name == kSetStateNames.end() ? SetState::kUnavailable : static_cast<SetState>(name - kSetStateNames.begin());
}

}  // namespace ecvol
