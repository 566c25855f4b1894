#include "engine/format/keyed_hash.h"

#include <xxhash.h>
#ifdef __x86_64__
// Redefines the XXH3 functions as their variants that choose AVX2 or AVX-512 at run time.
#include <xxh_x86dispatch.h>
#endif

#include "base/mix_bits.h"
#include "base/status.h"
#include "base/vector_state.h"

namespace ecvol {

KeyedHash::KeyedHash(Bytes secret) {
  ECVOL_CHECK(secret.empty() || secret.size() == kHashSecretSize, secret.size());
  // XXH3 is weak with a secret of zeros.
  for (size_t index = 0; index < kHashSecretSize; ++index)
    secret_[index] = secret.empty() ? static_cast<uint8_t>(mix_bits(index)) : secret[index];
  zero_block_hash_ = hash_block(Block::get_zero_block().data());
}

uint64_t KeyedHash::hash_bytes(Bytes bytes) const {
  const uint64_t hash = XXH3_64bits_withSecret(bytes.data(), bytes.size(), secret_.data(), secret_.size());
  clear_upper_vector_state();
  return hash;
}

uint64_t KeyedHash::hash_and_cache_block(const Block& block) const {
  if (block.is_zero_block()) return zero_block_hash_;
  const uint64_t hash = hash_block(block.data());
  block.set_cached_hash(hash);
  return hash;
}

uint64_t KeyedHash::hash_data_block(const Block& block) const {
  if (block.is_zero_block()) return zero_block_hash_;
  const uint64_t cached_hash = block.get_cached_hash();
  return cached_hash != 0 ? cached_hash : hash_block(block.data());
}

}  // namespace ecvol
