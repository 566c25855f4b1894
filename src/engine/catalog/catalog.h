// Creates, clones, resizes and deletes volumes and their snapshots, and allocates and frees their extents.
#pragma once

#include <absl/container/btree_set.h>
#include <absl/container/flat_hash_set.h>

#include <deque>
#include <map>
#include <memory>
#include <span>

#include "engine/catalog/catalog_store.h"
#include "engine/catalog/extent_drainer.h"
#include "engine/catalog/snapshot_space.h"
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
  std::atomic<uint64_t> template_count = 0;
  std::atomic<uint64_t> clone_count = 0;
  std::atomic<uint64_t> snapshot_count = 0;
  std::atomic<uint64_t> expired_snapshot_count = 0;
  std::atomic<uint64_t> unprotected_volume_count = 0;
  std::atomic<uint64_t> snapshot_bytes = 0;
  std::atomic<uint64_t> snapshot_space_bytes = 0;
  std::atomic<bool> is_damaged = false;
};

struct VolumeLocation {
  std::string name;
  uint64_t offset = 0;
};

// Belongs to the executor of the catalog's lane (V1). One change of the volume table is in progress at a time.
class Catalog {
 public:
  Catalog(Array& array, JournalSpace& journal_space, Lane& catalog_lane, std::vector<VolumeLane> volume_lanes,
          const Uuid& set_uuid);
  // Precedes load_catalog(). System extents have no owner in the extent map, and are never free. The state of
  // all other extents is unknown until the load.
  void set_system_extents(std::vector<ExtentRun> runs);
  // May be called again after a failure.
  Task<Status> load_catalog(TimePoint deadline);
  // Whether the rewrite of the rows that the load has found outdated or unconfirmed is still uncommitted.
  bool has_outdated_rows() const { return has_outdated_rows_; }
  const CatalogTotals& get_totals() const { return totals_; }

  // Turns zeroed extents that no volume has reserved into system extents: the fewest runs, as near to the end of the
  // array as possible. The caller makes the runs durable before it writes to them.
  Result<std::vector<ExtentRun>> take_system_extents(uint64_t extent_count, size_t max_run_count);

  // `name` is the name or the identity of an existing volume.
  // `owner` keeps the catalog alive as long as the handle exists.
  Result<std::shared_ptr<Volume>> open_volume(const std::string& name, std::shared_ptr<void> owner);
  std::vector<VolumeInfo> list_volumes(const VolumeFilter& filter) const;
  std::vector<std::string> list_volume_names(const VolumeFilter& filter) const;
  Result<VolumeInfo> get_volume_info(const std::string& name);
  std::vector<std::string> list_former_name_holders(const std::string& name) const;
  Task<Status> create_volume(std::string name, uint64_t size, VolumeAttributes attributes,
                             std::optional<uint64_t> snapshot_reserve);
  Task<Status> rename_volume(std::string name, std::string new_name);
  Task<Status> update_volume_attributes(std::string name, AttributeEditor editor);
  Task<Status> resize_volume(std::string name, uint64_t size);
  Task<Status> delete_volume(std::string name, bool deletes_snapshots);
  Task<Status> freeze_volume(std::string name);
  Task<Status> clone_volume(std::string template_name, std::vector<std::string> names, VolumeAttributes attributes,
                            std::optional<uint64_t> snapshot_reserve);
  Task<Result<uint64_t>> flatten_volume(std::string name);
  Task<Status> create_snapshots(std::string name, std::vector<std::string> volume_names, uint64_t unix_seconds,
                                uint32_t creator, std::string request_hash);
  Status check_snapshot_creation(const std::string& name, const std::vector<std::string>& volume_names);
  Task<Status> delete_snapshots(std::string name, std::vector<std::string> volume_names, bool keeps_bookmarks,
                                std::string request_hash);
  Task<Status> name_received_snapshot(std::string volume_name, uint64_t nonce, ReceivedSnapshot received);
  Task<Result<uint64_t>> roll_back_volumes(std::string name, std::vector<std::string> volume_names,
                                           RollbackOptions options);
  Result<std::shared_ptr<Volume>> open_snapshot(const std::string& volume_name, const std::string& name, uint64_t nonce,
                                                std::shared_ptr<void> owner);
  Task<Status> set_snapshot_reserve(std::string name, std::optional<uint64_t> size);
  // Without `saved_block_count`, it releases the space.
  Task<Result<uint64_t>> reserve_send_space(std::string name, std::optional<uint64_t> saved_block_count);
  // Whether a change was refused only for the space that the surveys of a takeover hold back. It may then be repeated
  // after wait_for_surveys(), which returns false in an outage.
  static bool is_survey_refusal(const Status& status);
  template <typename T>
  static bool is_survey_refusal(const Result<T>& result) {
    return is_survey_refusal(result.status());
  }
  Task<bool> wait_for_surveys();
  Task<Status> resolve_bad_block(std::string name, uint64_t offset, bool is_stored);
  // Gives up the damaged parts of the catalog: their ranges read as zeros afterwards, and their extents are freed.
  Task<Status> restore_catalog();
  // Writes the fenced rows whole, each through its volume's lane. Returns those that have a volume, or nothing if that
  // has failed. The catalog repairs the other rows by itself.
  Task<std::optional<std::vector<uint64_t>>> rewrite_volume_rows(std::vector<RowUpdate> updates);
  // An empty name is the catalog, and "VOLUME/SNAPSHOT" an undo log. Nothing is returned for an extent without an
  // owner.
  std::optional<VolumeLocation> locate_address(uint64_t address) const;
  // Any thread.
  const LostSnapshotBlocks& get_lost_snapshot_blocks() const { return services_.lost_snapshot_blocks; }
  std::optional<VolumeLocation> locate_snapshot_block(LostSnapshotBlock block) const {
    return locate_log_block({.volume_id = block.log_id}, block.block * kBlockSize);
  }

  // Refuses further requests, and waits until every accepted one is destaged and every extent is freed.
  // Fails early if the zeroing of deleted volumes is far from its end.
  Task<Status> drain(TimePoint deadline);

 private:
  struct Entry {
    VolumeEntry volume;                      // As committed.
    std::optional<VolumeEntry> next_volume;  // Is being committed. The space for both is reserved.
    uint64_t allocated_extent_count = 0;
    std::shared_ptr<VolumeState> state;
    std::shared_ptr<std::atomic<uint32_t>> open_count = std::make_shared<std::atomic<uint32_t>>(0);
    uint64_t open_serial = 0;  // Rises with each new handle.
    uint32_t clone_count = 0;  // As of the last update_totals().
    UndoLogUsage logs;
    uint64_t unsurveyed_extent_count = 0;  // Its part of `unsurveyed_extent_count_`.
    bool is_unprotected = false;
    uint64_t snapshot_reservation = 0;  // Its part of `reserved_extent_count_`.
  };
  // One volume of a snapshot's creation.
  struct Cut {
    uint32_t volume_id = 0;
    uint32_t log_id = 0;
    std::shared_ptr<VolumeState> state;
    std::optional<uint32_t> old_data_extent_count;
    uint32_t first_extent = 0;
  };
  using HiddenEntryEditor = void (*)(const UndoLogUsage& logs, std::vector<SnapshotEntry>& entries, size_t index);
  struct AttributeUpdate {
    std::string name;
    AttributeEditor editor;
    std::optional<Status> result;  // Set when its batch is committed.
  };

  void add_entry(VolumeEntry volume);
  std::string get_identity(const VolumeEntry& volume) const {
    return identity_prefix_ + std::to_string(uint64_t{volume.nonce} << 32 | volume.id);
  }
  VolumeInfo describe_entry(const Entry& entry) const;
  // In the order of their names. `filter` may be null.
  std::vector<const Entry*> select_entries(const VolumeFilter& filter) const;
  Result<Entry*> find_entry(const std::string& name);
  uint64_t count_extents(uint64_t size) const { return divide_rounding_up(size, layout_.get_extent_size()); }
  // Visits every volume.
  void update_totals();
  // The part of update_totals() that a change of attributes needs. It visits the volumes only if one is unprotected.
  void update_space_totals();
  void update_free_bytes();
  // Waits for the earlier change, and briefly for freed extents if `extent_count` needs them.
  Task<Status> wait_for_change(std::string name, uint64_t extent_count, TimePoint deadline);
  // Also waits for the deletion of a volume that has `name` as its name or identity.
  Task<Status> wait_for_pending_change(std::string name, TimePoint deadline);
  // wait_for_change(), and then briefly for the end of the volume's connections and active attachments. `check` may
  // refuse the volume before that.
  Task<Result<Entry*>> wait_until_unused(std::string name, TimePoint deadline,
                                         std::function<Status(const Entry&)> check);
  uint64_t count_usable_extents() const { return layout_.extent_count - layout_.get_first_volume_extent(); }
  uint64_t count_unreserved_extents() const;
  // `extent_count` is for all `volume_count` volumes, and `size` for each.
  Status check_space(uint64_t extent_count, uint64_t size, size_t volume_count = 1) const;
  // The change continues after a timeout, because a submitted record is never abandoned.
  Task<Status> apply_change(Task<> change, TimePoint deadline, bool changes_only_attributes = false);
  Task<> report_completion(Task<> change, std::shared_ptr<bool> is_finished, bool changes_only_attributes);
  // No other change of the volume table starts during `commit`, which therefore waits for no volume's writes.
  Task<> run_exclusively(Task<> commit);
  // Adds a copy of `prototype` for each of `names`, all in one change. It follows wait_for_change() at once.
  Task<Status> add_volumes(std::vector<std::string> names, VolumeEntry prototype, TimePoint deadline);
  Task<> commit_new_volumes(std::vector<VolumeEntry> volumes);
  // Replaces an entry of the volume table. `added_extent_count` extents are reserved for it.
  Task<Status> change_volume(VolumeEntry volume, uint64_t added_extent_count, TimePoint deadline);
  Status check_entry_size(const VolumeEntry& volume) const;
  // The same for an existing volume, and for the space of its snapshots beside `added_extent_count` others.
  Status check_entry_change(const VolumeEntry& volume, uint64_t added_extent_count = 0) const;
  // Commits the first queued updates as one change, because hundreds of clients may connect or begin to write at once.
  Task<> commit_attribute_updates();
  Task<Status> store_attributes(const AttributeUpdate& update, std::vector<uint32_t>& changed_ids);
  void retire_name(VolumeEntry& volume);
  Task<> commit_volume(VolumeEntry volume);
  Task<> run_deletion(Entry entry);
  Task<> commit_deletion(Entry entry);
  Task<> count_when_idle(std::shared_ptr<VolumeState> volume, std::shared_ptr<size_t> idle_count);

  // Null unless `volume` is a clone. The map is empty if a damaged catalog lacks the template.
  std::shared_ptr<const ExtentMap> find_template_map(const VolumeEntry& volume) const;
  // Gives each clone the template that a restoration has left it.
  Task<> update_templates();
  void count_clones();

  // catalog_snapshots.cc.
  static Status make_missing_snapshot_error(const VolumeEntry& volume, const std::string& name);
  static Status check_snapshot_available(const VolumeEntry& volume, const std::string& name);
  std::vector<SnapshotInfo> describe_snapshots(const Entry& entry) const;
  Result<std::vector<VolumeEntry>> copy_volume_entries(const std::vector<std::string>& names);
  // wait_for_change(), and copy_volume_entries() once none of the volumes is among `busy_ids`.
  Task<Result<std::vector<VolumeEntry>>> wait_for_volumes(const std::vector<std::string>& names,
                                                          const absl::btree_set<uint32_t>& busy_ids,
                                                          TimePoint deadline);
  bool has_feature_flags(uint32_t flags) const { return (committed_feature_flags_ & flags) == flags; }
  Task<Status> commit_feature_flags(uint32_t flags, TimePoint deadline);
  // apply_change() for a change that can fail.
  Task<Status> apply_checked_change(Task<Status> change, TimePoint deadline);
  // Changes only `volumes`, and checks that the set has space for them.
  Status add_pending_snapshots(std::vector<VolumeEntry>& volumes, const std::string& name, uint64_t unix_seconds,
                               uint32_t creator) const;
  Task<Status> run_creation(std::vector<VolumeEntry> volumes, std::string request_hash, TimePoint deadline);
  // After an error, no volume is cut.
  Task<Status> cut_volumes(std::vector<Cut>& cuts, TimePoint deadline);
  // Makes all of the pending snapshots available, or none.
  Task<Status> finish_creation(const std::vector<Cut>& cuts, Status cut_status, std::string request_hash);
  // Adds the request to all `volumes`, unless one commit could then not store them.
  void record_request(std::vector<VolumeEntry>& volumes, const std::string& request_hash) const;

  // catalog_compaction.cc.
  void request_compaction();
  Task<> compact_undo_logs();
  Task<> merge_undo_log(uint32_t log_id);
  bool can_change_in_background() const {
    return !services_.is_closed && !totals_.is_damaged && !context_.scope.is_stopped();
  }
  // Commits what `editor` does to the list that has the hidden log. It gets the index of that log's entry.
  Task<bool> change_hidden_entry(uint32_t log_id, HiddenEntryEditor editor);

  // catalog_rollback.cc.
  static Status check_no_rollback(const VolumeEntry& volume);
  // Commits the rollback of all `volumes`, whose `rollback.snapshot_id` is set, or of none.
  Task<Status> start_rollbacks(std::vector<VolumeEntry> volumes, RollbackOptions options);
  Task<Status> finish_rollbacks(std::vector<std::string> identities, std::string request_hash);

  // catalog_undo_logs.cc.
  void list_undo_logs(Entry& entry);
  void load_undo_logs(const absl::flat_hash_set<uint32_t>& volume_ids);
  void recover_snapshots(Entry& entry, uint64_t epoch);
  // Makes every stored snapshot count as expired from now on (N11).
  Task<bool> commit_snapshot_epoch();
  Task<> expire_all_snapshots();
  // The volume that has the undo log, or null.
  Entry* find_log_entry(uint32_t log_id);
  // Tells the volume's lane which logs it has, and frees the others.
  Task<> update_undo_logs(Entry& entry);
  // An exclusive change of the volumes' snapshots or reserves. It follows wait_for_change() at once.
  Task<Status> change_snapshot_lists(std::vector<VolumeEntry> volumes);
  // The same, without a compaction afterwards.
  Task<Status> commit_snapshot_change(std::vector<VolumeEntry> volumes);
  Task<bool> commit_snapshot_lists(std::vector<VolumeEntry> volumes);
  std::optional<VolumeLocation> locate_log_block(ExtentOwner owner, uint64_t offset) const;

  // catalog_snapshot_space.cc.
  void update_snapshot_reservation(Entry& entry);
  // What the snapshots reserve in addition if `volumes` replace their entries.
  uint64_t count_added_extents(std::span<const VolumeEntry> volumes) const;
  Status check_snapshot_space(uint64_t extent_count, std::string_view subject) const;
  // These enclose the commit of an entry. The first follows the check of its space at once.
  void start_entry_change(VolumeEntry volume);
  void finish_entry_change(Entry& entry);
  void set_data_extent_count(Entry& entry, std::optional<uint32_t> count);
  uint32_t count_data_extents(const Entry& entry) const;
  // Gives up the growth of the entry's logs if the set has reserved more than it has.
  void revoke_excess_reservation(Entry& entry);
  // Protects the snapshots that lack their space, as far as that is free.
  void grant_growth_reservation(Entry& entry);
  Task<> store_granted_reservations();
  void start_surveys(const absl::flat_hash_set<uint32_t>& volume_ids);
  Task<> survey_open_log(uint32_t log_id, std::shared_ptr<VolumeState> state, bool may_waste);
  void set_wasted_weight(Entry& entry, uint64_t weight);
  // The refusal of `extent_count` extents that the end of the surveys may free.
  Status check_surveys(uint64_t extent_count) const;
  // Precedes the cuts at once, so that no extent gets data in between.
  Status open_new_logs(const std::vector<Cut>& cuts);
  // The unreserved extents that logs may take beyond their reserves.
  uint64_t count_extents_for_logs() const;
  Task<Result<std::vector<uint32_t>>> allocate_log_extents(uint32_t log_id, size_t count, bool may_expire);
  uint64_t count_available_extents(const Entry& entry, uint32_t log_id, LogAllocation allocation,
                                   uint64_t max_count) const;
  // Null if no snapshot may expire (N13).
  const Entry* choose_victim(const Entry& requester) const;
  Task<> expire_snapshot(const Entry& entry);
  std::optional<uint32_t> count_reserve_extents(std::optional<uint64_t> size) const;
  // `extent_count` includes what a reserve of `reserve_count` extents adds.
  Status check_reserve_space(uint64_t extent_count, uint64_t reserve_count) const;
  void count_snapshots();

  // `extent` has just left the free ones.
  Task<bool> commit_allocation(uint32_t extent, ExtentOwner owner);
  Task<Result<uint32_t>> allocate_extent(uint32_t volume_id, uint32_t volume_extent);
  Task<> release_extents(uint32_t volume_id, std::vector<uint32_t> extents);
  void load_volumes();
  // Finds the free extents, and starts to free those of deleted volumes. The catalog is not damaged.
  void load_unowned_extents();
  Task<> store_unknown_owners(std::vector<uint32_t> extents);
  bool is_system_extent(uint32_t extent) const;
  Task<> commit_restoration();
  // Runs `rewrite`, a store that changes no volume, so that drain() waits for it.
  Task<bool> rewrite_rows(Task<bool> rewrite);
  Task<> store_outdated_rows();
  Task<> rewrite_undecodable_rows();
  Task<> repair_bad_blocks();
  Task<bool> repair_extent(uint32_t extent);
  Task<bool> wait_until_trimmed(TimePoint deadline);
  // Waits until no recovery needs the catalog's records that are committed now. Returns false if the scope stops.
  Task<bool> wait_for_catalog_destage();
  // ExtentDrainer::drain_extents() in the lane of `volume`, or in every volume lane if that is null.
  Task<std::vector<uint32_t>> drain_extents(const std::vector<uint32_t>& extents, const VolumeState* volume);
  Task<> free_extents(std::vector<uint32_t> extents, std::shared_ptr<VolumeState> volume);
  bool is_deleted(const VolumeState& volume) const;
  Task<bool> start_zeroing(std::vector<uint32_t> extents, bool erases_journal);
  Task<> zero_extents();
  Task<bool> commit_free_extents(std::vector<uint32_t> extents);

  Array& array_;
  JournalSpace& journal_space_;
  Context& context_;
  const Layout& layout_;
  Lane& catalog_lane_;
  const std::vector<VolumeLane> volume_lanes_;
  std::vector<ZeroingQueue> zeroing_queues_;  // Each belongs to its volume lane.
  std::deque<ExtentDrainer> drainers_;        // Each belongs to its volume lane.
  const std::string identity_prefix_;
  CatalogStore store_;
  VolumeServices services_;
  CatalogTotals totals_;
  std::map<std::string, uint32_t> volume_ids_;
  absl::btree_set<std::string> deleted_names_;  // And identities, until the deletion is committed.
  std::map<uint32_t, Entry> entries_;
  std::map<uint32_t, uint32_t> volume_ids_by_log_;
  absl::btree_set<uint32_t> creating_volume_ids_;   // Each has a snapshot's creation in progress.
  absl::btree_set<uint32_t> restoring_volume_ids_;  // Each has a call of roll_back_volumes() in progress.
  absl::btree_set<uint32_t> free_extents_;
  absl::btree_set<uint32_t> unzeroed_extents_;  // No record names them. zero_extents() runs while there are any.
  std::vector<ExtentRun> system_extents_;
  uint64_t reserved_extent_count_ = 0;    // By volumes, their snapshots and system extents.
  uint64_t unsurveyed_extent_count_ = 0;  // The surveys in progress may add these to the reserved ones.
  uint64_t freeing_extent_count_ = 0;
  absl::btree_set<uint32_t> trimmed_extents_;                // The freeing extents whose space a volume still reserves.
  uint64_t blocked_extent_count_ = 0;                        // The freeing extents that wait for a member.
  std::list<std::shared_ptr<VolumeState>> retired_volumes_;  // Their blocks may be in a cache.
  size_t rewrite_count_ = 0;                                 // Of rewrite_rows() in progress.
  std::vector<std::shared_ptr<AttributeUpdate>> queued_updates_;
  bool is_changing_ = false;
  bool has_outdated_rows_ = false;
  bool is_compaction_requested_ = false;
  bool is_compacting_ = false;
  bool is_storing_grants_ = false;
  uint32_t committed_feature_flags_ = 0;  // Those of snapshots that a checkpoint of this term has committed.
  Notifier changed_;
};

}  // namespace ecvol
