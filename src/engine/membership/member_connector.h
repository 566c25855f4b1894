// Finds each slot's disk by UUID, decides whether to believe it (M2), and runs its sessions (M4).
#pragma once

#include <set>

#include "engine/membership/member_table.h"

namespace ecvol {

struct DiskProbe {
  std::string address;
  Result<Superblock> superblock;
  DriveIdentity identity{};
  bool was_opened = false;
};
// Reads a superblock without a reservation. Every failure to open the disk is kUnavailable.
Task<DiskProbe> probe_disk(MemberTable& table, std::string address);
// Opens the disk of `record` for reading. Fails if its address has another disk, or a copy.
Task<Result<DiskHandle>> open_recorded_disk(MemberTable& table, MemberRecord record);
// Reserves the disk of `record`, which has no session, and stores the promise of this term on it. Fails without a
// reservation if `is_cancelled` returns true after the probe.
Task<Result<ReservedDisk>> reserve_recorded_disk(MemberTable& table, MemberRecord record,
                                                 std::function<bool()> is_cancelled = nullptr);

// Belongs to the control thread.
class MemberConnector {
 public:
  // `addresses` may hold members, besides those that the checkpoint names.
  MemberConnector(MemberTable& table, std::vector<std::string> addresses);
  void start();
  // Lets waiting attempts notice that their slot has changed.
  void wake_attempts() { probe_ended_.notify_all(); }
  // Ends the slot's session, and makes no attempt for an absence timeout unless more than p members are lost.
  void evict_disk(uint32_t slot, const std::string& reason);

 private:
  // What the attempts to connect one disk remember. It is void once the member's epoch has changed.
  struct Search {
    uint32_t slot = 0;
    uint64_t epoch = 0;
    Duration retry_delay{};
    TimePoint next_search_time{};
    std::optional<TimePoint> displacement_time{};  // Since when another disk, or an older copy, is at the address.
    bool was_opened = false;                       // In the last attempt.
    bool has_silent_address = false;         // In the last search, an address that no other disk has did not answer.
    Result<std::string> found_address = "";  // From the last background search; the next attempt tries it first.
  };
  using SearchPointer = std::shared_ptr<Search>;

  bool is_void(const Search& search) const;
  bool is_slot_disk(const Search& search, const DiskProbe& probe) const;
  bool is_current_slot_disk(const Search& search, const DiskProbe& probe) const;

  Task<> keep_connected(uint32_t slot);
  Task<> wait_before_retry(Search& search, std::optional<Duration> session_duration);
  Task<Status> connect_slot(SearchPointer search);
  Task<Status> connect_displaced_slot(Search& search, DiskProbe probe);
  Task<Status> reclaim_disk(const Search& search, bool is_stale);
  Task<> store_probe(std::string address, std::shared_ptr<std::optional<DiskProbe>> probe);
  Task<DiskProbe> probe_slot(const Search& search);
  Task<std::vector<DiskProbe>> probe_addresses(const Search& search, std::set<std::string> addresses);
  Task<Result<std::optional<DiskProbe>>> search_disk(Search& search);
  Task<> search_in_background(SearchPointer search);
  Task<Status> run_session(Search& search, DiskProbe probe);
  Task<> close_after_session(const Search& search, SessionId session_id, DiskHandle& disk);

  MemberTable& table_;
  Context& context_;
  Sessions& sessions_;
  std::vector<std::string> known_addresses_;
  std::map<Uuid, std::string> last_paths_;     // The device of each disk's last session.
  std::vector<TimePoint> eviction_end_times_;  // By slot.
  BitMask evicted_slots_;                      // Their disk's last session has ended with evict_disk().
  Notifier probe_ended_;                       // It wakes no other thread.
};

}  // namespace ecvol
