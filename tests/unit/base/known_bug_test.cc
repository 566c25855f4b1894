#include "unit/base/known_bug.h"

#include <gtest/gtest-spi.h>

#include "base/status.h"

namespace ecvol {
namespace {

TEST(KnownBugTest, AcceptsAFailedAssertion) {
  expect_known_bug("stale block", [] { FAIL() << "stale block"; });
}

TEST(KnownBugTest, AcceptsAFailedCheck) {
  expect_known_bug("check failed", [] { ECVOL_CHECK(false); });
}

TEST(KnownBugTest, FailsOnceTheBugIsFixed) {
  EXPECT_NONFATAL_FAILURE(expect_known_bug("stale block", [] {}), "the known bug did not occur");
}

TEST(KnownBugTest, FailsForAnotherCause) {
  EXPECT_NONFATAL_FAILURE(expect_known_bug("stale block", [] { FAIL() << "timeout"; }), "the known bug did not occur");
}

}  // namespace
}  // namespace ecvol
