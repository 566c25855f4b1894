"""A TCP proxy that can hold back a client's requests."""

import socket
import socketserver
import threading
from contextlib import suppress
from urllib.parse import urlsplit


class RelaySession(socketserver.BaseRequestHandler):
    server: "Relay"

    def setup(self) -> None:
        self.upstream = socket.create_connection(self.server.target, source_address=(self.server.source_host, 0))
        for connection in (self.request, self.upstream):
            connection.setsockopt(socket.IPPROTO_TCP, socket.TCP_NODELAY, 1)
        self.is_held = False
        self.is_released = threading.Event()
        self.has_outcome = threading.Event()
        self.server.last_session = self

    def handle(self) -> None:
        threading.Thread(target=self.forward_requests, daemon=True).start()
        reply_length = 0
        with self.upstream, suppress(OSError):
            while data := self.upstream.recv(65536):
                if not self.is_held:
                    self.request.sendall(data)
                elif (reply_length := reply_length + len(data)) >= 16:
                    break
        self.has_outcome.set()

    def forward_requests(self) -> None:
        with suppress(OSError):
            while data := self.request.recv(65536):
                if self.is_held:
                    self.is_released.wait()
                self.upstream.sendall(data)
            if not self.is_held:
                self.upstream.shutdown(socket.SHUT_WR)

    def deliver_requests(self) -> None:
        """Returns when the server has answered a held request, or has closed the connection."""
        self.is_released.set()
        assert self.has_outcome.wait(60)


class Relay(socketserver.ThreadingTCPServer):
    """Connects from `source_host`, so that the server at `uri` takes its clients for those of that host."""

    daemon_threads = True

    def __init__(self, uri: str, source_host: str = "127.0.0.1") -> None:
        super().__init__(("127.0.0.1", 0), RelaySession)
        self.target = (urlsplit(uri).hostname, urlsplit(uri).port or 0)
        self.source_host = source_host
        self.address = f"127.0.0.1:{self.server_address[1]}"
        self.last_session: RelaySession | None = None
        threading.Thread(target=self.serve_forever, args=(0.05,), daemon=True).start()

    def __exit__(self, *exception: object) -> None:
        self.shutdown()
        self.server_close()

    def hold_last_session(self) -> RelaySession:
        """From now on the session keeps the client's requests and its close, and discards the replies."""
        assert self.last_session is not None
        self.last_session.is_held = True
        return self.last_session
