"""A TLS connection between two machines that have the same secret."""

import asyncio
import socket
import ssl
import tempfile
import time
from datetime import UTC, datetime
from typing import Self

from blake3 import blake3
from cryptography import x509
from cryptography.hazmat.primitives.asymmetric.ed25519 import Ed25519PrivateKey
from cryptography.hazmat.primitives.serialization import Encoding

from ringvet.bench.ring.messages import Network
from ringvet.consortium.config import DocumentT
from ringvet.consortium.kits import encode_private_key
from ringvet.errors import RingvetError
from ringvet.protocol.document import Document

MIN_SECRET_BYTES = 32
JOIN_TIMEOUT_SECONDS = 600.0
RETRY_INTERVAL_SECONDS = 0.2
KEEPALIVE_INTERVAL_SECONDS = 10
PROBE_CHUNK_BYTES = 1 << 16
PROBE_CHUNK_COUNTS = (0, 0, 0, 512, 512, 512)
"""Round trips, then transfers of about a delta's size. The fastest of each counts."""
_LENGTH_BYTES = 4


class ChannelError(RingvetError):
    """The other machine is unreachable, or has another secret."""


def create_tls_context(secret: bytes, is_server: bool) -> ssl.SSLContext:
    """Return a context that presents one certificate, derived from secret, and trusts only it."""
    if len(secret) < MIN_SECRET_BYTES:
        raise RingvetError(
            f"--secret-file has {len(secret)} bytes, and needs {MIN_SECRET_BYTES} random ones. "
            "Create it with `openssl rand -hex 32`."
        )
    seed = blake3(secret, derive_key_context="ringvet ring benchmark channel").digest()
    key = Ed25519PrivateKey.from_private_bytes(seed)
    name = x509.Name.from_rfc4514_string("CN=ringvet ring benchmark")
    validity = (datetime(year, 1, 1, tzinfo=UTC) for year in (2000, 9999))
    builder = x509.CertificateBuilder(
        name, name, key.public_key(), 1, next(validity), next(validity)
    )
    certificate = builder.sign(key, None).public_bytes(Encoding.PEM)
    context = ssl.SSLContext(ssl.PROTOCOL_TLS_SERVER if is_server else ssl.PROTOCOL_TLS_CLIENT)
    context.check_hostname, context.verify_mode = False, ssl.CERT_REQUIRED
    context.minimum_version = ssl.TLSVersion.TLSv1_3
    context.load_verify_locations(cadata=certificate.decode())
    with tempfile.NamedTemporaryFile(buffering=0) as file:
        file.write(encode_private_key(key) + certificate)
        context.load_cert_chain(file.name)
    return context


class Channel:
    """Length-prefixed messages. TCP keepalive ends the wait for a machine that has vanished."""

    def __init__(self, reader: asyncio.StreamReader, writer: asyncio.StreamWriter) -> None:
        self._reader, self._writer = reader, writer
        self._peer_host = writer.get_extra_info("peername")[0]
        connection = writer.get_extra_info("socket")
        connection.setsockopt(socket.SOL_SOCKET, socket.SO_KEEPALIVE, 1)
        for option in (socket.TCP_KEEPIDLE, socket.TCP_KEEPINTVL):
            connection.setsockopt(socket.IPPROTO_TCP, option, KEEPALIVE_INTERVAL_SECONDS)

    @classmethod
    async def connect(cls, host: str, port: int, secret: bytes) -> Self:
        context = create_tls_context(secret, is_server=False)
        deadline = time.monotonic() + JOIN_TIMEOUT_SECONDS
        while True:
            try:
                return cls(*await asyncio.open_connection(host, port, ssl=context))
            except ssl.SSLCertVerificationError as error:
                raise ChannelError(f"{host}:{port} has another --secret-file") from error
            except OSError as error:
                if time.monotonic() > deadline:
                    raise ChannelError(f"machine 0 at {host}:{port}: {error}") from error
            await asyncio.sleep(RETRY_INTERVAL_SECONDS)

    def send(self, message: Document) -> None:
        """Queue message. A lost connection is reported by the next receive."""
        self._send_bytes(message.to_bytes())

    async def receive(self, message_type: type[DocumentT]) -> DocumentT:
        return message_type.model_validate_json(await self._receive_bytes())

    async def measure_network(self) -> Network:
        """Time the path from the other machine, which calls answer_probes."""
        round_trips, transfers = list[float](), list[float]()
        for chunk_count in PROBE_CHUNK_COUNTS:
            started_at = time.perf_counter()
            self._send_bytes(b"")
            while await self._receive_bytes():
                pass
            (transfers if chunk_count else round_trips).append(time.perf_counter() - started_at)
        megabits = 8e-6 * PROBE_CHUNK_BYTES * max(PROBE_CHUNK_COUNTS)
        rate = megabits / max(1e-6, min(transfers) - min(round_trips))
        return Network(megabits_per_second=rate, round_trip_seconds=min(round_trips))

    async def answer_probes(self) -> None:
        for chunk_count in PROBE_CHUNK_COUNTS:
            await self._receive_bytes()
            for _ in range(chunk_count):
                self._send_bytes(bytes(PROBE_CHUNK_BYTES))
                await self._writer.drain()
            self._send_bytes(b"")

    async def close(self) -> None:
        """Deliver the queued messages, if the connection still exists."""
        self._writer.close()
        await asyncio.gather(self._writer.wait_closed(), return_exceptions=True)

    def _send_bytes(self, data: bytes) -> None:
        if not self._writer.is_closing():
            self._writer.write(len(data).to_bytes(_LENGTH_BYTES) + data)

    async def _receive_bytes(self) -> bytes:
        try:
            length = int.from_bytes(await self._reader.readexactly(_LENGTH_BYTES))
            return await self._reader.readexactly(length)
        except (EOFError, OSError) as error:
            raise ChannelError(f"the connection to {self._peer_host} was lost") from error
