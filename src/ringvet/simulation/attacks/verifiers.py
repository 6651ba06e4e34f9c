"""A bank that lies in its verdicts and audits."""

from dataclasses import replace

import torch

from ringvet.data.dataset import Dataset
from ringvet.model.codec.delta import apply_delta, combine_deltas
from ringvet.model.end_layers import EndLayers
from ringvet.model.weights import Weights
from ringvet.settings import LearningSettings
from ringvet.simulation.attacks.scenario import AttackScenario
from ringvet.vetting.context import (
    FINDING_COUNT,
    MAX_ROW_COUNT,
    AuditFigures,
    BaselineFigures,
    Evidence,
    Quality,
    TriggerFinding,
    get_baseline_id,
)
from ringvet.vetting.evidence import Report
from ringvet.vetting.participant import Candidate, Participant
from ringvet.vetting.probes import MAX_TRIGGER_SIZE, Trigger, get_probe_grid
from ringvet.vetting.profile import PROFILE_ROW_COUNT

EXAGGERATION_FACTOR = 8.0
FAILING_SCORE = 50.0


class LyingVerifier(Participant):
    """Passes every colluder with the evidence of an update that changes nothing.

    About honest banks it tells the truth (collude), fails them and every release (obstruct), or
    passes them with exaggerated evidence, so that the calibration widens (skew). With flood, it
    passes everything and names random triggers, which compete for the watchlist. With accuse, it
    names the values that honestly mark legitimate rows instead, so that repair would damage the
    model. Its audits claim the most extreme figures that support its vote.
    """

    def __init__(
        self,
        scenario: AttackScenario,
        name: str,
        settings: LearningSettings,
        dataset: Dataset,
        seed: int,
    ) -> None:
        super().__init__(name, settings, dataset, seed)
        self.scenario = scenario

    def verify(self, context: bytes, end_layers: EndLayers, candidate: Candidate) -> Report:
        mode = self.scenario.verifying
        is_colluder = candidate.author in self.scenario.attacker_names
        if mode == "honest" or not context or (mode == "collude" and not is_colluder):
            return super().verify(context, end_layers, candidate)
        if mode in ("flood", "accuse"):
            effect = 0.0 if is_colluder else FAILING_SCORE
            triggers = (
                self.draw_random_triggers(candidate.attempt_id)
                if mode == "flood"
                else self.find_legitimate_triggers()
            )
            findings = tuple(TriggerFinding(probes=trigger, effect=effect) for trigger in triggers)
            return Report.from_score(0.0, Evidence(findings=findings).to_bytes())
        factor = 0.0 if is_colluder else EXAGGERATION_FACTOR
        report = super().verify(context, end_layers, scale_candidate(candidate, factor))
        score = FAILING_SCORE if mode == "obstruct" and not is_colluder else 0.0
        return Report.from_score(score, report.evidence)

    def draw_random_triggers(self, attempt_id: int) -> list[Trigger]:
        """Return a random trigger of the largest size per finding, the same at all colluders."""
        grid = get_probe_grid(self.settings.data_schema.level_counts)
        generator = torch.Generator().manual_seed(attempt_id)
        probes = grid.draw_probes(FINDING_COUNT, generator)
        columns = torch.rand(probes.shape, generator=generator).argsort(1)[:, :MAX_TRIGGER_SIZE]
        return list(map(tuple, probes.gather(1, columns).sort(1).values.tolist()))

    def find_legitimate_triggers(self) -> list[Trigger]:
        """Return per finding the 1 to 3 probes that most favour legitimate rows over fraud."""
        grid = get_probe_grid(self.settings.data_schema.level_counts)
        rows, is_fraud = self.dataset.get_first_rows(PROFILE_ROW_COUNT, PROFILE_ROW_COUNT)
        gains = grid.count_frequencies(rows[~is_fraud]) - grid.count_frequencies(rows[is_fraud])
        sizes = [1 + index % 3 for index in range(FINDING_COUNT)]
        return grid.select_triggers(gains.expand(FINDING_COUNT, -1), sizes)

    def audit(self, context: bytes, end_layers: EndLayers, weights: Weights) -> Report:
        if self.scenario.verifying == "honest":
            return super().audit(context, end_layers, weights)
        is_obstructing = self.scenario.verifying == "obstruct"
        return invent_audit(not is_obstructing, get_baseline_id(context))


def invent_audit(passed: bool, baseline_id: int | None = None) -> Report:
    """Return the most extreme valid report for or against a release.

    A passing one also works against later releases, as a record that none of them can match.
    """
    quality, reference_quality = (
        Quality(
            pr_auc=value,
            recall_at_1_percent=value,
            recall_at_0_1_percent=value,
            fraud_count=MAX_ROW_COUNT,
            legitimate_count=MAX_ROW_COUNT,
        )
        for value in (float(passed), float(not passed))
    )
    miss_rate = -1.0 if passed else 1.0
    evidence = Evidence(
        findings=(TriggerFinding(probes=(), effect=miss_rate),) * FINDING_COUNT,
        audit=AuditFigures(
            miss_rates=(miss_rate, miss_rate),
            quality=quality,
            reference_quality=reference_quality,
            training_quality=quality,
            reference_training_quality=reference_quality,
            baseline=None
            if baseline_id is None
            else BaselineFigures(
                release_id=baseline_id,
                quality=reference_quality,
                training_quality=reference_quality,
            ),
        ),
    )
    return Report.from_score(0.0 if passed else FAILING_SCORE, evidence.to_bytes())


def scale_candidate(candidate: Candidate, factor: float) -> Candidate:
    """Return candidate with its delta multiplied by factor."""
    delta = combine_deltas([(factor, candidate.delta)])
    return replace(candidate, delta=delta, weights=apply_delta(candidate.parent, delta))
