// Metrics, the event log, and the admin client against a scripted server.
#include <gmock/gmock.h>

#include "admin/client.h"
#include "daemon/event_log.h"
#include "daemon/http_server.h"
#include "daemon/metrics.h"
#include "unit/admin/example_status.h"

namespace ecvol {
namespace {

using testing::HasSubstr;
using testing::Not;

TEST(MetricsTest, ExportsEveryStateOfEveryMemberAndEscapesLabels) {
  SetStatus status = make_rebuilding_status();
  status.members[0].address = "/dev/a\"\n";
  LatencyStatus latencies;
  latencies.writes.record_latency(300us);
  const std::string text = format_metrics(status, latencies, {});
  EXPECT_THAT(text, HasSubstr("ecvol_member_state{index=\"3\",state=\"rebuilding\"} 1\n"));
  EXPECT_THAT(text, HasSubstr("ecvol_member_state{index=\"3\",state=\"absent\"} 0\n"));
  EXPECT_THAT(text, HasSubstr(R"(address="/dev/a\"\n")"));
  EXPECT_THAT(text, HasSubstr("operation=\"write\",le=\"0.00025\"} 0\n"));
  EXPECT_THAT(text, HasSubstr("operation=\"write\",le=\"0.0005\"} 1\n"));
}

TEST(MetricsTest, StandbyExportsNoRedundancy) {
  const std::string text = format_metrics({}, {}, {});
  EXPECT_THAT(text, HasSubstr("ecvol_controller_active 0\n"));
  EXPECT_THAT(text, Not(HasSubstr("ecvol_set_tolerated_failures")));
}

TEST(EventLogTest, KeepsTheNewestEvents) {
  EventLog log;
  for (size_t index = 0; index < EventLog::kCapacity + 10; ++index) log.record_event({.type = "example"});
  EXPECT_EQ(log.list_events(0, SIZE_MAX).front().sequence, 11U);
  EXPECT_EQ(log.list_events(0, 1).front().sequence, EventLog::kCapacity + 10);
  EXPECT_EQ(log.list_events(EventLog::kCapacity + 7, 100).size(), 3U);
  EXPECT_TRUE(log.list_events(UINT64_MAX, 100).empty());
}

// Answers with `statuses` in turn, and then repeats the last one.
Status wait_for_scripted_rebuild(std::vector<SetStatus> statuses, Duration timeout) {
  Result<Listener> listener = listen_on("127.0.0.1:0", /*allow_remote=*/false);
  const AdminClient client("http://" + format_address(listener->address));
  std::atomic<size_t> request_count = 0;
  HttpServer server;
  server.Get("/v1/status", [&](const httplib::Request&, httplib::Response& response) {
    set_json_response(response, Json(statuses[std::min(request_count++, statuses.size() - 1)]));
  });
  server.start_serving(*std::move(listener));
  return client.wait_for_rebuild(timeout);
}

TEST(RebuildWaitTest, WaitsForPendingRepairs) {
  SetStatus repairing = make_healthy_status();
  repairing.state = SetState::kRebuilding;
  EXPECT_EQ(wait_for_scripted_rebuild({repairing}, 0s).code(), ErrorCode::kDeadlineExceeded);
  EXPECT_EQ(wait_for_scripted_rebuild({repairing, make_healthy_status()}, 60s), Status());
}

TEST(RebuildWaitTest, SucceedsWhenTheMemberIsInSyncOrNothingRebuilds) {
  EXPECT_EQ(wait_for_scripted_rebuild({SetStatus(), make_rebuilding_status(), make_healthy_status()}, 60s), Status());
  SetStatus degraded = make_healthy_status();
  lose_member(degraded, 1);
  EXPECT_EQ(wait_for_scripted_rebuild({degraded}, 60s), Status());
}

TEST(RebuildWaitTest, StandbyOrPauseIsNotCompletion) {
  EXPECT_EQ(wait_for_scripted_rebuild({SetStatus()}, 20ms).code(), ErrorCode::kDeadlineExceeded);
  SetStatus paused = make_rebuilding_status();
  paused.is_rebuild_paused = true;
  EXPECT_EQ(wait_for_scripted_rebuild({paused}, 20ms).code(), ErrorCode::kDeadlineExceeded);
}

TEST(RebuildWaitTest, CopyIsCompleteOnlyWhenTheMemberHasTheNewDisk) {
  SetStatus copying = make_healthy_status();
  copying.members[1].incoming_address = "/dev/new";
  copying.members[1].rebuild.emplace();
  SetStatus finished = make_healthy_status();
  EXPECT_EQ(wait_for_scripted_rebuild({copying, finished}, 60s).code(), ErrorCode::kFailedPrecondition);
  finished.members[1].address = "/dev/new";
  EXPECT_EQ(wait_for_scripted_rebuild({copying, finished}, 60s), Status());
}

TEST(RebuildWaitTest, LostReplacementIsNotCompletion) {
  SetStatus lost = make_healthy_status();
  lose_member(lost, 3);
  EXPECT_EQ(wait_for_scripted_rebuild({make_rebuilding_status(), lost}, 300ms).code(), ErrorCode::kDeadlineExceeded);
  lost.members[3].state = MemberState::kFailed;
  EXPECT_EQ(wait_for_scripted_rebuild({make_rebuilding_status(), lost}, 60s).code(), ErrorCode::kFailedPrecondition);
}

}  // namespace
}  // namespace ecvol
