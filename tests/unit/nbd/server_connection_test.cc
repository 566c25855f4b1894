// Ordering, closing and resource limits of the server's connections.
#include "unit/nbd/server_fixture.h"

namespace ecvol::nbd {
namespace {

using ServerConnectionTest = ServerFixture;

std::string repeat_bytes(const std::string& data, size_t count) {
  std::string result;
  for (size_t index = 0; index < count; ++index) result += data;
  return result;
}

[[nodiscard]] bool wait_for_started_count(const MemoryExport& volume, size_t count) {
  return wait_until([&] { return volume.started_count == count; });
}

TEST_F(ServerConnectionTest, StartsRequestsInArrivalOrder) {
  start_server({.max_requests_per_connection = 7});
  add_export("volume");
  const RawPeer client = open_export("volume");
  std::string requests;
  for (int index = 0; index < 1000; ++index) requests += encode_write(0, fmt::format("{:04}", index), index);
  client.send_bytes(requests);
  for (uint64_t index = 0; index < 1000; ++index) ASSERT_EQ(client.receive_message<SimpleReplyHeader>().cookie, index);
  EXPECT_EQ(client.read_range(0, 4), "0999");
}

TEST_F(ServerConnectionTest, AbortedRequestClosesTheConnectionWithoutAReply) {
  start_server();
  add_export("volume").result_code = ErrorCode::kAborted;
  const RawPeer client = open_export("volume");
  client.send_bytes(encode_write(0, "x") + encode_write(1, "y"));
  EXPECT_TRUE(client.wait_for_close());
  EXPECT_TRUE(wait_for_connection_count(0));
}

TEST_F(ServerConnectionTest, DiscardsUnstartedRequestsOfAClosedConnection) {
  start_server({.max_requests_per_connection = 1});
  MemoryExport& volume = add_export("volume");
  volume.set_held(true);
  {
    const RawPeer client = open_export("volume");
    client.send_bytes(encode_write(0, "a") + encode_write(0, "b"));
    ASSERT_TRUE(wait_for_started_count(volume, 1));
  }
  std::this_thread::sleep_for(kSettleTime);
  volume.set_held(false);
  ASSERT_TRUE(wait_for_connection_count(0));
  EXPECT_EQ(open_export("volume").read_range(0, 1), "a");
}

TEST_F(ServerConnectionTest, ServesTheRequestsBeforeADisconnectCommand) {
  start_server({.max_requests_per_connection = 1});
  MemoryExport& volume = add_export("volume");
  volume.set_held(true);
  const RawPeer client = open_export("volume");
  client.send_bytes(encode_write(0, "a") + encode_write(0, "b") + encode_request(Command::kDisconnect, 0, 0));
  client.close_output();
  std::this_thread::sleep_for(kSettleTime);
  volume.set_held(false);
  EXPECT_EQ(client.receive_error(), 0);
  EXPECT_EQ(client.receive_error(), 0);
  EXPECT_TRUE(client.wait_for_close());
  EXPECT_EQ(open_export("volume").read_range(0, 1), "b");
}

TEST_F(ServerConnectionTest, DoesNotTakeAPayloadForADisconnectCommand) {
  start_server({.max_requests_per_connection = 1});
  MemoryExport& volume = add_export("volume");
  volume.set_held(true);
  const RawPeer client = open_export("volume");
  client.send_bytes(encode_write(0, "a"));
  ASSERT_TRUE(wait_for_started_count(volume, 1));
  client.send_bytes(encode_write(0, encode_request(Command::kDisconnect, 0, 0)));
  client.close_output();
  std::this_thread::sleep_for(kSettleTime);
  volume.set_held(false);
  ASSERT_TRUE(wait_for_connection_count(0));
  EXPECT_EQ(open_export("volume").read_range(0, 1), "a");
}

TEST_F(ServerConnectionTest, DrainAnswersStartedRequestsOnly) {
  start_server();
  MemoryExport& volume = add_export("volume");
  volume.set_held(true);
  const RawPeer negotiating_client = start_handshake();
  const RawPeer client = open_export("volume");
  client.send_bytes(encode_write(0, "a"));
  ASSERT_TRUE(wait_for_started_count(volume, 1));
  std::future<void> drained = handshake_loop.start_task(server->drain(kTestTimeout));
  EXPECT_TRUE(negotiating_client.wait_for_close());
  EXPECT_EQ(drained.wait_for(kSettleTime), std::future_status::timeout);
  client.send_bytes(encode_write(0, "b"));
  volume.set_held(false);
  EXPECT_EQ(client.receive_error(), 0);
  EXPECT_TRUE(client.wait_for_close());
  drained.get();
  EXPECT_EQ(volume.started_count, 1);
}

TEST_F(ServerConnectionTest, ClosesTheRevokedConnectionsOrAll) {
  start_server();
  add_export("first").has_lost_access = true;
  add_export("second");
  const RawPeer first_client = open_export("first");
  const RawPeer second_client = open_export("second");
  ASSERT_TRUE(wait_for_connection_count(2));
  export_loop.run_task(server->close_revoked_connections());
  EXPECT_TRUE(first_client.wait_for_close());
  ASSERT_EQ(server->list_connections().size(), 1);
  EXPECT_EQ(server->list_connections()[0].export_name, "second");
  export_loop.run_task(server->close_connections());
  EXPECT_TRUE(second_client.wait_for_close());
  EXPECT_EQ(open_export("first").read_range(0, 1).size(), 1);
}

TEST_F(ServerConnectionTest, SuspendedTrafficIsDelayedButNotLost) {
  start_server();
  const MemoryExport& volume = add_export("volume");
  const RawPeer client = open_export("volume");
  server->set_traffic_suspended(true);
  client.send_bytes(encode_write(0, "a"));
  const RawPeer new_client = connect_socket();
  std::this_thread::sleep_for(kSettleTime);
  EXPECT_EQ(volume.started_count, 0);
  EXPECT_FALSE(client.has_input() || new_client.has_input());
  server->set_traffic_suspended(false);
  EXPECT_EQ(client.receive_error(), 0);
  EXPECT_EQ(new_client.receive_message<Greeting>().initial_magic, kInitialMagic);
}

TEST_F(ServerConnectionTest, ClosesAStalledHandshake) {
  start_server({.handshake_timeout = 50ms});
  const RawPeer client = connect_socket();
  client.receive_bytes(sizeof(Greeting));
  EXPECT_TRUE(client.wait_for_close());
}

TEST_F(ServerConnectionTest, ClosesStalledTransfersButNotIdleConnections) {
  start_server({.transfer_timeout = 200ms});
  add_export("volume", kNbdMaxPayloadSize);
  const RawPeer idle_client = open_export("volume");
  const RawPeer stalled_writer = open_export("volume");
  const RawPeer stalled_reader = open_export("volume");
  stalled_writer.send_bytes(encode_request(Command::kWrite, 0, 2) + "x");
  stalled_reader.send_bytes(repeat_bytes(encode_request(Command::kRead, 0, kNbdMaxPayloadSize), 4));
  EXPECT_TRUE(stalled_writer.wait_for_close());
  EXPECT_TRUE(wait_for_connection_count(1));
  EXPECT_EQ(idle_client.read_range(0, 1), std::string(1, '\0'));
}

TEST_F(ServerConnectionTest, DrainDoesNotWaitForAClientThatReadsNoReplies) {
  start_server();
  const MemoryExport& volume = add_export("volume", kNbdMaxPayloadSize);
  const RawPeer client = open_export("volume");
  client.send_bytes(repeat_bytes(encode_request(Command::kRead, 0, kNbdMaxPayloadSize), 2));
  ASSERT_TRUE(wait_for_started_count(volume, 2));
  EXPECT_EQ(handshake_loop.start_task(server->drain(1h)).wait_for(kTestTimeout), std::future_status::ready);
}

TEST_F(ServerConnectionTest, ClientThatReadsNoRepliesLosesItsMemoryOnlyToAWaitingOne) {
  start_server({.stall_timeout = 20ms, .max_total_bytes = 64 * kMiB});
  const MemoryExport& frozen = add_export("frozen", kNbdMaxPayloadSize);
  add_export("other", kNbdMaxPayloadSize);
  const RawPeer frozen_client = open_export("frozen");
  frozen_client.send_bytes(repeat_bytes(encode_request(Command::kRead, 0, kNbdMaxPayloadSize), 3));
  ASSERT_TRUE(wait_for_started_count(frozen, 2));
  const RawPeer other_client = open_export("other");
  EXPECT_EQ(other_client.read_range(0, 512 * kKiB).size(), 512 * kKiB);
  std::this_thread::sleep_for(kSettleTime);
  EXPECT_EQ(server->list_connections().size(), 2);

  EXPECT_EQ(other_client.read_range(0, 8 * kMiB).size(), 8 * kMiB);
  EXPECT_TRUE(wait_for_connection_count(1));
}

TEST_F(ServerConnectionTest, SlowReplyFreesEachMebibyteThatItsClientHasReceived) {
  start_server({.stall_timeout = 1h, .max_total_bytes = kNbdMaxPayloadSize, .guaranteed_bytes_per_export = 0});
  add_export("slow", kNbdMaxPayloadSize);
  MemoryExport& other = add_export("other");
  other.set_held(true);
  // Accepted sockets inherit this size. With the default buffers, the server would be several MiB ahead of the client.
  constexpr int kBufferSize = 128 * kKiB;
  Listener listener = listen_on("127.0.0.1:0", /*allow_remote=*/false).value();
  ASSERT_EQ(setsockopt(listener.socket.get(), SOL_SOCKET, SO_SNDBUF, &kBufferSize, sizeof(kBufferSize)), 0);
  address = listener.address;
  server->add_listener(std::move(listener));
  const RawPeer slow_client = open_export("slow");
  slow_client.set_receive_buffer_size(kBufferSize);
  slow_client.send_bytes(encode_request(Command::kRead, 0, kNbdMaxPayloadSize));
  ASSERT_EQ(slow_client.receive_error(), 0);
  const RawPeer other_client = open_export("other");
  other_client.send_bytes(repeat_bytes(encode_request(Command::kRead, 0, kMiB), kNbdMaxPayloadSize / kMiB));
  std::this_thread::sleep_for(3 * kSettleTime);  // The reply is now older than kSlowReplyTime.
  for (size_t length = 0; length < kNbdMaxPayloadSize; length += kMiB) {
    ASSERT_LE(other.started_count, length / kMiB + 2);
    ASSERT_EQ(slow_client.receive_bytes(kMiB).size(), kMiB);
    ASSERT_TRUE(wait_until([&] { return other.started_count >= length / kMiB; })) << length;
  }
}

TEST_F(ServerConnectionTest, BoundsMemoryPerConnectionPerExportAndInTotal) {
  start_server({.max_bytes_per_connection = 32 * kMiB,
                .max_bytes_per_export = 48 * kMiB,
                .max_total_bytes = 64 * kMiB,
                .guaranteed_bytes_per_export = 0});
  MemoryExport& first = add_export("first", 8 * kMiB);
  MemoryExport& second = add_export("second", 8 * kMiB);
  add_export("third");
  first.set_held(true);
  second.set_held(true);
  std::vector<RawPeer> clients;
  for (const auto& [name, expected_count] : {std::pair{"first", 4}, {"first", 6}, {"second", 8}}) {
    clients.push_back(open_export(name));
    clients.back().send_bytes(repeat_bytes(encode_request(Command::kRead, 0, 8 * kMiB), 100));
    ASSERT_TRUE(wait_until([&] { return first.started_count + second.started_count >= size_t(expected_count); }));
    std::this_thread::sleep_for(kSettleTime);
    EXPECT_EQ(first.started_count + second.started_count, expected_count);
  }
  // The budget is exhausted. Small requests still run, and a large one runs as soon as memory is released.
  const RawPeer other_client = open_export("third");
  EXPECT_EQ(other_client.read_range(0, 128 * kKiB).size(), 128 * kKiB);
  other_client.send_bytes(encode_request(Command::kRead, 0, kMiB));
  std::this_thread::sleep_for(kSettleTime);
  EXPECT_FALSE(other_client.has_input());
  clients.clear();
  first.set_held(false);
  EXPECT_EQ(other_client.receive_error(), 0);
}

TEST_F(ServerConnectionTest, ServesAnotherExportWhileAClientReadsNoReplies) {
  start_server();
  const MemoryExport& flooded = add_export("flooded");
  add_export("other");
  const RawPeer flooding_client = open_export("flooded");
  flooding_client.send_bytes(repeat_bytes(encode_request(Command::kRead, 0, kMiB), 1000));
  ASSERT_TRUE(wait_until([&] { return flooded.started_count >= 64; }));
  EXPECT_EQ(open_export("other").read_range(0, kMiB).size(), kMiB);
  std::this_thread::sleep_for(kSettleTime);
  EXPECT_LT(flooded.started_count, 128);  // 64 MiB, and what the socket buffers hold.
}

TEST_F(ServerConnectionTest, AtTheConnectionLimitEvictsHandshakesAndThenRefuses) {
  start_server({.max_connection_count = 2});
  add_export("volume");
  const RawPeer first_client = open_export("volume");
  const RawPeer negotiating_client = start_handshake();
  const RawPeer second_client = open_export("volume");
  EXPECT_TRUE(negotiating_client.wait_for_close());
  ASSERT_TRUE(wait_for_connection_count(2));
  EXPECT_TRUE(connect_socket().wait_for_close());
  EXPECT_EQ(first_client.read_range(0, 1).size(), 1);
}

TEST_F(ServerConnectionTest, ServesTwoThousandConnections) {
  raise_descriptor_limit();
  if (sysconf(_SC_OPEN_MAX) < 4200) GTEST_SKIP() << "the limit on open files is below 4200";
  start_server();
  add_export("volume");
  std::vector<RawPeer> clients;
  while (clients.size() < 2000) clients.push_back(open_export("volume"));
  for (size_t index = 0; index < clients.size(); ++index) {
    clients[index].send_bytes(encode_write(index * 4, fmt::format("{:04}", index)));
  }
  for (size_t index = 0; index < clients.size(); ++index) {
    ASSERT_EQ(clients[index].receive_error(), 0);
    ASSERT_EQ(clients[index].read_range(index * 4, 4), fmt::format("{:04}", index));
  }
}

}  // namespace
}  // namespace ecvol::nbd
