#include "engine/volume/undo_format.h"

#include <algorithm>
#include <array>
#include <cstring>

namespace ecvol {
namespace {

constexpr std::array<char, 8> kKeyBlockMagic = {'E', 'V', 'O', 'L', 'U', 'N', 'D', 'O'};

struct KeyBlockHeader {
  std::array<char, 8> magic{};
  KeyBlockId id;
  uint32_t key_count = 0;
};
static_assert(sizeof(KeyBlockHeader) + kUndoKeysPerBlock * sizeof(uint64_t) == kBlockSize);

}  // namespace

std::optional<KeyBlock> KeyBlock::decode_block(KeyBlockId id, const Block& block) {
  KeyBlock result;
  if (is_all_zero(block.get_bytes())) return result;
  KeyBlockHeader header;
  std::memcpy(static_cast<void*>(&header), block.data(), sizeof(header));
  if (header.magic != kKeyBlockMagic || header.id != id || header.key_count == 0 ||
      header.key_count > kUndoKeysPerBlock) {
    return std::nullopt;
  }
  result.words_.resize(header.key_count);
  std::memcpy(result.words_.data(), block.data() + sizeof(header), header.key_count * sizeof(uint64_t));
  if (std::ranges::any_of(result.words_, [](uint64_t word) { return (word & 3) == 0; })) return std::nullopt;
  return result;
}

Block KeyBlock::encode_block(KeyBlockId id) const {
  ECVOL_CHECK(!words_.empty() && words_.size() <= kUndoKeysPerBlock, words_.size());
  const KeyBlockHeader header{kKeyBlockMagic, id, static_cast<uint32_t>(words_.size())};
  const size_t key_size = words_.size() * sizeof(uint64_t);
  Block block = Block::allocate();
  std::memcpy(block.data(), &header, sizeof(header));
  std::memcpy(block.data() + sizeof(header), words_.data(), key_size);
  std::memset(block.data() + sizeof(header) + key_size, 0, kBlockSize - sizeof(header) - key_size);
  return block;
}

}  // namespace ecvol
