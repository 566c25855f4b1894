#include "io/socket_message.h"

#include <gtest/gtest.h>
#include <sys/socket.h>

#include <atomic>
#include <thread>

namespace ecvol {
namespace {

// The race needs two running threads, so the duration only bounds the test on a busy machine.
TEST(SocketMessageTest, ReceivesTheMessageOfAPeerThatClosesAtOnce) {
  constexpr int kIdle = -1;
  std::atomic<int> peer_socket = kIdle;
  const std::jthread peer([&](const std::stop_token& stop_token) {
    while (!stop_token.stop_requested()) {
      if (peer_socket == kIdle) continue;
      const FileDescriptor socket(peer_socket.exchange(kIdle));
      EXPECT_EQ(send_message(socket.get(), 7), 0);
    }
  });
  const auto end_time = std::chrono::steady_clock::now() + std::chrono::seconds(2);
  for (int count = 0; count < 200'000 && std::chrono::steady_clock::now() < end_time; ++count) {
    int sockets[2];
    ASSERT_EQ(socketpair(AF_UNIX, SOCK_SEQPACKET, 0, sockets), 0);
    const FileDescriptor socket(sockets[0]);
    peer_socket = sockets[1];
    int message = 0;
    int error_number = EAGAIN;
    while (error_number == EAGAIN) error_number = receive_message(socket.get(), message, MSG_DONTWAIT);
    ASSERT_EQ(error_number, 0) << "count=" << count;
    ASSERT_EQ(message, 7);
  }
}

}  // namespace
}  // namespace ecvol
