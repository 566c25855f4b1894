#include "engine/membership/member.h"

#include <gtest/gtest.h>

#include "engine/membership/absence_timer.h"

namespace ecvol {
namespace {

constexpr TimePoint kStartTime{1h};

Member make_connected_member() {
  Member member;
  member.assign_disk(0, kStartTime);
  member.activate_disk();
  member.start_session({.serial_number = "S1"});
  return member;
}

TEST(MemberTest, AnotherDiskInheritsOnlyTheSyncState) {
  Member member = make_connected_member();
  member.record_failure(ConnectionState::kUnreachable, "no answer", kStartTime + 1s);
  member.record_out_of_sync(7);
  const uint64_t epoch = member.get_epoch();
  member.assign_disk(9, kStartTime + 2s);
  EXPECT_NE(member.get_epoch(), epoch);
  EXPECT_FALSE(member.can_connect());
  EXPECT_EQ(member.get_failure_time(), std::nullopt);
  EXPECT_EQ(member.get_drive_identity(), DriveIdentity());
  EXPECT_EQ(member.get_sync_state(), SyncState::kRecording);
}

TEST(MemberTest, DiskThatGoesOfflineAndOnlineStillWaitsForItsCheckpoint) {
  Member member;
  member.assign_disk(9, kStartTime);
  member.set_offline(kStartTime);
  member.set_online(kStartTime);
  EXPECT_FALSE(member.can_connect());
  EXPECT_EQ(member.get_identity_sequence(), 9);
}

TEST(MemberDeathTest, AbortsOnATransitionThatTheDiagramLacks) {
  Member member = make_connected_member();
  EXPECT_DEATH(member.start_session({}), "connected, connected");
  EXPECT_DEATH(member.set_sync_state(SyncState::kInvalidatable), "in sync, invalidatable");
  member.set_offline(kStartTime);
  EXPECT_DEATH(member.start_session({}), "offline");
}

class AbsenceTimerTest : public testing::Test {
 protected:
  void add_absence_and_session(const AbsenceTimer::Progress& progress) {
    timer_.update_absence(true, time_, pause_detector_);
    timer_.update_absence(false, time_ += 10s, pause_detector_);
    timer_.record_confirmation(progress);
    time_ += 1h;
  }

  AbsenceTimer timer_;
  TimePoint time_ = kStartTime;
  PauseDetector pause_detector_ = PauseDetector::make_for_process(1s);
};

TEST_F(AbsenceTimerTest, AddsUpAbsencesUntilTheCursorMoves) {
  for (int count = 0; count < 3; ++count) add_absence_and_session({.cursor = 5});
  EXPECT_EQ(timer_.get_absence(), 30s);
  add_absence_and_session({.cursor = 6});
  EXPECT_EQ(timer_.get_absence(), 0s);
}

TEST_F(AbsenceTimerTest, CatchUpCountsOnlyBelowItsLowestDirtyRowCount) {
  for (const uint64_t count : {100, 150, 120}) add_absence_and_session({.is_rebuilt = true, .dirty_row_count = count});
  EXPECT_EQ(timer_.get_absence(), 30s);
  add_absence_and_session({.is_rebuilt = true, .dirty_row_count = 99});
  EXPECT_EQ(timer_.get_absence(), 0s);
}

TEST_F(AbsenceTimerTest, RestartsWhileTheRebuildIsBlocked) {
  add_absence_and_session({.is_blocked = true});
  EXPECT_EQ(timer_.get_absence(), 0s);
}

}  // namespace
}  // namespace ecvol
