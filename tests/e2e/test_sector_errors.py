"""A local drive that returns EIO for some sectors, which is how Linux reports an error that it does not classify."""

import os
import subprocess

import pytest

from harness import MIB, check_logs, run_ecvol, run_program, verify_pattern, wait_until, write_pattern
from loop_set import LoopSet
from nvme_guest import DriveServer

BLOCK_SIZE = 4096
VOLUME_SIZE = 16 * MIB


class SectorErrorSet(LoopSet):
    """Member 0 is a loop device on a FUSE file that `server` serves, so its media errors arrive as EIO."""

    def __init__(self, directory):
        super().__init__(directory)
        self.server = DriveServer(directory, 0)
        self.mount_path = self.names[0].with_suffix(".img")
        self.mount = None

    def create_backing_file(self, path):
        if path != self.mount_path:
            path.touch()
            os.truncate(path, 128 * MIB)
            return
        self.server.wait_until_ready()
        path.touch()
        pid_path = path.with_suffix(".mounted")
        uri = f"nbd://127.0.0.1:{self.server.port}"
        self.mount = mount = subprocess.Popen(["nbdfuse", "--pidfile", pid_path, path, uri])
        wait_until(lambda: pid_path.exists() or mount.poll() is not None, "nbdfuse")
        if not pid_path.exists():
            pytest.skip("FUSE is unavailable")

    def delete_nodes(self):
        super().delete_nodes()
        if self.mount:
            run_program("umount", "--lazy", self.mount_path, expected_status=None)
            self.mount.kill()
            self.mount.wait()
        self.server.stop_process()


@pytest.fixture
def drive_set(work_directory):
    if os.geteuid() != 0:
        pytest.skip("loop devices and mounts need root")
    devices = SectorErrorSet(work_directory)
    try:
        devices.attach_devices()
        run_ecvol("format", "--data", 4, "--parity", 2, *devices.names[:6])
        devices.start_controller(devices.names[:6])
        devices.wait_for_state("healthy")
        yield devices
    finally:
        devices.delete_nodes()
    check_logs(work_directory.glob("*.log"))


def test_eio_for_one_block_is_a_media_error_and_is_repaired(drive_set, work_directory):
    write_pattern(drive_set.create_volume("volume", VOLUME_SIZE), 1, VOLUME_SIZE)
    drive_set.stop_controller()
    with (work_directory / "drive0.img").open("rb") as file:
        offset = file.read(64 * MIB).rindex(b"\1" * BLOCK_SIZE)
    drive_set.server.send_command("media-error", offset, BLOCK_SIZE)
    with drive_set.mount_path.open("rb") as file:
        os.posix_fadvise(file.fileno(), 0, 0, os.POSIX_FADV_DONTNEED)
    drive_set.start_controller(drive_set.names[:6])
    drive_set.wait_for_state("healthy")
    drive_set.run_admin("scrub", "start")
    wait_until(lambda: drive_set.get_status()["scrub"]["completed_count"] == 1, "the end of the scrub")
    status = drive_set.get_status()
    assert status["members"][0]["disconnect_count"] == 0
    assert status["members"][0]["media_error_count"] > 0
    assert status["scrub"]["repaired_block_count"] > 0
    verify_pattern(f"{drive_set.uri}/volume", 1, VOLUME_SIZE)
