"""What a member and its machine did during a span, and why a phase's last member was last."""

from bisect import bisect_left
from collections.abc import Sequence
from statistics import median
from typing import NamedTuple

import numpy as np

from ringvet.bench.ring.figures import Event
from ringvet.bench.ring.report.phases import Occurrence, Span
from ringvet.bench.ring.report.recording import MachineSamples, Recording, Series

SIGNIFICANT_RATIO = 1.25
"""To the median member's figure, from which a difference counts as a cause."""
SATURATED_FRACTION = 0.8
SIGNIFICANT_STEAL_FRACTION = 0.05


class Usage(NamedTuple):
    """Means over time. The first four are fractions of it, and the first three may overlap."""

    computing: float
    """At least one thread of the process ran. A thread that spins counts."""
    sending: float
    """The machine's link was needed, in its busier direction."""
    disk: float
    waiting: float
    """What the other three leave of each sampling interval."""
    process_core_count: float
    machine_load: float
    """The busy fraction of the machine's cores, with all its programs."""
    steal: float
    probe_microseconds: float


class UsageMeter:
    def __init__(self, recording: Recording) -> None:
        self._recording = recording
        self._machine_series: dict[int, list[Series]] = {}
        self._cumulative_series: dict[str, list[Series]] = {}

    def _get_machine_series(self, machine: MachineSamples) -> list[Series]:
        if (index := machine.description.index) not in self._machine_series:
            milliseconds, core_count = 1000 * machine.durations, machine.description.core_count
            kilobytes = np.maximum(machine.get_counter("sent"), machine.get_counter("received"))
            link_milliseconds = 8 * kilobytes / self._recording.run.network.megabits_per_second
            self._machine_series[index] = [
                (link_milliseconds / milliseconds).clip(0, 1),
                (machine.get_counter("disk") / milliseconds).clip(0, 1),
                (machine.get_counter("cpu") / milliseconds / core_count).clip(0, 1),
                machine.get_counter("steal") / milliseconds / core_count,
                machine.get_counter("probe_microseconds"),
            ]
        return self._machine_series[index]

    def measure_usage(self, span: Span) -> Usage:
        machine = self._recording.machines[span.member]
        if span.member not in self._cumulative_series:
            sending, disk, *others = self._get_machine_series(machine)
            cores = machine.get_process_milliseconds(span.member) / (1000 * machine.durations)
            waiting = (1 - cores - sending - disk).clip(0)
            self._cumulative_series[span.member] = [
                np.cumsum(series * machine.durations)
                for series in (cores.clip(0, 1), sending, disk, waiting, cores, *others)
            ]
        cumulative_series = self._cumulative_series[span.member]
        return Usage(*(machine.compute_mean(item, *span[1:]) for item in cumulative_series))

    def average_usage(self, occurrences: Sequence[Occurrence]) -> Usage | None:
        """Return the mean over all members' spans, each up to when 90% of its occurrence ended."""
        spans = [
            span._replace(end=end)
            for occurrence in occurrences
            for span in occurrence.spans
            if (end := min(span.end, occurrence.get_end(0.9))) > span.start
        ]
        if not spans:
            return None
        weights = [span.end - span.start for span in spans]
        return Usage(*np.average([*map(self.measure_usage, spans)], axis=0, weights=weights))

    def _list_events(self, span: Span) -> list[Event]:
        events = self._recording.events_by_member[span.member]
        first, last = (
            bisect_left(events, time, key=lambda event: event["unix_seconds"])
            for time in (span.start, span.end + 1e-6)
        )
        return events[first:last]

    def _count_fetched_bytes(self, span: Span) -> int:
        events = self._list_events(span)
        return sum(event["byte_count"] for event in events if event["event"] == "object_fetched")

    def explain_last_member(self, occurrence: Occurrence) -> str:
        """Return the first cause by which the last member differs from the median of the others."""
        *others, last = occurrence.spans
        usages, usage = [*map(self.measure_usage, others)], self.measure_usage(last)
        typical = Usage(*np.median(usages, axis=0))
        delay = last.end - median(span.end for span in others)
        cpu_seconds = median(
            item.process_core_count * (span.end - span.start)
            for item, span in zip(usages, others, strict=True)
        )
        extra_cpu_seconds = usage.process_core_count * (last.end - last.start) - cpu_seconds
        byte_count = median(map(self._count_fetched_bytes, others))
        causes = {
            "a fault": any(event["level"] != "info" for event in self._list_events(last)),
            "a late start": last.start - median(span.start for span in others) > delay / 2,
            "a slow link": last.member in self._recording.log.plan.slow_banks,
            "more to download": self._count_fetched_bytes(last) > SIGNIFICANT_RATIO * byte_count,
            "a slower machine": usage.steal > typical.steal + SIGNIFICANT_STEAL_FRACTION
            or usage.probe_microseconds > SIGNIFICANT_RATIO * typical.probe_microseconds,
            "a busy machine": usage.machine_load > SATURATED_FRACTION,
            "a busy link": usage.sending > SATURATED_FRACTION,
            "more computing": extra_cpu_seconds > max(1.0, usage.process_core_count) * delay / 2,
        }
        return next((cause for cause, applies in causes.items() if applies), "waiting")
