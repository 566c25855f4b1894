// One stand-in disk: a sparse file served over NBD.
#pragma once

#include <array>
#include <atomic>

#include "nbd/server.h"
#include "tools/disk_server/control_server.h"
#include "tools/disk_server/disk_export.h"

namespace ecvol {

struct DiskServerOptions {
  std::string file_path;
  std::optional<uint64_t> size;        // Needed to create the file.
  std::optional<uint64_t> store_size;  // With it, the file has this size and holds a CompactStore of `size`.
  std::string listen_address;          // HOST:PORT.
  bool allow_remote = false;
  DiskProfile profile = DiskProfile::kNone;
  std::string link_file_path;  // Empty for no shared link.
  uint64_t link_bytes_per_second = 125'000'000;
  bool has_volatile_cache = false;
  bool preallocate = false;
  std::string control_socket_path;  // Empty for none.

  // Each traffic class has its own threads, among which its connections are distributed in turn. A class
  // without threads uses the foreground threads.
  size_t foreground_thread_count = 1;
  size_t destage_thread_count = 1;
  size_t bulk_thread_count = 2;
  // EventLoopOptions::max_poll_duration of the foreground threads. The others never poll.
  Duration foreground_poll_duration = 30us;
  SchedulingPolicy bulk_policy = SchedulingPolicy::kBatch;
  std::vector<int> foreground_cpus;  // Empty keeps the process's affinity mask.
  std::vector<int> background_cpus;
};

// Start and stop it on a thread that is not an event loop.
class DiskServer final : private NbdExportProvider {
 public:
  static Result<std::unique_ptr<DiskServer>> start(const DiskServerOptions& options);
  ~DiskServer() override { stop().IgnoreError(); }

  const SocketAddress& get_address() const { return address_; }
  uint64_t get_size() const { return device_->file->get_size(); }
  // Answers the started requests, and makes all completed writes durable.
  Status stop();

 private:
  struct ThreadGroup {
    std::vector<std::unique_ptr<EventLoopThread>> threads;
    size_t connection_count = 0;
  };

  DiskServer() = default;
  Status open_device(const DiskServerOptions& options);
  Status start_threads(const DiskServerOptions& options);
  Status start_serving(const DiskServerOptions& options, const SocketAddress& address);
  Result<std::optional<uint64_t>> acquire_access(const DiskConnectOptions& connection, bool is_query);
  Task<Result<std::shared_ptr<NbdExport>>> open_export(NbdOpenRequest request) override;
  Task<Result<std::vector<std::string>>> list_exports(NbdClientInfo client) override;

  std::unique_ptr<DiskDevice> device_;
  std::unique_ptr<EventLoopThread> handshake_thread_;
  std::array<ThreadGroup, 3> thread_groups_;  // By traffic class.
  std::unique_ptr<NbdServer> nbd_server_;
  std::unique_ptr<DiskControlServer> control_server_;
  SocketAddress address_;
};

}  // namespace ecvol
