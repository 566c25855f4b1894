// The events of a client history, and their text form: one event per line, in time order.
#pragma once

#include <string>
#include <string_view>
#include <variant>
#include <vector>

#include "base/buffer.h"
#include "base/executor.h"
#include "base/status.h"

namespace ecvol::history {

// Requests are aligned to this size, and each sector of written data describes itself.
inline constexpr uint64_t kHistorySectorSize = 512;

// Time since the recording began, on the recorder's monotonic clock.
using Timestamp = Duration;

// What a read found in a sector: the ID of the write that produced it, or one of the values below.
using SectorValue = int64_t;
inline constexpr SectorValue kZeroSector = 0;
inline constexpr SectorValue kCorruptSector = -1;  // Not the data of any write.
inline constexpr SectorValue kForeignSector = -2;  // Intact data of another volume, offset or recording.

struct SectorRun {
  uint64_t sector_count = 0;
  SectorValue value = kZeroSector;
  bool operator==(const SectorRun&) const = default;
};

enum class RequestType : uint8_t { kRead, kWrite, kWriteZeroes, kTrim };

// NBD leaves the content of a trimmed range undefined, but ecvol promises zeros.
inline bool is_zeroing_type(RequestType type) {
  return type == RequestType::kWriteZeroes || type == RequestType::kTrim;
}

enum class Outcome : uint8_t {
  kSuccess,
  kError,         // The server replied with an error.
  kDisconnected,  // The server closed the connection or died.
  kAbandoned,     // The client closed the connection, so the request may still arrive at the server.
};

// Injected faults that change what the promises require.
enum class Condition : uint8_t {
  kExcessLoss,         // More than p members are unreachable, rebuilding or catching up.
  kExcessUnreachable,  // More than p members are unreachable.
  kControllerDown,     // No controller can serve: each is dead or paused.
  kPathFault,          // A controller or an agent's worker has a fault, or a hand-over runs.
};

// Declares a volume whose first `size` bytes are zero.
struct VolumeEvent {
  uint32_t volume_index = 0;
  uint64_t size = 0;
  std::string name;
};

// Recorded before a snapshot of the volume is requested. The volume's next CopyEvent is its result.
struct SnapshotStartEvent {
  uint32_t volume_index = 0;
};

// Recorded after a snapshot, a clone or a rollback is confirmed. The volume, which has no outstanding request, now has
// the content that the source had at one instant: since the source's SnapshotStartEvent, or else the present one.
struct CopyEvent {
  uint32_t volume_index = 0;
  uint32_t source_index = 0;
};

// While the load runs, the volume's clients send writes continuously.
struct LoadEvent {
  uint32_t volume_index = 0;
  bool is_running = false;
};

// Recorded before the connection is opened. A volume's connection IDs increase.
struct ConnectEvent {
  uint32_t volume_index = 0;
  uint64_t connection_id = 0;
};

// Recorded before the request is sent. IDs are positive and increase.
struct RequestEvent {
  int64_t request_id = 0;
  RequestType type = RequestType::kRead;
  uint32_t volume_index = 0;
  uint64_t offset = 0;
  uint64_t length = 0;
  uint32_t address_index = 0;
  uint64_t connection_id = 0;
};

// Recorded after the reply is received.
struct ReplyEvent {
  int64_t request_id = 0;
  Outcome outcome = Outcome::kSuccess;
  std::vector<SectorRun> runs{};  // For a successful read.
};

// The result of reading a whole volume, with retries.
struct ReadBackEvent {
  uint32_t volume_index = 0;
  uint64_t unreadable_bytes = 0;
};

struct ConditionEvent {
  Condition condition = Condition::kExcessLoss;
  bool is_present = false;
  Duration age{};  // For how long the condition has been present already. Only kExcessUnreachable has an age.
};

// The recorded period contains the real pause of the controller at this address.
struct PauseEvent {
  uint32_t address_index = 0;
  bool is_paused = false;
};

// A member's disk was emptied, rolled back or replaced, so its rebuild may start from zero once.
struct DiskResetEvent {
  uint32_t member_index = 0;
};

struct RebuildSample {
  uint32_t member_index = 0;
  std::string disk_id;
  uint64_t checkpoint_bytes = 0;
  uint64_t copy_address_hash = 0;  // Of the target's address. Zero unless the rebuild is a copy.
};

// The status of a controller that reports itself as active.
struct StatusEvent {
  uint64_t term = 0;
  bool has_excess_loss = false;
  uint32_t in_sync_mask = 0;  // Bit i: member i is in sync and is not being copied.
  std::vector<RebuildSample> rebuilds;
};

// Free text for the reader, such as the description of a fault.
struct NoteEvent {
  std::string text;
};

using EventBody =
    std::variant<VolumeEvent, SnapshotStartEvent, CopyEvent, LoadEvent, ConnectEvent, RequestEvent, ReplyEvent,
                 ReadBackEvent, ConditionEvent, PauseEvent, DiskResetEvent, StatusEvent, NoteEvent>;

struct HistoryEvent {
  Timestamp time{};
  EventBody body;
};

// The line without its timestamp and line feed.
std::string format_event_body(const EventBody& body);
Result<HistoryEvent> parse_event(std::string_view line);
// For example "12.345678 s".
std::string format_timestamp(Timestamp time);

}  // namespace ecvol::history
