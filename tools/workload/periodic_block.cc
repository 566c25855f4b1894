#include "tools/workload/periodic_block.h"

#include <cstring>

#include "base/buffer.h"

namespace ecvol {
namespace {

constexpr uint64_t kModulus = UINT32_MAX;

uint32_t compute_word(uint64_t address_hash, uint64_t version) {
  return 1 + (address_hash % kModulus + version) % kModulus;
}

}  // namespace

void encode_periodic_block(uint64_t address_hash, uint64_t version, uint8_t* block) {
  const uint32_t word = compute_word(address_hash, version);
  for (size_t offset = 0; offset < kBlockSize; offset += sizeof(word)) std::memcpy(block + offset, &word, sizeof(word));
}

std::optional<uint64_t> decode_periodic_block(uint64_t address_hash, uint64_t max_version, const uint8_t* block) {
  uint32_t word = 0;
  std::memcpy(&word, block, sizeof(word));
  if (std::memcmp(block, block + sizeof(word), kBlockSize - sizeof(word)) != 0) return std::nullopt;
  if (word == 0) return 0;
  const uint64_t age = (compute_word(address_hash, max_version) + kModulus - word) % kModulus;
  return age < max_version ? std::optional(max_version - age) : std::nullopt;
}

}  // namespace ecvol
