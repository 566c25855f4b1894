// Keeps the spares reserved and probed, and gives them to members that are given up or failing.
//
// A spare holds a superblock of the set without a checkpoint. The controller rewrites it as often as an idle member's,
// which tests the disk and shows to other sets that it is in use.
#pragma once

#include <map>

#include "engine/membership/member_table.h"

namespace ecvol {

// Belongs to the control thread.
class SparePool {
 public:
  // A spare that is not at its recorded address is searched for at `addresses`, and at those of the other spares.
  SparePool(MemberTable& table, std::vector<std::string> addresses)
      : table_(table), context_(table.context), known_addresses_(std::move(addresses)) {}
  void start();

  // `force` overwrites a disk that is not blank. No other member gets the spare while `member` needs and may take it.
  Task<Status> add_spare(std::string address, bool force, std::optional<uint32_t> member);
  // Makes the disk blank again if it is reachable.
  Task<Status> remove_spare(std::string address);
  // Why each spare that failed its last probe is unusable, by address.
  std::map<std::string, std::string> get_problems() const;
  bool needs_spare(uint32_t member) const;

 private:
  struct Spare {
    Status problem;
    std::optional<Duration> write_latency;  // The lowest of its present reservation.
    std::string server;                     // As of its last reservation.
    std::optional<uint32_t> member;         // For which it was added.
  };
  struct ReservedSpare {
    DiskHandle disk;
    Superblock superblock;
  };

  bool is_listed(const std::string& address) const;
  void watch_spare(const std::string& address);
  void record_drive(const std::string& address, const DriveIdentity& drive, const Uuid& disk_uuid);
  // Returns false if the disk is no longer a spare, or the controller stops.
  Task<bool> sleep_while_listed(const std::string& address, Duration duration);
  // Returns whether the spare that is recorded at `address` is at another address, and tries to record that.
  Task<bool> follow_spare(std::string address);
  Task<> keep_reserved(std::string address);
  // The caller holds the change lock, so that the reservation disturbs no claim of the same disk.
  Task<Result<ReservedSpare>> reserve_spare(std::string address);
  Task<Status> check_spare(std::string address);
  // The usable spare whose server has the fewest other members. Fails with kNotFound if none is usable, and with the
  // reason if the limit of each one's server forbids it.
  Result<std::string> choose_spare(uint32_t member) const;
  void report_refused_spare(uint32_t member);
  bool needs_copy(uint32_t member) const;
  // A member that is only slow needs a spare that is faster.
  bool is_improvement(uint32_t member, const Spare& spare) const;
  Task<> activate_spares();
  Task<Status> activate_spare(uint32_t member, std::string address);
  Task<Status> copy_to_spare(uint32_t member, std::string address);

  MemberTable& table_;
  Context& context_;
  const std::vector<std::string> known_addresses_;
  std::set<Uuid> used_spares_;           // The disks that this controller has put into service.
  BitMask refused_members_;              // They are given up, and have been reported as unable to get a spare.
  std::map<std::string, Spare> spares_;  // Has an entry while keep_reserved() runs for the address.
};

}  // namespace ecvol
