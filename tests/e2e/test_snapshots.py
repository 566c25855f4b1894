"""Snapshots, through the command line, the agent and NBD clients."""

import json
import re

import nbd
import pytest

from daemon_support import fetch_url, list_event_types, run_json
from format_reader import SetReader, read_superblock
from harness import MIB, run_ecvol, run_program, wait_until
from snapshot_model import (check_export, create_filled_volume, list_states, open_export, read_content, read_export,
                            restart_controller, run_writers, write_random)
from stored_set import MEMBER_COUNT, load_images, read_images, start_on_images
from stored_snapshot_set import STORED_SUFFIX, get_expected_volumes


def wait_for_free_bytes(cluster, free_bytes):
    wait_until(lambda: cluster.get_status()["free_bytes"] == free_bytes, f"free_bytes={free_bytes}")


def wait_for_requests(writers, count=20):
    goals = [writer.request_count + count for writer in writers]
    wait_until(lambda: all(writer.request_count >= goal or writer.error for writer, goal in zip(writers, goals)),
               f"{count} requests of each writer")


def test_groups_hold_a_prefix_of_the_writes_through_crashes_and_a_rebuild(start_cluster, start_agent):
    cluster = start_cluster("--volatile-cache")
    agent = start_agent(cluster)
    free_bytes = cluster.get_status()["free_bytes"]
    names = ["root", "data"]
    for name in names:
        create_filled_volume(cluster, name, 12 * MIB, 6 * MIB)
    faults = [lambda: None, lambda: restart_controller(cluster), lambda: cluster.run_verb("kill", "disk1"),
              lambda: cluster.run_admin("disk", "replace", 1, cluster.disks[6]["uri"])]
    contents: dict[str, bytes] = {}
    with run_writers([agent.get_uri(name) for name in names], 3) as writers:
        for index, inject_fault in enumerate(faults):
            wait_for_requests(writers)
            for writer in writers:
                writer.start_recording()
            cluster.run_admin("snapshot", "create", f"s{index}", *names)
            checks = [writer.finish_recording() for writer in writers]
            inject_fault()
            contents |= {f"{name}/s{index}": read_export(agent.get_uri(f"{name}/s{index}")) for name in names}
            for check_prefix in checks:
                check_prefix([contents[f"{name}/s{index}"] for name in names])
        assert "2 snapshots" in cluster.run_admin("snapshot", "delete", "--group", "s1").stdout
        wait_for_requests(writers)
    cluster.finish_rebuild()
    cluster.check_parity()
    restart_controller(cluster)
    assert list(list_states(cluster, "data")) == ["data/s0", "data/s2", "data/s3"]
    for name in list_states(cluster):
        check_export(f"{cluster.uri}/{name}", contents[name])
    for name in names:
        assert "--with-snapshots" in cluster.run_admin("volume", "delete", name, expected_status=1).stderr
        cluster.run_admin("volume", "delete", name, "--with-snapshots")
    wait_for_free_bytes(cluster, free_bytes)


def test_export_is_read_only_and_never_reaches_a_later_snapshot_of_its_name(cluster, agent):
    uri, content = create_filled_volume(cluster, "db", 32 * MIB, MIB)
    [snapshot] = run_json(cluster, "snapshot", "create", "monday", "db")
    old_content = bytes(content)
    write_random(uri, 0, 2 * MIB, content)
    for snapshot_uri in (f"{cluster.uri}/{snapshot['export_name']}", agent.get_uri("db/monday+ro")):
        [export] = json.loads(run_program("nbdinfo", "--json", snapshot_uri).stdout)["exports"]
        assert (export["is_read_only"], export["can_multi_conn"]) == (True, True)
        extents = json.loads(run_program("nbdinfo", "--json", "--map", snapshot_uri).stdout)
        assert [extent["description"] for extent in extents] == ["data", "hole,zero"]
    with open_export(agent.get_uri("db/monday")) as handle:
        handle.set_strict_mode(0)
        with pytest.raises(nbd.Error, match="not permitted"):
            handle.pwrite(b"x", 0)
        restart_controller(cluster)
        assert read_content(handle) == old_content
        cluster.run_admin("snapshot", "delete", "db/monday")
        cluster.run_admin("snapshot", "create", "monday", "db")
        for _ in range(2):
            with pytest.raises(nbd.Error):
                handle.pread(4096, 0)
            restart_controller(cluster)
    refusal = run_program("qemu-img", "info", f"{cluster.uri}/{snapshot['export_name']}", expected_status=1)
    assert "does not exist" in refusal.stderr
    check_export(agent.get_uri("db/monday"), content)


def test_snapshot_of_a_clone_outlives_a_resize_a_flattening_and_the_template(cluster):
    _, content = create_filled_volume(cluster, "debian", 8 * MIB + 4096, 7 * MIB)
    cluster.run_admin("volume", "freeze", "debian")
    cluster.run_admin("volume", "clone", "debian", "vm1")
    uri = f"{cluster.uri}/vm1"
    write_random(uri, 512, MIB, content)
    assert [entry["volume"] for entry in run_json(cluster, "snapshot", "create", "first", "--all")] == ["vm1"]
    old_content = bytes(content)
    cluster.run_admin("volume", "resize", "vm1", "--size", 16 * MIB)
    content += bytes(16 * MIB - len(content))
    write_random(uri, 6 * MIB, 4 * MIB, content)
    cluster.run_admin("volume", "flatten", "vm1")
    cluster.run_admin("volume", "delete", "debian")
    restart_controller(cluster)
    check_export(f"{uri}/first", old_content)
    check_export(uri, content)


def test_full_set_expires_a_snapshot_outside_its_reserve_and_fails_no_write(cluster):
    volumes = {name: create_filled_volume(cluster, name, 16 * MIB) for name in ("db", "web")}
    old_content = bytes(volumes["db"][1])
    cluster.run_admin("volume", "set", "db", "--snapshot-reserve", "24MiB")
    cluster.run_admin("volume", "set", "web", "--snapshot-reserve", 0)
    cluster.run_admin("snapshot", "create", "monday", "db", "web")
    cluster.create_volume("filler", cluster.get_status()["free_bytes"])
    for uri, content in reversed(volumes.values()):
        write_random(uri, 0, 16 * MIB, content)
        check_export(uri, content)
    assert list_states(cluster) == {"db/monday": "ready", "web/monday": "expired"}
    assert "snapshot_expired" in list_event_types(cluster)
    check_export(f"{cluster.uri}/db/monday", old_content)
    assert "expired" in run_program("qemu-img", "info", f"{cluster.uri}/web/monday", expected_status=1).stderr
    cluster.create_volume("second-filler", wait_until(lambda: cluster.get_status()["free_bytes"], "the log's space"))
    refusal = run_json(cluster, "snapshot", "create", "tuesday", "web", expected_status=1)
    assert refusal["error"]["code"] == "RESOURCE_EXHAUSTED"
    cluster.run_admin("snapshot", "delete", "--group", "monday")
    cluster.run_admin("volume", "set", "db", "--snapshot-reserve", 0)
    wait_for_free_bytes(cluster, 24 * MIB)


def test_deletion_of_a_volume_with_many_snapshots_frees_them_beside_other_writers(cluster, agent):
    cluster.create_volume("other", 4 * MIB)
    free_bytes = cluster.get_status()["free_bytes"]
    uri, content = create_filled_volume(cluster, "db", MIB)
    for index in range(30):
        cluster.run_admin("snapshot", "create", f"s{index}", "db")
        write_random(uri, 0, 4096, content)
    with run_writers([agent.get_uri("other")], 1) as writers:
        cluster.run_admin("volume", "delete", "db", "--with-snapshots")
        wait_for_requests(writers)
        wait_for_free_bytes(cluster, free_bytes)


def test_status_and_metrics_show_the_space_of_snapshots(cluster):
    uri, content = create_filled_volume(cluster, "db", 8 * MIB)
    assert "of 1 volume" in cluster.run_admin("snapshot", "create", "monday", "db").stdout
    write_random(uri, 0, 2 * MIB, content)
    volume = run_json(cluster, "volume", "show", "db")
    size = volume["snapshot_bytes"]
    assert size >= 2 * MIB and [entry["log_bytes"] for entry in volume["snapshots"]] == [size]
    assert re.search(r"^db/monday .* ready", cluster.run_admin("snapshot", "list").stdout, re.MULTILINE)
    assert re.search(r"^ snapshots: 1 in .*, 0 expired", cluster.run_admin("status").stdout, re.MULTILINE)
    metrics = fetch_url(cluster.controllers[0]["http_url"], "/metrics")[1]
    for pattern, expected_value in {"set_snapshots": 1, "set_snapshot_bytes": size, "volume_snapshot_b": size}.items():
        assert list(map(float, re.findall(rf"^ecvol_{pattern}.* (.*)", metrics, re.MULTILINE))) == [expected_value]


def test_bad_arguments_change_nothing(cluster):
    for name in ("a", "b", "c", "d"):
        cluster.create_volume(name, MIB)
    cluster.run_admin("snapshot", "create", "s", "a", "b")
    cluster.run_admin("snapshot", "create", "s", "c", "d")
    states = list_states(cluster)
    for command, expected_status, expected_text in [
            ("create t", 2, "VOLUME or --all"), ("create t a --all", 2, "excludes"), ("create t a e", 1, "'e'"),
            ("create t a a", 1, "twice"), ("create t/u a", 1, "letters"), ("create s --all", 1, "already"),
            ("delete", 2, "VOLUME/NAME or --group"), ("delete a", 2, "VOLUME/NAME"), ("delete a/t", 1, "'t'"),
            ("delete a,b/s", 2, "VOLUME/NAME"), ("delete /s", 1, "''"), ("delete --group s", 1, "several commands"),
            ("delete --group t", 1, "no volume"), ("list e", 1, "'e'")]:
        assert expected_text in cluster.run_admin("snapshot", *command.split(), expected_status=expected_status).stderr
    assert list_states(cluster) == states


def test_documented_format_reads_the_stored_snapshots():
    images = load_images(STORED_SUFFIX)
    assert [read_superblock(image).feature_flags for image in images] == [2] * MEMBER_COUNT
    assert SetReader(images).read_volumes() == get_expected_volumes()


def test_stored_set_with_snapshots_recovers(start_cluster):
    cluster = start_on_images(start_cluster, load_images(STORED_SUFFIX))
    restart_controller(cluster)
    assert cluster.get_status()["counters"]["recovered_records"] > 0
    assert {name: read_export(f"{cluster.uri}/{name}") for name in get_expected_volumes()} == get_expected_volumes()
    cluster.run_verb("stop", "controller0")
    report = json.loads(run_ecvol("check", "--json", *(disk["uri"] for disk in cluster.disks)).stdout)
    assert (report["snapshot_count"], report["damaged_snapshots"]) == (2, [])
    assert SetReader(read_images(cluster)).read_volumes() == get_expected_volumes()
