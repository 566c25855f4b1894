"""Failover behind packaging/haproxy.cfg."""

import subprocess
from urllib.parse import urlsplit

import pytest

from harness import REPOSITORY, find_free_port, run_program, verify_pattern, wait_until


@pytest.fixture
def cluster(start_cluster):
    return start_cluster("--standby")


@pytest.fixture
def proxy_port(cluster):
    port = find_free_port()
    environment = {"ECVOL_LISTEN": f"127.0.0.1:{port}"}
    for index, controller in enumerate(cluster.controllers):
        environment[f"ECVOL_NBD_{index}"] = urlsplit(controller["uri"]).netloc
        environment[f"ECVOL_HTTP_{index}"] = urlsplit(controller["http_url"]).netloc
    # -n lowers maxconn to what any user's descriptor limit allows.
    command = ["/usr/sbin/haproxy", "-db", "-n", "64", "-f", str(REPOSITORY / "packaging/haproxy.cfg")]
    with subprocess.Popen(command, env=environment) as proxy:
        yield port
        proxy.kill()


@pytest.mark.parametrize("fault", ["kill", "pause", "cut"])
def test_open_qemu_client_continues_on_the_standby(cluster, proxy_port, work_directory, fault):
    cluster.create_volume("volume", "16MiB")
    uri = f"nbd://127.0.0.1:{proxy_port}/volume"
    wait_until(lambda: run_program("nbdinfo", uri, expected_status=None).returncode == 0, "HAProxy")
    options = (f"driver=nbd,server.type=inet,server.host=127.0.0.1,server.port={proxy_port},export=volume,"
               "reconnect-delay=60,open-timeout=60")
    output_path = work_directory / "qemu-io.txt"
    with output_path.open("w") as output:
        client = subprocess.Popen(["qemu-io", "--image-opts", options], stdin=subprocess.PIPE, stdout=output,
                                  stderr=output, bufsize=0)
    try:
        assert client.stdin is not None
        client.stdin.write(b"write -P 1 0 8M\n")
        wait_until(lambda: "wrote" in output_path.read_text(), "the first write")
        cluster.run_verb(fault, "controller0")
        client.communicate(b"write -P 2 0 4M\nread -P 1 4M 4M\nquit\n", timeout=120)
    finally:
        client.kill()
    assert client.returncode == 0 and "read 4194304/4194304" in output_path.read_text(), output_path.read_text()
    verify_pattern(f"{cluster.controllers[1]['uri']}/volume", 2, 4 * 1024 * 1024)
