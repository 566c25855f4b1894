#include "tools/disk_server/compact_store.h"

#include <algorithm>
#include <array>
#include <atomic>
#include <bit>
#include <cstring>

namespace ecvol {
namespace {

constexpr size_t kWordCount = kBlockSize / sizeof(uint32_t);
constexpr size_t kBucketBlockCount = 256;
constexpr uint64_t kBucketSpan = kBucketBlockCount * kBlockSize;
constexpr size_t kNodeEntryCount = 11;
constexpr size_t kMaxChainLength = 8;
// Object sizes are the powers of two from this to kBlockSize.
constexpr size_t kMinObjectSize = 32;
constexpr uint64_t kMaxMemorySize = kMinObjectSize << 32;
// One block allocates at most a directory and an object.
constexpr uint64_t kMaxBlockAllocationSize = 2 * kBlockSize;

struct [[gnu::packed]] SparseWord {
  uint16_t index;
  uint32_t word;
};
// A longer list would take an object of kBlockSize.
constexpr size_t kMaxSparseWordCount = kBlockSize / 2 / sizeof(SparseWord);
constexpr size_t kGroupWordCount = 8;
using SparseWords = std::array<SparseWord, kMaxSparseWordCount + kGroupWordCount>;

constexpr size_t get_size_class(size_t size) {
  return std::bit_width((size - 1) / kMinObjectSize);
}

// One store that follows all earlier ones and precedes all later ones, so that SIGKILL can only leak an object.
template <typename T>
void publish_value(T& destination, T value) {
  std::atomic_ref(destination).store(value, std::memory_order_release);
  std::atomic_signal_fence(std::memory_order_seq_cst);
}

void fill_block(uint8_t* block, uint32_t word) {
  for (size_t index = 0; index < kWordCount; ++index) std::memcpy(block + index * sizeof(word), &word, sizeof(word));
}

// Returns the used part of `sparse_words`, or `block` itself if it has more than kMaxSparseWordCount nonzero words.
Bytes compress_block(const uint8_t* block, SparseWords& sparse_words) {
  size_t count = 0;
  for (size_t first = 0; first < kWordCount; first += kGroupWordCount) {
    std::array<uint32_t, kGroupWordCount> words;
    std::memcpy(words.data(), block + first * sizeof(uint32_t), sizeof(words));
    if (words == decltype(words){}) continue;
    for (size_t index = 0; index < words.size(); ++index) {
      sparse_words[count] = {static_cast<uint16_t>(first + index), words[index]};
      count += words[index] != 0 ? 1 : 0;
    }
    if (count > kMaxSparseWordCount) return {block, kBlockSize};
  }
  return {reinterpret_cast<const uint8_t*>(sparse_words.data()), count * sizeof(SparseWord)};
}

}  // namespace

struct CompactStore::Header {
  uint64_t disk_size;  // 0 until the store is initialized.
  uint64_t used_bytes;
  std::array<Handle, get_size_class(kBlockSize) + 1> free_lists;
};

// kBucketBlockCount consecutive blocks. While all are periodic and few are nonzero, those form a chain of such nodes.
struct CompactStore::Bucket {
  std::array<uint32_t, kNodeEntryCount> words;
  std::array<uint8_t, kNodeEntryCount> indexes;
  uint8_t count;
  Handle next;
  Handle directory;  // kBucketBlockCount entries, which replace the chain.
};

struct alignas(uint64_t) CompactStore::Entry {
  uint32_t value;        // The word of a periodic block, or the handle of an object.
  uint32_t object_size;  // 0 for a periodic block, kBlockSize for a whole one.
};

CompactStore::CompactStore(MutableBytes memory)
    : memory_(memory),
      header_(reinterpret_cast<Header*>(memory.data())),
      buckets_(reinterpret_cast<Bucket*>(memory.data() + kBlockSize)) {}

Result<std::unique_ptr<CompactStore>> CompactStore::open_store(MutableBytes memory, uint64_t disk_size) {
  static_assert(sizeof(Bucket) == 64);
  const uint64_t index_size =
      round_up(kBlockSize + divide_rounding_up(disk_size, kBucketSpan) * sizeof(Bucket), kBlockSize);
  if (memory.size() < index_size + kMaxBlockAllocationSize || memory.size() > kMaxMemorySize) {
    return make_error(ErrorCode::kInvalidArgument, "store_size={} is not between {} and {} for disk_size={}",
                      memory.size(), index_size + kMaxBlockAllocationSize, kMaxMemorySize, disk_size);
  }
  std::unique_ptr<CompactStore> store(new CompactStore(memory));
  Header& header = *store->header_;
  if (std::ranges::count(memory.first(kBlockSize), 0) == kBlockSize) {
    std::memset(memory.data(), 0, index_size);
    publish_value(header.disk_size, disk_size);
  }
  if (header.disk_size != disk_size) {
    return make_error(ErrorCode::kInvalidArgument, "the content is not a compact store of disk_size={}", disk_size);
  }
  header.used_bytes = std::max(header.used_bytes, index_size);
  return store;
}

uint64_t CompactStore::get_disk_size() const {
  return header_->disk_size;
}

uint64_t CompactStore::get_used_bytes() const {
  const std::lock_guard lock(mutex_);
  return header_->used_bytes;
}

template <typename T>
T* CompactStore::resolve_handle(Handle handle) const {
  return handle == 0 ? nullptr : reinterpret_cast<T*>(memory_.data() + handle * kMinObjectSize);
}

// Free objects are split and never merged.
CompactStore::Handle CompactStore::allocate_object(size_t size) {
  const size_t size_class = get_size_class(size);
  if (const Handle handle = header_->free_lists[size_class]; handle != 0) {
    publish_value(header_->free_lists[size_class], *resolve_handle<Handle>(handle));
    return handle;
  }
  if (size_class < get_size_class(kBlockSize)) {
    const Handle handle = allocate_object(kMinObjectSize << (size_class + 1));
    free_object(handle + (1U << size_class), size);
    return handle;
  }
  const auto handle = static_cast<Handle>(header_->used_bytes / kMinObjectSize);
  publish_value(header_->used_bytes, header_->used_bytes + kBlockSize);
  return handle;
}

void CompactStore::free_object(Handle handle, size_t size) {
  Handle& head = header_->free_lists[get_size_class(size)];
  *resolve_handle<Handle>(handle) = head;
  publish_value(head, handle);
}

void CompactStore::create_directory(Bucket& bucket) {
  const Handle directory = allocate_object(kBucketBlockCount * sizeof(Entry));
  auto* const entries = resolve_handle<Entry>(directory);
  std::fill_n(entries, kBucketBlockCount, Entry{});
  for (const Bucket* node = &bucket; node != nullptr; node = resolve_handle<Bucket>(node->next)) {
    for (size_t index = 0; index < node->count; ++index) entries[node->indexes[index]].value = node->words[index];
  }
  publish_value(bucket.directory, directory);
  while (bucket.next != 0)
    free_object(std::exchange(bucket.next, resolve_handle<Bucket>(bucket.next)->next), sizeof(Bucket));
}

bool CompactStore::try_store_in_chain(Bucket& bucket, uint8_t index, uint32_t word) {
  Bucket* node = &bucket;
  size_t chain_length = 1;
  for (;; node = resolve_handle<Bucket>(node->next), ++chain_length) {
    for (size_t position = 0; position < node->count; ++position) {
      if (node->indexes[position] != index) continue;
      publish_value(node->words[position], word);
      return true;
    }
    if (node->next == 0) break;
  }
  if (word == 0) return true;
  if (node->count == kNodeEntryCount) {
    if (chain_length == kMaxChainLength) return false;
    const Handle next = allocate_object(sizeof(Bucket));
    *resolve_handle<Bucket>(next) = {};
    publish_value(node->next, next);
    node = resolve_handle<Bucket>(next);
  }
  node->indexes[node->count] = index;
  node->words[node->count] = word;
  publish_value(node->count, static_cast<uint8_t>(node->count + 1));
  return true;
}

void CompactStore::store_block(uint64_t block_index, const uint8_t* block) {
  Bucket& bucket = buckets_[block_index / kBucketBlockCount];
  __builtin_prefetch(&bucket, 1);
  Entry new_entry{};
  std::memcpy(&new_entry.value, block, sizeof(uint32_t));
  const bool is_periodic = std::memcmp(block, block + sizeof(uint32_t), kBlockSize - sizeof(uint32_t)) == 0;
  if (bucket.directory == 0) {
    if (is_periodic && try_store_in_chain(bucket, block_index % kBucketBlockCount, new_entry.value)) return;
    create_directory(bucket);
  }
  if (!is_periodic) {
    SparseWords sparse_words;
    const Bytes object = compress_block(block, sparse_words);
    new_entry = {allocate_object(object.size()), static_cast<uint32_t>(object.size())};
    std::ranges::copy(object, resolve_handle<uint8_t>(new_entry.value));
  }
  Entry& entry = resolve_handle<Entry>(bucket.directory)[block_index % kBucketBlockCount];
  const Entry old_entry = entry;
  publish_value(entry, new_entry);
  if (old_entry.object_size != 0) free_object(old_entry.value, old_entry.object_size);
}

void CompactStore::expand_entry(Entry entry, uint8_t* zeroed_block) const {
  if (entry.object_size == 0) {
    fill_block(zeroed_block, entry.value);
  } else if (entry.object_size == kBlockSize) {
    std::memcpy(zeroed_block, resolve_handle<uint8_t>(entry.value), kBlockSize);
  } else {
    for (const SparseWord& item :
         std::span(resolve_handle<SparseWord>(entry.value), entry.object_size / sizeof(SparseWord))) {
      const uint32_t word = item.word;
      std::memcpy(zeroed_block + item.index * sizeof(word), &word, sizeof(word));
    }
  }
}

void CompactStore::visit_entries(uint64_t begin, uint64_t end, const auto& visit) const {
  for (uint64_t first = begin - begin % kBucketBlockCount; first < end; first += kBucketBlockCount) {
    const Bucket& bucket = buckets_[first / kBucketBlockCount];
    if (const auto* const entries = resolve_handle<Entry>(bucket.directory)) {
      for (uint64_t index = std::max(first, begin); index < std::min(end, first + kBucketBlockCount); ++index) {
        if (const Entry entry = entries[index - first]; entry.value != 0) visit(index, entry);
      }
      continue;
    }
    for (const Bucket* node = &bucket; node != nullptr; node = resolve_handle<Bucket>(node->next)) {
      for (size_t position = 0; position < node->count; ++position) {
        const uint64_t index = first + node->indexes[position];
        if (index >= begin && index < end && node->words[position] != 0) visit(index, Entry{node->words[position], 0});
      }
    }
  }
}

void CompactStore::load_blocks(uint64_t first_block_index, MutableBytes blocks) const {
  __builtin_prefetch(&buckets_[first_block_index / kBucketBlockCount]);
  std::memset(blocks.data(), 0, blocks.size());
  visit_entries(first_block_index, first_block_index + blocks.size() / kBlockSize, [&](uint64_t index, Entry entry) {
    expand_entry(entry, blocks.data() + (index - first_block_index) * kBlockSize);
  });
}

std::vector<uint64_t> CompactStore::list_nonzero_blocks(uint64_t offset, uint64_t length) const {
  std::vector<uint64_t> offsets;
  const std::lock_guard lock(mutex_);
  visit_entries(offset / kBlockSize, (offset + length) / kBlockSize,
                [&](uint64_t index, Entry) { offsets.push_back(index * kBlockSize); });
  std::ranges::sort(offsets);
  return offsets;
}

void CompactStore::read_bytes(uint64_t offset, MutableBytes buffer) const {
  const std::lock_guard lock(mutex_);
  while (!buffer.empty()) {
    uint64_t length = std::min(buffer.size(), kBlockSize - offset % kBlockSize);
    if (length == kBlockSize) {
      length = buffer.size() / kBlockSize * kBlockSize;
      load_blocks(offset / kBlockSize, buffer.first(length));
    } else {
      std::array<uint8_t, kBlockSize> block;
      load_blocks(offset / kBlockSize, block);
      std::memcpy(buffer.data(), &block[offset % kBlockSize], length);
    }
    offset += length;
    buffer = buffer.subspan(length);
  }
}

Status CompactStore::write_bytes(uint64_t offset, Bytes data) {
  const std::lock_guard lock(mutex_);
  while (!data.empty()) {
    if (header_->used_bytes + kMaxBlockAllocationSize > memory_.size())
      return make_error(ErrorCode::kResourceExhausted, "the compact store of store_size={} is full", memory_.size());
    const uint64_t length = std::min(data.size(), kBlockSize - offset % kBlockSize);
    if (length == kBlockSize) {
      store_block(offset / kBlockSize, data.data());
    } else {
      std::array<uint8_t, kBlockSize> block;
      load_blocks(offset / kBlockSize, block);
      std::memcpy(&block[offset % kBlockSize], data.data(), length);
      store_block(offset / kBlockSize, block.data());
    }
    offset += length;
    data = data.subspan(length);
  }
  return {};
}

uint64_t CompactStore::find_data(uint64_t offset, uint64_t end) const {
  const std::lock_guard lock(mutex_);
  for (; offset < end; offset = round_up(offset + 1, kBucketSpan)) {
    const Bucket& bucket = buckets_[offset / kBucketSpan];
    if (bucket.count != 0 || bucket.directory != 0) return offset;
  }
  return end;
}

}  // namespace ecvol
