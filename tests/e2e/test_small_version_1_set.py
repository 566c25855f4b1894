"""A set of format version 1 on disks below 512 MiB has no space for the backup of its superblock."""

from pathlib import Path

import pytest

from format_reader import BACKUP_OFFSET
from harness import run_ecvol
from stored_set import load_images, start_on_images


@pytest.mark.xfail(strict=True, raises=AssertionError, reason="journal/bugs/small-version-1-set-has-no-backup.md")
def test_converted_member_survives_the_loss_of_its_first_mib(start_cluster):
    cluster = start_on_images(start_cluster, load_images(1))
    cluster.run_verb("restart", "controller0")
    cluster.wait_for_state("rebuilding")
    cluster.run_verb("stop", "controller0")
    with Path(cluster.disks[0]["file"]).open("r+b") as file:
        file.write(bytes(BACKUP_OFFSET))
    run_ecvol("examine", cluster.disks[0]["uri"])
