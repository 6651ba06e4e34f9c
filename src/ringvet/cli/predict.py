"""`ringvet predict`."""

from pathlib import Path
from typing import Annotated

import typer

from ringvet.cli import input_options


def predict(
    model: Annotated[Path, typer.Argument(help="An exported model, such as RUN/banks/BANK/model.")],
    input_path: Annotated[
        Path, typer.Argument(metavar="INPUT", help="CSV or Parquet. The label may be absent.")
    ],
    output: Annotated[Path, typer.Option(help="CSV file with one fraud_score per input row.")],
    device: Annotated[str, typer.Option(help="cpu, cuda, cuda:N or auto.")] = "cpu",
    separator: input_options.Separator = None,
    decimal_separator: input_options.DecimalSeparator = None,
    encoding: input_options.Encoding = None,
    timestamp_format: input_options.TimestampFormat = None,
    missing_values: input_options.MissingValues = None,
) -> None:
    """Score transactions with an exported model."""
    from ringvet.model.export import load_model
    from ringvet.model.predict import write_scores
    from ringvet.model.threads import set_thread_count

    options = input_options.create_input_options(
        separator, decimal_separator, encoding, timestamp_format, missing_values
    )
    scoring_model = load_model(model, device)
    set_thread_count(scoring_model.config)
    row_count = write_scores(scoring_model, input_path, output, options)
    typer.echo(f"Wrote {row_count:,} scores to {output}.")
