"""Parses the body of a superblock, following only docs/format.md and docs/checksums.md."""

from field_reader import FieldReader, make_list_reader

LAYOUT_NAMES = ("data_count parity_count strip_block_count extent_stripe_count extent_count segment_block_count "
                "segment_count state_log_block_count max_request_block_count max_volume_count")
# The keys of two required fields.
CHECKPOINT_KEY, CHECKSUMS_KEY = 2 * 7 + 1, 2 * 13 + 1

read_ints = make_list_reader(FieldReader.read_int)
read_pairs = make_list_reader(FieldReader.read_pair)
read_drives = make_list_reader(lambda reader: (*(reader.read_bytes() for _ in range(4)), reader.read_int()))
read_journal_states = make_list_reader(
    lambda reader: reader.read_struct("tail term start_sequence previous_term complete_sequence oldest_term"))
read_previous_disks = make_list_reader(lambda reader: reader.read_struct(
    "member disk_uuid address confirmed serial_number term", disk_uuid=reader.read_pair, address=reader.read_bytes,
    confirmed=reader.read_pair, serial_number=reader.read_bytes))


def read_lineage(reader):
    return reader.read_struct("committed_id terms former_locations", committed_id=reader.read_pair,
                              terms=lambda: reader.read_list(lambda: reader.read_ints(3)),
                              former_locations=lambda: read_pairs(reader))


def flatten_record(record, *names):
    """Moves the fields of the nested records `names` into `record`."""
    for name in names:
        vars(record).update(vars(vars(record).pop(name)))
    return record


def read_tagged_member(reader):
    return reader.read_record(
        "disk_uuid confirmed cursor address", "is_out_of_sync is_rebuilding is_offline has_lost_fragments",
        "media_error_count checksum_error_count", "serial_number", "model drive_slot",
        "is_copy_declined has_abandoned_copy", "role mirrored_member", "server rack", "defective_rows",
        disk_uuid=FieldReader.read_pair, confirmed=FieldReader.read_pair,
        defective_rows=make_list_reader(FieldReader.read_int),
        **dict.fromkeys(["address", "serial_number", "model", "drive_slot", "server", "rack"],
                        FieldReader.read_bytes))


def read_tagged_geometry(reader):
    return reader.read_record("extents", "block_row_count region_row_count step_region_count", "log_row_count",
                              "replica_extents first_replicated_sequence", extents=read_pairs,
                              replica_extents=read_pairs)


def read_tagged_checksums(reader):
    return flatten_record(reader.read_record(
        "geometry", "log_tail log_head", "pass_heads", "next_region", "uncovered_begin uncovered_end",
        "later_uncovered_rows", "was_damaged", "distrusted_members", "unconverted_row_count", "header_masks",
        "has_earlier_headers", "uncomputed_row_count", "log_terms", geometry=read_tagged_geometry,
        log_terms=read_pairs, pass_heads=read_ints, later_uncovered_rows=read_pairs,
        header_masks=read_pairs), "geometry")


def read_tagged_region(reader):
    return reader.read_record("has_segment_table", "erased_disks", "rotates_lanes", "has_lost_catalog_record",
                              "snapshot_epoch", "lane_losses", erased_disks=read_ints,
                              lane_losses=lambda field: field.read_list(lambda: field.read_ints(4)))


def read_tagged_switch(reader):
    return reader.read_struct("member outgoing_disk", outgoing_disk=lambda: read_tagged_member(reader))


def read_tagged_checkpoint(reader):
    return flatten_record(reader.read_record(
        "id", "lease_nanoseconds", "is_stopped", "can_serve", "is_rebuild_paused", "slots",
        "journals", "journal_region", "state_log_length state_log_crc state_log_snapshot_length", "has_bad_blocks",
        "scrub", "spare_addresses", "checksums", "lineage", "former_drives", "spare_drives",
        "log_indexes", "hash_secret", "pending_switches", "previous_disks", "controller_rank hears_no_client",
        "awaits_late_members", "refuted_term", "failing_members", "unverified_sections", "uncommitted_absences",
        "successor_number",
        id=FieldReader.read_pair, slots=make_list_reader(read_tagged_member), journals=read_journal_states,
        journal_region=read_tagged_region, scrub=lambda values: values.read_ints(7),
        spare_addresses=make_list_reader(FieldReader.read_bytes), checksums=read_tagged_checksums,
        lineage=read_lineage, former_drives=read_drives, spare_drives=read_drives,
        log_indexes=FieldReader.read_bytes,
        hash_secret=FieldReader.read_bytes, pending_switches=make_list_reader(read_tagged_switch),
        previous_disks=read_previous_disks), "journal_region")


def parse_tagged_superblock(body):
    reader = FieldReader(body)
    superblock = reader.read_record(
        "set_uuid", "disk_uuid", "write_count", "promised_term", "uses_second_log_half", LAYOUT_NAMES, "checkpoint",
        "has_backup", "promise_nonce", "is_backup_copy", "device_path", set_uuid=FieldReader.read_pair,
        disk_uuid=FieldReader.read_pair, checkpoint=read_tagged_checkpoint, device_path=FieldReader.read_bytes)
    assert reader.read() == b""
    return flatten_record(superblock, "checkpoint")


def parse_positional_superblock(body, version):
    reader = FieldReader(body)
    read_pair = reader.read_pair

    def read_member():
        return reader.read_struct("disk_uuid address confirmed cursor is_out_of_sync is_rebuilding is_offline "
                                  "has_lost_fragments" + (version >= 2)
                                  * " media_error_count checksum_error_count model serial_number drive_slot"
                                  + (version >= 4) * " is_copy_declined has_abandoned_copy",
                                  disk_uuid=read_pair, address=reader.read_bytes, confirmed=read_pair,
                                  model=reader.read_bytes, serial_number=reader.read_bytes,
                                  drive_slot=reader.read_bytes)

    superblock = reader.read_struct(
        f"set_uuid disk_uuid write_count promised_term uses_second_log_half {LAYOUT_NAMES} "
        "id lease_nanoseconds is_stopped can_serve is_rebuild_paused slots "
        "copied_member journals state_log_length state_log_crc has_bad_blocks scrub spare_addresses"
        + " state_log_snapshot_length" * (version >= 2),
        set_uuid=read_pair, disk_uuid=read_pair, id=read_pair, slots=lambda: reader.read_list(read_member),
        journals=lambda: read_journal_states(reader), scrub=lambda: reader.read_ints(7),
        spare_addresses=lambda: reader.read_list(reader.read_bytes))
    superblock.has_segment_table = version >= 2 and reader.read_int()
    superblock.erased_disks = reader.read_list(reader.read_int) if version >= 2 else []
    superblock.rotates_lanes = reader.read_int() if version >= 3 else 0
    superblock.has_lost_catalog_record = reader.read_int() if version >= 4 else 0
    if version >= 2:
        superblock.checksums = reader.read_struct(
            "extents block_row_count region_row_count step_region_count log_row_count log_tail log_head pass_heads "
            "next_region uncovered_begin uncovered_end was_damaged distrusted_members"
            + " unconverted_row_count later_uncovered_rows" * (version >= 3)
            + " header_masks upgrade_state" * (version >= 4),
            header_masks=lambda: reader.read_list(read_pair),
            pass_heads=lambda: reader.read_list(reader.read_int) if version >= 3 else [reader.read_int()],
            later_uncovered_rows=lambda: reader.read_list(read_pair),
            extents=lambda: reader.read_list(read_pair))
        superblock.lineage = read_lineage(reader)
    superblock.former_drives = read_drives(reader) if version >= 3 else []
    superblock.spare_drives = read_drives(reader) if version >= 3 else []
    superblock.hash_secret = reader.read_bytes() if version >= 3 else b""
    superblock.alternates = reader.read_list(
        lambda: reader.read_struct("member is_replacement disk", disk=read_member)) if version >= 3 else []
    superblock.log_indexes = reader.read_bytes() if version >= 3 else b""
    superblock.pending_switches = reader.read_list(
        lambda: reader.read_struct("member outgoing_disk", outgoing_disk=read_member)) if version >= 4 else []
    superblock.has_backup, superblock.promise_nonce = reader.read_ints(2) if version >= 2 else (0, 0)
    superblock.is_backup_copy = reader.read_int() if version >= 4 else None
    superblock.device_path = reader.read_bytes() if version >= 4 else b""
    superblock.previous_disks = read_previous_disks(reader) if reader.tell() < len(body) else []
    for alternate in superblock.alternates:
        alternate.slot_offset = reader.read_int() if reader.tell() < len(body) else 0
    assert reader.read() == b""
    return superblock


def parse_superblock(body, version):
    return parse_tagged_superblock(body) if version >= 5 else parse_positional_superblock(body, version)
