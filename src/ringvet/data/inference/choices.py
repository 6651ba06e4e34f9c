"""What a column becomes, and the choices that the user made about it."""

from collections import Counter
from collections.abc import Mapping, Sequence
from dataclasses import dataclass
from enum import Enum
from typing import Final

from ringvet.data.columns import CategoricalColumn
from ringvet.data.errors import SchemaError, quote_text
from ringvet.data.names import CodeType, normalize_name
from ringvet.data.options import InputOptions
from ringvet.data.parsing.codes import CodeConverter
from ringvet.data.parsing.converter import Converter
from ringvet.data.parsing.numbers import NumberConverter
from ringvet.data.parsing.timestamps import TimeConverter

SCHEMA_VERSION: Final = 5


class Kind(Enum):
    """Each value is the flag that selects the kind."""

    NUMERIC = "--numeric"
    CATEGORICAL = "--categorical"
    TIMESTAMP = "--time"


@dataclass(frozen=True)
class Omission:
    """Why a column is not a feature, and the flag that makes it one."""

    reason: str
    flag: str | None = None

    def describe(self, name: str) -> str:
        advice = f" To include it, use {self.flag}." if self.flag else ""
        return f"Left out {quote_text(name)}: {self.reason}.{advice}"


def create_converter(
    name: str, kind: Kind, code_type: CodeType | None, options: InputOptions
) -> Converter:
    """Return the converter of a column that is in no schema yet. Times stay as written."""
    if kind is Kind.CATEGORICAL:
        column = CategoricalColumn(name=name, code_type=code_type)
        return CodeConverter(column, options, SCHEMA_VERSION)
    return (NumberConverter if kind is Kind.NUMERIC else TimeConverter)(name, options)


def collect_choices(
    label: str, groups: Mapping[Kind | Omission, Sequence[str]], shared: Sequence[str]
) -> dict[str, Kind | Omission]:
    """Return the choice for each normalized name in groups; refuse contradictory choices."""
    keys = [key for names in groups.values() for key in set(map(normalize_name, names))]
    [(key, count)] = Counter([*keys, normalize_name(label)]).most_common(1)
    if count > 1:
        raise SchemaError(
            f'column "{key}" is named by more than one of --label, --categorical, --numeric, '
            "--time and --exclude."
        )
    choices = {normalize_name(name): choice for choice, names in groups.items() for name in names}
    for key in map(normalize_name, shared):
        if key == normalize_name(label) or isinstance(choices.get(key), Omission):
            raise SchemaError(f'column "{key}" is named by --share and by --label or --exclude.')
    return choices
