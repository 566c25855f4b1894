// The health report names the form of `bad-block discard` that loses the fewest blocks.
#include <gmock/gmock.h>

#include "admin/health.h"

namespace ecvol {
namespace {

TEST(DiscardAdviceTest, BelievesADistrustedMemberAndWarnsOfItsBytes) {
  for (const bool has_unverifiable_rows : {false, true}) {
    SetStatus status;
    status.state = SetState::kHealthy;
    status.bad_block_count = 1;
    status.checksums.has_unverifiable_rows = has_unverifiable_rows;
    const auto format_advice = [&] {
      const HealthReport report = assess_health(Json(status).get<SetStatus>());
      return report.action + ": " + report.command_arguments;
    };
    EXPECT_THAT(format_advice(), testing::HasSubstr("bad-block discard --accept-data-loss"));
    EXPECT_THAT(format_advice(), testing::Not(testing::HasSubstr("--distrusted")));
    status.checksums.distrusted_members = {3};
    EXPECT_THAT(format_advice(), testing::HasSubstr("bad-block discard --accept-data-loss --distrusted believe"));
    EXPECT_THAT(format_advice(), testing::HasSubstr("member 3 has returned wrong bytes"));
  }
}

}  // namespace
}  // namespace ecvol
