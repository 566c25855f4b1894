#include "engine/journal/block_reader.h"

#include <algorithm>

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

Task<Status> BlockReader::read_batch(std::span<const Request> requests, std::vector<Request>& retries) {
  Status error;
  size_t finished_count = 0;
  TimePoint first_time;
  Notifier finished;
  for (const Request& request : requests) {
    MemberIo io{.offset = request.offset};
    for (Block& block : request.blocks) io.add_block(block = Block::allocate());
    channels_.submit(member_, session_id_, std::move(io), [&](const Status& status, MemberIo&) {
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
    });
  }
  co_await finished.wait(finished.get_ticket());
  // The time between the answers shows the disk's throughput. The time before the first one may be the network's.
  if (requests.size() > 1) {
    const Duration service_time = std::max<Duration>((get_time() - first_time) / (requests.size() - 1), 1ns);
    batch_size_ = std::clamp<size_t>(context_.options.absence_timeout / kBatchesPerAbsenceTimeout / service_time,
                                     kMinBatchSize, kMaxBatchSize);
  }
  co_return error;
}

}  // namespace ecvol
