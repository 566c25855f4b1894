// Blocking access to NBD exports for a send: their block status, and requests with a deadline.
#pragma once

#include <bitset>
#include <functional>

#include "io/event_loop.h"
#include "nbd/client.h"

namespace ecvol {

inline constexpr uint64_t kMaxWindowSize = 256 * kMiB;
// One flag for each 4 KiB block of a window. Those after its end are clear.
using BlockMask = std::bitset<kMaxWindowSize / kBlockSize>;

BlockMask select_all_blocks(ByteRange window);

// An NBD server also replies EIO in an outage and for a deleted snapshot. This returns such a cause, if there is one.
using AvailabilityCheck = std::function<Status()>;

// Both are called on the thread that waits for the client.
struct TransferCallbacks {
  std::function<size_t()> get_queue_depth;  // The requests that one transfer keeps in flight. Called for each window.
  std::function<void()> send_heartbeat;     // Called before each wait for requests, and every second during it.
};

// Its methods block, and must not be called on `loop`.
class ExportClient {
 public:
  // With a `bitmap_name`, read_mask() returns that bitmap. Requests fail with kDeadlineExceeded at `deadline`, and with
  // kUnavailable once the server has answered none for a minute.
  static Result<ExportClient> connect(EventLoop& loop, const HostPort& address, const std::string& export_name,
                                      TimePoint deadline, TransferCallbacks callbacks,
                                      const std::string& bitmap_name = {});

  size_t get_queue_depth() const { return callbacks_.get_queue_depth(); }
  // Runs on the loop.
  Task<Status> run_request(NbdCommand command, ByteRange range, const void* buffer = nullptr) const;
  // Runs `task` on the loop.
  template <typename T>
  T wait_for_task(Task<T> task) const {
    std::future<T> result = start_with_future(*loop_, std::move(task));
    do {
      callbacks_.send_heartbeat();
    } while (result.wait_for(1s) != std::future_status::ready);
    return result.get();
  }

  // The allocated or dirty blocks of `window`, which is aligned to blocks and may exceed the export. All count as such
  // if a bad block of an undo log hides the answer.
  Result<BlockMask> read_mask(ByteRange window, const AvailabilityCheck& check_availability) const;

 private:
  class Connection;

  ExportClient(EventLoop& loop, std::string name, bool is_bitmap, TransferCallbacks callbacks,
               std::shared_ptr<Connection> connection)
      : loop_(&loop),
        name_(std::move(name)),
        is_bitmap_(is_bitmap),
        callbacks_(std::move(callbacks)),
        connection_(std::move(connection)) {}

  Status describe_error(const Status& status, ByteRange range) const;

  EventLoop* loop_;
  std::string name_;
  bool is_bitmap_;
  TransferCallbacks callbacks_;
  std::shared_ptr<Connection> connection_;
};

}  // namespace ecvol
