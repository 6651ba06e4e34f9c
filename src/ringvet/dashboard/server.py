"""The read-only web dashboard: follows the ledger as a member, and serves one page."""

import asyncio
import ipaddress
import secrets
import socket
from dataclasses import dataclass
from pathlib import Path
from typing import Annotated

import structlog
import uvicorn
from fastapi import Depends, FastAPI, HTTPException, Query, Request
from fastapi.exceptions import RequestValidationError
from fastapi.middleware.trustedhost import TrustedHostMiddleware
from fastapi.responses import HTMLResponse, PlainTextResponse
from fastapi.security import HTTPBasic, HTTPBasicCredentials

from ringvet.concurrency import run_until_first_completes
from ringvet.consortium.config import ClientConfig, ConfigError, split_address
from ringvet.consortium.connection import create_client
from ringvet.consortium.status import fetch_status
from ringvet.dashboard.page import render_page
from ringvet.protocol.summary import LedgerSummary
from ringvet.transport.client import ClusterUnavailableError, RingClient
from ringvet.transport.credentials import read_kit_file

logger = structlog.get_logger()

POLL_INTERVAL_SECONDS = 1.0
MINIMUM_PASSWORD_LENGTH = 12
SECURITY_HEADERS = {
    "Cache-Control": "no-store",
    "X-Content-Type-Options": "nosniff",
    "X-Frame-Options": "DENY",
}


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

    async def poll(self, client: RingClient) -> None:
        self.status = await fetch_status(client)
        if self.status.phase == "unavailable":
            return
        state = self.summary.state
        try:
            async for entry in client.iterate_entries(state.length if state else 0):
                self.summary.add_entry(entry)
        except ClusterUnavailableError as error:
            logger.warning("ledger_unavailable", error=str(error))

    async def poll_continuously(self, client: RingClient) -> None:
        while True:
            await asyncio.sleep(POLL_INTERVAL_SECONDS)
            await self.poll(client)


def load_password(path: Path) -> bytes:
    if not path.is_file():
        raise ConfigError(f"--password-file: {path} is not a file")
    password = read_kit_file(path, is_private=True).decode("utf-8-sig", "replace").strip()
    if len(password) < MINIMUM_PASSWORD_LENGTH or not password.isascii():
        raise ConfigError(f"{path} must hold at least {MINIMUM_PASSWORD_LENGTH} ASCII characters")
    return password.encode()


def create_app(follower: RingFollower, host: str, password: bytes | None) -> FastAPI:
    def authenticate(credentials: Annotated[HTTPBasicCredentials, Depends(HTTPBasic())]) -> None:
        if not secrets.compare_digest(credentials.password.encode(), password or b""):
            raise HTTPException(401, "wrong password", {"WWW-Authenticate": "Basic"})

    app = FastAPI(openapi_url=None, dependencies=[Depends(authenticate)] if password else [])
    if not password:
        # Otherwise any web page could read the dashboard by pointing its own name at loopback.
        app.add_middleware(TrustedHostMiddleware, allowed_hosts=["localhost", host, f"[{host}]"])

    @app.exception_handler(RequestValidationError)
    async def refuse_query(_request: Request, _error: Exception) -> PlainTextResponse:
        message = "The parameter `before` must be an attempt's id, which is a positive integer."
        return PlainTextResponse(message, 422, SECURITY_HEADERS)

    @app.get("/")
    async def get_page(before: Annotated[int | None, Query(ge=1)] = None) -> HTMLResponse:
        page = render_page(follower.summary, follower.status, before)
        return HTMLResponse(page, headers=SECURITY_HEADERS)

    return app


def is_loopback(host: str) -> bool:
    try:
        return ipaddress.ip_address(host).is_loopback
    except ValueError:
        return host == "localhost"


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
        async with create_client(config) as client:
            await follower.poll(client)
            scheme = "https" if options.tls_path else "http"
            print(f"Dashboard: {scheme}://{options.bind_address}/", flush=True)
            await run_until_first_completes(
                uvicorn.Server(server_config).serve([listener]), follower.poll_continuously(client)
            )
