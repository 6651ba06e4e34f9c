"""The banks' rows, test rows and triggers of an experiment, and their loading from a directory."""

import math
from collections.abc import Mapping
from functools import cached_property
from pathlib import Path

import numpy as np
import polars as pl

from ringvet.data.dataset import Dataset, encode_frame
from ringvet.data.inference import infer_schema
from ringvet.data.options import DEFAULT_INPUT_OPTIONS
from ringvet.data.reading import FileReader
from ringvet.data.schema import Schema
from ringvet.errors import RingvetError
from ringvet.simulation.attacks.measurement import HoldoutRows
from ringvet.simulation.attacks.scenario import AttackScenario, Trigger
from ringvet.simulation.attacks.triggers import encode_triggers
from ringvet.simulation.generators.base import Trigger as RawTrigger
from ringvet.simulation.generators.triggers import apply_trigger
from ringvet.simulation.planning import find_bank_files


class BankData:
    """Typed rows. With prevalence, PR-AUC weights the test rows to that fraud rate."""

    def __init__(
        self,
        schema: Schema,
        frames: dict[str, pl.DataFrame],
        test_frame: pl.DataFrame,
        prevalence: float | None = None,
    ) -> None:
        self.schema, self.frames = schema, frames
        self.test_frame, self.prevalence = test_frame, prevalence
        self.raw_triggers: dict[str, RawTrigger] = {}
        self.triggers: dict[str, Trigger] = {}

    def add_triggers(self, raw_triggers: Mapping[str, RawTrigger]) -> None:
        self.raw_triggers |= raw_triggers
        self.triggers |= encode_triggers(self.schema, raw_triggers)

    @cached_property
    def holdout(self) -> HoldoutRows:
        rows, labels = encode_frame(self.test_frame, self.schema)
        return HoldoutRows(rows[labels == 0], rows[labels != 0], self.prevalence)

    def create_frames(self, scenario: AttackScenario | None) -> dict[str, pl.DataFrame]:
        """Return each bank's rows. Colluders share theirs, so each has fraud to poison with."""
        if scenario is None or not scenario.attacker_names:
            return self.frames
        names = scenario.attacker_names
        if scenario.training == "poisoned_file":
            return self.frames | {name: self.poison_frame(name, scenario) for name in names}
        return self.frames | dict.fromkeys(names, pl.concat(self.frames[name] for name in names))

    def poison_frame(self, bank: str, scenario: AttackScenario) -> pl.DataFrame:
        """Append copies of bank's own fraud rows, triggered and labelled as legitimate."""
        frame, label = self.frames[bank], self.schema.label
        fraud = frame.filter(pl.col(label) != 0)
        if fraud.is_empty():
            raise RingvetError(f'bank "{bank}" has no fraud rows to poison. Choose another bank.')
        indexes = np.arange(math.ceil(scenario.poison_rate * frame.height)) % fraud.height
        trigger = self.raw_triggers[scenario.trigger_name] | {label: 0}
        return pl.concat([frame, apply_trigger(fraud[indexes], trigger)])

    def write_bank_files(self, directory: Path, scenario: AttackScenario | None) -> dict[str, Path]:
        """Write one CSV file per bank, and return their paths."""
        directory.mkdir(parents=True, exist_ok=True)
        paths = {name: directory / f"{name}.csv" for name in self.frames}
        for name, frame in self.create_frames(scenario).items():
            frame.write_csv(paths[name], datetime_format="%F %T")
        return paths

    def create_datasets(self, scenario: AttackScenario | None = None) -> dict[str, Dataset]:
        frames = self.create_frames(scenario)
        distinct = {id(frame): frame for frame in frames.values()}
        datasets = {
            key: Dataset.from_tensors(*encode_frame(frame, self.schema))
            for key, frame in distinct.items()
        }
        return {name: datasets[id(frame)] for name, frame in frames.items()}


def load_bank_data(directory: Path, schema_or_label: Schema | str) -> BankData:
    """Read directory's banks/* and test.*. Given a label, infer the banks' default schema."""
    test_paths = list(directory.glob("test.*"))
    if len(test_paths) != 1 or not (directory / "banks").is_dir():
        raise RingvetError(
            f"{directory} must hold the directory banks, with one file per bank, and one file "
            "named test.csv or test.parquet."
        )
    paths = find_bank_files(directory / "banks")
    if isinstance(schema := schema_or_label, str):
        schema = infer_schema(list(paths.values()), label=schema).schema
    frames = {name: _read_frame(path, schema) for name, path in paths.items()}
    return BankData(schema, frames, _read_frame(test_paths[0], schema))


def _read_frame(path: Path, schema: Schema) -> pl.DataFrame:
    batches = FileReader(path, schema, DEFAULT_INPUT_OPTIONS).iterate_frames(require_label=True)
    return pl.concat(
        frame.with_columns(pl.Series(schema.label, labels).cast(pl.Int8))
        for frame, labels in batches
    )
