#include "io/cpu_topology.h"

#include <gtest/gtest.h>

#include <fstream>

#include "unit/io/test_support.h"

namespace ecvol {
namespace {

TEST(CpuTopologyTest, GroupsTheAllowedSiblingsOfEitherNumbering) {
  const TemporaryDirectory directory;
  const std::filesystem::path sysfs_directory = directory.get_path("cpu");
  for (const auto& [cpu, siblings] :
       {std::pair{0, "0,4"}, {4, "0,4"}, {1, "1,5"}, {5, "1,5"}, {2, "2-3"}, {3, "2-3"}}) {
    const std::filesystem::path topology_directory = sysfs_directory / fmt::format("cpu{}/topology", cpu);
    std::filesystem::create_directories(topology_directory);
    std::ofstream(topology_directory / "thread_siblings_list") << siblings << "\n";
  }
  // CPU 1 is not allowed, and CPUs 6 and 7 are not described.
  EXPECT_EQ(group_by_core({0, 2, 3, 4, 5, 6, 7}, sysfs_directory),
            (std::vector<CoreCpus>{{0, 4}, {2, 3}, {5}, {6}, {7}}));
}

}  // namespace
}  // namespace ecvol
