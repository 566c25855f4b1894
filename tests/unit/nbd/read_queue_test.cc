// No write waits behind the reads of its connection (C5).
#include "unit/nbd/server_fixture.h"

namespace ecvol::nbd {
namespace {

class ReadQueueTest : public ServerFixture {
 protected:
  ReadQueueTest() { start_server(); }
  ~ReadQueueTest() override { volume.set_read_admission(true); }

  static std::string encode_reads(size_t count, uint32_t length) {
    std::string requests;
    for (size_t index = 0; index < count; ++index) requests += encode_request(Command::kRead, kBlockSize, length);
    return requests;
  }
  static std::string encode_write() {
    RequestHeader header = FieldReader(encode_request(Command::kWrite, 0, 1)).read_field<RequestHeader>();
    header.cookie = kWriteCookie;
    header.flags = kCmdFlagFua;
    return encode_messages(header) + "x";
  }
  bool wait_for_write() const {
    return wait_until([&] { return volume.sync_count == 1; });
  }

  static constexpr uint64_t kWriteCookie = 0x7772;
  MemoryExport& volume = add_export("volume", kNbdMaxPayloadSize + kBlockSize);
};

TEST_F(ReadQueueTest, WriteOvertakesReadsThatWaitForAdmission) {
  volume.set_read_admission(false);
  const RawPeer client = open_export("volume");
  client.send_bytes(encode_reads(200, kBlockSize) + encode_write() + encode_request(Command::kDisconnect, 0, 0));
  ASSERT_EQ(uint64_t{client.receive_message<SimpleReplyHeader>().cookie}, kWriteCookie);
  volume.set_read_admission(true);
  const size_t reply_length = 200 * (sizeof(SimpleReplyHeader) + kBlockSize);
  EXPECT_EQ(client.receive_bytes(reply_length).size(), reply_length);
  EXPECT_TRUE(client.wait_for_close());
}

TEST_F(ReadQueueTest, WriteOvertakesReadsThatWaitForMemory) {
  const RawPeer client = open_export("volume");
  client.send_bytes(encode_reads(10, kNbdMaxPayloadSize) + encode_write());
  ASSERT_TRUE(wait_for_write());
  EXPECT_EQ(volume.started_count, 3);
}

TEST_F(ReadQueueTest, WriteReplyOvertakesUnsentReadReplies) {
  constexpr uint32_t kLength = kNbdMaxPayloadSize;
  const RawPeer client = open_export("volume");
  client.send_bytes(encode_reads(2, kLength) + encode_write());
  ASSERT_TRUE(wait_for_write());
  client.receive_bytes(sizeof(SimpleReplyHeader) + kLength);
  EXPECT_EQ(uint64_t{client.receive_message<SimpleReplyHeader>().cookie}, kWriteCookie);
}

TEST_F(ReadQueueTest, DisconnectCommandAwaitsAReadThatWaitsForTheMemoryOfOthers) {
  std::vector<RawPeer> other_clients;
  for (int index = 0; index < 2; ++index)
    other_clients.emplace_back(open_export("volume")).send_bytes(encode_reads(2, kNbdMaxPayloadSize));
  ASSERT_TRUE(wait_until([&] { return volume.started_count == 4; }));
  const RawPeer client = open_export("volume");
  // It exceeds the memory that the others free for the data in their socket buffers.
  constexpr uint32_t kLength = kNbdMaxPayloadSize;
  client.send_bytes(encode_reads(1, kLength) + encode_write() + encode_request(Command::kDisconnect, 0, 0));
  ASSERT_EQ(uint64_t{client.receive_message<SimpleReplyHeader>().cookie}, kWriteCookie);
  other_clients.clear();
  EXPECT_EQ(client.receive_bytes(sizeof(SimpleReplyHeader) + kLength).size(), sizeof(SimpleReplyHeader) + kLength);
}

}  // namespace
}  // namespace ecvol::nbd
