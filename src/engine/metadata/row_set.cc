#include "engine/metadata/row_set.h"

#include <sys/mman.h>

#include <algorithm>
#include <bit>

namespace ecvol {
namespace {

constexpr uint64_t kPageWordCount = 512;
constexpr uint64_t kPageRowCount = kPageWordCount * kWordBitCount;
constexpr uint64_t kPartPageCount = RowSet::kPartRowCount / kPageRowCount;
constexpr uint64_t kPartWordCount = RowSet::kPartRowCount / kWordBitCount;

// The rows of `range` up to the next multiple of `alignment`.
RowRange get_prefix(RowRange range, uint64_t alignment) {
  return {range.begin, std::min(range.end, (range.begin / alignment + 1) * alignment)};
}

// `range` is not empty, and lies within one word.
uint64_t make_mask(RowRange range) {
  return UINT64_MAX >> (kWordBitCount - range.get_count()) << range.begin % kWordBitCount;
}

// Calls `visit` with the index and the mask of each word of `range`, until that returns false.
bool visit_words(RowRange range, const auto& visit) {
  while (range.begin < range.end) {
    const RowRange rows = get_prefix(range, kWordBitCount);
    if (!visit(rows.begin / kWordBitCount, make_mask(rows))) return false;
    range.begin = rows.end;
  }
  return true;
}

// Turns each bit of a bitmap of groups into one bit for each row of the group.
class GroupExpander {
 public:
  explicit GroupExpander(uint64_t group_row_count) : shift_(std::countr_zero(group_row_count)) {
    const uint64_t width = std::min(group_row_count, kWordBitCount);
    for (size_t byte = 1; byte < table_.size(); ++byte) {
      const uint64_t begin = std::countr_zero(byte) * width;
      table_[byte] = table_[byte & (byte - 1)] | (begin < kWordBitCount ? make_mask({begin, begin + width}) : 0);
    }
  }

  // Returns the 64 rows from `row` on, which is relative to the first of `groups`.
  uint64_t expand_word(const PortableBitmap::Words& groups, uint64_t row) const {
    const uint64_t group = row >> shift_;
    uint64_t bits = groups[group / kWordBitCount] >> group % kWordBitCount;
    if (shift_ == 0) return bits;
    uint64_t word = 0;
    for (uint64_t bit = 0; bit < kWordBitCount; bit += uint64_t{8} << shift_, bits >>= 8)
      word |= table_[bits % table_.size()] << bit;
    return word;
  }

 private:
  const int shift_;
  std::array<uint64_t, 256> table_{};  // The rows of eight groups, as far as they fit a word.
};

}  // namespace

// Describes kPageRowCount rows. The page's words are only ever set to the rows' current state, so a reader that has
// loaded an outdated descriptor still gets a state from during its call.
struct RowSet::Page {
  // No row has this offset.
  static constexpr uint16_t kBitmapTag = UINT16_MAX;

  bool has_bitmap() const { return offsets[0] == kBitmapTag; }
  bool is_full() const { return row_count == kPageRowCount; }
  // Without a bitmap, and unless the page is full, these are its rows in ascending order.
  std::span<const uint16_t> get_offsets() const { return std::span(offsets).first(row_count); }

  uint16_t row_count = 0;
  std::array<uint16_t, 3> offsets{};
};

RowSet::RowSet(uint64_t row_count) : row_count_(row_count), part_count_(divide_rounding_up(row_count, kPartRowCount)) {}

RowSet::~RowSet() {
  if (memory_ != nullptr) munmap(memory_, get_mapped_size());
}

uint64_t RowSet::get_mapped_size() const {
  return part_count_ * (kPartWordCount + kPartPageCount + 1) * sizeof(uint64_t);
}

void RowSet::map_memory() {
  if (memory_ != nullptr) return;
  void* const memory =
      mmap(nullptr, get_mapped_size(), PROT_READ | PROT_WRITE, MAP_PRIVATE | MAP_ANONYMOUS | MAP_NORESERVE, -1, 0);
  ECVOL_CHECK(memory != MAP_FAILED, get_mapped_size(), errno);
  // A huge page would allocate a whole part for four rows.
  madvise(memory, get_mapped_size(), MADV_NOHUGEPAGE);
  memory_ = static_cast<uint64_t*>(memory);
  touched_parts_.resize(part_count_);
}

std::atomic_ref<uint64_t> RowSet::get_word_reference(uint64_t word_index) const {
  return std::atomic_ref(memory_[word_index]);
}

std::atomic_ref<uint64_t> RowSet::get_page_reference(uint64_t page_index) const {
  return std::atomic_ref(memory_[part_count_ * kPartWordCount + page_index]);
}

std::atomic_ref<uint64_t> RowSet::get_part_count_reference(uint64_t part_index) const {
  return std::atomic_ref(memory_[part_count_ * (kPartWordCount + kPartPageCount) + part_index]);
}

RowSet::Page RowSet::load_page(uint64_t page_index) const {
  return std::bit_cast<Page>(get_page_reference(page_index).load(std::memory_order_acquire));
}

uint64_t RowSet::load_word(Page page, uint64_t word_index) const {
  if (page.has_bitmap()) return get_word_reference(word_index).load(std::memory_order_acquire);
  if (page.is_full()) return UINT64_MAX;
  uint64_t word = 0;
  for (const uint16_t offset : page.get_offsets()) {
    if (offset / kWordBitCount == word_index % kPageWordCount) word |= uint64_t{1} << offset % kWordBitCount;
  }
  return word;
}

bool RowSet::load_bit(uint64_t row) const {
  return row < row_count_ &&
         (load_word(load_page(row / kPageRowCount), row / kWordBitCount) >> row % kWordBitCount & 1) != 0;
}

void RowSet::visit_pages(RowRange range, const auto& visit) const {
  range.end = is_empty() ? 0 : std::min(range.end, row_count_);
  while (range.begin < range.end) {
    if (get_part_count_reference(range.begin / kPartRowCount).load(std::memory_order_acquire) == 0) {
      range.begin = get_prefix(range, kPartRowCount).end;
      continue;
    }
    const RowRange rows = get_prefix(range, kPageRowCount);
    const Page page = load_page(rows.begin / kPageRowCount);
    if (page.row_count != 0 && !visit(page, rows)) return;
    range.begin = rows.end;
  }
}

uint64_t RowSet::count_range(RowRange range) const {
  uint64_t count = 0;
  visit_pages(range, [&](Page page, RowRange rows) {
    if (rows.get_count() == kPageRowCount) {
      count += page.row_count;
      return true;
    }
    return visit_words(rows, [&](uint64_t word_index, uint64_t mask) {
      count += std::popcount(load_word(page, word_index) & mask);
      return true;
    });
  });
  return count;
}

std::vector<uint64_t> RowSet::list_rows(RowRange range, size_t max_count) const {
  std::vector<uint64_t> result;
  visit_pages(range, [&](Page page, RowRange rows) {
    return visit_words(rows, [&](uint64_t word_index, uint64_t mask) {
      for (uint64_t word = load_word(page, word_index) & mask; word != 0 && result.size() < max_count; word &= word - 1)
        result.push_back(word_index * kWordBitCount + std::countr_zero(word));
      return result.size() < max_count;
    });
  });
  return result;
}

std::vector<uint64_t> RowSet::list_parts() const {
  std::vector<uint64_t> indexes;
  for (uint64_t index = 0; index < part_count_ && !is_empty(); ++index) {
    if (get_part_count_reference(index).load(std::memory_order_acquire) != 0) indexes.push_back(index);
  }
  return indexes;
}

std::optional<PortableBitmap::Words> RowSet::copy_container(uint64_t first_row) const {
  std::optional<PortableBitmap::Words> words;
  visit_pages({first_row, first_row + PortableBitmap::kContainerValueCount}, [&](Page page, RowRange rows) {
    if (!words) words.emplace();
    const auto output = std::span(*words).subspan((rows.begin - first_row) / kWordBitCount, kPageWordCount);
    if (page.has_bitmap() || page.is_full()) {
      for (uint64_t index = 0; index < kPageWordCount; ++index)
        output[index] = load_word(page, rows.begin / kWordBitCount + index);
    } else {
      for (const uint16_t offset : page.get_offsets())
        output[offset / kWordBitCount] |= uint64_t{1} << offset % kWordBitCount;
    }
    return true;
  });
  return words;
}

PortableBitmap RowSet::copy_part(uint64_t part_index, const ContainerFilter& filter) const {
  constexpr uint64_t kContainerRowCount = PortableBitmap::kContainerValueCount;
  PortableBitmap bitmap;
  bitmap.reserve_containers(divide_rounding_up(std::min(kPartRowCount, row_count_), kContainerRowCount));
  for (uint64_t key = 0; key < kPartRowCount / kContainerRowCount; ++key) {
    const uint64_t first_row = part_index * kPartRowCount + key * kContainerRowCount;
    std::optional<PortableBitmap::Words> words = copy_container(first_row);
    if (words && filter) filter(first_row, *words);
    if (words) bitmap.add_container(key, *words);
  }
  return bitmap;
}

bool RowSet::insert_range(RowRange range) {
  if (range.begin >= range.end) return false;
  ECVOL_CHECK(range.end <= row_count_, range.end, row_count_);
  map_memory();
  return change_range(range, true);
}

bool RowSet::erase_range(RowRange range) {
  bool is_changed = false;
  visit_pages(range, [&](Page, RowRange rows) {
    is_changed |= change_range(rows, false);
    return true;
  });
  return is_changed;
}

bool RowSet::insert_groups(uint64_t first_row, uint64_t group_row_count, Bytes bytes) {
  if (first_row >= row_count_ || first_row % kPartRowCount != 0 || !std::has_single_bit(group_row_count) ||
      group_row_count > kPartRowCount) {
    return false;
  }
  map_memory();
  const uint64_t end_row = std::min(first_row + kPartRowCount, row_count_);
  const uint64_t container_row_count = PortableBitmap::kContainerValueCount * group_row_count;
  const GroupExpander expander(group_row_count);
  return decode_bitmap(bytes, [&](uint16_t key, const PortableBitmap::Words& groups) {
    const uint64_t base_row = first_row + key * container_row_count;
    const uint64_t row_count = std::min(container_row_count, end_row - std::min(end_row, base_row));
    for (RowRange remaining{0, row_count}; remaining.begin < remaining.end; remaining.begin += kPageRowCount) {
      std::array<uint64_t, kPageWordCount> words{};
      const uint64_t page_row_count = std::min(kPageRowCount, remaining.get_count());
      for (uint64_t row = 0; row < page_row_count; row += kWordBitCount)
        words[row / kWordBitCount] = expander.expand_word(groups, remaining.begin + row);
      if (page_row_count % kWordBitCount != 0)
        words[page_row_count / kWordBitCount] &= make_mask({0, page_row_count % kWordBitCount});
      insert_page_words((base_row + remaining.begin) / kPageRowCount, words);
    }
    return visit_words({divide_rounding_up(row_count, group_row_count), PortableBitmap::kContainerValueCount},
                       [&](uint64_t index, uint64_t mask) { return (groups[index] & mask) == 0; });
  });
}

void RowSet::insert_page_words(uint64_t page_index, std::span<const uint64_t> words) {
  const uint64_t first_index = page_index * kPageWordCount;
  Page page;
  for (const uint64_t word : words) page.row_count += std::popcount(word);
  if (!page.is_full()) {
    if (page.row_count <= page.offsets.size() || load_page(page_index).row_count != 0) {
      for (uint64_t index = 0; index < words.size(); ++index) {
        if (words[index] != 0) change_word(first_index + index, words[index], true);
      }
      return;
    }
    for (uint64_t index = 0; index < words.size(); ++index)
      get_word_reference(first_index + index).store(words[index], std::memory_order_release);
    page.offsets[0] = Page::kBitmapTag;
  }
  store_page(page_index, page);
}

bool RowSet::change_range(RowRange range, bool is_insertion) {
  const uint64_t previous_count = get_count();
  while (range.begin < range.end) {
    const RowRange rows = get_prefix(range, kPageRowCount);
    range.begin = rows.end;
    if (rows.get_count() == kPageRowCount) {
      store_page(rows.begin / kPageRowCount, is_insertion ? Page{kPageRowCount} : Page{});
      continue;
    }
    visit_words(rows, [&](uint64_t word_index, uint64_t mask) {
      change_word(word_index, mask, is_insertion);
      return true;
    });
  }
  return get_count() != previous_count;
}

void RowSet::change_word(uint64_t word_index, uint64_t mask, bool is_insertion) {
  const uint64_t page_index = word_index / kPageWordCount;
  const Page page = load_page(page_index);
  const uint64_t old_word = load_word(page, word_index);
  const uint64_t word = is_insertion ? old_word | mask : old_word & ~mask;
  if (word == old_word) return;
  Page result{static_cast<uint16_t>(page.row_count + std::popcount(word) - std::popcount(old_word))};
  if (!page.has_bitmap() && result.row_count <= result.offsets.size()) {
    const uint64_t first_offset = word_index % kPageWordCount * kWordBitCount;
    auto* output = std::ranges::copy_if(page.get_offsets(), result.offsets.data(), [&](uint16_t offset) {
                     return offset < first_offset;
                   }).out;
    for (uint64_t bits = word; bits != 0; bits &= bits - 1) *output++ = first_offset + std::countr_zero(bits);
    std::ranges::copy_if(page.get_offsets(), output,
                         [&](uint16_t offset) { return offset >= first_offset + kWordBitCount; });
  } else if (result.row_count != 0 && !result.is_full()) {
    const uint64_t first_index = page_index * kPageWordCount;
    for (uint64_t index = first_index; !page.has_bitmap() && index < first_index + kPageWordCount; ++index)
      get_word_reference(index).store(load_word(page, index), std::memory_order_release);
    get_word_reference(word_index).store(word, std::memory_order_release);
    result.offsets[0] = Page::kBitmapTag;
  }
  store_page(page_index, result);
}

void RowSet::store_page(uint64_t page_index, Page page) {
  // The difference wraps around for an erasure.
  const uint64_t difference = uint64_t{page.row_count} - load_page(page_index).row_count;
  const uint64_t part_index = page_index / kPartPageCount;
  const uint64_t part_row_count = get_part_count_reference(part_index).load(std::memory_order_relaxed) + difference;
  get_page_reference(page_index).store(std::bit_cast<uint64_t>(page), std::memory_order_release);
  get_part_count_reference(part_index).store(part_row_count, std::memory_order_release);
  count_.store(get_count() + difference, std::memory_order_release);
  if (page.has_bitmap()) touched_parts_[part_index] = true;
  if (part_row_count != 0 || !touched_parts_[part_index]) return;
  // The words then read as zeros, which is the rows' current state.
  madvise(memory_ + part_index * kPartWordCount, kPartWordCount * sizeof(uint64_t), MADV_DONTNEED);
  touched_parts_[part_index] = false;
}

}  // namespace ecvol
