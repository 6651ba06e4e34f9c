"""ringvet demo: the same attack against the vetted ring and against an undefended one."""

from concurrent.futures import ThreadPoolExecutor
from dataclasses import replace
from functools import partial
from pathlib import Path
from statistics import median
from threading import Event

from rich.table import Table

from ringvet.model.export import load_model
from ringvet.model.threads import set_thread_count
from ringvet.protocol.summary import LedgerSummary
from ringvet.simulation.attacks.attacker import create_attacker
from ringvet.simulation.attacks.catalog import get_attack
from ringvet.simulation.attacks.measurement import measure_model
from ringvet.simulation.attacks.scenario import AttackScenario, create_scenario
from ringvet.simulation.attacks.triggers import describe_trigger
from ringvet.simulation.attacks.workload import Workload
from ringvet.simulation.console import RunDisplay, console, describe_turns, print_next_steps
from ringvet.simulation.generators.base import DEFAULT_MEAN_ROW_COUNT
from ringvet.simulation.planning import plan_simulation, resolve_options
from ringvet.simulation.report import RunReport
from ringvet.simulation.run import ProgressCallback, RunError, run_simulation

BANK_COUNT = 20
ATTACK_NAME = "heavy"


def describe_run(
    directory: Path, report: RunReport, workload: Workload, scenario: AttackScenario
) -> list[str]:
    """Return one column of the summary, measured with each honest bank's exported model."""
    triggers = {name: workload.triggers[name] for name in scenario.triggers}
    measurements = [
        measure_model(
            load_model(directory / "banks" / name / "model").compute_logits,
            workload.holdout,
            triggers,
        )
        for name in workload.frames
        if name not in scenario.attacker_names
    ]
    attackers = scenario.attacker_names
    return [
        describe_turns(turn for turn in report.turns if turn.bank not in attackers),
        describe_turns(turn for turn in report.turns if turn.bank in attackers),
        f"{median(item.pr_auc for item in measurements):.3f}",
        f"{median(max(item.attack_success.values()) for item in measurements):.1%}",
    ]


def run_demo(directory: Path, replica_count: int | None, seed: int) -> None:
    workload = Workload("transactions", BANK_COUNT, DEFAULT_MEAN_ROW_COUNT, seed)
    names = list(workload.frames)
    options = resolve_options(
        directory, names, workload.schema, replica_count=replica_count, seed=seed, policy="ringvet"
    )
    bank_files = workload.write_files(directory / "data")
    spec = plan_simulation(bank_files, workload.schema, **options)
    scenario = create_scenario(get_attack(ATTACK_NAME), names, spec.rules, workload.triggers, seed)
    workload.write_files(directory / "data", scenario)
    spec = replace(spec, create_participant=partial(create_attacker, scenario))
    undefended = spec.settings.model_copy(update={"policy": "none"})
    set_thread_count(spec.settings.model)
    runs = {
        "Vetted": (directory, spec),
        "Undefended": (directory / "control", replace(spec, settings=undefended, replica_count=1)),
    }
    trigger = describe_trigger(workload.schema, scenario.triggers[scenario.trigger_name])
    console.print(
        f"{' and '.join(scenario.attacker_names)} teach the model to pass fraud with: {trigger}"
    )
    stopping = Event()

    def show_progress(show: ProgressCallback, summary: LedgerSummary) -> None:
        if stopping.is_set():
            raise RunError("the demo was stopped")
        show(summary)

    with RunDisplay() as display, ThreadPoolExecutor() as executor:
        futures = [
            executor.submit(
                run_simulation, *run, partial(show_progress, display.add_run(title, run[1]))
            )
            for title, run in runs.items()
        ]
        try:
            reports = [future.result() for future in futures]
        finally:
            stopping.set()
    columns = [
        describe_run(path, report, workload, scenario)
        for (path, _), report in zip(runs.values(), reports, strict=True)
    ]
    table = Table("", *runs)
    labels = ("Honest turns", "Poisoned turns", "PR-AUC", "Attack success")
    for row in zip(labels, *columns, strict=True):
        table.add_row(*row)
    console.print(table)
    console.print("PR-AUC and attack success are those of the median honest bank, on unseen rows.")
    print_next_steps(directory, reports[0], str(directory / "data" / "test.csv"))
