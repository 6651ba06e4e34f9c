"""Imports by id: corrections, labels, redeliveries, deletions, holds and crashes."""

import json
import signal
import subprocess
import sys
from concurrent.futures import ThreadPoolExecutor
from datetime import datetime, timedelta

import numpy as np
import polars as pl
import pytest
from hypothesis import given, settings
from hypothesis import strategies as st
from typer.testing import CliRunner

from ringvet.bank import doctor
from ringvet.bank.rows import source_files
from ringvet.bank.rows.batch_files import get_file_path
from ringvet.bank.rows.manifest import MANIFEST_FILES, ROW_DIRECTORY, load_manifest
from ringvet.bank.rows.requests import DataHeldError
from ringvet.cli.main import app
from ringvet.consortium.config import save_config
from ringvet.data.errors import DataError
from ringvet.data.options import InputOptions
from ringvet.model.privacy import RowNoise
from tests.support.bank_rows import SCHEMA, StoredBank, describe_rows, generate_days

HISTORY, DAY, NEXT_DAY = generate_days(0, 10), generate_days(10), generate_days(11)
AMOUNT, FRAUD = pl.col("amount"), pl.col("fraud")
CORRECTED = DAY.head(5).with_columns(AMOUNT + 1)


@pytest.fixture
def bank(tmp_path):
    return StoredBank(tmp_path)


def run_command(bank, *arguments, expected_exit_code=0):
    save_config(bank.config, path := bank.directory / "bank.toml")
    result = CliRunner().invoke(app, ["bank", *map(str, arguments), "--config", str(path)])
    assert result.exit_code == expected_exit_code, result.output
    return result.output if result.exit_code == 0 else f"{result.output}{result.exception}"


def list_held_out_rows(bank):
    held_out = bank.load_rows().create_dataset().split_rows(0.1)[1]
    return held_out.get_first_rows(10**6, 10**6)[0]


def test_commands_import_correct_label_delete_and_withdraw(bank):
    fraud_count, path = DAY["fraud"].sum(), bank.write_file(DAY.drop("fraud"))
    labels = pl.concat([DAY.filter(fraud=1), NEXT_DAY.head(1)]).select("id", fraud=1)

    assert "batch 1: 200 new rows, 0 corrected" in run_command(bank, "import", path)
    assert "nothing changed" in run_command(bank, "import", path)
    assert f"{fraud_count} labels, 1 more" in run_command(
        bank, "import-labels", bank.write_file(labels)
    )
    assert "0 new rows, 5 corrected" in run_command(
        bank, "import", bank.write_file(CORRECTED.drop("fraud"))
    )
    assert "3 rows erased" in run_command(
        bank, "delete-rows", bank.write_file(DAY.filter(fraud=0)[-3:, "id"].to_frame())
    )
    assert "Withdrew batch 3" in run_command(bank, "withdraw-batch", 3)
    assert "batch 9 is not stored" in run_command(bank, "withdraw-batch", 9, expected_exit_code=1)

    report = json.loads(run_command(bank, "batches", "--json"))
    assert [item["state"] for item in report["batches"]] == [
        "stored",
        "stored",
        "withdrawn",
        "stored",
    ]
    assert (report["row_count"], report["fraud_count"]) == (197, fraud_count)
    assert f"{197 - fraud_count} awaiting a label" in run_command(bank, "batches")


@pytest.mark.parametrize("form", ["same", "parquet", "reordered", "overlapping"])
def test_redelivery_undoes_no_correction_label_or_deletion(bank, form):
    path = bank.write_file(DAY)
    bank.import_rows(path)
    bank.import_rows(CORRECTED)
    bank.import_labels(reversed_rows := DAY[10:20], FRAUD ^ 1)
    bank.delete_rows(DAY[20:30])
    expected = [CORRECTED, DAY[5:10], reversed_rows.with_columns(FRAUD ^ 1), DAY[30:]]

    bank.import_rows(
        {
            "same": path,
            "parquet": bank.write_file(DAY, ".parquet"),
            "reordered": DAY.reverse(),
            "overlapping": pl.concat([DAY, NEXT_DAY]),
        }[form]
    )

    assert bank.list_rows() == describe_rows(*expected, *[NEXT_DAY] * (form == "overlapping"))


def test_redelivered_labels_undo_no_reversal_unless_forced(bank):
    bank.import_rows(DAY)
    rows = DAY.filter(fraud=0).head(3)
    for label in (1, 0, 1):
        bank.import_labels(rows, label)
    assert bank.list_rows() == describe_rows(DAY)

    bank.import_labels(rows, 1, is_forced=True)
    assert bank.load_rows().index["label"].sum() == DAY["fraud"].sum() + 3


def test_correction_with_a_stale_label_keeps_the_chargeback(bank):
    bank.import_labels(DAY.head(5), 1)  # Labels may arrive before their rows.
    bank.import_rows(DAY.drop("fraud"))
    bank.import_rows(NEXT_DAY.with_columns(fraud=0))
    bank.import_labels(NEXT_DAY.head(5), 1)
    bank.import_rows(CORRECTED.drop("fraud"))
    bank.import_rows(NEXT_DAY.head(5).with_columns(AMOUNT + 1, fraud=0))

    index = bank.load_rows().index
    assert index["label"].sum() == index["has_imported_label"].sum() == 10


@pytest.mark.parametrize("is_row_stored", [False, True])
def test_provisional_label_in_a_later_file_of_rows_keeps_the_chargeback(bank, is_row_stored):
    rows = DAY.with_columns(fraud=0)
    if is_row_stored:
        bank.import_rows(rows.drop("fraud"))
    bank.import_labels(rows.head(5), 1)
    bank.import_rows(rows)
    assert bank.list_rows() == describe_rows(rows.head(5).with_columns(fraud=1), rows[5:])

    bank.import_rows(rows, is_forced=True)
    assert bank.list_rows() == describe_rows(rows)


@pytest.mark.parametrize("kind", ["rows", "labels"])
def test_overlapping_file_that_repeats_a_chargeback_keeps_its_reversal(bank, kind):
    bank.import_rows(rows := DAY.with_columns(fraud=0))
    bank.import_labels(rows.head(5), 1)
    bank.import_labels(rows.head(1), 0)
    for row_count in (8, 9):
        bank.import_rows(rows.head(row_count).with_columns(fraud=1), kind)

    assert bank.list_rows() == describe_rows(rows[:1], rows[1:9].with_columns(fraud=1), rows[9:])


@pytest.mark.parametrize("is_cumulative", [False, True])
def test_second_chargeback_after_a_reversal_applies(bank, is_cumulative):
    bank.import_rows(rows := DAY.with_columns(fraud=0))
    for index, label in enumerate((1, 0, 1), 1):
        others = rows[1 if is_cumulative else index : index + 1].with_columns(fraud=1)
        bank.import_labels(pl.concat([rows[:1].with_columns(fraud=label), others]), FRAUD)

        assert bank.list_rows()[0][4] == label


OPERATIONS = st.tuples(
    st.sampled_from(["rows", "rows", "labels", "deletion"]),
    st.dictionaries(
        st.integers(0, 4), st.tuples(st.integers(1, 3), st.sampled_from([0, 1, None])), min_size=1
    ),
)


def drop_stale_labels(stated, label_files):
    last_files = {key: file for file in label_files for key in file}
    restated = {key for key, file in last_files.items() if file[key] == stated.get(key)}
    return {
        key: label
        for key, label in stated.items()
        if not restated
        or all(file.get(key) != label for file in label_files)
        or restated & last_files[key].keys()
    }


@settings(max_examples=25, deadline=None, derandomize=True, database=None)
@given(st.lists(OPERATIONS, min_size=1, max_size=8))
def test_any_sequence_of_files_gives_the_rows_of_a_simple_model(tmp_path_factory, operations):
    bank = StoredBank(tmp_path_factory.mktemp("bank"))
    amounts, labels, seen, deleted = {}, {}, set(), set()
    label_files, row_label_keys = [], set()
    for kind, items in [("rows", {0: (1, 0)}), *operations]:
        frame = DAY[list(items)].with_columns(
            amount=pl.Series([float(item[0]) for item in items.values()]),
            fraud=pl.Series([item[1] for item in items.values()], dtype=pl.Int64),
        )
        stated = {key: label for key, (_, label) in items.items() if label is not None}
        if kind == "deletion":
            bank.delete_rows(frame)
            deleted |= items.keys()
        elif kind == "labels":
            bank.import_labels(frame, FRAUD)
            if frozenset(stated.items()) not in seen:
                usable = {key: item for key, item in stated.items() if key not in deleted}
                label_files.append(drop_stale_labels(usable, label_files))
                labels |= label_files[-1]
                seen |= {("l", key, item) for key, item in label_files[-1].items()}
            seen.add(frozenset(stated.items()))
        else:
            bank.import_rows(frame)
            amounts |= {
                key: item[0] for key, item in items.items() if ("a", key, item[0]) not in seen
            }
            labels |= {
                key: item
                for key, item in stated.items()
                if ("l", key, item) not in seen
                and (item or key in row_label_keys or key not in labels)
            }
            row_label_keys |= stated.keys()
            seen |= {
                (name, key, item[index])
                for key, item in items.items()
                for index, name in enumerate("al")
            }

    expected = [(amounts[key], labels.get(key)) for key in sorted(amounts.keys() - deleted)]
    assert [(row[1], row[4]) for row in bank.list_rows()] == expected


@pytest.mark.parametrize(("change", "subject"), [(FRAUD ^ 1, "labels"), (AMOUNT + 1, "values")])
def test_one_id_with_two_contents_is_refused_and_an_exact_copy_is_one_row(bank, change, subject):
    with pytest.raises(
        DataError, match=f"rows 1 and 201 have the same id, but different {subject}"
    ):
        bank.import_rows(pl.concat([DAY, DAY.head(3).with_columns(change)]))
    assert bank.list_rows() == []

    bank.import_rows(pl.concat([DAY, DAY.head(3)]))
    assert bank.list_rows() == describe_rows(DAY)


def test_parts_of_an_id_are_not_joined_ambiguously(tmp_path):
    bank = StoredBank(tmp_path, ("id", "part"))
    bank.import_rows(
        DAY.head(2).with_columns(id=pl.Series(["1", "11"]), part=pl.Series(["12", "2"]))
    )

    assert len(bank.list_rows()) == 2


def test_rows_without_ids_that_have_both_labels_train_as_fraud_only(tmp_path):
    bank = StoredBank(tmp_path, ())
    pl.concat([HISTORY.with_columns(FRAUD * 0), HISTORY.filter(fraud=1)]).write_csv(
        bank.config.data_path, datetime_format="%F %T"
    )
    bank.import_configured_files()

    dataset = bank.load_rows().create_settled_dataset()
    assert (dataset.row_count, dataset.fraud_count) == (HISTORY.height, HISTORY["fraud"].sum())


def test_commands_need_ids_and_stored_ids_are_never_replaced_by_a_file_without(bank):
    bank.import_rows(HISTORY)
    bank.update_config(input=InputOptions())
    DAY.write_csv(bank.config.data_path)

    for change in (bank.import_configured_files, lambda: bank.import_rows(DAY)):
        with pytest.raises(DataError, match="id_columns"):
            change()
    assert bank.list_rows() == describe_rows(HISTORY)


@pytest.mark.parametrize(
    ("rows", "reason"),
    [
        (DAY.with_columns((AMOUNT * 100).round()), 'column "amount"'),
        (DAY.with_columns(amount=-999), 'column "amount"'),
        (DAY.with_columns(age=None), 'column "age"'),
        (generate_days(10, 3).with_columns(AMOUNT * (pl.col("age") > 66)), 'column "amount"'),
        (DAY.with_columns(shop=pl.lit("0001")), 'column "shop"'),
        (pl.concat([HISTORY, DAY.with_columns((AMOUNT * 100).round())]), 'column "amount"'),
        (HISTORY.with_columns(fraud=0), "reverses the labels"),
        (HISTORY.with_columns(FRAUD ^ 1), "reverses the labels"),
        (generate_days(10, 3).with_columns(FRAUD ^ 1), "rows are fraud"),
        (HISTORY.with_columns(pl.col("id") + "x"), "have other ids"),
    ],
    ids=[
        "cents",
        "sentinel",
        "emptied",
        "zeros",
        "recoded",
        "cumulative",
        "lost_labels",
        "inverted",
        "inverted_new",
        "new_ids",
    ],
)
def test_suspect_file_is_held_until_it_is_confirmed(bank, rows, reason):
    bank.import_rows(HISTORY)
    names = {path.name for path in bank.config.state_directory.rglob("*")}

    with pytest.raises(DataHeldError, match=f"{reason}.*import --confirm"):
        bank.import_rows(rows)
    assert {path.name for path in bank.config.state_directory.rglob("*")} == names
    assert bank.import_rows(rows, is_confirmed=True).waived_reasons
    assert bank.list_rows() != describe_rows(HISTORY)


def test_large_shift_that_is_not_held_is_named(bank):
    bank.import_rows(HISTORY)
    path = bank.write_file(generate_days(10, 3).with_columns(shop=pl.lit("a")))

    assert f'warning: {path}: column "shop"' in run_command(bank, "import", path)


def test_confirmed_change_is_not_held_again_on_the_next_day(bank):
    bank.import_rows(generate_days(0, 10, 2000))
    bank.import_rows(DAY.with_columns(age=None), is_confirmed=True)

    assert bank.import_rows(NEXT_DAY.with_columns(age=None)).new_count == NEXT_DAY.height


def test_truncated_file_loses_no_row_and_its_complete_version_adds_the_rest(bank):
    bank.import_rows(HISTORY)
    rows = pl.concat([HISTORY, DAY]).reverse()
    bank.import_rows(rows.head(100))
    assert bank.list_rows() == describe_rows(HISTORY, rows.head(100))

    bank.import_rows(rows)
    assert bank.list_rows() == describe_rows(rows)


def test_wrong_options_change_no_stored_row_and_their_correction_replaces_the_batch(bank):
    wrong = bank.config.input.model_copy(update={"fraud_values": ("0",)})
    right, path = bank.config.input, bank.write_file(DAY)
    bank.update_config(input=wrong)
    bank.import_rows(path)
    bank.import_rows(CORRECTED.drop("fraud"))
    bank.update_config(input=right)
    bank.import_rows(path, is_confirmed=True)
    expected = describe_rows(CORRECTED, DAY[5:])
    assert bank.list_rows() == expected

    bank.update_config(input=wrong)
    with pytest.raises(DataHeldError, match="other options"):
        bank.import_rows(path)
    assert bank.list_rows() == expected


@pytest.mark.parametrize("suffix", [".csv", ".parquet"])
def test_new_file_in_a_directory_is_the_only_one_that_is_read(bank, monkeypatch, suffix):
    def deliver_file(name, rows):
        (path := bank.config.data_path / f"{name}{suffix}").parent.mkdir(exist_ok=True)
        return bank.write_file(rows, suffix).rename(path)

    read_paths, reader_type = [], source_files.FileReader
    monkeypatch.setattr(
        source_files,
        "FileReader",
        lambda *items: read_paths.append(items[0]) or reader_type(*items),
    )
    first_paths = [deliver_file("day-9", DAY), deliver_file("day-10", CORRECTED)]
    bank.import_configured_files()
    revision = load_manifest(bank.config.state_directory).revision
    first_paths[0].unlink()
    last_path = deliver_file("day-11", NEXT_DAY)
    bank.import_configured_files()

    assert read_paths == [*first_paths, last_path]
    assert bank.list_rows() == describe_rows(CORRECTED, DAY[5:], NEXT_DAY)
    (batch,) = load_manifest(bank.config.state_directory).list_batches_since(revision)
    assert batch.source_name == last_path.name


def test_held_file_in_a_directory_does_not_block_later_files(bank):
    bank.config.data_path.mkdir()
    assert [item.cause for item in doctor.check_stored_rows(bank.config)] == ["data_missing"]
    for name, rows in (("a", HISTORY), ("b", DAY.with_columns(amount=-999)), ("c", NEXT_DAY)):
        rows.write_csv(bank.config.data_path / f"{name}.csv")

    with pytest.raises(DataHeldError, match=r"b\.csv is held.*confirm-data"):
        bank.import_configured_files()
    assert bank.list_rows() == describe_rows(HISTORY, NEXT_DAY)
    assert [item.cause for item in doctor.check_stored_rows(bank.config)] == ["data_held"]


def test_confirmed_files_keep_their_order_and_undo_no_later_correction(bank):
    bank.config.data_path.mkdir()
    first = DAY.with_columns(age=None)
    second = pl.concat([first.head(10).with_columns(AMOUNT + 2), NEXT_DAY.with_columns(age=None)])
    for name, rows in zip("abcd", (HISTORY, first, second, CORRECTED), strict=True):
        rows.write_csv(bank.config.data_path / f"{name}.csv")
    for _ in range(2):
        with pytest.raises(DataHeldError):
            bank.import_configured_files()

    run_command(bank, "confirm-data")

    assert bank.list_rows() == describe_rows(HISTORY, CORRECTED, second[5:], first[10:])


def declare_ids(directory):
    bank = StoredBank(directory, ())
    HISTORY.write_csv(bank.config.data_path)
    bank.import_configured_files()
    bank.update_config(input=InputOptions(id_columns=("id",)), data_path=directory / "incoming")
    bank.config.data_path.mkdir()
    return bank


def test_first_daily_file_with_ids_does_not_erase_the_history(tmp_path):
    bank = declare_ids(tmp_path)
    DAY.write_csv(bank.config.data_path / "day.csv")
    with pytest.raises(DataHeldError, match="would erase the 2,000 rows"):
        bank.import_configured_files()
    assert bank.list_rows() == describe_rows(HISTORY)

    for index, rows in enumerate(HISTORY.iter_slices(500)):
        rows.write_csv(bank.config.data_path / f"history-{index}.csv")
    bank.import_configured_files()
    assert bank.list_rows() == describe_rows(HISTORY, DAY)


def test_history_that_a_command_imports_with_ids_is_stored_once(tmp_path):
    bank = declare_ids(tmp_path)
    expected = list_held_out_rows(bank)
    bank.import_rows(HISTORY)

    assert bank.list_rows() == describe_rows(HISTORY)
    assert list_held_out_rows(bank).equal(expected)


def test_deletion_is_refused_while_rows_without_ids_are_stored(tmp_path):
    bank = declare_ids(tmp_path)
    bank.import_rows(DAY)
    path = bank.write_file(HISTORY.head(5))

    assert "rows without ids" in run_command(bank, "delete-rows", path, expected_exit_code=1)


def truncate_index(bank, batch_index):
    batch = load_manifest(bank.config.state_directory).batches[batch_index]
    path = get_file_path(bank.config.state_directory / ROW_DIRECTORY, batch.index_digest)
    path.write_bytes(path.read_bytes()[:-1])


def test_damaged_deletion_brings_no_row_back(bank):
    bank.import_rows(DAY)
    bank.delete_rows(DAY.head(5))
    truncate_index(bank, 1)
    with pytest.raises(DataHeldError, match="batch 2 is damaged"):
        bank.import_rows(pl.concat([DAY, NEXT_DAY]))

    bank.delete_rows(DAY.head(5))
    bank.import_rows(pl.concat([DAY, NEXT_DAY]))
    assert bank.list_rows() == describe_rows(DAY[5:], NEXT_DAY)


def test_deletion_fails_if_a_damaged_batch_may_hold_the_rows(bank):
    bank.import_rows(DAY)
    truncate_index(bank, 0)
    path = bank.write_file(DAY.head(5))

    assert "may still hold" in run_command(bank, "delete-rows", path, expected_exit_code=1)
    bank.import_rows(DAY)
    assert bank.list_rows() == describe_rows(DAY[5:])


def test_deletion_names_an_archived_store_that_may_hold_the_rows(bank):
    bank.import_rows(DAY)
    for name in MANIFEST_FILES:
        (bank.config.state_directory / ROW_DIRECTORY / name).write_bytes(b"damaged")
    bank.import_rows(DAY)
    path = bank.write_file(DAY.head(5))

    assert "rows.damaged-1" in run_command(bank, "delete-rows", path, expected_exit_code=1)


def test_deleted_and_expired_rows_leave_every_file(bank):
    bank.import_rows(HISTORY)
    bank.import_rows(HISTORY[-5:].with_columns(AMOUNT + 1))
    bank.delete_rows(HISTORY[-10:])
    bank.update_config(retention_days=5)
    bank.import_rows(DAY)

    kept_rows = HISTORY[:-10].filter(pl.col("time") >= DAY["time"].max() - timedelta(5))
    frames = map(pl.read_parquet, (bank.config.state_directory / ROW_DIRECTORY).glob("*.parquet"))
    stored_times = pl.concat(frame["time"] for frame in frames if "time" in frame)
    assert bank.list_rows() == describe_rows(kept_rows, DAY)
    assert stored_times.sort().to_list() == [row[0] for row in bank.list_rows()]


@pytest.mark.parametrize("year", [2199, 2025], ids=["placeholder", "mistyped"])
def test_outlying_date_expires_no_row(bank, year):
    bank.update_config(retention_days=30)
    bank.import_rows(HISTORY)
    bank.import_rows(pl.concat([DAY, NEXT_DAY.head(1).with_columns(time=datetime(year, 12, 31))]))

    assert len(bank.list_rows()) == HISTORY.height + DAY.height + 1


def test_held_out_rows_survive_declaring_ids_and_correcting_every_row(tmp_path):
    bank = StoredBank(tmp_path, ())
    rows = pl.concat([HISTORY, HISTORY.head(500).with_columns(pl.col("id") + "x")])
    rows.write_csv(bank.config.data_path)
    bank.import_configured_files()
    expected = list_held_out_rows(bank)

    bank.update_config(input=InputOptions(id_columns=("id",)))
    bank.import_configured_files()
    assert list_held_out_rows(bank).equal(expected) and len(expected) > 150

    bank.import_rows(rows.with_columns(pl.col("age") + 1), is_confirmed=True)
    corrected = list_held_out_rows(bank)
    assert corrected[:, 0].equal(expected[:, 0]) and not corrected[:, 1].equal(expected[:, 1])


def test_correction_draws_new_noise_for_the_changed_values_only(bank):
    def compute_noise():
        dataset = bank.load_rows().create_dataset()
        noisy = dataset.map_rows(RowNoise(b"secret", 0.1, SCHEMA.level_counts).perturb_rows)
        return (
            noisy.get_first_rows(10**6, 10**6)[0] - dataset.get_first_rows(10**6, 10**6)[0]
        ).numpy()

    bank.import_rows(HISTORY)
    before = compute_noise()
    bank.import_rows(HISTORY.with_columns(pl.col("age") + 1))
    after = compute_noise()

    assert np.array_equal(before[:, 0], after[:, 0])
    assert before[:, 1].std() == pytest.approx(0.1, rel=0.1)
    assert abs(np.corrcoef(before[:, 1], after[:, 1])[0, 1]) < 0.1


KILLED_IMPORT = """
import itertools, signal, sys
from ringvet.cli.main import app
from ringvet.storage.failpoints import set_failpoint_hook

steps = itertools.count()
last_step = int(sys.argv[1])
set_failpoint_hook(lambda _: next(steps) == last_step and signal.raise_signal(signal.SIGKILL))
app(sys.argv[2:])
"""


@pytest.mark.parametrize("step", [1, 5, 6, 9, 10, 13])
def test_import_that_is_killed_stores_all_or_nothing_and_can_be_repeated(bank, step):
    """The steps are within the values, the index, the manifest and its copy, and between them."""
    bank.import_rows(HISTORY)
    save_config(bank.config, config_path := bank.directory / "bank.toml")
    arguments = [str(step), "bank", "import", path := bank.write_file(DAY), "--config", config_path]

    assert (
        subprocess.run([sys.executable, "-c", KILLED_IMPORT, *arguments]).returncode
        == -signal.SIGKILL
    )
    assert bank.list_rows() == describe_rows(HISTORY, *[DAY] * (step >= 10))
    bank.import_rows(path)
    assert bank.list_rows() == describe_rows(HISTORY, DAY)
    assert len(list((bank.config.state_directory / ROW_DIRECTORY).iterdir())) == 6
    (bank.config.state_directory / ROW_DIRECTORY / MANIFEST_FILES[0]).write_bytes(b"damaged")
    assert bank.list_rows() == describe_rows(HISTORY, DAY)


def test_concurrent_imports_and_reads_lose_no_row(bank):
    paths = [bank.write_file(generate_days(day)) for day in range(12)]

    def import_and_count(path):
        bank.import_rows(path)
        return bank.load_rows().create_dataset().row_count

    with ThreadPoolExecutor(4) as executor:
        counts = list(executor.map(import_and_count, paths + paths))

    assert {count % 200 for count in counts} == {0}
    assert bank.list_rows() == describe_rows(generate_days(0, 12))


def test_damaged_batch_is_left_out_until_its_file_is_imported_again(bank):
    bank.import_rows(HISTORY)
    batch = bank.import_rows(path := bank.write_file(DAY)).batch
    bank.import_rows(CORRECTED)
    directory = bank.config.state_directory / ROW_DIRECTORY
    for damaged_path in (
        get_file_path(directory, batch.values_digest),
        directory / MANIFEST_FILES[0],
    ):
        damaged_path.write_bytes(damaged_path.read_bytes()[:-1])

    assert bank.list_rows() == describe_rows(HISTORY, CORRECTED)
    assert [item.cause for item in doctor.check_stored_rows(bank.config)] == ["batch_damaged"]
    bank.import_rows(path)
    assert bank.list_rows() == describe_rows(HISTORY, CORRECTED, DAY[5:])


def test_import_by_id_loads_no_torch(bank):
    """Loading it takes longer than the import of a day."""
    save_config(bank.config, config_path := bank.directory / "bank.toml")
    script = (
        "import sys; from ringvet.cli.main import app; app(sys.argv[1:], standalone_mode=False); "
        "sys.exit('torch' in sys.modules)"
    )
    arguments = ["bank", "import", bank.write_file(DAY), "--config", config_path]

    assert subprocess.run([sys.executable, "-c", script, *arguments]).returncode == 0
    assert bank.list_rows() == describe_rows(DAY)
