// The control socket, which injects faults. A connection carries one command line and one reply line, which is "ok",
// "ok TEXT" or "error MESSAGE". docs/disk-server.md lists the commands.
#pragma once

#include <thread>

#include "nbd/server.h"
#include "tools/disk_server/disk_export.h"

namespace ecvol {

inline constexpr const char* kDiskControlSyntax =
    "status | store-usage | cut | heal | cut-processes [PID...] | latency DURATION | throttle RATE | "
    "media-error|io-error|read-timeout OFFSET LENGTH [delay=DURATION] [duration=DURATION] [persistent] | "
    "garbage OFFSET LENGTH | flip-bits OFFSET LENGTH | lose-writes OFFSET LENGTH COUNT | "
    "misdirect-writes OFFSET LENGTH COUNT | no-space on|off | clear";

// Serves one connection at a time, on its own thread.
class DiskControlServer {
 public:
  static Result<std::unique_ptr<DiskControlServer>> start(const std::string& socket_path, DiskDevice& device,
                                                          NbdServer& nbd_server);
  // Removes the socket file, and releases the reads that a fault holds.
  ~DiskControlServer();

 private:
  DiskControlServer(Listener listener, DiskDevice& device, NbdServer& nbd_server);
  void serve_connections();
  Result<std::string> execute_command(const std::vector<std::string>& words);
  void set_cut(bool is_cut);
  Status set_cut_processes(std::span<const std::string> words);
  Status set_latency(const std::string& text);
  // `words` are a command's name, OFFSET, LENGTH and any further arguments.
  Status add_range_fault(const std::vector<std::string>& words);
  Result<DiskRange> parse_range(const std::string& offset_text, const std::string& length_text) const;
  std::string format_status() const;

  Listener listener_;
  DiskDevice& device_;
  NbdServer& nbd_server_;
  bool is_cut_ = false;
  std::vector<int> cut_process_ids_;
  std::thread thread_;
};

}  // namespace ecvol
