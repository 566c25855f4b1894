"""Drives with two device nodes, like dual-port drives without multipathing."""

import os
import signal
import stat
from contextlib import suppress

import pytest

from harness import check_logs, run_ecvol, run_program, verify_pattern, wait_until, write_pattern
from loop_set import LoopSet


@pytest.fixture
def loop_set(work_directory):
    """A stopped 4+2 set that has run on the first paths."""
    devices = LoopSet(work_directory)
    try:
        devices.attach_devices()
        run_ecvol("format", "--data", 4, "--parity", 2, "--force", *devices.names[:6])
        devices.start_controller(devices.names[:6])
        devices.wait_for_state("healthy")
        write_pattern(devices.create_volume("volume", "32MiB"), 1)
        devices.stop_controller()
        yield devices
    finally:
        devices.delete_nodes()
    check_logs(work_directory.glob("*.log"))


def is_waiting_for_previous_path(loop_set):
    member = loop_set.get_status()["members"][0]
    assert not member["is_reachable"]
    return "previous path" in member["reason"]


def attach_copies(loop_set):
    copies = [loop_set.directory / f"copy{index}" for index in range(6)]
    for original, copy in zip(loop_set.names, copies):
        run_program("cp", "--sparse=always", original.with_suffix(".img"), copy.with_suffix(".img"))
        loop_set.attach_device(copy, copy.with_suffix(".img"), 512)
    return copies


def try_open_exclusively(path):
    with suppress(OSError):
        return os.open(path, os.O_RDONLY | os.O_EXCL)


def test_member_uses_no_second_path_while_the_first_may_hold_writes(loop_set):
    second_path = loop_set.directory / "second_path"
    loop_set.attach_device(second_path, loop_set.names[0].with_suffix(".img"), 512)
    # The helper of a controller that has ended holds a path like this, until the drive has completed its writes.
    descriptor = os.open(loop_set.names[0], os.O_RDONLY | os.O_EXCL)
    try:
        loop_set.start_controller([second_path, *loop_set.names[1:6]])
        wait_until(lambda: loop_set.get_status()["state"] in ("healthy", "degraded"), "the takeover")
        write_pattern(f"{loop_set.uri}/volume", 2)
        loop_set.run_admin("disk", "online", 0, second_path, expected_status=None)
        wait_until(lambda: is_waiting_for_previous_path(loop_set), "an attempt on the second path")
    finally:
        os.close(descriptor)
    loop_set.wait_for_state("healthy")
    verify_pattern(f"{loop_set.uri}/volume", 2)


def test_member_follows_no_link_to_a_second_path_while_the_first_may_hold_writes(loop_set):
    link = loop_set.names[0]
    first_path = link.resolve()
    loop_set.start_controller(loop_set.names[:6])
    loop_set.wait_for_state("healthy")
    loop_set.run_admin("disk", "offline", 0)
    descriptor = wait_until(lambda: try_open_exclusively(first_path), "the release of the first path")
    try:
        link.unlink()
        loop_set.attach_device(link, link.with_suffix(".img"), 512)
        loop_set.run_admin("disk", "online", 0, expected_status=None)
        wait_until(lambda: is_waiting_for_previous_path(loop_set), "an attempt on the second path")
    finally:
        os.close(descriptor)
    loop_set.wait_for_state("healthy")
    verify_pattern(f"{loop_set.uri}/volume", 1)


def test_new_controller_follows_no_link_to_a_second_path_while_the_first_may_hold_writes(loop_set):
    link = loop_set.names[0]
    descriptor = os.open(link, os.O_RDONLY | os.O_EXCL)
    try:
        link.unlink()
        loop_set.attach_device(link, link.with_suffix(".img"), 512)
        loop_set.start_controller(loop_set.names[:6])
        wait_until(lambda: loop_set.get_status()["state"] in ("healthy", "degraded"), "the takeover")
        wait_until(lambda: is_waiting_for_previous_path(loop_set), "an attempt on the second path")
    finally:
        os.close(descriptor)
    loop_set.wait_for_state("healthy")
    verify_pattern(f"{loop_set.uri}/volume", 1)


def test_set_starts_on_stable_links_after_its_recorded_names_are_permuted(loop_set):
    names = loop_set.names[:6]
    devices = [name.resolve() for name in names]
    stable_links = [name.with_suffix(".link") for name in names]
    for link, device in zip(stable_links, devices):
        link.symlink_to(device)
    loop_set.start_controller(stable_links)
    loop_set.wait_for_state("healthy")
    loop_set.stop_controller()
    for index, device in enumerate(devices):
        names[index - 1].unlink()
        names[index - 1].symlink_to(device)
    (loop_set.directory / "controller1.members.json").rename(loop_set.directory / "controller2.members.json")
    loop_set.start_controller(stable_links)
    loop_set.wait_for_state("healthy")
    verify_pattern(f"{loop_set.uri}/volume", 1)


def test_member_joins_if_an_inaccessible_device_has_its_previous_name(loop_set):
    name, new_name = loop_set.names[0], loop_set.directory / "new_name"
    name.rename(new_name)
    os.mknod(name, stat.S_IFBLK, loop_set.names[6].stat().st_rdev)
    loop_set.start_controller([new_name, *loop_set.names[1:6]],
                              ["setpriv", "--inh-caps=-all", "--bounding-set=-dac_override,-dac_read_search"])
    loop_set.wait_for_state("healthy")
    verify_pattern(f"{loop_set.uri}/volume", 1)


def test_member_joins_while_an_adopted_copy_holds_its_previous_name(loop_set):
    name, new_name = loop_set.names[0], loop_set.directory / "new_name"
    copies = attach_copies(loop_set)
    run_ecvol("adopt", *copies)
    name.rename(new_name)
    copies[0].rename(name)
    # The copy's controller would hold the device like this.
    loop_set.descriptors.append(os.open(name, os.O_RDONLY | os.O_EXCL))
    loop_set.start_controller([new_name, *loop_set.names[1:6]])
    loop_set.wait_for_state("healthy")
    verify_pattern(f"{loop_set.uri}/volume", 1)


def test_force_overwrites_no_disk_through_a_second_path_while_the_first_may_hold_writes(loop_set):
    second_path = loop_set.directory / "second_path"
    loop_set.attach_device(second_path, loop_set.names[0].with_suffix(".img"), 512)
    descriptor = os.open(loop_set.names[0], os.O_RDONLY | os.O_EXCL)
    try:
        result = run_ecvol("format", "--data", 4, "--parity", 2, "--force", second_path, *loop_set.names[1:6],
                           expected_status=None)
        assert result.returncode != 0 and "previous path" in result.stderr
        loop_set.start_controller(loop_set.names[:6])
        loop_set.wait_for_state("degraded")
        result = loop_set.run_admin("disk", "replace", 0, second_path, "--force", expected_status=None)
        assert result.returncode != 0 and "previous path" in result.stderr
        loop_set.run_admin("disk", "offline", 0)
    finally:
        os.close(descriptor)
    wait_until(lambda: loop_set.run_admin("disk", "replace", 0, second_path, "--force",
                                          expected_status=None).returncode == 0, "the release of the first path")
    loop_set.wait_for_state("healthy")
    verify_pattern(f"{loop_set.uri}/volume", 1)


def test_force_overwrites_older_copies_of_running_members(loop_set):
    copies = attach_copies(loop_set)
    loop_set.start_controller(loop_set.names[:6])
    loop_set.wait_for_state("healthy")
    run_ecvol("format", "--data", 4, "--parity", 2, "--force", *copies)


def test_controller_on_second_paths_waits_until_a_paused_controller_has_ended(loop_set):
    second_paths = [loop_set.directory / f"second_path{index}" for index in range(6)]
    for name, second_path in zip(loop_set.names, second_paths):
        loop_set.attach_device(second_path, name.with_suffix(".img"), 512)
    loop_set.start_controller(loop_set.names[:6])
    loop_set.wait_for_state("healthy")
    first_controller = loop_set.processes[-1]
    first_controller.send_signal(signal.SIGSTOP)
    for name, second_path in zip(loop_set.names, second_paths):
        second_path.rename(name)
    loop_set.start_controller(loop_set.names[:6])
    wait_until(lambda: "previous path" in loop_set.get_status()["reason"], "a refused takeover")
    assert not loop_set.get_status()["is_active"]
    first_controller.kill()
    loop_set.wait_for_state("healthy")
    verify_pattern(f"{loop_set.uri}/volume", 1)
