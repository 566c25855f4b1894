#include "daemon/event_file.h"

#include <gtest/gtest.h>

namespace ecvol {
namespace {

TEST(EventFileTest, KeepsTheLastEventsAcrossRotations) {
  const std::string path = fmt::format("{}/events{}", testing::TempDir(), getpid());
  constexpr size_t kCapacity = 4;
  for (uint64_t sequence = 0; sequence < 18;) {
    EventFile file(path, kCapacity);
    const std::deque<EventRecord> records = file.load_records();
    ASSERT_EQ(records.size(), std::min(sequence, kCapacity));
    EXPECT_EQ(records.empty() ? 0 : records.back().sequence, sequence);
    for (int count = 0; count < 3; ++count) ASSERT_EQ(file.append_record({.sequence = ++sequence}), Status());
  }
  EXPECT_LE(EventFile(path, 100).load_records().size(), 2 * kCapacity);
  for (const char* suffix : {"", ".1"}) std::filesystem::remove(path + suffix);
}

}  // namespace
}  // namespace ecvol
