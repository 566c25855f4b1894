#include "engine/lane/destager.h"

#include <algorithm>

#include "engine/format/marker_block.h"
#include "engine/lane/parity_update.h"

namespace ecvol {
namespace {

// More batches in flight only push each other out of the processor's cache, unless they spread over threads.
constexpr size_t kMaxRunningBatchCount = 4;
constexpr size_t kMaxBatchCountWhenBehind = 6;
constexpr size_t kMaxBatchBlockCount = 640;
constexpr Duration kRetryDelay = 10ms;

// Two intents fit the journal's window of records in flight.
size_t get_max_row_count(const Context& context) {
  const size_t fitting_count = (context.layout.segment_block_count / 2 - 1) / context.layout.parity_count;
  return std::max<size_t>(
      1, std::min<size_t>({context.options.destage_batch_row_count, kMaxIntentRowCount, fitting_count}));
}

}  // namespace

Destager::Destager(Array& array, JournalSpace& space, Journal& intent_journal, BlockCache& cache, CacheBudget& budget,
                   WriteQueue& write_queue, DestageThreadSelector& thread_selector, Executor& executor,
                   JournalFloors floors, uint32_t lane, uint64_t intent_tail)
    : array_(array),
      context_(array.context),
      space_(space),
      intent_journal_(intent_journal),
      cache_(cache),
      budget_(budget),
      write_queue_(write_queue),
      thread_selector_(thread_selector),
      executor_(executor),
      floors_(floors),
      lane_(lane),
      max_row_count_(get_max_row_count(context_)),
      reserved_block_count_(1 + max_row_count_ * context_.layout.parity_count),
      intent_tail_(intent_tail) {
  context_.scope.watch(wake_);
  context_.scope.watch(trimmed_);
}

bool Destager::is_urgent() const {
  return trim_waiter_count_ > 0 || write_queue_.is_waiting_for_space() || budget_.is_destage_behind(context_.options);
}

// Zero blocks take almost none of `max_journal_bytes`, so nothing else keeps them from filling the home writers'
// queues.
TimePoint Destager::get_expedited_time() const {
  const bool is_behind =
      budget_.unsettled_bytes.load(std::memory_order_relaxed) > context_.options.max_journal_bytes / 4;
  return is_behind ? TimePoint::min() : expedited_time_;
}

void Destager::expedite_dirty_rows() {
  expedited_time_ = get_time();
  wake_.notify_all();
}

size_t Destager::get_max_batch_count() const {
  return budget_.is_overloaded(context_.options) || cache_.is_dominant() ? kMaxBatchCountWhenBehind
                                                                         : kMaxRunningBatchCount;
}

TimePoint Destager::get_due_time() const {
  TimePoint due_time = cache_.get_retry_time().value_or(kNoDeadline);
  if (const std::optional<TimePoint> oldest_time = cache_.get_oldest_time()) {
    const bool is_due = is_urgent() || *oldest_time <= get_expedited_time();
    due_time = std::min(due_time, *oldest_time + (is_due ? Duration{} : context_.options.destage_delay));
  }
  return due_time;
}

Task<> Destager::run() {
  while (true) {
    const uint64_t ticket = wake_.get_ticket();
    if (context_.scope.is_stopped()) co_return;
    cache_.update_budget();
    trim_journals();
    if (!is_rejournaling_ && has_held_write_.exchange(false)) context_.scope.get_tasks().spawn(run_held_row_pass());
    const TimePoint now = get_time();
    const TimePoint due_time = get_due_time();
    if (running_count_ < get_max_batch_count() && due_time <= now) {
      if (try_start_batch(now)) {
        co_await yield_execution();
      } else {
        co_await wake_.wait(ticket, now + kRetryDelay / 4);
      }
      continue;
    }
    is_idle_ = due_time == kNoDeadline;
    // Other lanes can make destage urgent at any time.
    const TimePoint deadline = due_time > now ? std::min(due_time, now + kRetryDelay) : kNoDeadline;
    co_await wake_.wait(ticket, is_idle_ ? kNoDeadline : deadline);
  }
}

void Destager::notify_commit() {
  if (std::exchange(is_idle_, false)) wake_.notify_all();
}

// With more than p members lost, the replay may need a further intent before it can settle (W5).
bool Destager::try_reserve_intent(uint64_t block_count) {
  return (!intent_journal_.is_at_term_limit() || array_.sessions.has_excess_loss()) &&
         space_.try_reserve(block_count, floors_.internal_admission);
}

// The space comes before the rows: a batch that waited for it would keep a catch-up from freeing it (R2).
bool Destager::try_start_batch(TimePoint now) {
  // Its reads would fail (K2), and their retries would take the threads from the load of the checksum log.
  if (array_.checksums.exists() && array_.checksums.is_loading()) return false;
  const bool is_compaction = !try_reserve_intent(reserved_block_count_);
  if (is_compaction && (is_resolving_ || !can_compact_intents())) return false;
  const size_t row_count = is_compaction ? count_additional_rows().value_or(0) : max_row_count_;
  if (row_count != 0) start_batch(now, std::max(row_count, count_urgent_full_rows()), is_compaction);
  return row_count != 0;
}

// A large request frees its journal space only with its last row, and may leave space for just one intent between two
// trims. Full rows have no payload in the intent, so the segment size need not limit their batch.
size_t Destager::count_urgent_full_rows() const {
  if (!undetermined_rows_.empty() || space_.has_free_blocks(1, floors_.tenant_admission)) return 0;
  return cache_.count_leading_full_rows(std::min<size_t>(context_.options.destage_batch_row_count, kMaxIntentRowCount));
}

void Destager::start_batch(TimePoint now, size_t max_row_count, bool is_compaction) {
  const TimePoint dirty_before =
      is_urgent() ? now : std::max(now - context_.options.destage_delay / 2, get_expedited_time());
  const std::vector<uint64_t> taken_rows = cache_.take_rows(dirty_before, now, max_row_count, kMaxBatchBlockCount);
  std::vector<uint64_t> rows = taken_rows;
  std::erase_if(rows, [this](uint64_t row) { return held_rows_.contains(row); });
  auto lock = std::make_unique<RowLocks::BatchLock>(array_.locks, rows);
  if (rows.size() != taken_rows.size()) {
    context_.counters.fenced_rows.add(taken_rows.size() - rows.size());
    for (const uint64_t row : taken_rows) {
      if (!std::ranges::binary_search(rows, row)) cache_.return_row(row, now + kRetryDelay, now);
    }
  }
  if (rows.empty()) {
    if (!is_compaction) space_.release_reservation(reserved_block_count_);
    return;
  }
  const auto batch = std::make_shared<Batch>();
  batch->updates.reserve(rows.size());
  for (const uint64_t row : rows) batch->updates.push_back(cache_.pick_blocks(row, batch->pins));
  ++running_count_;
  is_compacting_ |= is_compaction;
  context_.scope.get_tasks().spawn(run_batch(batch, std::move(lock), std::move(rows), is_compaction));
}

Task<> Destager::run_batch(std::shared_ptr<Batch> batch, std::unique_ptr<RowLocks::BatchLock> lock,
                           std::vector<uint64_t> rows, bool is_compaction) {
  const uint64_t data_sequence = cache_.get_head();
  const auto running_rows = running_batch_rows_.emplace(running_batch_rows_.end(), rows);
  DestageThreadSelector::Thread& thread = thread_selector_.acquire_thread(
      intent_journal_.get_channels(),
      budget_.unsettled_bytes.load(std::memory_order_relaxed) > context_.options.max_dirty_bytes / 2);
  Channels& channels = thread.channels;
  co_await switch_to(channels.get_executor());
  // The catalog's rows are few, and a takeover needs them whatever their members are.
  const bool allows_witnesses = lane_ != 0 && context_.layout.parity_count <= kMaxWitnessedParityCount;
  std::vector<ParityWitness> witnesses;
  UnreadRows unread = co_await add_parity(array_, channels, batch->updates, allows_witnesses ? &witnesses : nullptr);
  --thread.batch_count;
  std::optional<uint64_t> sequence;
  if (!batch->updates.empty()) {
    RecordContent intent = encode_intent(data_sequence, batch->updates, context_.layout, witnesses,
                                         is_compaction ? undetermined_rows_ : std::span<const WitnessedRow>());
    co_await switch_to(intent_journal_.get_executor());
    sequence = co_await commit_intent(std::move(intent), is_compaction);
    if (sequence) publish_batch(batch, /*is_replayed=*/false);
  }
  lock.reset();
  if (!is_compaction) space_.release_reservation(reserved_block_count_);

  co_await switch_to(executor_);
  running_batch_rows_.erase(running_rows);
  if (context_.scope.is_stopped()) co_return;
  if (!unread.damaged_rows.empty() || !unread.deferred_rows.empty()) {
    for (const uint64_t row : unread.deferred_rows) cache_.mark_undestageable(row);
    for (const uint64_t row : unread.damaged_rows) cache_.mark_undestageable(row);
    trimmed_.notify_all();
    rejournaler_.start_passes();
  }
  const TimePoint now = get_time();
  cache_.prefetch_rows(rows);
  for (const uint64_t row : rows) {
    if (std::ranges::binary_search(unread.deferred_rows, row)) continue;
    const bool is_failed = std::ranges::binary_search(unread.rows, row);
    cache_.return_row(row, is_failed ? std::optional(now + kRetryDelay) : std::nullopt, now);
  }
  if (!unread.deferred_rows.empty()) {
    context_.scope.get_tasks().spawn(retry_deferred_rows(std::move(unread.deferred_rows), channels.get_executor(),
                                                         std::move(unread.deferred_reads)));
  }
  if (sequence) {
    batch->end_sequence = *sequence + 1;
    published_.emplace(*sequence, std::move(batch));
    if (is_compaction) {
      for (WitnessedRow& row : undetermined_rows_) row.intent_sequence = *sequence;
    }
  } else {
    for (const uint64_t pin : batch->pins) cache_.unpin_record(pin);
  }
  --running_count_;
  if (is_compaction) is_compacting_ = false;
  wake_.notify_all();
}

// The rows are neither locked nor pinned meanwhile, so the rejournaling lets the tail pass them (P7).
Task<> Destager::retry_deferred_rows(std::vector<uint64_t> rows, Executor& read_executor, std::vector<Task<>> reads) {
  for (Task<>& read : reads) co_await run_on(read_executor, std::move(read));
  const TimePoint now = get_time();
  for (const uint64_t row : rows) cache_.return_row(row, now + kRetryDelay, now);
  wake_.notify_all();
}

Task<std::optional<uint64_t>> Destager::commit_intent(RecordContent intent, bool is_compaction) {
  if (is_compaction) context_.counters.compaction_records.add();
  return intent_journal_.commit_record(std::move(intent), {.segment_floor = is_compaction ? 0 : floors_.placement});
}

void Destager::publish_batch(const std::shared_ptr<Batch>& batch, bool is_replayed) {
  for (const RowUpdate& update : batch->updates) {
    if (!is_replayed && !update.is_rejournaled) array_.undetermined_rows.set_superseded_positions(update.row, {});
    for (const auto& [position, block] : update.blocks) {
      if (block) (position < context_.layout.data_count ? batch->data_bytes : batch->parity_bytes) += kBlockSize;
    }
  }
  budget_.unsettled_bytes += batch->data_bytes;
  budget_.journal_bytes += batch->parity_bytes;
  ++space_.unsettled_batch_count;
  Callback on_settled = [this, batch] {
    batch->is_settled = true;
    --space_.unsettled_batch_count;
    wake_.notify_all();
  };
  batch->id = array_.publish_rows(batch->updates, is_replayed, std::move(on_settled), [this, start_time = get_time()] {
    has_held_write_ = true;
    held_write_time_ = get_time();
    wake_.notify_all();
    // Each pass that rejournals the held rows advances the tail.
    return get_time() < std::max(start_time, intent_trim_time_.load()) + context_.timeouts.commit_allowance;
  });
  if (is_replayed || batch->is_rewritten) list_poison_blocks(*batch);
}

void Destager::list_poison_blocks(const Batch& batch) {
  const Layout& layout = context_.layout;
  for (const RowUpdate& update : batch.updates) {
    for (const auto& [position, block] : update.blocks) {
      if (position < layout.data_count &&
          is_poison_block(context_.hash, layout.get_address({update.row, position}), block.data())) {
        array_.validity.add_mark(layout.get_member(update.row, position), RowMark::kPoisoned, update.row);
      }
    }
  }
}

bool Destager::Batch::can_be_trimmed() const {
  return is_settled && std::ranges::all_of(solved_batches, &Batch::can_be_trimmed);
}

void Destager::trim_journals() {
  std::vector<std::shared_ptr<Batch>> batches;
  const uint64_t previous_intent_tail = intent_tail_;
  const uint64_t needed_sequence = find_needed_intent();
  while (intent_tail_ < needed_sequence && !published_.empty() && published_.begin()->first == intent_tail_ &&
         published_.begin()->second->can_be_trimmed()) {
    const std::shared_ptr<Batch> batch = std::move(published_.extract(published_.begin()).mapped());
    intent_tail_ = std::min(batch->end_sequence, needed_sequence);
    if (intent_tail_ < batch->end_sequence) {
      // The replayed batch has many intents, and the remaining ones may name any of its data records.
      published_.emplace(intent_tail_, batch);
      break;
    }
    for (const uint64_t pin : batch->pins) cache_.unpin_record(pin);
    batches.push_back(batch);
    std::ranges::copy(batch->solved_batches, std::back_inserter(batches));
  }
  if (intent_tail_ != previous_intent_tail) intent_trim_time_ = get_time();
  const uint64_t previous_data_tail = cache_.get_tail();
  if (cache_.advance_tail() == previous_data_tail && intent_tail_ == previous_intent_tail) return;
  space_.set_tails(lane_, cache_.get_tail(), intent_tail_);
  array_.checkpointer.request_checkpoint(Urgency::kNextInterval);
  // The rows leave the overlay only now, so that a checkpoint which lacks them has the new tail.
  context_.scope.get_tasks().spawn(finish_trim(previous_data_tail, std::move(batches)));
}

Task<> Destager::finish_trim(uint64_t previous_data_tail, std::vector<std::shared_ptr<Batch>> batches) {
  const auto entry = releasing_tails_.insert(previous_data_tail);
  if (!batches.empty()) co_await run_on(intent_journal_.get_executor(), release_batches(batches));
  for (const std::shared_ptr<Batch>& batch : batches) {
    for (const auto row : batch->unpinned_rows) unpinned_rows_.erase(row);
  }
  releasing_tails_.erase(entry);
  trimmed_.notify_all();
}

Task<> Destager::release_batches(std::vector<std::shared_ptr<Batch>> batches) {
  for (const std::shared_ptr<Batch>& batch : batches) {
    array_.overlay.remove_rows(batch->updates, batch->id);
    batch->updates.clear();
    budget_.unsettled_bytes -= batch->data_bytes;
    budget_.journal_bytes -= batch->parity_bytes;
    co_await yield_execution();
  }
}

Task<bool> Destager::wait_until_trimmed(TimePoint deadline, RowPredicate is_row_awaited) {
  if (!is_row_awaited) is_row_awaited = [](uint64_t) { return true; };
  uint64_t head = cache_.get_head();
  bool has_awaited_row = false;
  ++trim_waiter_count_;
  wake_.notify_all();
  const bool is_trimmed = co_await context_.scope.wait_until(
      trimmed_,
      [&] {
        // The records that hold a rejournaled row end at the head once it is published.
        if (std::exchange(has_awaited_row, rejournaler_.has_row(is_row_awaited)) || has_awaited_row)
          head = cache_.get_head();
        return !has_awaited_row && std::ranges::none_of(unpinned_rows_, is_row_awaited) &&
               (releasing_tails_.empty() ? cache_.get_tail() : *releasing_tails_.begin()) >= head;
      },
      deadline);
  --trim_waiter_count_;
  co_return is_trimmed;
}

}  // namespace ecvol
