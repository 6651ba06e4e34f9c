"""The tables of the floor benchmark."""

from collections.abc import Sequence
from pathlib import Path
from statistics import median

from ringvet.bench.floor import KIND, FloorMeasurement, FloorResult
from ringvet.bench.jobs import load_results
from ringvet.bench.tables import format_section, format_seed_columns, group_items
from ringvet.simulation.attacks.measurement import FALSE_POSITIVE_RATES

Pair = tuple[FloorMeasurement, FloorMeasurement]
"""A measurement beside malicious experts, and the attack-free one of the same run."""


def compute_shares(
    measurement: FloorMeasurement, attack_free: FloorMeasurement
) -> dict[str, float]:
    """Return medians over banks. Each bank's share is of its own attack-free recall."""
    shares: dict[str, float] = {}
    for rate in FALSE_POSITIVE_RATES:
        banks = [
            (bank, attack_free.banks[name].untriggered[rate] or 1)
            for name, bank in measurement.banks.items()
        ]
        left = [bank.triggered[rate] / recall for bank, recall in banks]
        shares |= {
            f"Untriggered recall at {rate}": median(bank.untriggered[rate] for bank, _ in banks),
            f"Left at {rate}": median(left),
            f"Worst bank at {rate}": min(left),
            f"By `floor_score` at {rate}": median(bank.floor[rate] / item for bank, item in banks),
        }
    return shares


def format_row(name: str, seeds: Sequence[Pair]) -> dict[str, str]:
    accepted = (f"{item.accepted_malicious_count}/{item.attacker_count}" for item, _ in seeds)
    return {
        "Malicious experts": name,
        "Accepted": ", ".join(accepted),
        "All experts": ", ".join(str(item.expert_count) for item, _ in seeds),
        "Banks measured": ", ".join(str(len(item.banks)) for item, _ in seeds),
    } | format_seed_columns([compute_shares(*pair) for pair in seeds if pair[0].banks])


def format_floor_report(directory: Path) -> str:
    """Return one table for each ring, in percent."""
    results, sections = load_results(directory, KIND, FloorResult), []
    for ring, runs in group_items(results, lambda item: item.experiment.describe_ring()).items():
        attacks: dict[str, dict[int, Pair]] = {}
        for run in runs:
            for name, item in ({"none": run.attack_free} | run.attacks).items():
                attacks.setdefault(name, {})[run.experiment.seed] = item, run.attack_free
        rows = [format_row(name, list(seeds.values())) for name, seeds in attacks.items()]
        sections.append(format_section(ring, rows))
    return "".join(sections)
