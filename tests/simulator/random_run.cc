#include "simulator/random_run.h"

#include "simulator/fault_injector.h"

namespace ecvol::simulator {
namespace {

constexpr uint64_t kLargeRunInterval = 16;

// Gives the set up to 8,192 rows. A capped rebuild keeps its duration.
void enlarge_disks(ClusterOptions& options, uint64_t factor) {
  options.stripe_area_size *= factor;
  options.engine.pacer.max_bytes_per_second *= factor;
}

ClusterOptions draw_options(uint64_t seed) {
  Random random(~seed);
  const auto [data_count, parity_count] = random.draw_choice<std::pair<uint32_t, uint32_t>>(
      {{2, 1}, {2, 1}, {2, 1}, {4, 1}, {3, 2}, {3, 2}, {3, 2}, {3, 2}, {4, 2}, {4, 2}, {4, 3}, {5, 4}, {10, 2}});
  ClusterOptions options = make_cluster_options(data_count, parity_count, seed);
  options.stripe_area_size = random.draw_choice<uint64_t>({256, 512, 1024}) * kKiB;
  options.disk_latency = random.draw_choice<Duration>({20us, 80us, 250us});
  options.has_local_disks = seed % 2 == 0;

  FormatOptions& format = options.format;
  format.strip_size = random.draw_choice<uint64_t>({4, 8, 16}) * kKiB;
  format.extent_stripe_count = random.draw_between(1, 3);
  format.segment_size = random.draw_choice<uint64_t>({32, 32, 64, 128}) * kKiB;
  format.segment_count = random.draw_between(96, 160);
  format.state_log_size = random.draw_choice<uint64_t>({4, 64}) * kKiB;
  format.max_request_size = random.draw_choice<uint64_t>({64, 256}) * kKiB;

  EngineOptions& engine = options.engine;
  engine.reconnect_grace = random.draw_choice<Duration>({1ms, 5ms, 20ms});
  engine.checkpoint_interval = random.draw_choice<Duration>({2ms, 5ms, 10ms});
  engine.min_hedge_delay = random.draw_choice<Duration>({200us, 2ms});
  engine.group_commit_delay = random.draw_choice<Duration>({0us, 100us, 1ms});
  engine.destage_delay = random.draw_choice<Duration>({0ms, 5ms, 40ms});
  engine.max_mirrored_block_count = random.draw_choice<uint32_t>({1, 4, 16});
  engine.destage_batch_row_count = random.draw_choice<uint32_t>({4, 16, 128});
  if (random.draw_one_in(4)) engine.max_dirty_bytes = 2 * format.max_request_size;
  if (random.draw_one_in(4)) engine.max_journal_bytes = 8 * format.max_request_size;
  engine.rebuild_window_size = random.draw_choice<uint64_t>({16, 32, 128}) * kKiB;
  engine.pacer.max_bytes_per_second = random.draw_choice<uint64_t>({0, 2'000'000, 8'000'000});
  if (engine.pacer.max_bytes_per_second != 0) engine.pacer.min_bytes_per_second = engine.pacer.max_bytes_per_second;
  if (random.draw_one_in(kLargeRunInterval)) enlarge_disks(options, random.draw_choice<uint64_t>({8, 16, 32}));
  format.checksum_table = {.block_row_count = random.draw_choice<uint32_t>({4, 16, UINT32_MAX}),
                           .region_row_count = random.draw_choice<uint32_t>({2, 16}),
                           .step_region_count = random.draw_choice<uint32_t>({4, 128}),
                           .has_replica_extents = options.seed % 4 < 2};
  format.is_checksum_table_last = random.draw_one_in(2);
  engine.replicates_log_rows = options.seed % 2 == 0;
  if (options.seed % 3 == 0) engine.max_snapshot_index_bytes = 1;
  engine.checksum_cache_size = random.draw_choice<uint64_t>({0, 16 * kKiB, kGiB});
  return options.stripe_area_size > 256 * kKiB && random.draw_one_in(6) ? remove_checksums(options) : options;
}

class RandomRun {
 public:
  explicit RandomRun(Cluster& cluster) : cluster_(cluster) {
    cluster.enable_absence_check(std::bind_front(&Monitor::check_replaced_disk, &monitor_));
  }

  Task<> run() {
    cluster_.start_controller();
    co_await run_phase(inject_faults(), kMinRequestCount);
    if (monitor_.is_data_loss_permitted() || !scheduler_.get_random().draw_one_in(8)) co_return;
    // This fault permits a loss, so it follows the complete verification of the others.
    co_await restart_set();
    co_await run_phase(corrupt_disk_during_recomputation(), 0);
  }

 private:
  // Runs `faults` under a load that lasts for `min_request_count` successful requests, and then verifies the set.
  Task<> run_phase(Task<> faults, uint64_t min_request_count) {
    TaskGroup observers;
    observers.spawn(monitor_.run());
    observers.spawn(injector_.run_operator());
    TaskGroup load;
    load.spawn(workload_.run());
    co_await sleep_for(scheduler_.get_random().draw_duration({}, 400ms));
    co_await faults;
    while (workload_.get_successful_request_count() < min_request_count) co_await sleep_for(10ms);
    workload_.stop();
    co_await load.join();
    co_await wait_until_healthy();
    co_await injector_.repair_data_loss();
    co_await wait_until_healthy();
    injector_.stop();
    monitor_.stop();
    co_await observers.join();
    co_await verify_set(*monitor_.get_active_node());
  }

  Task<> inject_faults() {
    co_await injector_.inject_faults(scheduler_.get_random().draw_between(kMinFaultCount, 2 * kMinFaultCount));
    for (int round = 0; round < 8 && workload_.get_successful_request_count() < kMinRequestCount * 2 / 3; ++round) {
      co_await injector_.inject_faults(2);
    }
    scheduler_.trace("the faults have ended");
    scheduler_.get_counters()["requests.successful_during_faults"] = workload_.get_successful_request_count();
    co_await wait_until_healthy();
  }

  Task<> corrupt_disk_during_recomputation() {
    co_await wait_until_healthy();
    co_await injector_.corrupt_disk_during_recomputation();
    co_await sleep_for(scheduler_.get_random().draw_duration({}, 400ms));
  }

  // Undoes the crash and the power failures of verify_set().
  Task<> restart_set() {
    monitor_.begin_controller_fault(/*separates_disks=*/true);
    for (SimulatedDisk* disk : monitor_.get_set_disks()) {
      if (!disk->is_powered()) disk->power_on();
    }
    const Node& node = cluster_.start_controller();
    while (!is_serving(node.controller->get_status())) co_await sleep_for(5ms);
    monitor_.poll_status();
    monitor_.end_controller_fault();
  }

  Task<> wait_until_healthy() {
    const TimePoint deadline = get_time() + 20s;
    TimePoint discard_time = get_time() + 5s;
    while (monitor_.count_lost_members() > 0 || monitor_.get_active_node() == nullptr ||
           monitor_.get_status().state != SetState::kHealthy) {
      if (get_time() > deadline) {
        scheduler_.fail("the set does not become healthy after the faults have ended: {}", describe_nodes());
      }
      if (get_time() > discard_time && injector_.is_discard_required()) {
        co_await injector_.discard_bad_blocks();
        discard_time = get_time() + 2s;
      }
      co_await sleep_for(10ms);
    }
  }

  std::string describe_nodes() {
    std::string text;
    for (const Node* node : cluster_.get_running_nodes()) {
      text += fmt::format("host {}: {}; ", node->host, describe_status(node->controller->get_status()));
    }
    return text;
  }

  std::vector<std::string> get_member_addresses() {
    std::vector<std::string> addresses;
    for (const MemberStatus& member : monitor_.get_status().members) addresses.push_back(member.address);
    return addresses;
  }

  Task<> verify_set(Node& node) {
    for (Node* standby : cluster_.get_running_nodes()) {
      if (standby != &node) cluster_.crash_controller(*standby);
    }
    if (scheduler_.get_random().draw_one_in(2)) co_await workload_.verify_volumes(node);
    co_await cluster_.stop_and_check_parity(node, get_member_addresses());
    Node* const degraded_node = co_await cluster_.start_without_p_disks(get_member_addresses());
    co_await workload_.verify_volumes(*degraded_node);
    cluster_.crash_controller(*degraded_node);
  }

  Cluster& cluster_;
  Scheduler& scheduler_ = cluster_.get_scheduler();
  Monitor monitor_{cluster_};
  Workload workload_{cluster_, monitor_};
  FaultInjector injector_{cluster_, monitor_, workload_};
};

}  // namespace

RunReport run_seed(uint64_t seed, bool is_tracing) {
  ClusterOptions options = draw_options(seed);
  options.is_tracing = is_tracing;
  Cluster cluster(options);
  Scheduler& scheduler = cluster.get_scheduler();
  const std::string geometry = fmt::format("{}+{}", options.format.data_count, options.format.parity_count);
  scheduler.trace("geometry {}", geometry);
  if (seed % 4 == 1) cluster.get_disks().front().enable_decoding();
  cluster.format_disks();
  const TimePoint start_time = scheduler.get_time();
  RandomRun run(cluster);
  scheduler.defer_violations();
  scheduler.run_task(run.run(), 200s);
  if (scheduler.has_deferred_violation())
    scheduler.fail("the data and the parity are intact after the violations above");
  if (options.stripe_area_size > kMiB) ++scheduler.get_counters()["geometry.more_than_256_rows"];
  ++scheduler.get_counters()["geometry." + geometry];
  scheduler.get_counters()["simulated_milliseconds"] = (scheduler.get_time() - start_time) / 1ms;
  return {scheduler.get_counters(), scheduler.get_event_hash()};
}

}  // namespace ecvol::simulator
