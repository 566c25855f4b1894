// The part of a StreamedWindow that a disk server decodes.
#include <algorithm>

#include "engine/rebuild/remote_decoders.h"
#include "engine/rebuild/streamed_window.h"

namespace ecvol {

// Only a data block has a checksum, which proves it right whatever the decoder has read (K2). The disks lack the blocks
// of the overlay, so those rows would fail that check.
Task<bool> StreamedWindow::decode_remotely(RemoteDecoders& decoders) {
  const uint32_t member = targets_.front().member;
  if (targets_.size() != 1 || targets_.front().slot != member) co_return false;
  if (array_.checksums.get_unconverted_rows().overlaps(rows_) || !prepare_sources()) co_return false;
  for (const Patch& patch : patches_) is_row_wrong_[patch.offset / kBlockSize] = true;
  std::vector<RowRange> runs;
  for (uint64_t row = rows_.begin; row < rows_.end; ++row) {
    if (layout_.get_position(row, member) >= layout_.data_count) is_row_wrong_[row - rows_.begin] = true;
    if (is_row_wrong_[row - rows_.begin]) continue;
    if (runs.empty() || runs.back().end != row) runs.push_back({row, row});
    ++runs.back().end;
  }
  const std::optional<uint32_t> survivor = runs.empty() ? std::nullopt : decoders.select_decoder(member);
  if (!survivor) co_return false;

  if (buffer_.size() < get_size()) buffer_ = AlignedBuffer::allocate_huge(layout_.parity_count * get_size());
  TaskGroup checksum_load;
  checksum_load.spawn(load_checksums());
  const bool has_answer = !is_abandoned_ && co_await decoders.read_rows(*survivor, member, std::move(runs), rows_.begin,
                                                                        buffer_.data(), get_max_wait());
  co_await checksum_load.join();
  if (!has_answer || is_abandoned_) co_return false;

  uint64_t checked_count = 0;
  for (const uint64_t row : list_rows(/*is_wrong=*/false)) {
    const uint64_t index = row - rows_.begin;
    is_row_wrong_[index] = checksums_[index]->check != RowCheck::kEntries;
    if (is_row_wrong_[index]) continue;
    ++checked_count;
    check_blocks({row, row + 1}, layout_.get_position(row, member), buffer_.data() + index * kBlockSize);
  }
  const uint64_t correct_count = std::ranges::count(is_row_wrong_, false);
  if (correct_count == 0 && checked_count != 0) decoders.suspend_decoder(*survivor);
  array_.context.counters.remotely_decoded_rows.add(correct_count);
  co_return correct_count != 0;
}

}  // namespace ecvol
