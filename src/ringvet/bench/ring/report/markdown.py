"""The report's tables. benchmarks/README.md defines their columns."""

from collections import Counter
from collections.abc import Iterator, Sequence
from statistics import fmean, median

import numpy as np

from ringvet.bench.ring.figures import Event, compare_with_roofline, count_outcomes, list_downloads
from ringvet.bench.ring.report import phases
from ringvet.bench.ring.report.phases import Occurrence, Phase, Span, Timeline
from ringvet.bench.ring.report.recording import Recording
from ringvet.bench.ring.report.usage import UsageMeter
from ringvet.bench.ring.roofline import find_peak_rates
from ringvet.bench.tables import format_number, format_section

Row = dict[str, str]

FRACTIONS = {"Half": 0.5, "90%": 0.9, "Last": 1.0}
PERCENTILES = {"Median": 50, "90%": 90, "99%": 99, "Slowest": 100}
PERIOD_COUNT = 6


def format_seconds(seconds: float) -> str:
    return format_number(seconds, 0 if abs(seconds) >= 100 else 1 if abs(seconds) >= 10 else 2)


def format_share(fraction: float) -> str:
    return f"{100 * fraction:z.0f}%"


class Report:
    def __init__(self, recording: Recording) -> None:
        self._recording, self._meter = recording, UsageMeter(recording)
        self._occurrences = Timeline(recording).occurrences
        trainings = (recording.find_training(turn.attempt.id) for turn in recording.turns)
        self._trainings = [training for training in trainings if training]

    def format_markdown(self) -> str:
        sections = {
            "Time and limit, in seconds": self._list_limit_rows(),
            "When the members had finished each phase, in seconds": self._list_phase_rows(),
            "Where their time went, until 90% had finished": self._list_usage_rows(),
            "Single steps, turns and hand-offs": self._list_latency_rows(),
            "The slowest turns' steps, in seconds": self._list_slow_turn_rows(),
            "Over the run": self._list_period_rows(),
            "Warnings and errors": self._list_warning_rows(),
        }
        tables = (format_section(title, [*rows]) for title, rows in sections.items())
        return f"{self._describe_run()}\n\n{''.join(tables)}".rstrip()

    def _describe_run(self) -> str:
        log, turns = self._recording.log, self._recording.turns
        counts, seconds = count_outcomes(log, turns), sum(turn.seconds for turn in turns)
        lap_minutes = seconds / len(turns) * len(log.plan.profiles) / 60
        return (
            f"{len(turns)} turns took {seconds:,.0f} s, which is {lap_minutes:.1f} minutes a lap "
            f"and {log.compute_kept_rows_per_hour(turns):,.0f} kept rows an hour. "
            f"{counts['kept_honest_turn_count']} of {counts['honest_turn_count']} honest turns "
            f"were kept, and {counts['refused_malicious_turn_count']} of "
            f"{counts['malicious_turn_count']} malicious ones refused. "
            f"Votes that went to a panel: {counts['panel_vote_count']}. "
            f"Releases: {dict(counts['release_counts'])}."
        )

    def _list_limit_rows(self) -> Iterator[Row]:
        recording, turns = self._recording, self._recording.turns
        leaders = Counter(training["process"] for training in self._trainings)
        hardware = {name: item.description.hardware for name, item in recording.machines.items()}
        if not (leaders and (leader := hardware[max(leaders, key=leaders.__getitem__)])):
            return
        parts_by_phase = compare_with_roofline(
            recording.log.plan,
            turns,
            {training["attempt_id"]: training for training in self._trainings},
            find_peak_rates(leader, hardware.values()),
            recording.run.network,
            list_downloads(recording.log, turns, recording.list_events("object_fetched")),
        )
        turn_limit = sum(parts["limit"] for parts in parts_by_phase.values())
        total = {
            "measured_mean": sum(turn.seconds for turn in turns),
            "limit": len(turns) * turn_limit,
        }
        names = {"train": "A turn's steps", "handoff": "A hand-off", "all": "All turns"}
        for phase, parts in (parts_by_phase | {"all": total}).items():
            measured, limit = parts.pop("measured_mean"), parts.pop("limit")
            yield {
                "": names[phase],
                "Measured": format_seconds(measured),
                "Limit": format_seconds(limit),
                "Ratio": format_number(measured / limit),
            } | {name: format_seconds(seconds) for name, seconds in parts.items()}

    def _iterate_phases(self) -> Iterator[tuple[str, Phase, list[Occurrence]]]:
        for origin, members in phases.PHASES_BY_ORIGIN.items():
            for phase in members:
                if occurrences := self._occurrences.get(phase):
                    yield origin, phase, occurrences

    def _list_phase_rows(self) -> Iterator[Row]:
        for origin, phase, occurrences in self._iterate_phases():
            if phase.name == phases.STEPS.name and phase != phases.STEPS:
                continue
            ends = {
                name: [item.get_end(fraction) - item.origin for item in occurrences]
                for name, fraction in FRACTIONS.items()
            }
            groups = [item for item in occurrences if len(item.spans) > 1]
            causes = Counter(map(self._meter.explain_last_member, groups))
            member_count = median(len(item.spans) for item in occurrences)
            yield {
                "Phase": phase.name,
                "Members": f"{phase.members} ({member_count:g})",
                "Since": origin,
                "Count": str(len(occurrences)),
                **{name: format_seconds(median(values)) for name, values in ends.items()},
                "Last, p99": format_seconds(float(np.percentile(ends["Last"], 99))),
                "Why the last was last": ", ".join(
                    f"{cause} {count}" for cause, count in causes.most_common()
                ),
            }

    def _list_usage_rows(self) -> Iterator[Row]:
        timed_fractions = self._measure_timed_fractions()
        for _, phase, occurrences in self._iterate_phases():
            if usage := self._meter.average_usage(occurrences):
                if (computing := timed_fractions.get(phase)) is not None:
                    usage = usage._replace(computing=computing, waiting=1 - computing)
                yield {
                    "Phase": phase.name,
                    "Members": phase.members,
                    "Computing": format_share(usage.computing),
                    "Sending": format_share(usage.sending),
                    "Disk": format_share(usage.disk),
                    "Waiting": format_share(usage.waiting),
                    "Own cores": format_number(usage.process_core_count),
                    "Machine's load": format_share(usage.machine_load),
                    "Waits for": phase.awaited,
                }

    def _list_bank_seconds(self, trainings: Sequence[Event]) -> list[float]:
        """Return the time that each training bank spent computing. A local turn logs none."""
        return [
            event["compute_seconds"]
            for training in trainings
            for event in self._recording.find_events(
                "turn_trained", "attempt_id", training["attempt_id"]
            ).values()
        ]

    def _measure_timed_fractions(self) -> dict[Phase, float]:
        """Return the computing in steps by the members' own timers, which leave out spinning."""
        if not (seconds := sum(training["train_seconds"] for training in self._trainings)):
            return {}
        waiting = sum(training["wait_seconds"] for training in self._trainings) / seconds
        fractions = {phases.STEPS: 1 - waiting}
        if bank_seconds := self._list_bank_seconds(self._trainings):
            fractions[phases.BANK_STEPS] = fmean(bank_seconds) * len(self._trainings) / seconds
        return fractions

    def _list_latency_rows(self) -> Iterator[Row]:
        turns, trainings = self._recording.turns, self._trainings
        samples = {
            "Step, ms": [value for item in trainings for value in item["step_milliseconds"]],
            "Turn with its hand-off, s": [turn.seconds for turn in turns if not turn.is_slow],
            "Turn of a slow bank, s": [turn.seconds for turn in turns if turn.is_slow],
            "Hand-off, s": [
                item.get_end(1) - item.origin for item in self._occurrences[phases.NEXT_START]
            ],
        }
        for name, values in samples.items():
            if values:
                yield {"": name, "Count": f"{len(values):,}"} | {
                    column: format_seconds(float(np.percentile(values, percent)))
                    for column, percent in PERCENTILES.items()
                }

    def _describe_trainings(self, trainings: Sequence[Event]) -> Row:
        def average(name: str) -> float:
            return fmean(training[name] for training in trainings)

        usages = [
            self._meter.measure_usage(
                Span(
                    item["process"],
                    item["unix_seconds"] - item["train_seconds"],
                    item["unix_seconds"],
                )
            )
            for item in trainings
        ]
        return {
            "Steps": format_seconds(average("train_seconds")),
            "Leader computes": format_seconds(average("train_seconds") - average("wait_seconds")),
            "Leader waits": format_seconds(average("wait_seconds")),
            "Bank computes": format_seconds(fmean(self._list_bank_seconds(trainings) or [0])),
            "Forward rows": f"{average('forward_row_count'):,.0f}",
            "Leader's probe, µs": format_number(
                fmean(item.probe_microseconds for item in usages), 0
            ),
            "Leader's steal": format_share(fmean(item.steal for item in usages)),
        }

    def _list_slow_turn_rows(self) -> Iterator[Row]:
        trainings = sorted(self._trainings, key=lambda training: training["train_seconds"])
        count = len(trainings)
        groups = {
            "Fastest 10%": trainings[: -(-count // 10)],
            "Middle half": trainings[count // 4 : count - count // 4],
            "Slowest 10%": trainings[9 * count // 10 :],
            "Slowest": trainings[-1:],
        }
        return ({"Turns": name} | self._describe_trainings(x) for name, x in groups.items() if x)

    def _list_period_rows(self) -> Iterator[Row]:
        recording, size = self._recording, -(-len(self._trainings) // PERIOD_COUNT)
        machines = set(recording.machines.values())
        memory = [
            item for machine in machines for item in machine.samples if "used_megabytes" in item
        ]
        for index in range(0, len(self._trainings), max(1, size)):
            trainings = self._trainings[index : index + size]
            start = trainings[0]["unix_seconds"] - trainings[0]["train_seconds"]
            end = trainings[-1]["unix_seconds"]
            handoffs = [
                item.get_end(1) - item.origin
                for item in self._occurrences[phases.NEXT_START]
                if start <= item.origin <= end
            ]
            used = [item["used_megabytes"] for item in memory if start <= item["time"] <= end]
            yield {
                "Turns": f"{index + 1} to {index + len(trainings)}",
                **self._describe_trainings(trainings),
                "Median hand-off": format_seconds(median(handoffs)) if handoffs else "-",
                "Fullest machine, GB": format_number(max(used) / 1000 if used else None),
            }

    def _list_warning_rows(self) -> Iterator[Row]:
        recording = self._recording
        end = recording.log.entries[-1].unix_seconds
        counts = Counter(
            event["event"]
            for events in recording.events_by_member.values()
            for event in events
            if event["level"] != "info" and event["unix_seconds"] <= end
        )
        return ({"Event": f"`{name}`", "Count": str(count)} for name, count in counts.most_common())
