#include "engine/journal/fragment_writer.h"

#include <algorithm>
#include <cmath>
#include <ranges>

namespace ecvol {
namespace {

// On a network, a stream's narrow groups go to one subset of the members for this long, and the lanes spread over the
// subsets.
constexpr Duration kPlacementInterval = 8ms;
// From this size on, the bytes of a group cost more than its messages, and it takes the largest width.
constexpr uint32_t kMinFullWidthBlockCount = 48;
// A write waits for the slowest fragment, and a rebuild lengthens the drives' queues. So while a member is out of sync,
// a small group on local drives is no wider than this.
constexpr uint32_t kMaxDegradedLocalWidth = 4;
constexpr Duration kMaxRetryInterval = 20ms;

BitMask get_responsive_members(const Channels& channels, TimePoint now) {
  return channels.get_responsive_members(now, channels.get_hedge_delay());
}

uint64_t get_outstanding_home_bytes(const SlotStatistics& statistics) {
  const uint64_t answered_bytes = statistics.answered_home_bytes;  // Loaded first, so the difference is not negative.
  return statistics.submitted_home_bytes - answered_bytes;
}

// Whether the header block has space for a slice at this width.
bool can_slice(const FragmentHeader& header, size_t block_count, uint32_t width) {
  size_t size = kMaxSharedHeaderSize + get_slice_size(block_count, width);
  for (const RecordHeader& record : header.records) size += record.get_max_encoded_size();
  return block_count % width != 0 && size <= kBlockSize;
}

MemberIo make_fragment_write(const KeyedHash& hash, const FragmentHeader& header, std::span<const Block> payload,
                             const FragmentPlacement& placement) {
  MemberIo io{.operation = DiskOperation::kWrite,
              .force_unit_access = true,
              .offset = placement.offset,
              .retain_buffers = retain_blocks};
  io.add_block(encode_fragment_header(hash, header, placement.disk_uuid, placement.offset));
  for (const Block& block : payload) io.add_block(block);
  if (placement.entry_offset) {
    io.add_range(placement.offset, io.length);
    io.add_range(*placement.entry_offset, kBlockSize);
    io.add_block(encode_fragment_header(hash, header, placement.disk_uuid, *placement.entry_offset));
  }
  return io;
}

}  // namespace

FragmentWriter::FragmentWriter(Context& context, Sessions& sessions, JournalSpace& space, Channels& channels,
                               uint32_t stream)
    : context_(context),
      sessions_(sessions),
      space_(space),
      channels_(channels),
      stream_(stream),
      attempt_queues_(context.layout.get_member_count()),
      next_member_(stream % context.layout.get_member_count()) {
  context.scope.watch(added_);
}

Task<> FragmentWriter::run() {
  // The flag is set by each test, because the group that caused a notification may be durable before the next one.
  const auto has_groups = [this] {
    is_retry_idle_ = groups_.empty();
    return !is_retry_idle_;
  };
  while (co_await context_.scope.wait_until(added_, has_groups)) {
    const Duration interval =
        sessions_.has_quorum() ? std::min(channels_.get_hedge_delay() / 2, kMaxRetryInterval) : kMaxRetryInterval;
    const TimePoint start_time = get_time();
    co_await sleep_for(interval);
    const TimePoint now = get_time();
    const BitMask responsive = get_responsive_members(channels_, now);
    // A group that becomes durable may add others.
    for (size_t index = 0, count = groups_.size(); index < count; ++index)
      send_fragments(groups_[index], responsive, now);
    remove_durable_groups();
    // A pause of the controller does not count.
    end_term_if_refused(std::min(now - start_time, 2 * kMaxRetryInterval));
  }
}

// A record cannot be abandoned within its term (J8). A recovery frees the segments of its failed attempts, and discards
// a large request that lacks its last part (J14).
void FragmentWriter::end_term_if_refused(Duration interval) {
  const bool is_refused = !groups_.empty() && groups_.front().is_encoded &&
                          std::ranges::none_of(groups_.front().fragments, &Fragment::attempt_count) &&
                          !space_.can_space_increase();
  refusal_duration_ = is_refused ? refusal_duration_ + interval : Duration();
  if (refusal_duration_ < context_.options.io_timeout || context_.scope.is_stopped()) return;
  context_.emit_event(
      EventSeverity::kWarning, "journal_full",
      "journal stream {} has found no free segment for {} s; term {} ends, so that a recovery frees them", stream_,
      to_seconds(context_.options.io_timeout), context_.term);
  context_.scope.stop();
}

void FragmentWriter::write_group(RecordHeader record, std::vector<Block> payload, WriteOptions options,
                                 Callback on_durable) {
  const uint64_t serial = first_group_ + groups_.size();
  groups_.push_back({.header = {.term = context_.term, .stream = stream_, .group = serial},
                     .blocks = std::move(payload),
                     .slices = std::move(spare_slices_),
                     .options = options,
                     .on_durable = std::move(on_durable)});
  Group& group = groups_.back();
  group.header.records.push_back(std::move(record));
  ECVOL_CHECK(group.blocks.size() == group.header.get_group_block_count() &&
              group.blocks.size() <= context_.layout.get_max_record_block_count());
  const TimePoint now = get_time();
  const BitMask responsive = get_responsive_members(channels_, now);
  group.header.width = choose_width(group, responsive);
  // Until its commit can be proved, a data record that is undecodable counts as torn. So it gets a spare fragment.
  const BitMask preferred = responsive - sessions_.avoided_members.load();
  const bool has_spare = is_data_stream() && preferred.get_count() > group.header.width + context_.layout.parity_count;
  group.parity_count = context_.layout.parity_count + (has_spare ? 1 : 0);
  (group.header.width == 1 ? context_.counters.mirrored_records : context_.counters.wide_records).add();
  if (options.helper_channels != nullptr) {
    context_.scope.get_tasks().spawn(encode_on_helper(group));
  } else {
    encode_group(group);
    group.is_encoded = true;
    send_fragments(group, responsive, now);
  }
  if (std::exchange(is_retry_idle_, false)) added_.notify_all();
}

uint32_t FragmentWriter::choose_width(const Group& group, BitMask responsive) const {
  const Layout& layout = context_.layout;
  const uint32_t block_count = group.blocks.size();
  const bool is_local = !responsive.is_empty() && sessions_.local_slots.load().contains_all(responsive);
  const uint32_t max_mirrored_count = is_local ? 1 : context_.options.max_mirrored_block_count;
  if (block_count <= (group.options.is_wide ? 0 : max_mirrored_count)) return 1;
  // One responsive member stays unused, for a fragment that is late.
  const uint32_t preferred_count = (responsive - sessions_.avoided_members.load()).get_count();
  uint32_t max_width = std::clamp(std::max(preferred_count, layout.parity_count + 1) - layout.parity_count - 1,
                                  layout.get_min_wide_record_width(), layout.get_max_record_width());
  if (!group.options.is_wide && block_count < kMinFullWidthBlockCount) {
    if (is_local) return choose_local_width(group, max_width);
    // The width that minimizes the cost of messages and bytes grows with the square root of the size.
    const double size_ratio = block_count / std::max(1.0, 1.0 * context_.options.max_mirrored_block_count);
    max_width = std::min(max_width, static_cast<uint32_t>(std::ceil(std::sqrt(size_ratio))));
  }
  return divide_rounding_up(block_count, divide_rounding_up(block_count, max_width));
}

// The width with the fewest blocks written, where a command counts as half a block (journal/write-path.md).
uint32_t FragmentWriter::choose_local_width(const Group& group, uint32_t max_width) const {
  const Layout& layout = context_.layout;
  const uint32_t block_count = group.blocks.size();
  if (!sessions_.out_of_sync_members.load().is_empty()) max_width = std::min(max_width, kMaxDegradedLocalWidth);
  const uint32_t parity_count = layout.parity_count + (is_data_stream() ? 1 : 0);
  return std::ranges::min(std::views::iota(1U, max_width + 1), {}, [&](uint32_t width) {
    const uint64_t column_count =
        can_slice(group.header, block_count, width) ? block_count / width : divide_rounding_up(block_count, width);
    return (width + parity_count) * (2 * (1 + column_count) + 1);
  });
}

// The group cannot become durable meanwhile, so the reference stays valid.
Task<> FragmentWriter::encode_on_helper(Group& group) {
  const Channels& helper = *group.options.helper_channels;
  context_.counters.offloaded_records.add();
  // A slow member shows on the channels that carry the fragments.
  const BitMask responsive = co_await call_on(helper.get_executor(), [&] {
    encode_group(group);
    return get_responsive_members(helper, get_time());
  });
  group.is_encoded = true;
  const TimePoint now = get_time();
  send_fragments(group, responsive & get_responsive_members(channels_, now), now);
}

void FragmentWriter::encode_group(Group& group) const {
  const uint32_t width = group.header.width;
  const size_t block_count = group.blocks.size();
  if (can_slice(group.header, block_count, width)) {
    group.slices = encode_slices(std::span(group.blocks).last(block_count % width), width, group.parity_count,
                                 std::move(group.slices));
    group.header.slice.resize(get_slice_size(block_count, width));
    group.blocks.resize(block_count / width * width);
  }
  group.blocks = encode_fragments(std::move(group.blocks), width, group.parity_count);
  group.fragments.resize(width + group.parity_count);
  for (uint32_t index = 0; index < group.fragments.size(); ++index) {
    group.fragments[index].checksum = width == 1 && index > 0
                                          ? group.fragments[0].checksum
                                          : compute_payload_checksum(context_.hash, group.get_fragment_blocks(index));
  }
}

void FragmentWriter::send_fragments(Group& group, BitMask responsive, TimePoint now) {
  if (context_.scope.is_stopped() || !group.is_encoded || !group.on_durable) return;
  const BitMask avoided = sessions_.avoided_members.load();
  const BitMask preferred = responsive - avoided;
  // The source of a finished copy is replaced only once it holds no fragment, so slow members take precedence over it.
  const BitMask retiring = (avoided - sessions_.out_of_sync_members.load()) & sessions_.get_connected_members();
  for (uint32_t index = 0; index < group.fragments.size(); ++index) {
    const Fragment& fragment = group.fragments[index];
    const bool is_outstanding = fragment.attempt_count != 0;
    if (fragment.is_durable || (is_outstanding && now - fragment.attempt_time < channels_.get_hedge_delay())) continue;
    const bool is_resend = fragment.attempt_time != TimePoint::min();
    // A late fragment moves to an unresponsive member only if it has waited so long that its own member is probably
    // hung.
    const bool may_use_slow_member = !has_required_fragments(group) &&
                                     (!is_outstanding || now - fragment.attempt_time > 4 * channels_.get_hedge_delay());
    const bool is_sent =
        try_send_fragment(group, index, preferred, now) ||
        try_send_fragment(group, index, responsive - preferred - retiring, now) ||
        (may_use_slow_member &&
         try_send_fragment(group, index, sessions_.get_connected_members() - responsive - retiring, now)) ||
        ((!is_outstanding || now - fragment.attempt_time > context_.timeouts.silence_check_interval) &&
         try_send_fragment(group, index, retiring, now));
    if (is_sent && is_resend) context_.counters.resent_fragments.add();
    if (!is_sent && has_required_fragments(group)) return std::exchange(group.on_durable, nullptr)();
  }
}

// A record waits for its slowest fragment, and on a local drive that is mostly one behind a round of home writes. So
// the member with the fewest outstanding home bytes comes first, unless over half of its journal is in use. Equal
// members take turns from `first_member` on (journal/fragment-placement.md).
uint32_t FragmentWriter::choose_member(BitMask candidates, uint32_t first_member, bool is_local) const {
  const Layout& layout = context_.layout;
  const BitMask wrapped = BitMask::make_prefix(first_member);
  std::optional<uint32_t> best_member;
  std::pair<uint32_t, uint64_t> best_cost;
  for (const BitMask members : {candidates - wrapped, candidates & wrapped}) {
    for (const uint32_t member : members) {
      if (!is_local) return member;
      const std::pair cost(std::max(space_.get_used_segment_count(member), layout.segment_count / 2),
                           get_outstanding_home_bytes(sessions_.get_statistics(member)));
      if (!best_member || cost < best_cost) std::tie(best_member, best_cost) = std::pair(member, cost);
    }
  }
  return best_member.value();
}

bool FragmentWriter::try_send_fragment(Group& group, uint32_t index, BitMask candidates, TimePoint now) {
  const uint32_t member_count = context_.layout.get_member_count();
  FragmentHeader& header = group.header;
  candidates = candidates - group.used_members;
  if (candidates.is_empty()) return false;
  const bool is_local = channels_.are_members_local();
  const bool is_narrow = !is_local && 2 * group.fragments.size() <= member_count;
  const uint32_t first_member =
      is_narrow ? (now.time_since_epoch() / kPlacementInterval + stream_ / 2) * group.fragments.size() % member_count
                : next_member_;
  std::optional<FragmentPlacement> placement;
  while (!placement && !candidates.is_empty()) {
    const uint32_t member = choose_member(candidates, first_member, is_local);
    candidates.erase(member);
    placement = space_.place_fragment(member, header, group.options.segment_floor);
  }
  if (!placement) return false;
  if (!is_narrow) next_member_ = (placement->member + 1) % member_count;
  group.used_members.insert(placement->member);
  Fragment& fragment = group.fragments[index];
  // A repeated attempt does not depend on the helper, which may be what was late.
  const bool is_helped = group.options.helper_channels != nullptr && fragment.attempt_time == TimePoint::min();
  ++fragment.attempt_count;
  fragment.attempt_time = now;

  header.index = index;
  header.payload_checksum = fragment.checksum;
  std::copy_n(group.slices.begin() + index * header.slice.size(), header.slice.size(), header.slice.begin());
  Attempt& attempt = attempt_queues_[placement->member].attempts.emplace_back(header.group, index,
                                                                              placement->session_id, std::nullopt);
  channels_.submit_through(is_helped ? *group.options.helper_channels : channels_, placement->member,
                           placement->session_id,
                           make_fragment_write(context_.hash, header, group.get_fragment_blocks(index), *placement),
                           [this, &attempt, placement = *placement](const Status& status, MemberIo&) {
                             space_.finish_write(placement, status.ok());
                             attempt.is_successful = status.ok();
                             finish_attempts(placement.member);
                           });
  return true;
}

void FragmentWriter::finish_attempts(uint32_t member) {
  AttemptQueue& queue = attempt_queues_[member];
  while (!queue.attempts.empty() && queue.attempts.front().is_successful.has_value()) {
    const Attempt attempt = queue.attempts.front();
    queue.attempts.pop_front();
    if (!*attempt.is_successful) queue.broken_session_id = attempt.session_id;
    if (attempt.group < first_group_) continue;
    Group& group = groups_[attempt.group - first_group_];
    if (!group.on_durable) continue;
    Fragment& fragment = group.fragments[attempt.index];
    --fragment.attempt_count;
    if (attempt.session_id == queue.broken_session_id || fragment.is_durable) {
      group.used_members.erase(member);
      const TimePoint now = get_time();
      if (!fragment.is_durable) send_fragments(group, get_responsive_members(channels_, now), now);
      continue;
    }
    fragment.is_durable = true;
    if (++group.durable_count == group.fragments.size()) {
      std::exchange(group.on_durable, nullptr)();
    } else if (has_required_fragments(group) && std::ranges::none_of(group.fragments, &Fragment::attempt_count)) {
      const TimePoint now = get_time();
      send_fragments(group, get_responsive_members(channels_, now), now);
    }
  }
  remove_durable_groups();
}

void FragmentWriter::remove_durable_groups() {
  for (; !groups_.empty() && !groups_.front().on_durable; ++first_group_) {
    spare_slices_ = std::move(groups_.front().slices);
    groups_.pop_front();
  }
}

}  // namespace ecvol
