"""The commands that an operator reads show what matters, and refuse ambiguous input."""

import fcntl
import os
import pty
import struct
import subprocess
import termios
import threading

import nbd
import pytest

from daemon_support import run_json
from harness import BIN_DIRECTORY, MIB, run_ecvol, run_program, wait_until


def run_on_terminal(cluster, row_count, column_count, *arguments):
    """Returns the output of an admin command, which must fit in the pseudo-terminal's buffer."""
    master, slave = pty.openpty()
    try:
        fcntl.ioctl(slave, termios.TIOCSWINSZ, struct.pack("4H", row_count, column_count, 0, 0))
        subprocess.run([BIN_DIRECTORY / "ecvol", "--socket", cluster.socket, *arguments], stdout=slave, check=True,
                       timeout=60)
        os.write(slave, b"\0")
        output = b""
        while not output.endswith(b"\0"):
            output += os.read(master, 4096)
        return output[:-1].decode()
    finally:
        os.close(master)
        os.close(slave)


def test_top_fits_on_the_terminal(cluster):
    for index in range(12):
        cluster.create_volume(f"volume{index}", "1MiB")
    for column_count, omitted_count in ((200, 6), (80, 10)):
        lines = run_on_terminal(cluster, 10, column_count, "volume", "top", "-n", "1", "--interval=10ms").splitlines()
        assert sum(len(line) // column_count + 1 for line in lines) < 10
        assert f"... and {omitted_count} more" in lines
    assert cluster.run_admin("volume", "top", "-n", 1, "--interval", "10ms").stdout.count("volume") == 12


def test_trims_are_limited_and_appear_in_top_with_their_wait(cluster):
    cluster.create_volume("idle", "1MiB")
    client = nbd.NBD()
    client.connect_uri(cluster.create_volume("trimmed", "8MiB"))
    cluster.run_admin("volume", "set", "trimmed", "--max-bandwidth", "2MiB")
    stop_event = threading.Event()

    def trim_repeatedly():
        while not stop_event.is_set():
            client.trim(MIB, 0)

    def get_report_with_trims():
        report = run_json(cluster, "volume", "top", "-n", 1, "--sort", "bytes", "--interval", "2s")
        return any(volume["zero_iops"] for volume in report) and report

    client.trim(MIB, 0)  # Every later trim waits for the limit.
    thread = threading.Thread(target=trim_repeatedly)
    thread.start()
    try:
        busiest = wait_until(get_report_with_trims, "a report with trims")[0]
        heading = cluster.run_admin("volume", "top", "-n", 1, "--interval", "10ms").stdout.splitlines()[0]
    finally:
        stop_event.set()
        thread.join()
    assert busiest["name"] == "trimmed" and busiest["zero_bytes_per_second"] <= 4 * MIB
    waiting_fraction = busiest["zero_latency_seconds"] * busiest["zero_iops"]
    assert waiting_fraction > busiest["limited_fraction"] / 2 > 0
    assert " TRIM " in heading


def test_volume_list_shows_limits_mode_and_protection(cluster):
    cluster.run_admin("volume", "create", "db", "--size", "1MiB", "--max-iops", 500, "--max-bandwidth", "40MB",
                      "--read-only")
    cluster.run_admin("volume", "protect", "db")
    cluster.run_admin("volume", "create", "web", "--size", "1MiB", "--single-writer")
    cluster.run_admin("volume", "attach", "web", "--label", "vm1", "--address", "192.0.2.1")
    rows = [line.split() for line in cluster.run_admin("volume", "list").stdout.splitlines()]
    assert rows[1][-6:] == ["read-only", "500", "40.0", "MB/s", "yes", "-"]
    assert rows[2][-5:] == ["single-writer", "-", "-", "no", "192.0.2.1"]
    assert [volume["max_iops"] for volume in run_json(cluster, "volume", "list")] == [500, 0]


def test_examine_names_the_content_of_a_disk_without_a_superblock(cluster):
    disk = cluster.disks[-1]

    def examine_disk():
        return run_ecvol("examine", disk["uri"], expected_status=1).stderr

    assert "it is blank" in examine_disk()
    with open(disk["file"], "r+b") as file:
        file.write(b"unknown")
    assert "it holds data of an unknown type" in examine_disk()
    subprocess.run(["sfdisk", "--quiet", disk["file"]], input=b"label: gpt\n,\n", check=True)
    assert "it holds a gpt partition table" in examine_disk()
    run_program("mkfs.ext4", "-q", "-F", "-L", "home\x1b", disk["file"])
    message = examine_disk()
    assert "it holds ext4 (LABEL=home" in message and "\x1b" not in message


def test_volume_set_needs_a_setting(cluster):
    cluster.create_volume("db", "1MiB")
    assert "no setting" in cluster.run_admin("volume", "set", "db", expected_status=1).stderr


def test_latency_goal_needs_a_unit(cluster):
    assert "5ms" in cluster.run_admin("rebuild", "set", "--latency-goal", 5, expected_status=2).stderr
    for text in ("5ms", "0.005"):
        assert run_json(cluster, "rebuild", "set", "--latency-goal", text)["latency_goal_seconds"] == 0.005


@pytest.mark.parametrize("key", ["pacer.latency_goal", "engine.destage_delay"])
def test_short_duration_in_the_configuration_needs_a_unit(key):
    command = [BIN_DIRECTORY / "ecvold", "--print-config", "nbd://127.0.0.1:1", "--set"]
    run_program(*command, f"{key}=5ms")
    result = run_program(*command, f"{key}=5", expected_status=None)
    assert result.returncode != 0 and key in result.stderr and "5ms" in result.stderr
