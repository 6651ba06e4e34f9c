"""Markdown tables of benchmark results."""

from collections import defaultdict
from collections.abc import Callable, Iterable, Mapping, Sequence
from statistics import mean
from typing import TypeVar

Item = TypeVar("Item")
Key = TypeVar("Key")


def group_items(items: Iterable[Item], get_key: Callable[[Item], Key]) -> dict[Key, list[Item]]:
    groups = defaultdict(list)
    for item in items:
        groups[get_key(item)].append(item)
    return dict(groups)


def format_number(value: float | None, decimal_count: int = 1) -> str:
    return "-" if value is None else f"{value:z.{decimal_count}f}"


def format_percentages(fractions: Iterable[float]) -> str:
    """Return the mean of the seeds' fractions in percent, with their range if there are several."""
    values = [100 * fraction for fraction in fractions]
    if len(values) < 2:
        return format_number(max(values, default=None))
    return f"{mean(values):z.1f} ({min(values):z.1f} to {max(values):z.1f})"


def format_table(header: Sequence[str], rows: Iterable[Sequence[str]]) -> str:
    lines = [header, ["---"] + ["---:"] * (len(header) - 1), *rows]
    return "\n".join(f"| {' | '.join(line)} |" for line in lines)


def format_section(title: str, rows: Sequence[Mapping[str, str]]) -> str:
    """Return a heading and a table whose columns are the keys of rows, or "" without rows."""
    header = list(dict.fromkeys(column for row in rows for column in row))
    table = format_table(header, ([row.get(column, "-") for column in header] for row in rows))
    return f"### {title}\n\n{table}\n\n" if rows else ""


def format_seed_columns(seeds: Sequence[Mapping[str, float]]) -> dict[str, str]:
    """Return format_percentages of each figure that any of seeds has."""
    names = dict.fromkeys(name for seed in seeds for name in seed)
    return {
        name: format_percentages(seed[name] for seed in seeds if name in seed) for name in names
    }
