"""A client resumes after the server has lost power, which ends its connections without a packet."""

import re
from contextlib import ExitStack
from pathlib import Path
from urllib.parse import urlsplit

import pytest

from client_support import QemuClient, get_block_device, run_haproxy
from daemon_support import run_json
from harness import BIN_DIRECTORY, REPOSITORY, run_program, wait_until

PROXY_PORT = 10809  # The network namespace is private.


def has_unread_request(cluster):
    """Whether the controller's kernel holds a request that it has acknowledged to the sender."""
    port = f":{urlsplit(cluster.uri).port:04X}"
    sockets = [line.split() for line in cluster.run_in_namespace("cat", "/proc/net/tcp").stdout.splitlines()[1:]]
    receive_queues = [int(fields[4].split(":")[1], 16) for fields in sockets if fields[1].endswith(port)]
    send_queues = [int(fields[4].split(":")[0], 16) for fields in sockets if fields[2].endswith(port)]
    return max(receive_queues) > 4096 and not any(send_queues)


@pytest.mark.parametrize("route", ["direct", "haproxy"])
def test_qemu_resumes_after_the_server_has_lost_an_acknowledged_request(namespace_cluster, work_directory, route):
    cluster = namespace_cluster
    cluster.run_verb("stop", "controller1")
    cluster.create_volume("db", "8MiB")
    with ExitStack() as stack:
        if route == "haproxy":
            address = f"127.0.0.1:{PROXY_PORT}"
            stack.enter_context(run_haproxy(PROXY_PORT, cluster.controllers, prefix=cluster.prefix))
        else:
            address = urlsplit(cluster.uri).netloc
            cluster.run_in_namespace("sysctl", f"--load={REPOSITORY}/packaging/60-ecvol-client.conf")
        volume = run_json(cluster, "volume", "show", "db", "--address", address)
        wait_until(lambda: run_program(*cluster.prefix, "nbdinfo", volume["uri"], expected_status=None).returncode == 0,
                   "the export")
        client = QemuClient(get_block_device(volume) + ",file.open-timeout=60", work_directory / "qemu.txt",
                            cluster.prefix)
        stack.callback(client.process.kill)
        assert client.write_value(1)
        cluster.run_verb("pause", "controller0")
        client.send_command("write -P 2 0 4k")
        wait_until(lambda: has_unread_request(cluster), "the acknowledgement of the request")
        cluster.run_in_namespace("ip", "link", "set", "lo", "down")
        cluster.run_verb("kill", "controller0")
        cluster.run_in_namespace("ip", "link", "set", "lo", "up")
        cluster.run_in_namespace(BIN_DIRECTORY / "ecvol", "cluster", "restart", cluster.directory, "controller0")
        assert client.wait_for_result()
        assert client.is_successful("read -P 2 0 4k")


@pytest.mark.parametrize("file_name", [
    pytest.param("60-ecvol-client.conf", marks=pytest.mark.xfail(
        strict=True, raises=AssertionError, reason="before Linux 6.15, the retransmission interval grows to 120 s")),
    pytest.param("61-ecvol-retransmission.conf", marks=pytest.mark.skipif(
        not Path("/proc/sys/net/ipv4/tcp_rto_max_ms").exists(), reason="the kernel lacks tcp_rto_max_ms"))])
def test_unacknowledged_request_is_retransmitted_within_5_seconds(namespace_cluster, work_directory, file_name):
    """Only a retransmission makes a server that has restarted reset the connection."""
    cluster = namespace_cluster
    cluster.create_volume("db", "8MiB")
    cluster.run_in_namespace("sysctl", f"--load={REPOSITORY}/packaging/{file_name}")
    client = QemuClient(get_block_device(run_json(cluster, "volume", "show", "db")), work_directory / "qemu.txt",
                        cluster.prefix)
    port = urlsplit(cluster.uri).port
    try:
        cluster.run_in_namespace("nft", "add table inet outage; add chain inet outage input { type filter hook input "
                                 f"priority 0; }}; add rule inet outage input tcp dport {port} drop")
        client.send_command("write -P 2 0 4k")
        statistics = wait_until(lambda: re.search(r"rto:(\d+) backoff:([6-9])", cluster.run_in_namespace(
            "ss", "--tcp", "--info", "dport", port).stdout), "six retransmissions")
    except AssertionError as error:
        pytest.fail(f"the set-up failed: {error}")
    finally:
        client.process.kill()
    assert int(statistics[1]) <= 5000
