#include "engine/format/marker_block.h"

#include <gtest/gtest.h>

namespace ecvol {
namespace {

KeyedHash make_keyed_hash(uint8_t seed) {
  std::vector<uint8_t> secret(kHashSecretSize);
  for (uint8_t& byte : secret) byte = seed = static_cast<uint8_t>(seed * 37 + 11);
  return KeyedHash(secret);
}

TEST(MarkerBlockTest, IsAMarkerOnlyAtItsAddressInItsSet) {
  const KeyedHash hash = make_keyed_hash(1);
  const Block block = encode_marker_block(hash, 7, MarkerKind::kPoison);
  EXPECT_EQ(decode_marker_block(hash, 7, block.data()), MarkerKind::kPoison);
  EXPECT_EQ(decode_marker_block(hash, 8, block.data()), std::nullopt);
  EXPECT_EQ(decode_marker_block(make_keyed_hash(2), 7, block.data()), std::nullopt);
  EXPECT_EQ(decode_marker_block(hash, 7, Block::get_zero_block().data()), std::nullopt);
}

TEST(MarkerBlockTest, EveryByteIsCompared) {
  const KeyedHash hash = make_keyed_hash(1);
  const Block block = encode_marker_block(hash, 7, MarkerKind::kPoison);
  for (size_t offset = 0; offset < kBlockSize; ++offset) {
    block.data()[offset] ^= 1;
    ASSERT_FALSE(is_poison_block(hash, 7, block.data())) << "offset=" << offset;
    block.data()[offset] ^= 1;
  }
}

TEST(MarkerBlockTest, ZeroMarkerNeedsItsAddressItsSetAndEveryByte) {
  const KeyedHash hash = make_keyed_hash(1);
  const Block block = encode_marker_block(hash, 7, MarkerKind::kZero);
  EXPECT_EQ(decode_marker_block(hash, 7, block.data()), MarkerKind::kZero);
  EXPECT_EQ(decode_marker_block(hash, 8, block.data()), std::nullopt);
  EXPECT_EQ(decode_marker_block(make_keyed_hash(2), 7, block.data()), std::nullopt);
  for (size_t offset = 0; offset < kBlockSize; ++offset) {
    block.data()[offset] ^= 3;
    ASSERT_EQ(decode_marker_block(hash, 7, block.data()), std::nullopt) << "offset=" << offset;
    block.data()[offset] ^= 3;
  }
}

}  // namespace
}  // namespace ecvol
