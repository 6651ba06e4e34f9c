"""A worker's connections: chunked bodies, early responses, stalled readers and authorities."""

import json
from http.client import HTTPResponse
from unittest.mock import MagicMock

import pytest

from ringvet.serving.server import accepting, http_protocol
from ringvet.serving.server.app import ScoringApp
from ringvet.serving.server.http_protocol import MAX_HEADER_BYTES
from ringvet.serving.server.messages import MAX_BODY_BYTES
from ringvet.serving.server.options import ServerOptions
from tests.support.commands import wait_until
from tests.support.http_server import (
    create_client_context,
    create_constant_app,
    run_http_server,
    write_certificate,
)

GET_REQUEST = b"GET / HTTP/1.1\r\nhost: server\r\n\r\n"
POST_HEAD = b"POST /v1/score HTTP/1.1\r\nhost: server\r\n"
CHUNKED_HEAD = POST_HEAD + b"transfer-encoding: chunked\r\n\r\n"


@pytest.fixture(autouse=True)
def extend_request_timeout(monkeypatch):
    monkeypatch.setattr(http_protocol, "REQUEST_TIMEOUT_SECONDS", 600)


async def send_body_length(scope, receive, send):
    byte_count, message = 0, {"more_body": True}
    while message.get("more_body"):
        byte_count += len((message := await receive()).get("body", b""))
    await create_constant_app(b"%d" % byte_count)(scope, receive, send)


def read_response(connection):
    with HTTPResponse(connection) as response:
        response.begin()
        return response.status, response.read()


def test_framing_of_chunks_does_not_count_as_headers():
    with run_http_server(send_body_length) as server, server.open_connection() as connection:
        connection.sendall(CHUNKED_HEAD + b"1\r\nx\r\n" * MAX_HEADER_BYTES + b"0\r\n\r\n")

        assert read_response(connection) == (200, b"%d" % MAX_HEADER_BYTES)


@pytest.mark.parametrize("prefix", [b"0\r\ntrailer: ", b"1;extension="])
def test_trailers_and_chunk_extensions_are_bounded(prefix):
    with run_http_server(send_body_length) as server, server.open_connection() as connection:
        connection.sendall(CHUNKED_HEAD + b"1\r\nx\r\n" + prefix)
        with pytest.raises(ConnectionError):
            connection.sendall(b"x" * 16 * MAX_HEADER_BYTES)

        assert read_response(connection)[0] == 400


@pytest.mark.parametrize(
    ("status", "message"), [(413, "Send fewer rows"), (401, "token"), (503, "overloaded")]
)
def test_early_response_reaches_a_client_that_asked_to_close(monkeypatch, status, message):
    if status == 503:
        monkeypatch.setattr(http_protocol, "MAX_OPEN_REQUEST_COUNT", 0)
    app = ScoringApp(MagicMock(), MagicMock(), MagicMock(), b"token" if status == 401 else None)
    body = b" " * (MAX_BODY_BYTES + 1)
    head = POST_HEAD + b"connection: close\r\ncontent-length: %d\r\n\r\n" % len(body)

    with run_http_server(app) as server, server.open_connection() as connection:
        connection.sendall(head + body)
        actual_status, response_body = read_response(connection)

        assert actual_status == status
        assert message in json.loads(response_body)["error"]
        assert connection.recv(1) == b""


def test_connection_is_closed_after_the_response_if_the_client_asked_for_it():
    with run_http_server(send_body_length) as server, server.open_connection() as connection:
        connection.sendall(POST_HEAD + b"connection: close\r\ncontent-length: 2\r\n\r\n{}")

        assert read_response(connection) == (200, b"2")
        assert connection.recv(1) == b""


def test_client_that_stops_reading_loses_its_connection_and_open_request(monkeypatch, caplog):
    monkeypatch.setattr(accepting, "SEND_TIMEOUT_SECONDS", 0.5)
    app = create_constant_app(b"x" * (1 << 20))

    with run_http_server(app) as server, server.open_connection() as connection:
        connection.sendall(GET_REQUEST * 4)
        assert connection.recv(12) == b"HTTP/1.1 200"

        wait_until(lambda: not (server.state.connections or server.state.tasks), 60)

    assert not [record for record in caplog.records if record.exc_info]


def test_intermediate_authority_admits_only_its_own_clients(tmp_path):
    def get_status(authority_path):
        client_path = write_certificate(tmp_path / "client.pem", authority_path)
        client_path.write_bytes(client_path.read_bytes() + authority_path.read_bytes())
        (context := create_client_context(root_path)).load_cert_chain(client_path)
        try:
            with context.wrap_socket(server.open_connection(), server_hostname="server") as client:
                client.sendall(GET_REQUEST)
                return read_response(client)[0]
        except OSError:
            return None

    root_path = write_certificate(tmp_path / "root.pem", is_authority=True)
    listed_path, unlisted_path = (
        write_certificate(tmp_path / name, root_path, is_authority=True)
        for name in ("listed.pem", "unlisted.pem")
    )
    tls_path = write_certificate(tmp_path / "server.pem", root_path)
    options = ServerOptions("", 1, 0.01, tls_path, client_ca_path=listed_path)

    with run_http_server(create_constant_app(b""), options.create_tls_context()) as server:
        statuses = [get_status(path) for path in (listed_path, unlisted_path, root_path)]

    assert statuses == [200, None, None]
