// When a lost member gets one of the pod's blank drives, and which one (journal/shared-drives.md).
#pragma once

#include "admin/json.h"

namespace ecvol {

struct PodDrive {
  std::string server;
  std::string address;
};

// Parses SERVER=nbd://HOST:PORT.
Result<PodDrive> parse_pod_drive(const std::string& text);
// The server of the drive at `address`, or empty if `drives` lacks it.
std::string find_drive_server(const std::vector<PodDrive>& drives, const std::string& address);

// Tells a dead drive from a server that reboots. It runs while a member is out of sync.
class ServerSilenceTimer {
 public:
  ServerSilenceTimer(Duration drive_timeout, Duration server_timeout)
      : drive_timeout_(drive_timeout), server_timeout_(server_timeout) {}

  // `elapsed` is the time since the previous probe.
  void record_probe(bool has_server_answered, Duration elapsed);
  // The server has answered for `drive_timeout` without interruption, or has been silent for `server_timeout` in total.
  bool is_expired() const {
    return (is_answering_ && answer_duration_ >= drive_timeout_) || silence_duration_ >= server_timeout_;
  }

 private:
  Duration drive_timeout_;
  Duration server_timeout_;
  bool is_answering_ = false;
  Duration answer_duration_{};
  Duration silence_duration_{};
};

// Matches the lost members of all sets with `blank_drives`, those of the sets with the least redundancy first, and
// returns the drive of `member` of `sets[0]`. Every controller computes the same matching from the same statuses.
// A member gets a server that has no other member of its set if possible, and never one that has p.
std::optional<PodDrive> assign_blank_drive(const std::vector<PodDrive>& pod_drives,
                                           const std::vector<PodDrive>& blank_drives,
                                           const std::vector<SetStatus>& sets, uint32_t member);

}  // namespace ecvol
