"""`ecvol demo`."""

import errno
import json
import subprocess
import sys

import pytest

from harness import BIN_DIRECTORY, check_logs, run_ecvol, run_program, wait_until

SMALL_DEMO = ("demo", "--disk-size", "256MiB", "--rate", "1000")
# Runs its arguments with io_uring_setup() failing, as kernel.io_uring_disabled and container profiles make it.
WITHOUT_IO_URING = f"""
import os, seccomp, sys
rules = seccomp.SyscallFilter(seccomp.ALLOW)
rules.add_rule(seccomp.ERRNO({errno.EPERM}), "io_uring_setup")
rules.load()
os.execv(sys.argv[1], sys.argv[1:])
"""


def test_demo_resumes_the_rebuild_and_verifies_every_block(work_directory):
    result = run_ecvol(*SMALL_DEMO, "--json", "--directory", work_directory, expected_status=None, timeout=900)
    check_logs(work_directory.glob("*/*.log"))
    assert result.returncode == 0, result.stderr
    report = json.loads(result.stdout)
    assert 0 < report["checkpoint_bytes_at_kill"] <= report["checkpoint_bytes_after_restart"]
    assert report["checkpoint_bytes_after_restart"] < report["rebuild_total_bytes"]
    assert report["checked_block_count"] * 4096 > 9 * report["rebuild_total_bytes"]
    assert list(work_directory.iterdir()) == []


def test_killed_demo_leaves_no_process_and_no_disk_file(work_directory):
    command = [BIN_DIRECTORY / "ecvol", *SMALL_DEMO, "--directory", work_directory]
    with subprocess.Popen(command, stdout=subprocess.PIPE, text=True) as demo:
        assert demo.stdout is not None and any(line.startswith("[2/") for line in demo.stdout)
        demo.kill()
    [directory] = work_directory.iterdir()
    wait_until(lambda: "running" not in run_ecvol("cluster", "status", directory).stdout, "the end of every node")
    assert list(directory.glob("*.img")) == []


@pytest.mark.parametrize("command", ["ecvol demo --directory {0}",
                                     "ecvol cluster up {0}/set",
                                     "ecvol-disk --file {0}/disk --size 64MiB --listen 127.0.0.1:0",
                                     "ecvold --listen 127.0.0.1:0 --socket {0}/socket {0}/disk"])
def test_disabled_io_uring_is_named(work_directory, command):
    program, *arguments = (word.format(work_directory) for word in command.split())
    result = run_program(sys.executable, "-c", WITHOUT_IO_URING, BIN_DIRECTORY / program, *arguments,
                         expected_status=1, timeout=60)
    assert "io_uring is disabled" in result.stderr
