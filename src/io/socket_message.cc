#include "io/socket_message.h"

#include <sys/socket.h>

#include <array>
#include <cstring>

namespace ecvol {
namespace {

constexpr size_t kMaxDescriptorCount = 3;

struct alignas(cmsghdr) ControlBuffer {
  std::array<uint8_t, CMSG_SPACE(kMaxDescriptorCount * sizeof(int))> bytes{};
};

}  // namespace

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
  msghdr header{.msg_iov = &buffer, .msg_iovlen = 1, .msg_control = &control};
  const auto receive = [&] {
    header.msg_controllen = sizeof(control);
    return TEMP_FAILURE_RETRY(recvmsg(socket, &header, flags | MSG_CMSG_CLOEXEC));
  };
  ssize_t size = receive();
  // Linux tests the queue before the shutdown flag, so it reports the end of the input if the peer sends and closes
  // between the two. That message is queued by now.
  if (size == 0) size = receive();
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

}  // namespace ecvol
