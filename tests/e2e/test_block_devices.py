"""A set on loop devices, with 512-byte and 4 KiB sectors mixed."""

from pathlib import Path

import pytest

from harness import MIB, check_logs, run_ecvol, run_program, verify_pattern, wait_until, write_pattern
from loop_set import LoopSet


@pytest.fixture
def loop_set(work_directory):
    """A running 4+2 set whose volume `volume` starts with pattern 1."""
    devices = LoopSet(work_directory)
    try:
        devices.attach_devices()
        run_ecvol("format", "--data", 4, "--parity", 2, "--force", *devices.names[:6])
        devices.start_controller(devices.names[:6])
        devices.wait_for_state("healthy")
        write_pattern(devices.create_volume("volume", "32MiB"), 1)
        yield devices
    finally:
        devices.delete_nodes()
    check_logs(work_directory.glob("*.log"))


def test_rebuild_onto_a_used_device_leaves_consistent_parity(loop_set):
    uri = f"{loop_set.uri}/volume"
    loop_set.run_admin("disk", "offline", 2)
    write_pattern(uri, 2, 5 * MIB + 512)
    loop_set.run_admin("disk", "replace", "--force", 2, loop_set.names[6])
    loop_set.finish_rebuild()
    loop_set.stop_controller()
    members = [*loop_set.names[:2], *loop_set.names[3:]]
    run_ecvol("check", *members)

    for name in members[:2]:
        name.unlink()
    loop_set.start_controller(members)
    loop_set.wait_for_state("degraded")
    verify_pattern(f"{loop_set.uri}/volume", 2, 5 * MIB + 512)
    run_program("qemu-io", "-f", "raw", "-c", "read -P 1 6M 2M", "-c", "read -P 0 8M 24M", f"{loop_set.uri}/volume")


@pytest.mark.parametrize("name_format", ["device{}", "renamed{}"])
def test_members_are_found_by_uuid_after_their_names_change(loop_set, name_format):
    loop_set.processes[0].kill()
    loop_set.processes[0].wait()
    devices = [name.readlink() for name in loop_set.names[:6]]
    for name in loop_set.names[:6]:
        name.unlink()
    new_names = [loop_set.directory / name_format.format((index + 1) % 6) for index in range(6)]
    for name, device in zip(new_names, devices):
        name.symlink_to(device)
    loop_set.start_controller(sorted(new_names))
    loop_set.wait_for_state("healthy")
    assert [Path(member["address"]) for member in loop_set.get_status()["members"]] == new_names
    verify_pattern(f"{loop_set.uri}/volume", 1)


def test_devices_are_exclusive_until_the_controller_ends(loop_set):
    result = run_ecvol("format", "--data", 4, "--parity", 2, "--force", *loop_set.names[:6], expected_status=1)
    assert str(loop_set.directory) in result.stderr
    loop_set.start_controller(loop_set.names[:6])
    assert loop_set.get_status()["state"] == "standby"
    write_pattern(f"{loop_set.controllers[0]['uri']}/volume", 3)
    loop_set.processes[0].kill()
    loop_set.wait_for_state("healthy")
    verify_pattern(f"{loop_set.uri}/volume", 3)


def test_spare_device_is_held_until_it_is_removed(loop_set):
    spare = loop_set.names[6]
    loop_set.run_admin("disk", "add-spare", "--force", spare)
    assert "in use" in run_program("/sbin/mkfs.ext4", "-q", spare, expected_status=1).stderr
    assert len(loop_set.run_admin("disk", "list").stdout.splitlines()) == 1 + 7
    loop_set.run_admin("disk", "remove-spare", spare)
    wait_until(lambda: run_program("/sbin/mkfs.ext4", "-q", spare, expected_status=None).returncode == 0, "mkfs")
