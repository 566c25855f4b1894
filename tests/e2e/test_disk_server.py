"""The ecvol-disk process with libnbd as its client: power cuts, restarts, resource limits and the command line."""

import ctypes
import errno
import re
import resource
import struct
import subprocess
from collections import Counter
from collections.abc import Callable, Iterator
from dataclasses import dataclass
from pathlib import Path

import nbd
import pytest

from harness import BIN_DIRECTORY, MIB, check_logs, run_program, wait_until

PROGRAM = BIN_DIRECTORY / "ecvol-disk"
SECTOR_SIZE = 512
BLOCK_SIZE = 4096


@dataclass
class Disk:
    process: subprocess.Popen[bytes]
    address: str

    def connect(self, export_name: str = "") -> nbd.NBD:
        client = nbd.NBD()
        client.connect_uri(f"nbd://{self.address}/{export_name}")
        return client

    def kill(self) -> None:
        self.process.kill()
        self.process.wait()


StartDisk = Callable[..., Disk]


@pytest.fixture
def start_disk(work_directory: Path) -> Iterator[StartDisk]:
    """Every call serves the same file."""
    processes: list[subprocess.Popen[bytes]] = []

    def start_new_disk(*arguments: object, address: str = "127.0.0.1:0") -> Disk:
        log_path = work_directory / f"disk{len(processes)}.log"
        command = [PROGRAM, "--file", work_directory / "disk", "--size", "16 MiB", "--listen", address, *arguments]
        with log_path.open("w") as log:
            processes.append(subprocess.Popen([str(word) for word in command], stderr=log))
        match = wait_until(lambda: re.search(r"nbd://(\S+)\n", log_path.read_text()), "the disk's address")
        return Disk(processes[-1], match[1])

    yield start_new_disk
    for process in processes:
        process.kill()
        process.wait()
    check_logs(work_directory.glob("*.log"))


def classify_block(block: bytes, old_byte: bytes, new_byte: bytes) -> str:
    sectors = {block[offset:offset + SECTOR_SIZE] for offset in range(0, BLOCK_SIZE, SECTOR_SIZE)}
    assert sectors <= {old_byte * SECTOR_SIZE, new_byte * SECTOR_SIZE}
    return "torn" if len(sectors) == 2 else "lost" if block.startswith(old_byte) else "kept"


def test_power_cut_loses_and_tears_only_unflushed_writes(start_disk: StartDisk) -> None:
    disk = start_disk("--volatile-cache")
    client, other_client = disk.connect(), disk.connect()
    client.pwrite(b"o" * 3 * MIB, 0)
    client.flush()
    client.pwrite(b"f" * MIB, MIB, nbd.CMD_FLAG_FUA)
    client.pwrite(b"n" * MIB, 2 * MIB)
    other_client.flush()
    assert other_client.pread(MIB, 2 * MIB) == b"n" * MIB
    disk.kill()

    content = bytes(start_disk("--volatile-cache").connect().pread(3 * MIB, 0))
    assert content[:2 * MIB] == b"o" * MIB + b"f" * MIB
    outcomes = Counter(classify_block(content[offset:offset + BLOCK_SIZE], b"o", b"n")
                       for offset in range(2 * MIB, 3 * MIB, BLOCK_SIZE))
    assert outcomes.keys() == {"kept", "lost", "torn"}


def test_sigterm_saves_the_cache_and_removes_the_control_socket(start_disk: StartDisk, work_directory: Path) -> None:
    disk = start_disk("--volatile-cache", "--control", work_directory / "control")
    client = disk.connect()
    client.pwrite(b"n" * MIB, 0)
    disk.process.terminate()
    assert disk.process.wait(timeout=30) == 0
    assert (work_directory / "disk").read_bytes()[:MIB] == b"n" * MIB
    assert not (work_directory / "control").exists()


def test_reservation_survives_a_kill_and_protects_the_default_export(start_disk: StartDisk) -> None:
    disk = start_disk()
    unreserved_client = disk.connect()
    unreserved_client.pwrite(b"a", 0)
    disk.connect("reserve/foreground/7")
    with pytest.raises(nbd.Error) as failure:
        unreserved_client.pwrite(b"b", 0)
    assert failure.value.errno == "EPERM"
    disk.kill()

    disk = start_disk(address=disk.address)
    query = nbd.NBD()
    query.set_opt_mode(True)
    query.connect_uri(f"nbd://{disk.address}/reserve/foreground/8")
    query.opt_info()
    assert disk.connect().is_read_only()
    assert disk.connect("join/bulk/7").pread(1, 0) == b"a"
    with pytest.raises(nbd.Error):
        disk.connect("join/bulk/8")


def test_write_that_the_file_system_refuses_is_an_error(start_disk: StartDisk) -> None:
    disk = start_disk()
    resource.prlimit(disk.process.pid, resource.RLIMIT_FSIZE, (MIB, MIB))
    client = disk.connect()
    with pytest.raises(nbd.Error) as failure:
        client.pwrite(b"x" * BLOCK_SIZE, 2 * MIB)
    assert failure.value.errno == "ENOSPC"
    client.pwrite(b"x", 0)
    assert client.pread(1, 0) == b"x"


def test_control_command_injects_a_media_error(start_disk: StartDisk, work_directory: Path) -> None:
    socket_path = work_directory / "control"
    client = start_disk("--control", socket_path).connect()
    run_program(PROGRAM, "control", socket_path, "media-error", "1MiB", "4KiB")
    assert "media_error_bytes=4096" in run_program(PROGRAM, "control", socket_path, "status").stdout
    with pytest.raises(nbd.Error) as failure:
        client.pread(1, MIB)
    assert failure.value.errno == "EIO"
    assert "'unknown'" in run_program(PROGRAM, "control", socket_path, "unknown", expected_status=1).stderr


@pytest.mark.parametrize(("arguments", "expected_status", "expected_text"), [
    (["--size", "4 apples", "--listen", "127.0.0.1:0"], 2, "4 apples"),
    (["--size", "1M", "--listen", "127.0.0.1:0", "--profile", "tape"], 2, "tape"),
    (["--size", "1M"], 2, "--listen"),
    (["--size", "1000", "--listen", "127.0.0.1:0"], 1, "1000"),
    (["--size", "1M", "--listen", "7010"], 1, "7010"),
])
def test_bad_arguments_are_named_and_create_nothing(work_directory: Path, arguments: list[str], expected_status: int,
                                                    expected_text: str) -> None:
    result = run_program(PROGRAM, "--file", work_directory / "disk", *arguments, expected_status=expected_status)
    assert expected_text in result.stderr
    assert list(work_directory.iterdir()) == []


def disable_io_uring() -> None:
    """Makes io_uring_setup() fail with EPERM in this process, as a container's seccomp profile does."""
    load_word, jump_if_equal, return_value = 0x20, 0x15, 0x06
    io_uring_setup, fail_with_errno, allow = 425, 0x00050000, 0x7FFF0000
    instructions = [(load_word, 0, 0, 0), (jump_if_equal, 0, 1, io_uring_setup),
                    (return_value, 0, 0, fail_with_errno | errno.EPERM), (return_value, 0, 0, allow)]
    code = ctypes.create_string_buffer(b"".join(struct.pack("HBBI", *instruction) for instruction in instructions))
    program = struct.pack("HP", len(instructions), ctypes.addressof(code))
    set_no_new_privileges, set_seccomp, filter_mode = 38, 22, 2
    prctl = ctypes.CDLL(None).prctl
    assert prctl(set_no_new_privileges, 1, 0, 0, 0) == 0 and prctl(set_seccomp, filter_mode, program, 0, 0) == 0


def test_message_says_when_io_uring_is_disabled(work_directory: Path) -> None:
    result = subprocess.run([PROGRAM, "--file", work_directory / "disk", "--size", "1M", "--listen", "127.0.0.1:0"],
                            preexec_fn=disable_io_uring, capture_output=True, text=True, timeout=30)
    assert result.returncode == 1
    assert "io_uring is disabled" in result.stderr
