#include "engine/format/layout.h"

#include <gmock/gmock.h>

#include "unit/base/generators.h"
#include "unit/format/example_set.h"

namespace ecvol {
namespace {

using testing::HasSubstr;

constexpr uint64_t kLargestDiskSize = 30'720'000'000'000;

void check_layout(uint32_t data_count, uint32_t parity_count, uint64_t disk_size) {
  SCOPED_TRACE(fmt::format("{}+{} disk_size={}", data_count, parity_count, disk_size));
  const Result<Layout> layout = compute_layout({.data_count = data_count, .parity_count = parity_count}, disk_size);
  ASSERT_TRUE(layout.ok()) << layout.status();
  EXPECT_LE(layout->get_segment_offset(layout->segment_count), layout->get_row_offset(0));
  EXPECT_LE(layout->get_required_disk_size(), disk_size - kDiskEdgeSize);
  EXPECT_TRUE(can_hold_backup(*layout));
  EXPECT_LT(disk_size - kDiskEdgeSize - layout->get_required_disk_size(), layout->get_extent_row_count() * kBlockSize);
  EXPECT_LE(layout->extent_count, 1 << 20);
  EXPECT_GE(layout->get_catalog_extent_count() * layout->get_extent_block_count(), layout->get_catalog_block_count());
  EXPECT_LT(layout->get_capacity(), data_count * disk_size);
  if (disk_size >= 1024 * kGiB) EXPECT_GT(layout->get_capacity(), data_count * disk_size / 100 * 99);
}

TEST(LayoutTest, FitsEveryGeometryOnSmallAndLargeDisks) {
  for (uint32_t parity_count = 1; parity_count <= kMaxParityCount; ++parity_count) {
    for (uint32_t data_count = parity_count + 1; data_count + parity_count <= kMaxMemberCount; ++data_count) {
      for (const uint64_t disk_size : {64 * kMiB, kGiB + 512, 4096 * kGiB, kLargestDiskSize / 4, kLargestDiskSize}) {
        check_layout(data_count, parity_count, disk_size);
      }
    }
  }
}

RC_GTEST_PROP(LayoutTest, MapsAddressesToMembersAndBack, ()) {
  const uint32_t parity_count = generate_between(1, kMaxParityCount);
  const Layout layout = make_layout(generate_between(parity_count + 1, kMaxMemberCount - parity_count), parity_count,
                                    std::max(64 * kMiB, kLargestDiskSize >> generate_below(20)));
  for (const uint64_t address : {uint64_t{0}, generate_below(layout.get_block_count()), layout.get_block_count() - 1}) {
    const auto [row, position] = layout.locate_block(address);
    RC_ASSERT(position < layout.data_count && layout.get_row_offset(row) < layout.get_required_disk_size());
    RC_ASSERT(layout.get_address({row, position}) == address);
    // A row belongs to one extent, and so to one volume.
    RC_ASSERT(row / layout.get_extent_row_count() == address / layout.get_extent_block_count());
    BitMask members;
    for (const uint32_t index : layout.get_all_members()) {
      const uint32_t member = layout.get_member(row, index);
      members.insert(member);
      RC_ASSERT(layout.get_position(row, member) == index);
      RC_ASSERT(layout.get_positions(row, members) == BitMask::make_prefix(index + 1));
    }
    RC_ASSERT(members == layout.get_all_members());
  }
}

TEST(LayoutTest, RotatesPositionsByOneMemberForEachStripe) {
  const Layout layout = make_layout(10, 2);
  const BlockLocation location = layout.locate_block(16 * (3 * 10 + 9) + 5);
  EXPECT_EQ(location.row, 3 * 16 + 5);
  EXPECT_EQ(location.position, 9);
  EXPECT_EQ(layout.get_member(location.row, 9), 0);
  EXPECT_EQ(layout.get_member(location.row, 11), 2);
}

TEST(LayoutTest, NamesTheValueThatItRefuses) {
  const auto get_error = [](FormatOptions options, uint64_t disk_size = kGiB) {
    return get_message(compute_layout(options, disk_size).status());
  };
  EXPECT_THAT(get_error({.parity_count = 0}), HasSubstr("parity count 0"));
  EXPECT_THAT(get_error({.parity_count = 5}), HasSubstr("parity count 5"));
  EXPECT_THAT(get_error({.data_count = 2}), HasSubstr("data count 2"));
  EXPECT_THAT(get_error({.data_count = 31}), HasSubstr("data count 31"));
  EXPECT_THAT(get_error({.data_count = UINT32_MAX}), HasSubstr("data count 4294967295"));
  EXPECT_THAT(get_error({.strip_size = 5000}), HasSubstr("strip_size=5000"));
  EXPECT_THAT(get_error({}, 0), HasSubstr("disk size 0 B is too small"));
}

TEST(LayoutTest, StatesTheExactMinimumDiskSize) {
  const std::string message = get_message(compute_layout({}, kMiB).status());
  const uint64_t min_size = std::stoull(message.substr(message.find('(') + 1));
  EXPECT_TRUE(compute_layout({}, min_size).ok());
  EXPECT_FALSE(compute_layout({}, min_size - 1).ok());
}

}  // namespace
}  // namespace ecvol
