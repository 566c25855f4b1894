// The catalog's load believes a block only if its checksum entry, or a second member, confirms it (V4).
#include <gtest/gtest.h>

#include "engine/catalog/catalog_arbiter.h"
#include "engine/catalog/catalog_format.h"
#include "simulator/discard_bad_blocks.h"

namespace ecvol::simulator {
namespace {

constexpr uint64_t kTableBlock = 1;

// A stopped set with one written volume.
class EvidenceSet : public TestSet {
 public:
  explicit EvidenceSet(ClusterOptions options) : TestSet(options) {
    fill_volume(create_volume("first", layout.get_extent_size()));
    stop_set();
  }

  void stop_set() {
    wait_until_destaged();
    require_ok(get_scheduler().run_task(get_cluster().stop_controller(get_node(), StopMode::kDrain)));
  }
  void start_set() {
    start_controller();
    wait_until(is_serving);
  }
  BlockLocation locate_block(uint64_t index, uint32_t copy) const {
    return layout.locate_block(index + copy * layout.get_catalog_extent_count() * layout.get_extent_block_count());
  }
  uint32_t get_member(uint64_t index, uint32_t copy) const {
    return layout.get_member(locate_block(index, copy).row, locate_block(index, copy).position);
  }
  uint64_t get_disk_block(uint64_t index, uint32_t copy) const {
    return layout.get_row_offset(locate_block(index, copy).row) / kBlockSize;
  }
  // Member 0 has the table block of the first copy and a parity of the second, and misses the next volume in both.
  void create_volume_with_lost_writes() {
    start_set();
    for (const uint32_t copy : {0, 1})
      get_disk(0).set_next_write_fault(get_disk_block(kTableBlock, copy), {WriteFault::Kind::kLost});
    fill_volume(create_volume("second", layout.get_extent_size()));
    stop_set();
  }

  const Layout layout = read_superblock(get_disk(0))->layout;
};

TEST(CatalogEvidenceTest, BlockOfAnotherSetIsRepairedWhateverItsGeneration) {
  for (const bool has_checksums : {true, false}) {
    SCOPED_TRACE(has_checksums);
    const ClusterOptions options = make_cluster_options(4, 2);
    EvidenceSet set(has_checksums ? options : remove_checksums(options));
    set.get_disk(0).get_media().overwrite_block(set.get_disk_block(kTableBlock, 0),
                                                encode_catalog_block(kTableBlock, 1000, VolumeTableBlock{}));
    set.start_set();
    ASSERT_EQ(set.get_status().volume_count, 1);
    EXPECT_GT(set.get_status().members[0].checksum_error_count, 0);
    set.verify_set();
  }
}

TEST(CatalogEvidenceTest, StaleBlockBesidePAbsentMembersErasesNoVolume) {
  for (const std::vector<uint32_t>& absent_members : enumerate_subsets(6, 2)) {
    if (std::ranges::count(absent_members, 0) != 0) continue;
    SCOPED_TRACE(testing::PrintToString(absent_members));
    EvidenceSet set(make_cluster_options(4, 2));
    set.create_volume_with_lost_writes();
    for (const uint32_t member : absent_members) set.get_disk(member).power_off();
    set.start_set();
    ASSERT_EQ(set.get_status().volume_count, 2);
    set.verify_volumes();
    for (const uint32_t member : absent_members) set.get_disk(member).power_on();
    set.verify_set();
  }
}

// Discards all checksums, leaves the table block on member 0 alone, and starts a controller.
void start_with_unconfirmed_block(EvidenceSet& set) {
  for (const uint32_t member : set.layout.get_all_members()) {
    Superblock superblock = *read_superblock(set.get_disk(member));
    superblock.checkpoint.checksums.uncovered_rows = {0, set.layout.get_row_count()};
    superblock.checkpoint.checksums.was_damaged = true;
    ++superblock.write_count;
    const AlignedBuffer bytes = encode_superblock(superblock);
    for (size_t offset = 0; offset < bytes.size(); offset += kBlockSize) {
      set.get_disk(member).get_media().overwrite_block(
          (superblock.write_count % 2 * kSuperblockSlotSize + offset) / kBlockSize,
          Block::copy_from(bytes.data() + offset));
    }
  }
  // The first copy has no parity left, and the second copy none but that of member 0.
  set.get_disk(5).get_media().set_media_error(set.get_disk_block(kTableBlock, 0));
  set.get_disk(4).get_media().set_media_error(set.get_disk_block(kTableBlock, 0));
  for (const uint32_t member : {1, 2}) set.get_disk(member).power_off();
  set.start_controller();
  set.run_for(2s);
  ASSERT_EQ(set.get_status().state, SetState::kUnavailable);
  EXPECT_NE(set.get_status().reason.find("ecvol recover"), std::string::npos) << set.get_status().reason;
}

// Both copies then agree on the stale block, which rests on member 0 in both.
TEST(CatalogEvidenceTest, BlockWithoutAnEntryWaitsForASecondMember) {
  for (const bool is_accepted : {false, true}) {
    SCOPED_TRACE(is_accepted);
    EvidenceSet set(make_cluster_options(4, 2));
    if (!is_accepted) set.create_volume_with_lost_writes();
    ASSERT_NO_FATAL_FAILURE(start_with_unconfirmed_block(set));
    if (is_accepted) {
      ASSERT_EQ(set.call(set.get_controller().accept_journal_loss()), Status());
    } else {
      for (const uint32_t member : {1, 2}) set.get_disk(member).power_on();
    }
    set.wait_until(is_serving);
    EXPECT_FALSE(set.get_status().is_catalog_damaged);
    EXPECT_EQ(set.get_status().volume_count, is_accepted ? 1 : 2);
  }
}

TEST(CatalogEvidenceTest, SuccessfulConsentOutlastsTheTerm) {
  EvidenceSet set(make_cluster_options(4, 2));
  ASSERT_NO_FATAL_FAILURE(start_with_unconfirmed_block(set));
  ASSERT_EQ(set.call(set.get_controller().accept_journal_loss()), Status());
  set.restart_controller();
  EXPECT_EQ(set.get_status().volume_count, 1);
}

// Only the parities of the first copy, which are on members 4 and 5, have the table block.
void corrupt_table_block(EvidenceSet& set) {
  set.get_disk(0).get_media().flip_bits(set.get_disk_block(kTableBlock, 0));
  for (const uint32_t member : {0, 1, 2})
    set.get_disk(member).get_media().flip_bits(set.get_disk_block(kTableBlock, 1));
}

TEST(CatalogEvidenceTest, LoadWaitsForTheSlowMembersThatItNeeds) {
  EvidenceSet set(make_cluster_options(4, 2));
  corrupt_table_block(set);
  for (const uint32_t member : {4, 5})
    set.get_disk(member).set_delay_function([](const OperationInfo&) { return 17ms; });
  set.start_set();
  ASSERT_FALSE(set.get_status().is_catalog_damaged);
  set.set_delay_function(nullptr);
  set.verify_set();
}

TEST(CatalogEvidenceTest, DamagedCatalogReturnsWithTheAbsentMembers) {
  EvidenceSet set(make_cluster_options(4, 2));
  corrupt_table_block(set);
  for (const uint32_t member : {4, 5}) set.get_disk(member).power_off();
  set.start_set();
  ASSERT_TRUE(set.get_status().is_catalog_damaged);
  set.run_for(500ms);
  for (const uint32_t member : {4, 5}) set.get_disk(member).power_on();
  set.run_for(set.get_cluster().get_reply_bound());
  ASSERT_EQ(set.get_status().volume_count, 1);
  set.verify_set();
}

TEST(CatalogEvidenceTest, OneCopyOfAnUnusedBlockSufficesBesidePDeadMembers) {
  for (const bool is_unreadable : {true, false}) {
    SCOPED_TRACE(is_unreadable);
    ClusterOptions options = make_cluster_options(4, 2);
    options.format.max_volume_count = 256;
    EvidenceSet set(options);
    constexpr uint64_t kUnusedBlock = 9;
    const uint32_t member = set.get_member(kUnusedBlock, 0);
    DiskMedia& media = set.get_disk(member).get_media();
    const uint64_t disk_block = set.get_disk_block(kUnusedBlock, 0);
    is_unreadable ? media.set_media_error(disk_block) : media.flip_bits(disk_block);
    for (const uint32_t distance : {1, 2}) set.get_disk((member + distance) % 6).power_off();
    set.start_controller();
    set.run_for(1s);
    ASSERT_EQ(set.get_status().state, SetState::kDegraded);
    EXPECT_FALSE(set.get_status().is_catalog_damaged);
    set.verify_volumes();
  }
}

TEST(CatalogEvidenceTest, ChangeThatOneMemberHoldsSurvivesItsLossAndARestart) {
  for (const uint32_t dead_member : {0, 1, 2}) {
    SCOPED_TRACE(dead_member);
    ClusterOptions options = make_cluster_options(3, 1);
    options.format.extent_stripe_count = 4;  // Both copies then have the same rotation.
    TestSet set(options);
    const Layout layout = read_superblock(set.get_disk(0))->layout;
    VolumeModel& volume = set.create_volume("old", layout.get_extent_size());
    set.fill_volume(volume);
    set.wait_until_destaged();
    set.remove_member(3);
    set.require_ok(set.write_blocks(set.create_volume("new", kBlockSize), 0));
    set.wait_until_destaged();
    set.remove_member(dead_member);
    set.get_disk(3).power_on();
    set.run_for(200ms);
    set.crash_controller();
    set.start_controller();
    set.run_for(1s);
    set.replace_member(dead_member, {.accept_data_loss = true});
    set.wait_until(is_serving);
    ASSERT_FALSE(set.get_status().is_catalog_damaged);
    // The checksum log's last rows had the same losses, so only the operator can accept the unchecked rows.
    set.run_for(1s);
    discard_bad_blocks(set);
    set.wait_for_state(SetState::kHealthy);
    EXPECT_EQ(set.get_scheduler().run_task(set.get_tenant().verify_volume(set.get_node(), volume)), Status());
  }
}

// The row has 35,960 choices of k blocks.
TEST(RowDecodingsTest, OneWrongBlockOfAWideRowCostsFewDecodings) {
  const Layout layout = *compute_layout({.data_count = 28, .parity_count = 4}, kGiB);
  ecvol::Counters counters;
  const EngineOptions options;
  const Context context(layout, options, 1, counters, {});
  CatalogRow row;
  row.present = layout.get_all_members();
  for (const uint32_t position : row.present) row.blocks[position] = Block::get_zero_block();
  row.blocks[0] = Block::copy_from(std::vector<uint8_t>(kBlockSize, 1).data());
  const std::vector<RowDecodings::Candidate> candidates = RowDecodings(context, row).list_candidates(1);
  EXPECT_LE(candidates.size(), 1 + layout.data_count * layout.parity_count);
  const auto best = std::ranges::min_element(candidates, {}, &RowDecodings::Candidate::fault_count);
  EXPECT_TRUE(is_all_zero(best->block.get_bytes()));
}

}  // namespace
}  // namespace ecvol::simulator
