#include "daemon/configuration.h"

#include <gmock/gmock.h>

#include <filesystem>
#include <fstream>

namespace ecvol {
namespace {

using testing::HasSubstr;

Result<Configuration> load_text(const std::string& text, std::vector<std::string> overrides = {}) {
  const std::string path = fmt::format("{}ecvold-{}.toml", testing::TempDir(), getpid());
  std::ofstream(path, std::ios::binary) << text;
  Result<Configuration> configuration = load_configuration({.file_path = path, .overrides = std::move(overrides)});
  std::filesystem::remove(path);
  return configuration;
}

std::string get_load_error(const std::string& text, std::vector<std::string> overrides = {}) {
  return get_message(load_text(text, std::move(overrides)).status());
}

constexpr const char* kExampleText = R"(
disks = ["/dev/a", "/dev/b,c"]
log_level = "INFO"
[engine]
io_timeout = 2.5
max_dirty_bytes = "64 mib"
[tls]
psk_file = "keys.psk"
[identity."vm.example.org"]
volumes = ["vm-*"]
[volume."vm-*"]
max_iops = 1_000
max_bytes_per_second = "200 B/s"
)";

TEST(ConfigurationTest, BackgroundThreadsDoNotPollForLocalDrivesByDefault) {
  const auto get_poll_duration = [](std::vector<std::string> disks, std::vector<std::string> overrides) {
    return load_configuration({.overrides = std::move(overrides),
                               .disks = std::move(disks),
                               .default_resources = choose_resources(26, kGiB)})
        .value()
        .resources.background_poll_duration;
  };
  EXPECT_EQ(get_poll_duration({"/dev/a", "/dev/b"}, {}), 0us);
  EXPECT_EQ(get_poll_duration({"/dev/a", "nbd://127.0.0.1:1"}, {}), 200us);
  EXPECT_EQ(get_poll_duration({"/dev/a"}, {"resources.background_poll_duration=50us"}), 50us);
}

TEST(ConfigurationTest, ReadsUnitsListsAndRules) {
  const Result<Configuration> configuration = load_text(kExampleText);
  ASSERT_TRUE(configuration.ok()) << configuration.status();
  EXPECT_THAT(configuration->disks, testing::ElementsAre("/dev/a", "/dev/b,c"));
  EXPECT_EQ(configuration->engine.io_timeout, 2500ms);
  EXPECT_EQ(configuration->engine.max_dirty_bytes, 64 * kMiB);
  EXPECT_TRUE(configuration->access.authorize_client({.identity = "vm.example.org"}, "vm-1").ok());
  EXPECT_EQ(configuration->access.get_volume_policy("vm-1").limits.max_iops, 1000U);
}

TEST(ConfigurationTest, CommandLineOverridesTheFile) {
  const Result<Configuration> configuration =
      load_text(kExampleText, {"engine.io_timeout=1s", "volume.vm-*.max_iops=5"});
  EXPECT_EQ(configuration->engine.io_timeout, 1s);
  EXPECT_EQ(configuration->access.get_volume_policy("vm-1").limits.max_iops, 5U);
}

TEST(ConfigurationTest, PrintedConfigurationLoadsUnchanged) {
  const std::string printed = format_configuration(*load_text(kExampleText));
  EXPECT_THAT(printed, HasSubstr("io_timeout = \"2.5s\"\n"));
  EXPECT_EQ(format_configuration(*load_text(printed)), printed);
}

TEST(ConfigurationTest, AcceptsByteOrderMarkAndCrlf) {
  EXPECT_EQ(load_text("\xEF\xBB\xBF[engine]\r\n\r\nio_timeout = '3s'\r\n")->engine.io_timeout, 3s);
}

TEST(ConfigurationTest, CredentialsEndAnonymousAccessUnlessItIsExplicit) {
  EXPECT_EQ(load_text("")->access.anonymous, AnonymousAccess::kLoopback);
  EXPECT_EQ(load_text(kExampleText)->access.anonymous, AnonymousAccess::kNone);
  EXPECT_EQ(load_text(kExampleText, {"access.anonymous=loopback"})->access.anonymous, AnonymousAccess::kLoopback);
}

TEST(ConfigurationTest, ErrorsNameTheLineKeyAndValue) {
  EXPECT_THAT(get_load_error("[engine]\nio_timout = 1"), HasSubstr(":2: unknown key 'engine.io_timout'"));
  EXPECT_THAT(get_load_error("io_timeout = 1"), HasSubstr("did you mean 'engine.io_timeout'?"));
  EXPECT_THAT(get_load_error("[volume.a]\nreadonly = true"), HasSubstr("expected one of: read_only, "));
  EXPECT_THAT(get_load_error("engine.io_timeout = 'soon'"), HasSubstr(":1: engine.io_timeout: duration 'soon'"));
  EXPECT_THAT(get_load_error("engine.io_timeout = 4500"), HasSubstr("above the maximum of \"1h\""));
  EXPECT_THAT(get_load_error("[volume.a]\nmax_bytes_per_second = 200"), HasSubstr("rate '200' needs a unit"));
  EXPECT_THAT(get_load_error("listen = ['a:1']"), HasSubstr("listen: the value is a list"));
  EXPECT_THAT(get_load_error("congestion_control = 'x'"), HasSubstr(":1: congestion_control: the TCP congestion"));
  EXPECT_THAT(get_load_error("[[volume]]\nmax_iops = 1"), HasSubstr("volume: expected a string"));
  EXPECT_THAT(get_load_error("a = \n"), HasSubstr(":1: invalid TOML"));
  EXPECT_THAT(get_load_error("", {"resources.destage_thread_count=0"}), HasSubstr("0 is below the minimum of 1"));
  EXPECT_THAT(get_load_error("", {"listen"}), HasSubstr("'listen' is not KEY=VALUE"));
}

TEST(ConfigurationTest, RefusesContradictorySettings) {
  EXPECT_THAT(get_load_error("identity.a.volumes = ['*']"), HasSubstr("identity rules need"));
  EXPECT_THAT(get_load_error("tls.key_file = 'k'"), HasSubstr("tls.certificate_file"));
  EXPECT_THAT(get_load_error("engine.checkpoint_interval = '1s'"), HasSubstr("engine.lease_duration"));
}

TEST(ConfigurationTest, ListsOnlyTheChangesThatNeedARestart) {
  const Configuration changed =
      *load_text("", {"engine.io_timeout=1", "pacer.latency_goal=2ms", "volume.a.max_iops=1"});
  EXPECT_THAT(list_keys_needing_restart(*load_text(""), changed), testing::ElementsAre("engine.io_timeout"));
}

TEST(ResourcesTest, DefaultThreadsFitTheCpusThatTheyArePinnedTo) {
  for (size_t cpu_count = 8; cpu_count <= 128; ++cpu_count) {
    const ResourceOptions options = choose_resources(cpu_count, kGiB);
    EXPECT_TRUE(options.pins_threads);
    EXPECT_LE(options.foreground_thread_count + options.destage_thread_count + options.rebuild_thread_count, cpu_count);
  }
}

TEST(ResourcesTest, LocalDrivesMoveThreadsToTheTenantsUnlessACountIsSet) {
  const auto get_counts = [](size_t cpu_count, std::vector<std::string> overrides) {
    const ResourceOptions options = load_configuration({.overrides = std::move(overrides),
                                                        .disks = {"/dev/a"},
                                                        .default_resources = choose_resources(cpu_count, kGiB)})
                                        ->resources;
    return std::array{options.foreground_thread_count, options.destage_thread_count, options.rebuild_thread_count};
  };
  EXPECT_THAT(get_counts(18, {}), testing::ElementsAre(8, 5, 5));
  EXPECT_THAT(get_counts(26, {"resources.rebuild_thread_count=11"}), testing::ElementsAre(8, 6, 11));
  for (size_t cpu_count = 1; cpu_count <= 128; ++cpu_count) {
    const auto counts = get_counts(cpu_count, {});
    EXPECT_GE(std::ranges::min(counts), 1U) << cpu_count;
    EXPECT_LE(counts[0] + counts[1] + counts[2], std::max<size_t>(cpu_count + 1, 3)) << cpu_count;
    EXPECT_TRUE(cpu_count < 8 || counts[0] + counts[1] + counts[2] <= cpu_count) << cpu_count;
  }
}

TEST(ResourcesTest, RolesGetWholeCoresAndShareThemOnlyIfNeeded) {
  using testing::ElementsAre;
  const std::vector<CoreCpus> cores{{0, 4}, {1, 5}, {2, 6}, {3, 7}};
  const ThreadPlacement full = place_threads({4, 2, 2}, cores).value();
  EXPECT_THAT(full.foreground_cpus, ElementsAre(0, 4, 1, 5));
  EXPECT_THAT(full.destage_cpus, ElementsAre(2, 6));
  EXPECT_THAT(full.rebuild_cpus, ElementsAre(3, 7));
  EXPECT_EQ(full.shared_cpus, full.destage_cpus);
  const ThreadPlacement sparse = place_threads({2, 1, 1}, cores).value();
  EXPECT_THAT(sparse.foreground_cpus, ElementsAre(0, 1));
  EXPECT_THAT(sparse.destage_cpus, ElementsAre(2));
  EXPECT_THAT(sparse.rebuild_cpus, ElementsAre(3));
  EXPECT_THAT(sparse.shared_cpus, ElementsAre(4, 5, 6, 7));
  EXPECT_FALSE(place_threads({4, 2, 3}, cores).has_value());
}

TEST(ResourcesTest, PinsThreadsOnlyIfEachGetsACpu) {
  const std::vector<int> cpus = get_allowed_cpus();
  for (const uint32_t rebuild_thread_count : {size_t{1}, cpus.size()}) {
    // Pinning restricts the calling thread too.
    std::jthread([&] {
      DaemonThreads threads;
      ASSERT_TRUE(threads.start_threads({.rebuild_thread_count = rebuild_thread_count, .pins_threads = true}).ok());
      Executor& executor = *threads.get_executors().rebuild.front();
      const std::optional<ThreadPlacement> placement = place_threads({1, 1, rebuild_thread_count}, group_by_core(cpus));
      ASSERT_EQ(placement.has_value(), 2 + rebuild_thread_count <= cpus.size());
      EXPECT_EQ(start_with_future(executor, call_on(executor, get_allowed_cpus)).get(),
                placement ? placement->rebuild_cpus : cpus);
    }).join();
  }
}

TEST(ResourcesTest, EveryMachineGetsEachKindOfThread) {
  for (const size_t cpu_count : {1, 2, 26, 1024}) {
    const ResourceOptions options = choose_resources(cpu_count, kGiB);
    for (const uint32_t thread_count :
         {options.foreground_thread_count, options.destage_thread_count, options.rebuild_thread_count}) {
      EXPECT_GE(thread_count, 1U);
      EXPECT_LE(thread_count, std::min<size_t>(cpu_count, 64));
    }
    EXPECT_LE(options.reserved_pool_bytes, kGiB / 16);
  }
}

}  // namespace
}  // namespace ecvol
