"""ecvol-bench's run, up and load commands, on tiny sets. Nothing here depends on speed."""

import json
import re
import signal
import subprocess
from xml.etree import ElementTree

import pytest

from benchmark_support import BENCH, RUN_TIMEOUT, SHORT_RUN, SMALLEST_SET, TINY_SET
from harness import check_logs, run_ecvol, run_program, wait_until


def test_run_measures_the_headline_and_removes_its_set(work_directory):
    output_directory = work_directory / "output"
    result = run_program(BENCH, "run", *TINY_SET, *SHORT_RUN, "--scenarios", "floor,rebuild,catch_up,queue_depth_one",
                         "--parent-directory", work_directory, "--output-directory", output_directory,
                         timeout=RUN_TIMEOUT)
    summary = result.stdout[result.stdout.index("summary"):]
    assert len(summary) < 2000
    assert "not the reference set-up" in summary
    assert "rebuild/skewed cores: controller=" in summary
    assert re.match(r"rebuild_gb_per_second=\d+\.\d\d ", summary.splitlines()[-1])

    report = json.loads((output_directory / "result.json").read_text())
    scenarios = {scenario["name"]: scenario["metrics"] for scenario in report["scenarios"]}
    assert set(scenarios) == {"floor", "rebuild", "catch_up", "queue_depth_one"}
    rate = scenarios["rebuild"]["gb_per_second"]
    assert rate["runs"] == [rate["median"]] == [report["headline"]["rebuild_gb_per_second"]]
    assert rate["verdict"] == ("pass" if rate["median"] >= 2.2 else "miss")
    assert scenarios["rebuild"]["healthy_packet_rate"]["median"] > 0
    assert scenarios["rebuild"]["write_amplification"]["median"] > 1
    assert report["read_back_count"] == 2
    assert report["totals"]["checked_block_count"] > 400_000
    assert report["totals"]["wrong_block_count"] == report["totals"]["failed_request_count"] == 0

    chart = ElementTree.parse(output_directory / "rebuild-skewed.svg")
    assert len(chart.findall("{*}polyline")) == 7
    check_logs(output_directory.glob("logs/*.log"))
    assert list(work_directory.iterdir()) == [output_directory]


@pytest.mark.parametrize("scenario, expected_metric", [
    ("sata", "capacity_requests_per_second"), ("tls", "tls_rate_ratio"), ("low_rate", "controller_core_count"),
    ("boot_storm", "read_gb_per_second"), ("snapshots", "snapshot_gb"),
    ("dominant_volume", "generator_lag_p999_ms")])
def test_scenario_reports_its_metric_and_leaves_no_file(work_directory, scenario, expected_metric):
    output_directory = work_directory / "output"
    result = run_program(BENCH, "run", *SMALLEST_SET, *SHORT_RUN, "--scenarios", scenario, "--json",
                         "--parent-directory", work_directory, "--output-directory", output_directory,
                         timeout=RUN_TIMEOUT)
    assert json.loads(result.stdout)["scenarios"][0]["metrics"][expected_metric]["median"] > 0
    assert list(work_directory.iterdir()) == [output_directory]


def test_each_run_prints_a_new_seed(work_directory):
    def list_run_seeds(*arguments):
        result = run_program(BENCH, "run", *SMALLEST_SET, "--scenarios", "floor", "--distributions", "skewed", "--runs",
                             "2", "--duration", "0.1s", "--writes-per-second", "1000", "--output-directory",
                             work_directory / "output", *arguments, timeout=RUN_TIMEOUT)
        return re.findall(r"floor/skewed seed=(\d+)", result.stderr)

    seeds = list_run_seeds()
    assert len({*seeds, *list_run_seeds()}) == 4
    assert list_run_seeds("--seed", seeds[0]) == seeds


def test_interrupted_run_removes_its_set(work_directory):
    command = [BENCH, "run", *TINY_SET, "--parent-directory", work_directory, "--output-directory",
               work_directory / "output", "--scenarios", "rebuild", "--writes-per-second", "100"]
    with subprocess.Popen(command, stdout=subprocess.PIPE, text=True) as process:
        wait_until(lambda: list(work_directory.glob("ecvol-bench-*")), "the set's directory")
        process.send_signal(signal.SIGINT)
        assert "interrupted by signal 2" in process.communicate(timeout=120)[0]
    assert process.returncode == 2
    assert list(work_directory.glob("ecvol-bench-*")) == []


def test_load_drives_the_set_that_up_left_running(work_directory):
    directory = work_directory / "set"
    run_program(BENCH, "up", directory, *SMALLEST_SET)
    try:
        for arguments in (["--rate", "2000", "--pattern", "skewed"], ["--queue-depth", "4", "--size", "1536"]):
            result = run_program(BENCH, "load", "--reuse", directory, "--threads", "1", "--duration", "0.5s",
                                 "--read-back", *arguments)
            assert re.search(r"checked_blocks=[1-9]\d* wrong_blocks=0 failed_requests=0", result.stdout)
    finally:
        run_ecvol("cluster", "down", directory, "--delete")


def test_load_reports_foreign_data_until_it_prefills(cluster):
    uri = cluster.create_volume("data", "1MiB")
    run_program("qemu-io", "--format", "raw", "--cmd", "write -P 7 0 1M", uri)
    command = [BENCH, "load", "--address", cluster.uri.removeprefix("nbd://"), "--volume", "data", "--queue-depth", "1",
               "--write-fraction", "0", "--duration", "0.1s"]
    assert "corrupt" in run_program(*command, expected_status=2).stderr
    run_program(*command, "--prefill")


@pytest.mark.parametrize("arguments, expected_message", [
    (["run", "--scenarios", "rebuidl"], "rebuidl"),
    (["run", "--healthy", "soon"], "soon"),
    (["up", "unused", "--disk-size", "4 parsecs"], "4 parsecs"),
    (["load"], "--reuse"),
])
def test_bad_input_names_the_value(arguments, expected_message):
    result = run_program(BENCH, *arguments, expected_status=None)
    assert result.returncode != 0
    assert expected_message in result.stderr
