// The content of one simulated disk: durable blocks under a volatile write cache.
#pragma once

#include <vector>

#include "base/buffer.h"
#include "simulator/random.h"

namespace ecvol::simulator {

// The durable content of a disk. An empty Block is unallocated and reads as zeros.
using DiskImage = std::vector<Block>;

class DiskMedia {
 public:
  DiskMedia(uint64_t block_count, Random& random) : random_(random), entries_(block_count) {}

  uint64_t get_block_count() const { return entries_.size(); }
  // The content that a read returns. Empty if the block is unallocated.
  const Block& get_block(uint64_t index) const;
  // `write_serial` increases with every write. A torn write changes only a random subset of the sectors.
  void write_block(uint64_t index, Block content, uint64_t write_serial, bool is_torn);
  // Makes the write durable, unless a later write of the block already is.
  void flush_block(uint64_t index, uint64_t write_serial);
  // Keeps, drops or tears each volatile write.
  void lose_power();
  void discard_volatile_writes();

  bool has_media_error(uint64_t index) const { return entries_[index].has_media_error; }
  void set_media_error(uint64_t index) { entries_[index].has_media_error = true; }
  uint64_t count_media_errors() const;
  void clear_media_errors();
  // Replaces the content durably and without an error indication.
  void corrupt_block(uint64_t index);

  DiskImage copy_image() const;
  // An empty `image` blanks the disk.
  void restore_image(const DiskImage& image);

 private:
  struct Version {
    uint64_t write_serial;
    Block content;
  };
  struct Entry {
    Block durable_content;
    std::vector<Version> volatile_versions;  // Oldest first.
    bool has_media_error = false;
  };

  Block mix_sectors(const Block& first, const Block& second);

  Random& random_;
  std::vector<Entry> entries_;
};

inline const uint8_t* get_content(const Block& block) {
  return (block ? block : Block::get_zero_block()).data();
}

}  // namespace ecvol::simulator
