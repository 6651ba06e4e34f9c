"""ringvet schema."""

from pathlib import Path
from typing import Annotated

import typer

from ringvet.cli import input_options

MIN_REPRESENTATIVE_ROW_COUNT = 1000

app = typer.Typer(
    help="Create the schema that all banks encode their rows with.", no_args_is_help=True
)


@app.command("infer")
def infer_schema_file(
    files: Annotated[list[Path], typer.Argument(help="CSV or Parquet files with labelled rows.")],
    label: Annotated[str, typer.Option(help="The column that marks fraud.")],
    output: Annotated[Path, typer.Option(help="The TOML file to write.")] = Path("schema.toml"),
    categorical: Annotated[
        list[str] | None, typer.Option(help="Read this column as categories. Repeatable.")
    ] = None,
    numeric: Annotated[
        list[str] | None, typer.Option(help="Read this column as numbers. Repeatable.")
    ] = None,
    exclude: Annotated[
        list[str] | None, typer.Option(help="Leave this column out. Repeatable.")
    ] = None,
    max_levels: Annotated[
        int, typer.Option(min=1, help="The most levels per categorical column.")
    ] = 100,
    min_level_rows: Annotated[
        int, typer.Option(min=1, help="A value in fewer sampled rows is not written to the schema.")
    ] = 10,
    separator: input_options.Separator = None,
    decimal_separator: input_options.DecimalSeparator = None,
    encoding: input_options.Encoding = None,
    timestamp_format: input_options.TimestampFormat = None,
    missing_values: input_options.MissingValues = None,
) -> None:
    """Infer feature columns, their scaling and their levels from example files."""
    from ringvet.data.inference import infer_schema
    from ringvet.data.inference.vocabulary import VocabularyLimits
    from ringvet.data.schema import save_schema

    if output.resolve() in [path.resolve() for path in files]:
        raise typer.BadParameter(f"{output} is one of the input files", param_hint="--output")
    result = infer_schema(
        files,
        label,
        categorical=categorical or (),
        numeric=numeric or (),
        excluded=exclude or (),
        limits=VocabularyLimits(max_levels, min_level_rows),
        options=input_options.create_input_options(
            separator, decimal_separator, encoding, timestamp_format, missing_values
        ),
    )
    save_schema(result.schema, output, result.describe_omissions())
    typer.echo(f"Read {result.row_count:,} rows, {result.fraud_count:,} of them fraud.")
    if result.row_count < MIN_REPRESENTATIVE_ROW_COUNT:
        typer.echo(
            "Warning: so few rows give poor scales and levels. Use a larger file, or several."
        )
    for kind in ("numeric", "categorical", "time"):
        if names := [column.name for column in result.schema.columns if column.kind == kind]:
            typer.echo(f"{kind.capitalize()} ({len(names)}): {', '.join(names)}")
    for line in result.describe_omissions():
        typer.echo(line)
    typer.echo(f"Wrote {output}. To override a choice, use --numeric, --categorical or --exclude.")
