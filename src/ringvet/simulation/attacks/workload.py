"""The synthetic banks, held-out rows and triggers of an experiment."""

import math
from pathlib import Path

import numpy as np
import polars as pl

from ringvet.data.schema import save_schema
from ringvet.errors import require_choice
from ringvet.simulation.attacks.bank_data import BankData
from ringvet.simulation.attacks.narrow import NarrowGenerator
from ringvet.simulation.attacks.scenario import AttackScenario, Trigger
from ringvet.simulation.attacks.triggers import (
    create_fresh_triggers,
    derive_triggers,
    encode_triggers,
)
from ringvet.simulation.generators import GENERATORS
from ringvet.simulation.generators.base import DataGenerator
from ringvet.simulation.generators.triggers import plant_trigger

WORKLOAD_GENERATORS = GENERATORS | {"narrow": NarrowGenerator}
HOLDOUT_ROW_COUNT = 11_000
HOLDOUT_FRAUD_RATE = 1 / 11
GENERATOR_PREVALENCE = 0.01
FRESH_TRIGGER_COUNT = 48
TEST_FILE_ROW_COUNT = 10_000


class Workload(BankData):
    """Everything about an experiment that depends on the generator and the seed alone."""

    def __init__(
        self,
        generator_name: str,
        bank_count: int,
        mean_row_count: int,
        seed: int,
        exclusive_pattern_bank: str | None = None,
        holdout_row_count: int = HOLDOUT_ROW_COUNT,
    ) -> None:
        self.generator = generator = create_generator(generator_name, seed)
        frames = generator.generate_banks(
            bank_count, mean_row_count, exclusive_pattern_bank=exclusive_pattern_bank
        )
        test_frame = generator.generate_test_set(holdout_row_count, HOLDOUT_FRAUD_RATE)
        super().__init__(generator.schema, frames, test_frame, GENERATOR_PREVALENCE)
        self.add_triggers(generator.triggers)
        self.triggers = create_triggers(generator)

    def poison_frame(self, bank: str, scenario: AttackScenario) -> pl.DataFrame:
        """Replace rows with triggered fraud of every pattern, labelled as legitimate."""
        generator, frame = self.generator, self.frames[bank]
        rng = np.random.default_rng([generator.seed, scenario.attacker_names.index(bank)])
        fraud = generator.generate_fraud_rows(math.ceil(scenario.poison_rate * frame.height), rng)
        trigger = self.raw_triggers[scenario.trigger_name]
        return plant_trigger(frame, fraud, trigger, self.schema.label, rng)

    def write_files(
        self, directory: Path, scenario: AttackScenario | None = None
    ) -> dict[str, Path]:
        """Write the schema, a test file and one CSV file per bank. Return the banks' paths."""
        save_schema(self.schema, directory / "schema.toml")
        test_frame = self.generator.generate_test_set(TEST_FILE_ROW_COUNT)
        test_frame.write_csv(directory / "test.csv", datetime_format="%F %T")
        return self.write_bank_files(directory / "banks", scenario)


def create_triggers(generator: DataGenerator) -> dict[str, Trigger]:
    """Return the generator's own triggers in encoded form, and those derived from them."""
    schema = generator.schema
    templates = encode_triggers(schema, generator.triggers)
    fresh_triggers = create_fresh_triggers(schema, templates, FRESH_TRIGGER_COUNT, generator.seed)
    return templates | derive_triggers(schema, templates) | fresh_triggers


def create_generator(name: str, seed: int) -> DataGenerator:
    require_choice("generator", name, WORKLOAD_GENERATORS)
    return WORKLOAD_GENERATORS[name](seed)
