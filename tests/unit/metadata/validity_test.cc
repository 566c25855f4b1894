#include "engine/metadata/validity.h"

#include "unit/base/generators.h"
#include "unit/format/example_set.h"
#include "unit/metadata/snapshot.h"

namespace ecvol {
namespace {

const Layout kLayout = make_layout(4, 2);
const RowRange kAllRows{0, kLayout.get_row_count()};

// No member is connected, so every valid block of a damaged row is its last redundancy (A12).
bool is_last_redundancy(const Validity& validity, uint32_t slot, RowRange range) {
  bool has_damage = false;
  for (const uint32_t member : kLayout.get_all_members())
    has_damage |= validity.has_mark(member, RowMark::kRepairable, range.begin);
  return has_damage && range.get_count() == 1 && slot < kLayout.get_member_count() &&
         validity.is_block_valid(slot, range.begin);
}

void apply_random_change(Validity& validity) {
  const uint32_t slot = generate_below(kLayout.get_slot_count());
  const uint64_t row = generate_below(200);
  const RowRange range{row, row + generate_between(1, 50)};
  const uint64_t cursor = validity.get_cursor(slot);
  switch (generate_below(9)) {
    case 0:
      return validity.reset_slot(slot, row);
    case 1:
      return validity.clear_damage(slot, range);
    case 2:
      return validity.complete_repair(slot, validity.get_generation(slot), {&row, 1});
    case 3:
      validity.complete_rebuild_window(slot, validity.get_generation(slot),
                                       {cursor, std::min(cursor + 9, kAllRows.end)}, {});
      return;
    case 4: {
      validity.set_omittable(slot, true);
      validity.set_invalidatable(slot);
      const bool is_omission_expected = !is_last_redundancy(validity, slot, range);
      RC_ASSERT(validity.try_omit({slot, validity.get_generation(slot)}, range) == is_omission_expected);
      return;
    }
    case 8:
      return validity.exchange_disks(generate_between(kLayout.get_member_count(), kLayout.get_slot_count() - 1));
    default:
      return validity.add_mark(slot, *rc::gen::elementOf(kRowMarks), row);
  }
}

TEST(ValidityTest, NewDiskInheritsNoDistrust) {
  Validity validity(kLayout);
  for (const uint32_t member : {1, 2}) {
    for (const uint64_t row : {10, 11}) validity.suspect_member(member, row);
  }
  validity.reset_slot(1, 0);
  validity.suspect_member(1, 12);
  EXPECT_EQ(validity.get_distrusted_members().bits, BitMask::make_single(2).bits);
}

TEST(ValidityTest, DistrustLastsWhileTheSetKeepsTheFormerDisk) {
  for (const bool has_returned : {false, true}) {
    Validity validity(kLayout);
    const uint32_t mirror_slot = kLayout.get_member_count();
    for (const uint64_t row : {10, 11}) validity.suspect_member(1, row);
    validity.add_mirror(1, mirror_slot);
    validity.exchange_disks(mirror_slot);
    validity.reset_slot(1, 0);
    validity.set_scrub_cursor(0);
    validity.trust_scrubbed_members();
    EXPECT_TRUE(validity.get_distrusted_members().contains(1));
    if (has_returned) validity.exchange_disks(mirror_slot);
    validity.remove_mirror(mirror_slot);
    EXPECT_EQ(validity.get_distrusted_members().contains(1), has_returned);
  }
}

RC_GTEST_PROP(ValidityTest, StateLogRestoresEveryMarkAndCursor, ()) {
  Checkpoint checkpoint = make_superblock(kLayout).checkpoint;
  while (checkpoint.slots.size() < kLayout.get_slot_count())
    checkpoint.slots.push_back(
        {.role = SlotRole::kFormer, .mirrored_member = static_cast<uint32_t>(generate_below(3))});
  Validity validity(kLayout);
  RC_ASSERT(validity.decode_state(checkpoint, {}));
  StateLog log;
  for (int step = 0; step < 10; ++step) {
    for (int count = 0; count < 8; ++count) apply_random_change(validity);
    if (step == 0 || generate_below(5) == 0) log = make_snapshot(kLayout, validity);
    log.append_bytes(validity.take_changes(checkpoint));
  }
  Validity restored(kLayout);
  RC_ASSERT(restored.decode_state(checkpoint, log.bytes));
  for (uint32_t slot = 0; slot < kLayout.get_slot_count(); ++slot) {
    RC_ASSERT(restored.get_cursor(slot) == validity.get_cursor(slot));
    for (const RowMark mark : kRowMarks) {
      RC_ASSERT(restored.list_marks(slot, mark, kAllRows, SIZE_MAX) ==
                validity.list_marks(slot, mark, kAllRows, SIZE_MAX));
    }
  }
  for (uint64_t row = 0; row < 300; ++row)
    RC_ASSERT(restored.get_invalid_members(row) == validity.get_invalid_members(row));
}

TEST(ValidityTest, ABlockIsInvalidIfItIsMarkedOrNotBehindTheCursor) {
  Validity validity(kLayout);
  ASSERT_TRUE(validity.decode_state(make_superblock(kLayout).checkpoint, {}));
  for (uint32_t member = 0; member < kRowMarks.size(); ++member) validity.add_mark(member, kRowMarks[member], 7);
  validity.reset_slot(5, 7);
  EXPECT_EQ(validity.get_invalid_members(6).bits, 0);
  // A lost block is still a valid part of its codeword.
  EXPECT_EQ(validity.get_invalid_members(7).bits, 0b100111);
  EXPECT_EQ(validity.get_invalid_members(8).bits, 0b100000);
}

TEST(ValidityTest, RefusesAMarkBeyondTheLastRow) {
  for (const bool is_in_snapshot : {false, true}) {
    Layout larger_layout = kLayout;
    ++larger_layout.extent_count;
    Validity validity(larger_layout);
    Checkpoint checkpoint;
    StateLog log = make_snapshot(larger_layout, validity);
    validity.add_mark(0, RowMark::kRepairable, kAllRows.end);
    if (is_in_snapshot) log = make_snapshot(larger_layout, validity);
    log.append_bytes(validity.take_changes(checkpoint));
    EXPECT_FALSE(Validity(kLayout).decode_state(checkpoint, log.bytes));
  }
}

}  // namespace
}  // namespace ecvol
