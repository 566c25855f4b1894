"""Reads the checksum table of a stopped set, following only docs/checksums.md."""

import struct

from format_reader import BLOCK_SIZE, ZERO_BLOCK, compute_crc, compute_hash, divide_rounding_up, hash_integers

ENTRY, CLEARED_ROWS, REGION_WRITE_VERSION = 1, 2, 3
ZERO_CRC = compute_crc(ZERO_BLOCK)


class ChecksumReader:
    def __init__(self, set_reader):
        self.set_reader, self.state, self.table = set_reader, set_reader.state, set_reader.state.checksums
        self.extent_row_count = self.state.extent_stripe_count * self.state.strip_block_count
        self.rows = [row for first, count in self.table.extents
                     for row in range(first * self.extent_row_count, (first + count) * self.extent_row_count)]
        self.replica_rows = {row for first, count in getattr(self.table, "replica_extents", [])
                             for row in range(first * self.extent_row_count, (first + count) * self.extent_row_count)}
        self.entries, self.write_versions = {}, {}
        for sequence in range(self.table.log_tail, self.table.log_head):
            for position in range(self.state.data_count):
                (_, serial), payload = self.read_versioned_block(sequence % self.table.log_row_count, position)
                assert serial == sequence
                for word, value in struct.iter_unpack("<QI", payload):
                    self.apply_record(word >> 62, word % 2**62, value)

    def get_address(self, row, position):
        stripe, block_index = divmod(row, self.state.strip_block_count)
        return (stripe * self.state.data_count + position) * self.state.strip_block_count + block_index

    def read_block(self, row, position):
        return self.set_reader.read_block(self.get_address(row, position))

    def compute_entry(self, block, row, position):
        secret = self.state.hash_secret
        address_hash = hash_integers(secret, compute_hash(secret, block), self.get_address(row, position))
        return 0 if block == ZERO_BLOCK else 1 + address_hash % (2**32 - 2)

    def compute_matching_entries(self, row, position):
        """Yields each entry that the stored block matches."""
        block, secret = self.read_block(row, position), self.state.hash_secret
        if secret:
            yield self.compute_entry(block, row, position)
        if not secret or row >= self.state.extent_count * self.extent_row_count - self.table.unconverted_row_count:
            yield compute_crc(block) ^ ZERO_CRC

    def read_versioned_block(self, table_row, position):
        block = self.read_block(self.rows[table_row], position)
        crc, term, serial = struct.unpack_from("<IIQ", block)
        masks = [0] + [mask for first_term, mask in getattr(self.table, "header_masks", []) if first_term <= term]
        assert crc ^ masks[-1] == compute_crc(struct.pack("<QQ", self.rows[table_row], position) + block[4:])
        return (term, serial), block[16:BLOCK_SIZE]

    def apply_record(self, kind, key, value):
        if kind == ENTRY:
            self.entries[divmod(key, 32)] = value
        elif kind == CLEARED_ROWS:
            self.entries.update({(row, position): 0 for row in range(key, key + value)
                                 for position in range(self.state.data_count)})
        elif kind == REGION_WRITE_VERSION:
            is_row, index = divmod(key >> 32, 2**29)
            rows = [divmod(index, 256)] if is_row else [(index, row) for row in range(self.table.region_row_count)]
            self.write_versions.update({row: (value, key % 2**32) for row in rows})

    def read_entry(self, row, position):
        if (row, position) in self.entries:
            return self.entries[row, position]
        data_count, table = self.state.data_count, self.table
        block_index, row_index = divmod(row, table.block_row_count)
        region, block_index = divmod(block_index, table.region_row_count * data_count)
        expected_version = self.write_versions.get((region, block_index // data_count))
        if expected_version is None:
            return 0
        region_count = divide_rounding_up(self.state.extent_count * self.extent_row_count,
                                          table.region_row_count * data_count * table.block_row_count)
        copy_index = expected_version[1] % 2 * region_count + region
        table_row = table.log_row_count + copy_index * table.region_row_count + block_index // data_count
        write_version, payload = self.read_versioned_block(table_row, block_index % data_count)
        assert write_version == expected_version
        return struct.unpack_from("<I", payload, 4 * (row_index * data_count + position))[0]

    def list_wrong_entries(self, rows):
        assert self.table.uncovered_begin == self.table.uncovered_end
        return [(row, position) for row in rows if row not in self.rows and row not in self.replica_rows
                for position in range(self.state.data_count)
                if self.read_entry(row, position) not in self.compute_matching_entries(row, position)]
