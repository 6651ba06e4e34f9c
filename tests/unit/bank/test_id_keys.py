"""An id finds its stored key in any spelling, and a possibly different id holds its file."""

from datetime import UTC, datetime, timedelta
from decimal import Decimal
from itertools import product
from uuid import NAMESPACE_OID, UUID, uuid5

import numpy as np
import polars as pl
import pyarrow
import pytest
from pyarrow import parquet

from ringvet.bank.rows.hashing import hash_ids
from ringvet.bank.rows.id_keys import IdResolver
from ringvet.data.errors import DataError
from ringvet.data.options import InputOptions
from ringvet.data.parsing.ids import parse_ids
from ringvet.data.tables import open_table
from tests.support.bank_rows import SCHEMA, StoredBank, generate_days

ID_KEY = bytes(32)
NO_KEYS = pl.Series(dtype=pl.UInt64)
# The bytes of the last two are valid UTF-8, and 10 is a line feed.
UUIDS = [uuid5(NAMESPACE_OID, "a"), UUID(int=7), UUID(int=10)]
TIMES = [datetime(2026, 1, 1, 9) + timedelta(milliseconds=120 * index) for index in range(3)]
INSTANTS = [item.replace(tzinfo=UTC) for item in TIMES]
NUMBERS, DECIMALS = [1000, 1001, 10**14], [Decimal("12.5"), Decimal("0.25"), Decimal("7.75")]
SPELLINGS = {
    "uuid": [
        pyarrow.array([item.bytes for item in UUIDS], pyarrow.uuid()),
        [str(item) for item in UUIDS],
        [str(item).upper() for item in UUIDS],
        [item.hex for item in UUIDS],
        [f"{{{item}}}".upper() for item in UUIDS],
    ],
    "integer": [
        NUMBERS,
        pyarrow.array(NUMBERS, pyarrow.float64()),
        pyarrow.array(NUMBERS, pyarrow.decimal256(76, 38)),
        [f"{item}.0" for item in NUMBERS],
        [f"'{item}.000" for item in NUMBERS],
    ],
    "decimal": [
        pyarrow.array(DECIMALS, pyarrow.decimal128(38, 9)),
        pyarrow.array(DECIMALS, pyarrow.decimal256(76, 38)),
        [str(item) for item in DECIMALS],
    ],
    "timestamp": [
        *(pyarrow.array(TIMES, pyarrow.timestamp(unit)) for unit in ("ms", "us", "ns")),
        [str(item) for item in TIMES],
        [item.isoformat() for item in TIMES],
    ],
    "instant": [
        pyarrow.array(INSTANTS, pyarrow.timestamp("us", "UTC")),
        [item.isoformat(timespec="milliseconds") + "Z" for item in TIMES],
        [str(item) for item in INSTANTS],
    ],
    "local_instant": [
        pyarrow.array(INSTANTS, pyarrow.timestamp("ns", "Asia/Tokyo")),
        [(item + timedelta(hours=9)).isoformat() + "+0900" for item in TIMES],
    ],
}


def read_ids(directory, version, *columns):
    table = pyarrow.table({f"id{index}": values for index, values in enumerate(columns)})
    parquet.write_table(table, directory / "ids.parquet")
    names = table.column_names
    [batch] = open_table(directory / "ids.parquet", InputOptions(), names, version).iterate_batches(
        names
    )
    return parse_ids(batch, names)


def create_ids(*texts):
    return pl.DataFrame({"id": texts})


def create_resolver(version, stored_ids):
    keys = IdResolver(ID_KEY, version, NO_KEYS).resolve_keys(stored_ids)
    return IdResolver(ID_KEY, version, pl.Series(keys)), keys.tolist()


@pytest.mark.parametrize("version", [4, 5])
@pytest.mark.parametrize("kind", SPELLINGS)
def test_id_has_its_stored_key_in_every_spelling(tmp_path, version, kind):
    frames = [read_ids(tmp_path, version, values) for values in SPELLINGS[kind]]
    for stored_ids, ids in product(frames, repeat=2):
        resolver, keys = create_resolver(version, stored_ids)

        assert len(set(keys)) == 3
        assert resolver.resolve_keys(ids).tolist() == keys, (stored_ids, ids)
        assert resolver.find_all_keys(ids).tolist() == sorted(keys)
        assert resolver.list_hold_reasons() == []
        canonical_keys = resolver.compute_canonical_keys(stored_ids, np.array(keys, np.uint64))
        resolver = IdResolver(ID_KEY, version, pl.Series(canonical_keys), is_store_canonical=True)
        assert resolver.resolve_keys(ids).tolist() == canonical_keys.tolist()


@pytest.mark.parametrize("version", [4, 5])
def test_each_part_of_an_id_may_have_another_spelling(tmp_path, version):
    columns = [SPELLINGS[kind] for kind in ("uuid", "timestamp", "integer")]
    resolver, keys = create_resolver(version, read_ids(tmp_path, version, *(x[0] for x in columns)))
    ids = read_ids(tmp_path, version, *(item[-1] for item in columns))
    assert resolver.resolve_keys(ids).tolist() == keys


def test_version_4_keeps_the_keys_of_earlier_releases(tmp_path):
    """A restored backup and a budget record have those, also where the store does not."""
    cases = [
        (SPELLINGS["uuid"][0][:2], [UUIDS[0].hex, UUIDS[1].bytes.decode()]),
        (SPELLINGS["timestamp"][1][:1], ["2026-01-01 09:00:00.000000"]),
        (SPELLINGS["integer"][2][:1], ["1000." + "0" * 38]),
        (["7.0", str(UUIDS[0]).upper()],) * 2,
    ]
    for values, texts in cases:
        keys = IdResolver(ID_KEY, 4, NO_KEYS).resolve_keys(read_ids(tmp_path, 4, values))
        assert keys.tolist() == hash_ids(create_ids(*texts), ID_KEY).tolist()


def test_spellings_that_were_stored_as_two_rows_keep_their_keys_and_are_both_deleted():
    keys = hash_ids(ids := create_ids("7", "7.0"), ID_KEY)
    resolver = IdResolver(ID_KEY, 4, pl.Series(keys))

    assert resolver.resolve_keys(ids).tolist() == keys.tolist()
    assert resolver.find_all_keys(create_ids("7")).tolist() == sorted(keys)


@pytest.mark.parametrize("version", [4, 5])
def test_new_id_in_two_spellings_has_one_key(version):
    _, keys = create_resolver(version, create_ids("7.0", "8", "7", "007"))
    assert keys[0] == keys[2]
    assert len(set(keys)) == 3


@pytest.mark.parametrize("version", [4, 5])
@pytest.mark.parametrize(
    ("stored", "written"),
    [
        ("007", "7"),
        ("7", "007"),
        ("7.1", "7.10"),
        ("7.1", "7.1000"),
        ("7.1000", "7.1"),
        ("TX-A", "tx-a"),
        ("tx-a", "Tx-A"),
        ("1234567", "1,234,567"),
        ("2026-01-01 09:00:00", "2026-01-01T09:00:00Z"),
    ],
)
def test_possibly_different_id_keeps_its_own_key_and_holds_the_file(version, stored, written):
    resolver, keys = create_resolver(version, create_ids(stored, "other"))
    new_key, other_key = resolver.resolve_keys(create_ids(written, "other"))

    assert (new_key != keys[0], other_key) == (True, keys[1])
    [reason] = resolver.list_hold_reasons()
    assert f'"{written}" for "{stored}"' in reason


@pytest.mark.parametrize("version", [4, 5])
def test_ids_that_are_both_stored_hold_no_file(version):
    resolver, keys = create_resolver(version, ids := create_ids("007", "7"))
    assert resolver.resolve_keys(ids).tolist() == keys
    resolver.resolve_keys(create_ids("8", "new"))
    assert resolver.list_hold_reasons() == []


@pytest.mark.parametrize("version", [4, 5])
def test_deletion_of_a_counter_value_spares_its_multiples_of_ten(version):
    resolver, keys = create_resolver(version, create_ids("7.1", "7.10", "7.1000", "7.100000"))
    assert resolver.find_all_keys(create_ids("7.1")).tolist() == keys[:1]
    assert resolver.list_hold_reasons() == []


def test_rare_spelling_in_a_sample_is_tried_on_all_ids():
    resolver, keys = create_resolver(4, create_ids(*(f"{item}.00" for item in range(5000))))
    assert resolver.resolve_keys(create_ids(*map(str, range(6000))))[:5000].tolist() == keys


@pytest.mark.parametrize("version", [4, 5])
def test_store_finds_rows_labels_and_deletions_in_another_spelling(tmp_path, version):
    bank, rows = StoredBank(tmp_path), generate_days(0, 2)
    bank.schema = SCHEMA.model_copy(update={"version": version})
    ids = [uuid5(NAMESPACE_OID, item) for item in rows["id"]]
    typed_ids = pyarrow.array([item.bytes for item in ids], pyarrow.uuid())
    table = rows.drop("id").to_arrow().append_column("id", typed_ids)
    parquet.write_table(table[:200], tmp_path / "first.parquet")
    bank.import_rows(tmp_path / "first.parquet")
    keys = bank.load_rows().index["key"].to_list()
    rows = rows.with_columns(id=pl.Series([str(item) for item in ids]))

    bank.delete_rows(rows[:10])
    bank.import_rows(rows.with_columns(pl.col("id").str.to_uppercase()))
    bank.import_labels(rows[10:15].with_columns(pl.col("id").str.replace_all("-", "")), 1)

    index = bank.load_rows().index
    assert (index.height, index["key"][:190].to_list()) == (390, keys[10:])
    assert index["label"][:5].to_list() == [1] * 5


def test_store_holds_a_file_whose_ids_lost_their_leading_zeros(tmp_path):
    bank, rows = StoredBank(tmp_path), generate_days(0, 2).drop("id").with_row_index("id")
    bank.import_rows(rows[:200].with_columns(pl.col("id").cast(pl.String).str.zfill(8)))

    with pytest.raises(DataError, match='"190" for "00000190"'):
        bank.import_rows(rows[190:])
    bank.import_rows(rows[190:], is_confirmed=True)

    assert bank.load_rows().index.height == 410


def test_label_that_moves_to_another_partition_of_labels_path_applies(tmp_path):
    bank, rows = StoredBank(tmp_path, labels_path=tmp_path / "labels"), generate_days(0)
    bank.import_rows(rows.drop("fraud"))
    for label in (1, 0):
        rows[:5].select("id").write_parquet(tmp_path / f"labels/fraud={label}/0.pq", mkdir=True)
        bank.import_configured_files()
        assert bank.load_rows().index["label"].drop_nulls().to_list() == [label] * 5
