"""A QEMU guest with systemd and hot-pluggable NVMe drives, each of which is backed by an ecvol-disk process."""

import json
import os
import socket
import subprocess
from pathlib import Path
from typing import Any

from guest import Guest
from harness import BIN_DIRECTORY, MIB, find_free_port, run_program, wait_until

DRIVE_SIZE = 256 * MIB
SLOT_COUNT = 14
# The guest's logs go to the second serial port. Every other clock than the TSC is an emulated device, and slow to read.
KERNEL_ARGUMENTS = ("root=LABEL=root rw net.ifnames=0 console=ttyS1 loglevel=5 systemd.journald.forward_to_console=1 "
                    "systemd.mask=serial-getty@ttyS1.service tsc=reliable mitigations=off")


def get_drive_path(index: int) -> str:
    return f"/dev/disk/by-id/nvme-QEMU_NVMe_Ctrl_drive{index}"


def describe_nvme_device(index: int) -> dict[str, Any]:
    """Even drives are 512e and odd ones 4Kn. mdts=5 limits a transfer to 128 KiB."""
    return {"driver": "nvme", "id": f"nvme{index}", "bus": f"slot{index}", "drive": f"drive{index}",
            "serial": f"drive{index}", "mdts": 5, "logical_block_size": (512, 4096)[index % 2],
            "physical_block_size": 4096}


def describe_protected_drive(index: int) -> list[dict[str, Any]]:
    """A controller and its namespace, with protection information of type 1, 2 or 3.

    The first six drives have it in extended LBAs, and the others in a separate buffer.
    """
    controller = describe_nvme_device(index)
    namespace = {key: controller.pop(key) for key in ("drive", "logical_block_size", "physical_block_size")}
    return [controller, {"driver": "nvme-ns", "bus": controller["id"], "ms": 8, "mset": int(index < 6),
                         "pi": 1 + index % 3, **namespace}]


class DriveServer:
    def __init__(self, directory: Path, index: int) -> None:
        self.port = find_free_port()
        self.control_path = directory / f"drive{index}.sock"
        self.process = subprocess.Popen(
            [BIN_DIRECTORY / "ecvol-disk", "--file", directory / f"drive{index}.img", "--size", str(DRIVE_SIZE),
             "--listen", f"127.0.0.1:{self.port}", "--control", self.control_path, "--poll", "0"],
            stderr=subprocess.DEVNULL)

    def send_command(self, *words: object, expected_status: int | None = 0) -> subprocess.CompletedProcess[str]:
        return run_program(BIN_DIRECTORY / "ecvol-disk", "control", self.control_path, *words,
                           expected_status=expected_status)

    def wait_until_ready(self) -> None:
        wait_until(lambda: self.send_command("status", expected_status=None).returncode == 0, "ecvol-disk")

    def stop_process(self) -> None:
        self.process.kill()
        self.process.wait()


class NvmeGuest(Guest):
    """Starts with the first `plugged_count` drives. /dev/vdb is a tar archive of the package.

    The guest cannot open connections. `nbd_address` on this machine's loopback interface leads to its port 10809.
    """

    def __init__(self, directory: Path, servers: list[DriveServer], plugged_count: int,
                 has_protection_information: bool) -> None:
        image_directory = Path(os.environ["ECVOL_NVME_GUEST"])
        package = Path(os.environ["ECVOL_PACKAGE"])
        archive_path = directory / "package.tar"
        run_program("tar", "--create", "--file", archive_path, "--directory", package.parent, package.name)
        self.nbd_address = f"127.0.0.1:{find_free_port()}"
        self.monitor_path = directory / "qmp.sock"
        arguments = [
            "-machine", "q35", "-accel", os.environ.get("ECVOL_QEMU_ACCELERATOR", "tcg"), "-cpu", "Westmere",
            "-smp", "4", "-m", "4096", "-global", "ICH9-LPC.acpi-pci-hotplug-with-bridge-support=off",
            "-kernel", f"{image_directory}/vmlinuz", "-initrd", f"{image_directory}/initrd.img",
            "-append", KERNEL_ARGUMENTS,
            "-qmp", f"unix:{self.monitor_path},server=on,wait=off",
            "-nic", f"user,model=virtio-net-pci,restrict=on,hostfwd=tcp:{self.nbd_address}-10.0.2.15:10809",
            "-drive", f"if=virtio,format=raw,snapshot=on,file={image_directory}/root.img",
            "-drive", f"if=virtio,format=raw,readonly=on,file={archive_path}"]
        for index, server in enumerate(servers):
            server.wait_until_ready()
            arguments += ["-device", f"pcie-root-port,id=slot{index},chassis=1,slot={index + 1}",
                          "-blockdev", f"driver=nbd,node-name=drive{index},discard=unmap,server.type=inet,"
                          f"server.host=127.0.0.1,server.port={server.port},export=reserve/foreground/1"]
            if index < plugged_count:
                devices = (describe_protected_drive(index) if has_protection_information
                           else [describe_nvme_device(index)])
                arguments += [word for device in devices for word in ("-device", json.dumps(device))]
        super().__init__(directory / "guest", arguments)

    def send_monitor_command(self, name: str, **arguments: Any) -> None:
        with socket.socket(socket.AF_UNIX) as connection, connection.makefile("rw") as stream:
            connection.connect(str(self.monitor_path))
            for request in [{"execute": "qmp_capabilities"}, {"execute": name, "arguments": arguments}]:
                print(json.dumps(request), file=stream, flush=True)
                reply = next(message for message in map(json.loads, stream) if message.keys() & {"return", "error"})
                assert "return" in reply, f"{name}: {reply}"

    def set_iops_limit(self, index: int, iops: int) -> None:
        """Zero removes the limit."""
        self.send_monitor_command("block_set_io_throttle", id=f"nvme{index}", iops=iops, iops_rd=0, iops_wr=0, bps=0,
                                  bps_rd=0, bps_wr=0)

    def plug_drive(self, index: int) -> None:
        self.send_monitor_command("device_add", **describe_nvme_device(index))
        self.run_command(f"udevadm wait --timeout 120 {get_drive_path(index)}")

    def unplug_drive(self, index: int) -> None:
        self.send_monitor_command("device_del", id=f"nvme{index}")
        self.run_command(f"timeout 120 sh -c 'while test -e {get_drive_path(index)}; do sleep 0.2; done'")
