#include "base/archive.h"

#include "unit/base/generators.h"

namespace ecvol {
namespace {

using ByteVector = std::vector<uint8_t>;

struct Example {
  uint64_t integer = 0;
  bool flag = false;
  std::vector<std::string> names;
  bool operator==(const Example&) const = default;
  static void visit_fields(auto& self, auto& archive) { archive(self.integer, self.flag, self.names); }
};

template <typename T>
bool can_decode(const ByteVector& bytes) {
  T value{};
  return decode_value(bytes, value);
}

TEST(ArchiveTest, EncodesTheDocumentedBytes) {
  EXPECT_EQ(encode_value(Example{300, true, {"ab", ""}}), (ByteVector{0xac, 0x02, 1, 2, 2, 'a', 'b', 0}));
}

RC_GTEST_PROP(ArchiveTest, DecodesItsEncodingAndNoPrefixOfIt, (bool flag, const std::vector<std::string>& names)) {
  const Example expected{generate_integer(), flag, names};
  const ByteVector bytes = encode_value(expected);
  Example decoded;
  RC_ASSERT(decode_value(bytes, decoded) && decoded == expected);
  RC_ASSERT(!decode_value(Bytes(bytes).first(generate_below(bytes.size())), decoded));
}

TEST(ArchiveTest, RefusesValuesBeyondTheirType) {
  EXPECT_FALSE(can_decode<bool>({2}));
  EXPECT_TRUE(can_decode<uint32_t>(encode_value(uint64_t{UINT32_MAX})));
  EXPECT_FALSE(can_decode<uint32_t>(encode_value(uint64_t{UINT32_MAX} + 1)));
  ByteVector bytes = encode_value(UINT64_MAX);
  EXPECT_TRUE(can_decode<uint64_t>(bytes));
  bytes.back() = 2;
  EXPECT_FALSE(can_decode<uint64_t>(bytes));
  EXPECT_FALSE(can_decode<std::vector<Example>>(encode_value(UINT32_MAX)));
}

TEST(ArchiveTest, ComputesTheStandardCrc32cIncrementally) {
  const ByteVector digits = {'1', '2', '3', '4', '5', '6', '7', '8', '9'};
  EXPECT_EQ(compute_crc32c(digits), 0xe3069283);
  EXPECT_EQ(compute_crc32c(Bytes(digits).subspan(4), compute_crc32c(Bytes(digits).first(4))), 0xe3069283);
  EXPECT_EQ(compute_crc32c({}), 0);
}

}  // namespace
}  // namespace ecvol
