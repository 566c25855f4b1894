"""A write's wait for the order between connections counts toward its timeout (P4)."""

import select
import time

from harness import MIB
from raw_client import READ, RawClient, encode_request

READ_SIZE = 15 * MIB
READ_COUNT = 3


def test_write_that_has_waited_for_its_confirmation_fails_at_once_in_an_outage(cluster):
    cluster.run_admin("volume", "create", "db", "--size", "128MiB", "--shared")
    writer, other_writer = RawClient(f"{cluster.uri}/db"), RawClient(f"{cluster.uri}/db")
    writer.write_range(0, b"\1" * 4096)
    # The replies fill the buffers, so the writer's TCP acknowledges nothing and its next write is not confirmed.
    writer.socket.sendall(encode_request(READ, 112 * MIB, READ_SIZE) * READ_COUNT)
    time.sleep(2)
    other_writer.write_range(0, b"\2" * 4096)
    for index in range(3):
        cluster.run_verb("kill", f"disk{index}")
    cluster.wait_for_state("unavailable")
    writer.send_write(0, b"\3" * 4096)
    time.sleep(4)
    for _ in range(READ_COUNT + 1):
        # A write whose timeout starts only now would fail after 3.375 s.
        assert select.select([writer.socket], [], [], 2.5)[0], "the write's timeout does not include its wait"
        if writer.receive_error() != 0:
            return
        writer.receive_bytes(READ_SIZE)
    raise AssertionError("the write succeeded in an outage")
