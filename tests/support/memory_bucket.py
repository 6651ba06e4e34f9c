"""An S3 bucket in memory, on loopback, which can throttle the reads of objects."""

import threading
from contextlib import contextmanager
from http.server import BaseHTTPRequestHandler, HTTPServer

from ringvet.consortium.config import ArchiveLocation


class BucketHandler(BaseHTTPRequestHandler):
    def log_message(self, *_arguments):
        """Suppress the access log."""

    def send_reply(self, status, body=b""):
        self.send_response(status)
        self.send_header("Content-Length", str(len(body)))
        self.send_header("ETag", '"0"')
        self.send_header("Last-Modified", self.date_time_string(0))
        self.end_headers()
        if self.command != "HEAD":
            self.wfile.write(body)

    def do_GET(self):
        bucket = self.server
        if self.path == bucket.throttled_path and bucket.throttled_request_count:
            bucket.throttled_request_count -= 1
            self.send_reply(503, b"<Error><Code>SlowDown</Code></Error>")
        else:
            self.send_reply(
                200 if self.path in bucket.blobs else 404, bucket.blobs.get(self.path, b"")
            )

    def do_HEAD(self):
        self.do_GET()

    def do_PUT(self):
        self.server.blobs[self.path] = self.rfile.read(int(self.headers["Content-Length"]))
        self.send_reply(200)


class MemoryBucket(HTTPServer):
    def __init__(self):
        super().__init__(("127.0.0.1", 0), BucketHandler)
        self.blobs, self.throttled_path, self.throttled_request_count = {}, None, 0
        self.location = ArchiveLocation(
            endpoint=f"http://127.0.0.1:{self.server_port}", bucket="ring"
        )


@contextmanager
def run_memory_bucket(monkeypatch):
    monkeypatch.setenv("AWS_ACCESS_KEY_ID", "key")
    monkeypatch.setenv("AWS_SECRET_ACCESS_KEY", "secret")
    monkeypatch.delenv("AWS_SESSION_TOKEN", raising=False)
    with MemoryBucket() as bucket:
        threading.Thread(target=bucket.serve_forever, args=(0.05,), daemon=True).start()
        try:
            yield bucket
        finally:
            bucket.shutdown()
