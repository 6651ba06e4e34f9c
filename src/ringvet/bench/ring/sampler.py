"""Appends one machine's resource counters to a file, ten times a second."""

import json
import threading
import time
from collections.abc import Callable
from contextlib import suppress
from pathlib import Path
from typing import Any, Self

import psutil

SAMPLE_FILE = "samples.jsonl"
SAMPLE_INTERVAL_SECONDS = 0.1
MEMORY_INTERVAL_SAMPLE_COUNT = 100
PROBE_ITERATION_COUNT = 5000
"""A fixed loop of about 0.1 ms, whose duration shows how fast the processor is at that moment."""


def read_machine_counters() -> dict[str, int]:
    """Return cumulative counters, in milliseconds and kilobytes."""
    cpu, disk = psutil.cpu_times(), psutil.disk_io_counters()
    interfaces = psutil.net_io_counters(pernic=True)
    interfaces = {name: item for name, item in interfaces.items() if name != "lo"} or interfaces
    # A tunnel's traffic also crosses the interface below it, so a sum would count it twice.
    return {
        "cpu": round(1000 * (cpu.user + cpu.nice + cpu.system + cpu.irq + cpu.softirq)),
        "steal": round(1000 * cpu.steal),
        "disk": disk.busy_time if disk else 0,
        "written": disk.write_bytes // 1000 if disk else 0,
        "sent": max(item.bytes_sent for item in interfaces.values()) // 1000,
        "received": max(item.bytes_recv for item in interfaces.values()) // 1000,
    }


class Sampler:
    """Each line has the increments since the line before, and omits those that are zero.

    The key "processes" has each member's CPU milliseconds, without those of its children.
    """

    def __init__(self, path: Path, list_pids: Callable[[], dict[str, int]]) -> None:
        self.used_memory_peak_bytes = 0
        self._path, self._list_pids = path, list_pids
        self._counters = read_machine_counters()
        self._processes: dict[int, tuple[psutil.Process, int]] = {}
        self._stopping = threading.Event()
        self._thread = threading.Thread(target=self._write_samples, daemon=True)

    def __enter__(self) -> Self:
        self._counters = read_machine_counters()
        self._thread.start()
        return self

    def __exit__(self, *_: object) -> None:
        self._stopping.set()
        self._thread.join()

    def _write_samples(self) -> None:
        with self._path.open("a", buffering=1) as file:
            sample_count = 0
            while not self._stopping.wait(SAMPLE_INTERVAL_SECONDS):
                sample = self._take_sample(sample_count % MEMORY_INTERVAL_SAMPLE_COUNT == 0)
                file.write(json.dumps(sample, separators=(",", ":")) + "\n")
                sample_count += 1

    def _take_sample(self, includes_memory: bool) -> dict[str, Any]:
        previous, self._counters = self._counters, read_machine_counters()
        sample: dict[str, Any] = {"time": round(time.time(), 3)}
        sample |= {name: value - previous[name] for name, value in self._counters.items()}
        sample["processes"], resident_megabytes = {}, {}
        for name, pid in self._list_pids().items():
            with suppress(psutil.Error):
                process, before = self._processes.get(pid) or (psutil.Process(pid), 0)
                times = process.cpu_times()
                self._processes[pid] = process, (total := round(1000 * (times.user + times.system)))
                if total > before:
                    sample["processes"][name] = total - before
                if includes_memory:
                    memory = process.memory_info()
                    resident_megabytes[name] = (memory.rss - memory.shared) // 10**6
        started_at = time.perf_counter()
        sum(range(PROBE_ITERATION_COUNT))
        sample["probe_microseconds"] = round(1e6 * (time.perf_counter() - started_at))
        machine_memory = psutil.virtual_memory()
        used_bytes = machine_memory.total - machine_memory.available
        self.used_memory_peak_bytes = max(self.used_memory_peak_bytes, used_bytes)
        if includes_memory:
            sample["used_megabytes"] = used_bytes // 10**6
            sample["process_megabytes"] = resident_megabytes
        return {name: value for name, value in sample.items() if value}
