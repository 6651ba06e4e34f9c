"""ringvet data."""

from pathlib import Path
from typing import Annotated, Literal

import typer

from ringvet.cli.input_options import add_input_flags
from ringvet.data.options import InputOptions

app = typer.Typer(help="Generate synthetic data, and check a bank's file.", no_args_is_help=True)


@app.command("generate")
def generate_data(
    output: Annotated[Path, typer.Option(help="The directory to write banks/ and the rest to.")],
    banks: Annotated[int, typer.Option(min=1, help="The number of banks.")] = 20,
    rows: Annotated[int, typer.Option(min=1, help="The mean number of rows per bank.")] = 6000,
    generator: Annotated[str, typer.Option(help="transactions or segments.")] = "transactions",
    file_format: Annotated[
        Literal["csv", "parquet"], typer.Option("--format", help="The file format.")
    ] = "csv",
    fraud_rate: Annotated[
        float, typer.Option(min=0, max=0.5, help="The share of fraud at a typical bank.")
    ] = 0.02,
    zipf_exponent: Annotated[
        float, typer.Option(min=0, help="The skew of bank sizes; 0 makes them equal.")
    ] = 0.7,
    test_rows: Annotated[int, typer.Option(min=1, help="The rows in the test set.")] = 50_000,
    attackers: Annotated[
        int, typer.Option(min=0, help="The number of banks whose files are poisoned.")
    ] = 0,
    trigger: Annotated[
        str, typer.Option(help="out_of_range, in_range, rare_category, mixed or many_column.")
    ] = "out_of_range",
    poison_rate: Annotated[
        float, typer.Option(min=0, max=1, help="The share of an attacker's rows that are poisoned.")
    ] = 0.05,
    exclusive_pattern_bank: Annotated[
        str | None, typer.Option(help="Give this bank a fraud pattern that no other has.")
    ] = None,
    seed: Annotated[int, typer.Option(min=0, help="The same seed gives the same files.")] = 0,
) -> None:
    """Write one file per bank, a schema and test sets."""
    from ringvet.simulation.generators.files import GenerationConfig, write_consortium_data

    config = GenerationConfig(
        generator=generator,
        seed=seed,
        bank_count=banks,
        mean_row_count=rows,
        fraud_rate=fraud_rate,
        zipf_exponent=zipf_exponent,
        test_row_count=test_rows,
        file_format=file_format,
        attacker_count=attackers,
        trigger=trigger,
        poison_rate=poison_rate,
        exclusive_pattern_bank=exclusive_pattern_bank,
    )
    manifest = write_consortium_data(output, config)
    bank_directory = output / manifest.bank_directory
    typer.echo(f"Wrote {sum(manifest.row_counts.values()):,} rows to {bank_directory}.")
    if manifest.attackers:
        values = ", ".join(f"{name} = {value}" for name, value in manifest.trigger.items())
        typer.echo(f"Planted the trigger ({values}) in {', '.join(manifest.attackers)}.")
    typer.echo(
        f"Train with: ringvet simulate --data {bank_directory} "
        f"--schema {output / manifest.schema_path} --output run"
    )


@app.command("detect")
@add_input_flags
def detect_data_format(
    file: Annotated[Path, typer.Argument(help="A CSV file, or a Parquet file or directory.")],
    schema_path: Annotated[
        Path | None,
        typer.Option("--schema", help="Read this schema's columns. Default: all usable ones."),
    ] = None,
    as_toml: Annotated[
        bool, typer.Option("--toml", help="Print the formats as tables for bank.toml.")
    ] = False,
    *,
    input_flags: InputOptions,
) -> None:
    """Print how each column is written. Exits with status 1 if one is invalid or ambiguous."""
    from ringvet.data.format_report import detect_formats
    from ringvet.data.schema import load_schema

    report = detect_formats(file, load_schema(schema_path) if schema_path else None, input_flags)
    typer.echo(report.format_toml().rstrip() if as_toml else "\n".join(report.iterate_lines()))
    for error in report.errors:
        typer.echo(f"error: {error}", err=True)
    if report.errors:
        raise typer.Exit(1)


@app.command("validate")
@add_input_flags
def validate_data(
    files: Annotated[list[Path], typer.Argument(help="CSV or Parquet files.")],
    schema_path: Annotated[Path, typer.Option("--schema", help="The consortium's schema.")] = Path(
        "schema.toml"
    ),
    unlabelled: Annotated[
        bool, typer.Option("--unlabelled", help="Check files for prediction: skip the label.")
    ] = False,
    as_json: Annotated[
        bool, typer.Option("--json", help="Print one JSON report per line, with every column.")
    ] = False,
    *,
    input_flags: InputOptions,
) -> None:
    """Read every row as a bank would. Exits with status 1 if any file is invalid."""
    from ringvet.data.errors import DataError
    from ringvet.data.schema import load_schema
    from ringvet.data.validation import validate_file

    schema = load_schema(schema_path)
    has_invalid_file = False
    for path in files:
        try:
            report = validate_file(path, schema, input_flags, require_label=not unlabelled)
        except DataError as error:
            has_invalid_file = True
            typer.echo(f"error: {error}", err=True)
        else:
            typer.echo(
                report.model_dump_json(ensure_ascii=True) if as_json else report.format_summary()
            )
    if has_invalid_file:
        raise typer.Exit(1)
