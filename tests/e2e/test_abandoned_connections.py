"""A write of an abandoned connection takes effect before the requests that the client sends afterwards, or never."""

import socket
import time
from concurrent.futures import ThreadPoolExecutor

import pytest

from client_support import attach_manually, set_disk_latency, wait_for_connection_count
from harness import MIB, run_program
from raw_client import RawClient
from relay import Relay

SO_MAX_PACING_RATE = 47
KIB = 1024


def create_shared_volume(cluster):
    cluster.run_admin("volume", "create", "db", "--size", "4MiB", "--shared")
    return f"{cluster.uri}/db"


def abandon_delayed_write(client, data):
    """The kernel delivers the write, and then the end of the connection, for about a second after the close."""
    client.socket.setsockopt(socket.SOL_SOCKET, SO_MAX_PACING_RATE, 256 * KIB)
    client.socket.setsockopt(socket.SOL_SOCKET, socket.SO_SNDBUF, MIB)
    # The second write keeps the end of the connection far behind the first.
    client.send_write(0, data)
    client.send_write(MIB, bytes(128 * KIB))
    client.close()


@pytest.mark.parametrize("replacement", ["new", "already_open"])
@pytest.mark.parametrize("request_type", ["write", "read"])
@pytest.mark.parametrize("is_shared", [False, True])
def test_late_write_never_follows_a_request_on_another_connection(cluster, replacement, request_type, is_shared):
    uri = create_shared_volume(cluster) if is_shared else cluster.create_volume("db", "4MiB")
    client = RawClient(uri) if replacement == "already_open" else None
    abandon_delayed_write(RawClient(uri, max_segment_size=1400), b"\1" * 128 * KIB)
    client = client or RawClient(uri)
    if request_type == "write":
        client.write_range(0, b"\2" * 4096)
    expected_data = client.read_range(0, 4096)
    wait_for_connection_count(cluster, 1)
    assert client.read_range(0, 4096) == expected_data


def test_late_write_of_a_direct_client_never_follows_the_read_of_another_client(cluster):
    uri = cluster.create_volume("db", "4MiB")
    writer, reader = RawClient(uri, max_segment_size=1400), RawClient(f"{uri}+ro")
    reader.read_range(2 * MIB, 4096)
    abandon_delayed_write(writer, b"\1" * 128 * KIB)
    expected_data = reader.read_range(0, 4096)
    wait_for_connection_count(cluster, 1)
    assert reader.read_range(0, 4096) == expected_data


def test_direct_writer_keeps_its_connection_beside_a_reader_of_its_blocks(cluster):
    uri = cluster.create_volume("db", "4MiB")
    run_program("fio", "--ioengine=nbd", "--size=64k", "--iodepth=8", "--time_based", "--runtime=2",
                "--name=writer", f"--uri={uri}", "--rw=randwrite",
                "--name=reader", f"--uri={uri}", "--rw=randread")


def test_direct_write_beside_a_reader_succeeds_once_acknowledgements_resume(cluster):
    uri = cluster.create_volume("db", "4MiB")
    writer, reader = RawClient(uri), RawClient(f"{uri}+ro")
    writer.write_range(0, b"\1" * 4096)
    writer.drop_incoming_packets()
    reader.read_range(0, 4096)
    writer.send_write(0, b"\2" * 4096)
    for _ in range(30):
        assert reader.read_range(0, 4096) == b"\1" * 4096
        time.sleep(0.1)
    writer.accept_incoming_packets()
    assert writer.receive_error() == 0
    assert reader.read_range(0, 4096) == b"\2" * 4096


def test_read_after_a_lost_connection_waits_for_its_running_write(cluster):
    uri = cluster.create_volume("db", "4MiB")
    old_client = RawClient(uri)
    old_client.write_range(0, b"\1" * 4096)
    set_disk_latency(cluster, "200ms")
    old_client.write_range(0, b"\1" * 4096)  # The block is cached, so the reads need no disk.
    client = RawClient(uri)
    old_client.send_write(0, b"\2" * 4096)
    time.sleep(0.05)
    old_client.close()
    first_data = client.read_range(0, 4096)
    wait_for_connection_count(cluster, 1)
    assert client.read_range(0, 4096) == first_data


def test_connections_that_share_blocks_and_reconnect_in_turn_all_keep_working(cluster):
    uri = create_shared_volume(cluster)
    clients = [RawClient(uri) for _ in range(3)]
    for value in range(1, 121):
        if value % 20 == 0:
            clients[value // 20 % 3].close()
            clients[value // 20 % 3] = RawClient(uri)
        clients[value % 3].write_range(0, bytes([value]) * 4096)
        assert clients[(value + 1) % 3].read_range(0, 4096) == bytes([value]) * 4096


def test_qemu_and_libnbd_accept_replies_that_began_as_probes(cluster):
    uri = create_shared_volume(cluster)
    commands = [word for _ in range(100) for word in ("-c", "aio_write -P 1 0 4k", "-c", "write -z 0 4k")]
    with ThreadPoolExecutor() as pool:
        qemu_runs = [pool.submit(run_program, "qemu-io", "-f", "raw", *commands, uri) for _ in range(2)]
        run_program("fio", "--name=shared", "--ioengine=nbd", f"--uri={uri}", "--rw=randrw", "--size=8k",
                    "--numjobs=3", "--iodepth=4", "--time_based", "--runtime=2")
    assert not any("failed" in run.result().stdout for run in qemu_runs)


def hold_write(relay, uri):
    """Leaves a write of ones to block 0 in the relay, and closes its connection. Returns the relay's session."""
    client = RawClient(uri)
    session = relay.hold_last_session()
    client.send_write(0, b"\1" * 4096)
    client.close()
    return session


@pytest.mark.parametrize("is_shared", [False, pytest.param(True, marks=pytest.mark.xfail(
    strict=True, raises=AssertionError, reason="a proxy looks like a live client of a shared volume"))])
def test_write_that_a_relay_holds_never_overwrites_a_newer_one(cluster, is_shared):
    uri = create_shared_volume(cluster) if is_shared else cluster.create_volume("db", "4MiB")
    client = RawClient(uri)
    with Relay(cluster.uri) as relay:
        session = hold_write(relay, f"nbd://{relay.address}/db")
        client.write_range(0, b"\2" * 4096)
        client.disconnect()
        session.deliver_requests()
    assert set(RawClient(uri).read_range(0, 4096)) == {2}  # pytest takes a minute to print a difference of 4 KiB.


@pytest.mark.xfail(strict=True, raises=AssertionError, reason="a live writer is not disconnected for another's read")
def test_read_of_another_client_fixes_the_outcome_of_a_held_write(cluster):
    reader = RawClient(cluster.create_volume("db", "4MiB"))
    with Relay(cluster.uri) as relay:
        session = hold_write(relay, f"nbd://{relay.address}/db")
        first_data = reader.read_range(0, 4096)
        session.deliver_requests()
    assert set(reader.read_range(0, 4096)) == set(first_data)


@pytest.mark.parametrize("is_shared", [False, True])
@pytest.mark.parametrize("event", ["reconnection", "evict", "detach", "direct_evict"])
def test_write_that_a_relay_holds_never_follows_the_end_of_its_connection(cluster, is_shared, event):
    """The relay acknowledges everything and never reports the close, like a proxy that is far from its client."""
    uri = create_shared_volume(cluster) if is_shared else cluster.create_volume("db", "4MiB")
    attachment_uri = uri if event == "direct_evict" else attach_manually(cluster)
    with Relay(cluster.uri) as relay:
        old_client = RawClient(attachment_uri.replace(cluster.uri, f"nbd://{relay.address}"))
        assert old_client.write_value(1) == 0
        session = relay.hold_last_session()
        old_client.send_write(0, b"\1" * 4096)
        old_client.close()
        if event != "reconnection":
            cluster.run_admin("volume", *(["detach", "--host", "127.0.0.1"] if event == "detach" else ["evict", "db"]))
        client = RawClient(attachment_uri if event == "reconnection" else uri)
        assert client.write_value(2) == 0
        session.deliver_requests()
        assert client.read_range(0, 4096) == b"\2" * 4096
        assert client.write_value(3) == 0


def test_lingering_socket_does_not_delay_the_next_connections_of_its_attachment(cluster):
    cluster.create_volume("db", "4MiB")
    uri = attach_manually(cluster)
    old_client = RawClient(uri, max_segment_size=1400)
    assert old_client.write_value(1) == 0
    abandon_delayed_write(old_client, b"\2" * 128 * KIB)
    client = RawClient(uri)
    assert client.write_value(3) == 0
    time.sleep(2)
    client.close()
    client = RawClient(uri)
    client.write_range(4096, b"\4" * 4096)
    assert client.read_range(0, 4096) == b"\3" * 4096
