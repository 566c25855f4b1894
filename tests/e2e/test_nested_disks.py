"""A member on a partition at 1 MiB has its first superblock slots where the whole drive would have their backup."""

import json
from pathlib import Path

import pytest

from format_reader import BACKUP_OFFSET
from harness import run_ecvol
from stored_set import GEOMETRY, load_images, read_images, start_on_images


def examine_image(cluster, image, expected_status):
    disk = cluster.disks[0]
    cluster.run_verb("stop", disk["name"])
    path = Path(disk["file"])
    path.write_bytes(image.ljust(path.stat().st_size, b"\0"))
    cluster.run_verb("restart", disk["name"])
    return run_ecvol("examine", "--json", disk["uri"], expected_status=expected_status)


def start_stopped_set(start_cluster, version):
    if version is not None:
        return start_on_images(start_cluster, load_images(version))
    cluster = start_cluster("--extra-disks", 0, **GEOMETRY)
    cluster.run_verb("stop", "controller0")
    return cluster


@pytest.mark.parametrize("version", [2, 3, None])
def test_whole_drive_is_not_the_member_on_its_partition(start_cluster, version):
    cluster = start_stopped_set(start_cluster, version)
    member_image = read_images(cluster)[0]
    # The same bytes at 1 MiB are a backup if the member has lost its first MiB.
    damaged_image = bytes(BACKUP_OFFSET) + member_image[BACKUP_OFFSET:]
    assert json.loads(examine_image(cluster, damaged_image, 0).stdout)["member_index"] == 0

    drive_image = (bytes(BACKUP_OFFSET) + member_image)[:len(member_image)]
    assert "no valid superblock" in examine_image(cluster, drive_image, 1).stderr
    addresses = [disk["uri"] for disk in cluster.disks]
    assert "starts at 1 MiB" in run_ecvol("format", "--data", 5, *addresses, expected_status=1).stderr


def test_force_refuses_the_drive_of_an_absent_member(start_cluster):
    cluster = start_cluster("--extra-disks", 2, **GEOMETRY)
    cluster.run_admin("disk", "offline", 0)
    member_image = read_images(cluster)[0]
    examine_image(cluster, (bytes(BACKUP_OFFSET) + member_image)[:len(member_image)], 1)
    addresses = [cluster.disks[index]["uri"] for index in (0, -1, -2)]
    assert "in use" in run_ecvol("format", "--force", "--data", 2, "--parity", 1, *addresses, expected_status=1).stderr


def test_new_partition_on_a_member_is_not_that_member(start_cluster):
    cluster = start_stopped_set(start_cluster, None)
    partition_image = read_images(cluster)[0][BACKUP_OFFSET:]
    assert "backup superblock" in examine_image(cluster, partition_image, 1).stderr
