"""scripts/record-machines, with a loopback address for each machine."""

import os
import random
import re
import signal
import subprocess
from contextlib import ExitStack, suppress

from harness import BIN_DIRECTORY, REPOSITORY, check_logs, find_logs, run_ecvol, run_program, wait_until

SCRIPT = [REPOSITORY / "scripts/record-machines", "--programs", BIN_DIRECTORY]


def kill_process_group(process):
    with suppress(ProcessLookupError):
        os.killpg(process.pid, signal.SIGKILL)


def test_recording_covers_a_rebuild_and_counts_a_failover(work_directory):
    network = f"127.{random.randint(1, 254)}.{random.randint(1, 254)}"
    disks = [f"{network}.{index + 1}:7010" for index in range(6)]
    hosts = [f"{network}.101", f"{network}.102"]

    def wait_for_output(name, text):
        wait_until(lambda: text in (work_directory / f"{name}.log").read_text(), f"'{text}' from {name}")

    def get_state(name):
        socket_path = work_directory / name / "ecvold.sock"
        return run_ecvol("--socket", socket_path, "status", "--json", expected_status=None).stdout

    with ExitStack() as stack:
        def start_role(role, name, *arguments):
            log = stack.enter_context((work_directory / f"{name}.log").open("w"))
            command = [*SCRIPT, role, work_directory / name, *arguments]
            process = stack.enter_context(subprocess.Popen(command, stdout=log, stderr=log, start_new_session=True))
            stack.callback(kill_process_group, process)
            return process

        for index, address in enumerate(disks):
            start_role("disk", f"disk{index}", address, "--size", "128MiB")
        for index, address in enumerate(disks):
            wait_for_output(f"disk{index}", address)
        run_program(*SCRIPT, "format", *disks[:5])
        active_controller = start_role("controller", "controller0", hosts[0], *disks[:5])
        wait_until(lambda: '"healthy"' in get_state("controller0"), "the first controller")
        start_role("controller", "controller1", hosts[1], *disks[:5])
        wait_until(lambda: '"standby"' in get_state("controller1"), "the standby")
        for name in ("controller0", "controller1"):
            run_program(*SCRIPT, "volumes", work_directory / name, "--volumes", 2, "--size", "16MiB")
        recorder = start_role("record", "client", *hosts, "--volumes", "2", "--duration", "10m", "--rate", "100",
                              "--max-request-size", "1MiB")
        wait_for_output("client", "The load is running")
        result = run_program(*SCRIPT, "rebuild", work_directory / "controller0", 1, disks[5])
        assert "rebuild_seconds=" in result.stdout
        active_controller.kill()
        wait_until(lambda: '"healthy"' in get_state("controller1"), "the takeover")
        wait_for_output("client/agent", f"connected to the controller {hosts[1]}")
        recorder.terminate()
        assert recorder.wait(timeout=120) == 1
    summary = (work_directory / "client.log").read_text().splitlines()[-1]
    check_logs(find_logs(work_directory))
    assert re.match(r"FAILED: violations=0 requests_with_error=0 failovers=[1-9]\d* reconnections=[1-9]", summary)
