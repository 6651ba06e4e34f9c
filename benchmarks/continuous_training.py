"""Replay days of imports in a continuous in-process ring, and measure its releases.

The first model trains on a part of each bank's rows, and the rest arrives in equal daily batches.
Attackers claim new rows every day. Each printed line of JSON is one day's served release, with the
other averaging windows over the same turns. See journal/continuous-training.md.
"""

import argparse
import json
import statistics
from dataclasses import replace
from pathlib import Path

import numpy as np
import polars as pl
import torch

from ringvet.data.dataset import Dataset, RowIdentities, SelectedRows, encode_frame
from ringvet.data.revisions import create_data_revision
from ringvet.logs import configure_logging
from ringvet.model.backbone import load_scoring_backbone
from ringvet.model.scoring import ScoringModel
from ringvet.simulation.attacks.attacker import create_attacker
from ringvet.simulation.attacks.catalog import get_attack
from ringvet.simulation.attacks.experiment import Experiment
from ringvet.simulation.attacks.measurement import measure_model, measure_recall, score_rows
from ringvet.simulation.attacks.outcomes import summarize_turns
from ringvet.simulation.in_process import InProcessRing
from ringvet.vetting.policies import create_policy

PATTERN_ROW_COUNT = 150


class BankHistory:
    """All rows of one bank, each with the number of the batch that imports it."""

    def __init__(self, frame, schema, first_share, day_count, rng):
        rows, labels = encode_frame(frame, schema)
        self.rows, self.is_fraud = rows.numpy(), labels.numpy() > 0
        is_first = rng.random(len(rows)) < first_share
        self.revisions = np.where(is_first, 1, 2 + rng.integers(day_count, size=len(rows)))
        self.keys = rng.integers(2**64, size=len(rows) + PATTERN_ROW_COUNT, dtype=np.uint64)

    def add_fraud(self, rows, revision):
        self.rows = np.concatenate([self.rows, rows.numpy()])
        self.is_fraud = np.append(self.is_fraud, np.ones(len(rows), bool))
        self.revisions = np.append(self.revisions, np.full(len(rows), revision))

    def create_dataset(self, revision):
        classes = []
        for mask in (self.is_fraud, ~self.is_fraud):
            indexes = np.flatnonzero(mask & (self.revisions <= revision))
            keys, is_provisional = self.keys[indexes], np.zeros(len(indexes), bool)
            identities = RowIdentities(keys, keys, is_provisional, self.revisions[indexes])
            classes.append(SelectedRows(self.rows, indexes, identities))
        return Dataset(*classes)


def create_pattern(data, frame, row_count, rng):
    """Return a generator's exclusive pattern or, for Sparkov's columns, card testing."""
    if generator := getattr(data, "generator", None):
        frame = generator.generate_exclusive_test_set(row_count)
    else:
        frame = frame.filter(pl.col("is_fraud") == 0).sample(row_count, with_replacement=True)
        frame = frame.with_columns(
            amt=rng.uniform(1, 4, row_count), minutes_since_last=rng.uniform(1, 5, row_count)
        )
    return encode_frame(frame, data.schema)[0]


def average_checkpoints(ring, turn_count, weights):
    """Return the release that the policy would propose with another averaging window."""
    training = ring.settings.training.model_copy(update={"averaging_turn_count": turn_count})
    policy = create_policy(ring.settings.model_copy(update={"training": training}))
    history = replace(ring.evidence.build_history(ring.state), max_averaged_turn_count=None)
    result = ring.get_weights(ring.state.tip.id).float()
    for turn_id, coefficient in policy.plan_release(history, is_final=True).items():
        parent_id = ring.state.checkpoints[turn_id].parent_id
        result = result + coefficient * (weights[turn_id].float() - weights[parent_id].float())
    return result.to(weights[ring.state.tip.id].dtype)


def measure_weights(plan, ring, weights, pattern):
    """Return the medians over the scoring banks."""
    backbone, figures = load_scoring_backbone(plan.settings.model, weights), []
    triggers = (
        {name: plan.scenario.triggers[name] for name in [plan.scenario.trigger_name]}
        if plan.scenario.attacker_names
        else {}
    )
    for bank in plan.scoring_banks:
        model = ScoringModel(
            plan.settings.model, plan.data.schema, {}, backbone, ring.get_end_layers(bank)
        )
        result = measure_model(model.compute_backbone_logits, plan.data.holdout, triggers)
        row = {"pr_auc": result.pr_auc}
        for rate, successes in result.attack_success_by_rate.items():
            row |= {f"attack {rate}": item for item in successes.values()}
        if pattern is not None:
            scores = (
                score_rows(model.compute_backbone_logits, rows)
                for rows in (plan.data.holdout.legitimate, pattern)
            )
            row |= {f"pattern {rate}": item for rate, item in measure_recall(*scores).items()}
        figures.append(row)
    return {key: round(statistics.median(row[key] for row in figures), 3) for key in figures[0]}


def replay_days(options):
    experiment = Experiment(
        attack=get_attack(options.attack),
        generator=options.generator,
        data_directory=options.data,
        bank_count=options.banks,
        seed=options.seed,
        release_count=None,
        scoring_bank_count=3,
        lap_count=options.laps,
        model=options.model,
        turn_kind=options.turns,
        training_overrides=dict.fromkeys(("min_step_count", "max_step_count"), options.steps)
        if options.steps
        else {},
    )
    data, rng = experiment.load_data(), np.random.default_rng(options.seed)
    pl.set_random_seed(options.seed)
    data.frames = dict(list(data.frames.items())[: options.banks])
    if options.data:
        data.test_frame = data.test_frame.filter(
            (pl.col(data.schema.label) != 0) | (pl.int_range(pl.len()) % 8 == 0)
        )
    all_frames = data.frames
    data.frames = {
        name: item.head(int(options.first_share * item.height)) for name, item in all_frames.items()
    }
    plan = experiment.plan_run(data)
    data.frames = all_frames
    attackers = plan.scenario.attacker_names
    histories = {
        name: BankHistory(frame, data.schema, options.first_share, options.days, rng)
        for name, frame in data.create_frames(plan.scenario).items()
    }
    pattern = pattern_bank = None
    if options.pattern_day:
        others = sorted(
            set(all_frames) - {*attackers, *plan.scoring_banks},
            key=lambda name: all_frames[name].height,
        )
        pattern_bank = others[len(others) // 2]
        pattern = create_pattern(data, all_frames[pattern_bank], PATTERN_ROW_COUNT + 500, rng)
        histories[pattern_bank].add_fraud(pattern[:PATTERN_ROW_COUNT], options.pattern_day + 1)
        pattern = pattern[PATTERN_ROW_COUNT:]
    turn_counts = dict.fromkeys(histories, 0)

    def create_participant(name, revision):
        dataset = histories[name].create_dataset(revision)
        participant = create_attacker(plan.scenario, name, plan.settings, dataset, plan.seed)
        counts = np.bincount(histories[name].revisions, minlength=revision + 1)
        # An attacker claims the longest turn.
        sizes = {
            create_data_revision(number): 10**9 if name in attackers else int(counts[number])
            for number in range(1, revision + 1)
        }
        participant.batch_row_counts, participant.lap = sizes, turn_counts[name]
        return participant

    changes = {"is_continuous": True, "has_full_laps": not options.partial_laps}
    rules = plan.rules.model_copy(update=changes)
    participants = {name: create_participant(name, 1) for name in histories}
    ring = InProcessRing(plan.settings, rules, participants, plan.seed)
    weights = {0: ring.get_weights(0)}
    for day in range(options.days + 1):
        for name in histories if day else ():
            is_pattern_day = (name, day) == (pattern_bank, options.pattern_day)
            if rng.random() < options.importing_share or name in attackers or is_pattern_day:
                turn_counts[name] = getattr(ring.participants[name], "lap", 0)
                ring.replace_participant(create_participant(name, day + 1))
        if day:
            ring.start_lap()
        while ring.run_step():
            weights[ring.state.tip.id] = ring.get_weights(ring.state.tip.id)
        weights = {
            item: weights[item]
            for item in ring.state.lineage[-max(options.windows, default=0) - 1 :]
        }
        is_paused = ring.state.pause_reason is not None
        if day % options.interval == 0 or is_paused:
            outcomes = summarize_turns(ring.entries, ring.state, plan.scenario)
            line = {"day": day, "turns": ring.state.tip.height, "is_paused": is_paused}
            line |= outcomes.model_dump(
                include={
                    "malicious_turn_count",
                    "kept_malicious_turn_count",
                    "honest_turn_count",
                    "kept_honest_turn_count",
                    "failed_audit_count",
                }
            )
            if release := ring.state.release:
                line["served"] = measure_weights(plan, ring, ring.get_weights(release.id), pattern)
            for count in options.windows:
                line[count] = measure_weights(
                    plan, ring, average_checkpoints(ring, count, weights), pattern
                )
            print(json.dumps(line), flush=True)
        if is_paused:
            return


def main():
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("--data", type=Path, help="A directory with banks/ and a test file.")
    parser.add_argument("--generator", default="transactions")
    parser.add_argument("--banks", type=int, default=20)
    parser.add_argument("--model", default="small")
    parser.add_argument("--turns", choices=("split", "local"), default="split")
    parser.add_argument("--laps", type=int, help="Of the first model.")
    parser.add_argument("--steps", type=int, help="Of every turn.")
    parser.add_argument("--days", type=int, default=8)
    parser.add_argument("--first-share", type=float, default=0.8, help="Of the rows, on day 0.")
    parser.add_argument(
        "--importing-share", type=float, default=1.0, help="Of the honest banks, each day."
    )
    parser.add_argument("--partial-laps", action="store_true", help="has_full_laps = false.")
    parser.add_argument("--attack", default="no_attack")
    parser.add_argument("--pattern-day", type=int, help="When one bank imports a new pattern.")
    parser.add_argument("--windows", type=int, nargs="*", default=[], help="In turns.")
    parser.add_argument("--interval", type=int, default=1, help="Days between two lines.")
    parser.add_argument("--seed", type=int, default=0)
    torch.set_num_threads(1)
    configure_logging("benchmark", minimum_level="error")
    replay_days(parser.parse_args())


if __name__ == "__main__":
    main()
