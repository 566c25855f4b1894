#include "engine/volume/undo_index.h"

#include <algorithm>
#include <bit>

namespace ecvol {
namespace {

constexpr uint64_t kIndexChunkBlockCount = 1024;
constexpr int kOffsetShift = 54;
constexpr int kKindShift = 52;
constexpr uint64_t kIndexChunkOverheadSize = 80;

uint64_t get_first_word(uint64_t block) {
  return block % kIndexChunkBlockCount << kOffsetShift;
}

UndoEntry decode_word(uint64_t word) {
  return {static_cast<UndoKind>(word >> kKindShift & 3), word % (uint64_t{1} << kKindShift)};
}

}  // namespace

bool SavedBlocks::insert_block(uint64_t block) {
  std::unique_ptr<Chunk>& chunk = chunks_[block / kChunkBlockCount];
  if (!chunk) chunk = std::make_unique<Chunk>();
  uint64_t& word = (*chunk)[block % kChunkBlockCount / 64];
  const uint64_t bit = uint64_t{1} << block % 64;
  return (std::exchange(word, word | bit) & bit) == 0;
}

uint64_t SavedBlocks::find_missing_block(VolumeBlockRange blocks) const {
  for (uint64_t block = blocks.begin; block < blocks.end;) {
    const auto chunk = chunks_.find(block / kChunkBlockCount);
    if (chunk == chunks_.end()) return block;
    const uint64_t missing_bits = ~(*chunk->second)[block % kChunkBlockCount / 64] >> block % 64;
    if (missing_bits != 0) return std::min(blocks.end, block + std::countr_zero(missing_bits));
    block = round_up(block + 1, 64);
  }
  return blocks.end;
}

void UndoIndex::insert_entry(uint64_t block, UndoEntry entry) {
  const auto [chunk, is_new] = sorted_chunks_.try_emplace(block / kIndexChunkBlockCount);
  std::vector<uint64_t>& words = chunk->second;
  const auto next = std::ranges::lower_bound(words, get_first_word(block));
  if (next != words.end() && *next >> kOffsetShift == block % kIndexChunkBlockCount) return;
  const size_t old_capacity = words.capacity();
  words.insert(next, get_first_word(block) | static_cast<uint64_t>(entry.kind) << kKindShift | entry.address);
  memory_size_ += (words.capacity() - old_capacity) * sizeof(uint64_t) + (is_new ? kIndexChunkOverheadSize : 0);
}

std::optional<UndoEntry> UndoIndex::find_entry(uint64_t block) const {
  const auto chunk = sorted_chunks_.find(block / kIndexChunkBlockCount);
  if (chunk == sorted_chunks_.end()) return std::nullopt;
  const auto word = std::ranges::lower_bound(chunk->second, get_first_word(block));
  if (word == chunk->second.end() || *word >> kOffsetShift != block % kIndexChunkBlockCount) return std::nullopt;
  return decode_word(*word);
}

void UndoIndex::visit_entries(VolumeBlockRange blocks, absl::FunctionRef<void(uint64_t, UndoEntry)> visitor) const {
  for (uint64_t index = blocks.begin / kIndexChunkBlockCount; index * kIndexChunkBlockCount < blocks.end; ++index) {
    const auto chunk = sorted_chunks_.find(index);
    if (chunk == sorted_chunks_.end()) continue;
    for (const uint64_t word : chunk->second) {
      const uint64_t block = index * kIndexChunkBlockCount + (word >> kOffsetShift);
      if (blocks.overlaps({block, block + 1})) visitor(block, decode_word(word));
    }
  }
}

bool UndoIndex::may_hold_data(VolumeBlockRange blocks) const {
  bool has_data = false;
  visit_entries(blocks, [&](uint64_t, UndoEntry entry) { has_data |= entry.kind != UndoKind::kZero; });
  return has_data;
}

}  // namespace ecvol
