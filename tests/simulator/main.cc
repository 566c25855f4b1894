// ecvol-simulate: runs a range of seeds in worker processes, because a violation aborts its process.
#include <absl/strings/numbers.h>
#include <absl/strings/str_split.h>
#include <sys/mman.h>
#include <sys/wait.h>
#include <unistd.h>

#include <CLI/CLI.hpp>
#include <atomic>
#include <csignal>
#include <cstring>
#include <nlohmann/json.hpp>

#include "simulator/random_run.h"

namespace ecvol::simulator {
namespace {

constexpr size_t kMaxJobCount = 256;
constexpr unsigned kSeedTimeoutSeconds = 300;

struct Arguments {
  uint64_t first_seed = 0;
  uint64_t last_seed = 0;
  size_t job_count = 1;
  uint64_t max_failure_count = 20;
  bool is_tracing = false;
};

// Memory that the workers share with the parent.
struct SharedState {
  struct Worker {
    uint64_t current_seed;
    char counters_json[32768];  // The sum over the seeds that the worker has finished.
  };
  std::atomic<uint64_t> next_seed;
  Worker workers[kMaxJobCount];
};

SharedState* shared_state = nullptr;

void skip_remaining_seeds(int /*signal_number*/) {
  shared_state->next_seed = uint64_t{INT64_MAX} + 1;
}

void add_counters(Counters& total, const Counters& counters) {
  for (const auto& [name, value] : counters) total[name] += value;
}

[[noreturn]] void run_worker(const Arguments& arguments, SharedState& shared, SharedState::Worker& worker) {
  Counters total;
  while ((worker.current_seed = shared.next_seed++) <= arguments.last_seed) {
    alarm(kSeedTimeoutSeconds);
    add_counters(total, run_seed(worker.current_seed, arguments.is_tracing).counters);
    ++total["passed_seeds"];
    const std::string json = nlohmann::json(total).dump();
    ECVOL_CHECK(json.size() < sizeof(worker.counters_json));
    std::memcpy(worker.counters_json, json.c_str(), json.size() + 1);
  }
  std::exit(0);
}

int run_seeds(const Arguments& arguments) {
  void* const memory = mmap(nullptr, sizeof(SharedState), PROT_READ | PROT_WRITE, MAP_SHARED | MAP_ANONYMOUS, -1, 0);
  ECVOL_CHECK(memory != MAP_FAILED);
  SharedState& shared = *static_cast<SharedState*>(memory);
  shared.next_seed = arguments.first_seed;
  // An interrupted run finishes the seeds that have started, and prints its counts.
  shared_state = &shared;
  for (const int signal_number : {SIGINT, SIGTERM}) std::signal(signal_number, skip_remaining_seeds);
  std::map<pid_t, SharedState::Worker*> workers;
  const auto start_worker = [&](SharedState::Worker& worker) {
    std::strcpy(worker.counters_json, "{}");
    std::fflush(stdout);
    const pid_t process_id = fork();
    ECVOL_CHECK(process_id >= 0);
    if (process_id == 0) run_worker(arguments, shared, worker);
    workers[process_id] = &worker;
  };
  for (size_t index = 0; index < arguments.job_count; ++index) start_worker(shared.workers[index]);

  Counters total;
  uint64_t failure_count = 0;
  while (!workers.empty()) {
    int wait_status = 0;
    SharedState::Worker& worker = *workers.extract(wait(&wait_status)).mapped();
    add_counters(total, nlohmann::json::parse(worker.counters_json).get<Counters>());
    if (wait_status == 0) continue;
    fmt::print("FAILED seed {} ({})\n", worker.current_seed,
               WIFSIGNALED(wait_status) ? strsignal(WTERMSIG(wait_status)) : "nonzero exit code");
    if (++failure_count >= arguments.max_failure_count) shared.next_seed = arguments.last_seed + 1;
    if (shared.next_seed <= arguments.last_seed) start_worker(worker);
  }
  for (const auto& [name, value] : total) fmt::print("{:<48}{:>14}\n", name, value);
  fmt::print("{} seeds passed, {} failed\n", total["passed_seeds"], failure_count);
  return failure_count == 0 ? 0 : 1;
}

bool parse_seed_range(const std::string& text, Arguments& arguments) {
  const std::vector<std::string> bounds = absl::StrSplit(text, absl::MaxSplits('-', 1));
  return absl::SimpleAtoi(bounds.front(), &arguments.first_seed) &&
         absl::SimpleAtoi(bounds.back(), &arguments.last_seed) && arguments.first_seed <= arguments.last_seed &&
         arguments.last_seed <= INT64_MAX;
}

}  // namespace
}  // namespace ecvol::simulator

int main(int argument_count, char** argument_values) {
  using namespace ecvol::simulator;
  CLI::App application("Runs the engine under seeded faults and checks its promises. Exits 1 if a seed fails.");
  Arguments arguments;
  std::string seed_range;
  application.add_option("--seeds", seed_range, "One seed, or an inclusive range such as 1-1000")->required();
  application.add_option("--jobs", arguments.job_count, "Worker processes")->check(CLI::Range(size_t{1}, kMaxJobCount));
  application
      .add_option("--max-failures", arguments.max_failure_count, "Start no further seed after this many failures")
      ->capture_default_str();
  application.add_flag("--trace", arguments.is_tracing, "Print every fault, request, event and disk operation");
  CLI11_PARSE(application, argument_count, argument_values);
  if (!parse_seed_range(seed_range, arguments)) {
    fmt::print(stderr, "--seeds {} is neither a seed nor a range FIRST-LAST\n", seed_range);
    return 2;
  }
  return run_seeds(arguments);
}
