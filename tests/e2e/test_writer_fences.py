"""What ends a writer's hold on its volume, and what ends a fence."""

import errno
import os
import re
import shlex
import signal
import socket
import struct
import subprocess
import time
from contextlib import ExitStack

import pytest

from client_support import run_haproxy
from daemon_support import list_event_types, run_json, start_configured_cluster
from harness import BIN_DIRECTORY, MIB, find_free_port, run_program, wait_until
from raw_client import DISCONNECT, READ, WRITE, RawClient, encode_request
from relay import Relay
from test_single_writer import (
    HOSTS,
    drop_incoming_packets,
    restart_controller,
    send_start_notification,
    show_volume,
    start_guest,
    write_value,
)

PROXY_HEADER = b"PROXY TCP4 127.0.0.1 127.0.0.1 40000 10809\r\n"
REMOTE_PROXY_HEADER = b"PROXY TCP4 192.0.2.1 192.0.2.9 40000 10809\r\n"
MAX_REPLACED_CLIENT_COUNT = 138


@pytest.fixture
def uri(cluster):
    return cluster.create_volume("db", "4MiB")


def start_proxied_guest(uri, host="127.0.0.1"):
    client = RawClient(uri, source_host=host, proxy_header=PROXY_HEADER)
    assert RawClient(f"{uri}+start", source_host=host, proxy_header=PROXY_HEADER).socket.recv(1) == b""
    return client


def reset_connection(client):
    client.socket.setsockopt(socket.SOL_SOCKET, socket.SO_LINGER, struct.pack("ii", 1, 0))
    client.close()


def wait_for_connection_count(cluster, count):
    wait_until(lambda: len(show_volume(cluster)["connections"]) == count, f"{count} connections")


def set_disk_latency(cluster, latency):
    for disk in cluster.disks[:6]:
        run_program(BIN_DIRECTORY / "ecvol-disk", "control", disk["socket"], "latency", latency)


def test_disconnect_command_counts_although_a_reset_follows(cluster, uri):
    writer = start_proxied_guest(f"{uri}+vm1")
    assert write_value(writer, 1) == 0
    cluster.run_verb("pause", "controller0")
    writer.socket.sendall(encode_request(DISCONNECT, 0, 0))
    reset_connection(writer)
    cluster.run_verb("resume", "controller0")
    wait_for_connection_count(cluster, 0)
    assert show_volume(cluster)["writer"] is None


def test_writer_keeps_its_volume_until_its_last_connection_ends(cluster, uri):
    first_connection = start_guest(f"{uri}+vm1", HOSTS[0])
    assert write_value(first_connection, 1) == 0
    second_connection = RawClient(f"{uri}+vm1", source_host=HOSTS[0])
    first_connection.disconnect()
    wait_for_connection_count(cluster, 1)
    assert write_value(RawClient(f"{uri}+other"), 2) == errno.EPERM
    second_connection.disconnect()
    wait_until(lambda: show_volume(cluster)["writer"] is None, "the release of the writer")


def start_online_grow(cluster, uri):
    """Returns the guest's connections from before and after the resize."""
    old_node = start_guest(f"{uri}+vm1", HOSTS[0])
    assert write_value(old_node, 1) == 0
    cluster.run_admin("volume", "resize", "db", "--size", "8MiB")
    return old_node, RawClient(f"{uri}+vm1", source_host=HOSTS[0])


def check_that_only_new_node_releases_volume(cluster, uri, old_node):
    old_node.disconnect()
    wait_for_connection_count(cluster, 0)
    assert write_value(RawClient(f"{uri}+other"), 4) == errno.EPERM
    new_node = RawClient(f"{uri}+vm1", source_host=HOSTS[0])
    assert write_value(new_node, 3) == 0
    new_node.disconnect()
    wait_until(lambda: show_volume(cluster)["writer"] is None, "the release of the writer")


def test_busy_guest_keeps_its_volume_while_it_grows_its_disk(cluster, uri):
    old_node, new_node = start_online_grow(cluster, uri)
    with pytest.raises(ConnectionError):  # A newer connection has its name.
        write_value(old_node, 2)
    old_node = RawClient(f"{uri}+vm1", source_host=HOSTS[0])
    assert write_value(old_node, 2) == 0
    with pytest.raises(ConnectionError):
        write_value(new_node, 3)
    wait_for_connection_count(cluster, 1)
    check_that_only_new_node_releases_volume(cluster, uri, old_node)


def test_guest_keeps_its_volume_through_a_restart_while_it_grows_its_disk(cluster, uri):
    old_node, new_node = start_online_grow(cluster, uri)
    restart_controller(cluster)
    new_node.close()
    old_node = RawClient(f"{uri}+vm1", source_host=HOSTS[0])
    assert write_value(old_node, 2) == 0
    check_that_only_new_node_releases_volume(cluster, uri, old_node)


def test_guest_that_started_first_is_refused_before_its_first_write(cluster, uri):
    first, second = (start_guest(f"{uri}+vm1", HOSTS[0]) for _ in range(2))
    assert [write_value(client, 1) for client in (second, first, second)] == [0, errno.EPERM, 0]
    first.disconnect()
    wait_until(lambda: show_volume(cluster)["fenced_clients"] == [], "the release of the name")


def test_fence_of_a_duplicate_outlasts_its_connection(cluster, uri):
    first = start_proxied_guest(f"{uri}+vm1")
    assert write_value(first, 1) == 0
    second = start_proxied_guest(f"{uri}+vm1")
    assert write_value(second, 2) == 0
    assert show_volume(cluster)["fenced_clients"] == ["127.0.0.1+vm1"]
    first.close()
    wait_for_connection_count(cluster, 1)
    assert write_value(RawClient(f"{uri}+vm1", proxy_header=PROXY_HEADER), 3) == errno.EPERM


def start_guest_after_lost_connection(cluster, uri):
    """Returns the connection of the second of two guests. The first one may have crashed, or may be idle."""
    assert write_value(start_proxied_guest(f"{uri}+vm1"), 1) == 0
    wait_for_connection_count(cluster, 0)
    second = start_proxied_guest(f"{uri}+vm1")
    assert write_value(second, 2) == 0
    return second


@pytest.mark.parametrize("is_successor_idle", [False, True])
def test_duplicate_without_a_connection_never_takes_the_volume_back(cluster, uri, is_successor_idle):
    second = start_guest_after_lost_connection(cluster, uri)
    first = RawClient(f"{uri}+vm1", proxy_header=PROXY_HEADER)
    if not is_successor_idle:
        with pytest.raises(ConnectionError):  # A newer connection has its name.
            write_value(second, 2)
        second = RawClient(f"{uri}+vm1", proxy_header=PROXY_HEADER)
        assert write_value(second, 2) == 0
    assert write_value(first, 3) == errno.EPERM
    assert show_volume(cluster)["fenced_clients"] == ["127.0.0.1+vm1"]
    first.disconnect()
    wait_until(lambda: show_volume(cluster)["fenced_clients"] == [], "the release of the name")
    assert show_volume(cluster)["writer"] == "127.0.0.1+vm1"
    assert second.read_range(0, 4096) == b"\2" * 4096


@pytest.mark.parametrize("reconnects_before_start", [False, True])
def test_busy_duplicate_never_takes_the_volume_back(cluster, uri, reconnects_before_start):
    first = start_guest(f"{uri}+vm1", HOSTS[0])
    assert write_value(first, 1) == 0
    second = RawClient(f"{uri}+vm1", source_host=HOSTS[0])
    if not reconnects_before_start:
        send_start_notification(f"{uri}+vm1", HOSTS[0])
    with pytest.raises(ConnectionError):  # A newer connection has its name.
        write_value(first, 1)
    first = RawClient(f"{uri}+vm1", source_host=HOSTS[0])
    assert write_value(first, 1) == 0
    if reconnects_before_start:
        send_start_notification(f"{uri}+vm1", HOSTS[0])
    with pytest.raises(ConnectionError):
        write_value(second, 2)
    second = RawClient(f"{uri}+vm1", source_host=HOSTS[0])
    assert [write_value(first, 3), write_value(second, 2), write_value(first, 3)] == [errno.EPERM, 0, errno.EPERM]
    assert write_value(RawClient(f"{uri}+vm1", source_host=HOSTS[0]), 3) == errno.EPERM
    assert second.read_range(0, 4096) == b"\2" * 4096


@pytest.mark.parametrize("has_running_write", [False, True])
def test_busy_guest_migrates_on_its_host(cluster, uri, has_running_write):
    source = start_guest(f"{uri}+vm1", HOSTS[0])
    assert write_value(source, 1) == 0
    if has_running_write:
        set_disk_latency(cluster, "500ms")
        source.send_write(4096, bytes(4096))
        source.socket.sendall(encode_request(READ, 0, 0))
        source.receive_error()  # The write has started.
    destination = RawClient(f"{uri}+vm1", source_host=HOSTS[0])
    with pytest.raises(ConnectionError):  # A newer connection has its name.
        for _ in range(1000):
            write_value(source, 1)
    source = RawClient(f"{uri}+vm1", source_host=HOSTS[0])
    send_start_notification(f"{uri}+vm1", HOSTS[0])
    set_disk_latency(cluster, "0ms")
    assert write_value(source, 2) == 0
    source.disconnect()
    wait_for_connection_count(cluster, 1)
    with pytest.raises(ConnectionError):
        write_value(destination, 3)
    assert write_value(RawClient(f"{uri}+vm1", source_host=HOSTS[0]), 3) == 0


def test_exit_of_a_duplicate_admits_the_guest_that_has_grown_its_disk(cluster, uri):
    first, second = (start_guest(f"{uri}+vm1", HOSTS[0]) for _ in range(2))
    assert write_value(second, 1) == 0
    cluster.run_admin("volume", "resize", "db", "--size", "8MiB")
    new_node = RawClient(f"{uri}+vm1", source_host=HOSTS[0])
    for client, connection_count in ((second, 2), (first, 1)):
        client.disconnect()
        wait_for_connection_count(cluster, connection_count)
    assert write_value(new_node, 2) == 0


def test_duplicate_that_reads_before_the_first_write_of_its_successor_is_refused(cluster, uri):
    assert write_value(start_proxied_guest(f"{uri}+vm1"), 1) == 0
    wait_for_connection_count(cluster, 0)
    second = start_proxied_guest(f"{uri}+vm1")
    first = RawClient(f"{uri}+vm1", proxy_header=PROXY_HEADER)
    first.read_range(0, 4096)
    with pytest.raises(ConnectionError):  # A newer connection has its name.
        write_value(second, 2)
    second = RawClient(f"{uri}+vm1", proxy_header=PROXY_HEADER)
    assert write_value(second, 2) == 0
    assert write_value(first, 3) == errno.EPERM


def test_duplicate_stays_refused_when_its_successor_migrates_to_its_host(cluster, uri):
    assert write_value(start_proxied_guest(f"{uri}+vm1", HOSTS[0]), 1) == 0
    source = start_proxied_guest(f"{uri}+vm1", HOSTS[1])
    assert write_value(source, 2) == 0
    wait_for_connection_count(cluster, 1)
    destination = start_proxied_guest(f"{uri}+vm1", HOSTS[0])
    source.disconnect()
    assert write_value(destination, 3) == 0
    assert write_value(RawClient(f"{uri}+vm1", source_host=HOSTS[0], proxy_header=PROXY_HEADER), 4) == errno.EPERM


@pytest.mark.parametrize("migration", [
    "running", "cancelled", "cancelled_after_reconnection",
    pytest.param("killed", marks=pytest.mark.xfail(
        strict=True, raises=AssertionError, reason="it looks like a reconnection of the destination"))])
def test_unfinished_migration_to_its_host_does_not_admit_a_replaced_guest(cluster, uri, migration):
    assert write_value(start_proxied_guest(f"{uri}+vm1", HOSTS[0]), 1) == 0
    source = start_proxied_guest(f"{uri}+vm1", HOSTS[1])
    assert write_value(source, 2) == 0
    wait_for_connection_count(cluster, 1)
    destination = start_proxied_guest(f"{uri}+vm1", HOSTS[0])
    if migration in ("cancelled", "killed"):
        destination.disconnect() if migration == "cancelled" else destination.close()
        wait_for_connection_count(cluster, 1)
    replaced_guest = RawClient(f"{uri}+vm1", source_host=HOSTS[0], proxy_header=PROXY_HEADER)
    if migration == "cancelled_after_reconnection":
        destination.disconnect()
        wait_for_connection_count(cluster, 2)
    assert [write_value(client, 3) for client in (replaced_guest, source)] == [errno.EPERM, 0]
    replaced_guest.disconnect()
    wait_for_connection_count(cluster, 2 if migration == "running" else 1)
    # A connection that was opened under the fence may be that of a failed start, so only a new start ends the fence.
    assert show_volume(cluster)["fenced_clients"] == ([f"{HOSTS[0]}+vm1"] if migration == "cancelled" else [])
    if migration == "cancelled":
        assert write_value(start_proxied_guest(f"{uri}+vm1", HOSTS[0]), 4) == 0


@pytest.mark.parametrize("is_resized", [True, pytest.param(False, marks=pytest.mark.xfail(
    strict=True, raises=AssertionError, reason="it looks like a cancelled migration to a replaced guest's host"))])
def test_guest_on_a_fenced_host_replaces_its_connection_before_its_first_write(cluster, uri, is_resized):
    assert write_value(start_proxied_guest(f"{uri}+vm1", HOSTS[0]), 1) == 0
    source = start_proxied_guest(f"{uri}+vm1", HOSTS[1])
    assert write_value(source, 2) == 0
    wait_for_connection_count(cluster, 1)
    first_connection = start_proxied_guest(f"{uri}+vm1", HOSTS[0])
    if is_resized:
        cluster.run_admin("volume", "resize", "db", "--size", "8MiB")
    second_connection = RawClient(f"{uri}+vm1", source_host=HOSTS[0], proxy_header=PROXY_HEADER)
    first_connection.disconnect()
    wait_for_connection_count(cluster, 2)
    assert write_value(second_connection, 3) == 0


@pytest.mark.parametrize("successor_host", HOSTS)
def test_replaced_guest_that_grows_its_disk_stays_fenced_until_it_exits(cluster, uri, successor_host):
    first_connection = start_guest(f"{uri}+vm1", HOSTS[0])
    assert write_value(first_connection, 1) == 0
    successor = start_guest(f"{uri}+vm1", successor_host)
    assert write_value(successor, 2) == 0
    cluster.run_admin("volume", "resize", "db", "--size", "8MiB")
    second_connection = RawClient(f"{uri}+vm1", source_host=HOSTS[0])
    first_connection.disconnect()
    wait_for_connection_count(cluster, 2)
    assert write_value(second_connection, 3) == errno.EPERM
    second_connection.disconnect()
    wait_until(lambda: show_volume(cluster)["fenced_clients"] == [], "the release of the name")


@pytest.mark.xfail(strict=True, raises=AssertionError, reason="it looks like a reconnection of the second guest")
def test_duplicate_is_refused_while_neither_guest_has_a_connection(cluster, uri):
    start_guest_after_lost_connection(cluster, uri).close()
    assert write_value(RawClient(f"{uri}+vm1", proxy_header=PROXY_HEADER), 3) == errno.EPERM


@pytest.mark.parametrize("cause", ["close", "resize"])
def test_guest_that_was_started_after_a_crash_writes_on_a_new_connection(cluster, uri, cause):
    first_connection = start_guest_after_lost_connection(cluster, uri)
    if cause == "close":
        first_connection.close()
    else:
        cluster.run_admin("volume", "resize", "db", "--size", "8MiB")
    assert write_value(RawClient(f"{uri}+vm1", proxy_header=PROXY_HEADER), 3) == 0


@pytest.mark.parametrize("has_written", [False, True])
def test_exit_of_a_second_process_says_nothing_about_the_first(cluster, uri, has_written):
    first = start_proxied_guest(f"{uri}+vm1")
    if has_written:
        assert write_value(first, 1) == 0
    first.close()
    wait_for_connection_count(cluster, 0)
    start_proxied_guest(f"{uri}+vm1").disconnect()
    wait_for_connection_count(cluster, 0)
    if has_written:
        assert write_value(RawClient(f"{uri}+other"), 2) == errno.EPERM
    assert write_value(start_proxied_guest(f"{uri}+vm1", HOSTS[1]), 3) == 0
    assert write_value(RawClient(f"{uri}+vm1", proxy_header=PROXY_HEADER), 4) == errno.EPERM


@pytest.mark.parametrize("has_destination_written", [False, True])
def test_duplicate_stays_refused_when_its_successor_migrates_away(cluster, uri, has_destination_written):
    source = start_guest_after_lost_connection(cluster, uri)
    destination = start_proxied_guest(f"{uri}+vm1", HOSTS[1])
    if has_destination_written:
        assert write_value(destination, 3) == 0
    source.disconnect()
    wait_for_connection_count(cluster, 1)
    assert write_value(RawClient(f"{uri}+vm1"), 4) == errno.EPERM
    assert write_value(destination, 5) == 0


@pytest.mark.parametrize("has_destination_exited", [False, True])
def test_duplicate_stays_refused_when_a_busy_successor_migrates_to_its_host(cluster, uri, has_destination_exited):
    assert write_value(start_proxied_guest(f"{uri}+vm1"), 1) == 0
    source = start_proxied_guest(f"{uri}+vm1", HOSTS[1])
    assert write_value(source, 2) == 0
    wait_for_connection_count(cluster, 1)
    destination = start_proxied_guest(f"{uri}+vm1")
    assert write_value(source, 3) == 0
    with pytest.raises(ConnectionError):  # The write might be a late one.
        write_value(destination, 4)
    destination = RawClient(f"{uri}+vm1", proxy_header=PROXY_HEADER)
    assert write_value(destination, 4) == 0
    if has_destination_exited:
        for client in (source, destination):
            client.disconnect()
        wait_for_connection_count(cluster, 0)
    assert write_value(RawClient(f"{uri}+vm1", proxy_header=PROXY_HEADER), 5) == errno.EPERM


def test_close_of_a_program_outlasts_a_restart(cluster, uri):
    assert write_value(RawClient(uri), 1) == 0
    wait_for_connection_count(cluster, 0)
    # The close is stored in the background, by the second later change of the catalog at the latest.
    for verb in ("protect", "unprotect"):
        cluster.run_admin("volume", verb, "db")
    restart_controller(cluster)
    assert write_value(start_guest(f"{uri}+vm1", HOSTS[0]), 2) == 0


def test_abandoned_grow_does_not_release_the_volume_of_an_idle_guest(cluster, uri):
    assert write_value(start_proxied_guest(f"{uri}+vm1"), 1) == 0
    wait_for_connection_count(cluster, 0)
    cluster.run_admin("volume", "resize", "db", "--size", "8MiB")
    RawClient(f"{uri}+vm1", proxy_header=PROXY_HEADER).disconnect()
    wait_for_connection_count(cluster, 0)
    assert write_value(RawClient(f"{uri}+other"), 2) == errno.EPERM


@pytest.mark.parametrize("start_process, second_host, end_connection", [
    (start_guest, HOSTS[0], RawClient.disconnect), (start_proxied_guest, HOSTS[1], RawClient.close)])
def test_exit_releases_the_volume_after_a_cancelled_second_start(cluster, uri, start_process, second_host,
                                                                 end_connection):
    guest = start_process(f"{uri}+vm1", HOSTS[0])
    assert write_value(guest, 1) == 0
    end_connection(start_process(f"{uri}+vm1", second_host))
    wait_for_connection_count(cluster, 1)
    guest.disconnect()
    wait_for_connection_count(cluster, 0)
    assert show_volume(cluster)["writer"] is None
    assert write_value(RawClient(f"{uri}+other"), 2) == 0


def test_half_open_connection_does_not_keep_a_returning_guest_fenced(cluster, uri):
    crashed_guest, source = (start_guest(f"{uri}+vm1", host) for host in HOSTS)
    assert [write_value(client, 1) for client in (crashed_guest, source)] == [0, 0]
    drop_incoming_packets(crashed_guest)
    assert write_value(start_guest(f"{uri}+vm1", HOSTS[0]), 2) == 0


def test_guest_migrates_on_its_host_through_a_restart_beside_an_old_fence(cluster, uri):
    for host in HOSTS:
        source = start_guest(f"{uri}+vm1", host)
        assert write_value(source, 1) == 0
    destination = start_guest(f"{uri}+vm1", HOSTS[1])
    restart_controller(cluster)
    source = RawClient(f"{uri}+vm1", source_host=HOSTS[1])
    assert write_value(source, 2) == 0
    source.disconnect()
    wait_for_connection_count(cluster, 0)
    destination = RawClient(f"{uri}+vm1", source_host=HOSTS[1])
    assert write_value(destination, 3) == 0


def test_refused_client_does_not_take_the_volume_while_the_writer_reconnects(cluster, uri):
    guest, other = start_proxied_guest(f"{uri}+vm1"), RawClient(f"{uri}+other")
    assert [write_value(client, 1) for client in (guest, other)] == [0, errno.EPERM]
    time.sleep(5)  # The first refusal is now as old as the silence after which a writer loses its volume.
    set_disk_latency(cluster, "400ms")
    for delay in (0.25, 0.05):
        guest.send_write(0, b"\2" * 4096)
        time.sleep(delay)
    reset_connection(guest)
    time.sleep(0.2)  # The first write's reply closes the connection, while the second write is still running.
    assert write_value(other, 3) == errno.EPERM
    assert write_value(RawClient(f"{uri}+vm1", proxy_header=PROXY_HEADER), 4) == 0


@pytest.mark.parametrize("is_source_connected", [False, True])
def test_guest_migrates_back_after_a_restart(cluster, uri, is_source_connected):
    source = start_guest(f"{uri}+vm1", HOSTS[0])
    assert write_value(source, 1) == 0
    destination = start_guest(f"{uri}+vm1", HOSTS[1])
    if is_source_connected:
        assert write_value(destination, 2) == 0
    restart_controller(cluster)
    destination = RawClient(f"{uri}+vm1", source_host=HOSTS[1])
    returned_guest = start_guest(f"{uri}+vm1", HOSTS[0])
    assert [write_value(client, 3) for client in (destination, returned_guest, destination)] == [0, 0, errno.EPERM]


@pytest.mark.xfail(strict=True, raises=AssertionError, reason="it looks like a reconnection of the replaced guest")
def test_guest_without_start_notifications_migrates_back_after_a_restart(cluster, uri):
    assert write_value(RawClient(f"{uri}+vm1", source_host=HOSTS[0]), 1) == 0
    restart_controller(cluster)
    destination = RawClient(f"{uri}+vm1", source_host=HOSTS[1])
    assert write_value(destination, 2) == 0
    assert write_value(RawClient(f"{uri}+vm1", source_host=HOSTS[0]), 3) == 0


def test_guest_follows_the_address_of_its_proxy(cluster, uri):
    client = start_proxied_guest(f"{uri}+vm1", HOSTS[0])
    for host in (HOSTS[1], HOSTS[0], HOSTS[1]):
        assert write_value(client, 1) == 0
        client.close()
        wait_for_connection_count(cluster, 0)
        client = RawClient(f"{uri}+vm1", source_host=host, proxy_header=PROXY_HEADER)
    assert write_value(client, 1) == 0
    assert show_volume(cluster)["fenced_clients"] == []


def test_address_at_which_a_guest_has_only_read_is_not_fenced_by_its_next_start(cluster, uri):
    assert write_value(start_proxied_guest(f"{uri}+vm1", HOSTS[0]), 1) == 0
    RawClient(f"{uri}+vm1", source_host=HOSTS[1], proxy_header=PROXY_HEADER).close()
    restart_controller(cluster)
    assert write_value(start_proxied_guest(f"{uri}+vm1", HOSTS[0]), 2) == 0
    wait_for_connection_count(cluster, 0)
    assert write_value(RawClient(f"{uri}+vm1", source_host=HOSTS[1], proxy_header=PROXY_HEADER), 3) == 0


@pytest.mark.parametrize("proxy_header", [PROXY_HEADER, b""], ids=["proxied", "direct"])
@pytest.mark.parametrize("has_successor_exited", [False, True])
def test_replaced_guest_stays_refused_at_another_address(cluster, uri, proxy_header, has_successor_exited):
    for host in HOSTS:
        guest = start_proxied_guest(f"{uri}+vm1", host)
        assert write_value(guest, 1) == 0
    guest.disconnect() if has_successor_exited else guest.close()
    wait_for_connection_count(cluster, 0)
    assert write_value(RawClient(f"{uri}+vm1", source_host="127.0.0.4", proxy_header=proxy_header), 2) == errno.EPERM


def test_fence_applies_to_the_ipv6_form_of_an_ipv4_address(cluster, uri):
    header = b"PROXY TCP4 192.0.2.1 192.0.2.9 40000 10809\r\n"
    assert write_value(RawClient(f"{uri}+vm1", proxy_header=header), 1) == 0
    cluster.run_admin("volume", "evict", "db")
    header = b"PROXY TCP6 ::ffff:192.0.2.1 ::ffff:192.0.2.9 40000 10809\r\n"
    assert write_value(RawClient(f"{uri}+vm1", proxy_header=header), 2) == errno.EPERM


def test_writer_that_takes_no_replies_keeps_its_volume(cluster):
    uri = cluster.create_volume("db", "32MiB")
    writer = RawClient(f"{uri}+vm1")
    assert write_value(writer, 1) == 0
    writer.socket.sendall(encode_request(READ, 0, 32 * MIB))
    # The probes of its closed window are more than 5 s apart by then.
    end_time = time.monotonic() + 20
    while time.monotonic() < end_time:
        assert write_value(RawClient(f"{uri}+other"), 2) == errno.EPERM


def test_close_of_a_writer_is_forgotten_when_another_controller_serves(start_cluster):
    cluster = start_cluster("--standby")
    uri = cluster.create_volume("db", "4MiB")
    cluster.run_admin("volume", "protect", "db")
    assert write_value(RawClient(f"{uri}+vm1"), 1) == 0
    wait_for_connection_count(cluster, 0)
    cluster.run_verb("pause", "controller0")
    cluster.select_controller(1)
    cluster.wait_for_state("healthy")
    writer = RawClient(f"{cluster.uri}/db+vm1")
    assert write_value(writer, 2) == 0
    cluster.run_verb("resume", "controller0")
    cluster.select_controller(0)
    cluster.wait_for_state("standby")
    cluster.run_verb("kill", "controller1")
    cluster.wait_for_state("healthy")
    assert write_value(RawClient(f"{uri}+other"), 3) == errno.EPERM


def test_readmission_applies_to_an_open_connection(cluster, uri):
    guest, successor = (RawClient(f"{uri}+vm1", source_host=host) for host in HOSTS)
    assert [write_value(client, 1) for client in (guest, successor, guest)] == [0, 0, errno.EPERM]
    successor.disconnect()
    cluster.run_admin("volume", "readmit", "db")
    with pytest.raises(ConnectionError):  # The write might be a late one.
        write_value(guest, 2)
    assert write_value(RawClient(f"{uri}+vm1", source_host=HOSTS[0]), 2) == 0


@pytest.mark.parametrize("proxy_header", [REMOTE_PROXY_HEADER, b""], ids=["proxied", "direct"])
def test_late_write_of_a_readmitted_guest_has_no_effect(cluster, uri, proxy_header):
    with Relay(cluster.uri, source_host=HOSTS[0]) as relay:
        killed_guest = RawClient(f"nbd://{relay.address}/db+vm1", proxy_header=proxy_header)
        assert write_value(killed_guest, 1) == 0
        session = relay.hold_last_session()
        killed_guest.send_write(0, b"\1" * 4096)
        killed_guest.close()
        successor = start_guest(f"{uri}+vm1", HOSTS[1])
        assert write_value(successor, 2) == 0
        cluster.run_admin("volume", "readmit", "db")
        session.deliver_requests()
    assert successor.read_range(0, 4096) == b"\2" * 4096
    assert write_value(successor, 3) == 0


def deliver_late_first_write(cluster, uri, proxy_header):
    """Returns the source of a migration, which has written twos after its destination was killed."""
    source = start_guest(f"{uri}+vm1", HOSTS[0])
    assert write_value(source, 1) == 0
    with Relay(cluster.uri, source_host=HOSTS[1]) as relay:
        destination = RawClient(f"nbd://{relay.address}/db+vm1", proxy_header=proxy_header)
        session = relay.hold_last_session()
        destination.send_write(0, b"\3" * 4096)
        destination.close()
        assert write_value(source, 2) == 0
        session.deliver_requests()
    return source


@pytest.mark.parametrize("proxy_header", [
    pytest.param(REMOTE_PROXY_HEADER, id="declared"),
    pytest.param(b"", id="undeclared", marks=pytest.mark.xfail(
        strict=True, raises=AssertionError, reason="it looks like the first write of a direct, live destination"))])
def test_late_first_write_of_a_killed_destination_overwrites_nothing(cluster, uri, proxy_header):
    assert deliver_late_first_write(cluster, uri, proxy_header).read_range(0, 4096) == b"\2" * 4096


def test_late_first_write_of_a_killed_destination_fences_nobody(cluster, uri):
    source = deliver_late_first_write(cluster, uri, REMOTE_PROXY_HEADER)
    assert write_value(source, 4) == 0


def test_first_write_of_an_unreachable_direct_destination_fences_nobody(cluster, uri):
    source = start_guest(f"{uri}+vm1", HOSTS[0])
    assert write_value(source, 1) == 0
    destination = start_guest(f"{uri}+vm1", HOSTS[1])
    drop_incoming_packets(destination)
    destination.send_write(4096, b"\3" * 4096)
    assert show_volume(cluster)["writer"] == f"{HOSTS[0]}+vm1"
    reset_connection(destination)
    assert write_value(source, 2) == 0
    assert source.read_range(4096, 4096) == bytes(4096)


def test_destination_has_the_volume_after_an_earlier_failed_migration(cluster, uri):
    source = start_guest(f"{uri}+vm1", HOSTS[0])
    assert write_value(source, 1) == 0
    start_guest(f"{uri}+vm1", HOSTS[1]).close()
    destination = start_guest(f"{uri}+vm1", "127.0.0.4")
    wait_for_connection_count(cluster, 2)
    source.disconnect()
    wait_for_connection_count(cluster, 1)
    assert write_value(RawClient(f"{uri}+other"), 2) == errno.EPERM
    destination.close()


@pytest.mark.parametrize("length", [4096, MIB])
def test_switch_to_a_single_writer_fails_no_admitted_write(cluster, uri, length):
    cluster.run_admin("volume", "set", "db", "--shared", "--max-iops", "1")
    client = RawClient(f"{uri}+vm1")
    # A small write then waits for the limit, and the large one, which is admitted before its payload, for its end.
    request_count = 3 if length == 4096 else 1
    client.socket.sendall(((encode_request(WRITE, 0, length) + bytes(length)) * request_count)[:-1])
    cluster.run_admin("volume", "set", "db", "--single-writer")
    client.socket.sendall(bytes(1))
    assert [client.receive_error() for _ in range(request_count)] == [0] * request_count


def test_admitted_write_fails_if_its_client_is_fenced_before_it_starts(cluster, uri):
    cluster.run_admin("volume", "set", "db", "--max-iops", "1000")
    source, destination = (RawClient(f"{uri}+vm1", source_host=host) for host in HOSTS)
    assert write_value(source, 1) == 0
    source.socket.sendall(encode_request(WRITE, 0, MIB) + bytes(MIB - 1))
    assert write_value(destination, 2) == 0
    source.socket.sendall(bytes(1))
    assert source.receive_error() == errno.EPERM


def test_fence_stops_a_write_that_waits_for_a_rate_limit(cluster, uri):
    source, destination = (RawClient(f"{uri}+vm1", source_host=host) for host in HOSTS)
    cluster.run_admin("volume", "set", "db", "--max-bandwidth", "1B/s")
    assert write_value(source, 1) == 0  # It uses up the limit for an hour.
    source.send_write(0, b"\2" * 4096)
    top_command = ("volume", "top", "-n", 1, "--interval", "200ms")
    wait_until(lambda: any(volume["limited_fraction"] for volume in run_json(cluster, *top_command)), "the wait")
    destination.send_write(4096, b"\3" * 4096)
    wait_until(lambda: show_volume(cluster)["fenced_clients"] == [f"{HOSTS[0]}+vm1"], "the fence")
    cluster.run_admin("volume", "set", "db", "--max-bandwidth", "0")
    assert [client.receive_error() for client in (source, destination)] == [errno.EPERM, 0]
    assert destination.read_range(0, 8192) == b"\1" * 4096 + b"\3" * 4096


def test_eviction_outlasts_a_proper_exit_and_later_fences(cluster, uri):
    assert write_value(start_guest(f"{uri}+vm1", HOSTS[0]), 1) == 0
    cluster.run_admin("volume", "evict", "db")
    guest = RawClient(f"{uri}+vm1", source_host=HOSTS[0])
    assert write_value(guest, 2) == errno.EPERM
    guest.disconnect()
    for index in range(MAX_REPLACED_CLIENT_COUNT + 2):
        assert write_value(RawClient(f"{uri}+client{index}"), 3) == 0
    assert "fence_dropped" in list_event_types(cluster)
    assert f"{HOSTS[0]}+vm1" in show_volume(cluster)["fenced_clients"]


def test_hundred_evictions_outlast_a_restart_and_leave_space_for_a_migration(cluster, uri):
    labels = [f"{index:040}" for index in range(100)]
    for label in labels:
        assert write_value(RawClient(f"{uri}+{label}"), 1) == 0
        cluster.run_admin("volume", "evict", "db")
    restart_controller(cluster)
    for label in labels[::11]:
        assert write_value(start_guest(f"{uri}+{label}", "127.0.0.1"), 2) == errno.EPERM
    cluster.run_admin("volume", "readmit", "db", "--client", f"127.0.0.1+{labels[1]}")
    for host in ("127.0.0.1", *HOSTS):
        assert write_value(start_guest(f"{uri}+{labels[1]}", host), 3) == 0


def test_replaced_client_stays_fenced_after_eleven_later_writers(cluster, uri):
    for index in range(12):
        assert write_value(RawClient(f"{uri}+client{index}"), 1) == 0
    assert write_value(RawClient(f"{uri}+client0"), 2) == errno.EPERM


def test_old_fence_outlasts_a_restart_and_ends_like_a_recent_one(cluster, uri):
    for index in range(20):
        assert write_value(RawClient(f"{uri}+client{index}"), 1) == 0
    restart_controller(cluster)
    assert write_value(RawClient(f"{uri}+client0"), 2) == errno.EPERM
    cluster.run_admin("volume", "evict", "db")
    cluster.run_admin("volume", "readmit", "db", "--client", "127.0.0.1+client1")
    assert write_value(RawClient(f"{uri}+client1"), 3) == 0
    assert write_value(start_guest(f"{uri}+client2", "127.0.0.1"), 4) == 0
    assert write_value(RawClient(f"{uri}+client3"), 5) == errno.EPERM


def test_full_list_of_fences_admits_only_the_writer_and_new_guests(cluster, uri):
    for index in range(MAX_REPLACED_CLIENT_COUNT + 2):
        assert write_value(RawClient(f"{uri}+client{index}"), 1) == 0
    assert write_value(RawClient(f"{uri}+client0"), 2) == errno.EPERM
    assert write_value(RawClient(f"{uri}+client{index}"), 3) == 0
    guest = start_guest(f"{uri}+vm1", HOSTS[0])
    assert write_value(guest, 4) == 0
    guest.disconnect()
    wait_for_connection_count(cluster, 0)
    restart_controller(cluster)
    assert write_value(RawClient(f"{uri}+client1"), 5) == errno.EPERM
    cluster.run_admin("volume", "readmit", "db", "--client", "*")
    for label in ("client1", "first", "second"):
        assert write_value(RawClient(f"{uri}+{label}"), 6) == 0


@pytest.mark.parametrize("sends_start", [False, True])
def test_destination_has_the_volume_when_its_source_exits_before_its_first_write(cluster, uri, sends_start):
    source, destination = (start_guest(f"{uri}+vm1", host) if sends_start else RawClient(f"{uri}+vm1", source_host=host)
                           for host in HOSTS)
    assert write_value(source, 1) == 0
    source.disconnect()
    wait_for_connection_count(cluster, 1)
    assert write_value(RawClient(f"{uri}+other"), 2) == errno.EPERM
    destination.disconnect()
    wait_until(lambda: show_volume(cluster)["writer"] is None, "the release of the writer")
    assert show_volume(cluster)["fenced_clients"] == []


@pytest.mark.parametrize("settings", ["label", "no_label", "libvirt_xml"])
def test_idle_writer_without_a_start_notification_keeps_an_unprotected_volume(cluster, uri, settings):
    libvirt_name = re.findall(r"protocol='nbd' name='(.*?)'", show_volume(cluster)["libvirt_xml"])[0]
    writer_uri = {"label": f"{uri}+vm1", "no_label": uri, "libvirt_xml": f"{cluster.uri}/{libvirt_name}"}[settings]
    writer = RawClient(writer_uri)
    assert write_value(writer, 1) == 0
    restart_controller(cluster)
    assert write_value(RawClient(f"{uri}+other"), 2) == errno.EPERM
    assert write_value(RawClient(writer_uri), 3) == 0


def test_connected_guest_has_the_volume_before_its_first_write(cluster, uri):
    program = RawClient(f"{uri}+other")
    guest, later_guest = (start_guest(f"{uri}+{label}", HOSTS[0]) for label in ("vm1", "vm2"))
    assert [write_value(client, 1) for client in (program, later_guest, guest)] == [errno.EPERM, errno.EPERM, 0]


@pytest.mark.parametrize("cause", ["exit", "kill", "eviction"])
def test_guest_that_has_ended_without_a_write_refuses_nobody(cluster, uri, cause):
    guest = start_guest(f"{uri}+vm1", HOSTS[0])
    if cause == "eviction":
        cluster.run_admin("volume", "evict", "db", "--client", f"{HOSTS[0]}+vm1")
        guest = RawClient(f"{uri}+vm1", source_host=HOSTS[0])
    else:
        guest.disconnect() if cause == "exit" else guest.close()
    assert write_value(RawClient(f"{uri}+other"), 1) == 0


@pytest.mark.parametrize("successor", ["without_start", "starts_before", "starts_after"])
def test_guest_without_start_notification_or_write_stays_replaced_after_a_restart(cluster, uri, successor):
    first = RawClient(f"{uri}+vm1", source_host=HOSTS[0])
    second = start_guest(f"{uri}+vm1", HOSTS[1]) if successor == "starts_before" else None
    restart_controller(cluster)
    first.close()
    if successor == "starts_after":
        second = start_guest(f"{uri}+vm1", HOSTS[1])
    else:
        second = RawClient(f"{uri}+vm1", source_host=HOSTS[1])
    assert write_value(second, 1) == 0
    assert write_value(RawClient(f"{uri}+vm1", source_host=HOSTS[0]), 2) == errno.EPERM


@pytest.mark.parametrize("has_predecessor", [False, True])
@pytest.mark.parametrize("fault", ["pause", "outage"])
def test_first_write_only_waits_in_a_short_fault(start_cluster, work_directory, fault, has_predecessor):
    cluster = start_configured_cluster(start_cluster, work_directory / "ecvold.toml",
                                       f"engine.io_timeout = '{'5s' if fault == 'pause' else '60s'}'")
    uri = cluster.create_volume("db", "4MiB")
    predecessor = RawClient(f"{uri}+vm1", source_host=HOSTS[0])
    assert write_value(predecessor, 1) == 0
    if not has_predecessor:
        predecessor.disconnect()
    client = RawClient(f"{uri}+vm1", source_host=HOSTS[1])
    if fault == "pause":
        set_disk_latency(cluster, "100ms")
        client.send_write(0, b"\2" * 4096)
        time.sleep(0.05)
        os.kill(cluster.controllers[0]["process_id"], signal.SIGSTOP)
        time.sleep(6)
        os.kill(cluster.controllers[0]["process_id"], signal.SIGCONT)
    else:
        for disk in cluster.disks[:4]:  # Three disks could still take the p + 1 copies of a small record.
            cluster.run_verb("kill", disk["name"])
        client.send_write(0, b"\2" * 4096)
        time.sleep(4)
        cluster.run_verb("up")
    assert client.receive_error() == 0


def test_first_write_is_acknowledged_after_its_writer_is_stored(cluster, uri):
    former_writer = RawClient(f"{uri}+former")
    assert write_value(former_writer, 1) == 0
    former_writer.disconnect()
    writer = RawClient(f"{uri}+vm1")
    set_disk_latency(cluster, "300ms")
    with ExitStack() as stack:
        # The record waits for these changes of the catalog, and the write does not.
        for index in range(5):
            stack.enter_context(subprocess.Popen([BIN_DIRECTORY / "ecvol", "--socket", cluster.socket, "volume",
                                                  "create", f"other{index}", "--size", "4KiB"]))
        time.sleep(0.2)
        assert write_value(writer, 2) == 0
        os.kill(cluster.controllers[0]["process_id"], signal.SIGKILL)
    set_disk_latency(cluster, "0ms")
    restart_controller(cluster)
    assert show_volume(cluster)["writer"] == "127.0.0.1+vm1"


def test_longest_settings_leave_space_for_a_migration(cluster, uri):
    identities = [f"host-{index:03}.rack-1.example.net" for index in range(200)]
    assert "[identity] rules" in cluster.run_admin("volume", "create", "other", "--size", "4KiB", "--identities",
                                                   ",".join(identities[:100]), expected_status=1).stderr
    while cluster.run_admin("volume", "set", "db", "--identities", ",".join(identities),
                            expected_status=None).returncode:
        del identities[-1 if len(identities) < 120 else -10:]
    guests = [start_guest(f"{uri}+{'l' * 40}", host) for host in HOSTS]
    assert [write_value(guest, 1) for guest in (*guests, guests[0])] == [0, 0, errno.EPERM]
    assert "writer_not_stored" not in list_event_types(cluster)


def test_guests_with_long_names_migrate_in_a_full_set(start_cluster):
    cluster = start_cluster("--format-argument=--max-volume-count=32", data=2, parity=1)
    uris = [cluster.create_volume(f"{index:02}".ljust(64, "n"), "4KiB") for index in range(32)]
    guests = []
    for host in ("127.10.20.101", "127.10.20.102"):
        for index, volume in enumerate(run_json(cluster, "volume", "list")):
            guests.append(start_guest(f"{uris[index]}@{volume['identity']}+{'l' * 36}", host))
            assert write_value(guests[-1], 1) == 0
            if len(guests) > len(uris):
                guests[index].disconnect()
    assert "writer_not_stored" not in list_event_types(cluster)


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
    clients = [RawClient(f"{uri}+client{index}") for index in range(2)]
    os.kill(cluster.controllers[0]["process_id"], signal.SIGKILL)
    set_disk_latency(cluster, "0ms")
    restart_controller(cluster)
    assert len(show_volume(cluster)["name_holders"]) == len(clients)


def test_outage_admits_only_the_stored_holders_of_a_name(cluster, uri):
    holder, identity_uri = RawClient(f"{uri}+holder"), show_volume(cluster)["uri"]
    for disk in cluster.disks[:4]:
        cluster.run_verb("kill", disk["name"])
    cluster.wait_for_state("unavailable")
    assert "open db@" in run_program("qemu-img", "info", "-f", "raw", uri, expected_status=1).stderr
    clients = [holder, RawClient(f"{uri}+holder"), RawClient(identity_uri)]
    cluster.run_verb("kill", "controller0")
    cluster.run_verb("up")
    cluster.wait_for_state("healthy")
    for client in clients:
        client.close()
    assert show_volume(cluster)["name_holders"] == ["127.0.0.1+holder"]


def test_holder_beyond_the_space_of_the_list_never_reaches_a_later_volume(cluster, uri):
    clients = [RawClient(f"{uri}+client{index}") for index in range(60)]
    restart_controller(cluster)
    cluster.run_admin("volume", "delete", "db")
    cluster.create_volume("db", "4MiB")
    for index in range(len(clients)):
        with pytest.raises(ConnectionError):
            RawClient(f"{uri}+client{index}")
    cluster.run_admin("volume", "readmit", "db")
    assert write_value(RawClient(f"{uri}+client0"), 1) == 0


def test_full_list_of_former_holders_refuses_a_deletion_and_forgets_no_client(cluster):
    names = [str(index).ljust(64, "n") for index in range(6)]
    labels = [str(index).ljust(40, "l") for index in range(6)]
    for name in names:
        uri = cluster.create_volume(name, "4KiB")
        for label in labels:
            RawClient(f"{uri}+{label}", proxy_header=PROXY_HEADER).close()
    restart_controller(cluster)
    for name in names[:-1]:
        cluster.run_admin("volume", "delete", name)
    for arguments in (["delete", names[-1]], ["rename", names[-1], "other"]):
        assert "ecvol volume readmit" in cluster.run_admin("volume", *arguments, expected_status=1).stderr
    for client_name in run_json(cluster, "volume", "show", names[-1])["name_holders"]:
        cluster.run_admin("volume", "readmit", names[-1], "--client", client_name)
    cluster.run_admin("volume", "delete", names[-1])
    with pytest.raises(ConnectionError):
        RawClient(f"{cluster.create_volume(names[0], '4KiB')}+{labels[0]}")


def test_readmission_of_a_fenced_client_keeps_it_as_a_holder(cluster, uri):
    assert write_value(start_proxied_guest(f"{uri}+vm1"), 1) == 0
    cluster.run_admin("volume", "evict", "db")
    wait_for_connection_count(cluster, 0)
    cluster.run_admin("volume", "readmit", "db", "--client", "127.0.0.1+vm1")
    cluster.run_admin("volume", "readmit", "db")
    assert show_volume(cluster)["name_holders"] == ["127.0.0.1+vm1"]


class StorageDaemon:
    """A QEMU process with the printed settings. `disk` sends its requests."""

    def __init__(self, cluster, stack, port, host="127.0.0.1"):
        settings = run_json(cluster, "volume", "show", "db", "--label", "vm1", "--address", f"{host}:{port}")
        words = shlex.split(settings["qemu_arguments"].replace("\\\n", " "))
        disk_port = find_free_port()
        self.process = stack.enter_context(subprocess.Popen([
            "qemu-storage-daemon",
            *(f"--blockdev={value}" for key, value in zip(words, words[1:]) if key == "-blockdev"),
            f"--nbd-server=addr.type=inet,addr.host=127.0.0.1,addr.port={disk_port}",
            "--export=type=nbd,id=disk,node-name=disk0,name=disk,writable=on"]))
        stack.callback(self.process.kill)
        uri = f"nbd://127.0.0.1:{disk_port}/disk"
        wait_until(lambda: run_program("nbdinfo", "--size", uri, expected_status=None).returncode == 0, "QEMU")
        self.disk = RawClient(uri)

    def shut_down(self):
        self.disk.close()
        self.process.terminate()
        self.process.wait(timeout=60)


def test_qemu_migrates_between_two_hosts_with_haproxy(start_cluster):
    cluster = start_cluster("--standby")
    cluster.create_volume("db", "4MiB")
    with ExitStack() as stack:
        ports = []
        for host in ("192.0.2.1", "2001:db8::2"):
            ports.append(find_free_port())
            prefix = ["env", f"ECVOL_HOST_ADDRESS={host}"]
            stack.enter_context(run_haproxy(ports[-1], cluster.controllers, prefix=prefix))
            uri = f"nbd://127.0.0.1:{ports[-1]}/db"
            # Until its checks have risen, HAProxy sends half of the connections to the standby.
            wait_until(lambda: all(run_program("nbdinfo", "--size", uri, expected_status=None).returncode == 0
                                   for _ in range(20)), "HAProxy")
        source = StorageDaemon(cluster, stack, ports[0])
        for index in range(1, 21):
            destination = StorageDaemon(cluster, stack, ports[index % 2])
            assert [write_value(guest.disk, index) for guest in (source, destination)] == [0, 0]
            source.shut_down()
            wait_for_connection_count(cluster, 1)
            assert show_volume(cluster)["fenced_clients"] == []
            source = destination
        assert show_volume(cluster)["writer"] == "192.0.2.1+vm1"
