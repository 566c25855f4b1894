#include "tools/workload/expected_content.h"

#include <gmock/gmock.h>
#include <gtest/gtest.h>

#include <algorithm>
#include <cmath>
#include <set>

#include "tools/workload/zipf_sampler.h"

namespace ecvol {
namespace {

using testing::HasSubstr;
using Data = std::vector<uint8_t>;

constexpr ByteRange kBlock{3 * kBlockSize, kBlockSize};
constexpr uint64_t kContentSize = 1 * kMiB;

struct Write {
  ByteRange range;
  uint64_t version = 0;
  Data data;
};

Write begin_write(ExpectedContent& model, ByteRange range = kBlock) {
  Write write{.range = range, .data = Data(range.length)};
  write.version = model.begin_write(range, write.data);
  return write;
}

Data complete_write(ExpectedContent& model, ByteRange range = kBlock) {
  const Write write = begin_write(model, range);
  model.end_write(range, write.version, true);
  return write.data;
}

// Returns the problem, which is empty for a legal read.
std::string check_read(ExpectedContent& model, const Data& data, ByteRange range = kBlock) {
  return model.end_read(model.begin_read(range), data).first_problem;
}

Data overlay_data(Data base, size_t offset, Bytes top) {
  std::ranges::copy(top, &base[offset]);
  return base;
}

class ExpectedContentTest : public testing::TestWithParam<bool> {
 protected:
  ExpectedContentTest() {
    if (GetParam()) model.use_dense_versions();
  }
  ExpectedContent model{"volume", kContentSize, InitialContent::kZeros, 100};
};

INSTANTIATE_TEST_SUITE_P(SparseAndDense, ExpectedContentTest, testing::Bool());

TEST_P(ExpectedContentTest, AcceptsZerosOnlyBeforeTheFirstAcknowledgement) {
  const Write write = begin_write(model);
  EXPECT_EQ(check_read(model, Data(kBlockSize)), "");
  model.end_write(kBlock, write.version, true);
  EXPECT_THAT(check_read(model, Data(kBlockSize)), HasSubstr("stale"));
}

TEST_P(ExpectedContentTest, RejectsStaleData) {
  const Data old_data = complete_write(model);
  const Data new_data = complete_write(model);
  EXPECT_THAT(check_read(model, old_data), HasSubstr("volume=volume offset=12288: stale"));
  EXPECT_EQ(check_read(model, new_data), "");
}

TEST_P(ExpectedContentTest, RejectsTornDataWhileBothVersionsAreLegal) {
  const Data old_data = complete_write(model);
  const Write write = begin_write(model);
  EXPECT_THAT(check_read(model, overlay_data(old_data, 0, Bytes(write.data).first(1024))), HasSubstr("torn"));
  EXPECT_THAT(check_read(model, overlay_data(old_data, 0, Bytes(write.data).first(100))), HasSubstr("corrupt"));
}

TEST_P(ExpectedContentTest, RejectsMisdirectedData) {
  complete_write(model);
  EXPECT_THAT(check_read(model, complete_write(model, {0, kBlockSize})), HasSubstr("sector 0 of this volume"));
  ExpectedContent other_model("other", kContentSize, InitialContent::kZeros, 100);
  EXPECT_THAT(check_read(model, complete_write(other_model)), HasSubstr("of another volume"));
}

TEST_P(ExpectedContentTest, RejectsEveryChangedByte) {
  const Data data = complete_write(model);
  for (size_t offset = 0; offset < data.size(); ++offset) {
    Data changed_data = data;
    changed_data[offset] ^= 1U << (offset % 8);
    ASSERT_THAT(check_read(model, changed_data), HasSubstr("corrupt")) << offset;
  }
}

TEST_P(ExpectedContentTest, FirstReadDecidesBetweenConcurrentWrites) {
  for (const size_t winner_index : {0, 1}) {
    const std::array writes = {begin_write(model), begin_write(model)};
    for (const Write& write : writes) model.end_write(kBlock, write.version, true);
    EXPECT_EQ(check_read(model, writes[winner_index].data), "");
    EXPECT_THAT(check_read(model, writes[1 - winner_index].data), HasSubstr("stale"));
  }
}

TEST_P(ExpectedContentTest, ReadMayReturnAnyWriteThatOverlapsItInTime) {
  const Data old_data = complete_write(model);
  const ExpectedContent::PendingRead read = model.begin_read(kBlock);
  for (const Data& data : {old_data, complete_write(model), complete_write(model)}) {
    EXPECT_EQ(model.end_read(read, data).first_problem, "");
  }
}

TEST_P(ExpectedContentTest, RejectsOldDataAfterAReadReturnedAnOutstandingWrite) {
  const Data old_data = complete_write(model);
  EXPECT_EQ(check_read(model, begin_write(model).data), "");
  EXPECT_THAT(check_read(model, old_data), HasSubstr("stale"));
}

TEST_P(ExpectedContentTest, FailedWriteReadsAsOldOrNewButNotBoth) {
  for (const bool is_applied : {false, true}) {
    const Data old_data = complete_write(model);
    const Write write = begin_write(model);
    model.end_write(kBlock, write.version, false);
    EXPECT_EQ(check_read(model, is_applied ? write.data : old_data), "");
    EXPECT_THAT(check_read(model, is_applied ? old_data : write.data), HasSubstr("stale"));
  }
}

TEST_P(ExpectedContentTest, RejectsALostSectorWrite) {
  const Data block = complete_write(model);
  const Data first = overlay_data(block, 512, complete_write(model, {kBlock.offset + 512, 512}));
  const Data second_sector = complete_write(model, {kBlock.offset + 1024, 512});
  EXPECT_EQ(check_read(model, overlay_data(first, 1024, second_sector)), "");
  EXPECT_THAT(check_read(model, overlay_data(block, 1024, second_sector)), HasSubstr("stale: sector 1"));
}

// Each request takes effect at a random time between its start and its end, as on any correct server.
TEST_P(ExpectedContentTest, AcceptsRandomLinearizableHistories) {
  struct Request {
    Write write;
    std::optional<ExpectedContent::PendingRead> read;
    bool is_applied = false;
  };
  constexpr uint64_t kSectorCount = 3 * kSectorsPerBlock;
  Random random(7);
  Data volume(kSectorCount * kLabelledSectorSize);
  std::vector<std::optional<Request>> requests(6);
  uint64_t checked_block_count = 0;
  for (int step = 0; step < 60'000; ++step) {
    std::optional<Request>& request = requests[random.draw_below(requests.size())];
    if (!request) {
      const uint64_t first_sector = random.draw_below(kSectorCount);
      const auto sector_count = static_cast<uint32_t>(1 + random.draw_below(kSectorCount - first_sector));
      const ByteRange range{first_sector * kLabelledSectorSize, sector_count * 512};
      request = random.draw_below(2) == 0 ? Request{.write = begin_write(model, range)}
                                          : Request{.write = {.range = range}, .read = model.begin_read(range)};
    } else if (!std::exchange(request->is_applied, true)) {
      uint8_t* const start = &volume[request->write.range.offset];
      if (request->read) request->write.data.assign(start, start + request->write.range.length);
      std::ranges::copy(request->write.data, start);
    } else if (const Request finished = *std::exchange(request, std::nullopt); finished.read) {
      const ExpectedContent::ReadVerdict verdict = model.end_read(*finished.read, finished.write.data);
      ASSERT_EQ(verdict.first_problem, "") << step;
      checked_block_count += verdict.checked_block_count;
    } else {
      model.end_write(finished.write.range, finished.write.version, true);
    }
  }
  EXPECT_GT(checked_block_count, 10'000U);
}

TEST(ExpectedContentContentTest, AcceptsAnEarlierLoadOnlyWhenConfigured) {
  ExpectedContent earlier_model("volume", kContentSize, InitialContent::kZeros, 1);
  const Data earlier_data = complete_write(earlier_model);
  ExpectedContent strict_model("volume", kContentSize, InitialContent::kZeros, 100);
  EXPECT_THAT(check_read(strict_model, earlier_data), HasSubstr("stale"));
  ExpectedContent model("volume", kContentSize, InitialContent::kEarlierLoad, 100);
  EXPECT_EQ(check_read(model, earlier_data), "");
  complete_write(model);
  EXPECT_THAT(check_read(model, earlier_data), HasSubstr("stale"));
}

TEST(ExpectedContentContentTest, FindsOnlyTheWrittenBlocksOfAHugeVolume) {
  constexpr uint64_t kOffset = uint64_t{1} << 55;
  ExpectedContent model("volume", 2 * kOffset, InitialContent::kZeros, 1);
  complete_write(model, {kOffset, 3 * kBlockSize});
  complete_write(model, {512, 512});
  EXPECT_EQ(model.find_written_range(0, 2 * kBlockSize), (ByteRange{0, kBlockSize}));
  EXPECT_EQ(model.find_written_range(kBlockSize, 2 * kBlockSize), (ByteRange{kOffset, 2 * kBlockSize}));
  EXPECT_EQ(model.find_written_range(kOffset + 2 * kBlockSize, 2 * kBlockSize),
            (ByteRange{kOffset + 2 * kBlockSize, kBlockSize}));
  EXPECT_EQ(model.find_written_range(kOffset + 3 * kBlockSize, 2 * kBlockSize).length, 0);
}

TEST(ExpectedContentContentTest, PeriodicBlocksRevealStaleMisdirectedAndTornData) {
  ExpectedContent model("volume", kContentSize, InitialContent::kZeros, uint64_t{1} << 52,
                        ContentFormat::kPeriodicBlocks);
  model.use_dense_versions();
  const Data zeros(kBlockSize);
  EXPECT_EQ(check_read(model, zeros), "");
  const Data old_data = complete_write(model);
  const Data new_data = complete_write(model);
  const Data other_block_data = complete_write(model, {0, kBlockSize});
  EXPECT_EQ(check_read(model, new_data), "");
  EXPECT_THAT(check_read(model, zeros), HasSubstr("stale"));
  EXPECT_THAT(check_read(model, old_data), HasSubstr("stale"));
  EXPECT_THAT(check_read(model, other_block_data), HasSubstr("misdirected"));
  EXPECT_THAT(check_read(model, overlay_data(new_data, kBlockSize - 512, Bytes(old_data).first(512))),
              HasSubstr("corrupt"));
  EXPECT_EQ(model.find_written_range(kBlockSize, kContentSize), kBlock);
}

TEST(ExpectedContentContentTest, DataHasUniformBytesAndNoRepeatedWord) {
  ExpectedContent model("volume", kContentSize, InitialContent::kZeros, 1);
  const Data data = complete_write(model, {0, kContentSize});
  std::array<double, 256> probabilities{};
  for (const uint8_t value : data) probabilities[value] += 1.0 / kContentSize;
  double entropy_bits = 0;
  for (const double probability : probabilities) entropy_bits -= probability * std::log2(probability);
  EXPECT_GT(entropy_bits, 7.99);
  std::set<Data> words;
  for (size_t offset = 0; offset < 64 * kKiB; offset += 8) words.emplace(&data[offset], &data[offset + 8]);
  EXPECT_EQ(words.size(), 8 * kKiB);
}

}  // namespace
}  // namespace ecvol
