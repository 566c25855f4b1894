"""The alert rules and the dashboard use metrics that exist, and health names what is wrong."""

import json
import re

from daemon_support import fetch_url, run_daemon, run_json
from harness import REPOSITORY, run_ecvol, wait_until, write_pattern


def test_alerts_and_dashboard_use_only_exported_metrics(cluster):
    cluster.run_admin("disk", "add-spare", cluster.disks[6]["uri"])
    write_pattern(cluster.create_volume("db", "8MiB"), 1)
    for target, expected_status in ((cluster.socket, 0), (cluster.directory / "absent", 1)):
        cluster.run_admin("snapshot", "backup", "db", "--to", target, "--prefix", "x.", expected_status=expected_status)
    wait_until(lambda: "failure_timestamp_seconds{" in fetch_url(cluster.controllers[0]["http_url"], "/metrics")[1],
               "the failure's metric")
    text = fetch_url(cluster.controllers[0]["http_url"], "/metrics")[1]
    exported_names = set(re.findall(r"^ecvol_\w+", text, re.MULTILINE))
    for path in ("prometheus/alerts.yml", "grafana/ecvol.json"):
        used_names = set(re.findall(r"\becvol_\w+", (REPOSITORY / "packaging" / path).read_text()))
        assert used_names and used_names - exported_names == set()


def test_health_warns_of_a_dead_spare(cluster):
    cluster.run_admin("disk", "add-spare", cluster.disks[6]["uri"])
    cluster.run_admin("health")
    cluster.run_verb("kill", "disk6")
    wait_until(lambda: run_json(cluster, "health", expected_status=None)["code"] == "SPARE_UNUSABLE", "the warning")
    assert cluster.disks[6]["uri"] in cluster.run_admin("health", expected_status=1).stdout


def test_health_without_a_member_points_at_the_configuration(work_directory):
    socket_path = work_directory / "admin.sock"
    with run_daemon(socket_path, work_directory / "missing-disk"):
        wait_until(lambda: "UNAVAILABLE" in run_ecvol("--socket", socket_path, "health", expected_status=None).stdout,
                   "the outage")
        health = json.loads(run_ecvol("--socket", socket_path, "health", "--json", expected_status=2).stdout)
    assert "configured disks" in health["action"]
