"""When a volume with the default settings passes from one writer to another."""

import ctypes
import errno
import socket
import struct

import nbd
import pytest

from daemon_support import run_json, start_configured_cluster
from harness import BIN_DIRECTORY, MIB, run_program, wait_until
from raw_client import DISCONNECT, RawClient, encode_request

SO_ATTACH_FILTER, SO_DETACH_FILTER, BPF_RET = 26, 27, 6
HOSTS = ("127.0.0.2", "127.0.0.3")


@pytest.fixture
def uri(cluster):
    return cluster.create_volume("db", "4MiB")


def write_value(client, value):
    """Returns the error number."""
    client.send_write(0, bytes([value]) * 4096)
    return client.receive_error()


def show_volume(cluster):
    return run_json(cluster, "volume", "show", "db")


def restart_controller(cluster):
    cluster.run_verb("restart", "controller")
    cluster.wait_for_state("healthy")


def drop_incoming_packets(client):
    program = ctypes.create_string_buffer(struct.pack("HBBI", BPF_RET, 0, 0, 0))
    client.socket.setsockopt(socket.SOL_SOCKET, SO_ATTACH_FILTER, struct.pack("HP", 1, ctypes.addressof(program)))


def send_start_notification(uri, host):
    assert RawClient(f"{uri}+start", source_host=host).socket.recv(1) == b""


def start_guest(uri, host):
    """Connects as QEMU does with the printed settings."""
    client = RawClient(uri, source_host=host)
    send_start_notification(uri, host)
    return client


def allows_several_connections(uri):
    client = nbd.NBD()
    client.connect_uri(uri)
    return client.can_multi_conn()


@pytest.mark.parametrize("labels", [("", ""), ("+vm1", "+vm1"), ("+first", "+second")])
def test_host_that_was_cut_off_never_overwrites_its_successor(cluster, uri, labels):
    old_writer = RawClient(uri + labels[0], source_host=HOSTS[0])
    assert write_value(old_writer, 1) == 0
    drop_incoming_packets(old_writer)
    successor = RawClient(uri + labels[1], source_host=HOSTS[1])
    assert write_value(successor, 2) == 0
    old_writer.socket.setsockopt(socket.SOL_SOCKET, SO_DETACH_FILTER, 0)
    assert write_value(old_writer, 3) == errno.EPERM
    restart_controller(cluster)
    old_writer = RawClient(uri + labels[0], source_host=HOSTS[0])
    assert old_writer.read_range(0, 4096) == b"\2" * 4096
    assert write_value(old_writer, 4) == errno.EPERM


def test_hosts_behind_one_declared_proxy_are_different_clients(cluster, uri):
    first, second = (RawClient(uri, proxy_header=f"PROXY TCP4 192.0.2.{index} 192.0.2.9 40000 10809\r\n".encode())
                     for index in (1, 2))
    assert [write_value(client, 1) for client in (first, second, first)] == [0, errno.EPERM, 0]
    assert show_volume(cluster)["writer"] == "192.0.2.1"


def test_live_writer_keeps_its_volume_until_it_is_evicted(cluster, uri, work_directory):
    writer = RawClient(show_volume(cluster)["uri"])
    assert write_value(writer, 1) == 0
    (work_directory / "image").write_bytes(b"\7" * MIB)
    command = ["qemu-img", "convert", "-n", "-O", "raw", work_directory / "image", show_volume(cluster)["uri"]]
    assert "not permitted" in run_program(*command, expected_status=1).stderr
    assert writer.read_range(0, MIB) == (b"\1" * 4096).ljust(MIB, b"\0")
    assert write_value(writer, 2) == 0
    cluster.run_admin("volume", "evict", "db")
    run_program(*command)


@pytest.mark.parametrize("is_protected", [False, True])
def test_writer_that_is_idle_since_a_restart_keeps_a_protected_volume(cluster, uri, is_protected):
    if is_protected:
        cluster.run_admin("volume", "protect", "db")
    printed_uri = show_volume(cluster)["uri"]
    writer = RawClient(printed_uri)
    assert write_value(writer, 1) == 0
    restart_controller(cluster)
    errors = [write_value(RawClient(client_uri), 2) for client_uri in (f"{uri}+other", printed_uri)]
    assert errors == ([errno.EPERM, 0] if is_protected else [0, errno.EPERM])


@pytest.mark.parametrize("sends_disconnect", [False, True])
def test_next_client_takes_the_volume_of_one_that_has_ended(cluster, uri, sends_disconnect):
    cluster.run_admin("volume", "protect", "db")
    for index in range(20):
        client = RawClient(f"{uri}+client{index}")
        assert write_value(client, index) == 0
        if sends_disconnect:
            client.socket.sendall(encode_request(DISCONNECT, 0, 0))
        client.close()
    assert (show_volume(cluster)["fenced_clients"] == []) == sends_disconnect


@pytest.mark.parametrize("first_offsets", [(MIB, 0), (0, MIB)])
def test_idle_guest_that_was_replaced_stays_fenced(cluster, uri, first_offsets):
    old_writer = RawClient(f"{uri}+vm1", source_host=HOSTS[0])
    assert write_value(old_writer, 1) == 0
    restart_controller(cluster)
    successor = RawClient(f"{uri}+vm1", source_host=HOSTS[1])
    assert write_value(successor, 2) == 0
    for first_offset in first_offsets:
        old_writer = RawClient(f"{uri}+vm1", source_host=HOSTS[0])
        old_writer.read_range(first_offset, 4096)
        assert old_writer.read_range(0, 4096) == b"\2" * 4096
        assert write_value(old_writer, 3) == errno.EPERM


def test_guest_that_is_idle_since_a_restart_keeps_an_unprotected_volume(cluster, uri):
    guest = start_guest(f"{uri}+vm1", HOSTS[0])
    assert write_value(guest, 1) == 0
    restart_controller(cluster)
    assert write_value(RawClient(f"{uri}+other"), 2) == errno.EPERM
    assert write_value(RawClient(f"{uri}+vm1", source_host=HOSTS[0]), 3) == 0


def test_start_notification_does_not_end_an_eviction(cluster, uri):
    assert write_value(start_guest(f"{uri}+vm1", HOSTS[0]), 1) == 0
    cluster.run_admin("volume", "evict", "db")
    assert write_value(start_guest(f"{uri}+vm1", HOSTS[0]), 2) == errno.EPERM


def test_guest_that_was_replaced_before_its_first_write_is_fenced(cluster, uri):
    old_guest, successor = (RawClient(f"{uri}+vm1", source_host=host) for host in HOSTS)
    assert write_value(successor, 1) == 0
    assert write_value(old_guest, 2) == errno.EPERM
    assert write_value(successor, 3) == 0
    old_guest.socket.sendall(encode_request(DISCONNECT, 0, 0))
    wait_until(lambda: show_volume(cluster)["fenced_clients"] == [], "the release of the old guest")
    assert write_value(RawClient(f"{uri}+vm1", source_host=HOSTS[0]), 4) == 0


@pytest.mark.parametrize("restarts_before_successor", [False, True])
def test_order_of_guests_survives_a_restart(cluster, uri, restarts_before_successor):
    guests = [start_guest(f"{uri}+vm1", HOSTS[0])]
    if restarts_before_successor:
        restart_controller(cluster)
    guests.append(start_guest(f"{uri}+vm1", HOSTS[1]))
    restart_controller(cluster)
    successor, old_guest = (RawClient(f"{uri}+vm1", source_host=host) for host in reversed(HOSTS))
    assert [write_value(client, 1) for client in (successor, old_guest, successor)] == [0, errno.EPERM, 0]


def test_source_that_has_only_read_since_a_restart_is_released(cluster, uri):
    source = RawClient(f"{uri}+vm1", source_host=HOSTS[0])
    assert write_value(source, 1) == 0
    restart_controller(cluster)
    source, destination = (RawClient(f"{uri}+vm1", source_host=host) for host in HOSTS)
    assert write_value(destination, 2) == 0
    source.socket.sendall(encode_request(DISCONNECT, 0, 0))
    wait_until(lambda: show_volume(cluster)["fenced_clients"] == [], "the release of the source")


def test_first_writes_of_300_volumes_succeed_on_slow_disks(start_cluster):
    cluster = start_cluster(disk_size="1GiB")
    clients = []
    for index in range(300):
        cluster.run_admin("volume", "create", f"vm{index}", "--size", "4KiB", "--single-writer")
        clients.append(RawClient(f"{cluster.uri}/vm{index}+guest"))
    for disk in cluster.disks[:6]:
        run_program(BIN_DIRECTORY / "ecvol-disk", "control", disk["socket"], "latency", "20ms")
    for client in clients:
        client.send_write(0, b"\1" * 4096)
    assert [client.receive_error() for client in clients].count(0) == 300
    cluster.run_verb("kill", "controller")
    restart_controller(cluster)
    assert {run_json(cluster, "volume", "show", f"vm{index}")["writer"] for index in range(0, 300, 13)} == {
        "127.0.0.1+guest"}


def test_only_shared_and_read_only_exports_allow_several_connections(start_cluster, work_directory):
    cluster = start_configured_cluster(start_cluster, work_directory / "ecvold.toml",
                                       "volume.cluster.single_writer = false")
    assert allows_several_connections(cluster.create_volume("cluster", "4MiB"))
    uri = cluster.create_volume("db", "4MiB")
    for option, expected_flags in (("--shared", [True, False]), ("--reset", [False, False]),
                                   ("--read-only", [True, True])):
        cluster.run_admin("volume", "set", "db", option)
        assert [allows_several_connections(uri + label) for label in ("", "+vm1")] == expected_flags


def test_first_write_fails_during_an_outage_and_succeeds_afterwards(cluster, uri):
    client = RawClient(f"{uri}+vm1")
    paused_disks = cluster.disks[:4]  # Three disks could still take the p + 1 copies of a small record.
    for disk in paused_disks:
        cluster.run_verb("pause", disk["name"])
    assert write_value(client, 1) == errno.EIO
    for disk in paused_disks:
        cluster.run_verb("resume", disk["name"])
    cluster.wait_for_state("healthy")
    assert write_value(client, 2) == 0
    assert show_volume(cluster)["writer"] == "127.0.0.1+vm1"
