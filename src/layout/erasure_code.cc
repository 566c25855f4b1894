#include "layout/erasure_code.h"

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

// A Cauchy row does not depend on the parity count, so the masks identify the tables.
uint8_t* ErasureCode::get_tables(BitMask sources, BitMask targets) const {
  ECVOL_CHECK(sources.get_count() == data_count_);
  thread_local absl::flat_hash_map<std::pair<uint64_t, uint64_t>, std::vector<uint8_t>> cache;
  if (cache.size() >= kMaxCachedTableCount) cache.clear();
  std::vector<uint8_t>& tables = cache[{sources.bits, targets.bits}];
  if (tables.empty()) tables = compute_tables(sources, targets);
  return tables.data();
}

std::vector<uint8_t> ErasureCode::compute_tables(BitMask sources, BitMask targets) const {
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
  std::vector<uint8_t> tables(coefficients.size() * kTableBytesPerCoefficient);
  ec_init_tables(static_cast<int>(width), static_cast<int>(targets.get_count()), coefficients.data(), tables.data());
  return tables;
}

}  // namespace ecvol
