// Utilities for tests that use real threads, sockets and files.
#pragma once

#include <gtest/gtest.h>

#include <filesystem>
#include <thread>

#include "base/task.h"
#include "io/event_loop.h"

namespace ecvol {

inline constexpr Duration kTestTimeout = 30s;

// Returns false if `predicate` is still false after kTestTimeout.
template <typename Predicate>
[[nodiscard]] bool wait_until(Predicate predicate) {
  const TimePoint deadline = std::chrono::steady_clock::now() + kTestTimeout;
  while (!predicate()) {
    if (std::chrono::steady_clock::now() > deadline) return false;
    std::this_thread::sleep_for(1ms);
  }
  return true;
}

// An event loop thread that the test's thread calls into.
class TestLoop {
 public:
  TestLoop() : TestLoop(EventLoopOptions()) {}
  explicit TestLoop(EventLoopOptions options) : thread_(EventLoopThread::start({.loop = std::move(options)}).value()) {}

  EventLoop& get_loop() const { return thread_->get_loop(); }
  template <typename T>
  std::future<T> start_task(Task<T> task) {
    return start_with_future(get_loop(), std::move(task));
  }
  template <typename T>
  T run_task(Task<T> task) {
    return start_task(std::move(task)).get();
  }
  template <typename Function>
  auto run_function(Function function) {
    return run_task(call_on(get_loop(), std::move(function)));
  }

 private:
  std::unique_ptr<EventLoopThread> thread_;
};

class TemporaryDirectory {
 public:
  explicit TemporaryDirectory(const std::filesystem::path& parent = std::filesystem::temp_directory_path())
      : path_(parent / "ecvol-test-XXXXXX") {
    ECVOL_CHECK(mkdtemp(path_.data()) != nullptr);
  }
  ~TemporaryDirectory() { std::filesystem::remove_all(path_); }
  std::string get_path(std::string_view name) const { return fmt::format("{}/{}", path_, name); }

 private:
  std::string path_;
};

inline std::string make_random_bytes(size_t length, uint64_t seed) {
  std::mt19937_64 generator(seed);
  std::vector<uint64_t> words(length / sizeof(uint64_t) + 1);
  for (uint64_t& word : words) word = generator();
  return {reinterpret_cast<const char*>(words.data()), length};
}

}  // namespace ecvol
