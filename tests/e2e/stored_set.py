"""A small 5+2 set that crashed during a rebuild, with dirty rows and a non-empty journal.

`/usr/bin/python3 tests/e2e/stored_set.py OUTPUT.tar.xz` creates one with the built programs. The archive of a released
format version is never created again: it stands for the disks that users have.
"""

import hashlib
import io
import random
import struct
import sys
import tarfile
import tempfile
import time
from pathlib import Path

import nbd

from format_reader import BLOCK_SIZE, DIRTY, SLOT_SIZE, SetReader, compute_crc, read_superblock
from harness import MIB, Cluster, wait_until

VERSION_1_ARCHIVE = Path(__file__).with_name("stored_set_version_1.tar.xz")
MEMBER_COUNT = 7
GEOMETRY = {"data": 5, "parity": 2, "disk_size": 44 * MIB}
REBUILDING_MEMBER, DIRTY_MEMBER = 1, 4
VOLUME_SIZES = {"first": 6 * MIB, "second": 3 * MIB + BLOCK_SIZE, "blank": MIB}
PHASE_COUNT = 5
# Checkpoints are 400 ms apart, so that a crash soon after a destage finds its intents untrimmed.
CLUSTER_ARGUMENTS = [f"--controller-argument=--set={setting}" for setting in (
    "engine.lease_duration=2s", "engine.checkpoint_interval=1s", "pacer.max_bytes_per_second=1MiB")]


def list_writes(phase):
    """Returns (volume name, offset, data) for each write. Data of zeros is written with WRITE_ZEROES."""
    generator = random.Random(phase)
    if phase == 0:
        ranges = [("first", 0, 6 * MIB), ("second", 0, MIB), ("second", 3 * MIB, BLOCK_SIZE)]
    else:
        # Mirrored records, a wide one, a request in parts, zeros, and an unaligned write.
        lengths = [BLOCK_SIZE] * 12 + [25 * BLOCK_SIZE, 100 * BLOCK_SIZE, 3 * BLOCK_SIZE, 1000]
        names = ["first", "second"] * 8
        ranges = [(name, int(generator.random() * (VOLUME_SIZES[name] - length) / BLOCK_SIZE) * BLOCK_SIZE, length)
                  for name, length in zip(names, lengths)]
    writes: list[tuple[str, int, bytes]] = []
    for name, offset, length in ranges:
        # Each block repeats one distinct word, so data and parity compress well.
        blocks = [hashlib.sha256(f"{phase} {len(writes)} {block}".encode()).digest()[:8] * (BLOCK_SIZE // 8)
                  for block in range(length // BLOCK_SIZE + 1)]
        writes.append((name, offset, bytes(length) if length == 3 * BLOCK_SIZE else b"".join(blocks)[:length]))
    return writes


def get_expected_volumes():
    volumes = {name: bytearray(size) for name, size in VOLUME_SIZES.items()}
    for phase in range(PHASE_COUNT):
        for name, offset, data in list_writes(phase):
            volumes[name][offset:offset + len(data)] = data
    return volumes


def connect_volume(cluster, name):
    handle = nbd.NBD()
    handle.connect_uri(f"{cluster.uri}/{name}")
    return handle


def write_phase(cluster, phase):
    handles = {name: connect_volume(cluster, name) for name in VOLUME_SIZES}
    for name, offset, data in list_writes(phase):
        if any(data):
            handles[name].pwrite(data, offset)
        else:
            handles[name].zero(len(data), offset)


def crash_during_rebuild(cluster):
    """Returns the members' disk images. `cluster` was started with CLUSTER_ARGUMENTS and GEOMETRY."""
    for name, size in VOLUME_SIZES.items():
        cluster.create_volume(name, size)
    write_phase(cluster, 0)
    cluster.run_verb("kill", REBUILDING_MEMBER)
    cluster.wait_for_state("degraded")
    cluster.run_admin("disk", "replace", REBUILDING_MEMBER, cluster.disks[MEMBER_COUNT]["uri"])

    def is_cursor_past_catalog():
        member = cluster.get_status()["members"][REBUILDING_MEMBER]
        return member["state"] == "in_sync" or member["rebuild"]["cursor_bytes"] >= MIB

    wait_until(is_cursor_past_catalog, "a cursor within the volumes")
    cluster.run_admin("rebuild", "pause")
    cluster.run_verb("kill", DIRTY_MEMBER)
    write_phase(cluster, 1)
    # The new controller writes the dirty rows as a snapshot, and the later ones as changes.
    cluster.empty_cache()
    write_phase(cluster, 2)
    wait_until(lambda: cluster.get_status()["destage_backlog_bytes"] == 0, "an empty destage backlog")
    write_phase(cluster, 3)
    time.sleep(0.1)
    write_phase(cluster, 4)
    cluster.run_verb("kill", "controller")
    disk_indexes = [MEMBER_COUNT if member == REBUILDING_MEMBER else member for member in range(MEMBER_COUNT)]
    return [Path(cluster.disks[index]["file"]).read_bytes() for index in disk_indexes]


def edit_slots(image, edit_slot):
    """Returns `image` with `edit_slot` applied to the bytes of both superblock slots, and valid checksums."""
    slots = [bytearray(edit_slot(image[offset:offset + SLOT_SIZE])) for offset in (0, SLOT_SIZE)]
    for slot in slots:
        struct.pack_into("<I", slot, 8, compute_crc(slot[12:24 + struct.unpack_from("<I", slot, 12)[0]]))
    return b"".join(slots) + image[2 * SLOT_SIZE:]


def remove_addresses(images):
    """Makes the recorded addresses missing paths, so that a controller connects only to the disks that it is given."""
    addresses = {slot.address for image in images for slot in read_superblock(image).slots}

    def edit_slot(slot):
        for index, address in enumerate(sorted(addresses)):
            slot = slot.replace(address, f"/nonexistent/{index}".encode().ljust(len(address), b"_"))
        assert b"nbd://" not in slot
        return slot

    return [edit_slots(image, edit_slot) for image in images]


def check_crash_state(reader):
    """Asserts that the set needs every part of the format."""
    assert not reader.state.is_stopped
    assert MIB <= reader.state.slots[REBUILDING_MEMBER].cursor * BLOCK_SIZE < 2 * MIB
    assert reader.marks[DIRTY_MEMBER, DIRTY]
    headers = [header for records in reader.journals[::2] for header, _ in records]
    assert {header.descriptor[0] for header in headers} >= {0, 1, 3}
    assert {header.width for header in headers} == {1, 2}
    assert any(reader.journals[1::2])


def load_images(path):
    with tarfile.open(path) as archive:
        return [file.read() for entry in archive if (file := archive.extractfile(entry))]


def create_archive(path):
    with tempfile.TemporaryDirectory(prefix="ecvol-") as directory:
        cluster = Cluster(Path(directory, "cluster"))
        try:
            cluster.start_nodes(*CLUSTER_ARGUMENTS, **GEOMETRY)
            images = remove_addresses(crash_during_rebuild(cluster))
        finally:
            cluster.delete_nodes()
    check_crash_state(SetReader(images))
    with tarfile.open(path, "w:xz") as archive:
        for member, image in enumerate(images):
            entry = tarfile.TarInfo(f"member{member}.img")
            entry.size = len(image)
            archive.addfile(entry, io.BytesIO(image))


if __name__ == "__main__":
    create_archive(sys.argv[1])
