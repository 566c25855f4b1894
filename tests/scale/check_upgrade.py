"""Upgrades sets that an earlier release has left crashed with a full journal: healthy, degraded and during a rebuild.
The scenario side_by_side runs controllers of both releases on one set instead.

Usage, after `scripts/build release all`:
PYTHONPATH=tests/e2e /usr/bin/python3 tests/scale/check_upgrade.py OLD_BIN_DIRECTORY [SCENARIO...]
It prints one line for each set, and fails at the first wrong block.
"""

import json
import os
import random
import sys
import tempfile
import time
from pathlib import Path
from unittest.mock import patch

import nbd

import harness
from format_reader import BLOCK_SIZE
from harness import MIB, Cluster, format_log_excerpt, run_ecvol, wait_until

MEMBER_COUNT = 12
LOST_MEMBER, HUNG_MEMBER, CORRUPTED_MEMBER = 1, 4, 7
VOLUME_NAMES = ["first", "second", "third"]
VOLUME_SIZE = 96 * MIB
# The old controller then waits for the hung member, whose home writes hold the journal's tail.
LONG_TIMEOUTS = ["engine.absence_timeout=120s", "engine.io_timeout=300s"]
RATE_CAP = "pacer.max_bytes_per_second=2MiB"


def connect_volume(cluster, name):
    client = nbd.NBD()
    client.connect_uri(f"{cluster.uri}/{name}")
    return client


def write_until_blocked(cluster, contents, generator):
    """Applies the acknowledged writes to `contents`. Returns their size, and the unanswered one of each volume."""
    clients = {name: connect_volume(cluster, name) for name in contents}
    blocked_writes: dict[str, tuple[int, bytes]] = {}
    written_size = 0
    while len(blocked_writes) < len(clients):
        name = generator.choice(sorted(clients.keys() - blocked_writes.keys()))
        data = generator.randbytes(generator.choice([1, 1, 1, 3, 20, 100]) * BLOCK_SIZE)
        offset = generator.randrange((VOLUME_SIZE - len(data)) // BLOCK_SIZE) * BLOCK_SIZE
        cookie = clients[name].aio_pwrite(nbd.Buffer.from_bytearray(bytearray(data)), offset)
        deadline = time.monotonic() + 3
        while not (is_answered := clients[name].aio_command_completed(cookie)) and time.monotonic() < deadline:
            clients[name].poll(100)
        if is_answered:
            contents[name][offset:offset + len(data)] = data
            written_size += len(data)
        else:
            blocked_writes[name] = offset, data
    return written_size, blocked_writes


def crash_old_set(cluster, scenario, contents):
    generator = random.Random(scenario)
    cluster.start_nodes("--extra-disks", 2, *(f"--controller-argument=--set={setting}"
                                              for setting in [*LONG_TIMEOUTS, RATE_CAP]),
                        data=MEMBER_COUNT - 2, parity=2, disk_size="128MiB")
    for name in VOLUME_NAMES:
        cluster.create_volume(name, VOLUME_SIZE)
        contents[name] = bytearray(generator.randbytes(VOLUME_SIZE))
        client = connect_volume(cluster, name)
        for offset in range(0, VOLUME_SIZE, MIB):
            client.pwrite(contents[name][offset:offset + MIB], offset)
    if scenario != "healthy":
        cluster.run_verb("kill", f"disk{LOST_MEMBER}")
        cluster.wait_for_state("degraded")
    if scenario == "rebuilding":
        cluster.run_admin("disk", "replace", LOST_MEMBER, cluster.disks[MEMBER_COUNT]["uri"])
        wait_until(lambda: cluster.get_status()["members"][LOST_MEMBER]["rebuild"]["checkpoint_bytes"] > 8 * MIB,
                   "a cursor within the volumes")
        cluster.run_admin("rebuild", "pause")
    cluster.run_verb("pause", f"disk{HUNG_MEMBER}")
    written_size, blocked_writes = write_until_blocked(cluster, contents, generator)
    assert cluster.get_status()["counters"]["journal_space_waits"] > 0
    cluster.run_verb("kill", "controller0")
    cluster.run_verb("kill", f"disk{HUNG_MEMBER}")
    return written_size, blocked_writes


def verify_volumes(cluster, contents, blocked_writes):
    """The first call fixes whether each of `blocked_writes` has taken effect, and removes it."""
    for name, expected in contents.items():
        client = connect_volume(cluster, name)
        actual = b"".join(client.pread(8 * MIB, offset) for offset in range(0, VOLUME_SIZE, 8 * MIB))
        offset, data = blocked_writes.pop(name, (0, b""))
        if actual[offset:offset + len(data)] == data:
            expected[offset:offset + len(data)] = data
        is_equal = actual == expected
        assert is_equal, f"volume {name} differs from its acknowledged writes"


def restart_controller(cluster):
    cluster.run_verb("restart", "controller0")
    wait_until(lambda: cluster.get_status()["state"] in ("healthy", "degraded", "rebuilding"), "the recovery")
    return cluster.get_status()


def upgrade_set(cluster, scenario, contents, blocked_writes):
    """Returns the status after the first recovery, and the number of crashes while checksums were computed."""
    description = cluster.directory / "cluster.json"
    text = description.read_text()
    description.write_text(text.replace(LONG_TIMEOUTS[0], RATE_CAP).replace(LONG_TIMEOUTS[1], RATE_CAP))
    # A degraded set loses the hung member too, so that p are missing.
    dead_indexes = [LOST_MEMBER, HUNG_MEMBER][:{"healthy": 0, "rebuilding": 1, "degraded": 2}[scenario]]
    for index, disk in enumerate(cluster.disks):
        if index not in dead_indexes:
            cluster.run_verb("restart", disk["name"])
    first_status = restart_controller(cluster)
    crash_count = 0
    while cluster.get_status()["checksums"]["state"] != "complete" and crash_count < 4:
        crash_count += cluster.get_status()["checksums"]["state"] in ("computing", "converting")
        restart_controller(cluster)
        verify_volumes(cluster, contents, blocked_writes)
    assert crash_count > 0
    cluster.run_admin("rebuild", "set", "--cap", 0)
    for index, disk in zip(dead_indexes if scenario == "degraded" else [], cluster.disks[MEMBER_COUNT:]):
        cluster.run_admin("disk", "replace", index, disk["uri"])
    cluster.run_admin("rebuild", "resume")
    cluster.wait_for_state("healthy")
    wait_until(lambda: cluster.get_status()["checksums"]["state"] == "complete", "the checksums")
    verify_volumes(cluster, contents, blocked_writes)
    return first_status, crash_count


def check_checksums(cluster, contents):
    """Overwrites the stripe area of a member with garbage, which only checksums can survive."""
    assert not any(member["checksum_error_count"] for member in cluster.get_status()["members"])
    cluster.check_parity()
    disk = cluster.disks[CORRUPTED_MEMBER]
    layout = json.loads(run_ecvol("examine", "--json", disk["uri"]).stdout)
    with open(disk["file"], "r+b") as file:
        os.pwrite(file.fileno(), os.urandom(layout["stripe_area_size"]), layout["stripe_area_offset"])
    restart_controller(cluster)
    verify_volumes(cluster, contents, {})
    cluster.run_admin("rebuild", "set", "--cap", 0)
    cluster.run_admin("scrub", "start", "--wait")
    assert cluster.get_status()["bad_block_count"] == 0
    cluster.check_parity()


def check_upgrade(cluster, scenario, old_bin_directory):
    contents: dict[str, bytearray] = {}
    with patch.object(harness, "BIN_DIRECTORY", old_bin_directory):
        written_size, blocked_writes = crash_old_set(cluster, scenario, contents)
    status, crash_count = upgrade_set(cluster, scenario, contents, blocked_writes)
    check_checksums(cluster, contents)
    print(f"{scenario}: the journal was full after {written_size / MIB:.0f} MiB; the set opened {status['state']} with "
          f"{status['counters']['recovered_records']} records and {status['counters']['replayed_intents']} intents, "
          f"and gained its checksums across {crash_count} crashes", flush=True)


def check_side_by_side(cluster, _, old_bin_directory):
    def write_and_verify(value):
        client = connect_volume(cluster, "db")
        assert client.pread(MIB, 0) == bytes([value - 1]) * MIB
        client.pwrite(bytes([value]) * MIB, 0)
        client.shutdown()

    def has_old_format():
        result = harness.run_program(old_bin_directory / "ecvol", "examine", cluster.disks[0]["uri"],
                                     expected_status=None)
        return result.returncode == 0

    old_programs = patch.object(harness, "BIN_DIRECTORY", old_bin_directory)
    with old_programs:
        cluster.start_nodes("--standby")
        cluster.create_volume("db", 8 * MIB)
    cluster.run_verb("restart", "controller1")
    cluster.select_controller(1)
    wait_until(lambda: "holds the lease" in cluster.get_status()["reason"], "the new standby")
    cluster.select_controller(0)
    write_and_verify(1)
    assert has_old_format()

    # The old controller resumes during or after the conversion, and must not write to the set again.
    cluster.run_verb("pause", "controller0")
    cluster.select_controller(1)
    wait_until(lambda: cluster.get_status()["is_active"], "the takeover")
    cluster.run_verb("resume", "controller0")
    cluster.wait_for_state("healthy")
    write_and_verify(2)
    cluster.run_verb("kill", "controller1")
    time.sleep(4)
    cluster.select_controller(0)
    with old_programs:
        old_status = cluster.get_status()
    assert old_status["state"] in ("standby", "unavailable"), old_status
    assert not has_old_format()
    cluster.run_verb("restart", "controller1")
    cluster.select_controller(1)
    cluster.wait_for_state("healthy")
    write_and_verify(3)
    cluster.run_verb("kill", "controller0")
    cluster.check_parity()
    print(f"side_by_side: after the conversion, the old controller reports: {old_status['reason']}", flush=True)


def main():
    for scenario in sys.argv[2:] or ["healthy", "degraded", "rebuilding", "side_by_side"]:
        with tempfile.TemporaryDirectory(prefix="ecvol-upgrade-", dir="/dev/shm") as directory:
            cluster = Cluster(Path(directory) / "cluster")
            try:
                check = check_side_by_side if scenario == "side_by_side" else check_upgrade
                check(cluster, scenario, Path(sys.argv[1]))
            except AssertionError:
                for path in cluster.directory.glob("controller*.log"):
                    print(f"--- {path.name}\n{format_log_excerpt(path.read_text(errors='replace'))}")
                raise
            finally:
                cluster.delete_nodes()


if __name__ == "__main__":
    main()
