"""Clients, and the commands that show and admit them. The volume is db."""

import shlex
import subprocess
from collections.abc import Sequence
from pathlib import Path
from typing import Any

from daemon_support import run_json
from harness import BIN_DIRECTORY, Cluster, run_program, wait_until

HOSTS = ("127.0.0.2", "127.0.0.3")


def show_volume(cluster: Cluster, *arguments: object) -> Any:
    return run_json(cluster, "volume", "show", "db", *arguments)


def attach_manually(cluster: Cluster, label: str = "vm1", address: str = "127.0.0.1") -> str:
    """Returns the URI of the attachment."""
    return str(run_json(cluster, "volume", "attach", "db", "--label", label, "--address", address)["uri"])


def wait_for_connection_count(cluster: Cluster, count: int) -> None:
    wait_until(lambda: show_volume(cluster)["open_count"] == count, f"{count} connections")


def restart_controller(cluster: Cluster) -> None:
    cluster.run_verb("restart", "controller")
    cluster.wait_for_state("healthy")


def set_disk_latency(cluster: Cluster, latency: str) -> None:
    for disk in cluster.disks[:6]:
        run_program(BIN_DIRECTORY / "ecvol-disk", "control", disk["socket"], "latency", latency)


def get_block_device(volume: dict[str, Any]) -> str:
    """Returns the value of -blockdev in the output of `ecvol volume show --json`."""
    words = shlex.split(volume["qemu_arguments"].replace("\\\n", ""))
    return words[words.index("-blockdev") + 1]


class QemuClient:
    """A qemu-io process. Like a virtual machine, it begins by reading the disk's first block."""

    def __init__(self, block_device: str, output_path: Path, prefix: Sequence[object] = (),
                 arguments: Sequence[str] = ()) -> None:
        self.block_device, self.output_path = block_device, output_path
        with output_path.open("w") as output:
            self.process = subprocess.Popen([*map(str, prefix), "qemu-io", *arguments, "--image-opts", block_device],
                                            stdin=subprocess.PIPE, stdout=output, stderr=output, bufsize=0)
        self.prompt_count = 1
        self.output_offset = 0
        assert self.is_successful("read 0 4k")

    def send_command(self, command: str) -> None:
        self.output_offset = self.output_path.stat().st_size
        assert self.process.stdin is not None
        self.process.stdin.write(command.encode() + b"\n")
        self.prompt_count += 1

    def wait_for_result(self) -> bool:
        wait_until(lambda: self.output_path.read_text().count("qemu-io>") == self.prompt_count, "qemu-io's reply")
        return "failed" not in self.output_path.read_text()[self.output_offset:]

    def is_successful(self, command: str) -> bool:
        self.send_command(command)
        return self.wait_for_result()

    def write_value(self, value: int) -> bool:
        return self.is_successful(f"write -P {value} 0 4k")

    def quit(self) -> None:
        self.process.communicate(b"quit\n", timeout=60)
