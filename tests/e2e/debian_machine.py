"""Emulated Debian 12 machines with systemd, which have the built packages in their working directory."""

import os
import shlex
import tarfile
import textwrap
from collections.abc import Sequence
from pathlib import Path

from guest import Guest
from harness import BIN_DIRECTORY, run_program

# A terminal passes at most 4,095 bytes in one line.
MAX_LINE_LENGTH = 3000
KERNEL_ARGUMENTS = ("root=/dev/disk/by-id/virtio-root rw console=ttyS0 net.ifnames=0 loglevel=1 systemd.show_status=0 "
                    "systemd.mask=libvirtd.service systemd.mask=libvirt-guests.service systemd.mask=apparmor.service")


def build_package_archive(directory: Path) -> Path:
    run_program("cpack", "-G", "DEB", "--config", BIN_DIRECTORY.parent / "CPackConfig.cmake", "-B", directory)
    with tarfile.open(directory / "packages.tar", "w") as archive:
        for package in directory.glob("*.deb"):
            archive.add(package, package.name)
    return directory / "packages.tar"


class DebianMachine:
    """Its files and its drives, /dev/disk/by-id/virtio-bay0 and so on, survive a power cut."""

    def __init__(self, directory: Path, package_archive: Path, address: str, nic: str, drive_count: int = 0,
                 prefix: Sequence[str] = ()) -> None:
        self.directory, self.name, self.address, self.prefix = directory, directory.name, address, prefix
        self.guests: list[Guest] = []
        directory.mkdir()
        image_directory = Path(os.environ["ECVOL_HOST_IMAGE"])
        run_program("qemu-img", "create", "-f", "qcow2", "-F", "raw", "-b", image_directory / "root.img",
                    directory / "root.qcow2")
        self.arguments = [
            "-accel", "tcg", "-cpu", "max", "-smp", "2", "-m", "4096", "-no-reboot",
            "-kernel", f"{image_directory}/vmlinuz", "-initrd", f"{image_directory}/initrd.img",
            "-append", f"{KERNEL_ARGUMENTS} systemd.hostname={self.name}",
            "-nic", f"{nic},model=virtio-net-pci"]
        self.add_drive("root", f"{directory}/root.qcow2,format=qcow2")
        self.add_drive("packages", f"{package_archive},format=raw,readonly=on")
        for index in range(drive_count):
            run_program("truncate", "--size=256M", directory / f"bay{index}")
            self.add_drive(f"bay{index}", f"{directory}/bay{index},format=raw,discard=unmap")

    def add_drive(self, serial: str, file: str) -> None:
        self.arguments += ["-drive", f"if=none,id={serial},file={file}",
                           "-device", f"virtio-blk-pci,drive={serial},serial={serial}"]

    def power_on(self) -> None:
        self.guests.append(Guest(self.directory / f"boot{len(self.guests)}", self.arguments, self.prefix))

    def wait_for_boot(self) -> None:
        self.guests[-1].wait_for_command("boot")
        if len(self.guests) > 1:
            return
        self.write_file("/etc/systemd/network/eth0.network",
                        f"[Match]\nName=eth0\n[Network]\nAddress={self.address}/24\nLinkLocalAddressing=no\n")
        self.run_command("systemctl enable --now systemd-networkd && tar -xf /dev/disk/by-id/virtio-packages")

    def run_command(self, command: str) -> str:
        return self.guests[-1].run_command(command)

    def wait_for_success(self, command: str) -> str:
        return self.run_command(f"timeout 300 bash -o pipefail -c {shlex.quote(f'until {command}; do sleep 1; done')}")

    def write_file(self, path: str, text: str) -> None:
        self.run_command(f"printf %b {shlex.quote(text.encode('unicode_escape').decode())} >{path}")

    def copy_files(self, destination: "DebianMachine", directory: str, names: str, destination_directory: str) -> None:
        for line in textwrap.wrap(self.run_command(f"tar -czC {directory} {names} | base64 --wrap=0"), MAX_LINE_LENGTH):
            destination.run_command(f"archive+={line}")
        destination.run_command(f"base64 -d <<<$archive | tar -xzC {destination_directory} && unset archive")

    def shut_down(self) -> None:
        self.run_command("systemd-run --quiet --on-active=1 --timer-property=AccuracySec=1 systemctl reboot")
        self.guests[-1].process.communicate(timeout=600)

    def cut_power(self) -> None:
        self.guests[-1].cut_power()
