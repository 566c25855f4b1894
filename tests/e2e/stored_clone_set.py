"""A small crashed set with the feature flag of clones, and with zero markers both at home and in the journal.

`/usr/bin/python3 tests/e2e/stored_clone_set.py` creates its archive, which is never created again after a release.
"""

import tempfile
from pathlib import Path

from format_reader import BLOCK_SIZE
from harness import MIB, Cluster, wait_until
from stored_set import GEOMETRY, MEMBER_COUNT, connect_volume, read_images, remove_addresses, store_images

STORED_SUFFIX = "5_clones"
TEMPLATE_SIZE = 2 * MIB + BLOCK_SIZE
GROWN_SIZE = 3 * MIB
# (offset, length, byte value). The last two of CLONE_WRITES are only in the journal.
TEMPLATE_WRITES = [(0, 3 * BLOCK_SIZE, 1), (3 * BLOCK_SIZE, 9 * BLOCK_SIZE, 2), (2 * MIB, BLOCK_SIZE, 3)]
CLONE_WRITES = [(BLOCK_SIZE, BLOCK_SIZE, 0), (2 * BLOCK_SIZE + 512, 512, 4), (5 * BLOCK_SIZE, BLOCK_SIZE, 0),
                (7 * BLOCK_SIZE, BLOCK_SIZE, 5)]


def build_content(size, writes):
    content = bytearray(size)
    for offset, length, value in writes:
        content[offset:offset + length] = bytes([value]) * length
    return content


def get_expected_volumes():
    template = build_content(TEMPLATE_SIZE, TEMPLATE_WRITES)
    return {"template": template, "unchanged": template,
            "flattened": build_content(TEMPLATE_SIZE, TEMPLATE_WRITES + CLONE_WRITES[:2]),
            "changed": build_content(GROWN_SIZE, TEMPLATE_WRITES + CLONE_WRITES)}


def write_volume(cluster, name, writes):
    handle = connect_volume(cluster, name)
    for offset, length, value in writes:
        handle.pwrite(bytes([value]) * length, offset)
    handle.shutdown()


def create_clones(cluster):
    cluster.create_volume("template", TEMPLATE_SIZE)
    write_volume(cluster, "template", TEMPLATE_WRITES)
    cluster.run_admin("volume", "freeze", "template")
    cluster.run_admin("volume", "clone", "template", "unchanged", "flattened", "changed")
    cluster.run_admin("volume", "resize", "changed", "--size", GROWN_SIZE)
    for name in ("flattened", "changed"):
        write_volume(cluster, name, CLONE_WRITES[:2])
    cluster.run_admin("volume", "flatten", "flattened")
    wait_until(lambda: cluster.get_status()["destage_backlog_bytes"] == 0, "an empty destage backlog")
    write_volume(cluster, "changed", CLONE_WRITES[2:])
    cluster.run_verb("kill", "controller0")


def create_archive(suffix, create_content, **geometry):
    with tempfile.TemporaryDirectory(prefix="ecvol-") as directory:
        cluster = Cluster(Path(directory, "cluster"))
        try:
            cluster.start_nodes("--controller-argument=--set=engine.destage_delay=2s", **GEOMETRY | geometry)
            create_content(cluster)
            store_images(suffix, remove_addresses(read_images(cluster)[:MEMBER_COUNT]))
        finally:
            cluster.delete_nodes()


if __name__ == "__main__":
    create_archive(STORED_SUFFIX, create_clones)
