#include "engine/lane/rejournaler.h"

#include <algorithm>

namespace ecvol {
namespace {

// Limits a lane without other writes to 32 MiB/s by default.
constexpr uint64_t kIdleBytesPerInterval = 4 * kMiB;

}  // namespace

void Rejournaler::start_passes() {
  if (!std::exchange(is_running_, true)) context_.scope.get_tasks().spawn(run_passes());
}

bool Rejournaler::has_row(const RowPredicate& predicate) const {
  return std::ranges::any_of(cache_.get_undestageable_rows(), predicate) ||
         std::ranges::any_of(write_queue_.get_rejournaled_rows(), predicate);
}

Task<> Rejournaler::run_passes() {
  while (!cache_.get_undestageable_rows().empty()) {
    if (is_pass_due() && co_await run_pass()) pass_time_ = get_time();
    if (!co_await context_.scope.sleep_for(get_rejournal_interval(context_.options))) break;
  }
  write_queue_.set_blocked(false);
  is_running_ = false;
}

// A busy lane rejournals at most as many bytes as its tenants write. An idle one must move its tail too, for J7 and
// J10.
bool Rejournaler::is_pass_due() const {
  const uint64_t byte_count = cache_.get_undestageable_block_count() * kBlockSize;
  const auto interval_count = static_cast<int64_t>(byte_count / kIdleBytesPerInterval);
  return cache_.get_record_bytes() > 2 * byte_count ||
         get_time() >= pass_time_ + interval_count * get_rejournal_interval(context_.options);
}

Task<bool> Rejournaler::run_pass() {
  const std::vector<uint64_t> addresses = cache_.list_undestageable_blocks();
  for (std::span<const uint64_t> remaining = addresses; !remaining.empty();) {
    const size_t block_count = co_await write_queue_.rejournal_blocks(remaining);
    if (block_count == 0) co_return false;
    remaining = remaining.subspan(block_count);
  }
  co_return true;
}

}  // namespace ecvol
