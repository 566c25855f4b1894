"""A closed socket that still has data to send is no second writer."""

import socket
import time

from daemon_support import list_event_types
from raw_client import RawClient

SO_MAX_PACING_RATE = 47


def test_client_with_a_lingering_socket_is_not_fenced(cluster):
    uri = cluster.create_volume("db", "4MiB") + "+label"
    old_client = RawClient(uri, max_segment_size=1400)
    old_client.write_range(0, b"\1" * 4096)
    # The kernel sends this write for about 8 s after the close.
    old_client.socket.setsockopt(socket.SOL_SOCKET, SO_MAX_PACING_RATE, 16 * 1024)
    old_client.socket.setsockopt(socket.SOL_SOCKET, socket.SO_SNDBUF, 1024 * 1024)
    old_client.send_write(0, b"\2" * 128 * 1024)
    old_client.close()
    client = RawClient(uri)
    client.write_range(0, b"\3" * 4096)
    time.sleep(2)
    client.close()
    client = RawClient(uri)
    client.write_range(4096, b"\4" * 4096)
    assert client.read_range(0, 4096) == b"\3" * 4096
    assert "duplicate_writer" not in list_event_types(cluster)
