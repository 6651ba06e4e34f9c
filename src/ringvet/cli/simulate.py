"""ringvet simulate and ringvet demo."""

import time
from dataclasses import replace
from enum import StrEnum
from pathlib import Path
from typing import Annotated

import typer

from ringvet.cli.environment import freeze_imports
from ringvet.cli.input_options import add_input_flags
from ringvet.cli.turn_kinds import TurnKindName
from ringvet.data.options import InputOptions

Order = StrEnum("Order", ["shuffled", "fixed"])
PolicyName = StrEnum("PolicyName", ["ringvet", "none", "safesplit", "zorro"])
ModelName = StrEnum("ModelName", ["tiny", "small", "full", "routed"])
ReplicaCount = Annotated[
    int | None, typer.Option(min=1, max=7, help="Default: 3, or 1 without etcd.")
]
UTC_WARNING = (
    'column "{name}" is in UTC at every bank, so the model learns UTC hours. For local hours, '
    "pass --time-zone, or set time_zone under [input] in {data}/BANK.toml."
)
UNTRAINED_WARNING = (
    "{path} has changed, and no turn on its new rows was accepted. The same command tries again."
)
MAX_ADDED_LAP_COUNT = 2
"""For one command. A bank whose turns are refused would otherwise keep the run going."""


def run_demo(
    output: Annotated[
        Path | None, typer.Option(help="Run directory. Default: a new one under runs/.")
    ] = None,
    replicas: ReplicaCount = None,
    seed: Annotated[int, typer.Option(min=0, max=2**32)] = 0,
) -> None:
    """Train 20 synthetic banks, 2 of them malicious, beside an undefended control."""
    from ringvet.simulation.demo import run_demo

    run_demo(output or Path("runs", time.strftime("demo-%Y%m%d-%H%M%S")), replicas, seed)


@add_input_flags
def simulate(
    data: Annotated[
        Path, typer.Option(help="One CSV or Parquet file, or directory of them, per bank.")
    ],
    schema: Annotated[Path, typer.Option(help="Schema from `ringvet schema infer`.")],
    output: Annotated[Path, typer.Option(help="Run directory. An existing run is resumed.")],
    laps: Annotated[
        int | None, typer.Option(min=1, help="Laps to train. Default: chosen from the data.")
    ] = None,
    replicas: ReplicaCount = None,
    seed: Annotated[int | None, typer.Option(min=0, max=2**32, help="Default: 0.")] = None,
    order: Annotated[Order | None, typer.Option(help="Default: shuffled.")] = None,
    policy: Annotated[
        PolicyName | None, typer.Option(help="Default: ringvet. The others are for comparison.")
    ] = None,
    model: Annotated[
        ModelName | None, typer.Option(help="Default: small. routed and full have 60M parameters.")
    ] = None,
    turns: Annotated[
        TurnKindName | None,
        typer.Option(help="Default: split. With local, banks run the backbone and upload updates."),
    ] = None,
    labels: Annotated[
        Path | None, typer.Option(help="One directory of label files per bank. Needs --id-column.")
    ] = None,
    label_delay_days: Annotated[
        int | None,
        typer.Option(min=0, help="Age at which an unlabelled row is legitimate. Default: 90."),
    ] = None,
    settings: Annotated[
        Path | None, typer.Option(help="TOML file that overrides rules and learning settings.")
    ] = None,
    faults: Annotated[
        str | None,
        typer.Option(
            help="Inject faults and check the history: all, or kinds and targets such as "
            "kill,partition,leader."
        ),
    ] = None,
    flagged_banks: Annotated[
        list[str] | None,
        typer.Option(
            "--flag-bank",
            help="Remove every turn of this bank from the run, and train the others again. "
            "Repeatable.",
        ),
    ] = None,
    reset_reference: Annotated[
        bool,
        typer.Option(
            "--reset-reference", help="Resume a run that paused because no release was good enough."
        ),
    ] = False,
    *,
    input_flags: InputOptions,
) -> None:
    """Train on your own files, with one process for each replica and each bank."""
    from ringvet.simulation.processes import start_fork_server

    start_fork_server("ringvet.cli.main")  # Each child runs the console script's imports again.
    with freeze_imports():
        from ringvet.bench.faults.plan import FaultPlan
        from ringvet.bench.faults.scenarios import simulate_with_faults
        from ringvet.data.schema import load_schema
        from ringvet.ledger.etcd_binary import require_etcd
        from ringvet.protocol.commands import Action, FlagBanks, ResetReference
        from ringvet.simulation import bank_files, bank_inputs, trained_data
        from ringvet.simulation.bank_checks import check_bank_files
        from ringvet.simulation.console import RunDisplay, print_run_summary, print_warnings
        from ringvet.simulation.planning import (
            choose_replica_count,
            override_spec,
            plan_simulation,
            resolve_options,
            resolve_schema,
        )
        from ringvet.simulation.run import run_simulation
        from ringvet.simulation.run_directory import claim_run_directory

    actions: list[Action] = []
    if flagged_banks:
        actions.append(FlagBanks(names=tuple(sorted(set(flagged_banks)))))
    if reset_reference:
        actions.append(ResetReference())
    if actions and faults is not None:
        raise typer.BadParameter(
            "cannot be combined with --flag-bank or --reset-reference", param_hint="--faults"
        )
    directory, data_schema = bank_files.scan_data_directory(data), load_schema(schema)
    files = directory.bank_files
    for reason in directory.skip_reasons:
        print_warnings([f"skipped {reason}"])
    options = resolve_options(
        output,
        files,
        lap_count=trained_data.include_added_laps(output, laps),
        replica_count=replicas,
        seed=seed,
        order=order and order.value,
        policy=policy and policy.value,
        model=model and model.value,
        turn_kind=turns,
    )
    data_schema = resolve_schema(output, data_schema)
    if (options.get("replica_count") or choose_replica_count()) > 1:
        require_etcd()
    inputs = bank_inputs.resolve_input_options(output, directory, input_flags)
    utc_columns = bank_inputs.find_shared_utc_columns(files, data_schema, inputs)
    inputs = {name: bank_inputs.add_utc_columns(inputs[name], utc_columns) for name in files}
    for name in utc_columns:
        print_warnings([UTC_WARNING.format(name=name, data=data)])
    row_options = bank_inputs.resolve_row_options(output, inputs, labels, label_delay_days)
    spec = plan_simulation(files, data_schema, input_options=inputs, **options)
    spec = replace(spec, row_options=row_options)
    print_warnings(check_bank_files(output, spec))
    claim_run_directory(output)
    if settings:
        spec = override_spec(output, spec, settings, options.get("lap_count"))
    untrained_banks = trained_data.list_banks_awaiting_lap(output, spec)
    for attempt in range(MAX_ADDED_LAP_COUNT + 1 - bool(untrained_banks)):
        if untrained_banks:
            spec = trained_data.add_lap(output, spec)
        with RunDisplay() as display:
            on_progress = display.add_run("Training", spec)
            if faults is None:
                report = run_simulation(
                    output, spec, on_progress, actions=() if attempt else actions
                )
            else:
                plan = FaultPlan.parse(faults, spec.seed)
                report = simulate_with_faults(output, spec, plan, on_progress)
        trained_data.record_trained_data(output, spec, report)
        untrained_banks = trained_data.list_untrained_banks(output, spec)
        if faults is not None or not untrained_banks:
            break
    for name in untrained_banks:
        print_warnings([UNTRAINED_WARNING.format(path=files[name])])
    print_run_summary(output, report)
    if faults is not None:
        typer.echo(f"The history breaks no promise. The faults are in {output / 'faults.json'}.")
