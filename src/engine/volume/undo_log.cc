#include "engine/volume/undo_log.h"

#include <algorithm>
#include <ranges>

namespace ecvol {
namespace {

// With its key block, such a request fits one record.
constexpr size_t kMaxRequestCopyCount = 60;
// Other volumes' writes share the record, so a request that takes the keys of several writes stays small.
constexpr size_t kMaxSharedRequestBlockCount = 20;
// A scan reads as many key blocks at once as it has found in the extent, within these limits.
constexpr uint64_t kMinScanKeyBlockCount = 8;
constexpr uint64_t kMaxScanKeyBlockCount = 64;
// A takeover finds the end of an extent with more key blocks by a search.
constexpr uint64_t kMaxHeadScanKeyBlockCount = 64;
constexpr uint64_t kSearchProbeCount = 15;
// A backup opens several connections, one after another.
constexpr Duration kIndexIdleTimeout = 10s;
// The load of a large index takes long, so it stays longer while half of `max_snapshot_index_bytes` is unused.
constexpr uint64_t kLargeIndexSize = 4 * kMiB;
constexpr Duration kLargeIndexIdleTimeout = 600s;
constexpr Duration kIndexMemoryPollInterval = 250ms;
// A log keeps the windows of this many readers, and those that are pinned.
constexpr size_t kMaxWindowCount = 4;

}  // namespace

UndoLog::UndoLog(UndoLogServices services, uint32_t id, std::vector<uint32_t> extents)
    : services_(std::move(services)), context_(services_.context), id_(id), extents_(std::move(extents)) {}

void UndoLog::start_loading() {
  is_loaded_ = may_waste_space_ = false;
  context_.scope.get_tasks().spawn_on(services_.lane.get_executor(), load_keys(shared_from_this()));
}

void UndoLog::permit_waste() {
  may_waste_space_ = true;
  are_keys_blocked_ = false;
  changed_.notify_all();
}

void UndoLog::set_keys_blocked() {
  are_keys_blocked_ = !may_waste_space_;
  changed_.notify_all();
}

Task<Status> UndoLog::wait_until_loaded(RequestDeadline deadline) {
  return wait_for_keys([this] { return is_loaded_; }, deadline);
}

Task<Status> UndoLog::wait_until_writable(RequestDeadline deadline) {
  const std::function<bool()> is_decided = [this] { return may_waste_space_ || are_keys_blocked_; };
  ECVOL_CO_RETURN_IF_ERROR(co_await wait_for_keys(is_decided, deadline));
  permit_waste();
  co_return co_await wait_until_loaded(deadline);
}

Task<bool> UndoLog::wait_for_load_attempt() {
  co_await changed_.wait_until(
      [this] { return is_loaded_ || are_keys_blocked_ || is_dropped_ || context_.scope.is_stopped(); });
  co_return is_loaded_;
}

Task<Status> UndoLog::wait_for_keys(std::function<bool()> is_ready, RequestDeadline deadline) {
  const auto is_finished = [&] { return is_ready() || is_dropped_ || context_.scope.is_stopped(); };
  const auto is_blocked = [&] {
    deadline.add_blockage(load_blockage_.get_time());
    return are_keys_blocked_ || services_.sessions.has_excess_loss();
  };
  if (co_await services_.sessions.wait_for_request(changed_, is_finished, deadline, is_blocked) &&
      !context_.scope.is_stopped()) {
    co_return Status{};
  }
  co_return context_.make_wait_error("the keys of a snapshot");
}

void UndoLog::seal_log(bool is_stored) {
  is_sealed_ = true;
  saved_blocks_ = {};
  if (is_stored) head_ = committed_end_ = {static_cast<uint32_t>(extents_.size())};
  permit_waste();
}

void UndoLog::drop_log() {
  is_dropped_ = true;
  seal_log();
}

Task<> UndoLog::wait_until_unpinned() {
  co_await changed_.wait_until([this] { return pin_count_ == 0; });
}

Task<Result<bool>> UndoLog::scan_keys(UndoPosition& cursor, std::optional<uint64_t> key_count, KeyConsumer consumer,
                                      RequestDeadline deadline, KeyBlock* last_block) {
  const Layout& layout = context_.layout;
  const auto make_damage_error = [&] {
    return make_error(ErrorCode::kDataLoss, "key block {} of extent {} of the snapshot's undo log {} is unreadable",
                      cursor.get_key_block_index(), cursor.extent_index, id_);
  };
  if (is_dropped_) co_return absl::NotFoundError("the snapshot is deleted or has expired");
  const uint32_t extent = extents_.at(cursor.extent_index);
  if (extent == kMissingLogExtent) co_return make_damage_error();
  // The slots end where the key blocks end, at the latest.
  const auto count_possible_blocks = [&] { return layout.get_extent_block_count() - cursor.slot_count; };
  const uint64_t first_index = cursor.get_key_block_index();
  const uint64_t end_index = key_count ? divide_rounding_up(*key_count, kUndoKeysPerBlock) : count_possible_blocks();
  std::vector<uint64_t> addresses;
  // Writes wait for the scan that finds the last block, so it avoids the rows of slots, which may be damaged.
  const uint64_t min_count = last_block != nullptr ? 1 : kMinScanKeyBlockCount;
  const uint64_t max_count = std::clamp(first_index, min_count, kMaxScanKeyBlockCount);
  for (uint64_t index = first_index; index < std::min(end_index, first_index + max_count); ++index)
    addresses.push_back(get_key_block_address(layout, extent, index));
  std::vector<Block> blocks(addresses.size());
  const auto store_block = [&](size_t index, const Block& block) { blocks[index] = block; };
  const auto pin = pin_extents();
  // An error matters only if the block is a key block.
  const Status status = co_await services_.lane.read_blocks(addresses, store_block, deadline);
  for (size_t block_index = 0; block_index < blocks.size(); ++block_index) {
    // The keys of one block take up to 100 µs in an index.
    if (block_index != 0) co_await yield_execution();
    const Block& block = blocks[block_index];
    if (!block) co_return absl::IsDataLoss(status) ? make_damage_error() : status;
    const std::optional<KeyBlock> keys = KeyBlock::decode_block(get_key_block_id(cursor), block);
    const size_t first_key = cursor.key_count % kUndoKeysPerBlock;
    if (!keys || keys->get_key_count() < first_key) co_return make_damage_error();
    for (size_t index = first_key; index < keys->get_key_count() && cursor.key_count != key_count; ++index) {
      const UndoKey key = keys->get_key(index);
      const UndoPosition next = cursor.add_key(key.kind);
      if (next.count_used_blocks() > layout.get_extent_block_count()) co_return make_damage_error();
      consumer(key.block,
               {key.kind, key.kind == UndoKind::kCopy ? get_slot_address(layout, extent, cursor.slot_count) : 0});
      cursor = next;
    }
    if (last_block != nullptr) *last_block = keys->is_full() ? KeyBlock() : *keys;
    if (cursor.key_count == key_count) co_return false;
    if (keys->is_full() && cursor.get_key_block_index() < count_possible_blocks()) continue;
    if (key_count) co_return make_damage_error();
    co_return true;
  }
  co_return first_index == end_index;
}

Task<Result<bool>> UndoLog::read_keys(UndoPosition& cursor, KeyConsumer consumer, RequestDeadline deadline) {
  if (!is_loaded_) ECVOL_CO_RETURN_IF_ERROR(co_await wait_until_loaded(deadline));
  if (!is_loaded_) co_return absl::NotFoundError("the snapshot is deleted or has expired");
  has_uncommitted_keys();
  const UndoPosition end = committed_end_;
  if (cursor >= end) co_return true;
  const std::optional<uint64_t> key_count =
      cursor.extent_index == end.extent_index ? std::optional(end.key_count) : std::nullopt;
  const Result<bool> is_extent_finished = co_await scan_keys(cursor, key_count, consumer, deadline);
  if (!is_extent_finished.ok()) co_return is_extent_finished.status();
  if (*is_extent_finished) cursor = {cursor.extent_index + 1};
  co_return cursor >= end;
}

Task<bool> UndoLog::is_key_block_lost(UndoPosition cursor, RequestDeadline deadline) {
  if (is_dropped_) co_return false;
  const uint32_t extent = extents_.at(cursor.extent_index);
  if (extent == kMissingLogExtent) co_return true;
  const std::array addresses = {get_key_block_address(context_.layout, extent, cursor.get_key_block_index())};
  bool is_malformed = false;
  const auto decode_block = [&](size_t, const Block& block) {
    is_malformed = !KeyBlock::decode_block(get_key_block_id(cursor), block);
  };
  const auto pin = pin_extents();
  if (!absl::IsDataLoss(co_await services_.lane.read_blocks(addresses, decode_block, deadline))) co_return is_malformed;
  co_return co_await services_.lane.is_block_discarded(addresses.front());
}

Task<Result<bool>> UndoLog::retry_during_outage(absl::FunctionRef<Task<Result<bool>>()> step) {
  while (true) {
    Result<bool> result = co_await step();
    if (!absl::IsUnavailable(result.status()) || !services_.sessions.has_excess_loss()) co_return result;
    if (!co_await context_.scope.sleep_for(context_.timeouts.expiry_check_interval))
      co_return context_.make_wait_error("the keys of a snapshot");
  }
}

Task<Status> UndoLog::load_extent(UndoPosition& cursor, KeyBlock* last_block, uint64_t max_key_block_count) {
  const auto insert_block = [this](uint64_t block, UndoEntry) { restore_saved_block(block); };
  const auto scan_some_keys = [&] {
    return scan_keys(cursor, std::nullopt, insert_block, get_load_deadline(), last_block);
  };
  while (cursor.get_key_block_index() < max_key_block_count) {
    const Result<bool> is_finished = co_await retry_during_outage(scan_some_keys);
    if (is_finished.value_or(true)) co_return is_finished.status();
    if (!co_await context_.scope.sleep_for(Duration())) co_return context_.make_wait_error("the keys of a snapshot");
  }
  co_return Status{};
}

Task<Result<uint64_t>> UndoLog::find_unused_block(uint64_t begin, uint64_t end,
                                                  absl::FunctionRef<uint64_t(uint64_t)> get_address,
                                                  absl::FunctionRef<bool(uint64_t, const Block&)> is_used) {
  while (begin < end) {
    const uint64_t stride = divide_rounding_up(end - begin, kSearchProbeCount + 1);
    std::vector<uint64_t> addresses;
    for (uint64_t index = begin + stride - 1; index < end; index += stride) addresses.push_back(get_address(index));
    std::vector<Block> blocks(addresses.size());
    const auto store_block = [&](size_t index, const Block& block) { blocks[index] = block; };
    const Status status = co_await services_.lane.read_blocks(addresses, store_block, get_load_deadline());
    for (const Block& block : blocks) {
      if (!block) co_return status;
      if (!is_used(begin + stride - 1, block)) {
        end = begin + stride - 1;
        break;
      }
      begin += stride;
    }
  }
  co_return begin;
}

// No slot is zero, and the blocks between the slots and the key blocks are. A slot whose bytes equal a key block has no
// zero block before it, so it only makes the extent count as full.
Task<Result<bool>> UndoLog::search_extent_end(UndoPosition& cursor, KeyBlock& last_block) {
  if (is_dropped_) co_return absl::NotFoundError("the snapshot is deleted or has expired");
  const auto pin = pin_extents();
  const Layout& layout = context_.layout;
  const uint32_t extent = extents_.at(cursor.extent_index);
  KeyBlock last_keys;
  uint64_t key_count = cursor.key_count;
  const auto has_keys = [&](uint64_t index, const Block& block) {
    std::optional<KeyBlock> keys =
        KeyBlock::decode_block({id_, cursor.extent_index, static_cast<uint32_t>(index)}, block);
    if (!keys || keys->get_key_count() == 0) return false;
    key_count = index * kUndoKeysPerBlock + keys->get_key_count();
    last_keys = keys->is_full() ? KeyBlock() : *std::move(keys);
    return true;
  };
  const Result<uint64_t> key_block_count = co_await find_unused_block(
      cursor.get_key_block_index(), layout.get_extent_block_count() - cursor.slot_count,
      [&](uint64_t index) { return get_key_block_address(layout, extent, index); }, has_keys);
  if (!key_block_count.ok()) co_return key_block_count.status();
  const uint64_t max_slot_count = layout.get_extent_block_count() - *key_block_count;
  const Result<uint64_t> slot_count = co_await find_unused_block(
      cursor.slot_count, max_slot_count, [&](uint64_t slot) { return get_slot_address(layout, extent, slot); },
      [](uint64_t, const Block& block) { return !is_all_zero(block.get_bytes()); });
  if (!slot_count.ok()) co_return slot_count.status();
  const bool is_full = *slot_count == max_slot_count;
  cursor = is_full ? UndoPosition{cursor.extent_index + 1} : UndoPosition{cursor.extent_index, key_count, *slot_count};
  last_block = is_full ? KeyBlock() : std::move(last_keys);
  co_return true;
}

// Writes wait only for the end of the last extent with a key. If that is unreadable, the log continues in the next
// extent (N8).
Task<> UndoLog::load_keys([[maybe_unused]] std::shared_ptr<UndoLog> self) {
  auto extent_index = static_cast<uint32_t>(extents_.size());
  while (extent_index > 0 && head_ == UndoPosition()) {
    UndoPosition cursor{--extent_index};
    const TimePoint start_time = get_time();
    Status status = co_await load_extent(cursor, &head_block_, kMaxHeadScanKeyBlockCount);
    const bool is_searched = status.ok() && cursor.key_count >= kMaxHeadScanKeyBlockCount * kUndoKeysPerBlock &&
                             head_block_.get_key_count() == 0;
    if (is_searched)
      status = (co_await retry_during_outage([&] { return search_extent_end(cursor, head_block_); })).status();
    // Damage has held the read up for its timeout, so a waiting write has no time for another one (P4).
    const bool is_timed_out = absl::IsUnavailable(status) && load_blockage_.get_time() >= start_time;
    bool is_repeated = !status.ok() && !may_waste_space_ && !context_.scope.is_stopped() &&
                       (is_timed_out || !co_await is_key_block_lost(cursor, get_load_deadline()));
    if (is_repeated) {
      set_keys_blocked();
      co_await changed_.wait_until([this] { return may_waste_space_; },
                                   get_time() + context_.timeouts.min_repair_pass_interval);
      is_repeated = !is_timed_out || !may_waste_space_;
    }
    if (is_repeated) {
      ++extent_index;
      head_block_ = {};
    } else if (!status.ok()) {
      head_ = {extent_index + 1};
      head_block_ = {};
    } else if (cursor != UndoPosition{extent_index}) {
      head_ = cursor;
    }
  }
  committed_end_ = head_;
  is_loaded_ = true;
  changed_.notify_all();
}

size_t UndoLog::append_blocks(std::span<OldBlock> blocks) {
  ECVOL_CHECK(is_loaded_ && !is_dropped_, id_);
  const Layout& layout = context_.layout;
  const size_t max_copy_count = std::min<size_t>(kMaxRequestCopyCount, layout.max_request_block_count);
  std::vector<BlockWrite> copies;
  size_t unqueued_count = 0;
  const auto flush_keys = [&] {
    if (std::exchange(unqueued_count, 0) != 0) enqueue_keys(std::exchange(copies, {}));
  };
  size_t count = 0;
  for (; count < blocks.size(); ++count) {
    OldBlock& block = blocks[count];
    if (saved_blocks_.contains(block.key.block)) continue;
    if (head_.add_key(block.key.kind).count_used_blocks() > layout.get_extent_block_count()) {
      flush_keys();
      head_ = {head_.extent_index + 1};
      head_block_ = {};
    }
    if (head_.extent_index == extents_.size()) break;
    if (block.key.kind == UndoKind::kCopy)
      copies.push_back(
          {get_slot_address(layout, extents_[head_.extent_index], head_.slot_count), std::move(block.content)});
    head_block_.append_key(block.key);
    head_ = head_.add_key(block.key.kind);
    if (!is_sealed_) saved_blocks_.insert_block(block.key.block);
    ++unqueued_count;
    if (head_block_.is_full() || copies.size() == max_copy_count) flush_keys();
  }
  flush_keys();
  if (head_.extent_index + 1 == extents_.size() && 2 * head_.count_used_blocks() > layout.get_extent_block_count() &&
      !is_sealed_ && !is_allocating_ && std::exchange(prefetch_extent_count_, extents_.size()) != extents_.size()) {
    context_.scope.get_tasks().spawn(allocate_extents(shared_from_this(), 1, /*may_expire=*/false));
  }
  return count;
}

Task<Status> UndoLog::append_merged_blocks(std::span<OldBlock> blocks, std::function<bool()> is_cancelled) {
  while (!is_dropped_ && !is_cancelled()) {
    blocks = blocks.subspan(append_blocks(blocks));
    if (blocks.empty()) co_return Status{};
    const size_t extent_count = extents_.size();
    if (!is_allocating_) co_await allocate_extents(shared_from_this(), 1, /*may_expire=*/false);
    co_await changed_.wait_until([this] { return !is_allocating_; });
    if (extents_.size() == extent_count) break;
  }
  co_return absl::CancelledError("the log takes no further keys");
}

// A key commits in one request with its copy (N2). If the last request still waits and has the same key block, it takes
// these keys too, which then commit even earlier before their writes (N1).
void UndoLog::enqueue_keys(std::vector<BlockWrite> copies) {
  const Layout& layout = context_.layout;
  const KeyBlockId id = get_key_block_id({head_.extent_index, head_.key_count - 1});
  const uint64_t key_address = get_key_block_address(layout, extents_[id.extent_index], id.key_block_index);
  std::vector<BlockWrite> writes = std::move(copies);
  writes.push_back({key_address, head_block_.encode_block(id)});
  if (head_block_.is_full()) head_block_ = {};
  if (has_uncommitted_keys() && queued_requests_.back().request->state == WriteRequest::State::kQueued) {
    std::vector<BlockWrite>& last_writes = queued_requests_.back().request->writes;
    const size_t max_count = std::min<uint64_t>(
        {kMaxSharedRequestBlockCount, layout.get_request_part_block_count(), layout.max_request_block_count});
    if (last_writes.back().address == key_address && last_writes.size() - 1 + writes.size() <= max_count) {
      last_writes.pop_back();
      std::ranges::move(writes, std::back_inserter(last_writes));
      queued_requests_.back().end = head_;
      return;
    }
  }
  const auto request = std::make_shared<WriteRequest>();
  request->writes = std::move(writes);
  queued_requests_.push_back({request, head_});
  services_.enqueue_request(request);
}

bool UndoLog::has_uncommitted_keys() {
  while (!queued_requests_.empty() && queued_requests_.front().request->state == WriteRequest::State::kCommitted) {
    committed_end_ = queued_requests_.front().end;
    queued_requests_.pop_front();
  }
  return !queued_requests_.empty();
}

Task<> UndoLog::allocate_extents([[maybe_unused]] std::shared_ptr<UndoLog> self, size_t count, bool may_expire) {
  is_allocating_ = true;
  const Result<std::vector<uint32_t>> extents = co_await services_.allocate_extents(count, may_expire);
  if (extents.ok()) extents_.insert(extents_.end(), extents->begin(), extents->end());
  has_allocation_failed_ = may_expire && !extents.ok();
  is_allocating_ = false;
  changed_.notify_all();
}

Task<Status> UndoLog::wait_for_extents(std::span<const OldBlock> blocks, RequestDeadline deadline,
                                       std::function<bool()> is_blocked) {
  Sessions& sessions = services_.sessions;
  UndoPosition end = head_;
  for (const OldBlock& block : blocks) {
    if (!saved_blocks_.contains(block.key.block)) end = append_undo_key(context_.layout, end, block.key.kind);
  }
  // One request for all, because each may wait for an expiry and for the zeroing of the freed extents.
  const size_t count = end.extent_index + 1 - extents_.size();
  if (!is_allocating_)
    context_.scope.get_tasks().spawn(allocate_extents(shared_from_this(), count, /*may_expire=*/true));
  const auto is_finished = [this] { return !is_allocating_ || is_sealed_; };
  bool can_continue = co_await sessions.wait_for_request(changed_, is_finished, deadline, is_blocked);
  // An allocation within the reserve fails while every released extent waits for an undetermined row (W4).
  if (can_continue && has_allocation_failed_ && !is_sealed_) {
    can_continue = !sessions.try_expire_request(deadline, get_time(), /*is_blocked=*/true) &&
                   co_await context_.scope.sleep_for(context_.timeouts.expiry_check_interval);
  }
  co_return can_continue ? Status() : context_.make_wait_error("the allocation of an extent");
}

Task<Status> UndoLog::visit_keys(VolumeBlockRange blocks, bool needs_entries,
                                 absl::FunctionRef<void(const IndexWindow&)> visitor, RequestDeadline deadline) {
  if (!is_loaded_) ECVOL_CO_RETURN_IF_ERROR(co_await wait_until_loaded(deadline));
  if (!is_loaded_) co_return absl::NotFoundError("the snapshot is deleted or has expired");
  const std::shared_ptr<LoadedKeys> keys = select_loaded_keys(blocks, needs_entries);
  const auto pin = keys->window.pin_blocks(blocks);
  const Status status = co_await update_loaded_keys(*keys, deadline);
  visitor(keys->window);
  co_return status;
}

std::shared_ptr<UndoLog::LoadedKeys> UndoLog::select_loaded_keys(VolumeBlockRange blocks, bool needs_entries) {
  auto best = loaded_keys_.end();
  for (auto keys = loaded_keys_.begin(); keys != loaded_keys_.end(); ++keys) {
    const IndexWindow& window = (*keys)->window;
    if (window.has_entries() == needs_entries && window.covers_blocks(blocks) &&
        (best == loaded_keys_.end() || (*keys)->end >= (*best)->end))
      best = keys;
  }
  if (best != loaded_keys_.end()) {
    std::rotate(best, best + 1, loaded_keys_.end());
    return loaded_keys_.back();
  }
  while (loaded_keys_.size() >= kMaxWindowCount) {
    const auto oldest = std::ranges::find_if(loaded_keys_, [](const auto& keys) { return !keys->window.is_pinned(); });
    if (oldest == loaded_keys_.end()) break;
    release_keys(**oldest);
  }
  const auto keys = std::make_shared<LoadedKeys>(LoadedKeys{.window = IndexWindow(needs_entries)});
  loaded_keys_.push_back(keys);
  services_.index_account->add_window();
  context_.scope.get_tasks().spawn(release_idle_keys(shared_from_this(), keys));
  return keys;
}

Task<Status> UndoLog::update_loaded_keys(LoadedKeys& keys, RequestDeadline deadline) {
  has_uncommitted_keys();
  const auto insert_entry = [&keys](uint64_t block, UndoEntry entry) { keys.window.insert_key(block, entry); };
  for (const UndoPosition end = committed_end_;;) {
    keys.use_time = get_time();
    if (keys.end >= end) co_return Status{};
    // Another reader's scan is awaited only briefly, because it may wait for a damaged row until a later deadline.
    const auto has_progress = [&keys, start = keys.end] { return keys.scan_count == 0 || keys.end != start; };
    const TimePoint wait_end = std::min(services_.sessions.get_wake_time(deadline, get_time()),
                                        get_time() + context_.timeouts.late_request_duration);
    if (keys.scan_count != 0 && co_await changed_.wait_until(has_progress, wait_end)) continue;
    // Concurrent scans insert the same keys in the same order.
    UndoPosition cursor = keys.end;
    ++keys.scan_count;
    const Result<bool> is_finished = co_await read_keys(cursor, insert_entry, deadline);
    --keys.scan_count;
    keys.end = std::max(keys.end, cursor);
    if (!is_finished.value_or(true)) services_.index_account->load_time = get_time();
    services_.index_account->charge_window(keys.window, keys.charged_size);
    changed_.notify_all();
    if (!is_finished.ok()) co_return is_finished.status();
  }
}

// It also shrinks the window when other readers need its memory.
Task<> UndoLog::release_idle_keys([[maybe_unused]] std::shared_ptr<UndoLog> self, std::weak_ptr<LoadedKeys> weak_keys) {
  IndexAccount& account = *services_.index_account;
  while (co_await context_.scope.sleep_for(kIndexMemoryPollInterval)) {
    const std::shared_ptr<LoadedKeys> keys = weak_keys.lock();
    if (!keys) co_return;
    // A read needs a window of several logs, so the latest of none is idle while another one is loaded.
    const auto has_same_kind = [&](const auto& other) {
      return other->window.has_entries() == keys->window.has_entries();
    };
    const bool is_latest = *std::ranges::find_if(loaded_keys_ | std::views::reverse, has_same_kind) == keys;
    const Duration idle_duration = get_time() - std::max(keys->use_time, is_latest ? account.load_time : TimePoint());
    const bool is_kept = !is_dropped_ && keys->charged_size >= kLargeIndexSize &&
                         idle_duration < kLargeIndexIdleTimeout && account.is_half_unused();
    if (idle_duration >= kIndexIdleTimeout && !keys->window.is_pinned() && !is_kept) co_return release_keys(*keys);
    account.charge_window(keys->window, keys->charged_size);
  }
}

void UndoLog::release_keys(const LoadedKeys& keys) {
  services_.index_account->remove_window(keys.charged_size);
  loaded_keys_.erase(std::ranges::find_if(loaded_keys_, [&](const auto& other) { return other.get() == &keys; }));
}

}  // namespace ecvol
