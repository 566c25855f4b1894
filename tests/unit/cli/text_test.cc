#include "cli/text.h"

#include <gmock/gmock.h>

#include "admin/health.h"
#include "cli/client_settings.h"
#include "cli/status_text.h"
#include "unit/admin/example_status.h"

namespace ecvol {
namespace {

using testing::HasSubstr;
using testing::Not;

TEST(TextTest, ProgressReaches100PercentOnlyWhenComplete) {
  EXPECT_EQ(format_percentage(99'999, 100'000), "99.9%");
  EXPECT_EQ(format_percentage(5, 4), "100.0%");
  EXPECT_EQ(format_progress(0, 0), "[------------------------------] 0.0%");
}

TEST(TextTest, TableAlignsColumnsAndEscapesCells) {
  EXPECT_EQ(format_table({{"a", "b"}, {"c\n", "d"}}), "a      b\nc\\x0a  d");
}

TEST(TextTest, ShellWordsAreQuotedWhenNeeded) {
  EXPECT_EQ(quote_for_shell("/run/a.sock"), "/run/a.sock");
  EXPECT_EQ(quote_for_shell("it's $x"), R"('it'\''s $x')");
}

TEST(StatusTextTest, ShowsRebuildProgressAndItsLimit) {
  const std::string text = format_status(make_rebuilding_status(), "ecvol");
  EXPECT_THAT(text, HasSubstr("tolerates 1 more disk failure\n"));
  EXPECT_THAT(text, HasSubstr("member 3 [#######-----------------------] 25.0%"));
  EXPECT_THAT(text, HasSubstr("1.00 GiB of 4.00 GiB, checkpoint at 1000.00 MiB"));
  EXPECT_THAT(text, HasSubstr("2.20 GB/s, 1m15s remaining, limited by the tenants' latency"));
}

TEST(StatusTextTest, ShowsWhyAMemberIsDownAndTheNextCommand) {
  SetStatus status = make_healthy_status();
  lose_member(status, 2);
  const std::string text = format_status(status, "ecvol --socket s");
  EXPECT_THAT(text, testing::ContainsRegex("2 +/dev/example2 +absent .*connection refused"));
  EXPECT_THAT(text, HasSubstr("ecvol --socket s disk replace 2 NEW_DISK\n"));
}

TEST(StatusTextTest, ShowsChecksumErrors) {
  SetStatus status = make_healthy_status();
  status.members[2].checksum_error_count = 4711;
  EXPECT_THAT(format_status(status, "ecvol"), testing::ContainsRegex("CHECKSUM ERRORS.*/dev/example2 [^\n]* 4711 "));
}

TEST(StatusTextTest, SetWithBadBlocksOrAWarningIsNotCalledHealthy) {
  SetStatus status = make_healthy_status();
  EXPECT_THAT(format_health(status), testing::StartsWith("healthy (OK)"));
  status.members[2].is_slow = true;
  EXPECT_THAT(format_health(status), testing::StartsWith("at risk ("));
  status.bad_block_count = 1;
  EXPECT_THAT(format_health(status), testing::StartsWith("damaged (BAD_BLOCKS)"));
  EXPECT_THAT(format_status(status, "ecvol"), Not(HasSubstr("healthy")));
}

TEST(StatusTextTest, RunningScrubShowsItsRateAndNever100Percent) {
  ScrubStatus scrub{.state = ScrubState::kRunning,
                    .total_bytes = 4 * kGiB,
                    .cursor_bytes = kGiB,
                    .remaining_journal_bytes = 2 * kGiB,
                    .bytes_per_second = 50'000'000,
                    .eta_seconds = 70};
  EXPECT_THAT(format_scrub_status(Json(scrub).get<ScrubStatus>()), HasSubstr("25.0%, 50.0 MB/s, 1m10s remaining"));
  scrub.cursor_bytes = scrub.total_bytes;
  EXPECT_THAT(format_scrub_status(scrub), HasSubstr("running in the journals, 2.00 GiB to read, 50.0 MB/s, 1m10s"));
}

TEST(StatusTextTest, StandbyClaimsNoRedundancyOrCapacity) {
  const std::string text = format_status({.reason = "another controller is active"}, "ecvol");
  EXPECT_THAT(text, HasSubstr("another controller is active"));
  EXPECT_THAT(text, Not(HasSubstr("redundancy")));
}

TEST(ClientSettingsTest, BracketsIpv6OnlyInTheUri) {
  const ExportLocation location = {.address = {"::1", 10809}, .export_name = "db", .tls_mode = "x509"};
  EXPECT_EQ(format_export_uri(location), "nbds://[::1]:10809/db");
  EXPECT_THAT(format_qemu_arguments(location), HasSubstr("server.host=::1,"));
  EXPECT_THAT(format_libvirt_disk(location), HasSubstr("name='db' tls='yes'"));
}

TEST(ClientSettingsTest, IdentityCannotAddQemuOptions) {
  const ExportLocation location = {.address = {"h", 1}, .export_name = "db", .tls_mode = "psk", .identity = "a,b=c d"};
  EXPECT_THAT(format_qemu_arguments(location), HasSubstr("username=a,,b=c d'"));
}

}  // namespace
}  // namespace ecvol
