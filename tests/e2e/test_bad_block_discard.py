"""The operator's exit for rows that more than p members cannot read, on real processes."""

import json
from pathlib import Path

import nbd
import pytest

from format_reader import BLOCK_SIZE
from harness import BIN_DIRECTORY, run_ecvol, run_program, wait_until, write_pattern


def run_json(cluster, *arguments, **keywords):
    return json.loads(cluster.run_admin(*arguments, "--json", **keywords).stdout)


def damage_first_row(cluster, pattern):
    """Gives three members a media error in the first row that holds `pattern`."""
    start = json.loads(run_ecvol("examine", "--json", cluster.disks[0]["uri"]).stdout)["stripe_area_offset"]
    offsets = [Path(disk["file"]).read_bytes().find(bytes([pattern]) * BLOCK_SIZE, start) for disk in cluster.disks[:6]]
    offset = min(offset for offset in offsets if offset >= 0)
    for disk in cluster.disks[:3]:
        run_program(BIN_DIRECTORY / "ecvol-disk", "control", disk["socket"], "media-error", offset, BLOCK_SIZE)


def test_discard_gives_up_the_blocks_of_one_volume_and_ends_a_copy(cluster):
    uris = {name: cluster.create_volume(name, "8MiB") for name in ("first", "second")}
    for pattern, uri in enumerate(uris.values(), 0x51):
        write_pattern(uri, pattern)
    cluster.empty_cache()
    assert "no scrub has run" in cluster.run_admin("scrub", "wait", expected_status=1).stderr
    for pattern in (0x51, 0x52):
        damage_first_row(cluster, pattern)
    cluster.run_admin("scrub", "start", "--wait", expected_status=1)
    assert "bad block" in cluster.run_admin("scrub", "start", "--wait", expected_status=1).stdout
    blocks = run_json(cluster, "bad-block", "list")
    assert {block["volume_name"] for block in blocks} == set(uris)
    assert "further blocks may be bad" in cluster.run_admin("bad-block", "list", "--count", 1).stdout
    assert "further blocks" not in cluster.run_admin("bad-block", "list").stdout
    assert "bad-block discard" in run_json(cluster, "health", expected_status=2)["action"]

    cluster.run_admin("disk", "replace", 0, cluster.disks[6]["uri"])
    cluster.run_admin("bad-block", "discard", expected_status=2)
    cluster.run_admin("bad-block", "discard", "", "--accept-data-loss", expected_status=2)
    assert run_json(cluster, "bad-block", "discard", "first", "--accept-data-loss") == {"discarded_row_count": 1}
    cluster.run_admin("rebuild", "wait", "--timeout", 2, expected_status=1)
    assert run_json(cluster, "bad-block", "discard", "--accept-data-loss") == {"discarded_row_count": 1}
    cluster.run_admin("rebuild", "wait", "--timeout", 60)

    assert run_json(cluster, "bad-block", "list") == blocks
    for block in blocks:
        client = nbd.NBD()
        client.connect_uri(uris[block["volume_name"]])
        with pytest.raises(nbd.Error):
            client.pread(BLOCK_SIZE, block["offset"])
        client.pwrite(bytes(BLOCK_SIZE), block["offset"])
        client.shutdown()
    wait_until(lambda: cluster.get_status()["bad_block_count"] == 0, "the overwritten blocks to be good")
