"""Long-running clients and proxies for the tests of connections."""

import shlex
import subprocess
from collections.abc import Iterator, Sequence
from contextlib import contextmanager
from pathlib import Path
from typing import Any
from urllib.parse import urlsplit

from harness import REPOSITORY, wait_until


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


@contextmanager
def run_haproxy(port: int, controllers: Sequence[dict[str, Any]], *arguments: object,
                prefix: Sequence[object] = ()) -> Iterator[subprocess.Popen[bytes]]:
    """Runs packaging/haproxy.cfg on `port` in front of two controllers."""
    variables = [f"ECVOL_LISTEN=127.0.0.1:{port}"]
    for index, controller in enumerate(controllers):
        variables += [f"ECVOL_NBD_{index}={urlsplit(controller['uri']).netloc}",
                      f"ECVOL_HTTP_{index}={urlsplit(controller['http_url']).netloc}"]
    # -n lowers maxconn to what any user's descriptor limit allows.
    command = [*prefix, "env", *variables, "haproxy", "-db", "-n", 64, "-f", REPOSITORY / "packaging/haproxy.cfg"]
    with subprocess.Popen([str(word) for word in (*command, *arguments)]) as process:
        try:
            yield process
        finally:
            process.kill()
