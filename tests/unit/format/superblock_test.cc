#include "engine/format/superblock.h"

#include <gmock/gmock.h>

#include <functional>
#include <ranges>

#include "unit/format/example_set.h"

namespace ecvol {
namespace {

class SuperblockTest : public testing::Test {
 protected:
  std::vector<uint8_t> encode_slot(uint64_t write_count, uint32_t format_version = kFormatVersion,
                                   uint32_t feature_flags = 0) {
    superblock.write_count = write_count;
    return make_slot(encode_value(superblock), format_version, feature_flags);
  }
  // Appends a field with the value 7 to the body.
  std::vector<uint8_t> encode_slot_with_field(uint8_t key) {
    std::vector<uint8_t> body = encode_value(superblock);
    body.insert(body.end() - 1, {key, 1, 7});
    return make_slot(body);
  }

  Superblock superblock = make_superblock(make_layout(10, 2));
};

TEST_F(SuperblockTest, EncodesTheDocumentedSlot) {
  const std::vector<uint8_t> expected = encode_slot(1);
  EXPECT_THAT(encode_superblock(superblock).get_bytes(), testing::ElementsAreArray(expected.data(), kBlockSize));
}

void set_mirror_roles(Checkpoint& checkpoint, const Layout& layout) {
  for (MemberRecord& record : checkpoint.slots | std::views::drop(layout.get_member_count())) {
    record.role = SlotRole::kCopyTarget;
    record.mirrored_member = layout.get_member_count() - 1;
  }
}

TEST_F(SuperblockTest, FitsItsSlotWithEveryFieldAtItsMaximum) {
  constexpr uint64_t kMax = UINT64_MAX;
  const Layout layout = make_layout(28, 4, 30'720'000'000'000);
  ASSERT_EQ(layout.get_max_lane_count(), kMaxLaneCount);
  const std::string address(kMaxAddressLength, 'a');
  const uint64_t cursor = layout.get_row_count();
  superblock = {{kMax, kMax}, {kMax, kMax}, kMax, kMax, true, layout, {}};
  superblock.checkpoint = {
      .id = {kMax, kMax},
      .lease_nanoseconds = uint64_t{1} << 60,
      .slots =
          std::vector(layout.get_slot_count(),
                      MemberRecord{{kMax, kMax}, address, {kMax, kMax}, cursor, true, true, true, true, kMax, kMax}),
      .journals = std::vector(2 * kMaxLaneCount, JournalState{kMax, kMax, kMax, kMax, kMax, kMax}),
      .state_log_length = layout.get_state_log_size(),
      .state_log_crc = UINT32_MAX,
      .scrub = {true, true, cursor, kMax, kMax, kMax, kMax, kMax},
      .spare_addresses = std::vector(kMaxSpareCount, address)};
  Checkpoint& checkpoint = superblock.checkpoint;
  for (uint32_t slot = layout.get_log_index_count(); slot-- > 0;) checkpoint.log_indexes.push_back(slot);
  set_mirror_roles(checkpoint, layout);
  Superblock without_optional_fields = superblock;
  for (MemberRecord& record : without_optional_fields.checkpoint.slots | std::views::drop(layout.get_member_count()))
    record.address.clear();
  superblock.checkpoint.slots[0].model.resize(kSuperblockSlotSize, 'm');
  const AlignedBuffer slot = encode_superblock(superblock);
  EXPECT_LE(slot.size(), kSuperblockSlotSize);
  EXPECT_EQ(encode_value(decode_slots(slot.get_bytes()).value()), encode_value(without_optional_fields));

  superblock.checkpoint = {};
  EXPECT_TRUE(decode_slots(encode_superblock(superblock).get_bytes().first(512)).ok());
}

// Every list has its greatest length. The counters are those of decades of service.
Superblock make_largest_superblock(size_t address_length, size_t table_run_count) {
  constexpr uint64_t kTerm = 1'000'000;
  constexpr uint64_t kSequence = uint64_t{1} << 48;
  constexpr uint64_t kErrorCount = uint64_t{1} << 27;
  const Uuid uuid{UINT64_MAX, UINT64_MAX};
  const CheckpointId id{kTerm, uint64_t{1} << 40};
  const Layout layout = make_layout(28, 4, 30'720'000'000'000);
  const uint64_t row = layout.get_row_count();
  const std::string address(address_length, 'a');
  const DriveRecord drive{address, std::string(40, 'm'), std::string(20, 's'), "Slot 00", UINT32_MAX};
  const MemberRecord record{uuid,
                            address,
                            id,
                            row,
                            true,
                            true,
                            true,
                            true,
                            kErrorCount,
                            kErrorCount,
                            drive.model,
                            drive.serial_number,
                            drive.drive_slot};
  Superblock superblock{uuid, uuid, id.sequence, kTerm, true, layout, {}, true, UINT64_MAX, false, "/dev/nvme100n1p10"};
  Checkpoint& checkpoint = superblock.checkpoint;
  checkpoint = {
      .id = id,
      .lease_nanoseconds = uint64_t{1} << 60,
      .slots = std::vector(layout.get_slot_count(), record),
      .journals = std::vector(2 * kMaxLaneCount, JournalState{kSequence, kTerm, kSequence, kTerm, kSequence, kTerm}),
      .journal_region = {.erased_disks = std::vector(layout.get_member_count(), uuid.low),
                         .snapshot_epoch = kTerm,
                         .lane_losses = std::vector(kMaxLaneLossCount, LaneLoss{kTerm, 16, true, 0xffff})},
      .state_log_length = layout.get_state_log_size(),
      .state_log_crc = UINT32_MAX,
      .state_log_snapshot_length = layout.get_state_log_size(),
      .scrub = {true, true, row, kTerm, UINT32_MAX, row, row, UINT64_MAX},
      .spare_addresses = std::vector(kMaxSpareCount, address),
      .former_drives = std::vector(8, drive),
      .spare_drives = std::vector(kMaxSpareCount, drive),
      .log_indexes = std::vector<uint8_t>(layout.get_log_index_count()),
      .hash_secret = std::vector<uint8_t>(kHashSecretSize),
      .pending_switches = {{0, record}}};
  set_mirror_roles(checkpoint, layout);
  checkpoint.lineage.committed_id = id;
  checkpoint.lineage.terms.assign(Lineage::kMaxEntryCount, {kTerm, UINT32_MAX, id.sequence});
  checkpoint.lineage.former_locations.assign(Lineage::kMaxEntryCount, {kTerm, UINT32_MAX});
  ChecksumRecord& checksums = checkpoint.checksums;
  checksums = {.geometry = compute_checksum_geometry(layout, {}),
               .log_tail = kSequence,
               .log_head = kSequence,
               .next_region = kTerm,
               .uncovered_rows = {row, row},
               .unconverted_row_count = row};
  checksums.geometry.extents.assign(table_run_count, {1'000'000, 1'000});
  checksums.geometry.replica_extents = {checksums.geometry.extents.back()};
  checksums.geometry.extents.pop_back();
  checksums.geometry.first_replicated_sequence = kSequence;
  checksums.log_terms.assign(kMaxLogTermCount, {kSequence, kTerm});
  checksums.pass_heads.assign(kMaxSectionCount, kSequence);
  checksums.later_uncovered_rows.assign(kMaxUncoveredRangeCount, {row, row});
  checksums.header_masks.assign(kMaxHeaderMaskCount, {kTerm, UINT32_MAX});
  return superblock;
}

TEST_F(SuperblockTest, FitsItsSlotWithEveryListAtItsMaximum) {
  EXPECT_EQ(encode_superblock(make_largest_superblock(kMaxAddressLength, kMaxChecksumRunCount)).size(),
            kSuperblockSlotSize);
}

TEST_F(SuperblockTest, LongAddressesCostTheDescriptionsBeforeAnyOtherField) {
  superblock = make_largest_superblock(/*address_length=*/180, /*table_run_count=*/2);
  const AlignedBuffer slot = encode_superblock(superblock);
  Superblock stored;
  Decoder decoder(Bytes(slot.get_bytes()).subspan(24));
  decoder(stored);
  ASSERT_TRUE(decoder.is_ok());
  EXPECT_EQ(stored.checkpoint.slots[0].model, "");
  EXPECT_EQ(stored.checkpoint.slots[0].serial_number, superblock.checkpoint.slots[0].serial_number);
  EXPECT_EQ(encode_value(stored.checkpoint.lineage), encode_value(superblock.checkpoint.lineage));
  EXPECT_NE(stored.checkpoint.slots.back().address, "");
  EXPECT_NE(stored.checkpoint.pending_switches[0].outgoing_disk.address, "");
  EXPECT_EQ(stored.device_path, superblock.device_path);
}

TEST_F(SuperblockTest, ChoosesTheHigherWriteCount) {
  EXPECT_EQ(decode_slots(encode_slot(6), encode_slot(7)).value().write_count, 7);
  EXPECT_EQ(decode_slots(encode_slot(8), encode_slot(7)).value().write_count, 8);
  EXPECT_EQ(decode_slots({}, encode_slot(7)).value().write_count, 7);
  EXPECT_EQ(decode_slots({}).status().code(), ErrorCode::kNotFound);
}

TEST_F(SuperblockTest, FallsBackToTheOtherSlotAfterAChangeOfAnyByte) {
  const std::vector<uint8_t> older = encode_slot(7);
  std::vector<uint8_t> newer = encode_slot(8);
  for (uint8_t& byte : std::span(newer).first(24 + encode_value(superblock).size())) {
    byte ^= 0x10;
    ASSERT_EQ(decode_slots(newer, older).value().write_count, 7) << "offset=" << &byte - newer.data();
    byte ^= 0x10;
  }
}

TEST_F(SuperblockTest, RefusesAnUnknownVersionFlagOrRequiredFieldInEitherSlot) {
  for (const auto& [slot, expected_text] :
       {std::pair{encode_slot(1, 6), "format version 6"}, std::pair{encode_slot(1, 1, 0x40), "feature flags 0x40"},
        std::pair{encode_slot(1, 5, 0x7), "feature flags 0x4 (moves)"},
        std::pair{encode_slot_with_field(/*key=*/2 * 60 + 1), "field with tag 60"}}) {
    for (const auto& result : {decode_slots(slot, encode_slot(9)), decode_slots(encode_slot(8), slot)}) {
      EXPECT_EQ(result.status().code(), ErrorCode::kUnimplemented);
      EXPECT_THAT(get_message(result.status()), testing::HasSubstr(expected_text));
    }
  }
}

TEST_F(SuperblockTest, DropsAnUnknownIgnorableFieldOrCompatibleFlag) {
  for (const auto& slot : {encode_slot(4, kFormatVersion, 0x10000), encode_slot_with_field(/*key=*/2 * 60)})
    EXPECT_EQ(encode_value(decode_slots(slot).value()), encode_value(superblock));
}

TEST_F(SuperblockTest, KeepsTheClonesFlagInItsHeader) {
  const Superblock decoded = decode_slots(encode_slot(4, kFormatVersion, 0x10001)).value();
  EXPECT_EQ(decoded.checkpoint.feature_flags, kClonesFeatureFlag);
  EXPECT_THAT(encode_superblock(decoded).get_bytes().subspan(20, 4), testing::ElementsAre(1, 0, 0, 0));
}

TEST_F(SuperblockTest, RefusesFieldsOutOfRange) {
  const std::vector<std::function<void(Layout&, Checkpoint&)>> changes = {
      [](Layout& layout, Checkpoint&) { layout.strip_block_count = 0; },
      [](Layout& layout, Checkpoint&) { layout.segment_count = 1; },
      [](Layout&, Checkpoint& checkpoint) { checkpoint.id = {}; },
      [](Layout&, Checkpoint& checkpoint) { checkpoint.lease_nanoseconds = UINT64_MAX; },
      [](Layout&, Checkpoint& checkpoint) { checkpoint.slots.pop_back(); },
      [](Layout&, Checkpoint& checkpoint) { ++checkpoint.slots[0].cursor; },
      [](Layout&, Checkpoint& checkpoint) { checkpoint.slots[0].address.resize(kMaxAddressLength + 1); },
      [](Layout&, Checkpoint& checkpoint) { checkpoint.spare_addresses.resize(kMaxSpareCount + 1); },
      [](Layout&, Checkpoint& checkpoint) { checkpoint.slots.emplace_back(); },
      [](Layout&, Checkpoint& checkpoint) { checkpoint.slots[0].role = SlotRole::kVacant; },
      [](Layout&, Checkpoint& checkpoint) { checkpoint.slots.push_back({.role = SlotRole::kFormer}); },
      [](Layout&, Checkpoint& checkpoint) {
        checkpoint.slots.push_back({.is_out_of_sync = true, .role = SlotRole::kFormer, .mirrored_member = 12});
      },
      [](Layout&, Checkpoint& checkpoint) { checkpoint.journals.emplace_back(); },
      [](Layout& layout, Checkpoint& checkpoint) { checkpoint.state_log_length = layout.get_state_log_size() + 1; }};
  for (size_t index = 0; index < changes.size(); ++index) {
    Superblock changed = superblock;
    changes[index](changed.layout, changed.checkpoint);
    EXPECT_EQ(decode_slots(make_slot(encode_value(changed))).status().code(), ErrorCode::kNotFound) << index;
  }
}

}  // namespace
}  // namespace ecvol
