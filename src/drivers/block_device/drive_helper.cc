#include "drivers/block_device/drive_helper.h"

#include <fcntl.h>
#include <poll.h>
#include <sys/socket.h>
#include <sys/uio.h>

#include "drivers/block_device/device_zeroer.h"
#include "drivers/block_device/helper_protocol.h"
#include "drivers/block_device/worker_pool.h"

namespace ecvol {
namespace {

// Each kind of command has its own threads, so that none waits for another kind.
constexpr size_t kTransferThreadCount = 64;
constexpr size_t kFlushThreadCount = 32;
constexpr size_t kZeroThreadCount = 16;
constexpr uint64_t kMinZeroPartSize = 128 * kKiB;

// Its commands share it, so the socket closes after the last of them has ended, and after the device.
struct Channel {
  FileDescriptor socket;
  FileDescriptor device;
  SharedMemory memory;
  std::optional<DeviceZeroer> zeroer;
  std::atomic<bool> is_cancelled = false;
};
using ChannelPointer = std::shared_ptr<Channel>;

// A zeroing whose parts run in parallel. The last part sends the reply.
struct ZeroingState {
  std::atomic<uint64_t> remaining_length;
  std::atomic<int> error_number = 0;
};

// The following two functions return zero or an errno.

int flush_device(const Channel& channel) {
  return fdatasync(channel.device.get()) == 0 ? 0 : errno;
}

int transfer_blocks(const Channel& channel, const HelperCommand& command) {
  const iovec buffer{channel.memory.data() + command.buffer_offset, command.length};
  const ssize_t size =
      command.operation == DiskOperation::kRead
          ? preadv(channel.device.get(), &buffer, 1, command.offset)
          : pwritev2(channel.device.get(), &buffer, 1, command.offset, command.force_unit_access ? RWF_DSYNC : 0);
  if (size < 0) return errno;
  // A short transfer means that the device has shrunk.
  return static_cast<uint64_t>(size) == command.length ? 0 : ENXIO;
}

void send_reply(const Channel& channel, const HelperCommand& command, int error_number) {
  // The client would wait for ever for a reply that was not sent, so it is told to close the channel.
  if (send_message(channel.socket.get(), HelperReply{command.slot_index, error_number}) != 0) {
    shutdown(channel.socket.get(), SHUT_RD);
  }
}

class DriveHelper {
 public:
  explicit DriveHelper(FileDescriptor control_socket) : control_socket_(std::move(control_socket)) {}

  [[noreturn]] void run() {
    while (control_socket_ || !channels_.empty()) {
      std::vector<pollfd> entries;
      entries.reserve(channels_.size() + 1);
      for (const ChannelPointer& channel : channels_) entries.push_back({channel->socket.get(), POLLIN | POLLRDHUP, 0});
      entries.push_back({control_socket_.get(), POLLIN, 0});
      if (poll(entries.data(), entries.size(), -1) < 0) continue;
      for (size_t index = 0; index < channels_.size(); ++index) {
        if ((entries[index].revents & ~POLLIN) != 0) {
          std::exchange(channels_[index], nullptr)->is_cancelled = true;
        } else if (entries[index].revents != 0) {
          receive_commands(channels_[index]);
        }
      }
      std::erase(channels_, nullptr);
      if (entries.back().revents != 0) receive_control_message();
    }
    _exit(EXIT_SUCCESS);
  }

 private:
  // A message that cannot be served is dropped, which closes the socket that it carries.
  void receive_control_message() {
    ControlMessage message;
    std::vector<FileDescriptor> descriptors;
    const int error_number = receive_message(control_socket_.get(), message, 0, &descriptors);
    if (error_number == ECONNRESET) control_socket_ = {};
    if (error_number != 0) return;
    if (message.operation != ControlOperation::kAddChannel) return open_device(message, descriptors[0]);
    Result<SharedMemory> memory = SharedMemory::map_file(descriptors[1]);
    if (!memory.ok()) return;
    channels_.emplace_back(new Channel{std::move(descriptors[0]), std::move(descriptors[2]), *std::move(memory), {}});
  }

  static void open_device(const ControlMessage& message, const FileDescriptor& reply_socket) {
    const int access = message.operation == ControlOperation::kOpenExclusively ? O_RDWR | O_EXCL : O_RDONLY;
    const FileDescriptor device(open(message.path.data(), O_DIRECT | O_CLOEXEC | access));
    const HelperReply reply{.error_number = device ? 0 : errno};
    const int descriptor = device.get();
    send_message(reply_socket.get(), reply, 0, std::span(&descriptor, device ? 1 : 0));
  }

  void receive_commands(const ChannelPointer& channel) {
    HelperCommand command;
    while (receive_message(channel->socket.get(), command, MSG_DONTWAIT) == 0) {
      if (command.operation == DiskOperation::kWriteZeroes) {
        start_zeroing(channel, command);
        continue;
      }
      const bool is_flush = command.operation == DiskOperation::kFlush;
      (is_flush ? flush_pool_ : transfer_pool_).post([channel, command, is_flush] {
        if (channel->is_cancelled) return;
        send_reply(*channel, command, is_flush ? flush_device(*channel) : transfer_blocks(*channel, command));
      });
    }
  }

  void start_zeroing(const ChannelPointer& channel, const HelperCommand& command) {
    if (!channel->zeroer) channel->zeroer.emplace(channel->device.get());
    const size_t part_count = channel->zeroer->is_parallel() ? kZeroThreadCount : 1;
    const uint64_t part_size = round_up(divide_rounding_up(command.length, part_count), kMinZeroPartSize);
    const auto state = std::make_shared<ZeroingState>(command.length);
    for (uint64_t start = 0; start < command.length; start += part_size) {
      zero_pool_.post([channel, command, state, start, length = std::min(part_size, command.length - start)] {
        if (channel->is_cancelled) return;
        if (const int error = channel->zeroer->zero_range(command.offset + start, length)) state->error_number = error;
        if (state->remaining_length.fetch_sub(length) != length) return;
        // After a failed flush it is unknown which writes were lost, whatever its errno.
        if (state->error_number == 0 && command.force_unit_access && flush_device(*channel) != 0) {
          state->error_number = EIO;
        }
        send_reply(*channel, command, state->error_number);
      });
    }
  }

  FileDescriptor control_socket_;
  std::vector<ChannelPointer> channels_;
  WorkerPool transfer_pool_{kTransferThreadCount};
  WorkerPool flush_pool_{kFlushThreadCount};
  WorkerPool zero_pool_{kZeroThreadCount};
};

}  // namespace

void run_drive_helper(FileDescriptor control_socket) {
  DriveHelper(std::move(control_socket)).run();
}

}  // namespace ecvol
