"""Sets with the optional parts of format version 4 open whole, and are what docs/format.md says.

Running this file with the programs of 4.0.0 in ECVOL_BIN_DIR created the archives.
"""

import base64
import errno
import itertools
import struct

import pytest

from checksum_reader import ChecksumReader
from client_support import HOSTS, show_volume
from daemon_support import list_event_types, run_json
from format_reader import (BLOCK_SIZE, DIRTY, DISCARDED, INTACT, POISONED, REPAIRABLE, RESTORABLE, UNPROVEN,
                           UNREADABLE, SetReader, compute_crc, read_superblock)
from harness import BIN_DIRECTORY, MIB, run_program, wait_until, write_pattern
from raw_client import WRITE, RawClient, encode_request
from stored_set import (MEMBER_COUNT, PHASE_COUNT, connect_volume, create_filled_cluster, get_expected_volumes,
                        list_different_blocks, load_images, read_images, read_volumes, remove_addresses,
                        start_guest, start_on_images, store_images, write_phase)

REPLACED_MEMBER = 1
FIRST_REPLACEMENT, SECOND_REPLACEMENT = MEMBER_COUNT, MEMBER_COUNT + 1  # Indexes of disks.
# One more than the fences of each kind that a volume lists by name.
FENCE_COUNT = 11
REPLACED_NODE, WRITER_NODE = 1, 2
ABSENT_MEMBERS = (5, 6)


def list_stored_differences(reader):
    volumes = reader.read_volumes()
    return list_different_blocks({name: volumes[name] for name in get_expected_volumes()})


def ignore_damage_marks(reader):
    """The media errors of the stored sets have left the blocks' bytes intact."""
    for slot in range(MEMBER_COUNT):
        reader.marks[slot, UNPROVEN].clear()
        reader.marks[slot, REPAIRABLE].clear()
    return reader


def start_stored_set(start_cluster, suffix, dead_disks=()):
    cluster = start_on_images(start_cluster, load_images(suffix))
    for index in dead_disks:
        cluster.run_verb("kill", f"disk{index}")
    cluster.run_verb("restart", "controller0")
    wait_until(lambda: cluster.get_status()["state"] in ("healthy", "degraded", "rebuilding"), "the recovery")
    return cluster


def test_documented_format_reads_former_and_previous_disks():
    images = load_images("4_former_disks")
    reader = SetReader(images)
    state = reader.state
    assert [(alternate.member, alternate.slot_offset) for alternate in state.alternates] == [(1, 0), (1, 1)]
    assert [disk.disk_uuid for disk in state.previous_disks][-1:] == [state.alternates[1].disk.disk_uuid]
    assert reader.marks[MEMBER_COUNT + 1 + REPLACED_MEMBER, DIRTY]
    assert list_stored_differences(reader) == []


@pytest.mark.parametrize("former_disk, other_disk", list(itertools.permutations((REPLACED_MEMBER, FIRST_REPLACEMENT))))
def test_either_former_disk_of_a_stored_set_returns(start_cluster, former_disk, other_disk):
    cluster = start_stored_set(start_cluster, "4_former_disks", (other_disk, SECOND_REPLACEMENT))
    assert list_different_blocks(read_volumes(cluster)) == []
    cluster.run_admin("disk", "online", REPLACED_MEMBER, cluster.disks[former_disk]["uri"])
    cluster.run_admin("rebuild", "resume")
    wait_until(lambda: cluster.get_status()["members"][REPLACED_MEMBER]["state"] == "in_sync", "the catch-up")
    cluster.empty_cache()
    for member in ABSENT_MEMBERS:
        cluster.run_verb("kill", f"disk{member}")
    assert list_different_blocks(read_volumes(cluster)) == []
    assert cluster.get_status()["members"][REPLACED_MEMBER]["checksum_error_count"] == 0


def test_documented_format_reads_the_writer_record():
    reader = SetReader(load_images("4_former_disks"))
    attributes = next(attributes for index in itertools.count(1)
                      for _, _, name, attributes, _, _ in reader.read_volume_entries(index) if name == b"db")

    def read_words(key):
        return [word for word, in struct.iter_unpack("<I", base64.b64decode(attributes[key]))]

    assert attributes[b"writer"] == f"{HOSTS[1]}+vm1".encode() and b"guest" in attributes
    assert f"{HOSTS[0]}+vm1\tprovisional".encode() in attributes[b"fenced_clients"].split(b"\n")
    assert compute_crc(b"127.0.0.1+job0") in read_words(b"fence_hashes")
    assert read_words(b"permanent_fence_hashes") == [compute_crc(b"127.0.0.1+evicted0")]
    assert [word % 2**16 for word in read_words(b"nodes")] == [REPLACED_NODE, WRITER_NODE]
    assert attributes[b"started_guests"] == b"127.0.0.1+reader\to"


def test_writer_of_a_stored_set_keeps_its_export_name_and_no_other_client_writes(start_cluster):
    cluster = start_stored_set(start_cluster, "4_former_disks")
    uri = f"{cluster.uri}/db"
    assert [(entry["id"], entry["host"]) for entry in show_volume(cluster)["attachments"]] == [("vm1", HOSTS[1])]
    writer = RawClient(f"{uri}+vm1", source_host=HOSTS[1])
    assert writer.write_value(2) == 0
    assert RawClient(uri).write_value(3) == errno.EPERM
    for label, host in (("vm1", HOSTS[0]), ("job0", "127.0.0.1"), ("evicted0", "127.0.0.1")):
        with pytest.raises(ConnectionError):
            RawClient(f"{uri}+{label}", source_host=host)


def test_documented_format_reads_the_marks_of_bad_blocks():
    reader = SetReader(load_images("4_bad_blocks"))
    counts = {mark: sum(len(reader.marks[slot, mark]) for slot in range(MEMBER_COUNT))
              for mark in (UNPROVEN, UNREADABLE, INTACT, DISCARDED, RESTORABLE)}
    assert counts == {UNPROVEN: 7, UNREADABLE: 6, INTACT: 1, DISCARDED: 1, RESTORABLE: 3}
    assert set(list_stored_differences(ignore_damage_marks(reader))) <= {("second", 0)}


def test_bad_blocks_of_a_stored_set_return_unless_they_were_discarded(start_cluster):
    cluster = start_stored_set(start_cluster, "4_bad_blocks")
    wait_until(lambda: cluster.get_status()["bad_block_count"] == 1, "the restoration of the bad blocks")
    assert [(block["volume_name"], block["offset"]) for block in run_json(cluster, "bad-block", "list")] == [
        ("second", 0)]
    connect_volume(cluster, "second").pwrite(bytes(get_expected_volumes()["second"][:BLOCK_SIZE]), 0)
    cluster.empty_cache()
    assert list_different_blocks(read_volumes(cluster)) == []
    cluster.wait_for_state("healthy")
    cluster.check_parity()


def test_discard_replaces_a_stored_placeholder_by_the_documented_poison(start_cluster):
    cluster = start_stored_set(start_cluster, "4_bad_blocks")
    wait_until(lambda: cluster.get_status()["bad_block_count"] == 1, "the restoration of the bad blocks")
    cluster.run_admin("bad-block", "discard", "--accept-data-loss")
    cluster.run_verb("stop", "controller0")
    reader = SetReader(read_images(cluster)[:MEMBER_COUNT])
    assert not any(reader.marks[slot, UNPROVEN] for slot in range(MEMBER_COUNT))
    [(member, row)] = [(slot, row) for slot in range(MEMBER_COUNT) for row in reader.marks[slot, POISONED]]
    stripe, block_index = divmod(row, reader.state.strip_block_count)
    strip = stripe * reader.state.data_count + (member - stripe) % MEMBER_COUNT
    assert reader.is_poison(strip * reader.state.strip_block_count + block_index)


def test_documented_format_reads_a_table_row_that_the_merge_has_skipped():
    reader = ChecksumReader(ignore_damage_marks(SetReader(load_images("4_skipped_row"))))
    assert reader.write_versions[0, 0] != reader.write_versions[0, 1]
    assert reader.list_wrong_entries(range(reader.rows[-1] + 1, 1020, 13)) == []


def test_stored_set_keeps_the_entries_of_a_skipped_table_row(start_cluster):
    cluster = start_stored_set(start_cluster, "4_skipped_row", ABSENT_MEMBERS)
    # Without a spare block, a block is readable only with its entry.
    assert list_different_blocks(read_volumes(cluster)) == []
    for member in ABSENT_MEMBERS:
        cluster.run_verb("restart", f"disk{member}")
    cluster.finish_rebuild()
    cluster.wait_for_state("healthy")
    assert "checksums_lost" not in list_event_types(cluster)
    cluster.check_parity()


def test_documented_format_reads_a_pending_switch():
    images = load_images("4_switch")
    reader = SetReader(images)
    [switch] = reader.state.pending_switches
    assert (switch.member, switch.outgoing_disk.disk_uuid) == (1, read_superblock(images[1]).disk_uuid)
    assert list_stored_differences(reader) == []


def test_stored_set_finishes_its_pending_switch(start_cluster):
    cluster = start_stored_set(start_cluster, "4_switch")
    cluster.finish_rebuild()
    assert cluster.get_status()["members"][REPLACED_MEMBER]["address"] == cluster.disks[FIRST_REPLACEMENT]["uri"]
    for index in (REPLACED_MEMBER, *ABSENT_MEMBERS):
        cluster.run_verb("kill", f"disk{index}")
    assert list_different_blocks(read_volumes(cluster)) == []


def fill_writer_record(cluster):
    """Returns the clients, whose connections must stay open until the crash."""
    uri = cluster.create_volume("db", BLOCK_SIZE)
    for index in range(FENCE_COUNT):
        assert RawClient(f"{uri}+evicted{index}").write_value(1) == 0
        cluster.run_admin("volume", "evict", "db")
    for index in range(FENCE_COUNT):
        assert RawClient(f"{uri}+job{index}").write_value(1) == 0
    clients = []
    for host, node_index in zip(HOSTS, (REPLACED_NODE, WRITER_NODE)):
        clients.append(start_guest(f"{uri}+vm1", host))
        # A cookie of QEMU 7.2 is the address of its block node.
        cookie = 0x550000000000 + (node_index << 16)
        clients[-1].socket.sendall(encode_request(WRITE, 0, BLOCK_SIZE, cookie) + bytes(BLOCK_SIZE))
        assert clients[-1].receive_error() == 0
    return [*clients, RawClient(f"{uri}+reader")]


def write_phases(cluster, phases):
    """Restarts the controller afterwards, because a clean stop destages the writes."""
    for phase in phases:
        write_phase(cluster, phase)
    cluster.run_verb("stop", "controller0")
    cluster.run_verb("restart", "controller0")
    wait_until(lambda: cluster.get_status()["state"] not in ("standby", "recovering"), "the recovery")


def replace_dead_disk(cluster, dead_disk, new_disk):
    cluster.run_verb("kill", f"disk{dead_disk}")
    cluster.wait_for_state("degraded")
    cluster.run_admin("disk", "replace", REPLACED_MEMBER, cluster.disks[new_disk]["uri"])


def store_crashed_set(cluster, suffix, disk_count=MEMBER_COUNT):
    cluster.run_verb("kill", "controller")
    store_images(suffix, remove_addresses(read_images(cluster)[:disk_count]))


def create_former_disk_archive():
    with create_filled_cluster("--controller-argument=--set=engine.destage_delay=60s") as cluster:
        write_phases(cluster, [])
        replace_dead_disk(cluster, REPLACED_MEMBER, FIRST_REPLACEMENT)
        wait_until(lambda: cluster.get_status()["members"][REPLACED_MEMBER]["rebuild"]["checkpoint_bytes"] >= MIB,
                   "a cursor within the volumes")
        cluster.run_admin("rebuild", "pause")
        write_phases(cluster, range(1, PHASE_COUNT))
        _clients = fill_writer_record(cluster)  # noqa: F841
        replace_dead_disk(cluster, FIRST_REPLACEMENT, SECOND_REPLACEMENT)
        store_crashed_set(cluster, "4_former_disks", SECOND_REPLACEMENT + 1)


def create_switch_archive():
    with create_filled_cluster() as cluster:
        write_phases(cluster, range(1, PHASE_COUNT))
        cluster.run_admin("disk", "replace", REPLACED_MEMBER, cluster.disks[FIRST_REPLACEMENT]["uri"])
        for disk in cluster.disks[2:MEMBER_COUNT]:
            run_program(BIN_DIRECTORY / "ecvol-disk", "control", disk["socket"], "latency", "150ms")

        def has_pending_switch():
            with open(cluster.disks[0]["file"], "rb") as file:
                return read_superblock(file.read(2 * MIB)).pending_switches

        wait_until(has_pending_switch, "the switch", timeout=120)
        store_crashed_set(cluster, "4_switch", FIRST_REPLACEMENT + 1)


def add_media_errors(cluster, reader, row, positions):
    """Makes blocks of `row` unreadable until they are written."""
    for position in positions:
        disk = cluster.disks[(position + row // reader.state.strip_block_count) % MEMBER_COUNT]
        run_program(BIN_DIRECTORY / "ecvol-disk", "control", disk["socket"], "media-error",
                    reader.stripe_area_offset + row * BLOCK_SIZE, BLOCK_SIZE)


def create_bad_block_archive():
    with create_filled_cluster() as cluster:
        write_phases(cluster, range(1, PHASE_COUNT))
        cluster.run_admin("rebuild", "set", "--cap", 0)
        images = read_images(cluster)[:MEMBER_COUNT]
        reader = SetReader(images)

        def make_blocks_bad(name, positions, expected_count):
            """Damages the row of the volume's first block."""
            block = get_expected_volumes()[name][:BLOCK_SIZE]
            offset = min(offset for image in images if (offset := image.find(block, reader.stripe_area_offset)) >= 0)
            add_media_errors(cluster, reader, (offset - reader.stripe_area_offset) // BLOCK_SIZE, positions)
            cluster.run_admin("scrub", "start", "--wait", expected_status=1)
            assert cluster.get_status()["bad_block_count"] == expected_count

        make_blocks_bad("second", (0, 5, 6), 1)
        cluster.run_admin("bad-block", "discard", "--accept-data-loss")
        cluster.run_admin("rebuild", "wait")
        make_blocks_bad("second", (1, 2, 3), 4)
        make_blocks_bad("first", (1, 2, 3), 7)
        cluster.run_verb("stop", "controller0")
        store_images("4_bad_blocks", remove_addresses(read_images(cluster)[:MEMBER_COUNT]))


def create_skipped_row_archive():
    """The changes of the table's only region exceed what one step can log again."""
    with create_filled_cluster("--controller-argument=--set=engine.checksum_cache_size=0",
                               disk_size=56 * MIB) as cluster:
        write_phases(cluster, range(1, PHASE_COUNT))
        size = cluster.get_status()["free_bytes"]
        uri = cluster.create_volume("filler", size)

        def write_until_merged():
            merged_count = cluster.get_status()["counters"]["merged_regions"]
            while cluster.get_status()["counters"]["merged_regions"] == merged_count:
                write_pattern(uri, 1, size)

        write_until_merged()
        write_phases(cluster, [])
        reader = ChecksumReader(SetReader(read_images(cluster)[:MEMBER_COUNT]))
        copy = reader.write_versions[0, 0][1] % 2
        row = reader.rows[reader.table.log_row_count + copy * reader.table.region_row_count]
        add_media_errors(cluster, reader.set_reader, row, range(MEMBER_COUNT))
        for member in ABSENT_MEMBERS:
            cluster.run_verb("kill", f"disk{member}")
        write_until_merged()
        store_crashed_set(cluster, "4_skipped_row")


if __name__ == "__main__":
    create_former_disk_archive()
    create_switch_archive()
    create_bad_block_archive()
    create_skipped_row_archive()
