#include "engine/checkpoint/checkpointer.h"

#include <algorithm>

namespace ecvol {
namespace {

constexpr Duration kMinUrgentInterval = 500us;
// On a slow link, checkpoints that only record progress are this many times their own duration apart.
constexpr int kSpacingFactor = 3;
constexpr size_t kMaxUncommittedCount = 64;

// Returns whether `value` rose.
bool raise_to(std::atomic<uint64_t>& value, uint64_t minimum) {
  uint64_t current = value.load();
  while (current < minimum) {
    if (value.compare_exchange_weak(current, minimum)) return true;
  }
  return false;
}

template <typename T>
T get_nth_largest(std::vector<T> values, size_t count) {
  std::ranges::nth_element(values, values.begin() + (count - 1), std::greater<>());
  return values[count - 1];
}

}  // namespace

Checkpointer::Checkpointer(Context& context, Sessions& sessions, Validity& validity)
    : context_(context),
      sessions_(sessions),
      log_keeper_(context, validity),
      heartbeat_interval_(context.timeouts.heartbeat_interval),
      slots_(context.layout.get_slot_count()) {
  for (Notifier* notifier : {&requested_, &built_, &progressed_}) context.scope.watch(*notifier);
  for (SlotWriter& slot : slots_) context.scope.watch(slot.confirmed);
}

uint64_t Checkpointer::request_checkpoint(Urgency urgency) {
  const uint64_t sequence = built_sequence_.load() + 1;
  if (raise_to(urgency == Urgency::kNow ? urgent_sequence_ : requested_sequence_, sequence)) requested_.notify_all();
  return sequence;
}

Task<bool> Checkpointer::wait_until_settled(uint32_t slot, SessionId session_id, uint64_t sequence) {
  if (session_id == kNoSession) co_return false;
  co_await context_.scope.wait_until(slots_[slot].confirmed, [&] {
    return is_settled(slot, session_id, sequence) || sessions_.get_session_id(slot) != session_id;
  });
  co_return is_settled(slot, session_id, sequence);
}

Task<Status> Checkpointer::commit_checkpoint(TimePoint deadline, Urgency urgency) {
  const uint64_t sequence = request_checkpoint(urgency);
  if (co_await sessions_.wait_for_command(progressed_, [&] { return is_committed(sequence); }, deadline))
    co_return Status{};
  co_return context_.make_wait_error(fmt::format("a checkpoint on {} members", context_.layout.data_count));
}

// No successor serves before the end of a lease (M4), also of one that slow disks confirm only after that end.
Task<Status> Checkpointer::wait_for_lease(RequestDeadline deadline) {
  const BootTime start_time = get_boot_time();
  const auto is_finished = [&] { return start_time < lease_end_time_.load() || context_.scope.is_stopped(); };
  const auto is_blocked = [this] {
    return sessions_.get_connected_members().get_count() <= context_.layout.parity_count;
  };
  if (co_await sessions_.wait_for_request(progressed_, is_finished, deadline, is_blocked) &&
      !context_.scope.is_stopped())
    co_return Status{};
  co_return context_.make_wait_error(fmt::format("a lease from {} members", context_.layout.parity_count + 1));
}

Task<> Checkpointer::run(Hooks hooks) {
  hooks_ = std::move(hooks);
  while (!context_.scope.is_stopped()) {
    const bool is_last = is_final_;
    co_await build_version();
    if (is_last) co_return;
    const TimePoint build_time = get_time();
    while (!context_.scope.is_stopped()) {
      const uint64_t ticket = requested_.get_ticket();
      Duration interval = heartbeat_interval_;
      if (requested_sequence_ > built_sequence_)
        interval =
            std::min(interval, std::max(context_.options.checkpoint_interval, kSpacingFactor * commit_duration_));
      if (urgent_sequence_ > built_sequence_) interval = std::min(interval, kMinUrgentInterval);
      if (get_time() >= build_time + interval) break;
      co_await requested_.wait(ticket, build_time + interval);
    }
  }
}

Task<> Checkpointer::build_version() {
  // The sequence rises first, so a request that gets the next one is not missed by this checkpoint's successor. The
  // hook reads the journal tails before the state log is extended, so every dirty row that a tail relies on is in it.
  const uint64_t sequence = ++built_sequence_;
  Version version;
  while (true) {
    version.checkpoint = hooks_.build_checkpoint();
    version.log = log_keeper_.extend_log(version.checkpoint, is_next_log_staged());
    if (version.log) break;
    co_await log_keeper_.wait_for_compaction();
    if (context_.scope.is_stopped()) co_return;
  }
  version.build_time = get_time();
  version.checkpoint.feature_flags |= added_feature_flags_;
  version.checkpoint.id = {context_.term, sequence};
  version.checkpoint.lease_nanoseconds = context_.options.lease_duration.count();
  newest_ = std::make_shared<const Version>(std::move(version));
  if (uncommitted_.size() == kMaxUncommittedCount) {
    auto evicted = uncommitted_.begin() + kMaxUncommittedCount / 2;
    if ((*evicted)->checkpoint.id.sequence == switch_sequence_) ++evicted;
    uncommitted_.erase(evicted);
  }
  uncommitted_.push_back(newest_);
  built_.notify_all();
}

bool Checkpointer::is_next_log_staged() const {
  const std::shared_ptr<const StateLog> log = log_keeper_.get_next_log();
  return log && std::ranges::all_of(slots_, [&](const SlotWriter& slot) {
           return slot.writer == nullptr || slot.writer->has_staged(log);
         });
}

uint64_t Checkpointer::request_switch_checkpoint() {
  switch_sequence_ = request_checkpoint(Urgency::kNow);
  return switch_sequence_;
}

Task<Status> Checkpointer::write_switch_checkpoint(uint64_t sequence, DiskHandle& disk, Superblock superblock) {
  co_await context_.scope.wait_until(built_, [&] { return newest_ && newest_->checkpoint.id.sequence >= sequence; });
  std::shared_ptr<const Version> version;
  for (const auto& pending : uncommitted_) {
    if (pending->checkpoint.id.sequence == sequence) version = pending;
  }
  if (!version) co_return make_error(ErrorCode::kUnavailable, "checkpoint {} is not pending", sequence);
  MetadataWriter writer(disk, std::move(superblock), heartbeat_interval_, [](BootTime) {});
  co_return co_await writer.write_version(*version);
}

void Checkpointer::record_switch_confirmation(uint32_t slot, uint64_t sequence) {
  if (is_committed(sequence) || context_.scope.is_stopped()) return;
  slots_[slot].confirmed_sequence = sequence;
  update_commit_and_lease();
}

Task<> Checkpointer::write_checkpoints(uint32_t slot, SessionId session_id, DiskHandle& disk, Superblock superblock) {
  const auto is_session_over = [&] { return sessions_.get_session_id(slot) != session_id; };
  record_errors(slot, disk.get_superblock_errors());
  MetadataWriter writer(disk, std::move(superblock), heartbeat_interval_, [&](BootTime submission_time) {
    if (is_session_over()) return;
    slots_[slot].lease_start_time = submission_time;
    update_commit_and_lease();
  });
  std::shared_ptr<const Version> written;
  request_checkpoint(Urgency::kNow);
  while (true) {
    // No checkpoint is built while a compaction frees space in the log.
    const TimePoint heartbeat_time =
        written && !is_final_ ? writer.get_superblock_time() + 2 * heartbeat_interval_ : kNoDeadline;
    co_await context_.scope.wait_until(
        built_, [&] { return newest_ != written || has_background_work(slots_[slot]) || is_session_over(); },
        heartbeat_time);
    if (context_.scope.is_stopped() || is_session_over()) break;
    Status status;
    if (const std::shared_ptr<const Version> version = newest_; version != written) {
      status = co_await writer.write_version(*version);
      if (status.ok() && !is_session_over()) {
        record_confirmation(slot, *version);
        written = version;
        slots_[slot].writer = &writer;
      }
    } else if (get_time() >= heartbeat_time) {
      status = co_await writer.write_heartbeat();
    }
    // One part at a time, so that a checkpoint waits for at most one.
    if (status.ok() && !is_session_over() && has_background_work(slots_[slot]))
      status = co_await write_background_part(slot);
    if (!status.ok()) {
      sessions_.end_session(slot, session_id, get_message(status));
      break;
    }
  }
  slots_[slot].writer = nullptr;
  slots_[slot].confirmed.notify_all();
  progressed_.notify_all();
}

bool Checkpointer::has_background_work(const SlotWriter& slot) const {
  if (slot.writer == nullptr || is_final_) return false;
  const std::shared_ptr<const StateLog> log = log_keeper_.get_next_log();
  return (log && !slot.writer->has_staged(log)) || slot.is_scrub_requested || slot.writer->is_scrubbing();
}

Task<Status> Checkpointer::write_background_part(uint32_t slot) {
  MetadataWriter& writer = *slots_[slot].writer;
  if (auto log = log_keeper_.get_next_log(); log && !writer.has_staged(log))
    co_return co_await writer.stage_next_part(std::move(log));
  if (std::exchange(slots_[slot].is_scrub_requested, false)) writer.start_scrub();
  MetadataErrors errors;
  const Status status = co_await writer.scrub_next_part(errors);
  record_errors(slot, errors);
  if (!writer.is_scrubbing() && !slots_[slot].is_scrub_requested && std::exchange(slots_[slot].is_scrub_awaited, false))
    slots_[slot].confirmed.notify_all();
  co_return status;
}

Task<uint64_t> Checkpointer::scrub_metadata() {
  const uint64_t initial_count = repaired_block_count_;
  for (SlotWriter& slot : slots_) slot.is_scrub_requested = slot.is_scrub_awaited = slot.writer != nullptr;
  built_.notify_all();
  for (SlotWriter& slot : slots_) {
    co_await context_.scope.wait_until(slot.confirmed,
                                       [&] { return !slot.is_scrub_awaited || slot.writer == nullptr; });
  }
  co_return repaired_block_count_ - initial_count;
}

void Checkpointer::record_errors(uint32_t slot, MetadataErrors errors) {
  if (errors.is_empty()) return;
  sessions_.get_statistics(slot).media_error_count += errors.media_error_count;
  sessions_.get_statistics(slot).checksum_error_count += errors.checksum_error_count;
  context_.counters.media_errors.add(errors.media_error_count);
  repaired_block_count_ += errors.media_error_count + errors.checksum_error_count;
  context_.emit_event(EventSeverity::kWarning, "metadata_repaired",
                      "member {} had {} unreadable and {} corrupt blocks in its superblocks and its state log", slot,
                      errors.media_error_count, errors.checksum_error_count);
}

void Checkpointer::record_confirmation(uint32_t slot, const Version& version) {
  hooks_.on_confirmation(slot, version.checkpoint.id);
  slots_[slot].confirmed_sequence = version.checkpoint.id.sequence;
  slots_[slot].confirmed.notify_all();
  update_commit_and_lease();
}

void Checkpointer::update_commit_and_lease() {
  std::vector<uint64_t> sequences;
  std::vector<BootTime> start_times;
  for (const uint32_t member : context_.layout.get_all_members()) {
    sequences.push_back(slots_[member].confirmed_sequence);
    start_times.push_back(slots_[member].lease_start_time);
  }
  // Any p + 1 members include one that a new controller has to reserve (M4).
  const BootTime lease_start_time = get_nth_largest(start_times, context_.layout.parity_count + 1);
  const bool had_lease = has_lease();
  lease_end_time_ = std::max(lease_end_time_.load(), lease_start_time + context_.timeouts.usable_lease_duration);

  const uint64_t sequence = get_nth_largest(sequences, context_.layout.data_count);
  std::shared_ptr<const Version> committed;
  for (; !uncommitted_.empty() && uncommitted_.front()->checkpoint.id.sequence <= sequence; uncommitted_.pop_front()) {
    committed = uncommitted_.front();
  }
  if (committed) {
    context_.counters.checkpoints.add();
    commit_duration_ = get_time() - committed->build_time;
    hooks_.on_commit(committed->checkpoint);
    committed_sequence_ = committed->checkpoint.id.sequence;
  }
  if (committed || !had_lease || is_final_) progressed_.notify_all();
}

void Checkpointer::forget_confirmations(uint32_t slot) {
  slots_[slot].confirmed_sequence = 0;
  slots_[slot].lease_start_time = BootTime::min();
}

Task<Status> Checkpointer::write_final_checkpoint(TimePoint deadline) {
  is_final_ = true;
  const uint64_t sequence = request_checkpoint(Urgency::kNow);
  co_await context_.scope.wait_until(
      progressed_,
      [&] {
        for (const uint32_t member : sessions_.get_connected_members()) {
          if (slots_[member].confirmed_sequence < sequence) return false;
        }
        return true;
      },
      deadline);
  co_return is_committed(sequence) ? Status{} : context_.make_wait_error("the final checkpoint");
}

}  // namespace ecvol
