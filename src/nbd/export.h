// What an NBD server serves.
#pragma once

#include <absl/container/inlined_vector.h>

#include <memory>
#include <optional>
#include <string>
#include <variant>
#include <vector>

#include "admission/request_order.h"
#include "admission/volume_admission.h"
#include "base/buffer.h"
#include "base/status.h"
#include "base/task.h"
#include "credentials/role.h"
#include "nbd/attachment_option.h"

namespace ecvol {

inline constexpr uint32_t kNbdMaxPayloadSize = 32 * kMiB;

struct NbdExtent {
  uint64_t length = 0;
  bool is_allocated = false;  // An unallocated extent reads as zeros.
};

struct NbdBitmapExtent {
  uint64_t length = 0;
  bool is_dirty = false;
};

struct NbdOverwriteExtent {
  uint64_t length = 0;
  std::optional<nbd::OverwriteAge> overwrite{};
};

struct NbdExportProperties {
  bool is_read_only = false;
  // A flush on one connection covers the completed writes of all.
  bool supports_multiple_connections = true;
  // write_zeroes() is always faster than writing the zeros.
  bool supports_fast_zero = false;
  // The event loop serves its other connections first.
  bool is_background = false;
  // write_bytes() has copied data up to this size when it first suspends, so the server reuses the buffer at once.
  // Such an export must admit every request at once, and have no RequestOrder.
  uint64_t max_immediate_write_size = 0;
  // The server receives a payload of kBlockSize bytes into a Block, and calls write_block().
  bool retains_blocks = false;
  // An idle peer sends a packet in each second, which NbdServer::has_responsive_peer() sees. A RequestOrder implies it.
  bool uses_keepalives = false;
};

enum class NbdCloseCause : uint8_t {
  kServer,             // The client may connect again.
  kTimeout,            // The peer stopped answering.
  kClientClose,        // The client closed or reset the connection without NBD_CMD_DISC.
  kDisconnectCommand,  // The client has finished.
};

// The data of a read reply, in files or memory that the export keeps.
struct NbdDirectRead {
  struct FileRange {
    int descriptor = -1;
    uint64_t offset = 0;
    uint64_t length = 0;
  };

  absl::InlinedVector<std::variant<Bytes, FileRange>, 1> parts;
  std::vector<Block> blocks;  // The memory of the parts that only this reply needs.
};

// One connection's handle. get_size(), get_executor() and get_properties() may be called on any executor. Requests
// start on get_executor(), and must finish there. Reads start in arrival order, and so do writes. The server has
// checked their range and access rights, and their length is not zero. It releases the handle after the last request,
// on any executor.
//
// Errors: kAborted closes the connection without a reply. kResourceExhausted is ENOSPC, kPermissionDenied is EPERM,
// kInvalidArgument and kOutOfRange are EINVAL, and all others are EIO.
class NbdExport {
 public:
  virtual ~NbdExport() = default;
  virtual uint64_t get_size() const = 0;
  // Must be an EventLoop. The connection moves there after the handshake.
  virtual Executor& get_executor() const = 0;
  virtual NbdExportProperties get_properties() const { return {}; }
  // Unless empty, the NBD_INFO_DESCRIPTION. Any executor may call it.
  virtual std::string get_description() const { return {}; }

  // For an export that has several names: the one under which its connections are listed and their memory is limited.
  virtual std::optional<std::string> get_canonical_name() const { return std::nullopt; }
  // The server closes a revoked connection in close_revoked_connections(). Any thread may call it.
  virtual bool is_revoked() const { return false; }

  // `transport` is valid between these two calls. The result is null if the export needs no order between connections.
  virtual std::shared_ptr<RequestOrder> handle_open(PeerTransport& /*transport*/) { return nullptr; }
  virtual void handle_close(NbdCloseCause /*cause*/) {}
  // The connection has closed while requests run. They get no reply, and handle_close() waits for them.
  virtual void abandon_requests() {}
  // The client has left without NBD_CMD_DISC, or the server has closed the connection. So a running request that has
  // had no effect may fail with kAborted.
  virtual void cancel_long_requests() {}

  // Every request but a flush passes one of these two before it starts. One request that modifies the export and one
  // that does not may wait at a time. The connection is not read while the former waits.
  virtual bool try_admit_request(RequestDemand /*demand*/) { return true; }
  virtual Task<Status> wait_for_admission(RequestDemand /*demand*/) { co_return Status(); }
  // Admission may then take any time, so a large request passes it before it gets memory or its payload is received.
  virtual bool is_rate_limited() const { return false; }
  // The waiting requests will not start, and no other follows, so the waits may end at once.
  virtual void cancel_admission() {}

  // A request has just waited for other connections, and so have those behind it in the socket.
  virtual void record_order_wait(Duration /*duration*/) {}
  // Precedes the call that starts a request, with no suspension in between. The client sent it no earlier than `time`.
  virtual void set_arrival_time(TimePoint /*time*/) {}
  virtual Task<Status> read_bytes(uint64_t offset, MutableBytes buffer) = 0;
  virtual Task<Status> write_bytes(uint64_t offset, Bytes data, bool force_unit_access) = 0;
  // The export may keep a reference to `block` in place of a copy.
  virtual Task<Status> write_block(uint64_t offset, const Block& block, bool force_unit_access) {
    return write_bytes(offset, block.get_bytes(), force_unit_access);
  }
  // Serves TRIM too.
  virtual Task<Status> write_zeroes(uint64_t offset, uint64_t length, bool force_unit_access) = 0;
  virtual Task<Status> flush_writes() = 0;
  // Consecutive extents from `offset` that cover a prefix of the range, or all of it.
  virtual Task<Result<std::vector<NbdExtent>>> get_allocation(uint64_t offset, uint64_t length) = 0;
  // The same for a result of NbdExportProvider::list_bitmaps(). An export with bitmaps has no RequestOrder.
  virtual Task<Result<std::vector<NbdBitmapExtent>>> read_bitmap(std::string /*name*/, uint64_t /*offset*/,
                                                                 uint64_t /*length*/) {
    co_return absl::InvalidArgumentError("this export has no bitmaps");
  }
  // The same for nbd::kCmdFlagOverwrites.
  virtual Result<std::vector<NbdOverwriteExtent>> list_overwrites(uint64_t /*offset*/, uint64_t /*length*/) {
    return absl::InvalidArgumentError("this export tracks no overwrites");
  }

  // Zero-copy reads. If the result has parts, the server awaits prepare_direct_read() instead of read_bytes(), and then
  // sends those parts.
  virtual NbdDirectRead locate_read(uint64_t /*offset*/, uint64_t /*length*/) { return {}; }
  virtual Task<Status> prepare_direct_read(uint64_t /*offset*/, uint64_t /*length*/) { co_return Status(); }
};

struct NbdClientInfo {
  // The PSK user name or the common name of the client certificate. Absent without TLS or without a certificate.
  std::optional<std::string> identity;
  std::string peer_address;
  bool is_loopback = false;
  bool is_encrypted = false;
  std::optional<Role> role{};  // Of the client certificate.
};

struct NbdOpenRequest {
  std::string name;  // Arbitrary bytes from the client, at most 4096.
  NbdClientInfo client;
  bool is_query = false;  // NBD_OPT_INFO: the handle only reports its size and properties.
};

// Called on the server's handshake loop. The tasks may finish on any executor.
class NbdExportProvider {
 public:
  virtual ~NbdExportProvider() = default;
  // The client receives the error's message. kPermissionDenied, kFailedPrecondition and kResourceExhausted are
  // NBD_REP_ERR_POLICY, kUnavailable and kAborted close the connection (so that the client retries), kUnimplemented is
  // NBD_REP_ERR_UNSUP, and all others are NBD_REP_ERR_UNKNOWN.
  virtual Task<Result<std::shared_ptr<NbdExport>>> open_export(NbdOpenRequest request) = 0;
  virtual Task<Result<std::vector<std::string>>> list_exports(NbdClientInfo client) = 0;
  // The names of an export's dirty bitmaps.
  virtual Task<Result<std::vector<std::string>>> list_bitmaps(NbdOpenRequest /*request*/) {
    co_return std::vector<std::string>();
  }
  virtual Task<Result<std::vector<nbd::AttachmentEntry>>> run_attachment_request(NbdClientInfo /*client*/,
                                                                                 nbd::AttachmentRequest /*request*/) {
    co_return absl::UnimplementedError("this server has no attachments");
  }
  virtual Result<nbd::Readiness> get_readiness(const NbdClientInfo& /*client*/) {
    return absl::UnimplementedError("this server has no standbys");
  }
  virtual Result<nbd::ControllerIdentity> get_controller_identity() {
    return absl::UnimplementedError("this server is no controller");
  }
  // For the errors of the functions above, failed TLS handshakes, and connections beyond the limit.
  virtual void report_refusal(const NbdClientInfo& /*client*/, const Status& /*reason*/) {}
};

}  // namespace ecvol
