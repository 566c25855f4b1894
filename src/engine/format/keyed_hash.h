// The hash that checks tenant data: XXH3 with a secret of the set. CRC-32C cannot do that, because every version of a
// block that ends with its own CRC-32C has the same one. docs/format.md specifies the function.
#pragma once

#include <array>

#include "base/buffer.h"

namespace ecvol {

inline constexpr size_t kHashSecretSize = 192;

// Thread-safe. Neither the secret nor a hash may be printed or sent to a client.
class KeyedHash {
 public:
  // `secret` has kHashSecretSize bytes. It is empty for a set that has none yet, and therefore stores no hash.
  explicit KeyedHash(Bytes secret = {});

  uint64_t hash_bytes(Bytes bytes) const;
  uint64_t hash_block(const uint8_t* block) const { return hash_bytes({block, kBlockSize}); }
  uint64_t hash_integers(std::span<const uint64_t> integers) const {
    return hash_bytes({reinterpret_cast<const uint8_t*>(integers.data()), integers.size_bytes()});
  }
  // Also caches the result in `block`. It never uses an earlier one, because a parity block may change in place.
  uint64_t hash_and_cache_block(const Block& block) const;
  // Uses the cached hash, if there is one.
  uint64_t hash_data_block(const Block& block) const;
  uint64_t get_zero_block_hash() const { return zero_block_hash_; }

 private:
  std::array<uint8_t, kHashSecretSize> secret_;
  uint64_t zero_block_hash_;
};

}  // namespace ecvol
