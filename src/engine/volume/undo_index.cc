#include "engine/volume/undo_index.h"

#include <algorithm>
#include <bit>

namespace ecvol {
namespace {

constexpr int kOffsetShift = 54;
constexpr int kKindShift = 52;
constexpr uint64_t kIndexChunkOverheadSize = 80;
constexpr uint64_t kBitmapChunkOverheadSize = 48;

uint64_t get_first_word(uint64_t block) {
  return block % kIndexChunkBlockCount << kOffsetShift;
}

UndoEntry decode_word(uint64_t word) {
  return {static_cast<UndoKind>(word >> kKindShift & 3), word % (uint64_t{1} << kKindShift)};
}

}  // namespace

template <uint64_t kChunkBlockCount>
bool BlockSet<kChunkBlockCount>::insert_block(uint64_t block) {
  std::unique_ptr<Chunk>& chunk = chunks_[block / kChunkBlockCount];
  if (!chunk) chunk = std::make_unique<Chunk>();
  uint64_t& word = (*chunk)[block % kChunkBlockCount / 64];
  const uint64_t bit = uint64_t{1} << block % 64;
  return (std::exchange(word, word | bit) & bit) == 0;
}

template <uint64_t kChunkBlockCount>
uint64_t BlockSet<kChunkBlockCount>::find_missing_block(VolumeBlockRange blocks) const {
  for (uint64_t block = blocks.begin; block < blocks.end;) {
    const auto chunk = chunks_.find(block / kChunkBlockCount);
    if (chunk == chunks_.end()) return block;
    const uint64_t missing_bits = ~(*chunk->second)[block % kChunkBlockCount / 64] >> block % 64;
    if (missing_bits != 0) return std::min(blocks.end, block + std::countr_zero(missing_bits));
    block = round_up(block + 1, 64);
  }
  return blocks.end;
}

template <uint64_t kChunkBlockCount>
void BlockSet<kChunkBlockCount>::visit_blocks(VolumeBlockRange blocks,
                                              absl::FunctionRef<void(uint64_t)> visitor) const {
  for (uint64_t index = blocks.begin / kChunkBlockCount; index * kChunkBlockCount < blocks.end; ++index) {
    const auto chunk = chunks_.find(index);
    if (chunk == chunks_.end()) continue;
    for (uint64_t first_block = index * kChunkBlockCount; uint64_t bits : *chunk->second) {
      for (; bits != 0; bits &= bits - 1) {
        const uint64_t block = first_block + std::countr_zero(bits);
        if (blocks.overlaps({block, block + 1})) visitor(block);
      }
      first_block += 64;
    }
  }
}

template <uint64_t kChunkBlockCount>
void BlockSet<kChunkBlockCount>::erase_chunks(ChunkPredicate is_erased) {
  if (absl::erase_if(chunks_, [&](const auto& chunk) { return is_erased(chunk.first); }) != 0) chunks_.rehash(0);
}

template <uint64_t kChunkBlockCount>
uint64_t BlockSet<kChunkBlockCount>::get_memory_size() const {
  return chunks_.size() * (sizeof(Chunk) + kBitmapChunkOverheadSize);
}

template class BlockSet<32768>;
template class BlockSet<kIndexChunkBlockCount>;

const std::vector<uint64_t>& UndoIndex::Chunk::sort_words() {
  for (size_t index = sorted_count; index < words.size(); ++index) {
    const uint64_t word = words[index];
    const auto sorted_end = words.begin() + static_cast<ptrdiff_t>(sorted_count);
    const auto next = std::lower_bound(words.begin(), sorted_end, get_first_word(word >> kOffsetShift));
    if (next != sorted_end && *next >> kOffsetShift == word >> kOffsetShift) continue;
    std::copy_backward(next, sorted_end, sorted_end + 1);
    *next = word;
    ++sorted_count;
  }
  words.resize(sorted_count);
  return words;
}

void UndoIndex::insert_entry(uint64_t block, UndoEntry entry) {
  const auto [chunk, is_new] = chunks_.try_emplace(block / kIndexChunkBlockCount);
  std::vector<uint64_t>& words = chunk->second.words;
  const size_t old_capacity = words.capacity();
  // Duplicates must not take more memory than a full chunk.
  if (words.size() == kIndexChunkBlockCount && chunk->second.sort_words().size() == kIndexChunkBlockCount) return;
  words.push_back(get_first_word(block) | static_cast<uint64_t>(entry.kind) << kKindShift | entry.address);
  memory_size_ += (words.capacity() - old_capacity) * sizeof(uint64_t) + (is_new ? kIndexChunkOverheadSize : 0);
}

void UndoIndex::erase_chunks(ChunkPredicate is_erased) {
  const auto release_chunk = [&](const auto& chunk) {
    if (!is_erased(chunk.first)) return false;
    memory_size_ -= chunk.second.words.capacity() * sizeof(uint64_t) + kIndexChunkOverheadSize;
    return true;
  };
  if (absl::erase_if(chunks_, release_chunk) != 0) chunks_.rehash(0);
}

std::optional<UndoEntry> UndoIndex::find_entry(uint64_t block) const {
  const auto chunk = chunks_.find(block / kIndexChunkBlockCount);
  if (chunk == chunks_.end()) return std::nullopt;
  const std::vector<uint64_t>& words = chunk->second.sort_words();
  const auto word = std::ranges::lower_bound(words, get_first_word(block));
  if (word == words.end() || *word >> kOffsetShift != block % kIndexChunkBlockCount) return std::nullopt;
  return decode_word(*word);
}

bool UndoIndex::may_hold_data(VolumeBlockRange blocks) const {
  for (uint64_t index = blocks.begin / kIndexChunkBlockCount; index * kIndexChunkBlockCount < blocks.end; ++index) {
    const auto chunk = chunks_.find(index);
    if (chunk == chunks_.end()) continue;
    for (const uint64_t word : chunk->second.sort_words()) {
      const uint64_t block = index * kIndexChunkBlockCount + (word >> kOffsetShift);
      if (blocks.overlaps({block, block + 1}) && decode_word(word).kind != UndoKind::kZero) return true;
    }
  }
  return false;
}

}  // namespace ecvol
