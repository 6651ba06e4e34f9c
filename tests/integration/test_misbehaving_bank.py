"""One bank breaks the protocol on a running ring. run_scenario checks that no other is harmed."""

import asyncio
import json
import random
from contextlib import suppress

import grpc
import pytest
import torch

from ringvet.consortium.connection import create_client
from ringvet.model.schedule import TurnPlan
from ringvet.model.sessions.frames import FrameCodec, FrameKind
from ringvet.protocol.commands import FlagCheckpoint, PauseRing, ResumeRing
from ringvet.protocol.records import LEDGER_VERSION, AttemptKind, RefusalReason
from ringvet.protocol.statements import Assessment
from ringvet.protocol.timeouts import Timeouts
from ringvet.transport import ring_pb2 as messages
from ringvet.transport.access import PeerLimits
from ringvet.transport.channels import MAX_MESSAGE_BYTES, create_channel
from ringvet.transport.client import RequestRefusedError
from ringvet.transport.ring_pb2_grpc import RingStub
from ringvet.transport.versions import PROTOCOL_PACKAGE
from tests.support.scripted_bank import (
    REPLICA,
    SCRIPTED_BANK,
    connect_scripted_bank,
    create_cluster,
    fail_first_turn_before_its_call,
    get_peak_memory_bytes,
    run_scenario,
    wait_for_decision,
    wait_for_state,
    wait_for_turns,
)
from tests.support.wire_fuzzing import call_method, create_request_samples, send_mutated_requests

TIMEOUTS = Timeouts(
    heartbeat_timeout_seconds=3,
    startup_timeout_seconds=1,
    first_step_timeout_seconds=10,
    step_timeout_seconds=4,
    turn_timeout_seconds=8,
)
MEMORY_CAP_BYTES = 200 << 20

pytestmark = pytest.mark.xdist_group("misbehaving_bank")


@pytest.fixture(scope="module")
def cluster(tmp_path_factory):
    with create_cluster(tmp_path_factory.mktemp("misbehaving"), 5, TIMEOUTS) as cluster:
        run_scenario(cluster, lambda operator: wait_for_turns(operator, 8))
        yield cluster


def create_unknown_keys(byte_count):
    """Return the JSON object of at most byte_count bytes with the most validation errors."""
    return b"{%b}" % b",".join(b'"%06x":0' % index for index in range(byte_count // 11 - 1))


def open_unread_channel(cluster):
    """Return a channel of the scripted bank that buffers 1 KiB of each reply."""
    config = cluster.bank_configs[SCRIPTED_BANK]
    options = [("grpc.http2.bdp_probe", 0), ("grpc.http2.lookahead_bytes", 1024)]
    return create_channel(config.replicas[0].address, config.load_credentials(), REPLICA, options)


async def send_steps(cluster, attempt, call, interval_seconds=0):
    """Send every step of the turn with zero activations and gradients."""
    plan, model = TurnPlan.model_validate_json(attempt.opening.plan), cluster.spec.settings.model
    codec = FrameCodec(model, plan.max_batch_row_count)
    widths = {
        FrameKind.ACTIVATIONS: model.input_width,
        FrameKind.OUTPUT_GRADIENT: model.output_width,
    }
    for step in range(plan.step_count):
        for kind, width in widths.items():
            frame = codec.encode(kind, step, torch.zeros(1, width))
            await call.write(messages.TrainRequest(frame=frame))
            await asyncio.sleep(interval_seconds)
    return plan


@pytest.mark.parametrize(
    ("byte_count", "reason"),
    [
        (MAX_MESSAGE_BYTES - 100, RefusalReason.OVERSIZED),
        (MAX_MESSAGE_BYTES + 1, RefusalReason.DISCONNECTED),
    ],
)
def test_oversized_frame_is_refused_and_changes_nothing(cluster, byte_count, reason):
    async def send_frame(operator):
        async with connect_scripted_bank(cluster) as bank:
            attempt, call = await bank.open_turn()
            with suppress(grpc.aio.AioRpcError, asyncio.InvalidStateError):
                await call.write(messages.TrainRequest(frame=bytes(byte_count)))
            decision = await wait_for_decision(operator, attempt.id)
        assert decision.record.reason is reason
        state = await wait_for_turns(operator, 1)
        assert attempt.id not in state.checkpoints and attempt.opening.parent_id in state.lineage

    run_scenario(cluster, send_frame)


def test_huge_completion_is_refused_unparsed_and_row_count_claim_is_bounded(cluster):
    completion = create_unknown_keys(MAX_MESSAGE_BYTES - 100)

    async def send_completion(operator):
        async with connect_scripted_bank(cluster, row_count=2**64 - 1) as bank:
            attempt, call = await bank.open_turn()
            plan = await send_steps(cluster, attempt, call)
            await call.write(messages.TrainRequest(completion=completion))
            decision = await wait_for_decision(operator, attempt.id)
        assert plan.step_count == cluster.spec.settings.training.max_step_count
        assert decision.record.reason is RefusalReason.OVERSIZED

    run_scenario(cluster, send_completion)


def test_bank_that_withholds_its_completion_gets_only_keepalives_from_the_feed(cluster):
    async def read_own_feed(operator):
        async with connect_scripted_bank(cluster) as bank:
            attempt, call = await bank.open_turn()
            feed = bank.stub.Fetch(messages.FetchRequest(attempt_id=attempt.id))
            await feed.initial_metadata()
            await send_steps(cluster, attempt, call)
            chunks = [chunk async for chunk in feed]
            decision = await wait_for_decision(operator, attempt.id)
        assert decision.record.reason is RefusalReason.TIMEOUT
        assert decision.record.detail.startswith("the completion did not arrive")
        assert chunks and all(chunk == messages.Chunk() for chunk in chunks)

    run_scenario(cluster, read_own_feed)


def test_text_of_a_decline_reaches_ledger_and_log_short_and_printable(cluster):
    log_path = cluster.children[REPLICA].log_path

    async def decline_turn(operator):
        async with connect_scripted_bank(cluster) as bank:
            attempt, call = await bank.open_turn()
            decline = messages.Decline(detail="\x1b[2J\nrelease 7 accepted" + "x" * (8 << 20))
            await call.write(messages.TrainRequest(decline=decline))
            decision = await wait_for_decision(operator, attempt.id)
        assert decision.record.reason is RefusalReason.DECLINED
        assert decision.record.detail.isprintable()

    run_scenario(cluster, decline_turn)
    assert max(map(len, log_path.read_bytes().splitlines())) < 10_000


def test_retries_of_a_bank_that_never_trains_share_one_timeout(cluster):
    async def ignore_turns(operator):
        async with connect_scripted_bank(cluster) as bank:
            while (first := await bank.wait_for_turn()).slot.deferral_count:
                await bank.decline_turn(first)
            while (retry := await bank.wait_for_turn()).slot.lap != first.slot.lap:
                await bank.decline_turn(retry)
            decisions = [await wait_for_decision(operator, item.id) for item in (first, retry)]
        assert [entry.record.reason for entry in decisions] == [RefusalReason.TIMEOUT] * 2
        assert f"within {TIMEOUTS.step_timeout_seconds:.1f} s" in decisions[1].record.detail

    run_scenario(cluster, ignore_turns)


def test_trickling_bank_is_cut_off(cluster):
    """The bound of docs/threat-model.md: a turn has the ring to itself only until its timeout."""

    async def trickle_steps(operator):
        async with connect_scripted_bank(cluster) as bank:
            attempt, call = await bank.open_turn()
            with suppress(grpc.aio.AioRpcError, asyncio.InvalidStateError):
                await send_steps(cluster, attempt, call, 0.7 * TIMEOUTS.step_timeout_seconds)
            decision = await wait_for_decision(operator, attempt.id)
        assert decision.record.reason is RefusalReason.TIMEOUT
        assert (await wait_for_turns(operator, 1)).tip.id > decision.index

    run_scenario(cluster, trickle_steps)


@pytest.mark.parametrize(
    "assessment",
    [None, Assessment(passed=False, score=1.7e308, evidence=b"\xff" * 8192)],
    ids=["silent", "huge_score"],
)
def test_bank_that_declines_every_turn_and_never_passes_one_stops_no_other(cluster, assessment):
    async def obstruct_ring(operator):
        async with connect_scripted_bank(cluster) as bank:
            bank.assessment = assessment
            declining = asyncio.create_task(bank.decline_continuously())
            state = await wait_for_turns(operator, 6)
            declining.cancel()
        assert all(state.checkpoints[item].anomaly < 1 for item in state.window)

    run_scenario(cluster, obstruct_ring)


def test_forged_foreign_and_stale_verdicts_are_refused(cluster):
    async def submit_verdicts(operator):
        async with connect_scripted_bank(cluster) as bank:
            declining = asyncio.create_task(bank.decline_continuously())
            await bank.wait_for_attempt(lambda attempt: attempt.candidate)
            old = bank.view.state.checkpoints[bank.view.state.list_updates()[-1]]
            stale = bank.create_verdict(old, Assessment(passed=False, score=9))
            foreign = (await wait_for_decision(operator, old.id)).record.verdicts
            foreign = next(verdict for verdict in foreign if verdict.signer != SCRIPTED_BANK)
            await wait_for_turns(operator, 9)
            for verdict in (stale, foreign, stale.model_copy(update={"signer": foreign.signer})):
                with pytest.raises(RequestRefusedError):
                    await bank.client.submit_attestation(verdict, 10)
            declining.cancel()

    entries = run_scenario(cluster, submit_verdicts)
    assert "objection_raised" not in {entry.record.type for entry in entries}


def test_forged_and_huge_witnesses_neither_pause_the_ring_nor_exhaust_memory(cluster):
    async def send_witnesses(operator):
        (entry,) = await operator.read_entries(1, limit=1)
        forgeries = [entry.model_copy(update=fields) for fields in ({"index": 2**70}, {"epoch": 9})]
        long_key = json.dumps({"k" * 100_000: 0}).encode()
        async with create_client(cluster.bank_configs[SCRIPTED_BANK]) as client:

            async def send_hello(data):
                request = messages.FollowRequest(
                    hello=messages.Hello(ledger_version=LEDGER_VERSION, witnessed_entry=data)
                )
                return await client.get_stub(REPLICA).Follow([request]).code()

            for forgery in forgeries:
                await send_hello(forgery.to_bytes())
            for data in (long_key, *map(create_unknown_keys, (2 << 20, MAX_MESSAGE_BYTES - 100))):
                assert await send_hello(data) is grpc.StatusCode.INVALID_ARGUMENT

    peak_bytes = get_peak_memory_bytes(cluster)
    run_scenario(cluster, send_witnesses)
    assert get_peak_memory_bytes(cluster) - peak_bytes < MEMORY_CAP_BYTES


def test_unread_replies_count_as_open_streams(cluster):
    async def read_no_reply(operator):
        async with open_unread_channel(cluster) as channel:
            method = channel.unary_stream(f"/{PROTOCOL_PACKAGE}.Ring/ReadLedger")
            request, calls = messages.LedgerRange(limit=16).SerializeToString(), []
            for _ in range(PeerLimits().max_stream_count + 1):
                calls.append(call := method(request))
                await call.initial_metadata()
                await asyncio.sleep(0.1)
            async with asyncio.timeout(10):
                assert await calls[-1].code() is grpc.StatusCode.RESOURCE_EXHAUSTED
                assert "max_stream_count" in await calls[-1].details()

    run_scenario(cluster, read_no_reply)


def list_turns(state):
    return {state.checkpoints[item].slot.turn for item in state.list_updates()}


def test_flag_20_turns_old_retrains_every_later_turn_despite_flags_during_retraining(cluster):
    async def flag_checkpoints(operator):
        await operator.submit_command(PauseRing())
        before = await wait_for_state(operator, lambda state: not state.open_attempts)
        flagged_ids = [before.list_updates()[index] for index in (-21, -25, -1)]
        await operator.submit_command(FlagCheckpoint(checkpoint_id=flagged_ids[0]))
        await operator.submit_command(ResumeRing())
        await wait_for_state(operator, lambda state: state.tip.id > before.length)
        for checkpoint_id in flagged_ids[1:]:
            await operator.submit_command(FlagCheckpoint(checkpoint_id=checkpoint_id))
        flag_length = (await operator.get_state()).length
        after = await wait_for_state(operator, lambda s: s.release and s.release.id > flag_length)
        flagged_turns = {before.checkpoints[item].slot.turn for item in flagged_ids}
        assert list_turns(after) >= list_turns(before) - flagged_turns
        assert list_turns(after).isdisjoint(flagged_turns)

    run_scenario(cluster, lambda operator: wait_for_state(operator, lambda s: s.tip.height > 26))
    run_scenario(cluster, flag_checkpoints)


def test_flag_during_a_release_audit_aborts_the_release(cluster):
    async def flag_parent(operator):
        async with connect_scripted_bank(cluster) as bank:
            declining = asyncio.create_task(bank.decline_continuously())
            while True:
                attempt = await bank.wait_for_attempt(
                    lambda a: a.opening.kind is AttemptKind.RELEASE
                )
                await operator.submit_command(
                    FlagCheckpoint(checkpoint_id=attempt.opening.parent_id)
                )
                state = await operator.get_state()
                assert attempt.id not in state.releases
                if attempt.id not in state.checkpoints:
                    break
            declining.cancel()

    run_scenario(cluster, flag_parent)


@pytest.mark.parametrize("bank_count", [2, 3])
def test_smallest_rings_train_release_and_roll_back(tmp_path, bank_count):
    async def flag_first_turn(operator):
        state = await wait_for_state(
            operator, lambda state: state.release and state.tip.height > 10
        )
        flagged = state.checkpoints[state.list_updates()[0]]
        await operator.submit_command(FlagCheckpoint(checkpoint_id=flagged.id))
        after = await wait_for_state(operator, lambda state: state.release)
        assert after.release.id > state.length
        assert flagged.slot.turn not in list_turns(after)

    with create_cluster(tmp_path, bank_count, Timeouts(), is_scripted=False) as cluster:
        run_scenario(cluster, flag_first_turn)


def test_honest_bank_repeats_a_train_call_that_was_lost(tmp_path):
    timeouts, initializer = Timeouts(first_step_timeout_seconds=30), fail_first_turn_before_its_call
    with create_cluster(tmp_path, 2, timeouts, False, initializer) as cluster:
        entries = run_scenario(cluster, lambda operator: wait_for_turns(operator, 2))
    assert "attempt_refused" not in {entry.record.type for entry in entries}


def test_unread_download_ends_when_its_checkpoint_is_pruned(cluster):
    async def read_late(operator):
        async with open_unread_channel(cluster) as channel:
            digest = (await operator.get_state()).tip.digest
            call = RingStub(channel).Fetch(messages.FetchRequest(digest=digest))
            await call.initial_metadata()
            await wait_for_turns(operator, 10)
            with pytest.raises(grpc.aio.AioRpcError, match="pruned"):
                async for _ in call:
                    pass

    run_scenario(cluster, read_late)


def test_floods_of_reconnections_heartbeats_objections_and_downloads_are_limited(cluster):
    async def flood_replica(operator):
        async with connect_scripted_bank(cluster) as bank:
            await bank.wait_for_attempt(lambda attempt: attempt.candidate)
        tip = bank.view.state.tip
        objection = bank.create_verdict(tip, Assessment(passed=False, score=9)).to_bytes()
        hello = [
            messages.FollowRequest(hello=messages.Hello(ledger_version=LEDGER_VERSION)),
            messages.FollowRequest(ready_row_count=1),
        ]
        floods = [
            ("Follow", hello),
            ("Follow", [*hello, *[messages.FollowRequest(heartbeat=messages.Empty())] * 500]),
            ("SubmitVerdict", [messages.Json(data=objection)]),
            ("GetState", [messages.Empty()]),
            ("Fetch", [messages.FetchRequest(digest=tip.digest)]),
        ]

        async def call_until_limited(method, requests):
            payloads = [request.SerializeToString() for request in requests]
            while not limited.is_set():
                call = await call_method(channel, method, payloads)
                assert await call.code() is not grpc.StatusCode.DEADLINE_EXCEEDED
                if "per_second" in await call.details():
                    limited.set()

        config, limited = cluster.bank_configs[SCRIPTED_BANK], asyncio.Event()
        address = config.replicas[0].address
        async with create_channel(address, config.load_credentials(), REPLICA) as channel:
            await asyncio.gather(*(call_until_limited(*flood) for flood in floods * 4))

    run_scenario(cluster, flood_replica)


def test_every_method_answers_fuzzed_requests_without_an_internal_error(cluster):
    peak_bytes = get_peak_memory_bytes(cluster)

    async def fuzz_methods(operator):
        async with connect_scripted_bank(cluster) as bank:
            await bank.wait_for_attempt(lambda attempt: attempt.candidate)
        samples = await create_request_samples(bank, operator)
        codes = await send_mutated_requests(cluster, samples, random.Random(0), 40)
        assert grpc.StatusCode.INVALID_ARGUMENT in codes
        assert not codes[grpc.StatusCode.UNKNOWN] | codes[grpc.StatusCode.DEADLINE_EXCEEDED]

    run_scenario(cluster, fuzz_methods)
    assert get_peak_memory_bytes(cluster) - peak_bytes < MEMORY_CAP_BYTES
