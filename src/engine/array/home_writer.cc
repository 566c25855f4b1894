#include "engine/array/home_writer.h"

#include <algorithm>
#include <ranges>

namespace ecvol {
namespace {

// A lagging disk is compared with the others by their time for each byte (S3), which small rounds would overstate.
constexpr size_t kMinComparedRoundBlockCount = 32;
// A thread that is idle for this fraction of an interval has handled every answer in time.
constexpr int kResponsiveIdleDivisor = 16;
// A flush of a local drive takes 70 us of CPU time, with its helper's. A writer that has this much between two flushes
// doubles their interval, which is then still short beside the time in its queue.
constexpr uint64_t kMinBusyFlushSize = 512 * kKiB;
// Tenants' rows share the verification queue.
constexpr size_t kMaxVerifiedRowCount = 4096;

}  // namespace

HomeWriter::HomeWriter(Array& array, Context& context, Sessions& sessions, Validity& validity,
                       Checkpointer& checkpointer, Overlay& overlay, VerificationQueue& verification_queue,
                       Channels& channels, uint32_t slot, std::function<void(HomeWrites)> forward)
    : context_(context),
      sessions_(sessions),
      validity_(validity),
      checkpointer_(checkpointer),
      overlay_(overlay),
      verification_queue_(verification_queue),
      channels_(channels),
      slot_(slot),
      forward_(std::move(forward)),
      omission_reader_(array, channels, slot, wake_) {
  context.scope.watch(wake_);
}

void HomeWriter::start() {
  context_.scope.get_tasks().spawn_on(get_executor(), write_items());
  context_.scope.get_tasks().spawn_on(get_executor(), settle_items());
  context_.scope.get_tasks().spawn_on(get_executor(), follow_sessions());
  context_.scope.get_tasks().spawn_on(get_executor(), measure_disk_wait());
}

void HomeWriter::enqueue_writes(HomeWrites writes) {
  if (writes.disk.generation != validity_.get_generation(slot_)) return forward_(std::move(writes));
  queued_block_count_ += writes.writes.size();
  queued_.push_back({.content = std::move(writes), .start_time = get_time()});
  publish_lag();
  wake_.notify_all();
}

Task<> HomeWriter::follow_sessions() {
  while (!context_.scope.is_stopped()) {
    const uint64_t ticket = sessions_.changed.get_ticket();
    wake_.notify_all();
    if (!context_.scope.is_stopped()) co_await sessions_.changed.wait(ticket);
  }
}

Task<> HomeWriter::write_items() {
  TimePoint flush_time = get_time();
  uint64_t flushed_bytes = 0;  // The slot's submitted bytes at the last flush.
  while (true) {
    const uint64_t ticket = wake_.get_ticket();
    if (context_.scope.is_stopped()) co_return;
    // A disk loses its session before it leaves the slot, and the next disk gets one only afterwards. So the session is
    // read first, and no item reaches another disk than its own.
    if (const SessionId session_id = sessions_.get_session_id(slot_); session_id != session_id_)
      restart_items(session_id);
    forward_stale_items();
    update_tail_hold(session_id_ == kNoSession && omit_items());
    const bool is_flush_due = !written_.empty() && get_time() >= flush_time;
    if (session_id_ == kNoSession && !queued_.empty()) {
      // The repair of a row permits an omission too, and notifies nobody.
      co_await wake_.wait(ticket, get_time() + context_.timeouts.lag_check_interval);
      continue;
    }
    if (session_id_ == kNoSession || (queued_.empty() && !is_flush_due)) {
      co_await wake_.wait(ticket, written_.empty() ? kNoDeadline : flush_time);
      continue;
    }

    // The flush covers the earlier rounds only.
    const size_t flushed_count = is_flush_due ? written_.size() : 0;
    take_round();
    SlotStatistics& statistics = sessions_.get_statistics(slot_);
    if (is_flush_due) {
      round_ios_.push_back({.operation = DiskOperation::kFlush});
      const bool is_busy =
          statistics.submitted_home_bytes - std::exchange(flushed_bytes, statistics.submitted_home_bytes) >=
          kMinBusyFlushSize;
      flush_time = get_time() + context_.options.checkpoint_interval / (is_busy ? 2 : 4);
    }
    for (const MemberIo& io : round_ios_) statistics.submitted_home_bytes += io.length;
    const TimePoint start_time = get_time();
    submit_round();
    if (unanswered_count_ != 0) co_await round_answered_.wait(round_answered_.get_ticket());
    const Duration round_duration = get_time() - start_time;
    round_sizer_.add_round(round_duration);
    statistics.home_write_duration = statistics.home_write_duration.load() + round_duration;
    statistics.answered_home_bytes = statistics.submitted_home_bytes.load();
    if (flushed_count == 0 || has_round_failed_) continue;
    const uint64_t sequence = checkpointer_.request_checkpoint(Urgency::kNextInterval);
    for (size_t index = 0; index < flushed_count; ++index) {
      flushed_.splice(flushed_.end(), written_, written_.begin());
      flushed_.back().settle_sequence = sequence;
      flushed_.back().content.report_flush(flushed_.back().has_omission);
    }
  }
}

void HomeWriter::submit_round() {
  unanswered_count_ = round_ios_.size();
  has_round_failed_ = false;
  for (MemberIo& io : round_ios_) {
    channels_.submit(slot_, session_id_, std::move(io), [this](const Status& status, MemberIo& answered_io) {
      has_round_failed_ |= !status.ok();
      if (answered_io.operation == DiskOperation::kWrite) answered_write_ = std::move(answered_io);
      if (--unanswered_count_ == 0) round_answered_.notify_all();
    });
  }
  round_ios_.clear();
}

Task<> HomeWriter::settle_items() {
  Notifier& confirmed = checkpointer_.get_confirmation_notifier(slot_);
  const auto is_front_settled = [this] {
    return !flushed_.empty() && checkpointer_.is_settled(slot_, session_id_, flushed_.front().settle_sequence);
  };
  while (co_await context_.scope.wait_until(confirmed, is_front_settled)) {
    while (is_front_settled()) settle_item(flushed_, flushed_.begin());
  }
}

std::list<HomeWriter::Item>::iterator HomeWriter::settle_item(std::list<Item>& items, std::list<Item>::iterator item) {
  const std::shared_ptr<HomeWriteOwner> owner = std::move(item->content.owner);
  item = items.erase(item);
  publish_lag();
  owner->record_settlement();
  return item;
}

void HomeWriter::publish_lag() {
  const std::list<Item>& items = !flushed_.empty() ? flushed_ : !written_.empty() ? written_ : queued_;
  sessions_.get_statistics(slot_).oldest_unsettled_time = items.empty() ? kNoDeadline : items.front().start_time;
}

// An interval counts if the writer waited for one answer throughout, less the time in which the thread got no CPU, and
// not if it was saturated. So the total includes neither a queue in the controller nor an answer that waited to be
// read.
Task<> HomeWriter::measure_disk_wait() {
  const Duration interval = context_.timeouts.disk_wait_sample_interval;
  std::atomic<Duration>& total = sessions_.get_statistics(slot_).disk_wait;
  uint64_t counted_round_bytes = 0;
  const auto has_items = [this] { return !queued_.empty() || !written_.empty() || !flushed_.empty(); };
  while (co_await context_.scope.wait_until(wake_, has_items)) {
    const TimePoint start_time = get_time();
    is_any_writer_lagging_ = has_lagging_writer(start_time);
    const Duration occupied_duration = get_executor().get_occupied_duration();
    const uint64_t committed_sequence = checkpointer_.get_committed_sequence();
    if (!co_await context_.scope.sleep_for(interval)) co_return;
    if (!is_waiting_for_disk(start_time, committed_sequence)) continue;
    const Duration lateness = get_time() - (start_time + interval);
    const Duration idle_duration = interval - (get_executor().get_occupied_duration() - occupied_duration);
    const Duration wait = std::min(interval - lateness, kResponsiveIdleDivisor * idle_duration);
    // On average, a round also overlaps half of the interval before its first and after its last complete one.
    const uint64_t round_bytes = sessions_.get_statistics(slot_).submitted_home_bytes;
    const int interval_count = std::exchange(counted_round_bytes, round_bytes) == round_bytes ? 1 : 2;
    total = total.load() + interval_count * std::max(wait, Duration::zero());
  }
}

bool HomeWriter::has_lagging_writer(TimePoint now) const {
  const TimePoint lagging_time = now - context_.timeouts.urgent_eviction_lag;
  for (const uint32_t slot : sessions_.get_connected_slots()) {
    if (sessions_.get_statistics(slot).oldest_unsettled_time.load() < lagging_time) return true;
  }
  return false;
}

// Whether the disk still owes a session, an answer to a request from before `time`, or the confirmation of a checkpoint
// that k other members had confirmed by then.
bool HomeWriter::is_waiting_for_disk(TimePoint time, uint64_t committed_sequence) const {
  if (session_id_ == kNoSession) return !queued_.empty();
  if (channels_.has_request_since(slot_, time)) return true;
  return !flushed_.empty() && flushed_.front().settle_sequence <= committed_sequence &&
         !checkpointer_.is_settled(slot_, session_id_, flushed_.front().settle_sequence);
}

void HomeWriter::restart_items(SessionId session_id) {
  generation_.reset();
  const bool is_evicted = session_id == kNoSession && session_id_ == sessions_.get_statistics(slot_).evicted_session_id;
  session_id_ = session_id;
  has_reported_hold_ = false;
  omission_reader_.forget_rows();
  round_sizer_.reset();
  for (std::list<Item>* items : {&written_, &flushed_}) {
    context_.counters.repeated_home_writes.add(items->size());
    queued_.splice(queued_.begin(), *items);
  }
  for (Item& item : queued_) {
    item.next_write = 0;
    item.needs_verification = is_evicted && slot_ < context_.layout.get_member_count();
    item.tickets.clear();
    item.verification_deadline = kNoDeadline;
    // A new session forgives only part of the lag, or a disk that keeps reconnecting would never be left out.
    item.start_time = std::max(item.start_time, get_time() - context_.options.absence_timeout);
  }
  publish_lag();
}

void HomeWriter::forward_stale_items() {
  const uint64_t generation = validity_.get_generation(slot_);
  if (std::exchange(generation_, generation) == generation) return;
  queued_block_count_ = 0;
  for (Item& item : std::exchange(queued_, {})) {
    if (item.content.disk.generation != generation) {
      forward_(std::move(item.content));
    } else {
      queued_block_count_ += item.content.writes.size() - item.next_write;
      queued_.push_back(std::move(item));
    }
  }
  publish_lag();
}

bool HomeWriter::is_current(const HomeWrites& content, const HomeWrites::Write& write) const {
  const uint32_t position = context_.layout.get_position(write.row, content.member);
  return overlay_.get_version(write.row, position) == write.version ||
         overlay_.is_current(write.row, position, content.batch_id);
}

bool HomeWriter::try_omit(const HomeWrites& content) {
  if (content.zeroed_rows.get_count() != 0) return try_omit(content, content.zeroed_rows);
  // A block that was superseded is covered by the later intent, and may have been caught up since.
  return std::ranges::all_of(content.writes, [&](const HomeWrites::Write& write) {
    return !is_current(content, write) || try_omit(content, {write.row, write.row + 1});
  });
}

bool HomeWriter::is_needed_by_damaged_row(const HomeWrites& content) const {
  return slot_ < context_.layout.get_member_count() &&
         std::ranges::any_of(
             content.writes,
             [&](const HomeWrites::Write& write) {
               return is_current(content, write) && validity_.is_needed_by_damaged_row(slot_, write.row);
             });
}

// The writes that were queued at an eviction were planned while their rows had a spare block, so no destage has read
// those rows whole. A window does that before an omission takes the last spare block, and marks any damage (A12).
void HomeWriter::request_verifications() {
  size_t pending_count = 0;
  for (Item& item : queued_) {
    if (pending_count >= kMaxVerifiedRowCount) break;
    if (!item.needs_verification) continue;
    const size_t previous_count = pending_count;
    for (const HomeWrites::Write& write : item.content.writes) {
      // The write that supersedes another one may be from after the eviction, so is_current() does not matter.
      if (!validity_.is_block_valid(slot_, write.row) ||
          sessions_.get_readable_members(write.row).get_count() > context_.layout.data_count) {
        continue;
      }
      VerificationTicket& ticket = item.tickets[write.row];
      if (ticket != nullptr && *ticket == VerificationState::kFinished) continue;
      if (ticket == nullptr || *ticket == VerificationState::kSkipped) ticket = verification_queue_.add_row(write.row);
      ++pending_count;
    }
    item.needs_verification = pending_count != previous_count;
  }
  // The window waits for a destage of its rows, whose intent may need the journal space that only the omission frees.
  const auto first = std::ranges::find(queued_, true, &Item::needs_verification);
  if (first == queued_.end()) return;
  first->verification_deadline = std::min(first->verification_deadline, get_time() + context_.options.absence_timeout);
  if (get_time() < first->verification_deadline) return;
  for (Item& item : queued_) item.needs_verification = false;
}

void HomeWriter::start_omission_reads() {
  if (!omission_reader_.can_start_reads()) return;
  std::vector<uint64_t> rows;
  for (auto item = queued_.begin(); item != queued_.end() && rows.size() < OmissionReader::kMaxRowCount; ++item) {
    for (const HomeWrites::Write& write : item->content.writes) {
      if (rows.size() < OmissionReader::kMaxRowCount && omission_reader_.needs_read(write.row))
        rows.push_back(write.row);
    }
  }
  omission_reader_.start_reads(std::move(rows));
}

bool HomeWriter::needs_omission_read(const HomeWrites& content) const {
  return validity_.is_presumed_alive(slot_) && std::ranges::any_of(content.writes, [&](const HomeWrites::Write& write) {
           return omission_reader_.needs_read(write.row);
         });
}

// An item that a damaged row needs stays until its lane has rejournaled the row, which may wait for later items.
bool HomeWriter::omit_items() {
  bool is_holding_tail = false;
  request_verifications();
  start_omission_reads();
  for (auto item = queued_.begin(); item != queued_.end() && !item->needs_verification;) {
    if (needs_omission_read(item->content)) break;
    if (try_omit(item->content)) {
      context_.counters.omitted_home_writes.add(item->content.writes.size());
      item->content.report_flush(/*has_omission=*/true);
      item = settle_item(queued_, item);
    } else if (is_needed_by_damaged_row(item->content)) {
      sessions_.held_write_time = get_time();
      is_holding_tail |= !item->content.owner->record_hold();
      ++item;
      report_held_write();
    } else {
      break;
    }
  }
  return is_holding_tail;
}

void HomeWriter::update_tail_hold(bool is_holding) {
  if (std::exchange(is_holding_tail_, is_holding) == is_holding) return;
  sessions_.tail_holding_member_count += is_holding ? 1 : -1;
}

void HomeWriter::report_held_write() {
  if (std::exchange(has_reported_hold_, true)) return;
  context_.emit_event(EventSeverity::kWarning, "journal_held",
                      "a damaged row needs a write to the unreachable member {}; the write stays in the journal until "
                      "the row is readable again, or the member returns or is replaced with 'ecvol disk replace'",
                      slot_);
}

void HomeWriter::take_round() {
  const Layout& layout = context_.layout;
  ECVOL_CHECK(!queued_.empty() || queued_block_count_ == 0, queued_block_count_);
  size_t budget = std::max(round_sizer_.get_block_count(queued_block_count_),
                           is_any_writer_lagging_ ? kMinComparedRoundBlockCount : 0);
  round_rows_.clear();
  round_rows_.reserve(budget);
  while (!queued_.empty() && budget > 0) {
    Item& item = queued_.front();
    const HomeWrites& content = item.content;
    if (content.zeroed_rows.get_count() != 0 && !try_omit(content, content.zeroed_rows)) {
      if (!round_ios_.empty()) break;
      round_ios_.push_back({.operation = DiskOperation::kWriteZeroes,
                            .offset = layout.get_row_offset(content.zeroed_rows.begin),
                            .length = content.zeroed_rows.get_count() * kBlockSize});
      budget = 0;
    }
    for (const HomeWrites::Write& write : content.writes | std::views::drop(item.next_write) | std::views::take(budget))
      overlay_.prefetch_versions(write.row);
    for (; item.next_write < content.writes.size() && budget > 0; ++item.next_write, --queued_block_count_) {
      const HomeWrites::Write& write = content.writes[item.next_write];
      if (!is_current(content, write)) continue;
      if (try_omit(content, {write.row, write.row + 1})) {
        item.has_omission = true;
        continue;
      }
      // A forwarded item repeats the blocks of another one.
      if (!round_rows_.insert(write.row).second) return;
      add_write(write);
      --budget;
    }
    if (item.next_write < content.writes.size()) break;
    written_.splice(written_.end(), queued_, queued_.begin());
  }
}

void HomeWriter::add_write(const HomeWrites::Write& write) {
  const uint64_t offset = context_.layout.get_row_offset(write.row);
  if (write.data != nullptr) {
    if (round_ios_.empty() || round_ios_.back().operation != DiskOperation::kWrite) {
      MemberIo& io = round_ios_.emplace_back(MemberIo{.operation = DiskOperation::kWrite,
                                                      .buffers = std::move(answered_write_.buffers),
                                                      .ranges = std::move(answered_write_.ranges),
                                                      .retain_buffers = retain_blocks});
      // InlinedVector::clear() would release the memory.
      io.buffers.resize(0);
      io.ranges.resize(0);
    }
    round_ios_.back().add_range(offset, kBlockSize);
    round_ios_.back().add_buffer({write.data, kBlockSize});
    return;
  }
  if (round_ios_.empty() || round_ios_.back().operation != DiskOperation::kWriteZeroes ||
      round_ios_.back().offset + round_ios_.back().length != offset) {
    round_ios_.push_back({.operation = DiskOperation::kWriteZeroes, .offset = offset});
  }
  round_ios_.back().length += kBlockSize;
}

}  // namespace ecvol
