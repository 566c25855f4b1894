// The catalog's blocks: a header, the volume table and the extent map, stored twice at the start of the array.
#pragma once

#include <string>
#include <vector>

#include "engine/lane/lane.h"

namespace ecvol {

struct VolumeEntry {
  uint32_t id = 0;  // Zero for an unused entry. Ids are never reused.
  uint64_t size = 0;
  std::string name;
  static void visit_fields(auto& self, auto& archive) { archive(self.id, self.size, self.name); }
};

// An extent whose volume no longer exists is being freed (V2).
struct ExtentOwner {
  uint32_t volume_id = 0;  // Zero for a free extent.
  uint32_t volume_extent = 0;
};
static_assert(sizeof(ExtentOwner) == sizeof(uint64_t));

// Belongs to the executor of the catalog's lane. Blocks of zeros are an empty catalog.
class CatalogStore {
 public:
  CatalogStore(Context& context, Lane& lane) : context_(context), layout_(context.layout), lane_(lane) {}

  // Fails if too few members are reachable, and may then be called again.
  Task<Status> load_blocks(TimePoint deadline);
  // False if both copies of a block are bad. Nothing may be stored then, because the lost part is unknown.
  bool is_complete() const { return is_complete_; }

  // Both store the current content atomically and in call order, and return false if the scope stops.
  Task<bool> store_volume_entry(size_t index);
  Task<bool> store_extent_owner(uint32_t extent);
  // Stores the block at `address`, which is in either copy.
  Task<bool> store_block(uint64_t address) { return store_blocks({address % get_second_copy_address()}); }

  uint32_t last_volume_id = 0;
  std::vector<VolumeEntry> volume_entries;
  std::vector<ExtentOwner> extent_owners;

 private:
  uint64_t get_second_copy_address() const {
    return layout_.get_catalog_extent_count() * layout_.get_extent_block_count();
  }
  void decode_block(uint64_t address, const Block& block);
  Block encode_block(uint64_t address) const;
  Task<bool> store_blocks(std::vector<uint64_t> addresses);

  Context& context_;
  const Layout& layout_;
  Lane& lane_;
  WriteStream stream_;
  bool is_complete_ = true;
};

}  // namespace ecvol
