"""Templates and clones, through the command line, QEMU's tools and the documented format."""

import json
import random
import re

import nbd
import pytest

from daemon_support import fetch_url, run_json
from format_reader import SetReader, read_superblock
from harness import MIB, run_ecvol, run_program, wait_until
from stored_clone_set import STORED_SUFFIX, get_expected_volumes
from stored_set import MEMBER_COUNT, load_images, read_images, start_on_images


def read_volume(uri):
    handle = nbd.NBD()
    handle.connect_uri(uri)
    content = b"".join(handle.pread(min(MIB, handle.get_size() - offset), offset)
                       for offset in range(0, handle.get_size(), MIB))
    handle.shutdown()
    return content


def run_qemu_io(target, *commands, **keywords):
    return run_program("qemu-io", "-f", "raw", "--discard", "unmap", *(f"--cmd={command}" for command in commands),
                       target, **keywords)


def compare_images(path, uri):
    run_program("qemu-img", "compare", "-f", "raw", "-F", "raw", path, uri)


@pytest.fixture
def image_path(cluster, agent, work_directory):
    """A sparse image of 48 MiB, which is also the content of the template `debian`."""
    path = work_directory / "debian.raw"
    with path.open("wb") as file:
        file.write(random.Random(1).randbytes(5 * MIB))
        file.seek(40 * MIB)
        file.write(random.Random(2).randbytes(MIB))
        file.truncate(48 * MIB)
    cluster.create_volume("debian", "48MiB")
    run_program("qemu-img", "convert", "-n", "--target-is-zero", "-f", "raw", "-O", "raw", path,
                agent.get_uri("debian"))
    wait_until(lambda: not run_json(cluster, "volume", "show", "debian")["attachments"], "the detachment")
    cluster.run_admin("volume", "freeze", "debian")
    return path


def test_clone_keeps_its_changes_through_a_crash_a_rebuild_and_a_flattening(cluster, agent, image_path):
    assert "2 clones" in cluster.run_admin("volume", "clone", "debian", "vm1", "vm2").stdout
    compare_images(image_path, agent.get_uri("vm1"))
    extents = json.loads(run_program("qemu-img", "map", "--output=json", "-f", "raw", agent.get_uri("vm1")).stdout)
    assert [extent["data"] for extent in extents][:3] == [True, False, True]

    changed_path = image_path.with_name("vm1.raw")
    changed_path.write_bytes(image_path.read_bytes() + bytes(16 * MIB))
    cluster.run_admin("volume", "resize", "vm1", "--size", "64MiB")
    commands = ["write -P 1 512 1k", "write -P 0 8k 8k", "write -z 20k 4k", "write -z -u 1M 3M", "write -P 2 47M 2M",
                "write -z -u 6M 35000k"]
    for target in (changed_path, agent.get_uri("vm1")):
        run_qemu_io(target, *commands)
    run_qemu_io(agent.get_uri("vm1"), "discard 4M 512k")
    run_qemu_io(changed_path, "write -z 4M 512k")

    cluster.run_verb("kill", "controller0")
    cluster.run_verb("kill", "disk1")
    cluster.run_verb("restart", "controller0")
    cluster.wait_for_state("degraded")
    cluster.run_admin("disk", "replace", 1, cluster.disks[6]["uri"])
    compare_images(changed_path, agent.get_uri("vm1"))
    assert "no longer depends on debian" in cluster.run_admin("volume", "flatten", "vm1").stdout
    cluster.finish_rebuild()
    compare_images(image_path, f"{cluster.uri}/vm2")
    assert "template of 1" in cluster.run_admin("volume", "delete", "debian", expected_status=1).stderr
    cluster.run_admin("volume", "delete", "vm2")
    cluster.run_admin("volume", "delete", "debian")
    compare_images(changed_path, agent.get_uri("vm1"))
    cluster.check_parity()


def test_template_is_read_only_and_shown_with_its_clones(cluster, image_path):
    cluster.run_admin("volume", "clone", "debian", "vm1", "--max-iops", 500)
    cluster.run_admin("volume", "set", "debian", "--no-read-only")
    run_qemu_io(f"{cluster.uri}/debian", "write 0 4k", expected_status=1)
    cluster.run_admin("volume", "rename", "debian", "bookworm")
    compare_images(image_path, f"{cluster.uri}/bookworm")
    assert [(volume["is_template"], volume["is_read_only"], volume["template"], volume["clone_count"],
             volume["max_iops"]) for volume in run_json(cluster, "volume", "list")] == [
        (True, True, None, 1, 0), (False, False, "bookworm", 0, 500)]
    assert cluster.run_admin("volume", "list").stdout.split()[-1] == "bookworm"
    assert "with 1 clone" in cluster.run_admin("volume", "show", "bookworm").stdout
    assert "1 of 1 template" in cluster.run_admin("status").stdout
    metrics = fetch_url(cluster.controllers[0]["http_url"], "/metrics")[1]
    expected_values = {"set_clones": 1, "set_templates": 1, 'volume_size_bytes.*"bookworm"': 48 * MIB}
    for pattern, expected_value in expected_values.items():
        assert list(map(float, re.findall(rf"^ecvol_{pattern}.* (.*)", metrics, re.MULTILINE))) == [expected_value]
    assert "spaces" in cluster.run_admin("volume", "clone", "bookworm", "a,b", expected_status=2).stderr


def test_one_command_creates_1000_clones(start_cluster):
    cluster = start_cluster(disk_size="1GiB")
    run_qemu_io(cluster.create_volume("debian", "64KiB"), "write -P 7 0 64k")
    cluster.run_admin("volume", "freeze", "debian")
    cluster.run_admin("volume", "clone", "debian", *(f"vm{index}" for index in range(1000)))
    cluster.run_verb("kill", "controller0")
    cluster.run_verb("restart", "controller0")
    cluster.wait_for_state("healthy")
    assert cluster.get_status()["clone_count"] == 1000
    assert {read_volume(f"{cluster.uri}/vm{index}") for index in range(0, 1000, 37)} == {b"\7" * 65536}


def test_documented_format_reads_the_stored_clones():
    images = load_images(STORED_SUFFIX)
    assert [read_superblock(image).feature_flags for image in images] == [1] * MEMBER_COUNT
    assert SetReader(images).read_volumes() == get_expected_volumes()


def test_stored_set_with_clones_recovers(start_cluster):
    cluster = start_on_images(start_cluster, load_images(STORED_SUFFIX))
    cluster.run_verb("restart", "controller0")
    cluster.wait_for_state("healthy")
    assert cluster.get_status()["counters"]["recovered_records"] > 0
    assert {name: read_volume(f"{cluster.uri}/{name}") for name in get_expected_volumes()} == get_expected_volumes()
    cluster.run_admin("volume", "flatten", "changed")
    cluster.run_verb("stop", "controller0")
    report = json.loads(run_ecvol("check", "--json", *(disk["uri"] for disk in cluster.disks)).stdout)
    assert (report["clone_count"], report["orphaned_clones"]) == (1, [])
    assert SetReader(read_images(cluster)).read_volumes() == get_expected_volumes()
