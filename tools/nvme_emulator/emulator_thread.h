// The threads that stand for the drives' DMA and interrupts.
#pragma once

#include <sys/uio.h>

#include <vector>

#include "tools/nvme_emulator/emulated_drive.h"

namespace ecvol {

struct EmulatedCommand {
  const EmulatedDrive* drive = nullptr;
  bool is_write = false;
  uint64_t offset = 0;
  uint32_t length = 0;
  void* buffer = nullptr;
  std::vector<iovec> vectors;  // If not empty, they replace `buffer`.
  // The completion goes to this io_uring.
  int ring_descriptor = -1;
  uint64_t user_data = 0;
  TimePoint time;          // Of the submission, and later of the completion.
  bool is_urgent = false;  // It was submitted with few others.
};

// Thread-safe. Takes the commands, and leaves the vector empty. It spends the CPU time that the kernel would.
void start_emulated_commands(std::vector<EmulatedCommand>& commands);
// Transfers the bytes on the calling thread, outside the drive's timeline, and posts no completion.
void transfer_synchronously(const EmulatedCommand& command);
// Blocks until the range is zero. The calling thread becomes an emulator thread by name and affinity.
void zero_emulated_range(const EmulatedDrive& drive, uint64_t offset, uint64_t length);

}  // namespace ecvol
