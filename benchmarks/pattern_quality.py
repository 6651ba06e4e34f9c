"""Recall of new patterns at other banks, beside many experts, and what attackers' patterns cost.

python benchmarks/pattern_quality.py transactions|DIRECTORY [--seed N] [--cache FILE]

DIRECTORY has banks/ and a test file with a bank column. Its banks are sampled again and again to
give BANK_COUNT experts. All runs in this process, and the backbone is trained without vetting.
"""

import argparse
import math
import pickle
from collections import defaultdict
from dataclasses import dataclass
from pathlib import Path

import lightgbm
import numpy as np
import polars as pl
import torch

from ringvet.bank.experts.pattern_jobs import HISTOGRAM_SHARE
from ringvet.bank.experts.pattern_records import CHARGED_SHARES
from ringvet.bench import planted_patterns
from ringvet.bench.plain_ring import create_scorer, train_plain_ring
from ringvet.bench.quality_baselines import TREE_PARAMETERS
from ringvet.consortium.settings import choose_default_settings
from ringvet.data.dataset import Dataset, encode_frame
from ringvet.model.ensemble.ensemble import RECENT_ROW_COUNT
from ringvet.model.ensemble.fitting import fit_calibration
from ringvet.model.ensemble.local_model import train_local_model
from ringvet.model.ensemble.patterns import calibrate_patterns
from ringvet.model.ensemble.signals import (
    FLOODING_EXCESS,
    MAX_EXPERT_LOGIT,
    SILENT_LOGIT,
    compute_penalties,
    rank_experts,
)
from ringvet.model.experts.expert_set import ExpertSet
from ringvet.model.experts.format import MAX_PATTERN_COUNT
from ringvet.model.experts.privacy import GaussianMechanism
from ringvet.model.experts.training import train_expert
from ringvet.model.inference.combination import PatternSignals, combine_signals, compute_signals
from ringvet.model.patterns.fitting import fit_pattern
from ringvet.model.patterns.histograms import CellLayout
from ringvet.model.patterns.surge import SURGE_THRESHOLD, mask_missed_rows, update_surge
from ringvet.model.privacy import SecretGenerator
from ringvet.simulation.attacks.bank_data import load_bank_data
from ringvet.simulation.generators import GENERATORS

BANK_COUNT, ROW_COUNT, TEST_ROW_COUNT = 240, 30_000, 40_000
TRAINING_BANK_COUNT, LAP_COUNT, MODEL = 20, 4, "small"
"""These banks train the backbone. The first SCORING_BANK_COUNT score. The others are authors."""
SCORING_BANK_COUNT = 5
CONFIRMED_ROW_COUNT, ORDINARY_FRAUD_COUNT, OWN_LABEL_COUNT = 100, 30, 5
"""The author imports the first two together. OWN_LABEL_COUNT is for the case of that name."""
PATTERN_COUNTS = {"card testing": 3, "ranges": 9, "bells": 3}
POOLED_ROW_COUNT, FLOOD_SHARE = 200_000, 0.02
RATES = (0.01, 0.001)


@dataclass
class Ring:
    settings: object
    frames: list[pl.DataFrame]
    test_frames: list[pl.DataFrame]
    experts: list[bytes]
    backbones: object
    local_models: list


def create_ring(data: str, seed: int) -> Ring:
    if data in GENERATORS:
        generator = GENERATORS[data](seed)
        frames = list(generator.generate_banks(BANK_COUNT, ROW_COUNT, zipf_exponent=0.3).values())
        schema, test_frames = generator.schema, [generator.generate_test_set(TEST_ROW_COUNT)]
        test_frames *= SCORING_BANK_COUNT
    else:
        source = load_bank_data(Path(data), "is_fraud")
        owners = pl.read_parquet(Path(data) / "test.parquet")["bank"]
        schema, files = source.schema, list(source.frames.values())
        order = sorted(range(len(files)), key=lambda index: -files[index].height)
        frames = [
            (frame := files[order[index % len(order)]]).sample(
                min(ROW_COUNT, frame.height), seed=seed * BANK_COUNT + index
            )
            for index in range(BANK_COUNT)
        ]
        test_frames = [source.test_frame.filter(owners == i) for i in order[:SCORING_BANK_COUNT]]
    datasets = [Dataset.from_tensors(*encode_frame(frame, schema)) for frame in frames]
    frames, counts = frames[:TRAINING_BANK_COUNT], schema.level_counts
    settings, _ = choose_default_settings(schema, MODEL, [f.height for f in frames], LAP_COUNT)
    experts = [
        train_expert(dataset, counts, settings.ensemble, seed=seed * BANK_COUNT + index)
        for index, dataset in enumerate(datasets)
    ]
    ring = train_plain_ring(
        settings.model, settings.training, counts, datasets[: len(frames)], LAP_COUNT, seed
    )
    local_models = [train_local_model(item, counts) for item in datasets[:SCORING_BANK_COUNT]]
    return Ring(settings, frames, test_frames, list(filter(None, experts)), ring, local_models)


@dataclass
class Part:
    """Some of a scoring bank's rows, with the logits of the other parts."""

    rows: np.ndarray
    is_fraud: np.ndarray
    backbone: np.ndarray
    local: np.ndarray
    experts: np.ndarray
    signals: dict | None = None


class ScoringBank:
    """Keeps the other parts' signals, so that each case only calibrates and combines."""

    def __init__(self, ring: Ring, index: int, experts: ExpertSet) -> None:
        self._settings, self._experts = ring.settings, experts
        self._local, self._penalties = ring.local_models[index], None
        self.test_frame, self._count = ring.test_frames[index], math.ceil(BANK_COUNT / 10)
        end_layers = ring.backbones.end_layers[index]
        self._backbone = create_scorer(ring.settings.model, ring.backbones.release, end_layers)
        self.own, self.test = self.encode(ring.frames[index], True), self.encode(self.test_frame)

    def encode(self, frame: pl.DataFrame, is_own: bool = False) -> Part:
        rows, labels = encode_frame(frame, self._settings.data_schema)
        local = np.zeros(len(rows))
        if model := self._local:
            local = (model.compute_held_out_logits if is_own else model.compute_logits)(
                rows.numpy()
            )
        experts = self._experts.compute_logits(rows.numpy())
        part = Part(
            rows.numpy(), labels.bool().numpy(), self._backbone(rows).numpy(), local, experts
        )
        self._penalties = self._penalties or compute_penalties(experts[~part.is_fraud])
        part.signals = self._compute_signals(part, experts, self._penalties)
        return part

    def _compute_signals(self, part: Part, logits: np.ndarray, penalties: tuple) -> dict:
        ranked = rank_experts(logits, penalties)
        return compute_signals(part.backbone, part.local, ranked, self._count)

    def measure_expert(self, planted: Part, expert: ExpertSet) -> list[float]:
        parts = self.own, self.test, planted
        added = [expert.compute_logits(part.rows) for part in parts]
        penalties = self._penalties + compute_penalties(added[0][~self.own.is_fraud])
        signals = [
            self._compute_signals(part, np.hstack([part.experts, logits]), penalties)
            for part, logits in zip(parts, added, strict=True)
        ]
        return self._measure_recalls(signals, self.own.is_fraud)

    def measure_patterns(
        self,
        planted: Part,
        compute_logits,
        labelled: Part | None = None,
        has_recent_rows=False,
        group_size=1,
    ) -> list[float]:
        """compute_logits gives [row, pattern], newest first, and group_size for each author.

        labelled joins the bank's own rows.
        """
        parts = self.own, self.test, planted
        signals, logits = [dict(p.signals) for p in parts], list(map(compute_logits, parts))
        is_fraud = self.own.is_fraud
        if labelled:
            is_fraud = np.append(is_fraud, labelled.is_fraud)
            signals[0] = {k: np.append(v, labelled.signals[k]) for k, v in signals[0].items()}
            logits[0] = np.vstack([logits[0], compute_logits(labelled)])
        if count := logits[0].shape[1]:
            recent = logits[1][~self.test.is_fraud][: RECENT_ROW_COUNT * has_recent_rows]
            owners = np.arange(count) // group_size
            origins = owners, -owners
            patterns = calibrate_patterns(logits[0], recent, *origins, signals[0], is_fraud)
            for item, values in zip(signals, logits, strict=True):
                item |= PatternSignals(patterns).compute_signals(values)
        return self._measure_recalls(signals, is_fraud)

    def _measure_recalls(self, signals: list[dict], is_fraud: np.ndarray) -> list[float]:
        config = self._settings.ensemble
        curves = fit_calibration(signals[0], is_fraud, config, (), self._count, ()).signal_curves
        test, new = (combine_signals(item, curves, len(item["local"])) for item in signals[1:])
        return self.compute_recalls(test, new)

    def compute_recalls(self, test_scores: np.ndarray, new_scores: np.ndarray) -> list[float]:
        """Return the recalls of the new pattern and of the ordinary fraud, at each of RATES."""
        thresholds = np.quantile(test_scores[~self.test.is_fraud], [1 - rate for rate in RATES])
        groups = new_scores, test_scores[self.test.is_fraud]
        return [(scores > threshold).mean() for scores in groups for threshold in thresholds]


def publish_pattern(ring: Ring, frame: pl.DataFrame, planted: pl.DataFrame, seed: int):
    """Return what an author with frame's rows publishes after an import of planted, or None."""
    schema = ring.settings.data_schema
    rows, labels = (item.numpy() for item in encode_frame(frame, schema))
    fraud = np.vstack([encode_frame(planted, schema)[0], rows[labels > 0][:ORDINARY_FRAUD_COUNT]])
    mechanism = GaussianMechanism(ring.settings.ensemble, SecretGenerator(str(seed).encode()))
    count = math.ceil(BANK_COUNT / 10)
    is_missed = mask_missed_rows(fraud, ring.experts, None, count, schema.level_counts)
    if update_surge(0, is_missed, mechanism) < SURGE_THRESHOLD:
        return None
    layout = CellLayout(schema)
    baseline = layout.release_histogram(rows[labels == 0], mechanism, CHARGED_SHARES["baseline"])
    histogram = layout.release_histogram(fraud[is_missed], mechanism, HISTOGRAM_SHARE)
    detector = fit_pattern(histogram, baseline, layout)
    return detector and detector.to_bytes()


def attack_rows(
    part: Part, share: float, flood_share: float, hits_fraud: bool, bank_count: int
) -> np.ndarray:
    """Return the logits of bank_count attackers with 4 patterns each, all newer than any other.

    They are stronger than the format allows: they pick single rows, among the legitimate ones that
    the backbone passes. Each pattern is at its highest on share of those, and the first also on
    flood_share, and with hits_fraud on all fraud, so that the bank's labels confirm it.
    """
    shape = len(part.rows), MAX_PATTERN_COUNT * bank_count
    rng = np.random.default_rng(shape[0])
    is_hit = rng.random(shape, np.float32) < share
    is_hit[:, 0] |= rng.random(shape[0]) < flood_share
    is_hit &= (~part.is_fraud & (part.backbone < np.quantile(part.backbone, 0.9)))[:, None]
    is_hit[:, 0] |= part.is_fraud & hits_fraud
    # The penalty grows faster than the logit once a flood has a higher one.
    highest = min(
        MAX_EXPERT_LOGIT, FLOODING_EXCESS - math.log(max(share, FLOOD_SHARE * (not share)))
    )
    return np.where(is_hit, highest, SILENT_LOGIT).astype(np.float32)


def measure_cases(bank: ScoringBank, new: Part, own: Part, detector, others) -> dict[str, list]:
    """detector and others are the ExpertSets of the new pattern, and of all older ones."""

    def compute_honest(part: Part) -> np.ndarray:
        return detector.compute_logits(part.rows)

    def measure_attack(
        share=0.0, is_flood=False, is_confirmed=False, bank_count=None, **options
    ) -> list[float]:
        def compute_logits(part: Part) -> np.ndarray:
            flood_share = FLOOD_SHARE * (is_flood and part is bank.test)
            attack = attack_rows(
                part,
                share,
                flood_share,
                is_confirmed and part is bank.own,
                bank_count or math.ceil(BANK_COUNT / 10),
            )
            return np.hstack([attack, compute_honest(part)])

        return bank.measure_patterns(new, compute_logits, group_size=MAX_PATTERN_COUNT, **options)

    def measure_among_others(position: int) -> list[float]:
        def compute_logits(part: Part) -> np.ndarray:
            before, after = np.split(others.compute_logits(part.rows), [position], 1)
            return np.hstack([before, compute_honest(part), after])

        return bank.measure_patterns(new, compute_logits)

    return {
        "As a pattern": bank.measure_patterns(new, compute_honest),
        f"With {OWN_LABEL_COUNT} own labels": bank.measure_patterns(new, compute_honest, own),
        "Newest among all patterns": measure_among_others(0),
        "Oldest among all patterns": measure_among_others(len(others)),
        "One attacker on 0.07% each": measure_attack(7e-4, bank_count=1),
        "Attackers on 0.003% each": measure_attack(3e-5),
        "Attackers on 0.03% each": measure_attack(3e-4),
        "The same, with own labels": measure_attack(3e-4, labelled=own),
        "Attackers on 0.3% each": measure_attack(3e-3),
        "Flood, before an import": measure_attack(is_flood=True),
        "Flood, after it": measure_attack(is_flood=True, has_recent_rows=True),
        "Confirmed flood, before an import": measure_attack(0, True, True),
        "Confirmed flood, after it": measure_attack(0, True, True, has_recent_rows=True),
    }


def measure_patterns(ring: Ring, seed: int) -> None:
    schema, rng = ring.settings.data_schema, np.random.default_rng(seed)
    counts, label = schema.level_counts, schema.label
    experts = ExpertSet(ring.experts, counts)
    banks = [ScoringBank(ring, index, experts) for index in range(SCORING_BANK_COUNT)]
    pooled = pl.concat(ring.frames)
    legitimate = pooled.filter(pl.col(label) == 0)
    pooled = pooled.sample(min(POOLED_ROW_COUNT, pooled.height), seed=seed)
    creators = {
        "card testing": lambda: planted_patterns.create_card_testing(schema, rng),
        "ranges": lambda: planted_patterns.create_range_pattern(schema, legitimate, rng),
        "bells": lambda: planted_patterns.create_bell_pattern(schema, legitimate, rng),
    }
    patterns = [creators[name]() for name, count in PATTERN_COUNTS.items() for _ in range(count)]
    authors = [ring.frames[i] for i in rng.integers(len(banks), len(ring.frames), len(patterns))]
    confirmed = [
        pattern.create_rows(frame, label, CONFIRMED_ROW_COUNT, rng)
        for pattern, frame in zip(patterns, authors, strict=True)
    ]
    published = [
        publish_pattern(ring, frame, rows, seed * 1000 + index)
        for index, (frame, rows) in enumerate(zip(authors, confirmed, strict=True))
    ]
    no_patterns, results = ExpertSet([], counts), defaultdict(list)
    for pattern, frame, rows, data in zip(patterns, authors, confirmed, published, strict=True):
        detector = ExpertSet([data] if data else [], counts)
        pairs = zip(patterns, published, strict=True)
        others = [x for item, x in pairs if x and item.pools.keys() != pattern.pools.keys()]
        author_rows = encode_frame(pl.concat([frame.filter(pl.col(label) == 0), rows]), schema)
        dataset = Dataset.from_tensors(*author_rows)
        regular = ExpertSet(
            [train_expert(dataset, counts, ring.settings.ensemble, seed=seed)], counts
        )
        booster = train_pooled_trees(*encode_frame(pl.concat([pooled, rows]), schema), schema)
        cases = defaultdict(list)
        for bank in banks:
            new, own = (
                bank.encode(pattern.create_rows(bank.test_frame, label, count, rng))
                for count in (400, OWN_LABEL_COUNT)
            )
            pooled_scores = (booster.predict(x.rows, num_threads=1) for x in (bank.test, new))
            recalls = {
                "Before": bank.measure_patterns(new, lambda x: no_patterns.compute_logits(x.rows)),
                "Pooled LightGBM": bank.compute_recalls(*pooled_scores),
                "As a regular expert": bank.measure_expert(new, regular),
            } | measure_cases(bank, new, own, detector, ExpertSet(others, counts))
            for name, values in recalls.items():
                cases[name].append(values)
        for name, values in cases.items():
            results[name].append(100 * np.median(values, axis=0))
    published_count = len(list(filter(None, published)))
    print(f"{len(ring.experts)} experts; {published_count} of {len(patterns)} patterns published")
    print("| Case | New at 1% | Lowest | Card testing | At 0.1% | Other fraud at 1% | At 0.1% |")
    print("|---|---:|---:|---:|---:|---:|---:|")
    for name, items in results.items():
        values = np.array(items)
        means, card = values.mean(0), values[: PATTERN_COUNTS["card testing"], 0].mean()
        cells = [means[0], values[:, 0].min(), card, *means[1:]]
        print(f"| {name} | {' | '.join(f'{item:.1f}' for item in cells)} |")
    print("each pattern at 1%:", np.array(results["As a pattern"])[:, 0].round().tolist())


def train_pooled_trees(rows: torch.Tensor, labels: torch.Tensor, schema) -> lightgbm.Booster:
    """The usual baseline would underfit a hundred rows, or tie them to their author's region."""
    level_counts = schema.level_counts
    rows[:, [column.name in planted_patterns.BANK_COLUMNS for column in schema.columns]] = 0
    parameters = TREE_PARAMETERS | {"learning_rate": 0.1, "lambda_l2": 1, "max_delta_step": 2}
    categorical = [index for index, count in enumerate(level_counts) if count]
    table = lightgbm.Dataset(rows.numpy(), labels.numpy(), categorical_feature=categorical)
    return lightgbm.train(parameters, table, 200)


def main(data: str, seed: int, cache_path: Path | None = None) -> None:
    torch.set_num_threads(1)
    if cache_path and cache_path.exists():
        ring = Ring(**pickle.loads(cache_path.read_bytes()))
    else:
        ring = create_ring(data, seed)
        if cache_path:
            cache_path.write_bytes(pickle.dumps(vars(ring)))
    measure_patterns(ring, seed)


if __name__ == "__main__":
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("data")
    parser.add_argument("--seed", type=int, default=101)
    parser.add_argument("--cache", type=Path, help="keeps the experts and the backbone")
    arguments = parser.parse_args()
    main(arguments.data, arguments.seed, arguments.cache)
