#include "daemon/service_notifier.h"

#include <gmock/gmock.h>
#include <sys/un.h>

#include "io/event_loop.h"
#include "io/socket.h"
#include "unit/admin/example_status.h"

namespace ecvol {
namespace {

using testing::Contains;
using testing::Not;

class ServiceNotifierTest : public testing::Test {
 protected:
  void SetUp() override {
    const SocketAddress address = *make_unix_address(socket_path);
    ASSERT_EQ(bind(manager.get(), reinterpret_cast<const sockaddr*>(&address.storage), address.length), 0);
    setenv("NOTIFY_SOCKET", socket_path.c_str(), 1);
    setenv("WATCHDOG_USEC", "1000000", 1);
    unsetenv("WATCHDOG_PID");
  }

  void TearDown() override { unlink(socket_path.c_str()); }

  std::vector<std::string> collect_report(ServiceNotifier& notifier, const SetStatus& status) const {
    notifier.report_status(status);
    std::vector<std::string> messages;
    char buffer[1024];
    for (ssize_t length = 0; (length = recv(manager.get(), buffer, sizeof(buffer), MSG_DONTWAIT)) > 0;) {
      messages.emplace_back(buffer, length);
    }
    return messages;
  }

  const std::string socket_path = fmt::format("{}ecvol-notify-{}", testing::TempDir(), getpid());
  const FileDescriptor manager{socket(AF_UNIX, SOCK_DGRAM, 0)};
};

TEST_F(ServiceNotifierTest, WatchdogIsFedOnlyAfterTheExecutorHasRun) {
  const std::unique_ptr<EventLoop> loop = *EventLoop::create();
  ServiceNotifier notifier({loop.get()}, 1h);
  for (int count = 0; count < 3; ++count) EXPECT_THAT(collect_report(notifier, {}), Not(Contains("WATCHDOG=1")));
  loop->post([&] { loop->stop(); });
  loop->run();
  EXPECT_THAT(collect_report(notifier, {}), Contains("WATCHDOG=1"));
  EXPECT_THAT(collect_report(notifier, {}), Not(Contains("WATCHDOG=1")));
}

TEST_F(ServiceNotifierTest, ReadinessWaitsForRecoveryButNotForATakeover) {
  ServiceNotifier notifier({}, 0s);
  const std::vector<std::string> messages =
      collect_report(notifier, {.state = SetState::kRecovering, .is_active = true});
  EXPECT_THAT(messages, Not(Contains("READY=1")));
  EXPECT_THAT(messages, Contains(testing::StartsWith("EXTEND_TIMEOUT_USEC=")));
  EXPECT_THAT(collect_report(notifier, {.state = SetState::kStandby}), Contains("READY=1"));

  ServiceNotifier starting_notifier({}, 1h);
  EXPECT_THAT(collect_report(starting_notifier, {.state = SetState::kStandby}), Not(Contains("READY=1")));
  EXPECT_THAT(collect_report(starting_notifier, make_healthy_status()), Contains("READY=1"));
}

TEST_F(ServiceNotifierTest, ReadinessWaitsForLateDrivesUntilTheirTimeout) {
  for (const bool is_active : {false, true}) {
    const SetStatus status{.state = SetState::kUnavailable, .is_active = is_active};
    ServiceNotifier notifier({}, /*standby_delay=*/0s, /*drive_timeout=*/1h);
    EXPECT_THAT(collect_report(notifier, status), Not(Contains("READY=1")));
    EXPECT_THAT(collect_report(notifier, make_healthy_status()), Contains("READY=1"));

    ServiceNotifier expired_notifier({}, /*standby_delay=*/1h, /*drive_timeout=*/0s);
    EXPECT_THAT(collect_report(expired_notifier, status), Contains("READY=1"));
  }
}

}  // namespace
}  // namespace ecvol
