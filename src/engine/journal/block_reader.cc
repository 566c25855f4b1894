#include "engine/journal/block_reader.h"

#include <algorithm>
#include <cstring>

#include "base/task_group.h"

namespace ecvol {
namespace {

// Checkpoints queue behind a batch, and end the session after an absence timeout.
constexpr int kBatchesPerAbsenceTimeout = 8;
constexpr size_t kMinBatchSize = 2;
constexpr size_t kMaxBatchSize = 512;

}  // namespace

Task<Result<std::vector<Block>>> BlockReader::read_range(uint64_t offset, uint64_t block_count) {
  return read_ranges({{offset, static_cast<uint32_t>(block_count * kBlockSize)}});
}

Task<Result<std::vector<Block>>> BlockReader::read_ranges(std::vector<ByteRange> ranges) {
  uint64_t length = 0;
  for (const ByteRange& range : ranges) length += range.length;
  std::vector<Block> blocks(length / kBlockSize);
  std::vector<Request> requests;
  std::span<Block> remaining = blocks;
  for (const ByteRange& range : ranges) {
    for (uint64_t done = 0; done < range.length; done += kMaxRequestBlockCount * kBlockSize) {
      const size_t count = std::min<uint64_t>(kMaxRequestBlockCount, (range.length - done) / kBlockSize);
      requests.push_back({range.offset + done, remaining.first(count)});
      remaining = remaining.subspan(count);
    }
  }
  while (!requests.empty()) {
    std::vector<Request> retries;
    for (std::span<const Request> unsent = requests; !unsent.empty();) {
      const std::span<const Request> batch = unsent.first(std::min(batch_size_, unsent.size()));
      unsent = unsent.subspan(batch.size());
      ECVOL_CO_RETURN_IF_ERROR(co_await read_batch(batch, retries));
    }
    requests = std::move(retries);
  }
  co_return blocks;
}

Task<> BlockReader::read_from_handle(Request request, std::function<void(const Status&)> on_completion) {
  const AlignedBuffer buffer(request.blocks.size() * kBlockSize);
  const Status status = co_await disk_->read_bytes(request.offset, buffer.get_bytes());
  for (size_t index = 0; status.ok() && index < request.blocks.size(); ++index) {
    request.blocks[index] = Block::allocate();
    std::memcpy(request.blocks[index].data(), &buffer.get_bytes()[index * kBlockSize], kBlockSize);
  }
  on_completion(status);
}

Task<Status> BlockReader::read_batch(std::span<const Request> requests, std::vector<Request>& retries) {
  Status error;
  size_t finished_count = 0;
  TimePoint first_time;
  Notifier finished;
  TaskGroup handle_reads;
  for (const Request& request : requests) {
    const auto complete_request = [&](const Status& status) {
      if (!absl::IsDataLoss(status)) {
        error.Update(status);
      } else if (request.blocks.size() == 1) {
        request.blocks[0] = {};
      } else {
        for (size_t index = 0; index < request.blocks.size(); ++index)
          retries.push_back({request.offset + index * kBlockSize, request.blocks.subspan(index, 1)});
      }
      if (++finished_count == 1) first_time = get_time();
      if (finished_count == requests.size()) finished.notify_all();
    };
    if (disk_ != nullptr) {
      handle_reads.spawn(read_from_handle(request, complete_request));
      continue;
    }
    MemberIo io{.offset = request.offset};
    for (Block& block : request.blocks) io.add_block(block = Block::allocate());
    channels_->submit(member_, session_id_, std::move(io),
                      [complete_request](const Status& status, MemberIo&) { complete_request(status); });
  }
  if (disk_ != nullptr) {
    co_await handle_reads.join();
  } else {
    co_await finished.wait(finished.get_ticket());
  }
  // The time between the answers shows the disk's throughput. The time before the first one may be the network's.
  if (requests.size() > 1) {
    const Duration service_time = std::max<Duration>((get_time() - first_time) / (requests.size() - 1), 1ns);
    batch_size_ = std::clamp<size_t>(context_.options.absence_timeout / kBatchesPerAbsenceTimeout / service_time,
                                     kMinBatchSize, kMaxBatchSize);
  }
  co_return error;
}

}  // namespace ecvol
