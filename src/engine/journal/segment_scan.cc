#include "engine/journal/segment_scan.h"

#include <algorithm>
#include <map>

namespace ecvol {
namespace {
constexpr uint32_t kReadBlockCount = 64;
constexpr size_t kConcurrentChainCount = 8;
}  // namespace

Task<Result<std::vector<Block>>> SegmentScan::read_blocks(uint64_t offset, uint32_t block_count) {
  std::vector<Block> blocks(block_count);
  MemberIo io{.offset = offset};
  for (Block& block : blocks) io.add_block(block = Block::allocate());
  const Status status = co_await channels_.execute(member_, session_.id, std::move(io));
  if (status.ok()) co_return blocks;
  if (!absl::IsDataLoss(status)) co_return status;
  if (block_count == 1) co_return std::vector<Block>(1);
  for (uint32_t index = 0; index < block_count; ++index) {
    Result<std::vector<Block>> single = co_await read_blocks(offset + index * kBlockSize, 1);
    if (!single.ok()) co_return single;
    blocks[index] = single->front();
  }
  co_return blocks;
}

Task<Result<std::vector<SegmentStart>>> SegmentScan::find_live_segments(const std::vector<JournalState>& states) {
  std::vector<Task<Result<std::vector<Block>>>> reads;
  reads.reserve(layout_.segment_count);
  for (uint32_t segment = 0; segment < layout_.segment_count; ++segment) {
    reads.push_back(read_blocks(layout_.get_segment_offset(segment), 1));
  }
  const std::vector<Result<std::vector<Block>>> first_blocks = co_await run_all(std::move(reads));

  std::vector<SegmentStart> starts;
  // By journal and term: the highest segment head that the tail has reached. Segments with a lower one are trimmed.
  std::map<std::pair<uint32_t, uint64_t>, uint64_t> trimmed_heads;
  for (uint32_t segment = 0; segment < layout_.segment_count; ++segment) {
    if (!first_blocks[segment].ok()) co_return first_blocks[segment].status();
    const Block& block = first_blocks[segment]->front();
    is_damaged_ |= !block;
    if (!block) continue;
    std::optional<FragmentHeader> header =
        decode_fragment_header(block, session_.disk_uuid, layout_.get_segment_offset(segment), layout_);
    if (!header || header->journal >= states.size()) continue;
    const JournalState& state = states[header->journal];
    if (header->term < state.oldest_term || header->term > state.term) continue;
    uint64_t& trimmed_head = trimmed_heads[{header->journal, header->term}];
    if (header->segment_head <= state.tail) trimmed_head = std::max(trimmed_head, header->segment_head);
    starts.push_back({segment, *std::move(header)});
  }
  std::erase_if(starts, [&](const SegmentStart& start) {
    return start.header.segment_head < trimmed_heads[{start.header.journal, start.header.term}];
  });
  co_return starts;
}

Task<Status> SegmentScan::read_fragments(const std::vector<SegmentStart>& segments, const FragmentHandler& handler) {
  for (size_t first = 0; first < segments.size(); first += kConcurrentChainCount) {
    std::vector<Task<Status>> reads;
    for (size_t index = first; index < std::min(segments.size(), first + kConcurrentChainCount); ++index) {
      reads.push_back(read_chain(segments[index], handler));
    }
    ECVOL_CO_RETURN_IF_ERROR(co_await run_all_checked(std::move(reads)));
  }
  co_return Status{};
}

Task<Status> SegmentScan::read_chain(const SegmentStart& start, const FragmentHandler& handler) {
  const uint64_t segment_offset = layout_.get_segment_offset(start.segment);
  std::vector<Block> blocks;
  uint32_t position = 0;
  std::optional<FragmentHeader> header = start.header;
  while (header && header->segment_nonce == start.header.segment_nonce) {
    const uint32_t end = position + 1 + header->get_payload_block_count();
    if (end > layout_.segment_block_count) break;
    // The fragment and the next header.
    while (blocks.size() < std::min(end + 1, layout_.segment_block_count)) {
      const Result<std::vector<Block>> more =
          co_await read_blocks(segment_offset + blocks.size() * kBlockSize,
                               std::min<uint32_t>(kReadBlockCount, layout_.segment_block_count - blocks.size()));
      if (!more.ok()) co_return more.status();
      blocks.insert(blocks.end(), more->begin(), more->end());
    }
    std::vector<Block> payload(std::move_iterator(blocks.begin() + position + 1),
                               std::move_iterator(blocks.begin() + end));
    if (std::ranges::any_of(payload, [](const Block& block) { return !block; })) {
      is_damaged_ = true;
    } else if (compute_payload_crc(payload) == header->payload_crc) {
      handler(start.segment, *std::move(header), std::move(payload));
    }
    position = end;
    if (position == layout_.segment_block_count) break;
    is_damaged_ |= !blocks[position];
    if (!blocks[position]) break;
    header =
        decode_fragment_header(blocks[position], session_.disk_uuid, segment_offset + position * kBlockSize, layout_);
  }
  co_return Status{};
}

}  // namespace ecvol
