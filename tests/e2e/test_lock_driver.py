"""The lock driver and the hook, called as libvirt calls them. test_vm_recipes.py runs both under libvirt."""

import ctypes
import signal
import subprocess
import sys
import uuid
from urllib.parse import urlsplit

import pytest

from agent import LOCK_DRIVER, NbdError
from harness import BIN_DIRECTORY, REPOSITORY, wait_until

GUEST_UUID = "11111111-2222-3333-4444-5555555555ab"
VOLUME_NAMES = ("root", "data")
CREATE_INDEX, FREE_INDEX, ACQUIRE_INDEX, INQUIRE_INDEX = 2, 3, 5, 7  # Of the driver's functions.


class Parameter(ctypes.Structure):
    _fields_ = (("type", ctypes.c_int), ("key", ctypes.c_char_p), ("value", ctypes.c_ubyte * 16))


class Migration:
    def __init__(self, cluster, start_agent, start_client):
        self.start_client = start_client
        self.agents = [start_agent(cluster), start_agent(cluster)]
        self.source = self.start_guest(self.agents[0])

    def start_guest(self, agent, *arguments):
        guest = self.start_client(agent.get_uri(VOLUME_NAMES[0]), "-uuid", GUEST_UUID, *arguments)
        return guest.connect(agent.get_uri(VOLUME_NAMES[1]))

    def start_destination(self):
        self.agents[1].expect_guest(GUEST_UUID)
        return self.start_guest(self.agents[1], "-incoming", "defer")

    def call_driver(self, function_index, argument_types, *arguments):
        # The functions follow two unsigned integers.
        functions = (ctypes.c_void_p * 9).in_dll(ctypes.CDLL(str(LOCK_DRIVER)), "virLockDriverImpl")[1:]
        manager = (ctypes.c_void_p * 2)()
        values = {b"uuid": uuid.UUID(GUEST_UUID).bytes, b"pid": self.source.process.pid.to_bytes(4, sys.byteorder)}
        parameters = (Parameter * 2)(*(Parameter(0, key, tuple(value)) for key, value in values.items()))

        def call_function(index, types, *function_arguments):
            function_type = ctypes.CFUNCTYPE(ctypes.c_int, ctypes.c_void_p, *types)
            return function_type(functions[index])(manager, *function_arguments)

        call_function(CREATE_INDEX, (ctypes.c_uint, ctypes.c_size_t, ctypes.c_void_p, ctypes.c_uint),
                      0, 2, parameters, 0)
        result = call_function(function_index, argument_types, *arguments)
        call_function(FREE_INDEX, ())
        return result

    def inquire_state(self):
        state = ctypes.c_char_p()
        assert self.call_driver(INQUIRE_INDEX, (ctypes.c_void_p, ctypes.c_uint), ctypes.byref(state), 0) == 0
        return state.value

    def try_resume_source(self):
        argument_types = (ctypes.c_void_p, ctypes.c_uint, ctypes.c_int, ctypes.c_void_p)
        return self.call_driver(ACQUIRE_INDEX, argument_types, None, 0, 0, None) == 0


@pytest.fixture(params=["--single-writer", "--shared"])
def migration(request, cluster, start_agent, start_client, work_directory, monkeypatch):
    for name in VOLUME_NAMES:
        cluster.run_admin("volume", "create", name, "--size", "8MiB", request.param)
    migration = Migration(cluster, start_agent, start_client)
    (work_directory / "agent.toml").write_text(f"[sockets.default]\ncontrollers = ['{urlsplit(cluster.uri).netloc}']\n")
    monkeypatch.setenv("ECVOL_AGENT_CONFIG", str(work_directory / "agent.toml"))
    monkeypatch.setenv("ECVOL_AGENT_DIRECTORY", str(migration.agents[0].directory))
    monkeypatch.setenv("PATH", str(BIN_DIRECTORY), prepend=":")
    return migration


@pytest.mark.parametrize("has_worker", [True, False])
def test_resumed_source_revokes_its_destination(migration, has_worker):
    assert migration.inquire_state() == b"ecvol"
    destination = migration.start_destination()
    assert destination.read_values() == [0]
    if not has_worker:
        migration.agents[0].signal_worker(migration.source.process.pid, signal.SIGKILL)
    assert migration.try_resume_source()
    for index, name in enumerate(VOLUME_NAMES):
        migration.source.connect(migration.agents[0].get_uri(name)).write_value(1)
        with pytest.raises(NbdError, match="EPERM"):
            destination.evaluate(f"connections[{index}].pread(1, 0)")


@pytest.mark.parametrize("written_index", [0, 1])
def test_source_is_not_resumed_after_a_write_of_its_destination(migration, written_index):
    assert migration.inquire_state() == b"ecvol"
    destination = migration.start_destination()
    destination.evaluate(f"connections[{written_index}].pwrite(bytes(4096), 0)")
    assert not migration.try_resume_source() and not migration.try_resume_source()
    destination.evaluate(f"connections[{1 - written_index}].pwrite(bytes(4096), 0)")


def test_guest_is_resumed_without_a_controller_unless_a_migration_has_begun(cluster, migration):
    assert migration.inquire_state() == b"ecvol" and migration.try_resume_source()
    cluster.run_verb("kill", "controller")
    assert migration.try_resume_source()


def test_closed_volume_does_not_prevent_a_resume(cluster, migration):
    assert migration.inquire_state() == b"ecvol"
    cluster.run_admin("volume", "evict", "data")
    assert not migration.try_resume_source()
    migration.source.disconnect()
    wait_until(migration.try_resume_source, "the release of the closed volume")


def test_driver_has_no_state_for_a_guest_that_it_cannot_protect(migration, work_directory):
    (work_directory / "agent.toml").rename(work_directory / "other.toml")
    assert migration.inquire_state() is None and migration.try_resume_source()
    (work_directory / "other.toml").rename(work_directory / "agent.toml")
    # A worker of release 5.0.0 has no record.
    [record_path] = migration.agents[0].directory.glob("default.sock.workers/*.json")
    record_path.unlink()
    assert migration.inquire_state() is None and migration.try_resume_source()


@pytest.mark.parametrize("job, lock_state, uses_volume, is_admitted", [
    ("async='migration in' phase='prepare' flags='0x119'", "", True, False),
    ("async='migration in' phase='prepare' flags='0x119'", "other", True, False),
    ("async='migration in' phase='prepare' flags='0x119'", "ecvol", True, True),
    ("async='migration in' phase='prepare' flags='0x139'", "", True, True),
    ("async='migration in' phase='prepare' flags='0x119'", "", False, True),
    ("async='start' flags='0x0'", "", True, True)])
def test_hook_admits_a_migration_with_the_lock_driver_or_suspend(work_directory, job, lock_state, uses_volume,
                                                                 is_admitted):
    (work_directory / f"incoming.{GUEST_UUID}{'.1-1' if uses_volume else ''}").touch()
    (work_directory / "vm 1.xml").write_text(
        "<domstatus>\n" + (f"  <lockstate>{lock_state}</lockstate>\n" if lock_state else "")
        + f"  <job type='none' {job} asyncStarted='1'>\n  </job>\n</domstatus>\n")
    result = subprocess.run([REPOSITORY / "packaging/agent/libvirt-hook", "vm 1", "started", "begin", "-"],
                            input=f"<domain>\n  <uuid>{GUEST_UUID}</uuid>\n", capture_output=True, text=True,
                            env={"PATH": f"{BIN_DIRECTORY}:/usr/bin", "ECVOL_AGENT_DIRECTORY": work_directory,
                                 "ECVOL_LIBVIRT_STATE_DIRECTORY": work_directory}, check=False)
    assert (result.returncode == 0) == is_admitted and ("--suspend" in result.stderr) != is_admitted
