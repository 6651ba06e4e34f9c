"""`ringvet predict`."""

from pathlib import Path
from typing import Annotated

import typer


def predict(
    model: Annotated[Path, typer.Argument(help="An exported model, such as RUN/banks/BANK/model.")],
    input_path: Annotated[
        Path, typer.Argument(metavar="INPUT", help="CSV or Parquet. The label may be absent.")
    ],
    output: Annotated[Path, typer.Option(help="CSV file with one fraud_score per input row.")],
    device: Annotated[str, typer.Option(help="cpu, cuda, cuda:N or auto.")] = "cpu",
) -> None:
    """Score transactions with an exported model."""
    from ringvet.model.export import load_model
    from ringvet.model.predict import write_scores

    row_count = write_scores(load_model(model, device), input_path, output)
    typer.echo(f"Wrote {row_count:,} scores to {output}.")
