// What ecvol-diskd and ecvol-disk share: the threads and the NBD server of one disk.
#pragma once

#include <array>

#include "engine/disk/disk.h"
#include "nbd/server.h"

namespace ecvol {

struct DiskServiceOptions {
  std::string listen_address;  // HOST:PORT.
  std::string psk_file;        // If set, a client must start TLS with one of its keys.
  bool allow_remote = false;   // Permits an address other than loopback without `psk_file`.
  std::string server_name;     // The failure domains that the handshake reports. Empty if unknown.
  std::string rack_name;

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

// Create and stop it on a thread that is not an event loop.
class DiskService {
 public:
  // `provider` must stay valid until stop() has returned.
  static Result<std::unique_ptr<DiskService>> create(DiskServiceOptions options, NbdExportProvider& provider);
  ~DiskService() { stop(); }

  // Call it last, so that an accepted connection means that the disk is ready.
  Status start_listening();
  // Answers the started requests, closes the connections and ends the threads.
  void stop();

  // With the actual port, after start_listening().
  const SocketAddress& get_address() const { return address_; }
  NbdServer& get_nbd_server() const { return *nbd_server_; }
  EventLoop& get_handshake_loop() const { return handshake_thread_->get_loop(); }
  // The loop of a new connection. Call it on the handshake loop.
  EventLoop& select_loop(TrafficClass traffic_class);
  // For an export name with kDecoderNamePrefix. It reads the sources with the key of the client, which must have one.
  Task<Result<std::shared_ptr<NbdExport>>> open_decoder(NbdOpenRequest request);
  // The NBD_INFO_DESCRIPTION of `drive` on this server.
  std::string describe_drive(DriveIdentity drive) const;

 private:
  struct ThreadGroup {
    std::vector<std::unique_ptr<EventLoopThread>> threads;
    size_t connection_count = 0;
  };

  explicit DiskService(DiskServiceOptions options) : options_(std::move(options)) {}
  Status start_threads();

  const DiskServiceOptions options_;
  SocketAddress address_;
  std::unique_ptr<EventLoopThread> handshake_thread_;
  std::array<ThreadGroup, 3> thread_groups_;  // By traffic class.
  std::unique_ptr<NbdServer> nbd_server_;
};

}  // namespace ecvol
