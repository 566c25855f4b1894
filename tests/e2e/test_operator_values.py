"""Addresses and numbers mean what the operator expects, or are refused."""

import socket
from urllib.parse import urlsplit

import pytest

from daemon_support import start_configured_cluster
from harness import BIN_DIRECTORY, find_free_port, run_ecvol, run_program


def has_ipv6_loopback():
    try:
        socket.create_server(("::1", 0), family=socket.AF_INET6).close()
    except OSError:
        return False
    return True


@pytest.mark.skipif(not has_ipv6_loopback(), reason="the loopback interface has no IPv6 address")
def test_admin_client_reaches_ipv6_literals(start_cluster, work_directory):
    """The IPv4-mapped addresses are literals with letters, and need no further address of the interface."""
    authority = work_directory / "authority"
    run_ecvol("certificate", "create-authority", authority)
    for role in ("operator", "server"):
        options = ["--address=::1"] if role == "server" else []
        run_ecvol("certificate", "issue", role, "--role", role, "--authority", authority,
                  "--output", work_directory / role, *options)
    admin_port = find_free_port()
    cluster = start_configured_cluster(
        start_cluster, work_directory / "set.toml",
        f'admin_listen = "[::]:{admin_port}"\n[tls]\nca_file = "{work_directory}/server/ca-cert.pem"\n'
        f'certificate_file = "{work_directory}/server/cert.pem"\nkey_file = "{work_directory}/server/key.pem"\n')
    http_url = urlsplit(cluster.controllers[0]["http_url"])

    def run_status(url, **keywords):
        return run_ecvol("--socket", url, "--credentials", work_directory / "operator", "status", **keywords)

    run_status(f"http://[::ffff:{http_url.hostname}]:{http_url.port}")
    run_status(f"https://[::1]:{admin_port}")
    assert "lacks that address" in run_status(f"https://[::ffff:7f00:1]:{admin_port}", expected_status=1).stderr


def test_index_with_leading_zeros_is_decimal(start_cluster):
    cluster = start_cluster(data=9, parity=2, disk_size="128MiB")
    for index in ("010", "00"):
        cluster.run_admin("disk", "offline", index, "--yes")
    assert [member["index"] for member in cluster.get_status()["members"] if member["is_offline"]] == [0, 10]


def test_spare_timeout_of_zero_is_refused():
    result = run_program(BIN_DIRECTORY / "ecvold", "--set=engine.spare_timeout=0", "--print-config",
                         "nbd://127.0.0.1:1", expected_status=2)
    assert "engine.spare_timeout" in result.stderr
