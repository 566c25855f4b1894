#include "engine/lane/replay.h"

#include <gtest/gtest.h>

#include "unit/format/example_set.h"

namespace ecvol {
namespace {

constexpr uint64_t kTail = 10;

// All records are for row 0 of a 2+1 set. Blocks are named by the seed of their content.
class ReplayTest : public testing::Test {
 protected:
  void add_write(uint32_t position, uint64_t seed, RecordKind kind = RecordKind::kWhole) {
    data.records.push_back(
        encode_data_record({kind, {{context.layout.get_address({0, position}), make_random_block(seed)}}}));
    data.state.complete_sequence = kTail + data.records.size();
  }
  void add_intent(uint64_t data_record_count, RowUpdate update) {
    intents.records.push_back(encode_intent(kTail + data_record_count, {&update, 1}, context.layout));
  }
  Result<LaneReplay> replay_journals() const { return prepare_replay(context, data, intents); }
  Block get_replayed_block(uint32_t position) const {
    const RowUpdate update = replay_journals().value().updates.at(0);
    const auto* const found = std::ranges::find(update.blocks, position, &PositionBlock::position);
    ECVOL_CHECK(found != update.blocks.end());
    return found->block;
  }

  Counters counters;
  Context context{make_layout(2, 1), {}, 1, counters, [](const Event&) {}};
  RecoveredJournal data{.state = {.tail = kTail, .complete_sequence = kTail}};
  RecoveredJournal intents;
};

TEST_F(ReplayTest, AnIntentUsesTheNewestVersionBeforeItsDataSequence) {
  for (const uint64_t seed : {1, 2, 3}) add_write(0, seed);
  add_intent(2, {0, {{0, {}}, {2, make_random_block(9)}}});
  EXPECT_TRUE(has_same_content(get_replayed_block(0), make_random_block(2)));
  EXPECT_TRUE(has_same_content(get_replayed_block(2), make_random_block(9)));
}

TEST_F(ReplayTest, ARequestIsOrderedByItsLastPart) {
  add_write(0, 1, RecordKind::kFirstPart);
  add_write(0, 2);
  add_write(1, 3, RecordKind::kLastPart);
  add_intent(2, {0, {{0, {}}, {2, make_random_block(9)}}});
  EXPECT_TRUE(has_same_content(get_replayed_block(0), make_random_block(2)));
  add_intent(3, {0, {{0, {}}, {2, make_random_block(9)}}});
  EXPECT_TRUE(has_same_content(get_replayed_block(0), make_random_block(1)));
}

TEST_F(ReplayTest, DiscardsThePartsOfUnfinishedRequests) {
  using enum RecordKind;
  for (const RecordKind kind : {kMiddlePart, kFirstPart, kWhole, kFirstPart, kLastPart, kFirstPart})
    add_write(0, 1, kind);
  const LaneReplay replay = replay_journals().value();
  std::vector<size_t> write_counts(replay.data_records.size());
  std::ranges::transform(replay.data_records, write_counts.begin(), [](auto& record) { return record.writes.size(); });
  EXPECT_EQ(write_counts, (std::vector<size_t>{0, 0, 1, 1, 1, 0}));
}

TEST_F(ReplayTest, ALaterIntentKeepsEarlierDataAndOmitsAnEarlierParity) {
  add_write(0, 1);
  add_write(1, 2);
  add_intent(1, {0, {{0, {}}, {2, make_random_block(9)}}});
  add_intent(2, {0, {{1, {}}, {2, {}}}});
  EXPECT_TRUE(has_same_content(get_replayed_block(0), make_random_block(1)));
  EXPECT_TRUE(has_same_content(get_replayed_block(1), make_random_block(2)));
  EXPECT_FALSE(get_replayed_block(2));
}

TEST_F(ReplayTest, ComputesTheParityOfAFullRow) {
  add_write(0, 1);
  add_write(1, 2);
  add_intent(2, {0, {{0, {}}, {1, {}}, {2, {}}}});
  const std::array row = {make_random_block(1), make_random_block(2), Block::allocate()};
  const CodewordBuffers buffers = {row[0].data(), row[1].data(), row[2].data()};
  context.code.compute_positions(kBlockSize, {0b011}, buffers, {0b100}, buffers);
  EXPECT_TRUE(has_same_content(get_replayed_block(2), row[2]));
}

TEST_F(ReplayTest, FailsIfAnIntentNamesMissingData) {
  add_write(0, 1);
  add_intent(1, {0, {{1, {}}, {2, {}}}});
  EXPECT_EQ(replay_journals().status().code(), ErrorCode::kUnavailable);
  intents.records.clear();
  add_intent(2, {0, {{0, {}}, {2, {}}}});
  EXPECT_EQ(replay_journals().status().code(), ErrorCode::kUnavailable);
}

}  // namespace
}  // namespace ecvol
