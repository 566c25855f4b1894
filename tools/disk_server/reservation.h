// The disk's persistent reservation, with preempt-and-abort.
#pragma once

#include <atomic>
#include <memory>
#include <mutex>
#include <shared_mutex>
#include <string>

#include "io/file_descriptor.h"

namespace ecvol {

// Thread-safe. Each reservation starts a new generation, even with the same key. A connection belongs to the generation
// in which it was opened, and loses its access when that ends.
class Reservation {
 public:
  // The file holds the key in decimal; zero means that the disk is not reserved. `is_new_disk` discards a stored key.
  static Result<std::unique_ptr<Reservation>> open_file(const std::string& path, bool is_new_disk);

  // Blocks until no write of an older generation is executing and `key` is durable. Returns the new generation.
  Result<uint64_t> reserve(uint64_t key);
  // Returns the current generation if `key` is the current key.
  Result<uint64_t> join(uint64_t key) const;
  uint64_t get_key() const;

  Status check_access(uint64_t generation) const;
  // Calls `write`, unless `generation` has ended. reserve() waits for it.
  template <typename Function>
  Status run_write(uint64_t generation, Function write) {
    // The first check keeps a stream of rejected writes from starving reserve().
    ECVOL_RETURN_IF_ERROR(check_access(generation));
    const std::shared_lock lock(write_mutex_);
    ECVOL_RETURN_IF_ERROR(check_access(generation));
    return write();
  }

 private:
  Reservation() = default;
  Status store_key(uint64_t key);

  std::string path_;
  FileDescriptor file_;
  mutable std::mutex key_mutex_;
  uint64_t key_ = 0;
  std::atomic<uint64_t> generation_ = 0;
  alignas(64) std::shared_mutex write_mutex_;
};

}  // namespace ecvol
