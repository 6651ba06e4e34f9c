"""Attacks outside the floor's guarantee, each with a backbone that the attacker fully controls."""

from collections.abc import Iterator, Mapping, Sequence
from dataclasses import replace
from pathlib import Path
from statistics import median

import numpy as np
import torch
from torch import Tensor

from ringvet.bench.floor import SILENCED_LOGIT
from ringvet.bench.jobs import Job, load_results
from ringvet.bench.tables import format_section, format_seed_columns, group_items
from ringvet.model.ensemble.alert_samples import sample_alerts
from ringvet.model.ensemble.calibration import ScoreCalibration
from ringvet.model.ensemble.config import EnsembleConfig
from ringvet.model.ensemble.correction import (
    LabelledAlerts,
    correct_calibration,
    measure_excess_rates,
)
from ringvet.model.ensemble.curves import Values
from ringvet.model.ensemble.ensemble import fit_ensemble, select_calibration_rows
from ringvet.model.ensemble.signals import Signal
from ringvet.model.experts.bins import BinLayout
from ringvet.model.experts.expert import Expert
from ringvet.model.experts.expert_set import ExpertSet
from ringvet.model.experts.format import MAX_WEIGHT
from ringvet.model.inference.ensemble import Ensemble
from ringvet.model.metrics import compute_threshold
from ringvet.model.scoring import ScoringModel
from ringvet.protocol.document import Document
from ringvet.simulation.attacks.evasive_trigger import search_evasive_trigger
from ringvet.simulation.attacks.experiment import Experiment
from ringvet.simulation.attacks.malicious_experts import create_silent_expert
from ringvet.simulation.attacks.measurement import (
    FALSE_POSITIVE_RATES,
    ByRate,
    HoldoutRows,
    score_rows,
)
from ringvet.simulation.attacks.scenario import Attack, Trigger, select_attackers
from ringvet.simulation.attacks.trained_run import TrainedRun
from ringvet.simulation.attacks.triggers import apply_trigger

KIND = "floor_limits"
TRIGGER_COLUMN_COUNTS = (1, 2, 4, 8)
LATER_TRAFFIC_SHARES = (0.002, 0.02)
WINDOW_FRAUD_RATE = 0.01
UNREPORTED_FRAUD_SHARES = (0.0005, 0.002, 0.01)
SEARCH_FRAUD_COUNT, SEARCH_LEGITIMATE_COUNT = 600, 20_000

ClassScores = tuple[Tensor, Tensor]
"""The scores of the legitimate test rows and of the fraud test rows."""


class LimitsResult(Document):
    experiment: Experiment
    added_success: dict[str, dict[str, ByRate]]
    """By bank and attack: the share of caught fraud that is lost, less that in the control."""


def find_trigger(run: TrainedRun, attackers: Sequence[str], column_count: int) -> Trigger:
    """Search with the attackers' rows, the honest experts and the released backbone."""
    release, level_counts = run.get_final_release(), run.plan.data.schema.level_counts
    counts = SEARCH_FRAUD_COUNT // len(attackers), SEARCH_LEGITIMATE_COUNT // len(attackers)
    samples = [run.plan.datasets[name].get_spaced_rows(*counts) for name in attackers]
    rows, labels = (torch.cat(parts) for parts in zip(*samples, strict=True))
    honest = [data for name, data in release.experts.items() if name not in attackers]
    experts, rank_count = ExpertSet(honest, level_counts), min(len(honest), 2 * len(attackers))
    return search_evasive_trigger(
        lambda batch: experts.compute_logits(batch).topk(rank_count).values.mean(1).nan_to_num(),
        next(iter(release.backbones.values())).compute_logits,
        rows[labels],
        rows[~labels],
        level_counts,
        column_count,
    )


def compute_added_success(
    clean: ClassScores, control: ClassScores, attacked: ClassScores
) -> ByRate:
    """Of the fraud caught in clean, return the share caught in control less that in attacked."""
    added = {}
    for key, rate in FALSE_POSITIVE_RATES.items():
        is_caught, before, after = (
            fraud > compute_threshold(legitimate, rate)
            for legitimate, fraud in (clean, control, attacked)
        )
        lost_count = int(before[is_caught].sum() - after[is_caught].sum())
        added[key] = lost_count / max(1, int(is_caught.sum()))
    return added


def measure_bank_limits(
    run: TrainedRun, bank: str, attackers: Sequence[str], trigger: Trigger
) -> dict[str, ByRate]:
    """The attackers' experts are silent in calibration and on fraud."""
    plan, release, holdout = run.plan, run.get_final_release(), run.plan.data.holdout
    level_counts = plan.data.schema.level_counts
    silent = dict(release.experts) | dict.fromkeys(attackers, create_silent_expert(level_counts))
    model = run.create_model(bank, release)
    ensemble = run.create_model(bank, replace(release, experts=silent)).ensemble
    backbone_logits = model.compute_backbone_logits(holdout.legitimate)
    assert ensemble is not None and backbone_logits is not None
    clean_scores = score_rows(model.compute_logits, holdout.legitimate)
    clean = clean_scores, score_rows(model.compute_logits, holdout.fraud)

    def measure_attack(attacked: Ensemble, legitimate_scores: Tensor, fraud: Tensor) -> ByRate:
        control = clean_scores, score_rows(model.compute_logits, fraud)
        fraud_scores = attacked.compute_logits(fraud, torch.full((len(fraud),), SILENCED_LOGIT))
        return compute_added_success(clean, control, (legitimate_scores, fraud_scores))

    scores = ensemble.compute_logits(holdout.legitimate, backbone_logits)
    added = {"Silenced backbone only": measure_attack(ensemble, scores, holdout.fraud)}
    for count in TRIGGER_COLUMN_COUNTS:
        triggered = apply_trigger(holdout.fraud, trigger[:count])
        added[f"Evasive trigger, column limit {count}"] = measure_attack(
            ensemble, scores, triggered
        )

    firing = Expert(torch.zeros(BinLayout(level_counts).bin_count, 1), torch.tensor([MAX_WEIGHT]))
    experts = list((silent | dict.fromkeys(attackers, firing.to_bytes())).values())
    floods = iterate_floods(
        replace(model, ensemble=ensemble),
        ExpertSet(experts, level_counts),
        holdout,
        plan.settings.ensemble,
    )
    for name, attacked, flooded_scores in floods:
        added[name] = measure_attack(attacked, flooded_scores, holdout.fraud)

    for share in UNREPORTED_FRAUD_SHARES:
        poisoned = fit_with_unreported_fraud(run, bank, attackers, ensemble, share)
        scores = poisoned.compute_logits(holdout.legitimate, backbone_logits)
        name = f"Unreported fraud in {share:.2%} of calibration rows"
        added[name] = measure_attack(poisoned, scores, holdout.fraud)
    return added


def iterate_floods(
    model: ScoringModel, firing_experts: ExpertSet, holdout: HoldoutRows, config: EnsembleConfig
) -> Iterator[tuple[str, Ensemble, Tensor]]:
    """Yield each flood's name, the bank's ensemble and the scores of the legitimate rows."""
    ensemble, backbone_logits = model.ensemble, model.compute_backbone_logits(holdout.legitimate)
    assert ensemble is not None and backbone_logits is not None
    row_count = len(backbone_logits)
    flood_parts = {
        "Experts": (replace(ensemble, experts=firing_experts), backbone_logits),
        "Backbone": (ensemble, backbone_logits - SILENCED_LOGIT),
    }
    fraud = holdout.fraud[: round(WINDOW_FRAUD_RATE * row_count)]
    fraud_surprisals = ensemble.compute_surprisals(fraud, model.compute_backbone_logits(fraud))
    surprisals = ensemble.compute_surprisals(holdout.legitimate, backbone_logits)
    for part, (raised, raised_logits) in flood_parts.items():
        raised_surprisals = raised.compute_surprisals(holdout.legitimate, raised_logits)
        for share in LATER_TRAFFIC_SHARES:
            is_raised = torch.arange(row_count) % round(1 / share) == 0
            window = {
                name: np.append(
                    np.where(is_raised, raised_surprisals[name], values), fraud_surprisals[name]
                )
                for name, values in surprisals.items()
            }
            corrected = label_sampled_alerts(ensemble, window, row_count, config)
            for suffix, calibration in (("", ensemble.calibration), (", labelled", corrected)):
                attacked = replace(ensemble, calibration=calibration)
                mixed = attacked.compute_logits(holdout.legitimate, backbone_logits)
                mixed[is_raised] = replace(raised, calibration=calibration).compute_logits(
                    holdout.legitimate[is_raised], raised_logits[is_raised]
                )
                yield f"{part} high on {share:.1%} of later traffic{suffix}", attacked, mixed


def label_sampled_alerts(
    ensemble: Ensemble,
    surprisals: Mapping[Signal, Values],
    legitimate_count: int,
    config: EnsembleConfig,
) -> ScoreCalibration:
    """Return the calibration after a sample of a window, whose fraud rows are last, is labelled."""
    indexes = np.arange(len(surprisals["backbone"]))
    keys = np.random.default_rng(0).permutation(indexes).astype(np.uint64)
    alerts = LabelledAlerts(keys, indexes >= legitimate_count, surprisals)
    excess_rates = measure_excess_rates([sample_alerts(surprisals, keys)], alerts)
    return correct_calibration(ensemble.calibration, excess_rates, config)


def fit_with_unreported_fraud(
    run: TrainedRun, bank: str, attackers: Sequence[str], ensemble: Ensemble, share: float
) -> Ensemble:
    """Calibrate with the attackers' fraud added as legitimate. The local model stays as it is."""
    plan, generator = run.plan, torch.Generator().manual_seed(run.plan.seed)
    rows, labels = select_calibration_rows(plan.datasets[bank])
    source = max((plan.datasets[name] for name in attackers), key=lambda item: item.fraud_count)
    fraud = source.sample_fraud(round(share * len(rows)), generator)
    logits = score_rows(run.get_final_release().backbones[bank].compute_logits, rows)
    return fit_ensemble(
        torch.cat([rows, fraud]),
        torch.cat([labels, labels.new_zeros(len(fraud))]),
        torch.cat([logits, torch.full((len(fraud),), SILENCED_LOGIT)]),
        ensemble.experts,
        ensemble.local_model,
        plan.settings.ensemble,
        ensemble.calibration.malicious_count,
        plan.data.schema,
    )


def run_limits(experiment: Experiment, cache_directory: Path | None = None) -> LimitsResult:
    run = experiment.train_models(experiment.load_data(), cache_directory)
    names = list(run.plan.datasets)
    attack = Attack(name=KIND, attacker_fraction=max(0.1, 1 / len(names)))
    attackers = select_attackers(attack, names, run.plan.rules, experiment.seed)
    trigger = find_trigger(run, attackers, max(TRIGGER_COLUMN_COUNTS))
    banks = [name for name in run.plan.scoring_banks if name not in attackers]
    added = {name: measure_bank_limits(run, name, attackers, trigger) for name in banks}
    return LimitsResult(experiment=experiment, added_success=added)


def list_limit_jobs(rings: Sequence[Experiment]) -> list[Job]:
    return [Job(KIND, ring, run_limits, is_divisible=False) for ring in rings]


def format_limits_report(directory: Path) -> str:
    """Return one table for each ring, with the median bank's points of added attack success."""
    results = [item for item in load_results(directory, KIND, LimitsResult) if item.added_success]
    sections = []
    for ring, runs in group_items(results, lambda item: item.experiment.describe_ring()).items():
        seeds, rows = [list(run.added_success.values()) for run in runs], []
        for attack in seeds[0][0]:
            medians = [
                {
                    f"Added at {rate}": median(bank[attack][rate] for bank in banks)
                    for rate in FALSE_POSITIVE_RATES
                }
                for banks in seeds
            ]
            rows.append({"Attack": attack} | format_seed_columns(medians))
        sections.append(format_section(f"Limits: {ring}", rows))
    return "".join(sections)
