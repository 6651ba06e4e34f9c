"""The server discards the unsent part of a response 1 s after it closes a TLS connection."""

import asyncio
from http.client import HTTPResponse, IncompleteRead

from ringvet.serving.server.options import ServerOptions
from tests.known_issues.marks import BROKEN_PROMISE
from tests.support.http_server import (
    create_client_context,
    create_constant_app,
    run_http_server,
    write_certificate,
)

BODY, READ_DELAY_SECONDS = b"x" * (1 << 20), 2


@BROKEN_PROMISE
def test_slow_client_that_asked_to_close_gets_the_whole_response(tmp_path):
    tls_path = write_certificate(tmp_path / "server.pem")
    server_context = ServerOptions("", 1, 0.01, tls_path).create_tls_context()
    context = create_client_context(tls_path)

    with (
        run_http_server(create_constant_app(BODY), server_context) as server,
        context.wrap_socket(server.open_connection(), server_hostname="server") as connection,
        HTTPResponse(connection) as response,
    ):
        connection.sendall(b"GET / HTTP/1.1\r\nhost: server\r\nconnection: close\r\n\r\n")
        response.begin()
        assert response.status == 200
        # On the server's event loop, the delay ends after every earlier timer, under any load.
        asyncio.run_coroutine_threadsafe(asyncio.sleep(READ_DELAY_SECONDS), server.loop).result()
        try:
            byte_count = len(response.read())
        except IncompleteRead as error:
            byte_count = len(error.partial)

    assert byte_count == len(BODY), "promise: a valid request gets its whole response"
