"""NAME.members.json binds a controller to its set, and to the newest checkpoint that it has seen committed."""

import json
import shutil
from contextlib import suppress

import pytest

from daemon_support import run_daemon
from harness import BIN_DIRECTORY, run_ecvol, run_program, wait_until

GEOMETRY = {"data": 2, "parity": 1, "disk_size": "64MiB"}


@pytest.fixture
def stopped_cluster(start_cluster):
    cluster = start_cluster("--extra-disks", 3, **GEOMETRY)
    cluster.run_verb("stop", "controller0")
    return cluster


def wait_for_decision(socket_path):
    def get_cause():
        status = json.loads(run_ecvol("--socket", socket_path, "status", "--json").stdout)
        return status["state"] in ("healthy", "unavailable") and status["outage_cause"]

    return wait_until(get_cause, "the takeover or its refusal")


def test_binding_survives_an_edit_of_disks_and_ends_with_the_file(stopped_cluster, work_directory):
    addresses = [disk["uri"] for disk in stopped_cluster.disks]
    socket_path = work_directory / "set.sock"
    run_ecvol("format", "--data", 2, "--parity", 1, *addresses[3:])
    with run_daemon(socket_path, *addresses[:3]) as daemon:
        assert wait_for_decision(socket_path) == "none"
        daemon.terminate()
        assert daemon.wait() == 0
    with run_daemon(socket_path, *addresses[3:]):
        assert wait_for_decision(socket_path) == "other_set"
        assert "members.json" in run_ecvol("--socket", socket_path, "health", "--json", expected_status=2).stdout
    socket_path.with_suffix(".members.json").unlink()
    with run_daemon(socket_path, *addresses[3:]):
        assert wait_for_decision(socket_path) == "none"


def test_older_copy_at_other_addresses_is_not_served(stopped_cluster, work_directory):
    members, copies = stopped_cluster.disks[:3], stopped_cluster.disks[3:]
    socket_path = work_directory / "set.sock"
    for member, copy in zip(members, copies):
        stopped_cluster.run_verb("stop", copy["name"])
        shutil.copyfile(member["file"], copy["file"])
    with run_daemon(socket_path, *(disk["uri"] for disk in members)) as daemon:
        assert wait_for_decision(socket_path) == "none"
        daemon.terminate()
        assert daemon.wait() == 0
    for member, copy in zip(members, copies):
        stopped_cluster.run_verb("stop", member["name"])
        stopped_cluster.run_verb("restart", copy["name"])
    with run_daemon(socket_path, *(disk["uri"] for disk in copies)):
        assert wait_for_decision(socket_path) == "copied_set"


def test_failed_write_of_the_file_is_repeated(stopped_cluster, work_directory):
    socket_path = work_directory / "set.sock"
    members_path, temporary_path = socket_path.with_suffix(".members.json"), work_directory / "set.members.json.new"

    def run_health():
        return run_ecvol("--socket", socket_path, "health", expected_status=None)

    stopped_cluster.run_verb("down")
    with run_daemon(socket_path, *(disk["uri"] for disk in stopped_cluster.disks[:3])):
        temporary_path.mkdir()
        stopped_cluster.run_verb("restart", "disk0")
        stopped_cluster.run_verb("restart", "disk1")
        stopped_cluster.run_verb("restart", "disk2")
        wait_until(lambda: "member_addresses_not_stored" in run_ecvol("--socket", socket_path, "events").stdout,
                   "the warning")
        wait_until(lambda: "(MEMBERS_FILE_OUTDATED): cannot write" in run_health().stdout, "the health code")
        assert run_health().returncode == 1
        temporary_path.rmdir()
        wait_until(members_path.exists, "the members file", timeout=20)
        wait_until(lambda: run_health().returncode == 0, "health")


def test_unwritable_state_directory_is_named_and_stops_no_request_and_no_rebuild(cluster, start_client):
    client = start_client(cluster.create_volume("db", "8MiB"))
    temporary_path = cluster.directory / "controller0.members.json.new"

    def block_file():
        with suppress(FileExistsError):
            temporary_path.mkdir()
        return temporary_path.is_dir()

    wait_until(block_file, "a moment between two writes of the file")
    client.write_value(1)
    cluster.run_verb("kill", "disk0")
    cluster.wait_for_state("degraded")
    cluster.run_admin("disk", "replace", 0, cluster.disks[6]["uri"])
    client.write_value(2, 4096)
    cluster.wait_for_state("healthy")
    assert client.read_values(0, 8192) == [1, 2]
    wait_until(lambda: "MEMBERS_FILE_OUTDATED" in cluster.run_admin("health", expected_status=None).stdout, "the code")
    temporary_path.rmdir()


@pytest.mark.parametrize("state_directory, expected_text", [(".", "is damaged"), ("missing", "cannot create")])
def test_controller_does_not_start_without_a_usable_file(work_directory, state_directory, expected_text):
    (work_directory / "set.members.json").write_text('{"set_uuid": "0')
    result = run_program("timeout", 20, BIN_DIRECTORY / "ecvold", "--listen", "127.0.0.1:0", "--socket",
                         work_directory / "set.sock", "--set", f"state_directory={work_directory / state_directory}",
                         work_directory / "disk", expected_status=1)
    assert expected_text in result.stderr
