"""The order of requests and evictions while deep queues make a lane change its thread."""

import contextlib
import random
import struct
import threading
from concurrent.futures import ThreadPoolExecutor

import pytest

from client_support import HOSTS
from daemon_support import run_json
from harness import wait_until
from raw_client import TRIM, WRITE, RawClient, encode_request

BLOCK_SIZE = 4096
BLOCK_COUNT = 32
RANGE_SIZE = BLOCK_COUNT * BLOCK_SIZE
QUEUE_DEPTH = 8 * BLOCK_COUNT


@pytest.fixture
def cluster(start_cluster):
    """A lane changes its thread more often if threads poll, and a worker's few CPUs would turn the polling off."""
    return start_cluster("--controller-argument=--set=resources.foreground_poll_duration=200us")


def encode_block(serial):
    return struct.pack(">Q", serial) * (BLOCK_SIZE // 8)


def encode_writes(first_serial):
    """Returns QUEUE_DEPTH writes, each of which stores its serial in block `serial % BLOCK_COUNT`."""
    return b"".join(encode_request(WRITE, serial % BLOCK_COUNT * BLOCK_SIZE, BLOCK_SIZE, serial) + encode_block(serial)
                    for serial in range(first_serial, first_serial + QUEUE_DEPTH))


def list_connections(cluster):
    return run_json(cluster, "volume", "show", "db")["connections"]


def check_overlapping_requests(uri, seed):
    generator = random.Random(seed)
    expected_content = bytearray(RANGE_SIZE)
    with contextlib.closing(RawClient(uri)) as client:
        for _ in range(8):
            requests = []
            for _ in range(QUEUE_DEPTH):
                length = generator.choice([BLOCK_SIZE] * 12 + [512, 3 * BLOCK_SIZE])
                offset = generator.randrange(0, RANGE_SIZE - length + 1, min(length, BLOCK_SIZE))
                is_trim = generator.random() < 0.05
                data = bytes(length) if is_trim else generator.randbytes(length)
                requests.append(encode_request(TRIM, offset, length) if is_trim
                                else encode_request(WRITE, offset, length) + data)
                expected_content[offset:offset + length] = data
            client.socket.sendall(b"".join(requests))
            assert [client.receive_error() for _ in requests] == [0] * len(requests)
            assert client.read_range(0, RANGE_SIZE) == expected_content


def test_overlapping_requests_take_effect_in_their_order(cluster):
    uris = [cluster.create_volume(f"db{index}", "8MiB") for index in range(2)]
    with ThreadPoolExecutor() as pool:
        list(pool.map(check_overlapping_requests, uris, range(len(uris))))


def test_writes_of_an_abandoned_connection_precede_those_of_the_next(cluster):
    uri = cluster.create_volume("db", "8MiB")
    # Otherwise a late write of the abandoned connection makes the controller refuse those of the next.
    cluster.run_admin("volume", "set", "db", "--shared")
    for value in range(1, 11):
        with contextlib.closing(RawClient(uri)) as abandoned_client:
            abandoned_client.socket.sendall(encode_writes(1))
            assert abandoned_client.receive_error() == 0
        with contextlib.closing(RawClient(uri)) as client:
            expected_content = bytes([value]) * RANGE_SIZE
            client.write_range(0, expected_content)
            wait_until(lambda: len(list_connections(cluster)) == 1, "the end of the abandoned connection")
            assert client.read_range(0, RANGE_SIZE) == expected_content


def write_until_closed(client, acknowledged_serials, has_started):
    """Keeps between one and two times QUEUE_DEPTH writes outstanding."""
    with contextlib.closing(client), pytest.raises(ConnectionError):
        first_serial = 1
        client.socket.sendall(encode_writes(first_serial))
        while True:
            first_serial += QUEUE_DEPTH
            client.socket.sendall(encode_writes(first_serial))
            for _ in range(QUEUE_DEPTH):
                _, error, serial = struct.unpack(">IIQ", client.receive_bytes(16))
                assert error == 0
                acknowledged_serials[serial % BLOCK_COUNT] = max(acknowledged_serials[serial % BLOCK_COUNT], serial)
            has_started.set()


def test_no_write_takes_effect_after_its_eviction(cluster):
    uri = cluster.create_volume("db", "8MiB")
    cluster.run_admin("volume", "set", "db", "--shared")
    acknowledged_serials = [0] * BLOCK_COUNT
    has_started = threading.Event()
    with ThreadPoolExecutor() as pool:
        evicted_client = RawClient(uri, source_host=HOSTS[0])
        writer = pool.submit(write_until_closed, evicted_client, acknowledged_serials, has_started)
        wait_until(lambda: has_started.is_set() or writer.done(), "the first replies")
        cluster.run_admin("volume", "evict", "--host", HOSTS[0])
        with contextlib.closing(RawClient(uri)) as client:
            content = client.read_range(0, RANGE_SIZE)
            writer.result()
            wait_until(lambda: len(list_connections(cluster)) == 1, "the end of the evicted connection")
            assert client.read_range(0, RANGE_SIZE) == content
    for index, acknowledged_serial in enumerate(acknowledged_serials):
        (serial,) = struct.unpack_from(">Q", content, index * BLOCK_SIZE)
        assert serial >= acknowledged_serial > 0 and serial % BLOCK_COUNT == index
        assert content[index * BLOCK_SIZE:(index + 1) * BLOCK_SIZE] == encode_block(serial)
