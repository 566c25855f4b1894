// STARTTLS against libnbd. The certificates come from GnuTLS's certtool.
#include <absl/cleanup/cleanup.h>
#include <gmock/gmock.h>
#include <gnutls/gnutls.h>

#include <fstream>
#include <numeric>

#include "nbd/client.h"
#include "unit/nbd/server_fixture.h"

namespace ecvol::nbd {
namespace {

constexpr const char* kAliceKey = "00112233445566778899aabbccddeeff";
constexpr const char* kBobKey = "ffeeddccbbaa99887766554433221100";

class TlsTest : public ServerFixture {
 protected:
  TlsTest() {
    add_export("alice-volume", 8 * kMiB, {}, "alice");
    add_export("bob-volume", kMiB, {}, "bob");
    add_export("public");
  }

  std::string write_file(const std::string& name, const std::string& content) const {
    std::ofstream(directory_.get_path(name)) << content;
    return directory_.get_path(name);
  }

  std::string write_server_keys() const {
    return write_file("server.psk", fmt::format("\xEF\xBB\xBF{}:{}\r\n\r\nbob:{}", "alice", kAliceKey, kBobKey));
  }

  // Writes <name>-key.pem and <name>-cert.pem. An empty `authority` makes the certificate self-signed.
  void create_certificate(const std::string& name, const std::string& authority, const std::string& settings) const {
    write_file("template", settings + "\nexpiration_days = 2\nsigning_key\n");
    const std::string signer = authority.empty() ? "--generate-self-signed"
                                                 : fmt::format(
                                                       "--generate-certificate --load-ca-certificate {0}-cert.pem "
                                                       "--load-ca-privkey {0}-key.pem",
                                                       authority);
    const std::string command = fmt::format(
        "cd '{0}' && mkdir -p $(dirname {1}) && (certtool --generate-privkey --key-type ecdsa --outfile {1}-key.pem && "
        "certtool {2} --load-privkey {1}-key.pem --template template --outfile {1}-cert.pem) >certtool.log 2>&1",
        directory_.get_path(""), name, signer);
    ASSERT_EQ(std::system(command.c_str()), 0) << command;
  }

  NbdTlsOptions create_server_certificate() const {
    create_certificate("ca", "", "cn = authority\nca\ncert_signing_key");
    create_certificate("server", "ca", "cn = 127.0.0.1\nip_address = 127.0.0.1\ntls_www_server");
    return {.certificate_file = directory_.get_path("server-cert.pem"),
            .key_file = directory_.get_path("server-key.pem"),
            .ca_file = directory_.get_path("ca-cert.pem")};
  }

  LibnbdHandle create_psk_client(const std::string& export_name, const char* user, const char* key) const {
    LibnbdHandle client = create_libnbd(export_name);
    nbd_set_tls(client.get(), LIBNBD_TLS_REQUIRE);
    nbd_set_tls_username(client.get(), user);
    nbd_set_tls_psk_file(client.get(), write_file("client.psk", fmt::format("{}:{}\n", user, key)).c_str());
    return client;
  }

  // The client presents <subdirectory>/client-cert.pem, if that exists.
  LibnbdHandle create_certificate_client(const std::string& export_name, const std::string& subdirectory) const {
    const std::filesystem::path path = directory_.get_path(subdirectory);
    std::filesystem::create_directory(path);
    std::filesystem::copy(directory_.get_path("ca-cert.pem"), path, std::filesystem::copy_options::skip_existing);
    LibnbdHandle client = create_libnbd(export_name);
    nbd_set_tls(client.get(), LIBNBD_TLS_REQUIRE);
    nbd_set_tls_certificates(client.get(), path.c_str());
    return client;
  }

  // Reads one block with this project's client.
  ErrorCode read_with_client(const NbdClientTlsOptions& tls, const std::string& server_name = "127.0.0.1") {
    return export_loop
        .run_task(read_first_block({.export_name = "alice-volume",
                                    .timeout = kTestTimeout,
                                    .tls = {load_client_tls_credentials(tls).value(), server_name}}))
        .code();
  }
  // Writes and reads each of `lengths` through a Unix socket with the smallest send buffer. Nothing else uses the
  // connection, so a request ends only if its sender notices by itself that the socket has space again.
  Task<Status> transfer_through_small_buffer(std::vector<uint32_t> lengths) const {
    Result<FileDescriptor> socket = co_await connect_to({get_path("socket")}, get_time() + kTestTimeout);
    ECVOL_CO_RETURN_IF_ERROR(socket.status());
    const int buffer_size = 1;
    EXPECT_EQ(setsockopt(socket->get(), SOL_SOCKET, SO_SNDBUF, &buffer_size, sizeof(buffer_size)), 0);
    const NbdClientTlsOptions tls{.psk_file = write_server_keys(), .user_name = "alice"};
    const NbdClientOptions options{
        .export_name = "alice-volume", .timeout = kTestTimeout, .tls = {load_client_tls_credentials(tls).value(), ""}};
    const Result<std::unique_ptr<NbdClient>> client = co_await NbdClient::negotiate(*std::move(socket), options);
    ECVOL_CO_RETURN_IF_ERROR(client.status());
    for (const uint32_t length : lengths) {
      const std::string expected = make_random_bytes(length, length);
      std::string actual(length, '\0');
      ECVOL_CO_RETURN_IF_ERROR(co_await execute_request(**client, Command::kWrite, 0, length, expected.data()));
      ECVOL_CO_RETURN_IF_ERROR(co_await execute_request(**client, Command::kRead, 0, length, actual.data()));
      EXPECT_TRUE(actual == expected) << "length=" << length;
    }
    co_return Status();
  }
  std::string get_path(const std::string& name) const { return directory_.get_path(name); }

 private:
  Task<Status> read_first_block(NbdClientOptions options) const {
    const Result<std::unique_ptr<NbdClient>> client =
        co_await NbdClient::connect({"127.0.0.1", get_port(address)}, options);
    if (!client.ok()) co_return client.status();
    std::string block(kBlockSize, '\0');
    co_return co_await execute_request(**client, Command::kRead, 0, block.size(), block.data());
  }

  TemporaryDirectory directory_;
};

TEST_F(TlsTest, SendsTheLastRecordWhereverTheSocketFills) {
  start_server({.tls = {.psk_file = write_server_keys(), .is_required = true}});
  server->add_listener(listen_on(make_unix_address(get_path("socket")).value()).value());
  // The buffer takes 4,480 bytes, so these fill it at every offset from the end of a request.
  std::vector<uint32_t> lengths(4480);
  std::iota(lengths.begin(), lengths.end(), 4400);
  for (uint32_t length = 16 * kKiB; length < kMiB; length += 16'001) lengths.push_back(length);
  EXPECT_EQ(export_loop.run_task(transfer_through_small_buffer(lengths)), Status());
}

TEST_F(TlsTest, TransfersDataUnderAPreSharedKey) {
  start_server({.tls = {.psk_file = write_server_keys(), .is_required = true}});
  const LibnbdHandle client = create_psk_client("alice-volume", "alice", kAliceKey);
  ASSERT_TRUE(connect_libnbd(client)) << nbd_get_error();
  for (const size_t length : {size_t{1}, size_t{16'385}, 8 * kMiB}) {
    const std::string expected = make_random_bytes(length, length);
    std::string actual(length, '\0');
    ASSERT_EQ(nbd_pwrite(client.get(), expected.data(), length, 0, 0), 0) << nbd_get_error();
    ASSERT_EQ(nbd_pread(client.get(), actual.data(), length, 0, 0), 0) << nbd_get_error();
    EXPECT_TRUE(actual == expected) << "length=" << length;
  }
  EXPECT_EQ(server->list_connections().at(0).client.identity, "alice");
  EXPECT_EQ(nbd_shutdown(client.get(), 0), 0) << nbd_get_error();
  EXPECT_TRUE(wait_for_connection_count(0));
}

TEST_F(TlsTest, NegotiatesAesUnderAPreSharedKey) {
  start_server({.tls = {.psk_file = write_server_keys()}});
  std::string log;
  const auto append_message = [](void* text, const char* /*context*/, const char* message) {
    static_cast<std::string*>(text)->append(message);
    return 0;
  };
  const LibnbdHandle client = create_psk_client("public", "alice", kAliceKey);
  nbd_set_debug_callback(client.get(), {.callback = append_message, .user_data = &log});
  nbd_set_debug(client.get(), true);
  ASSERT_TRUE(connect_libnbd(client)) << nbd_get_error();
  EXPECT_THAT(log, testing::HasSubstr("cipher AES-128-GCM"));
}

// Each write needs a probe, and the first one has a backlog of encrypted input behind it.
TEST_F(TlsTest, ConnectionsThatWriteTheSameRangeInTurnAreConfirmed) {
  start_server({.tls = {.psk_file = write_server_keys()}});
  const std::array clients = {create_psk_client("alice-volume", "alice", kAliceKey),
                              create_psk_client("alice-volume", "alice", kAliceKey)};
  for (const LibnbdHandle& client : clients) ASSERT_TRUE(connect_libnbd(client)) << nbd_get_error();
  std::string actual(kMiB, '\0');
  for (size_t index = 1; index <= 6; ++index) {
    nbd_handle* const writer = clients[index % 2].get();
    const std::string expected = make_random_bytes(kMiB, index);
    for (int count = 0; count < 3; ++count) ASSERT_GT(nbd_aio_pwrite(writer, expected.data(), kMiB, 0, {}, 0), 0);
    ASSERT_EQ(nbd_pwrite(writer, expected.data(), kMiB, 0, 0), 0) << nbd_get_error();
    ASSERT_EQ(nbd_pread(clients[(index + 1) % 2].get(), actual.data(), kMiB, 0, 0), 0) << nbd_get_error();
    EXPECT_TRUE(actual == expected) << "index=" << index;
  }
}

TEST_F(TlsTest, PassesTheIdentityToTheProvider) {
  start_server({.tls = {.psk_file = write_server_keys()}});
  const LibnbdHandle client = create_psk_client("alice-volume", "bob", kBobKey);
  nbd_set_opt_mode(client.get(), true);
  ASSERT_TRUE(connect_libnbd(client)) << nbd_get_error();
  EXPECT_EQ(list_exports(client), (std::vector<std::string>{"bob-volume", "public"}));
  EXPECT_EQ(nbd_opt_go(client.get()), -1);
  EXPECT_TRUE(connect_libnbd(create_libnbd("public")));
  EXPECT_FALSE(connect_libnbd(create_libnbd("bob-volume")));
}

TEST_F(TlsTest, RefusesAWrongKeyOrUser) {
  start_server({.tls = {.psk_file = write_server_keys()}});
  EXPECT_FALSE(connect_libnbd(create_psk_client("public", "alice", kBobKey)));
  EXPECT_FALSE(connect_libnbd(create_psk_client("public", "carol", kBobKey)));
}

TEST_F(TlsTest, RequiredModeRefusesPlainText) {
  start_server({.tls = {.psk_file = write_server_keys(), .is_required = true}});
  const RawPeer client = start_handshake();
  EXPECT_EQ(client.exchange_option(kOptList), kRepErrTlsReqd);
  EXPECT_EQ(client.exchange_option(kOptGo, encode_string("public") + encode_messages(Uint16(0))), kRepErrTlsReqd);
  client.send_bytes(encode_option(kOptExportName, "public"));
  EXPECT_TRUE(client.wait_for_close());
}

TEST_F(TlsTest, AcceptsOnlyCertificatesOfTheAuthority) {
  NbdTlsOptions options = create_server_certificate();
  options.psk_file = write_server_keys();
  start_server({.tls = options});
  create_certificate("signed/client", "ca", "cn = alice\ntls_www_client");
  create_certificate("other-ca", "", "cn = authority\nca\ncert_signing_key");
  create_certificate("foreign/client", "other-ca", "cn = alice\ntls_www_client");
  EXPECT_TRUE(connect_libnbd(create_certificate_client("alice-volume", "signed"))) << nbd_get_error();
  EXPECT_FALSE(connect_libnbd(create_certificate_client("bob-volume", "signed")));
  EXPECT_FALSE(connect_libnbd(create_certificate_client("public", "foreign")));
  EXPECT_FALSE(connect_libnbd(create_certificate_client("public", "anonymous")));
  EXPECT_TRUE(connect_libnbd(create_psk_client("bob-volume", "bob", kBobKey))) << nbd_get_error();
}

TEST_F(TlsTest, ClientVerifiesTheServer) {
  start_server({.tls = create_server_certificate()});
  create_certificate("client", "ca", "cn = alice\ntls_www_client");
  create_certificate("other-ca", "", "cn = authority\nca\ncert_signing_key");
  NbdClientTlsOptions tls{.ca_file = get_path("ca-cert.pem"),
                          .certificate_file = get_path("client-cert.pem"),
                          .key_file = get_path("client-key.pem")};
  EXPECT_EQ(read_with_client(tls), ErrorCode::kOk);
  EXPECT_EQ(read_with_client(tls, "127.0.0.2"), ErrorCode::kUnauthenticated);
  tls.ca_file = get_path("other-ca-cert.pem");
  EXPECT_EQ(read_with_client(tls), ErrorCode::kUnauthenticated);
  EXPECT_EQ(read_with_client({.psk_file = write_server_keys(), .user_name = "alice"}), ErrorCode::kUnauthenticated);
}

TEST_F(TlsTest, ClientNeverFallsBackToPlainText) {
  start_server();
  EXPECT_EQ(read_with_client({.psk_file = write_server_keys(), .user_name = "alice"}), ErrorCode::kUnauthenticated);
}

// RFC 8446, section 4.6.3.
TEST_F(TlsTest, AnswersARequestedKeyUpdate) {
  start_server({.tls = create_server_certificate()});
  create_certificate("client", "ca", "cn = alice\ntls_www_client");
  const RawPeer peer = start_handshake();
  ASSERT_EQ(peer.exchange_option(kOptStartTls), kRepAck);
  gnutls_session_t session = nullptr;
  gnutls_certificate_credentials_t credentials = nullptr;
  gnutls_init(&session, GNUTLS_CLIENT);
  gnutls_certificate_allocate_credentials(&credentials);
  const absl::Cleanup release_session = [&] {
    gnutls_deinit(session);
    gnutls_certificate_free_credentials(credentials);
  };
  gnutls_certificate_set_x509_key_file(credentials, get_path("client-cert.pem").c_str(),
                                       get_path("client-key.pem").c_str(), GNUTLS_X509_FMT_PEM);
  gnutls_credentials_set(session, GNUTLS_CRD_CERTIFICATE, credentials);
  gnutls_set_default_priority(session);
  gnutls_transport_set_int(session, peer.get_descriptor());
  ASSERT_EQ(gnutls_handshake(session), 0);
  const auto get_server_key = [&] {
    gnutls_datum_t key{};
    gnutls_record_get_state(session, /*read=*/1, nullptr, nullptr, &key, nullptr);
    return std::string(key.data, key.data + key.size);
  };
  const std::string first_key = get_server_key();
  ASSERT_EQ(gnutls_session_key_update(session, GNUTLS_KU_PEER), 0);
  const std::string option = encode_option(kOptStructuredReply, "");
  ASSERT_EQ(gnutls_record_send(session, option.data(), option.size()), std::ssize(option));
  OptionReplyHeader reply;
  ssize_t length = gnutls_record_recv(session, &reply, sizeof(reply));
  if (length == GNUTLS_E_AGAIN) length = gnutls_record_recv(session, &reply, sizeof(reply));
  EXPECT_EQ(length, sizeof(reply));
  EXPECT_NE(get_server_key(), first_key);
}

TEST_F(TlsTest, WithoutAnAuthorityCertificatesGiveNoIdentity) {
  NbdTlsOptions options = create_server_certificate();
  options.ca_file.clear();
  start_server({.tls = options});
  create_certificate("signed/client", "ca", "cn = alice\ntls_www_client");
  EXPECT_TRUE(connect_libnbd(create_certificate_client("public", "signed"))) << nbd_get_error();
  EXPECT_FALSE(connect_libnbd(create_certificate_client("alice-volume", "signed")));
}

TEST_F(TlsTest, NamesUnusableSettings) {
  const auto get_error = [](const NbdTlsOptions& options) {
    return get_message(load_tls_credentials(options).status());
  };
  EXPECT_THAT(get_error({.is_required = true}), testing::HasSubstr("TLS is required"));
  EXPECT_THAT(get_error({.psk_file = write_file("bad.psk", "a:00\nb:xyz\n")}), testing::HasSubstr("line 2"));
  EXPECT_THAT(get_error({.certificate_file = write_file("cert.pem", "text")}), testing::HasSubstr("cert.pem"));
  EXPECT_THAT(
      get_error({.certificate_file = write_file("cert.pem", "text"), .key_file = write_file("key.pem", "text")}),
      testing::HasSubstr("key.pem"));
}

TEST_F(TlsTest, OptionalModeRequestsTlsForAnExportThatNeedsAnIdentity) {
  start_server({.tls = {.psk_file = write_server_keys()}});
  const RawPeer client = start_handshake();
  for (const uint32_t option : {kOptInfo, kOptGo}) {
    EXPECT_EQ(client.exchange_option(option, encode_string("bob-volume") + encode_messages(Uint16(0))), kRepErrTlsReqd);
  }
}

TEST_F(TlsTest, NeedsTheFixedNewstyleHandshake) {
  start_server({.tls = {.psk_file = write_server_keys()}});
  const auto connect_without_flags = [this] {
    RawPeer client = connect_socket();
    client.receive_message<Greeting>();
    client.send_bytes(encode_messages(Uint32(0)));
    return client;
  };
  EXPECT_EQ(connect_without_flags().exchange_option(kOptStartTls), kRepErrPolicy);
  ASSERT_TRUE(server->set_tls_options({.psk_file = write_server_keys(), .is_required = true}).ok());
  handshake_loop.run_function([] { return 0; });  // Waits until the options apply.
  EXPECT_TRUE(connect_without_flags().wait_for_close());
}

TEST_F(TlsTest, ServesTheRequestsBeforeADisconnectCommand) {
  start_server({.tls = {.psk_file = write_server_keys()}, .max_requests_per_connection = 1});
  MemoryExport& volume = add_export("volume");
  const LibnbdHandle client = create_psk_client("volume", "alice", kAliceKey);
  ASSERT_TRUE(connect_libnbd(client)) << nbd_get_error();
  volume.set_held(true);
  for (const char* data : {"a", "b", "c"}) ASSERT_GT(nbd_aio_pwrite(client.get(), data, 1, 0, {}, 0), 0);
  ASSERT_EQ(nbd_aio_disconnect(client.get(), 0), 0) << nbd_get_error();
  shutdown(nbd_aio_get_fd(client.get()), SHUT_WR);
  std::this_thread::sleep_for(kSettleTime);
  volume.set_held(false);
  ASSERT_TRUE(wait_for_connection_count(0));
  EXPECT_EQ(open_export("volume").read_range(0, 1), "c");
}

}  // namespace
}  // namespace ecvol::nbd
