#include "io/socket.h"

#include <gmock/gmock.h>
#include <netinet/in.h>
#include <netinet/tcp.h>

#include "unit/io/test_support.h"

namespace ecvol {
namespace {

TEST(SocketTest, ParsesAndFormatsAddresses) {
  for (const char* text : {"127.0.0.1:0", "[::1]:10809", "disk-3.example:65535"}) {
    EXPECT_EQ(format_host_port(parse_host_port(text).value()), text);
  }
  EXPECT_EQ(parse_host_port("[::1]:1")->host, "::1");
}

TEST(SocketTest, NamesAMalformedAddress) {
  for (const char* text : {"host", ":1", "host:", "host:65536", "host:-1", "host:1x", "::1:5", "[::1]", "a b:1"}) {
    const Status status = parse_host_port(text).status();
    EXPECT_EQ(status.code(), ErrorCode::kInvalidArgument) << text;
    EXPECT_THAT(get_message(status), testing::HasSubstr(text));
  }
}

TEST(SocketTest, RecognizesLoopbackAddresses) {
  const auto is_loopback_host = [](const char* host) { return is_loopback(resolve_address({host, 1}).value()[0]); };
  for (const char* host : {"127.0.0.1", "127.9.9.9", "::1", "::ffff:127.0.0.1"}) EXPECT_TRUE(is_loopback_host(host));
  for (const char* host : {"0.0.0.0", "::", "192.0.2.1", "::ffff:192.0.2.1"}) EXPECT_FALSE(is_loopback_host(host));
}

TEST(SocketTest, ListensAndConnectsByHostName) {
  TestLoop loop;
  Result<Listener> listener = listen_on("localhost:0", /*allow_remote=*/false);
  ASSERT_TRUE(listener.ok()) << listener.status();
  const HostPort address{"localhost", get_port(listener->address)};
  EXPECT_FALSE(listen_on(listener->address).ok());
  EXPECT_TRUE(loop.run_task(connect_to(address, kNoDeadline)).ok());
}

TEST(SocketTest, NamesAnUnknownCongestionControl) {
  EXPECT_EQ(parse_congestion_control("Reno").value(), "reno");
  for (const char* name : {"", "renault", "a-name-of-more-than-sixteen-bytes"}) {
    EXPECT_THAT(get_message(parse_congestion_control(name).status()),
                testing::HasSubstr(fmt::format("'{}' is not in the sysctl net.ipv4.tcp_available", name)));
  }
}

TEST(SocketTest, ListeningAndConnectingSocketsUseTheCongestionControl) {
  const std::string name = parse_congestion_control("cubic").value_or(parse_congestion_control("bbr").value_or(""));
  if (name.empty()) GTEST_SKIP() << "the kernel allows neither cubic nor bbr";
  for (const std::string& expected_name : {name, std::string(kDefaultCongestionControl)}) {
    set_congestion_control(expected_name);
    const Listener listener = listen_on("127.0.0.1:0", /*allow_remote=*/false).value();
    const FileDescriptor client =
        TestLoop().run_task(connect_to({"127.0.0.1", get_port(listener.address)}, kNoDeadline)).value();
    for (const int socket : {listener.socket.get(), client.get()}) {
      std::array<char, 32> actual_name{};
      socklen_t length = actual_name.size();
      getsockopt(socket, IPPROTO_TCP, TCP_CONGESTION, actual_name.data(), &length);
      EXPECT_EQ(actual_name.data(), expected_name);
    }
  }
}

TEST(SocketTest, ReportsARefusedConnection) {
  TestLoop loop;
  // Bound, so that the port is this test's, but not listening.
  const FileDescriptor owner(socket(AF_INET, SOCK_STREAM, 0));
  SocketAddress address = resolve_address({"127.0.0.1", 0}).value()[0];
  ASSERT_EQ(bind(owner.get(), reinterpret_cast<sockaddr*>(&address.storage), address.length), 0);
  getsockname(owner.get(), reinterpret_cast<sockaddr*>(&address.storage), &address.length);
  const Status status = loop.run_task(connect_to({"127.0.0.1", get_port(address)}, kNoDeadline)).status();
  EXPECT_EQ(status.code(), ErrorCode::kUnavailable);
  EXPECT_THAT(get_message(status), testing::HasSubstr(format_address(address)));
}

TEST(SocketTest, UnixListenerIsPrivateAndReplacesOnlyAStaleSocket) {
  const TemporaryDirectory directory;
  const SocketAddress address = make_unix_address(directory.get_path("socket")).value();
  std::optional<Listener> listener = listen_on(address).value();
  EXPECT_EQ(std::filesystem::status(directory.get_path("socket")).permissions(),
            std::filesystem::perms::owner_read | std::filesystem::perms::owner_write);
  EXPECT_FALSE(listen_on(address).ok());
  listener.reset();
  EXPECT_TRUE(listen_on(address).ok());
}

}  // namespace
}  // namespace ecvol
