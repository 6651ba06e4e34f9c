"""Feeds between real processes: a leader's death at the seal, and the bugs that a feed can have."""

import asyncio
from dataclasses import replace

from ringvet.bench.faults.scenarios import run_scenario
from ringvet.bench.faults.session import FaultSession
from ringvet.bench.faults.workload import create_workload_spec
from ringvet.bench.history.events import load_history, read_json_lines
from ringvet.bench.history.recorder import wrap_attribute
from ringvet.protocol.records import CandidateSealed, RefusalReason
from ringvet.replica.leader import candidates
from ringvet.replica.leader.context import LeaderContext
from ringvet.replica.leader.training import AttemptFailedError
from ringvet.transport.delta_feed import DeltaFeed

TRANSFER_SECONDS = 0.3


def list_events(session: FaultSession, names, event: str) -> list[dict]:
    paths = (session.cluster.directory / "history" / f"{name}.jsonl" for name in names)
    return [item for path in paths for item in read_json_lines(path) if item["event"] == event]


def delay_seals(role: str, name: str) -> None:
    @wrap_attribute(LeaderContext, "append")
    async def append(original, term, record, *arguments):
        await asyncio.sleep(TRANSFER_SECONDS if isinstance(record, CandidateSealed) else 0)
        return await original(term, record, *arguments)


def test_turn_survives_its_leader_if_the_followers_were_fed(tmp_path):
    fed_ids = []

    async def kill_leader_at_a_seal(session: FaultSession) -> None:
        observer, replicas = session.observer, session.cluster.spec.replica_names
        while not fed_ids:  # A busy follower may have missed the feed.
            await observer.wait_for_turns(2)
            leader = await session.fail_at_step("leader.after_candidate_sealed.train")
            kill_time = list_events(session, [leader], "step_failed")[-1]["time"]
            followers = [name for name in replicas if name != leader]
            trained = list_events(session, session.cluster.spec.bank_files, "turn_trained")
            attempt_id = max(item["attempt_id"] for item in trained if item["time"] < kill_time)
            received = list_events(session, followers, "feed_received")
            if sum(item["attempt_id"] == attempt_id for item in received) == len(followers):
                fed_ids.append(attempt_id)
            await observer.wait_for_replicas(replicas)
        await observer.wait_for_turns(2)

    spec = create_workload_spec(tmp_path, attack_name="no_attack")
    spec = replace(spec, process_initializer=delay_seals)

    assert run_scenario(tmp_path, spec, kill_leader_at_a_seal).violations == []
    records = (entry["record"] for entry in load_history(tmp_path).entries)
    seal, *_, decision = (item for item in records if item.get("attempt_id") == fed_ids[0])
    assert "stream_summary" in seal["artifacts"]
    assert decision.get("reason") != "candidate_lost"


def plant_feed_bugs(role: str, name: str) -> None:
    """Refuse every third turn once its delta was fed, and send each chunk many times."""
    turn_count = 0

    @wrap_attribute(candidates.CandidateBuilder, "train")
    async def train(original, *arguments):
        nonlocal turn_count
        record, turn_count = await original(*arguments), turn_count + 1
        await asyncio.sleep(TRANSFER_SECONDS)
        if turn_count % 3:
            return record
        raise AttemptFailedError(RefusalReason.DISCONNECTED, "planted")

    @wrap_attribute(DeltaFeed, "iterate_chunks")
    async def iterate_chunks(original, feed):
        chunks = [chunk async for chunk in original(feed)]
        for chunk in chunks * 32:
            yield chunk


def test_planted_feed_bugs_are_caught(tmp_path):
    async def train_a_few_turns(session: FaultSession) -> None:
        await session.observer.wait_for_turns(8)

    spec = create_workload_spec(tmp_path, replica_count=1, attack_name="no_attack")
    spec = replace(spec, process_initializer=plant_feed_bugs)

    violations = run_scenario(tmp_path, spec, train_a_few_turns).violations

    assert any(item.promise == "P3" and "could withdraw" in item.description for item in violations)
    assert any(item.promise == "P8" for item in violations)
