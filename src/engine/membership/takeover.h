// The standby's watch, and the steps that make it the only controller (M4, M5).
#pragma once

#include <functional>
#include <map>
#include <memory>
#include <optional>
#include <vector>

#include "engine/membership/disk_handle.h"
#include "engine/session/context.h"

namespace ecvol {

// The newest checkpoint among some disks, and which of those disks it vouches for.
struct Assembly {
  const Superblock* newest = nullptr;
  std::map<uint32_t, size_t> disk_by_member;  // Indexes into the superblock list.
};
// Considers the set that most of `superblocks` belong to. Null entries are ignored.
Assembly assemble_set(const std::vector<const Superblock*>& superblocks);

struct TakeoverResult {
  uint64_t term = 0;
  Superblock newest;
  std::vector<uint8_t> state_log;
  BitMask observed_members;  // Were reachable and current a moment ago, so recovery waits for their sessions.
  BitMask slow_members;      // Those of them that recovery waits for only if it fails without them.
  TimePoint old_lease_end_time;
  std::vector<std::string> addresses;    // Every address that may hold a member.
  std::vector<DiskHandle> reservations;  // Keep other processes off local devices until the sessions exist.
};

class Standby {
 public:
  enum class Condition : uint8_t { kWaitingForLease, kOtherControllerActive, kBlocked };
  // `newest` is null if no superblock is readable.
  using StatusHandler =
      std::function<void(const Superblock* newest, BitMask reachable, Condition condition, std::string reason)>;

  Standby(const EngineOptions& options, DiskConnector& connector, std::vector<std::string> addresses,
          StatusHandler status_handler);
  // Returns nothing after stop().
  Task<std::optional<TakeoverResult>> wait_for_takeover();
  // Must complete before the standby is destroyed.
  Task<> stop();

 private:
  struct Observation {
    bool is_probed = false;
    bool is_slow = false;
    std::optional<Superblock> superblock;
    Status error;
    TimePoint first_read_time;
    TimePoint read_time;
    TimePoint change_time;  // Since then the superblock has not been written.
  };
  struct Candidate {
    Status error;
    std::optional<DiskHandle> disk;
    std::optional<Superblock> superblock;
    TimePoint change_time;
  };

  void watch_address(const std::string& address);
  Task<> observe_disk(std::string address);
  // Returns a suffix for a reason, which is empty if none of `addresses` has failed. An unknown format comes first.
  std::string describe_first_error(const std::vector<std::string>& addresses) const;
  // Returns the addresses to reserve, or none if it is not time to take over.
  std::vector<std::string> evaluate_observations();
  std::vector<std::string> choose_disks(const Assembly& assembly, const std::vector<std::string>& addresses);
  Task<Candidate> reserve_disk(std::string address);
  Task<Result<TakeoverResult>> take_over(std::vector<std::string> addresses);
  // Fails unless k members have the promise (M5).
  static Task<Status> write_promises(std::vector<Candidate>& candidates, const Assembly& assembly, uint64_t term);
  Task<Status> load_state_log(std::vector<Candidate>& candidates, const Assembly& assembly,
                              TakeoverResult& result) const;

  const EngineOptions& options_;
  DiskConnector& connector_;
  std::vector<std::string> addresses_;
  StatusHandler status_handler_;
  std::map<std::string, Observation> observations_;
  BitMask observed_members_;
  BitMask slow_members_;
  Scope scope_;
  Notifier observed_;
};

}  // namespace ecvol
