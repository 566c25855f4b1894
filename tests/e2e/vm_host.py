"""VM hosts on one machine, which run the commands of the pages in PAGE_NAMES. They need root.

Each is a libvirt session daemon in a mount namespace, where its agents and the shipped hook have their installed paths.
"""

import os
import random
import re
import shlex
import shutil
import subprocess
import uuid
from collections.abc import Iterator
from contextlib import ExitStack, contextmanager
from pathlib import Path
from urllib.parse import urlsplit

from agent import AGENT, Agent, format_controller_arguments
from harness import BIN_DIRECTORY, REPOSITORY, Cluster, check_logs, run_program, wait_until

PAGE_NAMES = ("vm-hosts.md", "snapshots.md", "backups.md", "clones.md", "images.md")
DOMAIN = """<domain type='qemu'>
  <name>vm1</name>
  <uuid>{uuid}</uuid>
  <memory unit='MiB'>512</memory>
  <os><type arch='x86_64' machine='pc'>hvm</type><boot dev='hd'/><boot dev='cdrom'/></os>
  <features><acpi/></features>
  <devices><disk type='file' device='cdrom'><target dev='hdc' bus='ide'/></disk>{devices}</devices>
</domain>
"""


def read_sections() -> dict[str, str]:
    """Returns the commands of those pages by heading."""
    text = "".join((REPOSITORY / "docs" / name).read_text() for name in PAGE_NAMES)
    parts = re.split(r"^## (.*)\n", text, flags=re.MULTILINE)
    return {heading: "".join(re.findall(r"```sh\n(.*?)```", body, re.DOTALL))
            for heading, body in zip(parts[1::2], parts[2::2])}


SECTIONS = read_sections()
FUNCTIONS = "set -o pipefail\n" + "".join(
    re.findall(r"^\w+\(\) \{(?:[^\n]*; }\n|.*?^}\n)", "".join(SECTIONS.values()), re.DOTALL | re.MULTILINE))


class VmHost:
    """The guide's commands run in the parent of `directory`, which all hosts share."""

    def __init__(self, directory: Path, clusters: list[Cluster], stack: ExitStack) -> None:
        self.directory, self.home = directory, directory.with_suffix(".home")
        self.agents = []
        for name, cluster in zip(("default", "other"), clusters):
            arguments = ["--socket-mode=0666", *format_controller_arguments(cluster)]
            self.agents.append(Agent(directory, arguments, name=name))
            stack.callback(self.agents[-1].kill_processes)
        directory.chmod(0o777)
        for name in ("libvirt", "etc/hooks/qemu.d", "bin"):
            (self.home / name).mkdir(parents=True)
        shutil.copy(REPOSITORY / "packaging/agent/libvirt-hook", self.home / "etc/hooks/qemu.d/ecvol")
        shutil.copy(AGENT, self.home / "bin")
        (self.home / "libvirt/libvirtd.conf").write_text(f'host_uuid = "{uuid.uuid4()}"\n')
        # The daemons of parallel tests would all choose the first port of the default range.
        (self.home / "libvirt/qemu.conf").write_text(
            f'stdio_handler = "file"\nmax_core = 0\nmigration_port_min = {random.randrange(22000, 32000)}\n')
        run_program("chown", "-R", "nobody", self.home)
        variables = {key: str(self.home) for key in ("HOME", "XDG_CONFIG_HOME", "XDG_RUNTIME_DIR", "XDG_CACHE_HOME")}
        # As root, libvirtd would be the machine's system daemon.
        self.daemon = subprocess.Popen(
            ["unshare", "--mount", "sh", "-ec", f"mount -t tmpfs tmpfs /run; mkdir /run/ecvol-agent /run/libvirt; "
             f"ln -s {self.home}/libvirt/qemu/run /run/libvirt/qemu; "
             f"mount --bind {directory} /run/ecvol-agent; mount --bind {self.home}/etc /etc/libvirt; "
             "exec setpriv --reuid nobody --regid nogroup --clear-groups /usr/sbin/libvirtd"],
            env=variables | {"PATH": f"{self.home}/bin:/usr/bin"}, cwd=self.home)
        stack.callback(self.stop_daemon)
        wait_until((self.home / "libvirt/libvirt-sock").exists, "libvirtd")
        self.uri = f"qemu+unix:///session?socket={self.home}/libvirt/libvirt-sock"
        self.variables = {"PATH": f"{BIN_DIRECTORY}:{os.environ['PATH']}", "LIBVIRT_DEFAULT_URI": self.uri,
                          "ECVOL_SOCKET": clusters[0].socket, "OTHER_SOCKET": clusters[-1].socket}

    def stop_daemon(self) -> None:
        run_program("virsh", "--connect", self.uri, "destroy", "vm1", expected_status=None)
        self.daemon.terminate()
        self.daemon.wait()

    def try_commands(self, commands: str) -> subprocess.CompletedProcess[str]:
        """Runs them with bash's default options. The umask lets libvirtd write to new directories."""
        script = f"cd {shlex.quote(str(self.directory.parent))}; umask 0\n{FUNCTIONS}{commands}"
        return subprocess.run(["nsenter", "--mount", f"--target={self.daemon.pid}", "bash", "-c", script],
                              env=self.variables, stdout=subprocess.PIPE, stderr=subprocess.STDOUT, text=True,
                              timeout=600, check=False)

    def run_commands(self, commands: str) -> str:
        result = self.try_commands(commands)
        assert result.returncode == 0, f"{commands}\nexited with {result.returncode}:\n{result.stdout}"
        return result.stdout.strip()

    def run_section(self, heading: str) -> str:
        return self.run_commands(SECTIONS[heading])

    def get_guest_state(self) -> str:
        return self.run_commands("virsh domstate vm1")

    def get_guest_process_id(self) -> int:
        return int((self.home / "libvirt/qemu/run/vm1.pid").read_text())

    def copy_secret(self) -> None:
        """Defines the secret that the section on encryption has created on another host."""
        self.run_commands("virsh secret-define private.xml && virsh secret-set-value --plain --file private.key "
                          "$(grep -Eo '[-0-9a-f]{36}' private.xml)")


@contextmanager
def run_vm_hosts(directory: Path, clusters: list[Cluster], devices: str = "") -> Iterator[list[VmHost]]:
    """Starts host1 and host2, which are each other's OTHER_HOST, and writes vm1.xml."""
    directory.chmod(0o777)
    (directory / "vm1.xml").write_text(DOMAIN.format(uuid=uuid.uuid4(), devices=devices))
    with ExitStack() as stack:
        hosts = [VmHost(directory / name, clusters, stack) for name in ("host1", "host2")]
        for host, other_host in zip(hosts, reversed(hosts)):
            host.variables |= {"OTHER_HOST": other_host.uri,
                               "OTHER_HOST_ADDRESS": str(urlsplit(clusters[0].uri).hostname)}
        yield hosts
    check_logs(directory.glob("host?/*.log"))
