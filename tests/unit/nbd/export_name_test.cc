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

TEST(ExportNameTest, MalformedPartsAreRefused) {
  for (const std::string text : {"db+", "db+vm1+start", "db+a@set:1", "db@other", "db@", "db+a b"})
    EXPECT_TRUE(absl::IsInvalidArgument(parse_export_name(text).status())) << text;
  EXPECT_TRUE(parse_export_name("db+" + std::string(40, 'a')).ok());
  EXPECT_FALSE(parse_export_name("db+" + std::string(41, 'a')).ok());
}

}  // namespace
}  // namespace ecvol
