"""Short runs of `ecvol-bench campaign`. docs/fault-campaign.md describes the long ones."""

import json

import pytest

from harness import BIN_DIRECTORY, SEVERAL_THREADS, check_logs, run_program
from loop_set import needs_loop_devices

BENCH = BIN_DIRECTORY / "ecvol-bench"


def run_campaign(directory, *arguments):
    result = run_program(BENCH, "campaign", directory, "--json", "--volumes", 2, "--rate", 200, "--disk-size", "128MiB",
                         "--max-request-size", "8MiB", *SEVERAL_THREADS, *arguments, expected_status=None,
                         timeout=900)
    print(result.stderr)
    check_logs([*directory.glob("controller*.log"), *directory.glob("agent.log")])
    assert result.returncode == 0, result.stdout
    assert not directory.exists()
    return json.loads(result.stdout)


@pytest.mark.parametrize("seed, data, parity", [(1, 4, 2), (2, 2, 1)])
def test_random_faults_keep_every_promise(work_directory, seed, data, parity):
    report = run_campaign(work_directory / "campaign", "--faults", 25, "--seed", seed, "--data", data,
                          "--parity", parity)
    statistics = report["history"]["statistics"]
    assert report["fault_count"] >= 25
    assert statistics["writes"] > 0 and statistics["reads"] > 0 and statistics["volume_read_backs"] >= 4
    assert statistics["write_zeroes"] > 0 and statistics["trims"] > 0
    assert statistics["snapshots_clones_and_rollbacks"] > 0


def test_random_faults_through_the_agent_keep_every_promise(work_directory):
    report = run_campaign(work_directory / "campaign", "--agent", "--faults", 40, "--seed", 3)
    assert report["fault_counts"].keys() >= {"listener_kill", "worker_kill"}
    assert report["history"]["statistics"]["volume_read_backs"] >= 4


@pytest.mark.parametrize("arguments", [(), ("--agent",)])
def test_faults_of_whole_servers_keep_every_promise(work_directory, arguments):
    report = run_campaign(work_directory / "campaign", "--servers", *arguments, "--faults", 20, "--seed", 4)
    assert any(name.startswith("server_") for name in report["fault_counts"])


def test_member_moves_onto_a_hot_spare(work_directory):
    report = run_campaign(work_directory / "campaign", "--faults", 10, "--spare-timeout", "2s")
    assert report["fault_counts"]["spare_activation"] > 0
    assert report["history"]["statistics"]["volume_read_backs"] >= 4


def test_capped_rebuild_resumes_after_crashes(work_directory):
    report = run_campaign(work_directory / "campaign", "--rebuild-duration", "20s")
    assert report["fault_counts"]["active_controller_kill"] > 0
    assert report["history"]["statistics"]["rebuilds_resumed_in_new_term"] > 0


@needs_loop_devices
def test_random_faults_on_loop_devices_keep_every_promise(work_directory):
    report = run_campaign(work_directory / "campaign", "--loop-devices", "--faults", 20)
    assert report["fault_counts"].keys() & {"disk_hang", "disk_unplug", "disk_write_errors"}
    assert report["history"]["statistics"]["trims"] > 0


@needs_loop_devices
def test_hung_drive_fails_no_request_while_it_is_replaced_and_the_controller_restarts(work_directory):
    report = run_campaign(work_directory / "campaign", "--loop-devices", "--hang-duration", "20s")
    statistics = report["history"]["statistics"]
    assert "requests_with_error" not in statistics
    assert statistics["writes"] > 0 and statistics["trims"] > 0 and statistics["failovers"] >= 3


def test_directory_with_files_is_refused(work_directory):
    (work_directory / "data").write_text("kept")
    result = run_program(BENCH, "campaign", work_directory, expected_status=2)
    assert str(work_directory) in result.stderr
    assert [path.name for path in work_directory.iterdir()] == ["data"]
