"""The consortium schema: which columns are features, and how each one is encoded."""

import json
import tomllib
from collections.abc import Container, Iterable
from pathlib import Path
from typing import Literal, Self

import tomli_w
from pydantic import Field, ValidationError, model_validator

from ringvet.data.canonical_text import CANONICAL_SCHEMA_VERSION, canonicalize_text
from ringvet.data.columns import (
    ENCODED_LIMIT,
    FIRST_LEVEL_INDEX,
    MISSING_INDEX,
    UNSEEN_INDEX,
    CategoricalColumn,
    Column,
    EscapedName,
    NumericColumn,
    RawValue,
    ScaledColumn,
    TimeColumn,
    create_time_columns,
    require_unique,
)
from ringvet.data.errors import SchemaError
from ringvet.data.level_counts import LevelCounts
from ringvet.data.names import ASCII_PUNCTUATION, normalize_name
from ringvet.ledger.ledger import MAX_ENTRY_BYTES
from ringvet.protocol.document import Document
from ringvet.storage.files import write_atomically

__all__ = [
    "ENCODED_LIMIT",
    "FIRST_LEVEL_INDEX",
    "MISSING_INDEX",
    "UNSEEN_INDEX",
    "CategoricalColumn",
    "Column",
    "NumericColumn",
    "ScaledColumn",
    "Schema",
    "TimeColumn",
    "create_time_columns",
    "load_schema",
    "save_schema",
    "validate_schema_size",
]

MAX_BUCKET_COUNT = 20_000
"""The limit on the hash buckets of all columns. Each is an input of the head and a probe."""
SIZE_ADVICE = "Infer the schema with a lower --max-levels, or leave columns out with --exclude."

_FILE_HEADER = """\
# ringvet schema. Every bank encodes its rows with the same copy of this file.
#   numeric:      (f(value) - f(center)) / scale, clipped to [-4, 4], where f(x) is
#                 asinh(x / log_threshold) if log_threshold is set and x otherwise
#   categorical:  one of levels, or missing. Any other value is hashed to one of bucket_count
#                 buckets if that is set, and is unseen otherwise. With code_type =
#                 "integer", 742, 0742 and 742.0 are one value
#   time:         the hour (0-24) or weekday (1-7) of the timestamp column named by source
# Delete a [[columns]] table to drop that feature.

"""


class Schema(Document):
    """The label and the feature columns, in encoded order.

    Version 2 adds hash buckets, and needs the bank's time zone to read Unix times.
    Version 3 reads the typographic quotes and dashes in a category as ASCII.
    Version 4 adds code_type, so that only integer codes are read as numbers.
    Version 5 gives a UUID, a timestamp or a number one text, as a code and as an id.
    """

    version: Literal[1, 2, 3, 4, 5] = 1
    label: EscapedName
    columns: tuple[Column, ...] = Field(min_length=1)

    @model_validator(mode="after")
    def validate_names(self) -> Self:
        require_unique((normalize_name(column.name) for column in self.columns), "column")
        if normalize_name(self.label) in map(normalize_name, self.source_names):
            raise ValueError(f'label "{self.label}" is also listed as a feature column')
        kinds = {(normalize_name(column.source), column.kind) for column in self.columns}
        require_unique((source for source, _ in kinds), "source column")
        return self

    @model_validator(mode="after")
    def validate_categories(self) -> Self:
        for column in self.columns:
            if self.version < 4 and column.kind == "categorical" and column.code_type:
                raise ValueError(f'column "{column.name}": code_type needs version = 4')
            if self.version >= 3 and column.kind == "categorical":
                for level in column.levels:
                    if not ASCII_PUNCTUATION.keys().isdisjoint(level):
                        raise ValueError(
                            f'column "{column.name}": write level "{level}" with ASCII quotes '
                            "and dashes, which also match the typographic ones"
                        )
        return self

    @model_validator(mode="after")
    def validate_canonical_levels(self) -> Self:
        for column in (item for item in self.columns if item.kind == "categorical"):
            is_decimal = column.code_type == "decimal"
            if self.version < CANONICAL_SCHEMA_VERSION:
                if is_decimal:
                    raise ValueError(f'column "{column.name}": "decimal" needs version = 5')
                continue
            for level in column.levels:
                text = canonicalize_text(level, is_decimal)
                if text != level and column.normalize_value(text) != column.normalize_value(level):
                    raise ValueError(
                        f'column "{column.name}": write level "{level}" as "{text}", which '
                        "matches every spelling of that value"
                    )
        return self

    @model_validator(mode="after")
    def validate_added_columns(self) -> Self:
        flags, sources = [column.is_added for column in self.columns], set[str]()
        if flags[0] or flags != sorted(flags):
            raise ValueError("the columns with is_added must follow all others")
        for column in self.columns:
            is_extension = column.kind == "categorical" and column.extends is not None
            if (is_extension or column.is_withheld) and not column.is_added:
                raise ValueError(f'column "{column.name}": extends and is_withheld need is_added')
            if is_extension and column.source not in sources:
                raise ValueError(f'column "{column.name}" extends no earlier column')
            sources.add(column.source)
        return self

    @property
    def founding_count(self) -> int:
        """The number of the charter's columns, which precede those that amendments added."""
        if not self.columns[-1].is_added:
            return len(self.columns)
        return sum(not column.is_added for column in self.columns)

    @property
    def founding_schema(self) -> "Schema":
        """The charter's columns. They alone identify a row, and are checked against a profile."""
        return self.model_copy(update={"columns": self.columns[: self.founding_count]})

    @property
    def level_counts(self) -> LevelCounts:
        """The number of indexes per column, missing and unseen included; 0 if numeric."""
        counts = (item.index_count if item.kind == "categorical" else 0 for item in self.columns)
        return LevelCounts(counts, self.founding_count)

    @property
    def source_names(self) -> tuple[str, ...]:
        """The columns of a data file that have features. required_source_names come first."""
        return tuple(dict.fromkeys(column.source for column in self.columns))

    @property
    def required_source_names(self) -> tuple[str, ...]:
        """The columns that a file or a request must contain. Any other is missing if absent."""
        return tuple(dict.fromkeys(item.source for item in self.columns if not item.is_added))

    @property
    def optional_source_names(self) -> tuple[str, ...]:
        """The other columns that are read if present. The rest of source_names is withheld."""
        required_names = self.required_source_names
        names = dict.fromkeys(item.source for item in self.columns if not item.is_withheld)
        return tuple(name for name in names if name not in required_names)

    def withhold_columns(self, indexes: Container[int]) -> "Schema":
        """Return the schema in which the added columns at indexes are withheld too."""
        columns = tuple(
            column.model_copy(update={"is_withheld": True}) if index in indexes else column
            for index, column in enumerate(self.columns)
        )
        return self.model_copy(update={"columns": columns})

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


def load_schema(path: Path) -> Schema:
    """Read a schema from a TOML file; raise SchemaError if it is unreadable or invalid."""
    try:
        schema = Schema.model_validate(tomllib.loads(Path(path).read_text(encoding="utf-8-sig")))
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
    validate_schema_size(schema, str(path))
    return schema


def validate_schema_size(
    schema: Schema, description: str, max_bytes: int = MAX_ENTRY_BYTES
) -> None:
    """Raise SchemaError if schema has too many buckets, or exceeds max_bytes in the ledger."""
    # The ledger holds the schema as a JSON string within JSON.
    byte_count = len(json.dumps(schema.model_dump_json()))
    bucket_count = sum(
        column.bucket_count or 0 for column in schema.columns if column.kind == "categorical"
    )
    for size, limit, unit in (
        (byte_count, max_bytes, "bytes in the ledger"),
        (bucket_count, MAX_BUCKET_COUNT, "hash buckets"),
    ):
        if size > limit:
            raise SchemaError(
                f"{description} is too large: it takes {size:,} {unit}, and the limit is "
                f"{limit:,}. {SIZE_ADVICE}"
            )


def save_schema(schema: Schema, path: Path, comments: Iterable[str] = ()) -> None:
    """Write schema as TOML, with each of comments on a comment line after the header."""
    sections = [tomli_w.dumps({"version": schema.version, "label": schema.label})]
    for column in schema.columns:
        fields = {"name": column.name, "kind": column.kind} | column.model_dump(exclude_none=True)
        sections.append("[[columns]]\n" + tomli_w.dumps(fields))
    comment_text = "".join(f"# {' '.join(comment.split())}\n" for comment in comments)
    text = _FILE_HEADER + (comment_text + "\n" if comment_text else "") + "\n".join(sections)
    try:
        write_atomically(Path(path), text.encode())
    except OSError as error:
        raise SchemaError(f"{path}: cannot write the schema: {error.strerror or error}") from error
