// A server on loopback, with libnbd and raw sockets as its clients.
#pragma once

#include <libnbd.h>
#include <linux/sockios.h>
#include <poll.h>
#include <sys/ioctl.h>

#include "nbd/server.h"
#include "unit/io/test_support.h"
#include "unit/nbd/memory_export.h"
#include "unit/nbd/messages.h"

namespace ecvol::nbd {

struct LibnbdDeleter {
  void operator()(nbd_handle* handle) const { nbd_close(handle); }
};
using LibnbdHandle = std::unique_ptr<nbd_handle, LibnbdDeleter>;

// A blocking peer that sends exactly what the test says.
class RawPeer {
 public:
  explicit RawPeer(FileDescriptor socket) : socket_(std::move(socket)) {
    const timeval timeout{.tv_sec = kTestTimeout / 1s};
    setsockopt(socket_.get(), SOL_SOCKET, SO_RCVTIMEO, &timeout, sizeof(timeout));
  }

  int get_descriptor() const { return socket_.get(); }
  void send_bytes(const std::string& data) const {
    ASSERT_EQ(send(socket_.get(), data.data(), data.size(), MSG_NOSIGNAL), std::ssize(data));
  }
  // Returns fewer bytes if the connection ends.
  std::string receive_bytes(size_t length) const {
    std::string data(length, '\0');
    if (length > 0) data.resize(std::max<ssize_t>(recv(socket_.get(), data.data(), length, MSG_WAITALL), 0));
    return data;
  }
  template <WireMessage T>
  T receive_message() const {
    const std::string data = receive_bytes(sizeof(T));
    EXPECT_EQ(data.size(), sizeof(T));
    return FieldReader(data).read_field<T>();
  }
  // Returns the type of the option's last reply.
  uint32_t exchange_option(uint32_t option, const std::string& data = "") const {
    send_bytes(encode_option(option, data));
    while (true) {
      const auto header = receive_message<OptionReplyHeader>();
      receive_bytes(header.length);
      if (header.type != kRepInfo && header.type != kRepServer && header.type != kRepMetaContext) return header.type;
    }
  }
  uint32_t receive_error() const { return receive_message<SimpleReplyHeader>().error; }
  std::string read_range(uint64_t offset, uint32_t length) const {
    send_bytes(encode_request(Command::kRead, offset, length));
    return receive_error() == 0 ? receive_bytes(length) : "read failed";
  }
  bool has_input() const {
    pollfd entry{.fd = socket_.get(), .events = POLLIN};
    return poll(&entry, 1, 0) > 0;
  }
  // On a Unix socket: whether the other end has yet to receive something that was sent.
  bool has_unread_output() const {
    int byte_count = 0;
    return ioctl(socket_.get(), SIOCOUTQ, &byte_count) == 0 && byte_count > 0;
  }
  // True if the connection ends without another byte.
  bool wait_for_close() const {
    char byte = 0;
    const ssize_t result = recv(socket_.get(), &byte, 1, 0);
    return result == 0 || (result < 0 && errno == ECONNRESET);
  }
  void set_receive_buffer_size(int size) const {
    ASSERT_EQ(setsockopt(socket_.get(), SOL_SOCKET, SO_RCVBUF, &size, sizeof(size)), 0);
  }
  void close_output() const { shutdown(socket_.get(), SHUT_WR); }

 private:
  FileDescriptor socket_;
};

class ServerFixture : public testing::Test {
 protected:
  // How long a test waits before it asserts that something has not happened.
  static constexpr Duration kSettleTime = 100ms;

  ~ServerFixture() override {
    for (MemoryExport* handle : exports) handle->set_held(false);
    if (server != nullptr) handshake_loop.run_task(server->drain(0s));
  }

  void start_server(NbdServerOptions options = {}) {
    Listener listener = listen_on("127.0.0.1:0", /*allow_remote=*/false).value();
    address = listener.address;
    server = NbdServer::create(handshake_loop.get_loop(), provider, std::move(options)).value();
    server->add_listener(std::move(listener));
  }

  MemoryExport& add_export(const std::string& name, size_t size = kMiB, NbdExportProperties properties = {},
                           std::optional<std::string> owner = std::nullopt) {
    return *exports.emplace_back(
        &provider.add_export(name, export_loop.get_loop(), size, properties, std::move(owner)));
  }

  static LibnbdHandle create_libnbd(const std::string& export_name) {
    LibnbdHandle handle(nbd_create());
    nbd_set_export_name(handle.get(), export_name.c_str());
    nbd_set_strict_mode(handle.get(), 0);
    return handle;
  }
  bool connect_libnbd(const LibnbdHandle& handle) const {
    return nbd_connect_tcp(handle.get(), "127.0.0.1", std::to_string(get_port(address)).c_str()) == 0;
  }
  // `handle` must be in option mode.
  static std::vector<std::string> list_exports(const LibnbdHandle& handle) {
    std::vector<std::string> names;
    const auto add_name = [](void* list, const char* name, const char* /*description*/) {
      static_cast<std::vector<std::string>*>(list)->emplace_back(name);
      return 0;
    };
    EXPECT_GE(nbd_opt_list(handle.get(), {.callback = add_name, .user_data = &names}), 0) << nbd_get_error();
    return names;
  }

  RawPeer connect_socket() const {
    FileDescriptor descriptor(socket(AF_INET, SOCK_STREAM | SOCK_CLOEXEC, 0));
    EXPECT_EQ(connect(descriptor.get(), reinterpret_cast<const sockaddr*>(&address.storage), address.length), 0);
    configure_stream_socket(descriptor.get());
    return RawPeer(std::move(descriptor));
  }
  RawPeer start_handshake() const {
    RawPeer peer = connect_socket();
    peer.receive_message<Greeting>();
    peer.send_bytes(encode_client_flags());
    return peer;
  }
  RawPeer open_export(const std::string& name) const {
    RawPeer peer = start_handshake();
    EXPECT_EQ(peer.exchange_option(kOptGo, encode_string(name) + encode_messages(Uint16(0))), kRepAck);
    return peer;
  }
  [[nodiscard]] bool wait_for_connection_count(size_t count) const {
    return wait_until([&] { return server->list_connections().size() == count; });
  }

  TestLoop handshake_loop;
  TestLoop export_loop;
  MemoryExportProvider provider;
  std::vector<MemoryExport*> exports;
  std::unique_ptr<NbdServer> server;
  SocketAddress address;
};

}  // namespace ecvol::nbd
