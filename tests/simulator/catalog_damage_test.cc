// Silent damage to the catalog's blocks, on the disks of a stopped set.
#include <gtest/gtest.h>

#include <cstring>

#include "engine/catalog/catalog_format.h"
#include "engine/format/erasure_code.h"
#include "simulator/test_set.h"

namespace ecvol::simulator {
namespace {

constexpr uint64_t kHeaderBlock = 0;
constexpr uint64_t kTableBlock = 1;
constexpr uint64_t kMapBlock = 2;

// Two written volumes of two extents each.
class CatalogSet : public TestSet {
 public:
  // A test that forges blocks needs a set without checksums, which would refute them.
  CatalogSet(uint32_t data_count, uint32_t parity_count, bool has_checksums = true)
      : TestSet(has_checksums ? make_cluster_options(data_count, parity_count)
                              : remove_checksums(make_cluster_options(data_count, parity_count))),
        layout(read_superblock(get_disk(0))->layout),
        first(create_volume("first", 2 * layout.get_extent_size())),
        second(create_volume("second", 2 * layout.get_extent_size())) {
    fill_volume(first);
    fill_volume(second);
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
  Home get_home(BlockLocation location) const {
    return {layout.get_member(location.row, location.position), layout.get_row_offset(location.row) / kBlockSize};
  }
  Block get_block(Home home) {
    return Block::copy_from(get_content(get_disk(home.member_index).get_media().get_block(home.disk_block)));
  }
  void put_block(Home home, Block block) {
    get_disk(home.member_index).get_media().overwrite_block(home.disk_block, std::move(block));
  }
  template <typename Content>
  Content decode_block(uint64_t index) {
    return std::get<Content>(*decode_catalog_block(index, get_block(get_home(locate_block(index, 0))), layout));
  }
  // Stores `block` in both copies, with a matching parity.
  void store_block(uint64_t index, const Block& block) {
    for (const uint32_t copy : {0, 1}) {
      const BlockLocation location = locate_block(index, copy);
      put_block(get_home(location), block);
      std::vector<Block> blocks;
      CodewordBuffers buffers{};
      for (const uint32_t position : layout.get_all_members())
        buffers[position] = blocks.emplace_back(get_block(get_home({location.row, position}))).data();
      ErasureCode(layout.data_count, layout.parity_count)
          .compute_positions(kBlockSize, layout.get_data_positions(), buffers, layout.get_parity_positions(), buffers);
      for (const uint32_t position : layout.get_parity_positions())
        put_block(get_home({location.row, position}), blocks[position]);
    }
  }
  void convert_to_version_1() {
    const auto store_bytes = [&](uint64_t index, Bytes bytes) {
      const Block block = Block::copy_from(Block::get_zero_block().data());
      std::ranges::copy(bytes, block.data());
      store_block(index, block);
    };
    store_bytes(kHeaderBlock, encode_value(decode_block<CatalogHeader>(kHeaderBlock).last_volume_id));
    Encoder table;
    for (const VolumeEntry& entry : decode_block<VolumeTableBlock>(kTableBlock)) {
      table(entry.id, entry.size, entry.name);
      table.get_bytes().resize(round_up(table.get_bytes().size(), kVolumeEntrySize));
    }
    store_bytes(kTableBlock, table.get_bytes());
    store_bytes(kMapBlock,
                {reinterpret_cast<const uint8_t*>(decode_block<ExtentMapBlock>(kMapBlock).data()), kBlockSize});
  }

  // The set has both volumes, has freed nothing, and has rewritten the wrong blocks.
  void verify_repair(const std::vector<uint32_t>& blamed_members) {
    start_set();
    const SetStatus status = get_status();
    EXPECT_FALSE(status.is_catalog_damaged);
    EXPECT_EQ(status.freeing_bytes, 0);
    for (const MemberStatus& member : status.members) {
      EXPECT_EQ(member.checksum_error_count != 0, std::ranges::count(blamed_members, member.index) != 0)
          << "member " << member.index;
    }
    verify_set();
    for (const uint64_t index : {kHeaderBlock, kTableBlock, kMapBlock}) {
      for (const uint32_t copy : {0, 1})
        EXPECT_TRUE(verify_block_header(index, get_block(get_home(locate_block(index, copy))))) << index;
    }
  }

  // The damaged catalog frees nothing and changes no volume, also after a restart.
  void verify_damage() {
    start_set();
    restart_controller();
    run_for(200ms);
    EXPECT_TRUE(get_status().is_catalog_damaged);
    EXPECT_EQ(get_status().freeing_bytes, 0);
    EXPECT_EQ(get_status().counters.at("freed_extents"), 0);
    EXPECT_EQ(call(get_controller().create_volume("third", kBlockSize)).code(), ErrorCode::kDataLoss);
  }

  void restore_catalog() {
    require_ok(call(get_controller().restore_catalog()));
    EXPECT_FALSE(get_status().is_catalog_damaged);
    wait_until([](const SetStatus& status) { return status.freeing_bytes == 0; });
  }

  const Layout layout;
  VolumeModel& first;
  VolumeModel& second;
};

TEST(CatalogDamageTest, FlippedBitInOneCopyIsRepaired) {
  for (const uint32_t parity_count : {1, 2}) {
    for (const bool is_version_1 : {false, true}) {
      for (const uint64_t index : {kHeaderBlock, kTableBlock, kMapBlock}) {
        for (const uint32_t copy : {0, 1}) {
          SCOPED_TRACE(fmt::format("p={} version 1: {} index={} copy={}", parity_count, is_version_1, index, copy));
          CatalogSet set(3, parity_count, /*has_checksums=*/!is_version_1);
          if (is_version_1) set.convert_to_version_1();
          const Home home = set.get_home(set.locate_block(index, copy));
          const Block block = set.get_block(home);
          // In version 1 this is a volume id: the highest, that of the first entry, or that of the first owner.
          block.data()[index == kMapBlock ? 8 * set.layout.get_first_volume_extent() : 0] ^=
              index == kHeaderBlock ? 2 : 4;
          set.put_block(home, block);
          set.verify_repair({home.member_index});
        }
      }
    }
  }
}

class LostCatalogWriteTest : public testing::TestWithParam<bool> {};
INSTANTIATE_TEST_SUITE_P(HasChecksums, LostCatalogWriteTest, testing::Bool());

TEST_P(LostCatalogWriteTest, WriteThatBothCopiesLostIsDecodedFromParity) {
  for (const uint64_t index : {kHeaderBlock, kTableBlock, kMapBlock}) {
    // One parity suffices for a block with a block header.
    CatalogSet set(3, 1, GetParam());
    const std::array homes = {set.get_home(set.locate_block(index, 0)), set.get_home(set.locate_block(index, 1))};
    const Block old_block = set.get_block(homes[0]);
    set.start_set();
    set.fill_volume(set.create_volume("third", set.layout.get_extent_size()));
    set.stop_set();
    for (const Home home : homes) set.put_block(home, old_block);
    set.verify_repair({homes[0].member_index, homes[1].member_index});
  }
}

// In both copies, the parity and the outdated header decode to the same wrong content for the header's neighbour.
TEST(CatalogDamageTest, WriteThatBothCopiesLostLeavesAnUnwrittenBlockOfItsRowEmpty) {
  TestSet set(3, 1);
  const Layout layout = read_superblock(set.get_disk(0))->layout;
  ASSERT_EQ(layout.locate_block(kMapBlock).row, layout.locate_block(kHeaderBlock).row);
  set.create_volume("first", kBlockSize);
  set.wait_until_destaged();
  for (const uint64_t row : {uint64_t{0}, layout.get_catalog_extent_count() * layout.get_extent_row_count()}) {
    set.get_disk(layout.get_member(row, 0))
        .set_next_write_fault(layout.get_row_offset(row) / kBlockSize, {WriteFault::Kind::kLost});
  }
  set.create_volume("second", kBlockSize);
  set.wait_until_destaged();
  set.require_ok(set.get_scheduler().run_task(set.get_cluster().stop_controller(set.get_node(), StopMode::kDrain)));
  set.start_controller();
  set.wait_until(is_serving);
  EXPECT_FALSE(set.get_status().is_catalog_damaged);
  EXPECT_EQ(set.get_status().volume_count, 2);
  set.verify_set();
}

TEST(CatalogDamageTest, MisdirectedWritesAndZerosAreRepaired) {
  for (const bool is_version_1 : {false, true}) {
    CatalogSet set(3, 2, /*has_checksums=*/!is_version_1);
    if (is_version_1) set.convert_to_version_1();
    const std::array homes = {set.get_home(set.locate_block(kMapBlock, 0)),
                              set.get_home(set.locate_block(kMapBlock, 1))};
    set.put_block(homes[0], set.get_block(set.get_home(set.locate_block(kTableBlock, 0))));
    set.put_block(homes[1], Block::get_zero_block());
    set.verify_repair({homes[0].member_index, homes[1].member_index});
  }
}

TEST(CatalogDamageTest, WrongParityIsRepaired) {
  CatalogSet set(3, 2);
  const Home home = set.get_home({0, 4});
  set.get_disk(home.member_index).get_media().flip_bits(home.disk_block);
  set.verify_repair({home.member_index});
}

// The blocks at `positions` of both copies lose the write that created the second volume.
void expect_wait_after_lost_version_1_write(CatalogSet& set, std::initializer_list<uint32_t> positions) {
  set.convert_to_version_1();
  const Block table = set.get_block(set.get_home(set.locate_block(kTableBlock, 0)));
  const Block old_table = Block::copy_from(table.data());
  std::memset(old_table.data() + kVolumeEntrySize, 0, kVolumeEntrySize);
  set.store_block(kTableBlock, old_table);
  std::vector<std::pair<Home, Block>> stale_blocks;
  for (const uint32_t copy : {0, 1}) {
    for (const uint32_t position : positions) {
      const Home home = set.get_home({set.locate_block(kTableBlock, copy).row, position});
      stale_blocks.emplace_back(home, set.get_block(home));
    }
  }
  set.store_block(kTableBlock, table);
  for (const auto& [home, block] : stale_blocks) set.put_block(home, block);
  // Neither the wait nor a restart may destroy the other version.
  for (int start_count = 0; start_count < 2; ++start_count) {
    set.crash_controller();
    set.start_controller();
    set.run_for(2s);
    const SetStatus status = set.get_status();
    ASSERT_EQ(status.state, SetState::kUnavailable);
    EXPECT_NE(status.reason.find("ecvol recover"), std::string::npos) << status.reason;
    EXPECT_EQ(status.counters.at("freed_extents"), 0);
  }
}

TEST(CatalogDamageTest, Version1BlockThatLostAWriteWithOneParityInBothCopiesIsNotBelieved) {
  CatalogSet set(3, 2, /*has_checksums=*/false);
  expect_wait_after_lost_version_1_write(set, {set.locate_block(kTableBlock, 0).position, 3});
}

TEST(CatalogDamageTest, ConsentToAVersion1BlockWithAStaleParityInBothCopiesLosesNothing) {
  CatalogSet set(3, 2, /*has_checksums=*/false);
  ASSERT_NO_FATAL_FAILURE(expect_wait_after_lost_version_1_write(set, {4}));
  set.require_ok(set.call(set.get_controller().accept_journal_loss()));
  set.restart_controller();
  EXPECT_EQ(set.get_status().volume_count, 2);
  set.verify_set();
}

TEST(CatalogDamageTest, DifferentCopiesOfVersion1WithoutParityAreNotBelieved) {
  CatalogSet set(3, 1, /*has_checksums=*/false);
  set.convert_to_version_1();
  const Home home = set.get_home(set.locate_block(kTableBlock, 0));
  const Block block = set.get_block(home);
  block.data()[0] ^= 4;
  set.put_block(home, block);
  for (const uint32_t copy : {0, 1}) {
    const Home parity = set.get_home({set.locate_block(kTableBlock, copy).row, 3});
    set.get_disk(parity.member_index).get_media().set_media_error(parity.disk_block);
  }
  set.start_set();
  EXPECT_TRUE(set.get_status().is_catalog_damaged);
  EXPECT_EQ(set.get_status().freeing_bytes, 0);
}

// The clone has overwritten a part of the first extent. The table then loses the entry of `source`.
VolumeModel& clone_and_erase_template(CatalogSet& set, VolumeModel& source) {
  set.require_ok(set.freeze_volume(source));
  VolumeModel& clone = set.clone_volume(source, "clone");
  set.require_ok(set.write_blocks(clone, 1));
  set.stop_set();
  auto table = set.decode_block<VolumeTableBlock>(kTableBlock);
  std::erase_if(table, [&](const VolumeEntry& entry) { return entry.name == source.name; });
  set.store_block(kTableBlock, encode_catalog_block(kTableBlock, 1000, table));
  const Result<CheckReport> report =
      set.get_scheduler().run_task(check_set(set.get_cluster().get_connector(), set.get_member_addresses(), nullptr));
  EXPECT_EQ(report.value().orphaned_clones, std::vector<std::string>{"clone"});
  set.verify_damage();
  EXPECT_TRUE(absl::IsDataLoss(set.read_blocks(clone, 0)));
  EXPECT_TRUE(absl::IsDataLoss(set.write_blocks(clone, 0)));
  return clone;
}

TEST(CatalogDamageTest, CloneFailsUntilItsLostTemplateIsRecovered) {
  CatalogSet set(3, 2, /*has_checksums=*/false);
  set.start_set();
  clone_and_erase_template(set, set.first);
  set.restore_catalog();
  set.first.name = "recovered-1";
  set.verify_volumes();
  EXPECT_TRUE(absl::IsFailedPrecondition(set.delete_volume(set.first)));
  set.restart_controller();
  EXPECT_TRUE(absl::IsPermissionDenied(set.write_blocks(set.first, 0)));
  set.verify_set();
}

TEST(CatalogDamageTest, RestorationDetachesACloneWhoseLostTemplateHadNoExtent) {
  CatalogSet set(3, 2, /*has_checksums=*/false);
  set.start_set();
  set.require_ok(set.call(set.get_controller().create_volume("empty", set.layout.get_extent_size())));
  clone_and_erase_template(set, set.get_tenant().add_volume("empty", set.layout.get_extent_size()));
  set.restore_catalog();
  EXPECT_EQ(set.get_status().clone_count, 0);
  set.verify_volumes();
  set.restart_controller();
  EXPECT_FALSE(set.get_status().is_catalog_damaged);
  set.verify_set();
}

// An extent lies after the end of the second volume.
TEST(CatalogDamageTest, SnapshotsAreUnusableAndExpireWithTheRestoration) {
  CatalogSet set(3, 2, /*has_checksums=*/false);
  set.start_set();
  VolumeModel& snapshot = set.create_snapshot(set.first, "old");
  set.require_ok(set.write_blocks(set.first, 0));
  set.stop_set();
  ExtentMapBlock owners = set.decode_block<ExtentMapBlock>(kMapBlock);
  owners[set.layout.extent_count - 1] = {.volume_id = 2, .volume_extent = 9};
  set.store_block(kMapBlock, encode_catalog_block(kMapBlock, 1000, owners));
  set.start_set();
  ASSERT_TRUE(set.get_status().is_catalog_damaged);
  EXPECT_TRUE(absl::IsDataLoss(set.write_blocks(set.first, 1)));
  EXPECT_TRUE(absl::IsDataLoss(set.read_blocks(snapshot, 0)));
  EXPECT_EQ(set.get_status().snapshot_count, 1);
  set.require_ok(set.write_blocks(set.second, 1));

  set.restore_catalog();
  set.forget_snapshot(snapshot);
  for (const uint64_t block : {1, 2}) {
    set.require_ok(set.write_blocks(set.first, block));
    EXPECT_TRUE(absl::IsNotFound(set.read_blocks(snapshot, block)));
    EXPECT_EQ(set.get_status().expired_snapshot_count, 1);
    EXPECT_EQ(set.get_status().volume_count, 2);
    set.restart_controller();
  }
  set.create_snapshot(set.first, "new");
  set.fill_volume(set.first);
  set.verify_set();
}

TEST(CatalogDamageTest, VolumesOfALostTableBlockAreRecoveredWithTheirData) {
  CatalogSet set(3, 2);
  Block block = set.get_block(set.get_home(set.locate_block(kTableBlock, 0)));
  block.data()[100] ^= 1;
  set.store_block(kTableBlock, block);
  set.verify_damage();
  set.restore_catalog();
  set.first.name = "recovered-1";
  set.second.name = "recovered-2";
  set.verify_volumes();
  set.restart_controller();
  EXPECT_FALSE(set.get_status().is_catalog_damaged);
  set.fill_volume(set.create_volume("third", set.get_status().free_bytes));
  set.verify_set();
}

TEST(CatalogDamageTest, RecoveredVolumeHasOneWriterAndItsUndoLogsAreFreed) {
  CatalogSet set(3, 2);
  set.start_set();
  for (const char* const name : {"old", "unchanged", "new"}) {
    set.forget_snapshot(set.create_snapshot(set.first, name));
    if (std::string_view(name) != "unchanged") set.fill_volume(set.first);
  }
  set.stop_set();
  set.store_block(kTableBlock, Block::copy_from(std::vector<uint8_t>(kBlockSize, 0xff).data()));
  set.start_set();
  set.restore_catalog();
  const std::vector<VolumeInfo> volumes = set.call(set.get_controller().list_volumes()).value();
  EXPECT_EQ(volumes.size(), 2);
  for (const VolumeInfo& volume : volumes) EXPECT_TRUE(volume.attributes.contains(kSingleWriterDefaultAttribute));
  set.first.name = "recovered-1";
  set.second.name = "recovered-2";
  set.verify_set();
}

TEST(CatalogDamageTest, RestorationGivesUpNothingThatIsReadableAgain) {
  for (const ReadFault::Kind kind : {ReadFault::Kind::kMediaError, ReadFault::Kind::kIoError}) {
    for (const bool is_table_lost : {false, true}) {
      SCOPED_TRACE(fmt::format("kind={} is_table_lost={}", static_cast<int>(kind), is_table_lost));
      CatalogSet set(3, 2);
      if (is_table_lost) set.store_block(kTableBlock, Block::copy_from(std::vector<uint8_t>(kBlockSize, 0xff).data()));
      for (const uint32_t copy : {0, 1}) {
        const BlockLocation location = set.locate_block(kMapBlock, copy);
        for (const uint32_t position : {location.position, 3U, 4U}) {
          const Home home = set.get_home({location.row, position});
          set.get_disk(home.member_index)
              .add_read_fault(home.disk_block, 1, {.kind = kind, .is_cleared_by_write = false});
        }
      }
      set.start_set();
      set.run_for(1s);
      ASSERT_TRUE(set.get_status().is_catalog_damaged);
      for (SimulatedDisk& disk : set.get_cluster().get_disks()) disk.clear_read_faults();
      // A repetition in the next term gives up only the table.
      std::ignore = set.call(set.get_controller().restore_catalog());
      set.run_for(1s);
      set.wait_until(is_serving);
      if (set.get_status().is_catalog_damaged) set.restore_catalog();
      if (is_table_lost) set.first.name = "recovered-1";
      if (is_table_lost) set.second.name = "recovered-2";
      set.verify_set();
    }
  }
}

TEST(CatalogDamageTest, RestorationWaitsForAnUnreachableMember) {
  for (const bool is_replaced : {false, true}) {
    CatalogSet set(3, 2);
    const Home intact_home = set.get_home(set.locate_block(kMapBlock, 0));
    for (const uint32_t copy : {0, 1}) {
      const BlockLocation location = set.locate_block(kMapBlock, copy);
      for (const uint32_t position : {location.position, 3U, 4U}) {
        const Home home = set.get_home({location.row, position});
        if (home.member_index != intact_home.member_index)
          set.get_disk(home.member_index).get_media().flip_bits(home.disk_block);
      }
    }
    set.get_disk(intact_home.member_index).power_off();
    set.start_set();
    ASSERT_TRUE(set.get_status().is_catalog_damaged);
    EXPECT_TRUE(absl::IsFailedPrecondition(set.call(set.get_controller().restore_catalog())));
    if (is_replaced) {
      set.replace_member(intact_home.member_index);
      set.restore_catalog();
      continue;
    }
    set.get_disk(intact_home.member_index).power_on();
    set.wait_until([](const SetStatus& status) { return is_serving(status) && !status.is_catalog_damaged; });
    set.verify_volumes();
  }
}

TEST(CatalogDamageTest, CrashDuringTheRestorationFreesNoRecoverableExtent) {
  for (Duration delay = 0us; delay < 4ms; delay += 200us) {
    CatalogSet set(3, 2);
    set.store_block(kTableBlock, Block::copy_from(std::vector<uint8_t>(kBlockSize, 0xff).data()));
    set.start_set();
    TaskGroup tasks;
    tasks.spawn_on(set.get_scheduler().get_main_executor(), [](Task<Status> task) -> Task<> {
      std::ignore = co_await task;
    }(set.get_cluster().call_node(set.get_node(), set.get_controller().restore_catalog())));
    set.run_for(delay);
    set.restart_controller();
    set.get_scheduler().run_task(tasks.join());
    if (set.get_status().is_catalog_damaged) set.restore_catalog();
    set.first.name = "recovered-1";
    set.second.name = "recovered-2";
    set.verify_set();
  }
}

TEST(CatalogDamageTest, ContradictingOwnersAreNeitherServedNorFreed) {
  // A second owner of the first volume's range, a range after that volume's end, and an id that was never given out.
  for (const ExtentOwner wrong_owner : {ExtentOwner{1, 0}, ExtentOwner{1, 2}, ExtentOwner{7, 0}}) {
    CatalogSet set(3, 2, /*has_checksums=*/false);
    auto owners = set.decode_block<ExtentMapBlock>(kMapBlock);
    *std::ranges::find_if(owners, [](ExtentOwner owner) { return owner.volume_id == 2 && owner.volume_extent == 0; }) =
        wrong_owner;
    set.store_block(kMapBlock, encode_catalog_block(kMapBlock, 1000, owners));
    set.verify_damage();
    EXPECT_EQ(set.read_blocks(set.second, 0).code(), ErrorCode::kDataLoss);
    EXPECT_EQ(set.read_blocks(set.first, 0).ok(), wrong_owner.volume_id != 1 || wrong_owner.volume_extent != 0);
    EXPECT_TRUE(set.read_blocks(set.second, set.layout.get_extent_block_count()).ok());

    set.restore_catalog();
    set.fill_volume(set.first);
    set.fill_volume(set.second);
    set.restart_controller();
    EXPECT_FALSE(set.get_status().is_catalog_damaged);
    set.verify_set();
  }
}

void lose_blocks_after_the_end_of_a_volume(bool has_checksums) {
  TestSet set(has_checksums ? make_cluster_options(3, 1) : remove_checksums(make_cluster_options(3, 1)));
  VolumeModel& volume = set.create_volume("short", kBlockSize);
  set.fill_volume(volume);
  set.wait_until_destaged();
  // The next row of the strip has no block of the volume.
  const Home home = set.find_home(volume, 0);
  set.get_disk((home.member_index + 1) % 4).get_media().set_media_error(home.disk_block + 1);
  set.remove_member(home.member_index);
  set.replace_member(home.member_index, {.accept_data_loss = true});
  // With checksums, a window may restore the blocks from their entries of 0 before they become bad.
  if (!has_checksums) set.wait_until([](const SetStatus& status) { return status.bad_block_count != 0; });
  set.wait_for_state(SetState::kHealthy);
  ASSERT_GT(set.get_status().counters.at("media_errors"), 0);
  set.wait_until([](const SetStatus& status) { return status.bad_block_count == 0; });
  set.verify_set();
}

TEST(CatalogDamageTest, BadBlocksAfterTheEndOfAVolumeRepairThemselves) {
  lose_blocks_after_the_end_of_a_volume(/*has_checksums=*/false);
}

TEST(CatalogDamageTest, BadBlocksAfterTheEndOfAVolumeRepairThemselvesWithChecksums) {
  lose_blocks_after_the_end_of_a_volume(/*has_checksums=*/true);
}

}  // namespace
}  // namespace ecvol::simulator
