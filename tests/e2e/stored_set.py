"""A small 5+2 set that crashed during a rebuild, with dirty rows, a non-empty journal and a non-empty checksum log.

`/usr/bin/python3 tests/e2e/stored_set.py` creates the archive of the built programs' format version. The archive of a
released version is never created again: it stands for the disks that users have.
"""

import hashlib
import io
import random
import struct
import tarfile
import tempfile
import time
from contextlib import contextmanager
from functools import cache
from pathlib import Path

import nbd

from checksum_reader import ChecksumReader
from format_reader import BLOCK_SIZE, DIRTY, SLOT_SIZE, SetReader, compute_crc, read_superblock
from harness import BIN_DIRECTORY, MIB, Cluster, run_program, wait_until
from raw_client import RawClient

MEMBER_COUNT = 7
GEOMETRY = {"data": 5, "parity": 2, "disk_size": 45 * MIB}
REBUILDING_MEMBER, CORRUPTED_MEMBER, DIRTY_MEMBER = 1, 3, 4
VOLUME_SIZES = {"first": 6 * MIB, "second": 3 * MIB + BLOCK_SIZE, "blank": MIB}
PHASE_COUNT = 5
STORED_MAX_IOPS = 123456
REBUILD_RATE = "1MiB"
# Checkpoints are 400 ms apart, so that a crash soon after a destage finds its intents untrimmed.
CLUSTER_ARGUMENTS = [f"--controller-argument=--set={setting}" for setting in (
    "engine.lease_duration=2s", "engine.checkpoint_interval=1s", f"pacer.max_bytes_per_second={REBUILD_RATE}")]


def get_archive_path(suffix):
    """`suffix` is the format version, followed by the name of the set's state if that is not this module's."""
    return Path(__file__).with_name(f"stored_set_version_{suffix}.tar.xz")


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


def list_different_blocks(volumes):
    expected_volumes = get_expected_volumes()
    assert {name: len(volumes[name]) for name in volumes} == {name: len(expected_volumes[name]) for name in volumes}
    return [(name, offset) for name, expected in expected_volumes.items()
            for offset in range(0, len(expected), BLOCK_SIZE)
            if volumes[name][offset:offset + BLOCK_SIZE] != expected[offset:offset + BLOCK_SIZE]]


def start_guest(uri, host):
    """For the creation of the archives of formats 3 and 4, whose programs expect a start notification."""
    client = RawClient(uri, source_host=host)
    assert RawClient(f"{uri}+start", source_host=host).socket.recv(1) == b""
    return client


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


def create_volumes(cluster):
    """`cluster` was started with CLUSTER_ARGUMENTS and GEOMETRY."""
    for name, size in VOLUME_SIZES.items():
        cluster.create_volume(name, size)
    write_phase(cluster, 0)


def fill_version_2_fields(cluster):
    """Gives the set volume attributes, a former name's client, merged checksums, error counts and a finished scrub."""
    cluster.create_volume("former", MIB)
    lost_client = connect_volume(cluster, "former")
    cluster.run_admin("volume", "set", "first", "--max-iops", STORED_MAX_IOPS)
    cluster.run_admin("volume", "protect", "second")
    while cluster.get_status()["counters"]["merged_regions"] == 0:
        write_phase(cluster, 0)
    cluster.empty_cache()
    del lost_client
    cluster.run_admin("volume", "delete", "former")
    disk = cluster.disks[CORRUPTED_MEMBER]
    offset = SetReader([Path(disk["file"]).read_bytes() for disk in cluster.disks[:MEMBER_COUNT]]).stripe_area_offset
    run_program(BIN_DIRECTORY / "ecvol-disk", "control", disk["socket"], "flip-bits", offset + MIB, 3 * BLOCK_SIZE)
    cluster.run_admin("rebuild", "set", "--cap", 0)
    cluster.run_admin("scrub", "start", "--wait")
    cluster.run_admin("rebuild", "set", "--cap", REBUILD_RATE)


def crash_during_rebuild(cluster):
    """Follows create_volumes(), and returns the members' disk images."""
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


def list_addresses(superblock):
    disks = superblock.slots + [alternate.disk for alternate in getattr(superblock, "alternates", [])]
    disks += superblock.previous_disks
    drives = superblock.former_drives + superblock.spare_drives
    return [disk.address for disk in disks] + [address for address, *_ in drives] + superblock.spare_addresses


def remove_addresses(images):
    """Makes the recorded addresses missing paths, so that a controller connects only to the disks that it is given."""
    addresses = {address for image in images for address in list_addresses(read_superblock(image))}

    def edit_slot(slot):
        for index, address in enumerate(sorted(addresses)):
            slot = slot.replace(address, f"/nonexistent/{index}".encode().ljust(len(address), b"_"))
        assert b"nbd://" not in slot
        return slot

    return [edit_slots(image, edit_slot) for image in images]


def list_mirrored_members(superblock):
    if hasattr(superblock, "alternates"):
        return [alternate.member for alternate in superblock.alternates]
    return [slot.mirrored_member for slot in superblock.slots if slot.role]


def check_crash_state(reader, format_version):
    """Asserts that the set needs every part of the format."""
    assert not reader.state.is_stopped
    assert MIB <= reader.state.slots[REBUILDING_MEMBER].cursor * BLOCK_SIZE < 2 * MIB
    assert reader.marks[DIRTY_MEMBER, DIRTY]
    headers = [header for records in reader.journals[::2] for header, _ in records]
    assert {header.descriptor[0] for header in headers} >= {0, 1, 3}
    assert {header.width for header in headers} == {1, 2}
    assert any(reader.journals[1::2])
    if format_version >= 2:
        checksum_reader = ChecksumReader(reader)
        assert checksum_reader.write_versions and checksum_reader.entries
        assert reader.witnessed_rows
        assert reader.state.slots[CORRUPTED_MEMBER].checksum_error_count > 0
    if format_version >= 3:
        assert reader.state.hash_secret and reader.state.rotates_lanes
        assert list_mirrored_members(reader.state) == [REBUILDING_MEMBER]
    if format_version >= 4:
        assert reader.state.checksums.header_masks
        assert any(header.has_spare_fragment for header in headers)


@cache
def load_images(suffix):
    with tarfile.open(get_archive_path(suffix)) as archive:
        return [file.read() for entry in archive if (file := archive.extractfile(entry))]


def read_volumes(cluster):
    handles = {name: connect_volume(cluster, name) for name in get_expected_volumes()}
    return {name: handle.pread(handle.get_size(), 0) for name, handle in handles.items()}


def read_images(cluster):
    return [Path(disk["file"]).read_bytes() for disk in cluster.disks]


def start_on_images(start_cluster, images, is_capped=False):
    """Returns a cluster whose disks hold `images`, and whose controller is stopped.

    Most stored sets have no redundancy, so their pause holds no repair. With `is_capped`, each start of the controller
    repairs at most one row until the test raises the cap.
    """
    cluster = start_cluster("--extra-disks", len(images) - MEMBER_COUNT,
                            f"--controller-argument=--set=pacer.max_bytes_per_second={1 if is_capped else 0}B/s",
                            **GEOMETRY | {"disk_size": len(images[0])})
    cluster.run_verb("down")
    cluster.delete_members_file()
    for disk, image in zip(cluster.disks, images, strict=True):
        Path(disk["file"]).write_bytes(image)
        cluster.run_verb("restart", disk["name"])
    return cluster


@contextmanager
def create_filled_cluster(*arguments, **geometry):
    with tempfile.TemporaryDirectory(prefix="ecvol-") as directory:
        cluster = Cluster(Path(directory, "cluster"))
        try:
            cluster.start_nodes(*CLUSTER_ARGUMENTS, *arguments, **GEOMETRY | geometry)
            create_volumes(cluster)
            yield cluster
        finally:
            cluster.delete_nodes()


def create_archive():
    with create_filled_cluster() as cluster:
        fill_version_2_fields(cluster)
        images = remove_addresses(crash_during_rebuild(cluster))
    [format_version] = struct.unpack_from("<I", images[0], 16)
    check_crash_state(SetReader(images), format_version)
    store_images(format_version, images)


def store_images(suffix, images):
    with tarfile.open(get_archive_path(suffix), "w:xz") as archive:
        for member, image in enumerate(images):
            entry = tarfile.TarInfo(f"member{member}.img")
            entry.size = len(image)
            archive.addfile(entry, io.BytesIO(image))


if __name__ == "__main__":
    create_archive()
