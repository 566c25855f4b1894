"""Scrapes an active and a standby controller with a real Prometheus."""

import json
import re
import shutil
import subprocess
import urllib.parse

import pytest

from daemon_support import fetch_url
from harness import BIN_DIRECTORY, MIB, REPOSITORY, find_free_port, run_ecvol, run_program, wait_until, write_pattern

RULES_PATH = REPOSITORY / "packaging/prometheus/alerts.yml"

pytestmark = pytest.mark.skipif(not shutil.which("promtool"), reason="needs Prometheus; run scripts/test-prometheus")


@pytest.fixture
def monitored_cluster(start_cluster, work_directory):
    """A cluster, and a function that evaluates a PromQL expression."""
    cluster = start_cluster("--standby")
    targets = [controller["http_url"].removeprefix("http://") for controller in cluster.controllers]
    configuration_path = work_directory / "prometheus.yml"
    configuration_path.write_text(json.dumps({
        "global": {"scrape_interval": "1s", "evaluation_interval": "1s"},
        "rule_files": [str(RULES_PATH)],
        "scrape_configs": [{"job_name": "ecvol", "static_configs": [{"targets": targets}]}]}))
    address = f"127.0.0.1:{find_free_port()}"

    def run_query(expression):
        try:
            status, body = fetch_url(address, "/api/v1/query?" + urllib.parse.urlencode({"query": expression}))
        except ConnectionError:
            return []
        return json.loads(body)["data"]["result"] if status == 200 else []

    with subprocess.Popen(["prometheus", f"--config.file={configuration_path}", f"--web.listen-address={address}",
                           f"--storage.tsdb.path={work_directory}/tsdb"]) as process:
        try:
            wait_until(lambda: run_query("sum(up) == 2"), "the first scrapes")
            yield cluster, run_query
        finally:
            process.terminate()


def test_metrics_pass_promtool_and_are_documented(cluster):
    text = fetch_url(cluster.controllers[0]["http_url"], "/metrics")[1]
    subprocess.run(["promtool", "check", "metrics"], input=text, text=True, check=True)
    exported_names = set(re.findall(r"^# TYPE (\w+)", text, re.MULTILINE))
    documentation = (REPOSITORY / "docs/monitoring.md").read_text()
    assert [name for name in exported_names if name.removeprefix("ecvol_") not in documentation] == []


def test_every_dashboard_query_returns_the_labels_of_its_legend(monitored_cluster):
    cluster, run_query = monitored_cluster
    uri = cluster.create_volume("db", "8MiB")
    cluster.run_admin("volume", "set", "db", "--max-iops", 20)
    write_pattern(uri, 1)
    wait_until(lambda: run_query('ecvol_volume_requests_total{volume="db"} > 0'), "a scrape of the volume")

    # These faults make every error counter rise, and leave a member that is behind and one that is rebuilding.
    offset = json.loads(run_ecvol("examine", cluster.disks[0]["uri"], "--json").stdout)["stripe_area_offset"]
    for disk, fault in zip(cluster.disks, ("media-error", "flip-bits")):
        run_program(BIN_DIRECTORY / "ecvol-disk", "control", disk["socket"], fault, offset, 16 * MIB)
    cluster.run_admin("scrub", "start", "--wait")
    cluster.run_verb("kill", "disk2")
    cluster.wait_for_state("degraded")
    cluster.start_slow_rebuild(2, cluster.disks[6]["uri"])
    cluster.run_verb("kill", "disk3")
    for _ in range(10):
        write_pattern(uri, 2, MIB)
    cluster.run_admin("volume", "set", "db", "--max-iops", 1)
    run_program("qemu-io", "-f", "raw", *["-c", "read 0 4k"] * 3, uri)

    def check_query(target):
        expression = target["expr"].replace("$__rate_interval", "5m").replace("$instance", ".+")
        series = wait_until(lambda: run_query(expression), f"a result of {expression}")
        assert set(re.findall(r"{{(\w+)}}", target["legendFormat"])) <= series[0]["metric"].keys(), expression

    panels = json.loads((REPOSITORY / "packaging/grafana/ecvol.json").read_text())["panels"]
    targets = [target for panel in panels for target in panel["targets"]]
    error_targets = [target for target in targets if "ecvol_volume_errors_total" in target["expr"]]
    for target in targets:
        if target not in error_targets:
            check_query(target)
    for name in ("disk4", "disk5"):
        cluster.run_verb("kill", name)
    run_program("qemu-io", "-f", "raw", "-c", "write 0 4k", uri, expected_status=1)
    for target in error_targets:
        check_query(target)


def test_alert_fires_without_redundancy_and_clears(monitored_cluster):
    cluster, run_query = monitored_cluster
    write_pattern(cluster.create_volume("db", "8MiB"), 1)
    wait_until(lambda: run_query('ecvol_request_duration_seconds_count{operation="write"} > 0'), "the write latency")
    assert run_query("ALERTS") == []
    cluster.run_verb("kill", "disk0")
    wait_until(lambda: run_query('ALERTS{alertname="EcvolDegraded"}'), "the pending warning")
    cluster.run_verb("kill", "disk1")
    alerts = wait_until(lambda: run_query('ALERTS{alertstate="firing"}'), "a firing alert")
    assert [alert["metric"]["alertname"] for alert in alerts] == ["EcvolNoRedundancy"]
    cluster.run_verb("up")
    wait_until(lambda: run_query("absent(ALERTS)"), "the alerts to clear")
