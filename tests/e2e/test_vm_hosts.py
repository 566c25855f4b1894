"""Runs the commands of docs/vm-hosts.md with libvirt and a real Linux guest. Run through scripts/test-vm."""

import os
import re
import socket
import subprocess
import uuid
from typing import Any

import pytest

from daemon_support import run_json
from guide_support import read_sections
from harness import BIN_DIRECTORY, run_program, wait_until

pytestmark = pytest.mark.skipif("ECVOL_GUEST_IMAGE" not in os.environ, reason="run through scripts/test-vm")

DOMAIN = """<domain type='qemu'>
  <name>vm1</name>
  <uuid>{uuid}</uuid>
  <memory unit='MiB'>512</memory>
  <os><type arch='x86_64' machine='q35'>hvm</type><boot dev='hd'/><boot dev='cdrom'/></os>
  <features><acpi/></features>
  <devices>
    <disk type='file' device='cdrom'><target dev='sda' bus='sata'/></disk>
    <serial type='tcp'><source mode='connect' host='127.0.0.1' service='{port}'/><protocol type='raw'/></serial>
  </devices>
</domain>
"""
# As root, libvirtd would be the machine's system daemon.
NOBODY: dict[str, Any] = {"user": "nobody", "group": "nogroup"} if os.geteuid() == 0 else {}


def run_until_marker(send, stream, command):
    send(command)
    output = ""
    while not (match := re.search(r"exit_status=(\d+)", line := stream.readline())):
        assert line, f"`{command}` ended its shell:\n{output}"
        output += line
    assert match[1] == "0", f"`{command}` exited with {match[1]}:\n{output}"
    return output.strip()


class Console:
    """The serial console of guest-init. Each QEMU process connects to it."""

    def __init__(self):
        self.listener = socket.create_server(("127.0.0.1", 0))
        self.listener.settimeout(60)

    def accept_connection(self):
        self.connection = self.listener.accept()[0]
        self.connection.settimeout(600)
        self.stream = self.connection.makefile(errors="replace")

    def wait_for_boot(self):
        self.accept_connection()
        run_until_marker(lambda command: None, self.stream, "boot")

    def run_command(self, command):
        return run_until_marker(lambda text: self.connection.sendall(text.encode() + b"\n"), self.stream, command)


@pytest.fixture
def libvirt_uris(work_directory):
    """Two session daemons, which libvirt takes for two hosts."""
    work_directory.chmod(0o755)
    daemons, uris = [], []
    for name in ("host1", "host2"):
        home = work_directory / name
        (home / "libvirt").mkdir(parents=True)
        (home / "libvirt/libvirtd.conf").write_text(f'host_uuid = "{uuid.uuid4()}"\n')
        (home / "libvirt/qemu.conf").write_text('stdio_handler = "file"\nmax_core = 0\n')
        if NOBODY:
            run_program("chown", "-R", "nobody", home)
        variables = {key: str(home) for key in ("HOME", "XDG_CONFIG_HOME", "XDG_RUNTIME_DIR", "XDG_CACHE_HOME")}
        variables["PATH"] = "/usr/bin"
        daemons.append(subprocess.Popen(["/usr/sbin/libvirtd"], env=variables, cwd=home, **NOBODY))
        wait_until((home / "libvirt/libvirt-sock").exists, "libvirtd")
        uris.append(f"qemu+unix:///session?socket={home}/libvirt/libvirt-sock")
    yield uris
    for daemon, uri in zip(daemons, uris):
        run_program("virsh", "--connect", uri, "destroy", "vm1", expected_status=None)
        daemon.terminate()
        daemon.wait()


def test_guide_for_vm_hosts(start_cluster, work_directory, libvirt_uris):
    cluster, other_cluster = start_cluster(disk_size="4GiB"), start_cluster(disk_size="2GiB")
    console = Console()
    (work_directory / "vm1.xml").write_text(DOMAIN.format(uuid=uuid.uuid4(), port=console.listener.getsockname()[1]))
    run_program("qemu-img", "convert", "-f", "raw", "-O", "qcow2", os.environ["ECVOL_GUEST_IMAGE"],
                work_directory / "debian.qcow2")
    variables = {"PATH": f"{BIN_DIRECTORY}:{os.environ['PATH']}", "ECVOL_SOCKET": cluster.socket,
                 "OTHER_SOCKET": other_cluster.socket, "LIBVIRT_DEFAULT_URI": libvirt_uris[0],
                 "OTHER_HOST": libvirt_uris[1], "OTHER_HOST_ADDRESS": "127.0.0.1"}
    sections = read_sections("vm-hosts.md")
    with subprocess.Popen(["bash", "-euo", "pipefail"], cwd=work_directory, env=variables, text=True, bufsize=1,
                          stdin=subprocess.PIPE, stdout=subprocess.PIPE, stderr=subprocess.STDOUT) as shell:
        def run_on_host(commands):
            return run_until_marker(lambda text: print(text, "\necho exit_status=0", file=shell.stdin), shell.stdout,
                                    commands)

        def write_marker(name):
            console.run_command(f"echo {name} >>/markers && sync")

        run_on_host(sections.pop("Shell functions"))
        run_on_host(sections.pop("Provision from an image"))
        assert run_json(cluster, "volume", "list")[0]["allocated_bytes"] < 2**30
        run_on_host(sections.pop("Attach the volume"))
        console.wait_for_boot()
        assert console.run_command("cat /sys/block/vda/queue/physical_block_size") == "4096"
        cluster.run_verb("restart", "controller")
        write_marker("restarted")
        assert run_on_host("virsh domstate vm1") == "running"

        console.run_command("while dd if=/dev/urandom of=/load count=512 conv=fsync status=none; do sleep 0.2; done &")
        run_on_host(sections.pop("Grow a running guest's disk"))
        wait_until(lambda: console.run_command("blockdev --getsize64 /dev/vda") == str(3 * 2**30), "the new size")
        console.run_command("echo grown | dd of=/dev/vda bs=4096 seek=700000 conv=sync,fsync status=none")

        run_on_host(sections.pop("Back up a running guest"))
        run_on_host("qemu-img convert -O raw vm1-backup.qcow2 backup.img")
        assert "restarted" in run_on_host(f"/sbin/debugfs -R 'cat /markers' 'backup.img?offset={2**20}'")

        run_on_host(sections.pop("Migrate a running guest to another host"))
        console.accept_connection()
        write_marker("migrated")
        cluster.run_admin("volume", "set", "vm1-root", "--max-iops", 20000, "--max-bandwidth", "4GB",
                          "--identities", "alice,bob", "--read-only-identities", "backup")
        old_volume = run_json(cluster, "volume", "show", "vm1-root")
        run_on_host(sections.pop("Move a running guest's disk to another set"))
        assert not sections and run_json(cluster, "volume", "list") == []
        new_volume = run_json(other_cluster, "volume", "show", "vm1-root")
        for key in ("max_iops", "max_bytes_per_second", "identities", "is_protected", "is_single_writer"):
            assert old_volume[key] and new_volume[key] == old_volume[key], key
        write_marker("moved")
        console.run_command("kill -0 $!")

        run_on_host("virsh destroy vm1 && virsh start vm1")
        console.wait_for_boot()
        assert console.run_command("cat /markers").split() == ["restarted", "migrated", "moved"]
        assert console.run_command("dd if=/dev/vda bs=4096 skip=700000 count=1 status=none | head -n 1") == "grown"
