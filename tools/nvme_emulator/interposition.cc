// The functions of liburing and libc that the NVMe emulator replaces through LD_PRELOAD.
#include <dlfcn.h>
#include <liburing.h>

#include <bit>

#include "tools/nvme_emulator/emulator_thread.h"

namespace ecvol {
namespace {

template <typename Function>
Function* find_next_definition(const char* name) {
  return reinterpret_cast<Function*>(dlsym(RTLD_NEXT, name));
}

bool contains_range(const EmulatedDrive* drive, uint64_t offset, uint64_t length) {
  return drive != nullptr && drive->media->contains_range(offset, length);
}

void set_vectors(EmulatedCommand& command, std::span<const iovec> vectors) {
  command.vectors.assign(vectors.begin(), vectors.end());
  command.length = 0;
  for (const iovec& vector : vectors) command.length += vector.iov_len;
}

// Serves a drive helper's transfer if the loop device does not have the content. Returns its length then.
std::optional<ssize_t> try_transfer(int descriptor, bool is_write, std::span<const iovec> vectors, uint64_t offset) {
  EmulatedCommand command{.drive = find_emulated_drive(descriptor), .is_write = is_write, .offset = offset};
  set_vectors(command, vectors);
  if (!contains_range(command.drive, offset, command.length) || !command.drive->media->is_compact())
    return std::nullopt;
  transfer_synchronously(command);
  return command.length;
}

// A read or a write of an emulated drive becomes a no-op without a completion. The event loop thus makes the same
// system calls as on a real drive, with the same batch sizes.
void divert_entry(io_uring_sqe& entry, int ring_descriptor, std::vector<EmulatedCommand>& commands) {
  const uint8_t opcode = entry.opcode;
  const bool is_write = opcode == IORING_OP_WRITE || opcode == IORING_OP_WRITE_FIXED || opcode == IORING_OP_WRITEV;
  if (!is_write && opcode != IORING_OP_READ && opcode != IORING_OP_READ_FIXED && opcode != IORING_OP_READV) return;
  EmulatedCommand command{.drive = find_emulated_drive(entry.fd),
                          .is_write = is_write,
                          .offset = entry.off,
                          .length = entry.len,
                          .buffer = std::bit_cast<void*>(entry.addr),
                          .ring_descriptor = ring_descriptor,
                          .user_data = entry.user_data};
  if (opcode == IORING_OP_READV || opcode == IORING_OP_WRITEV)
    set_vectors(command, {static_cast<const iovec*>(command.buffer), entry.len});
  if (!contains_range(command.drive, command.offset, command.length)) return;
  io_uring_prep_nop(&entry);
  entry.flags = IOSQE_CQE_SKIP_SUCCESS;
  commands.push_back(std::move(command));
}

}  // namespace
}  // namespace ecvol

// NOLINTBEGIN(readability-inconsistent-declaration-parameter-name): libc's names are reserved identifiers.
extern "C" {

[[gnu::visibility("default")]] int io_uring_submit(io_uring* ring) {
  static const auto next_definition = ecvol::find_next_definition<decltype(io_uring_submit)>("io_uring_submit");
  thread_local std::vector<ecvol::EmulatedCommand> commands;
  for (unsigned index = ring->sq.sqe_head; index != ring->sq.sqe_tail; ++index)
    ecvol::divert_entry(ring->sq.sqes[index & ring->sq.ring_mask], ring->ring_fd, commands);
  if (!commands.empty()) ecvol::start_emulated_commands(commands);
  return next_definition(ring);
}

[[gnu::visibility("default")]] ssize_t preadv(int descriptor, const iovec* vectors, int count, off_t offset) {
  static const auto next_definition = ecvol::find_next_definition<decltype(preadv)>("preadv");
  const auto length = ecvol::try_transfer(descriptor, /*is_write=*/false, std::span(vectors, count), offset);
  return length ? *length : next_definition(descriptor, vectors, count, offset);
}

[[gnu::visibility("default")]] ssize_t pwritev2(int descriptor, const iovec* vectors, int count, off_t offset,
                                                int flags) {
  static const auto next_definition = ecvol::find_next_definition<decltype(pwritev2)>("pwritev2");
  const auto length = ecvol::try_transfer(descriptor, /*is_write=*/true, std::span(vectors, count), offset);
  return length ? *length : next_definition(descriptor, vectors, count, offset, flags);
}

// On a block device, every mode that the driver uses is the write-zeroes command. A loop device would free the pages.
[[gnu::visibility("default")]] int fallocate(int descriptor, int mode, off_t offset, off_t length) {
  static const auto next_definition = ecvol::find_next_definition<decltype(fallocate)>("fallocate");
  const ecvol::EmulatedDrive* const drive = ecvol::find_emulated_drive(descriptor);
  if (!ecvol::contains_range(drive, offset, length)) return next_definition(descriptor, mode, offset, length);
  ecvol::zero_emulated_range(*drive, offset, length);
  return 0;
}

// The kernel sends no flush to a drive with power-loss protection.
[[gnu::visibility("default")]] int fdatasync(int descriptor) {
  static const auto next_definition = ecvol::find_next_definition<decltype(fdatasync)>("fdatasync");
  return ecvol::find_emulated_drive(descriptor) != nullptr ? 0 : next_definition(descriptor);
}

[[gnu::visibility("default")]] int close(int descriptor) {
  static const auto next_definition = ecvol::find_next_definition<decltype(close)>("close");
  ecvol::forget_descriptor(descriptor);
  return next_definition(descriptor);
}

}  // extern "C"
// NOLINTEND(readability-inconsistent-declaration-parameter-name)
