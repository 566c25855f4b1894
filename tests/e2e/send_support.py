"""Sends between two sets, and the faults that they meet."""

import json
import subprocess
from collections.abc import Iterator
from contextlib import contextmanager
from pathlib import Path
from typing import Any

import nbd

from daemon_support import run_json
from harness import BIN_DIRECTORY, Cluster, run_ecvol, run_program, wait_until
from snapshot_model import BLOCK_SIZE, open_export

PARITY_COUNT = 2


def send_snapshot(source: Cluster, target: Cluster, name: str, *arguments: object, **keywords: Any) -> Any:
    return run_json(source, "snapshot", "send", name, "--to", target.socket, *arguments, **keywords)


def get_send_error(source: Cluster, target: Cluster, name: str, *arguments: object) -> str:
    return send_snapshot(source, target, name, *arguments, expected_status=1)["error"]["message"]


def back_up_volume(source: Cluster, target: Cluster, *arguments: object, name: str = "db") -> Any:
    """Returns the report of the last send."""
    return run_json(source, "snapshot", "backup", name, "--to", target.socket, *arguments)[-1]


def get_send_stage(cluster: Cluster, name: str = "db") -> str | None:
    return {volume["name"]: volume["send_stage"] for volume in run_json(cluster, "volume", "list")}.get(name)


def can_open_export(uri: str) -> bool:
    try:
        with open_export(uri):
            return True
    except nbd.Error:
        return False


@contextmanager
def run_slow_command(source: Cluster, target: Cluster, stage: str, *arguments: object,
                     bandwidth: str = "256KiB") -> Iterator[subprocess.Popen[bytes]]:
    """Yields `ecvol snapshot ARGUMENT...` once its send of db has reached `stage`. Kills it if it still runs then."""
    source.run_admin("volume", "set", "db", "--max-bandwidth", bandwidth)
    command = [BIN_DIRECTORY / "ecvol", "--socket", source.socket, "snapshot", *arguments, "--to", target.socket]
    with subprocess.Popen([str(argument) for argument in command]) as process:
        try:
            wait_until(lambda: get_send_stage(target) == stage, f"send_stage={stage}")
            yield process
        finally:
            process.kill()
    source.run_admin("volume", "set", "db", "--max-bandwidth", 0)


def interrupt_command(source: Cluster, target: Cluster, stage: str, *arguments: object) -> None:
    with run_slow_command(source, target, stage, *arguments):
        pass
    assert get_send_stage(target) == stage


def damage_block(cluster: Cluster, block: bytes) -> list[int]:
    """Makes the row that holds `block` unreadable for good. Returns the offsets of the bad blocks."""
    cluster.empty_cache()
    start = json.loads(run_ecvol("examine", "--json", cluster.disks[0]["uri"]).stdout)["stripe_area_offset"]
    disks = cluster.disks[:len(cluster.get_status()["members"])]
    offsets = [Path(disk["file"]).read_bytes().find(block, start) for disk in disks]
    home_index = next(index for index, offset in enumerate(offsets) if offset >= 0)
    for index in range(home_index, home_index + PARITY_COUNT + 1):
        run_program(BIN_DIRECTORY / "ecvol-disk", "control", disks[index % len(disks)]["socket"], "media-error",
                    offsets[home_index], BLOCK_SIZE)
    cluster.run_admin("scrub", "start", "--wait", expected_status=1)
    return [entry["offset"] for entry in run_json(cluster, "bad-block", "list")]
