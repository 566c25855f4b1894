// Overlapping writes take effect in the order of their arrival, and cost time in proportion to their number.
#include <gtest/gtest.h>

#include "simulator/test_set.h"

namespace ecvol::simulator {
namespace {

// Starts all writes before one ends, and returns the content that the first two blocks must have afterwards.
Task<std::vector<uint8_t>> write_overlapping_ranges(Volume& volume, Random& random, uint64_t write_count) {
  std::vector<uint8_t> content(2 * kBlockSize);
  std::vector<std::vector<uint8_t>> payloads(write_count);
  std::vector<Task<Status>> writes;
  for (uint64_t index = 0; index < write_count; ++index) {
    const bool is_whole_block = random.draw_one_in(8);
    const uint64_t length = is_whole_block ? kBlockSize : random.draw_between(1, 600);
    const uint64_t offset =
        is_whole_block ? random.draw_between(0, 1) * kBlockSize : random.draw_between(0, content.size() - length);
    const bool is_zeros = random.draw_one_in(8);
    payloads[index].assign(length, is_zeros ? 0 : 1 + index % 255);
    std::ranges::copy(payloads[index], content.begin() + static_cast<ptrdiff_t>(offset));
    writes.push_back(is_zeros ? volume.write_zeroes(offset, length) : volume.write_bytes(offset, payloads[index]));
  }
  EXPECT_EQ(co_await run_all_checked(std::move(writes)), Status());
  co_return content;
}

TEST(OverlappingWriteTest, EndOfAWriteResumesOnlyItsSuccessors) {
  constexpr uint64_t kWriteCount = 1000;
  TestSet set(2, 1);
  set.create_volume("volume", 8 * kBlockSize);
  const std::shared_ptr<Volume> volume = set.call(set.get_controller().open_volume("volume")).value();
  Scheduler& scheduler = set.get_scheduler();
  const auto& executor = static_cast<SimulatedExecutor&>(volume->get_executor());
  const uint64_t callback_count = executor.get_callback_count();
  const std::vector<uint8_t> expected_content = scheduler.run_task(
      run_on(volume->get_executor(), write_overlapping_ranges(*volume, scheduler.get_random(), kWriteCount)));
  EXPECT_LT(executor.get_callback_count() - callback_count, 50 * kWriteCount);
  std::vector<uint8_t> content(expected_content.size());
  ASSERT_EQ(set.call(volume->read_bytes(0, content)), Status());
  EXPECT_EQ(content, expected_content);
}

}  // namespace
}  // namespace ecvol::simulator
