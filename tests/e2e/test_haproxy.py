"""Failover behind packaging/haproxy.cfg."""

import subprocess
import threading
import time
from contextlib import contextmanager, suppress
from http.server import BaseHTTPRequestHandler, ThreadingHTTPServer

import nbd
import pytest

from client_support import QemuClient, get_block_device, run_haproxy
from daemon_support import run_json
from harness import find_free_port, run_program, verify_pattern, wait_until


@pytest.fixture
def cluster(start_cluster):
    return start_cluster("--standby")


@contextmanager
def run_proxy(controllers):
    port = find_free_port()
    with run_haproxy(port, controllers):
        yield port


@pytest.fixture
def proxy_port(cluster):
    with run_proxy(cluster.controllers) as port:
        yield port


class HealthCheckHandler(BaseHTTPRequestHandler):
    """Answers as an active controller does. Behind a congested network, the answer does not arrive."""
    is_congested = False
    lost_count = 0
    answered_count = 0

    def do_GET(self):
        if HealthCheckHandler.is_congested:
            with suppress(ConnectionResetError):
                self.rfile.read()
            HealthCheckHandler.lost_count += 1
        else:
            self.send_response(200)
            self.end_headers()
            HealthCheckHandler.answered_count += 1


def test_health_checks_that_time_out_close_no_session(cluster):
    cluster.create_volume("volume", "16MiB")
    with ThreadingHTTPServer(("127.0.0.1", 0), HealthCheckHandler) as server:
        threading.Thread(target=server.serve_forever, daemon=True).start()
        active_controller = cluster.controllers[0] | {"http_url": f"http://127.0.0.1:{server.server_port}"}
        with run_proxy([active_controller, cluster.controllers[1]]) as port:
            uri = f"nbd://127.0.0.1:{port}/volume"
            wait_until(lambda: HealthCheckHandler.answered_count >= 4, "the first checks")
            handle = nbd.NBD()
            wait_until(lambda: run_program("nbdinfo", uri, expected_status=None).returncode == 0, "HAProxy")
            handle.connect_uri(uri)
            HealthCheckHandler.is_congested = True
            wait_until(lambda: HealthCheckHandler.lost_count >= 8, "lost checks")
            handle.pwrite(b"a" * 4096, 0)
            for _ in range(16):
                run_program("nbdinfo", "--size", uri)
            HealthCheckHandler.is_congested, HealthCheckHandler.answered_count = False, 0
            wait_until(lambda: HealthCheckHandler.answered_count >= 4, "answered checks")
            assert handle.pread(4096, 0) == b"a" * 4096
        server.shutdown()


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


def test_session_that_began_before_a_reload_fails_over(cluster, work_directory):
    cluster.create_volume("volume", "16MiB")
    port = find_free_port()
    volume = run_json(cluster, "volume", "show", "volume", "--address", f"127.0.0.1:{port}")
    with run_haproxy(port, cluster.controllers) as old_proxy:
        client = QemuClient(get_block_device(volume) + ",file.open-timeout=60", work_directory / "qemu.txt")
        try:
            assert client.write_value(1)
            with run_haproxy(port, cluster.controllers, "-sf", old_proxy.pid):
                time.sleep(1)  # The old process ends its health checks.
                cluster.run_verb("pause", "controller0")
                assert client.write_value(2)
        finally:
            client.process.kill()
