"""The procedures of docs/runbook.md, beyond the replacement of one disk."""

import json
import os
import struct
import subprocess

import nbd
import pytest

from client_support import get_block_device
from daemon_support import run_json
from field_reader import FieldReader, encode_raw_record
from format_reader import BACKUP_OFFSET, SLOT_SIZE, compute_crc
from harness import MIB, run_ecvol, verify_pattern, wait_until, write_pattern
from superblock_reader import CHECKPOINT_KEY, CHECKSUMS_KEY, parse_superblock


def wait_for_destage(cluster):
    wait_until(lambda: cluster.get_status()["destage_backlog_bytes"] == 0, "an empty destage backlog")


def test_two_disks_down(cluster):
    uri = cluster.create_volume("db", "8MiB")
    write_pattern(uri, 1)
    for index in (1, 2):
        cluster.run_verb("kill", f"disk{index}")
    wait_until(lambda: cluster.get_status()["tolerated_failure_count"] == 0, "two absent members")
    assert run_json(cluster, "health", expected_status=1)["severity"] == "critical"
    cluster.run_admin("disk", "offline", 0, "--yes", expected_status=1)
    write_pattern(uri, 2)
    for index in (1, 2):
        cluster.run_admin("disk", "replace", index, cluster.disks[5 + index]["uri"])
    cluster.run_admin("rebuild", "wait", "--timeout", 240)
    cluster.run_admin("health")
    verify_pattern(uri, 2)


def test_more_disks_down_than_parity(cluster):
    uri = cluster.create_volume("db", "8MiB")
    write_pattern(uri, 1)
    for index in range(3):
        cluster.run_verb("kill", f"disk{index}")
    cluster.wait_for_state("unavailable")
    cluster.run_admin("disk", "replace", 0, cluster.disks[6]["uri"], "--accept-data-loss", expected_status=1)
    cluster.run_verb("restart", "disk2")
    cluster.wait_for_state("degraded")
    verify_pattern(uri, 1)


def test_accepting_data_loss_confines_it_to_listed_blocks(cluster):
    intact_uri, damaged_uri = cluster.create_volume("intact", "8MiB"), cluster.create_volume("damaged", "8MiB")
    for uri in (intact_uri, damaged_uri):
        write_pattern(uri, 1)
    wait_for_destage(cluster)
    for index in (0, 1):
        cluster.run_admin("disk", "offline", index, "--yes")
    write_pattern(damaged_uri, 2, MIB)
    wait_for_destage(cluster)
    cluster.run_admin("rebuild", "set", "--cap", "4KiB/s")
    for index in (0, 1):
        cluster.run_admin("disk", "online", index)
    cluster.run_verb("kill", "disk2")
    cluster.wait_for_state("unavailable")

    replace_command = ["disk", "replace", 2, cluster.disks[6]["uri"]]
    assert "--accept-data-loss" in cluster.run_admin(*replace_command, expected_status=1).stderr
    cluster.run_admin(*replace_command, "--accept-data-loss")
    cluster.run_admin("rebuild", "set", "--cap", 0)
    cluster.run_admin("rebuild", "wait", "--timeout", 60)
    blocks = run_json(cluster, "bad-block", "list")
    assert blocks and all(block["volume_name"] == "damaged" and block["offset"] < MIB for block in blocks)
    verify_pattern(intact_uri, 1)
    write_pattern(damaged_uri, 3)
    wait_until(lambda: cluster.get_status()["bad_block_count"] == 0, "the overwritten blocks to be good")
    verify_pattern(damaged_uri, 3)


def remove_checksum_table(path, stripe_area_offset):
    """Makes the disk's superblocks those of a set of format version 1 that has been started once."""
    with open(path, "r+b") as file:
        for offset in (0, SLOT_SIZE, BACKUP_OFFSET, BACKUP_OFFSET + SLOT_SIZE):
            magic, _, length, version, flags = struct.unpack("<8s4I", os.pread(file.fileno(), 24, offset))
            body = os.pread(file.fileno(), length, offset + 24)
            superblock = parse_superblock(body, version)
            fields = FieldReader(body).read_raw_record()
            checkpoint_fields = FieldReader(fields[CHECKPOINT_KEY]).read_raw_record()
            del checkpoint_fields[CHECKSUMS_KEY]
            body = encode_raw_record(fields | {CHECKPOINT_KEY: encode_raw_record(checkpoint_fields)})
            checked = struct.pack("<3I", len(body), version, flags) + body
            os.pwrite(file.fileno(), (magic + struct.pack("<I", compute_crc(checked)) + checked).ljust(4096, b"\0"),
                      offset)
        # The table's extents become free, and free extents hold zeros.
        extent_size = superblock.extent_stripe_count * superblock.strip_block_count * 4096
        for first, count in superblock.checksums.extents + superblock.checksums.replica_extents:
            os.pwrite(file.fileno(), bytes(count * extent_size), stripe_area_offset + first * extent_size)


@pytest.mark.parametrize("choice, expected_value", [("decoded", 0x5A), ("stored", 0x11)])
def test_block_that_is_corrupt_before_it_has_a_checksum_is_listed_and_resolved(cluster, choice, expected_value):
    uri = cluster.create_volume("db", "8MiB")
    write_pattern(uri, 0x5A)
    cluster.run_verb("stop", "controller0")
    description = json.loads(run_ecvol("examine", cluster.disks[0]["uri"], "--json").stdout)
    with open(cluster.disks[0]["file"], "r+b") as disk_file:
        disk_file.seek(description["stripe_area_offset"])
        block_offset = disk_file.read(32 * MIB).index(b"\x5a" * 4096)
        disk_file.seek(description["stripe_area_offset"] + block_offset)
        disk_file.write(b"\x11" * 4096)
    for disk in cluster.disks[:6]:
        remove_checksum_table(disk["file"], description["stripe_area_offset"])
    cluster.run_verb("up")

    wait_until(lambda: cluster.get_status()["checksums"]["state"] == "complete", "the checksums")
    assert run_json(cluster, "health", expected_status=2)["code"] == "BAD_BLOCKS"
    [block] = run_json(cluster, "bad-block", "list")
    assert (block["volume_name"], block["member_index"]) == ("db", 0)
    client = nbd.NBD()
    client.connect_uri(uri)
    with pytest.raises(nbd.Error):
        client.pread(4096, block["offset"])
    cluster.run_admin("bad-block", "resolve", "db", block["offset"], "--use", choice)
    assert client.pread(4096, block["offset"]) == bytes([expected_value]) * 4096
    wait_until(lambda: run_json(cluster, "health", expected_status=None)["code"] == "OK", "the bad block to be cleared")
    cluster.check_parity()


def test_qemu_with_the_printed_settings_rides_out_an_upgrade(cluster, agent):
    cluster.create_volume("db", "8MiB")
    block_device = get_block_device(run_json(cluster, "volume", "show", "db", "--agent-socket", agent.socket))
    commands = ["write -P 1 0 1M", "sleep 500", "write -P 2 1M 1M", "read -P 1 0 1M", "read -P 2 1M 1M"]
    with subprocess.Popen(["qemu-io", "--image-opts", block_device, *(f"--cmd={line}" for line in commands)]) as qemu:
        wait_until(lambda: run_json(cluster, "volume", "list")[0]["allocated_bytes"], "the first write")
        cluster.run_verb("stop", "controller0")
        cluster.run_verb("up")
        assert qemu.wait(timeout=200) == 0


def test_spare_takes_over_after_the_timeout(start_cluster):
    cluster = start_cluster("--controller-argument=--set=engine.spare_timeout=1s")
    uri = cluster.create_volume("db", "8MiB")
    write_pattern(uri, 5)
    spare = cluster.disks[6]["uri"]
    cluster.run_admin("disk", "add-spare", spare)

    cluster.run_verb("kill", "disk2")
    wait_until(lambda: cluster.get_status()["members"][2]["address"] == spare, "the spare to become member 2")
    cluster.wait_for_state("healthy")

    assert cluster.get_status()["spare_addresses"] == []
    cluster.empty_cache()
    for name in ("disk0", "disk1"):
        cluster.run_verb("kill", name)
    verify_pattern(uri, 5)
