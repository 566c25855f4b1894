"""Each released on-disk format stays readable and is what docs/format.md says, and other versions are refused."""

import json
import struct
from pathlib import Path

import pytest

from checksum_reader import ChecksumReader
from daemon_support import list_event_types, run_json
from format_reader import BLOCK_SIZE, SetReader, divide_rounding_up
from harness import run_ecvol, wait_until
from stored_set import (CLUSTER_ARGUMENTS, DIRTY_MEMBER, GEOMETRY, MEMBER_COUNT, REBUILDING_MEMBER, STORED_MAX_IOPS,
                        check_crash_state, crash_during_rebuild, create_volumes, edit_slots,
                        list_different_blocks, load_images, read_images, read_volumes, start_on_images)

FROZEN_VERSIONS = [1, 2, 3, 4, 5]
UNKNOWN_FORMATS = [(6, 0, "format version 6"), (1, 0x40, "feature flags 0x40")]


def set_format(image, version, flags):
    return edit_slots(image, lambda slot: slot[:16] + struct.pack("<II", version, flags) + slot[24:])


@pytest.mark.parametrize("version", FROZEN_VERSIONS)
def test_stored_set_recovers_and_finishes_its_rebuild(start_cluster, version):
    stored_images = load_images(version)
    stored_cursor = SetReader(stored_images).state.slots[REBUILDING_MEMBER].cursor
    cluster = start_on_images(start_cluster, stored_images, is_capped=True)
    assert json.loads(run_ecvol("examine", "--json", cluster.disks[0]["uri"]).stdout)["format_version"] == version
    cluster.run_verb("restart", "controller0")
    cluster.wait_for_state("rebuilding")
    status = cluster.get_status()
    assert status["members"][REBUILDING_MEMBER]["rebuild"]["checkpoint_bytes"] == stored_cursor * BLOCK_SIZE
    assert status["members"][DIRTY_MEMBER]["dirty_bytes"] > 0
    assert status["counters"]["recovered_records"] > status["counters"]["replayed_intents"] > 0
    assert list_different_blocks(read_volumes(cluster)) == []

    cluster.run_admin("rebuild", "resume")
    cluster.finish_rebuild()
    cluster.wait_for_state("healthy")
    assert list_different_blocks(read_volumes(cluster)) == []
    wait_until(lambda: cluster.get_status()["checksums"]["state"] == "complete", "the checksums")
    cluster.check_parity()
    # Without members 0 and 2, the rebuilt and the caught-up member are needed for every row.
    images = read_images(cluster)
    assert list_different_blocks(SetReader(images[1:2] + images[3:]).read_volumes()) == []
    reader = ChecksumReader(SetReader(images))
    assert reader.list_wrong_entries(range(0, reader.rows[0], 5)) == []


@pytest.mark.parametrize("version", FROZEN_VERSIONS)
def test_stored_set_recovers_while_p_members_are_absent(start_cluster, version):
    cluster = start_on_images(start_cluster, load_images(version))
    for member in (REBUILDING_MEMBER, DIRTY_MEMBER):
        cluster.run_verb("kill", f"disk{member}")
    cluster.run_verb("restart", "controller0")
    cluster.wait_for_state("degraded")
    assert list_different_blocks(read_volumes(cluster)) == []
    # Their superblocks still have the stored version.
    for member in (REBUILDING_MEMBER, DIRTY_MEMBER):
        cluster.run_verb("restart", f"disk{member}")
    cluster.run_admin("rebuild", "resume")
    cluster.wait_for_state("healthy")
    cluster.check_parity()


# The sets before version 5 are too full for the replicas of their log.
@pytest.mark.parametrize("version, expected_events", [
    (2, ["checksums_need_space", "checksums_complete"]), (3, ["checksums_need_space"]), (4, ["checksums_need_space"]),
    (5, [])])
def test_stored_set_keeps_its_checksums_error_counts_and_volume_settings(start_cluster, version, expected_events):
    images = load_images(version)
    expected_counts = [slot.checksum_error_count for slot in SetReader(images).state.slots[:len(images)]]
    cluster = start_on_images(start_cluster, images, is_capped=True)
    cluster.run_verb("restart", "controller0")
    cluster.wait_for_state("rebuilding")
    assert run_json(cluster, "volume", "show", "first")["max_iops"] == STORED_MAX_IOPS
    assert run_json(cluster, "volume", "show", "second")["is_protected"]
    cluster.create_volume("former", "1MiB")
    assert run_json(cluster, "volume", "show", "former")["former_name_holders"]
    assert cluster.get_status()["scrub"]["completed_count"] == 1
    cluster.run_admin("rebuild", "resume")
    cluster.finish_rebuild()
    wait_until(lambda: cluster.get_status()["checksums"]["state"] == "complete", "the checksums")
    # The scrub compares every block with its stored checksum.
    cluster.run_admin("scrub", "start", "--wait")
    assert [member["checksum_error_count"] for member in cluster.get_status()["members"]] == expected_counts
    event_types = [event_type for event_type in list_event_types(cluster) if event_type.startswith("checksum")]
    assert event_types == expected_events


@pytest.mark.parametrize("version", [1, 2, 3])
def test_free_extents_of_a_crashed_set_are_zeroed_before_their_use(start_cluster, version):
    """Any of them may hold the data of a volume whose allocation was lost unnoticed."""
    images = load_images(version)
    reader = SetReader(images)
    state = reader.state
    owners = reader.read_extent_owners(1 + divide_rounding_up(state.max_volume_count, 16))[:state.extent_count]
    first_used = next(extent for extent, (volume_id, _) in enumerate(owners) if volume_id != 0)
    extent = next(extent for extent, (volume_id, _) in enumerate(owners) if volume_id == 0 and extent > first_used)
    size = state.extent_stripe_count * state.strip_block_count * BLOCK_SIZE
    offset = reader.stripe_area_offset + extent * size
    images = [bytes(image[:offset]) + b"x" * size + bytes(image[offset + size:]) for image in images]
    cluster = start_on_images(start_cluster, images, is_capped=True)
    cluster.run_verb("restart", "controller0")
    cluster.wait_for_state("rebuilding")
    wait_until(lambda: cluster.get_status()["freeing_bytes"] == 0, "the zeroing")
    assert not any(read_images(cluster)[0][offset:offset + size])


@pytest.mark.parametrize("version", FROZEN_VERSIONS)
def test_documented_format_reads_the_stored_set(version):
    reader = SetReader(load_images(version))
    check_crash_state(reader, version)
    assert list_different_blocks(reader.read_volumes()) == []


def test_documented_format_reads_a_new_crashed_set(start_cluster):
    cluster = start_cluster(*CLUSTER_ARGUMENTS, **GEOMETRY)
    create_volumes(cluster)
    images = crash_during_rebuild(cluster)
    assert list_different_blocks(SetReader(images).read_volumes()) == []


@pytest.mark.parametrize("version, flags, expected_text", UNKNOWN_FORMATS)
def test_unknown_format_is_refused_and_left_unchanged(start_cluster, version, flags, expected_text):
    images = [set_format(image, version, flags) for image in load_images(1)]
    cluster = start_on_images(start_cluster, images)
    addresses = [disk["uri"] for disk in cluster.disks]
    assert expected_text in run_ecvol("examine", addresses[0], expected_status=1).stderr
    assert expected_text in run_ecvol("check", *addresses, expected_status=1).stderr
    assert expected_text in run_ecvol("format", "--data", 5, *addresses, expected_status=1).stderr

    # The error of an unreachable disk does not hide the cause.
    cluster.run_verb("stop", min(cluster.disks, key=lambda disk: disk["uri"])["name"])
    assert expected_text in run_ecvol("check", *sorted(addresses), expected_status=1).stderr
    cluster.run_verb("restart", "controller0")
    wait_until(lambda: expected_text in cluster.get_status()["reason"], "the reason in the status")
    assert cluster.get_status()["state"] == "unavailable"
    wait_until(lambda: expected_text in (cluster.directory / "controller0.log").read_text(), "the reason in the log")
    assert [index for index, image in enumerate(read_images(cluster)) if image != images[index]] == []


@pytest.mark.parametrize("version, flags, expected_text", UNKNOWN_FORMATS)
def test_one_member_of_an_unknown_format_is_left_out(start_cluster, version, flags, expected_text):
    cluster = start_cluster(**GEOMETRY)
    cluster.run_verb("down")
    path = Path(cluster.disks[3]["file"])
    image = set_format(path.read_bytes(), version, flags)
    path.write_bytes(image)
    for disk in cluster.disks:
        cluster.run_verb("restart", disk["name"])
    addresses = [disk["uri"] for disk in cluster.disks[:MEMBER_COUNT]]
    assert expected_text in run_ecvol("check", *addresses, expected_status=1).stderr
    cluster.run_verb("restart", "controller0")
    cluster.wait_for_state("degraded")
    wait_until(lambda: expected_text in cluster.get_status()["members"][3]["reason"], "the member's reason")
    assert path.read_bytes() == image, "the disk was changed"
