"""Runs ecvol-agent, and client processes whose connections a test controls."""

import ast
import errno
import os
import signal
import socket
import subprocess
import sys
from collections.abc import Sequence
from contextlib import suppress
from pathlib import Path
from typing import Any
from urllib.parse import urlsplit

from harness import BIN_DIRECTORY, Cluster, run_program, wait_until

AGENT = BIN_DIRECTORY / "ecvol-agent"
# Evaluates each input line, and prints its value or libnbd's error.
CLIENT_PROGRAM = """
import nbd, os, sys
connections = []
def connect(uri):
    handle = nbd.NBD()
    handle.add_meta_context("base:allocation")
    handle.connect_uri(uri)
    connections.append(handle)
def start_write(value, offset=0, length=4096):
    handle = connections[-1]
    cookie = handle.aio_pwrite(nbd.Buffer.from_bytearray(bytearray([value]) * length), offset)
    while handle.aio_get_direction() & nbd.AIO_DIRECTION_WRITE:
        handle.poll(-1)
    return cookie
def wait_for_request(cookie):
    while not connections[-1].aio_command_completed(cookie):
        connections[-1].poll(-1)
def cut_connection(index):
    del connections[index]
for line in sys.stdin:
    try:
        print(repr((eval(line), None)), flush=True)
    except nbd.Error as error:
        print(repr((None, f"{error.errno}: {error.string}")), flush=True)
"""


class NbdError(Exception):
    """Its message begins with the name of the errno."""


class ClientProcess:
    """A libnbd client. `arguments` only appear in its command line, where the agent looks for QEMU's."""

    def __init__(self, *arguments: str) -> None:
        self.process = subprocess.Popen([sys.executable, "-c", CLIENT_PROGRAM, *arguments], stdin=subprocess.PIPE,
                                        stdout=subprocess.PIPE, text=True, bufsize=1)

    def evaluate(self, expression: str) -> Any:
        assert self.process.stdin is not None and self.process.stdout is not None
        print(expression, file=self.process.stdin)
        value, error = ast.literal_eval(self.process.stdout.readline())
        if error:
            raise NbdError(error)
        return value

    def connect(self, uri: str) -> "ClientProcess":
        """The other methods use the newest connection."""
        self.evaluate(f"connect({uri!r})")
        return self

    def start_write(self, value: int, offset: int = 0, length: int = 4096) -> int:
        return int(self.evaluate(f"start_write({value}, {offset}, {length})"))

    def wait_for_request(self, cookie: int) -> None:
        self.evaluate(f"wait_for_request({cookie})")

    def write_value(self, value: int, offset: int = 0, length: int = 4096) -> None:
        self.wait_for_request(self.start_write(value, offset, length))

    def read_values(self, offset: int = 0, length: int = 4096) -> list[int]:
        """Returns the distinct bytes of the range."""
        return list(self.evaluate(f"sorted(set(connections[-1].pread({length}, {offset})))"))

    def disconnect(self) -> None:
        self.evaluate("connections.pop().shutdown()")

    def cut_connection(self, index: int = -1) -> None:
        """Closes it without NBD_CMD_DISC."""
        self.evaluate(f"cut_connection({index})")

    def kill(self) -> None:
        self.process.kill()
        self.process.wait()


def format_controller_arguments(cluster: Cluster) -> list[str]:
    return [f"--controller={urlsplit(controller['uri']).netloc}" for controller in cluster.controllers]


class Agent:
    """A listener on `directory`/`name`.sock, for the host that is named like `directory`."""

    def __init__(self, directory: Path, arguments: Sequence[object], prefix: Sequence[object] = (),
                 name: str = "default") -> None:
        directory.mkdir(exist_ok=True)
        self.directory, self.socket, self.log_path = directory, directory / f"{name}.sock", directory / f"{name}.log"
        host_arguments = () if "--host-name" in arguments else ("--host-name", directory.name)
        self.command = [str(word) for word in (*prefix, AGENT, "--listen", self.socket, *host_arguments, *arguments)]
        self.start_listener()

    def start_listener(self) -> None:
        with self.log_path.open("ab") as log:
            self.listener = subprocess.Popen(self.command, stdin=subprocess.DEVNULL, stdout=log, stderr=log)
        wait_until(self.is_listening, "the agent's socket")

    def is_listening(self) -> bool:
        assert self.listener.poll() is None, self.log_path.read_text()
        # A stream socket refuses a datagram socket with another error than a stale file does, and starts no worker.
        with socket.socket(socket.AF_UNIX, socket.SOCK_DGRAM) as probe:
            return probe.connect_ex(str(self.socket)) == errno.EPROTOTYPE

    def kill_listener(self) -> None:
        self.listener.kill()
        self.listener.wait()

    def get_uri(self, export_name: str) -> str:
        return f"nbd+unix:///{export_name}?socket={self.socket}"

    def list_workers(self) -> dict[int, int]:
        """Returns the process ids of this socket's workers, by those of their clients."""
        workers = {}
        for path in Path("/proc").glob("[0-9]*"):
            with suppress(OSError):
                words = (path / "cmdline").read_text(errors="replace").split("\0")[:-1]
                if words[-2:-1] == ["--worker"] and str(self.socket) in words:
                    workers[int(words[-1].split("-")[0])] = int(path.name)
        return workers

    def signal_worker(self, client_id: int, signal_number: signal.Signals) -> None:
        """Returns when the worker has ended or stopped, for SIGKILL and SIGSTOP."""
        worker_id = self.list_workers()[client_id]
        os.kill(worker_id, signal_number)

        def get_state() -> str:
            with suppress(OSError):
                return Path(f"/proc/{worker_id}/stat").read_text().rpartition(") ")[2][0]
            return "Z"

        if expected_state := {signal.SIGKILL: "Z", signal.SIGSTOP: "T"}.get(signal_number):
            wait_until(lambda: get_state() == expected_state, f"the worker's state {expected_state}")

    def expect_guest(self, *arguments: str) -> None:
        run_program(AGENT, "expect", "--directory", self.directory, *arguments)

    def kill_processes(self) -> None:
        self.kill_listener()
        for worker_id in self.list_workers().values():
            with suppress(ProcessLookupError):
                os.kill(worker_id, signal.SIGKILL)
