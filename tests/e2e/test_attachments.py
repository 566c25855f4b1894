"""Who may write to a volume, and the operator's commands for attachments."""

import errno
import itertools
import signal
import time
from concurrent.futures import ThreadPoolExecutor

import nbd
import pytest

from agent import NbdError
from client_support import (HOSTS, attach_manually, restart_controller, set_disk_latency, show_volume,
                            wait_for_connection_count)
from daemon_support import fetch_url, list_event_types, run_json, start_configured_cluster
from format_reader import SetReader
from harness import run_program, verify_pattern, wait_until
from raw_client import RawClient
from relay import Relay
from stored_set import read_images

GUEST_UUID = "00000000-0000-0000-0000-000000000abc"
GUEST = ("-uuid", GUEST_UUID)


@pytest.fixture
def uri(cluster):
    return cluster.create_volume("db", "4MiB")


@pytest.fixture
def start_destination(start_client):
    def start_expected_client(agent):
        agent.expect_guest(GUEST_UUID)
        return start_client(agent.get_uri("db"), *GUEST, "-incoming", "defer")

    return start_expected_client


def list_states(cluster):
    return [attachment["state"] for attachment in show_volume(cluster)["attachments"]]


def wait_for_states(cluster, *states):
    wait_until(lambda: list_states(cluster) == list(states), f"the attachments {states}")


def get_error(cluster, *arguments):
    return run_json(cluster, "volume", *arguments, expected_status=1)["error"]


def test_idle_guest_keeps_its_volume_through_a_restart(cluster, uri, agent, start_client):
    """The stopped worker does not reconnect, so the new controller knows the guest only from the catalog."""
    guest = start_client(agent.get_uri("db"), *GUEST)
    agent.signal_worker(guest.process.pid, signal.SIGSTOP)
    cluster.run_verb("kill", "controller")
    restart_controller(cluster)
    assert [(entry["host"], entry["pid"], entry["guest"], entry["is_connected"])
            for entry in show_volume(cluster)["attachments"]] == [("host1", guest.process.pid, GUEST_UUID, False)]
    error = get_error(cluster, "delete", "db")
    assert error["code"] == "FAILED_PRECONDITION"
    assert f"process {guest.process.pid} on host host1" in error["message"] and "volume evict db" in error["message"]
    assert RawClient(uri).write_value(1) == errno.EPERM
    assert "write_refused" in list_event_types(cluster)
    agent.signal_worker(guest.process.pid, signal.SIGCONT)
    guest.write_value(2)
    guest.kill()
    wait_for_states(cluster)
    cluster.run_admin("volume", "delete", "db")


def test_idle_destination_keeps_the_volume_after_its_source_has_ended(cluster, uri, agent, start_client,
                                                                      start_destination):
    source = start_client(agent.get_uri("db"), *GUEST)
    source.write_value(1)
    destination = start_destination(agent)
    source.kill()
    wait_for_states(cluster, "active")
    restart_controller(cluster)
    assert RawClient(uri).write_value(2) == errno.EPERM
    destination.write_value(3)


def test_guest_migrates_back_and_forth_after_cancelled_migrations(cluster, uri, start_agent, start_client,
                                                                  start_destination):
    agents = [start_agent(cluster) for _ in range(2)]
    guest = start_client(agents[0].get_uri("db"), *GUEST)
    for value, agent in enumerate([agents[1], agents[0], agents[0]]):
        start_destination(agent).kill()
        wait_for_states(cluster, "active")
        guest.write_value(value)
        source, guest = guest, start_destination(agent)
        restart_controller(cluster)
        guest.write_value(value + 1)
        with pytest.raises(NbdError, match="EPERM"):
            source.write_value(99)
        source.kill()
        wait_for_states(cluster, "active")
    verify_pattern(uri, 3, 4096)


def test_evicted_guest_neither_writes_nor_migrates(cluster, uri, start_agent, start_client, start_destination):
    agents = [start_agent(cluster) for _ in range(2)]
    outdated_guest = start_client(agents[0].get_uri("db"), *GUEST)
    cluster.run_admin("volume", "evict", "--host", "host1")
    guest = start_client(agents[1].get_uri("db"), *GUEST)
    guest.write_value(1)
    restart_controller(cluster)
    with pytest.raises(NbdError, match="EPERM"):
        outdated_guest.write_value(2)
    with pytest.raises(NbdError, match="policy"):
        start_destination(agents[0])
    assert guest.read_values() == [1] and list_states(cluster) == ["revoked", "active"]
    assert "client_refused" in list_event_types(cluster)


@pytest.mark.parametrize("event", ["migration", "exit", "killed_destination"])
def test_held_write_of_an_ended_process_never_lands(cluster, uri, agent, start_agent, start_client, start_destination,
                                                    event):
    with Relay(cluster.uri) as relay:
        far_agent = start_agent(None, "--controller", relay.address)
        if event == "killed_destination":
            guest = start_client(agent.get_uri("db"), *GUEST)
            ended_guest = start_destination(far_agent)
        else:
            ended_guest = start_client(far_agent.get_uri("db"), *GUEST)
            ended_guest.write_value(1)
        session = relay.hold_last_session()
        ended_guest.start_write(2)
        time.sleep(0.1)  # The worker forwards the write.
        far_agent.signal_worker(ended_guest.process.pid, signal.SIGSTOP)
        if event == "migration":
            guest = start_destination(agent)
        ended_guest.kill()
        if event == "exit":
            far_agent.signal_worker(ended_guest.process.pid, signal.SIGKILL)
            wait_for_states(cluster)
            guest = start_client(agent.get_uri("db"), *GUEST)
        guest.write_value(3)
        session.deliver_requests()
    assert guest.read_values() == [3]
    guest.write_value(4)


def test_host_is_evicted_and_detached_from_all_its_volumes(cluster, uri, start_agent, start_client):
    agents = [start_agent(cluster) for _ in range(2)]
    for name in ("log", "web"):
        cluster.create_volume(name, "4MiB")
    guest = start_client(agents[0].get_uri("db"), *GUEST).connect(agents[0].get_uri("log"))
    other_guest = start_client(agents[1].get_uri("web"))
    assert [volume["hosts"] for volume in run_json(cluster, "volume", "list")] == [["host1"], ["host1"], ["host2"]]
    for _ in range(2):
        evicted = run_json(cluster, "volume", "evict", "--host", "host1")["attachments"]
        assert sorted((entry["volume"], entry["state"]) for entry in evicted) == [("db", "revoked"), ("log", "revoked")]
    metrics = fetch_url(cluster.controllers[0]["http_url"], "/metrics")[1].splitlines()
    assert {'ecvol_volume_attachments{volume="db",state="revoked"} 1',
            'ecvol_volume_attachments{volume="web",state="active"} 1'} <= set(metrics)
    assert f"process {guest.process.pid} on host host1" in cluster.run_admin("volume", "show", "db").stdout
    for expected_count in (2, 0):
        assert len(run_json(cluster, "volume", "detach", "--host", "host1")["attachments"]) == expected_count
    with pytest.raises(NbdError, match="EPERM"):
        guest.write_value(1)
    other_guest.write_value(1)
    event_types = list_event_types(cluster)
    assert [event_types.count(f"attachment_{verb}") for verb in ("created", "revoked", "removed")] == [3, 2, 2]


def test_manual_attachment_admits_its_addresses_and_the_migration_to_an_agent(cluster, uri, agent, start_destination):
    manual_uri = attach_manually(cluster, "vm1", HOSTS[0])
    assert "--address 127.0.0.2,127.0.0.1" in run_program("qemu-img", "info", manual_uri, expected_status=1).stderr
    assert attach_manually(cluster, "vm1", f"{HOSTS[0]}, ::ffff:{HOSTS[1]}") == manual_uri
    for host in HOSTS:
        source = RawClient(manual_uri, source_host=host)
        assert source.write_value(1) == 0
    run_program("nbdinfo", "--list", cluster.uri)
    assert source.write_value(2) == 0
    destination = start_destination(agent)
    destination.write_value(3)
    with pytest.raises(ConnectionError):
        source.write_value(4)
    with pytest.raises(ConnectionError):
        RawClient(manual_uri, source_host=HOSTS[0])
    assert "revoked" in get_error(cluster, "attach", "db", "--label", "vm1", "--address", HOSTS[0])["message"]
    assert destination.read_values() == [3]


def test_commands_have_stable_error_codes(cluster, uri):
    attach_manually(cluster)
    for expected_code, *arguments in [
            ("INVALID_ARGUMENT", "evict"), ("INVALID_ARGUMENT", "evict", "--host", ""),
            ("INVALID_ARGUMENT", "evict", "db", "--attachment", ""), ("INVALID_ARGUMENT", "detach", "db"),
            ("INVALID_ARGUMENT", "attach", "db", "--label", "ro", "--address", "::1"),
            ("INVALID_ARGUMENT", "attach", "db", "--label", "a+b", "--address", "::1"),
            ("INVALID_ARGUMENT", "attach", "db", "--label", "vm1", "--address", "host1"),
            ("INVALID_ARGUMENT", "attach", "db", "--label", "vm1", "--address", ""),
            ("NOT_FOUND", "evict", "other"), ("NOT_FOUND", "evict", "db", "--attachment", "vm2"),
            ("FAILED_PRECONDITION", "attach", "db", "--label", "vm2", "--address", "::1")]:
        assert get_error(cluster, *arguments)["code"] == expected_code, arguments
    assert "No attachment matches" in cluster.run_admin("volume", "detach", "db", "--attachment", "vm2").stdout
    assert list_states(cluster) == ["active"]


def test_switch_to_one_writer_needs_one_active_attachment_and_leaves_one_writer(cluster, uri, agent, start_client):
    cluster.run_admin("volume", "set", "db", "--shared")
    clients = [start_client(agent.get_uri("db")) for _ in range(3)]
    direct_client = RawClient(uri)
    for value, client in enumerate(clients):
        client.write_value(value)
        assert direct_client.write_value(value) == 0
    clients[0].kill()
    wait_for_states(cluster, "active", "active")
    assert "2 active attachments" in get_error(cluster, "set", "db", "--single-writer")["message"]
    cluster.run_admin("volume", "evict", "db", "--attachment", show_volume(cluster)["attachments"][1]["id"])
    cluster.run_admin("volume", "set", "db", "--single-writer")
    with pytest.raises(ConnectionError):
        direct_client.write_value(3)
    clients[1].write_value(4)


@pytest.mark.parametrize("ending", ["disconnect", "close", "evict"])
def test_next_direct_client_writes_when_the_first_has_ended(cluster, uri, ending):
    first = RawClient(uri)
    assert first.write_value(1) == 0
    assert [connection["role"] for connection in show_volume(cluster)["connections"]] == ["writer"]
    if ending == "evict":
        reader = RawClient(f"{uri}+ro")
        assert run_json(cluster, "volume", "evict", "db") == {"attachments": [], "closed_connection_count": 1}
        assert reader.write_value(2) == errno.EPERM and reader.read_range(0, 1) == b"\1"
    else:
        getattr(first, ending)()
    assert RawClient(uri).write_value(2) == 0


def test_second_direct_client_is_refused_after_one_wait(cluster, uri):
    first = RawClient(uri)
    assert first.write_value(1) == 0
    # A wait for each write would exceed the timeout of the socket or of the test.
    second = RawClient(uri)
    assert [second.write_value(2) for _ in range(200)] == [errno.EPERM] * 200
    assert list_event_types(cluster).count("write_refused") == 1
    assert first.write_value(3) == 0


def test_refused_write_that_its_client_abandons_never_starts(cluster, uri):
    first = RawClient(uri)
    assert first.write_value(1) == 0
    second = RawClient(uri)
    second.send_write(0, b"\2" * 4096)
    time.sleep(0.2)  # The write waits for the first client to end.
    second.close()
    wait_for_connection_count(cluster, 1)
    first.close()
    verify_pattern(uri, 1, 4096)


def test_only_shared_and_read_only_exports_allow_several_connections(start_cluster, work_directory):
    def allows_several_connections(uri):
        client = nbd.NBD()
        client.connect_uri(uri)
        return client.can_multi_conn()

    cluster = start_configured_cluster(start_cluster, work_directory / "ecvold.toml",
                                       "volume.cluster.single_writer = false")
    assert allows_several_connections(cluster.create_volume("cluster", "4MiB"))
    uri = cluster.create_volume("db", "4MiB")
    uris = [uri, attach_manually(cluster), f"{uri}+ro"]
    for option, expected_flags in (("--shared", [True, False, True]), ("--reset", [False, False, True]),
                                   ("--read-only", [True, True, True])):
        cluster.run_admin("volume", "set", "db", option)
        assert [allows_several_connections(uri) for uri in uris] == expected_flags


def test_outage_admits_an_attachment_and_changes_none(cluster, uri):
    manual_uri = attach_manually(cluster)
    for disk in cluster.disks[:3]:
        cluster.run_verb("kill", disk["name"])
    cluster.wait_for_state("unavailable")
    client = RawClient(manual_uri)
    assert get_error(cluster, "evict", "db")["code"] == "UNAVAILABLE"
    cluster.run_verb("up")
    cluster.wait_for_state("healthy")
    assert client.write_value(1) == 0 and list_states(cluster) == ["active"]


def test_first_write_fails_during_an_outage_and_succeeds_afterwards(cluster, uri):
    client = RawClient(attach_manually(cluster))
    paused_disks = cluster.disks[:4]  # Three disks could still take the p + 1 copies of a small record.
    for disk in paused_disks:
        cluster.run_verb("pause", disk["name"])
    assert client.write_value(1) == errno.EIO
    for disk in paused_disks:
        cluster.run_verb("resume", disk["name"])
    cluster.wait_for_state("healthy")
    assert client.write_value(2) == 0


def test_300_attachments_commit_together_on_slow_disks(start_cluster):
    cluster = start_cluster(disk_size="1GiB")
    names = [f"vm{index}" for index in range(300)]
    for name in names:
        cluster.create_volume(name, "4KiB")
    set_disk_latency(cluster, "20ms")
    with ThreadPoolExecutor(50) as pool:
        list(pool.map(lambda name: cluster.run_admin("volume", "attach", name, "--label", "a", "--address", "::1"),
                      names))
    assert len(run_json(cluster, "volume", "evict", "--host", "0::1")["attachments"]) == len(names)
    cluster.run_verb("kill", "controller")
    restart_controller(cluster)
    assert [entry["state"] for volume in run_json(cluster, "volume", "list")
            for entry in volume["attachments"]] == ["revoked"] * len(names)


def test_documented_format_reads_attachments(start_cluster, start_agent, start_client):
    cluster = start_cluster(data=2, parity=1, disk_size="64MiB")
    cluster.run_admin("volume", "create", "db", "--size", "4KiB", "--shared")
    attach_manually(cluster, "vm1", "192.0.2.1,::1")
    cluster.run_admin("volume", "evict", "db")
    agent = start_agent(cluster)
    start_client(agent.get_uri("db"), *GUEST).connect(agent.get_uri("db+ro"))
    _, expected, expected_reader = show_volume(cluster)["attachments"]
    cluster.run_verb("stop", "controller0")
    reader = SetReader(read_images(cluster)[:3])
    extension = next(entry[-1] for index in itertools.count(1) for entry in reader.read_volume_entries(index))
    (manual, guest), [reader_host] = extension.attachments, extension.reader_hosts
    assert reader_host == (b"host1", guest.machine_id, guest.boot_id,
                           [(expected_reader["id"], guest.pid, guest.start_time, 1)])
    assert (manual.id, manual.state, manual.addresses) == ("vm1", 2, [b"192.0.2.1", b"::1"])
    assert (guest.id, guest.state, guest.host_name, guest.machine_id, guest.pid, guest.guest, guest.is_name_holder) == (
        expected["id"], 1, b"host1", expected["machine_id"], expected["pid"], GUEST_UUID, 1)
