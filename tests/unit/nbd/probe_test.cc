// C1 on a connection that has negotiated kOptProbes.
#include "unit/nbd/server_fixture.h"

namespace ecvol::nbd {
namespace {

class ProbeTest : public ServerFixture {
 protected:
  ProbeTest() {
    start_server();
    add_export("volume", 32 * kMiB);
  }

  RawPeer open_with_probes() const {
    RawPeer peer = start_handshake();
    EXPECT_EQ(peer.exchange_option(kOptProbes), kRepAck);
    EXPECT_EQ(peer.exchange_option(kOptGo, encode_string("volume") + encode_messages(Uint16(0))), kRepAck);
    return peer;
  }
  static uint64_t receive_token(const RawPeer& peer) {
    const auto probe = peer.receive_message<Probe>();
    EXPECT_EQ(probe.magic, kProbeMagic);
    return probe.token;
  }
  static std::string encode_answer(uint64_t token) { return encode_request(kCommandProbeAnswer, 0, 0, token); }
};

TEST_F(ProbeTest, WriteAfterAnotherConnectionsWriteStartsOnlyAfterTheAnswer) {
  const RawPeer worker = open_with_probes();
  const RawPeer other = open_export("volume");
  other.send_bytes(encode_write(0, "new"));
  ASSERT_EQ(other.receive_error(), 0U);
  worker.send_bytes(encode_write(0, "old"));
  const uint64_t token = receive_token(worker);
  // Neither TCP's acknowledgement nor the answer to another probe confirms it.
  worker.send_bytes(encode_answer(token - 1) + encode_answer(token + 1));
  std::this_thread::sleep_for(kSettleTime);
  EXPECT_FALSE(worker.has_input());
  EXPECT_EQ(other.read_range(0, 3), "new");
  worker.send_bytes(encode_answer(token));
  // That read has started after the first probe.
  worker.send_bytes(encode_answer(receive_token(worker)));
  EXPECT_EQ(worker.receive_error(), 0U);
  EXPECT_EQ(other.read_range(0, 3), "old");
}

TEST_F(ProbeTest, AnswerBehindTheLargestBacklogIsFound) {
  const RawPeer worker = open_with_probes();
  ASSERT_EQ(open_export("volume").read_range(0, 1), std::string(1, '\0'));
  worker.send_bytes(encode_write(0, "x"));
  const uint64_t token = receive_token(worker);
  worker.send_bytes(encode_write(kMiB, std::string(kMaxBytesBeforeProbeAnswer - sizeof(RequestHeader), 'y')));
  worker.send_bytes(encode_answer(token));
  EXPECT_EQ(worker.receive_error(), 0U);
  EXPECT_EQ(worker.receive_error(), 0U);
  EXPECT_EQ(worker.read_range(0, 1), "x");
}

TEST_F(ProbeTest, WriteToOtherBlocksNeedsNoProbe) {
  const RawPeer worker = open_with_probes();
  ASSERT_EQ(open_export("volume").read_range(0, 1), std::string(1, '\0'));
  worker.send_bytes(encode_write(1, "x"));
  const auto reply = worker.receive_message<SimpleReplyHeader>();
  EXPECT_EQ(reply.magic, SimpleReplyHeader().magic);
  EXPECT_EQ(reply.error, 0U);
}

TEST_F(ProbeTest, AnswerWithoutTheOptionIsAnUnknownCommand) {
  const RawPeer peer = open_export("volume");
  peer.send_bytes(encode_answer(1));
  EXPECT_EQ(peer.receive_error(), kErrorInvalid);
}

}  // namespace
}  // namespace ecvol::nbd
