"""The verbs of `ecvol cluster`."""

import json
import subprocess

import pytest

from harness import run_ecvol, verify_pattern, wait_until, write_pattern


def get_nodes(cluster):
    description = json.loads(cluster.run_verb("status", "--json").stdout)
    return {node["name"]: node for node in description["disks"] + description["controllers"]}


@pytest.mark.parametrize("fault, repair, expected_node", [("kill", "restart", ("stopped", False)),
                                                          ("pause", "resume", ("paused", False)),
                                                          ("cut", "heal", ("running", True)),
                                                          ("erase", "restart", ("stopped", False))])
def test_disk_fault_degrades_the_set_until_it_is_repaired(cluster, fault, repair, expected_node):
    uri = cluster.create_volume("volume", "16MiB")
    write_pattern(uri, 1)
    cluster.run_verb(fault, "disk2")
    node = get_nodes(cluster)["disk2"]
    assert (node["state"], node["is_cut"]) == expected_node
    verify_pattern(uri, 1)
    write_pattern(uri, 2)
    wait_until(lambda: cluster.get_status()["members"][2]["state"] != "in_sync", "the loss of disk2")
    cluster.run_verb(repair, "2")
    if fault == "erase":
        cluster.run_admin("disk", "replace", 2, node["uri"])
    cluster.wait_for_state("healthy")
    verify_pattern(uri, 2)
    cluster.check_parity()


@pytest.mark.parametrize("fault, repair", [("kill", "restart"), ("pause", "resume"), ("cut", "heal")])
def test_controller_fault_makes_the_standby_take_over(start_cluster, fault, repair):
    cluster = start_cluster("--standby")
    write_pattern(cluster.create_volume("volume", "16MiB"), 1)
    cluster.run_verb(fault, "controller")
    cluster.select_controller(1)
    cluster.wait_for_state("healthy")
    verify_pattern(f"{cluster.uri}/volume", 1)
    cluster.run_verb(repair, "controller0")
    cluster.select_controller(0)
    cluster.wait_for_state("standby")

    assert json.loads(cluster.run_verb("kill", "controller", "--json").stdout)["name"] == "controller1"
    cluster.wait_for_state("healthy")
    verify_pattern(f"{cluster.uri}/volume", 1)


def test_down_keeps_the_data_and_delete_removes_only_the_cluster(cluster):
    uri = cluster.create_volume("volume", "16MiB")
    write_pattern(uri, 7)
    cluster.run_verb("down")
    assert {node["state"] for node in get_nodes(cluster).values()} == {"stopped"}
    assert "other options" in cluster.run_verb("up", "--data", 5, expected_status=1).stderr
    cluster.run_verb("up")
    verify_pattern(uri, 7)
    (cluster.directory / "notes.txt").write_text("not part of the cluster")
    cluster.run_verb("down", "--delete")
    assert [path.name for path in cluster.directory.iterdir()] == ["notes.txt"]


def test_recorded_process_id_of_another_process_is_not_signalled(cluster):
    cluster.run_verb("kill", "disk7")
    identity_path = cluster.directory / "disk7.pid"
    with subprocess.Popen(["sleep", "600"]) as other_process:
        try:
            identity_path.write_text(f"{other_process.pid} {identity_path.read_text().split(maxsplit=1)[1]}")
            cluster.run_verb("kill", "disk7")
            assert "disk7 is not running" in cluster.run_verb("pause", "disk7", expected_status=1).stderr
            assert other_process.poll() is None
        finally:
            other_process.kill()


def test_unknown_node_is_named(cluster):
    assert "'disk99'" in cluster.run_verb("kill", "disk99", expected_status=1).stderr


@pytest.mark.parametrize("arguments, expected_text", [(("--data", 2, "--parity", 2), "parity"),
                                                      (("--data", 1000), "disk_count=1004"),
                                                      (("--disk-size", "64KiB"), "small"),
                                                      (("--listen", "nonsense"), "nonsense")])
def test_failed_up_leaves_at_most_its_log(work_directory, arguments, expected_text):
    assert expected_text in run_ecvol("cluster", "up", work_directory / "set", *arguments, expected_status=1).stderr
    assert {path.name for path in work_directory.rglob("*")} in (set(), {"set", "failed-start.log"})


def test_failed_up_names_its_log_and_can_be_repeated(start_cluster, work_directory):
    log_path = work_directory / "cluster0/failed-start.log"
    result = run_ecvol("cluster", "up", log_path.parent, "--data", 2, "--parity", 1, "--listen", "nonsense",
                       expected_status=1)
    assert str(log_path) in result.stderr and "nonsense" in log_path.read_text()
    assert start_cluster().directory == log_path.parent
    assert not log_path.exists()


def test_directory_with_other_files_is_refused(work_directory):
    (work_directory / "disk0.img").write_text("user data")
    assert "not empty" in run_ecvol("cluster", "up", work_directory, expected_status=1).stderr
    assert "holds no cluster" in run_ecvol("cluster", "down", work_directory, "--delete", expected_status=1).stderr
    assert (work_directory / "disk0.img").read_text() == "user data"


def test_pinned_polling_threads_serve_a_rebuild(start_cluster):
    """This is the default on a large machine. With fewer than three CPUs, the threads only poll."""
    settings = ["pin_threads=true", "foreground_poll_duration=200us", "background_poll_duration=200us",
                "foreground_thread_count=1", "destage_thread_count=1", "rebuild_thread_count=1"]
    cluster = start_cluster(*(f"--controller-argument=--set=resources.{setting}" for setting in settings))
    uri = cluster.create_volume("volume", "16MiB")
    write_pattern(uri, 1)
    cluster.run_verb("kill", "disk1")
    cluster.wait_for_state("degraded")
    cluster.start_slow_rebuild(1, cluster.disks[-1]["uri"])
    write_pattern(uri, 2)
    cluster.finish_rebuild()
    cluster.empty_cache()
    verify_pattern(uri, 2)
    cluster.check_parity()
