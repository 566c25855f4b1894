#include "admin/health.h"

#include <gmock/gmock.h>

#include "unit/admin/example_status.h"

namespace ecvol {
namespace {

TEST(HealthTest, ScrubAndCopyAreNotFaults) {
  SetStatus status = make_healthy_status();
  status.scrub.state = ScrubState::kRunning;
  status.members[1].incoming_address = "/dev/new";
  status.members[1].rebuild.emplace();
  EXPECT_EQ(assess_health(status).code, "OK");
  EXPECT_EQ(assess_health(status).severity, EventSeverity::kInfo);
}

TEST(HealthTest, PendingRepairIsAWarning) {
  SetStatus status = make_healthy_status();
  status.state = SetState::kRebuilding;
  EXPECT_EQ(assess_health(status).code, "REBUILDING");
  EXPECT_EQ(assess_health(status).command_arguments, "rebuild wait");
  status.members[1].incoming_address = "/dev/new";
  EXPECT_EQ(assess_health(status).code, "OK");
}

TEST(HealthTest, SeverityFollowsRemainingRedundancy) {
  SetStatus status = make_healthy_status();
  lose_member(status, 4);
  EXPECT_EQ(assess_health(status).severity, EventSeverity::kWarning);
  lose_member(status, 5);
  EXPECT_EQ(assess_health(status).severity, EventSeverity::kCritical);
  EXPECT_EQ(assess_health(status).summary, "member 4 is absent, member 5 is absent");
}

TEST(HealthTest, SuggestsTheNextCommand) {
  SetStatus status = make_rebuilding_status();
  EXPECT_EQ(assess_health(status).command_arguments, "rebuild wait");
  status.is_rebuild_paused = true;
  EXPECT_EQ(assess_health(status).command_arguments, "rebuild wait");
  status.pacer_limit = "paused";
  EXPECT_EQ(assess_health(status).command_arguments, "rebuild resume");
  lose_member(status, 5);
  EXPECT_EQ(assess_health(status).command_arguments, "disk replace 5 NEW_DISK");
  status.members[5].is_offline = true;
  EXPECT_EQ(assess_health(status).command_arguments, "disk online 5");
}

TEST(HealthTest, PauseIsAWarningInAHealthySet) {
  SetStatus status = make_healthy_status();
  status.is_rebuild_paused = true;
  status.pacer_limit = "paused";
  EXPECT_EQ(assess_health(status).code, "REBUILD_PAUSED");
  EXPECT_EQ(get_health_exit_status(status), HealthExitStatus::kWarning);
}

TEST(HealthTest, BadBlocksAreCriticalButRedundancyIsRestoredFirst) {
  SetStatus status = make_healthy_status();
  status.bad_block_count = 1;
  EXPECT_EQ(assess_health(status).code, "BAD_BLOCKS");
  EXPECT_EQ(assess_health(status).severity, EventSeverity::kCritical);
  EXPECT_EQ(assess_health(status).command_arguments, "bad-block list");
  lose_member(status, 2);
  EXPECT_EQ(assess_health(status).command_arguments, "disk replace 2 NEW_DISK");
}

TEST(HealthTest, UnverifiableRowsCountAsFailingRequests) {
  SetStatus status = make_healthy_status();
  lose_member(status, 4);
  lose_member(status, 5);
  status.checksums.state = ChecksumState::kRecomputing;
  EXPECT_EQ(get_health_exit_status(status), HealthExitStatus::kWarning);
  status.checksums.has_unverifiable_rows = true;
  EXPECT_EQ(get_health_exit_status(status), HealthExitStatus::kRequestsFail);
  EXPECT_EQ(assess_health(status).code, "CHECKSUMS_LOST");
  EXPECT_EQ(assess_health(status).command_arguments, "bad-block discard --accept-data-loss");
}

TEST(HealthTest, DamagedCatalogNamesTheCommandThatEndsIt) {
  SetStatus status = make_healthy_status();
  status.is_catalog_damaged = true;
  EXPECT_EQ(assess_health(status).severity, EventSeverity::kCritical);
  EXPECT_EQ(assess_health(status).command_arguments, "catalog restore --accept-data-loss");
}

TEST(HealthTest, ExitStatusTellsWhetherRequestsFail) {
  SetStatus status = make_healthy_status();
  EXPECT_EQ(get_health_exit_status(status), HealthExitStatus::kHealthy);
  status.bad_block_count = 224;
  EXPECT_EQ(get_health_exit_status(status), HealthExitStatus::kRequestsFail);
  status.bad_block_count = 0;
  status.is_catalog_damaged = true;
  EXPECT_EQ(get_health_exit_status(status), HealthExitStatus::kRequestsFail);
  EXPECT_EQ(get_health_exit_status(make_rebuilding_status()), HealthExitStatus::kWarning);
  EXPECT_EQ(get_health_exit_status({}), HealthExitStatus::kUnknown);
}

TEST(HealthTest, WarnsBeforeRedundancyIsLost) {
  SetStatus status = make_healthy_status();
  const auto expect_warning = [&](const std::string& code, const std::string& subject) {
    const SetStatus decoded = Json(status).get<SetStatus>();
    EXPECT_EQ(assess_health(decoded).code, code);
    EXPECT_THAT(assess_health(decoded).summary, testing::HasSubstr(subject));
    EXPECT_EQ(get_health_exit_status(decoded), HealthExitStatus::kWarning);
  };
  status.members[2].checksum_error_count = 1;
  EXPECT_EQ(assess_health(status).code, "OK");
  status.spares.push_back({"/dev/spare", false, "no answer"});
  expect_warning("SPARE_UNUSABLE", "/dev/spare");
  status.undestageable_bytes = 2 * kBlockSize;
  expect_warning("WRITES_HELD", "2 written blocks");
  status.checksums.state = ChecksumState::kRecomputing;
  expect_warning("CHECKSUMS_LOST", "checksums");
  status.checksums = {.state = ChecksumState::kNoTable, .missing_bytes = kGiB};
  expect_warning("NO_CHECKSUMS", "no space");
  status.duplicate_disks.push_back({4, "/dev/copy"});
  expect_warning("DUPLICATE_DISK", "/dev/copy is a copy of member 4");
  status.members[3].same_drive_members = {5};
  status.members[5].same_drive_members = {3};
  expect_warning("SHARED_DRIVE", "members 3, 5 share");
  status.members[1].is_slow = true;
  expect_warning("MEMBER_SLOW", "member 1");
  status.members[4].failure_symptom = "has disconnected 6 times";
  expect_warning("MEMBER_FAILING", "member 4 has disconnected 6 times");
  status.members[2].checksum_error_count = 10;
  expect_warning("MEMBER_CORRUPTING", "member 2");
  lose_member(status, 0);
  expect_warning("MEMBER_DOWN", "member 0 is absent; member 2 has returned 10 corrupt blocks");
}

TEST(HealthTest, FailingMembersThatLeaveNoRedundancyAreCritical) {
  SetStatus status = make_healthy_status();
  status.members[1].failure_symptom = status.members[2].failure_symptom = "has had 200 media errors";
  status.tolerated_failure_count = 0;
  EXPECT_EQ(assess_health(status).code, "MEMBER_FAILING");
  EXPECT_EQ(assess_health(status).severity, EventSeverity::kCritical);
}

TEST(HealthTest, OneWarningHidesNoOther) {
  SetStatus status = make_healthy_status();
  status.members[1].checksum_error_count = 10;
  status.members[4].is_slow = true;
  status.members[4].latency_seconds = 0.05;
  status.spares.push_back({"/dev/spare", false, "no answer"});
  const HealthReport report = assess_health(status);
  EXPECT_EQ(report.code, "MEMBER_CORRUPTING");
  EXPECT_EQ(report.summary,
            "member 1 has returned 10 corrupt blocks; member 4 is slow, at 50.0 ms for a request; "
            "spare /dev/spare is unusable: no answer");
}

TEST(HealthTest, AdviceInAnOutageFollowsItsCause) {
  SetStatus status = make_healthy_status();
  lose_member(status, 3);
  status.members[3].reason = "No space left on device";
  status.state = SetState::kUnavailable;
  for (const auto& [cause, text] : {std::pair{OutageCause::kMembersLost, "member 3: No space left on device"},
                                    {OutageCause::kNoSetFound, "configured disks"},
                                    {OutageCause::kCopiedSet, "set of their own"},
                                    {OutageCause::kTakeoverFailed, "takeover"},
                                    {OutageCause::kRecoveryBlocked, "journal record"}}) {
    status.outage_cause = cause;
    EXPECT_THAT(assess_health(Json(status).get<SetStatus>()).action, testing::HasSubstr(text));
  }
}

TEST(JsonTest, StatusSurvivesRoundTrip) {
  const Json document = make_rebuilding_status();
  EXPECT_EQ(document["members"][3]["rebuild"]["checkpoint_bytes"], 1000 * kMiB);
  EXPECT_FALSE(document["members"][2].contains("rebuild"));
  EXPECT_EQ(Json(Json::parse(format_json(document)).get<SetStatus>()), document);
}

TEST(JsonTest, ErrorSurvivesRoundTrip) {
  const Status error(ErrorCode::kAlreadyExists, "volume 'a' exists");
  EXPECT_EQ(decode_error(encode_error(error)), error);
  EXPECT_FALSE(decode_error(Json::array()).ok());
}

TEST(JsonTest, InvalidUtf8AndControlCharactersStayText) {
  EXPECT_EQ(format_json("a\xff"), "\"a\xef\xbf\xbd\"");
  EXPECT_EQ(escape_control_characters("a\nb\x1b"), "a\\x0ab\\x1b");
}

}  // namespace
}  // namespace ecvol
