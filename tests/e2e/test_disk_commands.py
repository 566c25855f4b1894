"""`ecvol disk` on real processes: which disks it refuses, spares, cancellation, confirmation and the list."""

import json
from concurrent.futures import ThreadPoolExecutor

from daemon_support import fetch_url, list_event_types, run_json
from harness import BIN_DIRECTORY, MIB, run_ecvol, run_program, verify_pattern, wait_until, write_pattern


def test_member_of_another_running_set_is_refused_with_force(start_cluster):
    cluster, other_cluster = start_cluster(), start_cluster()
    uri = other_cluster.create_volume("db", "8MiB")
    write_pattern(uri, 1)
    other_cluster.run_admin("disk", "offline", 1)
    for index in (0, 1):
        result = cluster.run_admin("disk", "replace", 0, other_cluster.disks[index]["uri"], "--force",
                                   expected_status=1)
        assert "in use by a running controller" in result.stderr
    other_cluster.run_admin("disk", "online", 1)
    other_cluster.wait_for_state("healthy")
    assert other_cluster.get_status()["members"][0]["disconnect_count"] == 0
    verify_pattern(uri, 1)


def test_spare_is_reserved_and_probed(start_cluster):
    cluster, other_cluster = start_cluster(), start_cluster()
    spare = cluster.disks[6]["uri"]
    cluster.run_admin("disk", "add-spare", spare)
    result = other_cluster.run_admin("disk", "replace", 0, spare, "--force", expected_status=1)
    assert "in use by a running controller" in result.stderr

    cluster.run_verb("kill", "disk6")
    wait_until(lambda: "unusable" in cluster.run_admin("disk", "list").stdout, "the failed probe")
    cluster.run_verb("restart", "disk6")
    wait_until(lambda: run_json(cluster, "disk", "list")["spares"][0]["is_usable"], "the successful probe")

    cluster.run_admin("disk", "remove-spare", spare)
    other_cluster.run_admin("disk", "add-spare", spare)


def test_force_waits_for_the_long_lease_of_another_set(start_cluster):
    cluster, other_cluster = start_cluster("--controller-argument=--set=engine.lease_duration=32s"), start_cluster()
    spare = cluster.disks[6]["uri"]
    cluster.run_admin("disk", "add-spare", spare)
    result = other_cluster.run_admin("disk", "add-spare", spare, "--force", expected_status=1)
    assert "in use by a running controller" in result.stderr
    cluster.run_verb("kill", "controller0")
    other_cluster.run_admin("disk", "add-spare", spare, "--force")


def test_add_spare_overwrites_a_used_disk_only_with_force(cluster):
    with open(cluster.disks[6]["file"], "r+b") as disk_file:
        disk_file.write(b"\x53\xef" * 2048)
    assert "--force" in cluster.run_admin("disk", "add-spare", cluster.disks[6]["uri"], expected_status=1).stderr
    cluster.run_admin("disk", "add-spare", cluster.disks[6]["uri"], "--force")
    assert run_json(cluster, "disk", "list")["spares"][0]["is_usable"]


def test_scrub_wait_fails_when_its_controller_is_deposed(start_cluster):
    cluster = start_cluster("--standby")
    write_pattern(cluster.create_volume("db", "8MiB"), 1)
    cluster.run_admin("rebuild", "set", "--cap", "16KiB")
    with ThreadPoolExecutor() as executor:
        waiter = executor.submit(cluster.run_admin, "scrub", "start", "--wait", expected_status=1)
        wait_until(lambda: cluster.get_status()["scrub"]["state"] == "running", "the scrub")
        cluster.run_verb("pause", "controller0")
        wait_until(lambda: fetch_url(cluster.controllers[1]["http_url"], "/active")[0] == 200, "the takeover")
        cluster.run_verb("resume", "controller0")
        assert "no longer active" in waiter.result().stderr


def test_risky_commands_need_confirmation_and_background_work_can_be_cancelled(cluster):
    uri = cluster.create_volume("db", "8MiB")
    write_pattern(uri, 1)
    cluster.run_admin("rebuild", "set", "--cap", "16KiB")
    cluster.run_admin("scrub", "start")
    cluster.run_admin("scrub", "cancel")
    assert "cancelled" in cluster.run_admin("scrub", "wait", expected_status=1).stdout

    cluster.run_verb("kill", "disk1")
    cluster.wait_for_state("degraded")
    assert "--yes" in cluster.run_admin("disk", "offline", 2, expected_status=1).stderr
    copy_command = ["disk", "replace", 2, cluster.disks[6]["uri"]]
    assert "replace member 1 instead" in cluster.run_admin(*copy_command, expected_status=1).stderr
    cluster.run_admin(*copy_command, "--yes")
    cluster.run_admin("disk", "cancel", 2)
    assert cluster.get_status()["members"][2]["incoming_address"] == ""

    cluster.run_admin("disk", "replace", 1, cluster.disks[7]["uri"])
    cluster.run_admin("disk", "cancel", 1)
    cluster.empty_cache()
    assert run_json(cluster, "health", expected_status=1)["command_arguments"].startswith("disk replace 1 ")
    cluster.run_admin("disk", "replace", 1, cluster.disks[6]["uri"], "--force")
    cluster.finish_rebuild()
    verify_pattern(uri, 1)
    cluster.check_parity()


def test_error_counts_survive_a_restart_until_they_are_cleared(cluster):
    def get_error_counts():
        member = run_json(cluster, "disk", "list")["members"][2]
        return member["media_error_count"], member["checksum_error_count"]

    uri = cluster.create_volume("db", "32MiB")
    write_pattern(uri, 1, 32 * MIB)
    cluster.empty_cache()
    disk = cluster.disks[2]
    offset = json.loads(run_ecvol("examine", disk["uri"], "--json").stdout)["stripe_area_offset"]
    for fault, start in (("flip-bits", 4 * MIB), ("media-error", 6 * MIB)):
        run_program(BIN_DIRECTORY / "ecvol-disk", "control", disk["socket"], fault, offset + start, MIB)
    cluster.run_admin("scrub", "start", "--wait")
    expected_counts = get_error_counts()
    assert min(expected_counts) > 0
    cluster.empty_cache()
    assert get_error_counts() == expected_counts
    assert "member 2 has returned" in cluster.run_admin("health", expected_status=1).stdout

    cluster.run_admin("disk", "clear-errors", 2)
    cluster.empty_cache()
    verify_pattern(uri, 1, 32 * MIB)
    assert get_error_counts() == (0, 0)


def test_slow_member_is_named(cluster):
    run_program(BIN_DIRECTORY / "ecvol-disk", "control", cluster.disks[3]["socket"], "latency", "100ms")
    wait_until(lambda: cluster.get_status()["members"][3]["is_slow"], "the warning")
    assert run_json(cluster, "disk", "list")["members"][3]["latency_seconds"] >= 0.1
    assert "far slower" in cluster.run_admin("disk", "list").stdout.splitlines()[4]
    assert "member_latency_high" in list_event_types(cluster)
