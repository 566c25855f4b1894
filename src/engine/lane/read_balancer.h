// Moves small disk reads from a busy foreground thread to the less busy ones.
#pragma once

#include <atomic>
#include <cstddef>
#include <vector>

namespace ecvol {

// Thread-safe, if each foreground thread passes only its own `thread_index`.
class ReadBalancer {
 public:
  explicit ReadBalancer(size_t thread_count) : threads_(thread_count) {}

  // Adds a sample of the thread's requests in progress to its load.
  void record_load(size_t thread_index, size_t request_count);
  // Returns the index of the thread that reads for `thread_index`, which has `request_count` requests in progress.
  size_t choose_thread(size_t thread_index, size_t request_count);

 private:
  struct alignas(64) Thread {
    std::atomic<size_t> load = 0;  // A moving sum of the samples.
    size_t turn_count = 0;
  };
  std::vector<Thread> threads_;
};

}  // namespace ecvol
