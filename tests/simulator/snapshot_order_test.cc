// The order of keys, writes, cuts and catalog changes, under concurrency, crashes and damage (N1 to N12).
#include "simulator/discard_bad_blocks.h"
#include "simulator/journal_region.h"
#include "simulator/snapshot_set.h"

namespace ecvol::simulator {
namespace {

// Sends the requests of `draw_request` one after another, until it is destroyed.
class RequestLoop {
 public:
  using RequestSource = std::function<std::pair<VolumeModel*, Request>()>;

  RequestLoop(TestSet& set, uint32_t client_count, RequestSource draw_request)
      : set_(set), draw_request_(std::move(draw_request)) {
    for (uint32_t index = 0; index < client_count; ++index)
      clients_.spawn_on(set.get_scheduler().get_main_executor(), run_client());
  }
  ~RequestLoop() {
    is_stopped_ = true;
    set_.get_scheduler().run_task(clients_.join());
  }

 private:
  Task<> run_client() {
    while (!is_stopped_) {
      const auto [volume, request] = draw_request_();
      Node& node = set_.get_node();
      const Status status = co_await set_.get_tenant().send_request(node, *volume, request);
      if (!status.ok() && !node.is_crashed) set_.require_ok(status);
      if (!status.ok()) co_await sleep_for(1ms);
    }
  }

  TestSet& set_;
  RequestSource draw_request_;
  TaskGroup clients_;
  bool is_stopped_ = false;
};

Request make_block_write(uint64_t first_block, uint64_t block_count = 1) {
  return {RequestType::kWrite, first_block * kBlockSize, block_count * kBlockSize};
}

void delay_stripe_reads(SnapshotSet& set, Duration delay) {
  set.set_delay_function([&set, delay](const OperationInfo& info) {
    return !info.is_write() && set.is_in_stripe_area(info) ? delay : Duration();
  });
}

// Reads wait for one disk instead of decoding its blocks.
ClusterOptions make_unhedged_options() {
  ClusterOptions options = SnapshotSet::make_options();
  options.engine.min_hedge_delay = 80ms;
  return options;
}

class SnapshotCrashTest : public testing::TestWithParam<Request> {};
INSTANTIATE_TEST_SUITE_P(Requests, SnapshotCrashTest,
                         testing::Values(make_block_write(1), make_block_write(2, 64),
                                         Request{RequestType::kWriteZeroes, 0, 2 * SnapshotSet::kExtentSize},
                                         Request{RequestType::kWriteZeroes, kCellBoundaries[1], 80 * kBlockSize}),
                         [](const testing::TestParamInfo<Request>& request) {
                           return fmt::format("Length{}", request.param.length);
                         });

TEST_P(SnapshotCrashTest, DuringAFirstWriteChangesNoSnapshot) {
  bool has_finished = false;
  for (uint32_t write_count = 1; !has_finished; write_count += 1 + write_count / 4) {
    SnapshotSet set;
    set.create_snapshot(set.volume, "s");
    uint32_t count = 0;
    set.get_cluster().add_observer([&](SimulatedDisk&, const OperationInfo& info) { count += info.is_write(); });
    const SnapshotSet::PendingStatus result = set.start_request(set.volume, GetParam());
    set.get_scheduler().run_until([&] { return count >= write_count || result->has_value(); }, 2s);
    has_finished = result->has_value();
    set.crash_and_discard_caches();
    set.restart_controller();
    set.verify_volumes();
    set.fill_volume(set.volume);
    set.verify_volumes();
  }
}

TEST(SnapshotOrderTest, CrashDuringACreationLeavesTheWholeGroupOrNone) {
  std::set<uint64_t> snapshot_counts;
  for (Duration delay = 0us; !snapshot_counts.contains(4); delay += 100us) {
    SnapshotSet set;
    VolumeModel& other = set.create_volume("other", SnapshotSet::kVolumeSize);
    set.fill_volume(other);
    const std::vector<VolumeModel*> volumes = {&set.volume, &other};
    set.create_snapshots("old", volumes);
    const std::vector starts = {set.get_tenant().start_snapshot(set.volume), set.get_tenant().start_snapshot(other)};
    const SnapshotSet::PendingStatus result =
        set.start_operation(set.get_controller().create_snapshots("new", {"volume", "other"}, 1));
    {
      uint64_t serial = 0;
      const RequestLoop writes(set, 2, [&] {
        ++serial;
        return std::pair(volumes[serial % 2], make_block_write(serial / 2 % 96));
      });
      set.run_for(delay);
      set.crash_and_discard_caches();
    }
    set.restart_controller();
    std::ignore = set.wait_for_status(result);
    const uint64_t snapshot_count = set.get_status().snapshot_count;
    snapshot_counts.insert(snapshot_count);
    std::vector<VolumeModel*> snapshots;
    if (snapshot_count == 4) snapshots = set.get_tenant().add_snapshots("new", starts);
    set.require_ok(set.write_blocks(set.volume, 0, 64));
    for (VolumeModel* snapshot : snapshots) set.require_ok(set.read_blocks(*snapshot, 0, 64));
    set.verify_volumes();
  }
  EXPECT_THAT(snapshot_counts, testing::ElementsAre(2, 4));
}

TEST(SnapshotOrderTest, CutAmongOverlappingWritesHasEachWholeOrNotAtAll) {
  SnapshotSet set;
  Random& random = set.get_scheduler().get_random();
  for (int round = 0; round < 20; ++round) {
    VolumeModel* snapshot = nullptr;
    {
      const RequestLoop writes(set, 6, [&] {
        return std::pair(&set.volume, make_block_write(random.draw_below(12), random.draw_between(1, 4)));
      });
      snapshot = &set.create_snapshot(set.volume, fmt::format("s{}", round));
      set.require_ok(set.read_blocks(*snapshot, 0, 16));
    }
    set.require_ok(set.read_blocks(*snapshot, 0, 16));
  }
  set.verify_set();
}

// The write has saved its first blocks for the earlier snapshot, and waits for an extent.
TEST(SnapshotOrderTest, CutDuringALargeWriteMakesItSaveEveryBlockAgain) {
  for (Duration delay = 0us; delay < 3ms; delay += 200us) {
    SnapshotSet set;
    set.create_snapshot(set.volume, "old");
    set.require_ok(set.write_blocks(set.volume, 0, 2));
    const SnapshotSet::PendingStatus write = set.start_write(set.volume, 0, 64);
    set.run_for(delay);
    set.create_snapshot(set.volume, "new");
    set.require_ok(set.wait_for_status(write));
    set.verify_volumes();
  }
}

// The read has started to load the older log's keys. Its block gets a further key in each log meanwhile.
TEST(SnapshotOrderTest, ReadOfASlowIndexTakesTheOlderLogsKey) {
  SnapshotSet set(make_unhedged_options());
  VolumeModel& snapshot = set.create_snapshot(set.volume, "old");
  set.require_ok(set.write_blocks(set.volume, 9));
  set.wait_until_destaged();
  const Home key_home = set.find_key_blocks().front();
  bool are_records_slow = true;
  set.set_delay_function([&](const OperationInfo& info) {
    if (set.is_data_record_write(info)) return are_records_slow ? Duration(30ms) : Duration();
    return !info.is_write() && info.first_block == key_home.disk_block ? Duration(60ms) : Duration();
  });
  const SnapshotSet::PendingStatus first_write = set.start_write(set.volume, 0);
  set.run_for(1ms);
  are_records_slow = false;
  const SnapshotSet::PendingStatus creation =
      set.start_operation(set.get_controller().create_snapshots("new", {"volume"}, 1));
  set.run_for(10ms);
  const SnapshotSet::PendingStatus read = set.start_request(snapshot, {RequestType::kRead, 0, kBlockSize});
  set.require_ok(set.write_blocks(set.volume, 0));
  for (const SnapshotSet::PendingStatus& result : {first_write, creation, read})
    EXPECT_EQ(set.wait_for_status(result), Status());
}

// The cut follows a write whose record is slow.
TEST(SnapshotOrderTest, CreationWaitsForTheWritesBeforeItsCut) {
  SnapshotSet set(make_unhedged_options());
  set.require_ok(set.call(set.get_controller().set_snapshot_reserve("volume", 1)));
  bool is_slow = true;
  set.set_delay_function([&](const OperationInfo& info) {
    return is_slow && set.is_data_record_write(info) ? Duration(30ms) : Duration();
  });
  const SnapshotSet::PendingStatus write = set.start_write(set.volume, 0);
  set.run_for(1ms);
  is_slow = false;
  set.create_snapshot(set.volume, "s");
  EXPECT_TRUE(write->has_value());
  set.verify_volumes();
  std::ignore = set.wait_for_status(write);
  set.verify_volumes();
}

TEST(SnapshotOrderTest, GroupHasAPrefixOfDependentWrites) {
  for (uint64_t seed = 1; seed <= 4; ++seed) {
    ClusterOptions options = SnapshotSet::make_options(seed);
    options.engine.group_commit_delay = {};
    options.disk_latency = 5us;
    SnapshotSet set(options);
    VolumeModel& other = set.create_volume("other", SnapshotSet::kVolumeSize);
    set.fill_volume(other);
    const std::vector<VolumeModel*> volumes = {&set.volume, &other};
    for (int round = 0; round < 12; ++round) {
      std::vector<VolumeModel*> snapshots;
      {
        uint64_t serial = 0;
        const RequestLoop writes(set, 1, [&] {
          ++serial;
          return std::pair(volumes[serial % 2], make_block_write(serial / 2 % 96));
        });
        snapshots = set.create_snapshots(fmt::format("s{}", round), volumes);
      }
      set.verify_volumes();
      for (const VolumeModel* snapshot : snapshots) set.require_ok(set.delete_snapshot(*snapshot));
    }
  }
}

// Returns the longest latency.
Task<Duration> write_until_finished(Volume& volume, SnapshotSet::PendingStatus operation) {
  const std::vector<uint8_t> payload(kBlockSize, 1);
  Duration max_latency{};
  while (!operation->has_value()) {
    const TimePoint start_time = get_time();
    EXPECT_EQ(co_await volume.write_bytes(0, payload), Status());
    max_latency = std::max(max_latency, get_time() - start_time);
  }
  co_return max_latency;
}

// The other volume's thread gets its cut late.
TEST(SnapshotOrderTest, GroupHoldsWritesUntilItsLastCut) {
  SnapshotSet set;
  set.create_volume("other", SnapshotSet::kVolumeSize);
  const std::shared_ptr<Volume> handle = set.call(set.get_controller().open_volume("volume")).value();
  Executor& other_executor = set.call(set.get_controller().open_volume("other")).value()->get_executor();
  static_cast<SimulatedExecutor&>(other_executor).set_post_delay(20ms);
  const SnapshotSet::PendingStatus creation =
      set.start_operation(set.get_controller().create_snapshots("s", {"volume", "other"}, 1));
  const Duration max_latency =
      set.get_scheduler().run_task(run_on(handle->get_executor(), write_until_finished(*handle, creation)));
  EXPECT_EQ(**creation, Status());
  EXPECT_GT(max_latency, 15ms);
  EXPECT_LT(max_latency, 30ms);
}

TEST(SnapshotOrderTest, CutsAmongTrimsHaveEachWholeOrNotAtAll) {
  SnapshotSet set;
  for (Duration delay = 0us; delay < 4ms; delay += 50us) {
    set.fill_volume(set.volume);
    const uint64_t offset = delay % 100us == 0us ? 0 : kCellBoundaries[1];
    const SnapshotStart start = set.get_tenant().start_snapshot(set.volume);
    const std::string name = fmt::format("s{}", delay.count());
    const SnapshotSet::PendingStatus creation =
        set.start_operation(set.get_controller().create_snapshots(name, {"volume"}, 1));
    set.run_for(delay / 2);
    set.require_ok(set.send_request(set.volume, {RequestType::kWriteZeroes, offset, 80 * kBlockSize}));
    set.require_ok(set.wait_for_status(creation));
    VolumeModel& snapshot = *set.get_tenant().add_snapshots(name, {&start, 1}).front();
    set.require_ok(set.get_scheduler().run_task(set.get_tenant().verify_volume(set.get_node(), snapshot)));
    set.require_ok(set.delete_snapshot(snapshot));
  }
}

// The trim is in the catalog's journal, or has saved its blocks for the earlier snapshot, when the cut is due.
TEST(SnapshotOrderTest, CreationDuringALongTrimKeepsBothSnapshots) {
  for (Duration delay = 0us; delay < 8ms; delay += 200us) {
    SnapshotSet set;
    set.create_snapshot(set.volume, "old");
    const SnapshotSet::PendingStatus trim =
        set.start_request(set.volume, {RequestType::kWriteZeroes, kCellBoundaries[1], 80 * kBlockSize});
    set.run_for(delay);
    set.create_snapshot(set.volume, "new");
    set.verify_volumes();
    set.require_ok(set.wait_for_status(trim));
    set.verify_volumes();
  }
}

TEST(SnapshotOrderTest, ExtentsLeaveTheVolumeOnlyAfterACheckpointHasProvedTheirKeys) {
  for (const uint64_t part_count : {1, 2}) {
    SnapshotSet set;
    set.create_snapshot(set.volume, "s");
    // The log gets the extents that it needs.
    set.require_ok(set.write_blocks(set.volume, 80, 10));
    set.wait_until_destaged();
    const std::shared_ptr<Volume> handle = set.call(set.get_controller().open_volume("volume")).value();
    set.delay_checkpoints(50ms);
    const uint64_t part_size = SnapshotSet::kExtentSize / part_count;
    std::vector<SnapshotSet::PendingStatus> trims;
    trims.reserve(part_count);
    for (uint64_t part = 0; part < part_count; ++part)
      trims.push_back(set.start_request(set.volume, {RequestType::kWriteZeroes, part * part_size, part_size}));
    set.run_for(40ms);
    EXPECT_EQ(set.get_info(set.volume).allocated_bytes, SnapshotSet::kVolumeSize);
    std::vector<uint8_t> block(kBlockSize);
    set.require_ok(set.call(handle->read_bytes(0, block)));
    // Only the trim of the whole extent takes effect in the catalog.
    EXPECT_EQ(is_all_zero(block), part_count == 2);
    set.set_delay_function(nullptr);
    for (const SnapshotSet::PendingStatus& trim : trims) set.require_ok(set.wait_for_status(trim));
    set.wait_until_destaged();
    EXPECT_EQ(set.get_info(set.volume).allocated_bytes, SnapshotSet::kVolumeSize - SnapshotSet::kExtentSize);
    set.verify_volumes();
  }
}

// The snapshot's read has found no key, and its disk read is slow.
class SlowSnapshotReadTest : public testing::Test {
 protected:
  SlowSnapshotReadTest() {
    delay_stripe_reads(set, 60ms);
    read = set.start_request(snapshot, {RequestType::kRead, 0, kBlockSize});
    set.run_for(1ms);
    set.set_delay_function(nullptr);
  }

  SnapshotSet set{make_unhedged_options()};
  VolumeModel& snapshot = set.create_snapshot(set.volume, "s");
  SnapshotSet::PendingStatus read;
};

TEST_F(SlowSnapshotReadTest, FindsTheKeyOfALaterWrite) {
  set.require_ok(set.write_blocks(set.volume, 0));
  EXPECT_FALSE(read->has_value());
  EXPECT_EQ(set.wait_for_status(read), Status());
}

TEST_F(SlowSnapshotReadTest, FailsAfterTheDeletion) {
  set.require_ok(set.delete_snapshot(snapshot));
  set.require_ok(set.write_blocks(set.volume, 0));
  EXPECT_TRUE(absl::IsNotFound(set.wait_for_status(read)));
}

TEST(SnapshotOrderTest, ReadsDuringWritesAndCutsAreRight) {
  SnapshotSet set;
  Random& random = set.get_scheduler().get_random();
  std::vector<VolumeModel*> snapshots = {&set.create_snapshot(set.volume, "first")};
  const RequestLoop writes(set, 4, [&] { return std::pair(&set.volume, make_block_write(random.draw_below(96))); });
  const RequestLoop reads(set, 4, [&] {
    return std::pair(random.draw_element(snapshots),
                     Request{RequestType::kRead, random.draw_below(64) * kBlockSize, 32 * kBlockSize});
  });
  for (int round = 0; round < 12; ++round)
    snapshots.push_back(&set.create_snapshot(set.volume, fmt::format("s{}", round)));
}

TEST(SnapshotOrderTest, DeletionStopsTheSavesOnlyAfterItsProof) {
  SnapshotSet set;
  VolumeModel& snapshot = set.create_snapshot(set.volume, "s");
  set.wait_until_destaged();
  set.delay_checkpoints(40ms);
  const SnapshotSet::PendingStatus deletion =
      set.start_operation(set.get_controller().delete_snapshots("s", {"volume"}));
  set.run_for(10ms);
  set.require_ok(set.write_blocks(set.volume, 0));
  set.require_ok(set.read_blocks(snapshot, 0));
  EXPECT_FALSE(deletion->has_value());
  set.require_ok(set.wait_for_status(deletion));
}

TEST(SnapshotRecoveryTest, TakeoverContinuesTheLogAndSavesNoBlockAgain) {
  SnapshotSet set;
  set.create_snapshot(set.volume, "s");
  set.require_ok(set.write_blocks(set.volume, 0, 40));
  const uint64_t snapshot_bytes = set.get_status().snapshot_bytes;
  for (uint64_t block = 40; block < 44; ++block) {
    set.restart_controller();
    set.require_ok(set.write_blocks(set.volume, block));
    set.run_for(20ms);
    set.require_ok(set.write_blocks(set.volume, 0, 40));
  }
  EXPECT_EQ(set.get_status().snapshot_bytes, snapshot_bytes);
  set.verify_set();
}

// The write precedes the load of its block's key.
TEST(SnapshotRecoveryTest, DuplicateKeyIsIgnored) {
  SnapshotSet set(make_unhedged_options());
  set.create_snapshot(set.volume, "s");
  set.require_ok(set.write_blocks(set.volume, 0, 32));
  set.wait_until_destaged();
  const Home home = set.find_key_blocks().front();
  set.crash_controller();
  set.set_delay_function([&](const OperationInfo& info) {
    return !info.is_write() && home.disk_block - info.first_block < info.block_count ? Duration(60ms) : Duration();
  });
  set.restart_controller();
  const uint64_t snapshot_bytes = set.get_status().snapshot_bytes;
  set.require_ok(set.write_blocks(set.volume, 0, 15));
  EXPECT_GT(set.get_status().snapshot_bytes, snapshot_bytes);
  set.verify_volumes();
}

class UnreadableKeyBlockTest : public testing::TestWithParam<size_t> {};
INSTANTIATE_TEST_SUITE_P(Extents, UnreadableKeyBlockTest, testing::Values(1, 2));

TEST_P(UnreadableKeyBlockTest, FailsOnlyTheReadsThatNoEarlierKeyAnswers) {
  SnapshotSet set;
  VolumeModel& snapshot = set.create_snapshot(set.volume, "s");
  set.require_ok(set.write_blocks(set.volume, 0, 36));
  set.wait_until_destaged();
  set.crash_controller();
  set.damage_row(set.find_key_blocks().at(GetParam()));
  set.restart_controller();
  set.require_ok(set.write_blocks(set.volume, 0, 50));
  set.require_ok(set.read_blocks(snapshot, 0, 15));
  for (const uint64_t block : {33, 45, 90}) EXPECT_FALSE(set.read_blocks(snapshot, block).ok()) << block;
  EXPECT_THAT(set.call(set.get_controller().list_bad_blocks(9)).value(),
              testing::Contains(testing::Field(&BadBlock::volume_name, "volume/s")));

  set.clear_read_faults();
  set.complete_scrub();
  set.wait_until([](const SetStatus& status) { return status.bad_block_count == 0; });
  set.verify_set();
}

TEST(SnapshotDamageTest, DiscardGivesUpOnlyTheBadCopy) {
  SnapshotSet set;
  VolumeModel& snapshot = set.create_snapshot(set.volume, "s");
  const Home old_home = set.find_home(set.volume, 0);
  const Block content = set.get_disk(old_home.member_index).get_media().get_block(old_home.disk_block);
  set.require_ok(set.write_blocks(set.volume, 0, 8));
  set.wait_until_destaged();
  // The first slot is in the first row of the key block's extent.
  const uint64_t first_row_block = set.find_key_blocks().front().disk_block - 3;
  for (uint32_t member = 0; member < 6; ++member) {
    const uint8_t* const bytes = get_content(set.get_disk(member).get_media().get_block(first_row_block));
    if (std::equal(bytes, bytes + kBlockSize, content.data())) set.damage_row({member, first_row_block});
  }
  EXPECT_FALSE(set.read_blocks(snapshot, 0).ok());
  set.complete_scrub();
  EXPECT_EQ(discard_bad_blocks(set, "volume").discarded_row_count, 1);
  EXPECT_TRUE(absl::IsDataLoss(set.read_blocks(snapshot, 0)));
  set.require_ok(set.read_blocks(snapshot, 3, 60));
}

TEST(SnapshotDamageTest, OutageLosesNoBlock) {
  for (const Duration duration : {200ms, 330ms, 340ms, 600ms}) {
    SnapshotSet set;
    set.create_snapshot(set.volume, "s");
    const Home home = set.find_home(set.volume, 0);
    for (uint32_t index = 0; index < 3; ++index) set.get_disk((home.member_index + index) % 6).power_off();
    const SnapshotSet::PendingStatus write = set.start_write(set.volume, 0);
    set.run_for(duration);
    for (SimulatedDisk& disk : set.get_cluster().get_disks()) disk.power_on();
    const Status status = set.wait_for_status(write);
    EXPECT_TRUE(status.ok() || duration > 300ms) << status;
    set.wait_for_state(SetState::kHealthy);
    set.verify_volumes();
  }
}

// The lost record has the key of a block that a later record writes again.
TEST(SnapshotRecoveryTest, AcceptedLossOfARecordExpiresTheSnapshotsOfItsLane) {
  ClusterOptions options = SnapshotSet::make_options();
  options.engine.destage_delay = 300ms;
  SnapshotSet set(options);
  VolumeModel& other = set.create_volume("other", SnapshotSet::kExtentSize);
  set.fill_volume(other);
  VolumeModel& snapshot = *set.create_snapshots("s", {&set.volume, &other}).front();
  set.require_ok(set.write_blocks(other, 0));
  set.require_ok(set.get_scheduler().run_task(set.get_cluster().stop_controller(set.get_node(), StopMode::kDrain)));
  set.restart_controller();
  set.require_ok(set.write_blocks(set.volume, 0));
  set.run_for(20ms);
  const std::vector<StoredFragment> fragments = list_data_fragments(set);
  set.require_ok(set.write_blocks(set.volume, 0));
  set.run_for(20ms);
  set.crash_controller();
  for (const StoredFragment& fragment : fragments)
    set.get_disk(fragment.member).get_media().flip_bits(fragment.header_block + 1);
  set.start_controller();
  set.wait_until([](const SetStatus& status) { return status.reason.find("ecvol recover") != std::string::npos; });
  set.require_ok(set.call(set.get_controller().accept_journal_loss()));
  for (int round = 0; round < 2; ++round) {
    set.wait_until(is_serving);
    EXPECT_TRUE(absl::IsNotFound(set.read_blocks(snapshot, 0)));
    EXPECT_EQ(set.get_status().expired_snapshot_count, 1);
    set.restart_controller();
  }
  EXPECT_EQ(set.count_events("snapshot_expired"), 1);
  set.forget_snapshot(snapshot);
  set.require_ok(set.write_blocks(set.volume, 0));
  set.create_snapshot(set.volume, "new");
  set.require_ok(set.write_blocks(set.volume, 0, 8));
  set.restart_controller();
  set.verify_volumes();
}

}  // namespace
}  // namespace ecvol::simulator
