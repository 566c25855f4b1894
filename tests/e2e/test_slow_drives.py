"""Local drives that zero slowly or hang. Each is a loop device on a FUSE file, which an nbdkit process serves."""

import os
import signal
import subprocess

import pytest

from harness import MIB, check_logs, run_ecvol, run_program, verify_pattern, wait_until, write_pattern
from loop_set import LoopSet
from raw_client import TRIM, RawClient, encode_request

BLOCK_SIZE = 4096
ZEROING_DELAY = "20ms"


class SlowDriveSet(LoopSet):
    def __init__(self, directory):
        super().__init__(directory)
        self.servers: list[subprocess.Popen[bytes]] = []
        self.mounts: list[subprocess.Popen[bytes]] = []

    def create_backing_file(self, path):
        socket_path, ready_path, mounted_path = (path.with_suffix(suffix) for suffix in (".nbd", ".ready", ".mounted"))
        self.servers.append(subprocess.Popen(
            ["nbdkit", "--exit-with-parent", "--unix", socket_path, "--pidfile", ready_path, "--filter=delay", "memory",
             "128M", f"delay-zero={ZEROING_DELAY}", f"delay-trim={ZEROING_DELAY}"]))
        wait_until(ready_path.exists, "nbdkit")
        path.touch()
        self.mounts.append(subprocess.Popen(["nbdfuse", "--pidfile", mounted_path, path, "--unix", socket_path]))
        wait_until(lambda: mounted_path.exists() or self.mounts[-1].poll() is not None, "nbdfuse")
        if not mounted_path.exists():
            pytest.skip("FUSE is unavailable")

    def delete_nodes(self):
        for server in self.servers:
            server.send_signal(signal.SIGCONT)
        super().delete_nodes()
        for name in self.names:
            run_program("umount", "--lazy", name.with_suffix(".img"), expected_status=None)
        for process in self.mounts + self.servers:
            process.kill()
            process.wait()


@pytest.fixture
def drive_set(work_directory):
    """A running 4+2 set whose volume `volume` has 16 MiB of pattern 1."""
    if os.geteuid() != 0:
        pytest.skip("loop devices and mounts need root")
    devices = SlowDriveSet(work_directory)
    try:
        devices.attach_devices()
        run_ecvol("format", "--data", 4, "--parity", 2, *devices.names[:6])
        devices.start_controller(devices.names[:6])
        devices.wait_for_state("healthy")
        write_pattern(devices.create_volume("volume", 16 * MIB), 1, 16 * MIB)
        wait_until(lambda: devices.get_status()["destage_backlog_bytes"] == 0, "an empty destage backlog")
        yield devices
    finally:
        devices.delete_nodes()
    check_logs(work_directory.glob("*.log"))


def test_scattered_trims_disconnect_no_drive_that_zeroes_slowly(drive_set):
    client = RawClient(f"{drive_set.uri}/volume")
    offsets = range(0, 16 * MIB, 2 * BLOCK_SIZE)
    for index in range(0, len(offsets), 256):
        client.socket.sendall(b"".join(encode_request(TRIM, offset, BLOCK_SIZE) for offset in offsets[index:][:256]))
        assert [client.receive_error() for _ in range(256)] == [0] * 256

    def is_destaged():
        status = drive_set.get_status()
        assert [member["disconnect_count"] for member in status["members"]] == [0] * 6
        return status["destage_backlog_bytes"] == 0
    wait_until(is_destaged, "an empty destage backlog")
    assert client.read_range(0, 16 * MIB) == (bytes(BLOCK_SIZE) + b"\1" * BLOCK_SIZE) * len(offsets)


def test_controller_starts_and_stops_while_a_drive_hangs(drive_set):
    drive_set.stop_controller()
    drive_set.servers[2].send_signal(signal.SIGSTOP)
    drive_set.start_controller(drive_set.names[:6])
    drive_set.wait_for_state("degraded")
    verify_pattern(f"{drive_set.uri}/volume", 1, 16 * MIB)
    write_pattern(f"{drive_set.uri}/volume", 2, MIB)
    drive_set.stop_controller()

    drive_set.start_controller(drive_set.names[:6])
    drive_set.wait_for_state("degraded")
    drive_set.servers[2].send_signal(signal.SIGCONT)
    drive_set.wait_for_state("healthy")
    verify_pattern(f"{drive_set.uri}/volume", 2, MIB)


def test_writes_beyond_the_journals_size_succeed_while_a_drive_hangs(drive_set):
    client = RawClient(f"{drive_set.uri}/volume")
    drive_set.servers[2].send_signal(signal.SIGSTOP)
    # The five other journals have 26 MiB each.
    for index in range(160):
        client.write_range(index % 16 * MIB, bytes([index]) * MIB)
    drive_set.wait_for_state("degraded")
    assert client.read_range(15 * MIB, MIB) == bytes([159]) * MIB
