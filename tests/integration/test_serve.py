"""`ringvet serve` on real processes: answers, bad requests, access, workers and shutdown."""

import json
import signal
import socket
import ssl
import sys
from concurrent.futures import ThreadPoolExecutor
from contextlib import ExitStack
from http.client import HTTPResponse

import httpx
import polars as pl
import pytest

from ringvet import Scorer
from ringvet.consortium.local import provision_local_consortium
from ringvet.protocol.rules import RingRules
from ringvet.serving.server.http_protocol import MAX_OPEN_REQUEST_COUNT
from ringvet.serving.server.messages import MAX_BODY_BYTES, MAX_ROW_COUNT
from ringvet.simulation.planning import plan_learning
from ringvet.transport.credentials import Credentials
from tests.support import serve_with_timeouts
from tests.support.commands import run_command, wait_until
from tests.support.scorer import SCHEMA, export_trained_model, generate_frame
from tests.support.serving import convert_to_json_rows, is_alive, run_load, run_server

pytestmark = pytest.mark.xdist_group("serve")

FRAME = generate_frame(600, seed=5)
ROWS = convert_to_json_rows(FRAME)
SECRET_VALUE = "4111-secret"


@pytest.fixture(scope="module")
def model(tmp_path_factory):
    return export_trained_model(tmp_path_factory.mktemp("model"))


@pytest.fixture(scope="module")
def expected_results(model):
    return Scorer.load(model).score_rows(ROWS, reason_count=2)


@pytest.fixture(scope="module")
def server(model):
    with run_server(model.parent, "serve", model, "--workers", 2) as server:
        yield server
    assert SECRET_VALUE not in server.log_path.read_text()


def open_connection(server):
    url = httpx.URL(server.url)
    return socket.create_connection((url.host, url.port), timeout=60)


def format_head(*headers):
    return "\r\n".join(["POST /v1/score HTTP/1.1", "host: localhost", *headers, "", ""]).encode()


def assert_results(results, expected_results):
    assert [item["fraud_score"] for item in results] == pytest.approx(
        [item.fraud_score for item in expected_results], abs=1e-5
    )
    assert [item["is_alert"] for item in results] == [item.is_alert for item in expected_results]
    assert [[(r["column"], r["value"]) for r in item["reasons"]] for item in results] == [
        [(r.column, r.value) for r in item.reasons] for item in expected_results
    ]


def test_many_rows_get_the_results_of_the_python_api(server, expected_results):
    body = server.post_rows(ROWS, reason_count=2).json()

    assert_results(body["results"], expected_results)
    assert any(item["reasons"] for item in body["results"])
    assert body["model_id"] == expected_results[0].model_id == server.get_health()["model_id"]
    assert body["knowledge_age_seconds"] is None
    assert server.post_rows([]).json()["results"] == []


def test_bad_value_fails_no_concurrent_request_and_metrics_count_every_worker(
    server, expected_results
):
    def post_row(index):
        row = ROWS[index] | ({"amount": SECRET_VALUE} if index % 10 == 9 else {})
        return server.post_rows([row], reason_count=2)

    before = server.read_metrics()
    with ThreadPoolExecutor(16) as pool:
        responses = list(pool.map(post_row, range(300)))
    after = server.read_metrics()

    for index, response in enumerate(responses):
        if index % 10 == 9:
            assert (response.status_code, response.json()["column"]) == (422, "amount")
        else:
            assert_results(response.json()["results"], [expected_results[index]])
    expected_increases = {
        ("ringvet_score_requests_total", "200"): 270,
        ("ringvet_score_requests_total", "422"): 30,
        ("ringvet_scored_rows_total",): 270,
        ("ringvet_score_duration_seconds_count",): 270,
    }
    assert {key: after[key] - before.get(key, 0) for key in expected_increases} == (
        expected_increases
    )


@pytest.mark.parametrize(
    ("body", "status", "message"),
    [
        ({"rows": [ROWS[0], ROWS[1] | {"time": SECRET_VALUE}]}, 422, 'column "time", row 2'),
        ({"rows": [ROWS[0], ROWS[1] | {"age": [1]}]}, 422, 'column "age", row 2'),
        ({"rows": [{"amount": 1}]}, 422, '"distance"'),
        ({"rows": ROWS[:1], "reason_count": -1}, 422, "reason_count"),
        ({"rows": ROWS[:1], "reasons": 1}, 422, "unknown field"),
        ({"rows": [{}] * (MAX_ROW_COUNT + 1)}, 422, str(MAX_ROW_COUNT)),
        ({"rows": [ROWS[0] | {"age": float("nan")}]}, 400, "JSON has no NaN"),
        (b'{"rows": [{"age": 1e999}]}', 422, 'column "age", row 1'),
        (b'{"rows": [{"age": ' + b"[" * 1_000_000, 422, "got `array`"),
        (b"[" * 1_000_000, 422, "Expected `object`"),
        (b'{"rows": [{"age": "\xff"}]}', 400, "UTF-8"),
        (b"", 400, "truncated"),
        (b" " * (MAX_BODY_BYTES + 1), 413, "Send fewer rows"),
    ],
    ids=lambda value: value if isinstance(value, str) else "",
)
def test_bad_request_gets_an_error_that_names_the_cause(server, body, status, message):
    content = body if isinstance(body, bytes) else json.dumps(body)

    response = server.client.post("/v1/score", content=content)

    assert response.status_code == status
    assert message in response.json()["error"]


def test_oversized_request_is_refused_before_its_end(server):
    with open_connection(server) as connection:
        connection.sendall(format_head("content-length: 1000000000000"))
        assert connection.recv(100).startswith(b"HTTP/1.1 413")
    with open_connection(server) as connection:
        connection.sendall(format_head("transfer-encoding: chunked"))
        connection.sendall(b"%x\r\n" % (2 * MAX_BODY_BYTES) + b" " * (MAX_BODY_BYTES + 1))
        assert connection.recv(100).startswith(b"HTTP/1.1 413")
    with open_connection(server) as connection, pytest.raises(ConnectionError):
        connection.sendall(format_head()[:-2] + b"x-large: ")
        for _ in range(1024):
            connection.sendall(b"x" * (1 << 16))
    assert server.post_rows(ROWS[:1]).status_code == 200


def read_response(connection):
    (response := HTTPResponse(connection)).begin()
    assert response.headers["content-type"] == "application/json"
    return response.status, json.loads(response.read())


@pytest.mark.parametrize("is_chunked", [False, True])
def test_upgrade_header_is_ignored(server, expected_results, is_chunked):
    """Java's HttpClient sends these headers by default."""
    headers = "Connection: Upgrade, HTTP2-Settings", "Upgrade: h2c", "HTTP2-Settings: AAEAAEAA"
    body = json.dumps({"rows": ROWS[:2], "reason_count": 2}).encode()
    head = format_head(*headers, f"content-length: {len(body)}")
    if is_chunked:
        head = format_head(*headers, "transfer-encoding: chunked")
        body = b"%x\r\n%s\r\n0\r\n\r\n" % (len(body), body)

    with open_connection(server) as connection:
        for _ in range(2):
            connection.sendall(head + body)
            status, answer = read_response(connection)
            assert status == 200
            assert_results(answer["results"], expected_results[:2])


@pytest.mark.parametrize(
    ("data", "message"),
    [
        (f"{SECRET_VALUE}\r\n\r\n".encode(), "not valid HTTP"),
        (format_head("content-length: -1"), "not valid HTTP"),
        (b"CONNECT localhost:1 HTTP/1.1\r\nhost: localhost\r\n\r\n", "CONNECT"),
    ],
    ids=["request line", "length", "method"],
)
def test_invalid_http_gets_a_json_error(server, data, message):
    with open_connection(server) as connection:
        connection.sendall(data)
        status, answer = read_response(connection)

    assert status == 400 and message in answer["error"]


def test_pipelined_requests_are_answered_in_order(server, expected_results):
    bodies = [json.dumps({"rows": x, "reason_count": 2}).encode() for x in (ROWS, ROWS[:1], [{}])]
    data = b"".join(format_head(f"content-length: {len(body)}") + body for body in bodies)
    data += b"HEAD /healthz?probe=1 HTTP/1.1\r\nhost: localhost\r\nconnection: close\r\n\r\n"

    with open_connection(server) as connection, connection.makefile("rb") as file:
        connection.sendall(data)
        responses = [item.partition(b"\r\n\r\n") for item in file.read().split(b"HTTP/1.1 ")[1:]]

    assert [int(head[:3]) for head, _, _ in responses] == [200, 200, 422, 200]
    assert_results(json.loads(responses[0][2])["results"], expected_results)
    assert_results(json.loads(responses[1][2])["results"], expected_results[:1])
    assert responses[3][2] == b""


def test_openapi_document_lists_the_columns_and_other_requests_are_refused(server):
    schemas = server.client.get("/openapi.json").json()["components"]["schemas"]
    row_schema = schemas["ScoreRequest"]["properties"]["rows"]["items"]

    assert row_schema["required"] == list(SCHEMA.source_names)
    assert set(schemas["ScoreResponse"]["properties"]) == set(server.post_rows([]).json())
    assert server.client.get("/v1/score").status_code == 405
    assert server.client.get("/other").status_code == 404
    assert server.client.post("/v1/score", headers={"origin": "null"}).status_code == 403


def test_window_reports_another_unit_without_its_values(server):
    rows = convert_to_json_rows(generate_frame(500, 6).with_columns(pl.col("amount") * 1000))

    def list_amount_findings():
        assert server.post_rows(rows).status_code == 200
        metrics = server.read_metrics()
        return [key for key in metrics if key[0].endswith("finding_share") and "amount" in key]

    wait_until(list_amount_findings)
    metrics = server.read_metrics()
    assert metrics["ringvet_window_rows",] >= 500 and ("ringvet_flooding_parts",) in metrics
    assert all("detail" not in event for event in server.list_events("input_mismatch"))


def test_connections_are_accepted_while_the_worker_with_the_fewest_is_paused(server):
    with ExitStack() as stack:
        paused_worker = min(server.list_workers(), key=lambda item: len(item.net_connections()))
        paused_worker.suspend()
        stack.callback(paused_worker.resume)
        for _ in range(20):
            connection = stack.enter_context(open_connection(server))
            connection.sendall(format_head("content-length: 11") + b'{"rows":[]}')
            assert connection.recv(100).startswith(b"HTTP/1.1 200")
    assert not server.list_events("process_replaced")


def test_killed_worker_is_replaced_and_its_counts_remain(server, expected_results):
    with run_load(server, ROWS) as exchanges:
        wait_until(lambda: len(exchanges) > 30)
        row_count = server.read_metrics()["ringvet_scored_rows_total",]
        old_pids = {worker.pid for worker in server.list_workers()}
        for worker in server.list_workers():
            worker.kill()
        wait_until(lambda: len(server.list_events("process_replaced")) == 2)
        exchange_count = len(exchanges)
        wait_until(lambda: len(exchanges) > exchange_count + 30)

    wait_until(lambda: server.read_metrics()["ringvet_worker_starts_total",] == 4)
    assert len({worker.pid for worker in server.list_workers()} - old_pids) == 2
    assert server.read_metrics()["ringvet_scored_rows_total",] >= row_count + 27
    assert sum(item.status != 200 for item in exchanges) <= 6  # Those in a worker as it died.
    for item in filter(lambda item: item.status, exchanges):
        expected_score = expected_results[item.row_index].fraud_score
        assert item.body["results"][0]["fraud_score"] == pytest.approx(expected_score, abs=1e-5)


def test_workers_are_replaced_after_their_fork_server_is_killed(server):
    workers = server.list_workers()
    expected_count = server.read_metrics()["ringvet_worker_starts_total",] + 2

    workers[0].parent().kill()
    wait_until(lambda: not any(map(is_alive, workers)))

    wait_until(lambda: server.read_metrics()["ringvet_worker_starts_total",] == expected_count)
    assert server.post_rows(ROWS[:1]).status_code == 200


def test_overload_is_refused_and_an_open_request_is_answered_during_shutdown(model, tmp_path):
    body = json.dumps({"rows": ROWS[:1]}).encode()
    program = sys.executable, "-P", serve_with_timeouts.__file__, "600"  # No open request expires.
    with (
        run_server(tmp_path, "serve", model, "--workers", 1, program=program) as server,
        open_connection(server) as connection,
    ):
        connection.sendall(format_head(f"content-length: {len(body)}", "expect: 100-continue"))
        assert connection.recv(100).startswith(b"HTTP/1.1 100")
        with ExitStack() as stack:
            for _ in range(MAX_OPEN_REQUEST_COUNT - 1):
                other_connection = stack.enter_context(open_connection(server))
                other_connection.sendall(format_head("content-length: 9", "expect: 100-continue"))
                assert other_connection.recv(100).startswith(b"HTTP/1.1 100")
            for rows in (ROWS[:1], ROWS):
                assert server.post_rows(rows).json() == {"error": "the server is overloaded"}
            assert server.read_metrics()["ringvet_score_requests_total", "503"] == 2
        wait_until(lambda: server.post_rows(ROWS[:1]).status_code == 200)
        server.process.send_signal(signal.SIGTERM)
        wait_until(lambda: not server.list_workers())
        connection.sendall(body)

        assert connection.recv(100).startswith(b"HTTP/1.1 200")
        assert server.process.wait(60) == 0


def test_tls_requires_the_client_certificate_and_token_and_no_process_outlives_a_kill(
    model, tmp_path
):
    settings = plan_learning([1000] * 2, SCHEMA)[0]
    kits = provision_local_consortium(tmp_path, ["a", "b"], ["replica"], RingRules(), settings, 0)
    server_kit, client_kit = map(Credentials.load, (kits.replicas["replica"], kits.banks["a"]))
    (token_path := tmp_path / "token").write_text(token := "t" * 32)
    token_path.chmod(0o600)
    root_path = kits.banks["a"] / "root.pem"
    context, anonymous_context = (ssl.create_default_context(cafile=root_path) for _ in range(2))
    context.load_cert_chain(client_kit.identity_path)
    options = ("--tls-file", server_kit.identity_path, "--token-file", token_path)
    options += ("--client-ca-file", root_path, "--workers", 1)

    with run_server(tmp_path, "serve", model, *options, verify=context) as server:
        assert server.client.get("/healthz").status_code == 200
        assert server.client.get("/metrics").status_code == 401
        for value, status in (("Bearer wrong", 401), (token, 401), (f"Bearer {token}", 200)):
            server.client.headers["authorization"] = value
            assert server.post_rows(ROWS[:1]).status_code == status
        with pytest.raises(httpx.TransportError):
            httpx.get(f"{server.url}/healthz", verify=anonymous_context, trust_env=False)

        descendants = server.list_descendants()
        server.process.kill()
        wait_until(lambda: not any(map(is_alive, descendants)))


@pytest.mark.parametrize(
    ("options", "message"),
    [
        (("--bind", "0.0.0.0:8470"), "--tls-file is required"),
        (("--bind", "0.0.0.0:8470", "--tls-file", "key.pem"), "with --token-file"),
        (("--client-ca-file", "root.pem"), "requires --tls-file"),
        (("--alert-rate", "1"), "between 0 and 1"),
    ],
)
def test_unsafe_or_invalid_options_are_refused(model, tmp_path, options, message):
    assert message in run_command("serve", model, *options, cwd=tmp_path, expected_exit_code=1)
