"""The condition of the monthly scrub's systemd unit."""

import json
import os
import re

from harness import BIN_DIRECTORY, MIB, REPOSITORY, run_ecvol, run_program, verify_pattern, wait_until, write_pattern


def is_scrub_due(cluster):
    [command] = re.findall(r"^ExecCondition=(.*)", (REPOSITORY / "packaging/systemd/ecvol-scrub@.service").read_text(),
                           re.MULTILINE)
    command = command.replace("/usr/bin", str(BIN_DIRECTORY)).replace("/run/ecvol/%i.sock", cluster.socket)
    return run_program("sh", "-c", command, expected_status=None).returncode == 0


def test_only_a_degraded_set_skips_the_scrub(cluster):
    uri = cluster.create_volume("db", "8MiB")
    write_pattern(uri, 1)
    cluster.empty_cache()
    assert is_scrub_due(cluster)
    layout = json.loads(run_ecvol("examine", "--json", cluster.disks[2]["uri"]).stdout)
    with open(cluster.disks[2]["file"], "r+b") as file:
        os.pwrite(file.fileno(), bytes(MIB), file.read().index(b"\1" * 4096, layout["stripe_area_offset"]))
    cluster.run_admin("rebuild", "set", "--cap", "16KiB")
    verify_pattern(uri, 1)
    wait_until(lambda: cluster.get_status()["health"]["code"] == "MEMBER_CORRUPTING", "the warning")
    assert is_scrub_due(cluster)
    assert cluster.get_status()["state"] == "rebuilding"
    cluster.run_admin("rebuild", "set", "--cap", 0)
    cluster.wait_for_state("healthy")
    assert is_scrub_due(cluster)
    cluster.run_admin("disk", "offline", 0)
    assert not is_scrub_due(cluster)
