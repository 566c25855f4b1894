// Where one volume's blocks are in the array.
#pragma once

#include <algorithm>
#include <functional>
#include <memory>
#include <optional>
#include <vector>

#include "engine/format/layout.h"

namespace ecvol {

// Where the content of one block comes from.
struct BlockMapping {
  bool has_own_block() const { return own_address.has_value(); }
  // Any other block reads as zeros, and a zero write need not change it.
  bool may_hold_data() const { return own_address || template_address; }

  std::optional<uint64_t> own_address;  // In an extent of the volume.
  // Set if the block is shared: it reads as the template's while its own block is missing or zero (V12).
  std::optional<uint64_t> template_address;
};

// Belongs to the executor of the volume's lane. A `block` and a `volume_extent` count from the volume's start.
class ExtentMap {
 public:
  enum class State : uint8_t { kUnmapped, kAllocating, kMapped, kReleasing };

  explicit ExtentMap(const Layout& layout) : extent_block_count_(layout.get_extent_block_count()) {}
  uint64_t get_block_count() const { return block_count_; }
  void resize(uint64_t block_count);
  // Null unless the volume is a clone. A template's map never changes, so any thread may read it.
  const ExtentMap* get_template() const { return template_.get(); }
  void set_template(std::shared_ptr<const ExtentMap> template_map) { template_ = std::move(template_map); }

  // The extents that `blocks` overlap.
  VolumeExtentRange get_extents(VolumeBlockRange blocks) const {
    return {blocks.begin / extent_block_count_, divide_rounding_up(blocks.end, extent_block_count_)};
  }
  VolumeBlockRange get_blocks(uint64_t volume_extent) const {
    return {volume_extent * extent_block_count_, (volume_extent + 1) * extent_block_count_};
  }
  State get_state(uint64_t volume_extent) const { return entries_[volume_extent].state; }
  bool has_state(VolumeBlockRange blocks, State state) const;
  BlockMapping find_block(uint64_t block) const {
    const bool is_in_template = template_ && block < template_->block_count_;
    return {find_address(block), is_in_template ? template_->find_address(block) : std::nullopt};
  }
  // Whether the extent has a shared block. Such an extent is never released, because it holds the markers.
  bool is_shared(uint64_t volume_extent) const {
    return find_block(get_blocks(volume_extent).begin).template_address.has_value();
  }
  // In ascending order.
  std::vector<uint32_t> list_own_extents() const;
  // In each extent, the mapping of the first of `blocks` stands for all of them.
  uint64_t count_blocks(VolumeBlockRange blocks, const std::predicate<BlockMapping> auto& predicate) const {
    uint64_t block_count = 0;
    while (blocks.begin < blocks.end) {
      const uint64_t end = std::min(blocks.end, round_up(blocks.begin + 1, extent_block_count_));
      if (std::invoke(predicate, find_block(blocks.begin))) block_count += end - blocks.begin;
      blocks.begin = end;
    }
    return block_count;
  }

  void start_allocation(uint64_t volume_extent);
  void map_extent(uint64_t volume_extent, uint32_t extent);
  // Returns the array's extent.
  uint32_t start_release(uint64_t volume_extent);
  // Ends a release, or an allocation that has failed.
  void unmap_extent(uint64_t volume_extent);

 private:
  struct Entry {
    uint32_t extent = 0;
    State state = State::kUnmapped;
  };

  std::optional<uint64_t> find_address(uint64_t block) const {
    const Entry& entry = entries_[block / extent_block_count_];
    if (entry.state != State::kMapped) return std::nullopt;
    return entry.extent * extent_block_count_ + block % extent_block_count_;
  }

  const uint64_t extent_block_count_;
  uint64_t block_count_ = 0;
  std::vector<Entry> entries_;
  std::shared_ptr<const ExtentMap> template_;
};

}  // namespace ecvol
