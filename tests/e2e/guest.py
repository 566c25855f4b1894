"""QEMU guests whose serial console runs guest-shell."""

import re
import subprocess
from collections.abc import Sequence
from pathlib import Path
from urllib.parse import urlsplit

from harness import wait_until

NBD_PROXY_HOST = "10.0.2.100"
STATUS_PATTERN = re.compile(r"exit_status=(\d+)\n")


class Guest:
    def __init__(self, directory: Path, qemu_arguments: list[str], prefix: Sequence[str] = ()) -> None:
        directory.mkdir()
        self.console_path = directory / "console"
        self.second_serial_path = directory / "ttyS1"
        self.console_offset = 0
        command = [*prefix, "qemu-system-x86_64", "-nodefaults", "-display", "none", "-serial", "stdio",
                   "-serial", f"file:{self.second_serial_path}", *qemu_arguments]
        self.log_path = directory / "qemu.log"
        with self.console_path.open("wb") as console, self.log_path.open("wb") as log:
            self.process = subprocess.Popen(command, stdin=subprocess.PIPE, stdout=console, stderr=log, bufsize=0)

    def read_console(self) -> str:
        return self.console_path.read_text(errors="replace")

    def wait_for_command(self, description: str) -> str:
        """Returns the output of the running command, or of the boot, and asserts that it succeeded."""
        def find_status() -> re.Match[str] | None:
            assert self.process.poll() is None, f"QEMU ended:\n{self.read_console()}{self.log_path.read_text()}"
            return STATUS_PATTERN.search(self.read_console(), self.console_offset)

        match = wait_until(find_status, description, timeout=600)
        output = match.string[self.console_offset:match.start()].strip()
        self.console_offset = match.end()
        assert match[1] == "0", f"`{description}` exited with {match[1]}:\n{output}"
        return output

    def run_command(self, command: str) -> str:
        assert self.process.stdin is not None
        self.process.stdin.write(command.encode() + b"\n")
        return self.wait_for_command(command)

    def cut_power(self) -> None:
        if self.process.returncode is not None:
            return
        self.process.kill()
        self.process.communicate()


class VolumeGuest(Guest):
    """Boots from the first of `volume_uris`. Its network reaches only `controller_uri`, at NBD_PROXY_HOST."""

    def __init__(self, directory: Path, volume_uris: list[str], controller_uri: str) -> None:
        forward = f"tcp:{NBD_PROXY_HOST}:10809-cmd:socat STDIO TCP:{urlsplit(controller_uri).netloc}"
        arguments = ["-accel", "tcg", "-smp", "2", "-m", "1024", "-no-reboot",
                     "-nic", f"user,model=virtio-net-pci,restrict=on,guestfwd={forward}"]
        for uri in volume_uris:
            # I/O errors reach the guest, where the test notices them.
            arguments += ["-drive", f"if=virtio,format=raw,discard=unmap,werror=report,rerror=report,file={uri}"]
        super().__init__(directory, arguments)
