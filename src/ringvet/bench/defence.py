"""The matrix of attacks and policies of the defence benchmark."""

import itertools
from collections.abc import Sequence
from pathlib import Path

from ringvet.bench.defence_exclusive import EXCLUSIVE_PATTERN, run_exclusive_pattern
from ringvet.bench.jobs import Job
from ringvet.consortium.settings import DEPLOYED_POLICY
from ringvet.simulation.attacks.catalog import NO_ATTACK, get_attack
from ringvet.simulation.attacks.experiment import Experiment, run_experiment
from ringvet.simulation.attacks.late_flag import LATE_FLAG_ATTACK, LateFlagResult, run_late_flag

ATTACK_KIND = "attack"
SPECIAL_CASES = {attack.name: attack for attack in (LATE_FLAG_ATTACK, EXCLUSIVE_PATTERN)}
"""Cases that are named like attacks, but have their own measurements."""


def list_defence_jobs(
    rings: Sequence[Experiment], attack_names: Sequence[str], policies: Sequence[str]
) -> list[Job]:
    """Return every combination, and the attacker-free run of each ring and policy.

    The policies that exist for comparison score with the backbone alone.
    """
    attacks = [SPECIAL_CASES.get(name) or get_attack(name) for name in attack_names]
    if set(attack_names) - set(SPECIAL_CASES) and NO_ATTACK not in attacks:
        attacks.insert(0, NO_ATTACK)
    jobs = []
    for attack, policy, ring in itertools.product(attacks, policies, rings):
        use_ensemble = ring.use_ensemble and policy == DEPLOYED_POLICY
        fields = {"attack": attack, "policy": policy, "use_ensemble": use_ensemble}
        experiment = ring.model_copy(update=fields)
        if attack == EXCLUSIVE_PATTERN:
            jobs.append(Job(attack.name, experiment, run_exclusive_pattern))
        elif attack == LATE_FLAG_ATTACK:
            in_process = experiment.model_copy(update={"use_cluster": False})
            jobs.append(Job(attack.name, in_process, _run_late_flag, is_divisible=False))
        else:
            jobs.append(Job(ATTACK_KIND, experiment, run_experiment))
    return jobs


def _run_late_flag(experiment: Experiment, cache_directory: Path | None) -> LateFlagResult:
    return run_late_flag(experiment)
