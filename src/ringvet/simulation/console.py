"""Live progress and summaries of simulations, for a terminal."""

import shlex
from collections import Counter
from collections.abc import Iterable, Sequence
from pathlib import Path
from statistics import mean, median

from rich.console import Console
from rich.progress import BarColumn, MofNCompleteColumn, Progress, TextColumn, TimeElapsedColumn

from ringvet.consortium.status_warnings import describe_missed_turns
from ringvet.dashboard.release_quality import NEAR_CHANCE_WARNING, describe_quality, is_near_chance
from ringvet.ledger.etcd_binary import find_etcd
from ringvet.protocol.records import AttemptKind
from ringvet.protocol.summary import ROLLED_BACK, AttemptSummary, LedgerSummary
from ringvet.simulation.cluster import ClusterSpec
from ringvet.simulation.report import RunReport, TurnReport
from ringvet.simulation.run import ProgressCallback

LOGGED_TURN_INTERVAL = 10
SHOWN_ITEM_COUNT = 3

console = Console(markup=False, highlight=False, soft_wrap=True)


class RunDisplay(Progress):
    """One bar for each run, below a line for each refusal, rollback and release."""

    def __init__(self) -> None:
        super().__init__(
            TextColumn("{task.description}"),
            BarColumn(),
            MofNCompleteColumn(),
            TextColumn("turns"),
            TimeElapsedColumn(),
            TextColumn("{task.fields[activity]}", markup=False),
            console=console,
        )

    def add_run(self, title: str, spec: ClusterSpec) -> ProgressCallback:
        bank_count, lap_count = len(spec.bank_files), spec.rules.lap_count or 1
        tier = f"{spec.replica_count} replicas with etcd"
        if spec.replica_count == 1:
            tier = "1 replica on the embedded ledger" + ("" if find_etcd() else " (etcd not found)")
        console.print(
            f"{title}: {bank_count} banks, {lap_count} lap{'s' * (lap_count > 1)}, {tier}"
        )
        task = self.add_task(title, total=bank_count * lap_count, activity="starting")
        shown_ids: set[int] = set()

        def show_progress(summary: LedgerSummary) -> None:
            state, turn_count = summary.state, len(summary.list_turns())
            assert state is not None
            for index, description in summary.interventions:
                if index not in shown_ids:
                    shown_ids.add(index)
                    console.print(f"{title}: {description}")
            for attempt in summary.attempts.values():
                if attempt.outcome != "open" and attempt.id not in shown_ids:
                    shown_ids.add(attempt.id)
                    if message := describe_attempt(attempt):
                        console.print(f"{title}: {message}")
                    elif not console.is_terminal and len(shown_ids) % LOGGED_TURN_INTERVAL == 0:
                        console.print(f"{title}: {turn_count} turns decided")
            openings = (attempt.opening for attempt in state.open_attempts.values())
            activity = ", ".join(f"{item.kind} {item.bank or ''}".strip() for item in openings)
            total = turn_count + sum(map(state.is_scheduled, state.slots))
            total += bank_count * max(0, (state.lap_count or 0) - state.planned_lap)
            self.update(task, completed=turn_count, total=total, activity=activity)

        return show_progress


def describe_attempt(attempt: AttemptSummary) -> str | None:
    """Return a line for any attempt but an ordinary accepted turn."""
    noun = "turn" if attempt.kind is AttemptKind.TRAIN else attempt.kind
    subject = f"a {noun}{f' of {attempt.bank}' if attempt.bank else ''} (attempt {attempt.id})"
    if attempt.reason == ROLLED_BACK:
        return f"cancelled {subject}"
    if attempt.outcome == "refused":
        detail = f" ({attempt.detail})" if attempt.detail else ""
        return f"refused {subject}: {attempt.reason}{detail}"
    if attempt.kind is AttemptKind.TRAIN:
        return None
    return f"{attempt.reason or 'accepted'} {subject}"


def describe_turns(turns: Iterable[TurnReport]) -> str:
    """Return the number of accepted turns, and of refused ones by reason."""
    turns = list(turns)
    reasons = Counter(turn.reason for turn in turns if turn.outcome == "refused")
    accepted = [turn for turn in turns if turn.outcome == "accepted"]
    text = f"{len(accepted)} accepted"
    if dropped_count := sum(not turn.in_final_model for turn in accepted):
        text += f" ({dropped_count} later rolled back)"
    text += f", {reasons.total()} refused"
    details = ", ".join(f"{count} {reason}" for reason, count in reasons.most_common())
    return f"{text} ({details})" if details else text


def print_warnings(warnings: Sequence[str]) -> None:
    for warning in warnings:
        console.print(f"warning: {warning}")


def describe_scores(turns: Iterable[TurnReport]) -> str:
    """Return the banks whose turns looked most like poison, beside the median bank."""
    scores: dict[str, list[float]] = {}
    for turn in turns:
        if turn.score is not None:
            scores.setdefault(turn.bank, []).append(turn.score)
    means = sorted(((mean(values), bank) for bank, values in scores.items()), reverse=True)
    highest = ", ".join(f"{bank} {score:.2f}" for score, bank in means[:SHOWN_ITEM_COUNT])
    return f"{highest}; median bank {median(score for score, _ in means):.2f}"


def print_run_summary(directory: Path, report: RunReport) -> None:
    console.print(f"Turns: {describe_turns(report.turns)}")
    if missed_turns := [(turn.lap, turn.bank) for turn in report.missed_turns]:
        print_warnings([describe_missed_turns(missed_turns)])
    console.print(
        f"Of {report.bank_count} banks, {report.expert_count} have an accepted expert and "
        f"{report.local_model_count} a local model"
    )
    if report.release_quality:
        console.print(f"Release, on held-out rows: {describe_quality(report.release_quality)}")
        if is_near_chance(report.release_quality):
            print_warnings([f"do not use this release: {NEAR_CHANCE_WARNING}"])
    if report.release_shortfall:
        print_warnings([f"the release is below a flagged one: its {report.release_shortfall}"])
    elif not report.is_quality_established:
        console.print("Quality not established: the audit had no earlier release or too few rows")
    if any(turn.score for turn in report.turns):
        console.print(f"Highest mean scores (1 refuses a turn): {describe_scores(report.turns)}")
    console.print(
        f"Time: {report.elapsed_seconds:.0f} s, {report.rows_per_second:,.0f} rows/s kept"
    )
    if report.inactive_banks:
        console.print(f"Suspended or removed, so not exported: {', '.join(report.inactive_banks)}")
    for warning, banks in report.export_warnings.items():
        print_warnings([f"bank{'s' * (len(banks) > 1)} {', '.join(banks)}: {warning}"])
    print_next_steps(directory, report, "INPUT")


def print_next_steps(directory: Path, report: RunReport, input_name: str) -> None:
    bank = next(
        turn.bank
        for turn in report.turns
        if turn.in_final_model and turn.bank not in report.inactive_banks
    )
    model_path = directory / "banks" / bank / "model"
    commands = [
        ["predict", model_path, input_name, "--output", "scores.csv"],
        ["ledger", "verify", directory / "ledger.jsonl"],
    ]
    console.print(f"Report: {directory / 'report.html'}\nNext:")
    for command in commands:
        console.print(f"  ringvet {shlex.join(map(str, command))}")
