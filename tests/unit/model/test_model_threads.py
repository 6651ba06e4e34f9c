from concurrent.futures import ThreadPoolExecutor

import pytest
import torch

from ringvet.model import parallel, threads


@pytest.fixture(autouse=True)
def use_two_threads(monkeypatch):
    monkeypatch.setattr(parallel, "count_usable_cores", lambda: 2)
    original_count = torch.get_num_threads()
    torch.set_num_threads(2)
    yield
    torch.set_num_threads(original_count)


@pytest.mark.parametrize("row_count", [0, 1, 513, 65_537])
def test_concurrent_batches_cover_every_row_in_order(row_count):
    rows, batch_sizes = torch.arange(row_count), []

    def negate_rows(batch):
        batch_sizes.append(len(batch))
        return -batch

    assert torch.equal(threads.map_rows(negate_rows, rows), -rows)
    assert len(batch_sizes) == (8 if row_count > 1 else 1)


@pytest.mark.parametrize(("row_count", "expected"), [(0, [0]), (4, [4]), (10, [3, 3, 4])])
def test_batch_slices_are_even_and_contiguous(row_count, expected):
    batches = [range(row_count)[batch] for batch in parallel.list_batch_slices(row_count, 4)]

    assert list(map(len, batches)) == expected
    assert [index for batch in batches for index in batch] == list(range(row_count))


def test_concurrent_batches_divide_the_threads_and_restore_their_count():
    assert set(threads.map_batches(lambda _: torch.get_num_threads(), range(9))) == {1}
    with ThreadPoolExecutor(1) as executor:
        assert executor.submit(torch.get_num_threads).result() == 2
