#include "tools/checker/sector_pattern.h"

#include <gmock/gmock.h>
#include <gtest/gtest.h>

#include "tools/test_data/self_checking_block.h"

namespace ecvol::history {
namespace {

using testing::ElementsAre;

constexpr SectorAddress kAddress{.recording_id = 5, .volume_index = 2, .sector_index = 100};

TEST(SectorPatternTest, DecodesWriteIdsAndZeros) {
  std::vector<uint64_t> words(3 * kWordsPerSector);
  encode_sectors(kAddress, 7, std::span(words).first(2 * kWordsPerSector));
  EXPECT_THAT(decode_sectors(kAddress, words), ElementsAre(SectorRun{2, 7}, SectorRun{1, kZeroSector}));
}

TEST(SectorPatternTest, EverySectorEndsWithItsOwnCrc) {
  for (int64_t write_id = 1; write_id < 100; ++write_id) {
    std::vector<uint64_t> words(kBlockSize / sizeof(uint64_t));
    encode_sectors(kAddress, write_id, words);
    std::vector<uint64_t> expected_words = words;
    make_self_checking({reinterpret_cast<uint8_t*>(expected_words.data()), kBlockSize},
                       SelfCheckingLayout::kEverySector);
    ASSERT_EQ(words, expected_words);
  }
}

TEST(SectorPatternTest, DetectsAnyFlippedBit) {
  for (size_t bit_index = 0; bit_index < kHistorySectorSize * 8; ++bit_index) {
    std::vector<uint64_t> words(kWordsPerSector);
    encode_sectors(kAddress, 7, words);
    words[bit_index / 64] ^= uint64_t{1} << (bit_index % 64);
    ASSERT_THAT(decode_sectors(kAddress, words), ElementsAre(SectorRun{1, kCorruptSector})) << bit_index;
  }
}

TEST(SectorPatternTest, DetectsDataOfAnotherRecordingVolumeOrOffset) {
  for (const SectorAddress address : {SectorAddress{6, 2, 100}, SectorAddress{5, 3, 100}, SectorAddress{5, 2, 101}}) {
    std::vector<uint64_t> words(kWordsPerSector);
    encode_sectors(address, 7, words);
    EXPECT_THAT(decode_sectors(kAddress, words), ElementsAre(SectorRun{1, kForeignSector}));
  }
}

}  // namespace
}  // namespace ecvol::history
