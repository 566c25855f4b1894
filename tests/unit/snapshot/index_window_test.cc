#include "engine/volume/index_window.h"

#include <gtest/gtest.h>

#include <deque>
#include <map>

#include "base/mix_bits.h"

namespace ecvol {
namespace {

constexpr uint64_t kBlockCount = 64 * kIndexChunkBlockCount;

// Checks that each covered block has its first key, and returns their number.
uint64_t check_covered_blocks(const IndexWindow& window, const std::map<uint64_t, uint64_t>& addresses) {
  uint64_t count = 0;
  for (const auto& [block, address] : addresses) {
    if (!window.covers_blocks({block, block + 1})) continue;
    ++count;
    bool is_changed = false;
    window.get_changed_blocks().visit_blocks({block, block + 1}, [&](uint64_t) { is_changed = true; });
    EXPECT_TRUE(window.has_entries() ? window.get_index().find_entry(block).value().address == address : is_changed);
  }
  return count;
}

TEST(IndexWindowTest, CoveredBlocksHaveTheirFirstKeysWhilePinsComeAndGo) {
  for (uint64_t seed = 0; seed < 40; ++seed) {
    IndexWindow window(/*has_entries=*/seed % 2 == 0);
    std::map<uint64_t, uint64_t> addresses;
    const uint64_t first_block = mix_bits(seed) % kBlockCount;
    const VolumeBlockRange pinned_blocks{first_block, first_block + 1500};
    const auto pin = window.pin_blocks(pinned_blocks);
    for (uint64_t step = 0; step < 20; ++step) {
      for (uint64_t address = 200 * step + 1; address <= 200 * (step + 1); ++address) {
        const uint64_t block = mix_bits(seed << 32 | address) % kBlockCount / 16 * 16;
        window.insert_key(block, {UndoKind::kCopy, address});
        addresses.try_emplace(block, address);
      }
      const uint64_t block = mix_bits(~(seed << 32 | step)) % kBlockCount;
      const VolumeBlockRange blocks =
          window.covers_blocks({block, block + 1}) ? VolumeBlockRange{block, block + 1} : pinned_blocks;
      const auto other_pin = window.pin_blocks(blocks);
      window.shrink_range();
      ASSERT_TRUE(window.covers_blocks(pinned_blocks) && window.covers_blocks(blocks));
      ASSERT_LT(check_covered_blocks(window, addresses), addresses.size());
    }
    while (window.shrink_range()) {
    }
    EXPECT_GT(check_covered_blocks(window, addresses), 0);
    EXPECT_LT(window.get_memory_size(), 4 * kKiB);
  }
}

class IndexAccountTest : public testing::Test {
 protected:
  static constexpr uint64_t kMaxSize = 256 * kKiB;
  struct ChargedWindow {
    IndexAccount* account = nullptr;
    IndexWindow window{/*has_entries=*/true};
    uint64_t size = 0;
  };

  // All keys take twice kMaxSize.
  const ChargedWindow& load_window(IndexAccount& account) {
    ChargedWindow& charged = windows_.emplace_back(&account);
    account.add_window();
    const auto pin = charged.window.pin_blocks({0, 1});
    for (uint64_t block = 0; block < kBlockCount; ++block) {
      charged.window.insert_key(block, {});
      if (block % 512 == 511) account.charge_window(charged.window, charged.size);
    }
    for (ChargedWindow& other : windows_) other.account->charge_window(other.window, other.size);
    EXPECT_LE(totals_.byte_count, kMaxSize);
    return charged;
  }

  IndexTotals totals_;
  IndexAccount first_account_{totals_, kMaxSize};
  IndexAccount second_account_{totals_, kMaxSize};
  std::deque<ChargedWindow> windows_;
};

TEST_F(IndexAccountTest, VolumeKeepsItsShareBesideAnotherWithManyWindows) {
  const ChargedWindow& first = load_window(first_account_);
  EXPECT_GT(first.size, kMaxSize * 2 / 3);
  EXPECT_GT(load_window(second_account_).size, kMaxSize / 3);
  for (int count = 0; count < 7; ++count) load_window(second_account_);
  EXPECT_GT(first.size, kMaxSize / 3);
  for (const ChargedWindow& charged : windows_) charged.account->remove_window(charged.size);
  EXPECT_EQ(totals_.byte_count, 0);
  EXPECT_EQ(totals_.volume_count, 0);
}

}  // namespace
}  // namespace ecvol
