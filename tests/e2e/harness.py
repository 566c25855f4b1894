"""Runs the built programs, and wraps `ecvol cluster`."""

import json
import os
import re
import socket
import subprocess
import time
from collections.abc import Callable, Iterable, Iterator
from pathlib import Path
from typing import Any

REPOSITORY = Path(__file__).resolve().parents[2]
BIN_DIRECTORY = Path(os.environ.get("ECVOL_BIN_DIR", REPOSITORY / "build/release/bin")).resolve()
MIB = 1024 * 1024
SLOW_REBUILD_RATE = "256KiB"
# An argument of `ecvol cluster up` that keeps the rate of start_slow_rebuild() across controller restarts.
SLOW_REBUILD = f"--controller-argument=--set=pacer.max_bytes_per_second={SLOW_REBUILD_RATE}"
# A worker's few CPUs would give most roles one thread, which hides the races between threads of one role.
SEVERAL_THREADS = [f"--controller-argument=--set=resources.{role}_thread_count=3"
                   for role in ("foreground", "destage", "rebuild")]
CRASH_PATTERN = re.compile(r"Sanitizer|runtime error:|check failed|terminate called", re.IGNORECASE)
PORT_LOCKS: list[socket.socket] = []
# Debian leaves sfdisk and other tools that also work without root out of an ordinary user's PATH.
os.environ["PATH"] += ":/usr/sbin"


def run_program(*command: object, expected_status: int | None = 0,
                timeout: float = 300) -> subprocess.CompletedProcess[str]:
    """Runs `command` and asserts its exit status, unless `expected_status` is None."""
    result = subprocess.run([str(word) for word in command], capture_output=True, text=True, timeout=timeout)
    # A summary of failures has only the first line.
    assert expected_status in (None, result.returncode), (
        f"{Path(result.args[0]).name} exited with {result.returncode} and stderr={result.stderr[-200:]!r}: "
        f"{result.args[1:]}\n{result.stdout}{result.stderr}")
    return result


def run_ecvol(*arguments: object, **keywords: Any) -> subprocess.CompletedProcess[str]:
    return run_program(BIN_DIRECTORY / "ecvol", *arguments, **keywords)


def wait_until(predicate: Callable[[], Any], description: str, timeout: float = 60) -> Any:
    """Returns the first true result of `predicate`."""
    deadline = time.monotonic() + timeout
    while not (result := predicate()):
        assert time.monotonic() < deadline, f"timeout after {timeout} s waiting for {description}"
        time.sleep(0.05)
    return result


def find_free_port() -> int:
    """Returns a port that no other test gets while this process lives.

    The range is below the ephemeral ports and those of `ecvol cluster up`. The lock is an abstract socket, which has
    the same scope as the port: the network namespace.
    """
    for port in range(12000, 20000):
        lock = socket.socket(socket.AF_UNIX)
        try:
            lock.bind(f"\0ecvol-test-port-{port}")
            socket.create_server(("127.0.0.1", port)).close()
        except OSError:
            lock.close()
            continue
        PORT_LOCKS.append(lock)
        return port
    raise AssertionError("no port from 12000 to 19999 is free")


def format_log_excerpt(text: str) -> str:
    """Returns the crash report in a log, or else its end."""
    crash = CRASH_PATTERN.search(text)
    return text[max(crash.start() - 2000, 0):][:24000] if crash else text[-4000:]


def read_logs(paths: Iterable[Path]) -> dict[Path, str]:
    return {path: path.read_text(errors="replace") for path in sorted(paths)}


def check_logs(paths: Iterable[Path]) -> None:
    """Fails if a log has a crash report."""
    reports = [f"--- {path}\n{format_log_excerpt(text)}" for path, text in read_logs(paths).items()
               if CRASH_PATTERN.search(text)]
    assert not reports, "\n".join(reports)


def find_logs(directory: Path) -> Iterator[Path]:
    """Skips mount points, whose file system may be frozen or have lost its server."""
    for parent, directory_names, file_names in os.walk(directory):
        directory_names[:] = [name for name in directory_names if not os.path.ismount(Path(parent, name))]
        yield from (path for name in file_names if name.endswith(".log") and (path := Path(parent, name)).is_file())


class Cluster:
    """A set of local processes. `disks` and `controllers` hold the nodes of `ecvol cluster up --json`."""

    def __init__(self, directory: Path) -> None:
        self.directory = directory
        self.disks: list[dict[str, Any]] = []
        self.controllers: list[dict[str, Any]] = []
        self.socket = ""  # `socket` and `uri` belong to the controller that the other methods address.
        self.uri = ""

    def start_nodes(self, *arguments: object, data: object = 4, parity: object = 2,
                    disk_size: object = "256MiB") -> None:
        result = run_ecvol("cluster", "up", self.directory, "--json", "--data", data, "--parity", parity,
                           "--disk-size", disk_size, *SEVERAL_THREADS, *arguments)
        description = json.loads(result.stdout)
        self.disks, self.controllers = description["disks"], description["controllers"]
        self.select_controller(0)

    def delete_nodes(self) -> None:
        if (self.directory / "cluster.json").exists():
            self.run_verb("down", "--delete")

    def select_controller(self, index: int) -> None:
        self.socket, self.uri = self.controllers[index]["socket"], self.controllers[index]["uri"]

    def run_verb(self, verb: str, *arguments: object, **keywords: Any) -> subprocess.CompletedProcess[str]:
        """Runs `ecvol cluster VERB DIRECTORY ARGUMENT...`."""
        return run_ecvol("cluster", verb, self.directory, *arguments, **keywords)

    def run_admin(self, *arguments: object, **keywords: Any) -> subprocess.CompletedProcess[str]:
        """Runs `ecvol --socket SOCKET ARGUMENT...`."""
        return run_ecvol("--socket", self.socket, *arguments, **keywords)

    def delete_members_file(self) -> None:
        """Lets the stopped controller serve another set."""
        Path(self.socket).with_suffix(".members.json").unlink()

    def get_status(self) -> dict[str, Any]:
        return json.loads(self.run_admin("status", "--json").stdout)

    def wait_for_state(self, state: str) -> None:
        wait_until(lambda: self.get_status()["state"] == state, f"state={state}")

    def create_volume(self, name: str, size: object) -> str:
        """Returns the volume's URI."""
        self.run_admin("volume", "create", name, "--size", size)
        return f"{self.uri}/{name}"

    def start_slow_rebuild(self, index: int, disk_uri: str) -> int:
        """Replaces a member at a rate that keeps it rebuilding for minutes. Returns its first checkpoint above zero."""
        self.run_admin("rebuild", "set", "--cap", SLOW_REBUILD_RATE)
        self.run_admin("disk", "replace", index, disk_uri)
        return wait_until(lambda: self.get_status()["members"][index]["rebuild"]["checkpoint_bytes"], "a checkpoint")

    def finish_rebuild(self) -> None:
        self.run_admin("rebuild", "set", "--cap", 0)
        self.run_admin("rebuild", "wait", "--timeout", 240)

    def empty_cache(self) -> None:
        """Restarts the controller after its destage, so that later reads come from the disks.

        Returns when the replay's writes have ended, and each member that was in sync is in sync again.
        """
        def list_synchronized_members(status: dict[str, Any]) -> set[int]:
            return {member["index"] for member in status["members"] if member["state"] == "in_sync"}

        def has_recovered() -> bool:
            status = self.get_status()
            return (status["state"] not in ("standby", "recovering") and status["destage_backlog_bytes"] == 0
                    and list_synchronized_members(status) >= expected_members)

        wait_until(lambda: self.get_status()["destage_backlog_bytes"] == 0, "an empty destage backlog")
        expected_members = list_synchronized_members(self.get_status())
        self.run_verb("restart", "controller")
        wait_until(has_recovered, "the recovery")

    def check_parity(self) -> None:
        """Stops the controllers cleanly and runs `ecvol check`."""
        addresses = [member["address"] for member in self.get_status()["members"]]
        for controller in reversed(self.controllers):
            self.run_verb("stop", controller["name"])
        run_ecvol("check", *addresses)


class NamespaceCluster(Cluster):
    """The admin sockets are files, so only the programs that use TCP have to enter the namespace."""

    def __init__(self, directory: Path, process_id: int) -> None:
        super().__init__(directory)
        self.prefix = ["nsenter", "--target", process_id, "--user", "--net", "--preserve-credentials"]

    def run_in_namespace(self, *command: object) -> subprocess.CompletedProcess[str]:
        return run_program(*self.prefix, *command)

    def start_in_namespace(self, *arguments: object) -> None:
        self.run_in_namespace("/sbin/ip", "link", "set", "lo", "up", "mtu", 9000)
        result = self.run_in_namespace(BIN_DIRECTORY / "ecvol", "cluster", "up", self.directory, "--json",
                                       "--disk-size", "128MiB", *arguments)
        description = json.loads(result.stdout)
        self.disks, self.controllers = description["disks"], description["controllers"]
        self.select_controller(0)


def write_pattern(uri: str, value: int, size: int = 8 * MIB) -> None:
    run_program("qemu-io", "-f", "raw", "-c", f"write -P {value} 0 {size}", uri)


def verify_pattern(uri: str, value: int, size: int = 8 * MIB) -> None:
    run_program("qemu-io", "-f", "raw", "-c", f"read -P {value} 0 {size}", uri)
