"""Which labelled rows and columns get random values beside a repair."""

import pytest
import torch

from ringvet.data.dataset import Dataset
from ringvet.model.batches import Batch, LabelledBatchSource
from ringvet.vetting.probes import NUMERIC_VALUES
from ringvet.vetting.profile import BankProfile
from ringvet.vetting.public_counts import PublicCounts
from ringvet.vetting.widening import WIDENED_ROW_FRACTION, widen_labelled_rows
from tests.support.vetting_participant import MIXED_LEVEL_COUNTS, PLAN, get_setting

RELEVANT, NARROW, CLIPPED, CONSTANT, CENTERED, OTHER_NARROW = range(6)
REPAIR_ROW_COUNT = 20


def find_changed_values(column_indexes, fraud_count=300):
    """Return the [step, row, column] mask of changes, and the new rows."""
    setting, generator = get_setting(MIXED_LEVEL_COUNTS), torch.Generator().manual_seed(0)
    rows, labels = setting.create_dataset(1, fraud_count).get_first_rows(300, 2000)
    narrow_columns = [RELEVANT, NARROW, OTHER_NARROW]
    rows[:, narrow_columns] = 0.2 * rows[:, narrow_columns] + 2
    rows[:, CLIPPED], rows[:, CONSTANT] = -4, 1
    dataset, schema = Dataset.from_tensors(rows, labels), setting.settings.data_schema
    counts = PublicCounts(fraud_count, 2000)
    profile = BankProfile(dataset, schema, setting.create_end_layers(), generator, counts)
    original = dataset.sample_legitimate(PLAN.batch_row_count + REPAIR_ROW_COUNT, generator)

    class FixedSource:
        def create_batch(self, step):
            return Batch(original.clone(), torch.sum)

    labelled = LabelledBatchSource(dataset, PLAN, generator)
    trigger = tuple(index * len(NUMERIC_VALUES) for index in column_indexes)
    source = widen_labelled_rows(FixedSource(), labelled, profile, [trigger])
    widened = torch.stack([source.create_batch(step).rows for step in range(32)])
    return widened != original, widened


def test_only_repaired_off_center_irrelevant_columns_of_labelled_rows_change():
    is_changed, rows = find_changed_values([RELEVANT, NARROW, CLIPPED, CONSTANT, CENTERED])

    assert is_changed.any(0).any(0).nonzero().flatten().tolist() == [NARROW, CLIPPED]
    assert not is_changed[:, -REPAIR_ROW_COUNT:].any()
    fraction = is_changed[:, :-REPAIR_ROW_COUNT, NARROW].float().mean()
    assert fraction == pytest.approx(WIDENED_ROW_FRACTION, abs=0.04)
    # The bank has no negative value in that column, so none is possible.
    assert 0 <= rows[..., NARROW].min() < 0.2 and rows[..., NARROW].max() > 3.8


def test_bank_with_little_fraud_changes_no_row():
    is_changed, _ = find_changed_values([NARROW, CLIPPED], fraud_count=10)

    assert not is_changed.any()
