// A set whose volume "db" is served as ecvold serves it: through a VolumeAccess and a RequestOrder.
#pragma once

#include <list>

#include "attachment/volume_access.h"
#include "simulator/client_connection.h"
#include "simulator/test_set.h"

namespace ecvol::simulator {

// The server's end of a connection. Its peer acknowledges every byte, as a proxy does, so C1 stops no write.
struct ServedConnection {
  bool is_closed() const { return access == nullptr || access->is_closed(); }

  std::unique_ptr<AccessHandle> access;  // Null once its controller has crashed.
  std::optional<ClientConnection> order;
  bool is_acquiring = false;
};

template <typename T>
using PendingResult = std::shared_ptr<std::optional<T>>;

// The process with `pid` on a host of its own. `guest` is empty for a process that is no guest.
AttachEvent make_attach_event(uint32_t pid, std::string guest, bool is_incoming = false);

// All requests are on block 0, which holds one value. Only the methods that begin with `start_` return early.
class AttachmentSet : public TestSet {
 public:
  static constexpr char kPeerHost[] = "192.0.2.1";

  explicit AttachmentSet(ClusterOptions options);
  explicit AttachmentSet(uint64_t seed = 1) : AttachmentSet(make_cluster_options(2, 1, seed)) {}
  ~AttachmentSet() { end_server(); }

  // Crashes the controller unless it has crashed, and serves the volume from a new one.
  void fail_over();
  VolumeAccess& get_access() { return *access_; }
  AttachmentList get_stored_attachments();
  const std::vector<std::string>& get_event_types() const { return event_types_; }

  PendingResult<Result<AccessEffects>> start_change(AccessEvent event);
  Result<AccessEffects> run_change(AccessEvent event) { return wait_for_result(start_change(std::move(event))); }
  // Gives the entry a new id, and returns the one that the process has afterwards.
  Result<std::string> attach_process(AttachEvent event);
  // An empty id opens a direct connection. The result lives as long as the set.
  Result<ServedConnection*> open_connection(const std::string& attachment_id = "");
  // `on_start` runs when the write enters the volume.
  PendingResult<Status> start_write(ServedConnection& connection, uint64_t value,
                                    std::function<void()> on_start = nullptr);
  Status write_value(ServedConnection& connection, uint64_t value) {
    return wait_for_result(start_write(connection, value));
  }
  Result<uint64_t> read_value(ServedConnection& connection);
  // On a new read-only connection.
  uint64_t read_stored_value();
  // Makes the journal's next records take `delay`, until the next call.
  void delay_commits(Duration delay);

  template <typename T>
  T wait_for_result(const PendingResult<T>& result) {
    if (!get_scheduler().run_until([&] { return result->has_value(); }, 60s))
      get_scheduler().fail("a call of the volume's server did not finish in 60 s");
    return result->value();
  }

 private:
  template <typename T>
  PendingResult<T> start_task(Executor& executor, Task<T> task);
  void start_server();
  void end_server();
  Task<Result<ServedConnection*>> run_handshake(AccessConnection connection);
  Task<Status> run_write(ServedConnection& connection, uint64_t value, std::function<void()> on_start);
  Task<Result<uint64_t>> run_read(ServedConnection& connection);

  std::vector<std::string> event_types_;
  std::list<ServedConnection> connections_;
  uint64_t last_attachment_number_ = 0;
  // These belong to the current controller.
  std::optional<AccessServices> services_;
  std::shared_ptr<Volume> volume_;
  std::shared_ptr<VolumeAccess> access_;
  std::shared_ptr<RequestOrder> order_;
  TaskGroup tasks_;
};

}  // namespace ecvol::simulator
