"""QEMU, libnbd and fio against a set in each state."""

import filecmp
import json
import random

import pytest

from harness import MIB, SLOW_REBUILD, run_program, write_pattern

VOLUME_SIZE = 48 * MIB


@pytest.fixture
def cluster(start_cluster):
    return start_cluster(SLOW_REBUILD)


@pytest.fixture(params=["healthy", "degraded", "rebuilding"])
def volume_uri(request, cluster):
    """A volume full of nonzero bytes. The set stays in the parameter's state, and must be consistent afterwards."""
    uri = cluster.create_volume("volume", VOLUME_SIZE)
    write_pattern(uri, 0x5a, VOLUME_SIZE)
    if request.param != "healthy":
        cluster.run_verb("kill", "disk1")
        cluster.run_verb("kill", "disk4")
        cluster.wait_for_state("degraded")
    if request.param == "rebuilding":
        cluster.start_slow_rebuild(1, cluster.disks[6]["uri"])
    yield uri
    assert cluster.get_status()["state"] == request.param
    cluster.run_verb("up")
    cluster.finish_rebuild()
    cluster.wait_for_state("healthy")
    cluster.check_parity()


@pytest.fixture
def image_path(work_directory):
    """Random data of unaligned lengths between holes."""
    generator = random.Random(1)
    path = work_directory / "source.raw"
    with path.open("wb") as image:
        for offset in range(0, VOLUME_SIZE, 3 * MIB):
            image.seek(offset + generator.randrange(MIB))
            image.write(generator.randbytes(generator.randrange(2 * MIB)))
        image.truncate(VOLUME_SIZE)
    return path


def test_qemu_img_converts_and_compares(cluster, volume_uri, image_path):
    compare_command = ("qemu-img", "compare", "-f", "raw", "-F", "raw", image_path, volume_uri)
    run_program(*compare_command, expected_status=1)
    run_program("qemu-img", "convert", "-n", "-W", "-f", "raw", "-O", "raw", image_path, volume_uri)
    run_program(*compare_command)
    cluster.empty_cache()
    run_program(*compare_command)


def test_nbdcopy_copies_in_and_out(cluster, volume_uri, image_path, work_directory):
    run_program("nbdcopy", image_path, volume_uri)
    cluster.empty_cache()
    run_program("nbdcopy", volume_uri, work_directory / "copy.raw")
    assert filecmp.cmp(image_path, work_directory / "copy.raw", shallow=False)


def test_fio_verifies_random_writes_of_mixed_sizes(cluster, volume_uri, work_directory):
    report_path = work_directory / "fio.json"
    command = ("fio", "--name=verify", "--ioengine=nbd", f"--uri={volume_uri}", "--rw=randwrite", "--iodepth=32",
               "--bssplit=512/20:4k/50:12k/20:256k/10", f"--size={VOLUME_SIZE}", "--verify=crc32c", "--verify_fatal=1",
               "--verify_state_save=0", "--output-format=json", f"--output={report_path}")
    run_program(*command)
    [job] = json.loads(report_path.read_text())["jobs"]
    assert job["read"]["io_bytes"] == job["write"]["io_bytes"] > VOLUME_SIZE // 2
    cluster.empty_cache()
    run_program(*command, "--verify_only")
    assert json.loads(report_path.read_text())["jobs"][0]["read"]["io_bytes"] == job["write"]["io_bytes"]
