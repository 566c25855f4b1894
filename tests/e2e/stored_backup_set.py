"""A set in which `snapshot backup` of release 5.0.0 has left two backups, a bookmark and an unsent snapshot.

With that release's programs in $ECVOL_BIN_DIR, `/usr/bin/python3 tests/e2e/stored_backup_set.py` creates its archive.
"""

from format_reader import BLOCK_SIZE
from harness import MIB, Cluster
from stored_clone_set import create_archive, write_volume

STORED_SUFFIX = "5_backup_job"
SIZE = MIB
# (offset, length, byte value). A run follows each, and the last run fails.
WRITES = [(0, 9 * BLOCK_SIZE, 1), (BLOCK_SIZE, BLOCK_SIZE, 2), (3 * BLOCK_SIZE, BLOCK_SIZE, 3)]


def create_backups(cluster: Cluster) -> None:
    cluster.create_volume("db", SIZE)
    for write in WRITES:
        write_volume(cluster, "db", [write])
        is_failing = write == WRITES[-1]
        if is_failing:
            cluster.run_admin("volume", "set", "copy.db", "--read-only")
        cluster.run_admin("snapshot", "backup", "db", "--to", cluster.socket, "--prefix", "copy.",
                          expected_status=int(is_failing))
    cluster.run_admin("volume", "set", "copy.db", "--no-read-only")
    cluster.run_verb("stop", "controller0")


if __name__ == "__main__":
    create_archive(STORED_SUFFIX, create_backups)
