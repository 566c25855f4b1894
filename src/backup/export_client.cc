#include "backup/export_client.h"

#include <algorithm>
#include <cstring>

#include "base/buffer.h"
#include "base/task_group.h"

namespace ecvol {
namespace {

constexpr uint64_t kMaxTransferSize = 256 * kKiB;
constexpr size_t kQueueDepth = 128;
// An agent waits up to 20 s for a controller.
constexpr Duration kConnectTimeout = 30s;
// Exceeds a failover, during which an agent holds the requests.
constexpr Duration kReplyTimeout = 60s;

Status make_deadline_error() {
  return absl::DeadlineExceededError("the timeout has expired; repeat the command to continue the send");
}

using RangeAction = std::function<Task<Status>(ByteRange)>;

// The runs of the blocks of `window` that are `selected`, each of at most `max_length` bytes.
std::vector<ByteRange> list_ranges(ByteRange window, uint64_t max_length, const BlockMask& selected) {
  std::vector<ByteRange> ranges;
  for (size_t index = 0; index < window.length / kBlockSize; ++index) {
    if (!selected[index]) continue;
    const uint64_t offset = window.offset + index * kBlockSize;
    if (ranges.empty() || ranges.back().offset + ranges.back().length != offset || ranges.back().length == max_length)
      ranges.push_back({.offset = offset});
    ranges.back().length += kBlockSize;
  }
  return ranges;
}

// An error ends the other workers too.
Task<Status> run_worker(std::span<const ByteRange>& ranges, const RangeAction& action) {
  while (!ranges.empty()) {
    const ByteRange range = std::exchange(ranges, ranges.subspan(1)).front();
    const Status status = co_await action(range);
    if (status.ok()) continue;
    ranges = {};
    co_return status;
  }
  co_return Status();
}

Status process_ranges(EventLoop& loop, std::span<const ByteRange> ranges, const RangeAction& action) {
  std::vector<Task<Status>> workers;
  while (workers.size() < std::min(kQueueDepth, ranges.size())) workers.push_back(run_worker(ranges, action));
  return start_with_future(loop, run_all_checked(std::move(workers))).get();
}

}  // namespace

// Closes its client when a timeout expires, which ends the requests. Belongs to the loop.
class ExportClient::Connection {
 public:
  Connection(std::unique_ptr<NbdClient> client, TimePoint deadline) : client_(std::move(client)), deadline_(deadline) {}

  NbdClient& get_client() const { return *client_; }

  template <typename T>
  Task<T> await_reply(Task<T> request) {
    if (get_time() >= deadline_) co_return make_deadline_error();
    if (request_count_++ == 0) start_timer();
    T result = co_await request;
    Executor::get_current().cancel_timer(timer_);
    if (--request_count_ != 0) start_timer();
    co_return result.ok() || timeout_error_.ok() ? std::move(result) : T(timeout_error_);
  }

 private:
  void start_timer() {
    timer_ = Executor::get_current().start_timer(std::min(deadline_, get_time() + kReplyTimeout), [this] {
      timeout_error_ = get_time() >= deadline_
                           ? make_deadline_error()
                           : make_error(ErrorCode::kUnavailable, "no reply within {} s", to_seconds(kReplyTimeout));
      client_->close();
    });
  }

  const std::unique_ptr<NbdClient> client_;
  const TimePoint deadline_;
  size_t request_count_ = 0;
  TimerId timer_;  // Runs while `request_count_` is positive.
  Status timeout_error_;
};

Result<ExportClient> ExportClient::connect(EventLoop& loop, const HostPort& address, const std::string& export_name,
                                           TimePoint deadline, const std::string& bitmap_name) {
  const Duration timeout = std::min<Duration>(kConnectTimeout, deadline - std::chrono::steady_clock::now());
  if (timeout <= Duration::zero()) return make_deadline_error();
  NbdClientOptions options{
      .export_name = export_name, .timeout = timeout, .uses_block_status = true, .bitmap_name = bitmap_name};
  Result<std::unique_ptr<NbdClient>> client =
      start_with_future(loop, NbdClient::connect(address, std::move(options))).get();
  ECVOL_RETURN_IF_ERROR(client.status());
  const auto destroy_connection = [&loop](Connection* pointer) {
    start_with_future(loop, call_on(loop, [pointer] { delete pointer; })).get();
  };
  return ExportClient(loop, export_name, !bitmap_name.empty(),
                      std::shared_ptr<Connection>(new Connection(*std::move(client), deadline), destroy_connection));
}

Status ExportClient::describe_error(const Status& status, ByteRange range) const {
  if (status.ok()) return status;
  return make_error(status.code(), "export {}, offset={} length={}: {}", name_, range.offset, range.length,
                    get_message(status));
}

Task<Status> ExportClient::run_request(NbdCommand command, ByteRange range, const void* buffer) const {
  Task<Status> request = execute_request(connection_->get_client(), command, range.offset, range.length, buffer);
  co_return describe_error(co_await connection_->await_reply(std::move(request)), range);
}

Result<BlockMask> ExportClient::read_mask(ByteRange window) const {
  BlockMask mask;
  for (uint32_t position = 0; position < window.length;) {
    const ByteRange range{window.offset + position, window.length - position};
    const auto descriptors =
        start_with_future(*loop_, connection_->await_reply(query_block_status(connection_->get_client(), range))).get();
    ECVOL_RETURN_IF_ERROR(describe_error(descriptors.status(), range));
    for (const nbd::BlockDescriptor& descriptor : *descriptors) {
      const uint32_t end = position + std::min<uint32_t>(descriptor.length, window.length - position);
      if (is_bitmap_ ? (descriptor.state & nbd::kStateDirty) != 0 : (descriptor.state & nbd::kStateZero) == 0) {
        for (uint64_t index = position / kBlockSize; index * kBlockSize < end; ++index) mask.set(index);
      }
      position = end;
    }
  }
  return mask;
}

Task<Status> ExportClient::copy_range(const ExportClient& source, ByteRange range, uint64_t& written_size) const {
  std::vector<uint8_t> content(range.length);
  ECVOL_CO_RETURN_IF_ERROR(co_await source.run_request(NbdCommand::kRead, range, content.data()));
  if (is_all_zero(content)) co_return co_await run_request(NbdCommand::kWriteZeroes, range);
  written_size += range.length;
  co_return co_await run_request(NbdCommand::kWrite, range, content.data());
}

Result<uint64_t> ExportClient::copy_blocks(const ExportClient& source, ByteRange window,
                                           const BlockMask& selected) const {
  if (selected.none()) return 0;
  const Result<BlockMask> allocated = source.read_mask(window);
  ECVOL_RETURN_IF_ERROR(allocated.status());
  // One at a time, because a volume runs its long trims one after another.
  for (const ByteRange hole : list_ranges(window, window.length, selected & ~*allocated))
    ECVOL_RETURN_IF_ERROR(start_with_future(*loop_, run_request(NbdCommand::kWriteZeroes, hole)).get());
  uint64_t written_size = 0;
  const std::vector<ByteRange> ranges = list_ranges(window, kMaxTransferSize, selected & *allocated);
  ECVOL_RETURN_IF_ERROR(
      process_ranges(*loop_, ranges, [&](ByteRange range) { return copy_range(source, range, written_size); }));
  return written_size;
}

Task<Status> ExportClient::compare_range(const ExportClient& other, ByteRange range,
                                         std::optional<uint64_t>& offset) const {
  std::vector<uint8_t> content(range.length);
  std::vector<uint8_t> other_content(range.length);
  ECVOL_CO_RETURN_IF_ERROR(co_await run_request(NbdCommand::kRead, range, content.data()));
  ECVOL_CO_RETURN_IF_ERROR(co_await other.run_request(NbdCommand::kRead, range, other_content.data()));
  if (content == other_content) co_return Status();
  const size_t index = std::ranges::mismatch(content, other_content).in1 - content.begin();
  offset = std::min(offset.value_or(UINT64_MAX), range.offset + index / kBlockSize * kBlockSize);
  co_return Status();
}

Result<std::optional<uint64_t>> ExportClient::find_difference(const ExportClient& other, ByteRange window,
                                                              const BlockMask& selected) const {
  if (selected.none()) return std::nullopt;
  const Result<BlockMask> allocated = read_mask(window);
  ECVOL_RETURN_IF_ERROR(allocated.status());
  const Result<BlockMask> other_allocated = other.read_mask(window);
  ECVOL_RETURN_IF_ERROR(other_allocated.status());
  const std::vector<ByteRange> ranges =
      list_ranges(window, kMaxTransferSize, selected & (*allocated | *other_allocated));
  std::optional<uint64_t> offset;
  ECVOL_RETURN_IF_ERROR(
      process_ranges(*loop_, ranges, [&](ByteRange range) { return compare_range(other, range, offset); }));
  return offset;
}

}  // namespace ecvol
