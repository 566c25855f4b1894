"""Bookmarks, dirty bitmaps, sends, recurring backups and rollbacks."""

import json
import re
import subprocess

import nbd
import pytest

from client_support import set_disk_latency
from daemon_support import run_json
from harness import BIN_DIRECTORY, MIB, REPOSITORY, run_program, wait_until
from send_support import send_snapshot
from snapshot_model import (check_export, create_filled_volume, list_states, open_export, restart_controller,
                            write_random)

# A send stores its progress between windows of this size.
WINDOW_SIZE = 256 * MIB


@pytest.fixture
def vault(start_cluster):
    return start_cluster()


def trim_range(uri, offset, length, content):
    content[offset:offset + length] = bytes(length)
    with open_export(uri) as handle:
        handle.trim(length, offset)


def list_dirty_ranges(uri, earlier_name):
    extents = json.loads(run_program("nbdinfo", "--json", f"--map=qemu:dirty-bitmap:{earlier_name}", uri).stdout)
    return [(extent["offset"], extent["length"]) for extent in extents if extent["description"] == "dirty"]


def test_clients_read_the_changes_since_a_bookmark_and_a_snapshot(cluster, agent):
    uri, content = create_filled_volume(cluster, "db", 200 * MIB, 8 * MIB)
    cluster.run_admin("snapshot", "create", "first", "db")
    cluster.run_admin("snapshot", "delete", "db/first", "--keep-bookmark")
    write_random(uri, 512, 4096, content)
    trim_range(uri, 2 * MIB, 4 * MIB, content)
    restart_controller(cluster)
    assert run_json(cluster, "snapshot", "create", "second", "db")
    write_random(uri, 150 * MIB, 4096, content)
    cluster.run_admin("snapshot", "create", "third", "db")
    write_random(uri, MIB, 4096, content)
    assert [entry["log_bytes"] for entry in run_json(cluster, "snapshot", "list")] == [MIB] * 3
    assert "bookmark" in run_program("qemu-img", "info", f"{uri}/first", expected_status=1).stderr

    expected_ranges = [(0, 8192), (2 * MIB, 4 * MIB), (150 * MIB, 4096)]
    contexts = ["base:allocation", "qemu:dirty-bitmap:first", "qemu:dirty-bitmap:second"]
    for snapshot_uri in (f"{uri}/third", agent.get_uri("db/third")):
        assert json.loads(run_program("nbdinfo", "--json", snapshot_uri).stdout)["exports"][0]["contexts"] == contexts
        assert list_dirty_ranges(snapshot_uri, "first") == expected_ranges
        assert list_dirty_ranges(snapshot_uri, "second") == expected_ranges[2:]
        with open_export(snapshot_uri, *contexts, "qemu:dirty-bitmap:third") as handle:
            extents = {}
            handle.block_status(8192, 5000, lambda context, _, values, __: extents.update({context: values}))
            assert extents == dict(zip(contexts, ([8192, 0], [3192, 1, 5000, 0], [8192, 0])))
    options = f"driver=nbd,export=db/third,server.type=unix,server.path={agent.socket},x-dirty-bitmap={contexts[1]}"
    extents = json.loads(run_program("qemu-img", "map", "--output=json", "--image-opts", options).stdout)
    assert [(extent["start"], extent["length"]) for extent in extents if not extent["data"]] == expected_ranges


def test_chain_of_sends_restores_trimmed_zeroed_and_added_ranges(cluster, vault, start_agent):
    uri, content = create_filled_volume(cluster, "db", 48 * MIB, 40 * MIB)
    agent_options = ["--address", start_agent(cluster).socket, "--to-address", start_agent(vault).socket]
    contents = {}

    def send_changes(name, *arguments):
        cluster.run_admin("snapshot", "create", name, "db")
        contents[name] = bytes(content)
        report = send_snapshot(cluster, vault, f"db/{name}", *arguments)
        cluster.run_admin("snapshot", "delete", f"db/{name}", "--keep-bookmark")
        return report["base_name"], report["copied_bytes"]

    assert send_changes("first") == ("", 40 * MIB)
    trim_range(uri, MIB, 36 * MIB, content)
    write_random(uri, 9 * MIB, 256 * 1024, content)
    assert send_changes("second") == ("first", 256 * 1024)
    cluster.run_admin("volume", "resize", "db", "--size", 50 * MIB)
    content += bytes(2 * MIB)
    write_random(uri, 49 * MIB + 512, 512, content)
    trim_range(uri, 0, 4096, content)
    assert send_changes("third", "--verify", "all", *agent_options) == ("second", 4096)
    assert list(list_states(vault)) == ["db/first", "db/second", "db/third"]
    for name, expected_content in contents.items():
        check_export(f"{vault.uri}/db/{name}", expected_content)

    # A restore sends the changes in the other direction, or a whole snapshot to a new volume.
    vault.run_admin("snapshot", "send", "db/first", "--to", cluster.socket, "--volume", "restored")
    assert send_snapshot(vault, cluster, "db/third", "--volume", "restored")["base_name"] == "first"
    check_export(f"{cluster.uri}/restored", content)
    assert send_snapshot(vault, cluster, "db/third", "--volume", "restored", "--verify", "all")["was_present"]


def test_send_overwrites_other_data_only_with_force(cluster, vault):
    uri, content = create_filled_volume(cluster, "db", 4 * MIB, MIB)
    target_uri, target_content = create_filled_volume(vault, "db", 4 * MIB)
    for name, expected_text in (("first", "no snapshot in common"), ("second", "at offset=3145728")):
        cluster.run_admin("snapshot", "create", name, "db")
        assert expected_text in send_snapshot(cluster, vault, f"db/{name}", expected_status=1)["error"]["message"]
        check_export(target_uri, target_content)
        send_snapshot(cluster, vault, f"db/{name}", "--force")
        check_export(f"{target_uri}/{name}", content)
        target_content = bytearray(content)
        write_random(target_uri, 3 * MIB, 4096, target_content)
        write_random(uri, 0, 4096, content)
    assert "is the source" in cluster.run_admin("snapshot", "send", "db/first", expected_status=1).stderr
    cluster.run_admin("snapshot", "send", "db/second", "--volume", "copy")
    assert list(list_states(vault)) == ["db/first", "db/second"]


def test_interrupted_send_continues_and_excludes_other_writers(cluster, vault):
    uri, content = create_filled_volume(cluster, "db", WINDOW_SIZE + 40 * MIB, 3 * MIB)
    write_random(uri, WINDOW_SIZE, 40 * MIB, content)
    cluster.run_admin("snapshot", "create", "first", "db")
    # The first window then takes longer than the interval of the progress, and the second takes 40 s.
    vault.run_admin("volume", "create", "db", "--size", len(content), "--max-bandwidth", "1MiB")

    def get_offset():
        return json.loads(run_json(vault, "volume", "show", "db")["send_progress"] or "{}").get("offset")

    command = [BIN_DIRECTORY / "ecvol", "--socket", cluster.socket, "snapshot", "send", "db/first"]
    with subprocess.Popen([*command, "--to", vault.socket]) as process:
        wait_until(get_offset, "the first window")
        restart_controller(vault)
    assert process.returncode == 1 and list_states(vault) == {}
    vault.run_admin("volume", "set", "db", "--max-bandwidth", 0)
    with pytest.raises(nbd.Error):
        write_random(f"{vault.uri}/db", 100 * MIB, 4096, bytearray(content))
    report = send_snapshot(cluster, vault, "db/first")
    assert report["is_resumed"] and 0 < report["copied_bytes"] <= 40 * MIB
    check_export(f"{vault.uri}/db/first", content)
    assert get_offset() is None


def test_full_target_refuses_a_send_and_keeps_its_backups(cluster, vault):
    uri, content = create_filled_volume(cluster, "db", 8 * MIB)
    contents: dict[str, bytes] = {}

    def send_with_free_space(name, free_size):
        """The send fails with `free_size` in the target's set, and then succeeds without the filler."""
        cluster.run_admin("snapshot", "create", name, "db")
        vault.create_volume("filler", vault.get_status()["free_bytes"] - free_size)
        message = send_snapshot(cluster, vault, f"db/{name}", expected_status=1)["error"]["message"]
        assert message.startswith("in the target's set: no space") and "repeat the command" in message
        assert list_states(vault) == {f"db/{earlier_name}": "ready" for earlier_name in contents}
        vault.run_admin("volume", "delete", "filler")
        contents[name] = bytes(content)
        return send_snapshot(cluster, vault, f"db/{name}")["copied_bytes"]

    # These lack the space for the volume, for the old content, for the snapshot, and for the growth.
    assert send_with_free_space("first", 4 * MIB) == 8 * MIB
    write_random(uri, MIB, 6 * MIB, content)
    assert send_with_free_space("second", 4 * MIB) == 6 * MIB
    write_random(uri, 0, 4096, content)
    assert send_with_free_space("third", 0) == 4096
    cluster.run_admin("volume", "resize", "db", "--size", 16 * MIB)
    content += bytes(8 * MIB)
    assert send_with_free_space("fourth", 4 * MIB) == 0

    # A small change of a large volume needs little space.
    write_random(uri, 0, 4096, content)
    cluster.run_admin("snapshot", "create", "fifth", "db")
    vault.create_volume("filler", vault.get_status()["free_bytes"] - 3 * MIB)
    send_snapshot(cluster, vault, "db/fifth")
    for name, expected_content in (contents | {"fifth": content}).items():
        check_export(f"{vault.uri}/db/{name}", expected_content)


def test_backup_unit_keeps_the_last_backups_and_continues_after_a_failure(cluster, vault):
    volumes = {name: create_filled_volume(cluster, name, 2 * MIB) for name in ("db", "web")}
    unit = (REPOSITORY / "packaging/systemd/ecvol-backup@.service").read_text()
    unit = unit.replace("/usr/bin", str(BIN_DIRECTORY)).replace("/run/ecvol/%i.sock", cluster.socket)
    command = " && ".join(re.findall(r"^Exec(?:Condition|Start)=(.*)", unit, re.MULTILINE))

    def run_backup(expected_status=0):
        for uri, content in volumes.values():
            write_random(uri, 0, 4096, content)
        options = f"OPTIONS=--all --to {vault.socket} --keep 2 --prefix a. --json"
        return json.loads(run_program("env", options, "sh", "-c", command, expected_status=expected_status).stdout)

    assert [report["copied_bytes"] for report in run_backup()] == [2 * MIB] * 2
    vault.run_admin("snapshot", "create", "backup-manual", "a.db")
    vault.run_admin("volume", "set", "a.db", "--read-only")
    for _ in range(2):
        assert ["error" in report for report in run_backup(expected_status=1)] == [True, False]
    assert list(list_states(cluster, "db").values()) == ["bookmark", "ready"]
    vault.run_admin("volume", "set", "a.db", "--no-read-only")
    assert [report["copied_bytes"] for report in run_backup()] == [4096] * 3
    assert list(list_states(cluster).values()) == ["bookmark"] * 2
    assert [len(list_states(vault, name)) for name in ("a.db", "a.web")] == [3, 2]
    for name in list_states(cluster):
        check_export(f"{vault.uri}/a.{name}", volumes[name.split("/")[0]][1])


def test_volume_that_refuses_a_snapshot_stops_no_other_backup(cluster, vault):
    for name in ("db", "web"):
        cluster.create_volume(name, MIB)
    for index in range(64):
        cluster.run_admin("snapshot", "create", f"s{index}", "db", expected_status=None)
    reports = run_json(cluster, "snapshot", "backup", "--all", "--to", vault.socket, expected_status=1)
    assert "limit" in reports[0]["error"]["message"] and list(list_states(vault)) == [reports[1]["name"]]


def test_backup_is_a_full_copy_after_its_bookmark_has_expired(cluster, vault):
    uri, content = create_filled_volume(cluster, "db", 4 * MIB)
    cluster.run_admin("snapshot", "backup", "db", "--to", vault.socket)
    other_uri, other_content = create_filled_volume(cluster, "other", 2 * MIB)
    for name in ("db", "other"):
        cluster.run_admin("volume", "set", name, "--snapshot-reserve", 0)
    cluster.run_admin("snapshot", "create", "first", "db", "other")
    cluster.create_volume("filler", cluster.get_status()["free_bytes"])
    write_random(other_uri, 0, MIB, other_content)
    write_random(uri, 0, 4 * MIB, content)
    assert set(list_states(cluster, "db").values()) == {"expired"}
    cluster.run_admin("volume", "delete", "filler")
    trim_range(uri, MIB, 2 * MIB, content)
    [report] = run_json(cluster, "snapshot", "backup", "db", "--to", vault.socket)
    assert report["base_name"] == ""
    check_export(f"{vault.uri}/{report['name']}", content)


def test_rollback_of_a_flattened_and_grown_clone_keeps_later_snapshots(cluster):
    _, content = create_filled_volume(cluster, "debian", 8 * MIB, 6 * MIB)
    cluster.run_admin("volume", "freeze", "debian")
    cluster.run_admin("volume", "clone", "debian", "vm1")
    uri = f"{cluster.uri}/vm1"
    cluster.run_admin("volume", "set", "vm1", "--snapshot-reserve", 0)
    cluster.run_admin("snapshot", "create", "first", "vm1")
    first_content = content + bytes(2 * MIB)
    cluster.run_admin("volume", "flatten", "vm1")
    cluster.run_admin("volume", "delete", "debian")
    cluster.run_admin("volume", "resize", "vm1", "--size", 10 * MIB)
    content += bytes(2 * MIB)
    trim_range(uri, 0, 3 * MIB, content)
    write_random(uri, 5 * MIB, 4 * MIB, content)
    cluster.run_admin("snapshot", "create", "second", "vm1")
    with open_export(uri):
        assert "in use" in cluster.run_admin("snapshot", "rollback", "vm1/first", expected_status=1).stderr
    cluster.create_volume("filler", cluster.get_status()["free_bytes"])
    assert "no space" in cluster.run_admin("snapshot", "rollback", "vm1/first", expected_status=1).stderr
    check_export(uri, content)
    cluster.run_admin("volume", "delete", "filler")
    for name, expected_content in (("first", first_content), ("second", content)):
        assert "Rolled 1 volume back" in cluster.run_admin("snapshot", "rollback", f"vm1/{name}").stdout
        check_export(uri, expected_content)


def test_interrupted_rollback_keeps_its_group_closed_until_it_is_repeated(cluster):
    volumes = {name: create_filled_volume(cluster, name, 32 * MIB) for name in ("db", "web")}
    cluster.run_admin("snapshot", "create", "first", *volumes)
    for uri, content in volumes.values():
        write_random(uri, 0, 32 * MIB, bytearray(content))
    wait_until(lambda: cluster.get_status()["destage_backlog_bytes"] == 0, "an empty destage backlog")
    set_disk_latency(cluster, "50ms")
    command = [BIN_DIRECTORY / "ecvol", "--socket", cluster.socket, "snapshot", "rollback", "--group", "first"]
    with subprocess.Popen(command) as process:
        wait_until(lambda: run_json(cluster, "volume", "show", "web")["rollback"], "the start of the rollback")
        wait_until(lambda: cluster.get_status()["destage_backlog_bytes"] > MIB, "its first writes")
        cluster.run_verb("kill", "controller0")
    assert process.returncode == 1
    set_disk_latency(cluster, "0")
    restart_controller(cluster)
    for name, (uri, _) in volumes.items():
        with pytest.raises(nbd.Error), open_export(uri):
            pass
        for line in (f"snapshot delete {name}/first", f"snapshot create second {name}", f"volume freeze {name}"):
            assert f"rollback {name}/first" in cluster.run_admin(*line.split(), expected_status=1).stderr
    cluster.run_admin("snapshot", "rollback", "--group", "first")
    restart_controller(cluster)
    for uri, content in volumes.values():
        check_export(uri, content)
