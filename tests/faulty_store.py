"""An S3 server in memory, on the loopback address, whose replies a test may replace."""

import contextlib
import hashlib
import os
import threading
from http.server import BaseHTTPRequestHandler, ThreadingHTTPServer
from urllib.parse import parse_qsl, unquote, urlsplit


class Request(BaseHTTPRequestHandler):
    protocol_version = "HTTP/1.1"
    disable_nagle_algorithm = True

    def log_message(self, *_):
        pass

    def do_GET(self):
        url = urlsplit(self.path)
        self.key = unquote(url.path).removeprefix("/lake").removeprefix("/")
        self.query = dict(parse_qsl(url.query, keep_blank_values=True))
        status, body, headers = self.server.fault(self) or self.answer()
        self.send_response(status)
        for name, value in (headers | {"Content-Length": len(body)}).items():
            self.send_header(name, value)
        self.end_headers()
        if self.command == "GET":
            self.wfile.write(body.encode())

    def do_HEAD(self):
        self.do_GET()

    def answer(self):
        if not self.key:
            return self.page()
        if (body := self.server.objects.get(self.key)) is None:
            return error(404, "NoSuchKey")
        headers = {"ETag": f'"{hashlib.sha1(body.encode()).hexdigest()}"'}
        if "Range" not in self.headers:
            return 200, body, headers
        first, last = map(int, self.headers["Range"].removeprefix("bytes=").split("-"))
        headers["Content-Range"] = f"bytes {first}-{min(last, len(body) - 1)}/{len(body)}"
        return 206, body[first : last + 1], headers

    def page(self):
        """It covers three keys, deleted ones too, so it may be empty and yet not the last."""
        objects, start = self.server.objects, int(self.query.get("continuation-token", 0))
        keys = sorted(key for key in objects if key.startswith(self.query.get("prefix", "")))
        keys = [key for key in keys if key > self.query.get("start-after", "")]
        entries = "".join(
            f"<Contents><Key>{key}</Key><Size>{len(objects[key])}</Size></Contents>"
            for key in keys[start : start + 3]
            if objects[key] is not None
        )
        return listing(entries, start + 3 if start + 3 < len(keys) else None)

    def page_of_versions(self, order=None):
        """Only a `fault` gives it. Each key has an older version, and a page has three keys."""
        objects, prefix, entries = self.server.objects, self.query["prefix"], ""
        keys = {key for key in objects if key.startswith(prefix)}
        if "delimiter" in self.query:
            keys = {prefix + "".join(key.removeprefix(prefix).partition("/")[:2]) for key in keys}
        keys = [key for key in sorted(keys, key=order) if key > self.query.get("key-marker", "")]
        for key in keys[:3]:
            if key not in objects:
                entries += f"<CommonPrefixes><Prefix>{key}</Prefix></CommonPrefixes>"
                continue
            latest = "DeleteMarker" if objects[key] is None else "Version"
            for tag, flag in (latest, "true"), ("Version", "false"):
                size = f"<Size>{len(objects[key] or '')}</Size>"
                entries += f"<{tag}><Key>{key}</Key><IsLatest>{flag}</IsLatest>{size}</{tag}>"
        if keys[3:]:
            entries += f"<IsTruncated>true</IsTruncated><NextKeyMarker>{keys[2]}</NextKeyMarker>"
        return 200, f"<ListVersionsResult><Name>lake</Name>{entries}</ListVersionsResult>", {}


def listing(entries, token):
    rest = f"<IsTruncated>{str(token is not None).lower()}</IsTruncated>"
    rest += f"<NextContinuationToken>{token}</NextContinuationToken>" if token else ""
    return 200, f"<ListBucketResult><Name>lake</Name>{rest}{entries}</ListBucketResult>", {}


def error(status, code):
    return status, f"<Error><Code>{code}</Code><Message>{code}, for a test</Message></Error>", {}


class Store(ThreadingHTTPServer):
    """The bucket `lake`. In `objects`, ASCII text is an object and None a deleted key. `fault` sees
    each request first, and may return the reply. Commands need `environment`."""

    request_queue_size = 128

    def __init__(self):
        super().__init__(("127.0.0.1", 0), Request)
        self.objects, self.fault = {}, lambda request: None
        self.environment = {
            name: value
            for name, value in os.environ.items()
            if not name.startswith("AWS_") and not name.lower().endswith("_proxy")
        } | {
            "AWS_ENDPOINT_URL": f"http://127.0.0.1:{self.server_port}",
            "AWS_REGION": "us-east-1",
            "AWS_ACCESS_KEY_ID": "anyone",
            "AWS_SECRET_ACCESS_KEY": "only-for-tests",
            "AWS_EC2_METADATA_DISABLED": "true",
            "AWS_CONFIG_FILE": os.devnull,
            "AWS_SHARED_CREDENTIALS_FILE": os.devnull,
        }


@contextlib.contextmanager
def faulty_store():
    with Store() as store:
        threading.Thread(target=store.serve_forever, args=[0.01], daemon=True).start()
        try:
            yield store
        finally:
            store.shutdown()
