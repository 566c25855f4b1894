"""The stored sets of format versions 1 and 2 get their keyed checksums online, and the secret stays on the disks."""

import base64
import random

import pytest

from checksum_reader import ChecksumReader
from format_reader import BLOCK_SIZE, SetReader, compute_crc
from harness import run_ecvol, wait_until
from stored_set import (MEMBER_COUNT, connect_volume, get_expected_volumes, load_images, read_images, read_volumes,
                        start_on_images)

CRASH_COUNT = 3
# The conversion then takes about 10 s.
SLOW_RATE = "256KiB"


def write_self_checking_blocks(cluster, volumes, generator):
    """Sends writes of partial blocks, single blocks and most of a stripe, and applies them to `volumes`."""
    for name in ("first", "second"):
        handle = connect_volume(cluster, name)
        for length in (1000, BLOCK_SIZE, BLOCK_SIZE, 60 * BLOCK_SIZE):
            body = generator.randbytes(BLOCK_SIZE - 4)
            data = ((body + compute_crc(body).to_bytes(4, "little")) * 60)[:length]
            offset = generator.randrange((len(volumes[name]) - length) // BLOCK_SIZE) * BLOCK_SIZE
            handle.pwrite(data, offset)
            volumes[name][offset:offset + length] = data
        handle.shutdown()


def count_remaining_bytes(cluster):
    checksums = cluster.get_status()["checksums"]
    return checksums["uncovered_bytes"] + checksums["unconverted_bytes"]


def list_different_volumes(actual, expected):
    return [name for name in expected if actual[name] != expected[name]]


@pytest.mark.parametrize("version, state", [(1, "computing"), (2, "converting")])
def test_stored_set_converts_under_load_and_across_crashes(start_cluster, version, state):
    cluster = start_on_images(start_cluster, load_images(version), is_capped=True)
    volumes, generator = get_expected_volumes(), random.Random(version)

    def crash_controller(expected_state):
        write_self_checking_blocks(cluster, volumes, generator)
        cluster.run_verb("kill", "controller0")
        cluster.run_verb("restart", "controller0")
        cluster.wait_for_state(expected_state)
        assert list_different_volumes(read_volumes(cluster), volumes) == []

    def write_until_below(byte_count):
        def write_and_compare():
            write_self_checking_blocks(cluster, volumes, generator)
            return count_remaining_bytes(cluster) < byte_count

        wait_until(write_and_compare, f"fewer than {byte_count} bytes to convert")

    # The conversion waits for the rebuild.
    cluster.run_verb("restart", "controller0")
    cluster.wait_for_state("rebuilding")
    crash_controller("rebuilding")
    wait_until(lambda: cluster.get_status()["checksums"]["state"] == state, f"checksums.state={state}")
    assert count_remaining_bytes(cluster) == cluster.get_status()["scrub"]["total_bytes"]

    cluster.run_admin("rebuild", "resume")
    cluster.run_admin("rebuild", "set", "--cap", SLOW_RATE)
    cluster.wait_for_state("healthy")
    for _ in range(CRASH_COUNT):
        write_until_below(max(count_remaining_bytes(cluster), 1))
        remaining_bytes = count_remaining_bytes(cluster)
        crash_controller("healthy")
        assert count_remaining_bytes(cluster) <= remaining_bytes
        cluster.run_admin("rebuild", "set", "--cap", SLOW_RATE)
    cluster.run_admin("rebuild", "set", "--cap", 0)
    write_until_below(1)

    cluster.run_admin("scrub", "start", "--wait")
    status = cluster.get_status()
    assert (status["checksums"]["state"], status["bad_block_count"]) == ("complete", 0)
    error_counts = [slot.checksum_error_count for slot in SetReader(load_images(2)).state.slots]
    assert [member["checksum_error_count"] for member in status["members"]] == (
        error_counts if version == 2 else [0] * MEMBER_COUNT)
    assert list_different_volumes(read_volumes(cluster), volumes) == []
    cluster.check_parity()
    reader = ChecksumReader(SetReader(read_images(cluster)))
    assert reader.table.unconverted_row_count == 0
    assert reader.list_wrong_entries(range(0, reader.rows[0], 5)) == []


def test_no_output_contains_the_hash_secret(start_cluster):
    cluster = start_cluster("--extra-disks", 0, disk_size="48MiB")
    outputs = [run_ecvol(*command, cluster.disks[0]["uri"]).stdout for command in (["examine"], ["examine", "--json"])]
    outputs += [cluster.run_admin(*command, "--json").stdout for command in (["status"], ["events"], ["disk", "list"])]
    cluster.run_verb("stop", "controller0")
    text = "".join("".join(outputs + [(cluster.directory / "controller0.log").read_text()]).split())
    secret = SetReader(read_images(cluster)).state.hash_secret
    assert len(secret) == 192 and len(set(secret)) > 96
    prefix = secret[:6]
    for encoding in (prefix.hex(), base64.b64encode(prefix).decode(), ",".join(map(str, prefix))):
        assert encoding not in text
