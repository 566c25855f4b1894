#include "base/pool_reserve.h"

#include "base/buffer.h"

namespace ecvol {
namespace {
constexpr uint64_t kStepSize = 16 * kMiB;
// A chunk of the pool begins with the metadata of its blocks.
constexpr uint64_t kUsableStepSize = kStepSize - kStepSize / kBlockSize * Block::kMetadataSize;
}  // namespace

bool PoolReserve::request_block(uint64_t used_bytes) {
  // Rounding keeps most calls from writing the shared cache line.
  if (used_bytes > requested_bytes_) requested_bytes_ = round_up(used_bytes, kMiB);
  return used_bytes < reserved_bytes_;
}

void PoolReserve::grow_if_requested() {
  if (reserved_bytes_ >= requested_bytes_ + kUsableStepSize) return;
  Block::reserve_pool(kStepSize);
  reserved_bytes_ += kUsableStepSize;
}

}  // namespace ecvol
