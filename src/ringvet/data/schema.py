"""The consortium schema: which columns are features, and how each one is encoded."""

import math
import tomllib
from collections import Counter
from collections.abc import Iterable
from itertools import count
from pathlib import Path
from typing import Annotated, Literal, Self

import tomli_w
from pydantic import Field, PositiveFloat, ValidationError, model_validator

from ringvet.data.errors import SchemaError
from ringvet.data.names import BOOLEAN_SPELLINGS, MISSING_SPELLINGS, normalize_level, normalize_name
from ringvet.protocol.document import Document

ENCODED_LIMIT = 4.0
MISSING_INDEX = 0
UNSEEN_INDEX = 1
FIRST_LEVEL_INDEX = 2

RawValue = float | int | str | None

_FILE_HEADER = """\
# ringvet schema. Every bank encodes its rows with the same copy of this file.
#   numeric:      (f(value) - f(center)) / scale, clipped to [-4, 4], where f(x) is
#                 asinh(x / log_threshold) if log_threshold is set and x otherwise
#   categorical:  one of levels, missing, or unseen (any other value)
#   time:         the hour (0-24) or weekday (1-7) of the timestamp column named by source
# Delete a [[columns]] table to drop that feature.

"""


class ScaledColumn(Document):
    """A feature whose value is a number."""

    name: str = Field(min_length=1)
    center: float = 0.0
    scale: PositiveFloat = 1.0
    log_threshold: PositiveFloat | None = None

    def compress_value(self, value: float) -> float:
        """Return f(value), which is linear below log_threshold and logarithmic above it."""
        return math.asinh(value / self.log_threshold) if self.log_threshold else value

    def encode_value(self, raw_value: RawValue) -> float:
        if raw_value is None or math.isnan(float(raw_value)):
            return math.nan
        offset = self.compress_value(float(raw_value)) - self.compress_value(self.center)
        return max(-ENCODED_LIMIT, min(ENCODED_LIMIT, offset / self.scale))

    def describe_value(self, encoded_value: float) -> str:
        if math.isnan(encoded_value):
            return f"{self.name} is missing"
        clipped = max(-ENCODED_LIMIT, min(ENCODED_LIMIT, encoded_value))
        value = clipped * self.scale + self.compress_value(self.center)
        if self.log_threshold:
            value = math.sinh(value) * self.log_threshold
        relation = {ENCODED_LIMIT: ">=", -ENCODED_LIMIT: "<="}.get(clipped, "=")
        text = f"{value:.0f}" if abs(value) >= 1000 else f"{value:.4g}"
        return f"{self.name} {relation} {text}"


class NumericColumn(ScaledColumn):
    """A number, or a true/false value read as 1/0."""

    kind: Literal["numeric"] = "numeric"

    @property
    def source(self) -> str:
        return self.name


class TimeColumn(ScaledColumn):
    """One part of the wall-clock time in the timestamp column named source."""

    kind: Literal["time"] = "time"
    source: str = Field(min_length=1)
    part: Literal["hour", "weekday"]


class CategoricalColumn(Document):
    """A value from a fixed vocabulary."""

    kind: Literal["categorical"] = "categorical"
    name: str = Field(min_length=1)
    levels: tuple[str, ...]

    @model_validator(mode="after")
    def validate_levels(self) -> Self:
        _require_unique(map(normalize_level, self.levels), f'column "{self.name}": level')
        return self

    @property
    def source(self) -> str:
        return self.name

    def encode_values(self, raw_values: Iterable[object]) -> list[float]:
        """Return the level index of each value. A listed level overrides a missing spelling."""
        indexes = dict.fromkeys(MISSING_SPELLINGS, MISSING_INDEX)
        levels = dict(zip(map(normalize_level, self.levels), count(FIRST_LEVEL_INDEX)))
        if levels.keys() <= BOOLEAN_SPELLINGS.keys():
            truth_indexes = {BOOLEAN_SPELLINGS[level]: index for level, index in levels.items()}
            for spelling, truth in BOOLEAN_SPELLINGS.items():
                indexes[spelling] = truth_indexes.get(truth, UNSEEN_INDEX)
        indexes.update(levels)
        keys = ("" if value is None else normalize_level(value) for value in raw_values)
        return [float(indexes.get(key, UNSEEN_INDEX)) for key in keys]

    def encode_value(self, raw_value: RawValue) -> float:
        return self.encode_values([raw_value])[0]

    def describe_value(self, encoded_value: float) -> str:
        index = round(encoded_value)
        if index == MISSING_INDEX:
            return f"{self.name} is missing"
        if index == UNSEEN_INDEX:
            return f"{self.name} is an unlisted value"
        return f"{self.name} = {self.levels[index - FIRST_LEVEL_INDEX]}"


Column = Annotated[NumericColumn | CategoricalColumn | TimeColumn, Field(discriminator="kind")]


class Schema(Document):
    """The label and the feature columns, in encoded order."""

    version: Literal[1] = 1
    label: str = Field(min_length=1)
    columns: tuple[Column, ...] = Field(min_length=1)

    @model_validator(mode="after")
    def validate_names(self) -> Self:
        _require_unique((normalize_name(column.name) for column in self.columns), "column")
        if normalize_name(self.label) in map(normalize_name, self.source_names):
            raise ValueError(f'label "{self.label}" is also listed as a feature column')
        kinds = {(normalize_name(column.source), column.kind) for column in self.columns}
        _require_unique((source for source, _ in kinds), "source column")
        return self

    @property
    def level_counts(self) -> tuple[int, ...]:
        """The number of indexes per column, missing and unseen included; 0 if numeric."""
        return tuple(
            FIRST_LEVEL_INDEX + len(column.levels) if column.kind == "categorical" else 0
            for column in self.columns
        )

    @property
    def source_names(self) -> tuple[str, ...]:
        """The columns that a data file must contain, apart from the label."""
        return tuple(dict.fromkeys(column.source for column in self.columns))

    def describe_value(self, column_index: int, encoded_value: float) -> str:
        """Return an encoded value in raw units, such as "amount = 912.4"."""
        return self.columns[column_index].describe_value(encoded_value)

    def encode_value(self, column_name: str, raw_value: RawValue) -> tuple[int, float]:
        """Return the index of column_name and the encoding of raw_value."""
        for index, column in enumerate(self.columns):
            if normalize_name(column.name) == normalize_name(column_name):
                return index, column.encode_value(raw_value)
        names = ", ".join(column.name for column in self.columns)
        raise SchemaError(f'the schema has no column "{column_name}". Its columns are: {names}.')


def create_time_columns(source: str) -> tuple[TimeColumn, TimeColumn]:
    """Return the hour and weekday features of the timestamp column named source."""
    return (
        TimeColumn(name=f"{source}.hour", source=source, part="hour", center=12, scale=6),
        TimeColumn(name=f"{source}.weekday", source=source, part="weekday", center=4, scale=2),
    )


def load_schema(path: Path) -> Schema:
    """Read a schema from a TOML file; raise SchemaError if it is unreadable or invalid."""
    try:
        return Schema.model_validate(tomllib.loads(Path(path).read_text(encoding="utf-8-sig")))
    except OSError as error:
        raise SchemaError(
            f"{path}: {error.strerror}. Create a schema with `ringvet schema infer`."
        ) from error
    except ValidationError as error:
        causes = "; ".join(
            f"{'.'.join(map(str, item['loc'])) or 'schema'}: {item['msg']}"
            for item in error.errors()
        )
        raise SchemaError(f"{path}: invalid schema: {causes}") from error
    except ValueError as error:
        raise SchemaError(f"{path}: not a UTF-8 TOML file: {error}") from error


def save_schema(schema: Schema, path: Path, comments: Iterable[str] = ()) -> None:
    """Write schema as TOML, with each of comments on a comment line after the header."""
    sections = [tomli_w.dumps({"version": schema.version, "label": schema.label})]
    for column in schema.columns:
        fields = {"name": column.name, "kind": column.kind} | column.model_dump(exclude_none=True)
        sections.append("[[columns]]\n" + tomli_w.dumps(fields))
    comment_text = "".join(f"# {' '.join(comment.split())}\n" for comment in comments)
    text = _FILE_HEADER + (comment_text + "\n" if comment_text else "") + "\n".join(sections)
    try:
        Path(path).parent.mkdir(parents=True, exist_ok=True)
        Path(path).write_text(text, encoding="utf-8")
    except OSError as error:
        raise SchemaError(f"{path}: cannot write the schema: {error.strerror}") from error


def _require_unique(values: Iterable[str], description: str) -> None:
    for value, total in Counter(values).items():
        if total > 1:
            raise ValueError(f'{description} "{value}" is listed {total} times (case is ignored)')
