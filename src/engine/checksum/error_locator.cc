// The stored blocks differ from a codeword only at some positions if, and only if, the columns of the parity-check
// matrix at those positions span the syndrome of every byte offset. The columns of any `checks.get_count()` positions
// are linearly independent, because the code is MDS.
#include "engine/checksum/error_locator.h"

#include <isa-l/erasure_code.h>

#include <algorithm>

#include "engine/checksum/row_solver.h"

namespace ecvol {
namespace {

// One element of GF(2^8) for each check position.
using Syndrome = std::array<uint8_t, kMaxParityCount>;

// The span of some syndromes.
class SyndromeSpan {
 public:
  uint32_t get_rank() const { return rank_; }
  bool contains_syndrome(const Syndrome& syndrome) const { return reduce_syndrome(syndrome) == Syndrome{}; }
  void add_syndrome(Syndrome syndrome) {
    syndrome = reduce_syndrome(syndrome);
    const size_t pivot = std::ranges::find_if(syndrome, std::identity()) - syndrome.begin();
    if (pivot == syndrome.size()) return;
    const uint8_t factor = gf_inv(syndrome[pivot]);
    for (uint8_t& element : syndrome) element = gf_mul(element, factor);
    basis_[pivot] = syndrome;
    ++rank_;
  }

 private:
  Syndrome reduce_syndrome(Syndrome syndrome) const {
    for (size_t pivot = 0; pivot < basis_.size(); ++pivot) {
      const uint8_t factor = syndrome[pivot];
      if (factor == 0 || basis_[pivot][pivot] == 0) continue;
      for (size_t index = pivot; index < syndrome.size(); ++index)
        syndrome[index] ^= gf_mul(factor, basis_[pivot][index]);
    }
    return syndrome;
  }

  std::array<Syndrome, kMaxParityCount> basis_{};  // Element i is zero, or starts with i zeros and a one.
  uint32_t rank_ = 0;
};

// Gaussian elimination on the blocks of differences finds at most one byte offset for each, whose syndromes span all.
SyndromeSpan compute_syndrome_span(const CodewordBuffers& stored, BitMask checks, const CodewordBuffers& decoded) {
  std::array<std::array<uint8_t, kBlockSize>, kMaxParityCount> differences;
  size_t count = 0;
  for (const uint32_t position : checks) {
    std::transform(stored[position], stored[position] + kBlockSize, decoded[position], differences[count++].begin(),
                   std::bit_xor<uint8_t>());
  }
  SyndromeSpan span;
  for (size_t index = 0; index < count; ++index) {
    const auto& pivot_block = differences[index];
    const size_t offset = std::ranges::find_if(pivot_block, std::identity()) - pivot_block.begin();
    if (offset == kBlockSize) continue;
    Syndrome syndrome{};
    for (size_t element = 0; const uint32_t position : checks)
      syndrome[element++] = stored[position][offset] ^ decoded[position][offset];
    span.add_syndrome(syndrome);
    for (auto& block : std::span(differences).first(count).subspan(index + 1)) {
      const uint8_t factor = gf_mul(block[offset], gf_inv(pivot_block[offset]));
      std::array<uint8_t, 256> products;
      for (size_t value = 0; value < products.size(); ++value) products[value] = gf_mul(factor, value);
      for (size_t byte = offset; byte < kBlockSize; ++byte) block[byte] ^= products[pivot_block[byte]];
    }
  }
  return span;
}

// By position.
std::array<Syndrome, kMaxMemberCount> compute_check_columns(const ErasureCode& code, BitMask sources, BitMask checks) {
  std::array<Syndrome, kMaxMemberCount> columns{};
  const std::vector<uint8_t> coefficients = code.compute_coefficients(sources, checks);
  auto coefficient = coefficients.begin();
  for (size_t element = 0; const uint32_t check : checks) {
    for (const uint32_t source : sources) columns[source][element] = *coefficient++;
    columns[check][element++] = 1;
  }
  return columns;
}

}  // namespace

std::vector<BitMask> list_error_patterns(const ErasureCode& code, const CodewordBuffers& stored, BitMask sources,
                                         BitMask checks, const CodewordBuffers& decoded) {
  const uint32_t check_count = checks.get_count();
  ECVOL_CHECK(check_count <= kMaxParityCount, check_count);
  const SyndromeSpan syndromes = compute_syndrome_span(stored, checks, decoded);
  if (syndromes.get_rank() == check_count) return {};
  const std::array<Syndrome, kMaxMemberCount> columns = compute_check_columns(code, sources, checks);
  const BitMask positions = sources | checks;
  // If the errors are linearly independent, their columns lie in the span. Every other pattern then includes them.
  BitMask spanned;
  for (const uint32_t position : positions) {
    if (syndromes.contains_syndrome(columns[position])) spanned.insert(position);
  }
  if (spanned.get_count() == syndromes.get_rank()) return {spanned};

  std::vector<BitMask> patterns;
  for (uint32_t error_count = syndromes.get_rank() + 1; error_count < check_count; ++error_count) {
    visit_subsets(positions, error_count, [&](BitMask pattern) {
      if (std::ranges::any_of(patterns, [&](BitMask smaller) { return pattern.contains_all(smaller); })) return true;
      SyndromeSpan span = syndromes;
      for (const uint32_t position : pattern) span.add_syndrome(columns[position]);
      if (span.get_rank() == error_count) patterns.push_back(pattern);
      return true;
    });
  }
  return patterns;
}

}  // namespace ecvol
