"""No HTTP client can exhaust the controller's memory or threads, or block its health checks."""

import gzip
import os
import resource
import socket
from contextlib import ExitStack, suppress

import pytest

from daemon_support import fetch_url
from harness import MIB


def connect_to_monitoring(cluster):
    host, port = cluster.controllers[0]["http_url"].removeprefix("http://").split(":")
    return socket.create_connection((host, int(port)), timeout=60)


def send_request(cluster, request):
    with connect_to_monitoring(cluster) as connection, connection.makefile("rb") as stream:
        connection.sendall(request)
        return stream.readline().split()[1], stream.read()


@pytest.mark.parametrize("start, part", [
    (b"GET /", b"a" * MIB),
    (b"GET /health HTTP/1.1\r\n", b"Name: value\r\n" * (MIB // 13)),
    (b"POST /unknown HTTP/1.1\r\nTransfer-Encoding: chunked\r\n\r\n", b"100000\r\n" + bytes(MIB) + b"\r\n"),
    (b"POST /unknown HTTP/1.1\r\n\r\n", bytes(MIB)),
], ids=["path", "headers", "chunks", "body_without_length"])
def test_endless_request_is_closed(cluster, start, part):
    with connect_to_monitoring(cluster) as connection, pytest.raises(ConnectionError):
        connection.sendall(start + part * 64)


def test_compressed_body_is_refused(cluster):
    body = gzip.compress(bytes(16 * MIB))
    headers = b"POST /unknown HTTP/1.1\r\nContent-Encoding: gzip\r\nContent-Length: %d\r\n\r\n" % len(body)
    with connect_to_monitoring(cluster) as connection:
        connection.sendall(headers + body)
        assert connection.recv(12) == b"HTTP/1.1 415"


def test_ranges_do_not_multiply_a_response(cluster):
    status, response = send_request(cluster, b"GET /metrics HTTP/1.1\r\nRange: bytes=" + b"0-," * 99 + b"0-\r\n\r\n")
    assert (status, response.count(b"# TYPE ecvol_configuration_loaded")) == (b"200", 1)


def test_idle_connections_take_few_threads_and_block_no_request(cluster):
    task_directory = f"/proc/{cluster.controllers[0]['process_id']}/task"
    initial_thread_count = len(os.listdir(task_directory))
    with ExitStack() as stack:
        for _ in range(300):
            stack.enter_context(connect_to_monitoring(cluster)).sendall(b"G")
        assert fetch_url(cluster.controllers[0]["http_url"], "/active")[0] == 200
        assert len(os.listdir(task_directory)) - initial_thread_count < 64


def test_connections_that_were_idle_in_the_listen_queue_get_no_further_time(cluster):
    hard_limit = resource.getrlimit(resource.RLIMIT_NOFILE)[1]
    resource.setrlimit(resource.RLIMIT_NOFILE, (hard_limit, hard_limit))
    with ExitStack() as stack:
        for _ in range(3000):
            stack.enter_context(connect_to_monitoring(cluster))
        connection = stack.enter_context(connect_to_monitoring(cluster))
        connection.settimeout(5)  # With 100 ms for each connection, 32 threads need 9 s.
        connection.sendall(b"GET /active HTTP/1.1\r\n\r\n")
        assert connection.recv(12) == b"HTTP/1.1 200"


def test_request_that_never_completes_is_closed(cluster):
    with connect_to_monitoring(cluster) as connection:
        connection.settimeout(0.2)
        with pytest.raises(ConnectionError):
            for _ in range(300):
                connection.sendall(b"G")
                with suppress(TimeoutError):
                    connection.recv(4096)
