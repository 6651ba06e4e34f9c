"""Between the schema that people edit and the ring's, which only ever gains columns at its end.

The levels that one amendment adds to a column are a further column there. An encoded row of an
earlier schema is therefore a prefix of the present one.
"""

from collections.abc import Iterable, Sequence

from pydantic import ValidationError

from ringvet.data.columns import MISSING_INDEX, UNSEEN_INDEX, CategoricalColumn, Column
from ringvet.data.errors import SchemaError
from ringvet.data.schema import Schema, validate_schema_size

_ADVICE = (
    "An amendment only adds columns and levels. Start from the file that `ringvet consortium "
    "settings --schema-output FILE` writes."
)


def collapse_schema(schema: Schema) -> Schema:
    """Return the schema as a file has it, with each added level in the list of its column."""
    columns: dict[str, Column] = {}
    for column in schema.columns:
        if column.kind == "categorical" and column.extends:
            extended = columns[column.extends]
            assert extended.kind == "categorical"
            levels = extended.levels + column.levels
            columns[column.extends] = extended.model_copy(update={"levels": levels})
        else:
            flags = {"is_added": False, "is_withheld": False}
            columns[column.name] = column.model_copy(update=flags)
    return schema.model_copy(update={"columns": tuple(columns.values())})


def grow_schema(schema: Schema, target: Schema) -> Schema:
    """Return schema with the columns and levels that target adds. Raises SchemaError for others."""
    current, target = collapse_schema(schema), collapse_schema(target)
    for key in ("version", "label"):
        if (old := getattr(current, key)) != (new := getattr(target, key)):
            raise SchemaError(f"the schema's {key} changes from {old!r} to {new!r}. {_ADVICE}")
    known = {column.name: column for column in current.columns}
    _require_kept(list(known), (column.name for column in target.columns), "column")
    added: list[Column] = []
    for column in target.columns:
        if column.name not in known:
            added.append(column.model_copy(update={"is_added": True}))
        elif levels := _list_added_levels(known[column.name], column):
            assert column.kind == "categorical"
            added.append(
                CategoricalColumn(
                    name=f"{column.name}+{len(schema.columns) + len(added)}",
                    levels=levels,
                    code_type=column.code_type,
                    extends=column.name,
                    is_added=True,
                )
            )
    try:
        grown = Schema(
            version=schema.version, label=schema.label, columns=(*schema.columns, *added)
        )
    except ValidationError as error:
        raise SchemaError(f"the grown schema is invalid: {error.errors()[0]['msg']}") from error
    validate_schema_size(grown, "the grown schema")
    return grown


def _require_kept(old_names: Sequence[str], new_names: Iterable[str], description: str) -> None:
    old_set = set(old_names)
    kept_names = [name for name in new_names if name in old_set]
    if removed_names := sorted(old_set - set(kept_names)):
        raise SchemaError(
            f'{description} "{removed_names[0]}" is removed, but the trained models read it. '
            f"{_ADVICE}"
        )
    for old_name, new_name in zip(old_names, kept_names, strict=True):
        if old_name != new_name:
            raise SchemaError(
                f'{description} "{new_name}" is moved before "{old_name}", but the trained models '
                f"know each by its position. {_ADVICE}"
            )


def _list_added_levels(old: Column, new: Column) -> tuple[str, ...]:
    for key in ("kind", *type(old).model_fields):
        old_value, new_value = getattr(old, key), getattr(new, key)
        if key != "levels" and old_value != new_value:
            raise SchemaError(
                f'column "{old.name}": {key} changes from {old_value!r} to {new_value!r}, so its '
                f"values would be encoded otherwise than the models have learnt. {_ADVICE}"
            )
    if old.kind != "categorical" or new.kind != "categorical":
        return ()
    _require_kept(old.levels, new.levels, f'column "{old.name}": level')
    levels = tuple(level for level in new.levels if level not in old.levels)
    for level, index in zip(levels, old.encode_values(levels), strict=True):
        if index != UNSEEN_INDEX and index < old.first_bucket_index:
            meaning = "a missing value" if index == MISSING_INDEX else old.describe_value(index)
            raise SchemaError(f'column "{old.name}": level "{level}" is already read as {meaning}')
    return levels


def describe_added_column(column: Column) -> str:
    if column.kind == "categorical" and column.extends:
        return f"add to column {column.extends!r} the levels {', '.join(map(repr, column.levels))}"
    source = "" if column.source == column.name else f", from {column.source!r}"
    return f"add the {column.kind} column {column.name!r}{source}"
