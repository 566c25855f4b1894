// Reads blocks of one member that may be unreadable, with a queue that the disk drains in a fraction of its timeout.
#pragma once

#include <vector>

#include "engine/checkpoint/disk_handle.h"
#include "engine/session/channels.h"

namespace ecvol {

// Belongs to the executor of its channels. An unreadable block is null, and the methods fail only if the session ends.
class BlockReader {
 public:
  static constexpr uint32_t kMaxRequestBlockCount = 64;

  BlockReader(const Context& context, Channels& channels, uint32_t member, SessionId session_id)
      : context_(context), channels_(&channels), member_(member), session_id_(session_id) {}
  // For a disk without a session, on the executor of `disk`.
  BlockReader(const Context& context, DiskHandle& disk) : context_(context), disk_(&disk) {}

  // Returns the blocks of all `ranges` in order.
  Task<Result<std::vector<Block>>> read_ranges(std::vector<ByteRange> ranges);
  Task<Result<std::vector<Block>>> read_range(uint64_t offset, uint64_t block_count);

 private:
  struct Request {
    uint64_t offset = 0;
    std::span<Block> blocks;
  };

  // Appends a request for each block of one that meets a media error to `retries`.
  Task<Status> read_batch(std::span<const Request> requests, std::vector<Request>& retries);
  Task<> read_from_handle(Request request, std::function<void(const Status&)> on_completion);

  const Context& context_;
  Channels* const channels_ = nullptr;
  DiskHandle* const disk_ = nullptr;
  const uint32_t member_ = 0;
  const SessionId session_id_ = kNoSession;
  size_t batch_size_ = 16;
};

}  // namespace ecvol
