#include "engine/catalog/catalog_arbiter.h"

#include <algorithm>
#include <cstring>

#include "engine/catalog/catalog_format.h"
#include "engine/checksum/row_solver.h"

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

uint32_t count_supporting_members(const Candidates& candidates, const Block& block) {
  BitMask members;
  for (const RowDecodings::Candidate& candidate : candidates) {
    if (has_same_content(candidate.block, block)) members = members | candidate.members;
  }
  return members.get_count();
}

// 0 for a block of zeros, and nothing for any other block without a block header.
std::optional<uint64_t> get_generation(uint64_t index, const Block& block) {
  return is_all_zero(block.get_bytes()) ? 0 : verify_block_header(index, block);
}

// Null unless a candidate of at least `min_member_count` members has a generation.
Block find_newest_block(uint64_t index, const Candidates& candidates, uint32_t min_member_count) {
  Block best;
  std::optional<uint64_t> best_generation;
  for (const RowDecodings::Candidate& candidate : candidates) {
    const std::optional<uint64_t> generation = get_generation(index, candidate.block);
    if (generation > best_generation && count_supporting_members(candidates, candidate.block) >= min_member_count)
      std::tie(best, best_generation) = std::pair(candidate.block, generation);
  }
  return best;
}

// Fills `decoded` for the `targets`, and returns those of them whose stored block differs.
BitMask decode_positions(const Context& context, const CatalogRow& row, BitMask sources, BitMask targets,
                         std::array<Block, kMaxMemberCount>& decoded) {
  CodewordBuffers buffers{};
  for (const uint32_t position : sources) buffers[position] = row.blocks[position].data();
  for (const uint32_t position : targets) buffers[position] = (decoded[position] = Block::allocate()).data();
  if (!targets.is_empty()) context.code.compute_positions(kBlockSize, sources, buffers, targets, buffers);
  BitMask differing;
  for (const uint32_t position : targets& row.present) {
    if (!has_same_content(decoded[position], row.blocks[position])) differing.insert(position);
  }
  return differing;
}

}  // namespace

bool has_same_content(const Block& first, const Block& second) {
  return first.data() == second.data() || std::memcmp(first.data(), second.data(), kBlockSize) == 0;
}

// A wide row has thousands of codewords, so those with the fewest wrong data blocks come first.
RowDecodings::RowDecodings(const Context& context, const CatalogRow& row) : context_(context), row_(row) {
  const uint32_t data_count = context.layout.data_count;
  if (row.present.get_count() < data_count) return;
  const BitMask data = row.present & context.layout.get_data_positions();
  const uint32_t spare_count = row.present.get_count() - data_count;
  min_other_fault_count_ = spare_count + 1;
  if (is_row_consistent(context, row)) {
    codewords_.push_back(decode_codeword(row.present.take_lowest(data_count)));
    return;
  }
  uint32_t min_fault_count = UINT32_MAX;
  for (uint32_t wrong_count = 0; wrong_count <= spare_count; ++wrong_count) {
    // Two codewords differ in more blocks than the row has spare ones. Those with one wrong data block always count,
    // because that block and all but one parity may have lost the same write.
    if (wrong_count > 1 && min_fault_count <= spare_count / 2) {
      min_other_fault_count_ = spare_count + 1 - min_fault_count;
      return;
    }
    visit_subsets(data, wrong_count, [&](BitMask wrong) {
      visit_subsets(row.present - data, data_count - (data - wrong).get_count(), [&](BitMask parities) {
        codewords_.push_back(decode_codeword((data - wrong) | parities));
        min_fault_count = std::min(min_fault_count, codewords_.back().fault_count);
        return true;
      });
      return true;
    });
  }
}

RowDecodings::Codeword RowDecodings::decode_codeword(BitMask sources) const {
  const Layout& layout = context_.layout;
  std::array<Block, kMaxMemberCount> decoded;
  const BitMask differing =
      decode_positions(context_, row_, sources, (row_.present | layout.get_data_positions()) - sources, decoded);
  const BitMask agreeing = row_.present - differing;
  Codeword codeword{.fault_count = differing.get_count(), .is_confirmed = true};
  for (const uint32_t position : agreeing& layout.get_parity_positions())
    codeword.parity_members.insert(layout.get_member(row_.row, position));
  const uint64_t copy_row = row_.row % (layout.get_catalog_extent_count() * layout.get_extent_row_count());
  for (const uint32_t position : layout.get_data_positions() - agreeing) {
    codeword.is_confirmed &= agreeing.get_count() > layout.data_count ||
                             get_generation(layout.get_address({copy_row, position}), decoded[position]).has_value();
    codeword.differences.push_back({position, decoded[position]});
  }
  return codeword;
}

Candidates RowDecodings::list_candidates(uint32_t position) const {
  if (row_.lost.contains(position)) return {};
  Candidates candidates;
  std::optional<uint32_t> stored_fault_count;
  BitMask stored_members = BitMask::make_single(context_.layout.get_member(row_.row, position));
  if (codewords_.empty() && row_.present.contains(position)) stored_fault_count = 0;
  for (const Codeword& codeword : codewords_) {
    const auto difference = std::ranges::find(codeword.differences, position, &PositionBlock::position);
    if (difference != codeword.differences.end()) {
      candidates.push_back({difference->block, codeword.fault_count, codeword.parity_members});
    } else {
      stored_fault_count = std::min(codeword.fault_count, stored_fault_count.value_or(UINT32_MAX));
      if (codeword.is_confirmed) stored_members = stored_members | codeword.parity_members;
    }
  }
  if (stored_fault_count) candidates.push_back({row_.blocks[position], *stored_fault_count, stored_members});
  return candidates;
}

uint32_t RowDecodings::get_min_other_fault_count(uint32_t position) const {
  if (row_.lost.contains(position)) return 0;
  if (codewords_.empty()) return row_.present.contains(position) ? 1 : 0;
  return min_other_fault_count_;
}

bool is_row_consistent(const Context& context, const CatalogRow& row) {
  if (row.present.get_count() <= context.layout.data_count) return true;
  const BitMask sources = row.present.take_lowest(context.layout.data_count);
  std::array<Block, kMaxMemberCount> decoded;
  return decode_positions(context, row, sources, row.present - sources, decoded).is_empty();
}

BitMask find_wrong_positions(const Context& context, const CatalogRow& row, const std::vector<Block>& data) {
  const Layout& layout = context.layout;
  std::vector<Block> expected = data;
  while (expected.size() < layout.get_member_count()) expected.push_back(Block::allocate());
  CodewordBuffers buffers{};
  for (const uint32_t position : layout.get_all_members()) buffers[position] = expected[position].data();
  context.code.compute_positions(kBlockSize, layout.get_data_positions(), buffers, layout.get_parity_positions(),
                                 buffers);
  BitMask wrong_positions;
  for (const uint32_t position : row.present) {
    if (!has_same_content(row.blocks[position], expected[position])) wrong_positions.insert(position);
  }
  return wrong_positions;
}

CatalogChoice choose_catalog_block(uint64_t index, uint32_t position, const RowDecodings& first,
                                   const RowDecodings& second, bool have_all_blocks_headers, uint32_t parity_count) {
  const Candidates first_candidates = first.list_candidates(position);
  const Candidates second_candidates = second.list_candidates(position);
  Candidates candidates = first_candidates;
  candidates.insert(candidates.end(), second_candidates.begin(), second_candidates.end());

  const auto make_choice = [&](const Block& block) {
    return CatalogChoice{block, count_supporting_members(candidates, block) > 1};
  };
  if (const Block newest = find_newest_block(index, candidates, 1); newest && !is_all_zero(newest.get_bytes())) {
    if (const CatalogChoice choice = make_choice(newest); choice.is_confirmed) return choice;
    // A reused disk may still have the block of its former set.
    const Block certain = find_newest_block(index, candidates, parity_count + 1);
    return make_choice(certain ? certain : newest);
  }
  const auto is_zero = [](const RowDecodings::Candidate& candidate) {
    return is_all_zero(candidate.block.get_bytes());
  };
  if (have_all_blocks_headers && std::ranges::any_of(first_candidates, is_zero) &&
      std::ranges::any_of(second_candidates, is_zero)) {
    return make_choice(Block::get_zero_block());
  }

  const uint32_t first_other_count = first.get_min_other_fault_count(position);
  const uint32_t second_other_count = second.get_min_other_fault_count(position);
  // One block alone verifies nothing.
  if (first_other_count + second_other_count < 2) return {};
  Block best;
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
  if (is_ambiguous || !best) return {};
  CatalogChoice choice = make_choice(best);
  for (const RowDecodings::Candidate& candidate : first_candidates) {
    if (!has_same_content(best, candidate.block) && count_supporting_members(second_candidates, candidate.block) != 0)
      choice.alternatives.push_back(candidate.block);
  }
  return choice;
}

}  // namespace ecvol
