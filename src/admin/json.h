// The JSON documents of the admin API, which `ecvol --json` prints unchanged.
#pragma once

#include <nlohmann/json.hpp>
#include <string>

#include "base/event.h"
#include "base/status.h"
#include "engine/controller/set_status.h"
#include "engine/volume/volume.h"

namespace ecvol {

using Json = nlohmann::json;

// Invalid UTF-8 is replaced. A negative `indent` gives one line.
std::string format_json(const Json& document, int indent = -1);

// For text that is written to a log or a terminal: a newline becomes "\x0a".
std::string escape_control_characters(std::string_view text);

// {"error": {"code": "NOT_FOUND", "message": "..."}}
Json encode_error(const Status& error);
Status decode_error(const Json& document);

// For a document that lacks a field or has one of another type.
Status make_decode_error(const Json::exception& exception);

template <typename T>
Result<T> decode_json(const Result<Json>& document) {
  if (!document.ok()) return document.status();
  try {
    return document->get<T>();
  } catch (const Json::exception& exception) {
    return make_decode_error(exception);
  }
}

// The name of an enumerator in JSON, metrics and text, such as "in_sync".
template <typename Enum>
std::string get_name(Enum value) {
  return Json(value).get<std::string>();
}

void to_json(Json& document, SetState state);
// A name that this version does not know is read as kUnavailable.
void from_json(const Json& document, SetState& state);

// The first entry of each list also stands for a name that this version does not know.
NLOHMANN_JSON_SERIALIZE_ENUM(MemberState, {{MemberState::kFailed, "failed"},
                                           {MemberState::kInSync, "in_sync"},
                                           {MemberState::kAbsent, "absent"},
                                           {MemberState::kCatchingUp, "catching_up"},
                                           {MemberState::kRebuilding, "rebuilding"}})
NLOHMANN_JSON_SERIALIZE_ENUM(ScrubState, {{ScrubState::kIdle, "idle"},
                                          {ScrubState::kRunning, "running"},
                                          {ScrubState::kPaused, "paused"}})
NLOHMANN_JSON_SERIALIZE_ENUM(ChecksumState, {{ChecksumState::kComplete, "complete"},
                                             {ChecksumState::kLoading, "loading"},
                                             {ChecksumState::kComputing, "computing"},
                                             {ChecksumState::kRecomputing, "recomputing"},
                                             {ChecksumState::kConverting, "converting"},
                                             {ChecksumState::kNoTable, "no_table"}})
NLOHMANN_JSON_SERIALIZE_ENUM(OutageCause, {{OutageCause::kNone, "none"},
                                           {OutageCause::kMembersLost, "members_lost"},
                                           {OutageCause::kNoSetFound, "no_set_found"},
                                           {OutageCause::kOtherSet, "other_set"},
                                           {OutageCause::kCopiedSet, "copied_set"},
                                           {OutageCause::kTakeoverFailed, "takeover_failed"},
                                           {OutageCause::kRecoveryBlocked, "recovery_blocked"}})
NLOHMANN_JSON_SERIALIZE_ENUM(EventSeverity, {{EventSeverity::kCritical, "critical"},
                                             {EventSeverity::kWarning, "warning"},
                                             {EventSeverity::kInfo, "info"}})

NLOHMANN_DEFINE_TYPE_NON_INTRUSIVE(RebuildStatus, total_bytes, cursor_bytes, checkpoint_bytes, decoded_bytes,
                                   bytes_per_second, eta_seconds)
NLOHMANN_DEFINE_TYPE_NON_INTRUSIVE_WITH_DEFAULT(ChecksumStatus, state, uncovered_bytes, missing_bytes, log_bytes,
                                                cached_bytes, unconverted_bytes, has_unverifiable_rows,
                                                is_merge_blocked, distrusted_members)
NLOHMANN_DEFINE_TYPE_NON_INTRUSIVE_WITH_DEFAULT(ScrubStatus, state, total_bytes, cursor_bytes, completed_count,
                                                start_unix_seconds, repaired_block_count, corrupt_row_count,
                                                remaining_journal_bytes, bytes_per_second, eta_seconds)
NLOHMANN_DEFINE_TYPE_NON_INTRUSIVE(VolumeInfo, name, size_bytes, allocated_bytes, open_count)
NLOHMANN_DEFINE_TYPE_NON_INTRUSIVE(SpareStatus, address, is_usable, reason, model, serial_number, slot)
NLOHMANN_DEFINE_TYPE_NON_INTRUSIVE(FormerDriveStatus, member_index, address, model, serial_number, slot)
NLOHMANN_DEFINE_TYPE_NON_INTRUSIVE(DuplicateDisk, member_index, address)

void to_json(Json& document, const BadBlock& block);
void from_json(const Json& document, BadBlock& block);
void to_json(Json& document, const PacerOptions& options);
void from_json(const Json& document, PacerOptions& options);
void to_json(Json& document, const MemberStatus& member);
void from_json(const Json& document, MemberStatus& member);
void to_json(Json& document, const SetStatus& status);
void from_json(const Json& document, SetStatus& status);

// An entry of the controller's event log.
struct EventRecord {
  uint64_t sequence = 0;  // From 1, in one controller process.
  std::string time;       // RFC 3339, in UTC.
  EventSeverity severity = EventSeverity::kInfo;
  std::string type;
  std::string message;
};
NLOHMANN_DEFINE_TYPE_NON_INTRUSIVE(EventRecord, sequence, time, severity, type, message)

}  // namespace ecvol
