// A connection follows its export to another event loop.
#include "unit/nbd/server_fixture.h"

namespace ecvol::nbd {
namespace {

// The export changes its event loop whenever the connection is idle.
class ConnectionMoveTest : public ServerFixture {
 protected:
  void SetUp() override {
    start_server();
    volume = &add_export("volume");
    volume->set_alternate_executor(alternate_loop.get_loop());
  }
  void TearDown() override {
    volume->set_held(false);
    handshake_loop.run_task(server->drain(0s));
  }

  TestLoop alternate_loop;
  MemoryExport* volume = nullptr;
};

TEST_F(ConnectionMoveTest, KeepsTheOrderOfSplitRequests) {
  const RawPeer client = open_export("volume");
  ASSERT_EQ(client.read_range(0, 1), std::string(1, '\0'));
  for (size_t index = 0; index < 2 * sizeof(RequestHeader); ++index) {
    const std::string value = fmt::format("{:04}", index);
    const std::string requests = encode_write(0, "old!") + encode_write(0, value);
    client.send_bytes(requests.substr(0, index));
    client.send_bytes(requests.substr(index));
    ASSERT_EQ(client.receive_error(), 0);
    ASSERT_EQ(client.receive_error(), 0);
    volume->set_held(true);
    const size_t started_count = volume->started_count;
    client.send_bytes(encode_request(Command::kRead, 0, value.size()));
    ASSERT_TRUE(wait_until([&] { return volume->started_count > started_count; }));
    const size_t move_count = volume->move_count;
    volume->set_held(false);
    ASSERT_EQ(client.receive_error(), 0);
    ASSERT_EQ(client.receive_bytes(value.size()), value);
    ASSERT_TRUE(wait_until([&] { return volume->move_count > move_count; }));
  }
}

TEST_F(ConnectionMoveTest, StaysWhileARequestRuns) {
  const RawPeer client = open_export("volume");
  volume->set_held(true);
  client.send_bytes(encode_write(0, "a"));
  ASSERT_TRUE(wait_until([&] { return volume->started_count == 1; }));
  const size_t move_count = volume->move_count;
  client.send_bytes(encode_request(Command::kFlush, 0, 0));
  EXPECT_EQ(client.receive_error(), 0);
  std::this_thread::sleep_for(kSettleTime);
  EXPECT_EQ(volume->move_count, move_count);
  volume->set_held(false);
  EXPECT_EQ(client.receive_error(), 0);
  EXPECT_TRUE(wait_until([&] { return volume->move_count > move_count; }));
}

TEST_F(ConnectionMoveTest, EitherSideClosesAMovingConnection) {
  for (int index = 0; index < 100; ++index) {
    const size_t move_count = volume->move_count;
    {
      const RawPeer client = open_export("volume");
      ASSERT_TRUE(wait_until([&] { return volume->move_count > move_count; }));
      if (index % 2 == 0) {
        handshake_loop.run_task(server->close_connections());
        ASSERT_TRUE(client.wait_for_close());
      }
    }
    ASSERT_TRUE(wait_for_connection_count(0));
  }
}

}  // namespace
}  // namespace ecvol::nbd
