// Creates, resizes and deletes volumes, and allocates and frees their extents.
#pragma once

#include <absl/container/btree_set.h>

#include <map>
#include <memory>

#include "engine/volume/catalog_store.h"
#include "engine/volume/volume_state.h"

namespace ecvol {

struct VolumeLane {
  Lane* lane = nullptr;
  LatencyRecorders* latencies = nullptr;
};

// Readable from any thread.
struct CatalogTotals {
  std::atomic<uint64_t> free_bytes = 0;
  std::atomic<uint64_t> freeing_bytes = 0;
  std::atomic<uint64_t> volume_count = 0;
};

struct VolumeLocation {
  std::string name;
  uint64_t offset = 0;
};

// Belongs to the executor of the catalog's lane (V1). One change of the volume table is in progress at a time.
class Catalog {
 public:
  Catalog(Array& array, Lane& catalog_lane, std::vector<VolumeLane> volume_lanes);
  // May be called again after a failure.
  Task<Status> load(TimePoint deadline);
  const CatalogTotals& get_totals() const { return totals_; }

  // `owner` keeps the catalog alive as long as the handle exists.
  Result<std::shared_ptr<Volume>> open_volume(const std::string& name, std::shared_ptr<void> owner);
  std::vector<VolumeInfo> list_volumes() const;
  Task<Status> create_volume(std::string name, uint64_t size);
  Task<Status> resize_volume(std::string name, uint64_t size);
  Task<Status> delete_volume(std::string name);
  Task<Status> resolve_bad_block(std::string name, uint64_t offset, bool is_stored);
  // An empty name is the catalog. Nothing is returned for an extent without a volume.
  std::optional<VolumeLocation> locate_address(uint64_t address) const;

  // Refuses further requests, and waits until every accepted one is destaged and every extent is freed.
  // Fails early if the zeroing of deleted volumes is far from its end.
  Task<Status> drain(TimePoint deadline);

 private:
  struct Entry {
    size_t table_index = 0;
    uint64_t allocated_extent_count = 0;
    std::shared_ptr<VolumeState> state;
    std::shared_ptr<std::atomic<uint32_t>> open_count = std::make_shared<std::atomic<uint32_t>>(0);
  };

  Entry& add_entry(size_t table_index);
  Result<Entry*> find_entry(const std::string& name);
  uint64_t count_extents(uint64_t size) const { return divide_rounding_up(size, layout_.get_extent_size()); }
  void update_totals();
  // Waits for the earlier change, and for freed extents if `extent_count` needs them.
  Task<Status> wait_for_change(uint64_t extent_count, TimePoint deadline);
  Status check_space(uint64_t extent_count, uint64_t size) const;
  // The change continues after a timeout, because a submitted record is never abandoned.
  Task<Status> apply_change(Task<> change, TimePoint deadline);
  Task<> run_change(Task<> change, std::shared_ptr<bool> is_finished);
  Task<> commit_creation(size_t table_index);
  Task<> commit_resize(Entry& entry);
  Task<> commit_deletion(Entry entry, uint32_t volume_id);
  Task<> count_when_idle(std::shared_ptr<VolumeState> volume, std::shared_ptr<size_t> idle_count);

  Task<Result<uint32_t>> allocate_extent(uint32_t volume_id, uint32_t volume_extent);
  Task<> repair_bad_blocks();
  Task<bool> wait_until_trimmed(TimePoint deadline);
  Task<> free_extents(std::vector<uint32_t> extents, std::shared_ptr<VolumeState> volume);
  Task<> zero_extents();
  Task<bool> commit_free_extents(std::span<const uint32_t> extents);

  Array& array_;
  Context& context_;
  const Layout& layout_;
  Lane& catalog_lane_;
  const std::vector<VolumeLane> volume_lanes_;
  CatalogStore store_;
  VolumeServices services_;
  CatalogTotals totals_;
  std::map<std::string, uint32_t> volume_ids_;
  std::map<uint32_t, Entry> entries_;
  absl::btree_set<uint32_t> free_extents_;
  absl::btree_set<uint32_t> unzeroed_extents_;  // No record names them. zero_extents() runs while there are any.
  uint64_t reserved_extent_count_ = 0;
  uint64_t freeing_extent_count_ = 0;
  std::vector<std::shared_ptr<VolumeState>> retired_volumes_;  // Their blocks may be in a cache.
  bool is_changing_ = false;
  Notifier changed_;
};

}  // namespace ecvol
