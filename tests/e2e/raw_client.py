"""An NBD client whose socket a test controls."""

import ctypes
import socket
import struct
from urllib.parse import urlsplit

READ, WRITE, DISCONNECT, TRIM = 0, 1, 2, 4
SO_ATTACH_FILTER, SO_DETACH_FILTER, BPF_RET = 26, 27, 6


def encode_request(command: int, offset: int, length: int, cookie: int = 0) -> bytes:
    return struct.pack(">IHHQQI", 0x25609513, 0, command, cookie, offset, length)


class RawClient:
    """Uses simple replies. Raises ConnectionError when the connection ends."""

    def __init__(self, uri: str, max_segment_size: int = 0, timeout: float = 60, source_host: str = "") -> None:
        address = urlsplit(uri)
        self.socket = socket.socket()
        self.socket.settimeout(timeout)
        self.socket.setsockopt(socket.IPPROTO_TCP, socket.TCP_NODELAY, 1)
        self.socket.setsockopt(socket.IPPROTO_TCP, socket.TCP_MAXSEG, max_segment_size)
        if source_host:
            self.socket.bind((source_host, 0))
        self.socket.connect((address.hostname, address.port))
        self.receive_bytes(18)
        name = address.path[1:].encode()
        self.socket.sendall(struct.pack(">I8sII", 3, b"IHAVEOPT", 1, len(name)) + name)
        self.receive_bytes(10)

    def close(self) -> None:
        self.socket.close()

    def disconnect(self) -> None:
        self.socket.sendall(encode_request(DISCONNECT, 0, 0))
        self.close()

    def receive_bytes(self, length: int) -> bytes:
        data = bytearray()
        while len(data) < length:
            if not (part := self.socket.recv(length - len(data))):
                raise ConnectionError(f"the connection ended after {len(data)} of {length} bytes")
            data += part
        return bytes(data)

    def receive_error(self) -> int:
        magic, error, _ = struct.unpack(">IIQ", self.receive_bytes(16))
        assert magic == 0x67446698
        return error

    def send_write(self, offset: int, data: bytes) -> None:
        self.socket.sendall(encode_request(WRITE, offset, len(data)) + data)

    def write_range(self, offset: int, data: bytes) -> None:
        self.send_write(offset, data)
        assert self.receive_error() == 0

    def write_value(self, value: int) -> int:
        """Fills block 0, and returns the error number."""
        self.send_write(0, bytes([value]) * 4096)
        return self.receive_error()

    def drop_incoming_packets(self) -> None:
        program = ctypes.create_string_buffer(struct.pack("HBBI", BPF_RET, 0, 0, 0))
        self.socket.setsockopt(socket.SOL_SOCKET, SO_ATTACH_FILTER, struct.pack("HP", 1, ctypes.addressof(program)))

    def accept_incoming_packets(self) -> None:
        self.socket.setsockopt(socket.SOL_SOCKET, SO_DETACH_FILTER, 0)

    def read_range(self, offset: int, length: int) -> bytes:
        self.socket.sendall(encode_request(READ, offset, length))
        assert self.receive_error() == 0
        return self.receive_bytes(length)
