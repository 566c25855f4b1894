"""The agent's repetition of an unanswered write never undoes another client's write, and fails only if it might."""

import socket
import socketserver
import threading
from contextlib import suppress
from typing import Any

import pytest

from agent import NbdError
from client_support import restart_controller
from harness import MIB, wait_until
from raw_client import RawClient
from relay import Relay

BLOCK_SIZE = 4096
REQUEST_MAGIC = bytes.fromhex("25609513")
WRITE_COMMANDS = bytes([0, 0, 0, 1]), bytes([0, 0, 0, 6])  # With their flags.
REPLY_MAGICS = bytes.fromhex("67446698"), bytes.fromhex("668e33ef")


class LossySession(socketserver.BaseRequestHandler):
    """Once `drops_replies` is set, it also hides the end of the controller's connection."""

    server: Any

    def handle(self):
        self.drops_requests = self.drops_replies = False
        self.dropped_reply_count = 0
        self.has_dropped_request = threading.Event()
        with suppress(OSError), socket.create_connection(self.server.target) as self.upstream:
            threading.Thread(target=self.forward_replies, daemon=True).start()
            while data := self.request.recv(65536):
                if data.startswith(REQUEST_MAGIC):
                    self.server.last_session = self
                if not self.drops_requests:
                    self.upstream.sendall(data)
                elif any(REQUEST_MAGIC + command in data for command in WRITE_COMMANDS):
                    self.has_dropped_request.set()
            self.upstream.shutdown(socket.SHUT_RDWR)

    def forward_replies(self):
        with suppress(OSError):
            while data := self.upstream.recv(65536):
                if not self.drops_replies:
                    self.request.sendall(data)
                else:
                    self.dropped_reply_count += sum(data.count(magic) for magic in REPLY_MAGICS)
        if not self.drops_replies:
            self.end_connection()

    def wait_for_dropped_replies(self, count=1):
        wait_until(lambda: self.dropped_reply_count == count, f"{count} dropped replies")

    def end_connection(self):
        with suppress(OSError):
            self.request.shutdown(socket.SHUT_RDWR)


@pytest.fixture
def cluster(start_cluster):
    started_cluster = start_cluster()
    started_cluster.run_admin("volume", "create", "db", "--size", "16MiB", "--shared")
    return started_cluster


@pytest.fixture
def start_lossy_client(cluster, start_agent, start_client):
    """Returns a client whose agent receives nothing more from the controller, and the session that ends this."""
    relays = []

    def start(drops_requests=False):
        relays.append(relay := Relay(cluster.uri))
        relay.RequestHandlerClass = LossySession
        client = start_client(start_agent(None, "--controller", relay.address).get_uri("db"))
        client.read_values(8 * MIB)
        session: Any = relay.last_session
        session.drops_requests, session.drops_replies = drops_requests, True
        return client, session

    yield start
    for relay in relays:
        relay.__exit__()


@pytest.fixture
def other_client(cluster, start_agent, start_client):
    client = start_client(start_agent(cluster).get_uri("db"))
    client.write_value(9, 0, 2 * MIB)
    return client


def start_request(client, command, length=BLOCK_SIZE):
    """Returns its cookie, and the value that it writes."""
    if command == "write":
        return client.start_write(1, 0, length), 1
    return client.evaluate(f"connections[-1].aio_{command}({length}, 0)"), 0


@pytest.mark.parametrize("command", ["write", "zero", "trim"])
@pytest.mark.parametrize("restarts_first", [False, True])
def test_applied_write_is_not_repeated_over_a_later_one(cluster, start_lossy_client, other_client, command,
                                                        restarts_first):
    """The later write restores the former data, so the block's content does not tell that the first was applied."""
    client, session = start_lossy_client()
    cookie, value = start_request(client, command, MIB)
    session.wait_for_dropped_replies()
    assert other_client.read_values() == [value]
    if restarts_first:
        restart_controller(cluster)
    other_client.write_value(9)
    session.end_connection()
    client.wait_for_request(cookie)
    assert [other_client.read_values(), other_client.read_values(BLOCK_SIZE, MIB - BLOCK_SIZE)] == [[9], [value]]


def test_applied_write_is_not_repeated_over_that_of_a_direct_client(cluster, start_lossy_client, other_client):
    client, session = start_lossy_client()
    cookie = client.start_write(1)
    session.wait_for_dropped_replies()
    RawClient(f"{cluster.uri}/db").write_range(100, b"\2" * 100)
    session.end_connection()
    client.wait_for_request(cookie)
    assert [other_client.read_values(), other_client.read_values(100, 100)] == [[1, 2], [2]]


def test_write_fails_if_an_earlier_controller_may_have_let_it_be_overwritten(cluster, start_lossy_client, other_client):
    client, session = start_lossy_client()
    overwritten_cookie, intact_cookie = client.start_write(1), client.start_write(3, BLOCK_SIZE)
    session.wait_for_dropped_replies(2)
    other_client.write_value(2)
    restart_controller(cluster)
    session.end_connection()
    with pytest.raises(NbdError, match="^EIO"):
        client.wait_for_request(overwritten_cookie)
    client.wait_for_request(intact_cookie)
    assert other_client.read_values() == [2]
    client.write_value(4)
    assert other_client.read_values() == [4]


@pytest.mark.parametrize("command", ["write", "trim"])
@pytest.mark.parametrize("restarts", [False, True])
@pytest.mark.parametrize("other_offset", [0, MIB])
def test_write_that_had_no_effect_is_repeated_whole(cluster, start_lossy_client, other_client, command, restarts,
                                                    other_offset):
    client, session = start_lossy_client(drops_requests=True)
    cookie, value = start_request(client, command, MIB)
    session.has_dropped_request.wait()
    if restarts:
        restart_controller(cluster)
    other_client.write_value(2, other_offset)
    session.end_connection()
    client.wait_for_request(cookie)
    assert other_client.read_values(0, MIB) == [value]


def test_write_of_a_holder_from_before_the_volume_was_shared_is_repeated(cluster, start_lossy_client):
    cluster.run_admin("volume", "set", "db", "--single-writer")
    client, session = start_lossy_client(drops_requests=True)
    cluster.run_admin("volume", "set", "db", "--shared")
    cookie = client.start_write(1)
    session.has_dropped_request.wait()
    restart_controller(cluster)
    session.end_connection()
    client.wait_for_request(cookie)
    assert client.read_values() == [1]


def test_write_to_a_former_controller_follows_what_its_successor_has_acknowledged(cluster, start_lossy_client,
                                                                                  other_client):
    """The hosts of a cluster file system pass a lock, and the second has not noticed the failover."""
    client, session = start_lossy_client(drops_requests=True)
    restart_controller(cluster)
    other_client.write_value(2)
    cookie = client.start_write(1)
    session.has_dropped_request.wait()
    session.end_connection()
    client.wait_for_request(cookie)
    assert other_client.read_values() == [1]


def test_repetition_that_changes_nothing_hides_no_later_write(cluster, start_lossy_client, other_client):
    (first, first_session), (second, second_session) = start_lossy_client(), start_lossy_client(drops_requests=True)
    first_cookie = first.start_write(1)
    first_session.wait_for_dropped_replies()
    assert other_client.read_values() == [1]
    second_cookie = second.start_write(2)
    second_session.has_dropped_request.wait()
    restart_controller(cluster)
    first_session.end_connection()
    first.wait_for_request(first_cookie)
    second_session.end_connection()
    second.wait_for_request(second_cookie)
    assert other_client.read_values() == [2]
