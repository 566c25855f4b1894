// A tenant's view of one volume.
#pragma once

#include <functional>
#include <map>
#include <string>
#include <vector>

#include "base/buffer.h"
#include "base/status.h"
#include "base/task.h"
#include "engine/volume/attachment.h"
#include "engine/volume/snapshot_info.h"

namespace ecvol {

// Durable settings that the engine stores for its users. Their encoding has at most 3 KiB.
using VolumeAttributes = std::map<std::string, std::string>;
// A volume that has this attribute cannot be deleted.
inline constexpr char kProtectedAttribute[] = "protected";
// A volume that has this attribute is frozen: its content and its size never change. Only the engine sets it.
inline constexpr char kTemplateAttribute[] = "template";

struct VolumeInfo {
  std::string name;
  uint64_t size_bytes = 0;
  uint64_t allocated_bytes = 0;
  uint32_t open_count = 0;
  std::string identity;  // "<set UUID>:<volume id>". No other volume ever has it, and a rename keeps it.
  VolumeAttributes attributes;
  AttachmentList attachments;  // A volume with an active one cannot be deleted.
  // The clients that had opened an earlier volume by this name, and may still be running (V6).
  std::vector<std::string> former_name_holders;
  bool has_unknown_former_holders = false;  // The catalog's header, which lists them, is lost or outdated.
  // This volume's earlier names, each with a client that had opened it by that name.
  std::vector<std::pair<std::string, std::string>> retired_name_holders;
  std::string template_name;  // Empty unless the volume is a clone whose template is listed.
  uint32_t clone_count = 0;
  std::vector<SnapshotInfo> snapshots;  // Oldest first.
  bool has_pending_snapshot = false;    // Its creation is in progress.
  uint64_t snapshot_bytes = 0;          // The extents of their undo logs.
  uint64_t snapshot_space_bytes = 0;    // Those, and all that is reserved for them.
  uint64_t snapshot_reserve_bytes = 0;
  bool has_snapshot_reserve = false;       // Snapshots may expire if `snapshot_bytes` have to exceed the reserve.
  bool has_unprotected_snapshots = false;  // The set lacks the space that would keep them from expiring.
  std::string rollback_name;               // The snapshot of an unfinished rollback, during which the volume is closed.
};

// What a filter sees of a volume. Unlike a VolumeInfo, it costs no allocation.
struct VolumeView {
  uint32_t id = 0;  // The low bits of the number in its identity.
  const std::string& name;
  const VolumeAttributes& attributes;
  const AttachmentList& attachments;
  bool has_retired_name_holders = false;
};
using VolumeFilter = std::function<bool(const VolumeView&)>;

// Changes the `attributes` or the `attachments` of its argument or removes holders from its two lists, or returns the
// reason to leave them.
using AttributeEditor = std::function<Status(VolumeInfo&)>;

struct AllocationRun {
  uint64_t length = 0;
  bool is_allocated = false;  // An unallocated run reads as zeros.
};

struct ChangeRun {
  uint64_t length = 0;
  bool is_changed = false;  // An unchanged run has the same content at both times.
};

// An open volume. It may be used and released on any executor, and requests are cheapest on get_executor(). The handle
// and the buffers must outlive the requests. Offsets and lengths may have any alignment. A write is durable when it
// succeeds, and is atomic up to the set's maximum request size (32 MiB). Overlapping writes that start on one executor
// take effect in that order. Errors:
//   kOutOfRange       the range ends after get_size()
//   kInvalidArgument  a read or write is larger than the maximum request size
//   kUnavailable      the I/O timeout expired. A write waits longer while other writes keep committing.
//   kPermissionDenied a write to a template or a snapshot
//   kNotFound         the snapshot is deleted or has expired
//   kDataLoss         the range has a bad block
//   kAborted          the controller is no longer active. The handle stays unusable, and a server closes the client's
//                     connection without a reply, so that the client repeats the request on the active controller.
class Volume {
 public:
  virtual ~Volume() = default;
  virtual const std::string& get_identity() const = 0;
  virtual uint64_t get_size() const = 0;
  virtual Executor& get_executor() const = 0;
  // The I/O timeout of these four includes `queue_duration`, for which the request has waited in the caller.
  virtual Task<Status> read_bytes(uint64_t offset, MutableBytes buffer, Duration queue_duration = {}) = 0;
  virtual Task<Status> write_bytes(uint64_t offset, Bytes data, Duration queue_duration = {}) = 0;
  // The volume may keep a reference to `block` in place of a copy, so its content must not change afterwards.
  virtual Task<Status> write_block(uint64_t offset, const Block& block, Duration queue_duration) {
    return write_bytes(offset, block.get_bytes(), queue_duration);
  }
  // Serves TRIM too. `length` is unlimited. Extents that are zeroed whole become unallocated a moment later,
  // unless a template has data in them.
  virtual Task<Status> write_zeroes(uint64_t offset, uint64_t length, Duration queue_duration = {}) = 0;
  // Nobody waits for this handle's replies any more. Its trims and zero writes that have not taken effect yet, and
  // later ones, may fail with kAborted.
  virtual void cancel_trims() {}
  // Runs that cover the range exactly.
  virtual Task<Result<std::vector<AllocationRun>>> get_allocation(uint64_t offset, uint64_t length) = 0;
  // Since a snapshot or bookmark that was earlier when the handle was opened. The runs cover a prefix of the range.
  virtual Task<Result<std::vector<ChangeRun>>> get_changes(std::string /*earlier_name*/, uint64_t /*offset*/,
                                                           uint64_t /*length*/) {
    co_return absl::InvalidArgumentError("this handle has no changes");
  }
};

}  // namespace ecvol
