"""Sets of format version 3 open whole with placeholders, after a degraded stop during a copy, and with idle guests.

Running this file with the programs of 3.0.0 in ECVOL_BIN_DIR created the archives.
"""

import errno
import json

import nbd
import pytest

from client_support import HOSTS, attach_manually, restart_controller, show_volume
from format_reader import BLOCK_SIZE, SetReader
from harness import BIN_DIRECTORY, MIB, run_ecvol, run_program, wait_until
from raw_client import RawClient
from stored_set import (MEMBER_COUNT, PHASE_COUNT, connect_volume, create_filled_cluster, get_expected_volumes,
                        list_different_blocks, load_images, read_images, read_volumes, remove_addresses,
                        start_guest, start_on_images, store_images, write_phase)

REPLACED_MEMBER, ABSENT_MEMBER = 1, 4
UNREADABLE_MEMBERS = (2, 3)


def control_unreadable_disks(cluster, *command):
    for member in UNREADABLE_MEMBERS:
        run_program(BIN_DIRECTORY / "ecvol-disk", "control", cluster.disks[member]["socket"], *command)


def add_media_errors(cluster):
    """Makes the first 128 rows of the volume `first` unreadable on UNREADABLE_MEMBERS."""
    start = json.loads(run_ecvol("examine", "--json", cluster.disks[0]["uri"]).stdout)["stripe_area_offset"]
    content = get_expected_volumes()["first"]
    blocks = {bytes(content[offset:offset + BLOCK_SIZE]) for offset in range(0, len(content), BLOCK_SIZE)}
    blocks.discard(bytes(BLOCK_SIZE))
    image = read_images(cluster)[UNREADABLE_MEMBERS[0]]
    offset = next(offset for offset in range(start, len(image), BLOCK_SIZE)
                  if image[offset:offset + BLOCK_SIZE] in blocks)
    control_unreadable_disks(cluster, "media-error", offset, 128 * BLOCK_SIZE)


def count_unreadable_blocks(cluster):
    """Asserts that every other block of the volume `first` is correct."""
    handle, expected = connect_volume(cluster, "first"), get_expected_volumes()["first"]
    error_count = 0
    for offset in range(0, len(expected), BLOCK_SIZE):
        try:
            assert handle.pread(BLOCK_SIZE, offset) == expected[offset:offset + BLOCK_SIZE], offset
        except nbd.Error:
            error_count += 1
    return error_count


def verify_redundancy(cluster):
    cluster.wait_for_state("healthy")
    assert list_different_blocks(read_volumes(cluster)) == []
    cluster.check_parity()
    images = [image for member, image in enumerate(read_images(cluster)) if member not in UNREADABLE_MEMBERS]
    assert list_different_blocks(SetReader(images).read_volumes()) == []


@pytest.mark.parametrize("errors_end", ["before_start", "after_start", "during_absence"])
def test_placeholders_are_never_served_and_are_replaced(start_cluster, errors_end):
    images = load_images("3_placeholders")
    assert SetReader(images).state.has_bad_blocks
    cluster = start_on_images(start_cluster, images)
    if errors_end != "before_start":
        add_media_errors(cluster)
    cluster.run_verb("restart", "controller0")
    cluster.wait_for_state("healthy")
    if errors_end != "before_start":
        assert count_unreadable_blocks(cluster) > 0
    if errors_end == "during_absence":
        cluster.run_verb("kill", f"disk{REPLACED_MEMBER}")
        cluster.wait_for_state("degraded")
    control_unreadable_disks(cluster, "clear")
    wait_until(lambda: cluster.get_status()["bad_block_count"] == 0, "the restoration of the bad blocks", timeout=90)
    if errors_end == "during_absence":
        cluster.run_verb("restart", f"disk{REPLACED_MEMBER}")
    verify_redundancy(cluster)


def test_copy_and_catch_up_resume_after_a_degraded_stop(start_cluster):
    images = load_images("3_copy")
    state = SetReader(images).state
    assert state.is_stopped and state.slots[ABSENT_MEMBER].is_out_of_sync and state.slots[MEMBER_COUNT].cursor > 0
    cluster = start_on_images(start_cluster, images)
    cluster.run_verb("restart", "controller0")
    cluster.wait_for_state("rebuilding")
    assert list_different_blocks(read_volumes(cluster)) == []
    cluster.run_admin("rebuild", "resume")
    cluster.finish_rebuild()
    assert cluster.get_status()["members"][REPLACED_MEMBER]["address"] == cluster.disks[MEMBER_COUNT]["uri"]
    verify_redundancy(cluster)


def upgrade_stored_set(start_cluster, suffix):
    cluster = start_on_images(start_cluster, load_images(suffix))
    cluster.run_verb("restart", "controller0")
    cluster.wait_for_state("healthy")
    return cluster


def test_guest_that_its_set_had_released_writes_once_it_is_attached(start_cluster):
    """The guest has grown its disk, which 3.0.0 took for its exit."""
    cluster = upgrade_stored_set(start_cluster, "3_guest")
    uri = f"{cluster.uri}/db+vm1"
    refusal = run_program("qemu-img", "info", uri, expected_status=1).stderr
    assert "ecvol volume attach db --label vm1 --address 127.0.0.1" in refusal
    attach_manually(cluster, "vm1", HOSTS[1])
    assert RawClient(uri, source_host=HOSTS[1]).write_value(2) == 0
    with pytest.raises(ConnectionError):
        RawClient(uri, source_host=HOSTS[0])


def test_guest_that_has_not_written_keeps_its_volume_through_the_upgrade_until_it_is_detached(start_cluster):
    cluster = upgrade_stored_set(start_cluster, "3_unwritten_guest")
    uri = f"{cluster.uri}/db"
    restart_controller(cluster)
    assert "manual attachment vm1" in cluster.run_admin("volume", "delete", "db", expected_status=1).stderr
    assert RawClient(uri).write_value(1) == errno.EPERM
    assert RawClient(f"{uri}+vm1", source_host=HOSTS[0]).write_value(2) == 0
    cluster.run_admin("volume", "detach", "db", "--attachment", "vm1")
    restart_controller(cluster)
    assert show_volume(cluster)["attachments"] == [] and RawClient(uri).write_value(3) == 0


def create_unwritten_guest_archive():
    with create_filled_cluster() as cluster:
        guest = start_guest(cluster.create_volume("db", BLOCK_SIZE) + "+vm1", HOSTS[0])
        cluster.run_verb("stop", "controller0")
        guest.close()
        images = read_images(cluster)
    store_images("3_unwritten_guest", remove_addresses(images[:MEMBER_COUNT]))


def create_guest_archive():
    with create_filled_cluster() as cluster:
        uri = cluster.create_volume("db", BLOCK_SIZE) + "+vm1"
        for host in HOSTS:
            old_node = start_guest(uri, host)
            assert old_node.write_value(1) == 0
        cluster.run_admin("volume", "resize", "db", "--size", 2 * BLOCK_SIZE)
        new_node = RawClient(uri, source_host=HOSTS[1])
        old_node.disconnect()
        wait_until(lambda: show_volume(cluster)["writer"] is None, "the release of the writer")
        cluster.run_verb("stop", "controller0")
        new_node.close()
        images = read_images(cluster)
    store_images("3_guest", remove_addresses(images[:MEMBER_COUNT]))


def create_placeholder_archive():
    with create_filled_cluster() as cluster:
        for phase in range(1, PHASE_COUNT):
            write_phase(cluster, phase)
        cluster.empty_cache()
        add_media_errors(cluster)
        cluster.run_verb("kill", REPLACED_MEMBER)
        cluster.wait_for_state("degraded")
        cluster.run_admin("disk", "replace", REPLACED_MEMBER, cluster.disks[MEMBER_COUNT]["uri"])
        cluster.run_admin("rebuild", "set", "--cap", 0)
        wait_until(lambda: cluster.get_status()["members"][REPLACED_MEMBER]["state"] == "in_sync", "the placeholders",
                   timeout=120)
        assert cluster.get_status()["bad_block_count"] > 0
        cluster.run_verb("kill", "controller")
        images = read_images(cluster)
    images[REPLACED_MEMBER] = images[MEMBER_COUNT]
    store_images("3_placeholders", remove_addresses(images[:MEMBER_COUNT]))


def create_copy_archive():
    with create_filled_cluster() as cluster:
        cluster.run_admin("disk", "replace", REPLACED_MEMBER, cluster.disks[MEMBER_COUNT]["uri"])
        wait_until(lambda: cluster.get_status()["members"][REPLACED_MEMBER]["rebuild"]["cursor_bytes"] >= MIB,
                   "a cursor within the volumes")
        cluster.run_admin("rebuild", "pause")
        cluster.run_verb("kill", ABSENT_MEMBER)
        for phase in range(1, PHASE_COUNT):
            write_phase(cluster, phase)
        cluster.run_verb("stop", "controller0")
        images = read_images(cluster)
    store_images("3_copy", remove_addresses(images[:MEMBER_COUNT + 1]))


if __name__ == "__main__":
    create_placeholder_archive()
    create_copy_archive()
    create_guest_archive()
    create_unwritten_guest_archive()
