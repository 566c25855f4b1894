"""A set of format version 1 on disks below 512 MiB gives up journal segments for the backup of its superblock."""

from pathlib import Path

import pytest

from format_reader import BACKUP_OFFSET, SetReader, read_superblock
from harness import wait_until
from stored_set import (PHASE_COUNT, list_different_blocks, load_images, read_images, read_volumes, start_on_images,
                        write_phase)


@pytest.mark.parametrize("stop_verb", ["stop", "kill"])
def test_converted_set_survives_the_loss_of_every_first_mib(start_cluster, stop_verb):
    cluster = start_on_images(start_cluster, load_images(1), is_capped=True)
    cluster.run_verb("restart", "controller0")
    cluster.wait_for_state("rebuilding")
    wait_until(lambda: all(read_superblock(image).has_backup for image in read_images(cluster)), "all backups")
    write_phase(cluster, PHASE_COUNT - 1)
    cluster.run_verb(stop_verb, "controller0")
    for disk in cluster.disks:
        with Path(disk["file"]).open("r+b") as file:
            file.write(bytes(BACKUP_OFFSET))
    assert len(SetReader(read_images(cluster)).members) == len(cluster.disks)

    cluster.run_verb("restart", "controller0")
    cluster.wait_for_state("rebuilding")
    assert list_different_blocks(read_volumes(cluster)) == []
