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

struct EarlierRecord {
  uint64_t integer = 9;
  std::vector<std::string> names;
  static void visit_tagged_fields(auto& self, auto& archive) {
    archive.visit_required(1, self.integer);
    archive.visit_required(4, self.names);
  }
};

// EarlierRecord as a later release extends it.
struct LaterRecord {
  uint64_t integer = 9;
  bool required_flag = false;
  Example ignorable_example;
  std::vector<std::string> names;
  bool operator==(const LaterRecord&) const = default;
  static void visit_tagged_fields(auto& self, auto& archive) {
    archive.visit_required(1, self.integer);
    archive.visit_required(2, self.required_flag);
    archive.visit_ignorable(3, self.ignorable_example);
    archive.visit_required(4, self.names);
  }
};

template <typename Inner>
struct OuterRecord {
  std::vector<Inner> records;
  static void visit_tagged_fields(auto& self, auto& archive) { archive.visit_ignorable(1, self.records); }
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

TEST(ArchiveTest, EncodesTheDocumentedTaggedRecord) {
  EXPECT_EQ(encode_value(LaterRecord{.integer = 300, .ignorable_example = {.flag = true}}),
            (ByteVector{3, 2, 0xac, 0x02, 6, 3, 0, 1, 0, 0}));
  EXPECT_EQ(encode_value(LaterRecord{.integer = 0}), ByteVector{0});
}

RC_GTEST_PROP(ArchiveTest, DecodesATaggedRecordAndNoPrefixOfIt, (bool flag, const std::vector<std::string>& names)) {
  const LaterRecord expected{flag ? 0 : generate_integer(), flag, {generate_integer(), !flag, names}, names};
  const ByteVector bytes = encode_value(expected);
  LaterRecord decoded;
  RC_ASSERT(decode_value(bytes, decoded) && decoded == expected);
  RC_ASSERT(!decode_value(Bytes(bytes).first(generate_below(bytes.size())), decoded));
}

TEST(ArchiveTest, EarlierReleaseReadsARecordUntilANewRequiredFieldIsSet) {
  OuterRecord<LaterRecord> later{{{.integer = 5, .ignorable_example = {.integer = 6}, .names = {"a"}}}};
  OuterRecord<EarlierRecord> earlier;
  ASSERT_TRUE(decode_value(encode_value(later), earlier));
  EXPECT_EQ(earlier.records.at(0).integer, 5);
  EXPECT_EQ(earlier.records.at(0).names, later.records[0].names);

  later.records[0].required_flag = true;
  const ByteVector bytes = encode_value(later);
  Decoder decoder(bytes);
  decoder(earlier);
  EXPECT_FALSE(decoder.is_ok());
  EXPECT_EQ(decoder.get_unknown_tag(), 2);
}

TEST(ArchiveTest, RefusesMalformedTaggedRecords) {
  EXPECT_TRUE(can_decode<EarlierRecord>({3, 1, 5, 9, 2, 1, 0, 0}));
  EXPECT_FALSE(can_decode<EarlierRecord>({9, 2, 1, 0, 3, 1, 5, 0})) << "descending tags";
  EXPECT_FALSE(can_decode<EarlierRecord>({3, 1, 5, 3, 1, 5, 0})) << "a repeated tag";
  EXPECT_FALSE(can_decode<EarlierRecord>({1, 1, 5, 0})) << "tag 0";
  EXPECT_FALSE(can_decode<EarlierRecord>({3, 2, 5, 5, 0})) << "a value too many";
  EXPECT_FALSE(can_decode<EarlierRecord>({3, 0, 0})) << "a missing value";
  EXPECT_FALSE(can_decode<EarlierRecord>({3, 3, 5, 0})) << "a length beyond the input";
}

TEST(ArchiveTest, ComputesTheStandardCrc32cIncrementally) {
  const ByteVector digits = {'1', '2', '3', '4', '5', '6', '7', '8', '9'};
  EXPECT_EQ(compute_crc32c(digits), 0xe3069283);
  EXPECT_EQ(compute_crc32c(Bytes(digits).subspan(4), compute_crc32c(Bytes(digits).first(4))), 0xe3069283);
  EXPECT_EQ(compute_crc32c({}), 0);
}

}  // namespace
}  // namespace ecvol
