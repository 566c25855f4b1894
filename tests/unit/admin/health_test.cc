#include "admin/health.h"

#include <gtest/gtest.h>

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
  EXPECT_EQ(assess_health(status).command_arguments, "rebuild resume");
  lose_member(status, 5);
  EXPECT_EQ(assess_health(status).command_arguments, "disk replace 5 NEW_DISK");
  status.members[5].is_offline = true;
  EXPECT_EQ(assess_health(status).command_arguments, "disk online 5");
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

TEST(HealthTest, DamagedCatalogNamesTheCommandThatEndsIt) {
  SetStatus status = make_healthy_status();
  status.is_catalog_damaged = true;
  EXPECT_EQ(assess_health(status).severity, EventSeverity::kCritical);
  EXPECT_EQ(assess_health(status).command_arguments, "catalog restore --accept-data-loss");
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
