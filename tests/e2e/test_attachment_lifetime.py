"""A running process keeps its attachment through other connections, other machines and short faults."""

import os
import signal
import threading
import uuid
from pathlib import Path

import pytest

from agent import Agent, format_controller_arguments
from daemon_support import run_json
from harness import MIB, run_program, wait_until
from raw_client import RawClient

GUEST_UUID = str(uuid.UUID(int=0xabc))
GUEST = ("-uuid", GUEST_UUID)


def list_holders(cluster, name="db"):
    return [entry["pid"] for entry in run_json(cluster, "volume", "show", name)["attachments"]]


@pytest.mark.parametrize("has_reconnected", [False, True])
def test_only_the_reconnection_ends_the_attachment_of_a_lost_connection(cluster, agent, start_client, has_reconnected):
    for name in ("db", "other"):
        cluster.create_volume(name, "8MiB")
    guest = start_client(agent.get_uri("db"), *GUEST)
    agent.signal_worker(guest.process.pid, signal.SIGKILL)
    guest.connect(agent.get_uri("db")).read_values()
    if has_reconnected:
        guest.write_value(1)
    guest.disconnect()
    # A worker runs the operations of one set in order.
    guest.connect(agent.get_uri("other"))
    assert list_holders(cluster) == ([] if has_reconnected else [guest.process.pid])


@pytest.mark.parametrize("is_same_machine", [True, False])
def test_entry_of_another_boot_is_swept_only_by_the_machine_that_had_it(cluster, agent, start_client, work_directory,
                                                                        is_same_machine):
    boot_id_path = work_directory / "boot_id"
    boot_id_path.write_text(f"{uuid.uuid4()}\n")
    prefix = ("unshare", "--map-root-user", "--mount", "sh", "-c",
              'mount --bind "$0" /proc/sys/kernel/random/boot_id && exec "$@"', boot_id_path)
    if run_program(*prefix, "true", expected_status=None).returncode != 0:
        pytest.skip("mount namespaces are unavailable")
    cluster.create_volume("db", "8MiB")
    guest = start_client(agent.get_uri("db"), *GUEST)
    if is_same_machine:
        agent.kill_processes()
    directory = agent.directory if is_same_machine else work_directory / "twin"
    second_agent = Agent(directory, [*format_controller_arguments(cluster), "--host-name", "host1"], prefix)
    try:
        if is_same_machine:
            wait_until(lambda: not list_holders(cluster), "the sweep")
        else:
            wait_until(lambda: "is from none of its boots" in second_agent.log_path.read_text(), "the sweep")
            guest.write_value(1)
            assert list_holders(cluster) == [guest.process.pid]
    finally:
        second_agent.kill_processes()


@pytest.mark.parametrize("fault, recovery, nodes", [
    ("pause", "resume", ["controller0"]), ("kill", "restart", ["controller0"]),
    ("pause", "resume", ["disk0", "disk1"])])
def test_short_fault_only_delays_the_first_write_of_a_destination(start_cluster, start_agent, start_client, fault,
                                                                  recovery, nodes):
    # The fault is short in relation to this timeout, however slow the machine is.
    cluster = start_cluster("--controller-argument=--set=engine.io_timeout=60s", data=2, parity=1)
    cluster.create_volume("db", "8MiB")
    agent = start_agent(cluster)
    start_client(agent.get_uri("db"), *GUEST).write_value(1)
    agent.expect_guest(GUEST_UUID)
    destination = start_client(agent.get_uri("db"), *GUEST, "-incoming", "defer")
    for node in nodes:
        cluster.run_verb(fault, node)
    cookie = destination.start_write(2)
    timer = threading.Timer(1.5, lambda: [cluster.run_verb(recovery, node) for node in nodes])
    timer.start()
    try:
        destination.wait_for_request(cookie)
    finally:
        timer.join()
    assert destination.read_values() == [2]
    attachments = run_json(cluster, "volume", "show", "db")["attachments"]
    assert [entry["state"] for entry in attachments] == ["revoked", "active"]


def test_idle_reader_of_a_snapshot_gets_keepalives(cluster):
    """Their answers tell the controller that it has a client, so that no standby takes over."""
    uri = cluster.create_volume("db", MIB)
    cluster.run_admin("snapshot", "create", "daily", "db")
    reader = RawClient(f"{uri}/daily")
    reader_port = reader.socket.getsockname()[1]

    def has_keepalive_timer():
        rows = (line.split() for line in Path("/proc/net/tcp").read_text().splitlines())
        timers = [row[5].split(":") for row in rows if row[2].endswith(f":{reader_port:04X}")]
        return any(kind == "02" and int(ticks, 16) <= os.sysconf("SC_CLK_TCK") for kind, ticks in timers)

    wait_until(has_keepalive_timer, "a keepalive within one second", timeout=5)
