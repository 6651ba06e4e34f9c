"""`ringvet bank`: run a bank, and score transactions with the current release."""

import asyncio
from dataclasses import replace
from pathlib import Path
from typing import TYPE_CHECKING, Annotated

import typer

from ringvet.cli import amendments, bank_rows
from ringvet.cli.bank_rows import load_config
from ringvet.cli.environment import freeze_imports
from ringvet.cli.input_options import add_input_flags
from ringvet.cli.member_options import ConfigOption, JsonOption, list_member_inputs
from ringvet.cli.predict import (
    AlertRateOption,
    AllowMismatchOption,
    IdsOption,
    PartsOption,
    ReasonsOption,
    print_exception_rules,
    print_quality_note,
    print_warning,
)
from ringvet.data.options import InputOptions
from ringvet.model.openmp import BANK_SPIN_COUNT, limit_spin_count
from ringvet.storage.arrow_pool import route_arrow_to_heap

if TYPE_CHECKING:
    from ringvet.consortium.config import BankConfig
    from ringvet.model.scoring import ScoringModel
    from ringvet.serving.evaluation import Evaluation

app = typer.Typer(help="Run a bank, and score with the current release.", no_args_is_help=True)
app.add_typer(bank_rows.app)
app.command("consent")(amendments.give_consent)

InputArgument = Annotated[
    Path, typer.Argument(metavar="INPUT", exists=True, help="CSV or Parquet file.")
]
ReleaseOption = Annotated[
    int | None, typer.Option("--release", help="Checkpoint id. Default: the current release.")
]


def load_scoring_config(path: Path | None) -> "BankConfig":
    """Return the bank's configuration, and apply its thread_count to this process."""
    config = load_config(path)
    with freeze_imports():
        from ringvet.serving.assembly import configure_scoring_threads

    configure_scoring_threads(config)
    return config


def load_model(
    config_path: Path | None, release_id: int | None, flags: InputOptions
) -> "tuple[ScoringModel, InputOptions]":
    """Return the release's model, and the bank's input options with flags applied."""
    config = load_scoring_config(config_path)
    from ringvet.serving.assembly import load_release

    release = asyncio.run(load_release(config, release_id))
    for warning in release.warnings:
        print_warning(warning)
    options = release.input_options.apply_overrides(flags)
    return replace(release, input_options=options).build_model(config.device), options


def print_comparison(result: "Evaluation") -> None:
    def print_row(label: str, *values: float | None, note: str = "") -> None:
        cells = (f"{'-' if value is None else f'{value:.3f}':>11}" for value in values)
        print(f"{label:<34}{''.join(cells)}{note}")

    print(f"{'':<34}{'Score':>11}{'Floor':>11}{'Own model':>11}{'Backbone':>11}")
    print_row("PR-AUC", result.pr_auc, None, result.local_pr_auc, result.backbone_pr_auc)
    for point in result.operating_points:
        print_row(
            f"Recall at {100 * point.false_positive_rate:g}% false positives",
            *(point.recall, point.floor_recall, point.local_recall, point.backbone_recall),
            note=f"  (fraud_score > {point.threshold})",
        )


@app.command("run")
def run_bank(config: ConfigOption = None) -> None:
    """Train and vet in the ring until SIGTERM or Ctrl-C. Logs JSON lines to standard error."""
    limit_spin_count(BANK_SPIN_COUNT)
    route_arrow_to_heap()
    bank_config = load_config(config)
    from ringvet.bank import service
    from ringvet.consortium.service import run_service

    run_service(bank_config, service.run_bank)


@app.command("predict")
@add_input_flags
def predict_scores(
    input_path: InputArgument,
    output: Annotated[Path, typer.Option(help="CSV file with one fraud_score for each row.")],
    release_id: ReleaseOption = None,
    config: ConfigOption = None,
    allow_mismatch: AllowMismatchOption = False,
    with_parts: PartsOption = False,
    with_ids: IdsOption = False,
    alert_rate: AlertRateOption = None,
    reason_count: ReasonsOption = 0,
    *,
    input_flags: InputOptions,
) -> None:
    """Score a file, after the cluster has confirmed that no part of the model is flagged."""
    from ringvet.model.predict import MismatchPolicy, ScoreColumns, write_scores
    from ringvet.protocol.identity import Role
    from ringvet.storage.outputs import validate_output_path

    validate_output_path(output, list_member_inputs(config, Role.BANK))
    model, options = load_model(config, release_id, input_flags)
    policy = MismatchPolicy(allow_mismatch, print_warning)
    with_ids = with_ids or bool(input_flags.id_columns)
    columns = ScoreColumns(with_parts, with_ids, alert_rate, reason_count)
    row_count = write_scores(model, input_path, output, options, policy, columns)
    print_quality_note(model.release)
    print_exception_rules(model.end_layers, model.schema, (input_path, options))
    print(
        f"Wrote {row_count:,} scores from {model.describe_parts()} to {output}. "
        f"Model ID: {model.identity.model_id}"
    )


@app.command("evaluate")
@add_input_flags
def evaluate_release(
    input_path: InputArgument,
    false_positive_rate: Annotated[
        float, typer.Option(min=0, max=1, help="The rate at which recall is measured.")
    ] = 0.01,
    release_id: ReleaseOption = None,
    as_json: JsonOption = False,
    config: ConfigOption = None,
    allow_mismatch: AllowMismatchOption = False,
    *,
    input_flags: InputOptions,
) -> None:
    """Measure PR-AUC, recall and floor recall on a labelled file that the bank did not train on."""
    from ringvet.model.predict import MismatchPolicy
    from ringvet.serving.evaluation import evaluate_model

    model, options = load_model(config, release_id, input_flags)
    policy = MismatchPolicy(allow_mismatch, print_warning)
    result = evaluate_model(model, input_path, options, false_positive_rate, policy)
    if as_json:
        print(result.model_dump_json(indent=2, ensure_ascii=True))
        return
    print(
        f"{model.describe_parts().capitalize()} on {result.row_count:,} rows, "
        f"{result.fraud_count:,} of them fraud"
    )
    print(f"PR-AUC  {result.pr_auc:.3f}")
    print(
        f"Recall  {result.recall:.3f} at {100 * false_positive_rate:g}% false positives "
        f"(fraud_score > {result.threshold})\n"
    )
    print_comparison(result)
    print_quality_note(model.release)
    print_exception_rules(model.end_layers, model.schema, (input_path, options))
    print(f"\nThe thresholds hold for this model only. Model ID: {result.model_id}")


@app.command("export")
def export_release(
    output: Annotated[
        Path, typer.Option(help="Directory for model.safetensors and model-card.md.")
    ] = Path("model"),
    release_id: ReleaseOption = None,
    config: ConfigOption = None,
    allow_no_floor: Annotated[
        bool, typer.Option("--allow-no-floor", help="Export a model that has no floor.")
    ] = False,
) -> None:
    """Write this bank's whole model to one file, for `ringvet predict` without a cluster."""
    from ringvet.model.export import load_manifest
    from ringvet.serving import assembly as serving

    bank_config = load_scoring_config(config)
    release = asyncio.run(
        serving.export_release(bank_config, output, release_id, require_floor=not allow_no_floor)
    )
    for warning in release.warnings:
        print_warning(warning)
    print_quality_note(release.provenance)
    print_exception_rules(release.end_layers, release.settings.data_schema)
    subject = "a model without a release" if release.id is None else f"release {release.id}"
    print(
        f"Exported {subject} to {output}. `ringvet model check` reports a later flag. "
        f"Model ID: {load_manifest(output).identity.model_id}"
    )


@app.command("backup")
def create_bank_backup(
    output_directory: Annotated[Path, typer.Argument(help="A new or empty directory.")],
    config: ConfigOption = None,
) -> None:
    """Copy the end layers, rows, local model, spent budget and seed. The bank may run."""
    from ringvet.bank import backup

    bank_config = load_config(config)
    manifest, damaged_paths = backup.create_bank_backup(bank_config, output_directory)
    for path in damaged_paths:
        print_warning(f"{path} is damaged, and is not in this backup. Restore an earlier backup.")
    print(f"Versions of the end layers copied to {output_directory}: {len(manifest.digests)}")
    print(f"Files of the privacy budget: {len(manifest.budget_digests)}")
    if bank_config.input.id_columns and manifest.has_rows:
        print("The backup holds the stored rows, so it is as confidential as they are.")
    if manifest.pruned_ranges:
        print(f"The older ones are only in {', '.join(manifest.pruned_ranges)}.")


@app.command("restore")
def restore_end_layers(backup_directory: Path, config: ConfigOption = None) -> None:
    """Add the files of a backup that the bank lacks or has damaged."""
    from ringvet.bank import backup

    result = backup.restore_end_layers(load_config(config), backup_directory)
    print(f"Versions of the end layers restored: {result.version_count}")
    if result.batch_count:
        print(f"Batches of rows and labels restored: {result.batch_count}")
    if result.is_seed_replaced:
        print("The backup's private.seed replaced another one. Restart the bank if it is running.")
