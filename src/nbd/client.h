// A pipelined NBD client.
#pragma once

#include <sys/uio.h>

#include <functional>
#include <memory>
#include <span>
#include <string>

#include "base/byte_range.h"
#include "base/status.h"
#include "base/task.h"
#include "io/socket.h"
#include "nbd/client_handshake.h"

namespace ecvol {

using NbdCommand = nbd::Command;

// The request, its iovec array and the buffers stay valid until complete() is called.
struct NbdRequest {
  virtual ~NbdRequest() = default;
  // Called exactly once, on the client's event loop, and never inside submit() or close(). It may submit requests, and
  // close or destroy the client. Errors:
  //   kUnavailable        the connection is lost or closed; the outcome of a write is unknown
  //   kDataLoss           the server replied EIO
  //   kResourceExhausted  ENOSPC
  //   kPermissionDenied   EPERM
  //   kInvalidArgument    any other error reply, or a command or flag that the server did not advertise
  virtual void complete(Status status) = 0;
  // Called when one of `ranges` is answered and others are not. It must not use the client.
  virtual void record_progress() {}

  NbdCommand command = NbdCommand::kRead;  // Not kDisconnect.
  bool force_unit_access = false;
  uint64_t offset = 0;
  uint32_t length = 0;
  std::span<const iovec> buffers;  // For kRead and kWrite: exactly `length` bytes.
  // For kRead, instead of buffers: gets the data in order, in parts that are multiples of 4 KiB except for the last.
  absl::AnyInvocable<void(uint64_t offset_in_request, MutableBytes part)>* consumer = nullptr;
  // Instead of `offset`: sends one NBD request for each range, at most 65536. The buffers belong to the ranges in
  // order, and none spans two. The request completes when all are answered, with the first error.
  std::span<const ByteRange> ranges;
  // For kBlockStatus, which needs NbdClientOptions::uses_block_status: gets the extents of its context.
  std::vector<nbd::BlockDescriptor>* descriptors = nullptr;
  bool lists_overwrites = false;  // For kBlockStatus: sets kCmdFlagOverwrites.
};

struct NbdClientOptions {
  std::string export_name;
  Duration timeout = 5s;       // For the connection and the handshake. Requests have no timeout.
  bool is_background = false;  // The event loop serves its other connections first.
  nbd::ClientTls tls;
  // Negotiates base:allocation. The server must then answer each request with one structured reply chunk or a simple
  // reply, as this project's does.
  bool uses_block_status = false;
  // If set, the context is this dirty bitmap instead, and the handshake fails with kNotFound unless the export has it.
  std::string bitmap_name{};
  // If set, the client negotiates probes (attachment_option.h). It answers one if this returns true, and otherwise
  // resets the connection. It must not use the client.
  std::function<bool()> confirm_probe;
  // Optional. An answer has kCmdFlagUnsettled if this returns true.
  std::function<bool()> is_unsettled{};
  // Optional. It precedes the options that concern the export, and its error ends the handshake.
  std::function<Task<Status>(nbd::ClientHandshake&)> check_server{};
};

// Belongs to the EventLoop that connected it, and is destroyed there.
class NbdClient {
 public:
  // The errors are those of nbd::ClientHandshake.
  static Task<Result<std::unique_ptr<NbdClient>>> connect(HostPort address, NbdClientOptions options);
  // The same on a connected, non-blocking socket.
  static Task<Result<std::unique_ptr<NbdClient>>> negotiate(FileDescriptor socket, NbdClientOptions options);
  // Closes the connection. Outstanding requests still complete.
  ~NbdClient();

  const nbd::NegotiatedExport& get_export() const;
  uint64_t get_size() const;
  // Empty if the server sent no NBD_INFO_DESCRIPTION.
  const std::string& get_description() const;
  bool is_read_only() const;
  // False after close() and after the connection was lost.
  bool is_connected() const;
  // For detecting a dead server: the first sends a keepalive after every second of silence, and the second changes with
  // every packet from the server.
  void enable_frequent_keepalives();
  uint32_t query_received_segment_count() const;
  // Requests that are submitted in one iteration of the event loop are sent, in order, with one system call. Queue
  // depth is unlimited.
  void submit(NbdRequest& request);
  // Completes outstanding and later requests with kUnavailable, without waiting for the server.
  void close();

 private:
  class Connection;
  explicit NbdClient(std::shared_ptr<Connection> connection);

  std::shared_ptr<Connection> connection_;
};

// Submits one request with at most one buffer and waits for its completion.
Task<Status> execute_request(NbdClient& client, NbdCommand command, uint64_t offset, uint32_t length,
                             const void* buffer = nullptr, bool force_unit_access = false);
// The result is not empty, and covers a prefix of `range` or more.
Task<Result<std::vector<nbd::BlockDescriptor>>> query_block_status(NbdClient& client, ByteRange range);

}  // namespace ecvol
