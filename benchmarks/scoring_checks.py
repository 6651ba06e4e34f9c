"""Measures how often the scoring checks refuse or warn, on clean and on corrupted rows.

    python benchmarks/scoring_checks.py DIRECTORY SCHEMA [--help]

DIRECTORY holds banks/*.parquet and test.parquet. A bank's later rows are those of test.parquet with
its index in the column "bank" or, without that column, the last fifth of its own file. Files named
test-*.parquet, such as a generator's triggered or exclusive fraud, count as clean.
"""

import argparse
from collections import Counter, defaultdict
from collections.abc import Iterator
from itertools import combinations
from pathlib import Path

import numpy as np
import polars as pl

from ringvet.data.checks import check_batch
from ringvet.data.checks.profile import create_profile
from ringvet.data.checks.sampling import RowSampler
from ringvet.data.checks.statistics import BatchStatistics, compute_statistics
from ringvet.data.schema import Schema, load_schema

Case = tuple[str, str, pl.DataFrame]
SAMPLE_ROW_COUNTS = (1, 5, 20, 50, 200)
CORRUPTED_ROW_COUNTS = (50, 2000)
REPEAT_COUNT = 5
MAX_PAIR_COUNT = 30


def summarize_rows(frame: pl.DataFrame, schema: Schema) -> BatchStatistics:
    sampler = RowSampler()
    sampler.add_rows(frame.select(schema.source_names))
    return compute_statistics(sampler.sample, schema)


def iterate_clean_cases(
    frames: dict[str, pl.DataFrame], label: str, rng: np.random.Generator
) -> Iterator[Case]:
    for name, frame in frames.items():
        for suffix, rows in (("", frame), (", fraud only", frame.filter(pl.col(label) == 1))):
            if rows.is_empty() or (suffix and rows.height == frame.height):
                continue
            yield name + suffix, "all", rows
            for count in (count for count in SAMPLE_ROW_COUNTS if count < rows.height):
                kind = f"{name}{suffix}, samples"
                yield kind, f"first {count}", rows.head(count)
                for _ in range(REPEAT_COUNT - 1):
                    yield kind, str(count), rows[rng.choice(rows.height, count, replace=False)]


def iterate_corruptions(
    frame: pl.DataFrame, schema: Schema, rng: np.random.Generator
) -> Iterator[Case]:
    numeric = [column.name for column in schema.columns if column.kind == "numeric"]
    categorical = [column.name for column in schema.columns if column.kind == "categorical"]
    is_selected = pl.int_range(pl.len()) % 12 == 0
    for name in numeric:
        values = pl.col(name).cast(pl.Float64)
        for kind, expression in {
            "times 100": values * 100,
            "divided by 100": values / 100,
            "times 10": values * 10,
            "times 100 in 8%": pl.when(is_selected).then(values * 100).otherwise(values),
            "-999 in 8%": pl.when(is_selected).then(-999).otherwise(values),
            "999999 in 8%": pl.when(is_selected).then(999_999).otherwise(values),
            "all 0": values * 0,
            "0 in 92%": pl.when(is_selected).then(values).otherwise(0),
            "plus 10 standard deviations": values + 10 * values.std(),
        }.items():
            yield kind, name, frame.with_columns(expression.alias(name))
    for name in schema.source_names:
        yield "empty", name, frame.with_columns(pl.lit(None, frame[name].dtype).alias(name))
    for name in categorical:
        text = pl.col(name).cast(pl.String)
        yield "codes in a new format", name, frame.with_columns(text + "#1")
        alphabet, rotated = (
            "abcdefghijklmnopqrstuvwxyz0123456789",
            "nopqrstuvwxyzabcdefghijklm5678912340",
        )
        recoded = text.str.to_lowercase().str.replace_many(list(alphabet), list(rotated))
        yield "codes in the same format", name, frame.with_columns(recoded)
    for kind, names in (("numbers swapped", numeric), ("codes swapped", categorical)):
        for first, second in rng.permutation(list(combinations(names, 2)))[:MAX_PAIR_COUNT]:
            yield kind, f"{first} {second}", frame.rename({first: second, second: first})


def iterate_second_defects(
    cases: list[Case], schema: Schema, rng: np.random.Generator
) -> Iterator[Case]:
    """Add a minor defect to each case of another unit or a swap."""
    numeric = [column.name for column in schema.columns if column.kind == "numeric"]
    for kind, detail, frame in cases:
        other_names = [name for name in numeric if name not in detail.split()]
        if kind == "times 100":
            values = pl.when(pl.int_range(pl.len()) == 0).then(-999).otherwise(pl.col(detail))
            yield f"{kind}, and one -999", detail, frame.with_columns(values.alias(detail))
        elif kind == "numbers swapped" and other_names:
            name = rng.choice(other_names)
            changed = frame.with_columns(pl.col(name).cast(pl.Float64) * 3)
            yield f"{kind}, and a third times 3", f"{detail} {name}", changed


def main() -> None:
    parser = argparse.ArgumentParser()
    parser.add_argument("directory", type=Path)
    parser.add_argument("schema", type=Path)
    parser.add_argument("--schema-only", action="store_true", help="As for a version 1 export.")
    parser.add_argument("--no-fraud", action="store_true", help="As for a bank without fraud.")
    parser.add_argument("--seed", type=int, default=0)
    parser.add_argument("--verbose", action="store_true", help="List each unexpected outcome.")
    arguments = parser.parse_args()
    schema, rng = load_schema(arguments.schema), np.random.default_rng(arguments.seed)
    test = pl.read_parquet(arguments.directory / "test.parquet")
    outcomes: dict[str, Counter[str]] = defaultdict(Counter)
    for index, path in enumerate(sorted(arguments.directory.glob("banks/*.parquet"))):
        training = pl.read_parquet(path)
        if "bank" in test.columns:
            later = test.filter(bank=index)
        else:
            boundary = training.height * 4 // 5
            training, later = training[:boundary], training[boundary:]
        if arguments.no_fraud:
            training = training.filter(pl.col(schema.label) == 0)
        classes = (training.filter(pl.col(schema.label) == label) for label in (0, 1))
        profile = create_profile(*(summarize_rows(rows, schema) for rows in classes))
        clean_frames = {"training file": training, "later rows": later, "all banks": test}
        for other_path in sorted(arguments.directory.glob("test-*.parquet")):
            clean_frames[other_path.stem] = pl.read_parquet(other_path)
        cases = [
            (True, kind, detail, summarize_rows(frame, schema))
            for kind, detail, frame in iterate_clean_cases(clean_frames, schema.label, rng)
        ]
        for count in CORRUPTED_ROW_COUNTS:
            rows = later.sample(min(count, later.height), seed=arguments.seed)
            clean_columns = summarize_rows(rows, schema).columns
            corruptions = list(iterate_corruptions(rows, schema, rng))
            second_defects = iterate_second_defects(corruptions, schema, rng.spawn(1)[0])
            for kind, detail, frame in (*corruptions, *second_defects):
                changed = tuple(item for item in schema.columns if item.source in detail.split())
                changed_schema = schema.model_copy(update={"columns": changed})
                columns = clean_columns | compute_statistics(frame, changed_schema).columns
                statistics = BatchStatistics(rows.height, columns)
                cases.append((False, f"{kind}, up to {count} rows", detail, statistics))
        for is_clean, kind, detail, statistics in cases:
            findings = check_batch(statistics, None if arguments.schema_only else profile)
            outcome = "silent" if not findings else "refused" if findings[0].is_error else "warned"
            outcomes[kind][outcome] += 1
            if arguments.verbose and outcome != ("silent" if is_clean else "refused"):
                messages = [finding.message for finding in findings]
                print("#", outcome, kind, detail, path.stem, *messages, sep=" | ")
    print("| Rows | Files | Refused | Warned |\n|---|---:|---:|---:|")
    for kind, counts in outcomes.items():
        print(f"| {kind} | {counts.total()} | {counts['refused']} | {counts['warned']} |")


if __name__ == "__main__":
    main()
