#include "base/units.h"

#include <gmock/gmock.h>

#include "base/buffer.h"

namespace ecvol {
namespace {

TEST(UnitsTest, ParsesSizesAsOperatorsTypeThem) {
  for (const char* text : {"4G", "4GiB", "4 gib", "4gi", " 4g\r\n", "4096M", "4294967296", "4294967296 B", "4.0G"}) {
    EXPECT_EQ(parse_size(text).value_or(0), 4 * kGiB) << text;
  }
  EXPECT_EQ(*parse_size("7.68TB"), 7'680'000'000'000);
  EXPECT_EQ(*parse_size("1.5k"), 1536);
  EXPECT_EQ(*parse_size("0"), 0);
  EXPECT_EQ(*parse_size("9223372036854775807"), INT64_MAX);
}

TEST(UnitsTest, NamesAnInvalidSize) {
  for (const char* text : {"", "G", ".", "-1", "1.2.3", "1,5G", "4X", "4GiBs", "4 G B", "0x10", "1e3", "0.5", "1.0001k",
                           "8192P", "9223372036854775808", "99999999999999999999"}) {
    const Status status = parse_size(text).status();
    EXPECT_EQ(status.code(), ErrorCode::kInvalidArgument) << text;
    EXPECT_THAT(get_message(status), testing::HasSubstr(fmt::format("'{}'", text)));
  }
}

TEST(UnitsTest, ParsesRatesInBytesAndRefusesBits) {
  for (const char* text : {"500MB/s", "500 MB/s\r\n", "500mb/s", "500MB", "0.5GB/s", "500000000"})
    EXPECT_EQ(parse_rate(text).value_or(0), 500'000'000) << text;
  for (const char* text : {"500Mb/s", "500Mbit/s", "500Mbps", "500MB/min", "/s", ""})
    EXPECT_THAT(get_message(parse_rate(text).status()), testing::HasSubstr(fmt::format("'{}'", text)));
}

TEST(UnitsTest, ParsesDurationsAsOperatorsTypeThem) {
  for (const char* text : {"90", "90s", "1.5m", "1.5 min", "1m30s", "90000 MS", "90000000µs", "90\r\n"}) {
    EXPECT_EQ(parse_duration(text).value_or(0s), 90s) << text;
  }
  EXPECT_EQ(*parse_duration("0"), 0s);
  EXPECT_EQ(*parse_duration("1d"), 24h);
  EXPECT_EQ(*parse_duration("2D 12h"), 60h);
}

TEST(UnitsTest, NamesAnInvalidDuration) {
  for (const char* text : {"", "s", "-1s", "inf", "5 days", "1,5s", "100000h", "d", "4000d", "1h2d"}) {
    EXPECT_THAT(get_message(parse_duration(text).status()), testing::HasSubstr(fmt::format("'{}'", text)));
  }
}

TEST(UnitsTest, FormatsSizes) {
  EXPECT_EQ(format_size(1023), "1023 B");
  EXPECT_EQ(format_size(1024), "1.00 KiB");
  EXPECT_EQ(format_size(3 * kGiB / 2), "1.50 GiB");
  EXPECT_EQ(format_size(UINT64_MAX), "16384.00 PiB");
}

}  // namespace
}  // namespace ecvol
