"""Random starts, exits, migrations, evictions, renames, proxy reloads and failovers, against a model of who may write.

The model knows processes, which the controller cannot see. A process may write unless its host is evicted, or one that
started later has written. A program with another label may write only after the last writer has exited properly,
and while no process that may write is connected. One that has lost its connection before its first write may refuse it.
"""

import errno
import random
from concurrent.futures import ThreadPoolExecutor
from dataclasses import dataclass
from urllib.parse import urlsplit

import pytest

from daemon_support import run_json
from harness import wait_until
from raw_client import RawClient

HOST_NUMBERS = (2, 3, 4)
VOLUME_COUNT, ROUND_COUNT, STEP_COUNT = 8, 5, 16


@dataclass
class Process:
    host_number: int
    serial: int
    connection: RawClient | None = None
    was_refused: bool = False
    was_outdated_at_handshake: bool = False  # Its exit then ends no fence.
    is_overtaken: bool = False  # Another client has written last, and after its connection was opened (C6).
    readmitted_connection: RawClient | None = None
    # The connection on which it was first refused, or which was open when it was replaced.
    fenced_connection: RawClient | None = None


class VolumeModel:
    def __init__(self, cluster, index, seed):
        self.cluster, self.is_proxied = cluster, index % 2 == 0
        self.random = random.Random(f"{seed} {index}")
        self.name = f"volume{index}"
        cluster.create_volume(self.name, "4KiB")
        self.export_path = urlsplit(self.show_volume()["uri"]).path.partition("+")[0]
        self.processes, self.evicted_hosts, self.steps = {}, set(), []
        # The hosts on which a process has ended without NBD_CMD_DISC or was evicted, with their latest serial.
        self.unseen_serials = {}
        # The hosts on which a process has lost its connection before its first write, without a sign of its end.
        self.idle_hosts = set()
        self.readmission_serial = -1  # The latest one at the last readmission, whose host counts as running the guest.
        self.last_serial = self.last_written_serial = self.value = 0
        self.writer = None  # The last process to write, or its successor, until it exits properly or is evicted.

    def show_volume(self):
        return run_json(self.cluster, "volume", "show", self.name)

    def get_host(self, host_number):
        return f"{'192.0.2' if self.is_proxied else '127.0.0'}.{host_number}"

    def open_connection(self, host_number, suffix="+vm1"):
        uri, host = f"{self.cluster.uri}{self.export_path}{suffix}", self.get_host(host_number)
        if self.is_proxied:
            return RawClient(uri, proxy_header=f"PROXY TCP4 {host} 192.0.2.9 40000 10809\r\n".encode())
        return RawClient(uri, source_host=host)

    def connect_process(self, process):
        """Like QEMU, a process reconnects only for a request."""
        if not process.connection:
            process.connection, process.is_overtaken = self.open_connection(process.host_number), False
            process.was_outdated_at_handshake = self.is_outdated(process)
            self.idle_hosts.discard(process.host_number)
        return process.connection

    def wait_for_closes(self):
        expected_count = sum(process.connection is not None for process in self.processes.values())
        wait_until(lambda: len(self.show_volume()["connections"]) == expected_count, "the end of the connections")

    def lose_connection(self, process, is_failover=False):
        if process.connection:
            process.connection.close()
            if process is not self.writer and (is_failover or self.is_proxied):
                self.idle_hosts.add(process.host_number)
        process.connection = None

    def is_outdated(self, process):
        return process.serial < self.last_written_serial

    def run_readmit(self, host_number):
        self.cluster.run_admin("volume", "readmit", self.name, "--client", f"{self.get_host(host_number)}+vm1")

    def start_process(self, host_number):
        self.last_serial += 1
        process = self.processes[host_number] = Process(host_number, self.last_serial)
        if host_number in self.unseen_serials:
            self.unseen_serials[host_number] = process.serial
        self.connect_process(process)
        assert self.open_connection(host_number, "+vm1+start").socket.recv(1) == b""
        self.wait_for_closes()

    def read_block(self, process):
        assert self.connect_process(process).read_range(0, 4096) == bytes([self.value]) * 4096

    def write_block(self, process):
        connection, value = self.connect_process(process), self.value % 255 + 1
        connection.send_write(0, bytes([value]) * 4096)
        if self.is_outdated(process) or process.host_number in self.evicted_hosts:
            assert connection.receive_error() == errno.EPERM
            if not process.was_refused:
                process.was_refused, process.fenced_connection = True, connection
        elif process.is_overtaken or connection is process.readmitted_connection:
            # The write might be a late one, so it has to be repeated on a new connection.
            with pytest.raises(ConnectionError):
                connection.receive_error()
            self.reload_proxy(process)
            self.write_block(process)
        else:
            assert connection.receive_error() == 0
            self.value, self.writer, self.last_written_serial = value, process, process.serial
            process.was_refused = False
            for other_process in self.processes.values():
                other_process.is_overtaken = self.is_proxied and other_process is not process

    def list_eligible_processes(self):
        return [process for number, process in self.processes.items()
                if not self.is_outdated(process) and number not in self.evicted_hosts]

    def find_successor(self):
        """After the writer's exit, the volume passes to the oldest process that may write, if that is connected."""
        successor = min(self.list_eligible_processes(), key=lambda process: process.serial, default=None)
        if successor and not successor.connection:
            successor = None
        expected_names = {successor and f"{self.get_host(successor.host_number)}+vm1"}
        # For the controller, an older process that has ended unseen may still be running, and may be the successor.
        if successor and (self.last_written_serial <= self.readmission_serial or any(
                self.last_written_serial < serial <= successor.serial for serial in self.unseen_serials.values())):
            expected_names.add(None)
        writer_name = self.show_volume()["writer"]
        assert writer_name in expected_names
        self.writer = successor if writer_name else None

    def exit_process(self, process):
        was_writer = self.writer is process
        if process.connection:
            process.connection.disconnect()
            if was_writer:
                self.writer = None
        if not process.connection or process.was_outdated_at_handshake:
            self.unseen_serials[process.host_number] = process.serial
        del self.processes[process.host_number]
        self.wait_for_closes()
        if was_writer and process.connection:
            self.find_successor()
        # The one case that needs the operator: a process has shown that it outlived its replacement, and ends unseen.
        if (process.was_refused and self.is_outdated(process) and process.host_number not in self.evicted_hosts
                and process.connection is not process.fenced_connection):
            self.run_readmit(process.host_number)

    def kill_process(self, process):
        self.lose_connection(process)
        self.exit_process(process)

    def grow_disk(self, process):
        if not self.is_outdated(process):
            former_connection = self.connect_process(process)
            process.connection = None
            # Only the new size tells this connection from that of an earlier process on its host.
            if process.host_number in self.unseen_serials:
                self.cluster.run_admin("volume", "resize", self.name, "--size", self.show_volume()["size_bytes"] + 4096)
            self.connect_process(process)
            former_connection.disconnect()
            self.wait_for_closes()

    def reload_proxy(self, process):
        self.lose_connection(process)
        self.wait_for_closes()

    def run_evict(self, host_number):
        self.cluster.run_admin("volume", "evict", self.name, "--client", f"{self.get_host(host_number)}+vm1")

    def evict_process(self, process):
        self.run_evict(process.host_number)
        self.evicted_hosts.add(process.host_number)
        self.unseen_serials[process.host_number] = process.serial
        self.lose_connection(process)
        self.idle_hosts.discard(process.host_number)
        if self.writer and self.writer.host_number == process.host_number:
            self.writer = None

    def readmit_host(self, host_number):
        if not (process := self.processes.get(host_number)) or not self.is_outdated(process):
            self.run_readmit(host_number)
            self.evicted_hosts.remove(host_number)
            self.readmission_serial = self.last_serial
            if process:
                process.was_refused, process.readmitted_connection = False, process.connection

    def rename_volume(self):
        new_name = self.name.swapcase()
        self.cluster.run_admin("volume", "rename", self.name, new_name)
        self.name = new_name

    def write_by_mistake(self):
        # A direct guest that has lost its connection gets 5 s, and the model has no clock.
        if self.writer and not self.is_proxied and not self.writer.connection:
            return
        connection = self.open_connection(HOST_NUMBERS[0], "+other")
        connection.send_write(0, bytes([self.value]) * 4096)
        error = connection.receive_error()
        if any(process.connection for process in self.list_eligible_processes()):
            assert error == errno.EPERM
        # A writer that has ended without a connection may still hold the volume.
        elif (not self.writer and not self.idle_hosts) or self.writer in self.processes.values():
            assert error == (errno.EPERM if self.writer else 0)
        if error == 0:
            self.idle_hosts.clear()
            self.writer = None
            for process in self.processes.values():
                process.is_overtaken = True
        connection.disconnect()
        self.wait_for_closes()

    def check_release(self):
        """After a failover, evicts only the clients that may keep the volume. Another label must then be admitted."""
        for host_number in self.idle_hosts | ({self.writer.host_number} if self.writer else set()):
            self.run_evict(host_number)
        self.idle_hosts, self.writer = set(), None
        self.write_by_mistake()

    def run_steps(self):
        for _ in range(STEP_COUNT):
            host_number = self.random.choice(HOST_NUMBERS)
            weights: dict[tuple, int] = {(self.rename_volume,): 1, (self.write_by_mistake,): 1}
            if host_number in self.evicted_hosts:
                weights[(self.readmit_host, host_number)] = 6
            actions = list(weights.items())
            if process := self.processes.get(host_number):
                actions += [((action, process), weight) for action, weight in (
                    (self.write_block, 8), (self.read_block, 3), (self.exit_process, 5), (self.kill_process, 1),
                    (self.grow_disk, 2), (self.reload_proxy, 3), (self.evict_process, 1))]
            else:
                actions.append(((self.start_process, host_number), 10))
            action, *arguments = self.random.choices(*zip(*actions))[0]
            self.steps.append(f"{action.__name__}({host_number})")
            try:
                action(*arguments)
            except AssertionError as error:
                raise AssertionError(f"{self.name} after {' '.join(self.steps)}: {self.show_volume()}") from error

    def handle_failover(self):
        self.steps.append("failover")
        for process in self.processes.values():
            self.lose_connection(process, is_failover=True)


@pytest.mark.parametrize("seed", [1, 2, 3])
def test_only_the_latest_process_writes(start_cluster, seed):
    cluster = start_cluster("--standby", data=2, parity=1)
    models = [VolumeModel(cluster, index, seed) for index in range(VOLUME_COUNT)]
    for round_index in range(ROUND_COUNT):
        with ThreadPoolExecutor(VOLUME_COUNT) as pool:
            list(pool.map(VolumeModel.run_steps, models))
        # The end of a connection is stored in the background, by the second later change of the catalog at the latest.
        for verb in ("protect", "unprotect"):
            cluster.run_admin("volume", verb, models[0].name)
        cluster.run_verb("kill", f"controller{round_index % 2}")
        cluster.select_controller(1 - round_index % 2)
        cluster.wait_for_state("healthy")
        cluster.run_verb("restart", f"controller{round_index % 2}")
        for model in models:
            model.handle_failover()
    for model in models:
        model.check_release()
