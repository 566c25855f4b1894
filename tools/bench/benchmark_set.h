// The processes, files and volumes that the benchmark runs on.
#pragma once

#include <atomic>
#include <functional>
#include <memory>

#include "admin/client.h"
#include "tools/bench/packet_count.h"
#include "tools/bench/process_usage.h"
#include "tools/bench/setup.h"
#include "tools/cluster/set_operations.h"
#include "tools/workload/load_generator.h"

namespace ecvol {

enum class SetKind : uint8_t {
  kTemporary,   // The processes end with the benchmark.
  kPersistent,  // The processes keep running.
};

// Sums of EmulatedDriveState's counters.
struct EmulatorCounts {
  uint64_t command_count = 0;
  uint64_t late_command_count = 0;
};

// A 10+2 set with one blank disk, a stopped standby controller, and a connected load generator.
class BenchmarkSet {
 public:
  static constexpr std::string_view kVolumePrefix = "bench-";

  static Result<std::unique_ptr<BenchmarkSet>> create_set(const BenchmarkSetup& setup,
                                                          const std::filesystem::path& directory, SetKind kind);
  // Attaches to a persistent set.
  static Result<std::unique_ptr<BenchmarkSet>> open_set(const BenchmarkSetup& setup,
                                                        const std::filesystem::path& directory);
  // Destroys the cluster unless it is persistent.
  ~BenchmarkSet();

  const LocalCluster& get_cluster() const { return cluster_; }
  const ClusterNode& get_controller() const { return cluster_.get_controllers()[controller_index_]; }
  const ClusterNode& get_standby() const { return cluster_.get_controllers()[1 - controller_index_]; }
  // Call it when the standby is about to take over.
  void swap_controllers() { controller_index_ = 1 - controller_index_; }
  AdminClient get_admin() const { return AdminClient(get_controller().socket_path); }
  const ClusterNode& get_member(uint32_t index) const { return members_[index]; }
  LoadGenerator& get_generator() const { return *generator_; }
  const std::vector<VolumeInfo>& get_volumes() const { return volumes_; }
  // For a further generator on this set's controllers.
  LoadOptions make_load_options() const;

  // Polls every few milliseconds. `goal` completes the sentence "timed out waiting for".
  Result<SetStatus> wait_for_status(std::string_view goal, const StatusPredicate& predicate) const;
  Status wait_until_healthy() const;
  // Healthy, and with an empty destage backlog.
  Status wait_until_idle() const;
  CpuSnapshot take_cpu_snapshot() const;
  // Of the tenants' connections to the controllers, and of the controllers' connections to the disks.
  Result<PacketCounts> read_packet_counts() const;
  EmulatorCounts read_emulator_counts() const;
  uint64_t get_controller_peak_bytes() const;
  // These two need BenchmarkSetup::compact.
  uint64_t get_checksum_log_capacity() const { return checksum_log_capacity_; }
  Result<double> read_store_fraction(uint32_t member_index) const;
  // The volumes' allocated bytes on one member, which is a lower bound of what a rebuild decodes.
  Result<uint64_t> count_decoded_bytes() const;

  // Cycles through the first ten members.
  uint32_t choose_next_member() { return next_member_index_++ % kDataDiskCount; }
  // Returns once the controller has noticed.
  Status kill_member(uint32_t index) const;
  // Starts a rebuild onto the blank disk. The former member takes the blank disk's role, and needs
  // prepare_blank_disk().
  Status replace_member(uint32_t index);
  // Erases the blank disk's file in place, and starts its process.
  Status prepare_blank_disk() const;
  // Reads everything back while the two members that are never replaced are offline.
  Status read_back_degraded() const;
  // Takes as many of those members offline as the set tolerates in any state, reads everything back, and leaves them
  // offline. Returns their count.
  Result<uint32_t> read_back_without_redundancy() const;
  void save_logs(const std::filesystem::path& output_directory) const;

 private:
  BenchmarkSet(BenchmarkSetup setup, LocalCluster cluster) : setup_(std::move(setup)), cluster_(std::move(cluster)) {}
  Status create_volumes() const;
  Status fill_volumes() const;
  Status attach_to_set(InitialContent initial_content);

  BenchmarkSetup setup_;
  LocalCluster cluster_;
  bool is_persistent_ = false;
  uint64_t checksum_log_capacity_ = 0;
  std::atomic<size_t> controller_index_ = 0;
  std::vector<ClusterNode> members_;
  ClusterNode blank_disk_;
  uint32_t next_member_index_ = 0;
  std::vector<VolumeInfo> volumes_;
  std::unique_ptr<LoadGenerator> generator_;
};

// The generator's threads and seed, without an address or volumes.
LoadOptions make_load_options(const BenchmarkSetup& setup);
std::string make_volume_name(uint32_t index);

}  // namespace ecvol
