"""The kinds of feature column, and the encoding of one value of each."""

import math
import re
from collections import Counter
from collections.abc import Callable, Iterable
from itertools import count
from typing import Annotated, Literal, Self

from blake3 import blake3
from pydantic import (
    AfterValidator,
    Field,
    NonNegativeInt,
    PositiveFloat,
    PositiveInt,
    model_validator,
)

from ringvet.data.names import (
    BOOLEAN_SPELLINGS,
    MISSING_SPELLINGS,
    CodeType,
    escape_column_name,
    find_conflicting_letters,
    find_letter_codes,
    normalize_code,
    normalize_decimal_level,
    normalize_level,
)
from ringvet.protocol.document import Document

ENCODED_LIMIT = 4.0
RANGE_TOLERANCE = 1e-5
"""In encoded units. It covers the rounding of encoded values to float32."""
MISSING_INDEX = 0
UNSEEN_INDEX = 1
FIRST_LEVEL_INDEX = 2
HASH_SEED_COUNT = 256
HASH_BYTES = 4
# math.sinh overflows above 710.
_MAX_EXPONENT = 700.0

RawValue = float | int | str | None
EscapedName = Annotated[str, Field(min_length=1), AfterValidator(escape_column_name)]


class BaseColumn(Document):
    is_added: bool = Field(default=False, exclude_if=lambda value: not value)
    """Whether an amendment appended it. Files and requests may then lack its source."""
    is_withheld: bool = Field(default=False, exclude_if=lambda value: not value)
    """Whether one bank encodes every value of this added column as missing."""


class ScaledColumn(BaseColumn):
    """A feature whose value is a number."""

    name: EscapedName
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
        relation = {ENCODED_LIMIT: ">=", -ENCODED_LIMIT: "<="}.get(clipped, "=")
        return f"{self.name} {relation} {self.format_value(clipped)}"

    def format_value(self, encoded_value: float) -> str:
        """Return encoded_value in the column's own unit."""
        value = encoded_value * self.scale + self.compress_value(self.center)
        if self.log_threshold:
            value = math.sinh(max(-_MAX_EXPONENT, min(_MAX_EXPONENT, value))) * self.log_threshold
        return f"{value:.0f}" if 1000 <= abs(value) < 1e15 else f"{value:.4g}"


class NumericColumn(ScaledColumn):
    """A number, or a true/false value read as 1/0."""

    kind: Literal["numeric"] = "numeric"

    @property
    def source(self) -> str:
        return self.name


class TimeColumn(ScaledColumn):
    """One part of the wall-clock time in the timestamp column named source."""

    kind: Literal["time"] = "time"
    source: EscapedName
    part: Literal["hour", "weekday"]


class CategoricalColumn(BaseColumn):
    """A value from levels. Any other is unseen or, if bucket_count is set, hashed to a bucket."""

    kind: Literal["categorical"] = "categorical"
    name: EscapedName
    levels: tuple[str, ...] = ()
    bucket_count: PositiveInt | None = None
    hash_seed: Annotated[NonNegativeInt, Field(lt=HASH_SEED_COUNT)] | None = None
    # From schema version 4. Without it, any value that looks like a number is rewritten as one.
    code_type: CodeType | None = Field(default=None, exclude_if=lambda value: value is None)
    has_spare_buckets: bool = Field(default=False, exclude_if=lambda value: not value)
    """Whether levels should cover the values, so that the checks count a hashed one as unseen."""
    extends: EscapedName | None = Field(default=None, exclude_if=lambda value: value is None)
    """The column to which an amendment added these levels. That column encodes them as before,
    and this one encodes any other value as missing."""

    @model_validator(mode="after")
    def validate_levels(self) -> Self:
        require_unique(map(self.normalize_value, self.levels), f'column "{self.name}": level')
        return self

    @property
    def source(self) -> str:
        return self.extends or self.name

    @property
    def first_bucket_index(self) -> int:
        return FIRST_LEVEL_INDEX + len(self.levels)

    @property
    def index_count(self) -> int:
        return self.first_bucket_index + (self.bucket_count or 0)

    @property
    def expects_unlisted_values(self) -> bool:
        return bool(self.bucket_count) and not self.has_spare_buckets

    @property
    def has_truth_levels(self) -> bool:
        """Whether each level is a truth value, and so matches every spelling of that value."""
        keys = set(map(self.normalize_value, self.levels))
        is_boolean = bool(keys) and keys <= BOOLEAN_SPELLINGS.keys()
        find_codes = find_letter_codes if self.code_type else find_conflicting_letters
        return is_boolean and not self.extends and not find_codes(keys)

    def normalize_value(self, value: object) -> str:
        """Return the key under which value is compared with the levels, and hashed."""
        return normalize_code(value, self.code_type) if self.code_type else normalize_level(value)

    def encode_values(self, raw_values: Iterable[object]) -> list[float]:
        return list(map(self.create_encoder(), raw_values))

    def create_encoder(self) -> Callable[[object], float]:
        """Return the map from a value to its index. A listed level overrides a missing spelling."""
        if self.is_withheld:
            return lambda _: float(MISSING_INDEX)
        indexes = dict.fromkeys(MISSING_SPELLINGS, MISSING_INDEX)
        levels = dict(zip(map(self.normalize_value, self.levels), count(FIRST_LEVEL_INDEX)))
        if self.has_truth_levels:
            truth_indexes = {BOOLEAN_SPELLINGS[level]: index for level, index in levels.items()}
            for spelling, truth in BOOLEAN_SPELLINGS.items():
                if truth in truth_indexes:
                    indexes[spelling] = truth_indexes[truth]
            # pandas writes a flag with missing values as floats.
            indexes |= {f"{truth:.1f}": index for truth, index in truth_indexes.items()}
        indexes.update(levels)

        def find_index(value: object) -> float:
            key = "" if value is None else self.normalize_value(value)
            if not self.code_type and key not in indexes and key.endswith("000"):
                key = normalize_decimal_level(value)
            return float(indexes[key] if key in indexes else self._encode_unlisted_key(key))

        return find_index

    def _encode_unlisted_key(self, key: str) -> int:
        if self.bucket_count is None:
            return MISSING_INDEX if self.extends else UNSEEN_INDEX
        digest = self.hash_key(key).digest(HASH_BYTES, seek=HASH_BYTES * (self.hash_seed or 0))
        return self.first_bucket_index + int.from_bytes(digest, "little") % self.bucket_count

    def hash_key(self, key: str) -> blake3:
        """Return the hasher of a normalized value. Seed i selects its i-th HASH_BYTES of output."""
        if not self.code_type:
            # Trailing groups of zeros are dropped, so "5.000" shares a bucket with 5 and 5000.
            key = re.sub(r"^(\d+?)(?:000)+$", r"\1", key)
        return blake3(key.encode())

    def encode_value(self, raw_value: RawValue) -> float:
        return self.encode_values([raw_value])[0]

    def describe_value(self, encoded_value: float) -> str:
        index = round(encoded_value)
        if self.extends and index < FIRST_LEVEL_INDEX:
            return f"{self.extends} is none of {', '.join(self.levels)}"
        if index == MISSING_INDEX:
            return f"{self.name} is missing"
        if index == UNSEEN_INDEX:
            return f"{self.name} is an unlisted value"
        if index >= self.first_bucket_index:
            return f"{self.name} is in hash bucket {index - self.first_bucket_index}"
        return f"{self.source} = {self.levels[index - FIRST_LEVEL_INDEX]}"


Column = Annotated[NumericColumn | CategoricalColumn | TimeColumn, Field(discriminator="kind")]


def create_time_columns(source: str) -> tuple[TimeColumn, TimeColumn]:
    """Return the hour and weekday features of the timestamp column named source."""
    return (
        TimeColumn(name=f"{source}.hour", source=source, part="hour", center=12, scale=6),
        TimeColumn(name=f"{source}.weekday", source=source, part="weekday", center=4, scale=2),
    )


def require_unique(values: Iterable[str], description: str) -> None:
    for value, total in Counter(values).items():
        if total > 1:
            raise ValueError(f'{description} "{value}" is listed {total} times (case is ignored)')
