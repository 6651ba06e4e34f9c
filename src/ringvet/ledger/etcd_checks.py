"""Checks that a member can start. They block, and run before any of its data is discarded."""

import errno
import http.client
import json
import socket
import ssl
from contextlib import ExitStack, closing, suppress
from dataclasses import replace
from typing import Any

from ringvet.ledger.etcd_binary import EtcdVersion, EtcdVersionError
from ringvet.ledger.etcd_settings import EtcdSettings
from ringvet.ledger.ledger import LedgerUnavailableError

REQUEST_TIMEOUT_SECONDS = 3.0
_REQUEST_ERRORS = (OSError, http.client.HTTPException, ValueError, KeyError)


def _bind_address(stack: ExitStack, key: str, address: str) -> str:
    """Listen on each local IP address of address until stack closes, and return them."""
    host, _, port = address.rpartition(":")
    prefix = f"etcd cannot listen on {key} = {address!r}"
    try:
        results = socket.getaddrinfo(host.strip("[]"), port, type=socket.SOCK_STREAM)
    except (socket.gaierror, UnicodeError) as error:
        raise OSError(f"{prefix}: the host does not resolve ({error}). Change {key}") from error
    bound_addresses, reason = [], None
    for family, ip_address in dict.fromkeys((result[0], result[4][0]) for result in results):
        try:
            stack.enter_context(socket.create_server((ip_address, int(port)), family=family))
        except OSError as error:
            if error.errno == errno.EADDRINUSE:
                raise OSError(
                    f"{prefix}: the port is in use. Stop the other process or change {key}"
                ) from error
            reason = error.strerror
        else:
            is_ipv6 = family is socket.AF_INET6
            bound_addresses.append(f"[{ip_address}]:{port}" if is_ipv6 else f"{ip_address}:{port}")
    if not bound_addresses:
        raise OSError(f"{prefix}: {reason}. Set {key} to an address of this machine")
    return ",".join(bound_addresses)


def resolve_bind_addresses(settings: EtcdSettings) -> EtcdSettings:
    """Return settings with IP addresses to bind, as etcd requires. Raise OSError if it cannot."""
    with ExitStack() as stack:
        peer = _bind_address(stack, "etcd_peer_bind_address", settings.peer_bind_address)
        client = _bind_address(stack, "etcd_client_bind_address", settings.client_bind_address)
    return replace(settings, peer_bind_address=peer, client_bind_address=client)


def _fetch_json(settings: EtcdSettings, address: str, path: str) -> Any:
    context = ssl.SSLContext(ssl.PROTOCOL_TLS_CLIENT)
    context.check_hostname = False  # Only replicas are trusted, and any of them may answer.
    context.verify_flags |= ssl.VERIFY_X509_PARTIAL_CHAIN
    context.load_verify_locations(cadata=settings.get_trusted_pem().decode())
    context.load_cert_chain(settings.identity_path)
    connection = http.client.HTTPSConnection(
        address, timeout=REQUEST_TIMEOUT_SECONDS, context=context
    )
    with closing(connection):
        connection.request("GET", path)
        return json.load(connection.getresponse())


def fetch_member_urls(settings: EtcdSettings, peer_name: str) -> dict[int, str]:
    """Return by id the peer URL of each member that peer_name's knows, or none on failure.

    Unlike its client port, its peer port answers before it has had a quorum.
    """
    with suppress(*_REQUEST_ERRORS):
        members = _fetch_json(settings, settings.peer_addresses[peer_name], "/members")
        return {member["id"]: member["peerURLs"][0] for member in members}
    return {}


def check_cluster_version(settings: EtcdSettings, peer_name: str) -> None:
    """Raise EtcdVersionError if the cluster of peer_name would refuse this member's etcd."""
    try:
        # etcd reports this over HTTP only. It is the lowest release that any member last ran.
        reply = _fetch_json(settings, settings.client_addresses[peer_name], "/version")
        version = EtcdVersion.parse(reply["etcdcluster"])
    except _REQUEST_ERRORS as error:
        raise LedgerUnavailableError(
            f"etcd: no version from {peer_name} at etcd_client_address = "
            f"{settings.client_addresses[peer_name]!r}: {error}"
        ) from error
    if version is None:
        raise LedgerUnavailableError("etcd: the cluster has not decided its version")
    if settings.program.version.release < version.release:
        raise EtcdVersionError(
            f"{settings.program} cannot join the other replicas: "
            f"their cluster has version {version.major}.{version.minor}. Install that etcd "
            f"release here. {settings.data_directory} was kept."
        )
