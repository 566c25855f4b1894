#include <gtest/gtest.h>

#include "tools/checker/checkpoint_checker.h"
#include "tools/checker/recorder.h"

namespace ecvol::history {
namespace {

// Member 0 is rebuilt onto a replacement, which becomes the target of a copy when the former disk returns.
class StatusConversionTest : public testing::Test {
 protected:
  void add_sample(const std::string& disk_uuid, const std::string& incoming_disk_uuid, uint64_t checkpoint_bytes) {
    SetStatus status;
    status.term = 1;
    MemberStatus& member = status.members.emplace_back();
    member.state = incoming_disk_uuid.empty() ? MemberState::kRebuilding : MemberState::kInSync;
    member.disk_uuid = disk_uuid;
    member.incoming_disk_uuid = incoming_disk_uuid;
    member.incoming_address = incoming_disk_uuid.empty() ? "" : "/dev/replacement";
    member.rebuild.emplace().checkpoint_bytes = checkpoint_bytes;
    checker_.add_status({}, convert_status(status));
  }

  HistoryReport report_;
  CheckpointChecker checker_{report_};
};

TEST_F(StatusConversionTest, CatchesReplacementThatLosesItsCheckpointAsACopyTarget) {
  add_sample("replacement", "", 100);
  add_sample("former", "replacement", 0);
  EXPECT_EQ(report_.violation_counts[ViolationKind::kCheckpointRegression], 1);
}

TEST_F(StatusConversionTest, ResetOfAReplacementExplainsOneRestartOfItsCopy) {
  add_sample("replacement", "", 100);
  checker_.add_disk_reset({0});
  add_sample("former", "replacement", 100);
  add_sample("former", "emptied", 50);
  EXPECT_TRUE(report_.is_clean());
  add_sample("former", "restarted", 0);
  EXPECT_EQ(report_.violation_counts[ViolationKind::kCheckpointRegression], 1);
}

}  // namespace
}  // namespace ecvol::history
