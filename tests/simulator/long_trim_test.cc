// A trim above the maximum request size is entirely visible after a crash, or not at all (V8).
#include <gtest/gtest.h>

#include "simulator/test_set.h"
#include "unit/base/known_bug.h"

namespace ecvol::simulator {
namespace {

// Crashes the controller at each of the request's first writes to the journal. The tenant fails the run at a mixture.
void crash_during_trim(uint32_t extent_stripe_count, uint64_t offset, uint64_t length) {
  for (uint32_t crash_index = 1; crash_index < 40; crash_index += 3) {
    ClusterOptions options = make_cluster_options(4, 2);
    options.stripe_area_size = kMiB;
    options.format.extent_stripe_count = extent_stripe_count;
    TestSet set(options);
    set.get_tenant().require_atomic_trims();
    VolumeModel& volume = set.create_full_volume();
    uint32_t write_count = 0;
    set.get_cluster().add_observer(
        [&](SimulatedDisk&, const OperationInfo& operation) { write_count += set.is_data_record_write(operation); });
    const auto result = set.start_request(volume, {RequestType::kWriteZeroes, offset, length});
    set.get_scheduler().run_until([&] { return write_count >= crash_index || result->has_value(); }, 1s);
    set.get_cluster().remove_last_observer();
    set.restart_controller();
    set.verify_volumes();
  }
}

TEST(LongTrimTest, WithWholeExtentsIsAtomic) {
  crash_during_trim(/*extent_stripe_count=*/2, kBlockSize, 512 * kKiB);
}

TEST(LongTrimTest, InsideOneExtentIsAtomic) {
  crash_during_trim(/*extent_stripe_count=*/16, kBlockSize, 384 * kKiB);
}

TEST(LongTrimTest, WithPartialBlocksIsAtomic) {
  expect_known_bug("P2: .*(wrong content|partly visible)",
                   [] { crash_during_trim(/*extent_stripe_count=*/2, kCellBoundaries[1], 512 * kKiB); });
}

}  // namespace
}  // namespace ecvol::simulator
