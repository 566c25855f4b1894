"""Silent corruption of one disk while another is rebuilt, on real processes under a checked load."""

import json
import random
import signal
import subprocess

from harness import BIN_DIRECTORY, MIB, Cluster, check_logs, run_program, wait_until

BENCH = BIN_DIRECTORY / "ecvol-bench"
BLOCK_SIZE = 4096
DISK_SIZE = 64 * MIB
DEAD_INDEX, CORRUPT_INDEX = 3, 7


def overwrite_random_blocks(path, fraction):
    """Writes garbage to `fraction` of all the disk's blocks, whatever they hold."""
    generator = random.Random(1)
    block_count = DISK_SIZE // BLOCK_SIZE
    with open(path, "r+b", buffering=0) as file:
        for index in generator.sample(range(block_count), round(block_count * fraction)):
            file.seek(index * BLOCK_SIZE)
            file.write(generator.randbytes(BLOCK_SIZE))


def rebuild_with_corrupt_survivor(cluster):
    cluster.run_verb("kill", f"disk{DEAD_INDEX}")
    wait_until(lambda: not cluster.get_status()["members"][DEAD_INDEX]["is_reachable"], "the loss of the disk")
    cluster.start_slow_rebuild(DEAD_INDEX, cluster.disks[12]["uri"])
    overwrite_random_blocks(cluster.disks[CORRUPT_INDEX]["file"], 0.01)
    wait_until(lambda: cluster.get_status()["members"][CORRUPT_INDEX]["checksum_error_count"] > 0, "a checksum error")
    assert cluster.get_status()["members"][DEAD_INDEX]["state"] == "rebuilding"
    cluster.finish_rebuild()


def test_garbage_on_a_survivor_during_a_rebuild_fails_no_request(work_directory):
    cluster = Cluster(work_directory / "cluster")
    history_path, log_path = work_directory / "history", work_directory / "recorder.log"
    try:
        cluster.start_nodes(data=10, parity=2, disk_size=DISK_SIZE)
        size = cluster.get_status()["free_bytes"] // 5 // MIB * MIB
        names = [f"volume{index}" for index in range(4)]
        for name in names:
            # The recorder's connections write the same blocks, which closes them on any other volume (C6).
            cluster.run_admin("volume", "create", name, "--size", size, "--shared")
        command = [BENCH, "history", "record", history_path, "--address", cluster.uri, "--volume", ",".join(names),
                   "--admin", cluster.socket, "--duration", "1h", "--rate", "200", "--max-request-size", "1MiB",
                   "--fill", "--read-back"]
        with log_path.open("w") as log, subprocess.Popen(command, stderr=log) as recorder:
            try:
                wait_until(lambda: "The load is running" in log_path.read_text(), "the load", timeout=300)
                rebuild_with_corrupt_survivor(cluster)
                cluster.run_admin("scrub", "start")
                wait_until(lambda: cluster.get_status()["scrub"]["completed_count"] > 0, "the scrub", timeout=300)
                recorder.send_signal(signal.SIGINT)
                assert recorder.wait(timeout=300) == 0
            finally:
                recorder.kill()

        result = run_program(BENCH, "history", "check", history_path, "--within-parity", "--json")
        statistics = json.loads(result.stdout)["statistics"]
        assert statistics["volume_read_backs"] == len(names)
        assert statistics.keys().isdisjoint({"requests_with_error", "requests_disconnected"})
        status = cluster.get_status()
        assert status["bad_block_count"] == 0
        assert [member["index"] for member in status["members"] if member["checksum_error_count"]] == [CORRUPT_INDEX]
        cluster.check_parity()
    finally:
        check_logs(cluster.directory.glob("controller*.log"))
        cluster.delete_nodes()
