"""Scrapes an active and a standby controller with a real Prometheus."""

import json
import re
import shutil
import subprocess
import urllib.parse

import pytest

from daemon_support import fetch_url
from harness import REPOSITORY, find_free_port, wait_until, write_pattern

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


def test_dashboard_queries_are_valid(work_directory):
    panels = json.loads((REPOSITORY / "packaging/grafana/ecvol.json").read_text())["panels"]
    rules = [{"record": "query", "expr": target["expr"].replace("$__rate_interval", "1m")}
             for panel in panels for target in panel["targets"]]
    (work_directory / "rules.yml").write_text(json.dumps({"groups": [{"name": "dashboard", "rules": rules}]}))
    subprocess.run(["promtool", "check", "rules", "--lint=none", work_directory / "rules.yml"], check=True)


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
