#include "process/process.h"

#include <gmock/gmock.h>
#include <gtest/gtest.h>

#include <csignal>
#include <future>

namespace ecvol {
namespace {

using testing::HasSubstr;

Process spawn_sleep_process() {
  return *Process::spawn_process(
      {.command = {"/bin/sleep", "600"}, .log_path = "/dev/null", .is_bound_to_parent = true});
}

TEST(ProcessTest, FindsARunningProcessByIdentityAndNotAnEndedOne) {
  const Process process = spawn_sleep_process();
  const std::optional<Process> found_process = Process::find_process(process.get_identity());
  ASSERT_TRUE(found_process.has_value());
  ASSERT_TRUE(found_process->send_signal(SIGKILL).ok());
  EXPECT_TRUE(process.wait_for_exit(30s));
  EXPECT_FALSE(Process::find_process(process.get_identity()).has_value());
  EXPECT_TRUE(process.send_signal(SIGKILL).ok());
}

TEST(ProcessTest, DoesNotFindAProcessThatOnlyHasTheSameId) {
  const Process process = spawn_sleep_process();
  std::string identity = process.get_identity();
  identity.insert(identity.find(' ') + 1, "1");  // Another start time.
  EXPECT_FALSE(Process::find_process(identity).has_value());
  EXPECT_FALSE(Process::find_process(std::to_string(process.get_id())).has_value());
  EXPECT_FALSE(Process::find_process("").has_value());
}

TEST(ProcessTest, BoundChildOutlivesTheSpawningThread) {
  const Process process = std::async(std::launch::async, spawn_sleep_process).get();
  EXPECT_FALSE(process.wait_for_exit(100ms));
}

TEST(ProcessTest, RunCommandReturnsOutputOrAnErrorThatCarriesIt) {
  EXPECT_EQ(*run_command({"/bin/echo", "a b", "$HOME"}), "a b $HOME\n");
  EXPECT_THAT(get_message(run_command({"/bin/sh", "-c", "echo reason >&2; exit 3"}).status()),
              HasSubstr("exit status 3: reason"));
  EXPECT_THAT(get_message(run_command({"/nonexistent"}).status()), HasSubstr("cannot execute '/nonexistent'"));
}

}  // namespace
}  // namespace ecvol
