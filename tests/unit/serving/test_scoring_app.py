"""The ASGI application, with requests that arrive in one iteration of the event loop."""

import asyncio
import json
from types import SimpleNamespace
from unittest.mock import MagicMock

import pytest
from structlog.testing import capture_logs

from ringvet.data.value_readers import SlowConversionError
from ringvet.serving.following.plan import ServingPlan
from ringvet.serving.following.switch import LoadedModel, Selection
from ringvet.serving.scorer import Reason
from ringvet.serving.server.app import MAX_BUFFERED_BYTES, ScoringApp
from ringvet.serving.server.batching import MAX_INLINE_ALERT_COUNT, MAX_UNUSUAL_REQUEST_COUNT
from ringvet.serving.server.messages import MAX_BODY_BYTES

SLOW_VALUE, THRESHOLD = -1, 1000
TABLE_KEYS = {SLOW_VALUE: None, -2: "January", -3: "February"}


def encode_rows(rows, allow_slow_path):
    for row in rows:
        if row["value"] in TABLE_KEYS and not allow_slow_path:
            raise SlowConversionError(TABLE_KEYS[row["value"]])
    return [float(row["value"]) for row in rows]


class EchoScorer:
    """Its score is the row's value."""

    model_id, threshold, encoder = "model", THRESHOLD, SimpleNamespace(encode_rows=encode_rows)

    def __init__(self):
        self.batch_sizes = []

    def compute_scores(self, values):
        self.batch_sizes.append(len(values))
        return values

    def find_reasons(self, values, indexes, reason_count):
        return [(Reason("value", values[index], 1.0),) * reason_count for index in indexes]


def post_concurrently(scorer, *rounds, select_model=None):
    """Return each status and body. A request is a value, its padded size and a reason_count."""
    model = SimpleNamespace(scorer=scorer, has_backbone=True)
    switch = SimpleNamespace(
        select_model=select_model or (lambda: Selection(ServingPlan(), model, 0))
    )
    app = ScoringApp(switch, MagicMock(), MagicMock(), None)

    async def post(value, byte_count, reason_count=0):
        fields = {"rows": [{"value": value}], "reason_count": reason_count}
        body, replies = json.dumps(fields).encode().ljust(byte_count), []

        async def receive():
            return {"type": "http.request", "body": body, "more_body": False}

        async def send(message):
            replies.append(message)

        await app({"path": "/v1/score", "method": "POST", "headers": []}, receive, send)
        return replies[0]["status"], json.loads(replies[1]["body"])

    async def post_rounds():
        return [
            reply
            for requests in rounds
            for reply in await asyncio.gather(*(post(*item) for item in requests))
        ]

    return asyncio.run(post_rounds())


def test_waiting_requests_are_one_batch_and_a_lone_one_is_another():
    scorer, count = EchoScorer(), 100

    replies = post_concurrently(scorer, [(index, 0) for index in range(count)], [(7, 0)])

    assert [status for status, _ in replies] == [200] * (count + 1)
    assert [body["results"][0]["fraud_score"] for _, body in replies[:count]] == [*range(count)]
    assert scorer.batch_sizes == [count, 1]


@pytest.mark.parametrize("count", [1, MAX_INLINE_ALERT_COUNT], ids=["inline", "on a thread"])
def test_each_alert_of_a_batch_gets_its_own_reasons(count):
    requests = [(1, 0, 2), (1001, 0, 2), (1002, 0, 0), (1003, 0, 1)] * count

    results = [body["results"][0] for _, body in post_concurrently(EchoScorer(), requests)]

    assert [item["is_alert"] for item in results] == [False, True, True, True] * count
    assert [[x["value"] for x in item["reasons"]] for item in results] == [
        [],
        [1001] * 2,
        [],
        [1003],
    ] * count


@pytest.mark.parametrize(
    "requests",
    [[(1001, MAX_BODY_BYTES, 1)], [(1001, 0, 1)] * (MAX_INLINE_ALERT_COUNT + 1)],
    ids=["bulk request", "reasons on a thread"],
)
def test_request_is_scored_again_if_a_flag_arrives_before_its_answer(requests):
    flagged, fallback = EchoScorer(), EchoScorer()
    fallback.model_id = "fallback"
    selections = [
        Selection(
            ServingPlan(flag_times={"release": 0}), LoadedModel(None, fallback, None, False), 0
        ),
        Selection(ServingPlan(), LoadedModel(None, flagged, 7, True, "release"), 0),
    ]

    def find_reasons(*arguments):
        del selections[1:]
        return fallback.find_reasons(*arguments)

    flagged.find_reasons, flagged.model = find_reasons, SimpleNamespace(expert_digests={})

    replies = post_concurrently(None, requests, select_model=lambda: selections[-1])

    assert [body["model_id"] for _, body in replies] == ["fallback"] * len(requests)


def test_large_requests_beyond_the_limit_are_refused_and_a_small_one_is_not():
    count, large = MAX_BUFFERED_BYTES // MAX_BODY_BYTES, (1, MAX_BODY_BYTES)

    replies = post_concurrently(EchoScorer(), [large] * (count + 1) + [(1, 0)], [large] * count)

    assert [status for status, _ in replies] == [200] * count + [503, 200] + [200] * count


def test_requests_with_slow_values_leave_room_for_the_others():
    scorer, count = EchoScorer(), MAX_UNUSUAL_REQUEST_COUNT

    replies = post_concurrently(scorer, [(SLOW_VALUE, 0)] * (2 * count) + [(1, 0)])

    assert [status for status, _ in replies] == [200] * count + [503] * count + [200]
    assert scorer.batch_sizes == [1] * (count + 1)


def test_requests_that_await_one_table_are_not_refused():
    count = MAX_UNUSUAL_REQUEST_COUNT + 50

    replies = post_concurrently(EchoScorer(), [(-2, 0)] * count + [(-3, 0), (SLOW_VALUE, 0)])

    assert [status for status, _ in replies] == [200] * count + [503, 503]


def test_unexpected_error_fails_one_request_and_its_value_is_not_logged():
    with capture_logs() as events:
        replies = post_concurrently(EchoScorer(), [(1, 0), ("4111-secret", 0), (3, 0)])

    assert [status for status, _ in replies] == [200, 500, 200]
    assert [event["error_type"] for event in events] == ["ValueError"]
    assert "4111" not in str(events)
