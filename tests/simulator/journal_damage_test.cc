// Unreadable and corrupt blocks in the journal region, and disks that read it slowly.
#include <gtest/gtest.h>

#include "simulator/journal_region.h"

namespace ecvol::simulator {
namespace {

// Acknowledged writes stay in the journal only.
ClusterOptions make_options(uint32_t data_count, uint32_t parity_count, uint64_t seed = 1) {
  ClusterOptions options = make_cluster_options(data_count, parity_count, seed);
  options.engine.destage_delay = 2s;
  options.engine.min_hedge_delay = 50ms;
  return options;
}

Layout get_layout(TestSet& set) {
  return read_superblock(set.get_disk(0))->layout;
}

void write_records(TestSet& set, VolumeModel& volume, uint64_t record_count, uint64_t block_count = 1) {
  for (uint64_t index = 0; index < record_count; ++index)
    set.require_ok(set.write_blocks(volume, index * block_count, block_count));
}

uint64_t count_checksum_errors(TestSet& set, uint32_t member) {
  return set.get_status().members[member].checksum_error_count;
}

void wait_until_blocked(TestSet& set) {
  set.start_controller();
  set.wait_until([](const SetStatus& status) { return status.reason.find("ecvol recover") != std::string::npos; });
  EXPECT_EQ(set.get_status().state, SetState::kUnavailable);
}

TEST(JournalDamageTest, UnreadableJournalDoesNotStopACleanlyStoppedSet) {
  TestSet set(3, 2);
  set.create_full_volume();
  set.require_ok(set.get_scheduler().run_task(set.get_cluster().stop_controller(set.get_node(), StopMode::kDrain)));
  const DiskDescription& layout = set.get_cluster().get_layout();
  for (uint64_t offset = 0; offset < layout.journal_size; offset += kBlockSize) {
    for (const uint32_t index : {0, 1, 2})
      set.get_disk(index).get_media().set_media_error((layout.journal_offset + offset) / kBlockSize);
  }
  set.start_controller();
  set.verify_set();
}

TEST(JournalDamageTest, UnreadableFirstBlocksOfAllSegmentsLoseNothingAfterACrash) {
  for (const bool is_table_damaged : {false, true}) {
    TestSet set(make_options(3, 2));
    write_records(set, set.create_full_volume(), 8);
    set.crash_controller();
    const Layout layout = get_layout(set);
    const SegmentMap map(layout, true);
    for (uint32_t segment = 0; segment < map.get_segment_count(); ++segment) {
      const uint64_t offset = is_table_damaged ? map.get_entry_offset(segment) : layout.get_segment_offset(segment);
      for (const uint32_t index : {2, 3, 4}) set.get_disk(index).get_media().set_media_error(offset / kBlockSize);
    }
    for (const uint32_t index : {0, 1}) set.get_disk(index).power_off();
    set.restart_controller();
    set.verify_volumes();
  }
}

TEST(JournalDamageTest, UnreadableTrimmedFragmentsDoNotStopADegradedSet) {
  ClusterOptions options = make_options(2, 1);
  options.format.segment_size = 256 * kKiB;
  TestSet set(options);
  VolumeModel& volume = set.create_full_volume();
  set.remove_member(0);
  write_records(set, volume, 6);
  const std::vector<StoredFragment> fragments = list_data_fragments(set);
  ASSERT_EQ(fragments.size(), 12);
  set.wait_until_destaged();
  set.crash_controller();
  for (const size_t index : {2, 8}) {
    DiskMedia& media = set.get_disk(fragments[index].member).get_media();
    media.set_media_error(fragments[index].header_block);
    media.set_media_error(fragments[index + 3].header_block + 1);
  }
  set.restart_controller();
  set.verify_volumes();
}

enum class Damage : uint8_t { kUnreadableHeader, kCorruptHeader, kCorruptPayload, kLostWrite, kMisdirectedWrite };

void damage_fragment(TestSet& set, const StoredFragment& fragment, Damage damage, const DiskImage& earlier_image) {
  DiskMedia& media = set.get_disk(fragment.member).get_media();
  const uint64_t block = fragment.header_block;
  switch (damage) {
    case Damage::kUnreadableHeader:
      return media.set_media_error(block);
    case Damage::kCorruptHeader: {
      const Block header = Block::copy_from(media.get_block(block).data());
      header.data()[20] ^= 1;
      return media.overwrite_block(block, header);
    }
    case Damage::kCorruptPayload:
      return media.flip_bits(block + 1);
    case Damage::kLostWrite:
      for (uint64_t index = block; index <= block + fragment.header.get_payload_block_count(); ++index)
        media.overwrite_block(index, earlier_image[index]);
      return;
    case Damage::kMisdirectedWrite:
      return media.overwrite_block(block, media.get_block(block + 1 + fragment.header.get_payload_block_count()));
  }
}

class FragmentDamageTest : public testing::TestWithParam<Damage> {};

// Every member has damage, and every record loses exactly p fragments.
TEST_P(FragmentDamageTest, CostsOnlyTheDamagedFragments) {
  for (uint64_t seed = 0; seed < 8; ++seed) {
    ClusterOptions options = make_options(4, 2, seed);
    options.engine.max_mirrored_block_count = 1;
    TestSet set(options);
    VolumeModel& volume = set.create_full_volume();
    std::vector<DiskImage> images;
    for (SimulatedDisk& disk : set.get_cluster().get_disks()) images.push_back(disk.get_media().copy_image());
    write_records(set, volume, 12, seed % 2 == 0 ? 1 : 4);
    set.crash_controller();
    std::vector<StoredFragment> fragments = list_data_fragments(set);
    set.get_scheduler().get_random().shuffle_elements(fragments);
    std::map<uint64_t, uint32_t> loss_counts;
    for (const StoredFragment& fragment : fragments) {
      // An unreadable block at the end of a chain may hide a later record, so it is a loss of that one too.
      const auto is_successor = [&](const StoredFragment& other) {
        return other.member == fragment.member && other.header_block > fragment.header_block &&
               other.header.position.segment_nonce == fragment.header.position.segment_nonce;
      };
      if (GetParam() == Damage::kUnreadableHeader && std::ranges::none_of(fragments, is_successor)) continue;
      if (GetParam() == Damage::kUnreadableHeader && fragment.header.group % 2 == 0) continue;
      if (++loss_counts[fragment.header.group] <= 2)
        damage_fragment(set, fragment, GetParam(), images[fragment.member]);
    }
    ASSERT_GE(loss_counts.size(), 3);
    set.restart_controller();
    set.verify_set();
  }
}

TEST_P(FragmentDamageTest, IsCountedAgainstItsDiskByTheRecovery) {
  for (const size_t fragment_index : {0, 1}) {
    TestSet set(make_options(2, 1));
    VolumeModel& volume = set.create_full_volume();
    std::vector<DiskImage> images;
    for (SimulatedDisk& disk : set.get_cluster().get_disks()) images.push_back(disk.get_media().copy_image());
    write_records(set, volume, 8);
    set.crash_controller();
    std::vector<StoredFragment> fragments = list_data_fragments(set);
    std::ranges::sort(fragments, {},
                      [](const StoredFragment& fragment) { return std::pair(fragment.member, fragment.header.group); });
    const StoredFragment& fragment = fragments[fragment_index];
    damage_fragment(set, fragment, GetParam(), images[fragment.member]);
    set.restart_controller();
    const bool is_silent = GetParam() != Damage::kUnreadableHeader;
    for (uint32_t member = 0; member < 3; ++member) {
      EXPECT_EQ(count_checksum_errors(set, member) > 0, is_silent && member == fragment.member);
      EXPECT_EQ(set.get_status().members[member].media_error_count > 0, !is_silent && member == fragment.member);
    }
    set.verify_set();
  }
}

TEST_P(FragmentDamageTest, IsCountedAndRemovedByTheScrub) {
  TestSet set(make_options(2, 1));
  VolumeModel& volume = set.create_full_volume();
  std::vector<DiskImage> images;
  for (SimulatedDisk& disk : set.get_cluster().get_disks()) images.push_back(disk.get_media().copy_image());
  write_records(set, volume, 8);
  const StoredFragment fragment = list_data_fragments(set).at(1);
  damage_fragment(set, fragment, GetParam(), images[fragment.member]);
  set.complete_scrub();
  EXPECT_EQ(set.get_status().scrub.repaired_block_count, 1);
  for (uint32_t member = 0; member < 3; ++member) {
    EXPECT_EQ(count_checksum_errors(set, member), GetParam() != Damage::kUnreadableHeader && member == fragment.member);
    EXPECT_EQ(set.get_disk(member).get_media().count_media_errors(), 0);
    EXPECT_TRUE(set.get_disk(member).get_media().get_damaged_blocks().empty());
  }
  set.verify_set();
}

INSTANTIATE_TEST_SUITE_P(AllKinds, FragmentDamageTest,
                         testing::Values(Damage::kUnreadableHeader, Damage::kCorruptHeader, Damage::kCorruptPayload,
                                         Damage::kLostWrite, Damage::kMisdirectedWrite));

TEST(JournalDamageTest, PDisksThatCorruptTheirJournalsLoseNothingInACrashUnderLoad) {
  for (uint64_t seed = 0; seed < 24; ++seed) {
    TestSet set(make_cluster_options(4, 2, seed));
    set.create_full_volume();
    Random& random = set.get_scheduler().get_random();
    const uint64_t first_block = set.get_cluster().get_layout().journal_offset / kBlockSize;
    const uint64_t block_count = set.get_cluster().get_layout().journal_size / kBlockSize;
    for (const uint32_t member : {seed % 6, (seed + 1 + seed / 6) % 6}) {
      set.get_disk(member).set_write_fault_function([&](const OperationInfo&, uint64_t block) -> WriteFault {
        if (block - first_block >= block_count || !random.draw_one_in(4)) return {};
        if (random.draw_one_in(2)) return {WriteFault::Kind::kLost};
        return {WriteFault::Kind::kMisdirected, first_block + random.draw_below(block_count)};
      });
    }
    for (int crash = 0; crash < 3; ++crash) {
      set.start_load(8, 200us);
      set.run_for(random.draw_duration(5ms, 40ms));
      set.crash_controller();
      set.stop_load();
      set.restart_controller();
      set.verify_volumes();
    }
    for (uint32_t member = 0; member < 6; ++member) {
      if (set.get_disk(member).get_media().get_damaged_blocks().empty())
        EXPECT_EQ(count_checksum_errors(set, member), 0);
    }
    set.verify_set();
  }
}

TEST(JournalDamageTest, ScrubUnderLoadRepairsEveryUnreadableBlockAndBlamesNoDisk) {
  TestSet set(3, 2);
  set.create_full_volume();
  set.start_load();
  const DiskDescription& layout = set.get_cluster().get_layout();
  for (uint64_t offset = layout.journal_offset; offset < layout.stripe_area_offset; offset += kBlockSize)
    set.get_disk(2).get_media().set_media_error(offset / kBlockSize);
  for (int pass = 0; pass < 2; ++pass) {
    set.complete_scrub();
    EXPECT_EQ(set.get_disk(2).get_media().count_media_errors(), 0);
    EXPECT_EQ(set.get_status().scrub.repaired_block_count > 0, pass == 0);
  }
  EXPECT_EQ(set.stop_load().error_count, 0);
  for (uint32_t member = 0; member < 5; ++member) EXPECT_EQ(count_checksum_errors(set, member), 0);
  set.verify_set();
}

TEST(JournalDamageTest, RecoveryWaitsIfUnreadableBlocksMayHideTheLastRecord) {
  for (const uint64_t block_in_fragment : {0, 1}) {
    TestSet set(make_options(2, 1));
    VolumeModel& volume = set.create_full_volume();
    write_records(set, volume, 7);
    set.crash_controller();
    std::vector<StoredFragment> fragments = list_data_fragments(set);
    std::ranges::sort(fragments, std::greater<>(),
                      [](const StoredFragment& fragment) { return fragment.header.group; });
    DiskMedia& media = set.get_disk(fragments[0].member).get_media();
    media.set_media_error(fragments[0].header_block + block_in_fragment);
    const Layout layout = get_layout(set);
    const uint64_t segment = (fragments[0].header_block * kBlockSize - layout.get_segment_offset(0)) /
                             (layout.segment_block_count * kBlockSize);
    media.set_media_error(SegmentMap(layout, true).get_entry_offset(segment) / kBlockSize);
    set.get_disk(fragments[1].member).power_off();
    set.get_disk(fragments[2].member).get_media().flip_bits(fragments[2].header_block + 1);
    wait_until_blocked(set);
    set.get_disk(fragments[1].member).power_on();
    set.verify_set();
  }
}

TEST(JournalDamageTest, OperatorEndsTheWaitForALostRecord) {
  TestSet set(make_options(2, 1));
  VolumeModel& intact_volume = set.create_volume("intact", 8 * kBlockSize);
  VolumeModel& volume = set.get_tenant().add_volume("damaged", 8 * kBlockSize);
  set.require_ok(set.call(set.get_controller().create_volume(volume.name, volume.size)));
  set.fill_volume(intact_volume);
  set.fill_volume(volume);
  set.wait_until_destaged();
  EXPECT_EQ(set.call(set.get_controller().accept_journal_loss()).code(), ErrorCode::kFailedPrecondition);
  write_records(set, intact_volume, 2);
  const std::vector<StoredFragment> intact_fragments = list_data_fragments(set);
  write_records(set, volume, 1);
  const std::vector<StoredFragment> fragments = list_data_fragments(set);
  write_records(set, volume, 2);
  set.crash_controller();
  for (const StoredFragment& fragment : fragments) {
    const auto is_same = [&](const StoredFragment& other) {
      return other.member == fragment.member && other.header_block == fragment.header_block;
    };
    if (std::ranges::none_of(intact_fragments, is_same))
      set.get_disk(fragment.member).get_media().flip_bits(fragment.header_block + 1);
  }
  wait_until_blocked(set);
  set.require_ok(set.call(set.get_controller().accept_journal_loss()));
  set.wait_for_state(SetState::kHealthy);
  set.fill_volume(volume);
  set.restart_controller();
  set.require_ok(set.read_blocks(volume, 0, 8));
  set.verify_set();
}

TEST(JournalDamageTest, OperatorEndsTheWaitForALostRecordThatAnIntentNames) {
  ClusterOptions options = make_options(2, 1);
  options.engine.destage_delay = 20ms;
  TestSet set(options);
  VolumeModel& volume = set.create_full_volume();
  set.set_delay_function([&](const OperationInfo& operation) {
    return operation.is_write() && set.is_in_stripe_area(operation) ? Duration(1min) : Duration();
  });
  write_records(set, volume, 2);
  set.run_for(40ms);
  set.crash_controller();
  set.set_delay_function(nullptr);
  for (const StoredFragment& fragment : list_data_fragments(set))
    set.get_disk(fragment.member).get_media().flip_bits(fragment.header_block + 1);
  wait_until_blocked(set);
  set.require_ok(set.call(set.get_controller().accept_journal_loss()));
  set.wait_for_state(SetState::kHealthy);
  set.fill_volume(volume);
  set.verify_set();
}

// With the tests' timeouts, this is a drive that serves 200 reads each second.
TEST(SlowJournalReadTest, RecoveryEndsNoSession) {
  ClusterOptions options = make_options(3, 2);
  options.format.segment_count = 512;
  TestSet set(options);
  write_records(set, set.create_full_volume(), 8);
  set.crash_controller();
  for (SimulatedDisk& disk : set.get_cluster().get_disks()) {
    disk.set_delay_function([&set, end_time = TimePoint()](const OperationInfo&) mutable {
      const TimePoint now = set.get_scheduler().get_time();
      end_time = std::max(end_time, now) + 500us;
      return end_time - now;
    });
  }
  set.restart_controller();
  EXPECT_EQ(set.get_status().counters.at("disconnects"), 0);
  set.verify_volumes();
}

}  // namespace
}  // namespace ecvol::simulator
