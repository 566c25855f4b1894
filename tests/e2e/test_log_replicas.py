"""The checksum log outlasts the loss of all but one block of each row, on real processes."""

import os

import pytest

from daemon_support import list_event_types
from filled_set import FilledSet
from format_reader import BLOCK_SIZE


@pytest.mark.parametrize("surviving_index", [0, 5])
def test_one_member_supplies_the_checksum_log(start_cluster, surviving_index):
    filled_set = FilledSet(start_cluster(disk_size="64MiB"))
    cluster = filled_set.cluster
    reader, _ = filled_set.stop_and_read_checksums()
    assert any(any(reader.read_block(row, 0)) for row in reader.replica_rows), "the log has no long row"
    for index in set(range(6)) - {surviving_index}:
        with open(cluster.disks[index]["file"], "r+b") as file:
            for row in [*reader.rows[:reader.table.log_row_count], *reader.replica_rows]:
                os.pwrite(file.fileno(), b"x" * BLOCK_SIZE, reader.set_reader.stripe_area_offset + row * BLOCK_SIZE)
    cluster.run_verb("up")
    assert "checksums_lost" not in list_event_types(cluster)
    assert cluster.get_status()["checksums"]["uncovered_bytes"] == 0
    filled_set.flip_bit()
    filled_set.verify_content()
