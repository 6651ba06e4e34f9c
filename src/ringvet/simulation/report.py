"""RUN/report.json: what a simulation trained, and how fast."""

from typing import Literal

from pydantic import Field

from ringvet.bank.local_model_store import load_local_model
from ringvet.dashboard.page import describe_watchlist
from ringvet.logs import read_log_events
from ringvet.protocol.document import Document
from ringvet.protocol.experts.documents import BankExpert
from ringvet.protocol.summary import LedgerSummary, summarize_phases
from ringvet.simulation.cluster import LocalCluster
from ringvet.vetting.context import Quality
from ringvet.vetting.quality import summarize_quality

ExportWarnings = dict[str, list[str]]
"""The banks whose export gave each warning."""


class TurnReport(Document):
    attempt_id: int
    bank: str
    lap: int
    outcome: Literal["accepted", "refused"]
    reason: str | None
    detail: str
    row_count: int
    score: float | None
    in_final_model: bool


class MissedTurn(Document):
    bank: str
    lap: int


class RunReport(Document):
    """docs/tutorial.md defines each field."""

    policy: str
    replica_count: int
    bank_count: int
    lap_count: int | None
    release_id: int
    release_quality: Quality | None
    is_quality_established: bool = False
    release_shortfall: str = ""
    elapsed_seconds: float
    rows_per_second: float
    handoff_seconds_p50: float | None
    handoff_seconds_p99: float | None
    phase_seconds_p50: dict[str, float]
    bytes_to_banks_per_turn: float
    expert_count: int
    local_model_count: int
    banks_without_expert: dict[str, str]
    inactive_banks: tuple[str, ...]
    export_warnings: ExportWarnings = Field(default_factory=dict)
    watchlist: tuple[str, ...]
    turns: tuple[TurnReport, ...]
    missed_turns: tuple[MissedTurn, ...] = ()


def count_fetched_bytes(cluster: LocalCluster) -> int:
    return sum(
        event["byte_count"]
        for name in cluster.bank_configs
        if (path := cluster.children[name].log_path).exists()
        for event in read_log_events(path)
        if event["event"] == "object_fetched"
    )


def describe_submission(expert: BankExpert | None) -> str:
    if expert is None:
        return "not submitted"
    return f"refused ({expert.refusal.describe()})" if expert.refusal else expert.status


def create_report(
    cluster: LocalCluster, summary: LedgerSummary, elapsed_seconds: float, warnings: ExportWarnings
) -> RunReport:
    """Call once the run is complete."""
    state, turns = summary.state, summary.list_turns()
    assert state is not None and state.release is not None
    kept_ids = summary.find_contributing_turns(state.release.id)
    phases = summarize_phases(turns)
    handoff = phases.get("handoff")
    experts = state.list_experts(state.release.id)
    local_models = map(load_local_model, cluster.bank_configs.values())
    return RunReport(
        policy=cluster.spec.settings.policy,
        replica_count=cluster.spec.replica_count,
        bank_count=len(cluster.bank_configs),
        lap_count=state.lap_count,
        release_id=state.release.id,
        release_quality=summarize_quality(summary.attempts[state.release.id].audits),
        is_quality_established=state.release.is_quality_established,
        release_shortfall=state.release.shortfall,
        elapsed_seconds=elapsed_seconds,
        rows_per_second=sum(t.row_count for t in turns if t.id in kept_ids) / elapsed_seconds,
        handoff_seconds_p50=handoff.p50_seconds if handoff else None,
        handoff_seconds_p99=handoff.p99_seconds if handoff else None,
        phase_seconds_p50={phase: times.p50_seconds for phase, times in phases.items()},
        bytes_to_banks_per_turn=count_fetched_bytes(cluster) / len(turns),
        expert_count=len(experts),
        local_model_count=sum(stored.model is not None for stored in filter(None, local_models)),
        banks_without_expert={
            name: describe_submission(state.experts.get(name))
            for name in cluster.bank_configs
            if name not in experts
        },
        inactive_banks=tuple(name for name in cluster.bank_configs if not state.is_active(name)),
        export_warnings=warnings,
        watchlist=tuple(describe_watchlist(summary)),
        missed_turns=tuple(
            MissedTurn(bank=bank, lap=lap) for lap, bank in summary.list_missed_turns()
        ),
        turns=tuple(
            TurnReport.model_validate(
                {key: getattr(turn, key, None) for key in TurnReport.model_fields}
                | {"attempt_id": turn.id, "in_final_model": turn.id in kept_ids}
            )
            for turn in turns
        ),
    )
