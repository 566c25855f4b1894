#include "engine/format/positional_superblock.h"

#include <algorithm>
#include <numeric>

namespace ecvol {
namespace {

struct PositionalMember {
  MemberRecord record;

  static void visit_fields(PositionalMember& self, Decoder& decoder) {
    MemberRecord& record = self.record;
    decoder(record.disk_uuid, record.address, record.confirmed, record.cursor, record.is_out_of_sync,
            record.is_rebuilding, record.is_offline, record.has_lost_fragments);
    if (decoder.has_version(2)) {
      decoder(record.media_error_count, record.checksum_error_count, record.model, record.serial_number,
              record.drive_slot);
    }
    if (decoder.has_version(4)) decoder(record.is_copy_declined, record.has_abandoned_copy);
  }
};

// A further disk of a member that got no writes. Its marks were in one of n slots that followed the copy target's.
struct PositionalAlternate {
  uint32_t member = 0;
  bool is_replacement = false;
  PositionalMember disk;
  uint32_t slot_offset = 0;

  static void visit_fields(PositionalAlternate& self, Decoder& decoder) {
    decoder(self.member, self.is_replacement, self.disk);
  }
};

struct PositionalMirrors {
  uint32_t copied_member = 0;  // Of slot n.
  std::vector<PositionalAlternate> alternates;
};

struct PositionalSwitch {
  SwitchRecord record;

  static void visit_fields(PositionalSwitch& self, Decoder& decoder) {
    PositionalMember outgoing_disk;
    decoder(self.record.member, outgoing_disk);
    self.record.outgoing_disk = std::move(outgoing_disk.record);
  }
};

template <typename Positional>
void decode_positional_list(Decoder& decoder, std::vector<decltype(Positional::record)>& records) {
  std::vector<Positional> elements;
  decoder(elements);
  for (Positional& element : elements) records.push_back(std::move(element.record));
}

void decode_positional_region(Decoder& decoder, JournalRegionState& region) {
  decoder(region.has_segment_table, region.erased_disks);
  if (decoder.has_version(3)) decoder(region.rotates_lanes);
  if (decoder.has_version(4)) decoder(region.has_lost_catalog_record);
}

void decode_positional_checksums(Decoder& decoder, ChecksumRecord& checksums) {
  ChecksumGeometry& geometry = checksums.geometry;
  decoder(geometry.extents, geometry.block_row_count, geometry.region_row_count, geometry.step_region_count,
          geometry.log_row_count, checksums.log_tail, checksums.log_head);
  if (decoder.has_version(3)) {
    decoder(checksums.pass_heads);
  } else {
    decoder(checksums.pass_heads.front());
  }
  decoder(checksums.next_region, checksums.uncovered_rows, checksums.was_damaged, checksums.distrusted_members);
  if (decoder.has_version(3)) decoder(checksums.unconverted_row_count, checksums.later_uncovered_rows);
  if (!decoder.has_version(4)) return;
  uint64_t upgrade_state = 0;
  decoder(checksums.header_masks, upgrade_state);
  checksums.uncomputed_row_count = upgrade_state / 2;
  checksums.has_earlier_headers = upgrade_state % 2 != 0;
}

void decode_positional_checkpoint(Decoder& decoder, Checkpoint& checkpoint, PositionalMirrors& mirrors) {
  decoder(checkpoint.id, checkpoint.lease_nanoseconds, checkpoint.is_stopped, checkpoint.can_serve,
          checkpoint.is_rebuild_paused);
  decode_positional_list<PositionalMember>(decoder, checkpoint.slots);
  decoder(mirrors.copied_member, checkpoint.journals, checkpoint.state_log_length, checkpoint.state_log_crc,
          checkpoint.has_bad_blocks, checkpoint.scrub, checkpoint.spare_addresses);
  if (!decoder.has_version(2)) return;
  decoder(checkpoint.state_log_snapshot_length);
  decode_positional_region(decoder, checkpoint.journal_region);
  decode_positional_checksums(decoder, checkpoint.checksums);
  decoder(checkpoint.lineage);
  if (!decoder.has_version(3)) return;
  decoder(checkpoint.former_drives, checkpoint.spare_drives, checkpoint.hash_secret);
  decoder(mirrors.alternates, checkpoint.log_indexes);
  if (decoder.has_version(4)) decode_positional_list<PositionalSwitch>(decoder, checkpoint.pending_switches);
}

// Appends the alternates to the slots, and gives each slot the log index of its disk.
bool add_mirror_slots(const PositionalMirrors& mirrors, const Layout& layout, Checkpoint& checkpoint) {
  const uint32_t member_count = layout.get_member_count();
  if (checkpoint.slots.size() > member_count + 1) return false;
  if (checkpoint.slots.size() > member_count) {
    MemberRecord& target = checkpoint.slots.back();
    // adopt marked a target that it had not adopted as offline.
    target.role = std::exchange(target.is_offline, false) ? SlotRole::kFormer : SlotRole::kCopyTarget;
    target.mirrored_member = mirrors.copied_member;
    target.is_out_of_sync = true;
  }
  if (mirrors.alternates.empty()) return true;
  std::vector<uint8_t>& log_indexes = checkpoint.log_indexes;
  if (log_indexes.empty()) {
    log_indexes.resize(layout.get_log_index_count());
    std::iota(log_indexes.begin(), log_indexes.end(), 0);
  }
  if (log_indexes.size() != layout.get_log_index_count() ||
      checkpoint.slots.size() + mirrors.alternates.size() > layout.get_slot_count()) {
    return false;
  }
  const std::vector<uint8_t> stored_indexes = log_indexes;
  for (const PositionalAlternate& alternate : mirrors.alternates) {
    const uint32_t stored_slot = member_count + 1 + (alternate.member + alternate.slot_offset) % member_count;
    const auto new_index = log_indexes.begin() + std::ssize(checkpoint.slots);
    const auto index = std::find(new_index, log_indexes.end(), stored_indexes[stored_slot]);
    if (index == log_indexes.end()) return false;
    std::iter_swap(new_index, index);
    MemberRecord& record = checkpoint.slots.emplace_back(alternate.disk.record);
    record.role = alternate.is_replacement ? SlotRole::kCopyTarget : SlotRole::kFormer;
    record.mirrored_member = alternate.member;
    record.is_out_of_sync = record.is_rebuilding = true;
    record.has_lost_fragments = false;
    record.is_offline &= !alternate.is_replacement;
  }
  return true;
}

}  // namespace

bool decode_positional_superblock(Decoder& decoder, Superblock& superblock) {
  PositionalMirrors mirrors;
  decoder(superblock.set_uuid, superblock.disk_uuid, superblock.write_count, superblock.promised_term,
          superblock.uses_second_log_half, superblock.layout);
  decode_positional_checkpoint(decoder, superblock.checkpoint, mirrors);
  if (decoder.has_version(2)) decoder(superblock.has_backup, superblock.promise_nonce);
  if (decoder.has_version(4)) {
    decoder(superblock.is_backup_copy, superblock.device_path);
    // The body may end before each of the remaining fields.
    if (!decoder.is_at_end()) decoder(superblock.checkpoint.previous_disks);
    for (PositionalAlternate& alternate : mirrors.alternates) {
      if (!decoder.is_at_end()) decoder(alternate.slot_offset);
    }
  }
  return superblock.layout.is_valid() && add_mirror_slots(mirrors, superblock.layout, superblock.checkpoint);
}

void derive_missing_fields(Superblock& superblock) {
  Checkpoint& checkpoint = superblock.checkpoint;
  if (superblock.stored_format_version < 3 && checkpoint.checksums.geometry.exists())
    checkpoint.checksums.unconverted_row_count = superblock.layout.get_row_count();
  // Earlier releases used an extent before a checkpoint proved its allocation, whose loss is then invisible (V1).
  if (superblock.stored_format_version < 4 && !checkpoint.is_stopped && !checkpoint.journals.empty())
    checkpoint.journal_region.has_lost_catalog_record = true;
}

}  // namespace ecvol
