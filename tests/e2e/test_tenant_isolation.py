"""A client that waits for its rate limit, its link or the log holds up no other client."""

import fcntl
import os
import select
import socket
import subprocess
import threading
import time
from concurrent.futures import ThreadPoolExecutor
from contextlib import suppress

import pytest

from daemon_support import run_json, start_configured_cluster
from harness import BIN_DIRECTORY, MIB, find_free_port, run_ecvol, wait_until
from raw_client import READ, WRITE, RawClient, encode_request


def send_write_in_background(client, data):
    def send_write():
        with suppress(OSError):
            client.send_write(0, data)

    threading.Thread(target=send_write, daemon=True).start()


@pytest.mark.parametrize("request_type", ["read", "write"])
def test_requests_that_wait_for_a_rate_limit_hold_no_memory(start_cluster, work_directory, request_type):
    cluster = start_configured_cluster(start_cluster, work_directory / "ecvold.toml", "nbd.max_total_bytes = '32MiB'")
    cluster.run_admin("volume", "create", "limited", "--size", "32MiB", "--max-bandwidth", "1B/s")
    limited, other = RawClient(f"{cluster.uri}/limited"), RawClient(cluster.create_volume("other", "8MiB"))
    limited.write_range(0, bytes(4096))  # It uses up the limit for an hour.
    if request_type == "read":
        limited.socket.sendall(encode_request(READ, 0, 32 * MIB))
    else:
        send_write_in_background(limited, b"\1" * 32 * MIB)
    top_command = ("volume", "top", "-n", 1, "--interval", "200ms")
    wait_until(lambda: any(volume["limited_fraction"] for volume in run_json(cluster, *top_command)), "the wait")
    assert other.read_range(0, 8 * MIB) == bytes(8 * MIB)
    cluster.run_admin("volume", "set", "limited", "--reset")
    assert limited.receive_error() == 0


def test_slow_reader_does_not_hold_up_the_writer(start_cluster, work_directory):
    cluster = start_configured_cluster(start_cluster, work_directory / "ecvold.toml",
                                       "nbd.max_bytes_per_export = '32MiB'\nnbd.transfer_timeout = '10m'")
    uri = cluster.create_volume("db", "32MiB")
    writer, reader = RawClient(uri), RawClient(uri)
    reader.socket.setsockopt(socket.SOL_SOCKET, socket.SO_RCVBUF, 64 * 1024)
    reader.socket.sendall(encode_request(READ, 0, 32 * MIB))
    assert reader.receive_error() == 0
    received_length = 0
    for send_request in (lambda: send_write_in_background(writer, b"\1" * 4 * MIB),
                         lambda: writer.socket.sendall(encode_request(READ, 0, 4 * MIB))):
        send_request()
        while not select.select([writer.socket], [], [], 0.05)[0]:
            received_length += len(reader.receive_bytes(32 * 1024))
            assert received_length < 16 * MIB
        assert writer.receive_error() == 0
    assert reader.receive_bytes(32 * MIB - received_length) == bytes(32 * MIB - received_length)


def test_slow_reader_that_holds_all_memory_does_not_hold_up_another_volume(start_cluster, work_directory):
    cluster = start_configured_cluster(start_cluster, work_directory / "ecvold.toml", "nbd.max_total_bytes = '32MiB'")
    reader, other = (RawClient(cluster.create_volume(name, "32MiB")) for name in ("db", "other"))
    data = os.urandom(32 * MIB)
    RawClient(f"{cluster.uri}/db").write_range(0, data)
    reader.socket.setsockopt(socket.SOL_SOCKET, socket.SO_RCVBUF, 64 * 1024)
    reader.socket.sendall(encode_request(READ, 0, 32 * MIB))
    assert reader.receive_error() == 0
    time.sleep(0.3)  # The reply is now older than kSlowReplyTime.
    other.socket.sendall(encode_request(READ, 0, 16 * MIB))  # This exceeds the reader's socket buffers.
    assert not select.select([other.socket], [], [], 0.1)[0]
    received_data = reader.receive_bytes(19 * MIB)
    # If that read still waited for memory, the stall timeout would close the reader.
    assert other.receive_error() == 0
    assert other.receive_bytes(16 * MIB) == bytes(16 * MIB)
    is_intact = received_data + reader.receive_bytes(len(data) - len(received_data)) == data
    assert is_intact


def test_slow_writer_that_holds_all_memory_does_not_hold_up_another_volume(start_cluster, work_directory):
    cluster = start_configured_cluster(start_cluster, work_directory / "ecvold.toml", "nbd.max_total_bytes = '32MiB'")
    writer, other = (RawClient(cluster.create_volume(name, "32MiB")) for name in ("db", "other"))
    writer.socket.setsockopt(socket.SOL_SOCKET, socket.SO_SNDBUF, 64 * 1024)
    # This exceeds the socket buffers, so the server has reserved the memory.
    writer.socket.sendall(encode_request(WRITE, 0, 32 * MIB) + bytes(16 * MIB))
    other.socket.sendall(encode_request(READ, 0, 4 * MIB))
    sent_length = 0
    while not select.select([other.socket], [], [], 0.05)[0]:
        sent_length += writer.socket.send(bytes(64 * 1024))
        assert sent_length < MIB


def test_slow_writers_beyond_both_memory_limits_finish_and_hold_up_no_other_volume(start_cluster, work_directory):
    cluster = start_configured_cluster(start_cluster, work_directory / "ecvold.toml",
                                       "nbd.max_total_bytes = '32MiB'\nnbd.transfer_timeout = '10m'")
    # Either budget has space for four payloads.
    *writers, other = (RawClient(cluster.create_volume(f"db{index}", "8MiB")) for index in range(11))
    data = os.urandom(8 * MIB)
    for writer in writers:
        writer.socket.sendall(encode_request(WRITE, 0, len(data)))
    other.socket.sendall(encode_request(READ, 0, len(data)))
    sent_length = 0
    while not select.select([other.socket], [], [], 0.05)[0]:
        for writer in writers:
            writer.socket.sendall(data[sent_length:sent_length + 1])
        sent_length += 1
        assert sent_length < 600
    assert other.receive_error() == 0
    for client in (other, writers.pop()):
        client.close()
    with ThreadPoolExecutor(len(writers)) as pool:
        list(pool.map(lambda writer: writer.socket.sendall(data[sent_length:]), writers))
    assert [writer.receive_error() for writer in writers] == [0] * 9
    assert all(writer.read_range(0, len(data)) == data for writer in writers)


@pytest.mark.xfail(strict=True, raises=AssertionError, reason="the received part of a payload must stay in memory")
def test_almost_complete_payloads_do_not_hold_up_another_volume(start_cluster, work_directory):
    cluster = start_configured_cluster(start_cluster, work_directory / "ecvold.toml",
                                       "nbd.max_total_bytes = '32MiB'\nnbd.transfer_timeout = '10m'")
    first, second, other = (RawClient(cluster.create_volume(f"db{index}", "32MiB")) for index in range(3))
    partial_write = encode_request(WRITE, 0, 32 * MIB) + bytes(31 * MIB)

    def send_one_byte(*writers):
        for writer in writers:
            with suppress(BlockingIOError):  # The server does not read a suspended payload.
                os.write(writer.socket.fileno(), b"\0")
        time.sleep(0.05)

    first.socket.sendall(partial_write)
    with ThreadPoolExecutor() as pool:
        transfer = pool.submit(second.socket.sendall, partial_write)
        while not transfer.done():
            send_one_byte(first)
    other.socket.sendall(encode_request(READ, 0, 32 * MIB))
    for _ in range(20):
        send_one_byte(first, second)
    assert select.select([other.socket], [], [], 0)[0]


def test_blocked_log_does_not_hold_up_a_volume(cluster, work_directory):
    cluster.create_volume("db", "4MiB")
    cluster.run_verb("stop", "controller0")
    read_end, write_end = os.pipe()
    os.write(write_end, bytes(fcntl.fcntl(write_end, fcntl.F_GETPIPE_SZ)))
    port, socket_path = find_free_port(), work_directory / "admin.sock"
    command = [BIN_DIRECTORY / "ecvold", "--listen", f"127.0.0.1:{port}", "--socket", socket_path,
               "--set=nbd.transfer_timeout=1s", *(disk["uri"] for disk in cluster.disks[:6])]
    with subprocess.Popen(command, stderr=write_end) as process:
        try:
            wait_until(lambda: run_ecvol("--socket", socket_path, "volume", "list",
                                         expected_status=None).returncode == 0, "the controller")
            stalled_client, outdated_client, client = (RawClient(f"nbd://127.0.0.1:{port}/db") for _ in range(3))
            client.write_range(0, b"\1" * 4096)
            client.disconnect()
            stalled_client.socket.sendall(encode_request(WRITE, 0, 4096))
            for wait_for_close in (stalled_client.receive_error, lambda: outdated_client.write_value(2)):
                with pytest.raises(ConnectionError):  # The close is logged.
                    wait_for_close()
            assert RawClient(f"nbd://127.0.0.1:{port}/db").read_range(0, 4096) == b"\1" * 4096
        finally:
            process.kill()
            os.close(read_end)
            os.close(write_end)
