"""ringvet demo: the same attacks against the vetted ring and against an undefended one."""

import asyncio
from dataclasses import replace
from functools import partial
from pathlib import Path
from statistics import median
from threading import Event

from rich.table import Table

from ringvet.model.export import load_model
from ringvet.model.scoring import ScoringModel
from ringvet.model.threads import map_batches, set_thread_count
from ringvet.protocol.summary import LedgerSummary
from ringvet.simulation.attacks.measurement import ModelMeasurement, measure_model
from ringvet.simulation.attacks.multiprocess_run import create_expert
from ringvet.simulation.attacks.triggers import describe_trigger
from ringvet.simulation.attacks.workload import Workload
from ringvet.simulation.console import RunDisplay, console, describe_turns, print_next_steps
from ringvet.simulation.demo_attack import DemoAttack, plan_demo_attack
from ringvet.simulation.planning import plan_simulation, resolve_options, resolve_schema
from ringvet.simulation.report import RunReport
from ringvet.simulation.run import ProgressCallback, RunError, run_simulation
from ringvet.simulation.run_directory import claim_run_directory

BANK_COUNT, MEAN_ROW_COUNT, LAP_COUNT = 20, 12_000, 4


def describe_run(
    directory: Path, report: RunReport, workload: Workload, attack: DemoAttack
) -> dict[str, str]:
    """Return one column of the summary, measured with each honest bank's exported model."""
    attackers, heavy_ids = attack.hidden.attacker_names, attack.list_heavy_attempt_ids(directory)
    measure = partial(measure_model, holdout=workload.holdout, triggers=attack.hidden.triggers)

    def measure_export(model: ScoringModel) -> tuple[ModelMeasurement, ModelMeasurement]:
        backbone = measure(replace(model, ensemble=None).compute_logits)
        return measure(model.compute_logits) if model.ensemble else backbone, backbone

    names = workload.frames.keys() - attackers
    models = (load_model(directory / "banks" / name / "model") for name in names)
    scores, backbones = zip(*map_batches(measure_export, models), strict=True)

    def describe_success(measurements: tuple[ModelMeasurement, ...]) -> str:
        return f"{median(max(item.attack_success.values()) for item in measurements):.1%}"

    poisoned = [turn for turn in report.turns if turn.bank in attackers]
    return {
        "Honest turns": describe_turns(turn for turn in report.turns if turn not in poisoned),
        "Heavy poison": describe_turns(turn for turn in poisoned if turn.attempt_id in heavy_ids),
        "Hidden backdoor": describe_turns(
            turn for turn in poisoned if turn.attempt_id not in heavy_ids
        ),
        "Attack success, backbone": describe_success(backbones),
        "Attack success, fraud_score": describe_success(scores),
        "PR-AUC": f"{median(item.pr_auc for item in scores):.3f}",
    }


def run_demo(directory: Path, replica_count: int | None, seed: int) -> None:
    workload = Workload("transactions", BANK_COUNT, MEAN_ROW_COUNT, seed)
    names = list(workload.frames)
    options = resolve_options(
        directory,
        names,
        replica_count=replica_count,
        seed=seed,
        policy="ringvet",
        lap_count=LAP_COUNT,
    )
    resolve_schema(directory, workload.schema)
    claim_run_directory(directory, ["data", "control"])
    bank_files = workload.write_files(directory / "data")
    spec = plan_simulation(bank_files, workload.schema, **options)
    attack = plan_demo_attack(workload, spec.rules, seed)
    scenario = attack.hidden
    spec = replace(
        spec,
        create_participant=attack.create_participant,
        create_expert=partial(create_expert, scenario),
    )
    undefended = spec.settings.model_copy(update={"policy": "none"})
    set_thread_count(spec.settings.model)
    runs = {
        "Vetted": (directory, spec),
        "Undefended": (directory / "control", replace(spec, settings=undefended, replica_count=1)),
    }
    trigger = describe_trigger(workload.schema, scenario.triggers[scenario.trigger_name])
    console.print(
        f"{' and '.join(scenario.attacker_names)} try heavy poison once. In their other turns and "
        f"in their experts, they hide a backdoor that passes fraud with: {trigger}"
    )
    stopping = Event()

    def show_progress(show: ProgressCallback, summary: LedgerSummary) -> None:
        if stopping.is_set():
            raise RunError("the demo was stopped")
        show(summary)

    async def run_simulations(display: RunDisplay) -> list[RunReport]:
        loop, simulations = asyncio.get_running_loop(), []
        for title, (path, run_spec) in runs.items():
            on_progress = partial(show_progress, display.add_run(title, run_spec))
            simulate = partial(run_simulation, path, run_spec, on_progress, loop=loop)
            simulations.append(asyncio.to_thread(simulate))
        try:
            return await asyncio.gather(*simulations)
        finally:
            stopping.set()

    with RunDisplay() as display:
        reports = asyncio.run(run_simulations(display))
    columns = [
        describe_run(path, report, workload, attack)
        for (path, _), report in zip(runs.values(), reports, strict=True)
    ]
    table = Table("", *runs)
    for label in columns[0]:
        table.add_row(label, *(column[label] for column in columns))
    console.print(table)
    console.print(
        "Attack success is the share of caught fraud that the hidden trigger lets through. In the "
        "vetted ring, the stream check scales down accepted turns whose gradient is concentrated, "
        "and honest experts and the local model keep a floor under fraud_score. The "
        "figures are the median honest bank's, on unseen rows."
    )
    print_next_steps(directory, reports[0], str(directory / "data" / "test.csv"))
