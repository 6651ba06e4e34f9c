"""A version 1 schema and export with every kind of column. See tests/stored/README.md."""

from pathlib import Path

import pytest

from tests.support.commands import run_command
from tests.support.stored_archives import assert_same_scores, extract_archive


@pytest.mark.parametrize(
    ("name", "options"),
    [
        ("iso.csv", ()),
        ("european.csv", ()),
        ("typed.parquet", ()),
        ("unix.csv", ("--timestamp-format", "%s")),  # The upgrade step for Unix times.
        ("utc.csv", ("--time-zone", "UTC")),  # The upgrade step for times that end in Z.
    ],
)
def test_export_gives_the_same_scores(name, options, tmp_path):
    export = extract_archive("export", tmp_path)
    arguments = (export / "model", f"inputs/scoring/{name}", "--output", "scores.csv", *options)
    run_command("predict", *arguments, cwd=tmp_path)
    assert_same_scores(tmp_path / "scores.csv", export / f"{Path(name).stem}-scores.csv")


def test_schema_accepts_its_bank_files_without_a_warning(tmp_path):
    inputs = extract_archive("inputs", tmp_path)
    paths = sorted((inputs / "banks").iterdir())
    output = run_command("data", "validate", *paths, "--schema", "schema.toml", cwd=inputs)
    assert output.count("valid, 1,500 rows") == 4
    assert "warning" not in output.lower()
