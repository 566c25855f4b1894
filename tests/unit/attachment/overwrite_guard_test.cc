#include "attachment/overwrite_guard.h"

#include <gtest/gtest.h>

#include "base/task_group.h"
#include "unit/admission/virtual_time_executor.h"

namespace ecvol {
namespace {

// A write of attachment b waits for the confirmation of one of attachment a.
class OverwriteGuardTest : public testing::Test {
 protected:
  void SetUp() override {
    guard.load_attachments({}, /*is_shared=*/true, /*term=*/1);
    guard.load_attachments({{.id = "a", .is_repeatable = true}, {.id = "b", .is_repeatable = true}}, true);
    for (TrackedWrite& write : writes) tasks.spawn(start_write(write));
    ASSERT_EQ(result_codes, std::vector{ErrorCode::kOk});
  }

  Task<> start_write(TrackedWrite& write) {
    result_codes.push_back((co_await guard.start_write(write, is_closed)).code());
  }

  Task<Status> store_flags(std::function<OverwriteTracker::RepeatableFlags()> list_flags) {
    stored_flags = list_flags();
    co_return Status();
  }

  VirtualTimeExecutor executor;
  OverwriteGuard guard{std::bind_front(&OverwriteGuardTest::store_flags, this)};
  std::array<TrackedWrite, 2> writes = {{{"a", 0, 10}, {"b", 0, 10}}};
  std::atomic<bool> is_closed = false;
  OverwriteTracker::RepeatableFlags stored_flags;
  std::vector<ErrorCode> result_codes;
  TaskGroup tasks;
};

TEST_F(OverwriteGuardTest, WriteStartsAfterTheTimeoutAndTheStore) {
  executor.advance_time(1s);
  EXPECT_EQ(result_codes, (std::vector{ErrorCode::kOk, ErrorCode::kOk}));
  EXPECT_EQ(stored_flags, (OverwriteTracker::RepeatableFlags{{"a", false}}));
}

TEST_F(OverwriteGuardTest, StoppingControllerContestsNoWrite) {
  guard.stop_waiting();
  executor.advance_time(1s);
  EXPECT_EQ(result_codes, (std::vector{ErrorCode::kOk, ErrorCode::kAborted}));
  EXPECT_TRUE(stored_flags.empty());
}

}  // namespace
}  // namespace ecvol
