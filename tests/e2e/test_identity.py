"""Copies of disks are never taken for the originals, and a set survives what other tools write to its disks."""

import json
import shutil
from contextlib import contextmanager
from pathlib import Path

from daemon_support import run_daemon
from harness import MIB, find_free_port, run_ecvol, run_program, verify_pattern, wait_until, write_pattern

GEOMETRY = {"data": 2, "parity": 1, "disk_size": "64MiB"}


def get_status(socket_path):
    return json.loads(run_ecvol("--socket", socket_path, "status", "--json").stdout)


def list_uris(disks):
    return [disk["uri"] for disk in disks]


@contextmanager
def stop_disks(cluster):
    """Stops every process, and starts the disks again afterwards."""
    cluster.run_verb("down")
    yield [Path(disk["file"]) for disk in cluster.disks]
    for disk in cluster.disks:
        cluster.run_verb("restart", disk["name"])


def overwrite_bytes(path, offset, data):
    with path.open("r+b") as file:
        file.seek(offset)
        file.write(data)


def write_partition_table(path):
    run_program("sh", "-c", 'echo "label: gpt" | sfdisk --force --wipe never "$0"', path)


def list_signatures(path):
    return run_program("wipefs", "--noheadings", "--output", "OFFSET,TYPE", path).stdout.split()


def test_copied_set_leaves_the_original_alone_and_can_be_adopted(start_cluster, work_directory):
    cluster = start_cluster("--extra-disks", 3, **GEOMETRY)
    uri = cluster.create_volume("volume", "8MiB")
    write_pattern(uri, 1)
    with stop_disks(cluster) as paths:
        for original, copy in zip(paths[:3], paths[3:]):
            shutil.copyfile(original, copy)
    images = [path.read_bytes() for path in paths[:3]]
    copies, socket_path, port = list_uris(cluster.disks[3:]), work_directory / "copy.sock", find_free_port()
    with run_daemon(socket_path, *copies):
        wait_until(lambda: get_status(socket_path)["state"] not in ("standby", "recovering"), "a decision")
        assert [path.read_bytes() == image for path, image in zip(paths, images)] == [True] * 3
        assert "is a copy of member" in get_status(socket_path)["reason"]

    cluster.run_verb("restart", "controller0")
    set_uuid = json.loads(run_ecvol("adopt", "--json", *copies).stdout)["set_uuid"]
    with run_daemon(socket_path, copies[0], port=port):
        wait_until(lambda: get_status(socket_path)["state"] == "healthy", "the adopted set")
        assert get_status(socket_path)["set_uuid"] == set_uuid != cluster.get_status()["set_uuid"]
        verify_pattern(f"nbd://127.0.0.1:{port}/volume", 1)
        write_pattern(f"nbd://127.0.0.1:{port}/volume", 2)
    verify_pattern(uri, 1)


def test_copy_that_ran_without_the_originals_never_mixes_with_them(start_cluster, work_directory):
    cluster = start_cluster("--extra-disks", 3, **GEOMETRY)
    write_pattern(cluster.create_volume("volume", "8MiB"), 1)
    with stop_disks(cluster) as paths:
        for original, copy in zip(paths[:3], paths[3:]):
            shutil.copyfile(original, copy)
    for disk in cluster.disks[:3]:
        cluster.run_verb("kill", disk["name"])
    socket_path, port = work_directory / "copy.sock", find_free_port()
    uri = f"nbd://127.0.0.1:{port}/volume"
    # Two terms make the copy's checkpoint newer than the original's.
    for _ in range(2):
        with run_daemon(socket_path, *list_uris(cluster.disks[3:]), port=port):
            wait_until(lambda: get_status(socket_path)["state"] == "healthy", "the copy")
            write_pattern(uri, 2)
    with stop_disks(cluster):
        pass
    originals, socket_path = list_uris(cluster.disks[:3]), work_directory / "original.sock"
    with run_daemon(socket_path, *originals, port=port):
        wait_until(lambda: get_status(socket_path)["state"] == "healthy", "the original")
        write_pattern(uri, 3)

    with stop_disks(cluster):
        shutil.copyfile(paths[3], paths[0])
    image = paths[0].read_bytes()
    with run_daemon(socket_path, *originals, port=port):
        wait_until(lambda: get_status(socket_path)["state"] in ("healthy", "degraded", "rebuilding"), "the takeover")
        verify_pattern(uri, 3)
        wait_until(lambda: "another copy of the set" in get_status(socket_path)["members"][0]["reason"], "the refusal")
    assert paths[0].read_bytes() == image


def test_partial_copy_of_a_member_is_named_and_not_used(start_cluster, work_directory):
    cluster = start_cluster("--extra-disks", 3, **GEOMETRY)
    write_pattern(cluster.create_volume("volume", "8MiB"), 1)
    with stop_disks(cluster) as paths:
        for original, copy in zip(paths[:3], paths[3:]):
            overwrite_bytes(copy, 0, original.read_bytes()[:4 * MIB])
    socket_path, port = work_directory / "all.sock", find_free_port()
    copies = list_uris(cluster.disks[3:])
    with run_daemon(socket_path, *list_uris(cluster.disks[:3]), *copies, port=port):
        wait_until(lambda: get_status(socket_path)["state"] == "healthy", "the set")
        verify_pattern(f"nbd://127.0.0.1:{port}/volume", 1)
        wait_until(lambda: all(f"disk {uri} is a copy of member" in socket_path.with_suffix(".log").read_text()
                               for uri in copies), "the names of the duplicates")


def test_format_and_replacement_erase_foreign_signatures(start_cluster):
    cluster = start_cluster("--extra-disks", 1, **GEOMETRY)
    with stop_disks(cluster) as paths:
        for path in paths:
            write_partition_table(path)
            assert "gpt" in list_signatures(path)
            # The superblocks of md arrays with metadata 1.2 and 1.0: a magic number and the major version.
            for offset in (4096, path.stat().st_size - 8192):
                overwrite_bytes(path, offset, bytes.fromhex("fc4e2ba901000000"))
    run_ecvol("format", "--force", "--data", 2, "--parity", 1, *list_uris(cluster.disks[:3]))
    cluster.delete_members_file()
    cluster.run_verb("restart", "controller0")
    cluster.wait_for_state("healthy")
    cluster.run_admin("disk", "replace", "--force", 0, cluster.disks[3]["uri"])
    cluster.finish_rebuild()
    cluster.run_verb("down")
    for path in paths:
        assert list_signatures(path) == []
        assert bytes.fromhex("fc4e2ba9") not in path.read_bytes()


def test_set_survives_a_partition_table_on_every_disk(start_cluster):
    cluster = start_cluster("--extra-disks", 0, **GEOMETRY)
    size = cluster.get_status()["free_bytes"]
    uri = cluster.create_volume("volume", size)
    write_pattern(uri, 7, size)
    cluster.run_verb("kill", "controller0")
    with stop_disks(cluster) as paths:
        for path in paths:
            overwrite_bytes(path, 0, bytes(MIB))
            write_partition_table(path)
    cluster.run_verb("restart", "controller0")
    cluster.wait_for_state("healthy")
    verify_pattern(uri, 7, size)
    cluster.check_parity()


def test_set_starts_after_every_configured_disk_was_replaced(start_cluster, work_directory):
    cluster = start_cluster("--extra-disks", 1, **GEOMETRY)
    cluster.run_verb("stop", "controller0")
    socket_path, configured_uri = work_directory / "admin.sock", cluster.disks[0]["uri"]
    with run_daemon(socket_path, configured_uri) as daemon:
        wait_until(lambda: get_status(socket_path)["state"] == "healthy", "the set")
        cluster.run_verb("kill", "disk0")
        run_ecvol("--socket", socket_path, "disk", "replace", 0, cluster.disks[3]["uri"])
        run_ecvol("--socket", socket_path, "rebuild", "wait")
        daemon.terminate()
        daemon.wait()
    with run_daemon(socket_path, configured_uri):
        wait_until(lambda: get_status(socket_path)["state"] == "healthy", "the restarted set", timeout=20)
