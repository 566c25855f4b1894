#include "engine/volume/first_key_reader.h"

namespace ecvol {

Task<Result<bool>> FirstKeyReader::read_keys(UndoLog::KeyConsumer consumer, RequestDeadline deadline) {
  const auto filter_key = [&](uint64_t block, UndoEntry entry) {
    if (found_blocks_.insert_block(block)) consumer(block, entry);
  };
  // The key blocks may all be in the cache.
  co_await yield_execution();
  const Result<bool> is_log_finished = co_await logs_.at(log_index_)->read_keys(cursor_, filter_key, deadline);
  if (!is_log_finished.ok()) co_return is_log_finished.status();
  if (*is_log_finished) {
    ++log_index_;
    cursor_ = {};
  }
  co_return is_finished();
}

// The slot of a key depends on all earlier keys of its extent.
Task<bool> FirstKeyReader::try_skip_lost_keys(RequestDeadline deadline) {
  if (!co_await logs_.at(log_index_)->is_key_block_lost(cursor_, deadline)) co_return false;
  cursor_ = {cursor_.extent_index + 1};
  co_return true;
}

}  // namespace ecvol
