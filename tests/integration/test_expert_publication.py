"""Experts on three real replicas of a paused ring, with one lying and one silent bank."""

import asyncio
import json

import pytest
from structlog.testing import capture_logs

from ringvet.bank.experts.exchange import (
    ExpertConflictError,
    fetch_experts,
    prune_expert_cache,
    publish_expert,
)
from ringvet.dashboard.page import render_page
from ringvet.ledger.ledger_file import summarize_ledger_file
from ringvet.protocol.document import compute_digest
from ringvet.protocol.experts.documents import ExpertSubmission
from ringvet.replica.recovery.backup import create_backup
from ringvet.transport.access import PeerLimits
from ringvet.transport.client import RequestRefusedError
from tests.support.expert_cluster import (
    LIAR,
    SILENT_BANK,
    create_cluster,
    run_scenario,
    wait_for_copies,
)
from tests.support.live_cluster import read_metrics, run_as_operator

pytestmark = pytest.mark.xdist_group("expert_publication")


@pytest.fixture(scope="module")
def cluster(tmp_path_factory):
    with create_cluster(tmp_path_factory.mktemp("experts"), 11, 3) as cluster:
        yield cluster


def test_honest_experts_pass_a_liar_a_silent_bank_and_a_missing_upload(cluster, tmp_path):
    async def publish_all(ring):
        await ring.announce_expert(SILENT_BANK, compute_digest(b"absent"), 6)
        banks = sorted(set(ring.clients) - {SILENT_BANK})
        experts = await asyncio.gather(*map(ring.publish_sample, banks))
        assert {expert.status for expert in experts} == {"accepted"}
        digests = [expert.digest for expert in experts]
        (tmp_path / digests[0]).write_bytes(b"corrupt")
        contents = await fetch_experts(ring.clients[LIAR], tmp_path, digests)
        assert list(map(compute_digest, contents)) == digests
        assert (await ring.publish_sample(SILENT_BANK)).status == "accepted"

    run_scenario(cluster, publish_all)


def test_defective_experts_are_refused_with_a_reason_and_the_old_ones_stay(cluster):
    reasons = {
        "nan": ("format", "NaN"),
        "wrong_shape": ("format", "shapes"),
        "pickle": ("format", "not in safetensors format"),
        "oversized": ("oversized", "max_expert_bytes"),
        "flooding": ("false_positives", "max_expert_false_positive_rate"),
    }

    async def replace_expert(ring, bank, kind):
        old, new = await ring.publish_sample(bank), await ring.publish_sample(bank, kind)
        assert (new.status, new.accepted_digest) == ("refused", old.digest)
        assert new.refusal.reason == reasons[kind][0]
        assert reasons[kind][1] in new.refusal.detail
        with pytest.raises(RequestRefusedError, match="refused"):
            await ring.clients[LIAR].fetch_experts([new.digest])
        await wait_for_copies(cluster, new.digest, 0)
        return new.refusal.detail

    async def replace_experts(ring):
        cases = zip(ring.clients, reasons, strict=False)
        return await asyncio.gather(*(replace_expert(ring, *case) for case in cases))

    with capture_logs() as events:
        details = run_scenario(cluster, replace_experts)

    assert {item["detail"] for item in events if item["event"] == "expert_refused"} == set(details)
    table = run_as_operator(cluster, "expert", "list")
    assert all(detail in table for detail in details)


def test_bank_can_write_neither_anothers_expert_nor_a_generation_twice(cluster):
    async def misbehave(ring):
        client, data = ring.clients["bank-005"], ring.create_expert("valid", 0)
        submission = await ring.announce_expert("bank-005", compute_digest(data), len(data))
        with pytest.raises(RequestRefusedError, match="sent the expert of 'bank-005'"):
            await ring.clients[LIAR].submit_expert(submission, data)
        with pytest.raises(RequestRefusedError, match="lacks the submitted byte_count or digest"):
            await client.submit_expert(submission, data[::-1])
        generation = submission.generation
        with pytest.raises(RequestRefusedError, match="invalid signature"):
            await client.submit_expert(submission.model_copy(update={"generation": generation + 1}))
        for _ in range(2):
            expert = await publish_expert(client, client.credentials, generation, data)
            assert (expert.generation, expert.status) == (generation, "accepted")
        for other_generation in (generation, generation + 2):
            with pytest.raises(ExpertConflictError, match=f"holds generation {generation}"):
                await publish_expert(client, client.credentials, other_generation, None)

    run_scenario(cluster, misbehave)


def test_naming_a_checkpoint_as_an_expert_neither_serves_nor_deletes_it(cluster):
    async def name_checkpoint(ring):
        digest = (await ring.operator.get_state()).tip.digest
        await ring.announce_expert(LIAR, digest, 1)
        replaced = await ring.publish_sample("bank-006")
        assert (await ring.operator.get_state()).experts[LIAR].status == "submitted"
        await ring.publish_sample(LIAR, "empty")
        await ring.publish_sample("bank-006")
        await wait_for_copies(cluster, replaced.digest, 0)
        await wait_for_copies(cluster, digest, 3)

    run_scenario(cluster, name_checkpoint)


def test_flag_withdraws_an_expert_from_replicas_caches_backups_and_reports(cluster, tmp_path):
    bank, cache = "bank-008", tmp_path / "cache"

    async def flag_author(ring):
        kept, expert = await asyncio.gather(*map(ring.publish_sample, ["bank-007", bank]))
        await fetch_experts(ring.clients[LIAR], cache, [kept.digest, expert.digest])
        for command in (("checkpoint", "flag", "--bank", bank), ("member", "resume", bank)):
            await asyncio.to_thread(run_as_operator, cluster, *command)
        prune_expert_cache(cache, await ring.operator.get_state())
        with pytest.raises(RequestRefusedError, match="withdrawn"):
            await fetch_experts(ring.clients[LIAR], cache, [expert.digest])
        page = await ring.clients[LIAR].fetch_expert_page([expert.digest, kept.digest])
        assert list(page) == [kept.digest]
        await wait_for_copies(cluster, expert.digest, 0)
        await wait_for_copies(cluster, kept.digest, 3)
        return kept.digest

    kept_digest = run_scenario(cluster, flag_author)

    assert [path.name for path in cache.iterdir()] == [kept_digest]
    assert "1 withdrawn" in run_as_operator(cluster, "status")
    rows = json.loads(run_as_operator(cluster, "expert", "list", "--json"))
    assert [row["bank"] for row in rows if row["status"] == "withdrawn"] == [bank]
    metrics = read_metrics(cluster.spec.metrics_addresses["replica-0"])
    assert metrics["ringvet_experts", "withdrawn"] == 1
    manifest = create_backup(cluster.replica_configs["replica-0"], tmp_path / "backup")
    assert kept_digest in manifest.object_digests
    page = render_page(summarize_ledger_file(tmp_path / "backup" / "ledger.jsonl"))
    assert "its bank was flagged" in page


@pytest.mark.parametrize("bank_count", [2, 3])
def test_smallest_rings_accept_experts_and_limit_their_rate(tmp_path, bank_count):
    async def exhaust_burst(ring):
        experts = await asyncio.gather(*map(ring.publish_sample, ring.clients))
        assert {expert.status for expert in experts} == {"accepted"}
        burst_count = PeerLimits().burst_expert_submission_count
        for _ in range(burst_count - 1):
            await ring.publish_sample("bank-000", "empty")
        client, run_id = ring.clients["bank-000"], (await ring.operator.get_state()).run_id
        submission = ExpertSubmission.create(
            client.credentials, run_id, generation=burst_count + 1, digest=None, byte_count=0
        )
        assert (await client.submit_expert(submission)).delay_seconds > 3000
        assert (await ring.publish_sample("bank-001")).status == "accepted"
        assert (await client.get_state()).get_expert_generation("bank-000") == burst_count

    with create_cluster(tmp_path, bank_count, 1) as cluster:
        run_scenario(cluster, exhaust_burst)


def test_silent_panel_decides_nothing_and_is_replaced(tmp_path):
    async def publish_until_a_panel_is_silent(ring):
        # Three of the seven banks are silent, so about half of the panels lack a majority.
        for bank in [*sorted(ring.clients)[3:]] * 8:
            assert (await ring.publish_sample(bank)).status == "accepted"
            records = [entry.record async for entry in ring.operator.iterate_entries()]
            closings = [item for item in records if item.type == "expert_review_closed"]
            if not all(item.accepted for item in closings):
                return records[-2]
        raise AssertionError("no panel of 32 had a silent majority")

    silent_banks = {"bank-000", "bank-001", "bank-002"}
    with create_cluster(tmp_path, 7, 1, panel_size=3, verdict_timeout_seconds=2) as cluster:
        opening = run_scenario(cluster, publish_until_a_panel_is_silent, silent_banks)

    assert opening.unavailable
    assert not set(opening.unavailable) & set(opening.panel)


def test_undefended_control_takes_no_expert(tmp_path):
    async def publish_sample(ring):
        with pytest.raises(RequestRefusedError, match="has no experts"):
            await ring.publish_sample("bank-000")

    with create_cluster(tmp_path, 2, 1, policy="none") as cluster:
        run_scenario(cluster, publish_sample)
