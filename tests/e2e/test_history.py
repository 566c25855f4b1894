"""`ecvol-bench history` against a small NBD server that has a chosen defect."""

import json
import signal
import socket
import socketserver
import struct
import subprocess
import threading
from contextlib import contextmanager, suppress

import pytest

from harness import BIN_DIRECTORY, MIB, run_program, wait_until

BENCH = BIN_DIRECTORY / "ecvol-bench"
VOLUME_SIZE = 4 * MIB
NBD_OPT_GO, NBD_REP_ACK, NBD_REP_INFO, NBD_REP_ERR_UNSUP = 7, 1, 3, 2**31 + 1
NBD_CMD_READ, NBD_CMD_WRITE, NBD_CMD_TRIM = 0, 1, 4
TRANSMISSION_FLAGS = 1 | 1 << 5 | 1 << 6  # NBD_FLAG_HAS_FLAGS, NBD_FLAG_SEND_TRIM and NBD_FLAG_SEND_WRITE_ZEROES.
WRITES_PER_CRASH = 100
# A wrong read proves nothing if a crash has discarded its reply or that of the write.
MIN_WRONG_READ_COUNT = 6


class DefectiveServer(socketserver.ThreadingTCPServer):
    """Serves one volume from memory, and regularly closes a connection in the middle of a write.

    A new connection ends the previous one, so that no write of a closed connection takes effect late.
    """

    daemon_threads = True

    def __init__(self, defect):
        super().__init__(("127.0.0.1", 0), NbdHandler)
        self.defect = defect
        self.content = bytearray(VOLUME_SIZE)
        self.expected_content = bytearray(VOLUME_SIZE)
        self.wrong_read_count = 0
        self.snapshot = bytes(VOLUME_SIZE)
        self.write_count = 0
        self.connection_count = 0
        self.lock = threading.Lock()

    def read_bytes(self, offset, length):
        content = self.snapshot if self.defect == "stale" else self.content
        data = bytes(content[offset:offset + length])
        self.wrong_read_count += data != self.expected_content[offset:offset + length]
        # Each wrong range counts once.
        self.expected_content[offset:offset + length] = data
        return data

    def write_bytes(self, offset, data):
        self.write_count += 1
        if self.write_count % 20 == 0:
            if self.defect == "lost" and self.write_count % WRITES_PER_CRASH == 0:
                self.content[:] = self.snapshot
            self.snapshot = bytes(self.content)
        crashes = self.write_count % WRITES_PER_CRASH == 0 or (self.defect != "stale" and 8192 <= len(data) <= 16384)
        crashes = crashes and self.defect != "late"
        if crashes and self.defect == "torn":
            data = data[:len(data) // 1024 * 512]
        self.content[offset:offset + len(data)] = data
        if crashes:
            raise ConnectionAbortedError


class NbdHandler(socketserver.StreamRequestHandler):
    server: DefectiveServer
    disable_nagle_algorithm = True
    connection_number = 0

    def receive_fields(self, layout):
        return struct.unpack(layout, self.rfile.read(struct.calcsize(layout)))

    def send_option_reply(self, option, reply_type, payload=b""):
        self.wfile.write(struct.pack(">QIII", 0x3E889045565A9, option, reply_type, len(payload)) + payload)

    def negotiate_export(self):
        self.wfile.write(b"NBDMAGICIHAVEOPT" + struct.pack(">H", 1))
        self.receive_fields(">I")
        while True:
            _, option, length = self.receive_fields(">QII")
            self.rfile.read(length)
            if option == NBD_OPT_GO:
                self.send_option_reply(option, NBD_REP_INFO, struct.pack(">HQH", 0, VOLUME_SIZE, TRANSMISSION_FLAGS))
                self.send_option_reply(option, NBD_REP_ACK)
                return
            self.send_option_reply(option, NBD_REP_ERR_UNSUP)

    def serve_request(self):
        _, _, command, cookie, offset, length = self.receive_fields(">IHHQQI")
        data = self.receive_fields(f"{length}s")[0] if command == NBD_CMD_WRITE else bytes(length)
        with self.server.lock:
            if self.connection_number != self.server.connection_count and self.server.defect != "late":
                raise ConnectionAbortedError
            if command == NBD_CMD_READ:
                data = self.server.read_bytes(offset, length)
            else:
                self.server.expected_content[offset:offset + length] = data
                if command != NBD_CMD_TRIM or self.server.defect != "ignored_trim":
                    self.server.write_bytes(offset, data)
        self.wfile.write(struct.pack(">IIQ", 0x67446698, 0, cookie) + (data if command == NBD_CMD_READ else b""))

    def handle(self):
        with self.server.lock:
            self.server.connection_count += 1
            self.connection_number = self.server.connection_count
        with suppress(ConnectionError, struct.error):
            self.negotiate_export()
            while True:
                self.serve_request()


@contextmanager
def run_server(defect):
    with DefectiveServer(defect) as server:
        threading.Thread(target=server.serve_forever, daemon=True).start()
        yield server
        server.shutdown()


def make_record_command(path, port):
    return [BENCH, "history", "record", path, "--address", f"127.0.0.1:{port}", "--volume", "a", "--connections", "1"]


def record_history(path, port, *arguments, **keywords):
    return run_program(*make_record_command(path, port), *arguments, **keywords)


def record_until_defect_is_served(path, server):
    command = make_record_command(path, server.server_address[1])
    with subprocess.Popen([*command, "--duration", "1h", "--rate", "1000", "--fill", "--read-back"]) as recorder:
        try:
            wait_until(lambda: server.write_count > WRITES_PER_CRASH, "a crash", timeout=120)
            if server.defect != "none":
                wait_until(lambda: server.wrong_read_count >= MIN_WRONG_READ_COUNT, "wrong reads", timeout=240)
            recorder.send_signal(signal.SIGINT)
            assert recorder.wait(timeout=120) == 0
        finally:
            recorder.kill()


@pytest.mark.parametrize("defect, expected_violation", [
    ("none", None), ("lost", "P1 lost_write"), ("torn", "P2 torn_write"), ("stale", "P3 stale_read"),
    ("ignored_trim", "P1 lost_write")])
def test_recorded_history_reveals_defect(tmp_path, defect, expected_violation):
    with run_server(defect) as server:
        record_until_defect_is_served(tmp_path / "history", server)
    result = run_program(BENCH, "history", "check", tmp_path / "history", "--json",
                         expected_status=1 if expected_violation else 0)
    report = json.loads(result.stdout)
    assert report["statistics"]["requests_disconnected"] > 0
    assert report["statistics"]["volume_read_backs"] == 1
    assert expected_violation is None or expected_violation in report["violation_counts"]


def test_recorded_history_reveals_write_that_arrives_after_its_connection_was_closed(tmp_path):
    with run_server("late") as server:
        record_history(tmp_path / "history", server.server_address[1], "--duration", "5s", "--rate", 1000,
                       "--max-request-size", "1MiB", "--stall-interval", "200ms")
    result = run_program(BENCH, "history", "check", tmp_path / "history", "--json", expected_status=1)
    assert "P2 late_write" in json.loads(result.stdout)["violation_counts"]


def test_volume_with_data_is_refused_without_overwrite(tmp_path):
    with run_server("none") as server:
        server.content[-4:] = b"data"
        result = record_history(tmp_path / "history", server.server_address[1], expected_status=2)
        assert "volume a holds data" in result.stderr
        assert server.write_count == 0 and not (tmp_path / "history").exists()
        record_history(tmp_path / "history", server.server_address[1], "--overwrite", "--duration", "0.1s",
                       "--read-back")
    run_program(BENCH, "history", "check", tmp_path / "history")


def test_existing_history_is_not_overwritten(tmp_path):
    (tmp_path / "history").write_text("kept")
    with run_server("none") as server:
        result = record_history(tmp_path / "history", server.server_address[1], expected_status=2)
    assert "already exists" in result.stderr and (tmp_path / "history").read_text() == "kept"


def test_unreachable_server_is_reported(tmp_path):
    with socket.socket() as unused_socket:
        unused_socket.bind(("127.0.0.1", 0))
        result = record_history(tmp_path / "history", unused_socket.getsockname()[1], "--timeout", "0.5s",
                                expected_status=2)
    assert "cannot open volume a" in result.stderr
