// Which connection wrote each range of a volume last.
#pragma once

#include <cstdint>
#include <functional>
#include <map>

namespace ecvol {

// It never forgets a write. Beyond its capacity it merges neighbours, and so reports writes that did not happen.
class WriteHistory {
 public:
  static constexpr size_t kCapacity = 8192;

  struct Origin {
    uint64_t connection_id = 0;  // Zero for several connections.
    uint64_t label_hash = 0;     // Zero for none, or for several labels.
    uint64_t serial = 0;         // Of the latest write.
  };

  // `origin.serial` exceeds that of every earlier call.
  void record_write(uint64_t begin, uint64_t end, Origin origin);
  bool has_write(uint64_t begin, uint64_t end, const std::function<bool(const Origin&)>& predicate) const;

 private:
  struct Entry {
    uint64_t begin = 0;
    Origin origin;
  };

  void merge_neighbours(bool merges_connections);

  std::map<uint64_t, Entry> entries_;  // Disjoint ranges, by their end.
};

}  // namespace ecvol
