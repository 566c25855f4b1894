"""Measures a takeover and the controller's memory on sparse 10+2 x 7.68 TB disks with a full checksum log.

Usage, after `scripts/build release all`: PYTHONPATH=tests/e2e /usr/bin/python3 tests/scale/measure_takeover.py
It needs 32 GiB in /dev/shm, and prints one line for each of three runs.
"""

import json
import re
import shutil
import subprocess
import tempfile
import time
from pathlib import Path

import nbd

from harness import BIN_DIRECTORY, MIB, Cluster, run_program

VOLUME_COUNT = 1000
LOADED_VOLUME_COUNT = 300


def wait_for_read(uri):
    while True:
        try:
            client = nbd.NBD()
            client.connect_uri(uri)
            return client.pread(4096, 0)
        except nbd.Error:
            time.sleep(0.005)


def start_load(cluster):
    return subprocess.Popen([BIN_DIRECTORY / "ecvol-bench", "load", "--address", cluster.uri.removeprefix("nbd://"),
                             "--rate", "200000", "--duration", "4s", "--threads", "6", "--volume",
                             *(f"volume{index}" for index in range(LOADED_VOLUME_COUNT))],
                            stdout=subprocess.DEVNULL)


def wait_until_loaded(cluster):
    while (status := cluster.get_status())["checksums"]["state"] != "complete" or status["state"] != "healthy":
        time.sleep(0.005)
    return status


def read_peak_memory(cluster, index):
    process_id = json.loads(cluster.run_verb("status", "--json").stdout)["controllers"][index]["process_id"]
    return int(re.findall(r"VmHWM:\s*(\d+)", Path(f"/proc/{process_id}/status").read_text())[0]) / 1024


def measure_takeover(cluster):
    cluster.start_nodes("--standby", "--controller-argument=--set=engine.checksum_cache_size=0",
                        data=10, parity=2, disk_size=7_680 * 10**9)
    for index in range(VOLUME_COUNT):
        cluster.create_volume(f"volume{index}", 16 * MIB)
    for name in ("controller1", "controller0"):
        cluster.run_verb("stop", name)
    run_program(BIN_DIRECTORY.parent / "test_bin/fill_checksum_log", *(disk["uri"] for disk in cluster.disks[:12]))
    cluster.run_verb("restart", "controller0")
    wait_until_loaded(cluster)
    cluster.run_verb("restart", "controller1")
    load = start_load(cluster)
    time.sleep(2)
    assert load.poll() is None, f"the first load exited with {load.returncode}"
    first_memory = read_peak_memory(cluster, 0)
    start_time = time.monotonic()
    cluster.run_verb("kill", "controller0")
    cluster.select_controller(1)
    wait_for_read(f"{cluster.uri}/volume0")
    read_seconds = time.monotonic() - start_time
    load.kill()
    load = start_load(cluster)
    status = wait_until_loaded(cluster)
    loaded_seconds = time.monotonic() - start_time
    assert load.wait() == 0, f"the second load exited with {load.returncode}"
    print(f"log {status['checksums']['log_bytes'] / MIB:.0f} MiB; first read after {read_seconds:.2f} s; "
          f"log loaded after {loaded_seconds:.2f} s; peak memory {first_memory:.0f} MiB before and "
          f"{read_peak_memory(cluster, 1):.0f} MiB after the takeover", flush=True)


def main():
    for _ in range(3):
        directory = Path(tempfile.mkdtemp(prefix="ecvol-scale-", dir="/dev/shm"))
        cluster = Cluster(directory / "cluster")
        try:
            measure_takeover(cluster)
        finally:
            cluster.delete_nodes()
            shutil.rmtree(directory)


if __name__ == "__main__":
    main()
