// The catalog's blocks: a header, the volume table and the extent map, stored twice at the start of the array.
#pragma once

#include <map>
#include <set>
#include <vector>

#include "engine/catalog/catalog_format.h"
#include "engine/catalog/catalog_rows.h"
#include "engine/lane/lane.h"

namespace ecvol {

// Belongs to the executor of the catalog's lane. Blocks of zeros are an empty catalog.
class CatalogStore {
 public:
  CatalogStore(Array& array, Lane& lane)
      : array_(array), context_(array.context), layout_(context_.layout), lane_(lane) {}

  // The checksum log is loaded. Absent members that may decide a block are awaited until `deadline`. Fails if too few
  // members are reachable, or if only one member confirms a block without an entry and the operator has not accepted
  // it. It may then be called again.
  Task<Status> load_blocks(TimePoint deadline);
  // Counts the wrong blocks that the load has found as errors of their members.
  void report_wrong_blocks();
  // Empty unless a block is lost or blocks contradict each other. What is in doubt has then been left out of the table
  // and the map, and only restore_catalog() may store those rows.
  const std::string& get_damage() const { return damage_; }
  // Whether the load found the header unreadable, or older than other blocks.
  bool is_header_lost() const { return is_header_lost_; }
  // Whether a member that the load could not read may decide a block that is in doubt.
  bool may_member_decide_doubt() const { return doubt_.has_unreachable_member; }
  // Rewrites the rows in which the load found a wrong block, or one of format version 1.
  Task<bool> store_outdated_rows();
  // Makes the omissions permanent. Extents whose volume's entry is lost get a new entry, unless they are an undo log.
  // `are_rows_current` says that no lane caches a write to such an extent.
  Task<bool> restore_catalog(bool are_rows_current);

  // These include the changes that are not committed yet.
  uint32_t get_last_volume_id() const { return header_.last_volume_id; }
  const std::vector<FormerNameHolder>& get_former_name_holders() const { return header_.former_name_holders; }
  std::vector<VolumeEntry> list_volumes() const;
  ExtentOwner get_extent_owner(uint32_t extent) const {
    return extent_map_[extent / kExtentEntriesPerBlock][extent % kExtentEntriesPerBlock];
  }
  // Whether the table can hold `entry`, in place of the one with the same id.
  bool can_store_volume(const VolumeEntry& entry) const {
    return choose_table_block(copy_trim_into(entry), kTrimReserveSize).has_value();
  }
  // Whether add_volumes() can store all `entries`, whose ids are new and ascending, in one request.
  bool can_add_volumes(const std::vector<VolumeEntry>& entries) const { return !choose_table_blocks(entries).empty(); }
  // Whether store_volumes() can replace the entries with the same ids in one request.
  bool can_store_volumes(const std::vector<VolumeEntry>& entries) const { return !plan_replacements(entries).empty(); }
  // Whether `entry` fits its current block, in a row of which the load has neither omitted nor doubted anything.
  // store_volume() accepts such an entry despite damage.
  bool stays_in_intact_row(const VolumeEntry& entry) const;

  // They are committed with the next change of a volume.
  void set_former_name_holders(std::vector<FormerNameHolder> holders);

  // These commit in the order in which they start, and return false if the scope stops. A volume changes atomically.
  // store_volume() keeps the volume's trim. store_trim() also fails if the table has no space.
  Task<bool> store_volume(VolumeEntry entry);
  // Atomic for all `entries`.
  Task<bool> add_volumes(std::vector<VolumeEntry> entries);
  // The same for existing volumes. It keeps their trims, and takes the ids of their new snapshots.
  Task<bool> store_volumes(std::vector<VolumeEntry> entries);
  Task<TrimStoreResult> store_trim(uint32_t volume_id, StoredTrim trim);
  Task<bool> erase_volume(uint32_t volume_id);
  // `extents` are sorted.
  Task<bool> store_extent_owners(std::vector<uint32_t> extents, ExtentOwner owner);
  // Stores all blocks of `row`, which is in either copy. The destage of a full row reads nothing, so it also replaces a
  // wrong parity.
  Task<bool> store_row(uint64_t row);
  // The rows of the first copy that hold a block other than zeros, and of which either copy has fewer than k blocks on
  // the connected members and in the journal.
  std::vector<uint64_t> list_undecodable_rows() const;

 private:
  // The last bytes of each table block are for a trim, whose attribute has two numbers of 16 digits, two of 4 and one
  // of 10.
  static constexpr size_t kTrimReserveSize = 64;
  // A new snapshot leaves this much more of its block for attachments and for the claim of a send.
  static constexpr size_t kSnapshotHeadroomSize = 384;

  // The blocks that a load could not decide.
  struct Doubt {
    std::optional<uint64_t> index;              // Of one of them.
    std::optional<uint64_t> unconfirmed_index;  // Of one whose use needs the operator's consent.
    LossConsent::LossIds unconfirmed_ids;       // The index and the CRC of each such block.
    bool has_unreachable_member = false;        // It may decide one of them.
    bool has_pending_member = false;            // The same for one that is connected, and has not answered.
  };

  uint64_t get_second_copy_row() const { return layout_.get_catalog_extent_count() * layout_.get_extent_row_count(); }
  uint64_t get_second_copy_address() const { return get_second_copy_row() * layout_.data_count; }
  ExtentOwner& get_mutable_owner(uint32_t extent) {
    return extent_map_[extent / kExtentEntriesPerBlock][extent % kExtentEntriesPerBlock];
  }

  Task<Status> load_rows(bool reads_every_block, TimePoint deadline);
  void load_row(const CatalogRow& first, const CatalogRow& second, const std::map<uint64_t, Block>& cached_blocks);
  void compare_row(const CatalogRow& row, const std::vector<Block>& data, bool is_changing);
  [[nodiscard]] bool decode_block(uint64_t index, const Block& block);
  void record_damage(std::string description);
  void record_lost_block(uint64_t index);
  void check_volume_table();
  void check_extent_map();

  const VolumeEntry* find_volume(uint32_t volume_id) const;
  VolumeEntry copy_trim_into(VolumeEntry entry) const;
  Task<bool> store_entry(VolumeEntry entry, size_t reserve_size);
  std::optional<size_t> choose_table_block(const VolumeEntry& entry, size_t reserve_size) const {
    return choose_table_block(entry, reserve_size, remaining_sizes_);
  }
  std::optional<size_t> choose_table_block(const VolumeEntry& entry, size_t reserve_size,
                                           const std::vector<size_t>& remaining_sizes) const;
  // The table block for each of `entries`, whose volumes exist. Empty unless all fit, and one request holds them.
  std::vector<size_t> plan_replacements(const std::vector<VolumeEntry>& entries) const;
  // Returns the block indexes that have changed.
  std::vector<uint64_t> move_to_table_block(VolumeEntry entry, size_t table_index);
  // The table block for each of `new_entries`. Empty unless all fit.
  std::vector<size_t> choose_table_blocks(const std::vector<VolumeEntry>& new_entries) const;
  // Returns the block indexes that have changed.
  std::vector<uint64_t> remove_from_table(uint32_t volume_id);
  // Follows each of those two.
  void update_remaining_sizes(const std::vector<uint64_t>& indexes);
  Block encode_block(uint64_t index);
  Task<bool> store_blocks(std::vector<uint64_t> indexes);

  Array& array_;
  Context& context_;
  const Layout& layout_;
  Lane& lane_;
  WriteStream stream_;
  std::string damage_;
  Doubt doubt_;
  std::vector<BlockLocation> wrong_blocks_;
  bool is_header_lost_ = false;
  bool is_header_changed_ = false;
  bool has_lost_volumes_ = false;
  std::set<uint64_t> outdated_rows_;  // Of the first copy.
  std::set<uint64_t> written_rows_;   // The same.
  uint64_t generation_ = 0;           // The highest of any block.
  // The rows with a block of format version 1. Unlike `outdated_rows_`, they may be stored despite damage.
  std::set<uint64_t> unconverted_rows_;
  CatalogHeader header_;
  std::vector<VolumeTableBlock> table_;
  std::vector<size_t> remaining_sizes_;       // By table block.
  std::map<uint32_t, size_t> table_indexes_;  // By volume id.
  std::vector<ExtentMapBlock> extent_map_;
};

}  // namespace ecvol
