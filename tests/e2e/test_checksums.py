"""Silent corruption and damage beyond the redundancy, on real processes."""

import itertools
import os
import random
from pathlib import Path

import nbd
import pytest

from daemon_support import list_event_types
from filled_set import CONTENT, STRIP_SIZE, FilledSet, connect_client, examine_disk
from format_reader import BLOCK_SIZE
from harness import BIN_DIRECTORY, MIB, run_ecvol, run_program, verify_pattern, wait_until, write_pattern


@pytest.fixture
def filled_set(start_cluster):
    return FilledSet(start_cluster("--extra-disks", 2, disk_size="64MiB"))


def test_flipped_bit_is_read_right_repaired_and_counted(filled_set):
    filled_set.flip_bit()
    filled_set.verify_content()
    wait_until(lambda: filled_set.read_stored_block() == CONTENT[:BLOCK_SIZE], "the repair")
    counts = [member["checksum_error_count"] for member in filled_set.cluster.get_status()["members"]]
    assert counts == [int(index == filled_set.index) for index in range(6)]


@pytest.mark.parametrize("positions", [[0], [1, 2, 3]])
def test_writes_to_a_row_do_not_spread_its_corrupt_block(filled_set, positions):
    filled_set.flip_bit()
    for position in positions:
        filled_set.write(position * STRIP_SIZE, b"x" * BLOCK_SIZE)
    filled_set.cluster.run_admin("scrub", "start", "--wait")
    filled_set.replace_member(1)
    filled_set.verify_content()
    filled_set.cluster.check_parity()


def test_check_finds_a_write_that_every_member_has_lost(filled_set):
    cluster = filled_set.cluster
    paths = [Path(disk["file"]) for disk in cluster.disks[:6]]
    old_blocks = [path.read_bytes()[filled_set.offset:filled_set.offset + BLOCK_SIZE] for path in paths]
    filled_set.write(0, b"x" * BLOCK_SIZE)
    cluster.check_parity()
    for path, block in zip(paths, old_blocks):
        with open(path, "r+b") as file:
            os.pwrite(file.fileno(), block, filled_set.offset)
    result = run_ecvol("check", *(disk["uri"] for disk in cluster.disks[:6]), expected_status=1)
    assert f"Member {filled_set.index} has 1 data block with a wrong checksum." in result.stdout


def test_rebuild_beside_a_corrupt_block_loses_nothing(filled_set):
    filled_set.flip_bit()
    filled_set.replace_member(1)
    filled_set.verify_content()
    assert filled_set.cluster.get_status()["bad_block_count"] == 0


def test_scrub_repairs_a_member_whose_whole_stripe_area_is_garbage(start_cluster):
    cluster = start_cluster(disk_size="64MiB")
    size = cluster.get_status()["free_bytes"]
    content = random.Random(2).randbytes(MIB)
    client = connect_client(cluster.create_volume("db", size))
    for offset in range(0, size, MIB):
        client.pwrite(content, offset)
    client.shutdown()
    cluster.empty_cache()
    layout = examine_disk(cluster, 2)
    with open(cluster.disks[2]["file"], "r+b") as file:
        os.pwrite(file.fileno(), os.urandom(layout["stripe_area_size"]), layout["stripe_area_offset"])
    cluster.run_admin("scrub", "start", "--wait")
    cluster.check_parity()


def test_loss_of_any_size_is_recorded_and_the_rebuild_ends(start_cluster):
    cluster = start_cluster("--extra-disks", 1, data=4, parity=1, disk_size="64MiB")
    size = cluster.get_status()["free_bytes"]
    client = connect_client(cluster.create_volume("db", size))
    for offset in range(0, size, MIB):
        client.pwrite(CONTENT[:MIB], offset)
    client.shutdown()
    cluster.empty_cache()
    layout = examine_disk(cluster, 2)
    with open(cluster.disks[2]["file"], "r+b") as file:
        os.pwrite(file.fileno(), os.urandom(15 * MIB), layout["stripe_area_offset"] + 5 * MIB)
    cluster.run_verb("kill", "disk0")
    cluster.wait_for_state("degraded")
    cluster.run_admin("disk", "replace", 0, cluster.disks[-1]["uri"])
    cluster.run_admin("rebuild", "wait", "--timeout", 120)
    # Each of the two members holds a data block in four of five rows.
    assert cluster.get_status()["bad_block_count"] == 2 * 15 * MIB // BLOCK_SIZE * 4 // 5


def test_damage_that_overflows_the_state_log_stops_nothing(start_cluster):
    cluster = start_cluster("--format-argument=--state-log-size=4KiB", disk_size="64MiB")
    size = 64 * MIB
    uri = cluster.create_volume("db", size)
    write_pattern(uri, 7, size)
    cluster.empty_cache()
    # The repairs fall behind the reads that find the damage.
    cluster.run_admin("rebuild", "set", "--cap", "64KiB")
    layout, term = examine_disk(cluster, 0), cluster.get_status()["term"]
    for disk in cluster.disks[:2]:
        run_program(BIN_DIRECTORY / "ecvol-disk", "control", disk["socket"], "media-error",
                    layout["stripe_area_offset"] + 4 * MIB, 14 * MIB)
    # Each read marks only its own row, and every second row is the most expensive pattern for the log.
    run_program("qemu-img", "bench", "-f", "raw", "-d", 16, "-s", BLOCK_SIZE, "-S", 2 * BLOCK_SIZE,
                "-c", size // (2 * BLOCK_SIZE), uri)
    wait_until(lambda: "state_log_overflow" in list_event_types(cluster), "the overflow")
    assert cluster.get_status()["term"] == term
    cluster.empty_cache()
    verify_pattern(uri, 7, size)
    assert cluster.get_status()["bad_block_count"] == 0


def test_write_that_cannot_be_destaged_stops_no_other_write(filled_set):
    cluster = filled_set.cluster
    other_uri = cluster.create_volume("other", 32 * MIB)
    run_program(BIN_DIRECTORY / "ecvol-disk", "control", cluster.disks[filled_set.index]["socket"], "media-error",
                filled_set.offset, BLOCK_SIZE)
    dead_names = [f"disk{(filled_set.index + distance) % 6}" for distance in (1, 2)]
    for name in dead_names:
        cluster.run_verb("kill", name)
    wait_until(lambda: cluster.get_status()["tolerated_failure_count"] == 0, "the loss of two members")
    client, other_client = connect_client(filled_set.uri), connect_client(other_uri)
    filled_set.content[:BLOCK_SIZE] = b"x" * BLOCK_SIZE
    client.pwrite(b"x" * BLOCK_SIZE, 0)
    # Several times the journal's size, in the lane of the stuck block and in another.
    for count in range(200):
        offset = (1 + count % 7) * MIB
        client.pwrite(CONTENT[offset:offset + MIB], offset)
        other_client.pwrite(CONTENT[:MIB], count % 32 * MIB)
    assert client.pread(BLOCK_SIZE, 0) == b"x" * BLOCK_SIZE
    client.shutdown()
    other_client.shutdown()
    for name in dead_names:
        cluster.run_verb("restart", name)
    cluster.wait_for_state("healthy")
    cluster.empty_cache()
    filled_set.verify_content()


def test_documented_format_reads_the_merged_table_and_its_log(filled_set):
    cluster = filled_set.cluster
    client = connect_client(filled_set.uri)
    while cluster.get_status()["counters"]["merged_regions"] < 2:
        client.pwrite(CONTENT, 0)
    client.shutdown()
    # A merge that the load has started can empty the log after the last write. It has ended before the next one.
    for content in (b"x", b"y", b"z"):
        client = connect_client(filled_set.uri)
        client.pwrite(content * BLOCK_SIZE, 0)
        client.shutdown()
        reader, first_row = filled_set.stop_and_read_checksums()
        assert reader.write_versions
        assert reader.list_wrong_entries(range(0, first_row + 600, 7)) == []
        assert reader.list_wrong_entries([first_row]) == []
        if reader.entries:
            return
        cluster.run_verb("up")
    pytest.fail("the checksum log was empty after each of three writes")


def find_colliding_blocks(reader, row):
    """Returns two blocks with the same entry at position 0 of `row`, after about 2^16 attempts."""
    def make_block(value):
        return value.to_bytes(BLOCK_SIZE, "little")

    values_by_entry: dict[int, int] = {}
    for value in itertools.count(1):
        first_value = values_by_entry.setdefault(reader.compute_entry(make_block(value), row, 0), value)
        if first_value != value:
            return make_block(first_value), make_block(value)


def test_scrub_finds_a_corrupt_block_with_the_entry_of_the_written_one(filled_set):
    written_block, corrupt_block = find_colliding_blocks(*filled_set.stop_and_read_checksums())
    filled_set.cluster.run_verb("up")
    filled_set.write(0, written_block)
    filled_set.overwrite_disk(corrupt_block)
    filled_set.cluster.run_admin("scrub", "start", "--wait", expected_status=1)
    assert filled_set.cluster.get_status()["bad_block_count"] == 1
    client = connect_client(filled_set.uri)
    with pytest.raises(nbd.Error, match="EIO"):
        client.pread(BLOCK_SIZE, 0)
    client.shutdown()
    filled_set.cluster.run_admin("bad-block", "resolve", "db", 0, "--use", "decoded")
    filled_set.verify_content()
