#include "nbd/client.h"

#include <fcntl.h>

#include <deque>

#include "nbd/attachment_option.h"
#include "unit/nbd/server_fixture.h"

namespace ecvol::nbd {
namespace {

// Transfers `data` in buffers of `buffer_size` bytes.
struct TestRequest final : NbdRequest {
  TestRequest(Command request_command, uint64_t request_offset, std::string content, size_t buffer_size = SIZE_MAX)
      : data(std::move(content)) {
    for (size_t position = 0; position < data.size(); position += parts.back().iov_len) {
      parts.push_back({&data[position], std::min(buffer_size, data.size() - position)});
    }
    command = request_command;
    offset = request_offset;
    length = data.size();
    buffers = parts;
  }
  void complete(Status status) override {
    if (on_complete) on_complete();
    result.set_value(status.code());
  }
  ErrorCode wait_for_result() { return result.get_future().get(); }

  std::string data;
  std::vector<iovec> parts;
  std::function<void()> on_complete;
  std::promise<ErrorCode> result;
};

// A read whose consumer collects the parts, and then overwrites them as it may.
struct StreamedRead {
  explicit StreamedRead(uint32_t length) {
    request.length = length;
    request.consumer = &consumer;
  }

  TestRequest request{Command::kRead, 0, ""};
  std::string data;
  absl::AnyInvocable<void(uint64_t, MutableBytes)> consumer = [this](uint64_t offset, MutableBytes part) {
    EXPECT_EQ(offset, data.size());
    EXPECT_TRUE(part.size() % kBlockSize == 0 || offset + part.size() == request.length) << "offset=" << offset;
    data.append(part.begin(), part.end());
    std::ranges::fill(part, 0xee);
  };
};

// Three ranges of two, one and three buffers, which hold one byte each.
struct ScatteredRequest {
  ScatteredRequest(Command command, std::string content) : request(command, 0, std::move(content), 1) {
    request.ranges = kRanges;
    request.on_complete = [this] { ++completion_count; };
  }

  static constexpr std::array<ByteRange, 3> kRanges{{{8192, 2}, {0, 1}, {4096, 3}}};
  using Headers = std::array<RequestHeader, kRanges.size()>;
  TestRequest request;
  std::atomic<int> completion_count = 0;
};

std::string encode_reply(const RequestHeader& header, uint32_t error = 0) {
  return encode_messages(SimpleReplyHeader{.error = error, .cookie = header.cookie});
}

class ClientTest : public ServerFixture {
 protected:
  ~ClientTest() override {
    loop.run_function([this] { client.reset(); });
  }

  Status connect_client(const std::string& name, Duration timeout = kTestTimeout) {
    auto result =
        loop.run_task(NbdClient::connect({"127.0.0.1", get_port(address)}, {.export_name = name, .timeout = timeout}));
    if (!result.ok()) return result.status();
    client = std::move(*result);
    return {};
  }

  // The test plays the server.
  RawPeer connect_to_raw_server(const std::string& handshake = encode_server_handshake(kGiB),
                                NbdClientOptions options = {}) {
    options.timeout = kTestTimeout;
    int sockets[2];
    ECVOL_CHECK(socketpair(AF_UNIX, SOCK_STREAM, 0, sockets) == 0 && fcntl(sockets[1], F_SETFL, O_NONBLOCK) == 0);
    RawPeer peer{FileDescriptor(sockets[0])};
    peer.send_bytes(handshake);
    auto result = loop.run_task(NbdClient::negotiate(FileDescriptor(sockets[1]), options));
    if (result.ok()) client = std::move(*result);
    peer.receive_message<Uint32>();
    peer.receive_bytes(peer.receive_message<OptionHeader>().length);
    return peer;
  }

  // With structured replies and probes.
  RawPeer connect_as_agent(std::function<bool()> confirm_probe = [] { return true; }) {
    std::string handshake = encode_server_handshake(kGiB);
    handshake.insert(sizeof(Greeting),
                     encode_messages(OptionReplyHeader{.option = kOptProbes, .type = kRepAck},
                                     OptionReplyHeader{.option = kOptStructuredReply, .type = kRepAck},
                                     OptionReplyHeader{.option = kOptSetMetaContext, .type = kRepAck}));
    RawPeer peer =
        connect_to_raw_server(handshake, {.uses_block_status = true, .confirm_probe = std::move(confirm_probe)});
    for (int index = 0; index < 3; ++index) peer.receive_bytes(peer.receive_message<OptionHeader>().length);
    return peer;
  }

  void submit_requests(std::deque<TestRequest>& requests) {
    loop.run_function([&] {
      for (TestRequest& request : requests) client->submit(request);
    });
  }

  ScatteredRequest::Headers submit_scattered_read(const RawPeer& peer, ScatteredRequest& read) {
    loop.run_function([&] { client->submit(read.request); });
    return peer.receive_message<ScatteredRequest::Headers>();
  }

  // Returns when the client has taken `data` from the socket, so that it gets the next piece separately.
  static void send_piece(const RawPeer& peer, const std::string& data) {
    peer.send_bytes(data);
    ASSERT_TRUE(wait_until([&] { return !peer.has_unread_output(); }));
  }

  TestLoop loop;
  std::unique_ptr<NbdClient> client;
};

TEST_F(ClientTest, ReceivesChunksAndProbesByteByByte) {
  const RawPeer peer = connect_as_agent();
  std::deque<TestRequest> requests;
  std::vector<BlockDescriptor> descriptors;
  requests.emplace_back(Command::kRead, 5, "xx");
  requests.emplace_back(Command::kRead, 0, "x");
  requests.emplace_back(Command::kBlockStatus, 0, "").descriptors = &descriptors;
  submit_requests(requests);
  const auto headers = peer.receive_message<std::array<RequestHeader, 3>>();
  const std::string replies =
      encode_messages(StructuredReplyHeader{.type = kReplyTypeError, .cookie = headers[1].cookie, .length = 8},
                      Uint32(kErrorNoSpace), Uint16(2)) +
      "no" +
      encode_messages(Probe{.token = 7},
                      StructuredReplyHeader{.type = kReplyTypeBlockStatus, .cookie = headers[2].cookie, .length = 12},
                      Uint32(1), BlockDescriptor{512, kStateHole},
                      StructuredReplyHeader{.type = kReplyTypeOffsetData, .cookie = headers[0].cookie, .length = 10},
                      Uint64(5)) +
      "ab";
  for (const char byte : replies) send_piece(peer, std::string(1, byte));
  EXPECT_EQ(requests[0].wait_for_result(), ErrorCode::kOk);
  EXPECT_EQ(requests[0].data, "ab");
  EXPECT_EQ(requests[1].wait_for_result(), ErrorCode::kResourceExhausted);
  EXPECT_EQ(requests[2].wait_for_result(), ErrorCode::kOk);
  EXPECT_EQ(uint32_t{descriptors.at(0).length}, 512U);
  const auto answer = peer.receive_message<RequestHeader>();
  EXPECT_EQ(answer.get_command(), kCommandProbeAnswer);
  EXPECT_EQ(uint64_t{answer.cookie}, 7U);
}

TEST_F(ClientTest, ChunkThatDoesNotFillAReadEndsTheConnection) {
  struct Chunk {
    uint16_t flags = kReplyFlagDone;
    uint16_t type = kReplyTypeOffsetData;
    uint32_t length = 10;
    uint64_t offset = 0;
  };
  for (const Chunk& chunk : std::vector<Chunk>{{.flags = 0},
                                               {.length = 9},
                                               {.length = 11},
                                               {.length = 4},
                                               {.offset = 1},
                                               {.type = kReplyTypeNone, .length = 0},
                                               {.type = kReplyTypeError},
                                               {.type = kReplyTypeBlockStatus, .length = 12}}) {
    loop.run_function([this] { client.reset(); });
    const RawPeer peer = connect_as_agent();
    std::deque<TestRequest> requests;
    requests.emplace_back(Command::kRead, 0, "xx");
    submit_requests(requests);
    const uint64_t cookie = peer.receive_message<RequestHeader>().cookie;
    peer.send_bytes(
        encode_messages(
            StructuredReplyHeader{.flags = chunk.flags, .type = chunk.type, .cookie = cookie, .length = chunk.length},
            Uint64(chunk.offset)) +
        "abcdefgh");
    EXPECT_EQ(requests[0].wait_for_result(), ErrorCode::kUnavailable);
  }
}

TEST_F(ClientTest, UnconfirmedProbeGetsNoAnswer) {
  const RawPeer peer = connect_as_agent([] { return false; });
  std::deque<TestRequest> requests;
  requests.emplace_back(Command::kFlush, 0, "");
  submit_requests(requests);
  peer.receive_message<RequestHeader>();
  peer.send_bytes(encode_messages(Probe{.token = 1}));
  EXPECT_TRUE(peer.wait_for_close());
  EXPECT_EQ(requests[0].wait_for_result(), ErrorCode::kUnavailable);
}

TEST_F(ClientTest, PipelinesVectoredRequestsOfMixedSizes) {
  start_server();
  add_export("volume", 64 * kMiB);
  ASSERT_TRUE(connect_client("volume").ok());
  EXPECT_EQ(client->get_size(), 64 * kMiB);
  std::mt19937_64 generator(1);
  std::deque<TestRequest> writes;
  std::deque<TestRequest> reads;
  for (uint64_t offset = 0; writes.size() < 2000; offset += writes.back().length) {
    const size_t length = 1 + generator() % (writes.size() % 100 == 0 ? 2 * kMiB : 9000);
    writes.emplace_back(Command::kWrite, offset, make_random_bytes(length, offset), 500 + generator() % 4000);
    reads.emplace_back(Command::kRead, offset, std::string(length, '\0'), 500 + generator() % 4000);
  }
  submit_requests(writes);
  submit_requests(reads);
  for (size_t index = 0; index < writes.size(); ++index) {
    EXPECT_EQ(writes[index].wait_for_result(), ErrorCode::kOk);
    EXPECT_EQ(reads[index].wait_for_result(), ErrorCode::kOk);
    EXPECT_TRUE(reads[index].data == writes[index].data) << "index=" << index;
  }
}

TEST_F(ClientTest, ReportsWhyTheHandshakeFailed) {
  start_server();
  add_export("private", kMiB, {}, "owner");
  EXPECT_EQ(connect_client("missing").code(), ErrorCode::kNotFound);
  EXPECT_EQ(connect_client("private").code(), ErrorCode::kPermissionDenied);
  server->set_traffic_suspended(true);
  EXPECT_EQ(connect_client("missing", 20ms).code(), ErrorCode::kUnavailable);
}

TEST_F(ClientTest, MatchesRepliesInAnyOrder) {
  const RawPeer peer = connect_to_raw_server();
  std::deque<TestRequest> requests;
  for (int index = 0; index < 3; ++index) requests.emplace_back(Command::kRead, 0, "?");
  submit_requests(requests);
  const auto headers = peer.receive_message<std::array<RequestHeader, 3>>();
  peer.send_bytes(encode_messages(SimpleReplyHeader{.cookie = headers[2].cookie}) + "c" +
                  encode_messages(SimpleReplyHeader{.error = kErrorIo, .cookie = headers[1].cookie},
                                  SimpleReplyHeader{.cookie = headers[0].cookie}) +
                  "a");
  EXPECT_EQ(requests[0].wait_for_result(), ErrorCode::kOk);
  EXPECT_EQ(requests[1].wait_for_result(), ErrorCode::kDataLoss);
  EXPECT_EQ(requests[2].wait_for_result(), ErrorCode::kOk);
  EXPECT_EQ(requests[0].data + requests[1].data + requests[2].data, "a?c");
}

TEST_F(ClientTest, ScatteredWriteSendsEachRangeWithItsBuffers) {
  const RawPeer peer = connect_to_raw_server();
  ScatteredRequest write(Command::kWrite, "abcdef");
  write.request.force_unit_access = true;
  loop.run_function([&] { client->submit(write.request); });
  std::string payloads;
  std::string replies;
  for (const ByteRange& range : ScatteredRequest::kRanges) {
    const auto header = peer.receive_message<RequestHeader>();
    EXPECT_EQ((ByteRange{header.offset, header.length}), range);
    EXPECT_EQ(header.flags, kCmdFlagFua);
    payloads += peer.receive_bytes(header.length) + ";";
    replies.insert(0, encode_reply(header));
  }
  EXPECT_EQ(payloads, "ab;c;def;");
  peer.send_bytes(replies);
  EXPECT_EQ(write.request.wait_for_result(), ErrorCode::kOk);
}

TEST_F(ClientTest, ScatteredReadsMatchInterleavedRepliesInAnyOrder) {
  const RawPeer peer = connect_to_raw_server();
  ScatteredRequest first(Command::kRead, "??????");
  ScatteredRequest second(Command::kRead, "??????");
  const auto first_headers = submit_scattered_read(peer, first);
  const auto second_headers = submit_scattered_read(peer, second);
  const std::string replies = encode_reply(first_headers[2]) + "def" + encode_reply(second_headers[1]) + "C" +
                              encode_reply(first_headers[0]) + "ab" + encode_reply(second_headers[2]) + "DEF" +
                              encode_reply(second_headers[0]) + "AB";
  for (const char byte : replies) send_piece(peer, {byte});
  EXPECT_EQ(second.request.wait_for_result(), ErrorCode::kOk);
  EXPECT_EQ(first.completion_count, 0);
  peer.send_bytes(encode_reply(first_headers[1]) + "c");
  EXPECT_EQ(first.request.wait_for_result(), ErrorCode::kOk);
  EXPECT_EQ(first.request.data + second.request.data, "abcdefABCDEF");
}

TEST_F(ClientTest, ScatteredReadReportsTheFirstErrorAfterItsLastReply) {
  const RawPeer peer = connect_to_raw_server();
  ScatteredRequest failed(Command::kRead, "??????");
  const auto headers = submit_scattered_read(peer, failed);
  send_piece(peer, encode_reply(headers[1], kErrorIo) + encode_reply(headers[0], kErrorNoSpace));
  loop.run_function([&] { EXPECT_EQ(failed.completion_count, 0); });
  peer.send_bytes(encode_reply(headers[2]) + "def");
  EXPECT_EQ(failed.request.wait_for_result(), ErrorCode::kDataLoss);
  EXPECT_EQ(failed.request.data, "???def");

  // The next request reuses the slot, without its error.
  ScatteredRequest next(Command::kRead, "??????");
  const auto next_headers = submit_scattered_read(peer, next);
  peer.send_bytes(encode_reply(next_headers[0]) + "ab" + encode_reply(next_headers[1]) + "c" +
                  encode_reply(next_headers[2]) + "def");
  EXPECT_EQ(next.request.wait_for_result(), ErrorCode::kOk);
  EXPECT_EQ(next.request.data, "abcdef");
}

TEST_F(ClientTest, DuplicateReplyDoesNotCompleteAnotherRange) {
  const RawPeer peer = connect_to_raw_server();
  ScatteredRequest read(Command::kRead, "??????");
  const auto headers = submit_scattered_read(peer, read);
  peer.send_bytes(encode_reply(headers[0]) + "ab" + encode_reply(headers[1]) + "c" + encode_reply(headers[0]) + "xy");
  EXPECT_EQ(read.request.wait_for_result(), ErrorCode::kUnavailable);
  EXPECT_EQ(read.request.data, "abc???");
  EXPECT_TRUE(peer.wait_for_close());
}

TEST_F(ClientTest, DuplicateReplyDoesNotMatchTheNextRequestInItsSlot) {
  const RawPeer peer = connect_to_raw_server();
  ScatteredRequest first(Command::kRead, "??????");
  const auto headers = submit_scattered_read(peer, first);
  const std::string replies =
      encode_reply(headers[0]) + "ab" + encode_reply(headers[1]) + "c" + encode_reply(headers[2]) + "def";
  peer.send_bytes(replies);
  EXPECT_EQ(first.request.wait_for_result(), ErrorCode::kOk);
  ScatteredRequest second(Command::kRead, "??????");
  submit_scattered_read(peer, second);
  peer.send_bytes(replies);
  EXPECT_EQ(second.request.wait_for_result(), ErrorCode::kUnavailable);
  EXPECT_EQ(second.request.data, "??????");
}

TEST_F(ClientTest, FailsAReadWhosePayloadIsCutOff) {
  const RawPeer peer = connect_to_raw_server();
  std::deque<TestRequest> requests;
  requests.emplace_back(Command::kRead, 0, "????");
  submit_requests(requests);
  peer.send_bytes(encode_messages(SimpleReplyHeader{.cookie = peer.receive_message<RequestHeader>().cookie}) + "ab");
  peer.close_output();
  EXPECT_EQ(requests[0].wait_for_result(), ErrorCode::kUnavailable);
}

// Two connections of one thread share the stream buffer, and take turns with pieces of any length.
TEST_F(ClientTest, StreamsReadsWhoseRepliesAreCutAtAnyByte) {
  struct Connection {
    RawPeer peer;
    std::unique_ptr<NbdClient> client;
    std::deque<StreamedRead> reads;
    std::string replies;
  };
  std::deque<Connection> connections;
  for (uint64_t seed = 0; seed < 2; ++seed) {
    RawPeer peer = connect_to_raw_server();
    Connection& connection = connections.emplace_back(std::move(peer), std::move(client));
    for (const uint32_t length : {4096, 1, 300'000, 4095, 128 * 1024, 4097, 132 * 1024, 8192, 12'289, 20, 65'536}) {
      StreamedRead& read = connection.reads.emplace_back(length);
      loop.run_function([&] { connection.client->submit(read.request); });
      connection.replies +=
          encode_messages(SimpleReplyHeader{.cookie = connection.peer.receive_message<RequestHeader>().cookie}) +
          make_random_bytes(length, length + seed);
    }
  }
  std::mt19937_64 generator(1);
  while (!connections[0].replies.empty() || !connections[1].replies.empty()) {
    for (Connection& connection : connections) {
      const size_t length = 1 + generator() % std::array{8, 200, 5000, 5000, 20'000}[generator() % 5];
      send_piece(connection.peer, connection.replies.substr(0, length));
      connection.replies.erase(0, length);
    }
  }
  for (uint64_t seed = 0; seed < 2; ++seed) {
    for (StreamedRead& read : connections[seed].reads) {
      const uint32_t length = read.request.length;
      EXPECT_EQ(read.request.wait_for_result(), ErrorCode::kOk);
      EXPECT_TRUE(read.data == make_random_bytes(length, length + seed)) << "length=" << length;
    }
  }
  loop.run_function([&] { connections.clear(); });
}

TEST_F(ClientTest, StreamsAReplyThatIsCutNearEachBoundary) {
  const RawPeer peer = connect_to_raw_server();
  const size_t header_size = sizeof(SimpleReplyHeader);
  for (const size_t boundary : {size_t{3}, header_size, header_size + kBlockSize, header_size + 128 * kKiB}) {
    for (size_t cut = boundary - 2; cut <= boundary + 2; ++cut) {
      StreamedRead read(128 * kKiB + 100);
      loop.run_function([&] { client->submit(read.request); });
      const std::string expected = make_random_bytes(read.request.length, cut);
      const std::string reply =
          encode_messages(SimpleReplyHeader{.cookie = peer.receive_message<RequestHeader>().cookie}) + expected;
      send_piece(peer, reply.substr(0, cut));
      send_piece(peer, reply.substr(cut));
      EXPECT_EQ(read.request.wait_for_result(), ErrorCode::kOk);
      EXPECT_TRUE(read.data == expected) << "cut=" << cut;
    }
  }
}

TEST_F(ClientTest, StreamsOnlyWholeBlocksOfAPayloadThatIsCutOff) {
  const RawPeer peer = connect_to_raw_server();
  StreamedRead read(3 * kBlockSize);
  loop.run_function([&] { client->submit(read.request); });
  const std::string payload = make_random_bytes(2 * kBlockSize - 1, 1);
  peer.send_bytes(encode_messages(SimpleReplyHeader{.cookie = peer.receive_message<RequestHeader>().cookie}) + payload);
  peer.close_output();
  EXPECT_EQ(read.request.wait_for_result(), ErrorCode::kUnavailable);
  EXPECT_TRUE(read.data == payload.substr(0, kBlockSize));
}

TEST_F(ClientTest, RejectsAReplyToAWriteThatIsStillBeingSent) {
  const RawPeer peer = connect_to_raw_server();
  std::deque<TestRequest> requests;
  requests.emplace_back(Command::kWrite, 0, std::string(16 * kMiB, 'x'));
  submit_requests(requests);
  peer.send_bytes(encode_messages(SimpleReplyHeader{.cookie = peer.receive_message<RequestHeader>().cookie}));
  EXPECT_EQ(requests[0].wait_for_result(), ErrorCode::kUnavailable);
}

TEST_F(ClientTest, CompletionMayDestroyTheClient) {
  const RawPeer peer = connect_to_raw_server();
  std::deque<TestRequest> requests;
  for (int index = 0; index < 2; ++index) requests.emplace_back(Command::kWrite, 0, "x");
  requests[0].on_complete = [this] { client.reset(); };
  submit_requests(requests);
  std::string replies;
  for (int index = 0; index < 2; ++index) {
    replies += encode_messages(SimpleReplyHeader{.cookie = peer.receive_message<RequestHeader>().cookie});
    peer.receive_bytes(1);
  }
  peer.send_bytes(replies);
  EXPECT_EQ(requests[0].wait_for_result(), ErrorCode::kOk);
  EXPECT_EQ(requests[1].wait_for_result(), ErrorCode::kUnavailable);
}

TEST_F(ClientTest, CloseCompletesOutstandingAndLaterRequestsAfterItReturns) {
  const RawPeer peer = connect_to_raw_server();
  TestRequest outstanding(Command::kRead, 0, "?");
  TestRequest later(Command::kRead, 0, "?");
  bool has_returned = false;
  outstanding.on_complete = later.on_complete = [&has_returned] { EXPECT_TRUE(has_returned); };
  loop.run_function([&] {
    client->submit(outstanding);
    client->close();
    client->submit(later);
    has_returned = true;
  });
  EXPECT_EQ(outstanding.wait_for_result(), ErrorCode::kUnavailable);
  EXPECT_EQ(later.wait_for_result(), ErrorCode::kUnavailable);
}

TEST_F(ClientTest, AbortsARefusedHandshake) {
  const RawPeer peer = connect_to_raw_server(encode_messages(
      Greeting{.flags = kFlagFixedNewstyle}, OptionReplyHeader{.option = kOptGo, .type = kRepErrUnknown}));
  EXPECT_EQ(client, nullptr);
  EXPECT_EQ(peer.receive_message<OptionHeader>().option, kOptAbort);
}

TEST_F(ClientTest, SendsOnlyAdvertisedCommandsAndFlags) {
  const RawPeer peer = connect_to_raw_server(encode_server_handshake(kGiB, /*flags=*/0));
  std::deque<TestRequest> requests;
  for (const Command command : {Command::kFlush, Command::kTrim, Command::kWriteZeroes})
    requests.emplace_back(command, 0, "");
  requests.emplace_back(Command::kWrite, 0, "x").force_unit_access = true;
  submit_requests(requests);
  for (TestRequest& request : requests) EXPECT_EQ(request.wait_for_result(), ErrorCode::kInvalidArgument);
  EXPECT_FALSE(peer.has_input());
}

TEST_F(ClientTest, DisconnectsFromAServerThatIsShuttingDown) {
  const RawPeer peer = connect_to_raw_server();
  std::deque<TestRequest> requests;
  requests.emplace_back(Command::kRead, 0, "?");
  submit_requests(requests);
  peer.send_bytes(encode_messages(
      SimpleReplyHeader{.error = kErrorShutdown, .cookie = peer.receive_message<RequestHeader>().cookie}));
  EXPECT_EQ(requests[0].wait_for_result(), ErrorCode::kUnavailable);
  EXPECT_TRUE(peer.wait_for_close());
}

}  // namespace
}  // namespace ecvol::nbd
