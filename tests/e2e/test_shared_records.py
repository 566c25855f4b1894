"""A set opens whose journal has groups of several lanes' records, which only the commit threads of 2.0.0 wrote (J11).

Running this file with the programs of 2.0.0 in ECVOL_BIN_DIR created the archive.
"""

import io
import tarfile
import tempfile
from pathlib import Path

import nbd
import pytest

from format_reader import BLOCK_SIZE, SetReader
from harness import MIB, Cluster
from stored_set import connect_volume, read_images, remove_addresses

ARCHIVE_PATH = Path(__file__).with_name("stored_set_shared_records.tar.xz")
GEOMETRY = {"data": 5, "parity": 2, "disk_size": 384 * MIB}  # Smaller disks have only one lane for volumes.
CHUNK_SIZE = 64 * 1024  # The archive has an entry MEMBER/OFFSET for each chunk that is not zero.
VOLUME_NAMES = ["first", "second"]
BLOCK_COUNT = 512


def make_block(name, index):
    return f"{name} {index}".encode().ljust(16) * (BLOCK_SIZE // 16)


@pytest.mark.parametrize("lost_members", [(), (1, 4)])
def test_recovery_reads_records_that_lanes_shared(start_cluster, lost_members):
    cluster = start_cluster("--extra-disks", 0, **GEOMETRY)
    cluster.run_verb("down")
    cluster.delete_members_file()
    for disk in cluster.disks:
        with open(disk["file"], "wb") as image:
            image.truncate(GEOMETRY["disk_size"])
    with tarfile.open(ARCHIVE_PATH) as archive:
        for entry in archive:
            member, offset = map(int, entry.name.split("/"))
            with open(cluster.disks[member]["file"], "r+b") as image:
                image.seek(offset)
                content = archive.extractfile(entry)
                assert content is not None, entry.name
                image.write(content.read())
    for member, disk in enumerate(cluster.disks):
        if member not in lost_members:
            cluster.run_verb("restart", disk["name"])
    cluster.run_verb("restart", "controller0")
    cluster.wait_for_state("degraded" if lost_members else "healthy")
    assert cluster.get_status()["counters"]["recovered_records"] > 0
    for name in VOLUME_NAMES:
        data = connect_volume(cluster, name).pread(BLOCK_COUNT * BLOCK_SIZE, 0)
        assert [index for index in range(BLOCK_COUNT)
                if data[index * BLOCK_SIZE:(index + 1) * BLOCK_SIZE] != make_block(name, index)] == []


def write_blocks_concurrently(cluster):
    handles = {name: connect_volume(cluster, name) for name in VOLUME_NAMES}
    for index in range(BLOCK_COUNT):
        for name, handle in handles.items():
            handle.aio_pwrite(nbd.Buffer.from_bytearray(bytearray(make_block(name, index))), index * BLOCK_SIZE)
            while handle.aio_in_flight() > (8 if index + 1 < BLOCK_COUNT else 0):
                handle.poll(-1)


def create_archive():
    settings = ["resources.commit_thread_count=1", "engine.destage_delay=1h"]
    with tempfile.TemporaryDirectory(prefix="ecvol-") as directory:
        cluster = Cluster(Path(directory, "cluster"))
        try:
            cluster.start_nodes("--extra-disks", 0, *[f"--controller-argument=--set={setting}" for setting in settings],
                                **GEOMETRY)
            for name in VOLUME_NAMES:
                cluster.create_volume(name, BLOCK_COUNT * BLOCK_SIZE)
            write_blocks_concurrently(cluster)
            counters = cluster.get_status()["counters"]
            cluster.run_verb("kill", "controller")
            images = remove_addresses(read_images(cluster))
        finally:
            cluster.delete_nodes()
    assert counters["shared_records"] > counters["mirrored_records"] + counters["wide_records"], counters
    assert sum(len(records) > 10 for records in SetReader(images).journals[2::2]) == 2
    with tarfile.open(ARCHIVE_PATH, "w:xz") as archive:
        for member, image in enumerate(images):
            for offset in range(0, len(image), CHUNK_SIZE):
                if (chunk := image[offset:offset + CHUNK_SIZE]) != bytes(CHUNK_SIZE):
                    entry = tarfile.TarInfo(f"{member}/{offset}")
                    entry.size = CHUNK_SIZE
                    archive.addfile(entry, io.BytesIO(chunk))


if __name__ == "__main__":
    create_archive()
