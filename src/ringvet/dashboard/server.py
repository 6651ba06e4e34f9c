"""The read-only web dashboard: follows the ledger as a member, and serves its pages."""

import asyncio
import secrets
import socket
import time
from base64 import b64decode
from collections.abc import Sequence
from dataclasses import dataclass
from pathlib import Path
from typing import Annotated

import structlog
import uvicorn
from fastapi import Depends, FastAPI, Header, HTTPException, Query, Request
from fastapi.exceptions import RequestValidationError
from fastapi.middleware.trustedhost import TrustedHostMiddleware
from fastapi.responses import HTMLResponse, PlainTextResponse

from ringvet.concurrency import run_until_first_completes
from ringvet.consortium.acknowledged_commands import StoredCommand, load_commands
from ringvet.consortium.config import ClientConfig, ConfigError, is_loopback, split_address
from ringvet.consortium.replica_addresses import ReplicaAddresses
from ringvet.consortium.status import ClusterStatus, RingProgress, fetch_status
from ringvet.dashboard.banks import list_bank_names
from ringvet.dashboard.page import PageQuery, render_page
from ringvet.protocol.status import Activity
from ringvet.protocol.summary import LedgerSummary
from ringvet.protocol.validation import InvalidRecordError, require
from ringvet.transport.client import ClusterUnavailableError, RequestRefusedError, RingClient
from ringvet.transport.credentials import read_kit_file

logger = structlog.get_logger()

POLL_INTERVAL_SECONDS = 1.0
MAX_STATUS_AGE_SECONDS = 20.0
"""More than two polls take that each wait for a frozen replica."""
MINIMUM_PASSWORD_LENGTH = 12
SECURITY_HEADERS = {
    "Cache-Control": "no-store",
    "X-Content-Type-Options": "nosniff",
    "X-Frame-Options": "DENY",
}

BeforeParameter = Annotated[int | None, Query(ge=1)]


@dataclass(frozen=True)
class DashboardOptions:
    bind_address: str
    password_path: Path | None = None
    tls_path: Path | None = None
    """A PEM file with the private key and certificate for HTTPS."""


class RingFollower:
    """Polls on one schedule, so that the load on the replicas does not grow with the viewers."""

    def __init__(self) -> None:
        self.summary = LedgerSummary()
        self.confirmed_unix_seconds: float | None = None
        """When a quorum last confirmed that summary was current."""
        self._status = create_unavailable_status("the first poll")

    def get_status(self) -> ClusterStatus:
        """Return the status that belongs to summary. It is unavailable if summary may be stale."""
        age_seconds = time.time() - (self.confirmed_unix_seconds or 0)
        if self._status.phase != "unavailable" and age_seconds > MAX_STATUS_AGE_SECONDS:
            return create_unavailable_status("the replicas' newest entries")
        return self._status

    async def poll(self, client: RingClient, acknowledged: Sequence[StoredCommand] = ()) -> None:
        start_unix_seconds = time.time()
        try:
            status = await fetch_status(client, acknowledged)
            if status.progress:
                await self._read_entries(client, status.progress)
                self.confirmed_unix_seconds = start_unix_seconds
        except (ClusterUnavailableError, RequestRefusedError, InvalidRecordError) as error:
            status = create_unavailable_status(f"the ledger: {error}")
            if status != self._status:
                logger.warning("ledger_unavailable", error=str(error))
        self._status = status

    async def _read_entries(self, client: RingClient, progress: RingProgress) -> None:
        """Advance summary to the head that progress names, or raise InvalidRecordError."""
        summary, length = self.summary, progress.ledger_length
        if summary.state and summary.state.head_hash == progress.head_hash:
            return
        for head in await client.read_entries(length - 1, 1):
            if summary.last_entry and head.epoch > summary.last_entry.epoch:
                self._status = create_unavailable_status("the ledger of a forced recovery")
                summary = LedgerSummary()
        async for entry in client.iterate_entries(summary.state.length if summary.state else 0):
            if entry.index >= length:
                break
            summary.add_entry(entry)
        require(
            summary.state and summary.state.head_hash == progress.head_hash,
            "the replicas lack entries that they served earlier, and record no forced recovery",
        )
        self.summary = summary

    async def poll_continuously(self, client: RingClient, config: ClientConfig) -> None:
        while True:
            await asyncio.sleep(POLL_INTERVAL_SECONDS)
            await self.poll(client, load_commands(config))


def create_unavailable_status(awaiting: str) -> ClusterStatus:
    return ClusterStatus(
        phase="unavailable",
        progress=None,
        leader=None,
        activity=Activity(awaiting=awaiting),
        deadline=None,
        disconnected_banks=(),
        replicas={},
    )


def parse_basic_password(authorization: str) -> bytes:
    """Return b"" for a malformed header. FastAPI's HTTPBasic refuses non-ASCII user names."""
    scheme, _, credentials = authorization.partition(" ")
    try:
        return b64decode(credentials).partition(b":")[2] if scheme.lower() == "basic" else b""
    except ValueError:
        return b""


def load_password(path: Path) -> bytes:
    if not path.is_file():
        raise ConfigError(f"--password-file: {path} is not a file")
    password = read_kit_file(path, is_private=True).decode("utf-8-sig", "replace").strip()
    if len(password) < MINIMUM_PASSWORD_LENGTH or not password.isascii():
        raise ConfigError(f"{path} must hold at least {MINIMUM_PASSWORD_LENGTH} ASCII characters")
    return password.encode()


def create_app(follower: RingFollower, host: str, password: bytes | None) -> FastAPI:
    def authenticate(authorization: Annotated[str, Header()] = "") -> None:
        if not secrets.compare_digest(parse_basic_password(authorization), password or b""):
            raise HTTPException(401, "wrong password", {"WWW-Authenticate": "Basic"})

    app = FastAPI(openapi_url=None, dependencies=[Depends(authenticate)] if password else [])
    if not password:
        # Otherwise any web page could read the dashboard by pointing its own name at loopback.
        app.add_middleware(TrustedHostMiddleware, allowed_hosts=["localhost", host, f"[{host}]"])

    @app.exception_handler(RequestValidationError)
    async def refuse_query(_request: Request, _error: Exception) -> PlainTextResponse:
        message = "The parameter `before` must be an attempt's id, which is a positive integer."
        return PlainTextResponse(message, 422, SECURITY_HEADERS)

    def create_response(query: PageQuery) -> HTMLResponse:
        summary = follower.summary
        page = render_page(summary, follower.get_status(), query, follower.confirmed_unix_seconds)
        return HTMLResponse(page, headers=SECURITY_HEADERS)

    @app.get("/")
    async def get_overview(before: BeforeParameter = None) -> HTMLResponse:
        return create_response(PageQuery(before=before))

    @app.get("/banks")
    async def get_banks() -> HTMLResponse:
        return create_response(PageQuery("banks"))

    @app.get("/bank")
    async def get_bank(name: str = "", before: BeforeParameter = None) -> HTMLResponse:
        response, state = create_response(PageQuery("bank", name, before)), follower.summary.state
        if state and name not in list_bank_names(state):
            response.status_code = 404
        return response

    @app.get("/refusals")
    async def get_refusals(
        name: str = "", reason: str = "", before: BeforeParameter = None
    ) -> HTMLResponse:
        return create_response(PageQuery("refusals", name, before, reason))

    return app


async def serve_dashboard(config: ClientConfig, options: DashboardOptions) -> None:
    """Serve until cancelled or signalled."""
    try:
        host, port = split_address(options.bind_address)
    except ValueError as error:
        raise ConfigError(f"--bind: {error}") from error
    if not is_loopback(host) and not (options.password_path and options.tls_path):
        raise ConfigError(
            f"{host} is not a loopback address, so --password-file and --tls-file are required"
        )
    password = load_password(options.password_path) if options.password_path else None
    follower = RingFollower()
    server_config = uvicorn.Config(
        create_app(follower, host, password),
        ssl_certfile=options.tls_path,
        log_level="warning",
        lifespan="off",
    )
    try:
        server_config.load()
    except OSError as error:
        raise ConfigError(
            f"--tls-file: {options.tls_path} must hold a PEM private key and the certificate "
            f"of that key ({error})"
        ) from error
    family = socket.AF_INET6 if ":" in host else socket.AF_INET
    with socket.create_server((host, port), family=family) as listener:
        credentials = config.load_credentials()
        async with RingClient(ReplicaAddresses(config, credentials.roster), credentials) as client:
            await follower.poll(client, load_commands(config))
            scheme = "https" if options.tls_path else "http"
            print(f"Dashboard: {scheme}://{options.bind_address}/", flush=True)
            await run_until_first_completes(
                uvicorn.Server(server_config).serve([listener]),
                follower.poll_continuously(client, config),
            )
