#include <gtest/gtest.h>
#include <unistd.h>

#include <fstream>
#include <random>

#include "engine/metadata/validity.h"
#include "unit/format/example_set.h"

namespace ecvol {
namespace {

int64_t read_resident_size() {
  int64_t total_page_count = 0;
  int64_t resident_page_count = 0;
  std::ifstream("/proc/self/statm") >> total_page_count >> resident_page_count;
  return resident_page_count * sysconf(_SC_PAGESIZE);
}

// Flat bitmaps would take 5.6 GB for these marks. The limit leaves room for ASan's shadow memory.
TEST(ValidityMemoryTest, ScatteredDamageAndLongRangesOfLargeDisksTakeLittleMemory) {
#if __has_feature(thread_sanitizer)
  GTEST_SKIP() << "under TSan, the resident size is mostly the sanitizer's own memory";
#endif
  const Layout layout = make_layout(10, 2, 7'680'000'000'000);
  const int64_t initial_size = read_resident_size();
  Validity validity(layout);
  ASSERT_TRUE(validity.decode_state(make_superblock(layout).checkpoint, {}));
  std::mt19937_64 generator(1);
  for (const uint32_t member : layout.get_all_members()) {
    for (int count = 0; count < 10'000; ++count)
      validity.add_mark(member, RowMark::kRepairable, generator() % layout.get_row_count());
    validity.set_omittable(member, true);
    validity.set_invalidatable(member);
    ASSERT_TRUE(validity.try_omit({member, validity.get_generation(member)}, {5, layout.get_row_count() - 5}));
  }
  EXPECT_LT(read_resident_size() - initial_size, int64_t{256 * kMiB});
}

}  // namespace
}  // namespace ecvol
