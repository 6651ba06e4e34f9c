"""A bank whose every message a test chooses, on a ring of otherwise honest processes."""

import asyncio
from contextlib import asynccontextmanager, suppress
from dataclasses import replace
from pathlib import Path

from ringvet.bank.trainer import Turn
from ringvet.bank.view import RingView
from ringvet.bench.faults.workload import create_workload_spec
from ringvet.consortium.connection import create_client
from ringvet.protocol import records
from ringvet.protocol.statements import Assessment, Verdict
from ringvet.simulation.cluster import LocalCluster
from ringvet.transport import ring_pb2 as messages
from ringvet.transport.client import ClusterUnavailableError, RequestRefusedError

SCRIPTED_BANK = "bank-000"
REPLICA = "replica-0"
PASSING = Assessment(passed=True, score=0.0)
TIMEOUT_SECONDS = 180


def create_cluster(
    directory, bank_count, timeouts, is_scripted=True, initializer=None, turn_kind="split"
):
    """Return an open-ended ring that has one replica and does not start SCRIPTED_BANK."""
    spec = create_workload_spec(directory, bank_count, replica_count=1, attack_name="no_attack")
    # The control policy passes every honest turn, so each refusal has the cause under test.
    settings = spec.settings.model_copy(update={"policy": "none", "turn_kind": turn_kind})
    rules = spec.rules.model_copy(update={"rollback_horizon": 1024})
    spec = replace(spec, settings=settings, rules=rules, timeouts=timeouts, create_participant=None)
    cluster = LocalCluster(directory, replace(spec, process_initializer=initializer))
    if is_scripted:
        del cluster.children[SCRIPTED_BANK]
    return cluster


def get_peak_memory_bytes(cluster):
    lines = Path(f"/proc/{cluster.get_pid(REPLICA)}/status").read_text().splitlines()
    return next(int(line.split()[1]) << 10 for line in lines if line.startswith("VmHWM"))


class ScriptedBank:
    """Answers heartbeats, and submits assessment for each candidate unless it is None."""

    def __init__(self, config, client):
        self.client, self.stub = client, client.get_stub(REPLICA)
        self.credentials = config.load_credentials()
        self.view = RingView(client, config.kit_directory.parent)
        self.assessment = PASSING
        self._turn_id = 0

    def create_verdict(self, checkpoint, assessment):
        state = self.view.state
        return Verdict.create(
            self.credentials,
            state.run_id,
            attempt_id=checkpoint.id,
            parent_digest=state.checkpoints[checkpoint.parent_id].digest,
            digest=checkpoint.digest,
            assessment=assessment,
        )

    async def wait_for_attempt(self, predicate):
        view = self.view

        def find_attempt():
            return view.leader and next(filter(predicate, view.state.open_attempts.values()), None)

        await view.changes.wait_until(find_attempt)
        return find_attempt()

    async def vote_continuously(self):
        voted_ids = set()

        def is_awaited(attempt):
            return (
                attempt.id not in voted_ids
                and SCRIPTED_BANK in attempt.verifiers
                and self.assessment
            )

        while True:
            attempt = await self.wait_for_attempt(is_awaited)
            voted_ids.add(attempt.id)
            verdict = self.create_verdict(attempt.describe_candidate(), self.assessment)
            with suppress(RequestRefusedError, ClusterUnavailableError):
                await self.client.submit_attestation(verdict, 10)

    async def wait_for_turn(self):
        attempt = await self.wait_for_attempt(
            lambda item: item.id > self._turn_id and item.slot and item.slot.bank == SCRIPTED_BANK
        )
        self._turn_id = attempt.id
        return attempt

    async def open_turn(self):
        attempt, call = await self.wait_for_turn(), self.stub.Train()
        await call.write(messages.TrainRequest(attempt_id=attempt.id))
        return attempt, call

    async def decline_turn(self, attempt):
        requests = [
            messages.TrainRequest(attempt_id=attempt.id),
            messages.TrainRequest(decline=messages.Decline()),
        ]
        await self.stub.Train(requests).code()

    async def decline_continuously(self):
        while True:
            await self.decline_turn(await self.wait_for_turn())


async def wait_for_state(client, predicate):
    while not predicate(state := await client.get_state(TIMEOUT_SECONDS)):
        await asyncio.sleep(0.05)
    return state


async def wait_for_turns(client, turn_count):
    height = (await client.get_state(TIMEOUT_SECONDS)).tip.height + turn_count
    return await wait_for_state(client, lambda state: state.tip.height >= height)


async def wait_for_decision(client, attempt_id):
    """Return the entry that accepts or refuses the attempt."""
    while True:
        for entry in await client.read_entries(attempt_id):
            is_decision = isinstance(
                entry.record, records.AttemptRefused | records.CheckpointAccepted
            )
            if is_decision and entry.record.attempt_id == attempt_id:
                return entry
        await asyncio.sleep(0.05)


@asynccontextmanager
async def connect_scripted_bank(cluster, row_count=1000):
    config = cluster.bank_configs[SCRIPTED_BANK]
    async with create_client(config) as client, asyncio.TaskGroup() as group:
        bank = ScriptedBank(config, client)
        bank.view.announce_readiness(row_count)
        tasks = [group.create_task(bank.view.run()), group.create_task(bank.vote_continuously())]
        yield bank
        for task in tasks:
            task.cancel()


def run_scenario(cluster, scenario):
    """Run scenario(operator). Then require progress, no crash and no refused honest attempt."""

    async def run_and_check():
        async with asyncio.timeout(TIMEOUT_SECONDS), cluster.create_operator_client() as operator:
            start = (await operator.get_state(TIMEOUT_SECONDS)).length
            await scenario(operator)
            await wait_for_turns(operator, 2)
            return [entry async for entry in operator.iterate_entries(start)]

    pids = {name: cluster.get_pid(name) for name in cluster.children}
    entries = asyncio.run(run_and_check())
    assert {name: cluster.get_pid(name) for name in cluster.children} == pids
    authors = {e.index: e.record.bank for e in entries if e.record.type == "attempt_opened"}
    refusals = [entry.record for entry in entries if entry.record.type == "attempt_refused"]
    assert [r for r in refusals if authors.get(r.attempt_id, SCRIPTED_BANK) != SCRIPTED_BANK] == []
    return entries


def fail_first_turn_before_its_call(_role, _name):
    """Process initializer: each bank's first Train call never reaches the leader."""
    run_turn = Turn.run

    async def fail_once(_turn, _leader):
        Turn.run = run_turn
        raise ClusterUnavailableError("the call was lost")

    Turn.run = fail_once
