// Sends reads and writes to controllers and checks every answer against the volume's history.
#pragma once

#include <list>

#include "simulator/client_connection.h"
#include "simulator/cluster.h"
#include "simulator/volume_history.h"

namespace ecvol::simulator {

enum class RequestType : uint8_t { kRead, kWrite, kWriteZeroes, kGetAllocation };

struct VolumeModel;

struct Request {
  RequestType type = RequestType::kRead;
  uint64_t offset = 0;  // The offset and the end are cell boundaries.
  uint64_t length = 0;
  // If set, a write uses a connection that the client closes at once, and its data arrives this much later.
  std::optional<Duration> late_arrival_delay = std::nullopt;
  bool has_zero_payload = false;  // A kWrite whose data is zeros.
  // A kRead of a snapshot that also queries the changes since this snapshot or bookmark.
  VolumeModel* change_base = nullptr;
};

struct WriteTimes {
  TimePoint start_time;
  TimePoint acknowledgement_time = kNoDeadline;
};

// A volume or a snapshot.
struct VolumeModel {
  std::string get_snapshot_name() const { return name.substr(name.find('/') + 1); }

  std::string name;  // "VOLUME/NAME" for a snapshot.
  uint64_t size = 0;
  VolumeHistory history;
  uint32_t request_count = 0;  // Requests in progress.
  bool is_template = false;
  const VolumeModel* source = nullptr;  // The template, until the clone is flattened.
  VolumeModel* origin = nullptr;        // Set for a snapshot.
  std::map<VolumeHistory::WriteId, WriteTimes> write_times{};
  VolumeHistory::WriteId first_write_after_rollback = 0;
};

// The start of a snapshot's creation.
struct SnapshotStart {
  VolumeModel* volume = nullptr;
  VolumeHistory::LogicalTime time = 0;
};

class Tenant {
 public:
  explicit Tenant(Cluster& cluster);

  // Applies to the volumes that are added later.
  void set_self_checking_layout(std::optional<SelfCheckingLayout> layout) { self_checking_layout_ = layout; }
  // Starts the history of a volume that reads as zeros. The model lives as long as the tenant.
  VolumeModel& add_volume(std::string name, uint64_t size);
  VolumeModel& add_clone(const VolumeModel& source, std::string name);
  SnapshotStart start_snapshot(VolumeModel& volume) { return {&volume, volume.history.begin_read()}; }
  // Follows the successful creation of one group. A read fails the run if the group has a write, and lacks one that was
  // acknowledged before that write started.
  std::vector<VolumeModel*> add_snapshots(const std::string& name, std::span<const SnapshotStart> starts);
  // Opens the volume on `node` if necessary. A wrong answer or a late one fails the run; an error is returned.
  Task<Status> send_request(Node& node, VolumeModel& volume, Request request);
  // Reads the whole volume and returns the first error.
  Task<Status> verify_volume(Node& node, VolumeModel& volume);
  // For a load in which one round over all volumes outlasts the I/O timeout. The next two commits of each other volume
  // then extend the bound on a volume's writes: the rounds of two lanes may differ by one.
  void permit_long_rounds() { are_long_rounds_permitted_ = true; }

 private:
  struct Progress {
    TimePoint commit_time;
    std::map<const VolumeModel*, int> commit_counts;  // Of the other volumes, since this one's commit.
  };

  struct OutstandingWrite {
    Node* node;
    VolumeModel* volume;
    Executor* executor;
    Request request;
    VolumeHistory::WriteId id{};
  };

  struct Connections {
    std::shared_ptr<RequestOrder> order = std::make_shared<RequestOrder>();
    ClientConnection main{order};  // For every request that is not abandoned.
  };

  template <typename T>
  Task<T> run_ordered_read(Node& node, VolumeModel& volume, Request request, Task<T> read);
  Task<Status> execute_request(Node& node, VolumeModel& volume, Request request);
  Task<Status> execute_read(Node& node, VolumeModel& volume, Volume& handle, Request request);
  Task<Status> execute_change_query(Node& node, VolumeModel& snapshot, Volume& handle, Request request, Bytes data);
  Task<Status> execute_allocation_query(Node& node, VolumeModel& volume, Volume& handle, Request request);
  void check_content(const Node& node, VolumeModel& volume, VolumeHistory::LogicalTime start_time, uint64_t offset,
                     Bytes data);
  void check_snapshot_prefix(const VolumeModel& snapshot);
  Task<Status> execute_write(Node& node, VolumeModel& volume, Volume& handle, Request request);
  void check_write_duration(const OutstandingWrite& write, TimePoint start_time, bool is_acknowledged);
  uint64_t count_parts(Request request) const;
  Executor* find_conflicting_executor(const Node& node, const VolumeModel& volume, Request request) const;

  Cluster& cluster_;
  Scheduler& scheduler_;
  std::optional<SelfCheckingLayout> self_checking_layout_;
  std::deque<VolumeModel> volumes_;
  struct SnapshotWrite {
    const VolumeModel* snapshot = nullptr;
    VolumeHistory::WriteId id = 0;
  };
  // By snapshot: the writes of its group whose outcome only its reads can show.
  std::map<const VolumeModel*, std::vector<SnapshotWrite>> concurrent_writes_;
  std::list<OutstandingWrite> outstanding_writes_;
  std::map<std::pair<const Node*, const VolumeModel*>, Progress> progress_;
  std::map<std::pair<const Node*, const VolumeModel*>, Connections> connections_;
  bool are_long_rounds_permitted_ = false;
};

}  // namespace ecvol::simulator
