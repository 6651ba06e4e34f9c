"""Sends mutated copies of valid requests to every method of a local cluster's replica."""

import asyncio
from collections import defaultdict
from contextlib import suppress

import grpc

from ringvet.protocol.amendments.documents import Consent
from ringvet.protocol.command_effects import ActionRequest
from ringvet.protocol.commands import Command, FlagCheckpoint, ResumeRing
from ringvet.protocol.experts.documents import ExpertReceipt, ExpertSubmission, ExpertVerdict
from ringvet.protocol.flag_targets import FlagTargetQuery
from ringvet.protocol.records import LEDGER_VERSION
from ringvet.transport import ring_pb2 as messages
from ringvet.transport.channels import create_channel
from ringvet.transport.credentials import Credentials
from ringvet.transport.versions import PROTOCOL_PACKAGE
from tests.support.scripted_bank import PASSING, REPLICA, SCRIPTED_BANK

FRAGMENTS = (
    b"-1",
    b"1e999",
    b"NaN",
    b"9" * 5000,
    b"null",
    b"[" * 999,
    b'"\\ud800"',
    b"\xff",
    b"../",
)


def mutate_bytes(data, generator):
    for _ in range(generator.randint(1, 3)):
        start = generator.randint(0, len(data))
        insertion = generator.choice([b"", generator.randbytes(1), generator.choice(FRAGMENTS)])
        data = data[:start] + insertion + data[start + generator.choice([0, 1, 1, 8]) :]
    return data


def mutate_fields(message, generator):
    for field, value in message.ListFields():
        if field.message_type:
            mutate_fields(value, generator)
        elif isinstance(value, bytes):
            setattr(message, field.name, mutate_bytes(value, generator))
        elif isinstance(value, str):
            text = mutate_bytes(value.encode(), generator).decode(errors="replace")
            setattr(message, field.name, text)
        elif not isinstance(value, int):
            texts = (mutate_bytes(item.encode(), generator) for item in value)
            value[:] = [text.decode(errors="replace") for text in texts]
        else:
            with suppress(ValueError):
                setattr(message, field.name, generator.choice([0, 1, 2**32 - 1, 2**64 - 1]))


def mutate_request(request, generator):
    """Return request with either its protobuf encoding or its fields damaged."""
    if generator.random() < 0.25:
        return mutate_bytes(request.SerializeToString(), generator)
    copy = type(request).FromString(request.SerializeToString())
    mutate_fields(copy, generator)
    return copy.SerializeToString()


async def create_request_samples(bank, operator):
    """Return valid requests for each method of the Ring service."""
    state = bank.view.state
    entry = (await operator.read_entries(state.tip.id))[0]
    verdict = messages.Json(data=bank.create_verdict(state.tip, PASSING).to_bytes())
    command = Command.create(bank.credentials, state.run_id, command_id="1", action=ResumeRing())
    hello = messages.FollowRequest(
        hello=messages.Hello(ledger_version=LEDGER_VERSION, witnessed_entry=entry.to_bytes())
    )
    digest, signer = state.tip.digest, bank.credentials
    submission = ExpertSubmission.create(
        signer, state.run_id, generation=1, digest=digest, byte_count=1
    )
    votes = ExpertVerdict.create(
        signer, state.run_id, review_id=1, batch_digest=digest, failures={}
    )
    receipt = ExpertReceipt.create(signer, state.run_id, batch_digest=digest)
    consent = Consent.create(bank.credentials, state.run_id, amendment_id=1, terms={"a": "1"})
    target_query = FlagTargetQuery(
        checkpoint_ids=(state.tip.id,), turns=((1, "bank-0"),), release_digests=(state.tip.digest,)
    )
    samples = {
        "Follow": [hello, messages.FollowRequest(ready_row_count=5)],
        "Train": [messages.TrainRequest(attempt_id=5), messages.TrainRequest(frame=b"frame")],
        "SubmitVerdict": [verdict],
        "SubmitReceipt": [verdict],
        "PlanCommand": [messages.Json(data=ActionRequest(action=command.action).to_bytes())],
        "PreviewRollback": [
            messages.Json(
                data=ActionRequest(action=FlagCheckpoint(checkpoint_id=state.tip.id)).to_bytes()
            )
        ],
        "FindFlagTargets": [messages.Json(data=target_query.to_bytes())],
        "SubmitCommand": [messages.Json(data=command.to_bytes())],
        "SubmitConsent": [messages.Json(data=consent.to_bytes())],
        "Fetch": [messages.FetchRequest(digest=state.tip.digest, offset=1)],
        "GetState": [messages.Empty()],
        "GetModelStatus": [messages.Json(data=b'{"release_ids":[1]}')],
        "GetStatus": [messages.Empty()],
        "ReadLedger": [messages.LedgerRange(start=1, limit=1)],
        "ListEndLayerVersions": [messages.CheckpointId(id=state.tip.id)],
        "SubmitExpert": [messages.ExpertUpload(submission=submission.to_bytes(), data=b"x")],
        "SubmitExpertVerdict": [messages.Json(data=votes.to_bytes())],
        "ExchangeExpertReceipt": [messages.Json(data=receipt.to_bytes())],
        "FetchExperts": [messages.ExpertDigests(digests=[digest])],
    }
    assert set(samples) == set(messages.DESCRIPTOR.services_by_name["Ring"].methods_by_name)
    return samples


async def send_mutated_requests(cluster, samples, generator, round_count):
    """Call each method as a bank, an operator and a replica. Return the details by status code."""
    kits = cluster.kits.banks[SCRIPTED_BANK], cluster.kits.operator, cluster.kits.replicas[REPLICA]
    details, address = defaultdict(set), cluster.addresses[0].address
    for kit in kits:
        async with create_channel(address, Credentials.load(kit), REPLICA) as channel:
            for method, requests in list(samples.items()) * round_count:
                payloads = [mutate_request(request, generator) for request in requests]
                call = await call_method(channel, method, payloads)
                details[await call.code()].add(f"{method}: {(await call.details())[:200]}")
    return details


async def call_method(channel, method, payloads):
    """Send payloads, read every reply and return the finished call."""
    call = channel.stream_stream(f"/{PROTOCOL_PACKAGE}.Ring/{method}")(timeout=60)
    with suppress(grpc.aio.AioRpcError, asyncio.InvalidStateError):
        for payload in payloads:
            await call.write(payload)
        await call.done_writing()
    with suppress(grpc.aio.AioRpcError):
        while await call.read() is not grpc.aio.EOF:
            pass
    return call
