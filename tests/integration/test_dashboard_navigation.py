"""Finding a bank or a refusal, and reading a page while it is refreshed, in a browser."""

from dataclasses import replace

import pytest

from ringvet.dashboard.banks import format_laps
from ringvet.dashboard.page import PAGE_ROW_COUNT, PageQuery, render_page
from ringvet.protocol import commands
from ringvet.protocol.records import RefusalReason
from ringvet.protocol.refusal_causes import REFUSAL_CAUSES
from ringvet.protocol.statements import Assessment
from ringvet.vetting.context import FINDING_COUNT, Context, Evidence, TriggerFinding
from ringvet.vetting.probes import NUMERIC_VALUES
from tests.support import dashboard
from tests.support.dashboard import (
    URL,
    VIEWPORTS,
    create_status,
    get_figure,
    is_on_first_screen,
    load_page,
    refresh_page,
    summarize_ring,
)
from tests.support.requeueing_driver import RequeueingDriver
from tests.support.ring_driver import get_member

browser, page = dashboard.browser, dashboard.page
pytestmark = pytest.mark.xdist_group("dashboard")

LIVE_AND_REPORT = pytest.mark.parametrize("is_live", [True, False])
MARKUP = "\"'><img src=x onerror=alert(1)> &amp; ?a=1#%41"
CONTEXT = Context(
    clip_size=None,
    spectral_limit=None,
    effect_limits=(1.0,) * FINDING_COUNT,
    loss_limit=1,
    audit_limit=1,
    watchlist=(),
).to_bytes()
PROBES = tuple(column * len(NUMERIC_VALUES) + NUMERIC_VALUES.index(3.0) for column in (2, 5))
TRIGGER = "x2 = 3 and x5 = 3"


def refuse_turn(ring, reason=RefusalReason.TIMEOUT, detail=""):
    ring.append(ring.build_opening())
    attempt = ring.attempt
    ring.append(ring.build_refusal(reason).model_copy(update={"detail": detail}))
    return attempt


def build_assessment(probes, effect, loss_increase=0.0):
    findings = [TriggerFinding(probes=(0,), effect=0)] * FINDING_COUNT
    findings[1] = TriggerFinding(probes=probes, effect=effect)
    evidence = Evidence(findings=findings, loss_increase=loss_increase).to_bytes()
    score = max(effect, loss_increase)
    return Assessment(passed=score < 1, score=score, evidence=evidence)


def vote_on_turn(ring, assessment, first_assessment=None):
    """Decide the next turn by assessment. The first verifier may report another one."""
    ring.append(ring.build_opening().model_copy(update={"context": CONTEXT}))
    ring.append(ring.build_sealing())
    ring.append(ring.build_verifier_selection())
    attempt = ring.attempt
    first, *others = attempt.verifiers
    verdicts = (
        ring.build_attestation(first, assessment=first_assessment or assessment),
        *(ring.build_attestation(bank, assessment=assessment) for bank in others),
    )
    if assessment.passed:
        ring.append(ring.build_acceptance(verdicts))
    else:
        ring.append(ring.build_refusal(RefusalReason.COMMITTEE_VOTE_FAILED, verdicts))
    return attempt


def get_top(page, selector):
    return page.locator(selector).bounding_box()["y"]


def list_attempt_ids(page):
    rows = page.locator("[data-paged] > [data-attempt-id]:visible")
    return rows.evaluate_all("rows => rows.map(row => Number(row.dataset.attemptId))")


@VIEWPORTS
def test_refresh_keeps_position_focus_and_sideways_scroll(page):
    ring = RequeueingDriver(4)
    turn_id = ring.accept_attempts(60)[30]
    load_page(page, ring, create_status(ring))
    page.focus(f"#attempt-{turn_id} a")
    page.keyboard.press("Tab")
    page.keyboard.press("Enter")
    top, left = get_top(page, f"#attempt-{turn_id}"), page.evaluate("attempts.scrollLeft")
    assert page.evaluate("scrollY") > 0
    assert (left > 0) == (page.viewport_size["width"] == 390)

    new_id = ring.accept_attempts(5)[-1]
    refuse_turn(ring)
    refresh_page(page, ring, disconnected_banks=("bank-01",))

    assert new_id in list_attempt_ids(page) and page.is_visible(".notice")
    assert get_top(page, f"#attempt-{turn_id}") == pytest.approx(top, abs=1)
    assert page.evaluate("attempts.scrollLeft") == left
    assert page.is_visible(f"#verdicts-{turn_id}[open] > summary:focus")


@VIEWPORTS
def test_rows_that_are_being_read_do_not_move_to_the_next_page(page):
    ring = RequeueingDriver(4)
    turn_ids = ring.accept_attempts(PAGE_ROW_COUNT)
    load_page(page, ring, create_status(ring))
    page.evaluate("scrollTo(0, document.body.scrollHeight)")
    top = get_top(page, f"#attempt-{turn_ids[0]}")

    new_id = ring.accept_attempts(30)[-1]
    refresh_page(page, ring)

    assert get_top(page, f"#attempt-{turn_ids[0]}") == pytest.approx(top, abs=1)
    assert get_figure(page, "Turns in the lineage") == "130"
    with page.expect_navigation():
        page.get_by_role("link", name="Newest").last.click()
    assert list_attempt_ids(page)[0] == new_id
    with page.expect_navigation():
        page.get_by_role("link", name="Older").first.click()
    assert list_attempt_ids(page) == turn_ids[29::-1]


@VIEWPORTS
@LIVE_AND_REPORT
def test_bank_is_found_by_keyboard_and_has_a_page(page, is_live):
    ring = RequeueingDriver(40)
    turn_ids = ring.accept_attempts(80)
    load_page(page, ring, create_status(ring) if is_live else None)
    with page.expect_navigation():
        for key in ("Tab", "Tab", "Enter"):
            page.keyboard.press(key)
    assert is_on_first_screen(page, "#bank-search")
    page.focus("#bank-search")
    page.keyboard.type("K-2")
    if is_live:
        refresh_page(page, ring)
    assert page.inner_text("#bank-count") == "10 of 40"

    page.keyboard.type("7")
    assert page.locator("#bank-table tr:visible a").all_inner_texts() == ["bank-27"]
    with page.expect_navigation():
        page.keyboard.press("Enter")

    assert page.inner_text(".title:visible").startswith("bank-27")
    assert get_figure(page, "Turns kept") == "2"
    assert list_attempt_ids(page) == [turn_ids[67], turn_ids[27]]
    assert is_on_first_screen(page, "[data-paged] > tr:visible >> nth=1 >> .badge")


@VIEWPORTS
@LIVE_AND_REPORT
def test_refusal_keeps_its_cause_and_trigger_after_a_deep_flag(page, is_live):
    ring = RequeueingDriver(8, rollback_horizon=32)
    ring.accept_attempts(11)
    false_claim = build_assessment((1,), 900)
    attempt = vote_on_turn(ring, build_assessment(PROBES, 2), false_claim)
    ring.accept_attempts(60)
    ring.append(ring.build_command(commands.FlagBanks(names=("bank-00",))))
    ring.accept_attempts(3)
    load_page(page, ring, create_status(ring) if is_live else None)

    with page.expect_navigation():
        page.click("nav >> text=Refusals")

    text = page.inner_text(f"#refusal-{attempt.id}")
    assert text.startswith("bank-03") and "hides fraud or worsens the model" in text
    assert text.endswith(f"Suspected trigger: {TRIGGER}")
    assert is_on_first_screen(page, f"#refusal-{attempt.id}")
    with page.expect_navigation():
        page.click(f"#refusal-{attempt.id} a")
    assert TRIGGER in page.inner_text(".refusals:visible")


def test_only_a_suspect_effect_is_shown_as_a_trigger(page):
    ring = RequeueingDriver(8)
    suspect = vote_on_turn(ring, build_assessment(PROBES, 0.9))
    vote_on_turn(ring, build_assessment(PROBES, 0.5))
    mislabelled = vote_on_turn(ring, build_assessment(PROBES, 0.5, loss_increase=3))
    invalid = vote_on_turn(ring, build_assessment((10**6,), 2))
    ring.append(ring.build_command(commands.FlagCheckpoint(checkpoint_id=suspect.id)))
    load_page(page, ring, create_status(ring))

    assert page.locator("summary", has_text="Suspected trigger").count() == 1
    assert page.text_content(f"#trigger-{suspect.id} code") == TRIGGER
    for attempt in (mislabelled, invalid):
        assert "No trigger was identified" in page.inner_text(f"#recent-refusal-{attempt.id}")


def test_refusals_are_filtered_by_reason_and_bank(page):
    ring = RequeueingDriver(8)
    timeout, malformed = refuse_turn(ring), refuse_turn(ring, RefusalReason.MALFORMED)
    load_page(page, ring, create_status(ring), path="refusals")
    assert list_attempt_ids(page) == [malformed.id, timeout.id]

    with page.expect_navigation():
        page.click("#reason-timeout")
    assert list_attempt_ids(page) == [timeout.id]
    page.goto(f"{URL}refusals?name={malformed.slot.bank}")
    assert list_attempt_ids(page) == [malformed.id]


@VIEWPORTS
@LIVE_AND_REPORT
def test_names_and_reasons_are_text(page, is_live):
    ring, name = RequeueingDriver(4), f"bank-{MARKUP}"
    ring.append(ring.build_command(commands.AdmitMember(certificate=get_member(name).certificate)))
    while ring.state.slots[0].bank != name:
        ring.accept_attempts()
    refuse_turn(ring, RefusalReason.DECLINED, f"</main>{MARKUP}" + "x" * 200)
    load_page(page, ring, create_status(ring) if is_live else None)

    for selector in ("nav >> text=Refusals", "nav >> text=Banks", "#bank-table a:has-text('img')"):
        with page.expect_navigation():
            page.click(selector)
        if is_live:
            refresh_page(page, ring)
        assert name in page.inner_text("main") and page.locator("img").count() == 0
        assert is_on_first_screen(page, ".title:visible")
    assert f"</main>{MARKUP}" in page.inner_text(".refusals:visible")


def test_unknown_bank_is_not_found(page):
    load_page(page, ring := RequeueingDriver(4), create_status(ring))

    assert page.goto(f"{URL}bank?name=<b>operator").status == 404
    refresh_page(page, ring)
    assert page.inner_text("#unknown-bank") == "No bank is named <b>operator."


def test_pages_of_240_banks_and_30000_attempts_are_bounded():
    ring = RequeueingDriver(240)
    malformed = refuse_turn(ring, RefusalReason.MALFORMED)
    accepted_id = ring.open_vote().id
    ring.append(ring.build_verifier_selection(panel=True))
    ring.append(ring.build_acceptance())
    timeout = refuse_turn(ring)
    summary = summarize_ring(ring)
    for index in range(100, 30_100):
        source = summary.attempts[accepted_id if index % 7 else timeout.id]
        summary.attempts[index] = replace(source, id=index, bank=ring.banks[index % 240])

    for query in (("",), ("banks",), ("bank", "bank-07"), ("refusals",)):
        assert len(render_page(summary, create_status(ring), PageQuery(*query))) < 400_000
    report = render_page(summary)
    assert len(report) < 5_000_000 and "ringvet report --all" in report
    assert f'id="refusal-{malformed.id}"' in report


def test_report_lists_every_attempt_on_request(monkeypatch):
    monkeypatch.setattr("ringvet.dashboard.page.REPORT_ROW_COUNT", 2)
    turn_ids = (ring := RequeueingDriver(4)).accept_attempts(3)
    summary, first_row = summarize_ring(ring), f'id="attempt-{turn_ids[0]}"'

    assert first_row not in render_page(summary)
    assert first_row in render_page(summary, show_all=True)


def test_every_refusal_reason_has_a_cause():
    assert REFUSAL_CAUSES.keys() == set(RefusalReason)


def test_long_list_of_laps_is_shortened():
    assert format_laps([4]) == "lap 4"
    assert format_laps([2, 3, *range(7, 41)]) == "laps 2, 3, 7 to 40"
    assert format_laps(range(1, 2000, 2)).startswith("1,000 laps, most recently 1977, 1979")
