#include "engine/format/erasure_code.h"

#include <absl/container/flat_hash_map.h>
#include <isa-l/erasure_code.h>

#include <algorithm>
#include <tuple>

namespace ecvol {
namespace {

constexpr size_t kMaxCachedTableCount = 4096;
constexpr size_t kTableBytesPerCoefficient = 32;

CodewordBuffers gather_buffers(const CodewordBuffers& buffers, BitMask positions) {
  CodewordBuffers gathered;
  size_t count = 0;
  for (const uint32_t position : positions) gathered[count++] = buffers[position];
  return gathered;
}

// Returns the tables for the matrix that `compute_matrix` makes, with `width` columns. A Cauchy row does not depend on
// the parity count, so `key` identifies the matrix. Each caller has a cache of its own.
template <typename Key, typename Function>
uint8_t* get_cached_tables(const Key& key, uint32_t width, Function compute_matrix) {
  thread_local absl::flat_hash_map<Key, std::vector<uint8_t>> cache;
  if (cache.size() >= kMaxCachedTableCount) cache.clear();
  std::vector<uint8_t>& tables = cache[key];
  if (tables.empty()) {
    std::vector<uint8_t> matrix = compute_matrix();
    tables.resize(matrix.size() * kTableBytesPerCoefficient);
    ec_init_tables(static_cast<int>(width), static_cast<int>(matrix.size() / width), matrix.data(), tables.data());
  }
  return tables.data();
}

}  // namespace

void ErasureCode::compute_positions(size_t length, BitMask sources, const CodewordBuffers& inputs, BitMask targets,
                                    const CodewordBuffers& outputs) const {
  if (targets.is_empty()) return;
  ec_encode_data(static_cast<int>(length), static_cast<int>(data_count_), static_cast<int>(targets.get_count()),
                 get_tables(sources, targets), gather_buffers(inputs, sources).data(),
                 gather_buffers(outputs, targets).data());
}

void ErasureCode::add_to_parity(uint32_t data_position, const uint8_t* data, BitMask parities,
                                const CodewordBuffers& buffers) const {
  if (parities.is_empty()) return;
  ec_encode_data_update(kBlockSize, static_cast<int>(data_count_), static_cast<int>(parities.get_count()),
                        static_cast<int>(data_position), get_tables(BitMask::make_prefix(data_count_), parities),
                        const_cast<uint8_t*>(data), gather_buffers(buffers, parities).data());
}

void ErasureCode::add_to_sums(size_t length, BitMask sources, std::optional<uint32_t> target, uint32_t position,
                              const uint8_t* data, CodewordBuffers& sums) const {
  const uint32_t width = sources.get_count();
  uint8_t* const tables = get_cached_tables(std::tuple(data_count_, sources.bits, target), width,
                                            [&] { return compute_sum_coefficients(sources, target); });
  ec_encode_data_update(static_cast<int>(length), static_cast<int>(width),
                        static_cast<int>(width - data_count_ + (target ? 1 : 0)),
                        static_cast<int>((sources & BitMask::make_prefix(position)).get_count()), tables,
                        const_cast<uint8_t*>(data), sums.data());
}

uint8_t* ErasureCode::get_tables(BitMask sources, BitMask targets) const {
  ECVOL_CHECK(sources.get_count() == data_count_);
  return get_cached_tables(std::pair(sources.bits, targets.bits), data_count_,
                           [&] { return compute_coefficients(sources, targets); });
}

std::vector<uint8_t> ErasureCode::compute_sum_coefficients(BitMask sources, std::optional<uint32_t> target) const {
  const BitMask base = sources.take_lowest(data_count_);
  std::vector<uint8_t> matrix;
  const auto add_row = [&](uint32_t position, bool is_syndrome) {
    std::ranges::copy(compute_coefficients(base, BitMask::make_single(position)), std::back_inserter(matrix));
    for (const uint32_t spare : sources - base) matrix.push_back(is_syndrome && spare == position ? 1 : 0);
  };
  for (const uint32_t spare : sources - base) add_row(spare, true);
  if (target) add_row(*target, false);
  return matrix;
}

std::vector<uint8_t> ErasureCode::compute_coefficients(BitMask sources, BitMask targets) const {
  const size_t width = data_count_;
  std::vector<uint8_t> generator((width + parity_count_) * width);
  gf_gen_cauchy1_matrix(generator.data(), static_cast<int>(width + parity_count_), static_cast<int>(width));
  std::vector<uint8_t> source_rows;
  for (const uint32_t source : sources) std::copy_n(&generator[source * width], width, std::back_inserter(source_rows));
  std::vector<uint8_t> inverse(width * width);
  ECVOL_CHECK(gf_invert_matrix(source_rows.data(), inverse.data(), static_cast<int>(width)) == 0);

  std::vector<uint8_t> coefficients;
  for (const uint32_t target : targets) {
    for (size_t column = 0; column < width; ++column) {
      uint8_t sum = 0;
      for (size_t index = 0; index < width; ++index) {
        sum ^= gf_mul(generator[target * width + index], inverse[index * width + column]);
      }
      coefficients.push_back(sum);
    }
  }
  return coefficients;
}

}  // namespace ecvol
