"""Each column of the table gives its expected values or error, whatever rows are beside it."""

import polars as pl
import pytest

from ringvet.data.errors import DataError
from ringvet.data.options import InputOptions
from ringvet.data.reading import FileReader
from ringvet.data.row_encoding import RowEncoder
from ringvet.data.schema import CategoricalColumn, NumericColumn, Schema, create_time_columns
from ringvet.data.tables import records
from tests.support.format_cases import CASES

LEVELS = ("1", "7", "999", "1000", "400000", "n7", "joe's")
COLUMNS = {
    "number": (NumericColumn(name="x"),),
    "flag": (CategoricalColumn(name="x", levels=("n", "y"), code_type="text"),),
    "integer": (CategoricalColumn(name="x", levels=LEVELS, code_type="integer"),),
    "text": (CategoricalColumn(name="x", levels=(*LEVELS, "007"), code_type="text"),),
    "time": create_time_columns("x"),
    "hour": create_time_columns("x")[:1],
    "date": create_time_columns("x")[1:],
    "label": (CategoricalColumn(name="note"),),
}


def create_schema(kind):
    return Schema(version=4, label="x" if kind == "label" else "y", columns=COLUMNS[kind])


def write_values(path, values):
    frame = pl.DataFrame({"x": values}).with_columns(note=pl.lit("a"))
    if frame["x"].dtype == pl.String:
        frame.with_columns(pl.col("x").replace("", None)).write_csv(path)
    else:
        frame.write_parquet(path)
    return path


def list_values(kind, frame):
    column = COLUMNS[kind][0]
    if column.kind != "categorical":
        return frame["x"].to_list()
    names = [None, "unseen", *column.levels]
    return [names[int(index)] for index in column.encode_values(frame["x"])]


def read_values(path, kind, options):
    reader = FileReader(path, create_schema(kind), options)
    values = []
    for frame, labels in reader.iterate_frames(require_label=kind == "label"):
        values += labels.tolist() if kind == "label" else list_values(kind, frame)
    return values, reader.resolved_format


def describe_case(case):
    kind, values, _, options = case
    first_values = pl.Series(values)[:2].to_physical().to_list()
    return f"{kind}-{first_values}-{','.join(map(str, options.values()))}"[:90]


@pytest.mark.parametrize("case", CASES, ids=describe_case)
def test_column_gives_its_values_or_error(tmp_path, monkeypatch, case):
    kind, values, expected, options = case
    path, options = write_values(tmp_path / "bank", values), InputOptions(**options)
    for block_character_count in (1 << 20, 1 if len(values) < 20 else 500):
        monkeypatch.setattr(records, "BLOCK_CHARACTER_COUNT", block_character_count)
        if isinstance(expected, str):
            with pytest.raises(DataError, match=expected):
                read_values(path, kind, options)
        else:
            assert read_values(path, kind, options)[0] == expected


@pytest.mark.parametrize(
    "case",
    [case for case in CASES if not isinstance(case[2], str) and case[0] != "label"],
    ids=describe_case,
)
def test_row_alone_has_its_value_under_the_stored_format(tmp_path, case):
    kind, values, expected, options = case
    options = InputOptions(**options)
    stored_format = read_values(write_values(tmp_path / "bank", values), kind, options)[1]
    options = InputOptions.model_validate_json(options.attach_format(stored_format).to_bytes())
    converter = RowEncoder(create_schema(kind), options)
    # A date alone is refused if the schema uses the hour.
    start = int(kind == "time" and pl.Series(values).cast(pl.String)[0] == "2026-01-17")
    frame = pl.DataFrame({"X": values})[start:]

    assert list_values(kind, converter.convert_frame(frame)[0]) == expected[start:]
    for index, value in enumerate(expected[start : start + 4]):
        row = frame[index]
        assert list_values(kind, converter.convert_frame(row)[0]) == [value]
        assert read_values(write_values(tmp_path / "row", row["X"]), kind, options)[0] == [value]
