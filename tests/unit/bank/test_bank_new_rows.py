"""Which of a bank's rows are new to a turn, and how often the turn draws them."""

import shutil

import numpy as np
import polars as pl
import pytest
import torch

from ringvet.bank.backup import create_bank_backup, restore_end_layers
from ringvet.data.dataset import Dataset, RowIdentities, SelectedRows
from ringvet.data.revisions import create_data_revision, get_batch_number
from ringvet.model.schedule import plan_turn
from ringvet.replica.row_claims import RowClaim
from ringvet.vetting.participant import Participant
from tests.support.bank_rows import SETTINGS, StoredBank, generate_days

DRAW_COUNT = 100_000


def count_rows_after(bank, revision):
    return [len(item) for item in bank.load_rows().create_dataset().find_rows_after(revision)]


def get_sizes_by_number(bank):
    sizes = bank.load_rows().manifest.get_newest_batch_sizes()
    return {get_batch_number(revision): size for revision, size in sizes.items()}


def get_claim(bank):
    rows = bank.load_rows()
    return RowClaim(rows.index.height, rows.manifest.get_newest_batch_sizes())


def test_imported_corrected_and_relabelled_rows_are_new_and_repeated_ones_are_not(tmp_path):
    bank, first, second = StoredBank(tmp_path), generate_days(0, 3), generate_days(3)
    legitimate, fraud_count = first.filter(fraud=0), second["fraud"].sum()
    bank.import_rows(first)
    bank.import_rows(pl.concat([first, second]))
    assert count_rows_after(bank, 1) == [fraud_count, second.height - fraud_count]

    bank.import_labels(legitimate[:3], 1)
    bank.import_rows(legitimate[3:5].with_columns(amount=pl.col("amount") + 1))

    assert get_sizes_by_number(bank) == {1: 600, 2: 200, 3: 3, 4: 2}
    assert [count_rows_after(bank, revision) for revision in (2, 3, 4)] == [[3, 2], [0, 2], [0, 0]]


def test_redelivery_and_deletion_claim_no_turn(tmp_path):
    bank = StoredBank(tmp_path)
    bank.import_rows(first := generate_days(0))
    bank.import_rows(second := generate_days(1))

    bank.import_rows(second.reverse())
    bank.import_rows(pl.concat([first, second]))
    bank.delete_rows(first[:5])

    assert max(get_sizes_by_number(bank)) == 2


def test_replaced_file_without_ids_claims_a_turn_on_all_its_rows(tmp_path):
    bank = StoredBank(tmp_path, id_columns=())
    for day_count in (3, 4):
        generate_days(0, day_count).write_csv(path := tmp_path / f"{day_count}.csv")
        bank.update_config(data_path=path)
        bank.import_configured_files()

    assert get_sizes_by_number(bank) == {2: 800}
    assert count_rows_after(bank, 1) == [0, 0]


def test_import_that_reuses_a_batch_number_after_a_restore_claims_a_turn(tmp_path):
    bank = StoredBank(tmp_path)
    bank.import_rows(generate_days(0))
    create_bank_backup(bank.config, tmp_path / "backup")
    backup_revision = get_claim(bank).revision
    for day in (1, 2):
        bank.import_rows(generate_days(day))
    trained_revision = get_claim(bank).revision
    shutil.rmtree(bank.config.state_directory)
    restore_end_layers(bank.config, tmp_path / "backup")
    assert get_claim(bank).revision == backup_revision

    bank.import_rows(generate_days(3))

    claim = get_claim(bank)
    assert get_batch_number(claim.revision) == get_batch_number(trained_revision)
    assert claim.revision != trained_revision
    assert claim.count_new_rows(trained_revision) == claim.row_count


def create_class(row_count, new_count, rng):
    """The first column is 5 in a new row, and otherwise near 0."""
    rows = np.zeros((row_count, len(SETTINGS.data_schema.columns)), np.float32)
    rows[:, :2], revisions = rng.normal(0, 0.1, (row_count, 2)), np.ones(row_count, np.uint32)
    rows[:new_count, 0], revisions[:new_count] = 5, 2
    keys = rng.integers(2**64, size=row_count, dtype=np.uint64)
    identities = RowIdentities(keys, keys, np.zeros(row_count, bool), revisions)
    return SelectedRows(rows, np.arange(row_count), identities)


@pytest.mark.parametrize(
    ("new_counts", "batch_number", "shares"),
    [
        ((500, 5000), 1, (0.5, 0.5)),
        ((400, 4000), 2, (0.1, 0.1)),
        ((400, 4000), None, (0.1, 0.1)),
        ((500, 0), 1, (0.5, 0)),
        ((4000, 40_000), 1, (1, 1)),
        ((4, 40), 1, (4 / 500, 4 / 500)),
    ],
)
def test_new_rows_fill_half_of_the_draws_unless_few_would_dominate(
    new_counts, batch_number, shares
):
    rng = np.random.default_rng(0)
    dataset = Dataset(*map(create_class, (4000, 40_000), new_counts, [rng, rng]))
    vetting = SETTINGS.vetting.model_copy(update={"held_out_fraction": 0})
    participant = Participant("a", SETTINGS.model_copy(update={"vetting": vetting}), dataset, 0)
    plan = plan_turn(SETTINGS.training, 0, None, dataset.row_count)
    trained_revision = batch_number and create_data_revision(batch_number, 123_456_789)
    plan = plan.model_copy(update={"trained_revision": trained_revision})

    mixed = participant.create_batch_source(b"", plan, None, None, 0).dataset

    generator = torch.Generator().manual_seed(0)
    for sample, share in zip((mixed.sample_fraud, mixed.sample_legitimate), shares, strict=True):
        is_new = sample(DRAW_COUNT, generator)[:, 0] > 2
        assert is_new.float().mean() == pytest.approx(share, rel=0.1)
