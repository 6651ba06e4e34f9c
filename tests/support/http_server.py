"""A worker's HTTP server on a thread, with small socket buffers, and certificates for it."""

import asyncio
import socket
import ssl
import threading
from contextlib import contextmanager
from dataclasses import dataclass
from datetime import UTC, datetime, timedelta

import uvicorn
import uvloop
from cryptography import x509
from cryptography.hazmat.primitives import hashes, serialization
from cryptography.hazmat.primitives.asymmetric import ec

from ringvet.serving.server.accepting import BalancedServer
from tests.support.commands import wait_until

SOCKET_BUFFER_BYTES = 16 << 10


@dataclass(frozen=True)
class ThreadServer:
    address: tuple[str, int]
    loop: asyncio.AbstractEventLoop
    state: uvicorn.server.ServerState

    def open_connection(self):
        connection = socket.socket()
        for option in (socket.SO_RCVBUF, socket.SO_SNDBUF):
            connection.setsockopt(socket.SOL_SOCKET, option, SOCKET_BUFFER_BYTES)
        connection.settimeout(60)
        connection.connect(self.address)
        return connection


@contextmanager
def run_http_server(app, tls_context=None):
    config = uvicorn.Config(
        app,
        ws="none",
        lifespan="off",
        log_config=None,
        access_log=False,
        timeout_keep_alive=600,
        timeout_graceful_shutdown=1,
        ssl_context_factory=(lambda *_: tls_context) if tls_context else None,
    )
    with socket.create_server(("127.0.0.1", 0)) as listener:
        for option in (socket.SO_RCVBUF, socket.SO_SNDBUF):
            listener.setsockopt(socket.SOL_SOCKET, option, SOCKET_BUFFER_BYTES)
        server = BalancedServer(config, listener, [0], 0, lambda: None, lambda: None)
        loop = uvloop.new_event_loop()
        (thread := threading.Thread(target=loop.run_until_complete, args=[server.serve()])).start()
        try:
            wait_until(lambda: server.started)
            yield ThreadServer(listener.getsockname(), loop, server.server_state)
        finally:
            server.should_exit = True
            thread.join()
            loop.close()


def create_constant_app(body):
    async def send_body(scope, receive, send):
        headers = [(b"content-length", b"%d" % len(body))]
        await send({"type": "http.response.start", "status": 200, "headers": headers})
        await send({"type": "http.response.body", "body": body})

    return send_body


def write_certificate(path, issuer_path=None, is_authority=False):
    """Write a key and its certificate for the host name path.stem, and return path."""
    key = issuer_key = ec.generate_private_key(ec.SECP256R1())
    name = issuer_name = x509.Name.from_rfc4514_string(f"CN={path.stem}")
    if issuer_path:
        issuer_key = serialization.load_pem_private_key(issuer_path.read_bytes(), None)
        issuer_name = x509.load_pem_x509_certificate(issuer_path.read_bytes()).subject
    now, day = datetime.now(UTC), timedelta(days=1)
    certificate = (
        x509.CertificateBuilder(issuer_name, name, key.public_key(), 1, now - day, now + day)
        .add_extension(x509.BasicConstraints(is_authority, None), critical=True)
        .add_extension(x509.SubjectAlternativeName([x509.DNSName(path.stem)]), critical=False)
        .sign(issuer_key, hashes.SHA256())
    )
    encoding, key_format = serialization.Encoding.PEM, serialization.PrivateFormat.PKCS8
    key_bytes = key.private_bytes(encoding, key_format, serialization.NoEncryption())
    path.write_bytes(key_bytes + certificate.public_bytes(encoding))
    return path


def create_client_context(authority_path):
    context = ssl.SSLContext(ssl.PROTOCOL_TLS_CLIENT)
    context.load_verify_locations(authority_path)
    return context
