// Messages with descriptors, on Unix sockets that preserve message boundaries.
#pragma once

#include <span>
#include <vector>

#include "base/buffer.h"
#include "io/file_descriptor.h"

namespace ecvol {

// Both return zero or an errno. `flags` may be MSG_DONTWAIT. The end of the stream is ECONNRESET. A short
// message leaves the rest of `message` unchanged.
int send_bytes(int socket, Bytes message, int flags, std::span<const int> descriptors);
int receive_bytes(int socket, MutableBytes message, int flags, std::vector<FileDescriptor>* descriptors);

template <typename Message>
int send_message(int socket, const Message& message, int flags = 0, std::span<const int> descriptors = {}) {
  return send_bytes(socket, {reinterpret_cast<const uint8_t*>(&message), sizeof(message)}, flags, descriptors);
}

template <typename Message>
int receive_message(int socket, Message& message, int flags = 0, std::vector<FileDescriptor>* descriptors = nullptr) {
  return receive_bytes(socket, {reinterpret_cast<uint8_t*>(&message), sizeof(message)}, flags, descriptors);
}

}  // namespace ecvol
