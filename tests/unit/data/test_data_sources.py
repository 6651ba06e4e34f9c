"""Compressed files, Parquet directories, other formats, size limits and the cache's key."""

import bz2
import gzip
import io
import lzma
import tarfile
import zipfile

import polars as pl
import pytest

from ringvet.data import cache
from ringvet.data.dataset import open_dataset
from ringvet.data.errors import DataError
from ringvet.data.options import InputOptions
from ringvet.data.reading import FileReader
from ringvet.data.schema import NumericColumn, Schema
from ringvet.data.tables import open_table
from ringvet.data.tables.base import MAX_COLUMN_COUNT
from ringvet.data.tables.text_file import MAX_LINE_CHARACTER_COUNT

SCHEMA = Schema(label="y", columns=(NumericColumn(name="amount"),))
FRAME = pl.DataFrame({"amount": [1.5, 2.0, 3.0], "y": [0, 0, 1]})
CSV = FRAME.write_csv().encode()


def serialize_frame(write):
    write(buffer := io.BytesIO())
    return buffer.getvalue()


def write_zip(buffer):
    with zipfile.ZipFile(buffer, "w") as archive:
        archive.writestr("bank.csv", CSV)


def write_tar(buffer):
    with tarfile.open(fileobj=buffer, mode="w:gz") as archive:
        archive.addfile(tarfile.TarInfo("bank.csv"))


def read_rows(path):
    batches = FileReader(path, SCHEMA, InputOptions()).iterate_frames(require_label=True)
    return [row for frame, labels in batches for row in zip(frame["amount"], labels, strict=True)]


PARQUET = serialize_frame(FRAME.write_parquet)
READABLE_FILES = {
    "bank.csv.gz": gzip.compress(CSV),
    "concatenated.csv.gz": gzip.compress(CSV[:12]) + gzip.compress(CSV[12:]),
    "bank.csv.bz2": bz2.compress(CSV),
    "bank.csv.xz": lzma.compress(CSV),
    "compressed.csv": gzip.compress(CSV),
    "bank.parquet.gzip": PARQUET,
    "000000_0": PARQUET,
    "signature_as_name.csv": FRAME.select(pl.lit(0).alias("PAR1"), pl.all()).write_csv().encode(),
}
UNREADABLE_FILES = {
    "a zip archive": serialize_frame(write_zip),
    "an archive": serialize_frame(write_tar),
    "an Arrow IPC file": serialize_frame(FRAME.write_ipc),
    "JSON": FRAME.write_ndjson().encode(),
    "compressed with zstd": b"\x28\xb5\x2f\xfd\x00\x58",
    "compressed as a whole": gzip.compress(PARQUET),
    "damaged or truncated": gzip.compress(CSV)[:-6],
    "truncated": lzma.compress(CSV)[:-20],
    'encoding = "utf-16-le"': CSV.decode().encode("utf-16-le"),
    "control bytes": bytes(range(200, -1, -1)),
}


@pytest.mark.parametrize("name", READABLE_FILES)
def test_format_is_taken_from_the_first_bytes(tmp_path, name):
    (tmp_path / name).write_bytes(READABLE_FILES[name])
    assert read_rows(tmp_path / name) == FRAME.rows()


@pytest.mark.parametrize("message", UNREADABLE_FILES)
def test_other_format_is_named_and_not_blamed_on_the_encoding(tmp_path, message):
    (tmp_path / "bank.csv").write_bytes(UNREADABLE_FILES[message])
    with pytest.raises(DataError, match=message) as error:
        read_rows(tmp_path / "bank.csv")
    assert "cp1252" not in str(error.value)


def test_utf_8_file_read_with_another_encoding_is_not_blamed(tmp_path):
    (tmp_path / "bank.csv").write_bytes(CSV)
    with pytest.raises(DataError, match=r'not utf-16 text.*encoding = "utf-8"'):
        open_table(tmp_path / "bank.csv", InputOptions(encoding="utf-16")).count_rows()


@pytest.fixture
def directory(tmp_path):
    directory = tmp_path / "run=7" / "bank"
    directory.mkdir(parents=True)
    FRAME[:1].write_parquet(directory / "part-2.parquet")
    FRAME[:0].write_parquet(directory / "part-3.parquet")
    FRAME[1:].select("y", pl.col("amount").cast(pl.Int32)).write_parquet(directory / "part-10")
    for name in ("_SUCCESS", ".part-2.parquet.crc"):
        (directory / name).touch()
    return directory


def test_parts_of_a_directory_are_one_table_in_natural_order(directory):
    assert read_rows(directory) == FRAME.rows()
    assert open_table(directory, InputOptions()).count_rows() == 3


def test_partition_directories_give_columns(tmp_path):
    for label in (0, 1):
        (tmp_path / f"y={label}").mkdir()
        FRAME.filter(y=label).drop("y").write_parquet(tmp_path / f"y={label}" / "0.parquet")
    assert read_rows(tmp_path) == FRAME.rows()


@pytest.mark.parametrize(
    ("name", "content", "message"),
    [
        ("more.csv", CSV, "more.csv is not a Parquet file"),
        ("part-4.parquet", PARQUET[:-9], "part-4.parquet: not a readable"),
        (
            "part-4.parquet",
            serialize_frame(FRAME.drop("y").write_parquet),
            'part-4.parquet: no column "y"',
        ),
        ("_delta_log", b"", "Delta table"),
        ("_spark_metadata", b"", "Spark streaming table"),
    ],
    ids=["csv", "truncated", "columns", "delta", "spark_streaming"],
)
def test_directory_is_never_read_in_part(directory, name, content, message):
    (directory / name).write_bytes(content)
    with pytest.raises(DataError, match=message):
        read_rows(directory)


@pytest.mark.parametrize("suffix", ["csv", "parquet"])
def test_widest_file_is_read_and_a_wider_one_refused(tmp_path, suffix):
    path = tmp_path / f"bank.{suffix}"
    fillers = [pl.Series(f"f{index}", ["a,b"] * 3) for index in range(MAX_COLUMN_COUNT - 1)]
    getattr(FRAME.hstack(fillers[1:]), f"write_{suffix}")(path)
    assert read_rows(path) == FRAME.rows()
    getattr(FRAME.hstack(fillers), f"write_{suffix}")(path)
    with pytest.raises(DataError, match="10,001 columns; the limit is 10,000"):
        open_table(path, InputOptions()).count_rows()


def test_longest_line_is_read_and_a_longer_one_refused(tmp_path):
    path, text = tmp_path / "bank.csv", "amount,y,note\n" + '1,0,5" tablet\n' * 60
    path.write_text(text + "1,0,".ljust(MAX_LINE_CHARACTER_COUNT, "x"))
    assert open_table(path, InputOptions()).count_rows() == 61
    path.write_text(text + "1,0,".ljust(MAX_LINE_CHARACTER_COUNT + 1, "x"))
    with pytest.raises(DataError, match="limit of 1,000,000 characters"):
        open_table(path, InputOptions()).count_rows()


def test_cache_follows_the_parts_the_options_and_the_reader(directory, tmp_path, monkeypatch):
    def open_entry(**options):
        dataset = open_dataset(directory, SCHEMA, tmp_path / "cache", InputOptions(**options))
        [entry] = (tmp_path / "cache").glob("*.rows")
        return dataset.fraud_count, entry.read_bytes()

    assert open_entry()[0] == 1
    FRAME.write_parquet(directory / "part-11.parquet")
    assert open_entry()[0] == 2
    fraud_count, content = open_entry(fraud_values=["0"])
    assert fraud_count == 4
    monkeypatch.setattr(cache, "_READER_DIGEST", b"a later parser")
    assert open_entry(fraud_values=["0"])[1] != content


def test_binary_value_that_is_not_utf8_is_read_in_hexadecimal(tmp_path):
    path = tmp_path / "bank.parquet"
    FRAME.with_columns(key=pl.Series([b"\xff\x01", b"pos", None])).write_parquet(path)
    [batch] = open_table(path, InputOptions()).iterate_batches(["key"])
    assert batch.frame["key"].to_list() == ["ff01", "pos", None]
    assert read_rows(path) == FRAME.rows()
