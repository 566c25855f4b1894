// Which connection wrote each range of a volume last.
#pragma once

#include <array>
#include <bitset>
#include <cstdint>
#include <functional>
#include <map>
#include <vector>

namespace ecvol {

// It never forgets a write. Beyond its capacity, the whole sectors that clients without a label have written move to
// bitmaps. It merges the other neighbours, and so reports writes that did not happen.
class WriteHistory {
 public:
  static constexpr size_t kCapacity = 8192;

  // Of all histories together. They take about 200 MiB, and cover 1 TiB for four connections.
  static constexpr size_t kMaxBitmapCount = size_t{1} << 20;

  struct Origin {
    bool operator==(const Origin&) const = default;

    uint64_t connection_id = 0;  // Zero for several connections.
    uint64_t label_hash = 0;     // Zero for none, or for several labels.
    uint64_t epoch = 0;          // The id of the newest connection at the time of the latest write.
  };

  WriteHistory() = default;
  WriteHistory(const WriteHistory&) = delete;
  ~WriteHistory() { clear_writes(); }

  void clear_writes();
  // `origin.epoch` is positive, and at least that of every earlier call.
  void record_write(uint64_t begin, uint64_t end, Origin origin);
  bool has_write(uint64_t begin, uint64_t end, const std::function<bool(const Origin&)>& predicate) const;

 private:
  struct Entry {
    uint64_t begin = 0;
    Origin origin;          // After a merge, of the connection that wrote last.
    Origin other_origin{};  // Of the other connections, which may have written long before. Epoch 0 is none.
  };

  static constexpr uint64_t kRegionBlockCount = 1024;
  using BlockMask = std::bitset<kRegionBlockCount>;
  // The blocks of one region that one origin has written.
  struct Bitmap {
    Origin origin;
    BlockMask blocks;
  };

  struct BitmapTable {
    uint64_t block_size = 0;
    std::map<uint64_t, std::vector<Bitmap>> regions{};  // By index.
  };

  static BlockMask make_mask(uint64_t region_index, uint64_t begin_block, uint64_t end_block);
  static void erase_from_bitmaps(BitmapTable& table, uint64_t begin, uint64_t end);
  bool try_add_to_bitmaps(uint64_t end, const Entry& entry);
  static void add_origin(Entry& entry, Origin origin);
  void merge_neighbours(bool merges_connections);

  std::map<uint64_t, Entry> entries_;  // Disjoint ranges, by their end.
  // A range goes to the first one to whose blocks it is aligned.
  std::array<BitmapTable, 2> tables_{{{.block_size = 4096}, {.block_size = 512}}};
};

}  // namespace ecvol
