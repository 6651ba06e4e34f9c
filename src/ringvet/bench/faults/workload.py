"""The ring that fault tests and benchmarks run: short turns of the tiny model, with attackers."""

from contextlib import closing
from functools import partial
from pathlib import Path

import torch

from ringvet.bench.history.events import EventWriter
from ringvet.bench.history.quality_checks import store_test_rows
from ringvet.consortium.kits import CHARTER_FILE
from ringvet.model.config import MODEL_PRESETS
from ringvet.model.schedule import TrainingConfig
from ringvet.protocol.rules import RingRules
from ringvet.settings import LearningSettings, TurnKind
from ringvet.simulation.attacks.attacker import create_attacker
from ringvet.simulation.attacks.catalog import get_attack
from ringvet.simulation.attacks.scenario import create_scenario
from ringvet.simulation.attacks.workload import Workload
from ringvet.simulation.cluster import ClusterSpec
from ringvet.simulation.run import RunError
from ringvet.simulation.run_directory import claim_run_directory

MEAN_ROW_COUNT = 2000
STEP_COUNT = 4
# Short enough that the state evicts checkpoints within a test, as it does in a long deployment.
ROLLBACK_HORIZON = 64


def create_workload_spec(
    directory: Path,
    bank_count: int = 11,
    replica_count: int = 3,
    seed: int = 0,
    attack_name: str = "heavy",
    release_interval_turns: int = 8,
    generator_name: str = "transactions",
    turn_kind: TurnKind = "split",
) -> ClusterSpec:
    """Write the banks' files under directory, and return an open-ended ring that trains on them.

    11 banks are the fewest in which some sit idle and a panel outnumbers the committee.
    """
    if (directory / CHARTER_FILE).exists():
        raise RunError(f"{directory} already holds a run. Choose another --output.")
    claim_run_directory(directory, ["data"])
    workload = Workload(generator_name, bank_count, MEAN_ROW_COUNT, seed)
    rules = RingRules(
        order_seed=seed,
        release_interval_turns=release_interval_turns,
        rollback_horizon=ROLLBACK_HORIZON,
    )
    attack = get_attack(attack_name)
    scenario = create_scenario(attack, list(workload.frames), rules, workload.triggers, seed)
    bank_files = workload.write_files(directory / "data", scenario)
    holdout = workload.holdout
    rows = torch.cat([holdout.fraud, holdout.legitimate])
    with closing(EventWriter(directory, "runner")) as writer:
        store_test_rows(writer, rows, torch.arange(len(rows)) < len(holdout.fraud))
    training = TrainingConfig(min_step_count=STEP_COUNT, max_step_count=STEP_COUNT)
    settings = LearningSettings(
        data_schema=workload.schema,
        model=MODEL_PRESETS["tiny"],
        training=training,
        turn_kind=turn_kind,
    )
    return ClusterSpec(
        bank_files,
        settings,
        rules,
        replica_count,
        seed,
        create_participant=partial(create_attacker, scenario),
    )
