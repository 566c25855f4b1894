// The messages between a process that uses a block device and the device's helper process.
//
// A thread that is blocked on a hung drive cannot be killed, and keeps its process from exiting and its sockets open.
// Every system call that may wait for a drive therefore runs in the helper (journal/hung-drives.md). Both sides are the
// same executable. Each connection has its own socket to the helper, called a channel. Both map its BufferPool.
#pragma once

#include <array>
#include <climits>
#include <span>
#include <vector>

#include "engine/disk/disk.h"
#include "io/socket_message.h"

namespace ecvol {

enum class ControlOperation : uint8_t {
  // Carries a socket. The helper opens `path`, and sends a HelperReply with the device's descriptor on the socket.
  kOpenReadOnly,
  kOpenExclusively,
  kAddChannel,  // Carries the channel's socket, the shared memory and the device's descriptor.
};

struct ControlMessage {
  ControlOperation operation = ControlOperation::kAddChannel;
  std::array<char, PATH_MAX> path{};
};

// After a shutdown of the channel, the helper drops the commands that have not started, and closes its end once the
// kernel has returned the others.
struct HelperCommand {
  uint32_t slot_index = 0;
  DiskOperation operation = DiskOperation::kRead;
  bool force_unit_access = false;
  uint64_t offset = 0;
  uint64_t length = 0;
  uint64_t buffer_offset = 0;  // In the shared memory.
};

struct HelperReply {
  uint32_t slot_index = 0;
  int32_t error_number = 0;
};

struct SocketPair {
  FileDescriptor local;
  FileDescriptor remote;
};

// The sockets preserve message boundaries.
Result<SocketPair> create_socket_pair();

// A mapping of a whole memfd. Pages are allocated when they are first used.
class SharedMemory {
 public:
  static Result<FileDescriptor> create_file(uint64_t size);
  static Result<SharedMemory> map_file(const FileDescriptor& file);

  uint8_t* data() const { return data_.get(); }

 private:
  struct Deleter {
    void operator()(uint8_t* data) const;
    size_t size;
  };
  SharedMemory(uint8_t* data, size_t size) : data_(data, Deleter{size}) {}

  std::unique_ptr<uint8_t, Deleter> data_;
};

}  // namespace ecvol
