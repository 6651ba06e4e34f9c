"""Why a member cannot reach a replica, found one layer at a time: TCP, TLS, membership, speed.

gRPC reports every failure below membership as UNAVAILABLE, so the handshake uses the ssl module.
"""

import asyncio
import socket
import ssl

import grpc

from ringvet.consortium.config import ClientConfig, ReplicaAddress, split_address
from ringvet.consortium.findings import DoctorFinding
from ringvet.consortium.replica_addresses import ReplicaAddresses, list_replicas
from ringvet.protocol.identity import parse_certificate
from ringvet.transport.channels import create_channel, get_tls_name
from ringvet.transport.credentials import Credentials
from ringvet.transport.echo import measure_link
from ringvet.transport.pool import ReplicaPool
from ringvet.transport.versions import describe_call_error

_CONNECT_TIMEOUT_SECONDS = 5.0
# Just outside the slowest supported link: 100 Mbit/s at 80 ms.
_MIN_BITS_PER_SECOND = 80e6
_MAX_ROUND_TRIP_SECONDS = 0.1
# Verification codes of OpenSSL, from x509_vfy.h.
_NOT_YET_VALID, _EXPIRED, _INVALID_PURPOSE, _HOSTNAME_MISMATCH = 9, 10, 26, 62


async def check_replicas(config: ClientConfig, credentials: Credentials) -> list[DoctorFinding]:
    addresses = ReplicaAddresses(config, credentials.roster)
    async with ReplicaPool(addresses, credentials):  # Updates credentials.roster.
        replicas = list_replicas(config, credentials.roster)
        failures = await asyncio.gather(
            *(asyncio.to_thread(check_handshake, item, credentials) for item in replicas)
        )
        # One measurement at a time, because all of them share this member's link.
        return [
            failure or await check_link(replica, credentials)
            for replica, failure in zip(replicas, failures, strict=True)
        ]


def _fetch_certificate(address: str, credentials: Credentials) -> str:
    """Return the certificate of the replica at address, whichever replica it is."""
    context = ssl.create_default_context(cadata=credentials.root_pem)
    context.load_cert_chain(credentials.identity_path)
    context.set_alpn_protocols(["h2"])
    with (
        socket.create_connection(split_address(address), _CONNECT_TIMEOUT_SECONDS) as connection,
        context.wrap_socket(connection, server_hostname=get_tls_name(None)) as tls,
    ):
        return ssl.DER_cert_to_PEM_cert(tls.getpeercert(binary_form=True) or b"")


def check_handshake(replica: ReplicaAddress, credentials: Credentials) -> DoctorFinding | None:
    """Return the reason why a TLS connection to replica fails, or None if it succeeds."""
    try:
        identity = parse_certificate(_fetch_certificate(replica.address, credentials))
    except OSError as error:
        cause, problem = _explain_error(error)
    else:
        if identity.name != replica.name:
            cause = "wrong_name"
            problem = f"is {identity.name!r}. Correct the address under [[replicas]]."
        elif credentials.roster.is_superseded(identity):
            cause = "key_rotated"
            problem = "uses a key that was rotated. The replica must install its grant and restart."
        else:
            return None
    return DoctorFinding.fail(replica.name, cause, f"{replica.address} {problem}")


def _explain_error(error: OSError) -> tuple[str, str]:
    match error:
        case ssl.SSLCertVerificationError() if error.verify_code == _EXPIRED:
            return "expired", "has an expired certificate. Its key must be rotated."
        case ssl.SSLCertVerificationError() if error.verify_code == _NOT_YET_VALID:
            return "clock_wrong", "has a certificate from the future. Set this machine's clock."
        case ssl.SSLCertVerificationError() if error.verify_code in (
            _HOSTNAME_MISMATCH,
            _INVALID_PURPOSE,
        ):
            return "wrong_name", "is a member of this consortium, but not a replica."
        case ssl.SSLCertVerificationError():
            return "wrong_ca", (
                "has a certificate from another authority. It belongs to another consortium, or "
                "a proxy terminates TLS; forward plain TCP instead."
            )
        case ssl.SSLError():
            return "not_tls", f"does not complete a TLS handshake ({error.reason}). Check the port."
        case socket.gaierror():
            return "unreachable", "has a host name that does not resolve. Check DNS."
        case ConnectionRefusedError():
            return "unreachable", "refuses connections: the replica is not running on that port."
        case TimeoutError():
            return "unreachable", (
                f"does not answer within {_CONNECT_TIMEOUT_SECONDS:g} s: a firewall drops the "
                "packets, or the machine is down or frozen."
            )
    return "unreachable", f"cannot be reached: {error.strerror or error}."


async def check_link(replica: ReplicaAddress, credentials: Credentials) -> DoctorFinding:
    try:
        async with create_channel(replica.address, credentials, replica.name) as channel:
            link = await measure_link(channel)
    except grpc.aio.AioRpcError as error:
        cause = {
            grpc.StatusCode.PERMISSION_DENIED: "not_a_member",
            grpc.StatusCode.UNIMPLEMENTED: "version_mismatch",
            grpc.StatusCode.DEADLINE_EXCEEDED: "slow_link",
        }.get(error.code(), "not_serving")
        return DoctorFinding.fail(
            replica.name, cause, f"{replica.address}: {describe_call_error(error)}"
        )
    message = (
        f"{replica.address}, {link.round_trip_seconds * 1e3:.1f} ms round trip, "
        f"{link.bits_per_second / 1e6:,.0f} Mbit/s"
    )
    if (
        link.bits_per_second < _MIN_BITS_PER_SECOND
        or link.round_trip_seconds > _MAX_ROUND_TRIP_SECONDS
    ):
        advice = "The link is slow: with a large model, turns and verdicts may time out."
        return DoctorFinding.warn(replica.name, "slow_link", f"{message}. {advice}")
    return DoctorFinding.succeed(replica.name, message)
