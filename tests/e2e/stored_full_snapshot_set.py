"""A set in which release 5.0.0 has taken snapshots without a reserve, and has left space to protect only one of them.

With that release in ECVOL_BIN_DIR, `/usr/bin/python3 tests/e2e/stored_full_snapshot_set.py` creates its archive.
"""

from stored_clone_set import create_archive, write_volume

STORED_SUFFIX = "5_unreserved_snapshots"
EXTENT_SIZE = 1280 * 1024
SIZES = {"large": 3 * EXTENT_SIZE, "sparse": 3 * EXTENT_SIZE}
DATA_SIZES = {"large": 3 * EXTENT_SIZE, "sparse": EXTENT_SIZE}
FREE_SIZE = 2 * EXTENT_SIZE


def create_snapshots(cluster):
    for name, size in SIZES.items():
        cluster.create_volume(name, size)
        write_volume(cluster, name, [(0, DATA_SIZES[name], 1)])
    cluster.run_admin("snapshot", "create", "monday", *SIZES)
    cluster.create_volume("filler", cluster.get_status()["free_bytes"] - FREE_SIZE)
    cluster.run_verb("stop", "controller0")


if __name__ == "__main__":
    create_archive(STORED_SUFFIX, create_snapshots)
