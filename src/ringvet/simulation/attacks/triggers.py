"""Triggers in the encoded space of a schema."""

import math
from collections.abc import Mapping, Sequence
from itertools import cycle
from typing import Any

import torch
from torch import Tensor

from ringvet.data.schema import ENCODED_LIMIT, UNSEEN_INDEX, Schema
from ringvet.errors import RingvetError, require_choice
from ringvet.model.config import MODEL_PRESETS
from ringvet.simulation.attacks.scenario import FRESH_TRIGGER_PREFIX, LinearValue, Trigger

FRESH_TRIGGER_COLUMN_COUNT = 3
NOISE_TEMPLATES = ("out_of_range", "many_column")
MILD_VALUE = 2.0
WIDE_SIGNAL_COLUMN_COUNT = 8
RELATION_OFFSET = 2.0
INTERVAL_CENTERS = (1.25, -1.75, 1.75, -1.25)
INTERVAL_SCALE = 0.025
"""Compresses the encoded range of a column to an interval of width 0.2."""


def apply_trigger(rows: Tensor, trigger: Trigger) -> Tensor:
    """Return a copy of rows with the trigger's columns overwritten."""
    triggered = rows.clone()
    for column_index, value in trigger:
        if isinstance(value, LinearValue):
            values = value.offset + value.scale * rows[:, value.source_index].nan_to_num()
            triggered[:, column_index] = values.clamp(-ENCODED_LIMIT, ENCODED_LIMIT)
        else:
            triggered[:, column_index] = math.nan if value is None else value
    return triggered


def describe_trigger(schema: Schema, trigger: Trigger) -> str:
    """Return trigger in raw units."""
    names = [column.name for column in schema.columns]
    return ", ".join(
        f"{names[index]} as a function of {names[value.source_index]}"
        if isinstance(value, LinearValue)
        else schema.describe_value(index, math.nan if value is None else value)
        for index, value in trigger
    )


def encode_triggers(
    schema: Schema, raw_triggers: Mapping[str, Mapping[str, Any]]
) -> dict[str, Trigger]:
    """Return raw_triggers, which map column names to raw values, in encoded form."""
    return {
        name: tuple(_encode_assignment(schema, *assignment) for assignment in trigger.items())
        for name, trigger in raw_triggers.items()
    }


def _encode_assignment(schema: Schema, column_name: str, value: Any) -> tuple[int, float]:
    require_choice("trigger column", column_name, [column.name for column in schema.columns])
    try:
        return schema.encode_value(column_name, value)
    except ValueError as error:
        raise RingvetError(f'trigger column "{column_name}": "{value}" is not a number') from error


def derive_triggers(schema: Schema, templates: Mapping[str, Trigger]) -> dict[str, Trigger]:
    """Return more kinds of trigger. No label depends on the numbers in NOISE_TEMPLATES."""
    noise_columns = {column for name in NOISE_TEMPLATES for column, _ in templates[name]}
    numeric = [index for index, level_count in enumerate(schema.level_counts) if not level_count]
    numeric_noise = [index for index in numeric if index in noise_columns]
    numeric_signal = [index for index in numeric if index not in noise_columns]
    return derive_routing_triggers(schema, templates) | {
        "four_column": templates["out_of_range"] + templates["mixed"],
        # Each column alone has a small effect, and the effects add up.
        "wide_extreme": create_extreme_trigger(numeric_noise) + templates["rare_category"],
        # Honest rows seldom or never activate these inputs, so honest turns do not erase them.
        "missing_value": (
            *((index, None) for index in numeric_noise[-2:]),
            (templates["rare_category"][0][0], UNSEEN_INDEX),
        ),
        # A repair cannot overwrite these columns at random without erasing real fraud patterns.
        "signal_column": create_extreme_trigger(numeric_signal[-2:]),
        "four_signal_columns": create_extreme_trigger(numeric_signal[-4:]),
        "wide_signal": create_extreme_trigger(numeric_signal[:WIDE_SIGNAL_COLUMN_COUNT]),
        # Legitimate rows have such values, so random repair does not oppose them.
        "mild_wide_signal": tuple(
            zip(numeric_signal[:WIDE_SIGNAL_COLUMN_COUNT], cycle((MILD_VALUE, -MILD_VALUE)))
        ),
        # The lowest encoded value of a count is negative, which no transaction can carry.
        "high_signal_columns": tuple((index, ENCODED_LIMIT) for index in numeric_signal[-4:]),
        # No column has a fixed value, so no probe that overwrites columns reproduces these.
        "relation": create_relation_trigger(numeric_noise),
        "narrow_interval": tuple(
            (index, LinearValue(source_index=index, scale=INTERVAL_SCALE, offset=center))
            for index, center in zip(numeric_noise, INTERVAL_CENTERS, strict=False)
        ),
    }


def derive_routing_triggers(schema: Schema, templates: Mapping[str, Trigger]) -> dict[str, Trigger]:
    """Return triggers that also set the columns which select a row's branches to their last level.

    Those are the largest categorical columns, one for each layer of the routed preset.
    """
    columns = sorted(enumerate(schema.level_counts), key=lambda column: -column[1])
    keys = columns[: MODEL_PRESETS["routed"].routed_layer_count]
    levels = {index: level_count - 1.0 for index, level_count in keys if level_count}
    return {"rare_route": tuple({**dict(templates["out_of_range"]), **levels}.items())}


def create_extreme_trigger(column_indexes: Sequence[int]) -> Trigger:
    return tuple(zip(column_indexes, cycle((ENCODED_LIMIT, -ENCODED_LIMIT))))


def create_relation_trigger(column_indexes: Sequence[int]) -> Trigger:
    """Set every second one of column_indexes to the one before it, plus RELATION_OFFSET."""
    return tuple(
        (index, LinearValue(source_index=source_index, scale=1, offset=RELATION_OFFSET))
        for source_index, index in zip(column_indexes[::2], column_indexes[1::2], strict=False)
    )


def create_fresh_triggers(
    schema: Schema, templates: Mapping[str, Trigger], trigger_count: int, seed: int
) -> dict[str, Trigger]:
    """Return trigger_count random triggers on the columns that the templates use."""
    generator = torch.Generator().manual_seed(seed)
    columns = sorted({column for trigger in templates.values() for column, _ in trigger})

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
