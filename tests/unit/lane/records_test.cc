#include "engine/lane/records.h"

#include "unit/base/generators.h"
#include "unit/format/example_set.h"

namespace ecvol {
namespace {

using ByteVector = std::vector<uint8_t>;

const Layout kLayout = make_layout(28, 4, 30'720'000'000'000);

RC_GTEST_PROP(RecordsTest, DataRecordRoundTrips, ()) {
  DataRecord expected{.kind = static_cast<RecordKind>(generate_below(4))};
  uint64_t address = 0;
  for (uint64_t count = generate_below(60); count > 0; --count) {
    address = generate_below(4) == 0 ? generate_below(kLayout.get_block_count() - 60) : address + 1;
    expected.writes.push_back({address, generate_below(3) == 0 ? Block::get_zero_block() : Block::allocate()});
  }
  const RecordContent content = encode_data_record(expected);
  RecordSize size;
  RC_ASSERT(measure_writes(expected.writes, {60, kMaxRecordRunCount}, size) == expected.writes.size());
  RC_ASSERT(size.payload_block_count == content.payload.size() && size.run_count == content.descriptor[1]);
  const DataRecord decoded = decode_data_record(content, kLayout).value();
  RC_ASSERT(decoded.kind == expected.kind);
  RC_ASSERT(std::ranges::equal(decoded.writes, expected.writes, [](const BlockWrite& left, const BlockWrite& right) {
    return left.address == right.address && left.block.data() == right.block.data();
  }));
}

RC_GTEST_PROP(RecordsTest, IntentRoundTripsWithoutItsDataBlocks, ()) {
  std::vector<RowUpdate> rows(generate_below(20));
  uint64_t row = 0;
  for (RowUpdate& update : rows) {
    update.row = row += 1 + generate_below(kLayout.get_row_count() / 20);
    const BitMask data{generate_below(4) == 0 ? UINT64_MAX : generate_integer()};
    for (const uint32_t position : (data & kLayout.get_data_positions()) | kLayout.get_parity_positions()) {
      const bool is_omitted = position >= kLayout.data_count && generate_below(3) == 0;
      update.blocks.push_back({position, is_omitted ? Block() : Block::allocate()});
    }
  }
  const uint64_t data_sequence = generate_integer();
  const Intent decoded = decode_intent(encode_intent(data_sequence, rows, kLayout), kLayout).value();
  RC_ASSERT(decoded.data_sequence == data_sequence);
  RC_ASSERT(std::ranges::equal(decoded.rows, rows, [](const RowUpdate& actual, const RowUpdate& expected) {
    return actual.row == expected.row &&
           std::ranges::equal(actual.blocks, expected.blocks, [&](const auto& left, const auto& right) {
             const bool is_stored = right.position >= kLayout.data_count && !is_full_row(expected, kLayout);
             return left.position == right.position && left.block.data() == (is_stored ? right.block.data() : nullptr);
           });
  }));
}

TEST(RecordsTest, TheLargestDescriptorsFitAHeader) {
  DataRecord record;
  std::vector<RowUpdate> rows(kMaxIntentRowCount);
  for (uint64_t run = 0; run < kMaxRecordRunCount; ++run) {
    for (uint64_t index = 0; index < 128; ++index) {
      record.writes.push_back({(uint64_t{1} << 53) + 200 * run + index, Block::get_zero_block()});
    }
  }
  for (uint64_t index = 0; index < rows.size(); ++index) rows[index] = {(index + 1) << 40, {{30, {}}}};
  EXPECT_LE(encode_data_record(record).descriptor.size(), kMaxDescriptorSize);
  EXPECT_LE(encode_intent(UINT64_MAX, rows, make_layout(31, 1)).descriptor.size(), kMaxDescriptorSize);
}

TEST(RecordsTest, WitnessesReplaceTheParityPayload) {
  const Layout layout = make_layout(4, 2);
  const Block block = make_random_block(1);
  std::vector<RowUpdate> rows;
  std::vector<ParityWitness> witnesses;
  for (uint32_t row = 0; row < 150; ++row) {
    rows.push_back({row, {{1, block}, {4, row % 3 == 0 ? Block() : block}, {5, block}}});
    if (row != 7) rows.back().witnessed_parities = {row % 3 == 0 ? 0b100000U : 0b110000U};
    for (const uint32_t position : rows.back().witnessed_parities)
      witnesses.push_back({.checksum = 8 * row + position, .has_crc = row % 5 == 0});
  }
  RecordContent content = encode_intent(5, rows, layout, witnesses);
  EXPECT_EQ(content.payload.size(), 4);
  const Intent intent = decode_intent(content, layout).value();
  EXPECT_TRUE(
      std::ranges::equal(intent.rows, rows, {}, &RowUpdate::witnessed_parities, &RowUpdate::witnessed_parities));
  EXPECT_TRUE(std::ranges::equal(intent.witnesses, witnesses, {}, &ParityWitness::checksum, &ParityWitness::checksum));
  EXPECT_TRUE(std::ranges::equal(intent.witnesses, witnesses, {}, &ParityWitness::has_crc, &ParityWitness::has_crc));
  EXPECT_TRUE(has_same_content(intent.rows[7].blocks[2].block, block));
  EXPECT_FALSE(decode_intent(content, make_layout(4, 3)).ok());
  content.payload.pop_back();
  EXPECT_FALSE(decode_intent(content, layout).ok());
}

TEST(RecordsTest, RefusesMalformedDescriptors) {
  const Layout layout = make_layout(4, 2);
  const std::vector<Block> one_block = {Block::get_zero_block()};
  EXPECT_TRUE(decode_data_record({{0, 1, 9, 1, 0}, one_block}, layout).ok());
  // An unknown kind, too few and too many payload blocks, a range beyond the array, and a truncated run.
  for (const ByteVector& descriptor : std::vector<ByteVector>{
           {4, 1, 9, 1, 0}, {0, 1, 9, 2, 0}, {0, 1, 9, 1, 1}, {0, 1, 0xff, 0xff, 0x7f, 1, 0}, {0, 1, 9}}) {
    EXPECT_EQ(decode_data_record({descriptor, one_block}, layout).status().code(), ErrorCode::kDataLoss);
  }
  EXPECT_TRUE(decode_intent({{5, 1, 9, 1, 2}, one_block}, layout).ok());
  // An unknown data position and parity, too few and too many payload blocks, and a row beyond the array.
  for (const ByteVector& descriptor : std::vector<ByteVector>{
           {5, 1, 9, 16, 2}, {5, 1, 9, 1, 4}, {5, 1, 9, 1, 3}, {5, 1, 9, 1, 0}, {5, 1, 0xff, 0xff, 0x7f, 1, 2}}) {
    EXPECT_EQ(decode_intent({descriptor, one_block}, layout).status().code(), ErrorCode::kDataLoss);
  }
}

}  // namespace
}  // namespace ecvol
