// The engine's only access to storage. NBD disks, local block devices and simulated disks implement it.
//
// Durability contract: a completed write is volatile until a flush that was submitted after its completion succeeds on
// the same connection, unless it has force_unit_access. A flush on a kReserve connection also covers every write of the
// earlier reservations. Volatile writes may be lost, reordered or torn at 512 bytes.
// Requests that are outstanding together may execute in any order, and a read that overlaps a write may be torn.
#pragma once

#include <sys/uio.h>

#include <memory>
#include <span>
#include <string>
#include <vector>

#include "base/buffer.h"
#include "base/byte_range.h"
#include "base/status.h"
#include "base/task.h"

namespace ecvol {

enum class DiskOperation : uint8_t { kRead, kWrite, kWriteZeroes, kFlush };

inline constexpr uint64_t kMaxDiskTransferSize = 4 * kMiB;
inline constexpr uint64_t kMaxDiskZeroSize = kGiB;

// Gets a read's data in order, in whole blocks. It may change `part`, which is valid only during the call.
using ReadConsumer = absl::AnyInvocable<void(uint64_t offset_in_request, MutableBytes part)>;

// Whole blocks of a read that stay in a buffer of the connection. `bytes` may be changed, and is valid for as long as
// `owner` lives, even after the connection is destroyed. It belongs to the connection's executor.
struct LeasedPart {
  uint64_t offset = 0;  // In the request.
  MutableBytes bytes;
  std::shared_ptr<void> owner{};
};

// Returns an owner that keeps `buffers` allocated.
using BufferRetainer = absl::AnyInvocable<std::shared_ptr<const void>(std::span<const iovec> buffers) const>;

// The BufferRetainer for buffers each of which is the data of a Block.
inline std::shared_ptr<const void> retain_blocks(std::span<const iovec> buffers) {
  const auto blocks = std::make_shared<std::vector<Block>>();
  for (const iovec& buffer : buffers) {
    ECVOL_CHECK(buffer.iov_len == kBlockSize, buffer.iov_len);
    blocks->push_back(Block::share_data(static_cast<uint8_t*>(buffer.iov_base)));
  }
  return blocks;
}

// The request, its iovec array and the buffers stay valid until complete() is called.
struct DiskRequest {
  virtual ~DiskRequest() = default;
  // Called exactly once, on the connection's executor, and never inside submit() or close(). It may submit requests,
  // and close or destroy the connection. Errors:
  //   kDataLoss           media error; the connection stays usable
  //   kResourceExhausted  the backing store is full
  //   kPermissionDenied   the connection does not hold the reservation
  //   kUnavailable        the connection is lost; a write may still execute, until the next reservation
  virtual void complete(Status status) = 0;
  // Called when the disk has completed a part of the request and others remain. It must not use the connection.
  virtual void record_progress() {}

  DiskOperation operation = DiskOperation::kRead;
  bool force_unit_access = false;  // For kWrite and kWriteZeroes.
  bool prevents_merging = false;   // The request must not hang or fail because an adjacent one does.
  // Lends the buffers, so the connection may transfer them without a copy. If the request fails while the disk may
  // still access them, the connection calls this first, and later drops the result on its own executor. After a failure
  // the caller must not use the buffers, except to read those of a write.
  const BufferRetainer* retain_buffers = nullptr;
  uint64_t offset = 0;  // Offset, length, and each buffer's address and size are multiples of kBlockSize.
  uint64_t length = 0;
  std::span<const iovec> buffers;    // For kRead and kWrite: `length` bytes in at most 1024 buffers.
  ReadConsumer* consumer = nullptr;  // For kRead, instead of buffers, if the connection can stream.
  // With `consumer`: the connection may append any part here instead of passing it to the consumer.
  std::vector<LeasedPart>* leased_parts = nullptr;
  // Instead of `offset`, if the connection can scatter: the buffers belong to these ranges in order, and none spans
  // two. Each range executes as a request of its own, and the status is the first error.
  std::span<const ByteRange> ranges;
};

// What an operator needs to find a drive in its chassis. A field is empty where the kernel does not know it.
struct DriveIdentity {
  std::string model;
  std::string serial_number;
  std::string slot;  // The name of the PCIe slot or of the enclosure's bay.
  // The failure domains that a disk server reports. Both are empty for a local drive.
  std::string server{};
  std::string rack{};

  bool operator==(const DriveIdentity&) const = default;
};

// Belongs to the executor that opened it. It has no timeouts; the caller closes a connection that does not answer.
class DiskConnection {
 public:
  // Closes the connection. Outstanding requests still complete.
  virtual ~DiskConnection() = default;
  virtual uint64_t get_size() const = 0;
  // As of the time of connecting. It does not access the drive.
  virtual DriveIdentity get_drive_identity() const { return {}; }
  virtual bool can_stream_reads() const { return false; }
  virtual bool can_scatter() const { return false; }
  // Whether a request costs about as much as one block that it transfers. A message on a network costs far more.
  virtual bool is_local() const { return false; }
  // Whether the connection is known to be lost, which needs no outstanding request.
  virtual bool is_lost() const { return false; }
  // Requests that are submitted in one iteration of the event loop are sent as one batch. Queue depth is unlimited.
  virtual void submit(DiskRequest& request) = 0;
  // Completes outstanding and later requests with kUnavailable, without waiting for the disk. The disk may hold them
  // for ever, but no longer accesses their buffers, except lent ones. A late write stores the data that was
  // submitted, or a part of it.
  virtual void close() = 0;
};

enum class DiskAccess : uint8_t {
  kReadOnly,  // Needs no reservation and disturbs none.
  // Durably replaces the reservation by `reservation_key`. When the connection is returned, no write of an older
  // connection is executing or will execute, and every request on those connections fails, except on read-only ones.
  kReserve,
  kJoin,  // Shares the reservation. Fails with kPermissionDenied unless `reservation_key` is the current key.
};

enum class TrafficClass : uint8_t {
  kForeground,  // Tenant reads, data records and checkpoints: small and latency-sensitive.
  kDestage,     // Batches of random 4 KiB reads and writes, and intents.
  kBulk,        // Rebuild, catch-up, scrub and recovery.
};

struct DiskConnectOptions {
  DiskAccess access = DiskAccess::kReadOnly;
  uint64_t reservation_key = 0;  // Not zero for kReserve and kJoin.
  TrafficClass traffic_class = TrafficClass::kForeground;
  Duration timeout = 1s;
};

// Thread-safe.
class DiskConnector {
 public:
  virtual ~DiskConnector() = default;
  // Fails with kInvalidArgument for a malformed address, with kPermissionDenied for a local device that another process
  // holds, and with kUnavailable for an unreachable disk, at the latest after options.timeout. A kReserve attempt that
  // failed may still take effect later. A local drive that holds requests of a closed connection is unreachable, and if
  // they are from another process, that process holds it, even after its exit.
  virtual Task<Result<std::unique_ptr<DiskConnection>>> connect_disk(std::string address,
                                                                     DiskConnectOptions options) = 0;
  // Returns an address that keeps its device if `address` is a link that is later pointed at another one.
  virtual std::string resolve_path(const std::string& address) { return address; }
  // Returns the other local devices that may be the disk at `address`, such as `previous_address`. It accesses none.
  virtual std::vector<std::string> list_other_paths(const std::string& /*address*/,
                                                    const std::string& /*previous_address*/) {
    return {};
  }
  // Whether this or another process holds the local device, as each does until the drive has completed its requests.
  virtual Task<bool> is_path_held(std::string /*address*/, Duration /*timeout*/) { co_return false; }
};

}  // namespace ecvol
