"""Runs the commands in a page of docs/. qemu-storage-daemon replaces the guest, and socat replaces virsh."""

import os
import re
import shlex
import subprocess
from contextlib import contextmanager

from harness import BIN_DIRECTORY, REPOSITORY, run_program, wait_until

QMP_FUNCTION = """qmp() {
  coproc socat - unix-connect:qmp.sock
  local pid=$COPROC_PID input=${COPROC[0]} output=${COPROC[1]} reply
  echo '{"execute": "qmp_capabilities"}{"id": "reply", "execute": "'$1'"'"${2:+, \\"arguments\\": $2}}" >&$output
  reply=$(grep -m 1 '"id": "reply"' <&$input)
  kill $pid; wait $pid || true
  jq 'if .error then error else .return end' <<<"$reply"
}
"""


def read_sections(page_name: str) -> dict[str, str]:
    """Returns the page's commands by heading."""
    sections = re.split(r"^## (.*)\n", (REPOSITORY / "docs" / page_name).read_text(), flags=re.MULTILINE)
    return {heading: "".join(re.findall(r"```sh\n(.*?)```", text, re.DOTALL))
            for heading, text in zip(sections[1::2], sections[2::2])}


class Guide:
    """Runs each section in a new shell, which has the functions of both pages."""

    def __init__(self, directory, **variables):
        self.directory = directory
        self.variables = os.environ | {"PATH": f"{BIN_DIRECTORY}:{os.environ['PATH']}:/usr/sbin"} | variables
        self.tls_arguments = ["--object", variables["TLS_OBJECT"]] if variables.get("TLS_OBJECT") else []
        self.guest_disk = ["-f", "raw", f"nbd+unix:///disk0?socket={directory}/guest.sock"]
        self.sections = read_sections("images.md")
        functions = re.findall(r"^\w+\(\) \{.*?^}\n", "".join(self.sections.values()), re.DOTALL | re.MULTILINE)
        self.functions = read_sections("vm-hosts.md")["Shell functions"] + QMP_FUNCTION + "".join(functions)

    def run_commands(self, commands):
        return subprocess.run(["bash", "-euo", "pipefail", "-c", self.functions + commands], cwd=self.directory,
                              env=self.variables, check=True, timeout=120, stdout=subprocess.PIPE, text=True).stdout

    def run_section(self, heading):
        self.run_commands(self.sections.pop(heading))

    def read_block_devices(self, name):
        words = shlex.split((self.directory / f"{name}.arguments").read_text().replace("\\\n", ""))
        return [value for option, value in zip(words, words[1:]) if option == "-blockdev"]

    def run_requests(self, image_arguments, *requests):
        run_program("qemu-io", *self.tls_arguments, *image_arguments, *(f"--cmd={request}" for request in requests))

    def get_luks_arguments(self):
        return ["--object", f"secret,id=key0,file={self.directory}/private.key", "--image-opts",
                self.read_block_devices("private")[0]]

    @contextmanager
    def run_guest(self, *block_devices):
        """`guest_disk` is the guest's view of the node `disk0`."""
        process_id_path = self.directory / "daemon.pid"
        process_id_path.unlink(missing_ok=True)
        with subprocess.Popen(["qemu-storage-daemon", *self.tls_arguments,
                               *(f"--blockdev={block_device}" for block_device in block_devices),
                               "--nbd-server", "addr.type=unix,addr.path=guest.sock",
                               "--export", "nbd,id=guest,node-name=disk0,writable=on", "--pidfile", process_id_path,
                               "--chardev", "socket,id=qmp,path=qmp.sock,server=on,wait=off", "--monitor", "qmp"],
                              cwd=self.directory) as daemon:
            try:
                wait_until(process_id_path.exists, "qemu-storage-daemon")
                yield daemon
            finally:
                daemon.terminate()
