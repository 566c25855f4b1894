"""A set in which release 5.0.0 has made backups, and was interrupted in further ones.

Each volume NAME has the target vault.NAME in the same set. With ECVOL_BIN_DIR at the programs of that release,
`/usr/bin/python3 tests/e2e/stored_send_set.py` creates the archive, which is never created again.
"""

import subprocess

from daemon_support import run_json
from harness import BIN_DIRECTORY, MIB, Cluster, wait_until
from snapshot_model import open_export
from stored_clone_set import build_content, create_archive, write_volume

STORED_SUFFIX = "5_sends"
VOLUME_SIZE = MIB
# (offset, length, byte value), before the first and the second backup, and by a guest on the target of "taken".
FIRST_WRITES = [(0, VOLUME_SIZE, 1)]
SECOND_WRITES = [(0, VOLUME_SIZE // 4, 2), (VOLUME_SIZE // 2, VOLUME_SIZE // 4, 3)]
GUEST_WRITES = [(VOLUME_SIZE - 4096, 4096, 4)]


def get_content(*write_lists: list[tuple[int, int, int]]) -> bytearray:
    return build_content(VOLUME_SIZE, [write for writes in write_lists for write in writes])


def list_backup_arguments(cluster: Cluster, name: str) -> list[str]:
    return ["snapshot", "backup", name, "--to", cluster.socket, "--prefix", "vault."]


def interrupt_backup(cluster: Cluster, name: str, first_value: int) -> None:
    """Kills the command once it has copied the first block. The limit delays the others for seconds."""
    def has_first_block() -> bool:
        if f"vault.{name}" not in [volume["name"] for volume in run_json(cluster, "volume", "list")]:
            return False
        with open_export(f"{cluster.uri}/vault.{name}+ro") as handle:
            return handle.pread(1, 0)[0] == first_value

    cluster.run_admin("volume", "set", name, "--max-bandwidth", "64KiB")
    command = [str(BIN_DIRECTORY / "ecvol"), "--socket", cluster.socket, *list_backup_arguments(cluster, name)]
    with subprocess.Popen(command) as process:
        wait_until(has_first_block, "the first block of the copy")
        process.kill()
    cluster.run_admin("volume", "set", name, "--reset")
    with open_export(f"{cluster.uri}/vault.{name}+ro") as handle:
        assert handle.pread(1, VOLUME_SIZE // 2)[0] == first_value - 1


def create_backups(cluster: Cluster) -> None:
    for name in ("complete", "partial", "taken", "new"):
        cluster.create_volume(name, VOLUME_SIZE)
        write_volume(cluster, name, FIRST_WRITES)
        if name != "new":
            cluster.run_admin(*list_backup_arguments(cluster, name))
            write_volume(cluster, name, SECOND_WRITES)
    interrupt_backup(cluster, "new", 1)
    interrupt_backup(cluster, "partial", 2)
    interrupt_backup(cluster, "taken", 2)
    [backup] = run_json(cluster, "snapshot", "list", "vault.taken")
    cluster.run_admin("snapshot", "rollback", f"vault.taken/{backup['name']}")
    write_volume(cluster, "vault.taken", GUEST_WRITES)
    cluster.run_verb("stop", "controller0")


if __name__ == "__main__":
    create_archive(STORED_SUFFIX, create_backups, disk_size=56 * MIB)
