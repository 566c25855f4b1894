// Feeds arbitrary bytes to the NBD server or client over a socket pair. The first byte selects the target, the valid
// handshake that precedes the input, and the size of the pieces in which it arrives.
#include <sys/socket.h>

#include "base/task_group.h"
#include "nbd/client.h"
#include "nbd/server.h"
#include "unit/nbd/memory_export.h"
#include "unit/nbd/messages.h"

namespace ecvol::nbd {
namespace {

struct FuzzInput {
  bool is_for_client = false;
  std::string prefix;
  std::string data;
  size_t piece_size = 0;
};

FuzzInput parse_input(Bytes bytes) {
  FuzzInput input{.data = std::string(bytes.begin() + 1, bytes.end()), .piece_size = size_t{5} << (bytes[0] >> 5 << 1)};
  const std::string name = encode_string("");
  const std::string go = encode_option(kOptGo, name + encode_messages(Uint16(0)));
  switch (bytes[0] % 8) {
    case 1:
      input.prefix = encode_client_flags() + encode_messages(Uint64(kOptionMagic));
      break;
    case 2:
      input.prefix = encode_client_flags() + go + encode_messages(Uint32(kRequestMagic));
      break;
    case 3:
      input.prefix =
          encode_client_flags() + encode_option(kOptStructuredReply) +
          encode_option(kOptSetMetaContext, name + encode_messages(Uint32(1)) + encode_string(kAllocationContext)) + go;
      break;
    case 4:
      input.prefix = encode_client_flags() + encode_option(kOptExportName, "r");
      break;
    case 5:
      input.is_for_client = true;
      input.prefix = encode_messages(Greeting{.flags = kFlagFixedNewstyle});
      break;
    case 6:
      input.is_for_client = true;
      input.prefix = encode_server_handshake(kMiB);
      break;
    default:
      input.is_for_client = bytes[0] % 8 == 7;
  }
  return input;
}

// Discards what the target sends, until it has been silent for `iteration_count` loop iterations.
Task<> discard_output(int socket, int iteration_count) {
  static std::array<char, 256 * kKiB> buffer;
  for (int silent_count = 0; silent_count < iteration_count; ++silent_count) {
    co_await yield_execution();
    if (recv(socket, buffer.data(), buffer.size(), 0) > 0) silent_count = 0;
  }
}

Task<> act_as_peer(FileDescriptor socket, const FuzzInput& input) {
  send(socket.get(), input.prefix.data(), input.prefix.size(), MSG_NOSIGNAL);
  co_await discard_output(socket.get(), 4);
  for (size_t offset = 0; offset < input.data.size(); offset += input.piece_size) {
    const std::string piece = input.data.substr(offset, input.piece_size);
    if (send(socket.get(), piece.data(), piece.size(), MSG_NOSIGNAL) < 0) co_return;
    co_await discard_output(socket.get(), 1);
  }
  co_await discard_output(socket.get(), 4);
}

Task<> run_server(FileDescriptor socket, TaskGroup& peer) {
  EventLoop& loop = EventLoop::get_current();
  MemoryExportProvider provider;
  provider.add_export("", loop, 128 * kKiB, {.supports_fast_zero = true});
  provider.add_export("r", loop, kBlockSize, {.is_read_only = true});
  const NbdServerOptions options{
      .max_bytes_per_turn = 16 * kKiB, .max_requests_per_connection = 3, .guaranteed_bytes_per_connection = 16 * kKiB};
  const std::unique_ptr<NbdServer> server = NbdServer::create(loop, provider, options).value();
  server->add_connection(std::move(socket));
  co_await peer.join();
  co_await server->drain(0s);
}

// It returns only if every request completes.
Task<> run_client(FileDescriptor socket) {
  const Result<std::unique_ptr<NbdClient>> client = co_await NbdClient::negotiate(std::move(socket), {});
  if (!client.ok()) co_return;
  std::vector<std::vector<uint8_t>> buffers;
  std::vector<Task<Status>> requests;
  for (const auto& [command, length] : {std::pair{Command::kRead, 1},
                                        {Command::kWrite, 9},
                                        {Command::kRead, 700},
                                        {Command::kFlush, 0},
                                        {Command::kRead, 70'000}}) {
    requests.push_back(execute_request(**client, command, 0, length, buffers.emplace_back(length).data()));
  }
  co_await run_all(std::move(requests));
}

DetachedTask run_input(EventLoop& loop, FuzzInput input) {
  co_await switch_to(loop);
  int sockets[2];
  ECVOL_CHECK(socketpair(AF_UNIX, SOCK_STREAM | SOCK_NONBLOCK, 0, sockets) == 0);
  TaskGroup peer;
  peer.spawn(act_as_peer(FileDescriptor(sockets[0]), input));
  if (input.is_for_client) {
    co_await run_client(FileDescriptor(sockets[1]));
  } else {
    co_await run_server(FileDescriptor(sockets[1]), peer);
  }
  co_await peer.join();
  loop.stop();
}

}  // namespace
}  // namespace ecvol::nbd

extern "C" int LLVMFuzzerTestOneInput(const uint8_t* data, size_t size) {
  static ecvol::EventLoop* const loop = ecvol::EventLoop::create().value().release();
  if (size == 0) return 0;
  ecvol::nbd::run_input(*loop, ecvol::nbd::parse_input({data, size}));
  loop->run();
  return 0;
}
