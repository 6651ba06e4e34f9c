"""The split of a bank's rows into training rows and held-out rows."""

import math
from collections import Counter

import pytest
import torch
from torch import Tensor

from ringvet.data.dataset import Dataset

FRACTION = 0.1


def create_rows(row_count: int, seed: int = 0) -> tuple[Tensor, Tensor]:
    generator = torch.Generator().manual_seed(seed)
    rows = torch.randn(row_count, 3, generator=generator)
    rows[::7, 1] = math.nan
    return rows, torch.rand(row_count, generator=generator) < 0.2


def count_rows(dataset: Dataset, max_count: int = 10**6) -> Counter[bytes]:
    rows, _ = dataset.get_first_rows(max_count, max_count)
    return Counter(row.tobytes() for row in rows.numpy())


def split_rows(rows: Tensor, labels: Tensor) -> tuple[Dataset, Dataset]:
    return Dataset.from_tensors(rows, labels).split_rows(FRACTION)


def test_every_row_is_on_one_side_and_each_class_has_its_share() -> None:
    dataset = Dataset.from_tensors(*create_rows(100_000))

    training, held_out = dataset.split_rows(FRACTION)

    assert count_rows(training) + count_rows(held_out) == count_rows(dataset)
    assert held_out.fraud_count == pytest.approx(FRACTION * dataset.fraud_count, rel=0.07)
    assert held_out.legitimate_count == pytest.approx(FRACTION * dataset.legitimate_count, rel=0.04)


def test_reordering_appending_and_relabelling_move_no_row() -> None:
    (rows, labels), (new_rows, new_labels) = create_rows(5000), create_rows(5000, seed=1)
    training, held_out = split_rows(rows, labels)

    later = split_rows(
        torch.cat([rows, new_rows]).flip(0), torch.cat([~labels, new_labels]).flip(0)
    )

    assert count_rows(training) <= count_rows(later[0])
    assert count_rows(held_out) <= count_rows(later[1])


def test_first_held_out_rows_do_not_depend_on_the_order_of_the_file() -> None:
    rows, labels = create_rows(5000)

    _, held_out = split_rows(rows, labels)
    _, reordered = split_rows(rows.flip(0), labels.flip(0))

    assert count_rows(held_out, 20) == count_rows(reordered, 20)


def test_copies_of_one_row_are_split_too() -> None:
    labels = torch.arange(2000) < 200

    _, held_out = split_rows(labels[:, None].float(), labels)

    assert (held_out.fraud_count, held_out.legitimate_count) == pytest.approx((20, 180), abs=3)


def test_sign_of_zero_and_of_nan_moves_no_row() -> None:
    rows, labels = create_rows(2000)
    rows[:, 1], rows[:, 2] = math.nan, 0.0
    negated = torch.cat([rows[:, :1], -rows[:, 1:]], 1)

    first, second = (split_rows(item, labels)[1].get_first_rows(99, 99) for item in (rows, negated))

    assert torch.equal(first[0][:, 0], second[0][:, 0])


def test_split_is_the_one_that_stored_runs_have_used() -> None:
    _, held_out = split_rows(torch.arange(60.0)[:, None] / 7, torch.zeros(60))

    assert (7 * held_out.get_first_rows(0, 60)[0]).round().flatten().tolist() == [
        39,
        47,
        35,
        55,
        43,
        31,
        1,
    ]


@pytest.mark.parametrize("row_count", [0, 1, 500])
def test_bank_without_fraud_or_rows_is_split(row_count: int) -> None:
    training, held_out = split_rows(create_rows(row_count)[0], torch.zeros(row_count))

    assert training.row_count + held_out.row_count == row_count
    assert training.sample_fraud(4, torch.Generator()).shape == (0, 3)


@pytest.mark.parametrize("copy_count", [2, 50])
def test_oversampled_fraud_rows_give_the_split_of_the_original_file(copy_count):
    fraud, legitimate = create_rows(2200)[0].split([200, 2000])
    original, oversampled = (
        Dataset(fraud.repeat(count, 1).numpy(), legitimate.numpy()).split_rows(FRACTION)
        for count in (1, copy_count)
    )

    for expected, actual in zip(original, oversampled, strict=True):
        assert actual.fraud_count == expected.fraud_count > 0
        torch.testing.assert_close(
            actual.get_first_rows(200, 2000), expected.get_first_rows(200, 2000), equal_nan=True
        )
