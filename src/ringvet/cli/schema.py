"""ringvet schema."""

from collections.abc import Iterator
from pathlib import Path
from typing import TYPE_CHECKING, Annotated

import typer

from ringvet.cli.input_options import add_input_flags
from ringvet.data.options import InputOptions

if TYPE_CHECKING:
    from ringvet.data.inference import InferredSchema

MIN_REPRESENTATIVE_ROW_COUNT = 1000

app = typer.Typer(
    help="Create the schema that all banks encode their rows with.", no_args_is_help=True
)


@app.command("infer")
@add_input_flags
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
    time: Annotated[
        list[str] | None, typer.Option(help="Read this column as timestamps. Repeatable.")
    ] = None,
    exclude: Annotated[
        list[str] | None, typer.Option(help="Leave this column out. Repeatable.")
    ] = None,
    share: Annotated[
        list[str] | None,
        typer.Option(
            help="This column holds no personal data: write its frequent values to the schema, "
            "which every member receives. Repeatable."
        ),
    ] = None,
    max_levels: Annotated[
        int | None,
        typer.Option(
            min=1,
            help="The most levels, and the most hash buckets, per categorical column. "
            "Default: 256, or as few as 32 if several columns have many values.",
        ),
    ] = None,
    min_level_rows: Annotated[
        int, typer.Option(min=1, help="A value in fewer sampled rows is not written to the schema.")
    ] = 10,
    *,
    input_flags: InputOptions,
) -> None:
    """Infer feature columns and their encodings from example files.

    No value from the files enters the schema, except public codes and those of --share columns.
    """
    from ringvet.data.inference import infer_schema
    from ringvet.data.inference.vocabulary import VocabularyLimits
    from ringvet.data.schema import save_schema
    from ringvet.storage.outputs import validate_output_path

    validate_output_path(output, files)
    result = infer_schema(
        files,
        label,
        categorical=categorical or (),
        numeric=numeric or (),
        times=time or (),
        excluded=exclude or (),
        shared=share or (),
        limits=VocabularyLimits(max_levels, min_level_rows),
        options=input_flags,
    )
    save_schema(result.schema, output, result.describe_omissions())
    for line in _describe_result(result):
        typer.echo(line)
    typer.echo(f"Wrote {output}. To override a choice, use --numeric, --categorical or --exclude.")


def _describe_result(result: "InferredSchema") -> Iterator[str]:
    columns = result.schema.columns
    yield f"Read {result.row_count:,} rows, {result.fraud_count:,} of them fraud."
    for kind in ("numeric", "categorical", "time"):
        if names := [column.name for column in columns if column.kind == kind]:
            yield f"{kind.capitalize()} ({len(names)}): {', '.join(names)}"
    if listed := [f"{name} ({origin})" for name, origin in result.level_origins.items()]:
        yield f"Values written to the schema: {', '.join(listed)}"
    hashed = [
        f"{column.name} ({column.bucket_count} buckets)"
        for column in columns
        if column.kind == "categorical" and column.expects_unlisted_values
    ]
    if hashed:
        yield f"Values hashed, and not written to the schema: {', '.join(hashed)}"
        yield "  To write the values of a column that holds no personal data, use --share COLUMN."
    yield from result.describe_omissions()
    yield from (f"Warning: {warning}" for warning in result.warnings)
    if result.row_count < MIN_REPRESENTATIVE_ROW_COUNT:
        yield "Warning: so few rows give poor scales and levels. Use a larger file, or several."
    if result.fraud_count > result.row_count / 2:
        yield "Warning: most rows are fraud. If the label marks legitimate rows, use --fraud-value."
    if not result.fraud_count:
        yield "Warning: no row is fraud, so the scales may cut off its tails. Check the label."
