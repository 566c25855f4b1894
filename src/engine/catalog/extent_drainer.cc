#include "engine/catalog/extent_drainer.h"

#include <algorithm>
#include <set>

namespace ecvol {

Task<std::vector<uint32_t>> ExtentDrainer::drain_extents(std::span<const uint32_t> extents) {
  std::set<uint64_t> undestageable_rows;
  const auto record_row = [&](uint64_t row) {
    if (std::ranges::binary_search(extents, row / layout_.get_extent_row_count())) undestageable_rows.insert(row);
    return false;
  };
  if (!co_await lane_.wait_until_trimmed(kNoDeadline, record_row))
    co_return std::vector(extents.begin(), extents.end());
  std::set<uint32_t> remaining_extents;
  std::set<uint64_t> zeroed_rows;
  for (const uint64_t row : undestageable_rows) {
    // An undetermined row no longer waits for its unreadable blocks once the zeros below are in the cache (W4).
    if (array_.undetermined_rows.contains(row)) {
      remaining_extents.insert(row / layout_.get_extent_row_count());
    } else {
      zeroed_rows.insert(row);
    }
  }
  // The content of these rows no longer matters, and the destage of a full row needs none of its old blocks.
  std::vector<std::shared_ptr<WriteRequest>> requests;
  requests.reserve(undestageable_rows.size());
  for (const uint64_t row : undestageable_rows) requests.push_back(enqueue_zero_row(row));
  for (const std::shared_ptr<WriteRequest>& request : requests)
    co_await request->finished.wait_until([&] { return request->is_finished(); });
  if (!zeroed_rows.empty() &&
      !co_await lane_.wait_until_trimmed(kNoDeadline, [&](uint64_t row) { return zeroed_rows.contains(row); })) {
    co_return std::vector(extents.begin(), extents.end());
  }
  co_return std::vector(remaining_extents.begin(), remaining_extents.end());
}

std::shared_ptr<WriteRequest> ExtentDrainer::enqueue_zero_row(uint64_t row) {
  auto request = std::make_shared<WriteRequest>();
  for (const uint32_t position : layout_.get_data_positions())
    request->writes.push_back({layout_.get_address({row, position}), Block::get_zero_block()});
  lane_.get_write_queue().enqueue_request(stream_, request);
  return request;
}

}  // namespace ecvol
