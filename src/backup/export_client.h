// Blocking access to NBD exports for a send: their block status, and copies and comparisons of selected blocks.
#pragma once

#include <bitset>
#include <optional>
#include <vector>

#include "io/event_loop.h"
#include "nbd/client.h"

namespace ecvol {

inline constexpr uint64_t kMaxWindowSize = 256 * kMiB;
// One flag for each 4 KiB block of a window. Those after its end are clear.
using BlockMask = std::bitset<kMaxWindowSize / kBlockSize>;

// Its methods block, and must not be called on `loop`.
class ExportClient {
 public:
  // With a `bitmap_name`, read_mask() returns that bitmap. Requests fail with kDeadlineExceeded at `deadline`, and with
  // kUnavailable once the server has answered none for a minute.
  static Result<ExportClient> connect(EventLoop& loop, const HostPort& address, const std::string& export_name,
                                      TimePoint deadline, const std::string& bitmap_name = {});

  EventLoop& get_loop() const { return *loop_; }
  // Runs on the loop.
  Task<Status> run_request(NbdCommand command, ByteRange range, const void* buffer = nullptr) const;

  // The allocated or dirty blocks of `window`, which is aligned to blocks.
  Result<BlockMask> read_mask(ByteRange window) const;
  // Makes the `selected` blocks equal to those of `source`. Returns the size of the data written, without zeros.
  Result<uint64_t> copy_blocks(const ExportClient& source, ByteRange window, const BlockMask& selected) const;
  // The offset of a `selected` block that differs from that of `other`, if there is one.
  Result<std::optional<uint64_t>> find_difference(const ExportClient& other, ByteRange window,
                                                  const BlockMask& selected) const;

 private:
  class Connection;

  ExportClient(EventLoop& loop, std::string name, bool is_bitmap, std::shared_ptr<Connection> connection)
      : loop_(&loop), name_(std::move(name)), is_bitmap_(is_bitmap), connection_(std::move(connection)) {}

  Task<Status> copy_range(const ExportClient& source, ByteRange range, uint64_t& written_size) const;
  Task<Status> compare_range(const ExportClient& other, ByteRange range, std::optional<uint64_t>& offset) const;
  Status describe_error(const Status& status, ByteRange range) const;

  EventLoop* loop_;
  std::string name_;
  bool is_bitmap_;
  std::shared_ptr<Connection> connection_;
};

}  // namespace ecvol
