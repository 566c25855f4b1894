#include "engine/journal/fragment.h"

#include "unit/base/generators.h"
#include "unit/format/example_set.h"
#include "unit/journal/header_block.h"

namespace ecvol {
namespace {

constexpr Uuid kDiskUuid{11, 12};
constexpr uint64_t kOffset = 5 * kMiB;
const Layout kLayout = make_layout(28, 4, 1024 * kGiB);

bool is_accepted(const FragmentHeader& header) {
  return decode_fragment_header(make_header_block(encode_value(header), kDiskUuid, kOffset), kDiskUuid, kOffset,
                                kLayout)
      .has_value();
}

TEST(FragmentTest, TheLargestHeaderFitsTheDocumentedBlock) {
  constexpr uint64_t kMax = UINT64_MAX;
  const FragmentHeader header{{kMax, kMax, {{{UINT32_MAX, kMax}}}},
                              kMax,
                              UINT32_MAX,
                              kMax,
                              24,
                              27,
                              UINT32_MAX,
                              {{UINT32_MAX, kMax, kMax, kMax, kLayout.get_max_record_block_count(),
                                std::vector<uint8_t>(kMaxDescriptorSize, 7)}},
                              {}};
  const Block block = encode_fragment_header(header, kDiskUuid, kOffset);
  EXPECT_TRUE(has_same_content(block, make_header_block(encode_value(header), kDiskUuid, kOffset)));
  EXPECT_EQ(encode_value(decode_fragment_header(block, kDiskUuid, kOffset, kLayout).value()), encode_value(header));
}

TEST(FragmentTest, AHeaderIsValidOnlyUnchangedAndWhereItWasWritten) {
  const FragmentHeader header{.width = 1, .records = {{.descriptor = {1, 2, 3}}}};
  const Block block = encode_fragment_header(header, kDiskUuid, kOffset);
  EXPECT_FALSE(decode_fragment_header(block, kDiskUuid, kOffset + kBlockSize, kLayout));
  EXPECT_FALSE(decode_fragment_header(block, {11, 13}, kOffset, kLayout));
  for (uint8_t& byte : block.get_bytes().first(16 + encode_value(header).size())) {
    byte ^= 1;
    EXPECT_FALSE(decode_fragment_header(block, kDiskUuid, kOffset, kLayout)) << "offset=" << &byte - block.data();
    byte ^= 1;
  }
  EXPECT_TRUE(decode_fragment_header(block, kDiskUuid, kOffset, kLayout));
}

TEST(FragmentTest, RefusesFieldsOutOfRange) {
  EXPECT_TRUE(is_accepted({.width = 1, .index = 4, .records = {{}}}));
  EXPECT_FALSE(is_accepted({.width = 1, .index = 5, .records = {{}}}));
  EXPECT_FALSE(is_accepted({.width = 0, .records = {{}}}));
  EXPECT_FALSE(is_accepted({.width = 25, .records = {{}}}));
  EXPECT_FALSE(is_accepted({.width = 1}));
  EXPECT_TRUE(is_accepted({.width = 2, .records = {{.block_count = 3}}, .slice = std::vector<uint8_t>(2048)}));
  EXPECT_FALSE(is_accepted({.width = 2, .records = {{.block_count = 3}}, .slice = std::vector<uint8_t>(1984)}));
  EXPECT_FALSE(is_accepted({.width = 2, .records = {{.block_count = 4}}, .slice = std::vector<uint8_t>(2048)}));
  EXPECT_FALSE(
      is_accepted({.width = 1, .records = {{.block_count = kLayout.segment_block_count - 1}, {.block_count = 1}}}));
  EXPECT_FALSE(is_accepted({.width = 1, .records = {{.block_count = UINT32_MAX}, {.block_count = 2}}}));
  EXPECT_FALSE(is_accepted({.width = 1, .records = {{.descriptor = std::vector<uint8_t>(kMaxDescriptorSize + 1)}}}));
}

TEST(FragmentTest, AVersion1HeaderIsAGroupOfOneRecord) {
  // segment_nonce, segment_head, journal, term, sequence, previous_term, complete_sequence, width, index,
  // record_block_count, payload_crc, descriptor
  const std::vector<uint8_t> body = {99, 40, 3, 7, 45, 6, 42, 2, 1, 9, 77, 2, 10, 11};
  const FragmentHeader expected{{99, 40, {{{3, 40}}}}, 7, 3, 45, 2, 1, 77, {{3, 45, 6, 42, 9, {10, 11}}}, {}};
  const Block block = make_header_block(body, kDiskUuid, kOffset, "EVOLJRNL");
  EXPECT_EQ(encode_value(decode_fragment_header(block, kDiskUuid, kOffset, kLayout).value()), encode_value(expected));
}

TEST(FragmentTest, TheLargestSharedHeaderFitsItsBound) {
  constexpr uint64_t kMax = UINT64_MAX;
  FragmentHeader header{{kMax, kMax, {}}, kMax, 255, kMax, 24, 27, UINT32_MAX, {}, std::vector<uint8_t>(2048)};
  for (uint32_t lane = 0; lane < kMaxLaneCount; ++lane) header.position.earlier_ends.raise_end(2 * lane, kMax);
  header.records.push_back({2 * kMaxLaneCount, kMax, kMax, kMax, 1023, std::vector<uint8_t>(1024)});
  EXPECT_LE(16 + encode_value(header).size(),
            kMaxSharedHeaderSize + header.records[0].get_max_encoded_size() + header.slice.size());
}

RC_GTEST_PROP(FragmentTest, AnyWidthSlicesRestoreTheRemainder, ()) {
  const uint32_t parity_count = generate_between(1, kMaxParityCount);
  const uint32_t width = generate_between(2, 24);
  std::vector<Block> remainder(generate_between(1, width - 1));
  for (size_t index = 0; index < remainder.size(); ++index) remainder[index] = make_random_block(index);
  const FragmentHeader header{.width = width,
                              .records = {{.block_count = static_cast<uint32_t>(width + remainder.size())}},
                              .slice = std::vector<uint8_t>(get_slice_size(remainder.size(), width))};
  const std::vector<uint8_t> bytes = encode_slices(remainder, width, parity_count);
  std::map<uint32_t, std::vector<uint8_t>> slices;
  for (uint32_t index = 0; index < width + parity_count; ++index)
    slices[index].assign(bytes.begin() + index * header.slice.size(),
                         bytes.begin() + (index + 1) * header.slice.size());
  while (slices.size() > width) slices.erase(std::next(slices.begin(), generate_below(slices.size())));
  RC_ASSERT(std::ranges::equal(decode_slices(header, slices, parity_count), remainder, has_same_content));
}

RC_GTEST_PROP(FragmentTest, AnyWidthFragmentsRestoreThePayload, ()) {
  const uint32_t parity_count = generate_between(1, kMaxParityCount);
  const FragmentHeader header{.width = generate_between(1, *rc::gen::element(3, 24)),
                              .records = {{.block_count = generate_between(0, 70)}}};
  std::vector<Block> payload(header.get_group_block_count());
  for (size_t index = 0; index < payload.size(); ++index) payload[index] = make_random_block(index);
  const std::vector<Block> blocks = encode_fragments(payload, header.width, parity_count);
  const size_t block_count = header.get_payload_block_count();
  RC_ASSERT(blocks.size() == (header.width == 1 ? 1 : header.width + parity_count) * block_count);

  std::map<uint32_t, std::vector<Block>> fragments;
  for (uint32_t index = 0; index < header.width + parity_count; ++index) {
    const auto first = blocks.begin() + (header.width == 1 ? 0 : index * block_count);
    fragments[index].assign(first, first + block_count);
  }
  while (fragments.size() > header.width)
    fragments.erase(std::next(fragments.begin(), generate_below(fragments.size())));
  RC_ASSERT(std::ranges::equal(decode_fragments(header, fragments, parity_count), payload, has_same_content));
}

}  // namespace
}  // namespace ecvol
