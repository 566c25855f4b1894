#include "engine/journal/journal_maintenance.h"

#include <algorithm>

#include "engine/journal/block_reader.h"

namespace ecvol {
namespace {

// Frequent requests, as from trims, keep a disk erasing for at most a fifth of the time.
constexpr int kErasurePauseFactor = 4;

// `blocks` start at the segment's first block, and the table entry follows the segment. Unreadable ones are null.
uint64_t count_corrupt_blocks(const Context& context, SegmentMap map, const ClaimedSegment& claimed,
                              std::span<const Block> blocks) {
  const Layout& layout = context.layout;
  const SegmentContent& content = claimed.content;
  if (content.kind == SegmentContent::Kind::kUnknown) return 0;
  if (content.kind == SegmentContent::Kind::kZeros) {
    return std::ranges::count_if(blocks, [](const Block& block) { return block && !is_all_zero(block.get_bytes()); });
  }
  uint64_t corrupt_count = 0;
  const auto verify_header = [&](const Block& block, uint64_t offset) -> std::optional<FragmentHeader> {
    if (!block) return std::nullopt;
    std::optional<FragmentHeader> header =
        decode_fragment_header(context.hash, block, claimed.disk_uuid, offset, layout);
    if (header && header->position.segment_nonce == content.nonce) return header;
    ++corrupt_count;
    return std::nullopt;
  };
  if (map.has_table()) verify_header(blocks[layout.segment_block_count], map.get_entry_offset(claimed.segment));
  for (uint32_t index = 0; index < content.block_count;) {
    const std::optional<FragmentHeader> header =
        verify_header(blocks[index], layout.get_segment_offset(claimed.segment) + index * kBlockSize);
    if (!header) break;
    const std::span<const Block> payload = blocks.subspan(index + 1, header->get_payload_block_count());
    if (std::ranges::all_of(payload, &Block::operator bool) && !verify_payload(context.hash, *header, payload))
      ++corrupt_count;
    index += 1 + payload.size();
  }
  return corrupt_count;
}

}  // namespace

void JournalMaintenance::start() {
  for (const uint32_t member : context_.layout.get_all_members()) context_.scope.get_tasks().spawn(keep_erased(member));
}

Task<bool> JournalMaintenance::run_job(uint32_t member, Session session, SegmentJob job, SegmentHandler handler,
                                       std::function<bool()> can_continue) {
  if (!space_.try_schedule_job(member, session.id, job)) co_return false;
  while (!context_.scope.is_stopped() && sessions_.get_session_id(member) == session.id && can_continue()) {
    if (std::optional<ClaimedSegment> claimed = space_.claim_segment(member, job)) {
      const Status status = co_await run_on(get_channels(member).get_executor(), handler(*claimed));
      space_.release_segment(*claimed, status.ok() ? std::optional(job) : std::nullopt);
    } else if (space_.count_pending_segments(member, job) == 0) {
      co_return true;
    } else {
      co_await context_.scope.sleep_for(context_.options.checkpoint_interval);
    }
  }
  co_return false;
}

Task<> JournalMaintenance::keep_erased(uint32_t member) {
  while (!context_.scope.is_stopped()) {
    const uint64_t ticket = space_.changed.get_ticket();
    const Session session = sessions_.get_session(member);
    const std::optional<uint64_t> request_count = space_.get_pending_erasure(member, session.disk_uuid);
    const TimePoint start_time = get_time();
    // A segment that stays in use must not keep later requests from the others.
    const auto is_current = [&] {
      return get_time() < start_time + context_.options.io_timeout ||
             space_.get_pending_erasure(member, session.disk_uuid) == request_count;
    };
    const SegmentHandler handler = [&](ClaimedSegment& claimed) { return erase_segment(session.id, claimed); };
    if (!request_count || !co_await run_job(member, session, SegmentJob::kErase, handler, is_current)) {
      if (!context_.scope.is_stopped()) co_await space_.changed.wait(ticket);
      continue;
    }
    // An older copy of the disk, with the old content, is then recognized (M2).
    if (co_await checkpointer_.wait_until_settled(member, session.id,
                                                  checkpointer_.request_checkpoint(Urgency::kNextInterval))) {
      space_.record_erasure(member, session.disk_uuid, *request_count);
      checkpointer_.request_checkpoint(Urgency::kNextInterval);
    }
    co_await context_.scope.sleep_for(
        std::min(kErasurePauseFactor * (get_time() - start_time), context_.options.io_timeout));
  }
}

Task<Status> JournalMaintenance::erase_segment(SessionId session_id, ClaimedSegment& claimed) {
  std::vector<MemberIo> ios;
  for (const ByteRange& range : space_.get_segment_map().list_ranges(claimed.segment)) {
    ios.push_back({.operation = DiskOperation::kWriteZeroes,
                   .force_unit_access = true,
                   .offset = range.offset,
                   .length = range.length});
  }
  Status result;
  for (const Status& status :
       co_await get_channels(claimed.member).execute_all(claimed.member, session_id, std::move(ios)))
    result.Update(status);
  claimed.content = {result.ok() ? SegmentContent::Kind::kZeros : SegmentContent::Kind::kUnknown};
  co_return result;
}

Task<Status> JournalMaintenance::scrub_segment(SessionId session_id, ClaimedSegment& claimed, uint64_t& damaged_count) {
  const SegmentMap map = space_.get_segment_map();
  BlockReader reader(context_, get_channels(claimed.member), claimed.member, session_id);
  std::vector<Block> blocks;
  for (const ByteRange& range : map.list_ranges(claimed.segment)) {
    for (uint64_t done = 0; done < range.length; done += BlockReader::kMaxRequestBlockCount * kBlockSize) {
      Result<std::vector<Block>> more = co_await reader.read_range(
          range.offset + done,
          std::min<uint64_t>(BlockReader::kMaxRequestBlockCount, (range.length - done) / kBlockSize));
      if (!more.ok()) co_return more.status();
      std::ranges::move(*more, std::back_inserter(blocks));
    }
  }
  const uint64_t unreadable_count = std::ranges::count(blocks, false, &Block::operator bool);
  const uint64_t corrupt_count = count_corrupt_blocks(context_, map, claimed, blocks);
  if (unreadable_count + corrupt_count == 0) co_return Status{};
  sessions_.get_statistics(claimed.member).checksum_error_count += corrupt_count;
  ECVOL_CO_RETURN_IF_ERROR(co_await erase_segment(session_id, claimed));
  damaged_count += unreadable_count + corrupt_count;
  co_return Status{};
}

Task<std::optional<uint64_t>> JournalMaintenance::scrub_regions(std::function<bool()> can_continue) {
  uint64_t damaged_count = 0;
  for (const uint32_t member : context_.layout.get_all_members()) {
    const Session session = sessions_.get_session(member);
    const SegmentHandler handler = [&](ClaimedSegment& claimed) {
      return scrub_segment(session.id, claimed, damaged_count);
    };
    if (!co_await run_job(member, session, SegmentJob::kScrub, handler, can_continue)) co_return std::nullopt;
  }
  co_return damaged_count;
}

}  // namespace ecvol
