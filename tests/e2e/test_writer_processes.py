"""How the controller tells apart the processes of one guest, and what it keeps of one that has not written."""

import errno
import itertools
import threading
from concurrent.futures import ThreadPoolExecutor
from contextlib import ExitStack
from urllib.parse import urlsplit

import pytest

from daemon_support import list_event_types, run_json, start_configured_cluster
from harness import run_program, wait_until
from raw_client import READ, WRITE, RawClient, encode_request
from relay import Relay
from test_single_writer import HOSTS, restart_controller, send_start_notification, show_volume, start_guest, write_value
from test_writer_fences import (PROXY_HEADER, StorageDaemon, set_disk_latency, start_proxied_guest,
                                wait_for_connection_count)

OTHER_HEAP_INDEX = 1 << 20  # The index of a node that is too far from the low ones to be of their process.
QCOW2_HEADER_SIZE = 112  # The length of QEMU's first read.


@pytest.fixture
def uri(cluster):
    return cluster.create_volume("db", "4MiB")


@pytest.fixture
def start_qemu(cluster, uri):
    address = urlsplit(uri)
    with ExitStack() as stack:
        yield lambda: StorageDaemon(cluster, stack, address.port, address.hostname)


def make_cookie(node_index):
    """Returns a cookie like that of QEMU 7.2."""
    return (0x55 << 40) + (node_index << 16)


def send_write_from_node(client, node_index):
    client.socket.sendall(encode_request(WRITE, 0, 4096, cookie=make_cookie(node_index)) + bytes(4096))


def write_from_node(client, node_index):
    send_write_from_node(client, node_index)
    return client.receive_error()


def check_write_access(client):
    if error := write_value(client, 2):
        raise OSError(error, "the write failed")


def reconnect_guest(uri, host="127.0.0.1"):
    return RawClient(f"{uri}+vm1", source_host=host, proxy_header=PROXY_HEADER)


def read_from_node(client, node_index):
    client.socket.sendall(encode_request(READ, 0, 0, cookie=make_cookie(node_index)))
    assert client.receive_error() == 0


def test_outdated_qemu_is_refused_after_both_processes_have_lost_their_connections(cluster, start_qemu):
    first = start_qemu()
    assert write_value(first.disk, 1) == 0
    restart_controller(cluster)
    second = start_qemu()
    assert write_value(second.disk, 2) == 0
    cluster.run_verb("kill", "controller0")
    restart_controller(cluster)
    assert write_value(first.disk, 3) == errno.EPERM
    first.shut_down()
    wait_for_connection_count(cluster, 0)
    assert show_volume(cluster)["writer"] == "127.0.0.1+vm1"
    assert second.disk.read_range(0, 4096) == b"\2" * 4096
    assert write_value(second.disk, 4) == 0


@pytest.mark.parametrize("reconnects_after_resize", [False, True])
def test_outdated_guest_is_refused_although_it_has_grown_its_disk(cluster, uri, reconnects_after_resize):
    old_node = start_proxied_guest(f"{uri}+vm1")
    assert write_from_node(old_node, 1) == 0
    cluster.run_admin("volume", "resize", "db", "--size", "8MiB")
    if reconnects_after_resize:
        old_node.close()
        wait_for_connection_count(cluster, 0)
        read_from_node(old_node := reconnect_guest(uri), 1)
    new_node = reconnect_guest(uri)
    for end_connection, connection_count in ((old_node.disconnect, 1), (new_node.close, 0)):
        end_connection()
        wait_for_connection_count(cluster, connection_count)
    assert write_from_node(start_proxied_guest(f"{uri}+vm1"), OTHER_HEAP_INDEX) == 0
    for node_index, expected_error in ((2, errno.EPERM), (OTHER_HEAP_INDEX, 0)):
        wait_for_connection_count(cluster, 0)
        assert write_from_node(reconnect_guest(uri), node_index) == expected_error


@pytest.mark.parametrize("has_migrated", [False, True])
def test_outdated_guest_with_a_new_node_stays_refused_after_its_successor_has_exited(cluster, uri, has_migrated):
    for node_index in (1, OTHER_HEAP_INDEX):
        assert write_from_node(start_proxied_guest(f"{uri}+vm1"), node_index) == 0
        wait_for_connection_count(cluster, 0)
    successor = reconnect_guest(uri)
    assert write_from_node(successor, OTHER_HEAP_INDEX) == 0
    if has_migrated:
        assert write_from_node(start_proxied_guest(f"{uri}+vm1", HOSTS[1]), 2 * OTHER_HEAP_INDEX) == 0
    successor.disconnect()
    wait_for_connection_count(cluster, 0)
    assert write_from_node(reconnect_guest(uri), 2) == errno.EPERM


def test_guest_writes_although_its_heap_is_near_that_of_a_replaced_one(cluster, uri):
    for node_index in (1, OTHER_HEAP_INDEX):
        assert write_from_node(start_proxied_guest(f"{uri}+vm1"), node_index) == 0
        wait_for_connection_count(cluster, 0)
    start_proxied_guest(f"{uri}+vm1").close()
    for node_index in (2, 3):
        wait_for_connection_count(cluster, 0)
        assert write_from_node(reconnect_guest(uri), node_index) == 0


def test_killed_destination_does_not_admit_a_replaced_node(cluster, uri):
    assert write_from_node(start_proxied_guest(f"{uri}+vm1"), 1) == 0
    source = start_proxied_guest(f"{uri}+vm1", HOSTS[1])
    assert write_from_node(source, 2) == 0
    wait_for_connection_count(cluster, 1)
    start_proxied_guest(f"{uri}+vm1").close()
    wait_for_connection_count(cluster, 1)
    assert [write_from_node(reconnect_guest(uri), 1), write_from_node(source, 2)] == [errno.EPERM, 0]


@pytest.mark.parametrize("cause", ["readmission", "start"])
def test_id_of_a_replaced_node_writes_again(cluster, uri, cause):
    for node_index in (1, 2):
        assert write_from_node(start_proxied_guest(f"{uri}+vm1"), node_index) == 0
        wait_for_connection_count(cluster, 0)
    assert write_from_node(reconnect_guest(uri), 1) == errno.EPERM
    wait_for_connection_count(cluster, 0)
    if cause == "readmission":
        cluster.run_admin("volume", "readmit", "db")
    assert write_from_node(start_proxied_guest(f"{uri}+vm1") if cause == "start" else reconnect_guest(uri), 1) == 0


def test_grow_reuses_the_address_of_a_node_that_was_closed_without_a_connection(cluster, uri):
    assert write_from_node(start_proxied_guest(f"{uri}+vm1"), 1) == 0
    for node_index, size in ((2, "8MiB"), (1, "12MiB")):
        wait_for_connection_count(cluster, 0)
        cluster.run_admin("volume", "resize", "db", "--size", size)
        assert write_from_node(reconnect_guest(uri), node_index) == 0


def test_late_first_write_of_a_qemu_behind_an_undeclared_proxy_overwrites_nothing(cluster, uri):
    source = start_guest(f"{uri}+vm1", HOSTS[0])
    assert write_value(source, 1) == 0
    with Relay(cluster.uri, source_host=HOSTS[1]) as relay:
        destination = RawClient(f"nbd://{relay.address}/db+vm1")
        send_start_notification(f"{uri}+vm1", HOSTS[1])
        session = relay.hold_last_session()
        send_write_from_node(destination, 1)
        destination.close()
        assert write_value(source, 2) == 0
        session.deliver_requests()
    assert source.read_range(0, 4096) == b"\2" * 4096
    assert write_value(source, 3) == 0


def test_qemu_repeats_its_first_write_after_a_direct_migration(cluster, uri, start_qemu):
    source = start_guest(f"{uri}+vm1", HOSTS[0])
    destination = start_qemu()
    assert [write_value(client, 1) for client in (source, destination.disk, source)] == [0, 0, errno.EPERM]


def test_node_ids_leave_space_for_migrations_in_a_full_set(start_cluster):
    cluster = start_cluster("--format-argument=--max-volume-count=32", data=2, parity=1)
    for index in range(32):
        cluster.create_volume(f"{index:02}".ljust(64, "n"), "4KiB")
    uris = [f"{cluster.uri}/{volume['name']}@{volume['identity']}+{'l' * 36}"
            for volume in run_json(cluster, "volume", "list")]
    guests = [start_guest(uri, "127.10.20.101") for uri in uris]
    assert [write_from_node(guest, 1) for guest in guests] == [0] * 32
    for index, uri in enumerate(uris):
        source, guests[index] = guests[index], start_guest(uri, "127.10.20.102")
        assert write_from_node(guests[index], 2) == 0
        source.disconnect()
    assert "writer_not_stored" not in list_event_types(cluster)


def test_duplicate_stays_refused_when_the_source_exits_before_the_first_write_of_its_destination(cluster, uri):
    assert write_value(start_proxied_guest(f"{uri}+vm1"), 1) == 0
    source = start_proxied_guest(f"{uri}+vm1", HOSTS[1])
    assert write_value(source, 2) == 0
    wait_for_connection_count(cluster, 1)
    destination = start_proxied_guest(f"{uri}+vm1")
    assert write_value(source, 3) == 0
    source.disconnect()
    wait_for_connection_count(cluster, 1)
    with pytest.raises(ConnectionError):  # The write might be a late one.
        write_value(destination, 4)
    destination = reconnect_guest(uri)
    assert write_value(destination, 4) == 0
    assert write_value(reconnect_guest(uri), 5) == errno.EPERM


@pytest.mark.parametrize("resize_time", ["before", "during"])
def test_destination_grows_its_disk_after_a_cancelled_migration(cluster, uri, resize_time):
    source = start_proxied_guest(f"{uri}+vm1", HOSTS[1])
    assert write_from_node(source, 1) == 0
    start_proxied_guest(f"{uri}+vm1").close()
    wait_for_connection_count(cluster, 1)
    if resize_time == "before":
        cluster.run_admin("volume", "resize", "db", "--size", "8MiB")
    old_node = start_proxied_guest(f"{uri}+vm1")
    if resize_time == "during":
        cluster.run_admin("volume", "resize", "db", "--size", "8MiB")
    assert write_from_node(source, 1) == 0
    with pytest.raises(ConnectionError):  # The write might be a late one.
        write_from_node(old_node, 2)
    old_node = reconnect_guest(uri)
    assert write_from_node(old_node, 2) == 0
    new_node = reconnect_guest(uri)
    with pytest.raises(ConnectionError):  # A newer connection has its name.
        write_from_node(old_node, 2)
    assert write_from_node(new_node, 3) == 0


def test_close_of_a_reader_with_the_label_of_an_ended_writer_frees_the_volume(cluster, uri):
    assert write_value(RawClient(f"{uri}+job1"), 1) == 0
    wait_for_connection_count(cluster, 0)
    RawClient(f"{uri}+job1").read_range(0, 4096)
    wait_for_connection_count(cluster, 0)
    assert write_value(RawClient(f"{uri}+other"), 2) == 0


@pytest.mark.parametrize("end, expected_error", [("exit", 0), ("kill", 0), ("proxy_close", errno.EPERM)])
def test_killed_guest_keeps_its_volume_only_while_its_restarted_process_may_run(cluster, uri, end, expected_error):
    assert write_value(start_guest(f"{uri}+vm1", HOSTS[0]), 1) == 0
    wait_for_connection_count(cluster, 0)
    guest = start_proxied_guest(f"{uri}+vm1", HOSTS[0]) if end == "proxy_close" else start_guest(f"{uri}+vm1", HOSTS[0])
    program = RawClient(f"{uri}+other")
    assert write_value(program, 2) == errno.EPERM
    guest.disconnect() if end == "exit" else guest.close()
    wait_for_connection_count(cluster, 1)
    assert write_value(program, 2) == expected_error


def test_destination_on_the_host_of_its_source_releases_the_volume_without_a_write(cluster, uri):
    source = start_guest(f"{uri}+vm1", HOSTS[0])
    assert write_value(source, 1) == 0
    for guest, connection_count in ((source, 1), (start_guest(f"{uri}+vm1", HOSTS[0]), 0)):
        guest.disconnect()
        wait_for_connection_count(cluster, connection_count)
    assert (show_volume(cluster)["writer"], show_volume(cluster)["fenced_clients"]) == (None, [])


def test_guest_that_writes_before_its_start_notification_keeps_the_volume_until_it_exits(cluster, uri):
    for host in (*HOSTS, "127.0.0.4", "127.0.0.4"):
        guest = reconnect_guest(uri, host)
        assert write_from_node(guest, 1) == 0
        send_start_notification(f"{uri}+vm1", host)
        assert [write_value(RawClient(f"{uri}+tmp-1"), 2), write_from_node(guest, 1)] == [errno.EPERM, 0]
        guest.disconnect()
        wait_for_connection_count(cluster, 0)
        assert (show_volume(cluster)["writer"], show_volume(cluster)["fenced_clients"]) == (None, [])


@pytest.mark.parametrize("has_reconnected", [False, True])
def test_start_that_fails_before_its_notification_ends_no_fence(cluster, uri, has_reconnected):
    start_proxied_guest(f"{uri}+vm1").read_range(0, 4096)
    assert write_value(start_proxied_guest(f"{uri}+vm1", HOSTS[1]), 1) == 0
    wait_for_connection_count(cluster, 0)
    new_process = open_qcow2_image(uri)
    if has_reconnected:
        new_process.close()
        wait_for_connection_count(cluster, 0)
        new_process = reconnect_guest(uri)
    assert write_value(new_process, 2) == errno.EPERM
    new_process.disconnect()
    wait_for_connection_count(cluster, 0)
    outdated_process = reconnect_guest(uri)
    assert write_value(outdated_process, 3) == errno.EPERM
    outdated_process.disconnect()
    wait_for_connection_count(cluster, 0)
    assert write_value(start_proxied_guest(f"{uri}+vm1"), 4) == 0


@pytest.mark.parametrize("has_read_header", [False, True])
def test_exit_of_a_replaced_node_ends_its_fence_unless_it_has_read_the_header(cluster, uri, has_read_header):
    for host, node_index in (("127.0.0.1", 1), (HOSTS[1], OTHER_HEAP_INDEX)):
        assert write_from_node(start_proxied_guest(f"{uri}+vm1", host), node_index) == 0
        wait_for_connection_count(cluster, 0)
    process = reconnect_guest(uri)
    if has_read_header:  # It may be a new process whose heap is near that of the replaced one.
        process.read_range(0, QCOW2_HEADER_SIZE)
    assert write_from_node(process, 2) == errno.EPERM
    process.disconnect()
    wait_for_connection_count(cluster, 0)
    assert show_volume(cluster)["fenced_clients"] == (["127.0.0.1+vm1"] if has_read_header else [])


def open_qcow2_image(uri, host="127.0.0.1"):
    client = reconnect_guest(uri, host)
    client.read_range(0, QCOW2_HEADER_SIZE)
    return client


def leave_fence_after_kill(cluster, uri):
    assert write_from_node(start_proxied_guest(f"{uri}+vm1"), 1) == 0
    wait_for_connection_count(cluster, 0)
    guest = start_proxied_guest(f"{uri}+vm1")
    assert write_from_node(guest, OTHER_HEAP_INDEX) == 0
    guest.disconnect()
    wait_for_connection_count(cluster, 0)
    assert show_volume(cluster)["fenced_clients"] == ["127.0.0.1+vm1"]


@pytest.mark.parametrize("cause", ["restart", "proxy"])
@pytest.mark.parametrize("is_successor_running", [False, True])
def test_replaced_guest_that_reads_its_header_again_stays_fenced(cluster, uri, cause, is_successor_running):
    """QEMU reads the header when it activates an image, as at the end of a migration. It has never written."""
    outdated_process = start_proxied_guest(f"{uri}+vm1")
    read_from_node(outdated_process, 1)
    successor = start_proxied_guest(f"{uri}+vm1", HOSTS[0])
    assert write_from_node(successor, OTHER_HEAP_INDEX) == 0
    successor.disconnect()
    wait_for_connection_count(cluster, 1)
    RawClient(f"{uri}+reader").disconnect()  # This handshake waits until the changed record is stored.
    if cause == "restart":
        restart_controller(cluster)
    else:
        outdated_process.close()
    wait_for_connection_count(cluster, 0)
    if is_successor_running:
        successor = start_proxied_guest(f"{uri}+vm1", HOSTS[0])
    assert write_from_node(open_qcow2_image(uri), 1) == errno.EPERM
    if is_successor_running:
        assert write_from_node(successor, 2 * OTHER_HEAP_INDEX) == 0


@pytest.mark.parametrize("cause", ["sector_read", "replaced_node", "no_node", "later_writer", "idle_writer"])
def test_read_of_the_header_does_not_admit_a_process_that_may_be_outdated(cluster, uri, cause):
    leave_fence_after_kill(cluster, uri)
    if cause == "idle_writer":
        assert write_value(start_proxied_guest(f"{uri}+vm1", HOSTS[0]), 1) == 0
        wait_for_connection_count(cluster, 0)
    process = reconnect_guest(uri)
    process.read_range(0, 512 if cause == "sector_read" else QCOW2_HEADER_SIZE)
    if cause == "later_writer":
        successor = start_proxied_guest(f"{uri}+vm1", HOSTS[0])
        assert write_value(successor, 1) == 0
        successor.disconnect()
        wait_for_connection_count(cluster, 1)
    node_index = 1 if cause == "replaced_node" else 2 * OTHER_HEAP_INDEX
    assert (write_value(process, 2) if cause == "no_node" else write_from_node(process, node_index)) == errno.EPERM


@pytest.mark.parametrize("has_written", [False, True])
def test_connected_guest_precedes_an_idle_one_if_it_wrote_while_the_volume_was_shared(cluster, uri, has_written):
    cluster.run_admin("volume", "set", "db", "--shared")
    assert write_from_node(start_proxied_guest(f"{uri}+vm1"), 1) == 0
    wait_for_connection_count(cluster, 0)
    guest = start_proxied_guest(f"{uri}+vm2")
    if has_written:
        assert write_value(guest, 2) == 0
    cluster.run_admin("volume", "set", "db", "--single-writer")
    errors = [write_value(guest, 3), write_from_node(reconnect_guest(uri), 1)]
    assert errors == ([0, errno.EPERM] if has_written else [errno.EPERM, 0])


@pytest.mark.parametrize("killed_count", [2, 3, 5])
@pytest.mark.parametrize("starts_first", [False, True])
def test_running_guest_keeps_a_formerly_shared_volume_after_a_restart(cluster, uri, killed_count, starts_first):
    cluster.run_admin("volume", "set", "db", "--shared")
    guest = start_proxied_guest(f"{uri}+vm1") if starts_first else None
    for index in range(killed_count):
        read_from_node(start_proxied_guest(f"{uri}+killed{index}"), 1)
    guest = guest or start_proxied_guest(f"{uri}+vm1")
    wait_for_connection_count(cluster, 1)
    assert write_value(guest, 1) == 0
    cluster.run_admin("volume", "set", "db", "--single-writer")
    # This handshake waits until the changed record is stored.
    RawClient(f"{uri}+reader")
    restart_controller(cluster)
    assert write_value(RawClient(f"{uri}+killed0"), 2) == errno.EPERM
    check_write_access(reconnect_guest(uri))


def test_idle_guest_keeps_a_volume_that_was_shared_at_its_start(cluster, uri):
    cluster.run_admin("volume", "set", "db", "--shared")
    assert write_from_node(start_proxied_guest(f"{uri}+vm1"), 1) == 0
    wait_for_connection_count(cluster, 0)
    cluster.run_admin("volume", "set", "db", "--single-writer")
    assert [write_value(RawClient(f"{uri}+other"), 2), write_from_node(reconnect_guest(uri), 1)] == [errno.EPERM, 0]


@pytest.mark.parametrize("has_reconnected", [False, True])
def test_disconnect_after_a_resize_is_an_exit_only_without_a_later_handshake(cluster, uri, has_reconnected):
    old_node = start_proxied_guest(f"{uri}+vm1")
    assert write_value(old_node, 1) == 0
    for size in ("8MiB", "12MiB"):
        cluster.run_admin("volume", "resize", "db", "--size", size)
    if has_reconnected:
        old_node.close()
        wait_for_connection_count(cluster, 0)
        old_node = reconnect_guest(uri)
        reconnect_guest(uri).close()  # This is the new node.
        wait_for_connection_count(cluster, 1)
    old_node.disconnect()
    wait_for_connection_count(cluster, 0)
    assert write_value(RawClient(f"{uri}+other"), 2) == (errno.EPERM if has_reconnected else 0)


@pytest.mark.parametrize("event", ["none", "new_node", "silent_node", "open_node", "restart"])
def test_disconnect_after_a_resize_is_an_exit_if_only_its_node_has_connected(cluster, uri, event):
    old_node = start_proxied_guest(f"{uri}+vm1")
    assert write_from_node(old_node, 1) == 0
    cluster.run_admin("volume", "resize", "db", "--size", "8MiB")
    old_node.close()
    wait_for_connection_count(cluster, 0)
    if event.endswith("node"):
        new_node = reconnect_guest(uri)
        if event == "new_node":
            read_from_node(new_node, 2)
        if event != "open_node":
            new_node.close()
            wait_for_connection_count(cluster, 0)
    read_from_node(reconnect_guest(uri), 1)
    if event == "restart":  # The new node may have connected to the former controller.
        restart_controller(cluster)
    wait_for_connection_count(cluster, int(event == "open_node"))
    read_from_node(old_node := reconnect_guest(uri), 1)
    old_node.disconnect()
    wait_for_connection_count(cluster, int(event == "open_node"))
    assert write_value(RawClient(f"{uri}+other"), 2) == (0 if event == "none" else errno.EPERM)


def test_start_notification_counts_while_the_volume_is_shared(cluster, uri):
    for host in HOSTS:
        assert write_value(start_guest(f"{uri}+vm1", host), 1) == 0
    cluster.run_admin("volume", "set", "db", "--shared")
    guest = start_guest(f"{uri}+vm1", "127.0.0.4")
    cluster.run_admin("volume", "set", "db", "--single-writer")
    assert write_value(guest, 2) == 0


@pytest.mark.parametrize("cause", ["restart", "proxy"])
@pytest.mark.parametrize("is_evicted", [False, True])
def test_guest_that_has_lost_its_connection_before_its_first_write_keeps_the_volume(cluster, uri, cause, is_evicted):
    guest = start_proxied_guest(f"{uri}+vm1")
    if cause == "restart":
        restart_controller(cluster)
    else:  # Without a request, the close would count as a failed start.
        read_from_node(guest, 1)
        guest.close()
    wait_for_connection_count(cluster, 0)
    program = RawClient(f"{uri}+other")
    assert write_value(program, 1) == errno.EPERM
    if is_evicted:
        cluster.run_admin("volume", "evict", "db", "--client", "127.0.0.1+vm1")
    assert write_value(program if is_evicted else reconnect_guest(uri), 2) == 0


def end_source_after_close_of_destination(cluster, uri, has_read):
    source = start_proxied_guest(f"{uri}+vm1", HOSTS[0])
    assert write_value(source, 1) == 0
    destination = start_proxied_guest(f"{uri}+vm1", HOSTS[1])
    if has_read:
        read_from_node(destination, 1)
    for end_connection, connection_count in ((destination.close, 1), (source.disconnect, 0)):
        end_connection()
        wait_for_connection_count(cluster, connection_count)


@pytest.mark.parametrize("next_step", ["reconnection", "eviction", "start"])
def test_destination_keeps_the_volume_after_a_proxy_has_closed_its_first_connection(cluster, uri, next_step):
    end_source_after_close_of_destination(cluster, uri, has_read=True)
    assert write_value(RawClient(f"{uri}+other"), 2) == errno.EPERM
    if next_step == "eviction":
        cluster.run_admin("volume", "evict", "db", "--client", f"{HOSTS[1]}+vm1")
    else:
        guest = reconnect_guest(uri, HOSTS[1]) if next_step == "reconnection" else start_guest(f"{uri}+vm1", HOSTS[0])
        assert write_value(guest, 3) == 0
        guest.disconnect()
    wait_for_connection_count(cluster, 0)
    assert write_value(RawClient(f"{uri}+other"), 4) == 0


@pytest.mark.parametrize("cause", ["kill", "eviction"])
def test_ended_guest_does_not_keep_a_protected_volume_after_a_restart(cluster, uri, cause):
    cluster.run_admin("volume", "protect", "db")
    guest = start_guest(f"{uri}+vm1", HOSTS[0])
    if cause == "eviction":
        assert write_value(guest, 1) == 0
    guest.close()
    wait_for_connection_count(cluster, 0)
    if cause == "eviction":
        for verb in ("evict", "readmit"):
            cluster.run_admin("volume", verb, "db", "--client", f"{HOSTS[0]}+vm1")
    RawClient(f"{uri}+reader")  # This handshake waits until the changed record is stored.
    restart_controller(cluster)
    assert write_value(RawClient(f"{uri}+other"), 2) == 0


def check_that_idle_guest_keeps_volume(cluster, uri):
    read_from_node(start_proxied_guest(f"{uri}+vm1"), 1)
    wait_for_connection_count(cluster, 0)
    assert write_value(RawClient(f"{uri}+other"), 2) == errno.EPERM
    assert write_from_node(reconnect_guest(uri), 1) == 0


@pytest.mark.parametrize("cause", ["eviction", "cancelled_migration"])
def test_ended_guest_does_not_make_the_next_one_a_destination(cluster, uri, cause):
    source = start_proxied_guest(f"{uri}+vm1", HOSTS[0])
    assert write_value(source, 1) == 0
    if cause == "eviction":
        cluster.run_admin("volume", "evict", "db")
    else:
        start_proxied_guest(f"{uri}+vm1", HOSTS[1]).close()
        wait_for_connection_count(cluster, 1)
        source.disconnect()
    wait_for_connection_count(cluster, 0)
    check_that_idle_guest_keeps_volume(cluster, uri)


def test_killed_writer_does_not_make_the_next_guest_a_destination(cluster, uri):
    assert write_value(start_guest(f"{uri}+vm1", HOSTS[0]), 1) == 0
    wait_for_connection_count(cluster, 0)
    check_that_idle_guest_keeps_volume(cluster, uri)


def test_failed_start_behind_a_proxy_does_not_keep_the_volume(cluster, uri):
    start_proxied_guest(f"{uri}+vm1").close()
    wait_for_connection_count(cluster, 0)
    assert write_value(RawClient(f"{uri}+other"), 1) == 0


def test_restart_fences_no_guest_of_a_shared_volume(cluster, uri):
    cluster.run_admin("volume", "set", "db", "--shared")
    guests = [start_guest(f"{uri}+vm{index}", HOSTS[0]) for index in range(6)]
    restart_controller(cluster)
    for index in range(len(guests)):
        assert write_value(RawClient(f"{uri}+vm{index}", source_host=HOSTS[0]), 1) == 0


def test_guest_that_precedes_ten_other_clients_stays_replaced_after_a_restart(cluster, uri):
    clients = [RawClient(f"{uri}+vm{index}", source_host=HOSTS[0]) for index in range(11)]
    restart_controller(cluster)
    clients[0].close()
    errors = [write_value(RawClient(f"{uri}+vm0", source_host=host), 1) for host in reversed(HOSTS)]
    assert errors == [0, errno.EPERM]
    cluster.run_admin("volume", "readmit", "db", "--client", f"{HOSTS[0]}+vm0")
    assert write_value(RawClient(f"{uri}+vm0", source_host=HOSTS[0]), 2) == 0


def test_guest_that_precedes_64_other_clients_stays_replaced(cluster, uri):
    RawClient(f"{uri}+vm1", source_host=HOSTS[0], proxy_header=PROXY_HEADER).close()
    wait_for_connection_count(cluster, 0)
    readers = [RawClient(f"{uri}+reader{index}") for index in range(64)]
    assert [write_value(reconnect_guest(uri, host), 1) for host in reversed(HOSTS)] == [0, errno.EPERM]
    assert readers[0].read_range(0, 4096) == b"\1" * 4096


def test_programs_with_temporary_labels_displace_no_guest(cluster, uri):
    guests = [RawClient(f"{uri}+vm1", source_host=host) for host in HOSTS]
    readers = [RawClient(f"{uri}+tmp-{index}") for index in range(70)]
    assert [write_value(guest, 1) for guest in reversed(guests)] == [0, errno.EPERM]
    assert readers[0].read_range(0, 4096) == b"\1" * 4096


@pytest.mark.parametrize("suffix", ["+vm1", "+vm1+start"])
def test_handshake_waits_for_its_entry_on_slow_disks(start_cluster, work_directory, suffix):
    cluster = start_configured_cluster(
        start_cluster, work_directory / "ecvold.toml",
        "engine.io_timeout = '2s'\nengine.absence_timeout = '30s'\nengine.lease_duration = '10s'")
    cluster.create_volume("db", "4MiB")
    identity_uri = show_volume(cluster)["uri"].partition("+")[0]
    set_disk_latency(cluster, "4s")
    with pytest.raises(TimeoutError):
        RawClient(identity_uri + suffix, timeout=3)
    set_disk_latency(cluster, "0")
    RawClient(identity_uri + suffix).close()


def test_guest_starts_while_other_clients_keep_changing_the_record(cluster, uri):
    identity_uri = show_volume(cluster)["uri"].partition("+")[0]
    set_disk_latency(cluster, "50ms")
    has_started = threading.Event()

    def open_repeatedly(thread_index):
        for index in itertools.count():
            RawClient(f"{identity_uri}+reader{thread_index}-{index}").disconnect()
            if has_started.is_set():
                return

    with ThreadPoolExecutor(4) as pool:
        readers = pool.map(open_repeatedly, range(4))
        try:
            guest = start_guest(f"{identity_uri}+vm1", HOSTS[0])
        finally:
            has_started.set()
        list(readers)
    assert write_value(guest, 1) == 0


def test_outage_refuses_a_client_that_the_next_controller_would_not_know(cluster, uri):
    printed_uri = show_volume(cluster)["uri"]
    identity_uri = printed_uri.partition("+")[0]
    stored_client = RawClient(f"{identity_uri}+vm1")
    # p + 1 losses keep the quorum. Without it, the lease expires and the controller closes every handshake.
    for disk in cluster.disks[:3]:
        cluster.run_verb("kill", disk["name"])
    cluster.wait_for_state("unavailable")
    for suffix in ("+vm2", "+vm1+start"):
        result = run_program("qemu-img", "info", "-f", "raw", identity_uri + suffix, expected_status=1)
        assert "cannot record client 127.0.0.1+vm" in result.stderr
    for client in (RawClient(printed_uri), RawClient(f"{identity_uri}+vm1"), stored_client):
        client.close()


@pytest.mark.xfail(strict=True, raises=PermissionError, reason="it looks like an idle guest after a proxy's reload")
def test_close_behind_a_proxy_frees_the_volume(cluster, uri):
    assert write_value(RawClient(f"{uri}+job1", proxy_header=PROXY_HEADER), 1) == 0
    wait_for_connection_count(cluster, 0)
    check_write_access(RawClient(f"{uri}+other"))


@pytest.mark.xfail(strict=True, raises=PermissionError, reason="it looks like the write of a live, replaced guest")
def test_guest_returns_to_the_host_of_a_late_write(cluster, uri):
    killed_guest, successor = (start_proxied_guest(f"{uri}+vm1", host) for host in HOSTS)
    assert [write_value(guest, 1) for guest in (successor, killed_guest)] == [0, errno.EPERM]
    killed_guest.close()
    wait_for_connection_count(cluster, 1)
    check_write_access(start_proxied_guest(f"{uri}+vm1", HOSTS[0]))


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


def check_that_name_stays_held(cluster):
    """The volume `db` has been renamed to `old`, and its connections are ending."""
    wait_until(lambda: run_json(cluster, "volume", "show", "old")["open_count"] == 0, "the closes")
    cluster.run_admin("volume", "delete", "old")
    with pytest.raises(ConnectionError):
        RawClient(cluster.create_volume("db", "4MiB"))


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
    RawClient(uri, proxy_header=PROXY_HEADER).close()
    wait_for_connection_count(cluster, 0)
    if is_renamed_back:
        cluster.run_admin("volume", "rename", "db", "old")
        cluster.run_admin("volume", "rename", "old", "db")
    program = RawClient(uri)
    cluster.run_admin("volume", "rename", "db", "old")
    program.disconnect()
    check_that_name_stays_held(cluster)
