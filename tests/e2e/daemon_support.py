"""Utilities for the tests of ecvold and ecvol."""

import http.client
import json
import os
import subprocess
from collections.abc import Callable, Iterator
from contextlib import closing, contextmanager
from pathlib import Path
from typing import Any

from harness import BIN_DIRECTORY, CRASH_PATTERN, Cluster, run_ecvol, wait_until


def fetch_url(base_url: str, path: str, method: str = "GET") -> tuple[int, str]:
    """Returns the HTTP status and the body."""
    with closing(http.client.HTTPConnection(base_url.removeprefix("http://"), timeout=30)) as connection:
        connection.request(method, path)
        response = connection.getresponse()
        return response.status, response.read().decode()


def run_json(cluster: Cluster, *arguments: object, **keywords: Any) -> Any:
    return json.loads(cluster.run_admin(*arguments, "--json", **keywords).stdout)


def list_event_types(cluster: Cluster) -> list[str]:
    return [event["type"] for event in run_json(cluster, "events")]


def start_configured_cluster(start_cluster: Callable[..., Cluster], path: Path, text: str,
                             *arguments: object) -> Cluster:
    path.write_text(text)
    return start_cluster(f"--controller-argument=--config={path}", *arguments)


@contextmanager
def run_daemon(socket_path: Path, *arguments: object, port: int | None = 0,
               **variables: str) -> Iterator[subprocess.Popen[bytes]]:
    """Runs ecvold on `port` or a free one, with `variables` in its environment, once its admin socket answers.

    A `port` of None leaves the address to `arguments`.
    """
    log_path = socket_path.with_suffix(".log")
    listen_arguments = () if port is None else ("--listen", f"127.0.0.1:{port}")
    command = [BIN_DIRECTORY / "ecvold", *listen_arguments, "--socket", socket_path, *arguments]
    with log_path.open("ab") as log:
        process = subprocess.Popen([str(word) for word in command], stderr=log, env=os.environ | variables)

    def is_answering() -> bool:
        assert process.poll() is None
        return run_ecvol("--socket", socket_path, "status", expected_status=None).returncode == 0

    try:
        wait_until(is_answering, "the admin socket")
        yield process
    finally:
        process.kill()
        process.wait()
        print(log_path.read_text())
    assert not CRASH_PATTERN.search(log_path.read_text())
