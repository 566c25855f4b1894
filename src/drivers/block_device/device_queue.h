// One connection's commands in the kernel, and the buffers that they use.
#pragma once

#include <absl/container/inlined_vector.h>

#include <array>
#include <deque>
#include <memory>
#include <vector>

#include "drivers/block_device/buffer_pool.h"
#include "drivers/block_device/drive.h"
#include "io/event_loop.h"

namespace ecvol {

// The kernel cannot abort a command that a drive has accepted, and may access its buffer at any later time. The queue
// therefore outlives its connection, and keeps its own and the lent buffers from their pools, until the kernel has
// returned every command.
//
// Reads and writes go to the event loop's io_uring with RWF_NOWAIT, so that no thread of this process waits for the
// drive. Those that would have to wait, and all other commands, go to the drive's helper.
class DeviceQueue final : private DescriptorWatcher {
 public:
  static constexpr uint64_t kMaxTransferSize = BufferPool::kTransferSize;

  enum class SlotKind : uint8_t { kOneBlock, kTransfer, kFlush, kZeroing };

  class CommandSlot final : public RingOperation {
   public:
    HelperCommand command;
    // If there are any, the command transfers these instead of the slot's buffer. The helper cannot access them, so
    // send_to_helper() removes them, after copying those of a write.
    absl::InlinedVector<iovec, 1> lent_buffers;

   private:
    friend class DeviceQueue;
    void complete_operation(int result) override { queue_->finish_ring_command(*this, result); }
    uint8_t* buffer_ = nullptr;
    DeviceQueue* queue_ = nullptr;
    SlotKind kind_ = SlotKind::kOneBlock;
  };

  // Each function may close the queue.
  class Listener {
   public:
    virtual ~Listener() = default;
    virtual void finish_command(CommandSlot& slot, int error_number) = 0;
    // The commands in the helper will not finish.
    virtual void handle_helper_exit() = 0;
  };

  struct Closer {
    void operator()(DeviceQueue* queue) const { queue->close(); }
  };
  // Its destruction abandons the outstanding commands, and the listener is not called again.
  using Pointer = std::unique_ptr<DeviceQueue, Closer>;

  // `buffer_pool` must be able to add a queue.
  static Result<Pointer> create(std::shared_ptr<Drive> drive, std::shared_ptr<OpenDevice> device, uint64_t generation,
                                std::shared_ptr<BufferPool> buffer_pool, Listener& listener);

  const OpenDevice& get_device() const { return *device_; }
  size_t get_slot_count() const { return slots_.size(); }
  // Admits further commands of `kind` if all its running ones have stalled.
  bool has_free_slot(SlotKind kind);
  // Needs a free slot. Returns null if the reservation was replaced; otherwise the caller must call start_command().
  CommandSlot* acquire_slot(SlotKind kind);
  // The buffer of a slot for a transfer, which is acquired at its first use.
  uint8_t* get_buffer(CommandSlot& slot);
  // Allows one more start_command() with a slot whose command has finished, unless the reservation is lost.
  bool try_add_command();
  void start_command(CommandSlot& slot);
  // Like start_command(), but the command is in no batch, so the kernel cannot merge it with the batch's others.
  void send_to_helper(CommandSlot& slot);
  // Takes the buffer from a slot whose command has finished, and returns its owner. Null if the slot keeps it.
  std::shared_ptr<void> try_lease_buffer(CommandSlot& slot);
  // The slot's command must have finished.
  void release_slot(CommandSlot& slot);
  // Keeps `owner` until the queue is closed and the kernel has returned every command.
  void add_buffer_owner(std::shared_ptr<const void> owner) { buffer_owners_.push_back(std::move(owner)); }

 private:
  struct SlotPool {
    std::vector<CommandSlot*> free_slots;  // The most recently used one last.
    size_t used_count = 0;
    size_t max_used_count = 0;
    TimePoint full_time;  // When `used_count` last reached `max_used_count`.
  };

  DeviceQueue(std::shared_ptr<Drive> drive, std::shared_ptr<OpenDevice> device, uint64_t generation,
              FileDescriptor socket, std::shared_ptr<BufferPool> buffer_pool);
  ~DeviceQueue() override;

  void close();
  void delete_if_drained();
  void release_buffer(CommandSlot& slot);
  void finish_ring_command(CommandSlot& slot, int result);
  void end_commands(size_t command_count);
  void send_commands();
  void handle_events(uint32_t events) override;

  EventLoop& loop_ = EventLoop::get_current();
  const std::shared_ptr<Drive> drive_;
  // Closed after `device_`, so that the last close() of the device, which may block, is the helper's.
  const FileDescriptor socket_;
  const std::shared_ptr<OpenDevice> device_;
  const uint64_t generation_;
  const size_t access_counter_index_ = device_->assign_access_counter();
  const std::shared_ptr<BufferPool> buffer_pool_;
  Listener* listener_ = nullptr;  // Null once the queue is closed.
  std::vector<CommandSlot> slots_;
  std::vector<std::shared_ptr<const void>> buffer_owners_;
  std::array<SlotPool, 4> pools_;          // By SlotKind.
  std::deque<CommandSlot*> unsent_slots_;  // They wait for space in the socket.
  size_t command_count_ = 0;
  size_t helper_command_count_ = 0;  // Included in `command_count_`, and including `unsent_slots_`.
  bool is_handling_events_ = false;
  bool is_draining_ = false;
};

}  // namespace ecvol
