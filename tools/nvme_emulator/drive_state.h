// What the NVMe emulator shares with the process that sets up its drives. docs/benchmark.md describes the emulator.
#pragma once

#include <fcntl.h>
#include <pthread.h>
#include <sys/mman.h>
#include <unistd.h>

#include <memory>
#include <string>

#include "tools/disk_server/disk_profile.h"

namespace ecvol {

// An environment variable with comma-separated CPUs, each of which gets one emulator thread.
inline constexpr const char* kEmulatorCpusVariable = "ECVOL_EMULATOR_CPUS";
inline constexpr const char* kEmulatorThreadName = "nvme-emulator";
// If this file is beside the backing file, it is a compact store that holds the content instead.
inline constexpr const char* kStoreFileSuffix = ".store";

// Its initial value is all zeros, except for the mutex.
struct EmulatedDriveState {
  std::atomic<uint64_t> unplug_count;  // Raised after the loop device has lost its capacity.
  Throttle throttle;
  alignas(64) std::atomic<TimePoint> busy_until;
  std::atomic<uint64_t> command_count;
  std::atomic<uint64_t> late_command_count;  // Completed over 100 microseconds after the time that the profile gives.
  alignas(64) pthread_mutex_t store_mutex;   // Robust and shared between processes.
};

// A loop device is emulated if its backing file `image_path` has this file beside it. Returns null after an error.
inline std::shared_ptr<EmulatedDriveState> map_drive_state(const std::string& image_path, bool creates_file) {
  constexpr size_t kSize = sizeof(EmulatedDriveState);
  const int file = open((image_path + ".state").c_str(), O_RDWR | O_CLOEXEC | (creates_file ? O_CREAT : 0), 0600);
  if (file < 0) return nullptr;
  void* const memory =
      ftruncate(file, kSize) == 0 ? mmap(nullptr, kSize, PROT_READ | PROT_WRITE, MAP_SHARED, file, 0) : MAP_FAILED;
  close(file);
  if (memory == MAP_FAILED) return nullptr;
  auto* const state = static_cast<EmulatedDriveState*>(memory);
  if (creates_file) {
    pthread_mutexattr_t attributes;
    pthread_mutexattr_init(&attributes);
    pthread_mutexattr_setpshared(&attributes, PTHREAD_PROCESS_SHARED);
    pthread_mutexattr_setrobust(&attributes, PTHREAD_MUTEX_ROBUST);
    pthread_mutex_init(&state->store_mutex, &attributes);
  }
  return {state, [](void* address) { munmap(address, kSize); }};
}

}  // namespace ecvol
