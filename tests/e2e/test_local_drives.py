"""ecvol-bench on emulated NVMe drives. Nothing here depends on speed."""

import json

import pytest

from benchmark_support import BENCH, RUN_TIMEOUT, SHORT_RUN, SMALLEST_SET, run_scale_model
from harness import check_logs, run_program
from loop_set import needs_loop_devices


@pytest.fixture(autouse=True)
def skip_under_tsan():
    if b"__tsan_init" in BENCH.read_bytes():
        pytest.skip("TSan does not see that an io_uring completion orders the emulator's copy before the driver's")


@needs_loop_devices
def test_whole_rebuild_on_compact_stores_survives_a_takeover(work_directory):
    run_scale_model(work_directory, "--local-drives", "--distributions", "uniform",
                    "--set", "engine.checksum_cache_size=0",
                    "--phases", "healthy:0.5s,rebuilding:10%,takeover:30%,replacement_restart")
    output_directory = work_directory / "output"
    report = json.loads((output_directory / "result.json").read_text())
    phases = {phase["name"]: phase for phase in report["scenarios"]}
    assert phases["healthy"]["runs"][0]["counters"]["table_block_reads"] > 0
    assert phases["read_back"]["metrics"]["block_count"]["median"] > 0
    assert phases["read_back"]["metrics"]["offline_member_count"]["median"] == 2
    assert report["totals"]["wrong_block_count"] == report["totals"]["failed_request_count"] == 0
    check_logs(output_directory.glob("logs/*/*.log"))
    assert list(work_directory.iterdir()) == [output_directory]


@needs_loop_devices
def test_rebuild_and_disk_faults_on_emulated_drives(work_directory):
    output_directory = work_directory / "output"
    result = run_program(BENCH, "run", "--local-drives", *SMALLEST_SET, *SHORT_RUN, "--json",
                         "--scenarios", "rebuild,disk_outage,slow_disk_reads,catch_up",
                         "--parent-directory", work_directory, "--output-directory", output_directory,
                         timeout=RUN_TIMEOUT)
    report = json.loads(result.stdout)
    scenarios = {scenario["name"]: scenario for scenario in report["scenarios"]}
    assert scenarios["rebuild"]["metrics"]["request_cpu_us"]["median"] > 0
    assert scenarios["rebuild"]["runs"][0]["core_counts"]["disks/nvme-emulator"] > 0
    # A hung drive is evicted before its absence timeout if the journal fills meanwhile.
    outage_counters = scenarios["disk_outage"]["runs"][0]["counters"]
    assert outage_counters["absences"] + outage_counters["evictions"] > 0
    assert outage_counters["resynchronizations"] > 0
    assert report["read_back_count"] == 2
    assert report["totals"]["wrong_block_count"] == report["totals"]["failed_request_count"] == 0
    check_logs(output_directory.glob("logs/*.log"))
    assert list(work_directory.iterdir()) == [output_directory]
