"""The HTTP endpoint from which Prometheus scrapes a replica or a bank."""

from collections.abc import Iterator
from contextlib import contextmanager

from prometheus_client import CollectorRegistry, ProcessCollector, start_http_server
from prometheus_client.registry import Collector

from ringvet.consortium.config import split_address
from ringvet.transport.channels import BindError


@contextmanager
def serve_metrics(address: str, collector: Collector) -> Iterator[None]:
    """Serve the metrics of collector and of this process. The server's threads call collector."""
    registry = CollectorRegistry()
    ProcessCollector(registry=registry)
    registry.register(collector)
    host, port = split_address(address)
    try:
        server, _ = start_http_server(port, host, registry)
    except OSError as error:
        raise BindError(f"cannot listen on metrics_address {address}: {error.strerror}") from error
    try:
        yield
    finally:
        server.shutdown()
        server.server_close()
