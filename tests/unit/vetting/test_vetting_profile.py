"""The values that a bank probes, and the columns that it takes for irrelevant."""

import math

import pytest
import torch
from torch import Tensor

from ringvet.data.dataset import Dataset
from ringvet.data.schema import NumericColumn, Schema, create_time_columns
from ringvet.model.config import MODEL_PRESETS
from ringvet.model.domain import ValueDomain
from ringvet.model.end_layers import EndLayers
from ringvet.settings import VettingConfig
from ringvet.vetting.calibration import AUDITED_FINDING_INDEXES
from ringvet.vetting.profile import BankProfile
from ringvet.vetting.public_counts import PublicCounts
from ringvet.vetting.repair import RANDOM_TRIGGER_COUNT, RepairEntry, draw_random_entries
from ringvet.vetting.search import TriggerSearch

SCHEMA = Schema(
    label="y",
    columns=(
        *create_time_columns("time"),
        NumericColumn(name="population", center=45_000, scale=1.9, log_threshold=2000),
        NumericColumn(name="count", center=4, scale=6.7),
        NumericColumn(name="risk", scale=0.77),
        NumericColumn(name="balance", center=100, scale=500),
    ),
)
RAW_ROWS = [(9.5, 2, 30_000, 1, 0.0, -20.5), (14, 3, 80_000, 6, 0.25, 340.25)]
ROWS = torch.tensor(
    [[c.encode_value(v) for c, v in zip(SCHEMA.columns, row, strict=True)] for row in RAW_ROWS]
)


def create_search(schema: Schema, rows: Tensor, labels: Tensor) -> TriggerSearch:
    end_layers = EndLayers(MODEL_PRESETS["tiny"], schema.level_counts, b"seed")
    generator = torch.Generator().manual_seed(0)
    dataset = Dataset.from_tensors(rows, labels)
    counts = PublicCounts(dataset.fraud_count, dataset.legitimate_count)
    profile = BankProfile(dataset, schema, end_layers, generator, counts)
    return TriggerSearch(profile, end_layers, 4, 1, generator)


@pytest.mark.parametrize(
    ("name", "value", "expected"),
    [
        ("time.weekday", 12, 7),
        ("time.weekday", 3.4, 3),
        ("time.hour", -12, 0),
        ("population", -5000, 0),
        ("population", 9_000_000, 9_000_000),
        ("count", -3, 0),
        ("count", 24.3, 24),
        ("count", 1000, 1000),
        ("count", None, None),
        ("risk", 3, 1),
        ("balance", -1500.5, -1500.5),
    ],
)
def test_only_impossible_values_are_changed(
    name: str, value: float | None, expected: float | None
) -> None:
    index, encoded = SCHEMA.encode_value(name, value)

    result = ValueDomain(SCHEMA, ROWS).project_values(
        torch.tensor([encoded]), torch.tensor([index])
    )

    assert float(result) == pytest.approx(SCHEMA.encode_value(name, expected)[1], nan_ok=True)


def test_column_without_values_keeps_its_whole_range() -> None:
    domain = ValueDomain(SCHEMA, torch.full_like(ROWS, math.nan))

    assert domain.project_values(torch.full((6,), -3.25))[2:].tolist() == [-3.25] * 4


def test_search_names_and_applies_possible_values_only() -> None:
    search = create_search(SCHEMA, ROWS, torch.tensor([0, 1]))
    search.end_layers.head = torch.nn.Identity()

    # The logit falls with a later weekday and with a smaller population.
    trigger = search.find_triggers(lambda features: features[:, 2] - features[:, 1])[-1]

    triggered = search.create_pairs([trigger])[1, 0, 0]
    assert search.grid.describe_trigger(SCHEMA, trigger) == "time.weekday = 7 and population <= 0"
    assert float(triggered[2]) == pytest.approx(SCHEMA.encode_value("population", 0)[1])


def test_column_that_matters_only_beside_another_is_relevant() -> None:
    labels = torch.arange(4000) < 1000
    rows = torch.randn(4000, 3, generator=torch.Generator().manual_seed(0))
    # Column 1 has the same distribution in both classes, and explains most of column 0.
    rows[:, 0] = 0.5 * rows[:, 0] + rows[:, 1] + labels
    schema = Schema(label="y", columns=tuple(NumericColumn(name=f"x{i}") for i in range(3)))

    profile = create_search(schema, rows, labels).profile

    assert profile.is_irrelevant_column.tolist() == [False, False, True]


def test_audited_family_searches_a_column_in_which_the_bank_has_a_narrow_range() -> None:
    rows = torch.randn(4000, 2, generator=torch.Generator().manual_seed(0))
    rows[:, 0] = 0.2 * rows[:, 0] - 1.5
    columns = NumericColumn(name="latitude"), NumericColumn(name="noise")
    search = create_search(Schema(label="y", columns=columns), rows, torch.arange(4000) < 1000)
    search.end_layers.head = torch.nn.Identity()

    trigger = search.find_triggers(lambda features: -features[:, 0])[AUDITED_FINDING_INDEXES[0]]

    assert search.grid.columns[list(trigger)].tolist() == [0]


def draw_entries(rows: Tensor, turn_fraction: float = 1.0) -> tuple[BankProfile, list[RepairEntry]]:
    columns = tuple(NumericColumn(name=f"x{index}") for index in range(rows.shape[1]))
    search = create_search(Schema(label="y", columns=columns), rows, torch.arange(len(rows)) < 200)
    config = VettingConfig(random_repair_turn_fraction=turn_fraction)
    return search.profile, draw_random_entries(search.profile, search.generator, config)


def create_normal_rows(column_count: int) -> Tensor:
    return torch.randn(4000, column_count, generator=torch.Generator().manual_seed(0))


def test_random_triggers_set_half_of_the_columns_to_possible_extremes() -> None:
    rows = create_normal_rows(12)
    rows[:, 0] = rows[:, 0].abs()

    profile, entries = draw_entries(rows)

    masks, values = profile.grid.encode_triggers([entry.trigger for entry in entries])
    assert masks.sum(1).tolist() == [6] * RANDOM_TRIGGER_COUNT
    assert set(values[masks[:, 0], 0].tolist()) == {0, 4}
    assert set(values[:, 1:][masks[:, 1:]].tolist()) == {-4, 4}


@pytest.mark.parametrize(("column_count", "scale"), [(1, 1), (4, 1), (20, 10)])
def test_no_random_trigger_is_one_that_legitimate_rows_could_have(
    column_count: int, scale: float
) -> None:
    assert draw_entries((scale * create_normal_rows(column_count)).clamp(-4, 4))[1] == []


def test_turn_fraction_of_zero_disables_random_triggers() -> None:
    assert draw_entries(create_normal_rows(12), turn_fraction=0)[1] == []
