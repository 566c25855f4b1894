"""Runs ecvold on loop devices."""

import os
import subprocess

import pytest

from harness import BIN_DIRECTORY, MIB, Cluster, find_free_port, run_program, wait_until


def can_use_loop_devices():
    can_mount = run_program("unshare", "--mount", "true", expected_status=None).returncode == 0
    return can_mount and os.access("/dev/loop-control", os.W_OK)


needs_loop_devices = pytest.mark.skipif(not can_use_loop_devices(), reason="loop devices and mounts are unavailable")


class LoopSet(Cluster):
    """Six members and a blank disk. Each is addressed through a symbolic link, like the names in /dev/disk."""

    def __init__(self, directory):
        super().__init__(directory)
        self.names = [directory / f"device{index}" for index in range(7)]
        self.descriptors: list[int] = []
        self.processes: list[subprocess.Popen[bytes]] = []

    def create_backing_file(self, path):
        with path.open("wb") as file:
            file.seek(8 * MIB)
            file.write(b"\xa5" * 120 * MIB)  # A new volume must not expose it.

    def attach_devices(self):
        for index, name in enumerate(self.names):
            file_path = name.with_suffix(".img")
            self.create_backing_file(file_path)
            self.attach_device(name, file_path, (512, 4096)[index % 2])

    def attach_device(self, name, file_path, sector_size, *options):
        result = run_program("/sbin/losetup", "--find", "--show", "--sector-size", sector_size, *options, file_path,
                             expected_status=None)
        if result.returncode != 0:
            pytest.skip(f"loop devices are unavailable: {result.stderr}")
        name.symlink_to(result.stdout.strip())
        # Detaching an open device takes effect at its last close, so none outlives the test process.
        self.descriptors.append(os.open(name, os.O_RDONLY))
        run_program("/sbin/losetup", "--detach", result.stdout.strip())

    def start_controller(self, names, command_prefix=()):
        index, address = len(self.processes), f"127.0.0.1:{find_free_port()}"
        self.controllers.append({"socket": self.directory / f"controller{index}.sock", "uri": f"nbd://{address}"})
        self.select_controller(index)
        with (self.directory / f"controller{index}.log").open("wb") as log:
            command = [*command_prefix, BIN_DIRECTORY / "ecvold", "--listen", address, "--socket", self.socket, *names]
            self.processes.append(subprocess.Popen(command, stdout=log, stderr=log))
        wait_until(lambda: self.run_admin("status", expected_status=None).returncode == 0, "the admin socket")

    def stop_controller(self):
        self.processes[-1].terminate()
        assert self.processes[-1].wait(120) == 0

    def delete_nodes(self):
        for process in self.processes:
            process.kill()
            process.wait()
        for descriptor in self.descriptors:
            os.close(descriptor)
