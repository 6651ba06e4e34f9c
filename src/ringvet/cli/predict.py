"""`ringvet predict`."""

from collections.abc import Mapping
from dataclasses import replace
from pathlib import Path
from typing import TYPE_CHECKING, Annotated

import typer

from ringvet.cli.environment import freeze_imports
from ringvet.cli.input_options import add_input_flags
from ringvet.cli.model_checks import OfflineOption, RingOption, refuse_flagged_export
from ringvet.data.options import InputOptions

if TYPE_CHECKING:
    from ringvet.data.schema import Schema
    from ringvet.model.end_layers import EndLayers
    from ringvet.model.inference.network import StoredEndLayers

PartsOption = Annotated[
    bool,
    typer.Option("--parts", help="Add backbone_score, expert_score, local_score and floor_score."),
]
IdsOption = Annotated[
    bool, typer.Option("--ids", help="Copy the bank's id columns. --id-column implies it.")
]
AlertRateOption = Annotated[
    float | None,
    typer.Option(help="Add is_alert, which is true for this share of legitimate rows."),
]
ReasonsOption = Annotated[
    int,
    typer.Option(
        "--reasons",
        min=0,
        max=100,
        help="Add is_alert, at a rate of 0.01 by default, and this many reasons for each alert.",
    ),
]
AllowMismatchOption = Annotated[
    bool,
    typer.Option(
        "--allow-mismatch", help="Score a file that differs grossly from the training rows."
    ),
]


def print_warning(message: str) -> None:
    typer.echo(f"warning: {message}", err=True)


def print_quality_note(release: Mapping[str, str | int]) -> None:
    """Print a line unless the quality of release, a model's provenance, is established."""
    if "checkpoint_id" in release and release.get("quality") != "established":
        typer.echo(
            f"The quality of release {release['checkpoint_id']} is not established: its audit did "
            "not rule out a worse model. `ringvet bank evaluate` measures it on new rows."
        )


def print_exception_rules(
    end_layers: "EndLayers | StoredEndLayers | None",
    schema: "Schema",
    source: tuple[Path, InputOptions] | None = None,
) -> None:
    """Print a line for each private rule. source is a file that has the values of hash buckets."""
    from ringvet.data.reading import FileReader
    from ringvet.model.exception_rules.description import describe_rules

    if end_layers is None or not end_layers.exceptions.rules:
        return
    batches = FileReader(source[0], schema, source[1]).iterate_frames(False) if source else ()
    for text in describe_rules(end_layers.exceptions, schema, (frame for frame, _ in batches)):
        typer.echo(f"Exception rule: {text}.")


@add_input_flags
def predict(
    model: Annotated[Path, typer.Argument(help="An exported model, such as RUN/banks/BANK/model.")],
    input_path: Annotated[
        Path, typer.Argument(metavar="INPUT", help="CSV or Parquet. The label may be absent.")
    ],
    output: Annotated[Path, typer.Option(help="CSV file with one fraud_score per input row.")],
    device: Annotated[str, typer.Option(help="cpu, cuda, cuda:N or auto.")] = "cpu",
    allow_mismatch: AllowMismatchOption = False,
    with_parts: PartsOption = False,
    with_ids: IdsOption = False,
    alert_rate: AlertRateOption = None,
    reason_count: ReasonsOption = 0,
    config: RingOption = None,
    is_offline: OfflineOption = False,
    *,
    input_flags: InputOptions,
) -> None:
    """Score transactions with an exported model. Input flags override the exported options."""
    with freeze_imports():
        from ringvet.model.export import load_model
        from ringvet.model.predict import MismatchPolicy, ScoreColumns, write_scores
        from ringvet.storage.buffers import retain_freed_memory
        from ringvet.storage.outputs import validate_output_path

        validate_output_path(output, [model] if model.is_file() else [])
        scoring_model = load_model(model, device)  # Numba imports its compiler here.
    _, is_confirmed = refuse_flagged_export(model, scoring_model, config, is_offline)
    if scoring_model.backbone is None:
        print_warning(
            f"{model} was exported with no usable release, so it scores with "
            f"{scoring_model.describe_parts()} only."
        )
    if scoring_model.ensemble is None:
        print_warning(f"{model} scores with the backbone alone, with no floor.")
    profile = scoring_model.profile
    if (
        profile
        and profile.columns
        and not (profile.legitimate_missing_shares or profile.max_clipped_shares)
    ):
        print_warning(
            f"{model} was trained by 0.3.0 or earlier, which read some missing values and times "
            "differently. If its file had any, these scores are wrong. Export it again."
        )
    retain_freed_memory()
    options = scoring_model.input_options.apply_overrides(input_flags)
    scoring_model = replace(scoring_model, input_options=options)  # The model ID covers them.
    policy = MismatchPolicy(allow_mismatch, print_warning)
    with_ids = with_ids or bool(input_flags.id_columns)
    columns = ScoreColumns(with_parts, with_ids, alert_rate, reason_count)
    row_count = write_scores(scoring_model, input_path, output, options, policy, columns)
    print_quality_note(scoring_model.release)
    print_exception_rules(scoring_model.end_layers, scoring_model.schema, (input_path, options))
    flag_note = "No part is flagged" if is_confirmed else "It was not checked for later flags"
    typer.echo(
        f"Wrote {row_count:,} scores from {scoring_model.describe_parts()} to {output}. "
        f"{flag_note}. Model ID: {scoring_model.identity.model_id}"
    )
