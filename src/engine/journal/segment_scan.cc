#include "engine/journal/segment_scan.h"

#include <algorithm>
#include <map>

namespace ecvol {
namespace {

constexpr size_t kConcurrentChainCount = 8;
// How far the scan looks for the next header behind a damaged one, and so behind the end of every chain. It covers a
// mirror of the largest data record.
constexpr uint32_t kMaxGapBlockCount = 129;

bool is_unreadable(const Block& block) {
  return !block;
}

}  // namespace

std::vector<uint32_t> list_stream_journals(uint32_t stream, size_t journal_count) {
  if (stream < journal_count) return {stream};
  std::vector<uint32_t> journals;
  for (uint32_t journal = 0; journal < journal_count; journal += 2) journals.push_back(journal);
  return journals;
}

std::optional<FragmentHeader> SegmentScan::decode_header(const Block& block, uint64_t offset) const {
  return block ? decode_fragment_header(hash_, block, disk_uuid_, offset, layout_) : std::nullopt;
}

bool SegmentScan::is_in_live_term(const FragmentHeader& header) const {
  return std::ranges::any_of(list_stream_journals(header.stream, states_.size()), [&](uint32_t journal) {
    return header.term >= states_[journal].oldest_term && header.term <= states_[journal].term;
  });
}

// If the two copies differ, one is left from the segment's previous use, whose chain has only trimmed records.
void SegmentScan::add_segment_start(uint32_t segment, const Block& first_block, const Block& entry) {
  has_unknown_segment_ |= !first_block && !entry;
  std::optional<FragmentHeader> first = decode_header(first_block, layout_.get_segment_offset(segment));
  std::optional<FragmentHeader> copy = decode_header(entry, map_.get_entry_offset(segment));
  const bool is_same = first && copy && first->position.segment_nonce == copy->position.segment_nonce;
  const bool has_corrupt_copy = !is_same && first_block && entry;
  if (first && is_in_live_term(*first)) live_segments_.push_back({segment, *std::move(first), has_corrupt_copy});
  if (copy && !is_same && is_in_live_term(*copy))
    live_segments_.push_back({segment, *std::move(copy), has_corrupt_copy});
}

Task<Status> SegmentScan::find_live_segments() {
  const uint32_t segment_count = map_.get_segment_count();
  std::vector<ByteRange> ranges;
  ranges.reserve(segment_count + 1);
  for (uint32_t segment = 0; segment < segment_count; ++segment)
    ranges.push_back({layout_.get_segment_offset(segment), kBlockSize});
  if (map_.has_table()) ranges.push_back({map_.get_entry_offset(0), static_cast<uint32_t>(segment_count * kBlockSize)});
  const Result<std::vector<Block>> blocks = co_await reader_.read_ranges(std::move(ranges));
  if (!blocks.ok()) co_return blocks.status();
  for (uint32_t segment = 0; segment < segment_count; ++segment)
    add_segment_start(segment, (*blocks)[segment], map_.has_table() ? (*blocks)[segment_count + segment] : Block());

  // By stream and term: the highest serial of a segment whose predecessors are trimmed.
  std::map<std::pair<uint32_t, uint64_t>, uint64_t> first_serials;
  for (const SegmentStart& start : live_segments_) {
    const ChainPosition& position = start.header.position;
    uint64_t& first_serial = first_serials[{start.header.stream, start.header.term}];
    if (position.earlier_ends.is_trimmed(states_)) first_serial = std::max(first_serial, position.segment_serial);
  }
  std::erase_if(live_segments_, [&](const SegmentStart& start) {
    return start.header.position.segment_serial < first_serials[{start.header.stream, start.header.term}];
  });
  co_return Status{};
}

const SegmentStart* SegmentScan::find_next_segment(const SegmentStart& start) const {
  const SegmentStart* next = nullptr;
  for (const SegmentStart& other : live_segments_) {
    const uint64_t serial = other.header.position.segment_serial;
    if (other.header.stream == start.header.stream && other.header.term == start.header.term &&
        serial > start.header.position.segment_serial &&
        (next == nullptr || serial < next->header.position.segment_serial)) {
      next = &other;
    }
  }
  return next;
}

Task<Status> SegmentScan::read_fragments(const FragmentHandler& handler) {
  for (size_t first = 0; first < live_segments_.size(); first += kConcurrentChainCount) {
    std::vector<Task<Status>> reads;
    for (size_t index = first; index < std::min(live_segments_.size(), first + kConcurrentChainCount); ++index) {
      reads.push_back(read_chain(live_segments_[index], handler));
    }
    ECVOL_CO_RETURN_IF_ERROR(co_await run_all_checked(std::move(reads)));
  }
  co_return Status{};
}

Task<Status> SegmentScan::extend_blocks(uint32_t segment, std::vector<Block>& blocks, uint32_t block_count) {
  const uint64_t end =
      std::min<uint64_t>(round_up(block_count, BlockReader::kMaxRequestBlockCount), layout_.segment_block_count);
  if (end <= blocks.size()) co_return Status{};
  Result<std::vector<Block>> more = co_await reader_.read_range(
      layout_.get_segment_offset(segment) + blocks.size() * kBlockSize, end - blocks.size());
  if (more.ok()) std::ranges::move(*more, std::back_inserter(blocks));
  co_return more.status();
}

Task<Status> SegmentScan::read_chain(const SegmentStart& start, const FragmentHandler& handler) {
  const uint64_t segment_offset = layout_.get_segment_offset(start.segment);
  const bool is_current_term = start.header.term == states_.front().term;
  std::vector<Block> blocks;
  const auto decode_chain_header = [&](uint32_t index) {
    std::optional<FragmentHeader> header = decode_header(blocks[index], segment_offset + index * kBlockSize);
    if (header && header->position.segment_nonce != start.header.position.segment_nonce) header.reset();
    return header;
  };
  uint32_t corruption_count = start.has_corrupt_copy ? 1 : 0;
  std::optional<FragmentHeader> header = start.header;
  for (uint32_t index = 0; header;) {
    const uint32_t end = index + 1 + header->get_payload_block_count();
    if (end > layout_.segment_block_count) break;
    ECVOL_CO_RETURN_IF_ERROR(co_await extend_blocks(start.segment, blocks, end + 1));
    std::optional<std::vector<Block>> payload(std::in_place, std::move_iterator(blocks.begin() + index + 1),
                                              std::move_iterator(blocks.begin() + end));
    if (std::ranges::any_of(*payload, is_unreadable)) {
      if (is_current_term) {
        for (const RecordHeader& record : header->records)
          unreadable_records_.emplace_back(record.journal, record.sequence);
      }
      payload.reset();
    } else if (!verify_payload(hash_, *header, *payload)) {
      ++corruption_count;
      payload.reset();
    }
    handler({start.segment, *std::move(header), std::move(payload), corruption_count});
    if (end == layout_.segment_block_count) break;
    index = end;
    header = decode_chain_header(index);
    if (header) continue;

    ECVOL_CO_RETURN_IF_ERROR(co_await extend_blocks(start.segment, blocks, end + kMaxGapBlockCount + 1));
    while (!header && ++index < blocks.size()) header = decode_chain_header(index);
    if (blocks[end]) {
      ++corruption_count;
    } else if (is_current_term) {
      Gap& gap = gaps_.emplace_back(start.header.stream);
      // Only a set without a table has headers of format version 1.
      if (header && map_.has_table()) {
        gap.ends = header->position.earlier_ends;
      } else if (const SegmentStart* const next = find_next_segment(start)) {
        gap.ends = next->header.position.earlier_ends;
      }
    }
  }
  co_return Status{};
}

bool SegmentScan::may_hide_record(uint32_t journal, uint64_t sequence) const {
  return has_unknown_segment_ || std::ranges::count(unreadable_records_, std::pair(journal, sequence)) != 0 ||
         std::ranges::any_of(gaps_, [&](const Gap& gap) {
           return gap.ends ? sequence < gap.ends->get_end(journal)
                           : std::ranges::count(list_stream_journals(gap.stream, states_.size()), journal) != 0;
         });
}

}  // namespace ecvol
