"""A small crashed set with the feature flag of snapshots, and with keys both at home and in the journal.

`/usr/bin/python3 tests/e2e/stored_snapshot_set.py` creates its archive, which is never created again after a release.
"""

from format_reader import BLOCK_SIZE
from harness import MIB, wait_until
from stored_clone_set import build_content, create_archive, write_volume

STORED_SUFFIX = "5_snapshots"
SIZE = 2 * MIB + BLOCK_SIZE
GROWN_SIZE = 3 * MIB
# (offset, length, byte value). A snapshot follows each list but the last, which is only in the journal.
WRITES = [[(0, 9 * BLOCK_SIZE, 1), (2 * MIB, BLOCK_SIZE, 2)],
          [(BLOCK_SIZE, 2 * BLOCK_SIZE, 0), (8 * BLOCK_SIZE + 512, 2 * BLOCK_SIZE, 3)],
          [(2 * BLOCK_SIZE, 2 * BLOCK_SIZE, 4), (2 * MIB, 2 * BLOCK_SIZE, 5)],
          [(0, 3 * BLOCK_SIZE, 6)]]


def get_expected_volumes():
    return {"db/first": build_content(SIZE, WRITES[0]), "db/third": build_content(GROWN_SIZE, sum(WRITES[:3], [])),
            "db": build_content(GROWN_SIZE, sum(WRITES, []))}


def create_snapshots(cluster):
    cluster.create_volume("db", SIZE)
    cluster.run_admin("volume", "set", "db", "--snapshot-reserve", MIB)
    for name, writes in zip(("first", "second", "third"), WRITES):
        write_volume(cluster, "db", writes)
        cluster.run_admin("snapshot", "create", name, "db")
        cluster.run_admin("volume", "resize", "db", "--size", GROWN_SIZE)
    cluster.run_admin("snapshot", "delete", "db/second")
    wait_until(lambda: cluster.get_status()["destage_backlog_bytes"] == 0, "an empty destage backlog")
    write_volume(cluster, "db", WRITES[-1])
    cluster.run_verb("kill", "controller0")


if __name__ == "__main__":
    create_archive(STORED_SUFFIX, create_snapshots)
