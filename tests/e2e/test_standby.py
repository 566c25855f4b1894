"""A standby leaves a controller with slow disks alone."""

import time

import pytest

from harness import BIN_DIRECTORY, run_program, verify_pattern, write_pattern

# Above the lease duration, so that the disk looks silent to the standby. The other timeouts are far from it.
LATENCY = "900ms"
SETTINGS = ["engine.absence_timeout=5s", "engine.io_timeout=30s"]


@pytest.mark.parametrize("dead_count, slow_count", [(2, 1), (0, 3)])
def test_slow_disks_cause_no_takeover(start_cluster, dead_count, slow_count):
    cluster = start_cluster("--standby", *(f"--controller-argument=--set={setting}" for setting in SETTINGS))
    uri = cluster.create_volume("volume", "1MiB")
    for index in range(dead_count):
        cluster.run_verb("kill", f"disk{index}")
    write_pattern(uri, 1, 4096)
    before = cluster.get_status()
    for disk in cluster.disks[dead_count:dead_count + slow_count]:
        run_program(BIN_DIRECTORY / "ecvol-disk", "control", disk["socket"], "latency", LATENCY)
    end_time = time.monotonic() + 6
    while time.monotonic() < end_time:
        write_pattern(uri, 2, 4096)
        verify_pattern(uri, 2, 4096)
    after = cluster.get_status()
    assert after["is_active"] and after["term"] == before["term"]
    assert [member["disconnect_count"] for member in after["members"][dead_count:]] == [0] * (6 - dead_count)
