"""What a column becomes, and the choices that the user made about it."""

from collections import Counter
from collections.abc import Mapping, Sequence
from dataclasses import dataclass
from enum import Enum

from ringvet.data.errors import SchemaError, quote_text
from ringvet.data.names import normalize_name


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
