"""ecvol-diskd on loop devices."""

import os
import secrets
import signal
import socket
import subprocess

import nbd
import pytest

from harness import (BIN_DIRECTORY, MIB, check_logs, find_free_port, run_ecvol, run_program, verify_pattern, wait_until,
                     write_pattern)
from loop_set import LoopSet

DISKD = BIN_DIRECTORY / "ecvol-diskd"


class ServedLoopSet(LoopSet):
    """Each device has an ecvol-diskd on a server of its own."""

    def __init__(self, directory):
        super().__init__(directory)
        self.key_path = directory / "disks.psk"
        self.key_path.write_text(f"pod:{secrets.token_hex(32)}\n")
        host = "127." + ".".join(str(1 + secrets.randbelow(254)) for _ in range(3))
        self.endpoints = [(host, 20000 + index) for index in range(len(self.names))]
        self.uris = [f"nbd://{host}:{port}" for host, port in self.endpoints]
        self.servers: dict[int, subprocess.Popen[bytes]] = {}

    def create_backing_file(self, path):
        with path.open("wb") as file:
            file.truncate(128 * MIB)

    def start_server(self, index):
        command = [DISKD, "--device", self.names[index], "--listen", self.uris[index].removeprefix("nbd://"),
                   "--psk-file", self.key_path, "--server", f"server{index}", "--poll", "0"]

        # The helper of a killed process may still hold the device, so this restarts a failed start, as systemd does.
        def is_listening():
            if index not in self.servers or self.servers[index].poll() is not None:
                with (self.directory / f"diskd{index}.log").open("ab") as log:
                    self.servers[index] = subprocess.Popen(command, stdout=log, stderr=log)
            with socket.socket() as probe:
                return probe.connect_ex(self.endpoints[index]) == 0

        wait_until(is_listening, f"ecvol-diskd {index}")

    def stop_server(self, index, signal_number):
        self.servers[index].send_signal(signal_number)
        return self.servers.pop(index).wait()

    def open_export(self, index, name):
        handle = nbd.NBD()
        handle.set_tls(nbd.TLS_REQUIRE)
        handle.set_tls_username("pod")
        handle.set_tls_psk_file(str(self.key_path))
        handle.set_export_name(name)
        handle.connect_tcp(*map(str, self.endpoints[index]))
        return handle

    def delete_nodes(self):
        self.processes += self.servers.values()
        super().delete_nodes()


@pytest.fixture
def devices(work_directory):
    served_set = ServedLoopSet(work_directory)
    try:
        served_set.attach_devices()
        yield served_set
    finally:
        served_set.delete_nodes()
    check_logs(work_directory.glob("*.log"))


def test_set_survives_killed_servers_and_rebuilds_on_another_one(devices):
    for index in range(7):
        devices.start_server(index)
    key_arguments = ["--disk-psk-file", devices.key_path]
    run_ecvol("format", "--data", 4, "--parity", 2, *key_arguments, *devices.uris[:6])
    devices.start_controller([*key_arguments, *devices.uris[:6]])
    devices.wait_for_state("healthy")
    uri = devices.create_volume("volume", "32MiB")
    write_pattern(uri, 1)
    devices.stop_server(0, signal.SIGKILL)
    assert devices.stop_server(1, signal.SIGTERM) == 0
    write_pattern(uri, 2)
    devices.start_server(0)
    devices.run_admin("disk", "replace", 1, devices.uris[6])
    devices.finish_rebuild()
    devices.wait_for_state("healthy")
    devices.stop_controller()
    run_ecvol("check", *key_arguments, devices.uris[0], *devices.uris[2:])

    for index in (2, 3):
        devices.stop_server(index, signal.SIGKILL)
    devices.start_controller([*key_arguments, devices.uris[0], *devices.uris[2:]])
    devices.wait_for_state("degraded")
    verify_pattern(f"{devices.uri}/volume", 2)


def test_controller_uses_the_first_key_of_its_file(devices):
    devices.start_server(0)
    key_path = devices.directory / "several.psk"
    known_key = devices.key_path.read_text().strip()
    other_keys = [f"{user}:{secrets.token_hex(32)}" for user in ("a", "z")]
    for keys, message in (([known_key, *other_keys], "no valid superblock"),
                          ([*other_keys, known_key], "does not have the key")):
        key_path.write_text("\n".join(["# A comment", *keys]))
        assert message in run_ecvol("examine", "--disk-psk-file", key_path, devices.uris[0], expected_status=1).stderr


def test_client_without_the_key_is_refused(devices):
    devices.start_server(0)
    assert "--disk-psk-file" in run_ecvol("examine", devices.uris[0], expected_status=1).stderr
    for user in ("pod", "other"):
        other_key_path = devices.directory / "other.psk"
        other_key_path.write_text(f"{user}:{secrets.token_hex(32)}\n")
        result = run_ecvol("examine", "--disk-psk-file", other_key_path, devices.uris[0], expected_status=1)
        assert "does not have the key" in result.stderr
    with pytest.raises(nbd.Error, match="not supported"):  # libnbd's errno for NBD_REP_ERR_TLS_REQD.
        nbd.NBD().connect_uri(f"{devices.uris[0]}/reserve/bulk/1")
    result = run_ecvol("examine", "--disk-psk-file", devices.key_path, devices.uris[0], expected_status=1)
    assert "no valid superblock" in result.stderr


def test_client_with_a_key_refuses_a_server_without_one(cluster):
    key_path = cluster.directory.parent / "disks.psk"
    key_path.write_text(f"pod:{secrets.token_hex(32)}\n")
    result = run_ecvol("examine", "--disk-psk-file", key_path, cluster.disks[0]["uri"], expected_status=1)
    assert "does not have the key" in result.stderr


def test_unaligned_request_fails_and_keeps_the_connection(devices):
    devices.start_server(0)
    handle = devices.open_export(0, "reserve/foreground/1")
    for offset, length in ((512, 4096), (0, 512), (0, 8 * MIB)):
        with pytest.raises(nbd.Error, match="Invalid argument"):
            handle.pwrite(b"\1" * length, offset)
    assert handle.pread(8192, 0) == bytes(8192)


def test_reservation_waits_until_the_previous_path_is_released(devices):
    for index in range(3):
        devices.start_server(index)
    run_ecvol("format", "--data", 2, "--parity", 1, "--disk-psk-file", devices.key_path, *devices.uris[:3])
    first_handle = devices.open_export(0, "reserve/foreground/1")
    devices.names[0].unlink()
    devices.attach_device(devices.names[0], devices.names[0].with_suffix(".img"), 512)
    with pytest.raises(nbd.Error):
        devices.open_export(0, "reserve/foreground/2")
    first_handle.shutdown()

    def can_reserve():
        try:
            return devices.open_export(0, "reserve/foreground/2")
        except nbd.Error:
            return None

    wait_until(can_reserve, "a reservation through the new path")


def test_start_fails_for_a_device_that_is_in_use(devices):
    descriptor = os.open(devices.names[0], os.O_RDWR | os.O_EXCL)
    try:
        result = run_program(DISKD, "--device", devices.names[0], "--listen", f"127.0.0.1:{find_free_port()}",
                             "--psk-file", devices.key_path, expected_status=1)
    finally:
        os.close(descriptor)
    assert "another process holds it" in result.stderr


@pytest.mark.parametrize("first_line, table_line, expected_error", [
    ('rack = "r1"', "bulk_threads = 1", None),
    ('rack = "r 1"', 'rack = "r1"', None),
    ('rack = "r 1"', "", "diskd.toml:1: rack: --rack: invalid name 'r 1'"),
    ("", "bulk_threads = 65", "diskd.toml:6: bulk_threads"),
    ('congestion_control = "reno"', "", None),
    ('congestion_control = "x"', "", "diskd.toml:1: congestion_control: --congestion-control: the TCP congestion"),
    ("", "allow_remote = 1", "unknown key"),
    ("", "server = true", "expected a string"),
    ("", 'psk_file = ""', "--psk-file or its configuration key is required"),
    ("", 'psk_file = "/nonexistent"', "cannot read PSK file"),
    ("", "[", "invalid TOML"),
])
def test_configuration_errors_name_their_cause(work_directory, first_line, table_line, expected_error):
    (work_directory / "disks.psk").write_text(f"pod:{secrets.token_hex(32)}\n")
    path = work_directory / "diskd.toml"
    lines = [first_line, f'psk_file = "{work_directory}/disks.psk"', "[disks.bay1]", 'device = "/dev/nonexistent"',
             'listen = "127.0.0.1:7001"', table_line]
    path.write_text("\ufeff" + "\r\n".join(lines))
    result = run_program(DISKD, "--config", path, "--disk", "bay1", "--check-config",
                         expected_status=2 if expected_error else 0)
    assert (expected_error or "") in result.stderr
