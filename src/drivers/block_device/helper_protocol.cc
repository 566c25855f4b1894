#include "drivers/block_device/helper_protocol.h"

#include <sys/mman.h>
#include <sys/socket.h>

#include "base/huge_mapping.h"

namespace ecvol {

Result<SocketPair> create_socket_pair() {
  int descriptors[2];
  if (socketpair(AF_UNIX, SOCK_SEQPACKET | SOCK_CLOEXEC, 0, descriptors) != 0) {
    return make_system_error(ErrorCode::kUnavailable, errno, "cannot create a socket to the drive helper");
  }
  return SocketPair{FileDescriptor(descriptors[0]), FileDescriptor(descriptors[1])};
}

Result<FileDescriptor> SharedMemory::create_file(uint64_t size) {
  FileDescriptor file(memfd_create("ecvol-drive-buffers", MFD_CLOEXEC));
  if (file && ftruncate(file.get(), size) == 0) return file;
  return make_system_error(ErrorCode::kUnavailable, errno, fmt::format("cannot create shared memory of size={}", size));
}

Result<SharedMemory> SharedMemory::map_file(const FileDescriptor& file) {
  const off_t size = lseek(file.get(), 0, SEEK_END);
  if (uint8_t* const data = map_file_aligned(file.get(), size)) return SharedMemory(data, size);
  return make_system_error(ErrorCode::kUnavailable, errno, fmt::format("cannot map shared memory of size={}", size));
}

void SharedMemory::Deleter::operator()(uint8_t* data) const {
  munmap(data, size);
}

}  // namespace ecvol
