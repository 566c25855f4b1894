#include "backup/export_client.h"

#include <algorithm>

namespace ecvol {
namespace {

// An agent waits up to 20 s for a controller.
constexpr Duration kConnectTimeout = 30s;
// Exceeds a failover, during which an agent holds the requests.
constexpr Duration kReplyTimeout = 60s;

Status make_deadline_error() {
  return absl::DeadlineExceededError("the timeout has expired; repeat the command to continue the send");
}

}  // namespace

BlockMask select_all_blocks(ByteRange window) {
  return ~BlockMask() >> (kMaxWindowSize - window.length) / kBlockSize;
}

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
                                           TimePoint deadline, TransferCallbacks callbacks,
                                           const std::string& bitmap_name) {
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
  return ExportClient(loop, export_name, !bitmap_name.empty(), std::move(callbacks),
                      std::shared_ptr<Connection>(new Connection(*std::move(client), deadline), destroy_connection));
}

Status ExportClient::describe_error(const Status& status, ByteRange range) const {
  if (status.ok()) return status;
  return make_error(status.code(), "export {}, offset={} length={}: {}", name_, range.offset, range.length,
                    get_message(status));
}

Task<Status> ExportClient::run_request(NbdCommand command, ByteRange range, const void* buffer) const {
  Task<Status> request = execute_request(connection_->get_client(), command, range.offset, range.length, buffer);
  const Status status = co_await connection_->await_reply(std::move(request));
  co_return describe_error(status, range);
}

Result<BlockMask> ExportClient::read_mask(ByteRange window, const AvailabilityCheck& check_availability) const {
  const uint64_t size = connection_->get_client().get_export().size;
  window.length = std::min<uint64_t>(window.length, size - std::min(size, window.offset));
  BlockMask mask;
  for (uint32_t position = 0; position < window.length;) {
    const ByteRange range{window.offset + position, window.length - position};
    const auto descriptors =
        wait_for_task(connection_->await_reply(query_block_status(connection_->get_client(), range)));
    if (absl::IsDataLoss(descriptors.status())) {
      ECVOL_RETURN_IF_ERROR(check_availability());
      return select_all_blocks(window);
    }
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

}  // namespace ecvol
