"""Writers whose requests depend on each other, and a model of what a snapshot of their volumes may contain."""

import random
import threading
from contextlib import contextmanager

import nbd

from daemon_support import run_json
from harness import MIB, wait_until

BLOCK_SIZE = 4096


@contextmanager
def open_export(uri, *contexts):
    handle = nbd.NBD()
    for context in contexts:
        handle.add_meta_context(context)
    handle.connect_uri(uri)
    try:
        yield handle
    finally:
        if handle.aio_is_ready():
            handle.shutdown()


def read_content(handle):
    size = handle.get_size()
    return b"".join(handle.pread(min(4 * MIB, size - offset), offset) for offset in range(0, size, 4 * MIB))


def read_export(uri):
    with open_export(uri) as handle:
        return read_content(handle)


def list_differing_blocks(left, right):
    """Unlike an assertion on the contents themselves, this gives a short report."""
    assert len(left) == len(right)
    if left == right:
        return []
    return [offset // BLOCK_SIZE for offset in range(0, len(left), BLOCK_SIZE)
            if left[offset:offset + BLOCK_SIZE] != right[offset:offset + BLOCK_SIZE]]


def check_export(uri, expected_content):
    assert list_differing_blocks(read_export(uri), expected_content) == [], uri


def write_random(uri, offset, length, content):
    """Also applies the write to `content`."""
    content[offset:offset + length] = random.randbytes(length)
    with open_export(uri) as handle:
        for start in range(offset, offset + length, 4 * MIB):
            handle.pwrite(content[start:min(start + 4 * MIB, offset + length)], start)


def create_filled_volume(cluster, name, size, filled_size=None):
    """Returns the volume's URI and its content."""
    uri, content = cluster.create_volume(name, size), bytearray(size)
    write_random(uri, 0, filled_size or size, content)
    return uri, content


def list_states(cluster, *arguments):
    return {f"{entry['volume']}/{entry['name']}": entry["state"]
            for entry in run_json(cluster, "snapshot", "list", *arguments)}


def restart_controller(cluster):
    cluster.run_verb("restart", "controller0")
    wait_until(lambda: cluster.get_status()["state"] in ("healthy", "degraded", "rebuilding"), "the recovery")


class ChainWriter(threading.Thread):
    """Sends one request at a time to its range of several volumes, so a group holds a prefix of its requests."""

    def __init__(self, handles, offset, size, seed):
        super().__init__(daemon=True)
        self.handles, self.offset, self.size = handles, offset, size
        self.generator = random.Random(seed)
        self.contents = [bytearray(read_content(handle)[offset:offset + size]) for handle in handles]
        self.lock = threading.Lock()
        self.current_request = None
        self.recorded_requests = None
        self.recorded_contents = None
        self.request_count = 0
        self.is_stopping = False
        self.error = None

    def choose_request(self):
        """Returns the volume's index, the offset in the range, the new content, and whether it is a trim."""
        generator = self.generator
        is_trim = generator.random() < 0.15
        max_length = generator.choices([BLOCK_SIZE, 16 * BLOCK_SIZE, self.size], [30, 10, 3 if is_trim else 0.2])[0]
        alignment = generator.choice([1, 512, BLOCK_SIZE, BLOCK_SIZE, BLOCK_SIZE])
        length = generator.randint(1, max_length // alignment) * alignment
        offset = generator.randint(0, (self.size - length) // alignment) * alignment
        content = bytes(length) if is_trim or generator.random() < 0.05 else generator.randbytes(length)
        return generator.randrange(len(self.handles)), offset, content, is_trim

    def run(self):
        try:
            while not self.is_stopping:
                index, offset, content, is_trim = request = self.choose_request()
                with self.lock:
                    self.current_request = request
                    if self.recorded_requests is not None:
                        self.recorded_requests.append(request)
                if is_trim:
                    self.handles[index].trim(len(content), self.offset + offset)
                else:
                    self.handles[index].pwrite(content, self.offset + offset)
                with self.lock:
                    self.contents[index][offset:offset + len(content)] = content
                    self.current_request = None
                    self.request_count += 1
        except nbd.Error as error:
            self.error = error

    def start_recording(self):
        """Precedes the command that creates a snapshot."""
        with self.lock:
            self.recorded_contents = [bytearray(content) for content in self.contents]
            self.recorded_requests = [self.current_request] if self.current_request else []

    def finish_recording(self):
        """Follows that command. Returns a function that checks the volumes' contents in the snapshot."""
        with self.lock:
            assert self.recorded_contents is not None and self.recorded_requests is not None
            contents, requests = self.recorded_contents, self.recorded_requests
            self.recorded_requests = None

        def check_prefix(snapshot_contents):
            actual = [content[self.offset:self.offset + self.size] for content in snapshot_contents]
            for index, offset, content, _ in requests:
                if contents == actual:
                    return
                contents[index][offset:offset + len(content)] = content
            assert [list_differing_blocks(*pair) for pair in zip(contents, actual)] == [[]] * len(actual), (
                f"the range at offset={self.offset} holds no prefix of request_count={len(requests)} requests")

        return check_prefix


@contextmanager
def run_writers(uris, writer_count, seed=1):
    """Yields the writers, and checks the volumes' final contents. The URIs must hide failovers, as the agent's do."""
    writers = []
    for index in range(writer_count):
        handles = [nbd.NBD() for _ in uris]
        for handle, uri in zip(handles, uris):
            handle.connect_uri(uri)
        size = handles[0].get_size() // writer_count
        writers.append(ChainWriter(handles, index * size, size, f"{seed}.{index}"))
    for writer in writers:
        writer.start()
    try:
        yield writers
    finally:
        for writer in writers:
            writer.is_stopping = True
    for writer in writers:
        writer.join()
        assert writer.error is None
        for handle in writer.handles:
            handle.shutdown()
    for index, uri in enumerate(uris):
        check_export(uri, b"".join(writer.contents[index] for writer in writers))
