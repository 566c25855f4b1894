#include "engine/journal/journal.h"

#include <algorithm>
#include <cmath>

namespace ecvol {
namespace {
// A lane's narrow records go to one group of members for this long, and the lanes spread over the groups.
constexpr Duration kPlacementInterval = 8ms;
// From this size on, the bytes of a record cost more than its messages, and it takes the largest width.
constexpr uint32_t kMinFullWidthBlockCount = 48;

BitMask get_responsive_members(const Channels& channels, TimePoint now) {
  return channels.get_responsive_members(now, channels.get_hedge_delay());
}
}  // namespace

Journal::Journal(Context& context, Sessions& sessions, JournalSpace& space, Channels& channels, uint32_t index,
                 const JournalState& state)
    : context_(context),
      sessions_(sessions),
      space_(space),
      channels_(channels),
      index_(index),
      committed_sequence_(state.start_sequence),
      previous_term_(state.previous_term),
      attempt_queues_(context.layout.get_member_count()),
      next_member_(index % context.layout.get_member_count()) {
  context.scope.watch(appended_);
  context.scope.watch(committed_);
}

Task<> Journal::run() {
  // The flag is set by each test, because the record that caused a notification may commit before the next one.
  const auto has_records = [this] {
    is_retry_idle_ = records_.empty();
    return !is_retry_idle_;
  };
  while (co_await context_.scope.wait_until(appended_, has_records)) {
    co_await sleep_for(sessions_.has_quorum() ? std::min<Duration>(channels_.get_hedge_delay() / 2, 20ms) : 20ms);
    const TimePoint now = get_time();
    const BitMask responsive = get_responsive_members(channels_, now);
    for (size_t index = 0; index < dispatched_count_; ++index) send_fragments(records_[index], responsive, now);
  }
}

uint64_t Journal::append_record(RecordContent content, AppendOptions options, Callback on_commit) {
  ECVOL_CHECK(content.payload.size() <= context_.layout.get_max_record_block_count());
  const uint64_t sequence = get_next_sequence();
  records_.push_back({.header = {.journal = index_,
                                 .term = context_.term,
                                 .sequence = sequence,
                                 .previous_term = std::exchange(previous_term_, context_.term),
                                 .record_block_count = static_cast<uint32_t>(content.payload.size()),
                                 .descriptor = std::move(content.descriptor)},
                      .blocks = std::move(content.payload),
                      .options = options,
                      .on_commit = std::move(on_commit)});
  dispatch_records();
  if (std::exchange(is_retry_idle_, false)) appended_.notify_all();
  return sequence;
}

Task<std::optional<uint64_t>> Journal::commit_record(RecordContent content, AppendOptions options) {
  const uint64_t sequence = append_record(std::move(content), options, [this] { committed_.notify_all(); });
  if (!co_await context_.scope.wait_until(committed_, [&] { return committed_sequence_ > sequence; }))
    co_return std::nullopt;
  co_return sequence;
}

void Journal::dispatch_records() {
  // Recovery copies the records that were in flight as wide ones, and has one segment on each member for them.
  while (dispatched_count_ < records_.size() &&
         dispatched_block_count_ + get_copy_block_count(records_[dispatched_count_]) <=
             context_.layout.segment_block_count) {
    Record& record = records_[dispatched_count_++];
    dispatched_block_count_ += get_copy_block_count(record);
    if (space_.get_head(index_) <= record.header.sequence) space_.set_head(index_, record.header.sequence + 1);
    const TimePoint now = get_time();
    const BitMask responsive = get_responsive_members(channels_, now);
    record.header.complete_sequence = committed_sequence_;
    record.header.width = choose_width(record, responsive);
    (record.header.width == 1 ? context_.counters.mirrored_records : context_.counters.wide_records).add();
    if (record.options.helper_channels != nullptr) {
      context_.scope.get_tasks().spawn(encode_on_helper(record));
      continue;
    }
    encode_record(record);
    record.is_encoded = true;
    send_fragments(record, responsive, now);
  }
}

uint32_t Journal::choose_width(const Record& record, BitMask responsive) const {
  const Layout& layout = context_.layout;
  const uint32_t block_count = record.header.record_block_count;
  if (block_count <= (record.options.is_wide ? 0 : context_.options.max_mirrored_block_count)) return 1;
  // One responsive member stays unused, for a fragment that is late.
  const uint32_t preferred_count = (responsive - sessions_.avoided_members.load()).get_count();
  uint32_t max_width = std::clamp(std::max(preferred_count, layout.parity_count + 1) - layout.parity_count - 1,
                                  layout.get_min_wide_record_width(), layout.get_max_record_width());
  if (!record.options.is_wide && block_count < kMinFullWidthBlockCount) {
    // The width that minimizes the cost of messages and bytes grows with the square root of the size.
    const double size_ratio = block_count / std::max(1.0, 1.0 * context_.options.max_mirrored_block_count);
    max_width = std::min(max_width, static_cast<uint32_t>(std::ceil(std::sqrt(size_ratio))));
  }
  return divide_rounding_up(block_count, divide_rounding_up(block_count, max_width));
}

// The record cannot commit meanwhile, so the reference stays valid.
Task<> Journal::encode_on_helper(Record& record) {
  const Channels& helper = *record.options.helper_channels;
  context_.counters.offloaded_records.add();
  // A slow member shows on the channels that carry the fragments.
  const BitMask responsive = co_await call_on(helper.get_executor(), [&] {
    encode_record(record);
    return get_responsive_members(helper, get_time());
  });
  record.is_encoded = true;
  const TimePoint now = get_time();
  send_fragments(record, responsive & get_responsive_members(channels_, now), now);
}

void Journal::encode_record(Record& record) const {
  const Layout& layout = context_.layout;
  const FragmentHeader& header = record.header;
  record.blocks = encode_fragments(std::move(record.blocks), header.width, layout.parity_count);
  record.fragments.resize(header.width + layout.parity_count);
  for (uint32_t index = 0; index < record.fragments.size(); ++index) {
    record.fragments[index].crc = header.width == 1 && index > 0
                                      ? record.fragments[0].crc
                                      : compute_payload_crc(record.get_fragment_blocks(index));
  }
}

void Journal::send_fragments(Record& record, BitMask responsive, TimePoint now) {
  if (context_.scope.is_stopped() || !record.is_encoded) return;
  const BitMask preferred = responsive - sessions_.avoided_members.load();
  for (uint32_t index = 0; index < record.fragments.size(); ++index) {
    const Fragment& fragment = record.fragments[index];
    const bool is_outstanding = fragment.attempt_count != 0;
    if (fragment.is_durable || (is_outstanding && now - fragment.attempt_time < channels_.get_hedge_delay())) continue;
    const bool is_resend = fragment.attempt_time != TimePoint::min();
    // A late fragment moves to an unresponsive member only if it has waited so long that its own member is probably
    // hung.
    const bool is_desperate = !is_outstanding || now - fragment.attempt_time > 4 * channels_.get_hedge_delay();
    const bool is_sent =
        try_send_fragment(record, index, preferred, now) ||
        try_send_fragment(record, index, responsive - preferred, now) ||
        (is_desperate && try_send_fragment(record, index, sessions_.get_connected_members() - responsive, now));
    if (is_sent && is_resend) context_.counters.resent_fragments.add();
  }
}

bool Journal::try_send_fragment(Record& record, uint32_t index, BitMask candidates, TimePoint now) {
  const uint32_t member_count = context_.layout.get_member_count();
  FragmentHeader& header = record.header;
  candidates = candidates - record.used_members;
  const bool is_narrow = 2 * record.fragments.size() <= member_count;
  const uint32_t first_member =
      is_narrow ? (now.time_since_epoch() / kPlacementInterval + index_ / 2) * record.fragments.size() % member_count
                : next_member_;
  std::optional<FragmentPlacement> placement;
  for (uint32_t step = 0; step < member_count && !placement && !candidates.is_empty(); ++step) {
    const uint32_t member = (first_member + step) % member_count;
    if (!candidates.contains(member)) continue;
    placement = space_.place_fragment(member, index_, header.sequence, 1 + header.get_payload_block_count(),
                                      record.options.segment_floor);
  }
  if (!placement) return false;
  if (!is_narrow) next_member_ = (placement->member + 1) % member_count;
  record.used_members.insert(placement->member);
  Fragment& fragment = record.fragments[index];
  // A repeated attempt does not depend on the helper, which may be what was late.
  const bool is_helped = record.options.helper_channels != nullptr && fragment.attempt_time == TimePoint::min();
  ++fragment.attempt_count;
  fragment.attempt_time = now;

  header.segment_nonce = placement->segment_nonce;
  header.segment_head = placement->segment_head;
  header.index = index;
  header.payload_crc = fragment.crc;
  MemberIo io{.operation = DiskOperation::kWrite, .force_unit_access = true, .offset = placement->offset};
  io.add_block(encode_fragment_header(header, placement->disk_uuid, placement->offset));
  for (const Block& block : record.get_fragment_blocks(index)) io.add_block(block);
  Attempt& attempt = attempt_queues_[placement->member].attempts.emplace_back(header.sequence, index,
                                                                              placement->session_id, std::nullopt);
  channels_.submit_through(is_helped ? *record.options.helper_channels : channels_, placement->member,
                           placement->session_id, std::move(io),
                           [this, &attempt, placement = *placement](const Status& status, MemberIo&) {
                             space_.finish_write(placement);
                             attempt.is_successful = status.ok();
                             finish_attempts(placement.member);
                           });
  return true;
}

void Journal::finish_attempts(uint32_t member) {
  AttemptQueue& queue = attempt_queues_[member];
  while (!queue.attempts.empty() && queue.attempts.front().is_successful.has_value()) {
    const Attempt attempt = queue.attempts.front();
    queue.attempts.pop_front();
    if (!*attempt.is_successful) queue.broken_session_id = attempt.session_id;
    if (attempt.sequence < committed_sequence_) continue;
    Record& record = records_[attempt.sequence - committed_sequence_];
    Fragment& fragment = record.fragments[attempt.index];
    --fragment.attempt_count;
    if (attempt.session_id != queue.broken_session_id && !fragment.is_durable) {
      fragment.is_durable = true;
      ++record.durable_count;
    } else {
      record.used_members.erase(member);
      const TimePoint now = get_time();
      if (!fragment.is_durable) send_fragments(record, get_responsive_members(channels_, now), now);
    }
  }
  commit_records();
}

void Journal::commit_records() {
  while (dispatched_count_ > 0 && records_.front().is_encoded &&
         records_.front().durable_count == records_.front().fragments.size() && !context_.scope.is_stopped()) {
    Callback on_commit = std::move(records_.front().on_commit);
    dispatched_block_count_ -= get_copy_block_count(records_.front());
    --dispatched_count_;
    records_.pop_front();
    ++committed_sequence_;
    on_commit();
  }
  dispatch_records();
}

}  // namespace ecvol
