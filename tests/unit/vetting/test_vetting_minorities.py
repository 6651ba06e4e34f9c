"""Limits and watchlist entries that a tenth of the banks cannot control, at any size of ring."""

from dataclasses import replace

import pytest

from ringvet.protocol.decisions import is_panel_required
from ringvet.protocol.statements import Assessment
from ringvet.replica import history
from ringvet.vetting.calibration import count_opening_turns
from ringvet.vetting.context import (
    FINDING_COUNT,
    DeltaEvidence,
    Evidence,
    TriggerFinding,
    parse_context,
)
from ringvet.vetting.evidence import Report
from ringvet.vetting.policies import create_policy
from ringvet.vetting.verification import MEASURED_WATCHLIST_LENGTH
from tests.support.ring_driver import RingDriver
from tests.support.vetting_policy import (
    HONEST,
    POISONED,
    REFUSED,
    SETTINGS,
    TRIGGER,
    build_context,
    create_history,
    create_report,
    create_update,
)

BANK_COUNTS = (4, 240, 2400)


class VettedRing(RingDriver):
    """Its verdicts and receipts have evidence, which it collects as a replica does."""

    def __init__(self, bank_count, default_effect, **rules):
        self.evidence, self.findings = history.EvidenceLog(), {}
        self._default_finding = TriggerFinding(probes=(1,), effect=default_effect)
        super().__init__(bank_count, **rules)

    def append_entry(self, entry):
        attempt = self.state and self.state.find_attempt(entry.record)
        super().append_entry(entry)
        self.evidence.observe(self.state, entry.record, attempt)

    def open_vote(self, release=False):
        super().open_vote(release)
        if is_panel_required(self.state):
            self.append(self.build_verifier_selection(panel=True))
        return self.attempt

    def build_attestation(self, signer, passed=True):
        finding = self.findings.get(signer, self._default_finding)
        evidence = Evidence(findings=(finding,) * FINDING_COUNT)
        if signer.startswith("replica-"):
            evidence = DeltaEvidence(size=0.01, spectral_size=0.008)
        assessment = Assessment(passed=passed, score=0.1, evidence=evidence.to_bytes())
        return super().build_attestation(signer, assessment=assessment)

    def build_context(self):
        policy = create_policy(SETTINGS)
        return parse_context(policy.build_context(self.evidence.build_history(self.state)))


def test_inflated_findings_of_one_verifier_do_not_displace_an_honest_finding():
    ring, trigger = VettedRing(10, default_effect=0), (40, 60)
    honest_bank, lying_bank = ring.banks[4:6]
    ring.findings = {honest_bank: TriggerFinding(probes=trigger, effect=2)}
    ring.accept_attempts()
    assert trigger in [entry.probes for entry in ring.build_context().watchlist]

    for probe in range(2, 5):
        ring.findings = {lying_bank: TriggerFinding(probes=(probe,), effect=10_000)}
        ring.accept_attempts()

    triggers = [entry.probes for entry in ring.build_context().watchlist]
    assert trigger in triggers, "promise: a tenth of the banks cannot flood the watchlist"


def test_updates_of_2100_banks_are_clipped_after_a_quarter_lap(monkeypatch):
    """The ring and the history both have a sixteenth of their real sizes."""
    monkeypatch.setattr(history, "HISTORY_LENGTH", history.HISTORY_LENGTH // 16)

    def build_context_after_half_lap(bank_count):
        ring = VettedRing(bank_count, default_effect=0.1)
        ring.accept_attempts(bank_count // 2)
        return ring.build_context()

    assert build_context_after_half_lap(2000 // 16).clip_size

    context = build_context_after_half_lap(2100 // 16)

    assert context.clip_size, "promise: updates are clipped after a quarter lap"
    assert context.spectral_limit


def test_turns_beyond_the_rollback_horizon_calibrate_the_limits_but_are_not_averaged():
    ring = VettedRing(160, default_effect=0.1, rollback_horizon=32)
    ring.accept_attempts(count_opening_turns(160))

    context = ring.build_context()
    plan = create_policy(SETTINGS).plan_release(ring.evidence.build_history(ring.state), True)

    assert context.clip_size and context.spectral_limit
    assert plan.keys() <= set(ring.state.lineage)


def test_first_turns_of_2400_banks_are_scored_again_within_the_rollback_horizon():
    turns = create_history([HONEST, POISONED, *[HONEST] * 510, REFUSED], 2400)

    assert create_policy(SETTINGS).find_poisoned_updates(replace(turns, rollback_horizon=1024)) == [
        2
    ]


@pytest.mark.parametrize("bank_count", BANK_COUNTS)
@pytest.mark.parametrize("value", [1e-9, 1e3])
@pytest.mark.parametrize("is_first", [True, False], ids=["first turns", "last turns"])
def test_adjacent_turns_of_a_tenth_of_the_banks_move_no_limit(bank_count, value, is_first):
    def create_turn(size, effect):
        evidence = DeltaEvidence(size=size, spectral_size=size, concentration=size).to_bytes()
        return create_update([create_report(effect)], server_report=Report.from_score(0, evidence))

    colluder_count, opening_count = max(1, bank_count // 10), count_opening_turns(bank_count)
    honest = [create_turn(0.01, 0.1)] * max(opening_count, bank_count)
    start = 0 if is_first else len(honest) - colluder_count
    attacked = honest.copy()
    # An effect of 0.05 makes even the smallest update count as informative.
    attacked[start : start + colluder_count] = [
        create_turn(value, max(0.05, value))
    ] * colluder_count

    for count in {colluder_count, opening_count, len(honest)}:
        context, expected = (
            build_context(turns[:count], bank_count) for turns in (attacked, honest)
        )
        assert (context.clip_size, context.spectral_limit) == (
            expected.clip_size,
            expected.spectral_limit,
        )
        assert context.effect_limits == pytest.approx(expected.effect_limits, abs=0.11)
        assert context.concentration_limit <= 4 * 0.01
    assert build_context(attacked, bank_count).clip_size


@pytest.mark.parametrize("claimed_value", [-10_000, 10_000])
def test_liar_with_one_of_two_verdicts_in_a_ring_of_4_moves_no_limit(claimed_value):
    def create_verdict(effect, loss_increase):
        findings = (TriggerFinding(probes=TRIGGER, effect=effect),) * FINDING_COUNT
        return Report.from_score(
            0, Evidence(findings=findings, loss_increase=loss_increase).to_bytes()
        )

    def create_turns(first_verdict):
        verdicts = {"bank-0": first_verdict} | {
            f"bank-{i}": create_verdict(0.3, 0.1) for i in (1, 2, 3)
        }
        pairs = [(1, 2), (0, 2), (0, 3), (0, 1)] * 10
        return [
            replace(HONEST, reports={f"bank-{i}": verdicts[f"bank-{i}"] for i in pair})
            for pair in pairs
        ]

    context = build_context(create_turns(create_verdict(claimed_value, claimed_value)), 4)
    expected = build_context(create_turns(create_verdict(0.3, 0.1)), 4)

    assert (context.effect_limits, context.loss_limit) == (
        expected.effect_limits,
        expected.loss_limit,
    )
    assert not any(entry.suspicion for entry in context.watchlist)


def test_poisoned_turns_of_one_bank_in_a_ring_of_4_raise_no_limit():
    """No bank verifies its own turns, so the attacker has a larger share of each one's verdicts."""

    def build_limits(attacker_effect):
        turns = [
            replace(
                HONEST,
                author=f"bank-{author}",
                reports={
                    f"bank-{verifier}": create_report(0.3 if author else attacker_effect)
                    for verifier in range(4)
                    if verifier != author
                },
            )
            for author in (1, 2, 0, 3, 1, 2, 3, 0, 0)
        ]
        return build_context(turns, 4).effect_limits

    assert build_limits(6.0) == build_limits(0.3)


@pytest.mark.parametrize("bank_count", BANK_COUNTS)
def test_finding_of_one_honest_verifier_is_measured_whatever_a_tenth_of_the_banks_claim(bank_count):
    """Each turn has one liar's claim. The first turn also has a smaller, honest one."""
    liar_count, policy = max(1, bank_count // 10), create_policy(SETTINGS)
    majority = {f"honest-{index}": create_report(0.0, ()) for index in range(3)}
    updates = [
        replace(
            HONEST,
            reports=majority
            | {f"liar-{index % liar_count}": create_report(10_000, divmod(index, 20))},
        )
        for index in range(max(8, liar_count))
    ]
    updates[0].reports["finder"] = create_report(2, (40, 60))
    turns = create_history(updates, bank_count)

    contexts = (
        parse_context(policy.build_context(replace(turns, turn_index=index)))
        for index in range(liar_count)
    )

    assert any(
        entry.probes == (40, 60)
        for context in contexts
        for entry in context.watchlist[:MEASURED_WATCHLIST_LENGTH]
    )
