"""Local turns on a running ring. run_scenario checks that no honest bank is harmed."""

import asyncio
from contextlib import suppress
from functools import partial

import grpc
import pytest
import torch

from ringvet.model.schedule import TurnPlan
from ringvet.model.weights import count_parameters
from ringvet.protocol.timeouts import Timeouts
from ringvet.transport import ring_pb2 as messages
from ringvet.transport.channels import MAX_MESSAGE_BYTES
from ringvet.transport.compression import compress_chunk
from tests.faults import patches
from tests.support.local_turns import encode_frames
from tests.support.scripted_bank import (
    connect_scripted_bank,
    create_cluster,
    run_scenario,
    wait_for_decision,
    wait_for_turns,
)

pytestmark = pytest.mark.xdist_group("misbehaving_local_bank")

TIMEOUTS = Timeouts(
    heartbeat_timeout_seconds=3,
    startup_timeout_seconds=1,
    step_timeout_seconds=4,
    turn_timeout_seconds=8,
)


@pytest.fixture(scope="module")
def cluster(tmp_path_factory):
    directory = tmp_path_factory.mktemp("misbehaving-local")
    initializer = partial(patches.stall_once, directory)
    with create_cluster(directory, 5, TIMEOUTS, True, initializer, "local") as cluster:
        run_scenario(cluster, lambda operator: wait_for_turns(operator, 8))
        yield cluster


def send_turn(cluster, edit_frames=list, value=0.0, completion=b"", interval_seconds=0):
    """Upload an update that is value everywhere, and return the record that refuses it."""
    decisions = []

    async def send_requests(operator):
        async with connect_scripted_bank(cluster) as bank:
            attempt, call = await bank.open_turn()
            plan = TurnPlan.model_validate_json(attempt.opening.plan)
            update = torch.full([count_parameters(cluster.spec.settings.model)], value)
            with suppress(grpc.aio.AioRpcError, asyncio.InvalidStateError):
                for frame in edit_frames(encode_frames(plan, update)):
                    await call.write(messages.TrainRequest(frame=frame))
                    await asyncio.sleep(interval_seconds)
                if completion is not None:
                    await call.write(messages.TrainRequest(completion=completion))
            decisions.append(await wait_for_decision(operator, attempt.id))

    run_scenario(cluster, send_requests)
    return decisions[0].record


@pytest.mark.parametrize(
    ("options", "reason", "detail"),
    [
        ({"edit_frames": lambda frames: [*frames[:-1], b"text"]}, "malformed", "decompressed"),
        ({"value": 1e6}, "oversized", "largest change"),
        ({"edit_frames": lambda frames: [bytes(MAX_MESSAGE_BYTES - 100)]}, "oversized", "frame"),
        (
            {"edit_frames": lambda frames: [*frames[:-1], compress_chunk(bytes(4))]},
            "wrong_shape",
            "4 bytes",
        ),
        ({"edit_frames": lambda frames: [*frames, frames[-1]]}, "malformed", "completion"),
        ({"completion": bytes(1 << 20)}, "oversized", "completion"),
        ({"edit_frames": lambda frames: frames[:-1], "completion": None}, "timeout", "next step"),
        ({"interval_seconds": 0.9 * TIMEOUTS.step_timeout_seconds}, "timeout", "next step"),
    ],
    ids=["text", "huge", "long", "short", "extra", "completion", "withheld", "trickled"],
)
def test_invalid_upload_costs_only_its_turn(cluster, options, reason, detail):
    refusal = send_turn(cluster, **options)

    assert refusal.reason == reason and detail in refusal.detail


def test_bank_answers_heartbeats_while_it_runs_the_backbone(cluster):
    trigger_path = cluster.directory / "bank.start_session"

    async def stall_one_turn(operator):
        await wait_for_turns(operator, 1)
        trigger_path.touch()
        await wait_for_turns(operator, 2)

    run_scenario(cluster, stall_one_turn)

    assert not trigger_path.exists()
