"""Runs ecvol-bench on tiny sets."""

from harness import BIN_DIRECTORY, run_program

BENCH = BIN_DIRECTORY / "ecvol-bench"
TINY_SET = ["--disk-size", "256MiB", "--volumes", "4", "--threads", "1"]
SMALLEST_SET = ["--disk-size", "64MiB", "--volumes", "4", "--threads", "1"]
SHORT_RUN = ["--runs", "1", "--writes-per-second", "1500", "--healthy", "0.5s", "--cycles", "0s", "--duration", "0.5s",
             "--absence", "0.3s", "--distributions", "skewed"]
RUN_TIMEOUT = 1800  # A run writes and reads gigabytes, and one thread transfers about 25 MB/s under TSan.


def run_scale_model(directory, *arguments, expected_status=0):
    result = run_program(BENCH, "real-size", "--disk-size", "64MiB", "--volumes", "4",
                         "--threads", "1", "--writes-per-second", "1500", "--block-stride", "128",
                         "--parent-directory", directory, "--output-directory", directory / "output", *arguments,
                         timeout=RUN_TIMEOUT, expected_status=expected_status)
    assert list(directory.glob("*/*.img")) == []
    return result
