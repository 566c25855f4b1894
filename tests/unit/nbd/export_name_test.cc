#include "nbd/export_name.h"

#include <gtest/gtest.h>

namespace ecvol {
namespace {

TEST(ExportNameTest, EachFormRoundTrips) {
  for (const ExportName& expected : {ExportName{"db", "", ""}, ExportName{"db", "set:1", ""},
                                     ExportName{"db", "", "ro"}, ExportName{"db", "set:1", "vm-1.a_b"}}) {
    const Result<ExportName> parsed = parse_export_name(format_export_name(expected));
    ASSERT_TRUE(parsed.ok()) << parsed.status();
    EXPECT_EQ(std::tie(parsed->name, parsed->identity, parsed->attachment_id),
              std::tie(expected.name, expected.identity, expected.attachment_id));
  }
}

TEST(ExportNameTest, EachFormOfASnapshotRoundTrips) {
  for (const std::string text : {"db/monday", "db@set:1/monday+ro", "db/monday@0000000000000000"})
    EXPECT_EQ(format_export_name(parse_export_name(text).value()), text);
  const ExportName parsed = parse_export_name("db@set:1/monday@FF0000000000002a+ro").value();
  EXPECT_EQ(std::tie(parsed.name, parsed.identity, parsed.snapshot_name, parsed.snapshot_nonce, parsed.attachment_id),
            std::tuple("db", "set:1", "monday", 0xff0000000000002aU, "ro"));
  for (const std::string text : {"db/", "db/@0000000000000001", "db/a@", "db/a@1", "db/a@-000000000000001", "db/a+vm1"})
    EXPECT_TRUE(absl::IsInvalidArgument(parse_export_name(text).status())) << text;
}

TEST(ExportNameTest, MalformedPartsAreRefused) {
  for (const std::string text : {"db+", "db+vm1+start", "db+a@set:1", "db@other", "db@", "db+a b"})
    EXPECT_TRUE(absl::IsInvalidArgument(parse_export_name(text).status())) << text;
  EXPECT_TRUE(parse_export_name("db+" + std::string(40, 'a')).ok());
  EXPECT_FALSE(parse_export_name("db+" + std::string(41, 'a')).ok());
}

}  // namespace
}  // namespace ecvol
