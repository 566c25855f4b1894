#include "drivers/block_device/helper_protocol.h"

#include <sys/mman.h>
#include <sys/socket.h>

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
  void* const data = mmap(nullptr, size, PROT_READ | PROT_WRITE, MAP_SHARED, file.get(), 0);
  if (data != MAP_FAILED) return SharedMemory(static_cast<uint8_t*>(data), size);
  return make_system_error(ErrorCode::kUnavailable, errno, fmt::format("cannot map shared memory of size={}", size));
}

void SharedMemory::Deleter::operator()(uint8_t* data) const {
  munmap(data, size);
}

}  // namespace ecvol
