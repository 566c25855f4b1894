// Finds the entries whose ranges overlap a given one, without a scan of the others.
#pragma once

#include <absl/container/btree_map.h>

#include <bit>
#include <cstdint>

#include "base/status.h"

namespace ecvol {

// `Range` has `begin`, `end` and overlaps(), and ends before 2^63. An entry's `Order` is unique among the entries
// of its range, and `Order{}` is the minimum. The entries are sorted by the bit width of their length and then by their
// begin, so a search looks back by less than twice the length of the entries that it passes.
template <typename Range, typename Order, typename Value>
class RangeIndex {
 public:
  bool is_empty() const { return entries_.empty(); }
  void insert_entry(Range range, Order order, Value value) {
    const bool is_new = entries_.try_emplace(make_key(range, order), std::move(value)).second;
    ECVOL_CHECK(is_new, range.begin, range.end);
  }
  // Does nothing if there is no such entry.
  void erase_entry(Range range, Order order) { entries_.erase(make_key(range, order)); }

  // A range that contains all entries. Its end may be too high by less than twice the length of an entry.
  Range get_bounds() const {
    Range bounds{UINT64_MAX, 0};
    for (Iterator first = entries_.begin(); first != entries_.end();) {
      const uint64_t width = first->first.length_width;
      bounds.begin = std::min(bounds.begin, first->first.begin);
      first = entries_.lower_bound({width + 1});
      bounds.end = std::max(bounds.end, std::prev(first)->first.begin + get_max_length(width));
    }
    return bounds;
  }

  // Calls `visitor` with the value of each entry that overlaps `range`. It must not change the index.
  template <typename Visitor>
  void visit_overlaps(Range range, Visitor visitor) const {
    search_overlaps(range, [&](Iterator entry) {
      visitor(entry->second);
      return std::next(entry);
    });
  }

  // The same, but for each distinct range only with its last entry before `order`.
  template <typename Visitor>
  void visit_predecessors(Range range, Order order, Visitor visitor) const {
    search_overlaps(range, [&](Iterator first) {
      const Key& key = first->first;
      if (key.order < order)
        visitor(std::prev(entries_.lower_bound({key.length_width, key.begin, key.end, order}))->second);
      return entries_.lower_bound({key.length_width, key.begin, key.end + 1});
    });
  }

 private:
  struct Key {
    auto operator<=>(const Key&) const = default;

    uint64_t length_width = 0;
    uint64_t begin = 0;
    uint64_t end = 0;
    Order order{};
  };
  using Iterator = typename absl::btree_map<Key, Value>::const_iterator;

  static uint64_t get_max_length(uint64_t width) { return (uint64_t{1} << width) - 1; }
  static Key make_key(Range range, Order order) {
    return {static_cast<uint64_t>(std::bit_width(range.end - range.begin)), range.begin, range.end, order};
  }

  // `handle_overlap` returns the entry at which the search continues.
  template <typename Handler>
  void search_overlaps(Range range, Handler handle_overlap) const {
    for (Iterator entry = entries_.begin(); entry != entries_.end();) {
      const uint64_t width = entry->first.length_width;
      entry = entries_.lower_bound({width, range.begin - std::min(range.begin, get_max_length(width))});
      while (entry != entries_.end() && entry->first.length_width == width && entry->first.begin < range.end) {
        const Key& key = entry->first;
        entry = range.overlaps({key.begin, key.end}) ? handle_overlap(entry)
                                                     : entries_.lower_bound({width, key.begin, key.end + 1});
      }
      entry = entries_.lower_bound({width + 1});
    }
  }

  absl::btree_map<Key, Value> entries_;
};

}  // namespace ecvol
