#include "engine/format/erasure_code.h"

#include <absl/container/flat_hash_map.h>
#include <isa-l/erasure_code.h>

#include <algorithm>

#include "base/vector_state.h"
#include "engine/format/gfni_kernel.h"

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

bool can_use_gfni(size_t length) {
  return length % kGfniVectorSize == 0 && is_gfni_supported();
}

}  // namespace

void ErasureCode::compute_positions(size_t length, BitMask sources, const CodewordBuffers& inputs, BitMask targets,
                                    const CodewordBuffers& outputs) const {
  if (targets.is_empty()) return;
  Tables& tables = get_tables(sources, targets);
  CodewordBuffers source_buffers = gather_buffers(inputs, sources);
  CodewordBuffers target_buffers = gather_buffers(outputs, targets);
  if (can_use_gfni(length)) {
    return multiply_with_gfni(length, tables.gfni.data(), data_count_, {source_buffers.data(), data_count_},
                              {target_buffers.data(), targets.get_count()}, /*accumulates=*/false);
  }
  ec_encode_data(static_cast<int>(length), static_cast<int>(data_count_), static_cast<int>(targets.get_count()),
                 tables.isal.data(), source_buffers.data(), target_buffers.data());
  clear_upper_vector_state();
}

void ErasureCode::add_to_parity(uint32_t data_position, const uint8_t* data, BitMask parities,
                                const CodewordBuffers& buffers) const {
  add_to_sums(kBlockSize, BitMask::make_prefix(data_count_), data_position, data, parities, buffers);
}

void ErasureCode::add_to_sums(size_t length, BitMask sources, uint32_t position, const uint8_t* data, BitMask targets,
                              const CodewordBuffers& sums) const {
  if (targets.is_empty()) return;
  Tables& tables = get_tables(sources, targets);
  const uint32_t column = (sources & BitMask::make_prefix(position)).get_count();
  CodewordBuffers target_buffers = gather_buffers(sums, targets);
  if (can_use_gfni(length)) {
    return multiply_with_gfni(length, &tables.gfni[column], data_count_, {&data, 1},
                              {target_buffers.data(), targets.get_count()}, /*accumulates=*/true);
  }
  ec_encode_data_update(static_cast<int>(length), static_cast<int>(data_count_), static_cast<int>(targets.get_count()),
                        static_cast<int>(column), tables.isal.data(), const_cast<uint8_t*>(data),
                        target_buffers.data());
  clear_upper_vector_state();
}

ErasureCode::Tables& ErasureCode::get_tables(BitMask sources, BitMask targets) const {
  ECVOL_CHECK(sources.get_count() == data_count_);
  // A Cauchy row does not depend on the parity count, so the two masks identify the matrix.
  thread_local absl::flat_hash_map<std::pair<uint64_t, uint64_t>, Tables> cache;
  if (cache.size() >= kMaxCachedTableCount) cache.clear();
  Tables& tables = cache[std::pair(sources.bits, targets.bits)];
  if (tables.isal.empty()) {
    std::vector<uint8_t> matrix = compute_coefficients(sources, targets);
    tables.isal.resize(matrix.size() * kTableBytesPerCoefficient);
    ec_init_tables(static_cast<int>(data_count_), static_cast<int>(targets.get_count()), matrix.data(),
                   tables.isal.data());
    std::ranges::transform(matrix, std::back_inserter(tables.gfni), make_gfni_matrix);
  }
  return tables;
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
