// Writes resume after any sequence of faults that fills the journal regions (J4, J14).
#include <gtest/gtest.h>

#include "engine/journal/journal_floors.h"
#include "simulator/journal_region.h"

namespace ecvol::simulator {
namespace {

constexpr uint32_t kMemberCount = 6;
constexpr uint64_t kStripeBlockCount = 8;  // Two rows. Block 0 of a volume is at position 0 of its row.

uint64_t get_counter(TestSet& set, const std::string& name) {
  return set.get_status().counters[name];
}

bool is_journal_write(TestSet& set, const OperationInfo& operation) {
  const DiskDescription& layout = set.get_cluster().get_layout();
  return operation.operation == DiskOperation::kWrite &&
         operation.first_block * kBlockSize - layout.journal_offset < layout.journal_size;
}

// TestSet::start_load() does not use the volume.
VolumeModel& create_unloaded_volume(TestSet& set, const std::string& name, uint64_t size) {
  set.require_ok(set.call(set.get_controller().create_volume(name, size)));
  VolumeModel& volume = set.get_tenant().add_volume(name, size);
  set.fill_volume(volume);
  set.wait_until_destaged();
  return volume;
}

void verify_volume(TestSet& set, VolumeModel& volume) {
  EXPECT_EQ(set.get_scheduler().run_task(set.get_tenant().verify_volume(set.get_node(), volume)), Status());
}

// Delayed writes never arrive, and unflushed ones are lost.
void cut_power(TestSet& set) {
  set.crash_and_discard_caches();
  set.stop_load();
  set.set_delay_function(nullptr);
  for (SimulatedDisk& disk : set.get_cluster().get_disks()) {
    disk.power_off();
    disk.power_on();
  }
}

void expect_free_floor(TestSet& set) {
  const Superblock superblock = *read_superblock(set.get_disk(0));
  std::map<uint32_t, std::set<uint64_t>> segment_nonces;  // By member.
  for (const StoredFragment& fragment : list_data_fragments(set))
    segment_nonces[fragment.member].insert(fragment.header.position.segment_nonce);
  for (const auto& [member, nonces] : segment_nonces) {
    EXPECT_LE(nonces.size() + JournalFloors(superblock.checkpoint.journals.size() / 2).placement,
              SegmentMap(superblock.layout, /*has_table=*/true).get_segment_count())
        << "member=" << member;
  }
}

// Writes several times the size of the journal regions.
void expect_sustained_writes(TestSet& set, VolumeModel& volume) {
  for (int count = 0; count < 100; ++count) ASSERT_EQ(set.write_blocks(volume, 1, 30), Status());
}

ClusterOptions make_options(uint64_t seed) {
  ClusterOptions options = make_cluster_options(4, 2, seed);
  options.stripe_area_size = kMiB;
  options.engine.absence_timeout = 1s;
  options.engine.io_timeout = 4500ms;
  return options;
}

class JournalSpaceTest : public testing::TestWithParam<uint64_t> {
 protected:
  SimulatedDisk& get_row_disk(uint32_t position) {
    return set_.get_disk((home_.member_index + position) % kMemberCount);
  }
  void restore_and_verify() {
    for (SimulatedDisk& disk : set_.get_cluster().get_disks()) {
      if (!disk.is_powered()) disk.power_on();
    }
    set_.wait_for_state(SetState::kHealthy);
    verify_volume(set_, damaged_volume_);
    set_.complete_scrub();  // It finds the media errors that no destage has read.
    set_.verify_set();
  }

  TestSet set_{make_options(GetParam())};
  VolumeModel& damaged_volume_ = create_unloaded_volume(set_, "damaged", kMiB);
  const Home home_ = set_.find_home(damaged_volume_, 0);
};
INSTANTIATE_TEST_SUITE_P(Seeds, JournalSpaceTest, testing::Values(1, 2, 3));

// Admission needs space on any k members, so only the placement protects the fullest one.
TEST(UnevenJournalTest, TenantsLeaveTheFloorOfTheFullestMemberFree) {
  ClusterOptions options = make_options(1);
  options.format.data_count = 6;
  options.format.parity_count = 1;
  TestSet set(options);
  VolumeModel& volume = create_unloaded_volume(set, "volume", kMiB);
  set.set_delay_function(
      [&](const OperationInfo& operation) { return set.is_in_volume_area(operation) ? 900ms : 0ms; });
  for (uint64_t count = 0; count < 3000; ++count) {
    // The members of a narrow record change every 8 ms, and these three of their seven groups share one member.
    if (set.get_scheduler().get_time().time_since_epoch() / 8ms * 3 % 7 < 3)
      set.start_request(volume, {RequestType::kWrite, count % 32 * kStripeBlockCount * kBlockSize, kBlockSize});
    set.run_for(200us);
  }
  EXPECT_GT(get_counter(set, "journal_space_waits"), 0);
  cut_power(set);
  expect_free_floor(set);
}

TEST_P(JournalSpaceTest, TenantsLeaveTheFloorFreeWhileNothingIsTrimmed) {
  set_.set_delay_function(
      [this](const OperationInfo& operation) { return set_.is_in_volume_area(operation) ? 900ms : 0ms; });
  for (uint64_t count = 0; count < 2000; ++count) {
    set_.start_request(damaged_volume_, {RequestType::kWrite, count % 32 * kStripeBlockCount * kBlockSize, kBlockSize});
    set_.run_for(200us);
  }
  EXPECT_GT(get_counter(set_, "journal_space_waits"), 0);
  cut_power(set_);
  expect_free_floor(set_);
  set_.restart_controller();
  restore_and_verify();
}

// Admission tests any k members, so the two fast ones fill up to the floor. The crash then makes both necessary.
TEST_P(JournalSpaceTest, UndeterminedRowStopsNoWriteWhenTwoMembersAreFull) {
  for (const uint32_t position : {0, 1, 4, 5}) {
    get_row_disk(position).set_delay_function([this](const OperationInfo& operation) -> Duration {
      if (operation.is_write() && operation.first_block == home_.disk_block) return 10s;
      return is_journal_write(set_, operation) ? 6ms : 0ms;
    });
  }
  set_.require_ok(set_.write_blocks(damaged_volume_, 0));
  set_.run_for(30ms);
  for (uint64_t count = 0; count < 2000; ++count) {
    set_.start_request(damaged_volume_, {RequestType::kWrite, (32 + count * 7 % 200) * kBlockSize, kBlockSize});
    set_.run_for(400us);
    // Each new session opens new segments.
    if (count % 50 == 0) get_row_disk(2 + count / 50 % 2).reset_connections();
  }
  cut_power(set_);
  expect_free_floor(set_);
  for (const uint32_t position : {0, 1}) get_row_disk(position).power_off();
  get_row_disk(2).get_media().set_media_error(home_.disk_block);
  set_.restart_controller();
  ASSERT_EQ(get_counter(set_, "undetermined_rows"), 1);
  for (int count = 0; count < 100; ++count) ASSERT_EQ(set_.write_blocks(damaged_volume_, 33, 30), Status());
  set_.restart_controller();
  EXPECT_EQ(get_counter(set_, "undetermined_rows"), 1);
  restore_and_verify();
}

// One row has a media error, so it is undetermined or undestageable while the two members are absent.
TEST_P(JournalSpaceTest, WritesResumeAfterRandomDelaysResetsAndPowerLosses) {
  Random& random = set_.get_scheduler().get_random();
  const uint64_t absence_round = random.draw_below(6);
  for (uint64_t round = 0; round < 10; ++round) {
    for (SimulatedDisk& disk : set_.get_cluster().get_disks()) {
      disk.set_delay_function(
          [this, home_delay = random.draw_choice<Duration>({0ms, 0ms, 0ms, 10ms, 800ms}),
           journal_delay = random.draw_choice<Duration>({0ms, 5ms})](const OperationInfo& operation) {
            if (is_journal_write(set_, operation)) return journal_delay;
            return operation.is_write() && set_.is_in_volume_area(operation) ? home_delay : Duration();
          });
    }
    for (auto count = random.draw_choice<int>({10, 60, 600}); count > 0; --count) {
      const auto block = random.draw_one_in(8) ? 2 * random.draw_below(2) : random.draw_between(8, 200);
      const uint64_t block_count = block >= 8 && random.draw_one_in(20) ? 40 : 1;
      set_.start_request(damaged_volume_, {RequestType::kWrite, block * kBlockSize, block_count * kBlockSize});
      set_.run_for(500us);
      if (random.draw_one_in(200)) get_row_disk(random.draw_below(kMemberCount)).reset_connections();
    }
    cut_power(set_);
    if (round >= absence_round) {
      for (const uint32_t position : {0, 1}) get_row_disk(position).power_off();
    }
    if (round == absence_round) get_row_disk(2).get_media().set_media_error(home_.disk_block);
    set_.start_controller();
    set_.get_scheduler().run_until([this] { return is_serving(set_.get_status()); }, 500ms);
  }
  set_.run_for(3s);
  // A reset may have left a third member out of sync.
  for (int count = 0; count < 100 && is_serving(set_.get_status()); ++count)
    ASSERT_EQ(set_.write_blocks(damaged_volume_, 33, 30), Status());
  for (const uint32_t position : {0, 1}) get_row_disk(position).power_on();
  set_.wait_for_state(SetState::kHealthy);
  // If both members have missed a write of the row, it has three losses. Its blocks may then be bad, but not wrong.
  for (const uint64_t block : {0, 2, 4}) {
    if (absl::IsDataLoss(set_.read_blocks(damaged_volume_, block)))
      set_.require_ok(set_.write_blocks(damaged_volume_, block));
  }
  restore_and_verify();
}

TEST_P(JournalSpaceTest, DamagedRowsStopNoWriteAfterASlowDestageHasFilledTheJournal) {
  VolumeModel& volume = set_.create_full_volume();
  for (const uint32_t position : {0, 1}) set_.remove_member((home_.member_index + position) % kMemberCount);
  for (uint64_t row = 0; row < 64; ++row) get_row_disk(2).get_media().set_media_error(home_.disk_block + row);
  get_row_disk(3).set_delay_function(
      [this](const OperationInfo& operation) { return set_.is_in_stripe_area(operation) ? 200ms : 0ms; });
  for (uint64_t block = 0; block < 256; block += 3)
    set_.start_request(damaged_volume_, {RequestType::kWrite, block * kBlockSize, kBlockSize});
  // Stripe 2 has both its parities on the absent members, so its destage reads nothing.
  for (int count = 0; count < 600; ++count)
    set_.start_request(damaged_volume_, {RequestType::kWrite, 2 * kStripeBlockCount * kBlockSize, 3 * kBlockSize});
  set_.start_load(8, 1ms);
  set_.run_for(1s);
  ASSERT_GT(get_counter(set_, "journal_space_waits"), 0);
  set_.set_delay_function(nullptr);
  EXPECT_EQ(set_.stop_load().error_count, 0);
  expect_sustained_writes(set_, volume);
  // The media errors have cost the blocks of the absent members.
  set_.fill_volume(damaged_volume_);
  restore_and_verify();
}

// No home write is settled, so each term keeps all records of the earlier ones, and recovery copies the newest.
TEST_P(JournalSpaceTest, TakeoversWithoutATrimAdmitRecordsInTwoTermsOnly) {
  set_.set_delay_function([this](const OperationInfo& operation) {
    return operation.is_write() && set_.is_in_volume_area(operation) ? 900ms : 0ms;
  });
  for (uint64_t term_index = 0; term_index < 4; ++term_index) {
    const auto result = set_.start_request(damaged_volume_, {RequestType::kWrite, term_index * kBlockSize, kBlockSize});
    set_.run_for(30ms);
    EXPECT_EQ(result->has_value(), term_index < 2) << term_index;
    set_.restart_controller();
  }
  set_.set_delay_function(nullptr);
  expect_sustained_writes(set_, damaged_volume_);
  restore_and_verify();
}

// The term limit refuses the ordinary record that would move the blocks out of the earlier terms.
TEST_P(JournalSpaceTest, UndestageableRowStopsNoWriteAtTheTermLimit) {
  for (const uint32_t position : {0, 1}) set_.remove_member((home_.member_index + position) % kMemberCount);
  get_row_disk(2).get_media().set_media_error(home_.disk_block);
  set_.set_delay_function([this](const OperationInfo& operation) {
    return operation.is_write() && set_.is_in_volume_area(operation) ? 900ms : 0ms;
  });
  for (const uint64_t damaged_block : {0, 2}) {
    set_.require_ok(set_.write_blocks(damaged_volume_, 40, kStripeBlockCount));
    set_.require_ok(set_.write_blocks(damaged_volume_, damaged_block));
    set_.run_for(30ms);
    set_.restart_controller();
  }
  set_.set_delay_function(nullptr);
  for (int count = 0; count < 100; ++count) ASSERT_EQ(set_.write_blocks(damaged_volume_, 33, 30), Status());
  set_.restart_controller();
  restore_and_verify();
}

// The record holds the tail, and each attempt whose reply is lost takes a segment of a member that the record needs.
TEST_P(JournalSpaceTest, NewTermFreesTheSegmentsOfFailedAttempts) {
  for (const uint32_t member : {0, 1}) set_.remove_member(member);
  std::vector<uint32_t> attempted_members;
  for (const uint32_t member : {2, 3}) {
    set_.get_disk(member).set_delay_function([&, member](const OperationInfo& operation) -> Duration {
      if (!set_.is_data_record_write(operation)) return {};
      attempted_members.push_back(member);
      return 1min;
    });
  }
  const uint64_t term = set_.get_status().term;
  set_.start_request(damaged_volume_, {RequestType::kWrite, 0, kBlockSize});
  while (set_.get_scheduler().run_until([&] { return !attempted_members.empty(); }, 2s)) {
    for (const uint32_t member : std::exchange(attempted_members, {})) set_.get_disk(member).reset_connections();
    // The request ends with the term, one I/O timeout after its last attempt.
    set_.get_cluster().suspend_reply_bound_until(set_.get_scheduler().get_time());
  }
  set_.set_delay_function(nullptr);
  set_.wait_until([&](const SetStatus& status) { return is_serving(status) && status.term > term; });
  expect_sustained_writes(set_, damaged_volume_);
  restore_and_verify();
}

// Twelve volumes lie in rows with two absent members and a media error. Their writes exceed the dirty budget.
class DamagedRowsTest : public testing::Test {
 protected:
  static constexpr uint64_t kVolumeBlockCount = 96;

  explicit DamagedRowsTest(uint64_t max_journal_bytes = kGiB) : set_(make_options(max_journal_bytes)) {
    for (int index = 0; index < 12; ++index) {
      damaged_volumes_.push_back(
          &create_unloaded_volume(set_, fmt::format("damaged{}", index), kVolumeBlockCount * kBlockSize));
    }
    intact_volume_ = &set_.create_full_volume();
    const uint64_t first_block = set_.find_home(*damaged_volumes_.front(), 0).disk_block;
    for (const uint32_t member : {0, 1}) set_.remove_member(member);
    for (uint64_t row = 0; row < damaged_volumes_.size() * kVolumeBlockCount / 4; ++row)
      set_.get_disk(2).get_media().set_media_error(first_block + row);
  }
  static ClusterOptions make_options(uint64_t max_journal_bytes) {
    ClusterOptions options = make_cluster_options(4, 2);
    options.stripe_area_size = 2 * kMiB;
    options.format.segment_count = 512;
    options.engine.max_dirty_bytes = 64 * kBlockSize;
    options.engine.max_journal_bytes = max_journal_bytes;
    return options;
  }
  // Writes the block at `position` of each row.
  void write_rows(VolumeModel& volume, uint64_t position) {
    for (uint64_t block = 2 * position; block < kVolumeBlockCount; block += kStripeBlockCount)
      set_.start_request(volume, {RequestType::kWrite, block * kBlockSize, 2 * kBlockSize});
  }
  void restore_and_verify() {
    for (const uint32_t member : {0, 1}) set_.get_disk(member).power_on();
    set_.wait_for_state(SetState::kHealthy);
    for (VolumeModel* volume : damaged_volumes_) set_.fill_volume(*volume);
    set_.verify_set();
  }

  TestSet set_;
  std::vector<VolumeModel*> damaged_volumes_;
  VolumeModel* intact_volume_ = nullptr;
};

TEST_F(DamagedRowsTest, FailNoWriteOfAnotherVolume) {
  set_.start_load();
  for (VolumeModel* volume : damaged_volumes_) write_rows(*volume, 0);
  set_.run_for(1s);
  EXPECT_EQ(set_.stop_load().error_count, 0);
  set_.restart_controller();
  expect_sustained_writes(set_, *intact_volume_);
  restore_and_verify();
}

TEST_F(DamagedRowsTest, TakeNoFurtherBlocksOnceTheDestageHasFailed) {
  write_rows(*damaged_volumes_.front(), 0);
  set_.run_for(1s);
  const uint64_t backlog_bytes = set_.get_status().destage_backlog_bytes;
  ASSERT_GT(backlog_bytes, 0);
  for (VolumeModel* volume : std::span(damaged_volumes_).subspan(1)) write_rows(*volume, 0);
  set_.run_for(1s);
  // The first lane has more than a record of such blocks already, and each other one admits one record.
  const Superblock superblock = *read_superblock(set_.get_disk(2));
  const uint64_t other_lane_count = superblock.checkpoint.journals.size() / 2 - 2;
  EXPECT_LE(set_.get_status().destage_backlog_bytes,
            backlog_bytes + other_lane_count * superblock.layout.get_max_record_block_count() * kBlockSize);
  // A write of whole rows needs no old block.
  EXPECT_EQ(set_.write_blocks(*damaged_volumes_.front(), 0, kStripeBlockCount), Status());
  restore_and_verify();
}

class ExhaustedBudgetTest : public DamagedRowsTest {
 protected:
  ExhaustedBudgetTest() : DamagedRowsTest(/*max_journal_bytes=*/4 * kBlockSize) {}
};

TEST_F(ExhaustedBudgetTest, UndestageableBlocksFailWritesInTimeUntilAMemberReturns) {
  for (VolumeModel* volume : damaged_volumes_) write_rows(*volume, 0);
  set_.run_for(1s);
  const auto result = set_.start_request(*intact_volume_, {RequestType::kWrite, 0, kBlockSize});
  set_.run_for(set_.get_cluster().get_reply_bound());
  EXPECT_TRUE(absl::IsUnavailable(result->value_or(Status())));
  restore_and_verify();
}

}  // namespace
}  // namespace ecvol::simulator
