// The catalog's blocks: a header, the volume table and the extent map, stored twice at the start of the array.
#pragma once

#include <map>
#include <vector>

#include "engine/lane/lane.h"
#include "engine/volume/catalog_format.h"

namespace ecvol {

// Belongs to the executor of the catalog's lane. Blocks of zeros are an empty catalog.
class CatalogStore {
 public:
  CatalogStore(Context& context, Lane& lane) : context_(context), layout_(context.layout), lane_(lane) {}

  // Fails if too few members are reachable, and may then be called again.
  Task<Status> load_blocks(TimePoint deadline);
  // False if the content of a block is unknown. Nothing may be stored then.
  bool is_complete() const { return is_complete_; }

  // These include the changes that are not committed yet.
  uint32_t get_last_volume_id() const { return header_.last_volume_id; }
  std::vector<VolumeEntry> list_volumes() const;
  ExtentOwner get_extent_owner(uint32_t extent) const {
    return extent_map_[extent / kExtentEntriesPerBlock][extent % kExtentEntriesPerBlock];
  }
  // Whether the table can hold `entry`, in place of the one with the same id.
  bool can_store_volume(const VolumeEntry& entry) const { return choose_table_block(entry).has_value(); }

  // These commit in the order in which they start, and return false if the scope stops. A volume changes atomically.
  Task<bool> store_volume(VolumeEntry entry);
  Task<bool> erase_volume(uint32_t volume_id);
  // `extents` are sorted.
  Task<bool> store_extent_owners(std::vector<uint32_t> extents, ExtentOwner owner);
  // Stores the block at `address`, which is in either copy.
  Task<bool> store_block(uint64_t address) { return store_blocks({address % get_second_copy_address()}); }

 private:
  uint64_t get_second_copy_address() const {
    return layout_.get_catalog_extent_count() * layout_.get_extent_block_count();
  }
  std::optional<size_t> choose_table_block(const VolumeEntry& entry) const;
  // Returns the block indexes that have changed.
  std::vector<uint64_t> remove_from_table(uint32_t volume_id);
  void decode_block(uint64_t index, const Block& block);
  Block encode_block(uint64_t index);
  Task<bool> store_blocks(std::vector<uint64_t> indexes);

  Context& context_;
  const Layout& layout_;
  Lane& lane_;
  WriteStream stream_;
  bool is_complete_ = true;
  uint64_t generation_ = 0;  // The highest of any block.
  CatalogHeader header_;
  std::vector<VolumeTableBlock> table_;
  std::vector<size_t> remaining_sizes_;       // By table block.
  std::map<uint32_t, size_t> table_indexes_;  // By volume id.
  std::vector<ExtentMapBlock> extent_map_;
};

}  // namespace ecvol
