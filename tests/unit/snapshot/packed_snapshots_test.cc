#include "engine/catalog/packed_snapshots.h"

#include <fmt/format.h>
#include <gtest/gtest.h>

#include "base/mix_bits.h"
#include "engine/catalog/catalog_format.h"

namespace ecvol {
namespace {

SnapshotList draw_list(uint64_t seed) {
  const std::vector<std::string> names = {"monday",
                                          "s1",
                                          "s9",
                                          "s10",
                                          "0",
                                          "backup-20271231-235959",
                                          "backup-20280101-000000",
                                          std::string(30, '9'),
                                          "1" + std::string(29, '0'),
                                          "1" + std::string(29, '7')};
  uint64_t state = seed << 16;
  const auto draw_value = [&](uint64_t count) { return mix_bits(++state) % count; };
  const auto draw_field = [&] { return draw_value(2) * (mix_bits(++state) >> draw_value(64)); };
  SnapshotList list{};
  list.is_packed = true;
  for (uint32_t id = 1 + draw_value(300); list.entries.size() < 6; id += 1 + draw_value(300)) {
    list.entries.push_back({.id = id,
                            .state = draw_value(2) == 0 ? SnapshotState::kAvailable : SnapshotState::kBookmark,
                            .name = names[draw_value(names.size())],
                            .random_value = static_cast<uint32_t>(draw_field()),
                            .unix_seconds = draw_field(),
                            .block_count = draw_field(),
                            .group_id = static_cast<uint32_t>(draw_value(2) * (1 + draw_value(id))),
                            .origin = draw_field(),
                            .creator = static_cast<uint32_t>(draw_field()),
                            .group_size = static_cast<uint32_t>(draw_value(2) * 4096),
                            .wasted_extent_count = static_cast<uint32_t>(draw_field())});
  }
  return list;
}

TEST(PackedSnapshotsTest, KeepEveryFieldAndNoRemovalMakesThemLonger) {
  for (uint64_t seed = 0; seed < 5000; ++seed) {
    SnapshotList list = draw_list(seed);
    for (uint64_t step = 0; list.find_first_log() != nullptr; ++step) {
      ASSERT_EQ(unpack_snapshots(pack_snapshots(list.entries)), list.entries) << seed;
      const size_t old_size = get_encoded_size(list);
      const uint64_t choice = mix_bits(seed * 1000 + step);
      const auto entry = list.entries.begin() + static_cast<ptrdiff_t>(choice / 4 % list.entries.size());
      if (choice % 4 == 0) {
        list.expire_first_log();
      } else if (entry->state == SnapshotState::kHidden) {
        list.entries.erase(entry);
      } else {
        list.delete_snapshot(entry->id);
      }
      ASSERT_TRUE(list.entries.empty() || get_encoded_size(list) <= old_size) << seed;
    }
  }
}

TEST(PackedSnapshotsTest, TruncatedEntryIsMalformed) {
  std::vector<SnapshotEntry> entries = draw_list(1).entries;
  entries.resize(1);
  const std::vector<uint8_t> bytes = pack_snapshots(entries);
  for (size_t size = 1; size < bytes.size(); ++size) EXPECT_EQ(unpack_snapshots({bytes.data(), size}), std::nullopt);
}

// The table has 256 blocks, so 900 volumes need four in a block.
TEST(PackedSnapshotsTest, BlockHoldsFourVolumesWith26Backups) {
  VolumeEntry volume{.id = 900, .size = 200 * kGiB, .name = "east-vm1234-root", .nonce = UINT32_MAX};
  volume.attributes = {
      {"received", "backup"}, {"backup_sets", std::string(36, 'f')}, {"single_writer_default", "true"}};
  volume.data_extent_count = 2560;
  volume.snapshots.is_packed = true;
  for (uint32_t night = 1; night <= 26; ++night) {
    volume.snapshots.entries.push_back({.id = 1000000 + 2700 * night,
                                        .state = SnapshotState::kAvailable,
                                        .name = fmt::format("backup-202701{:02}-01{:02}00", night, night * 7 % 60),
                                        .random_value = UINT32_MAX,
                                        .unix_seconds = 1800000000 + 86400 * night,
                                        .block_count = volume.size / kBlockSize,
                                        .origin = UINT64_MAX,
                                        .creator = UINT32_MAX});
  }
  EXPECT_GE(get_remaining_size({volume, volume, volume, volume}), 64 + 384);
}

}  // namespace
}  // namespace ecvol
