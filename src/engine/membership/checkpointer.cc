#include "engine/membership/checkpointer.h"

#include <algorithm>
#include <cstring>

namespace ecvol {
namespace {

constexpr Duration kMinUrgentInterval = 500us;
constexpr uint64_t kMinCompactedLogLength = 4 * kMiB;
// A takeover replays the changes one by one, which is far slower than loading a snapshot of the same size.
constexpr uint64_t kMaxLogChangesLength = 16 * kMiB;
constexpr uint64_t kLogPartSize = kMiB;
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
    : context_(context), sessions_(sessions), validity_(validity), slots_(context.layout.get_slot_count()) {
  for (Notifier* notifier : {&requested_, &built_, &progressed_}) context.scope.watch(*notifier);
  for (Slot& slot : slots_) context.scope.watch(slot.confirmed);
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
  if (co_await context_.scope.wait_until(progressed_, [&] { return is_committed(sequence); }, deadline))
    co_return Status{};
  co_return context_.make_wait_error(fmt::format("a checkpoint on {} members", context_.layout.data_count));
}

Task<Status> Checkpointer::wait_for_lease(TimePoint deadline) {
  const auto is_finished = [&] { return has_lease() || context_.scope.is_stopped(); };
  if (co_await sessions_.wait_for_request(progressed_, is_finished, deadline) && !context_.scope.is_stopped())
    co_return Status{};
  co_return context_.make_wait_error(fmt::format("a lease from {} members", context_.layout.parity_count + 1));
}

Task<> Checkpointer::run(Hooks hooks) {
  hooks_ = std::move(hooks);
  while (!context_.scope.is_stopped() && !is_final_) {
    build_version();
    const TimePoint build_time = get_time();
    while (!context_.scope.is_stopped()) {
      const uint64_t ticket = requested_.get_ticket();
      Duration interval = context_.options.lease_duration / 5;
      if (requested_sequence_ > built_sequence_) interval = std::min(interval, context_.options.checkpoint_interval);
      if (urgent_sequence_ > built_sequence_) interval = std::min(interval, kMinUrgentInterval);
      if (get_time() >= build_time + interval) break;
      co_await requested_.wait(ticket, build_time + interval);
    }
  }
}

void Checkpointer::build_version() {
  // The sequence rises first, so a request that gets the next one is not missed by this checkpoint's successor. The
  // hook reads the journal tails before the state log is extended, so every dirty row that a tail relies on is in it.
  const uint64_t sequence = ++built_sequence_;
  Checkpoint checkpoint = hooks_.build_checkpoint();
  checkpoint.id = {context_.term, sequence};
  checkpoint.lease_nanoseconds = context_.options.lease_duration.count();
  extend_log(checkpoint);
  if (context_.scope.is_stopped()) return;
  newest_ = std::make_shared<const Version>(Version{std::move(checkpoint), log_, get_time()});
  if (uncommitted_.size() == kMaxUncommittedCount) {
    auto evicted = uncommitted_.begin() + kMaxUncommittedCount / 2;
    if ((*evicted)->checkpoint.id.sequence == switch_sequence_) ++evicted;
    uncommitted_.erase(evicted);
  }
  uncommitted_.push_back(newest_);
  built_.notify_all();
}

void Checkpointer::extend_log(Checkpoint& checkpoint) {
  Encoder changes;
  if (log_) validity_.encode_state(checkpoint, changes, false);
  const uint64_t max_length = std::min(
      context_.layout.get_state_log_size(),
      std::max(kMinCompactedLogLength, snapshot_length_ + std::min(2 * snapshot_length_, kMaxLogChangesLength)));
  if (log_ && log_->size() + changes.get_bytes().size() <= max_length) {
    log_->insert(log_->end(), changes.get_bytes().begin(), changes.get_bytes().end());
    log_crc_ = compute_crc32c(changes.get_bytes(), log_crc_);
  } else {
    if (log_) context_.counters.state_log_compactions.add();
    compact_log(checkpoint);
  }
  checkpoint.state_log_length = log_->size();
  checkpoint.state_log_crc = log_crc_;
}

void Checkpointer::compact_log(Checkpoint& checkpoint) {
  const uint64_t capacity = context_.layout.get_state_log_size();
  while (true) {
    Encoder snapshot;
    validity_.encode_state(checkpoint, snapshot, true);
    log_ = std::make_shared<LogBytes>(std::move(snapshot.get_bytes()));
    snapshot_length_ = log_->size();
    log_crc_ = compute_crc32c(*log_);
    if (snapshot_length_ <= capacity * 3 / 4) return;

    uint32_t dirtiest_slot = 0;
    const auto count_dirty_rows = [&](uint32_t slot) { return validity_.count_marks(slot, RowMark::kDirty); };
    for (uint32_t slot = 1; slot < slots_.size(); ++slot) {
      if (count_dirty_rows(slot) > count_dirty_rows(dirtiest_slot)) dirtiest_slot = slot;
    }
    if (count_dirty_rows(dirtiest_slot) == 0) break;
    context_.counters.state_log_overflows.add();
    context_.emit_event(EventSeverity::kWarning, "state_log_overflow",
                        "member {} missed more rows than the state log holds and will be rebuilt in full",
                        dirtiest_slot);
    validity_.reset_slot(dirtiest_slot, 0);
    sessions_.changed.notify_all();
  }
  if (snapshot_length_ > capacity) {
    context_.emit_event(EventSeverity::kCritical, "state_log_overflow",
                        "the bad-block list of {} bytes exceeds {} bytes", snapshot_length_, capacity);
    context_.scope.stop();
  }
}

Task<Status> Checkpointer::write_log_part(DiskHandle& disk, uint64_t half_offset, const Version& version,
                                          uint64_t& written_length) {
  // The last block is written again with the same prefix, so a torn write keeps what older checkpoints refer to.
  const uint64_t start = written_length / kBlockSize * kBlockSize;
  const uint64_t length = std::min(version.checkpoint.state_log_length - start, kLogPartSize);
  const AlignedBuffer buffer(round_up(length, kBlockSize));
  std::memcpy(buffer.data(), version.log->data() + start, length);
  std::ranges::fill(buffer.get_bytes().subspan(length), 0);
  written_length = start + length;
  co_return co_await disk.write_bytes(half_offset + start, buffer.get_bytes());
}

// `written` is the previous version that this connection wrote, or null. Writing a long log can outlast the lease, so
// the disk's superblock is repeated meanwhile. `on_heartbeat` gets the time at which such a write was submitted.
Task<Status> Checkpointer::write_version(DiskHandle& disk, Superblock& superblock, const Version& version,
                                         const Version* written, std::function<void(TimePoint)> on_heartbeat) {
  // A new log goes to the half that the disk's newest superblock does not refer to.
  const bool is_new_log = written == nullptr || written->log != version.log;
  const bool uses_second_half = superblock.uses_second_log_half != is_new_log;
  const uint64_t half_offset = context_.layout.get_state_log_offset(uses_second_half ? 1 : 0);
  const uint64_t length = version.checkpoint.state_log_length;
  TimePoint heartbeat_time = TimePoint::min();
  for (uint64_t written_length = is_new_log ? 0 : written->checkpoint.state_log_length; written_length < length;) {
    ECVOL_CO_RETURN_IF_ERROR(co_await write_log_part(disk, half_offset, version, written_length));
    if (written_length == length || get_time() < heartbeat_time + context_.options.lease_duration / 5) continue;
    heartbeat_time = get_time();
    ECVOL_CO_RETURN_IF_ERROR(co_await disk.write_superblock(superblock));
    on_heartbeat(heartbeat_time);
  }
  superblock.uses_second_log_half = uses_second_half;
  superblock.checkpoint = version.checkpoint;
  co_return co_await disk.write_superblock(superblock);
}

uint64_t Checkpointer::request_switch_checkpoint() {
  switch_sequence_ = request_checkpoint(Urgency::kNow);
  return switch_sequence_;
}

Task<Status> Checkpointer::write_to_old_disk(uint32_t slot, uint64_t sequence, DiskHandle& disk,
                                             Superblock superblock) {
  std::shared_ptr<const Version> version;
  for (const auto& pending : uncommitted_) {
    if (pending->checkpoint.id.sequence == sequence) version = pending;
  }
  if (!version) co_return make_error(ErrorCode::kUnavailable, "checkpoint {} is not pending", sequence);
  ECVOL_CO_RETURN_IF_ERROR(co_await write_version(disk, superblock, *version, nullptr, [](TimePoint) {}));
  if (is_committed(sequence) || context_.scope.is_stopped()) co_return Status{};
  slots_[slot].confirmed_sequence = sequence;
  update_commit_and_lease();
  co_return Status{};
}

Task<> Checkpointer::write_checkpoints(uint32_t slot, SessionId session_id, DiskHandle& disk, Superblock superblock) {
  const auto is_session_over = [&] { return sessions_.get_session_id(slot) != session_id; };
  std::shared_ptr<const Version> written;
  // A takeover counts the lease from the last change of a superblock that holds a checkpoint of this term (M4).
  const auto renew_lease = [&](TimePoint submission_time) {
    if (!written || is_session_over()) return;
    slots_[slot].lease_start_time = submission_time;
    update_commit_and_lease();
  };
  request_checkpoint(Urgency::kNow);
  while (co_await context_.scope.wait_until(built_, [&] { return newest_ != written || is_session_over(); }) &&
         !is_session_over()) {
    const std::shared_ptr<const Version> version = newest_;
    const Status status = co_await write_version(disk, superblock, *version, written.get(), renew_lease);
    if (!status.ok()) sessions_.end_session(slot, session_id, get_message(status));
    if (!status.ok() || is_session_over()) break;
    record_confirmation(slot, *version);
    written = version;
  }
  slots_[slot].confirmed.notify_all();
  progressed_.notify_all();
}

void Checkpointer::record_confirmation(uint32_t slot, const Version& version) {
  hooks_.on_confirmation(slot, version.checkpoint.id);
  slots_[slot].confirmed_sequence = version.checkpoint.id.sequence;
  slots_[slot].lease_start_time = std::max(slots_[slot].lease_start_time, version.build_time);
  slots_[slot].confirmed.notify_all();
  update_commit_and_lease();
}

void Checkpointer::update_commit_and_lease() {
  std::vector<uint64_t> sequences;
  std::vector<TimePoint> start_times;
  for (const uint32_t member : context_.layout.get_all_members()) {
    sequences.push_back(slots_[member].confirmed_sequence);
    start_times.push_back(slots_[member].lease_start_time);
  }
  // Any p + 1 members include one that a new controller has to reserve (M4). The margin covers clock drift.
  const TimePoint lease_start_time = get_nth_largest(start_times, context_.layout.parity_count + 1);
  const bool had_lease = has_lease();
  lease_end_time_ = std::max(lease_end_time_.load(), lease_start_time + context_.options.lease_duration * 49 / 50);

  const uint64_t sequence = get_nth_largest(sequences, context_.layout.data_count);
  std::shared_ptr<const Version> committed;
  for (; !uncommitted_.empty() && uncommitted_.front()->checkpoint.id.sequence <= sequence; uncommitted_.pop_front()) {
    committed = uncommitted_.front();
  }
  if (committed) {
    context_.counters.checkpoints.add();
    hooks_.on_commit(committed->checkpoint);
    committed_sequence_ = committed->checkpoint.id.sequence;
  }
  if (committed || !had_lease || is_final_) progressed_.notify_all();
}

void Checkpointer::forget_confirmations(uint32_t slot) {
  slots_[slot].confirmed_sequence = 0;
  slots_[slot].lease_start_time = TimePoint::min();
}

Task<Status> Checkpointer::write_final_checkpoint(TimePoint deadline) {
  is_final_ = true;
  build_version();
  const uint64_t sequence = built_sequence_;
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
