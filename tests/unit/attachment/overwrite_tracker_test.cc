#include "attachment/overwrite_tracker.h"

#include <gmock/gmock.h>
#include <gtest/gtest.h>

namespace ecvol {
namespace {

using Action = OverwriteTracker::StartDecision::Action;
using testing::ElementsAre;
using testing::IsEmpty;
using testing::Optional;

constexpr Duration kTimeout = OverwriteTracker::kConfirmationTimeout;
constexpr TimePoint kTermTime(1s);

class OverwriteTrackerTest : public testing::Test {
 protected:
  void SetUp() override { tracker.load_attachments(attachments, /*is_shared=*/true, now); }

  void confirm_writes(const std::string& id) { tracker.confirm_writes(id, tracker.get_confirmation_point(id).value()); }
  Action try_start(TrackedWrite& write) { return tracker.try_start_write(write, now).action; }
  void run_write(TrackedWrite write, bool has_succeeded = true) {
    if (try_start(write) == Action::kStoreFlags) {
      tracker.begin_store("");
      tracker.finish_store();
      ASSERT_EQ(try_start(write), Action::kStart);
    }
    ASSERT_FALSE(tracker.has_waiting_write());
    tracker.finish_write(write, has_succeeded);
  }
  std::optional<std::vector<Overwrite>> list_overwrites(const std::string& id) const {
    return tracker.list_overwrites(id, 0, 100, SIZE_MAX);
  }

  AttachmentList attachments = {{.id = "a", .is_repeatable = true}, {.id = "b", .is_repeatable = true}};
  TimePoint now = kTermTime;
  OverwriteTracker tracker;
};

TEST_F(OverwriteTrackerTest, FirstWriteOfATermWaitsForTheOtherAttachments) {
  TrackedWrite write{"a", 0, 10};
  EXPECT_EQ(tracker.try_start_write(write, now).retry_time, now + kTimeout);
  confirm_writes("b");
  EXPECT_EQ(try_start(write), Action::kStart);
  EXPECT_THAT(write.cutoff_times, IsEmpty());
}

TEST_F(OverwriteTrackerTest, ConfirmationCoversNoRunningWrite) {
  for (const char* id : {"a", "b"}) confirm_writes(id);
  TrackedWrite running{"a", 0, 10};
  ASSERT_EQ(try_start(running), Action::kStart);
  run_write({"a", 10, 20});
  const uint64_t point = tracker.get_confirmation_point("a").value();
  tracker.finish_write(running, true);
  tracker.confirm_writes("a", point);
  run_write({"b", 10, 20});
  TrackedWrite write{"b", 9, 10};
  EXPECT_EQ(try_start(write), Action::kWait);
  confirm_writes("a");
  EXPECT_EQ(try_start(write), Action::kStart);
}

TEST_F(OverwriteTrackerTest, WaitingWritesThatOverlapKeepTheirOrder) {
  TrackedWrite first{"", 0, 10};
  TrackedWrite second{"", 9, 20};
  ASSERT_EQ(try_start(first), Action::kWait);
  for (const char* id : {"a", "b"}) confirm_writes(id);
  EXPECT_EQ(try_start(second), Action::kWait);
  EXPECT_EQ(try_start(first), Action::kStart);
  EXPECT_EQ(try_start(second), Action::kStart);
}

TEST_F(OverwriteTrackerTest, ContestedWriteStartsOnlyAfterASuccessfulStore) {
  now += kTimeout;
  TrackedWrite write{"a", 0, 10};
  ASSERT_EQ(try_start(write), Action::kStoreFlags);
  EXPECT_THAT(tracker.begin_store(""), ElementsAre(testing::Pair("b", false)));
  EXPECT_EQ(try_start(write), Action::kStoreFlags);
  tracker.finish_store();
  ASSERT_EQ(try_start(write), Action::kStart);
  tracker.finish_write(write, true);
  EXPECT_FALSE(tracker.is_flag_outdated("b"));

  confirm_writes("b");
  EXPECT_THAT(list_overwrites("b"), Optional(IsEmpty()));
  ASSERT_TRUE(tracker.is_flag_outdated("b"));
  EXPECT_THAT(tracker.begin_store("b"), ElementsAre(testing::Pair("b", true)));
  // That store may commit at any time, even if it fails.
  run_write({"b", 50, 60});
  now += kTimeout;
  write = {"a", 50, 60};
  EXPECT_EQ(try_start(write), Action::kStoreFlags);
}

TEST_F(OverwriteTrackerTest, LastWriteOfARangeDecides) {
  now += kTimeout;
  run_write({"a", 10, 50});
  run_write({"a", 20, 30}, /*has_succeeded=*/false);
  run_write({"a", 45, 200});
  EXPECT_THAT(list_overwrites("b"),
              Optional(ElementsAre(Overwrite{10, 20, kTermTime, true}, Overwrite{20, 30, kTermTime, false},
                                   Overwrite{30, 45, kTermTime, true}, Overwrite{45, 100, kTermTime, true})));
  EXPECT_THAT(list_overwrites("a"), Optional(IsEmpty()));
}

TEST_F(OverwriteTrackerTest, OverflowMakesTheWholeVolumeUncertain) {
  attachments.erase(attachments.begin());
  tracker.load_attachments(attachments, /*is_shared=*/true, now);
  now += kTimeout;
  for (uint64_t index = 0; index <= OverwriteTracker::kMaxOverwriteCount; ++index) run_write({"", index, index + 1});
  EXPECT_THAT(list_overwrites("b"), Optional(ElementsAre(Overwrite{0, 100, kTermTime, false})));
}

TEST_F(OverwriteTrackerTest, NextTermTrustsOnlyTheStoredFlag) {
  tracker.end_term();
  attachments[1].is_repeatable = false;
  tracker.load_attachments(attachments, /*is_shared=*/true, now += 1s);
  EXPECT_THAT(list_overwrites("a"), Optional(IsEmpty()));
  EXPECT_THAT(list_overwrites("b"), Optional(ElementsAre(Overwrite{0, 100, now, false})));
}

TEST_F(OverwriteTrackerTest, SingleWriterIsTrackedOnlyUntilItHasConfirmed) {
  attachments[0].state = AttachmentState::kRevoked;
  tracker.load_attachments(attachments, /*is_shared=*/false, now);
  EXPECT_EQ(list_overwrites("a"), std::nullopt);
  EXPECT_FALSE(tracker.is_empty());
  confirm_writes("b");
  EXPECT_TRUE(tracker.is_empty());
}

}  // namespace
}  // namespace ecvol
