"""A real ext4 on a volume. Its extent blocks and superblock contain their own CRC-32C."""

import os
import random
import subprocess
from contextlib import contextmanager

import pytest

from daemon_support import run_json
from harness import BIN_DIRECTORY, run_program, wait_until

BLOCK_SIZE = 4096
FILE_COUNT = 120
# An inode holds four extents, so a file with more has an extent block.
FIRST_BLOCKS = range(0, 12, 2)
LATER_BLOCKS = range(12, 16, 2)


def can_mount_export():
    can_mount = run_program("unshare", "--mount", "true", expected_status=None).returncode == 0
    return can_mount and all(os.access(path, os.W_OK) for path in ("/dev/fuse", "/dev/loop-control"))


@contextmanager
def export_as_file(uri, directory):
    path, pid_path = directory / "volume", directory / "nbdfuse.pid"
    path.touch()
    pid_path.unlink(missing_ok=True)
    with subprocess.Popen(["nbdfuse", "--pidfile", pid_path, "--connections", "1", path, uri]) as process:
        try:
            wait_until(lambda: pid_path.exists() or process.poll() is not None, "nbdfuse")
            assert process.returncode is None
            yield path
            run_program("umount", "--lazy", path)
            path.unlink()
            assert process.wait(60) == 0
        finally:
            process.terminate()


@contextmanager
def mount_volume(uri, directory):
    mount_point = directory / "mount"
    mount_point.mkdir(exist_ok=True)
    with export_as_file(uri, directory) as path:
        run_program("mount", "-t", "ext4", "-o", "loop", path, mount_point)
        try:
            yield mount_point
        finally:
            run_program("umount", mount_point)
            # This also unmounts the copies in the mount namespaces that other tests have created meanwhile.
            mount_point.rmdir()


def make_block(file_index, block_index):
    return random.Random(f"{file_index} {block_index}").randbytes(BLOCK_SIZE)


def write_files(mount_point, block_indexes):
    for file_index in range(FILE_COUNT):
        descriptor = os.open(mount_point / str(file_index), os.O_WRONLY | os.O_CREAT)
        try:
            for block_index in block_indexes:
                os.pwrite(descriptor, make_block(file_index, block_index), block_index * BLOCK_SIZE)
        finally:
            os.close(descriptor)


def list_wrong_files(mount_point):
    def make_content(file_index):
        return bytes(BLOCK_SIZE).join(make_block(file_index, index) for index in (*FIRST_BLOCKS, *LATER_BLOCKS))

    return [index for index in range(FILE_COUNT) if (mount_point / str(index)).read_bytes() != make_content(index)]


@pytest.mark.skipif(not can_mount_export(), reason="FUSE, loop devices or mounts are unavailable")
def test_files_survive_a_disk_that_loses_writes(start_cluster, work_directory):
    cluster = start_cluster(disk_size="128MiB")
    uri = cluster.create_volume("db", "64MiB")
    with export_as_file(uri, work_directory) as path:
        run_program("mkfs.ext4", "-q", "-b", BLOCK_SIZE, "-O", "metadata_csum", path)
    with mount_volume(uri, work_directory) as mount_point:
        write_files(mount_point, FIRST_BLOCKS)
    cluster.empty_cache()

    faulty_index = 1
    layout = run_json(cluster, "examine", cluster.disks[faulty_index]["uri"])
    control = (BIN_DIRECTORY / "ecvol-disk", "control", cluster.disks[faulty_index]["socket"])
    run_program(*control, "lose-writes", layout["stripe_area_offset"], layout["stripe_area_size"], 10**9)
    with mount_volume(uri, work_directory) as mount_point:
        write_files(mount_point, LATER_BLOCKS)
    cluster.empty_cache()
    run_program(*control, "clear")

    with mount_volume(uri, work_directory) as mount_point:
        assert list_wrong_files(mount_point) == []
    cluster.run_admin("scrub", "start", "--wait")
    members = cluster.get_status()["members"]
    assert [member["index"] for member in members if member["checksum_error_count"]] == [faulty_index]

    cluster.run_verb("kill", f"disk{faulty_index}")
    with mount_volume(uri, work_directory) as mount_point:
        assert list_wrong_files(mount_point) == []
    with export_as_file(uri, work_directory) as path:
        run_program("e2fsck", "-f", "-n", path)
