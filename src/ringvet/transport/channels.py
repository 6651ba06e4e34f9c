"""gRPC channels and servers with mutual TLS."""

from collections.abc import Mapping, Sequence

import grpc

from ringvet.errors import RingvetError
from ringvet.transport.credentials import Credentials
from ringvet.transport.pinned_channel import PinnedChannel
from ringvet.transport.versions import VersionMismatchHandler

MAX_MESSAGE_BYTES = 16 * 2**20
REPLICA_DOMAIN = "replica.ringvet.invalid"
"""Every replica's certificate holds this DNS name, and its own name as a subdomain of it."""

_KEEPALIVE_INTERVAL_MS = 5_000
_KEEPALIVE_TIMEOUT_MS = 20_000
_CLIENT_PING_DELAY_MS = 500
"""A server's ping restarts the client's timer, so only one side of a healthy connection pings."""
# Flow control is left to gRPC's bandwidth probe, which nearly reaches the link's limit.
_COMMON_OPTIONS = {
    "grpc.max_receive_message_length": MAX_MESSAGE_BYTES,
    "grpc.keepalive_time_ms": _KEEPALIVE_INTERVAL_MS,
    "grpc.keepalive_timeout_ms": _KEEPALIVE_TIMEOUT_MS,
    "grpc.http2.ping_timeout_ms": _KEEPALIVE_TIMEOUT_MS,
    "grpc.http2.max_pings_without_data": 0,
    # A client would otherwise keep an idle connection that the server closed during a partition.
    "grpc.keepalive_permit_without_calls": 1,
}
_CHANNEL_OPTIONS = _COMMON_OPTIONS | {
    "grpc.keepalive_time_ms": _KEEPALIVE_INTERVAL_MS + _CLIENT_PING_DELAY_MS,
    "grpc.keepalive_timeout_ms": _KEEPALIVE_TIMEOUT_MS - _CLIENT_PING_DELAY_MS,
    "grpc.enable_http_proxy": 0,
    "grpc.enable_retries": 0,
    "grpc.initial_reconnect_backoff_ms": 100,
    "grpc.max_reconnect_backoff_ms": 400,
    # Despite its name, this option is the timeout of one connection attempt.
    "grpc.min_reconnect_backoff_ms": 5_000,
    "grpc.dns_min_time_between_resolutions_ms": 500,
    "grpc.service_config_disable_resolution": 1,
    "grpc.use_local_subchannel_pool": 1,
}
_SERVER_OPTIONS = _COMMON_OPTIONS | {
    # With the default, a second replica on the same port would silently share its connections.
    "grpc.so_reuseport": 0,
    "grpc.http2.min_ping_interval_without_data_ms": _KEEPALIVE_INTERVAL_MS // 2,
    "grpc.max_concurrent_streams": 256,
    # Only "none". A compressed request of 16 kB would take 16 MB before any limit applies.
    "grpc.compression_enabled_algorithms_bitset": 1,
    "grpc.server_handshake_timeout_ms": 20_000,
}


class BindError(RingvetError):
    """A server cannot listen on its address."""


def get_tls_name(replica_name: str | None) -> str:
    """Return the DNS name in the certificate of replica_name, or of every replica for None."""
    return REPLICA_DOMAIN if replica_name is None else f"{replica_name}.{REPLICA_DOMAIN}"


def create_channel(
    address: str | Mapping[str, str],
    credentials: Credentials,
    server_name: str | None,
    options: Sequence[tuple[str, int | str]] = (),
) -> grpc.aio.Channel:
    """Return a channel that accepts only the replica called server_name, or any for None.

    The name is verified instead of address, so NAT and TCP proxies need no other certificate. If
    credentials.roster has a certificate of server_name, no other one is accepted. If address is a
    mapping, each call looks server_name up in it, and so follows a replica that moves.
    """
    name_option = {"grpc.default_authority": get_tls_name(server_name)}
    all_options = {**_CHANNEL_OPTIONS, **name_option, **dict(options)}

    def get_address_and_anchor() -> tuple[str, str]:
        target = address if isinstance(address, str) else address[server_name or ""]
        return target, credentials.roster.get_trust_anchor(server_name)

    def open_channel(target: str, trust_anchor: str) -> grpc.aio.Channel:
        tls = grpc.ssl_channel_credentials(
            root_certificates=trust_anchor.encode(),
            private_key=credentials.tls_key_pem,
            certificate_chain=credentials.certificate_pem.encode(),
        )
        return grpc.aio.secure_channel(target, tls, list(all_options.items()))

    return PinnedChannel(get_address_and_anchor, open_channel)


def create_server(
    bind_address: str,
    credentials: Credentials,
    interceptors: Sequence[grpc.aio.ServerInterceptor] = (),
) -> grpc.aio.Server:
    """Return an unstarted server that requires a certificate from the consortium's authority."""
    server = grpc.aio.server(interceptors=interceptors, options=list(_SERVER_OPTIONS.items()))
    server.add_generic_rpc_handlers([VersionMismatchHandler()])
    tls = grpc.ssl_server_credentials(
        [(credentials.tls_key_pem, credentials.certificate_pem.encode())],
        root_certificates=credentials.root_pem.encode(),
        require_client_auth=True,
    )
    try:
        server.add_secure_port(bind_address, tls)
    except RuntimeError as error:
        raise BindError(
            f"cannot listen on {bind_address}: the port is in use, or the host is not this "
            "machine. Stop the other process or change bind_address."
        ) from error
    return server
