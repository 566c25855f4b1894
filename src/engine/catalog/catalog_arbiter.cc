#include "engine/catalog/catalog_arbiter.h"

#include <algorithm>
#include <cstring>

#include "engine/catalog/catalog_format.h"

namespace ecvol {
namespace {

using Candidates = std::vector<RowDecodings::Candidate>;

uint32_t get_fault_count(const Candidates& candidates, const Block& block, uint32_t other_fault_count) {
  uint32_t fault_count = other_fault_count;
  for (const RowDecodings::Candidate& candidate : candidates) {
    if (candidate.fault_count < fault_count && has_same_content(candidate.block, block))
      fault_count = candidate.fault_count;
  }
  return fault_count;
}

}  // namespace

bool has_same_content(const Block& first, const Block& second) {
  return first.data() == second.data() || std::memcmp(first.data(), second.data(), kBlockSize) == 0;
}

RowDecodings::RowDecodings(const Context& context, const CatalogRow& row) : context_(context), row_(row) {
  if (row.present.get_count() < context.layout.data_count) return;
  Codeword codeword = decode_codeword(row.present.take_lowest(context.layout.data_count));
  if (codeword.fault_count == 0) {
    codewords_.push_back(std::move(codeword));
  } else {
    add_codewords(row.present, row.present);
  }
}

void RowDecodings::add_codewords(BitMask sources, BitMask removable) {
  if (sources.get_count() == context_.layout.data_count) return codewords_.push_back(decode_codeword(sources));
  for (const uint32_t position : removable) {
    removable.erase(position);
    add_codewords(sources - BitMask::make_single(position), removable);
  }
}

RowDecodings::Codeword RowDecodings::decode_codeword(BitMask sources) const {
  const BitMask targets = (row_.present | context_.layout.get_data_positions()) - sources;
  std::array<Block, kMaxMemberCount> decoded;
  CodewordBuffers buffers{};
  for (const uint32_t position : sources) buffers[position] = row_.blocks[position].data();
  for (const uint32_t position : targets) {
    decoded[position] = Block::allocate();
    buffers[position] = decoded[position].data();
  }
  if (!targets.is_empty()) context_.code.compute_positions(kBlockSize, sources, buffers, targets, buffers);
  Codeword codeword;
  for (const uint32_t position : targets) {
    const bool is_present = row_.present.contains(position);
    if (is_present && has_same_content(decoded[position], row_.blocks[position])) continue;
    codeword.fault_count += is_present ? 1 : 0;
    if (position < context_.layout.data_count) codeword.differences.push_back({position, decoded[position]});
  }
  return codeword;
}

Candidates RowDecodings::list_candidates(uint32_t position) const {
  if (row_.lost.contains(position)) return {};
  Candidates candidates;
  std::optional<uint32_t> stored_fault_count;
  if (codewords_.empty() && row_.present.contains(position)) stored_fault_count = 0;
  for (const Codeword& codeword : codewords_) {
    const auto difference = std::ranges::find(codeword.differences, position, &PositionBlock::position);
    if (difference != codeword.differences.end()) {
      candidates.push_back({difference->block, codeword.fault_count});
    } else {
      stored_fault_count = std::min(codeword.fault_count, stored_fault_count.value_or(UINT32_MAX));
    }
  }
  if (stored_fault_count) candidates.push_back({row_.blocks[position], *stored_fault_count});
  return candidates;
}

uint32_t RowDecodings::get_min_other_fault_count(uint32_t position) const {
  if (row_.lost.contains(position)) return 0;
  if (codewords_.empty()) return row_.present.contains(position) ? 1 : 0;
  return row_.present.get_count() - context_.layout.data_count + 1;
}

BitMask RowDecodings::find_wrong_positions(const std::vector<Block>& data) const {
  const Layout& layout = context_.layout;
  std::vector<Block> expected = data;
  while (expected.size() < layout.get_member_count()) expected.push_back(Block::allocate());
  CodewordBuffers buffers{};
  for (const uint32_t position : layout.get_all_members()) buffers[position] = expected[position].data();
  context_.code.compute_positions(kBlockSize, layout.get_data_positions(), buffers, layout.get_parity_positions(),
                                  buffers);
  BitMask wrong_positions;
  for (const uint32_t position : row_.present) {
    if (!has_same_content(row_.blocks[position], expected[position])) wrong_positions.insert(position);
  }
  return wrong_positions;
}

Block choose_catalog_block(uint64_t index, uint32_t position, const RowDecodings& first, const RowDecodings& second,
                           bool have_all_blocks_headers) {
  const Candidates first_candidates = first.list_candidates(position);
  const Candidates second_candidates = second.list_candidates(position);
  Candidates candidates = first_candidates;
  candidates.insert(candidates.end(), second_candidates.begin(), second_candidates.end());

  Block best;
  std::optional<uint64_t> best_generation;
  for (const RowDecodings::Candidate& candidate : candidates) {
    const std::optional<uint64_t> generation = verify_block_header(index, candidate.block);
    if (generation > best_generation) std::tie(best, best_generation) = std::pair(candidate.block, generation);
  }
  if (best) return best;
  const auto is_zero = [](const RowDecodings::Candidate& candidate) {
    return is_all_zero(candidate.block.get_bytes());
  };
  if (have_all_blocks_headers && std::ranges::any_of(first_candidates, is_zero) &&
      std::ranges::any_of(second_candidates, is_zero)) {
    return Block::get_zero_block();
  }

  const uint32_t first_other_count = first.get_min_other_fault_count(position);
  const uint32_t second_other_count = second.get_min_other_fault_count(position);
  // One block alone verifies nothing.
  if (first_other_count + second_other_count < 2) return {};
  uint32_t best_fault_count = first_other_count + second_other_count;
  bool is_ambiguous = false;
  for (const RowDecodings::Candidate& candidate : candidates) {
    if (candidate.fault_count > best_fault_count) continue;
    const uint32_t fault_count = get_fault_count(first_candidates, candidate.block, first_other_count) +
                                 get_fault_count(second_candidates, candidate.block, second_other_count);
    if (fault_count < best_fault_count) {
      best = candidate.block;
      best_fault_count = fault_count;
      is_ambiguous = false;
    } else if (fault_count == best_fault_count && best && !has_same_content(best, candidate.block)) {
      is_ambiguous = true;
    }
  }
  return is_ambiguous ? Block() : best;
}

}  // namespace ecvol
