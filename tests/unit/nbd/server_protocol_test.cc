// The server against libnbd, an independent implementation, and against malformed messages.
#include "unit/nbd/server_fixture.h"

namespace ecvol::nbd {
namespace {

class ServerProtocolTest : public ServerFixture {
 protected:
  ServerProtocolTest() { start_server(); }
};

// The parameter says whether the client requests structured replies.
class ReplyFormatTest : public ServerProtocolTest, public testing::WithParamInterface<bool> {
 protected:
  LibnbdHandle open_libnbd(const std::string& name) {
    LibnbdHandle handle = create_libnbd(name);
    nbd_set_request_structured_replies(handle.get(), GetParam());
    EXPECT_TRUE(connect_libnbd(handle)) << nbd_get_error();
    EXPECT_EQ(nbd_get_structured_replies_negotiated(handle.get()), GetParam());
    return handle;
  }
};
INSTANTIATE_TEST_SUITE_P(SimpleAndStructured, ReplyFormatTest, testing::Bool());

int get_errno(int result) {
  return result == 0 ? 0 : nbd_get_errno();
}

TEST_P(ReplyFormatTest, TransfersAnyAlignmentUpToTheMaximumSize) {
  add_export("volume", 33 * kMiB);
  const LibnbdHandle client = open_libnbd("volume");
  for (const size_t length : {size_t{1}, size_t{511}, size_t{4096}, size_t{70'001}, size_t{kNbdMaxPayloadSize}}) {
    const std::string expected = make_random_bytes(length, length);
    std::string actual(length, '\0');
    ASSERT_EQ(nbd_pwrite(client.get(), expected.data(), length, length % 9973, 0), 0) << nbd_get_error();
    ASSERT_EQ(nbd_pread(client.get(), actual.data(), length, length % 9973, 0), 0) << nbd_get_error();
    EXPECT_TRUE(actual == expected) << "length=" << length;
  }
}

TEST_F(ServerProtocolTest, ClosesAConnectionWithAProxyHeader) {
  const RawPeer proxy = connect_socket();
  proxy.receive_message<Greeting>();
  proxy.send_bytes("PROXY TCP4 192.0.2.1 192.0.2.2 40000 10809\r\n");
  EXPECT_TRUE(proxy.wait_for_close());
}

TEST_F(ServerProtocolTest, RefusesAttachmentRequestsThatAreMalformedOrUnsupported) {
  const RawPeer peer = start_handshake();
  const std::string request = encode_attachment_request({.host = {"host", "machine"}});
  EXPECT_EQ(peer.exchange_option(kOptAttachment, request.substr(1)), kRepErrInvalid);
  EXPECT_EQ(peer.exchange_option(kOptAttachment, std::string(kMaxOptionLength, '[')), kRepErrInvalid);
  EXPECT_EQ(peer.exchange_option(kOptAttachment, request), kRepErrUnsup);
  EXPECT_EQ(peer.exchange_option(kOptProbes, "data"), kRepErrInvalid);
}

TEST_P(ReplyFormatTest, ServesFlushFuaTrimAndZeroes) {
  const MemoryExport& volume = add_export("volume");
  const LibnbdHandle client = open_libnbd("volume");
  std::string data = "abcdefgh";
  EXPECT_EQ(nbd_pwrite(client.get(), data.data(), 8, 0, LIBNBD_CMD_FLAG_FUA), 0);
  EXPECT_EQ(nbd_flush(client.get(), 0), 0);
  EXPECT_EQ(volume.sync_count, 2);
  EXPECT_EQ(nbd_trim(client.get(), 2, 1, 0), 0);
  EXPECT_EQ(nbd_zero(client.get(), 2, 5, LIBNBD_CMD_FLAG_NO_HOLE), 0);
  EXPECT_EQ(nbd_pread(client.get(), data.data(), 8, 0, LIBNBD_CMD_FLAG_FUA), 0);
  EXPECT_EQ(data, std::string("a\0\0de\0\0h", 8));
}

TEST_P(ReplyFormatTest, RejectsInvalidRequestsAndKeepsTheConnection) {
  const MemoryExport& volume = add_export("volume", 34 * kMiB);
  const LibnbdHandle client = open_libnbd("volume");
  const uint64_t size = volume.get_size();
  std::string data(kNbdMaxPayloadSize + 1, 'x');
  EXPECT_EQ(get_errno(nbd_pwrite(client.get(), data.data(), 300'000, size - 1, 0)), ENOSPC);
  EXPECT_EQ(get_errno(nbd_zero(client.get(), 2, size - 1, 0)), ENOSPC);
  EXPECT_EQ(get_errno(nbd_trim(client.get(), 2, size - 1, 0)), EINVAL);
  EXPECT_EQ(get_errno(nbd_pread(client.get(), data.data(), 2, UINT64_MAX, 0)), EINVAL);
  EXPECT_EQ(get_errno(nbd_pread(client.get(), data.data(), data.size(), 0, 0)), EINVAL);
  EXPECT_EQ(get_errno(nbd_pwrite(client.get(), data.data(), data.size(), 0, 0)), EINVAL);
  EXPECT_EQ(get_errno(nbd_pwrite(client.get(), data.data(), 1, 0, 1 << 9)), EINVAL);
  EXPECT_EQ(get_errno(nbd_cache(client.get(), 1, 0, 0)), EINVAL);
  EXPECT_EQ(volume.started_count, 0);
  EXPECT_EQ(nbd_pread(client.get(), data.data(), 1, size - 1, 0), 0);
}

TEST_P(ReplyFormatTest, RefusesChangesToAReadOnlyExport) {
  const MemoryExport& volume = add_export("volume", kMiB, {.is_read_only = true});
  const LibnbdHandle client = open_libnbd("volume");
  EXPECT_EQ(nbd_is_read_only(client.get()), 1);
  EXPECT_EQ(get_errno(nbd_pwrite(client.get(), "x", 1, 0, 0)), EPERM);
  EXPECT_EQ(get_errno(nbd_zero(client.get(), 1, 0, 0)), EPERM);
  EXPECT_EQ(get_errno(nbd_trim(client.get(), 1, 0, 0)), EPERM);
  EXPECT_EQ(volume.started_count, 0);
}

TEST_P(ReplyFormatTest, TranslatesExportErrors) {
  MemoryExport& volume = add_export("volume");
  const LibnbdHandle client = open_libnbd("volume");
  for (const auto& [code, expected] : {std::pair{ErrorCode::kUnavailable, EIO},
                                       {ErrorCode::kDataLoss, EIO},
                                       {ErrorCode::kResourceExhausted, ENOSPC},
                                       {ErrorCode::kPermissionDenied, EPERM},
                                       {ErrorCode::kOk, 0}}) {
    volume.result_code = code;
    char byte = 0;
    EXPECT_EQ(get_errno(nbd_pread(client.get(), &byte, 1, 0, 0)), expected);
    EXPECT_EQ(get_errno(nbd_pwrite(client.get(), &byte, 1, 0, 0)), expected);
  }
}

TEST_F(ServerProtocolTest, ListsAndDescribesExports) {
  add_export("first", 2 * kMiB);
  add_export("second", kMiB, {.supports_multiple_connections = false});
  const LibnbdHandle client = create_libnbd("missing");
  nbd_set_opt_mode(client.get(), true);
  ASSERT_TRUE(connect_libnbd(client));
  EXPECT_EQ(list_exports(client), (std::vector<std::string>{"first", "second"}));
  EXPECT_EQ(get_errno(nbd_opt_go(client.get())), ENOENT);
  nbd_set_export_name(client.get(), "second");
  ASSERT_EQ(nbd_opt_info(client.get()), 0);
  EXPECT_EQ(nbd_can_multi_conn(client.get()), 0);
  nbd_set_export_name(client.get(), "first");
  ASSERT_EQ(nbd_opt_go(client.get()), 0);
  EXPECT_EQ(nbd_get_size(client.get()), 2 * kMiB);
  EXPECT_EQ(nbd_can_multi_conn(client.get()), 1);
  EXPECT_EQ(nbd_get_block_size(client.get(), LIBNBD_SIZE_MINIMUM), 1);
  EXPECT_EQ(nbd_get_block_size(client.get(), LIBNBD_SIZE_MAXIMUM), kNbdMaxPayloadSize);
}

TEST_F(ServerProtocolTest, ServesClientsThatOnlyKnowExportName) {
  add_export("volume");
  for (const uint32_t flags : {0U, LIBNBD_HANDSHAKE_FLAG_NO_ZEROES}) {
    const LibnbdHandle client = create_libnbd("volume");
    nbd_set_handshake_flags(client.get(), flags);
    ASSERT_TRUE(connect_libnbd(client)) << nbd_get_error();
    EXPECT_EQ(nbd_pwrite(client.get(), "x", 1, 0, 0), 0);
  }
}

TEST_F(ServerProtocolTest, ReportsAllocation) {
  add_export("volume");
  const LibnbdHandle client = create_libnbd("volume");
  nbd_add_meta_context(client.get(), LIBNBD_CONTEXT_BASE_ALLOCATION);
  ASSERT_TRUE(connect_libnbd(client));
  ASSERT_EQ(nbd_pwrite(client.get(), "xy", 2, 3 * kBlockSize - 1, 0), 0);
  const auto query_extents = [&client](uint32_t flags) {
    std::vector<uint32_t> entries;
    const auto store_entries = [](void* list, const char*, uint64_t, uint32_t* values, size_t count, int*) {
      static_cast<std::vector<uint32_t>*>(list)->assign(values, values + count);
      return 0;
    };
    EXPECT_EQ(nbd_block_status(client.get(), 20'000, 0, {.callback = store_entries, .user_data = &entries}, flags), 0);
    return entries;
  };
  EXPECT_EQ(query_extents(0), (std::vector<uint32_t>{8192, 3, 8192, 0, 3616, 3}));
  EXPECT_EQ(query_extents(LIBNBD_CMD_FLAG_REQ_ONE), (std::vector<uint32_t>{8192, 3}));
}

TEST_F(ServerProtocolTest, ContinuesTheHandshakeAfterAnInvalidOption) {
  constexpr uint32_t kOptExtendedHeaders = 11;
  const RawPeer client = start_handshake();
  EXPECT_EQ(client.exchange_option(kOptExtendedHeaders), kRepErrUnsup);
  EXPECT_EQ(client.exchange_option(12345, "data"), kRepErrUnsup);
  EXPECT_EQ(client.exchange_option(kOptList, "data"), kRepErrInvalid);
  EXPECT_EQ(client.exchange_option(kOptGo, encode_messages(Uint32(UINT32_MAX))), kRepErrInvalid);
  EXPECT_EQ(client.exchange_option(kOptGo, encode_string("a") + encode_messages(Uint16(9))), kRepErrInvalid);
  EXPECT_EQ(client.exchange_option(kOptSetMetaContext, encode_string("") + encode_messages(Uint32(0))), kRepErrInvalid);
  EXPECT_EQ(client.exchange_option(kOptStartTls), kRepErrPolicy);
  EXPECT_EQ(client.exchange_option(kOptAbort), kRepAck);
  EXPECT_TRUE(client.wait_for_close());
}

TEST_F(ServerProtocolTest, ClosesOnUnparsableInput) {
  add_export("volume");
  for (const std::string& input : {std::string(16, 'x'), encode_messages(OptionHeader{.length = UINT32_MAX})}) {
    const RawPeer client = start_handshake();
    client.send_bytes(input);
    EXPECT_TRUE(client.wait_for_close());
  }
  const RawPeer client = open_export("volume");
  client.send_bytes(std::string(sizeof(RequestHeader), 'x'));
  EXPECT_TRUE(client.wait_for_close());
}

TEST_F(ServerProtocolTest, ParsesRequestsThatArriveOneByteAtATime) {
  add_export("volume");
  const RawPeer client = open_export("volume");
  for (const char byte : encode_write(5, "text")) {
    client.send_bytes({byte});
    std::this_thread::sleep_for(200us);
  }
  EXPECT_EQ(client.receive_error(), 0);
  EXPECT_EQ(client.read_range(5, 4), "text");
}

TEST_F(ServerProtocolTest, EscapesBytesThatAProtocolStringMustNotContain) {
  const RawPeer client = start_handshake();
  client.send_bytes(encode_option(kOptGo, encode_string(std::string("a\0\xff", 3)) + encode_messages(Uint16(0))));
  EXPECT_EQ(client.receive_bytes(client.receive_message<OptionReplyHeader>().length), R"(no export 'a\x00\xff')");
}

}  // namespace
}  // namespace ecvol::nbd
