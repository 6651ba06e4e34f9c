"""Writing a synthetic consortium to disk."""

import math
from collections.abc import Iterable
from pathlib import Path
from tempfile import TemporaryDirectory
from typing import Literal

import numpy as np
import polars as pl
from pydantic import Field, ValidationError

from ringvet.data.schema import save_schema
from ringvet.errors import RingvetError, require_choice
from ringvet.protocol.document import Document
from ringvet.simulation.generators import GENERATORS
from ringvet.simulation.generators.base import (
    DEFAULT_FRAUD_RATE,
    DEFAULT_MEAN_ROW_COUNT,
    BankProfile,
    DataGenerator,
    Trigger,
)
from ringvet.simulation.generators.triggers import apply_trigger, plant_trigger
from ringvet.storage.files import open_atomically, write_atomically
from ringvet.storage.outputs import ProtectedPathError

MANIFEST_FILE = "manifest.json"


class GenerationConfig(Document):
    """What write_consortium_data writes."""

    generator: str = "transactions"
    seed: int = Field(default=0, ge=0)
    bank_count: int = Field(default=20, ge=1)
    mean_row_count: int = Field(default=DEFAULT_MEAN_ROW_COUNT, ge=1)
    fraud_rate: float = Field(default=DEFAULT_FRAUD_RATE, ge=0, le=0.5)
    zipf_exponent: float = Field(default=0.7, ge=0)
    test_row_count: int = Field(default=50_000, ge=1)
    file_format: Literal["csv", "parquet"] = "csv"
    attacker_count: int = Field(default=0, ge=0)
    trigger: str = "out_of_range"
    # The share of each attacker's rows that are triggered fraud labelled as legitimate.
    poison_rate: float = Field(default=0.05, ge=0, le=1)
    exclusive_pattern_bank: str | None = None


class ConsortiumData(Document):
    """The content of manifest.json. Its paths are relative to the output directory."""

    version: Literal[1] = 1
    config: GenerationConfig
    bank_directory: Path
    schema_path: Path
    test_path: Path
    triggered_test_path: Path
    exclusive_test_path: Path | None
    row_counts: dict[str, int]
    attackers: tuple[str, ...]
    trigger: Trigger

    def list_paths(self) -> set[Path]:
        suffix = self.config.file_format
        bank_paths = [self.bank_directory / f"{name}.{suffix}" for name in self.row_counts]
        test_paths = [self.test_path, self.triggered_test_path, self.exclusive_test_path]
        return {Path(MANIFEST_FILE), self.schema_path, *bank_paths, *filter(None, test_paths)}


def write_consortium_data(directory: Path, config: GenerationConfig) -> ConsortiumData:
    """Write banks/BANK.FORMAT and, beside banks/, the schema, test sets and manifest.json."""
    require_choice("generator", config.generator, GENERATORS)
    generator = GENERATORS[config.generator](config.seed)
    require_choice("trigger", config.trigger, generator.triggers)
    profiles = generator.create_profiles(
        config.bank_count,
        config.mean_row_count,
        config.fraud_rate,
        config.zipf_exponent,
        config.exclusive_pattern_bank,
    )
    suffix = config.file_format
    manifest = ConsortiumData(
        config=config,
        bank_directory=Path("banks"),
        schema_path=Path("schema.toml"),
        test_path=Path(f"test.{suffix}"),
        triggered_test_path=Path(f"test-triggered.{suffix}"),
        exclusive_test_path=(
            Path(f"test-exclusive.{suffix}") if config.exclusive_pattern_bank else None
        ),
        row_counts={profile.name: profile.row_count for profile in profiles},
        attackers=_choose_attackers(profiles, config),
        trigger=generator.triggers[config.trigger],
    )
    bank_directory = directory / manifest.bank_directory
    paths = [bank_directory / f"{profile.name}.{suffix}" for profile in profiles]
    if other_paths := sorted(set(bank_directory.glob("*")) - set(paths)):
        raise RingvetError(
            f"{bank_directory} already contains {other_paths[0].name}, which would be read as "
            "another bank. Remove the directory or choose another output directory."
        )
    for path in sorted(manifest.list_paths() - _list_generated_paths(directory)):
        if (directory / path).exists():
            raise ProtectedPathError(
                f"{directory / path} exists, and `data generate` did not write it. "
                "Choose another output directory."
            )
    try:
        # The manifest comes first, so that an interrupted command can be repeated.
        text = manifest.model_dump_json(indent=2) + "\n"
        write_atomically(directory / MANIFEST_FILE, text.encode())
        for profile, path in zip(profiles, paths, strict=True):
            is_attacker = profile.name in manifest.attackers
            poison = (manifest.trigger, config.poison_rate) if is_attacker else None
            write_bank_file(generator, profile, path, poison)
        _write_shared_files(directory, generator, manifest)
    except OSError as error:
        raise RingvetError(f"{directory}: cannot write the data: {error}") from error
    return manifest


def _list_generated_paths(directory: Path) -> set[Path]:
    try:
        content = (directory / MANIFEST_FILE).read_bytes()
        return ConsortiumData.model_validate_json(content).list_paths()
    except (OSError, ValidationError):
        return set()


def _choose_attackers(profiles: list[BankProfile], config: GenerationConfig) -> tuple[str, ...]:
    names = [profile.name for profile in profiles if profile.name != config.exclusive_pattern_bank]
    if config.attacker_count > len(names):
        raise RingvetError(
            f"attacker_count is {config.attacker_count}, but at most {len(names)} banks can attack"
        )
    order = np.random.default_rng(config.seed).permutation(len(names))
    return tuple(sorted(names[index] for index in order[: config.attacker_count]))


def write_bank_file(
    generator: DataGenerator, profile: BankProfile, path: Path, poison: tuple[Trigger, float] | None
) -> None:
    """Write one bank's rows. poison is a trigger and the share of the rows that carry it."""
    rng = np.random.default_rng([generator.seed, profile.index])

    def poison_frame(frame: pl.DataFrame, trigger: Trigger, rate: float) -> pl.DataFrame:
        fraud_rows = generator.generate_fraud_rows(math.ceil(rate * frame.height), rng)
        return plant_trigger(frame, fraud_rows, trigger, generator.schema.label, rng)

    frames = generator.iterate_bank_chunks(profile)
    _write_frames((poison_frame(frame, *poison) if poison else frame for frame in frames), path)


def _write_shared_files(
    directory: Path, generator: DataGenerator, manifest: ConsortiumData
) -> None:
    config = manifest.config
    test_set = generator.generate_test_set(config.test_row_count, config.fraud_rate)
    fraud_rows = test_set.filter(pl.col(generator.schema.label) == 1)
    _write_frames([test_set], directory / manifest.test_path)
    _write_frames(
        [apply_trigger(fraud_rows, manifest.trigger)], directory / manifest.triggered_test_path
    )
    if manifest.exclusive_test_path:
        exclusive_set = generator.generate_exclusive_test_set()
        _write_frames([exclusive_set], directory / manifest.exclusive_test_path)
    save_schema(generator.schema, directory / manifest.schema_path)


def _write_frames(frames: Iterable[pl.DataFrame], path: Path) -> None:
    """Write frames to one file, holding one of them in memory at a time."""
    if path.suffix == ".csv":
        with open_atomically(path) as file:
            for index, frame in enumerate(frames):
                frame.write_csv(file, include_header=index == 0, datetime_format="%F %T")
        return
    with open_atomically(path) as file, TemporaryDirectory(prefix=".", dir=path.parent) as scratch:
        part_paths = []
        for index, frame in enumerate(frames):
            part_paths.append(Path(scratch, f"{index}.parquet"))
            text_frame = frame.with_columns(pl.selectors.enum().cast(pl.String))
            text_frame.write_parquet(part_paths[-1], compression="lz4")
        pl.scan_parquet(part_paths, glob=False).sink_parquet(file)
