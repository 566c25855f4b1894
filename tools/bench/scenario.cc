#include "tools/bench/scenario.h"

#include <absl/strings/str_join.h>

namespace ecvol {
namespace {

// Page cache writeback: batches to one volume, at twice the mean rate for half of the time.
const std::vector<Workload> kBurstTraffic = {{.requests_per_second = 200'000,
                                              .pattern = AccessPattern::kSkewed,
                                              .batch_size = 16,
                                              .duty_cycle = 0.5,
                                              .burst_period = 200ms}};

// Like the main load, this and the mixed sizes write about 600 MB/s.
const std::vector<Workload> kDatabaseTraffic = {{.requests_per_second = 30'000,
                                                 .write_fraction = 1,
                                                 .pattern = AccessPattern::kSequential,
                                                 .sizes = {{4 * kKiB, 3}, {16 * kKiB, 1}}},
                                                {.requests_per_second = 65'000,
                                                 .write_fraction = 0.5,
                                                 .pattern = AccessPattern::kSkewed,
                                                 .sizes = {{8 * kKiB, 1}, {16 * kKiB, 1}},
                                                 .alignment = 8 * kKiB}};

const std::vector<Workload> kMixedSizeTraffic = {
    {.requests_per_second = 23'000,
     .sizes = {{4 * kKiB, 60}, {8 * kKiB, 10}, {16 * kKiB, 10}, {64 * kKiB, 15}, {256 * kKiB, 4}, {kMiB, 1}}}};

// A misaligned file system, and logs that append single sectors.
const std::vector<Workload> kUnalignedTraffic = {
    {.requests_per_second = 80'000, .sizes = {{512, 2}, {1536, 1}, {4 * kKiB, 1}}, .alignment = 512},
    {.requests_per_second = 20'000,
     .write_fraction = 1,
     .pattern = AccessPattern::kSequential,
     .sizes = {{512}},
     .alignment = 512}};

// Guests that boot or scan together: the main load's writes, and all its reads in 50 ms of every second.
const std::vector<Workload> kReadBurstTraffic = {
    {.requests_per_second = 150'000, .write_fraction = 1},
    {.requests_per_second = 50'000, .write_fraction = 0, .batch_size = 16, .duty_cycle = 0.05, .burst_period = 1s}};

// The load at night.
const std::vector<Workload> kLightTraffic = {{.requests_per_second = 5'400}};

Scenario make_variant_scenario(std::string_view name, Result<Measurement> (*measure)(const ScenarioContext&)) {
  return {.name = name, .measure = measure, .is_in_target_table = false, .set_usage = SetUsage::kOwn};
}

Scenario make_shape_scenario(std::string_view name, const std::vector<Workload>& workloads) {
  return {.name = name, .measure = std::bind_front(measure_traffic_shape, workloads), .is_in_target_table = false};
}

}  // namespace

const std::vector<Scenario>& list_scenarios() {
  static const std::vector<Scenario> scenarios = {
      {.name = "floor", .measure = measure_latency_floor, .has_distributions = true, .set_usage = SetUsage::kNone},
      {.name = kHeadlineScenarioName, .measure = measure_loaded_rebuild, .has_distributions = true},
      {.name = "idle_rebuild", .measure = measure_idle_rebuild},
      {.name = "disk_outage",
       .measure = std::bind_front(measure_disk_outage, FaultLoad::kMain),
       .has_distributions = true},
      {.name = "disk_outage_reads",
       .measure = std::bind_front(measure_disk_outage, FaultLoad::kOnlyReads),
       .has_distributions = true},
      {.name = "slow_disk", .measure = std::bind_front(measure_slow_disk, FaultLoad::kMain), .has_distributions = true},
      {.name = "slow_disk_reads",
       .measure = std::bind_front(measure_slow_disk, FaultLoad::kOnlyReads),
       .has_distributions = true},
      {.name = "catch_up", .measure = measure_catch_up, .has_distributions = true},
      {.name = "sustained", .measure = measure_sustained_writes},
      {.name = "sustained_degraded", .measure = measure_degraded_writes},
      {.name = "queue_depth_one", .measure = measure_queue_depth_one},
      {.name = "low_rate", .measure = measure_low_rate},
      {.name = "sequential_write", .measure = measure_sequential_writes},
      {.name = "sequential_read", .measure = measure_sequential_reads},
      {.name = "bulk_writer", .measure = measure_bulk_writer, .is_in_target_table = false},
      {.name = "hot_volume", .measure = measure_hot_volume, .is_in_target_table = false},
      {.name = "overload", .measure = measure_overload, .is_in_target_table = false},
      {.name = "cursor_writer", .measure = measure_cursor_writer, .is_in_target_table = false},
      {.name = "dominant_volume",
       .measure = measure_dominant_volume,
       .has_distributions = true,
       .is_in_target_table = false},
      make_shape_scenario("bursts", kBurstTraffic),
      make_shape_scenario("read_bursts", kReadBurstTraffic),
      {.name = "boot_storm", .measure = measure_boot_storm, .is_in_target_table = false},
      make_shape_scenario("light_load", kLightTraffic),
      make_shape_scenario("database", kDatabaseTraffic),
      make_shape_scenario("unaligned", kUnalignedTraffic),
      make_shape_scenario("mixed_sizes", kMixedSizeTraffic),
      {.name = "saturated", .measure = measure_saturated_rebuild, .is_in_target_table = false},
      {.name = "cpu_gaps", .measure = measure_cpu_gaps, .is_in_target_table = false},
      {.name = "controller_loss", .measure = measure_controller_loss, .has_distributions = true},
      {.name = "rebuild_crash", .measure = measure_rebuild_crash},
      {.name = kUncachedScenarioName,
       .measure = measure_uncached_rebuild,
       .has_distributions = true,
       .set_usage = SetUsage::kOwn},
      {.name = "snapshots",
       .measure = measure_snapshots,
       .has_distributions = true,
       .is_in_target_table = false,
       .set_usage = SetUsage::kOwn},
      make_variant_scenario("backup", measure_backup),
      make_variant_scenario("eight_cpus", measure_small_machine),
      make_variant_scenario("sata", measure_sata_disks),
      make_variant_scenario("slow_link", measure_slow_link),
      make_variant_scenario("local_disk_hang", measure_local_disk_hang),
      make_variant_scenario("tls", measure_tls),
  };
  return scenarios;
}

Status check_load_totals(const LoadTotals& totals) {
  if (totals.wrong_block_count == 0 && totals.failed_request_count == 0) return {};
  return make_error(ErrorCode::kDataLoss, "wrong_block_count={} failed_request_count={}: {}", totals.wrong_block_count,
                    totals.failed_request_count, absl::StrJoin(totals.first_problems, "; "));
}

Status check_no_wrong_blocks(const LoadTotals& totals) {
  return totals.wrong_block_count == 0 ? Status() : check_load_totals(totals);
}

}  // namespace ecvol
