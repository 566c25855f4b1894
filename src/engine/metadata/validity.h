// Which blocks of which disk may be used (A1), and the log that makes this durable.
#pragma once

#include <absl/container/inlined_vector.h>

#include <array>
#include <atomic>
#include <deque>
#include <mutex>
#include <vector>

#include "engine/format/superblock.h"
#include "engine/metadata/defect_list.h"
#include "engine/metadata/row_set.h"

namespace ecvol {

// The values are those of the state log.
enum class RowMark : uint8_t {
  kDirty,         // The disk missed a write. Invalid until catch-up.
  kRepairable,    // Unreadable, wrong, or not written because its row is undecodable. Invalid until it is repaired.
  kContradicted,  // The syndrome points at this lost block. Invalid, and not repaired without the operator.
  // The codeword may have a wrong value for this lost block, so only its entry proves it. That is a placeholder of an
  // earlier release, a block of a record that the operator has given up, or a whole stale codeword.
  kUnproven,
  kUnreadable,  // The block is repairable only for a media error. It was valid and not lost, and has failed no check.
  // Format versions 3 and 4 stored kLost as kUnproven, and exempted a row or a block with the first and the third.
  kLegacyIntact,
  kLegacyDiscarded,
  kLegacyRestorable,
  // These two list the bad blocks. A read or a scrub finds them again, so the state log may drop them (M8).
  kLost,      // The row could not prove the data block when it was last read.
  kPoisoned,  // The block is poison. It is not lost, and no rule depends on this mark.
};
inline constexpr size_t kRowMarkCount = 10;
// The marks of format versions 1 and 2.
inline constexpr std::array kRowMarks = {RowMark::kDirty, RowMark::kRepairable, RowMark::kContradicted,
                                         RowMark::kUnproven};
// These make a block invalid although its disk has missed no write.
inline constexpr std::initializer_list<RowMark> kDefectMarks = {RowMark::kRepairable, RowMark::kContradicted};
inline constexpr std::array kDamageMarks = {RowMark::kRepairable, RowMark::kContradicted, RowMark::kLost,
                                            RowMark::kPoisoned};

// An entry of the state log.
struct MarkChange {
  // kInsertData skips the rows in which the slot holds parity. kOmission says that the snapshot lacks some marks.
  // kInsertGroups is followed by a bitmap of groups, each of `row_count` rows.
  enum class Kind : uint8_t { kErase, kInsert, kInsertData, kOmission, kInsertGroups };
  static constexpr uint64_t kMaxEncodedSize = 17;

  uint8_t log_index = 0;
  RowMark mark = RowMark::kDirty;
  Kind kind = Kind::kErase;
  uint64_t first_row = 0;
  uint64_t row_count = 0;

  static void visit_fields(auto& self, auto& archive) {
    archive(self.log_index, self.mark, self.kind, self.first_row, self.row_count);
  }
};

// A slot, and the generation that identifies the disk which it held.
struct DiskReference {
  uint32_t slot = 0;
  uint64_t generation = 0;
};

// Thread-safe, and the const methods take no lock. Changes take effect in memory at once, and become durable with the
// next checkpoint.
//
// The state log names a set of marks by its log index. That is the slot, except that dirty, repairable and unreadable
// marks keep their index when their disk moves to another slot.
class Validity {
 public:
  explicit Validity(const Layout& layout);

  // A reader takes the sessions first: a slot's member and marks change only while it has no session.
  uint32_t get_member(uint32_t slot) const { return slots_[slot].member.load(); }
  BitMask get_mirror_slots(uint32_t member) const { return BitMask{slots_[member].mirror_slots.load()}; }
  BitMask get_slots(uint32_t member) const { return get_mirror_slots(member) | BitMask::make_single(member); }
  // The disks that must get a write of `member` which is published now (M13).
  absl::InlinedVector<DiskReference, 1> list_disks(uint32_t member);

  // The members whose primary's block in `row` must not be read.
  BitMask get_invalid_members(uint64_t row) const;
  bool is_block_valid(uint32_t slot, uint64_t row) const;
  // Whether the slot's block is valid, or would be if its media error ended.
  bool is_block_current(uint32_t slot, uint64_t row) const;
  // The one of `slots` from which to read the member's block: the primary, or else a mirror that has it valid.
  std::optional<uint32_t> select_slot(uint32_t member, uint64_t row, BitMask slots) const;
  // The members for which select_slot() returns a mirror.
  BitMask get_mirrored_members(uint64_t row, BitMask slots) const;
  // The members for which it returns any slot.
  BitMask get_readable_members(uint64_t row, BitMask slots) const {
    return ((slots & layout_.get_all_members()) - get_invalid_members(row)) | get_mirrored_members(row, slots);
  }
  bool has_mark(uint32_t slot, RowMark mark, uint64_t row) const { return get_mark_set(slot, mark).rows.contains(row); }
  // Whether any primary has `mark` in any row.
  bool has_marked_member(RowMark mark) const { return marked_members_[to_index(mark)].load() != 0; }
  uint64_t count_marks(uint32_t slot, RowMark mark) const { return get_mark_set(slot, mark).rows.get_count(); }
  uint64_t count_marks(uint32_t slot, RowMark mark, RowRange range) const;
  uint64_t count_bad_blocks() const;
  std::vector<uint64_t> list_marks(uint32_t slot, RowMark mark, RowRange range, size_t max_count) const;
  // The first rows of `range` in which the block of `member` is lost or poison.
  std::vector<uint64_t> list_bad_rows(uint32_t member, RowRange range, size_t max_count) const;
  uint64_t get_cursor(uint32_t slot) const { return slots_[slot].cursor.load(); }
  // The rows behind the cursor that are not dirty.
  uint64_t count_current_rows(uint32_t slot) const;
  // Changes when the slot gets another disk or none, which voids repairs in progress.
  uint64_t get_generation(uint32_t slot) const { return slots_[slot].generation.load(); }

  // Whether no block of `row` is unproven or contradicted.
  bool has_true_codeword(uint64_t row) const;
  // Keeps the lost blocks of `row` unproven in convert_legacy_marks().
  void remove_legacy_marks(uint64_t row);
  // Removes kUnproven from the blocks that an earlier release has exempted, and then all legacy marks.
  void convert_legacy_marks();
  // kUnproven adds kLost, and ends with it. kLost and kPoisoned replace each other.
  // kUnreadable adds kRepairable, and itself if the block is valid and not lost. kRepairable removes kUnreadable.
  void add_mark(uint32_t slot, RowMark mark, uint64_t row);
  void remove_mark(uint32_t slot, RowMark mark, uint64_t row);
  // Removes every mark but kDirty, because the blocks are getting new content.
  void clear_damage(uint32_t slot, RowRange range);
  // kUnreadable adds its block to this list, which it leaves only by the next two methods or with its disk.
  const DefectList& get_defects(uint32_t slot) const { return *slots_[slot].defects.load(); }
  void add_defect(DiskReference disk, uint64_t row);
  // For a block of that list that was valid when the read started.
  void record_read_back(DiskReference disk, uint64_t row, bool is_readable);
  void clear_defects(uint64_t row);

  // Whether writes to `range` may be left out. If so, the rows are invalid afterwards. This needs a committed
  // checkpoint that records the slot as out of sync, and either an invalid row in the range, or a disconnected disk
  // that is invalidatable. A damaged row keeps k usable blocks. Every write to a slot is preceded by this call, also
  // when it is repeated. It fails if the disk has left its slot.
  bool try_omit(DiskReference disk, RowRange range);
  // The same for all disks of `member`, or for none. It leaves the case of has_last_spare_block() to the home writer.
  bool try_omit_on_all_disks(uint32_t member, uint64_t row);
  // Whether try_omit() refuses the member's block because of other damage in its row (A12).
  bool is_needed_by_damaged_row(uint32_t member, uint64_t row) {
    const std::lock_guard lock(mutex_);
    return is_block_valid(member, row) && is_last_redundancy(member, row);
  }
  // Whether `slot` is a primary without a session whose disk has not proved dead. It may be only slow (A12).
  bool is_presumed_alive(uint32_t slot) const {
    return slot < layout_.get_member_count() && slots_[slot].is_presumed_alive.load();
  }
  // Whether that disk has a valid block of `row`, and `connected_slots` supply at most k.
  bool has_last_spare_block(uint32_t slot, uint64_t row, BitMask connected_slots) const {
    return is_presumed_alive(slot) && is_block_valid(slot, row) &&
           get_readable_members(row, connected_slots).get_count() <= layout_.data_count;
  }
  // Repeats an omission that an intent records, unless the slot has been in sync since.
  void replay_omission(uint32_t slot, uint64_t row);
  // For a change of the member's block that its mirrors do not get.
  void invalidate_mirrors(uint32_t member, uint64_t row);
  // Makes settled rows valid. `skipped_rows` stay invalid. The cursor moves to `range.end` if it is at `range.begin`.
  bool complete_rebuild_window(uint32_t slot, uint64_t generation, RowRange range,
                               std::span<const uint64_t> skipped_rows);
  void complete_repair(uint32_t slot, uint64_t generation, std::span<const uint64_t> rows);
  void complete_repair(uint32_t slot, uint64_t generation, RowRange range);
  // Makes the dirty ones of these undecodable rows repairable instead, so that the slot can return to sync (A7).
  void defer_repair(uint32_t slot, uint64_t generation, std::span<const uint64_t> rows);

  // A member that has returned wrong bytes in two rows is distrusted: where neither an entry nor a spare parity can
  // check its blocks, they count as wrong. One such row may be the very damage that has cost the entries.
  void suspect_member(uint32_t member, uint64_t row);
  // The running scrub has verified the rows below `cursor`. It is 0 when a scrub starts.
  void set_scrub_cursor(uint64_t cursor);
  // The row of each member's latest wrong block, in ascending order and without duplicates.
  std::vector<uint64_t> list_suspected_rows();
  // Ends the distrust of each member that has no mirror and no unrepaired wrong block, and has returned none below
  // the scrub's cursor.
  void trust_scrubbed_members();
  BitMask get_distrusted_members() const { return BitMask{distrusted_members_.load()}; }

  // For the membership.
  void set_connected(uint32_t slot, bool is_connected);
  // For an attempt to connect that has failed. The presumption holds from the start of a term and the end of a session.
  void set_presumed_alive(uint32_t slot, bool is_alive) { slots_[slot].is_presumed_alive = is_alive; }
  void set_omittable(uint32_t slot, bool is_omittable);
  // Lets an omission invalidate a valid row, until omissions are forbidden.
  void set_invalidatable(uint32_t slot);
  // Forbids omissions if the slot has missed no write.
  bool try_finish_sync(uint32_t slot);
  // Starts again from `cursor`, with no marks but those of bad blocks.
  void reset_slot(uint32_t slot, uint64_t cursor);
  // Swaps the cursors and the invalid rows of a mirror and its primary, which have no session. The bad blocks and
  // the distrust stay with the member.
  void exchange_disks(uint32_t mirror_slot);
  // The vacant `slot` gets each later write of `member`. It has no row yet.
  void add_mirror(uint32_t member, uint32_t slot);
  void remove_mirror(uint32_t slot);

  // For the state log.
  // Stores the cursors, the log indexes and the distrusted members in `checkpoint`, and returns the encoded changes
  // since the last call.
  std::vector<uint8_t> take_changes(Checkpoint& checkpoint);
  const RowSet& get_logged_rows(uint32_t log_index, RowMark mark) const;
  const RowSet& get_marked_rows(uint32_t slot, RowMark mark) const { return get_mark_set(slot, mark).rows; }
  uint32_t find_slot(uint32_t log_index, RowMark mark) const;
  // Counts every mark but kDirty, in the first `slot_count` slots.
  uint64_t count_damage_marks(uint32_t slot_count) const;
  uint64_t count_damage_marks() const { return count_damage_marks(layout_.get_slot_count()); }
  // Loads the cursors, and a log that starts with a snapshot. An empty log has no marks.
  [[nodiscard]] bool decode_state(const Checkpoint& checkpoint, Bytes log);
  // Whether the decoded log lacked damage marks, which a scrub then has to find again.
  bool has_omitted_marks() const { return has_omitted_marks_; }
  // Whether the log of an earlier release has lacked marks, so that any block without an entry may be a placeholder.
  bool has_unmarked_placeholders() const { return has_unmarked_placeholders_; }

 private:
  struct alignas(64) MarkSet {
    MarkSet(uint64_t row_count, uint8_t set_log_index) : rows(row_count), log_index(set_log_index) {}

    RowSet rows;
    const uint8_t log_index;
    std::vector<MarkChange> changes;
  };
  struct alignas(64) SlotValidity {
    std::atomic<uint64_t> cursor = 0;
    std::atomic<uint64_t> generation = 0;
    std::array<std::atomic<MarkSet*>, kRowMarkCount> mark_sets{};
    std::atomic<DefectList*> defects = nullptr;
    std::atomic<bool> is_omittable = false;
    std::atomic<bool> is_presumed_alive = true;
    std::atomic<uint32_t> member = 0;
    std::atomic<uint64_t> mirror_slots = 0;  // Of a primary.
    bool is_invalidatable = false;
    // The disk entered this slot empty, so it is no copy, and it has not returned wrong bytes in two rows.
    bool has_clean_disk = false;
    std::optional<uint64_t> suspected_row;
    bool is_scrub_outdated = false;  // The disk may have wrong blocks below `scrub_cursor_`.
  };

  static size_t to_index(RowMark mark) { return static_cast<size_t>(mark); }
  MarkSet& get_mark_set(uint32_t slot, RowMark mark) const { return *slots_[slot].mark_sets[to_index(mark)].load(); }
  void assign_log_indexes(std::span<const uint8_t> log_indexes);
  [[nodiscard]] bool decode_change(Decoder& decoder);
  // The mutex is held for these.
  void link_mirror(uint32_t member, uint32_t slot);
  static void record_change(MarkSet& mark_set, RowMark mark, RowRange range, bool is_insertion);
  void change_marks(uint32_t slot, RowMark mark, RowRange range, bool is_insertion);
  void repeat_mark(uint32_t slot, RowMark mark, uint64_t row);
  void mark_dirty(uint32_t slot, RowRange range);
  bool can_omit(uint32_t slot, RowRange range) const;
  bool is_last_redundancy(uint32_t member, uint64_t row) const;
  void end_inherited_distrust(uint32_t slot);
  void update_summary(uint32_t slot);

  const Layout layout_;
  std::deque<MarkSet> mark_sets_;  // By log index, then by mark.
  std::deque<DefectList> defect_lists_;
  std::vector<SlotValidity> slots_;
  std::atomic<uint64_t> partly_invalid_members_ = 0;
  std::array<std::atomic<uint64_t>, kRowMarkCount> marked_members_{};  // By mark.
  std::atomic<uint64_t> distrusted_members_ = 0;
  std::atomic<uint64_t> mirror_slots_ = 0;  // Of all members.
  bool has_omitted_marks_ = false;
  bool has_unmarked_placeholders_ = false;
  alignas(64) std::mutex mutex_;  // Serializes the changes.
  uint64_t scrub_cursor_ = 0;
  BitMask connected_slots_;
};

}  // namespace ecvol
