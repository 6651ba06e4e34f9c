"""What the dashboard and the report say about ledgers that are built in memory, in a browser."""

import pytest

from ringvet.cli.status import describe_progress
from ringvet.consortium.status import summarize_progress
from ringvet.protocol import commands, records
from ringvet.protocol.identity import compute_fingerprint
from ringvet.protocol.rollback_preview import preview_rollback
from ringvet.protocol.statements import Assessment
from ringvet.protocol.status import ReplicaStatus
from ringvet.vetting.context import FINDING_COUNT, AuditFigures, Evidence, Quality, TriggerFinding
from tests.support import dashboard
from tests.support.dashboard import (
    VIEWPORTS,
    create_status,
    get_figure,
    is_on_first_screen,
    load_page,
)
from tests.support.expert_driver import ExpertDriver
from tests.support.requeueing_driver import RequeueingDriver

browser, page = dashboard.browser, dashboard.page
pytestmark = pytest.mark.xdist_group("dashboard")


def apply_action(ring, action):
    ring.append(ring.build_command(action))


def list_marked_banks(page, css_class):
    titles = page.locator(f"#ring circle.{css_class} title").all_text_contents()
    return [title.partition(":")[0] for title in titles]


@pytest.mark.parametrize("policy", ["none", "zorro", "safesplit", "ringvet"])
def test_only_a_vetted_run_shows_passed_verdicts(page, policy):
    (ring := RequeueingDriver(4, lap_count=1)).complete_run()
    load_page(page, ring, policy=policy)

    text, is_vetted = page.inner_text("main"), policy == "ringvet"
    assert f"policy {policy}" in page.inner_text("header")
    assert ("No bank vetted" not in text) == is_vetted
    assert ("3 of 3 passed" in text) == is_vetted
    assert bool(page.locator("#scores circle").count()) == is_vetted


def test_turn_that_the_policy_passes_over_is_not_shown_as_accepted(page):
    ring = RequeueingDriver(4, base_selection="policy")
    (base_id,), attempt = ring.accept_attempts(), ring.open_vote()
    ring.append(ring.build_acceptance().model_copy(update={"base_id": base_id}))
    load_page(page, ring, policy="zorro")

    assert page.inner_text(f"#attempt-{base_id} .badge") == "accepted"
    assert page.inner_text(f"#attempt-{attempt.id} .badge") == "not in the lineage"


def test_withdrawal_is_shown_until_the_next_release(page):
    (ring := RequeueingDriver(5, lap_count=1)).complete_run()
    release_id = ring.state.release.id
    apply_action(ring, commands.WithdrawBanks(names=("bank-01",)))
    load_page(page, ring)

    assert "the release still has the turns of bank-01." in page.inner_text("#withdrawal")
    assert page.inner_text(f"#attempt-{release_id} .badge") == "released"

    ring.complete_run()
    load_page(page, ring)

    assert page.locator("#withdrawal").count() == 0
    assert page.inner_text(f"#attempt-{release_id} .badge") == "flagged"


def test_flag_marks_only_its_own_turn_and_refuses_none(page):
    ring = RequeueingDriver(8, lap_count=1)
    turn_ids, attempt = ring.accept_attempts(3), ring.open_vote()
    apply_action(ring, commands.SetMemberStatus(name="bank-02", status="suspended"))
    apply_action(ring, commands.FlagCheckpoint(checkpoint_id=turn_ids[1]))
    load_page(page, ring)

    assert list_marked_banks(page, "flagged") == ["bank-01"]
    assert page.locator("#scores circle.flagged").count() == 1
    assert page.locator("#lineage .badge.flagged").count() == 1
    assert page.inner_text(f"#attempt-{turn_ids[2]} .badge") == "rolled back"
    assert page.inner_text(f"#attempt-{attempt.id} .badge") == "cancelled"
    assert get_figure(page, "Turns refused") == "0"


def test_only_banks_that_work_now_are_shown_as_working(page):
    def list_working_banks(**fields):
        load_page(page, ring, create_status(ring, **fields))
        return list_marked_banks(page, "open"), list_marked_banks(page, "committee")

    ring = RequeueingDriver(4)
    author, *verifiers = ring.banks
    apply_action(ring, commands.PauseRing())
    assert list_working_banks(phase="paused") == ([], [])
    apply_action(ring, commands.ResumeRing())
    ring.append(ring.build_opening())
    assert list_working_banks() == ([author], [])
    assert list_working_banks(disconnected_banks=(author,)) == ([], [])
    ring.append(ring.build_sealing())
    ring.append(ring.build_verifier_selection())
    assert list_working_banks() == ([], verifiers)
    assert list_working_banks(banks_without_rows=verifiers[:1]) == ([], verifiers[1:])
    assert list_working_banks(leader=None) == ([], [])
    assert list_working_banks(phase="unavailable", progress=None) == ([], [])
    assert "not live" in page.inner_text("#outdated")


def test_rollback_counts_only_turns(page):
    ring = RequeueingDriver(4, lap_count=5, release_interval_turns=4)
    while ring.state.tip.height < 10:
        ring.run_step()
    assert ring.state.release
    apply_action(ring, commands.FlagCheckpoint(checkpoint_id=ring.state.lineage[2]))
    load_page(page, ring)

    assert "9 turns rolled back, 8 to train again" in page.inner_text("#interventions")


def test_trained_laps_are_counted_in_the_lineage(page):
    (ring := RequeueingDriver(4, lap_count=5)).complete_run()
    apply_action(ring, commands.SetLapCount(lap_count=3))
    load_page(page, ring)
    assert page.text_content("#ring .large") == "5 laps trained"

    del ring.entries[1:]
    load_page(page, ring)
    assert page.text_content("#ring .large") == "0 laps trained"


@pytest.mark.parametrize(
    ("fields", "expected_warning"),
    [
        ({"rejected_data_banks": ("bank-01",)}, "data file not loaded: bank-01"),
        ({"banks_without_rows": ("bank-01",)}, "no rows, so no votes: bank-01"),
        ({"lost_checkpoint_ids": (3,)}, "no replica has the deltas of checkpoints 3"),
        ({"disconnected_banks": ("bank-01", "bank-02")}, "2 of 4 banks are not connected"),
    ],
)
def test_ring_with_a_warning_is_not_green(page, fields, expected_warning):
    ring = RequeueingDriver(4)
    load_page(page, ring, create_status(ring))
    assert page.locator(".badge.running").count() == 1

    load_page(page, ring, create_status(ring, **fields))
    assert page.locator(".badge.running").count() == 0
    assert expected_warning in page.inner_text(".warning")


def test_report_names_the_turns_that_a_complete_run_owes(page):
    (ring := RequeueingDriver(4, lap_count=3)).complete_run()
    ring.absent_banks = {"bank-02"}
    apply_action(ring, commands.FlagCheckpoint(checkpoint_id=ring.state.lineage[1]))
    ring.complete_run()
    load_page(page, ring)

    assert "wait for their bank: bank-02 (3)" in page.inner_text("main")
    assert list_marked_banks(page, "flagged") == []


def test_run_with_a_due_review_is_not_complete(page):
    ring = RequeueingDriver(20, lap_count=1)
    ring.complete_run()
    for bank in ring.banks[10:12]:
        verdict = ring.build_attestation(bank, False, ring.state.tip)
        ring.append(records.ObjectionRaised(verdict=verdict))
    load_page(page, ring)

    assert f"object to checkpoint {ring.state.tip.id}" in page.inner_text("main")
    assert "2 objected later" in page.inner_text(f"#attempt-{ring.state.tip.id}")
    assert "the run was not complete" in page.inner_text("#scope")


@pytest.mark.parametrize(
    ("unix_seconds", "expected_time"), [(1.8e9, "2027-01-15 08:00:00 UTC"), (1e30, "1e+30")]
)
def test_report_identifies_its_ledger_and_time(page, unix_seconds, expected_time):
    (ring := RequeueingDriver(4, lap_count=1)).complete_run()
    record = ring.build_command(commands.PauseRing())
    ring.append_entry(ring.build_entry(record, unix_seconds=unix_seconds))
    load_page(page, ring)

    state, text = ring.state, page.inner_text("main")
    assert f"{expected_time}, when the run was complete. A later flag can withdraw" in text
    assert f"Head hash: {state.head_hash}" in text
    assert f"Root fingerprint: {compute_fingerprint(state.root_certificate)}" in text
    assert state.release.digest in text


def accept_release(ring, recall, is_established):
    quality = Quality(
        pr_auc=recall,
        recall_at_1_percent=recall,
        recall_at_0_1_percent=recall,
        fraud_count=100,
        legitimate_count=10_000,
    )
    findings = (TriggerFinding(probes=(0,), effect=0),) * FINDING_COUNT
    evidence = Evidence(findings=findings, audit=AuditFigures(quality=quality)).to_bytes()
    assessment = Assessment(passed=True, score=0, evidence=evidence)
    ring.accept_attempts(len(ring.banks))
    verifiers = ring.open_vote(release=True).verifiers
    verdicts = tuple(ring.build_attestation(bank, assessment=assessment) for bank in verifiers)
    acceptance = ring.build_acceptance(verdicts)
    ring.append(acceptance.model_copy(update={"is_quality_established": is_established}))


@VIEWPORTS
@pytest.mark.parametrize(
    ("recall", "is_established", "expected_class", "expected_text"),
    [
        (0.01, True, "unusable", "Do not use release"),
        (0.8, False, "unconfirmed", "quality is not established"),
        (0.8, True, "usable", "can be used"),
    ],
)
def test_first_screen_says_whether_the_release_can_be_used(
    page, recall, is_established, expected_class, expected_text
):
    ring = RequeueingDriver(4)
    accept_release(ring, 0.5, is_established=False)
    accept_release(ring, recall, is_established)
    load_page(page, ring)

    assert is_on_first_screen(page, f"#quality.{expected_class}")
    assert expected_text in page.inner_text("#quality")
    assert get_figure(page, "Recall at 1%") == f"{recall:.0%}"
    assert page.locator("#quality circle.released").count() == 2
    load_page(page, ring, create_status(ring, phase="complete"))
    assert bool(page.locator(".badge.complete").count()) == (expected_class != "unusable")


@VIEWPORTS
def test_paused_ring_shows_its_disconnected_banks(page):
    ring = RequeueingDriver(40)
    apply_action(ring, commands.PauseRing())
    absent_banks = tuple(ring.banks[5:15])
    load_page(page, ring, create_status(ring, phase="paused", disconnected_banks=absent_banks))

    assert list_marked_banks(page, "disconnected") == list(absent_banks)
    assert page.inner_text("#activity .badge") == "paused, degraded"
    assert is_on_first_screen(page, ".notice:has-text('10 of 40 banks are not connected')")
    with page.expect_navigation():
        page.click("nav >> text=Banks")
    page.fill("#bank-search", "disconnected")
    assert page.locator("#bank-table tr:visible a").all_inner_texts() == list(absent_banks)
    page.fill("#bank-search", "connected")
    assert page.inner_text("#bank-count") == "30 of 40"


@VIEWPORTS
@pytest.mark.parametrize("phase", ["running", "paused", "complete"])
@pytest.mark.parametrize("follower", [None, ReplicaStatus.create_waiting("replica-1", "a peer")])
def test_header_is_degraded_without_a_follower(page, phase, follower):
    status = create_status(ring := RequeueingDriver(4), phase=phase)
    replicas = status.replicas | {"replica-1": follower}
    load_page(page, ring, status.model_copy(update={"replicas": replicas}))

    assert page.inner_text("#activity .badge.degraded") == f"{phase}, degraded"
    assert "1 of 2 replicas are not ready: replica-1" in page.inner_text(".warning")
    assert is_on_first_screen(page, ".warning")


@VIEWPORTS
def test_deep_rollback_is_at_the_top_with_the_count_that_is_trained_again(page):
    (ring := RequeueingDriver(4, lap_count=8, max_retraining_laps=2)).complete_run()
    preview = preview_rollback(ring.state, action := commands.FlagBanks(names=(ring.banks[1],)))
    apply_action(ring, action)
    load_page(page, ring, create_status(ring))
    text, height = page.inner_text("#rollback"), ring.state.tip.height
    assert is_on_first_screen(page, "#rollback")
    label, status_text = next(describe_progress(summarize_progress(ring.state)))

    ring.complete_run()
    count = ring.state.tip.height - height
    assert f"31 turns rolled back, {count} to train again. {count} still" in text
    assert label == "Rollback" and f"{count} turns to train again in all" in status_text
    assert "laps up to 8" in status_text
    assert f"at most {count} in all" in dict(preview.describe())["Retraining"]
    load_page(page, ring)
    assert "None is left" in page.inner_text("#rollback")


def test_status_counts_only_turns_that_were_rolled_back():
    ring = RequeueingDriver(7)
    turn_ids = ring.accept_attempts(19)
    apply_action(ring, commands.FlagCheckpoint(checkpoint_id=turn_ids[1]))

    lines = dict(describe_progress(summarize_progress(ring.state)))
    assert lines["Rollback"] == "retraining 17 rolled-back turns before the next release"


@VIEWPORTS
def test_report_lists_missed_turns(page):
    ring = RequeueingDriver(24, lap_count=3)
    ring.accept_attempts(24)
    ring.absent_banks = set(ring.banks[:10])
    ring.complete_run()
    load_page(page, ring)

    assert is_on_first_screen(page, "#missed")
    expected = [f"{bank}: laps 2, 3" for bank in ring.banks[:10]]
    assert page.locator("#missed-turns .item").all_inner_texts() == expected
    assert list_marked_banks(page, "missed") == list(ring.banks[:10])
    page.click("#missed-turns >> text=bank-03")
    assert get_figure(page, "Missed") == "2"
    assert "bank-00, bank-01" in dict(describe_progress(summarize_progress(ring.state)))["Missed"]


def test_experts_are_in_use_without_a_release(page):
    """Banks then score with the experts and their local models."""
    ring = ExpertDriver()
    ring.accept_experts(ring.banks[:3])

    load_page(page, ring, create_status(ring))

    assert get_figure(page, "Experts in use") == "3"
