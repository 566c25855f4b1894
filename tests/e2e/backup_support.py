"""Runs `snapshot backup`, interrupts it at a chosen request, and damages the blocks that it reads."""

import json
import re
import socket
import socketserver
import subprocess
import threading
from pathlib import Path
from typing import Any, Callable

from daemon_support import run_json
from harness import BIN_DIRECTORY, Cluster, wait_until

READ_ONLY_OPERATION = re.compile(r"status|.*/(show|list|check)")


def run_backup(source: Cluster, target: Cluster, *arguments: object, **keywords: Any) -> Any:
    return run_json(source, "snapshot", "backup", "--to", target.socket, *arguments, **keywords)


def list_backups(cluster: Cluster, volume_name: str) -> list[str]:
    return [entry["name"] for entry in run_json(cluster, "snapshot", "list")
            if entry["volume"] == volume_name and entry["origin"] and entry["state"] == "ready"]


def start_backup(source_socket: str, *arguments: object) -> subprocess.Popen[str]:
    command = [BIN_DIRECTORY / "ecvol", "--socket", source_socket, "snapshot", "backup", "--json", *arguments]
    return subprocess.Popen([str(word) for word in command], stdout=subprocess.PIPE, text=True)


def read_http_message(connection: socket.socket) -> bytes:
    """Returns less if the peer closes the connection."""
    with connection.makefile("rb") as stream:
        header = b""
        while not header.endswith(b"\r\n\r\n") and (line := stream.readline()):
            header += line
        length = re.search(rb"content-length: (\d+)", header, re.IGNORECASE)
        return header + stream.read(int(length[1]) if length else 0)


def run_observed_backup(source: Cluster, target: Cluster, handle_change: Callable[[str], bool],
                        *arguments: object) -> tuple[int, Any]:
    """Calls `handle_change` with each admin operation that has changed a set, before the command gets the response.

    The command is killed if that returns True. Returns the exit status, and the output unless it was killed.
    """
    is_started = threading.Event()
    errors: list[BaseException] = []

    def start_proxy(cluster: Cluster, path: Path) -> socketserver.UnixStreamServer:
        class Handler(socketserver.BaseRequestHandler):
            def handle(self) -> None:
                is_started.wait()
                request = read_http_message(self.request)
                with socket.socket(socket.AF_UNIX) as upstream:
                    upstream.connect(cluster.socket)
                    upstream.sendall(request)
                    response = read_http_message(upstream)
                operation = request.split()[1].decode().removeprefix("/v1/")
                try:
                    if not READ_ONLY_OPERATION.fullmatch(operation) and handle_change(operation):
                        process.kill()
                        return
                except BaseException as error:
                    errors.append(error)
                self.request.sendall(response)

        path.unlink(missing_ok=True)
        server = socketserver.UnixStreamServer(str(path), Handler)
        threading.Thread(target=server.serve_forever, args=(0.01,)).start()
        return server

    paths = [source.directory / "source.proxy", target.directory / "target.proxy"]
    servers = [start_proxy(cluster, path) for cluster, path in zip((source, target), paths)]
    try:
        process = start_backup(str(paths[0]), "--to", paths[1], *arguments)
        is_started.set()
        output = process.communicate()[0]
    finally:
        for server in servers:
            server.shutdown()
            server.server_close()
    assert errors == []
    return process.returncode, json.loads(output) if process.returncode >= 0 else None


def run_killed_backup(source: Cluster, target: Cluster, change_count: int, *arguments: object) -> tuple[int, Any]:
    """Kills the command after `change_count` changes, if it makes that many."""
    operations: list[str] = []

    def count_change(operation: str) -> bool:
        operations.append(operation)
        return len(operations) == change_count

    return run_observed_backup(source, target, count_change, *arguments)


def corrupt_block(cluster: Cluster, block: bytes) -> None:
    """Makes the row of the last stored copy of `block` undecodable in a set with two parity disks."""
    wait_until(lambda: cluster.get_status()["destage_backlog_bytes"] == 0, "an empty destage backlog")
    cluster.run_verb("down")
    paths = [cluster.directory / f"disk{index}.img" for index in range(6)]
    offsets = {path: path.read_bytes().rfind(block) for path in paths}
    paths.sort(key=lambda path: -offsets[path])
    assert offsets[paths[0]] > 0
    for index, path in enumerate(paths[:3]):
        with path.open("r+b") as image:
            image.seek(offsets[paths[0]])
            image.write(bytes([index + 1]) * len(block))
    cluster.run_verb("up")
