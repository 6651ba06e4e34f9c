"""Writes a ring whose backup omits turns and releases. See ../README.md."""

import asyncio
import shutil
import sys
from contextlib import chdir
from dataclasses import replace
from datetime import timedelta
from pathlib import Path
from tempfile import TemporaryDirectory

from ringvet.replica.candidates import CandidateBuilder
from ringvet.simulation.history.recorder import wrap_attribute
from runs import write_archive
from tests.live_cluster import run_as_operator, wait_for
from tests.stored_archives import extract_archive

from ringvet.consortium import authority, issuer
from ringvet.consortium.connection import fetch_state
from ringvet.consortium.settings import override_settings
from ringvet.data.schema import load_schema
from ringvet.replica.recovery.operations import create_backup
from ringvet.simulation.cluster import LocalCluster
from ringvet.simulation.planning import find_bank_files, plan_simulation

VALIDITY = timedelta(days=60 * 365)
LAP_COUNT = 4
SETTINGS = """\
[rules]
release_interval_turns = 2

[training]
min_step_count = 4
max_step_count = 4

[vetting]
calibration_turn_count = 2
quality_tolerance = 2.0
audit_miss_rate = 2.0
audit_drift_miss_rate = 2.0
strict_audit_miss_rate = 2.0
strict_audit_drift_miss_rate = 2.0
"""


def delay_releases(role, name):
    """Seal each release during the vote on a turn, which otherwise happens by chance."""

    @wrap_attribute(CandidateBuilder, "derive")
    async def derive(original, builder, state, *arguments):
        candidate = await original(builder, state, *arguments)
        while not (state.is_audit_awaited() or (state.attempt and state.attempt.candidate)):
            await asyncio.sleep(0.001)
        return candidate


def create_ring(directory, inputs):
    """Train, back up, and return whether the backup omits a turn and a release."""
    schema = load_schema(inputs / "schema.toml")
    spec = plan_simulation(find_bank_files(inputs / "banks"), schema, replica_count=1, model="tiny")
    (inputs / "settings.toml").write_text(SETTINGS)
    settings, rules = override_settings(spec.settings, spec.rules, inputs / "settings.toml")
    rules = rules.model_copy(update={"lap_count": LAP_COUNT})
    spec = replace(spec, settings=settings, rules=rules, process_initializer=delay_releases)
    with LocalCluster(directory, spec) as cluster:
        wait_for(cluster, "complete")
        run_as_operator(cluster, "consortium", "pause")
        state = fetch_state(cluster.operator_config)
    stored = create_backup(
        cluster.replica_configs["replica-0"], directory / "backup"
    ).object_digests
    releases = [item.id for item in state.checkpoints.values() if item.kind == "release"]
    return all(
        any(state.checkpoints[item].delta_digest not in stored for item in checkpoint_ids)
        for checkpoint_ids in (state.list_updates(), releases)
    )


def write_ring(output_directory):
    create_builder = issuer.create_builder
    issuer.create_builder = lambda name, key, _: create_builder(name, key, VALIDITY)
    authority.create_builder, issuer.MAX_CLOCK_SKEW = issuer.create_builder, timedelta(days=3650)
    with TemporaryDirectory() as name, chdir(name):
        inputs, directory = extract_archive("inputs", Path(name)), Path("incomplete-backup")
        while not create_ring(directory, inputs):
            shutil.rmtree(directory)
        for pattern in ("**/*.toml", "**/log.jsonl", "processes.json"):
            for path in directory.glob(pattern):
                path.unlink()
        for pattern in ("banks/*/state", "training-slots", "operator/authority"):
            for path in directory.glob(pattern):
                shutil.rmtree(path)
        write_archive(directory.name, output_directory)


if __name__ == "__main__":
    write_ring(Path(sys.argv[1]).absolute())
