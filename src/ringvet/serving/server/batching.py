"""Scores the requests that are waiting at one moment, in one call of the model."""

import asyncio
import time
from collections.abc import Awaitable, Hashable, Sequence
from contextlib import suppress
from http import HTTPStatus
from itertools import accumulate, chain, pairwise
from typing import NamedTuple

from ringvet.concurrency import ComputeThread
from ringvet.data.value_readers import SlowConversionError
from ringvet.serving.following.switch import ModelSwitch
from ringvet.serving.server.messages import (
    OVERLOAD_MESSAGE,
    RequestError,
    RowResult,
    ScoreRequest,
    ScoreResponse,
    decode_request,
    describe_model,
)
from ringvet.serving.server.metrics import WorkerMetrics
from ringvet.serving.server.sampling import SampleSender

MAX_INLINE_BYTES, MAX_INLINE_ROW_COUNT = 16 << 10, 16
"""A larger request is scored on a thread, so that it does not delay single rows."""
MAX_INLINE_ALERT_COUNT = 4
"""An alert's reasons cost as much as 50 rows. A thread triples their latency, so it gets only the
alerts of a batch with more than this, as in a flood."""
MAX_UNUSUAL_REQUEST_COUNT = 128
"""Requests with a value that takes milliseconds to read or refuse, which another thread does.
Requests that await an already requested table, as when a month begins, are admitted beyond it."""


class _Request(NamedTuple):
    body: bytearray
    decoded: ScoreRequest
    start_time: float
    future: asyncio.Future[ScoreResponse]


class _Batch:
    """The scores of requests under one model. Reasons are found afterwards, on demand."""

    def __init__(
        self, switch: ModelSwitch, requests: Sequence[ScoreRequest], allow_slow_path: bool
    ) -> None:
        selection = switch.select_model()
        self.model, self._scorer = selection.model, selection.get_scorer()
        rows = list(chain.from_iterable(request.rows for request in requests))
        self._rows = self._scorer.encoder.encode_rows(rows, allow_slow_path)
        scores, threshold = self._scorer.compute_scores(self._rows), self._scorer.threshold
        self._results = results = [RowResult(score, score > threshold, ()) for score in scores]
        spans = list(pairwise(accumulate((len(item.rows) for item in requests), initial=0)))
        model = describe_model(selection)
        self.responses = [ScoreResponse(*model, results[start:end]) for start, end in spans]
        self.unexplained_rows: dict[int, list[int]] = {}
        """By the index of a request that asks for reasons, the indexes of its alerts."""
        for index, request in enumerate(requests if max(scores, default=0) > threshold else ()):
            alerts = [row for row in range(*spans[index]) if results[row].is_alert]
            if alerts and request.reason_count:
                self.unexplained_rows[index] = alerts
        self._requests = requests

    def count_alerts(self) -> int:
        return sum(map(len, self.unexplained_rows.values()))

    def add_reasons(self, indexes: Sequence[int]) -> None:
        """Complete the responses to the requests at indexes."""
        counts = {
            row: self._requests[index].reason_count
            for index in indexes
            for row in self.unexplained_rows.pop(index, ())
        }
        if counts:
            found = self._scorer.find_reasons(self._rows, list(counts), max(counts.values()))
            for (row, count), reasons in zip(counts.items(), found, strict=True):
                self._results[row].reasons = reasons[:count]


class RequestBatcher:
    """A batch is what one iteration of the event loop has read, so no request waits for another.

    Scoring blocks the loop. The requests that arrive meanwhile form the next batch.
    """

    def __init__(self, switch: ModelSwitch, metrics: WorkerMetrics, samples: SampleSender) -> None:
        self._switch, self._metrics, self._samples = switch, metrics, samples
        self._pending: list[_Request] = []
        self._bulk_thread, self._conversion_thread, self._reason_thread = map(
            ComputeThread, ("bulk", "conversion", "reasons")
        )
        self._tasks: set[asyncio.Task[None]] = set()
        self._unusual_table_keys: list[Hashable] = []
        self._is_scheduled = False
        self._loop: asyncio.AbstractEventLoop | None = None

    def score_body(self, body: bytearray, start_time: float) -> Awaitable[ScoreResponse]:
        """start_time is the perf_counter() from which the request's duration counts."""
        if len(body) <= MAX_INLINE_BYTES:
            decoded = decode_request(body)
            if len(decoded.rows) <= MAX_INLINE_ROW_COUNT:
                loop = self._loop = (
                    self._loop or asyncio.get_running_loop()
                )  # That is a system call.
                if not self._is_scheduled:
                    self._is_scheduled = True
                    loop.call_soon(self._score_pending, loop)
                self._pending.append(_Request(body, decoded, start_time, loop.create_future()))
                return self._pending[-1].future
        return self._score_on_thread(self._bulk_thread, body, start_time)

    def _score_pending(self, loop: asyncio.AbstractEventLoop) -> None:
        pending, self._pending = self._pending, []
        self._is_scheduled = bool(pending)
        if pending:
            # uvloop writes at the end of an iteration, so the next one sends and scores nothing.
            loop.call_soon(loop.call_soon, self._score_pending, loop)
            self._score_requests(pending)

    def _score_requests(self, requests: Sequence[_Request]) -> None:
        try:
            batch = _Batch(self._switch, [item.decoded for item in requests], False)
            if batch.unexplained_rows and batch.count_alerts() <= MAX_INLINE_ALERT_COUNT:
                batch.add_reasons(list(batch.unexplained_rows))
        except Exception as error:
            if len(requests) > 1:  # Only the request that caused it may fail or wait.
                self._score_requests(requests[: len(requests) // 2])
                self._score_requests(requests[len(requests) // 2 :])
            elif isinstance(error, SlowConversionError):
                answer = self._score_unusual_request(requests[0], error.table_key)
                self._answer_later(requests[0], answer)
            elif not requests[0].future.done():
                requests[0].future.set_exception(error)
            return
        start_times, responses = [], []
        for index, (request, response) in enumerate(zip(requests, batch.responses, strict=True)):
            self._samples.send_body(request.body)
            if index in batch.unexplained_rows:
                self._answer_later(request, self._add_reasons(batch, index, request))
            elif not request.future.done():
                request.future.set_result(response)
                start_times.append(request.start_time)
                responses.append(response)
        self._count_responses(start_times, responses)

    def _answer_later(self, request: _Request, response: Awaitable[ScoreResponse]) -> None:
        async def answer_request() -> None:
            with suppress(asyncio.InvalidStateError):  # The request was cancelled.
                try:
                    request.future.set_result(await response)
                except Exception as error:
                    request.future.set_exception(error)

        self._tasks.add(task := asyncio.create_task(answer_request()))
        task.add_done_callback(self._tasks.discard)

    async def _add_reasons(self, batch: _Batch, index: int, request: _Request) -> ScoreResponse:
        await self._reason_thread.run(batch.add_reasons, [index])
        if not self._switch.select_model().may_score(batch.model):
            thread = self._reason_thread
            return await self._score_on_thread(thread, request.body, request.start_time)
        self._count_responses([request.start_time], [batch.responses[index]])
        return batch.responses[index]

    async def _score_unusual_request(self, request: _Request, table_key: Hashable) -> ScoreResponse:
        keys = self._unusual_table_keys
        if len(keys) >= MAX_UNUSUAL_REQUEST_COUNT and (table_key is None or table_key not in keys):
            raise RequestError(HTTPStatus.SERVICE_UNAVAILABLE, OVERLOAD_MESSAGE)
        keys.append(table_key)
        try:
            thread = self._conversion_thread
            return await self._score_on_thread(thread, request.body, request.start_time)
        finally:
            keys.remove(table_key)

    async def _score_on_thread(
        self, thread: ComputeThread, body: bytearray, start_time: float
    ) -> ScoreResponse:
        def score_alone() -> _Batch:
            decoded = decode_request(body)
            (batch := _Batch(self._switch, [decoded], allow_slow_path=True)).add_reasons([0])
            self._samples.send_rows(decoded.rows)
            return batch

        batch = await thread.run(score_alone)
        while not self._switch.select_model().may_score(batch.model):  # A flag arrived meanwhile.
            batch = await thread.run(score_alone)
        self._count_responses([start_time], batch.responses)
        return batch.responses[0]

    def _count_responses(self, start_times: list[float], responses: list[ScoreResponse]) -> None:
        now, alerts = time.perf_counter(), [x.is_alert for item in responses for x in item.results]
        self._metrics.count_batch([now - item for item in start_times], len(alerts), sum(alerts))
