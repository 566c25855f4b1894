// A blocking client of the control socket of ecvol-disk. Faults last until they are removed or the process ends.
#pragma once

#include <fmt/format.h>

#include <string>
#include <string_view>
#include <vector>

#include "base/executor.h"
#include "base/status.h"

namespace ecvol {

// Fails with kUnavailable if the disk does not answer within `timeout`, and with kInvalidArgument if it refuses.
class DiskControlClient {
 public:
  explicit DiskControlClient(std::string socket_path, Duration timeout = 10s)
      : socket_path_(std::move(socket_path)), timeout_(timeout) {}

  // Returns the reply's text. "status" describes the disk and its faults.
  Result<std::string> send_command(std::string_view command) const;

  // "cut" and "heal". While the disk is cut off, its connections stay open and nothing is received or sent.
  Status set_cut(bool is_cut) const { return send_command(is_cut ? "cut" : "heal").status(); }
  // "cut-processes [PID...]": cuts off exactly the listed local clients, and no others.
  Status set_cut_processes(const std::vector<int>& process_ids) const {
    return send_command(fmt::format("cut-processes {}", fmt::join(process_ids, " "))).status();
  }

 private:
  std::string socket_path_;
  Duration timeout_;
};

// The framing of commands and replies. Receiving blocks.
Status send_control_line(int socket, std::string_view line);
Result<std::string> receive_control_line(int socket, Duration timeout);

}  // namespace ecvol
