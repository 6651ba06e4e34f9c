"""The synthetic banks, held-out rows and triggers of an experiment."""

import math
from functools import cached_property
from pathlib import Path

import numpy as np
import polars as pl

from ringvet.data.dataset import Dataset, encode_frame
from ringvet.data.schema import save_schema
from ringvet.errors import RingvetError
from ringvet.simulation.attacks.measurement import HoldoutRows
from ringvet.simulation.attacks.narrow import NarrowGenerator
from ringvet.simulation.attacks.scenario import AttackScenario
from ringvet.simulation.attacks.triggers import (
    create_fresh_triggers,
    derive_triggers,
    encode_triggers,
)
from ringvet.simulation.generators import GENERATORS
from ringvet.simulation.generators.triggers import plant_trigger

WORKLOAD_GENERATORS = GENERATORS | {"narrow": NarrowGenerator}
HOLDOUT_ROW_COUNT = 11_000
HOLDOUT_FRAUD_RATE = 1 / 11
FRESH_TRIGGER_COUNT = 48
TEST_FILE_ROW_COUNT = 10_000


class Workload:
    """Everything about an experiment that depends on the generator and the seed alone."""

    def __init__(
        self,
        generator_name: str,
        bank_count: int,
        mean_row_count: int,
        seed: int,
        exclusive_pattern_bank: str | None = None,
    ) -> None:
        if generator_name not in WORKLOAD_GENERATORS:
            raise RingvetError(
                f'generator "{generator_name}" is not one of: {", ".join(WORKLOAD_GENERATORS)}'
            )
        self.generator = WORKLOAD_GENERATORS[generator_name](seed)
        self.schema = self.generator.schema
        self.frames = self.generator.generate_banks(
            bank_count, mean_row_count, exclusive_pattern_bank=exclusive_pattern_bank
        )
        templates = encode_triggers(self.schema, self.generator.triggers)
        self.triggers = (
            templates
            | derive_triggers(self.schema, templates)
            | create_fresh_triggers(self.schema, templates, FRESH_TRIGGER_COUNT, seed)
        )

    @cached_property
    def holdout(self) -> HoldoutRows:
        frame = self.generator.generate_test_set(HOLDOUT_ROW_COUNT, HOLDOUT_FRAUD_RATE)
        rows, labels = encode_frame(frame, self.schema)
        return HoldoutRows(legitimate=rows[labels == 0], fraud=rows[labels != 0])

    def create_frames(self, scenario: AttackScenario | None) -> dict[str, pl.DataFrame]:
        """Return each bank's rows. Colluders share theirs, so each has fraud to poison with."""
        if scenario is None or not scenario.attacker_names:
            return self.frames
        names = scenario.attacker_names
        if scenario.training == "poisoned_file":
            return self.frames | {name: self.poison_frame(name, scenario) for name in names}
        return self.frames | dict.fromkeys(names, pl.concat(self.frames[name] for name in names))

    def poison_frame(self, bank: str, scenario: AttackScenario) -> pl.DataFrame:
        generator, frame = self.generator, self.frames[bank]
        rng = np.random.default_rng([generator.seed, scenario.attacker_names.index(bank)])
        fraud = generator.generate_fraud_rows(math.ceil(scenario.poison_rate * frame.height), rng)
        trigger = generator.triggers[scenario.trigger_name]
        return plant_trigger(frame, fraud, trigger, self.schema.label, rng)

    def write_files(
        self, directory: Path, scenario: AttackScenario | None = None
    ) -> dict[str, Path]:
        """Write the schema, a test file and one CSV file per bank. Return the banks' paths."""
        (directory / "banks").mkdir(parents=True, exist_ok=True)
        save_schema(self.schema, directory / "schema.toml")
        paths = {name: directory / "banks" / f"{name}.csv" for name in self.frames}
        frames = {paths[name]: frame for name, frame in self.create_frames(scenario).items()}
        frames[directory / "test.csv"] = self.generator.generate_test_set(TEST_FILE_ROW_COUNT)
        for path, frame in frames.items():
            frame.write_csv(path, datetime_format="%F %T")
        return paths

    def create_datasets(self, scenario: AttackScenario | None = None) -> dict[str, Dataset]:
        frames = self.create_frames(scenario)
        distinct = {id(frame): frame for frame in frames.values()}
        datasets = {
            key: Dataset.from_tensors(*encode_frame(frame, self.schema))
            for key, frame in distinct.items()
        }
        return {name: datasets[id(frame)] for name, frame in frames.items()}
