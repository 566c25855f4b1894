"""A pod's sets share its blank drives, and repair themselves."""

import pytest

from daemon_support import run_daemon
from fleet_support import Pod
from harness import run_ecvol, wait_until

SHORT_DRIVE_TIMEOUT = "engine.spare_timeout=2s"


def list_member_servers(pod):
    return [sorted(member["server"] for member in status["members"]) for status in pod.list_sets()]


def wait_until_repaired(pod, dead_uris):
    def is_repaired(status):
        return status["state"] == "healthy" and not status["spares"] and not any(
            member["address"] in dead_uris for member in status["members"])

    wait_until(lambda: all(map(is_repaired, pod.list_sets())), "the repair", timeout=120)


def test_dead_server_is_rebuilt_onto_servers_without_a_member(start_cluster, start_agent):
    # The blank drives are on the servers 5 and 0.
    pod = Pod(start_cluster, 6, 2, SHORT_DRIVE_TIMEOUT, "pod.server_timeout=3s", extra_disk_count=2)
    with pod.record_load(start_agent(None, "--fleet", pod.path), ("a", "b")):
        pod.cluster.run_verb("kill", "server2")
        wait_until_repaired(pod, [disk["uri"] for disk in pod.cluster.disks if disk["server"] == "server2"])
    assert list_member_servers(pod) == 2 * [[f"server{index}" for index in (0, 1, 3, 4, 5)]]


def test_reboot_only_causes_a_catch_up_and_a_dead_drive_is_rebuilt(start_cluster):
    pod = Pod(start_cluster, 6, 2, SHORT_DRIVE_TIMEOUT, extra_disk_count=2)
    pod.cluster.run_verb("kill", "server5")  # It has a member of set1, and none of set0.
    wait_until(lambda: pod.list_sets()[1].get("members", [{}])[-1].get("needs_spare"), "the drive timeout")
    # set1 would have taken the remaining blank drive before set0 gives this one up.
    dead_disk = pod.cluster.disks[1]
    pod.cluster.run_verb("kill", dead_disk["name"])
    wait_until(lambda: pod.count_log_lines("rebuild_started") > 0, "the rebuild of the dead drive")
    pod.cluster.run_verb("restart", "disk9")
    wait_until_repaired(pod, [dead_disk["uri"]])
    assert pod.count_log_lines("rebuild_started") == pod.count_log_lines("drive_borrowed") == 1
    assert pod.list_sets()[1]["members"][4]["address"] == pod.cluster.disks[9]["uri"]


def test_last_blank_drive_goes_to_the_set_without_redundancy(start_cluster):
    pod = Pod(start_cluster, 6, 2, SHORT_DRIVE_TIMEOUT, extra_disk_count=1)
    blank_disk = pod.cluster.disks[10]
    for name in (blank_disk["name"], "disk1", "disk6", "disk7"):  # The last two are members of set1.
        pod.cluster.run_verb("kill", name)
    wait_until(lambda: pod.count_log_lines("no_blank_drive") >= 3, "the reports of the shortage")
    pod.cluster.run_verb("restart", blank_disk["name"])
    wait_until(lambda: [status.get("tolerated_failure_count") for status in pod.list_sets()] == [1, 1], "the rebuild")
    assert blank_disk["uri"] in [member["address"] for member in pod.list_sets()[1]["members"]]


def test_spare_that_no_member_needs_is_returned_blank(start_cluster):
    """To the active controller, this spare is the same as one that its predecessor has borrowed."""
    pod = Pod(start_cluster, 6, 2, SHORT_DRIVE_TIMEOUT, extra_disk_count=1)
    for count, set_name in enumerate(("set0", "set1"), 1):
        pod.run_command("--set", set_name, "disk", "add-spare", pod.cluster.disks[10]["uri"])
        wait_until(lambda: pod.count_log_lines("drive_returned") == count, "the return of the spare")
    wait_until_repaired(pod, [])


@pytest.mark.parametrize("has_active_peer", [True, False])
def test_reinstalled_controller_finds_its_set_after_another_set_has_borrowed_a_bay(start_cluster, has_active_peer):
    pod = Pod(start_cluster, 6, 2, SHORT_DRIVE_TIMEOUT, "pod.server_timeout=2s", extra_disk_count=1)
    set_uuid = pod.list_sets()[0]["set_uuid"]
    first_bay, second_bay = pod.cluster.disks[2], pod.cluster.disks[7]
    pod.cluster.run_verb("erase", first_bay["name"])
    wait_until_repaired(pod, [first_bay["uri"]])
    pod.cluster.run_verb("restart", first_bay["name"])
    pod.cluster.run_verb("kill", second_bay["name"])
    wait_until_repaired(pod, [second_bay["uri"]])
    assert first_bay["uri"] in [member["address"] for member in pod.list_sets()[1]["members"]]

    # The two dead disks leave the set on fewer than half of the listed ones.
    for name in ("controller1", *(("disk3", "disk4") if has_active_peer else ("controller0", "controller2"))):
        pod.cluster.run_verb("kill", name)
    assert "(server0)" in pod.run_fleet("status", timeout="1s", expected_status=1).stdout
    (pod.cluster.directory / "controller1.members.json").unlink()
    pod.cluster.run_verb("restart", "controller1")
    pod.cluster.select_controller(1)
    wait_until(lambda: pod.cluster.get_status()["set_uuid"] == set_uuid, "the set of the reinstalled controller")
    for name in ("controller0", "controller2"):
        pod.cluster.run_verb("kill", name)
    wait_until(lambda: pod.list_sets()[0].get("set_uuid") == set_uuid, "the service of the reinstalled controller")


def test_plan_omits_a_borrowed_drive(start_cluster):
    pod = Pod(start_cluster, 4, 1, SHORT_DRIVE_TIMEOUT, extra_disk_count=5, data=2, parity=1)
    pod.cluster.run_verb("kill", "disk1")
    wait_until_repaired(pod, [pod.cluster.disks[1]["uri"]])
    members = pod.list_sets()[0]["members"]
    plan = pod.run_fleet("plan", "--data", 2, "--parity", 1, "--sets", 1).stdout
    assert [member for member in members if f':{member["address"].rsplit(":")[-1]}"' in plan] == []


def test_controller_of_an_unformatted_set_does_not_join_the_set_of_one_listed_disk(start_cluster, work_directory):
    pod = Pod(start_cluster, 3, 1, extra_disk_count=2, data=2, parity=1)
    socket_path, uris = work_directory / "new.sock", [disk["uri"] for disk in pod.cluster.disks[2:]]
    with run_daemon(socket_path, "--disk-psk-file", pod.cluster.directory / "disks.psk",
                    f"--set=pod.drives=server2={uris[0]}", *uris):
        wait_until(lambda: "0 sets are on" in run_ecvol("--socket", socket_path, "health", expected_status=None).stdout,
                   "the refusal")
