"""Experts survive crashes, a power loss and an empty disk. The checker finds broken promises."""

import asyncio
import copy
from contextlib import AsyncExitStack
from dataclasses import replace

from ringvet.bench.faults.experts import open_expert_workload
from ringvet.bench.faults.plan import FaultKind
from ringvet.bench.faults.scenarios import run_scenario
from ringvet.bench.faults.steps import EXPERT_STEPS
from ringvet.bench.faults.workload import create_workload_spec
from ringvet.bench.history.events import load_history
from ringvet.bench.history.expert_event_checks import check_expert_events
from ringvet.bench.history.expert_ledger_checks import check_expert_records
from ringvet.bench.history.ledger_checks import check_ledger
from ringvet.bench.history.storage_checks import find_intact_objects
from ringvet.protocol.commands import FlagBanks

AUTHOR, READER = "bank-000", "bank-001"
SCENARIO_TIMEOUT_SECONDS = 600

# Each changes every record or event of one type.
RECORD_ALTERATIONS = [
    ("experts_submitted", lambda item: item["submissions"][0].update(byte_count=1), "not sign"),
    ("experts_submitted", lambda item: item["submissions"][0].update(generation=99), "skips"),
    ("experts_submitted", lambda item: item["submissions"][0].update(byte_count=1 << 21), "size"),
    ("expert_review_opened", lambda item: item["experts"][0].update(digest=""), "not submitted"),
    ("expert_review_opened", lambda item: item["receipts"].pop(), "1 valid expert receipts"),
    ("expert_review_opened", lambda item: item.update(panel=item["panel"][:2]), "panel of 2"),
    ("expert_review_closed", lambda item: item.update(review_id=1), "not open"),
    ("expert_review_closed", lambda item: item.update(verdicts=[]), "with 0 passes"),
    ("expert_review_closed", lambda item: item.update(refused={AUTHOR: {}}), "refuses"),
    ("checkpoint_accepted", lambda item: item.update(experts={}), "does not list"),
]
EVENT_ALTERATIONS = [
    ("expert_sent", {"time": 0.0}, "before the ledger held"),
    ("expert_decision_received", {"status": "refused"}, "wrongly told"),
    ("expert_created", {"kind": "nan"}, "of the kind nan was accepted"),
    ("expert_created", {"kind": "valid"}, "of the kind valid was refused"),
    ("expert_created", {"kind": "flooding"}, "has the refusal reason format"),
    ("expert_checked", {"passed": False}, "after 0 passing checks"),
    ("object_synced", {"digest": ""}, "when 0 replicas had synced it"),
    ("state_read", {"experts": {}}, "read a wrong list"),
    ("model_exported", {"experts": {}}, "exported a wrong list"),
]


async def publish_until_decided(workload, bank, kind="valid"):
    """The bank's own process may take a generation first."""
    while not (expert := await workload.publish_sample(bank, kind)):
        pass
    return expert


async def crash_at_each_step(session, workload):
    for bank, step in zip(workload.clients, EXPERT_STEPS, strict=False):
        crash = asyncio.create_task(session.fail_at_step(step))
        assert (await publish_until_decided(workload, bank)).status == "accepted"
        assert await crash, f"no process reached {step}"
        await session.observer.wait_for_replicas(session.cluster.spec.replica_names)


async def lose_power_and_the_leaders_disk(session):
    await session.observer.wait_until("leader", session.observer.get_leader)
    leader, replicas = session.observer.get_leader(), session.cluster.spec.replica_names
    async with AsyncExitStack() as stack:
        for name in replicas:
            kind = FaultKind.DISK_EMPTY if name == leader else FaultKind.KILL
            await stack.enter_async_context(session.injector.hold_fault(kind, name))
    await session.observer.wait_for_replicas(replicas)


def test_experts_keep_their_promises_and_each_alteration_is_found(tmp_path):
    withdrawn_digests, replaced_digests = [], []

    async def publish_under_faults(session):
        observer = session.observer
        await observer.wait_for_turns(2)
        async with (
            asyncio.timeout(SCENARIO_TIMEOUT_SECONDS),
            open_expert_workload(session) as workload,
        ):
            await crash_at_each_step(session, workload)
            assert (await publish_until_decided(workload, READER, "nan")).status == "refused"
            withdrawn_digests.append((await publish_until_decided(workload, AUTHOR)).digest)
            await lose_power_and_the_leaders_disk(session)
            await workload.clients[READER].fetch_experts(withdrawn_digests)
            await session.operator.apply_command(FlagBanks(names=(AUTHOR,)))
        length = observer.state.length
        await observer.wait_until("release", lambda: max([0, *observer.state.releases]) >= length)
        await session.operator.pause_when_settled()
        async with (
            asyncio.timeout(SCENARIO_TIMEOUT_SECONDS),
            open_expert_workload(session, seed=1) as workload,
        ):
            replaced_digests.append(observer.state.list_experts()[READER])
            assert (await publish_until_decided(workload, READER)).status == "accepted"
        await session.operator.export_release(READER)

    report = run_scenario(tmp_path, create_workload_spec(tmp_path), publish_under_faults)

    assert report.violations == []
    history = load_history(tmp_path)
    assert {event["step"] for event in history.events["step_failed"]} == set(EXPERT_STEPS)
    model, _ = check_ledger(history.entries)
    disks = [find_intact_objects(path) for path in tmp_path.glob("replicas/*/state")]
    assert all(disk.keys() >= set(model.experts.view.accepted.values()) for disk in disks)
    assert "0 replicas hold" in str(list(check_expert_events(history, model, [{}] * 3)))
    # The last release still lists the expert that READER replaced after it.
    pruned_disks = [{key: disk[key] for key in disk.keys() - replaced_digests} for disk in disks]
    assert "0 replicas hold" in str(list(check_expert_events(history, model, pruned_disks)))
    refusals = history.events | {"export_refused": history.events["model_exported"]}
    violations = check_expert_events(replace(history, events=refusals), model, disks)
    assert "could not export" in str(list(violations))
    for record_type, alter, description in RECORD_ALTERATIONS:
        entries = copy.deepcopy(history.entries)
        for entry in entries:
            if entry["record"]["type"] == record_type:
                alter(entry["record"])
        assert description in str(list(check_expert_records(entries)))
    release_experts = model.experts.view.accepted | {READER: replaced_digests[0]}
    late_download = {"start_time": 1e12, "time": 1e12, "digests": withdrawn_digests}
    for event_type, fields, description in [
        *EVENT_ALTERATIONS,
        ("experts_fetched", late_download, "was served a withdrawn"),
        ("model_exported", {"experts": release_experts}, "exported a wrong list"),
    ]:
        altered = copy.copy(history.events)
        altered[event_type] = [event | fields for event in altered[event_type]]
        violations = check_expert_events(replace(history, events=altered), model, disks)
        assert description in str(list(violations))
