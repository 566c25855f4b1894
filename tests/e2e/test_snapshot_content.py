"""A snapshot keeps its blocks unless the operator discards them, and a rollback covers all of its group."""

import json
from pathlib import Path

import nbd
import pytest

from client_support import set_disk_latency
from daemon_support import run_json
from format_reader import BLOCK_SIZE
from harness import BIN_DIRECTORY, MIB, run_ecvol, run_program, wait_until
from snapshot_model import check_export, create_filled_volume, open_export, restart_controller, write_random


def damage_row(cluster, block):
    """Gives the member that stores `block`, and two others, a media error in its row."""
    start = json.loads(run_ecvol("examine", "--json", cluster.disks[0]["uri"]).stdout)["stripe_area_offset"]
    offsets = [Path(disk["file"]).read_bytes().find(block, start) for disk in cluster.disks[:6]]
    offset = max(offsets)
    for distance in range(3):
        disk = cluster.disks[(offsets.index(offset) + distance) % 6]
        run_program(BIN_DIRECTORY / "ecvol-disk", "control", disk["socket"], "media-error", offset, BLOCK_SIZE)


def test_only_a_discarded_block_is_lost_and_health_reports_it(cluster):
    uri, content = create_filled_volume(cluster, "db", 2 * MIB)
    cluster.run_admin("snapshot", "create", "monday", "db")
    cluster.empty_cache()
    damage_row(cluster, bytes(content[:BLOCK_SIZE]))
    with open_export(uri) as handle, pytest.raises(nbd.Error):
        handle.pwrite(bytes([1]) * BLOCK_SIZE, 0)
    cluster.run_admin("scrub", "start", "--wait", expected_status=1)
    offsets = [block["offset"] for block in run_json(cluster, "bad-block", "list")]
    assert 0 in offsets

    cluster.run_admin("bad-block", "discard", "db", "--accept-data-loss")
    write_random(uri, 0, 2 * MIB, content)
    expected_blocks = [{"volume_name": "db/monday", "offset": offset, "member_index": None} for offset in offsets]
    for _ in range(2):
        wait_until(lambda: run_json(cluster, "bad-block", "list") == expected_blocks, "the snapshot's lost blocks")
        wait_until(lambda: cluster.get_status()["bad_block_count"] == 0, "the destage of the volume's blocks")
        health = run_json(cluster, "health", expected_status=2)
        assert (health["code"], "delete" in health["action"]) == ("BAD_BLOCKS", True)
        assert "db/monday" in cluster.run_admin("bad-block", "list").stdout
        restart_controller(cluster)
    cluster.run_admin("snapshot", "delete", "db/monday")
    assert run_json(cluster, "bad-block", "list") == []
    wait_until(lambda: cluster.run_admin("health", expected_status=None).returncode == 0, "a healthy set")


@pytest.mark.parametrize("command", ["snapshot delete data/before", "volume delete data --with-snapshots"])
def test_group_that_lacks_a_snapshot_is_not_rolled_back(cluster, command):
    uri, old_content = create_filled_volume(cluster, "root", MIB)
    cluster.create_volume("data", MIB)
    cluster.run_admin("snapshot", "create", "before", "root", "data")
    content = bytearray(old_content)
    write_random(uri, 0, MIB, content)
    cluster.run_admin(*command.split())
    restart_controller(cluster)
    assert "1 of its 2" in cluster.run_admin("snapshot", "rollback", "--group", "before", expected_status=1).stderr
    check_export(uri, content)
    cluster.run_admin("snapshot", "rollback", "root/before")
    check_export(uri, old_content)


def test_trim_of_a_lost_connection_stops_and_changes_nothing(cluster):
    size = 192 * MIB
    uri = cluster.create_volume("db", size)
    block = bytes([7]) * BLOCK_SIZE
    with open_export(uri) as handle:
        for offset in range(0, size, MIB):
            handle.pwrite(block, offset)
    cluster.run_admin("snapshot", "create", "monday", "db")
    wait_until(lambda: cluster.get_status()["destage_backlog_bytes"] == 0, "an empty destage backlog")
    set_disk_latency(cluster, "100ms")
    handle = nbd.NBD()
    handle.connect_uri(uri)
    handle.aio_trim(size, 0)
    wait_until(lambda: cluster.get_status()["destage_backlog_bytes"] > 0, "the trim's first copies")
    del handle  # It closes the socket without NBD_CMD_DISC.
    set_disk_latency(cluster, "0")
    for name in (uri, f"{uri}/monday"):
        with open_export(name) as handle:
            assert all(handle.pread(BLOCK_SIZE, offset) == block for offset in range(0, size, MIB))
