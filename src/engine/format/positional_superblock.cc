#include "engine/format/positional_superblock.h"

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

struct PositionalAlternate {
  AlternateRecord record;

  static void visit_fields(PositionalAlternate& self, Decoder& decoder) {
    PositionalMember disk;
    decoder(self.record.member, self.record.is_replacement, disk);
    self.record.disk = std::move(disk.record);
  }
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

void decode_positional_checkpoint(Decoder& decoder, Checkpoint& checkpoint) {
  decoder(checkpoint.id, checkpoint.lease_nanoseconds, checkpoint.is_stopped, checkpoint.can_serve,
          checkpoint.is_rebuild_paused);
  decode_positional_list<PositionalMember>(decoder, checkpoint.slots);
  decoder(checkpoint.copied_member, checkpoint.journals, checkpoint.state_log_length, checkpoint.state_log_crc,
          checkpoint.has_bad_blocks, checkpoint.scrub, checkpoint.spare_addresses);
  if (!decoder.has_version(2)) return;
  decoder(checkpoint.state_log_snapshot_length);
  decode_positional_region(decoder, checkpoint.journal_region);
  decode_positional_checksums(decoder, checkpoint.checksums);
  decoder(checkpoint.lineage);
  if (!decoder.has_version(3)) return;
  decoder(checkpoint.former_drives, checkpoint.spare_drives, checkpoint.hash_secret);
  decode_positional_list<PositionalAlternate>(decoder, checkpoint.alternates);
  decoder(checkpoint.log_indexes);
  if (decoder.has_version(4)) decode_positional_list<PositionalSwitch>(decoder, checkpoint.pending_switches);
}

}  // namespace

void decode_positional_superblock(Decoder& decoder, Superblock& superblock) {
  decoder(superblock.set_uuid, superblock.disk_uuid, superblock.write_count, superblock.promised_term,
          superblock.uses_second_log_half, superblock.layout);
  decode_positional_checkpoint(decoder, superblock.checkpoint);
  if (decoder.has_version(2)) decoder(superblock.has_backup, superblock.promise_nonce);
  if (!decoder.has_version(4)) return;
  decoder(superblock.is_backup_copy, superblock.device_path);
  // The body may end before each of the remaining fields.
  if (!decoder.is_at_end()) decoder(superblock.checkpoint.previous_disks);
  for (AlternateRecord& alternate : superblock.checkpoint.alternates) {
    if (!decoder.is_at_end()) decoder(alternate.slot_offset);
  }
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
