"""The catalog on real processes: damage to its blocks, trims, and the commands that change a volume's entry."""

import errno
import json
from pathlib import Path

import nbd
import pytest

from client_support import HOSTS, attach_manually
from daemon_support import run_json
from format_reader import BLOCK_SIZE, read_superblock
from harness import MIB, run_ecvol, verify_pattern, wait_until, write_pattern
from raw_client import RawClient
from stored_set import (connect_volume, get_expected_volumes, list_different_blocks, load_images, read_volumes,
                        start_on_images)

MAP_BLOCK = 257


def edit_catalog_block(cluster, index, copy, edit, is_parity=False):
    """Replaces a block of a stopped set, or its first parity, by the result of `edit`. Returns its member."""
    with open(cluster.disks[0]["file"], "rb") as disk:
        state = read_superblock(disk.read(2 * MIB))
    strip = state.strip_block_count
    extent_block_count = state.extent_stripe_count * state.data_count * strip
    address = index + copy * -(-(MAP_BLOCK + -(-state.extent_count // 512)) // extent_block_count) * extent_block_count
    row = address // (strip * state.data_count) * strip + address % strip
    position = state.data_count if is_parity else address // strip % state.data_count
    member = (position + row // strip) % (state.data_count + state.parity_count)
    journal_end = 8 + 2 * state.state_log_block_count + state.segment_count * state.segment_block_count
    with Path(cluster.disks[member]["file"]).open("r+b") as disk:
        disk.seek((-(-journal_end // strip) * strip + row) * BLOCK_SIZE)
        block = bytearray(disk.read(BLOCK_SIZE))
        disk.seek(-BLOCK_SIZE, 1)
        disk.write(edit(block))
    return member


def start_controller(cluster):
    cluster.run_verb("restart", "controller0")
    cluster.wait_for_state("healthy")


def get_allocated_bytes(cluster):
    return sum(volume["allocated_bytes"] for volume in run_json(cluster, "volume", "list"))


@pytest.mark.parametrize("index", [1, MAP_BLOCK], ids=["volume_id", "extent_owner"])
def test_flipped_bit_in_the_first_copy_loses_nothing(cluster, index):
    uri = cluster.create_volume("db", "8MiB")
    write_pattern(uri, 7)
    cluster.run_verb("stop", "controller0")

    def flip_volume_id(block):
        # The block header has 28 bytes, and a table block then has its entry count.
        body_offset = (29 if index == 1 else 28) if block.startswith(b"EVOLCTLG") else 0
        block[block.index(1, body_offset)] ^= 4
        return block

    member = edit_catalog_block(cluster, index, 0, flip_volume_id)
    start_controller(cluster)
    verify_pattern(uri, 7)
    assert cluster.get_status()["members"][member]["checksum_error_count"] > 0
    cluster.check_parity()


def test_volume_of_a_lost_table_block_is_restored_by_a_command(start_cluster):
    cluster = start_cluster(data=2, parity=1)
    write_pattern(cluster.create_volume("db", "8MiB"), 7)
    cluster.run_verb("stop", "controller0")
    # The parity is damaged too, so that it cannot decode the block.
    for copy in (0, 1):
        edit_catalog_block(cluster, 1, copy, lambda block: b"\xff" * BLOCK_SIZE)
        edit_catalog_block(cluster, 1, copy, lambda block: b"\xee" * BLOCK_SIZE, is_parity=True)
    start_controller(cluster)
    health = run_json(cluster, "health", expected_status=None)
    assert health["code"] == "CATALOG_DAMAGED"
    cluster.run_admin("catalog", "restore", expected_status=2)
    cluster.run_admin(*health["command_arguments"].split())
    cluster.run_admin("volume", "rename", "recovered-1", "db")
    verify_pattern(f"{cluster.uri}/db", 7)
    assert not cluster.get_status()["is_catalog_damaged"]


def test_damaged_catalog_does_not_stop_new_writers_of_an_intact_volume(start_cluster):
    cluster = start_cluster(data=2, parity=1)
    cluster.create_volume("lost", "8MiB")
    uri = cluster.create_volume("db", "8MiB")
    write_pattern(uri, 7)
    cluster.run_verb("stop", "controller0")
    for copy in (0, 1):
        edit_catalog_block(cluster, 1, copy, lambda block: b"\xff" * BLOCK_SIZE)
        edit_catalog_block(cluster, 1, copy, lambda block: b"\xee" * BLOCK_SIZE, is_parity=True)
    start_controller(cluster)
    assert cluster.get_status()["is_catalog_damaged"]
    write_pattern(uri, 8)
    for value in (9, 10):
        write_pattern(attach_manually(cluster, f"client{value}"), value)
        verify_pattern(uri, value)
        cluster.run_admin("volume", "evict", "db")


def test_holder_outlasts_a_crash_while_the_catalog_is_damaged(start_cluster):
    cluster = start_cluster(data=2, parity=1)
    cluster.create_volume("lost", "8MiB")
    uri = cluster.create_volume("db", "8MiB")
    cluster.run_verb("stop", "controller0")
    for copy in (0, 1):
        edit_catalog_block(cluster, 1, copy, lambda block: b"\xff" * BLOCK_SIZE)
        edit_catalog_block(cluster, 1, copy, lambda block: b"\xee" * BLOCK_SIZE, is_parity=True)
    start_controller(cluster)
    idle_client = RawClient(uri)
    cluster.run_verb("kill", "controller0")
    start_controller(cluster)
    idle_client.close()
    assert run_json(cluster, "volume", "show", "db")["name_holders"] == ["127.0.0.1"]
    assert cluster.get_status()["is_catalog_damaged"]
    cluster.run_admin("catalog", "restore", "--accept-data-loss")
    cluster.run_admin("volume", "delete", "db")
    with pytest.raises(ConnectionError):
        RawClient(cluster.create_volume("db", "8MiB"))


def test_damaged_row_of_the_catalog_admits_only_the_stored_holders_of_a_name(start_cluster):
    cluster = start_cluster(data=2, parity=1)
    cluster.create_volume("lost", "8MiB")
    uri = cluster.create_volume("db", "8MiB")
    write_pattern(uri, 7)
    holder = RawClient(uri)
    cluster.run_verb("stop", "controller0")
    holder.close()
    for copy in (0, 1):
        edit_catalog_block(cluster, 1, copy, lambda block: b"\xff" * BLOCK_SIZE)
        edit_catalog_block(cluster, 1, copy, lambda block: b"\xee" * BLOCK_SIZE, is_parity=True)
    # The row with the entry of db is not intact either.
    edit_catalog_block(cluster, 2, 0, lambda block: b"\xff" * BLOCK_SIZE)
    start_controller(cluster)
    with pytest.raises(ConnectionError):
        RawClient(uri, source_host=HOSTS[0])
    verify_pattern(uri, 7)
    verify_pattern(run_json(cluster, "volume", "show", "db")["uri"], 7)


def test_lost_header_admits_only_the_stored_holders_of_a_name(start_cluster):
    cluster = start_cluster(data=2, parity=1)
    uri = cluster.create_volume("db", "8MiB")
    former_holder = RawClient(uri, source_host=HOSTS[0])
    cluster.run_verb("stop", "controller0")
    former_holder.close()
    start_controller(cluster)
    cluster.run_admin("volume", "delete", "db")
    write_pattern(cluster.create_volume("db", "8MiB"), 7)
    holder = RawClient(uri)
    cluster.run_verb("stop", "controller0")
    holder.close()
    for copy in (0, 1):
        edit_catalog_block(cluster, 0, copy, lambda block: b"\xff" * BLOCK_SIZE)
        edit_catalog_block(cluster, 0, copy, lambda block: b"\xee" * BLOCK_SIZE, is_parity=True)
    start_controller(cluster)
    assert cluster.get_status()["is_catalog_damaged"]
    with pytest.raises(ConnectionError):
        RawClient(uri, source_host=HOSTS[0])
    verify_pattern(uri, 7)
    verify_pattern(run_json(cluster, "volume", "show", "db")["uri"], 7)
    cluster.run_admin("catalog", "restore", "--accept-data-loss")
    assert run_json(cluster, "volume", "show", "db")["former_name_holders"] == []
    assert RawClient(uri, source_host=HOSTS[1]).read_range(0, 1) == b"\7"


def test_damaged_catalog_of_format_version_1_records_the_holders_of_intact_volumes(start_cluster):
    cluster = start_on_images(start_cluster, load_images(1), is_capped=True)
    # These p + 1 unused blocks of the volume table are in one row.
    for copy in (0, 1):
        for index in (5, 21, 37):
            edit_catalog_block(cluster, index, copy, lambda block: b"\xff" * BLOCK_SIZE)
    # The second start loads both converted and unconverted rows.
    for _ in range(2):
        cluster.run_verb("restart", "controller0")
        cluster.wait_for_state("rebuilding")
        assert cluster.get_status()["is_catalog_damaged"]
        assert connect_volume(cluster, "first").pread(MIB, 0) == get_expected_volumes()["first"][:MIB]
    cluster.run_admin("catalog", "restore", "--accept-data-loss")
    cluster.run_verb("restart", "controller0")
    cluster.wait_for_state("rebuilding")
    assert not cluster.get_status()["is_catalog_damaged"]
    assert list_different_blocks(read_volumes(cluster)) == []


def test_damaged_row_of_the_catalog_serves_its_attachment_and_changes_none_until_it_is_restored(start_cluster):
    cluster = start_cluster(data=2, parity=1)
    cluster.create_volume("lost", "8MiB")
    cluster.create_volume("db", "8MiB")
    uri = attach_manually(cluster)
    write_pattern(uri, 7)
    cluster.run_verb("stop", "controller0")
    for copy in (0, 1):
        edit_catalog_block(cluster, 1, copy, lambda block: b"\xff" * BLOCK_SIZE)
        edit_catalog_block(cluster, 1, copy, lambda block: b"\xee" * BLOCK_SIZE, is_parity=True)
    # The row with the entry of db is not intact either.
    edit_catalog_block(cluster, 2, 0, lambda block: b"\xff" * BLOCK_SIZE)
    start_controller(cluster)
    assert cluster.get_status()["is_catalog_damaged"]
    assert "catalog is damaged" in cluster.run_admin("volume", "evict", "db", expected_status=1).stderr
    assert RawClient(uri).write_value(1) == 0
    assert RawClient(uri.removesuffix("+vm1")).write_value(2) == errno.EPERM
    cluster.run_admin("catalog", "restore", "--accept-data-loss")
    cluster.run_admin("volume", "evict", "db")
    assert RawClient(attach_manually(cluster, "vm2")).write_value(3) == 0
    with pytest.raises(ConnectionError):
        RawClient(uri)


def test_rename_and_protection_survive_a_restart(cluster):
    write_pattern(cluster.create_volume("old", "8MiB"), 3)
    cluster.run_admin("volume", "protect", "old")
    cluster.run_admin("volume", "rename", "old", "new")
    start_controller(cluster)
    verify_pattern(f"{cluster.uri}/new", 3)
    assert run_json(cluster, "volume", "show", "new")["is_protected"]
    assert "protected" in cluster.run_admin("volume", "delete", "new", expected_status=1).stderr
    cluster.run_admin("volume", "unprotect", "new")
    cluster.run_admin("volume", "delete", "new")


def test_many_volumes_trim_at_once_and_lose_their_allocation(start_cluster):
    cluster = start_cluster(disk_size="4GiB")
    extent_bytes = cluster.get_status()["extent_bytes"]
    handles = [nbd.NBD() for _ in range(24)]
    for index, handle in enumerate(handles):
        handle.connect_uri(cluster.create_volume(f"volume{index}", "64MiB"))
        for offset in range(0, 64 * MIB, extent_bytes):
            handle.aio_pwrite(b"\1" * BLOCK_SIZE, offset)
    finish_requests(handles)
    assert get_allocated_bytes(cluster) == len(handles) * 64 * MIB
    cookies = [(handle, handle.aio_trim(32 * MIB, offset)) for handle in handles for offset in (0, 32 * MIB)]
    finish_requests(handles)
    assert all(handle.aio_command_completed(cookie) for handle, cookie in cookies)
    wait_until(lambda: get_allocated_bytes(cluster) == 0, "the release of every extent")
    assert handles[0].pread(MIB, 0) == bytes(MIB)
    del cookies, handles, handle
    cluster.check_parity()


def finish_requests(handles):
    for handle in handles:
        while handle.aio_in_flight() > 0:
            handle.poll(-1)


def test_units_and_usage_errors(cluster):
    cluster.run_admin("volume", "create", "db", "--size", "100MB")
    assert run_json(cluster, "volume", "list")[0]["size_bytes"] == 100_003_840
    assert "MiB are free" in cluster.run_admin("volume", "create", "big", "--size", "1TB", expected_status=1).stderr
    assert run_json(cluster, "rebuild", "set", "--cap", "500MB/s")["max_bytes_per_second"] == 500_000_000
    assert "needs a unit" in run_json(cluster, "rebuild", "set", "--cap", 500, expected_status=2)["error"]["message"]
    for words in (["volume", "create", "db"], ["volum"], ["status", "--unknown"]):
        assert json.loads(run_ecvol(*words, "--json", expected_status=2).stdout)["error"]["code"] == "INVALID_ARGUMENT"
