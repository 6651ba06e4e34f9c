"""Shows exception rules in a bank's own column names, units and values."""

import math
from collections.abc import Iterable
from itertools import islice

import polars as pl

from ringvet.data.encoding import add_absent_sources, encode_column
from ringvet.data.schema import ENCODED_LIMIT, CategoricalColumn, Schema
from ringvet.model.exception_rules.rules import MISSING_VALUE, Condition, ExceptionRules

MAX_FRAME_COUNT = 4
MAX_LISTED_VALUE_COUNT = 3


def describe_rules(
    exceptions: ExceptionRules, schema: Schema, frames: Iterable[pl.DataFrame] = ()
) -> list[str]:
    """Return one sentence for each rule.

    A rule holds no value of a hashed column, since an export may be handed on. Those are looked
    up in the first of frames, which are parsed source columns and are not read without a rule.
    """
    frames = islice(frames, MAX_FRAME_COUNT) if exceptions.rules else ()
    sample = [add_absent_sources(frame, schema) for frame in frames]
    return [
        " and ".join(_describe_condition(item, schema, sample) for item in rule.conditions)
        + f": {rule.legitimate_count:,} legitimate and {rule.fraud_count:,} fraud rows sampled, "
        f"{rule.expected_fraud_count:,.0f} fraud rows expected; lowers the backbone's logit by "
        f"{rule.offset_logits:.1f}"
        for rule in exceptions.rules
    ]


def _describe_condition(condition: Condition, schema: Schema, frames: list[pl.DataFrame]) -> str:
    column, minimum = schema.columns[condition.column_index], condition.minimum
    if column.kind == "categorical":
        return _describe_level(column, round(minimum), frames)
    if minimum == condition.maximum:
        return column.describe_value(math.nan if minimum == MISSING_VALUE else minimum)
    lower, upper = map(column.format_value, (minimum, condition.maximum))
    # The encoder clips, so ENCODED_LIMIT stands for every value beyond it.
    bounds = [f"{column.name} >= {lower}"] * (minimum > -ENCODED_LIMIT)
    bounds += [f"{column.name} <= {upper}"] * (condition.maximum < ENCODED_LIMIT)
    return " and ".join(bounds) or f"{column.name} is not missing"


def _describe_level(column: CategoricalColumn, index: int, frames: list[pl.DataFrame]) -> str:
    if index < column.first_bucket_index or not frames:
        return column.describe_value(index)
    values = pl.concat(frame[column.source].cast(pl.String).alias("value") for frame in frames)
    counts = values.filter(encode_column(values, column) == index).value_counts()
    names = counts.sort("count", "value", descending=[True, False])["value"].to_list()
    if not names:
        return column.describe_value(index)
    listed = " or ".join(names[:MAX_LISTED_VALUE_COUNT])
    other_count = len(names) - MAX_LISTED_VALUE_COUNT
    others = f" or {other_count:,} more" if other_count > 0 else ""
    return f"{column.name} = {listed}{others} (hash bucket {index - column.first_bucket_index})"
