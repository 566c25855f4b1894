"""A scale model of `ecvol-bench real-size`. Nothing here depends on speed."""

import json
from xml.etree import ElementTree

from benchmark_support import run_scale_model
from harness import check_logs

PHASES = ["healthy:0.5s", "scrubbing:0.5s", "degraded:0.5s", "catching_up", "rebuilding:10%", "takeover:30%",
          "replacement_restart"]


def test_whole_rebuild_survives_restarts_and_is_read_back_without_two_members(work_directory):
    result = run_scale_model(work_directory, "--distributions", "uniform", "--phases", ",".join(PHASES),
                             "--set", "engine.checksum_cache_size=0")
    output_directory = work_directory / "output"
    report = json.loads((output_directory / "result.json").read_text())
    metrics = {phase["name"]: {name: metric["median"] for name, metric in phase["metrics"].items()}
               for phase in report["scenarios"]}
    counters = {phase["name"]: phase["runs"][0]["counters"] for phase in report["scenarios"]}
    names = [phase.partition(":")[0] for phase in PHASES]
    assert list(metrics) == [*names, "read_back"]

    # Only an aged table has stored regions to read.
    assert counters["healthy"]["table_block_reads"] > 0
    assert sum(counters[name]["allocated_extents"] for name in names) == 0
    assert counters["rebuilding"]["rebuilt_rows"] > 0
    assert report["totals"]["reconnect_count"] >= 4
    assert report["totals"]["wrong_block_count"] == report["totals"]["failed_request_count"] == 0
    write_count = sum(metrics[name]["writes_per_second"] * metrics[name]["seconds"] for name in names)
    assert 0 < metrics["read_back"]["block_count"] < min(write_count, 10 * 64 * 256 / 128)
    assert metrics["read_back"]["offline_member_count"] == 2

    printed_phases = [line.split()[1] for line in result.stdout.partition("\n\n")[0].splitlines()[1:]]
    assert printed_phases == [interval["phase"] for interval in report["intervals"]["uniform"]] + ["read_back"]
    assert set(printed_phases) == set(metrics)
    assert len(ElementTree.parse(output_directory / "real-size-uniform.svg").findall("{*}polyline")) == 9
    check_logs(output_directory.glob("logs/*/*.log"))


def test_full_store_ends_the_run_with_its_cause(work_directory):
    result = run_scale_model(work_directory, "--store-size", "128KiB", "--phases", "healthy:1m", expected_status=2)
    assert "compact store" in result.stderr and "is full" in result.stderr
