// A set of rows that one thread at a time changes, and that any thread reads without a lock.
#pragma once

#include <atomic>
#include <functional>
#include <optional>
#include <vector>

#include "engine/format/layout.h"
#include "engine/metadata/portable_bitmap.h"

namespace ecvol {

// A flat bitmap in anonymous memory, of which only pages with more than three rows and fewer than all are touched. A
// part's memory is released when the part becomes empty.
//
// A reader gets a state that each row had during the call. A query of several rows is not atomic.
class RowSet {
 public:
  static constexpr uint64_t kPartRowCount = uint64_t{1} << 24;

  // Rows from `row_count` on are never in the set.
  explicit RowSet(uint64_t row_count);
  RowSet(const RowSet&) = delete;
  RowSet& operator=(const RowSet&) = delete;
  ~RowSet();

  bool contains(uint64_t row) const { return !is_empty() && load_bit(row); }
  bool is_empty() const { return get_count() == 0; }
  uint64_t get_count() const { return count_.load(std::memory_order_acquire); }
  uint64_t count_range(RowRange range) const;
  // The first `max_count` rows in `range`.
  std::vector<uint64_t> list_rows(RowRange range, size_t max_count) const;
  // The indexes of the parts that are not empty.
  std::vector<uint64_t> list_parts() const;
  // The rows of one container of a PortableBitmap, of which `first_row` is the first. Nothing if there are none.
  std::optional<PortableBitmap::Words> copy_container(uint64_t first_row) const;
  // The values are relative to the part's first row. `filter`, if set, may remove rows from each container.
  using ContainerFilter = std::function<void(uint64_t first_row, PortableBitmap::Words& words)>;
  PortableBitmap copy_part(uint64_t part_index, const ContainerFilter& filter = nullptr) const;

  // Both return whether the set changed.
  bool insert_range(RowRange range);
  bool erase_range(RowRange range);
  // Inserts the `group_row_count` rows from `first_row` + v * `group_row_count` for each value v of an encoded
  // PortableBitmap. Returns false unless `first_row` starts a part, `group_row_count` is a power of two, `bytes` is
  // well-formed, and each group starts at an existing row of that part.
  [[nodiscard]] bool insert_groups(uint64_t first_row, uint64_t group_row_count, Bytes bytes);

 private:
  struct Page;

  uint64_t get_mapped_size() const;
  std::atomic_ref<uint64_t> get_word_reference(uint64_t word_index) const;
  std::atomic_ref<uint64_t> get_page_reference(uint64_t page_index) const;
  std::atomic_ref<uint64_t> get_part_count_reference(uint64_t part_index) const;
  bool load_bit(uint64_t row) const;
  Page load_page(uint64_t page_index) const;
  uint64_t load_word(Page page, uint64_t word_index) const;
  // Calls `visit` with each page in `range` that is not empty, and with its rows in `range`, until that returns false.
  void visit_pages(RowRange range, const auto& visit) const;

  void map_memory();
  bool change_range(RowRange range, bool is_insertion);
  void change_word(uint64_t word_index, uint64_t mask, bool is_insertion);
  void insert_page_words(uint64_t page_index, std::span<const uint64_t> words);
  void store_page(uint64_t page_index, Page page);

  const uint64_t row_count_;
  const uint64_t part_count_;
  // The bitmap, a descriptor for each of its pages, and each part's row count. It is mapped before `count_` first
  // rises.
  uint64_t* memory_ = nullptr;
  std::atomic<uint64_t> count_ = 0;
  std::vector<bool> touched_parts_;  // Only for the writer.
};

}  // namespace ecvol
