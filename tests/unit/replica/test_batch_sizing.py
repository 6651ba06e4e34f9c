import pytest

from ringvet.model.schedule import TrainingConfig, plan_turn
from ringvet.model.sessions.frames import FrameKind
from ringvet.replica.leader.batch_sizing import BatchSizer

ROW_COUNT, ROW_BYTE_COUNT, MAX_WAIT_SECONDS = 16_000, 200, 0.05


def simulate_turn(megabits_per_second, compute_seconds=0.03, micro_batch_count=1):
    """Return the rows of each batch, over a link with one rate for each and a long round trip."""
    config = TrainingConfig(batch_row_count=ROW_COUNT, micro_batch_count=micro_batch_count)
    plan = plan_turn(config, turn_index=0, planned_turn_count=None, row_count=0)
    sizer = BatchSizer(plan, MAX_WAIT_SECONDS)
    row_counts = [plan.batch_row_count] * (plan.count_allowed_steps(0) // micro_batch_count)
    for row_count, rate in zip(row_counts, megabits_per_second, strict=False):
        sizer.add_frame(FrameKind.OUTPUT_GRADIENT, 2000, 0.2, compute_seconds)
        upload_seconds = 8e-6 * ROW_BYTE_COUNT * row_count * micro_batch_count / rate
        wait_seconds = max(0, upload_seconds - compute_seconds)
        sizer.add_frame(FrameKind.ROW_SELECTION, 2000, wait_seconds / 2, 0.0)
        for _ in range(micro_batch_count):
            sizer.add_frame(
                FrameKind.ACTIVATIONS, row_count, wait_seconds / 2 / micro_batch_count, 0.0
            )
        row_counts.append(sizer.get_row_limit())
    return [count * micro_batch_count for count in row_counts]


@pytest.mark.parametrize("micro_batch_count", [1, 4])
def test_batches_shrink_until_the_wait_is_at_its_limit(micro_batch_count):
    row_counts = simulate_turn([100] * 40, micro_batch_count=micro_batch_count)

    assert row_counts[5:] == pytest.approx([5000] * 38, abs=4)


@pytest.mark.parametrize(
    ("rates", "compute_seconds"),
    [([1000] * 40, 0.0), ([50] * 40, 2.0), ([10, 10, 1000, 10] * 10, 0.03)],
    ids=["fast_link", "slow_leader", "short_pauses"],
)
def test_batches_stay_whole_unless_the_link_limits_every_step(rates, compute_seconds):
    assert set(simulate_turn(rates, compute_seconds)) == {ROW_COUNT}


def test_batches_grow_again_when_the_link_recovers():
    row_counts = simulate_turn([50] * 20 + [1000] * 20)

    assert (row_counts[20], row_counts[-1]) == (pytest.approx(2500, abs=1), ROW_COUNT)
