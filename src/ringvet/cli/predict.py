"""`ringvet predict`."""

from collections.abc import Mapping
from pathlib import Path
from typing import TYPE_CHECKING, Annotated

import typer

from ringvet.cli.environment import freeze_imports
from ringvet.cli.input_options import add_input_flags
from ringvet.data.options import InputOptions

if TYPE_CHECKING:
    pass

PartsOption = Annotated[
    bool,
    typer.Option("--parts", help="Add backbone_score, expert_score, local_score and floor_score."),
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
    *,
    input_flags: InputOptions,
) -> None:
    """Score transactions with an exported model. Input flags override the exported options."""
    with freeze_imports():
        import torch

        from ringvet.model.export import load_model
        from ringvet.model.predict import MismatchPolicy, write_scores
        from ringvet.model.threads import set_thread_count
        from ringvet.storage.buffers import retain_freed_memory
        from ringvet.storage.outputs import validate_output_path

    validate_output_path(output, [model] if model.is_file() else [])
    thread_count = torch.get_num_threads()
    torch.set_num_threads(1)  # On a busy machine, threads made loading take seconds.
    scoring_model = load_model(model, device)
    torch.set_num_threads(thread_count)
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
    set_thread_count(scoring_model.config)
    options = scoring_model.input_options.apply_overrides(input_flags)
    policy = MismatchPolicy(allow_mismatch, print_warning)
    row_count = write_scores(scoring_model, input_path, output, options, policy, with_parts)
    print_quality_note(scoring_model.release)
    typer.echo(
        f"Wrote {row_count:,} scores from {scoring_model.describe_parts()} to {output}. An export "
        f"is not checked for later flags or releases. Model ID: {scoring_model.identity.model_id}"
    )
