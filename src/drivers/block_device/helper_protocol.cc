#include "drivers/block_device/helper_protocol.h"

#include <sys/mman.h>
#include <sys/socket.h>

#include <cstring>

namespace ecvol {
namespace {

constexpr size_t kMaxDescriptorCount = 3;

struct alignas(cmsghdr) ControlBuffer {
  std::array<uint8_t, CMSG_SPACE(kMaxDescriptorCount * sizeof(int))> bytes{};
};

}  // namespace

Result<SocketPair> create_socket_pair() {
  int descriptors[2];
  if (socketpair(AF_UNIX, SOCK_SEQPACKET | SOCK_CLOEXEC, 0, descriptors) != 0) {
    return make_system_error(ErrorCode::kUnavailable, errno, "cannot create a socket to the drive helper");
  }
  return SocketPair{FileDescriptor(descriptors[0]), FileDescriptor(descriptors[1])};
}

int send_bytes(int socket, Bytes message, int flags, std::span<const int> descriptors) {
  ECVOL_CHECK(descriptors.size() <= kMaxDescriptorCount);
  iovec buffer{const_cast<uint8_t*>(message.data()), message.size()};
  ControlBuffer control;
  msghdr header{.msg_iov = &buffer, .msg_iovlen = 1};
  if (!descriptors.empty()) {
    header.msg_control = control.bytes.data();
    header.msg_controllen = CMSG_SPACE(descriptors.size_bytes());
    cmsghdr* const rights = CMSG_FIRSTHDR(&header);
    *rights = {.cmsg_len = CMSG_LEN(descriptors.size_bytes()), .cmsg_level = SOL_SOCKET, .cmsg_type = SCM_RIGHTS};
    std::memcpy(CMSG_DATA(rights), descriptors.data(), descriptors.size_bytes());
  }
  return TEMP_FAILURE_RETRY(sendmsg(socket, &header, flags | MSG_NOSIGNAL)) < 0 ? errno : 0;
}

int receive_bytes(int socket, MutableBytes message, int flags, std::vector<FileDescriptor>* descriptors) {
  iovec buffer{message.data(), message.size()};
  ControlBuffer control;
  msghdr header{.msg_iov = &buffer, .msg_iovlen = 1, .msg_control = &control, .msg_controllen = sizeof(control)};
  const ssize_t size = TEMP_FAILURE_RETRY(recvmsg(socket, &header, flags | MSG_CMSG_CLOEXEC));
  if (size <= 0) return size == 0 ? ECONNRESET : errno;
  if (const cmsghdr* const rights = CMSG_FIRSTHDR(&header)) {
    ECVOL_CHECK(descriptors != nullptr);
    for (size_t offset = 0; CMSG_LEN(offset) < rights->cmsg_len; offset += sizeof(int)) {
      int descriptor = -1;
      std::memcpy(&descriptor, CMSG_DATA(rights) + offset, sizeof(descriptor));
      descriptors->emplace_back(descriptor);
    }
  }
  return (header.msg_flags & MSG_CTRUNC) != 0 ? EMFILE : 0;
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
