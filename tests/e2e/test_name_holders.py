"""A client that has opened a volume by its name alone never reaches a later volume of that name (V6)."""

import os
import signal

import pytest

from agent import NbdError
from client_support import restart_controller, set_disk_latency, show_volume, wait_for_connection_count
from daemon_support import run_json
from harness import run_program, wait_until
from raw_client import RawClient


@pytest.fixture
def uri(cluster):
    return cluster.create_volume("db", "4MiB")


def connect_from_host(uri, host_index):
    return RawClient(uri, source_host=f"127.100.100.{100 + host_index}")


def check_that_name_stays_held(cluster):
    """The volume `db` has been renamed to `old`, and its connections are ending."""
    wait_until(lambda: run_json(cluster, "volume", "show", "old")["open_count"] == 0, "the closes")
    cluster.run_admin("volume", "delete", "old")
    with pytest.raises(ConnectionError):
        RawClient(cluster.create_volume("db", "4MiB"))


def test_client_of_the_new_name_stays_a_holder_when_one_of_the_former_name_ends(cluster):
    program = RawClient(cluster.create_volume("staging", "4MiB"))
    cluster.run_admin("volume", "rename", "staging", "db")
    idle_client = RawClient(f"{cluster.uri}/db")
    program.disconnect()
    restart_controller(cluster)
    cluster.run_admin("volume", "rename", "db", "db-old")
    uri = cluster.create_volume("db", "4MiB")
    assert "earlier volume named db" in run_program("qemu-img", "info", uri, expected_status=1).stderr
    idle_client.close()


def test_holder_is_stored_before_its_handshake_ends(cluster, uri):
    set_disk_latency(cluster, "300ms")
    cluster.create_volume("other", "4MiB")
    clients = [connect_from_host(uri, index) for index in range(2)]
    os.kill(cluster.controllers[0]["process_id"], signal.SIGKILL)
    set_disk_latency(cluster, "0ms")
    restart_controller(cluster)
    assert len(show_volume(cluster)["name_holders"]) == len(clients)


def test_outage_admits_only_the_stored_holders_of_a_name(cluster, uri):
    holder, identity_uri = connect_from_host(uri, 0), show_volume(cluster)["uri"]
    # A controller that reaches only p members soon refuses every connection.
    for disk in cluster.disks[:3]:
        cluster.run_verb("kill", disk["name"])
    cluster.wait_for_state("unavailable")
    assert "open db@" in run_program("qemu-img", "info", "-f", "raw", uri, expected_status=1).stderr
    clients = [holder, connect_from_host(uri, 0), RawClient(identity_uri)]
    cluster.run_verb("kill", "controller0")
    cluster.run_verb("up")
    cluster.wait_for_state("healthy")
    for client in clients:
        client.close()
    assert show_volume(cluster)["name_holders"] == ["127.100.100.100"]


def test_holder_beyond_the_space_of_the_list_never_reaches_a_later_volume(cluster, uri):
    clients = [connect_from_host(uri, index) for index in range(60)]
    restart_controller(cluster)
    cluster.run_admin("volume", "delete", "db")
    cluster.create_volume("db", "4MiB")
    for index in range(len(clients)):
        with pytest.raises(ConnectionError):
            connect_from_host(uri, index)
    cluster.run_admin("volume", "readmit", "db")
    assert connect_from_host(uri, 0).write_value(1) == 0


def test_full_list_of_former_holders_refuses_a_deletion_and_forgets_no_client(cluster):
    names = [str(index).ljust(64, "n") for index in range(6)]
    uris = [cluster.create_volume(name, "4KiB") for name in names]
    clients = [connect_from_host(uri, index) for uri in uris for index in range(9)]
    restart_controller(cluster)
    for client in clients:
        client.close()
    for name in names[:-1]:
        cluster.run_admin("volume", "delete", name)
    for arguments in (["delete", names[-1]], ["rename", names[-1], "other"]):
        assert "ecvol volume readmit" in cluster.run_admin("volume", *arguments, expected_status=1).stderr
    for client_name in run_json(cluster, "volume", "show", names[-1])["name_holders"]:
        cluster.run_admin("volume", "readmit", names[-1], "--client", client_name)
    cluster.run_admin("volume", "delete", names[-1])
    with pytest.raises(ConnectionError):
        connect_from_host(cluster.create_volume(names[0], "4KiB"), 0)


def test_proper_disconnect_after_a_rename_frees_the_name(cluster):
    program = RawClient(cluster.create_volume("staging", "4MiB"))
    cluster.run_admin("volume", "rename", "staging", "db")
    program.disconnect()
    wait_for_connection_count(cluster, 0)
    RawClient(cluster.create_volume("staging", "4MiB")).close()


@pytest.mark.parametrize("new_holders", [[], ["127.0.0.1"]])
def test_former_name_is_held_until_the_last_disconnect(cluster, new_holders):
    uri = cluster.create_volume("staging", "4MiB")
    programs = [RawClient(uri) for _ in range(2)]
    cluster.run_admin("volume", "rename", "staging", "db")
    cluster.create_volume("staging", "4MiB")
    clients_of_new_name = [RawClient(f"{cluster.uri}/db") for _ in new_holders]
    for program, connection_count in zip(programs, (1, 0)):
        with pytest.raises(ConnectionError):
            RawClient(uri)
        program.disconnect()
        wait_for_connection_count(cluster, connection_count + len(clients_of_new_name))
    wait_until(lambda: not run_json(cluster, "volume", "show", "staging")["former_name_holders"], "the removal")
    assert show_volume(cluster)["name_holders"] == new_holders


@pytest.mark.parametrize("disconnect_count", [0, 1])
def test_close_without_a_disconnect_command_keeps_the_former_name(cluster, uri, disconnect_count):
    guest, *programs = (RawClient(uri) for _ in range(1 + disconnect_count))
    cluster.run_admin("volume", "rename", "db", "old")
    guest.close()
    for program in programs:
        program.disconnect()
    check_that_name_stays_held(cluster)


@pytest.mark.parametrize("is_renamed_back", [False, True])
def test_disconnect_after_a_rename_keeps_a_holder_that_lost_its_connection(cluster, uri, is_renamed_back):
    idle_client = RawClient(uri)
    restart_controller(cluster)
    idle_client.close()
    if is_renamed_back:
        cluster.run_admin("volume", "rename", "db", "old")
        cluster.run_admin("volume", "rename", "old", "db")
    program = RawClient(uri)
    cluster.run_admin("volume", "rename", "db", "old")
    program.disconnect()
    check_that_name_stays_held(cluster)


@pytest.mark.parametrize("commands", [[("rename", "db", "old")], [("evict", "db"), ("delete", "db")]])
def test_process_whose_worker_is_killed_never_reaches_a_later_volume(cluster, uri, agent, start_client, commands):
    guest = start_client(agent.get_uri("db"))
    for command in commands:
        cluster.run_admin("volume", *command)
    cluster.create_volume("db", "4MiB")
    agent.signal_worker(guest.process.pid, signal.SIGKILL)
    with pytest.raises(NbdError, match="policy"):
        guest.connect(agent.get_uri("db"))
    assert show_volume(cluster)["attachments"] == []
    start_client(agent.get_uri("db")).write_value(1)


def test_detach_frees_the_former_name(cluster, uri, agent, start_client):
    guest = start_client(agent.get_uri("db"))
    cluster.run_admin("volume", "rename", "db", "old")
    cluster.create_volume("db", "4MiB")
    assert len(show_volume(cluster)["former_name_holders"]) == 1
    guest.kill()
    wait_until(lambda: not show_volume(cluster)["former_name_holders"], "the removal")
