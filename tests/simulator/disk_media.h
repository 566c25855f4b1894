// The content of one simulated disk: durable blocks under a volatile write cache.
#pragma once

#include <functional>
#include <set>
#include <vector>

#include "base/buffer.h"
#include "tools/test_data/random.h"

namespace ecvol::simulator {

// The durable content of a disk. An empty Block is unallocated and reads as zeros.
using DiskImage = std::vector<Block>;

class DiskMedia {
 public:
  // Called when a block enters or leaves get_damaged_blocks().
  using DamageObserver = std::function<void(uint64_t index, bool is_damaged)>;

  DiskMedia(uint64_t block_count, Random& random) : random_(random), entries_(block_count) {}

  uint64_t get_block_count() const { return entries_.size(); }
  // The content that a read returns. Empty if the block is unallocated.
  const Block& get_block(uint64_t index) const;
  // `write_serial` increases with every write. A torn write changes only a random subset of the sectors.
  void write_block(uint64_t index, Block content, uint64_t write_serial, bool is_torn);
  // Makes the write durable, unless a later write of the block already is.
  void flush_block(uint64_t index, uint64_t write_serial);
  // Makes every write with a serial below `end_serial` durable.
  void flush_writes_before(uint64_t end_serial);
  // Keeps, drops or tears each volatile write.
  void lose_power();
  void discard_volatile_writes();

  bool has_media_error(uint64_t index) const { return entries_[index].has_media_error; }
  void set_media_error(uint64_t index) { entries_[index].has_media_error = true; }
  uint64_t count_media_errors() const;
  void clear_media_errors();

  // Silent corruption. The first three functions change the content durably and without an error indication.
  void corrupt_block(uint64_t index);
  void flip_bits(uint64_t index, uint64_t bit_count = 1);
  void overwrite_block(uint64_t index, Block content);
  // Like write_block(), except that the block keeps its content.
  void lose_block_write(uint64_t index, const Block& content, uint64_t write_serial);
  // The blocks that read, or after a power loss may read, as something that their writer did not store. A block leaves
  // the set when an untorn write of it is durable. Images do not record damage, so restore_image() empties the set.
  const std::set<uint64_t>& get_damaged_blocks() const { return damaged_blocks_; }
  bool is_damaged(uint64_t index) const { return damaged_blocks_.contains(index); }
  void set_damage_observer(DamageObserver observer) { damage_observer_ = std::move(observer); }

  DiskImage copy_image() const;
  // An empty `image` blanks the disk.
  void restore_image(const DiskImage& image);

 private:
  struct Version {
    uint64_t write_serial;
    Block content;
    bool is_damaged = false;
  };
  struct Entry {
    Block durable_content;
    std::vector<Version> volatile_versions;  // Oldest first.
    bool has_media_error = false;
    bool is_durable_content_damaged = false;
  };

  Block mix_sectors(const Block& first, const Block& second);
  bool is_content_damaged(uint64_t index) const;
  void update_damage(uint64_t index);
  void update_damaged_blocks();

  Random& random_;
  std::vector<Entry> entries_;
  std::set<uint64_t> damaged_blocks_;
  DamageObserver damage_observer_;
};

inline const uint8_t* get_content(const Block& block) {
  return (block ? block : Block::get_zero_block()).data();
}

}  // namespace ecvol::simulator
