"""`rebuild wait` and `check` succeed only if the operator can rely on the result."""

import json
import subprocess
from pathlib import Path

import nbd
import pytest

from harness import BIN_DIRECTORY, MIB, run_ecvol, wait_until, write_pattern


def test_rebuild_wait_fails_for_an_abandoned_copy_whose_source_then_catches_up(start_cluster):
    cluster = start_cluster("--controller-argument=--set=engine.spare_timeout=1s")
    uri = cluster.create_volume("db", "64MiB")
    write_pattern(uri, 1, 64 * MIB)
    cluster.start_slow_rebuild(0, cluster.disks[6]["uri"])
    command = [BIN_DIRECTORY / "ecvol", "--socket", cluster.socket, "rebuild", "wait", "--timeout", "120s"]
    with subprocess.Popen(command, stderr=subprocess.PIPE, text=True) as waiter:
        cluster.run_admin("disk", "offline", 0)
        write_pattern(uri, 2, 64 * MIB)
        wait_until(lambda: cluster.get_status()["members"][0]["dirty_bytes"] > 8 * MIB, "dirty rows")
        cluster.run_verb("kill", "disk6")
        wait_until(lambda: not cluster.get_status()["members"][0]["incoming_address"], "the cancellation")
        cluster.run_admin("disk", "online", 0)
        cluster.run_admin("rebuild", "set", "--cap", 0)
        assert "was abandoned" in waiter.communicate()[1]
    assert waiter.returncode == 1


def test_rebuild_wait_fails_after_an_abandoned_copy_until_the_operator_cancels_it(start_cluster):
    cluster = start_cluster("--controller-argument=--set=engine.spare_timeout=1s")
    write_pattern(cluster.create_volume("db", "64MiB"), 1, 64 * MIB)
    cluster.start_slow_rebuild(0, cluster.disks[6]["uri"])
    cluster.run_verb("kill", "disk6")
    wait_until(lambda: not cluster.get_status()["members"][0]["incoming_address"], "the cancellation")
    assert "was abandoned" in cluster.run_admin("rebuild", "wait", expected_status=1).stderr
    # A volume's first write waits for a checkpoint.
    write_pattern(cluster.create_volume("other", "8MiB"), 1)
    cluster.run_verb("kill", "controller0")
    cluster.run_verb("restart", "controller0")
    cluster.wait_for_state("healthy")
    assert "was abandoned" in cluster.run_admin("rebuild", "wait", expected_status=1).stderr
    cluster.run_admin("disk", "cancel", 0)
    cluster.run_admin("rebuild", "wait")


def test_check_fails_for_listed_bad_blocks(cluster):
    uri = cluster.create_volume("db", "8MiB")
    write_pattern(uri, 0x5A)
    cluster.run_verb("stop", "controller0")
    addresses = [disk["uri"] for disk in cluster.disks[:6]]
    start = json.loads(run_ecvol("examine", "--json", addresses[0]).stdout)["stripe_area_offset"]
    images = [Path(disk["file"]).read_bytes() for disk in cluster.disks[:3]]
    offset = next(offset for offset in range(start, len(images[0]), 4096)
                  if all(image[offset:offset + 4096] == b"\x5a" * 4096 for image in images))
    for index, disk in enumerate(cluster.disks[:3]):
        with open(disk["file"], "r+b") as file:
            file.seek(offset)
            file.write(bytes([index]))
    cluster.run_verb("restart", "controller0")
    cluster.wait_for_state("healthy")
    client = nbd.NBD()
    client.connect_uri(uri)
    with pytest.raises(nbd.Error):
        client.pread(8 * MIB, 0)
    client.shutdown()
    wait_until(lambda: cluster.get_status()["bad_block_count"] == 3, "the bad blocks")
    cluster.run_verb("stop", "controller0")
    assert json.loads(run_ecvol("check", "--json", *addresses, expected_status=1).stdout)["bad_block_count"] == 3
