"""What the server listens on, and who may call it."""

import socket
import ssl
from dataclasses import dataclass
from pathlib import Path

from ringvet.consortium.config import ConfigError, is_loopback, split_address
from ringvet.transport.credentials import read_kit_file

MIN_TOKEN_LENGTH = 16
BACKLOG_SIZE = 2048


@dataclass(frozen=True)
class ServerOptions:
    bind_address: str
    worker_count: int
    alert_rate: float
    tls_path: Path | None = None
    """A PEM file with the private key and certificate for HTTPS."""
    token_path: Path | None = None
    client_ca_path: Path | None = None

    def load_token(self) -> bytes | None:
        if self.token_path is None:
            return None
        if not self.token_path.is_file():
            raise ConfigError(f"--token-file: {self.token_path} is not a file")
        token = read_kit_file(self.token_path, is_private=True).strip()
        if len(token) < MIN_TOKEN_LENGTH or not (token.isascii() and token.decode().isprintable()):
            raise ConfigError(
                f"{self.token_path} must hold one line of at least {MIN_TOKEN_LENGTH} ASCII "
                "characters, such as the output of `openssl rand -hex 32`"
            )
        return token

    def create_tls_context(self) -> ssl.SSLContext | None:
        if self.tls_path is None:
            if self.client_ca_path:
                raise ConfigError("--client-ca-file requires --tls-file")
            return None
        context = ssl.SSLContext(ssl.PROTOCOL_TLS_SERVER)
        try:
            context.load_cert_chain(self.tls_path, password="")
        except OSError as error:
            raise ConfigError(
                f"--tls-file: {self.tls_path} must hold an unencrypted PEM private key and the "
                f"certificate of that key ({error})"
            ) from error
        if self.client_ca_path:
            context.verify_mode = ssl.CERT_REQUIRED
            # OpenSSL otherwise trusts no intermediate authority without its root.
            context.verify_flags |= ssl.VERIFY_X509_PARTIAL_CHAIN
            try:
                context.load_verify_locations(self.client_ca_path)
            except OSError as error:
                raise ConfigError(
                    f"--client-ca-file: {self.client_ca_path} must hold PEM certificates ({error})"
                ) from error
        return context

    def create_listener(self) -> socket.socket:
        """Validate every option first."""
        try:
            host, port = split_address(self.bind_address)
        except ValueError as error:
            raise ConfigError(f"--bind: {error}") from error
        if not (is_loopback(host) or (self.tls_path and (self.token_path or self.client_ca_path))):
            raise ConfigError(
                f"{host} is not a loopback address, so --tls-file is required, with --token-file "
                "or --client-ca-file"
            )
        self.load_token()
        self.create_tls_context()
        family = socket.AF_INET6 if ":" in host else socket.AF_INET
        try:
            return socket.create_server((host, port), family=family, backlog=BACKLOG_SIZE)
        except OSError as error:
            raise ConfigError(f"--bind {self.bind_address}: {error.strerror}") from error
