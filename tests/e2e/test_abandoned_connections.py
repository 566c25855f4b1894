"""A write of an abandoned connection takes effect before the requests that the client sends afterwards, or never."""

import ctypes
import os
import select
import socket
import subprocess
import time
from concurrent.futures import ThreadPoolExecutor
from contextlib import suppress
from pathlib import Path
from urllib.parse import urlsplit

import pytest

from daemon_support import run_json
from harness import BIN_DIRECTORY, MIB, REPOSITORY, find_free_port, run_program, wait_until
from raw_client import READ, RawClient, encode_request
from relay import Relay
from test_single_writer import SO_DETACH_FILTER, drop_incoming_packets

SO_MAX_PACING_RATE = 47
SYS_PIDFD_GETFD = 438
KIB = 1024


def wait_for_connection_count(cluster, count):
    wait_until(lambda: run_json(cluster, "volume", "show", "db")["open_count"] == count, f"{count} connections")


def create_shared_volume(cluster):
    cluster.run_admin("volume", "create", "db", "--size", "4MiB", "--shared")
    return f"{cluster.uri}/db"


def write_or_reconnect(client, uri, data):
    """Repeats the write once on a new connection if the server closes this one. Returns the open connection."""
    try:
        client.write_range(0, data)
    except ConnectionError:
        client = RawClient(uri)
        client.write_range(0, data)
    return client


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
def test_late_write_never_follows_a_request_on_another_connection(cluster, replacement, request_type):
    uri = cluster.create_volume("db", "4MiB")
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
    writer, reader = RawClient(f"{uri}+vm1", max_segment_size=1400), RawClient(f"{uri}+backup")
    reader.read_range(2 * MIB, 4096)
    abandon_delayed_write(writer, b"\1" * 128 * KIB)
    expected_data = reader.read_range(0, 4096)
    wait_for_connection_count(cluster, 1)
    assert reader.read_range(0, 4096) == expected_data


def test_direct_writer_keeps_its_connection_beside_a_reader_of_its_blocks(cluster):
    uri = cluster.create_volume("db", "4MiB")
    run_program("fio", "--ioengine=nbd", "--size=64k", "--iodepth=8", "--time_based", "--runtime=2",
                "--name=writer", f"--uri={uri}+vm1", "--rw=randwrite",
                "--name=reader", f"--uri={uri}+backup", "--rw=randread")


def test_direct_write_beside_a_reader_succeeds_once_acknowledgements_resume(cluster):
    uri = cluster.create_volume("db", "4MiB")
    writer, reader = RawClient(f"{uri}+vm1"), RawClient(f"{uri}+backup")
    writer.write_range(0, b"\1" * 4096)
    drop_incoming_packets(writer)
    reader.read_range(0, 4096)
    writer.send_write(0, b"\2" * 4096)
    for _ in range(30):
        assert reader.read_range(0, 4096) == b"\1" * 4096
        time.sleep(0.1)
    writer.socket.setsockopt(socket.SOL_SOCKET, SO_DETACH_FILTER, 0)
    assert writer.receive_error() == 0
    assert reader.read_range(0, 4096) == b"\2" * 4096


def test_read_after_a_lost_connection_waits_for_its_running_write(cluster):
    uri = cluster.create_volume("db", "4MiB")
    old_client = RawClient(uri)
    old_client.write_range(0, b"\1" * 4096)
    for disk in cluster.disks[:6]:
        run_program(BIN_DIRECTORY / "ecvol-disk", "control", disk["socket"], "latency", "200ms")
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


@pytest.fixture
def unused_port():
    with socket.socket() as bound_socket:
        bound_socket.bind(("127.0.0.1", 0))
        yield bound_socket.getsockname()[1]


@pytest.fixture
def proxy(cluster, work_directory, unused_port):
    """The shipped HAProxy configuration with a control socket. Yields the process and the URI of volume db."""
    cluster.create_volume("db", "16MiB")
    port, controller = find_free_port(), cluster.controllers[0]
    environment = {"ECVOL_LISTEN": f"127.0.0.1:{port}"}
    environment |= {"ECVOL_NBD_0": urlsplit(controller["uri"]).netloc,
                    "ECVOL_HTTP_0": urlsplit(controller["http_url"]).netloc}
    # The second controller is down.
    environment["ECVOL_NBD_1"] = environment["ECVOL_HTTP_1"] = f"127.0.0.1:{unused_port}"
    control_path = work_directory / "control.cfg"
    control_path.write_text(f"global\n  stats socket {work_directory}/haproxy.sock level admin\n")
    command = ["/usr/sbin/haproxy", "-db", "-n", "64", "-f", REPOSITORY / "packaging/haproxy.cfg", "-f", control_path]
    uri = f"nbd://127.0.0.1:{port}/db"
    with subprocess.Popen(command, env=environment) as process:
        try:
            wait_until(lambda: run_program("nbdinfo", uri, expected_status=None).returncode == 0, "HAProxy")
            wait_for_connection_count(cluster, 0)
            yield process, uri
        finally:
            process.kill()


def slow_down_proxied_connection(cluster, process, bytes_per_second, buffer_size):
    """Limits the rate of HAProxy's socket to the controller, as a congested network does."""
    address = run_json(cluster, "volume", "show", "db")["connections"][-1]["peer_address"]
    process_descriptor = os.pidfd_open(process.pid)
    for path in Path(f"/proc/{process.pid}/fd").iterdir():
        descriptor = ctypes.CDLL(None).syscall(SYS_PIDFD_GETFD, process_descriptor, int(path.name), 0)
        # Not a socket, or a health check that has ended.
        with suppress(OSError, ValueError), socket.socket(fileno=descriptor) as proxy_socket:
            if proxy_socket.family == socket.AF_INET and "%s:%d" % proxy_socket.getsockname() == address:
                proxy_socket.setsockopt(socket.SOL_SOCKET, SO_MAX_PACING_RATE, bytes_per_second)
                proxy_socket.setsockopt(socket.SOL_SOCKET, socket.SO_SNDBUF, buffer_size)
                if proxy_socket.getsockopt(socket.SOL_SOCKET, socket.SO_SNDBUF) < 2 * buffer_size:
                    pytest.skip(f"net.core.wmem_max is below {buffer_size}")
                return
    pytest.skip("pidfd_getfd is not permitted")


@pytest.mark.parametrize("closing_side", ["proxy", "client"])
@pytest.mark.parametrize("replacement", ["new", "already_open"])
@pytest.mark.parametrize("buffer_size", [16 * KIB, MIB])
def test_late_writes_through_haproxy_never_follow_their_repetition(cluster, proxy, work_directory, closing_side,
                                                                   buffer_size, replacement):
    process, uri = proxy
    if replacement == "already_open":  # Only a shared volume lets a client repeat a write on an older connection.
        cluster.run_admin("volume", "set", "db", "--shared")
    client = RawClient(f"{cluster.uri}/db") if replacement == "already_open" else None
    old_client = RawClient(uri)
    slow_down_proxied_connection(cluster, process, 512 * KIB, buffer_size)
    old_client.socket.setsockopt(socket.SOL_SOCKET, socket.SO_SNDBUF, MIB)
    for index in range(16):
        old_client.send_write(index * 96 * KIB, b"\1" * 96 * KIB)
    if closing_side == "proxy":
        time.sleep(0.05)
        with socket.socket(socket.AF_UNIX) as control_socket:
            control_socket.connect(str(work_directory / "haproxy.sock"))
            control_socket.sendall(b"shutdown sessions server ecvol_0/controller0\n")
            control_socket.recv(100)
    else:
        # A reply that is unread at the close would make the kernel reset the connection at once.
        while select.select([old_client.socket], [], [], 0.1)[0]:
            old_client.receive_error()
    old_client.close()
    client = client or RawClient(uri)
    client.write_range(0, b"\2" * 2 * MIB)
    wait_for_connection_count(cluster, 1)
    assert set(client.read_range(0, 2 * MIB)) == {2}


def test_clients_through_haproxy_that_share_blocks_all_keep_working(cluster, proxy):
    _, uri = proxy
    cluster.run_admin("volume", "set", "db", "--shared")
    clients = [RawClient(f"{uri}+client{index}") for index in range(3)]
    for value in range(1, 13):
        clients[value % 3] = write_or_reconnect(clients[value % 3], f"{uri}+client{value % 3}", bytes([value]) * 4096)
        assert clients[(value + 1) % 3].read_range(0, 4096) == bytes([value]) * 4096
    options = f"driver=nbd,server.type=inet,server.host=127.0.0.1,server.port={urlsplit(uri).port},reconnect-delay=60"
    commands = [word for _ in range(100) for word in ("-c", "aio_write -P 1 0 4k", "-c", "write -z 0 4k")]
    with ThreadPoolExecutor() as pool:
        qemu_runs = [pool.submit(run_program, "qemu-io", *commands, "--image-opts", f"{options},export=db+vm{index}")
                     for index in range(3)]
    assert not any("failed" in run.result().stdout for run in qemu_runs)
    run_program("fio", "--ioengine=nbd", "--rw=randrw", "--size=1m", "--iodepth=8", "--time_based", "--runtime=2",
                *(word for index in range(3)
                  for word in (f"--name=job{index}", f"--uri={uri}+job{index}", f"--offset={index}m")))


def test_connections_that_write_interleaved_ranges_stay_open(cluster):
    uri = cluster.create_volume("db", "40MiB")
    clients = [RawClient(uri) for _ in range(2)]
    for begin_index in [*range(0, 8448, 256), 0]:
        for index in range(begin_index, begin_index + 256):
            clients[index % 2].send_write(index * 4096, bytes(4096))
        assert [client.receive_error() for client in clients * 128] == [0] * 256


@pytest.mark.xfail(strict=True, raises=ConnectionError, reason="it looks like a late write behind an undeclared proxy")
def test_direct_connections_that_write_one_block_in_turn_stay_open(cluster):
    uri = cluster.create_volume("db", "4MiB")
    for client in [RawClient(uri), RawClient(uri)]:
        client.write_range(0, bytes(4096))


def hold_write(relay, uri):
    """Leaves a write of ones to block 0 in the relay, and closes its connection. Returns the relay's session."""
    client = RawClient(uri)
    session = relay.hold_last_session()
    client.send_write(0, b"\1" * 4096)
    client.close()
    return session


@pytest.mark.parametrize("route", [
    "no_label", "other_label", "shared_haproxy",
    pytest.param("shared", marks=pytest.mark.xfail(
        strict=True, raises=AssertionError, reason="an undeclared proxy looks like a live client of a shared volume"))])
def test_write_that_a_relay_holds_never_overwrites_a_newer_one(cluster, proxy, route):
    if route.startswith("shared"):
        cluster.run_admin("volume", "set", "db", "--shared")
    old_label, new_label = ("+first", "+second") if route in ("other_label", "shared_haproxy") else ("", "")
    client = RawClient(f"{cluster.uri}/db{new_label}")
    with Relay(proxy[1] if route == "shared_haproxy" else cluster.uri) as relay:
        session = hold_write(relay, f"nbd://{relay.address}/db{old_label}")
        client.write_range(0, b"\2" * 4096)
        client.disconnect()
        session.deliver_requests()
    assert RawClient(f"{cluster.uri}/db+reader").read_range(0, 4096) == b"\2" * 4096


@pytest.mark.xfail(strict=True, raises=AssertionError, reason="a live writer is not disconnected for another's read")
def test_read_of_another_client_fixes_the_outcome_of_a_held_write(cluster):
    reader = RawClient(cluster.create_volume("db", "4MiB") + "+backup")
    with Relay(cluster.uri) as relay:
        session = hold_write(relay, f"nbd://{relay.address}/db+vm1")
        first_data = reader.read_range(0, 4096)
        session.deliver_requests()
    assert reader.read_range(0, 4096) == first_data


@pytest.mark.parametrize("route", ["label", "haproxy"])
@pytest.mark.parametrize("replacement", ["new", "older"])
def test_write_that_a_relay_holds_never_follows_its_repetition(cluster, proxy, route, replacement):
    """The relay acknowledges everything and never reports the close, like a proxy that is far from its client."""
    with Relay(proxy[1] if route == "haproxy" else cluster.uri) as relay:
        uri = f"nbd://{relay.address}/db{'+vm1' if route == 'label' else ''}"
        client = RawClient(uri) if replacement == "older" else None
        old_client = RawClient(uri)
        old_client.write_range(0, b"\1" * 4096)
        session = relay.hold_last_session()
        old_client.send_write(0, b"\1" * 4096)
        old_client.close()
        client = client or RawClient(uri)
        try:
            client.write_range(0, b"\2" * 4096)
        except ConnectionError:
            assert replacement == "older"
            client = RawClient(uri)
            client.write_range(0, b"\2" * 4096)
        session.deliver_requests()
        assert client.read_range(0, 4096) == b"\2" * 4096
        client.write_range(0, b"\3" * 4096)


def test_write_needs_no_acknowledgement_beside_a_reader(proxy):
    """The writer reads no reply, so that its TCP acknowledges nothing, as on a link that loses packets."""
    _, uri = proxy
    writer, reader = RawClient(f"{uri}+vm1"), RawClient(f"{uri}+backup")
    writer.write_range(0, b"\1" * 4096)
    writer.socket.sendall(encode_request(READ, MIB, 15 * MIB) * 3)
    time.sleep(1)  # The replies fill the buffers.
    assert reader.read_range(0, 4096) == b"\1" * 4096
    writer.send_write(0, b"\2" * 4096)
    wait_until(lambda: reader.read_range(0, 4096) == b"\2" * 4096, "the write", timeout=30)


def test_client_that_haproxy_has_dropped_never_reaches_a_new_volume_by_the_plain_name(cluster, proxy):
    process, uri = proxy
    idle_client = RawClient(uri)
    process.kill()
    wait_for_connection_count(cluster, 0)
    cluster.run_admin("volume", "delete", "db")
    result = run_program("qemu-img", "info", cluster.create_volume("db", "4MiB"), expected_status=1)
    assert "may still be using an earlier volume named db" in result.stderr
    idle_client.close()


def test_history_through_haproxy_has_no_violation_in_either_mode(cluster, proxy, work_directory):
    cluster.run_admin("volume", "create", "shared", "--size", "16MiB", "--shared")
    bench, path = BIN_DIRECTORY / "ecvol-bench", work_directory / "history"
    run_program(bench, "history", "record", path, "--address", urlsplit(proxy[1]).netloc, "--volume",
                "db+recorder,shared+recorder", "--duration", "5s", "--max-request-size", "1MiB", "--stall-interval",
                "200ms", "--read-back")
    run_program(bench, "history", "check", path, "--proxy", "--within-parity")
