#include "engine/lane/write_queue.h"

#include <algorithm>

namespace ecvol {
namespace {

constexpr size_t kMaxWholeRecordCount = 4;
constexpr uint32_t kMaxWholeRecordBlockCount = 128;
// Small writes commit after the parts that are in flight, so there are fewer of those while small writes arrive.
constexpr size_t kMaxPartCount = 6;
constexpr size_t kMaxSharedPartCount = 1;
constexpr Duration kSharingTime = 10ms;
// With fewer parts in flight, a change of threads would only add latency.
constexpr size_t kMinHelpedPartCount = 2;
// Under overload writes wait for the destage anyway, and larger records leave it more CPU time.
constexpr int kOverloadDelayFactor = 4;
constexpr Duration kThrottlePollInterval = 1ms;
// A request that has waited for this fraction of the I/O timeout takes precedence.
constexpr int kOverdueTimeoutDivisor = 8;

}  // namespace

WriteQueue::WriteQueue(Context& context, JournalSpace& space, Journal& journal, BlockCache& cache, CacheBudget& budget,
                       std::vector<Channels*> helper_channels, JournalFloors floors, bool is_catalog,
                       std::function<void()> on_commit)
    : context_(context),
      space_(space),
      journal_(journal),
      cache_(cache),
      budget_(budget),
      helper_channels_(std::move(helper_channels)),
      floors_(floors),
      is_catalog_(is_catalog),
      on_commit_(std::move(on_commit)),
      record_limit_{std::min(kMaxWholeRecordBlockCount, context.layout.get_max_record_block_count()),
                    kMaxRecordRunCount},
      part_limit_{context.layout.get_request_part_block_count(), kMaxRecordRunCount} {
  context.scope.watch(wake_);
}

void WriteQueue::enqueue_request(WriteStream& stream, std::shared_ptr<WriteRequest> request) {
  if (context_.scope.is_stopped()) {
    request->state = WriteRequest::State::kAborted;
    return;
  }
  const TimePoint now = get_time();
  if (streams_.empty()) filler_.record_empty_queue();
  const bool was_waiting = should_wait_for_writes();
  filler_.record_arrival(stream.client, request->writes.size(), now);
  request->client = &stream.client;
  stream.requests.push_back(std::move(request));
  if (!std::exchange(stream.is_listed, true)) {
    stream.turn_time = now;
    streams_.push_back(&stream);
  }
  if (std::exchange(is_sleeping_, false) || (was_waiting && !should_wait_for_writes())) wake_.notify_all();
}

bool WriteQueue::try_cancel_request(WriteStream& stream, const std::shared_ptr<WriteRequest>& request) {
  if (request->state != WriteRequest::State::kQueued) return false;
  stream.requests.erase(std::ranges::find(stream.requests, request));
  if (stream.requests.empty() && std::exchange(stream.is_listed, false)) std::erase(streams_, &stream);
  return true;
}

Task<> WriteQueue::run() {
  while (true) {
    const uint64_t ticket = wake_.get_ticket();
    if (context_.scope.is_stopped()) break;
    const TimePoint now = get_time();
    if (is_draining_) {
      co_await wake_.wait(ticket);
      continue;
    }
    const Duration delay = context_.options.group_commit_delay;
    const TimePoint next_record_time =
        whole_record_time_ + delay * (budget_.is_overloaded(context_.options) ? kOverloadDelayFactor : 1);
    const bool is_too_early = should_wait_for_writes() && now < next_record_time;
    is_waiting_for_space_ = false;
    bool has_appended = whole_record_count_ < kMaxWholeRecordCount && !is_too_early && append_whole_record();
    if (has_appended) whole_record_time_ = now;
    // One part for each round trip of a slow network would take seconds (P4).
    const bool is_late = large_request_ && now > large_request_->start_time + context_.options.io_timeout / 10;
    const size_t max_part_count =
        now < whole_record_time_ + kSharingTime && !is_late ? kMaxSharedPartCount : kMaxPartCount;
    has_appended |= part_count_ < max_part_count && append_request_part();
    update_stall_time(has_appended, now);
    if (has_appended && (!streams_.empty() || large_request_)) {
      co_await yield_execution();
      continue;
    }
    TimePoint deadline = kNoDeadline;
    if (!streams_.empty()) deadline = is_too_early ? next_record_time : now + kThrottlePollInterval;
    is_sleeping_ = streams_.empty() || !is_too_early;
    co_await wake_.wait(ticket, deadline);
  }
  abort_requests();
}

// Larger records save packets on a network, and CPU time under overload.
bool WriteQueue::should_wait_for_writes() const {
  return whole_record_count_ > 0 ||
         filler_.should_wait(journal_.get_channels().are_members_local() && !budget_.is_overloaded(context_.options));
}

bool WriteQueue::has_only_undestageable_blocks() const {
  return budget_.undestageable_bytes != 0 && budget_.dirty_bytes == 0 && budget_.unsettled_bytes == 0;
}

void WriteQueue::set_blocked(bool is_blocked) {
  if (std::exchange(is_blocked_, is_blocked) != is_blocked) budget_.blocked_lane_count += is_blocked ? 1 : -1;
}

void WriteQueue::update_stall_time(bool has_appended, TimePoint now) {
  const bool is_stalled = !has_appended && !streams_.empty() && has_only_undestageable_blocks();
  stall_time_ = is_stalled ? std::optional(stall_time_.value_or(now)) : std::nullopt;
}

// Within an absence timeout, the rejournaling and the checkpoints have freed all the space that they can.
bool WriteQueue::is_blocked_by_damage() const {
  return budget_.blocked_lane_count != 0 ||
         (stall_time_ && get_time() > *stall_time_ + context_.options.absence_timeout);
}

bool WriteQueue::has_recent_small_write() const {
  return get_time() < whole_record_time_ + kSharingTime;
}

bool WriteQueue::can_admit(const WriteStream& stream) const {
  if (!is_catalog_ && space_.are_writes_held()) return false;
  const uint64_t dirty_bytes = budget_.dirty_bytes.load(std::memory_order_relaxed);
  const uint64_t max_dirty_bytes = context_.options.max_dirty_bytes;
  const bool has_cache_space = dirty_bytes + stream.account.dirty_bytes < max_dirty_bytes ||
                               (dirty_bytes < max_dirty_bytes && is_overdue(stream.turn_time));
  if (is_catalog_ ||
      (has_cache_space && budget_.journal_bytes.load(std::memory_order_relaxed) < context_.options.max_journal_bytes)) {
    return true;
  }
  context_.counters.throttled_writes.add();
  return false;
}

// In the smallest journals, the largest request fits only if it uses a part of the intents' share.
uint32_t WriteQueue::get_admission_floor(uint64_t block_count) const {
  const int64_t remaining_count =
      int64_t{space_.get_segment_map().get_segment_count()} -
      static_cast<int64_t>(divide_rounding_up(block_count, context_.layout.segment_block_count));
  return std::clamp<int64_t>(remaining_count - (floors_.tenant_admission - floors_.placement), floors_.placement,
                             is_catalog_ ? floors_.internal_admission : floors_.tenant_admission);
}

bool WriteQueue::try_reserve(uint64_t block_count, uint32_t floor) {
  const bool is_reserved = !journal_.is_at_term_limit() && space_.try_reserve(block_count, floor);
  is_waiting_for_space_ |= !is_reserved;
  return is_reserved;
}

bool WriteQueue::is_overdue(TimePoint start_time) const {
  return get_time() > start_time + context_.options.io_timeout / kOverdueTimeoutDivisor;
}

void WriteQueue::set_starved(bool is_starved) {
  if (std::exchange(is_starved_, is_starved) != is_starved) budget_.starved_lane_count += is_starved ? 1 : -1;
}

bool WriteQueue::append_whole_record() {
  const uint64_t reserved_count = 1 + record_limit_.payload_block_count;
  if (streams_.empty() || !try_reserve(reserved_count)) return false;
  DataRecord record;
  std::vector<DirtyAccount*> accounts;
  RecordSize remaining_size = record_limit_;
  size_t request_count = 0;
  const bool must_yield = !is_catalog_ && budget_.starved_lane_count.load(std::memory_order_relaxed) != 0;
  const TimePoint now = get_time();
  // Each stream gives one request per turn, until a whole round adds none.
  for (size_t idle_count = 0; idle_count < streams_.size() && remaining_size.payload_block_count > 0;) {
    WriteStream& stream = *streams_.front();
    streams_.pop_front();
    WriteRequest& request = *stream.requests.front();
    RecordSize size;
    const RecordSize limit{std::min(remaining_size.payload_block_count, part_limit_.payload_block_count),
                           remaining_size.run_count};
    if (request.state == WriteRequest::State::kQueued && (!must_yield || is_overdue(stream.turn_time)) &&
        record.writes.size() + request.writes.size() <= get_max_record_write_count(context_.layout) &&
        measure_writes(request.writes, limit, size) == request.writes.size() && can_admit(stream)) {
      remaining_size = {remaining_size.payload_block_count - size.payload_block_count,
                        remaining_size.run_count - size.run_count};
      cache_.charge_account(stream.account, request.writes.size());
      accounts.insert(accounts.end(), request.writes.size(), &stream.account);
      std::ranges::move(request.writes, std::back_inserter(record.writes));
      request.state = WriteRequest::State::kSubmitted;
      submitted_.push_back(std::move(stream.requests.front()));
      stream.requests.pop_front();
      stream.turn_time = now;
      ++request_count;
      idle_count = 0;
    } else {
      ++idle_count;
    }
    stream.is_listed = !stream.requests.empty();
    if (stream.is_listed) streams_.push_back(&stream);
  }
  if (request_count == 0) {
    space_.release_reservation(reserved_count);
    return false;
  }
  append_record(std::move(record), std::move(accounts), request_count, reserved_count);
  return true;
}

Task<size_t> WriteQueue::rejournal_blocks(std::span<const uint64_t> addresses) {
  // A write that is in flight is not in the cache yet, and its block's old version must not follow it.
  is_draining_ = true;
  if (!co_await context_.scope.wait_until(wake_, [this] { return whole_record_count_ + part_count_ == 0; }))
    co_return 0;
  is_draining_ = false;
  wake_.notify_all();

  DataRecord record;
  std::vector<DirtyAccount*> accounts;
  const uint64_t reserved_count = 1 + record_limit_.payload_block_count;
  const bool is_reserved = try_reserve(reserved_count, floors_.internal_admission);
  const bool is_compaction = !is_reserved && try_build_compaction(record, accounts);
  // Blocks that exceed a compaction record could never leave the records of earlier terms otherwise (J14).
  if (!is_reserved && !is_compaction &&
      !(is_compaction_too_large_ && space_.try_reserve_beyond_term_limit(reserved_count, floors_.internal_admission))) {
    set_blocked(is_compaction_too_large_ && (journal_.is_at_term_limit() || has_only_undestageable_blocks()));
    co_return 0;
  }
  set_blocked(false);
  if (!is_compaction) {
    addresses = addresses.first(std::min(addresses.size(), record_limit_.payload_block_count));
    cache_.copy_undestageable_blocks(addresses, record.writes, accounts);
  }
  if (record.writes.empty()) {
    space_.release_reservation(reserved_count);
    co_return addresses.size();
  }
  for (const BlockWrite& write : record.writes)
    rejournaled_rows_.push_back(context_.layout.locate_block(write.address).row);
  context_.counters.rejournaled_blocks.add(record.writes.size());
  const auto request = submitted_.emplace_back(std::make_shared<WriteRequest>());
  append_record(std::move(record), std::move(accounts), 1, is_compaction ? 0 : reserved_count,
                is_compaction ? RecordPurpose::kCompaction : RecordPurpose::kRejournal);
  co_await request->finished.wait_until([&] { return request->is_finished(); });
  rejournaled_rows_.clear();
  co_return request->state == WriteRequest::State::kCommitted ? addresses.size() : 0;
}

bool WriteQueue::try_build_compaction(DataRecord& record, std::vector<DirtyAccount*>& accounts) {
  const uint64_t block_count = cache_.get_block_count();
  if (large_request_ || block_count == 0 || block_count != cache_.get_undestageable_block_count() ||
      journal_.get_committed_tail() != cache_.find_undestageable_tail()) {
    return false;
  }
  std::vector<uint64_t> addresses = cache_.list_undestageable_blocks();
  std::ranges::sort(addresses);
  cache_.copy_undestageable_blocks(addresses, record.writes, accounts);
  RecordSize size;
  const RecordSize limit{context_.layout.get_max_record_block_count(), kMaxRecordRunCount};
  const bool fits_record = block_count <= get_max_record_write_count(context_.layout) &&
                           measure_writes(record.writes, limit, size) == block_count;
  is_compaction_too_large_ = !fits_record;
  if (!fits_record) {
    record.writes.clear();
    accounts.clear();
  }
  return fits_record;
}

size_t WriteQueue::count_part_writes(std::span<const BlockWrite> writes) const {
  RecordSize size;
  return std::min(measure_writes(writes, part_limit_, size), get_max_record_write_count(context_.layout));
}

WriteStream* WriteQueue::find_oldest_large_stream() const {
  WriteStream* oldest = nullptr;
  for (WriteStream* stream : streams_) {
    if (oldest != nullptr && oldest->turn_time <= stream->turn_time) continue;
    const std::span<const BlockWrite> writes = stream->requests.front()->writes;
    if (count_part_writes(writes) != writes.size() && can_admit(*stream)) oldest = stream;
  }
  return oldest;
}

void WriteQueue::start_large_request() {
  if (WriteStream* const stream = find_oldest_large_stream()) {
    const std::span<const BlockWrite> writes = stream->requests.front()->writes;
    LargeRequest request{.stream = stream};
    for (size_t end = 0; end < writes.size();)
      request.part_ends.push_back(end += count_part_writes(writes.subspan(end)));
    const bool must_yield = !is_catalog_ && !is_starved_ && budget_.starved_lane_count.load() != 0;
    if (must_yield || !try_reserve(request.part_ends.size() * context_.layout.get_request_part_journal_block_count())) {
      if (!large_refusal_time_) large_refusal_time_ = get_time();
      return set_starved(is_overdue(*large_refusal_time_));
    }
    cache_.charge_account(stream->account, writes.size());
    stream->requests.front()->state = WriteRequest::State::kSubmitted;
    large_request_ = std::move(request);
  }
  large_refusal_time_.reset();
  set_starved(false);
}

bool WriteQueue::append_request_part() {
  if (!large_request_) start_large_request();
  if (!large_request_) return false;
  WriteStream& stream = *large_request_->stream;
  std::vector<BlockWrite>& writes = stream.requests.front()->writes;
  const size_t part = large_request_->next_part++;
  const std::vector<size_t>& ends = large_request_->part_ends;
  const bool is_last = part + 1 == ends.size();
  DataRecord record{.kind = part == 0 ? RecordKind::kFirstPart
                            : is_last ? RecordKind::kLastPart
                                      : RecordKind::kMiddlePart};
  std::move(writes.begin() + (part == 0 ? 0 : ends[part - 1]), writes.begin() + ends[part],
            std::back_inserter(record.writes));
  if (is_last) {
    submitted_.push_back(std::move(stream.requests.front()));
    stream.requests.pop_front();
    stream.turn_time = get_time();
    std::erase(streams_, &stream);
    stream.is_listed = !stream.requests.empty();
    if (stream.is_listed) streams_.push_back(&stream);
    large_request_.reset();
  }
  append_record(std::move(record), {&stream.account}, is_last ? 1 : 0,
                context_.layout.get_request_part_journal_block_count());
  return true;
}

// Small writes would wait for the helper's part, and if many lanes are busy, no thread has time to spare.
Channels* WriteQueue::choose_helper() {
  if (part_count_ < kMinHelpedPartCount || has_recent_small_write() || !cache_.is_dominant()) {
    return nullptr;
  }
  return helper_channels_[++helped_count_ % helper_channels_.size()];
}

void WriteQueue::append_record(DataRecord record, std::vector<DirtyAccount*> accounts, size_t request_count,
                               uint64_t reserved_count, RecordPurpose purpose) {
  const bool is_compaction = purpose == RecordPurpose::kCompaction;
  const bool is_part = record.kind != RecordKind::kWhole;
  ++(is_part ? part_count_ : whole_record_count_);
  cache_.update_budget();
  RecordContent content = encode_data_record(record);
  Callback on_commit = [this, record = std::move(record), accounts = std::move(accounts), request_count, reserved_count,
                        is_part, purpose]() mutable {
    --(is_part ? part_count_ : whole_record_count_);
    if (purpose != RecordPurpose::kRequests) {
      for (DirtyAccount* account : accounts) cache_.charge_account(*account, 1);
    }
    space_.release_reservation(reserved_count);
    const TimePoint now = get_time();
    cache_.apply_record(std::move(record), accounts, now);
    for (; request_count > 0; --request_count, submitted_.pop_front()) {
      WriteRequest& request = *submitted_.front();
      if (request.client != nullptr) request.client->commit_time = now;
      request.state = WriteRequest::State::kCommitted;
      request.finished.notify_all();
    }
    if (!streams_.empty() || is_draining_) wake_.notify_all();
    on_commit_();
  };
  if (is_compaction) {
    context_.counters.compaction_records.add();
    journal_.append_record(std::move(content), {.is_wide = true}, std::move(on_commit));
  } else {
    journal_.append_record(std::move(content),
                           {.segment_floor = floors_.placement,
                            .is_wide = is_part,
                            .helper_channels = is_part ? choose_helper() : nullptr},
                           std::move(on_commit));
  }
}

void WriteQueue::abort_requests() {
  for (WriteStream* stream : streams_) {
    std::ranges::move(stream->requests, std::back_inserter(submitted_));
    stream->requests.clear();
  }
  streams_.clear();

  for (const std::shared_ptr<WriteRequest>& request : submitted_) {
    request->state = WriteRequest::State::kAborted;
    request->finished.notify_all();
  }
}

}  // namespace ecvol
