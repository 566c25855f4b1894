#include "drivers/block_device/device_queue.h"

#include <liburing.h>
#include <sanitizer/lsan_interface.h>
#include <sys/socket.h>

#include <algorithm>

namespace ecvol {
namespace {

struct SlotGroup {
  size_t depth;  // The number of commands at once, unless they stall.
  size_t slot_count;
  std::optional<BufferPool::SizeClass> size_class;  // Of the commands' buffers.
};

// By SlotKind. Commands beyond the tags of a device, of which a loop device has 128, would all go to the helper. The
// kernel zeroes one range of a device at a time. The further slots are used only while commands stall, as the reads of
// some bad sectors do.
constexpr std::array<SlotGroup, 4> kSlotGroups{{{64, BufferPool::kBlockQuota, BufferPool::SizeClass::kBlock},
                                                {8, BufferPool::kTransferQuota, BufferPool::SizeClass::kTransfer},
                                                {8, 8, std::nullopt},
                                                {1, 1, std::nullopt}}};
constexpr Duration kStallTimeout = 100ms;
constexpr size_t kSlotPrefetchDistance = 3;

}  // namespace

Result<DeviceQueue::Pointer> DeviceQueue::create(std::shared_ptr<Drive> drive, std::shared_ptr<OpenDevice> device,
                                                 uint64_t generation, std::shared_ptr<BufferPool> buffer_pool,
                                                 Listener& listener) {
  Result<FileDescriptor> socket = drive->add_channel(buffer_pool->get_file(), *device);
  if (!socket.ok()) return socket.status();
  Pointer queue(
      new DeviceQueue(std::move(drive), std::move(device), generation, *std::move(socket), std::move(buffer_pool)));
  ECVOL_RETURN_IF_ERROR(queue->loop_.watch_descriptor(queue->socket_.get(), *queue));
  queue->listener_ = &listener;
  return queue;
}

DeviceQueue::DeviceQueue(std::shared_ptr<Drive> drive, std::shared_ptr<OpenDevice> device, uint64_t generation,
                         FileDescriptor socket, std::shared_ptr<BufferPool> buffer_pool)
    : drive_(std::move(drive)),
      socket_(std::move(socket)),
      device_(std::move(device)),
      generation_(generation),
      buffer_pool_(std::move(buffer_pool)) {
  buffer_pool_->add_queue();
  for (size_t kind = 0; kind < kSlotGroups.size(); ++kind) {
    for (size_t count = 0; count < kSlotGroups[kind].slot_count; ++count) {
      CommandSlot& slot = slots_.emplace_back();
      slot.command = {.slot_index = static_cast<uint32_t>(slots_.size() - 1)};
      slot.queue_ = this;
      slot.kind_ = static_cast<SlotKind>(kind);
    }
  }
  for (CommandSlot& slot : slots_) pools_[static_cast<size_t>(slot.kind_)].free_slots.push_back(&slot);
}

DeviceQueue::~DeviceQueue() {
  loop_.unwatch_descriptor(socket_.get());
  for (CommandSlot& slot : slots_) release_buffer(slot);
  buffer_pool_->remove_queue();
  if (is_draining_) drive_->remove_draining_connection();
}

void DeviceQueue::close() {
  listener_ = nullptr;
  if (command_count_ != 0) {
    is_draining_ = true;
    drive_->add_draining_connection();
#if __has_feature(address_sanitizer)
    __lsan_ignore_object(this);  // The queue is never deleted if the event loop ends first.
#endif
    if (helper_command_count_ != 0) shutdown(socket_.get(), SHUT_WR);
  }
  delete_if_drained();
}

void DeviceQueue::delete_if_drained() {
  if (listener_ == nullptr && command_count_ == 0 && !is_handling_events_) delete this;
}

bool DeviceQueue::try_add_command() {
  if (!(command_count_ == 0 ? device_->begin_access(generation_, access_counter_index_)
                            : device_->is_current(generation_)))
    return false;
  ++command_count_;
  return true;
}

bool DeviceQueue::has_free_slot(SlotKind kind) {
  SlotPool& pool = pools_[static_cast<size_t>(kind)];
  const size_t depth = kSlotGroups[static_cast<size_t>(kind)].depth;
  if (pool.free_slots.empty()) return false;
  if (pool.used_count == 0 ||
      (pool.used_count == pool.max_used_count && loop_.get_time() >= pool.full_time + kStallTimeout)) {
    pool.max_used_count = pool.used_count + depth;
  }
  return pool.used_count < pool.max_used_count;
}

DeviceQueue::CommandSlot* DeviceQueue::acquire_slot(SlotKind kind) {
  if (!try_add_command()) return nullptr;
  SlotPool& pool = pools_[static_cast<size_t>(kind)];
  CommandSlot* const slot = pool.free_slots.back();
  pool.free_slots.pop_back();
  if (pool.free_slots.size() >= kSlotPrefetchDistance) {
    const CommandSlot* const later_slot = pool.free_slots[pool.free_slots.size() - kSlotPrefetchDistance];
    __builtin_prefetch(later_slot, 1);
    __builtin_prefetch(&later_slot->kind_, 1);
  }
  if (++pool.used_count == pool.max_used_count) pool.full_time = loop_.get_time();
  return slot;
}

uint8_t* DeviceQueue::get_buffer(CommandSlot& slot) {
  if (slot.buffer_ == nullptr) {
    slot.buffer_ = buffer_pool_->acquire_buffer(kSlotGroups[static_cast<size_t>(slot.kind_)].size_class.value());
    slot.command.buffer_offset = buffer_pool_->get_offset(slot.buffer_);
  }
  return slot.buffer_;
}

std::shared_ptr<void> DeviceQueue::try_lease_buffer(CommandSlot& slot) {
  std::shared_ptr<void> owner =
      slot.kind_ == SlotKind::kTransfer ? buffer_pool_->try_lease_buffer(slot.buffer_) : nullptr;
  if (owner) slot.buffer_ = nullptr;
  return owner;
}

void DeviceQueue::release_buffer(CommandSlot& slot) {
  if (uint8_t* const buffer = std::exchange(slot.buffer_, nullptr))
    buffer_pool_->release_buffer(buffer, kSlotGroups[static_cast<size_t>(slot.kind_)].size_class.value());
}

void DeviceQueue::release_slot(CommandSlot& slot) {
  release_buffer(slot);
  slot.lent_buffers.erase(slot.lent_buffers.begin(), slot.lent_buffers.end());
  SlotPool& pool = pools_[static_cast<size_t>(slot.kind_)];
  --pool.used_count;
  pool.free_slots.push_back(&slot);
}

void DeviceQueue::start_command(CommandSlot& slot) {
  const HelperCommand& command = slot.command;
  if (command.operation != DiskOperation::kRead && command.operation != DiskOperation::kWrite) {
    return send_to_helper(slot);
  }
  const auto prepare_transfer = [&](int read_opcode, int write_opcode, const void* address, size_t count) {
    io_uring_sqe* const entry = loop_.prepare_operation(slot);
    io_uring_prep_rw(command.operation == DiskOperation::kRead ? read_opcode : write_opcode, entry,
                     device_->get_descriptor(), address, count, command.offset);
    // With O_DIRECT, RWF_DSYNC becomes the device's FUA bit, or a write and a flush on a device without one.
    entry->rw_flags = RWF_NOWAIT | (command.force_unit_access ? RWF_DSYNC : 0);
    return entry;
  };
  if (slot.lent_buffers.size() == 1) {
    prepare_transfer(IORING_OP_READ, IORING_OP_WRITE, slot.lent_buffers.front().iov_base, command.length);
  } else if (!slot.lent_buffers.empty()) {
    prepare_transfer(IORING_OP_READV, IORING_OP_WRITEV, slot.lent_buffers.data(), slot.lent_buffers.size());
  } else if (const std::optional<uint16_t> buffer_index = buffer_pool_->get_ring_index(get_buffer(slot))) {
    prepare_transfer(IORING_OP_READ_FIXED, IORING_OP_WRITE_FIXED, slot.buffer_, command.length)->buf_index =
        *buffer_index;
  } else {
    prepare_transfer(IORING_OP_READ, IORING_OP_WRITE, slot.buffer_, command.length);
  }
}

void DeviceQueue::finish_ring_command(CommandSlot& slot, int result) {
  // The drive's queue is full or stopped, the command needs splitting, the page cache has its blocks, or the driver
  // does not support RWF_NOWAIT.
  const bool must_wait = result == -EAGAIN || result == -EOPNOTSUPP || result == -EINTR ||
                         (result >= 0 && static_cast<uint64_t>(result) != slot.command.length);
  if (listener_ != nullptr && must_wait) return send_to_helper(slot);
  end_commands(1);
  if (listener_ == nullptr) return delete_if_drained();
  listener_->finish_command(slot, std::max(-result, 0));
}

void DeviceQueue::end_commands(size_t command_count) {
  ECVOL_CHECK(command_count <= command_count_);
  command_count_ -= command_count;
  if (command_count != 0 && command_count_ == 0) device_->end_access(generation_, access_counter_index_);
}

void DeviceQueue::send_to_helper(CommandSlot& slot) {
  if (kSlotGroups[static_cast<size_t>(slot.kind_)].size_class) get_buffer(slot);
  if (slot.command.operation == DiskOperation::kWrite) {
    uint8_t* destination = slot.buffer_;
    for (const iovec& part : slot.lent_buffers)
      destination = std::copy_n(static_cast<const uint8_t*>(part.iov_base), part.iov_len, destination);
  }
  slot.lent_buffers.clear();
  ++helper_command_count_;
  unsent_slots_.push_back(&slot);
  if (unsent_slots_.size() == 1) send_commands();
}

void DeviceQueue::send_commands() {
  for (; !unsent_slots_.empty(); unsent_slots_.pop_front()) {
    const int error_number = send_message(socket_.get(), unsent_slots_.front()->command, MSG_DONTWAIT);
    if (error_number == 0) continue;
    // The helper then closes its end, which handle_events() reports.
    if (error_number != EAGAIN) shutdown(socket_.get(), SHUT_WR);
    return;
  }
}

void DeviceQueue::handle_events(uint32_t /*events*/) {
  is_handling_events_ = true;
  if (listener_ != nullptr) send_commands();
  HelperReply reply;
  int error_number = 0;
  while ((error_number = receive_message(socket_.get(), reply, MSG_DONTWAIT)) == 0) {
    --helper_command_count_;
    end_commands(1);
    if (listener_ != nullptr) listener_->finish_command(slots_[reply.slot_index], reply.error_number);
  }
  if (error_number == ECONNRESET) {
    // Even a killed helper keeps its socket open until the kernel has returned all of its commands.
    end_commands(std::exchange(helper_command_count_, 0));
    loop_.unwatch_descriptor(socket_.get());
    if (listener_ != nullptr) listener_->handle_helper_exit();
  }
  is_handling_events_ = false;
  delete_if_drained();
}

}  // namespace ecvol
