"""A pod of `ecvol cluster up --servers`, and a recorded load on it."""

import json
import signal
import subprocess
from collections.abc import Callable, Iterator, Sequence
from contextlib import contextmanager
from typing import Any

from agent import Agent
from harness import BIN_DIRECTORY, Cluster, run_ecvol, run_program, wait_until

BENCH = BIN_DIRECTORY / "ecvol-bench"


class Pod:
    """Set i has its members on the servers i, i + 1 and so on, and its controllers from server i - 1 on."""

    def __init__(self, start_cluster: Callable[..., Cluster], server_count: int, set_count: int, *settings: str,
                 extra_disk_count: int = 0, data: int = 3, parity: int = 2) -> None:
        arguments = [f"--controller-argument=--set={setting}" for setting in ("failback_delay=0", *settings)]
        self.cluster = start_cluster("--servers", server_count, "--sets", set_count, "--extra-disks", extra_disk_count,
                                     "--volatile-cache", *arguments, data=data, parity=parity, disk_size="128MiB")
        self.path = self.cluster.directory / "fleet.toml"
        self.wait_until_healthy()

    def run_command(self, *arguments: object, **keywords: Any) -> subprocess.CompletedProcess[str]:
        return run_ecvol("--fleet", self.path, *arguments, **keywords)

    def run_fleet(self, *arguments: object, timeout: str = "60s", **keywords: Any) -> subprocess.CompletedProcess[str]:
        """A set that is down delays the command by `timeout`."""
        return self.run_command("fleet", *arguments, "--timeout", timeout, **keywords)

    def read_json(self, *arguments: object, **keywords: Any) -> Any:
        return json.loads(self.run_fleet(*arguments, "--json", **keywords).stdout)

    def list_sets(self) -> list[dict[str, Any]]:
        return self.read_json("status", expected_status=None)

    def wait_until_healthy(self) -> None:
        wait_until(lambda: all(status["state"] == "healthy" for status in self.list_sets()), "healthy sets")

    def apply_to_controllers(self, verb: str, set_name: str) -> None:
        for controller in self.cluster.controllers:
            if controller["set"] == set_name:
                self.cluster.run_verb(verb, controller["name"])

    def count_log_lines(self, text: str) -> int:
        return sum(path.read_text().count(text) for path in self.cluster.directory.glob("controller*.log"))

    def wait_for_writes(self) -> None:
        """Returns when a client has written to every volume."""
        def count_written_volumes() -> int:
            result = self.run_fleet("volume", "top", "-n", 1, "--interval", "100ms", "--json")
            return sum(rates["write_iops"] > 0 for rates in json.loads(result.stdout))

        volume_count = len(self.read_json("volume", "list")["volumes"])
        wait_until(lambda: count_written_volumes() == volume_count, "writes to every volume")

    @contextmanager
    def record_load(self, agent: Agent, names: Sequence[str]) -> Iterator[None]:
        """Creates the volumes. At the end it checks that no request has failed or got a wrong answer."""
        for index, name in enumerate(names):
            self.run_fleet("volume", "create", name, "--size", "8MiB", "--set", f"set{index}")
        path = self.cluster.directory.with_suffix(".history")
        with subprocess.Popen([BENCH, "history", "record", path, "--address", agent.socket, "--volume", ",".join(names),
                               "--duration", "1h", "--stall-interval", "0", "--read-back"]) as recorder:
            try:
                self.wait_for_writes()
                yield
                self.wait_for_writes()
            finally:
                recorder.send_signal(signal.SIGTERM)
        assert recorder.returncode == 0
        # Limits for the replies would measure the test machine.
        run_program(BENCH, "history", "check", path, "--agent", "--within-parity", "--reply-timeout", "60s",
                    "--resume-timeout", "60s")
