"""No row of a file is merged, doubled, dropped or changed without an error."""

import bz2
import gzip
import lzma

import numpy as np
import polars as pl
import pytest
from pyarrow import parquet

from ringvet.data.errors import DataError
from ringvet.data.inference import infer_schema
from ringvet.data.options import InputOptions
from ringvet.data.schema import NumericColumn
from tests.support.data_whole_rows import AMOUNTS, FRAME, ROW_COUNT, read_amounts


@pytest.mark.parametrize("separator", [",", "\t", "|"])
def test_two_stray_quotes_do_not_merge_the_rows_between_them(tmp_path, separator):
    memos = FRAME["memo"].clone().scatter([100, 400], ['"Best of', 'screen 27"'])
    path = tmp_path / "bank.csv"
    FRAME.with_columns(memos).write_csv(path, separator=separator, quote_style="never")

    with pytest.raises(DataError, match=r"row 102: a quoted field spans 301 lines.*--quoting"):
        read_amounts(path)
    assert read_amounts(path, quoting="none") == AMOUNTS
    assert read_amounts(path, quoting="standard") == AMOUNTS[:101] + AMOUNTS[401:]


def test_field_of_several_lines_is_one_field(tmp_path):
    FRAME.with_columns(memo=pl.lit('1 Main St,\n"B", 2\n\nLeeds')).write_csv(tmp_path / "bank.csv")
    assert read_amounts(tmp_path / "bank.csv") == AMOUNTS


def test_rows_above_the_header_are_not_taken_for_titles(tmp_path):
    header, *lines = FRAME.write_csv().splitlines()
    (tmp_path / "bank.csv").write_text("\n".join([*lines[:9], header, *lines[9:]]))
    with pytest.raises(DataError, match=r"row 1 looks like a transaction.* in row 10"):
        read_amounts(tmp_path / "bank.csv")


def compress_halves(module):
    halves = FRAME[:300].write_csv(), FRAME[300:].write_csv(include_header=False)
    return [module.compress(half.encode()) for half in halves]


@pytest.mark.parametrize("module", [gzip, bz2, lzma])
@pytest.mark.parametrize("padding_byte_count", [0, 4, 200_000])
def test_every_compressed_stream_is_read(tmp_path, module, padding_byte_count):
    (tmp_path / "bank").write_bytes(bytes(padding_byte_count).join([*compress_halves(module), b""]))
    assert read_amounts(tmp_path / "bank") == AMOUNTS


@pytest.mark.parametrize("module", [gzip, bz2, lzma])
@pytest.mark.parametrize("index", [1, 13, 40, 400])
def test_damage_to_a_later_compressed_stream_is_an_error(tmp_path, module, index):
    first, second = compress_halves(module)
    flipped = second[:index] + bytes([second[index] ^ 255]) + second[index + 1 :]
    for damaged in (flipped, second[:index]):
        (tmp_path / "bank").write_bytes(first + damaged)
        with pytest.raises(DataError):
            read_amounts(tmp_path / "bank")


@pytest.mark.parametrize("log", ["_delta_log/0.json", ".hoodie/x", "../metadata/1.metadata.json"])
@pytest.mark.parametrize("directory", ["lake/data", "lake/data/bank=a", "lake/data/bank=a/day=1"])
def test_partition_of_a_versioned_table_is_refused(tmp_path, log, directory):
    FRAME.write_parquet(tmp_path / "lake/data/bank=a/day=1/part.parquet", mkdir=True)
    assert read_amounts(tmp_path / directory) == AMOUNTS

    (tmp_path / "lake/data" / log).parent.mkdir()
    (tmp_path / "lake/data" / log).touch()
    with pytest.raises(DataError, match="may still hold deleted rows"):
        read_amounts(tmp_path / directory)


def test_parquet_page_that_fails_its_checksum_is_refused(tmp_path):
    path, table = tmp_path / "bank.parquet", FRAME.select("amount").to_arrow()
    parquet.write_table(table, path, compression="none", write_page_checksum=True)
    assert read_amounts(path) == AMOUNTS

    content = bytearray(path.read_bytes())
    content[1000] ^= 1
    path.write_bytes(content)
    with pytest.raises(DataError, match="checksum"):
        read_amounts(path)


@pytest.mark.parametrize("dtype", [pl.String, pl.Float64, pl.Float32])
@pytest.mark.parametrize("missing", ["9999", "999999999", "-9999", "9.999"])
def test_missing_value_matches_only_its_own_number(tmp_path, dtype, missing):
    texts = ["9.999", "-9.999", "9999", "-9999", "999999999", "12.5"]
    pl.DataFrame({"amount": texts}).cast(dtype).write_parquet(tmp_path / "bank")

    expected = [None if text == missing else pytest.approx(float(text)) for text in texts]
    assert read_amounts(tmp_path / "bank", missing_values=(missing,)) == expected


@pytest.mark.parametrize("name", ["failed_login_count", "x7"])
def test_text_cell_does_not_make_a_count_a_category(tmp_path, name):
    counts = pl.Series(name, np.arange(ROW_COUNT) % 13).cast(pl.String).scatter(50, "#VALUE!")
    FRAME.with_columns(counts).write_csv(path := tmp_path / "bank.csv")

    with pytest.raises(DataError, match=f'column "{name}", row 52'):
        infer_schema([path], "y")
    schema = infer_schema([path], "y", options=InputOptions(missing_values=("#VALUE!",))).schema
    assert isinstance({item.name: item for item in schema.columns}[name], NumericColumn)


@pytest.mark.parametrize("has_header", [True, False])
@pytest.mark.parametrize("values", [("legitimate", "fraud"), ("N", "Y"), ("no", "yes")])
def test_label_value_as_label_name_puts_no_row_in_a_schema(tmp_path, values, has_header):
    frame = FRAME.with_columns(pl.col("y").replace_strict([0, 1], values)).rename({"y": "class"})
    frame.write_csv(tmp_path / "bank.csv", include_header=has_header)
    with pytest.raises(DataError, match="--label"):
        infer_schema([tmp_path / "bank.csv"], values[1])


def test_quoted_separator_does_not_hide_stray_quotes(tmp_path):
    (tmp_path / "bank.csv").write_text('amount,shop,memo\n1,"A, Inc","x\n2,b,y\n3,c,z"\n4,d,w\n')
    with pytest.raises(DataError, match="spans 3 lines"):
        read_amounts(tmp_path / "bank.csv")


def test_unused_parquet_column_of_a_type_that_pyarrow_lacks(tmp_path):
    FRAME.with_columns(key=pl.lit(1, pl.Int128)).write_parquet(tmp_path / "bank.parquet")
    assert read_amounts(tmp_path / "bank.parquet") == AMOUNTS
