"""Reads the volumes of a stopped or crashed set from its disk images, following only docs/format.md."""

import ctypes
import io
import struct
import uuid
from collections import defaultdict
from functools import cache, reduce
from types import SimpleNamespace

from field_reader import FieldReader, make_list_reader
from superblock_reader import parse_superblock

BLOCK_SIZE = 4096
SLOT_SIZE = 16384
BACKUP_OFFSET = 2**20
ZERO_BLOCK = bytes(BLOCK_SIZE)
DIRTY, REPAIRABLE, CONTRADICTED, UNPROVEN, UNREADABLE, INTACT, DISCARDED, RESTORABLE, LOST, POISONED = range(10)
ERASE, INSERT, INSERT_DATA, OMISSION, INSERT_GROUPS = range(5)
WHOLE, FIRST_PART, MIDDLE_PART, LAST_PART = range(4)
POISON_MARKER, ZERO_MARKER = 1, 2
SECTOR_SIZE = 512
WITNESS_FLAG, DATA_FLAG, REWRITE_FLAG, BLOCK_WITNESS_COUNT = 16, 32, 128, 204
CRC_TABLE = [reduce(lambda crc, _: crc >> 1 ^ (crc & 1) * 0x82f63b78, range(8), byte) for byte in range(256)]
XXH3_WITH_SECRET = ctypes.CFUNCTYPE(ctypes.c_uint64, *[ctypes.c_char_p, ctypes.c_size_t] * 2)(
    ("XXH3_64bits_withSecret", ctypes.CDLL("libxxhash.so.0")))
Record = tuple[SimpleNamespace, bytes]  # A header and the blocks after it.
UNDO_KEYS_PER_BLOCK = 509
AVAILABLE_SNAPSHOT = 2


def compute_crc(data):
    crc = 0xffffffff
    for byte in data:
        crc = CRC_TABLE[(crc ^ byte) & 255] ^ crc >> 8
    return crc ^ 0xffffffff


def compute_hash(secret, data):
    assert len(secret) == 192
    return XXH3_WITH_SECRET(bytes(data), len(data), secret, len(secret))


def hash_integers(secret, *integers):
    return compute_hash(secret, struct.pack(f"<{len(integers)}Q", *integers))


def divide_rounding_up(value, divisor):
    return -(-value // divisor)


def list_bits(mask):
    return [index for index in range(mask.bit_length()) if mask >> index & 1]


def read_superblock(image):
    superblocks = []
    for offset in (0, SLOT_SIZE, BACKUP_OFFSET, BACKUP_OFFSET + SLOT_SIZE):
        magic, crc, length, version, flags = struct.unpack_from("<8s4I", image, offset)
        if magic == b"ECVOLSET" and crc == compute_crc(image[offset + 12:offset + 24 + length]):
            assert version in (1, 2, 3, 4, 5) and flags & ~0b11011 == 0
            superblocks.append(parse_superblock(image[offset + 24:offset + 24 + length], version))
            superblocks[-1].feature_flags = flags
            assert superblocks[-1].is_backup_copy in (None, offset >= BACKUP_OFFSET)
    return max(superblocks, key=lambda superblock: superblock.write_count)


def locate_state_log(superblock):
    half_size = superblock.state_log_block_count * BLOCK_SIZE
    if superblock.has_backup and half_size <= BACKUP_OFFSET:
        moved_half_size = min(half_size, superblock.segment_block_count * BLOCK_SIZE - SLOT_SIZE)
        return 2 * SLOT_SIZE + max(BACKUP_OFFSET, 2 * half_size) + superblock.uses_second_log_half * moved_half_size
    return 2 * SLOT_SIZE + (half_size if superblock.uses_second_log_half else superblock.has_backup * BACKUP_OFFSET)


def parse_bitmap(data):
    reader = FieldReader(data)
    cookie, count = reader.read_fixed("H", 2)
    count = count + 1 if cookie == 12347 else reader.read_fixed("I")[0]
    run_flags = int.from_bytes(reader.read((count + 7) // 8), "little") if cookie == 12347 else 0
    descriptions = [reader.read_fixed("H", 2) for _ in range(count)]
    reader.read(4 * count if cookie == 12346 or count >= 4 else 0)
    for index, (high_bits, last_index) in enumerate(descriptions):
        if run_flags >> index & 1:
            runs = [reader.read_fixed("H", 2) for _ in range(reader.read_fixed("H")[0])]
            values = [value for start, length in runs for value in range(start, start + length + 1)]
        elif last_index < 4096:
            values = reader.read_fixed("H", last_index + 1)
        else:
            values = list_bits(int.from_bytes(reader.read(8192), "little"))
        yield from (high_bits << 16 | value for value in values)


def parse_state_log(log, slot_count, log_indexes, holds_data):
    """Returns the sets of rows by (slot, mark)."""
    reader = FieldReader(log)
    marks: dict[tuple[int, int], set[int]] = defaultdict(set)
    for index in range(4 * slot_count if log else 0):
        for key, bitmap in reader.read_list(lambda: (reader.read_int(), reader.read_bytes())):
            marks[divmod(index, 4)].update(key << 24 | value for value in parse_bitmap(bitmap))
    while reader.tell() < len(log):
        slot, mark, kind, first_row, row_count = reader.read_ints(5)
        groups = parse_bitmap(reader.read_bytes()) if kind == INSERT_GROUPS else [0]
        rows = (first_row + group * row_count + index for group in groups for index in range(row_count))
        rows = (row for row in rows if kind != INSERT_DATA or holds_data(slot, row))
        (marks[slot, mark].difference_update if kind == ERASE else marks[slot, mark].update)(rows)
    marks.update({(slot, mark): marks[index, mark] for slot, index in enumerate(log_indexes)
                  for mark in (DIRTY, REPAIRABLE, UNREADABLE)})
    return marks


def multiply_elements(left, right):
    return (right & 1) * left ^ multiply_elements(left << 1 ^ (left >> 7) * 0x11d, right >> 1) if right else 0


@cache
def get_products(factor):
    return bytes(multiply_elements(factor, value) for value in range(256))


def invert_element(element):
    return get_products(element).index(1)


def add_multiple(target, factor, source):
    product = int.from_bytes(source.translate(get_products(factor)), "little")
    return (int.from_bytes(target, "little") ^ product).to_bytes(len(target), "little")


def decode_data(contents, width):
    """Returns the `width` data positions of a codeword from `contents`, which has at least `width` by position."""
    equations = [bytes(invert_element(position ^ column) if position >= width else position == column
                       for column in range(width)) + contents[position] for position in sorted(contents)[:width]]
    for column in range(width):
        pivot = equations.pop(next(index for index in range(column, width) if equations[index][column]))
        pivot = pivot.translate(get_products(invert_element(pivot[column])))
        equations = [add_multiple(equation, equation[column], pivot) for equation in equations]
        equations.insert(column, pivot)
    return [equation[width:] for equation in equations]


def parse_fragment_header(magic, body):
    reader = FieldReader(body)
    if magic == b"EVOLJRNL":
        header = reader.read_struct("segment_nonce segment_head journal term sequence previous_term complete_sequence "
                                    "width index block_count payload_checksum descriptor", descriptor=reader.read_bytes)
        header.stream, header.group, header.records = header.journal, header.sequence, [header]
        header.slice = b""
        return header

    def read_record():
        return reader.read_struct("journal sequence previous_term complete_sequence block_count descriptor",
                                  descriptor=reader.read_bytes)

    return reader.read_struct(
        "segment_nonce segment_serial earlier_ends term stream group width index payload_checksum records slice",
        earlier_ends=lambda: reader.read_list(lambda: reader.read_ints(2)),
        records=lambda: reader.read_list(read_record), slice=reader.read_bytes)


def read_header_body(image, secret, disk_uuid, offset):
    """Returns the magic and the body of a fragment header. The body is None if the header is invalid."""
    magic, checksum, length = struct.unpack_from("<8sQI", image, offset)
    if magic == b"EVOLJRN3":
        body = image[offset + 20:offset + 20 + min(length, BLOCK_SIZE)]
        is_valid = checksum == hash_integers(secret, compute_hash(secret, body), *disk_uuid, offset)
    else:
        crc, length = struct.unpack_from("<II", image, offset + 8)
        body = image[offset + 16:offset + 16 + min(length, BLOCK_SIZE)]
        is_valid = (magic in (b"EVOLJRNL", b"EVOLJRN2") and
                    crc == compute_crc(struct.pack("<3Q", *disk_uuid, offset) + body))
    return magic, body if is_valid else None


def compute_payload_checksum(secret, magic, blocks):
    if magic != b"EVOLJRN3":
        return compute_crc(blocks)
    return hash_integers(secret, *(compute_hash(secret, blocks[offset:offset + BLOCK_SIZE])
                                   for offset in range(0, len(blocks), BLOCK_SIZE)))


def read_chain(image, secret, disk_uuid, offset, end_offset):
    """Yields the header and the blocks of each fragment of one undamaged segment."""
    nonce = None
    while offset < end_offset:
        magic, body = read_header_body(image, secret, disk_uuid, offset)
        if body is None:
            return
        header = parse_fragment_header(magic, body)
        header.magic = magic
        start, block_count = offset + BLOCK_SIZE, sum(record.block_count for record in header.records)
        column_count = block_count // header.width if header.slice else divide_rounding_up(block_count, header.width)
        offset = start + column_count * BLOCK_SIZE
        if nonce not in (None, header.segment_nonce) or offset > end_offset:
            return
        nonce = header.segment_nonce
        yield header, image[start:offset]


def read_packed_text(reader):
    packed = reader.read_bytes()
    if packed.startswith(b"\2"):
        return str(uuid.UUID(bytes=packed[1:]))
    return packed[1:].hex() if packed.startswith(b"\1") else packed.decode()


def read_attachment(reader):
    return reader.read_record(
        "id state", "host_name machine_id boot_id pid start_time", "guest", "addresses", "is_name_holder",
        "is_repeatable", id=read_packed_text, host_name=FieldReader.read_bytes, machine_id=read_packed_text,
        boot_id=read_packed_text, guest=read_packed_text, addresses=make_list_reader(FieldReader.read_bytes))


def read_reader_host(reader):
    """Returns the host's name, its machine id, its boot id, and its readers' ids, pids, start times and flags."""
    return (reader.read_bytes(), read_packed_text(reader), read_packed_text(reader),
            reader.read_list(lambda: (read_packed_text(reader), *reader.read_ints(3))))


def read_snapshot(reader):
    return reader.read_record("id state", "name random_value unix_seconds block_count group_id", "origin",
                              "creator", "group_size", "merge_start_extent_count", "wasted_extent_count",
                              name=FieldReader.read_bytes)


def apply_difference(base, code):
    return (base + (code >> 1 ^ -(code & 1))) % 2**64


def read_packed_name(reader, base_name):
    name = bytearray(base_name)
    indexes = [index for index, byte in enumerate(name) if chr(byte).isdigit()][-18:]
    number = apply_difference(int(b"0" + bytes(name[index] for index in indexes)), reader.read_int())
    for index, digit in zip(indexes, b"%0*d" % (len(indexes), number)):
        name[index] = digit
    return bytes(name)


def unpack_snapshots(content):
    reader, snapshots, last_id = FieldReader(content), [], 0
    base = SimpleNamespace(name=b"", unix_seconds=0, block_count=0)
    while reader.tell() < len(content):
        last_id += reader.read_int()
        flags = reader.read_int()
        snapshots.append(snapshot := SimpleNamespace(id=last_id, state=flags & 7, name=b"", block_count=0))
        if snapshot.state == 3:
            reader.read_ints(2)
            continue
        snapshot.name = read_packed_name(reader, base.name) if flags & 8 else reader.read_bytes()
        snapshot.random_value = reader.read_int()
        snapshot.unix_seconds = apply_difference(base.unix_seconds, reader.read_int())
        snapshot.origin = reader.read_int() if flags & 16 else 0
        snapshot.group_id = last_id - reader.read_int() if flags & 32 else 0
        snapshot.block_count = reader.read_ints(3)[0] if flags & 64 else base.block_count
        snapshot.wasted_extent_count = reader.read_int() if flags & 128 else 0
        base = snapshot
    return snapshots


def read_extensions(reader):
    """Reads the rest of a block of the volume table, and returns the extensions by volume id."""
    extensions = {}
    while reader.tell() < len(reader.getvalue()) and (volume_id := reader.read_int()):
        extensions[volume_id] = reader.read_record(
            "attachments", "reader_hosts", "template_id", "snapshot_epoch snapshots", "snapshot_reserve_extent_count",
            "rollback_snapshot_id rollback_extent_count", "has_zero_reserve", "has_data_extent_count data_extent_count",
            "send_reserve_extent_count", "packed_snapshots", attachments=make_list_reader(read_attachment),
            reader_hosts=make_list_reader(read_reader_host), snapshots=make_list_reader(read_snapshot),
            packed_snapshots=FieldReader.read_bytes)
        extensions[volume_id].snapshots += unpack_snapshots(extensions[volume_id].packed_snapshots)
    return extensions


def get_epoch(state, volume_id):
    terms = [term for term, lane_count, rotates_lanes, lane_mask in state.lane_losses
             if lane_mask >> (volume_id + rotates_lanes * ((volume_id - 1) // lane_count)) % lane_count & 1]
    return max([state.snapshot_epoch, *terms])


class SetReader:
    def __init__(self, images):
        disks = [(read_superblock(image), image) for image in images]
        self.state = state = max((superblock for superblock, _ in disks), key=lambda superblock: superblock.id)
        self.member_count = state.data_count + state.parity_count
        self.members = {index: (superblock, image) for index, slot in enumerate(state.slots[:self.member_count])
                        for superblock, image in disks
                        if superblock.disk_uuid == slot.disk_uuid and superblock.id >= slot.confirmed}
        assert sum(not state.slots[index].has_lost_fragments for index in self.members) >= state.data_count
        half_size, self.segment_size = state.state_log_block_count * BLOCK_SIZE, state.segment_block_count * BLOCK_SIZE
        self.journal_offset = 2 * SLOT_SIZE + 2 * half_size
        self.journal_end = self.journal_offset + state.segment_count * self.segment_size
        self.stripe_area_offset = self.journal_end + -self.journal_end % (state.strip_block_count * BLOCK_SIZE)
        logs = [image[locate_state_log(superblock):][:state.state_log_length]
                for superblock, image in self.members.values()]
        self.marks = parse_state_log(
            next(log for log in logs if compute_crc(log) == state.state_log_crc), self.member_count + 1,
            state.log_indexes,
            lambda member, row: (member - row // state.strip_block_count) % self.member_count < state.data_count)
        self.journals = self.read_journals()
        self.versions = defaultdict(list)  # By address: (sequence, block) in commit order.
        # By row and position. None is an omitted parity.
        self.intended_blocks: dict[int, dict[int, bytes | None]] = defaultdict(dict)
        # By row: the changed positions of its last intent, and the sector values of each parity's witness.
        self.witnessed_rows: dict[int, tuple[list[int], dict[int, tuple[int, ...]]]] = {}
        self.rewritten_parts: dict[int, dict[int, bytes]] = {}  # By row and position, until the row is whole.
        for data_records, intents in zip(self.journals[::2], self.journals[1::2]):
            self.apply_data_records(data_records)
            for header, payload in intents:
                self.apply_intent(FieldReader(header.descriptor), io.BytesIO(payload))

    def read_journals(self):
        """Returns a list of (header, payload) for each journal."""
        found: dict[tuple[int, int, int], dict[int, Record]] = defaultdict(dict)
        tails = {journal: state.tail for journal, state in enumerate(self.state.journals)}
        secret = self.state.hash_secret
        table_segment_count = divide_rounding_up(self.state.segment_count, self.state.segment_block_count + 1)
        end_offset = self.journal_end - self.state.has_segment_table * table_segment_count * self.segment_size
        for superblock, image in self.members.values():
            for offset in range(self.journal_offset, end_offset, self.segment_size):
                for header, blocks in read_chain(image, secret, superblock.disk_uuid, offset,
                                                 offset + self.segment_size):
                    if (any(record.sequence >= tails.get(record.journal, 2**64) for record in header.records) and
                            compute_payload_checksum(secret, header.magic, blocks) == header.payload_checksum):
                        found[header.term, header.stream, header.group][header.index] = header, blocks
        records = {}
        for fragments in found.values():
            header, payload = next(iter(fragments.values()))
            if len(fragments) < header.width:
                continue
            if header.width > 1:
                payload = b"".join(decode_data({index: fragments[index][1] for index in fragments}, header.width))
                slices = {index: fragments[index][0].slice for index in fragments}
                payload += b"".join(decode_data(slices, header.width))
            payloads = io.BytesIO(payload)
            for record in header.records:
                record.width, blocks = header.width, payloads.read(record.block_count * BLOCK_SIZE)
                record.has_spare_fragment = header.width + self.state.parity_count in fragments
                records[record.journal, header.term, record.sequence] = record, blocks
        return [self.select_records(journal, state, records) for journal, state in enumerate(self.state.journals)]

    @staticmethod
    def select_records(journal, state, records):
        selected: list[Record] = []
        for sequence in reversed(range(state.tail, state.start_sequence)):
            term = selected[0][0].previous_term if selected else state.previous_term
            selected.insert(0, records[journal, term, sequence])
        while record := records.get((journal, state.term, state.tail + len(selected))):
            selected.append(record)
        assert state.tail + len(selected) >= state.complete_sequence
        return selected

    def apply_data_records(self, records):
        request_writes: list[tuple[int, bytes]] = []
        for header, payload in records:
            reader, blocks = FieldReader(header.descriptor), io.BytesIO(payload)
            kind = reader.read_int()
            writes = [(address + index, ZERO_BLOCK if is_zero else blocks.read(BLOCK_SIZE))
                      for address, count, is_zero in reader.read_list(lambda: reader.read_ints(3))
                      for index in range(count)]
            if kind != WHOLE:
                writes = request_writes = ([] if kind == FIRST_PART else request_writes) + writes
            for address, block in writes if kind in (WHOLE, LAST_PART) else []:
                self.versions[address].append((header.sequence, block))

    def apply_intent(self, reader, payload):
        data_count, strip_block_count = self.state.data_count, self.state.strip_block_count
        data_sequence, row = reader.read_int(), 0
        witnessed_parities = []
        for row_increment, data_positions, parities in reader.read_list(lambda: reader.read_ints(3)):
            row += row_increment
            stripe, block_index = divmod(row, strip_block_count)
            blocks = self.intended_blocks[row]
            if parities & REWRITE_FLAG:
                parts = self.rewritten_parts[row] = {} if data_positions & 1 else self.rewritten_parts.get(row, {})
                parts.update({position: payload.read(BLOCK_SIZE) for position in list_bits(data_positions)})
                if len(parts) < data_count:
                    continue
                blocks.update(self.rewritten_parts.pop(row))
                data_positions = 0
            for position in list_bits(data_positions):
                versions = self.versions[(stripe * data_count + position) * strip_block_count + block_index]
                blocks[position] = (payload.read(BLOCK_SIZE) if parities & DATA_FLAG else
                                    [block for sequence, block in versions if sequence < data_sequence][-1])
            self.witnessed_rows.pop(row, None)
            if parities & WITNESS_FLAG:
                self.witnessed_rows[row] = list_bits(data_positions), {}
                witnessed_parities += [(row, data_count + parity) for parity in list_bits(parities % WITNESS_FLAG)]
                parities = 0
            # The parity of a full row is not computed, because all its data is known.
            for parity in range(self.state.parity_count):
                blocks[data_count + parity] = payload.read(BLOCK_SIZE) if parities >> parity & 1 else None
        witness_blocks = payload.read()
        for index, (row, position) in enumerate(witnessed_parities):
            offset = index // BLOCK_WITNESS_COUNT * BLOCK_SIZE + index % BLOCK_WITNESS_COUNT * 20
            self.witnessed_rows[row][1][position] = struct.unpack_from("<8H", witness_blocks, offset + 4)

    def decode_witnessed_sector(self, row, stored_blocks, sector):
        """Returns one sector of each unchanged data position of a row whose last intent has witnesses."""
        data_count = self.state.data_count
        changed, witnesses = self.witnessed_rows[row]
        stored, intended = ({position: block[sector * SECTOR_SIZE:][:SECTOR_SIZE]
                             for position, block in blocks.items() if block}
                            for blocks in (stored_blocks, self.intended_blocks[row]))
        old = {position: content for position, content in (stored | intended).items()
               if position < data_count and position not in changed}
        new = old | intended
        old |= {position: stored[position] for position in changed if position in stored}
        for position in witnesses.keys() & stored.keys():
            bit_index, new_bit = divmod(witnesses[position][sector], 2)
            if stored[position][bit_index // 8] >> bit_index % 8 & 1 == new_bit:
                new[position] = stored[position]
                continue
            old[position] = stored[position]
            if all(column in stored for column in changed):
                new[position] = stored[position]
                for column in changed:
                    delta = add_multiple(stored[column], 1, intended[column])
                    new[position] = add_multiple(new[position], invert_element(position ^ column), delta)
        return decode_data(new if len(new) >= data_count else old, data_count)

    def read_block(self, address):
        if self.versions.get(address):
            return self.versions[address][-1][1]
        strip, block_index = divmod(address, self.state.strip_block_count)
        stripe, position = divmod(strip, self.state.data_count)
        row = stripe * self.state.strip_block_count + block_index
        assert not any(row in self.marks[(position + stripe) % self.member_count, mark] for mark in (UNPROVEN, LOST))
        offset = self.stripe_area_offset + row * BLOCK_SIZE
        blocks = {(member - stripe) % self.member_count: image[offset:offset + BLOCK_SIZE]
                  for member, (_, image) in self.members.items() if row < self.state.slots[member].cursor and
                  not any(row in self.marks[member, mark] for mark in (DIRTY, REPAIRABLE, CONTRADICTED))}
        if row in self.witnessed_rows and position not in blocks | self.intended_blocks[row]:
            return b"".join(self.decode_witnessed_sector(row, blocks, sector)[position] for sector in range(8))
        blocks = {index: block for index, block in (blocks | self.intended_blocks[row]).items() if block}
        return blocks.get(position) or decode_data(blocks, self.state.data_count)[position]

    def is_marker(self, address, content, kind):
        if not content.startswith(b"ECVLMARK"):
            return False
        magic = int.from_bytes(b"ECVLMARK", "little")
        words = [magic, kind] + [hash_integers(self.state.hash_secret, magic, kind, address, index)
                                 for index in range(2, 4 if kind == ZERO_MARKER else BLOCK_SIZE // 8)]
        return content == struct.pack(f"<{len(words)}Q", *words).ljust(BLOCK_SIZE, b"\0")

    def is_poison(self, address):
        return self.is_marker(address, self.read_block(address), POISON_MARKER)

    def read_catalog_block(self, index):
        """Returns whether the block has a block header, and its body."""
        block = self.read_block(index)
        magic, checksum, _, stored_index = struct.unpack_from("<8sQQI", block)
        if magic != b"EVOLCTLG":
            return False, block
        assert (checksum, stored_index) == (compute_crc(block[16:]) * 0x9e3779b97f4a7c15 % 2**64, index)
        return True, block[28:]

    def read_volume_entries(self, index):
        """Returns the id, size, name, attributes, trimmed blocks and extension of each entry."""
        has_block_header, body = self.read_catalog_block(index)
        reader = FieldReader(body)
        entries = []
        for slot in range(reader.read_int() if has_block_header else 16):
            reader = reader if has_block_header else FieldReader(body[256 * slot:])
            fields = reader.read_int(), reader.read_int(), reader.read_bytes()
            attribute_count = reader.read_int() if has_block_header else 0
            attributes = {reader.read_bytes(): reader.read_bytes() for _ in range(attribute_count)}
            first_block, end_block, *partial_sizes = map(int, attributes.get(b"trim", b"0 0").split())
            assert not partial_sizes, "this reader does not decide a prepared trim"
            entries.append((*fields, attributes, range(first_block, end_block)))
        extensions = read_extensions(reader) if has_block_header else {}
        return [(*entry, extensions.get(entry[0], SimpleNamespace(template_id=0, snapshots=[]))) for entry in entries]

    def read_extent_owners(self, index):
        has_block_header, body = self.read_catalog_block(index)
        size = 7 if has_block_header else 8
        return [struct.unpack("<II", body[size * entry:size * (entry + 1)].ljust(8, b"\0")) for entry in range(512)]

    def read_undo_extent(self, owner, extent):
        """Yields the number and the old content of each key's block, or None for a key without content."""
        state = self.state
        row_count = state.extent_stripe_count * state.strip_block_count

        def read_slot(slot):
            row, position = divmod(extent * row_count * state.data_count + slot, state.data_count)
            stripe, strip_row = divmod(row, state.strip_block_count)
            return self.read_block((stripe * state.data_count + position) * state.strip_block_count + strip_row)

        slot, index, key_count = 0, 0, UNDO_KEYS_PER_BLOCK
        while key_count == UNDO_KEYS_PER_BLOCK and slot + index < row_count * state.data_count:
            if (block := read_slot(row_count * state.data_count - 1 - index)) == ZERO_BLOCK:
                return
            *header, key_count = struct.unpack_from("<8s4I", block)
            assert header == [b"EVOLUNDO", *owner, index]
            for key in struct.unpack_from(f"<{key_count}Q", block, 24):
                yield key >> 2, {1: read_slot(slot), 2: ZERO_BLOCK, 3: None}[key & 3]
                slot += key & 3 == 1
            index += 1

    def read_volumes(self):
        """Returns the content of each volume by its name, and of each snapshot by VOLUME/NAME."""
        state = self.state
        extent_block_count = state.extent_stripe_count * state.data_count * state.strip_block_count
        map_index = 1 + divide_rounding_up(state.max_volume_count, 16)
        owners = [owner for index in range(divide_rounding_up(state.extent_count, 512))
                  for owner in self.read_extent_owners(map_index + index)]
        extents = {owner: extent for extent, owner in enumerate(owners)}
        entries = {entry[0]: entry for index in range(1, map_index) for entry in self.read_volume_entries(index)}

        def read_volume_block(volume_id, block):
            _, size, _, _, trimmed_blocks, extension = entries[volume_id]
            if block * BLOCK_SIZE >= size or block in trimmed_blocks:
                return ZERO_BLOCK
            index, block_index = divmod(block, extent_block_count)
            if (volume_id, index) in extents:
                address = extents[volume_id, index] * extent_block_count + block_index
                if (content := self.read_block(address)) != ZERO_BLOCK:
                    return ZERO_BLOCK if self.is_marker(address, content, ZERO_MARKER) else content
            return read_volume_block(extension.template_id, block) if extension.template_id else ZERO_BLOCK

        contents = {}
        for volume_id, size, name, *_, extension in (entry for entry in entries.values() if entry[0] != 0):
            blocks = {block: read_volume_block(volume_id, block) for block in range(size // BLOCK_SIZE)}
            contents[name.decode()] = b"".join(blocks.values())
            for snapshot in reversed(extension.snapshots):
                keys = [key for owner in sorted(extents) if owner[0] == snapshot.id
                        for key in self.read_undo_extent(owner, extents[owner])]
                blocks.update(reversed(keys))
                if snapshot.state == AVAILABLE_SNAPSHOT and extension.snapshot_epoch == get_epoch(state, volume_id):
                    contents[f"{name.decode()}/{snapshot.name.decode()}"] = b"".join(
                        blocks[block] for block in range(snapshot.block_count))
        return contents
