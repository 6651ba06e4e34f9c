"""How the server closes a TLS connection."""

import asyncio
from http.client import HTTPResponse

import pytest

from ringvet.serving.server.options import ServerOptions
from tests.support.commands import wait_until
from tests.support.http_server import (
    create_client_context,
    create_constant_app,
    run_http_server,
    write_certificate,
)

READ_DELAY_SECONDS = 2


@pytest.mark.parametrize("byte_count", [1 << 16, 1 << 20])
def test_slow_client_that_asked_to_close_gets_the_whole_response(tmp_path, byte_count):
    """The smaller response leaves the TLS layer at once, but does not fit the socket buffers."""
    tls_path = write_certificate(tmp_path / "server.pem")
    server_context = ServerOptions("", 1, 0.01, tls_path).create_tls_context()
    context = create_client_context(tls_path)

    with (
        run_http_server(create_constant_app(b"x" * byte_count), server_context) as server,
        context.wrap_socket(server.open_connection(), server_hostname="server") as connection,
        HTTPResponse(connection) as response,
    ):
        connection.sendall(b"GET / HTTP/1.1\r\nhost: server\r\nconnection: close\r\n\r\n")
        response.begin()
        assert response.status == 200
        # On the server's event loop, the delay ends after every earlier timer, under any load.
        asyncio.run_coroutine_threadsafe(asyncio.sleep(READ_DELAY_SECONDS), server.loop).result()

        assert len(response.read()) == byte_count
        wait_until(lambda: not server.state.connections)  # The client sends no close_notify.
