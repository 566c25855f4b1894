// A strict expected failure for GoogleTest.
#pragma once

#include <gtest/gtest.h>

#include <cstdlib>
#include <functional>
#include <iostream>
#include <string>

namespace ecvol {

// Runs `test_body` in a child process. Passes only if an assertion or a check fails there with a message that matches
// the regular expression `failure_pattern`, so the test fails once its bug is fixed.
inline void expect_known_bug(const std::string& failure_pattern, const std::function<void()>& test_body) {
  const auto exit_on_failure = [&] {
    test_body();
    const testing::TestResult& result = *testing::UnitTest::GetInstance()->current_test_info()->result();
    for (int index = 0; index < result.total_part_count(); ++index) std::cerr << result.GetTestPartResult(index);
    if (result.Failed()) std::_Exit(EXIT_FAILURE);
  };
  GTEST_FLAG_SET(death_test_style, "threadsafe");
  EXPECT_DEATH(exit_on_failure(), failure_pattern) << "the known bug did not occur";
}

}  // namespace ecvol
