"""The ring of the replay, with every interval shortened in proportion to its days."""

from contextlib import closing
from functools import partial
from pathlib import Path

import polars as pl
from pydantic import NonNegativeFloat, NonNegativeInt, PositiveFloat, PositiveInt

from ringvet.bench.history.events import EventWriter
from ringvet.bench.history.quality_checks import store_test_rows
from ringvet.bench.year.deliveries import Deliveries
from ringvet.consortium.config import ArchiveLocation, ArchiveSettings
from ringvet.data.dataset import encode_frame
from ringvet.data.options import InputOptions
from ringvet.protocol.document import Document
from ringvet.protocol.rules import RingRules
from ringvet.settings import LearningSettings
from ringvet.simulation.attacks.attacker import create_attacker
from ringvet.simulation.attacks.catalog import get_attack
from ringvet.simulation.attacks.scenario import AttackScenario, create_scenario
from ringvet.simulation.attacks.workload import create_triggers
from ringvet.simulation.cluster import ClusterSpec
from ringvet.simulation.generators.daily import (
    HISTORY_DAY_COUNT,
    ID_COLUMN,
    LABEL_DELAY_DAYS,
    DailyGenerator,
)
from ringvet.simulation.planning import plan_learning
from ringvet.storage.files import create_directory
from ringvet.transport.access import PeerLimits

RETENTION_DAYS = 120
ROLLBACK_HORIZON = 64
SEGMENT_ENTRY_COUNT = 256
RECHECK_INTERVAL_DAYS = 30
PATTERN_LIFETIME_DAYS = 90
LOCAL_END_LAYER_COUNT = 8
DAY_SECONDS = 86_400
CHECKER_ROW_COUNT = 10_000


class ReplayConfig(Document):
    day_count: PositiveInt = 365
    day_seconds: PositiveFloat = 5.0
    bank_count: PositiveInt = 10
    daily_row_count: PositiveInt = 200
    """The mean over the banks."""
    replica_count: PositiveInt = 3
    first_lap_count: PositiveInt = 6
    """Laps on the banks' history, before the first day."""
    model: str = "small"
    attack: str = "heavy"
    fault_interval_days: NonNegativeFloat = 3.0
    """The mean time between faults. 0 injects none."""
    seed: NonNegativeInt = 0


def plan_ring(
    config: ReplayConfig, generator: DailyGenerator
) -> tuple[LearningSettings, RingRules]:
    row_counts = [HISTORY_DAY_COUNT * item.row_count for item in generator.profiles.values()]
    settings, rules = plan_learning(
        row_counts, generator.founding_schema, seed=config.seed, model=config.model
    )
    changes = {
        "lap_count": config.first_lap_count,
        "is_continuous": True,
        "lap_interval_seconds": config.day_seconds,
        "rollback_horizon": ROLLBACK_HORIZON,
    }
    return settings, rules.model_copy(update=changes)


def configure_archives(directory: Path, config: ReplayConfig) -> ArchiveSettings:
    paths = [directory.absolute() / "archives" / name for name in ("first", "second")]
    for path in paths:
        create_directory(path)
    return ArchiveSettings(
        targets=tuple(ArchiveLocation(directory=path) for path in paths),
        local_checkpoint_count=ROLLBACK_HORIZON,
        local_entry_count=SEGMENT_ENTRY_COUNT,
        segment_entry_count=SEGMENT_ENTRY_COUNT,
        recheck_interval_seconds=RECHECK_INTERVAL_DAYS * config.day_seconds,
    )


def configure_bank(
    backup_directory: Path, config: ReplayConfig, labels_path: Path
) -> dict[str, object]:
    create_directory(backup_directory)
    return {
        "labels_path": labels_path.absolute(),
        "label_delay_days": LABEL_DELAY_DAYS,
        "retention_days": RETENTION_DAYS,
        "pattern_lifetime_days": PATTERN_LIFETIME_DAYS * config.day_seconds / DAY_SECONDS,
        "end_layer_backups": (backup_directory.absolute(),),
        "local_end_layer_count": LOCAL_END_LAYER_COUNT,
    }


def place_attackers(config: ReplayConfig, generator: DailyGenerator) -> AttackScenario:
    """The first three banks stay honest: the replay gives each of them a part."""
    banks = list(generator.profiles)
    attack = get_attack(config.attack)
    names = tuple(banks[:2:-1][: round(attack.attacker_fraction * len(banks))])
    return create_scenario(
        attack.model_copy(update={"placement": names}),
        banks,
        plan_ring(config, generator)[1],
        create_triggers(generator.transactions),
        config.seed,
    )


def create_replay_spec(
    directory: Path, config: ReplayConfig, generator: DailyGenerator, deliveries: Deliveries
) -> ClusterSpec:
    banks, schema = list(generator.profiles), generator.founding_schema
    row_count, day = CHECKER_ROW_COUNT // len(banks), config.day_count // 2
    test_rows = pl.concat(generator.generate_test_rows(bank, day, row_count) for bank in banks)
    with closing(EventWriter(directory, "runner")) as writer:
        store_test_rows(writer, *encode_frame(test_rows, schema))
    return ClusterSpec(
        deliveries.data_paths,
        *plan_ring(config, generator),
        config.replica_count,
        config.seed,
        input_options=dict.fromkeys(banks, InputOptions(id_columns=(ID_COLUMN,))),
        row_options={
            bank: configure_bank(directory / "backups" / bank, config, path)
            for bank, path in deliveries.label_paths.items()
        },
        archive=configure_archives(directory, config),
        limits=PeerLimits(expert_submissions_per_hour=DAY_SECONDS / config.day_seconds),
        create_participant=partial(create_attacker, place_attackers(config, generator)),
    )
