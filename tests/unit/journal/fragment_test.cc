#include "engine/journal/fragment.h"

#include "tools/test_data/self_checking_block.h"
#include "unit/base/generators.h"
#include "unit/format/example_set.h"
#include "unit/journal/header_block.h"

namespace ecvol {
namespace {

constexpr Uuid kDiskUuid{11, 12};
constexpr uint64_t kOffset = 5 * kMiB;
const KeyedHash kHash(make_random_block(1).get_bytes().first(kHashSecretSize));
const Layout kLayout = make_layout(28, 4, 1024 * kGiB);

bool is_accepted(const FragmentHeader& header) {
  return decode_fragment_header(kHash, make_header_block(kHash, encode_value(header), kDiskUuid, kOffset), kDiskUuid,
                                kOffset, kLayout)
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
                              kMax,
                              {{UINT32_MAX, kMax, kMax, kMax, kLayout.get_max_record_block_count(),
                                std::vector<uint8_t>(kMaxDescriptorSize, 7)}},
                              {}};
  const Block block = encode_fragment_header(kHash, header, kDiskUuid, kOffset);
  EXPECT_TRUE(has_same_content(block, make_header_block(kHash, encode_value(header), kDiskUuid, kOffset)));
  EXPECT_EQ(encode_value(decode_fragment_header(kHash, block, kDiskUuid, kOffset, kLayout).value()),
            encode_value(header));
}

TEST(FragmentTest, AHeaderWithASliceKeepsNoByteOfAReusedBlock) {
  const FragmentHeader header{.width = 2, .records = {{.block_count = 1}}, .slice = std::vector<uint8_t>(2048, 5)};
  std::ranges::fill(Block::allocate().get_bytes(), 0xff);
  const Block block = encode_fragment_header(kHash, header, kDiskUuid, kOffset);
  EXPECT_TRUE(has_same_content(block, make_header_block(kHash, encode_value(header), kDiskUuid, kOffset)));
}

TEST(FragmentTest, AHeaderIsValidOnlyUnchangedAndWhereItWasWritten) {
  const FragmentHeader header{.width = 1, .records = {{.descriptor = {1, 2, 3}}}};
  const Block block = encode_fragment_header(kHash, header, kDiskUuid, kOffset);
  EXPECT_FALSE(decode_fragment_header(kHash, block, kDiskUuid, kOffset + kBlockSize, kLayout));
  EXPECT_FALSE(decode_fragment_header(kHash, block, {11, 13}, kOffset, kLayout));
  EXPECT_FALSE(decode_fragment_header(KeyedHash(), block, kDiskUuid, kOffset, kLayout));
  for (uint8_t& byte : block.get_bytes().first(20 + encode_value(header).size())) {
    byte ^= 1;
    EXPECT_FALSE(decode_fragment_header(kHash, block, kDiskUuid, kOffset, kLayout))
        << "offset=" << &byte - block.data();
    byte ^= 1;
  }
  EXPECT_TRUE(decode_fragment_header(kHash, block, kDiskUuid, kOffset, kLayout));
}

TEST(FragmentTest, RefusesFieldsOutOfRange) {
  EXPECT_TRUE(is_accepted({.width = 1, .index = 5, .records = {{}}}));
  EXPECT_FALSE(is_accepted({.width = 1, .index = 6, .records = {{}}}));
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
  const Block block = make_header_block(kHash, body, kDiskUuid, kOffset, "EVOLJRNL");
  EXPECT_EQ(encode_value(decode_fragment_header(kHash, block, kDiskUuid, kOffset, kLayout).value()),
            encode_value(expected));
}

Block make_self_checking_block(uint64_t seed, SelfCheckingLayout layout) {
  Block block = make_random_block(seed);
  make_self_checking(block.get_bytes(), layout);
  return block;
}

TEST(FragmentTest, AVersion2FragmentIsVerifiedByItsCrcs) {
  const Block payload = make_random_block(1);
  const FragmentHeader stored{
      .width = 1, .payload_checksum = compute_crc32c(payload.get_bytes()), .records = {{.block_count = 1}}};
  const Block block = make_header_block(kHash, encode_value(stored), kDiskUuid, kOffset, "EVOLJRN2");
  const FragmentHeader header = decode_fragment_header(kHash, block, kDiskUuid, kOffset, kLayout).value();
  EXPECT_TRUE(verify_payload(kHash, header, std::array{payload}));
  EXPECT_FALSE(verify_payload(kHash, header, std::array{make_random_block(2)}));
  EXPECT_FALSE(decode_fragment_header(kHash, block, kDiskUuid, kOffset + kBlockSize, kLayout));
}

TEST(FragmentTest, RefusesAStaleSelfCheckingPayload) {
  for (const SelfCheckingLayout layout : kSelfCheckingLayouts) {
    const std::array payload = {make_self_checking_block(1, layout), make_self_checking_block(2, layout)};
    const FragmentHeader header{.payload_checksum = compute_payload_checksum(kHash, payload)};
    EXPECT_TRUE(verify_payload(kHash, header, payload));
    EXPECT_FALSE(verify_payload(kHash, header, std::array{payload[0], make_self_checking_block(3, layout)}));
    EXPECT_FALSE(verify_payload(kHash, header, std::array{payload[1], payload[0]}));
  }
}

TEST(FragmentTest, RefusesATornHeaderWithAStaleSelfCheckingSlice) {
  const auto is_torn_header_accepted = [](const auto& encode_header) {
    std::array<Block, 2> blocks;
    for (uint64_t lap = 0; lap < 2; ++lap) {
      FragmentHeader header{.group = lap, .width = 2, .records = {{.block_count = 1}}};
      header.slice =
          encode_slices(std::array{make_self_checking_block(lap, SelfCheckingLayout::kExt4Superblock)}, 2, 1);
      header.slice.resize(get_slice_size(1, 2));
      blocks[lap] = encode_header(header);
    }
    std::memcpy(blocks[0].data(), blocks[1].data(), 512);
    return decode_fragment_header(kHash, blocks[0], kDiskUuid, kOffset, kLayout).has_value();
  };
  ASSERT_TRUE(is_torn_header_accepted([](const FragmentHeader& header) {
    return make_header_block(kHash, encode_value(header), kDiskUuid, kOffset, "EVOLJRN2");
  }));
  EXPECT_FALSE(is_torn_header_accepted(
      [](const FragmentHeader& header) { return encode_fragment_header(kHash, header, kDiskUuid, kOffset); }));
}

TEST(FragmentTest, TheLargestSharedHeaderFitsItsBound) {
  constexpr uint64_t kMax = UINT64_MAX;
  FragmentHeader header{{kMax, kMax, {}}, kMax, 255, kMax, 24, 27, kMax, {}, std::vector<uint8_t>(2048)};
  for (uint32_t lane = 0; lane < kMaxLaneCount; ++lane) header.position.earlier_ends.raise_end(2 * lane, kMax);
  header.records.push_back({2 * kMaxLaneCount, kMax, kMax, kMax, 1023, std::vector<uint8_t>(1024)});
  EXPECT_LE(20 + encode_value(header).size(),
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
  const std::vector<uint8_t> used_buffer(generate_below(2 * bytes.size()), 0xff);
  RC_ASSERT(encode_slices(remainder, width, parity_count, used_buffer) == bytes);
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

RC_GTEST_PROP(FragmentTest, ASpareFragmentRevealsAChangedByte, ()) {
  const uint32_t width = generate_between(1, 8);
  const std::vector<Block> blocks = encode_fragments(std::vector(width, make_random_block(1)), width, 2);
  const std::vector<uint8_t> slice_bytes =
      width == 1 ? std::vector<uint8_t>() : encode_slices(std::array{make_random_block(2)}, width, 2);
  const size_t slice_size = slice_bytes.size() / (width + 2);
  std::map<uint32_t, std::vector<Block>> fragments;
  std::map<uint32_t, std::vector<uint8_t>> slices;
  for (uint32_t index = 0; index < width + 2; ++index) {
    fragments[index] = {blocks[width == 1 ? 0 : index]};
    slices[index].assign(slice_bytes.begin() + index * slice_size, slice_bytes.begin() + (index + 1) * slice_size);
  }
  const uint32_t index = generate_below(width + 2);
  FragmentHeader header{.width = width, .index = index, .slice = slices[index]};
  const std::array payload = {Block::copy_from(fragments[index][0].data())};
  while (fragments.size() > width)
    slices.erase(fragments.extract(std::next(fragments.begin(), generate_below(fragments.size()))).key());
  RC_ASSERT_FALSE(contradicts_fragments(header, payload, fragments, slices, 2));
  const size_t offset = generate_below(kBlockSize + slice_size);
  (offset < kBlockSize ? payload[0].data()[offset] : header.slice[offset - kBlockSize]) ^= 1;
  RC_ASSERT(contradicts_fragments(header, payload, fragments, slices, 2));
}

}  // namespace
}  // namespace ecvol
