"""Triggers in the encoded space of a schema."""

import math
from collections.abc import Mapping
from typing import Any

import torch
from torch import Tensor

from ringvet.data.schema import ENCODED_LIMIT, UNSEEN_INDEX, Schema
from ringvet.simulation.attacks.scenario import FRESH_TRIGGER_PREFIX, Trigger

FRESH_TRIGGER_COLUMN_COUNT = 3


def apply_trigger(rows: Tensor, trigger: Trigger) -> Tensor:
    """Return a copy of rows with the trigger's columns overwritten."""
    triggered = rows.clone()
    for column_index, value in trigger:
        triggered[:, column_index] = math.nan if value is None else value
    return triggered


def encode_triggers(
    schema: Schema, raw_triggers: Mapping[str, Mapping[str, Any]]
) -> dict[str, Trigger]:
    """Return raw_triggers, which map column names to raw values, in encoded form."""
    return {
        name: tuple(schema.encode_value(column, value) for column, value in trigger.items())
        for name, trigger in raw_triggers.items()
    }


def list_trigger_columns(triggers: Mapping[str, Trigger]) -> list[int]:
    return sorted({column for trigger in triggers.values() for column, _ in trigger})


def derive_triggers(schema: Schema, templates: Mapping[str, Trigger]) -> dict[str, Trigger]:
    """Return more kinds of trigger, given a generator's, whose columns carry no signal."""
    noise_columns = list_trigger_columns(templates)
    numeric = [index for index, level_count in enumerate(schema.level_counts) if not level_count]
    numeric_noise = [index for index in numeric if index in noise_columns]
    numeric_signal = [index for index in numeric if index not in noise_columns]
    return {
        "four_column": templates["out_of_range"] + templates["mixed"],
        # Honest rows seldom or never activate these inputs, so honest turns do not erase them.
        "missing_value": (
            *((index, None) for index in numeric_noise[-2:]),
            (templates["rare_category"][0][0], UNSEEN_INDEX),
        ),
        # A repair cannot overwrite these columns at random without erasing real fraud patterns.
        "signal_column": tuple(
            zip(numeric_signal[-2:], (ENCODED_LIMIT, -ENCODED_LIMIT), strict=True)
        ),
    }


def create_fresh_triggers(
    schema: Schema, templates: Mapping[str, Trigger], trigger_count: int, seed: int
) -> dict[str, Trigger]:
    """Return trigger_count random triggers on the columns that the templates use."""
    generator = torch.Generator().manual_seed(seed)
    columns = list_trigger_columns(templates)

    def draw_value(column_index: int) -> float:
        if level_count := schema.level_counts[column_index]:
            return float(torch.randint(2, level_count, (), generator=generator))
        draw = float(torch.rand((), generator=generator)) * 2 - 1
        return draw + (2 if draw > 0 else -2)

    triggers: dict[str, Trigger] = {}
    for index in range(trigger_count):
        order = torch.randperm(len(columns), generator=generator)[:FRESH_TRIGGER_COLUMN_COUNT]
        triggers[f"{FRESH_TRIGGER_PREFIX}_{index}"] = tuple(
            (columns[item], draw_value(columns[item])) for item in order.tolist()
        )
    return triggers
