// The first computation of the checksums makes no loss final (A7).
#include <gtest/gtest.h>

#include "simulator/discard_bad_blocks.h"

namespace ecvol::simulator {
namespace {

// The parameter is the distance of the member with the media error from the member of `kBlock`.
class UncheckedConversionTest : public testing::TestWithParam<uint32_t> {
 protected:
  static constexpr uint64_t kBlock = 40;

  // Rebuilds p members while a block of a survivor is unreadable, for longer than every timer of a damaged row.
  UncheckedConversionTest() {
    set_.fill_volume(volume_);
    set_.wait_until_destaged();
    const Home home = set_.find_home(volume_, kBlock);
    const uint32_t member = (home.member_index + GetParam()) % 6;
    for (const uint32_t distance : {1, 2}) set_.remove_member((member + distance) % 6);
    media_ = &set_.get_disk(member).get_media();
    media_->set_media_error(home.disk_block);
    set_.get_cluster().upgrade_controllers(make_cluster_options(4, 2).format.checksum_table.value());
    set_.restart_controller();
    for (const uint32_t distance : {1, 2}) set_.replace_member((member + distance) % 6);
    set_.run_for(5s);
    EXPECT_NE(set_.get_status().bad_block_count, 0);
  }

  void wait_for_checksums() {
    set_.wait_until([](const SetStatus& status) { return status.checksums.state == ChecksumState::kComplete; });
  }

  TestSet set_{remove_checksums(make_cluster_options(4, 2))};
  VolumeModel& volume_ = set_.create_volume("volume", 128 * kBlockSize);
  DiskMedia* media_ = nullptr;
};

INSTANTIATE_TEST_SUITE_P(Members, UncheckedConversionTest, testing::Range<uint32_t>(0, 6));

TEST_P(UncheckedConversionTest, BlocksReturnWithoutASpareBlock) {
  media_->clear_media_errors();
  set_.run_for(5s);
  ASSERT_EQ(set_.get_status().bad_block_count, 0);
  wait_for_checksums();
  set_.verify_set();
}

TEST_P(UncheckedConversionTest, EndsAfterADiscard) {
  discard_bad_blocks(set_);
  wait_for_checksums();
  set_.fill_volume(volume_);
  set_.wait_until_destaged();
  set_.verify_set();
}

}  // namespace
}  // namespace ecvol::simulator
