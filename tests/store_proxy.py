"""Stands before the S3 server of object_store.py, records its requests, and may refuse them."""

import contextlib
import http.client
import os
import threading
from http.server import BaseHTTPRequestHandler, ThreadingHTTPServer
from typing import NamedTuple
from urllib.parse import urlsplit

import pytest

SLOW_DOWN = b"<Error><Code>SlowDown</Code><Message>Reduce your request rate.</Message></Error>"


class Seen(NamedTuple):
    method: str
    path: str
    is_from_node: bool  # Only nodes are given signed URLs.

    @property
    def is_of_file(self):
        return "/files/" in self.path


class Request(BaseHTTPRequestHandler):
    protocol_version = "HTTP/1.1"
    disable_nagle_algorithm = True

    def log_message(self, *_):
        pass

    def forward(self):
        body = self.rfile.read(int(self.headers.get("Content-Length", 0)))
        seen = Seen(self.command, urlsplit(self.path).path, "X-Amz-Signature" in self.path)
        self.server.seen.append(seen)
        fault = self.server.fault(seen)
        if fault == "hang up":
            self.close_connection = True
            return
        status, headers, content = 503, {}, SLOW_DOWN
        if not fault:
            sent = {name: value for name, value in self.headers.items() if name != "Expect"}
            with contextlib.closing(http.client.HTTPConnection(self.server.behind)) as connection:
                connection.request(self.command, self.path, body, sent)
                reply = connection.getresponse()
                status, headers, content = reply.status, dict(reply.getheaders()), reply.read()
        headers.pop("Transfer-Encoding", None)
        self.send_response_only(status)
        for name, value in ({"Content-Length": len(content)} | headers).items():
            self.send_header(name, value)
        self.end_headers()
        self.wfile.write(content)

    def do_GET(self):
        self.forward()

    do_PUT = do_HEAD = do_DELETE = do_GET  # noqa: N815


class Proxy(ThreadingHTTPServer):
    """`fault` sees each request, and may give "hang up", or another true value to throttle it."""

    request_queue_size = 128

    def __init__(self):
        super().__init__(("127.0.0.1", 0), Request)
        self.behind = urlsplit(os.environ["AWS_ENDPOINT_URL"]).netloc
        self.seen, self.fault = [], lambda seen: None

    def handle_error(self, *_):
        pass  # Tests kill its clients.


@contextlib.contextmanager
def store_proxy():
    """Meanwhile AWS_ENDPOINT_URL names it."""
    with Proxy() as proxy, pytest.MonkeyPatch.context() as patch:
        patch.setenv("AWS_ENDPOINT_URL", f"http://127.0.0.1:{proxy.server_port}")
        threading.Thread(target=proxy.serve_forever, args=[0.01], daemon=True).start()
        try:
            yield proxy
        finally:
            proxy.shutdown()
