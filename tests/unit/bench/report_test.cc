#include "tools/bench/report.h"

#include <gmock/gmock.h>
#include <gtest/gtest.h>

#include "tools/bench/scenario.h"

namespace ecvol {
namespace {

using testing::HasSubstr;

void add_rebuild_run(BenchmarkReport& report, std::string_view distribution, double rate, double write_p99_ms) {
  Measurement measurement{.core_counts = {{"controller/destage", 2}, {"controller/rebuild", 3}, {"disks/io", 4}}};
  measurement.add_result("gb_per_second", rate, require_at_least(2.2));
  measurement.add_result("write_p99_ms", write_p99_ms, require_at_most(1));
  report.add_measurement("rebuild", distribution, measurement);
}

TEST(ReportTest, HeadlineIsTheMedianOfTheWorseDistribution) {
  BenchmarkReport report{.read_back_count = 1};
  for (const double rate : {3.0, 2.31, 1.0}) add_rebuild_run(report, "skewed", rate, 0.5);
  for (const double rate : {2.5, 2.6, 2.7}) add_rebuild_run(report, "uniform", rate, 0.5);
  const std::string summary = format_report_summary(report);
  EXPECT_THAT(summary, HasSubstr("rebuild_gb_per_second=2.31 is_valid=true"));
  EXPECT_THAT(summary, HasSubstr("controller=5.0 (destage=2.0 rebuild=3.0) disks=4.0 (io=4.0)"));
  EXPECT_EQ(
      format_report_json(report)["scenarios"][0]["metrics"]["gb_per_second"],
      Json::parse(R"({"runs": [3.0, 2.31, 1.0], "median": 2.31, "target": {"minimum": 2.2}, "verdict": "pass"})"));
}

TEST(ReportTest, EvenRunCountTakesTheWorseMiddleValue) {
  BenchmarkReport report{.read_back_count = 1};
  add_rebuild_run(report, "skewed", 3, 0.5);
  add_rebuild_run(report, "skewed", 2, 1.5);
  EXPECT_THAT(format_report_summary(report), HasSubstr("gb_per_second=2! write_p99_ms=1.5!"));
  EXPECT_EQ(report.count_missed_targets(), 2U);
}

TEST(ReportTest, HeadlineNeedsTheLatencyTargetsAReadBackAndNoError) {
  const auto is_valid = [](BenchmarkReport report, double write_p99_ms) {
    add_rebuild_run(report, "uniform", 3, write_p99_ms);
    return format_report_json(report)["headline"]["is_valid"].get<bool>();
  };
  EXPECT_TRUE(is_valid({.read_back_count = 1}, 0.5));
  EXPECT_FALSE(is_valid({.read_back_count = 1}, 1.1));
  EXPECT_FALSE(is_valid({.read_back_count = 1}, std::nan("")));
  EXPECT_FALSE(is_valid({.read_back_count = 0}, 0.5));
  EXPECT_FALSE(is_valid({.totals = {.failed_request_count = 1}, .read_back_count = 1}, 0.5));
  EXPECT_FALSE(is_valid({.read_back_count = 1, .status = absl::DataLossError("wrong block")}, 0.5));
}

TEST(ReportTest, SummaryStaysShortAndKeepsTheHeadline) {
  BenchmarkReport report{.deviations = {std::string(500, 'd')}, .status = absl::InternalError(std::string(5000, 'e'))};
  for (int index = 0; index < 100; ++index) add_rebuild_run(report, std::to_string(index), 1, 2);
  const std::string summary = format_report_summary(report);
  EXPECT_LT(summary.size(), 2000U);
  EXPECT_THAT(summary, HasSubstr("rebuild_gb_per_second=1.00"));
}

TEST(SetupTest, ReferenceMachineHasNoDeviation) {
  MachineResources resources{.available_bytes = 70 * kGiB};
  for (int cpu = 0; cpu < 48; ++cpu) resources.cpus.push_back(cpu);
  const BenchmarkSetup setup = fit_to_machine({}, resources);
  EXPECT_THAT(setup.load_cpus, testing::ElementsAre(26, 27, 28, 29, 30, 31));
  EXPECT_EQ(setup.set_cpus.size(), 26U);
  EXPECT_THAT(setup.disk_cpus, testing::ElementsAreArray(std::span(setup.set_cpus).last(12)));
  EXPECT_EQ(setup.get_requests_per_second(), 200'000);
  EXPECT_THAT(list_deviations(setup), testing::IsEmpty());
}

TEST(SetupTest, SmallMachineScalesDownAndReportsIt) {
  const BenchmarkSetup setup = fit_to_machine({}, {.cpus = {4, 9}, .available_bytes = 14 * kGiB});
  EXPECT_THAT(setup.set_cpus, testing::ElementsAre(4));
  EXPECT_THAT(setup.load_cpus, testing::ElementsAre(9));
  EXPECT_EQ(setup.disk_size, kGiB);
  EXPECT_THAT(list_deviations(setup), testing::Contains(testing::StartsWith("writes_per_second=5769")));
  const BenchmarkSetup single_cpu_setup = fit_to_machine({}, {.cpus = {4}});
  EXPECT_THAT(single_cpu_setup.load_cpus, testing::ElementsAre(4));
  EXPECT_THAT(single_cpu_setup.set_cpus, testing::ElementsAre(4));
}

}  // namespace
}  // namespace ecvol
