"""A set with known content, and access to its stored blocks."""

import json
import os
import random
from pathlib import Path

import nbd

from checksum_reader import ChecksumReader
from format_reader import BLOCK_SIZE, SetReader
from harness import MIB, run_ecvol

VOLUME_SIZE = 8 * MIB
STRIP_SIZE = 64 * 1024
CONTENT = random.Random(1).randbytes(VOLUME_SIZE)


def connect_client(uri):
    client = nbd.NBD()
    client.connect_uri(uri)
    return client


def examine_disk(cluster, index):
    return json.loads(run_ecvol("examine", "--json", cluster.disks[index]["uri"]).stdout)


class FilledSet:
    """A 4+2 set whose volume holds `content`. The volume's first block is on member `index` at `offset`."""

    def __init__(self, cluster):
        self.cluster, self.content = cluster, bytearray(CONTENT)
        self.uri = cluster.create_volume("db", VOLUME_SIZE)
        self.write(0, CONTENT)
        first_offset = examine_disk(cluster, 0)["stripe_area_offset"]
        self.index, self.offset = next(
            (index, offset) for index, disk in enumerate(cluster.disks)
            if (offset := Path(disk["file"]).read_bytes().find(CONTENT[:STRIP_SIZE], first_offset)) >= 0)

    def write(self, offset, data):
        self.content[offset:offset + len(data)] = data
        client = connect_client(self.uri)
        client.pwrite(data, offset)
        client.shutdown()
        self.cluster.empty_cache()

    def read_stored_block(self):
        with open(self.cluster.disks[self.index]["file"], "rb") as file:
            return os.pread(file.fileno(), BLOCK_SIZE, self.offset)

    def stop_and_read_checksums(self):
        """Returns a ChecksumReader, and the row of the volume's first block."""
        self.cluster.check_parity()
        reader = ChecksumReader(SetReader([Path(disk["file"]).read_bytes() for disk in self.cluster.disks[:6]]))
        return reader, (self.offset - reader.set_reader.stripe_area_offset) // BLOCK_SIZE

    def overwrite_disk(self, data):
        with open(self.cluster.disks[self.index]["file"], "r+b") as file:
            os.pwrite(file.fileno(), data, self.offset)

    def flip_bit(self):
        self.overwrite_disk(bytes([self.read_stored_block()[0] ^ 1]))

    def replace_member(self, distance):
        index = (self.index + distance) % 6
        self.cluster.run_verb("kill", f"disk{index}")
        self.cluster.wait_for_state("degraded")
        self.cluster.run_admin("disk", "replace", index, self.cluster.disks[5 + distance]["uri"])
        self.cluster.run_admin("rebuild", "wait", "--timeout", 120)

    def verify_content(self):
        client = connect_client(self.uri)
        is_equal = client.pread(VOLUME_SIZE, 0) == self.content
        client.shutdown()
        assert is_equal
