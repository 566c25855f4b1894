// Stale versions of blocks that contain their own CRC-32C, which all have the same CRC-32C.
#include <gtest/gtest.h>

#include "engine/checksum/checksum_block.h"
#include "simulator/journal_region.h"
#include "unit/journal/header_block.h"

namespace ecvol::simulator {
namespace {

constexpr uint64_t kOutdatedBlock = 21;

class SelfCheckingTest : public testing::TestWithParam<SelfCheckingLayout> {};
INSTANTIATE_TEST_SUITE_P(Layouts, SelfCheckingTest, testing::ValuesIn(kSelfCheckingLayouts));

// Returns the member that has lost the write.
uint32_t lose_write(TestSet& set, VolumeModel& volume) {
  const Home home = set.find_home(volume, kOutdatedBlock);
  set.get_disk(home.member_index).set_next_write_fault(home.disk_block, {WriteFault::Kind::kLost});
  set.require_ok(set.write_blocks(volume, kOutdatedBlock));
  set.wait_until_destaged();
  return home.member_index;
}

void expect_repair(TestSet& set, uint32_t member_index) {
  set.complete_scrub();
  for (const MemberStatus& member : set.get_status().members)
    EXPECT_EQ(member.checksum_error_count, member.index == member_index ? 1 : 0) << member.index;
  set.verify_set();
}

TEST_P(SelfCheckingTest, ReadRepairsALostWrite) {
  TestSet set(4, 2);
  set.get_tenant().set_self_checking_layout(GetParam());
  VolumeModel& volume = set.create_full_volume();
  const uint32_t member_index = lose_write(set, volume);
  EXPECT_TRUE(set.read_blocks(volume, kOutdatedBlock).ok());
  expect_repair(set, member_index);
}

TEST_P(SelfCheckingTest, ScrubRepairsALostWrite) {
  TestSet set(4, 2);
  set.get_tenant().set_self_checking_layout(GetParam());
  expect_repair(set, lose_write(set, set.create_full_volume()));
}

TEST_P(SelfCheckingTest, RebuildDoesNotSpreadALostWrite) {
  for (uint32_t distance = 1; distance < 5; ++distance) {
    TestSet set(3, 2);
    set.get_tenant().set_self_checking_layout(GetParam());
    const uint32_t member_index = lose_write(set, set.create_full_volume());
    set.remove_member((member_index + distance) % 5);
    set.replace_member((member_index + distance) % 5);
    set.wait_for_state(SetState::kHealthy);
    expect_repair(set, member_index);
  }
}

TEST_P(SelfCheckingTest, TornFragmentDoesNotServeAnotherVolumesBlock) {
  ClusterOptions options = make_cluster_options(4, 2);
  options.engine.destage_delay = 2s;
  TestSet set(options);
  set.get_tenant().set_self_checking_layout(GetParam());
  VolumeModel& other_volume = set.create_volume("other", kBlockSize);
  VolumeModel& volume = set.create_volume("volume", kBlockSize);
  for (VolumeModel* const written : {&other_volume, &volume}) set.fill_volume(*written);
  set.wait_until_destaged();
  const Home home = set.find_home(other_volume, 0);
  const Block stale_payload = set.get_disk(home.member_index).get_media().get_block(home.disk_block);

  // The power fails when the first fragment's header is stored, and its payload is still that of an earlier lap.
  bool is_written = false;
  set.get_cluster().add_observer([&](SimulatedDisk&, const OperationInfo& operation) {
    if (set.is_data_record_write(operation) && !std::exchange(is_written, true)) set.crash_controller();
  });
  ASSERT_FALSE(set.write_blocks(volume, 0).ok());
  set.run_for(50ms);
  const std::vector<StoredFragment> fragments = list_data_fragments(set);
  ASSERT_FALSE(fragments.empty());
  for (const StoredFragment& fragment : fragments)
    set.get_disk(fragment.member).get_media().overwrite_block(fragment.header_block + 1, stale_payload);
  set.restart_controller();
  set.verify_volumes();
}

TEST_P(SelfCheckingTest, RecoveryWaitsIfVersion2FragmentsContradictEachOther) {
  ClusterOptions options = make_cluster_options(4, 2);
  options.engine.destage_delay = 2s;
  TestSet set(options);
  set.get_tenant().set_self_checking_layout(GetParam());
  VolumeModel& volume = set.create_volume("volume", 2 * kBlockSize);
  set.fill_volume(volume);
  set.wait_until_destaged();
  const Home home = set.find_home(volume, 1);
  set.require_ok(set.write_blocks(volume, 0));
  set.crash_controller();

  std::vector<StoredFragment> fragments = list_data_fragments(set);
  for (auto& [member, header_block, header] : fragments) {
    DiskMedia& media = set.get_disk(member).get_media();
    header.payload_checksum = compute_crc32c(media.get_block(header_block + 1).get_bytes());
    media.overwrite_block(header_block, make_header_block(KeyedHash(), encode_value(header),
                                                          read_superblock(set.get_disk(member))->disk_uuid,
                                                          header_block * kBlockSize, "EVOLJRN2"));
  }
  SimulatedDisk& stale_disk = set.get_disk(fragments.at(0).member);
  stale_disk.get_media().overwrite_block(fragments[0].header_block + 1,
                                         set.get_disk(home.member_index).get_media().get_block(home.disk_block));
  set.start_controller();
  set.run_for(1s);
  ASSERT_NE(set.get_status().reason.find("contradict each other"), std::string::npos);

  stale_disk.power_off();
  set.wait_until(is_serving);
  set.verify_volumes();
}

TEST(EntryTest, DiffersBetweenAddressesAndSetsUnlessTheBlockIsZeros) {
  const auto read_hash = [](uint64_t seed) {
    TestSet set(2, 1, seed);
    const std::vector<uint8_t> secret = read_superblock(set.get_disk(0))->checkpoint.hash_secret;
    set.restart_controller();
    EXPECT_EQ(read_superblock(set.get_disk(1))->checkpoint.hash_secret, secret);
    return KeyedHash(secret);
  };
  const KeyedHash hash = read_hash(1);
  const std::vector<uint8_t> block(kBlockSize, 7);
  EXPECT_NE(compute_entry(hash, 5, block.data()), compute_entry(hash, 6, block.data()));
  EXPECT_NE(compute_entry(hash, 5, block.data()), compute_entry(read_hash(2), 5, block.data()));
  EXPECT_EQ(compute_entry(hash, 5, std::vector<uint8_t>(kBlockSize).data()), 0);
}

}  // namespace
}  // namespace ecvol::simulator
