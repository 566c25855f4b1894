"""The journal region of real disks: erasure after a deletion, and recovery from damage."""

import json
from pathlib import Path

import pytest

from format_reader import BLOCK_SIZE
from harness import BIN_DIRECTORY, MIB, run_ecvol, run_program, verify_pattern, wait_until, write_pattern

POSTPONED_DESTAGE = "--controller-argument=--set=engine.destage_delay=1h"


def find_blocks(path, value):
    """Returns the offsets of the blocks of a disk's file that are filled with `value`."""
    image, block = Path(path).read_bytes(), bytes([value]) * BLOCK_SIZE
    return [offset for offset in range(0, len(image), BLOCK_SIZE) if image.startswith(block, offset)]


def count_blocks(cluster, value):
    return sum(len(find_blocks(disk["file"], value)) for disk in cluster.disks)


def wait_until_erased(cluster):
    def is_erased():
        status = cluster.get_status()
        return status["state"] == "healthy" and status["freeing_bytes"] == status.get("unerased_journal_bytes", 0) == 0

    wait_until(is_erased, "the end of the erasure")


def test_deleted_volume_leaves_no_block_on_any_disk(start_cluster):
    cluster = start_cluster("--extra-disks", 0, disk_size="64MiB")
    write_pattern(cluster.create_volume("secret", "8MiB"), 0xa7)
    assert count_blocks(cluster, 0xa7) >= 8 * MIB // BLOCK_SIZE
    cluster.run_verb("kill", "disk1")
    cluster.run_admin("volume", "delete", "secret")
    wait_until(lambda: cluster.get_status()["freeing_bytes"] == 0, "free extents")
    cluster.run_verb("kill", "controller0")
    for name in ("disk1", "controller0"):
        cluster.run_verb("restart", name)
    wait_until_erased(cluster)
    assert count_blocks(cluster, 0xa7) == 0


def test_operator_gives_up_a_record_that_every_member_has_lost(start_cluster):
    cluster = start_cluster("--extra-disks", 0, POSTPONED_DESTAGE, disk_size="64MiB")
    uri = cluster.create_volume("db", "1MiB")
    # No write supersedes an earlier one entirely, so no record is trimmed.
    for value, block_count in ((1, 3), (0xa7, 2), (3, 1)):
        write_pattern(uri, value, block_count * BLOCK_SIZE)
    cluster.run_admin("recover", "--accept-data-loss", expected_status=1)
    cluster.run_verb("kill", "controller0")
    for disk in cluster.disks:
        with open(disk["file"], "r+b") as file:
            for offset in find_blocks(disk["file"], 0xa7):
                file.seek(offset)
                file.write(b"\0")
    cluster.run_verb("restart", "controller0")
    wait_until(lambda: "ecvol recover --accept-data-loss" in cluster.get_status()["reason"], "a blocked recovery")
    cluster.run_admin("recover", expected_status=2)
    cluster.run_admin("recover", "--accept-data-loss")
    cluster.wait_for_state("healthy")
    verify_pattern(uri, 1, 3 * BLOCK_SIZE)


@pytest.mark.parametrize("stop_verb", ["stop", "kill"])
def test_unreadable_blocks_in_unused_segments_stop_nothing_and_are_repaired(start_cluster, stop_verb):
    cluster = start_cluster("--extra-disks", 0, disk_size="64MiB")
    uri = cluster.create_volume("db", "1MiB")
    write_pattern(uri, 1, MIB)
    cluster.run_verb(stop_verb, "controller0")
    description = json.loads(run_ecvol("examine", cluster.disks[0]["uri"], "--json").stdout)
    segment_size = 128 * 1024
    offset = description["journal_offset"] + description["journal_size"] // segment_size // 2 * segment_size
    for disk in cluster.disks[:3]:
        run_program(BIN_DIRECTORY / "ecvol-disk", "control", disk["socket"], "media-error", offset, BLOCK_SIZE)
    cluster.run_verb("restart", "controller0")
    wait_until(lambda: cluster.get_status()["state"] == "healthy", "the recovery", 30)
    verify_pattern(uri, 1, MIB)
    cluster.run_admin("scrub", "start", "--wait")
    assert cluster.get_status()["scrub"]["repaired_block_count"] == 3
    for disk in cluster.disks[:3]:
        status = run_program(BIN_DIRECTORY / "ecvol-disk", "control", disk["socket"], "status").stdout
        assert "media_error_bytes=0" in status
