"""Chooses the alerts whose labels show how many false alerts a signal raises on recent rows."""

from collections.abc import Mapping
from dataclasses import dataclass
from itertools import zip_longest
from typing import Literal

import numpy as np
from numpy.typing import NDArray

from ringvet.model.ensemble.curves import Values
from ringvet.model.ensemble.signals import Signal
from ringvet.protocol.document import Document, Items

SAMPLED_SIGNALS: tuple[Signal, ...] = ("backbone", "minority", "pattern", "confirmed_pattern")
"""The signals that attackers can raise."""


@dataclass(frozen=True)
class Stratum:
    """A signal's alerts from false_positive_rate to that of the next stratum, as calibrated."""

    false_positive_rate: float
    group_count: int
    """Groups are by the trusted signals, so that real fraud does not dilute a flood's rows."""
    group_sample_size: int


STRATA = (
    Stratum(1e-2, 1, 40),
    Stratum(3e-3, 1, 40),
    Stratum(1e-3, 1, 40),
    Stratum(3e-4, 2, 40),
    Stratum(1e-4, 6, 120),
)
STRATUM_RATES = np.array([stratum.false_positive_rate for stratum in STRATA])
STRATUM_SURPRISALS = -np.log(STRATUM_RATES)


class AlertGroup(Document):
    """A uniform sample of some alerts. The groups of one signal are disjoint."""

    signal: Signal
    stratum_index: int
    row_share: float
    """The share of all the scored rows that the sample was drawn from."""
    keys: Items[int]
    """The sampled rows in ascending order, so that every prefix is a uniform sample too."""


class AlertSample(Document):
    """The alerts to label among one window of recent rows."""

    version: Literal[1] = 1
    newest_key: int
    """Identifies the window."""
    groups: Items[AlertGroup]

    def list_keys(self) -> list[int]:
        """Return each sampled row once, in an order that takes from every group in turn."""
        columns = zip_longest(*(group.keys for group in self.groups))
        return list(dict.fromkeys(key for keys in columns for key in keys if key is not None))


def sample_alerts(surprisals: Mapping[Signal, Values], keys: NDArray[np.uint64]) -> AlertSample:
    """Sample each stratum that has more alerts than its false_positive_rate accounts for.

    keys are hashes of the rows' ids, oldest first, which no model can read. A group's lowest keys
    are drawn, so that samples of the same rows overlap and share their labels.
    """
    trusted = [values for name, values in surprisals.items() if name not in SAMPLED_SIGNALS]
    support, groups = np.max([np.zeros(len(keys)), *trusted], axis=0), []
    for signal in (name for name in SAMPLED_SIGNALS if name in surprisals):
        stratum_indexes = np.searchsorted(STRATUM_SURPRISALS, surprisals[signal], "right") - 1
        for stratum_index, stratum in enumerate(STRATA):
            indexes = np.flatnonzero(stratum_indexes == stratum_index)
            if len(indexes) <= max(stratum.false_positive_rate * len(keys), stratum.group_count):
                continue
            ordered_keys = keys[indexes[support[indexes].argsort(kind="stable")]]
            groups += [
                AlertGroup(
                    signal=signal,
                    stratum_index=stratum_index,
                    row_share=len(group_keys) / len(keys),
                    keys=np.sort(group_keys)[: stratum.group_sample_size].tolist(),
                )
                for group_keys in np.array_split(ordered_keys, stratum.group_count)
            ]
    return AlertSample(newest_key=int(keys[-1]), groups=tuple(groups))
