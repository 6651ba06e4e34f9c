"""The counters of the ring benchmark, and the shares and causes that its report derives."""

import json
import os
import time
from types import SimpleNamespace

import pytest

from ringvet.bench.ring.machine import MACHINE_FILE
from ringvet.bench.ring.messages import Hardware, MachineDescription, Network
from ringvet.bench.ring.report.phases import Occurrence, Span
from ringvet.bench.ring.report.recording import MachineSamples, read_complete_lines
from ringvet.bench.ring.report.usage import UsageMeter
from ringvet.bench.ring.roofline import find_peak_rates
from ringvet.bench.ring.sampler import SAMPLE_FILE, Sampler

NETWORK = Network(megabits_per_second=800, round_trip_seconds=0.03)
TYPICAL_SAMPLE = {"cpu": 100, "probe_microseconds": 100}


def create_meter(directory, samples_by_bank, events=()):
    """Give each bank a machine of 4 cores, with the same sample every 0.1 s for 10 s."""
    machines = {}
    for index, (bank, sample) in enumerate(samples_by_bank.items()):
        (path := directory / bank).mkdir()
        description = MachineDescription(
            index=index, started_at=0, core_count=4, members=(bank,), hardware=None
        )
        (path / MACHINE_FILE).write_bytes(description.to_bytes())
        lines = (json.dumps(sample | {"time": tick / 10}) + "\n" for tick in range(101))
        (path / SAMPLE_FILE).write_text("".join(lines))
        machines[bank] = MachineSamples(path)
    recording = SimpleNamespace(
        machines=machines,
        run=SimpleNamespace(network=NETWORK),
        log=SimpleNamespace(plan=SimpleNamespace(slow_banks=frozenset())),
        events_by_member={
            bank: [event for event in events if event["process"] == bank] for bank in machines
        },
    )
    return UsageMeter(recording)


def test_shares_are_the_counters_over_the_elapsed_time(tmp_path):
    sample = {"processes": {"a": 40}, "cpu": 200, "sent": 500, "received": 2000, "disk": 10}

    usage = create_meter(tmp_path, {"a": sample}).measure_usage(Span("a", 1.25, 7.0))

    assert usage[:4] == pytest.approx((0.4, 0.2, 0.1, 0.3))
    assert usage.machine_load == pytest.approx(0.5)


def test_shares_leave_out_the_time_after_nine_tenths_have_finished(tmp_path):
    samples = {f"bank-{index}": {"processes": {f"bank-{index}": 100}} for index in range(9)}
    spans = (*(Span(bank, 0, 1) for bank in samples), Span("idle", 0, 10))
    meter = create_meter(tmp_path, samples | {"idle": {}})

    occurrence = Occurrence(0, spans)

    assert [occurrence.get_end(fraction) for fraction in (0.5, 0.9, 1)] == [1, 1, 10]
    assert meter.average_usage([occurrence]).computing == pytest.approx(0.9)


@pytest.mark.parametrize(
    ("start", "sample", "event", "expected_cause"),
    [
        (1, {}, {"event": "job_failed", "level": "warning"}, "a fault"),
        (4, {}, {}, "a late start"),
        (1, {}, {"event": "object_fetched", "byte_count": 1000}, "more to download"),
        (1, {"probe_microseconds": 150}, {}, "a slower machine"),
        (1, {"steal": 40}, {}, "a slower machine"),
        (1, {"cpu": 390}, {}, "a busy machine"),
        (1, {"received": 9000}, {}, "a busy link"),
        (1, {"processes": {"last": 90}}, {}, "more computing"),
        (1, {}, {}, "waiting"),
    ],
)
def test_last_member_is_explained_by_how_it_differs(tmp_path, start, sample, event, expected_cause):
    samples = {"a": TYPICAL_SAMPLE, "b": TYPICAL_SAMPLE, "last": TYPICAL_SAMPLE | sample}
    event = {"process": "last", "unix_seconds": 4.5, "event": "other", "level": "info"} | event
    occurrence = Occurrence(0, (Span("a", 1, 2), Span("b", 1, 2), Span("last", start, 5)))

    cause = create_meter(tmp_path, samples, [event]).explain_last_member(occurrence)

    assert cause == expected_cause


def test_sampler_records_the_cpu_time_of_a_member_and_skips_one_that_exited(tmp_path):
    path, pids = tmp_path / SAMPLE_FILE, {"running": os.getpid(), "exited": 2**22 + 1}
    with Sampler(path, lambda: pids) as sampler:
        cpu_seconds = time.process_time() + 0.2
        while time.process_time() < cpu_seconds:
            pass
        line_count = len(read_complete_lines(path))
        while len(read_complete_lines(path)) < line_count + 2:
            time.sleep(0.05)

    samples = [json.loads(line) for line in read_complete_lines(path)]
    milliseconds = sum(sample.get("processes", {}).get("running", 0) for sample in samples)
    assert 1000 * cpu_seconds - 50 <= milliseconds <= 1000 * time.process_time() + 50
    assert samples[0]["process_megabytes"].keys() == {"running"}
    assert sampler.used_memory_peak_bytes > 0


def test_limit_uses_the_best_rates_of_the_replicas_with_the_leaders_processor():
    kind = {"processor": "a", "thread_count": 7, "compute_dtype": "bfloat16"}
    leader = Hardware(**kind, matrix_gigaflops=300, memory_gigabytes_per_second=100)
    quiet = Hardware(**kind, matrix_gigaflops=900, memory_gigabytes_per_second=60)
    other = quiet.model_copy(update={"processor": "b", "matrix_gigaflops": 5000})

    peak = find_peak_rates(leader, [leader, quiet, other, None])

    assert peak == Hardware(**kind, matrix_gigaflops=900, memory_gigabytes_per_second=100)
