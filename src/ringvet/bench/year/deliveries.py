"""Writes each bank's daily files where the running bank imports them."""

from collections.abc import Iterable
from pathlib import Path

import polars as pl

from ringvet.simulation.generators.daily import HISTORY_DAY_COUNT, DailyGenerator
from ringvet.storage.files import create_directory, write_atomically


class Deliveries:
    def __init__(self, directory: Path, generator: DailyGenerator) -> None:
        self._generator = generator
        self.data_paths = {bank: directory / bank / "incoming" for bank in generator.profiles}
        self.label_paths = {bank: directory / bank / "chargebacks" for bank in generator.profiles}

    def deliver_history(self) -> None:
        """Write the days before day 0 as one file of rows and one of labels."""
        for path in (*self.data_paths.values(), *self.label_paths.values()):
            create_directory(path)
        self._write_files(0, range(-HISTORY_DAY_COUNT, 0))

    def deliver_day(self, day: int) -> None:
        self._write_files(day + 1, [day])

    def _write_files(self, number: int, days: Iterable[int]) -> None:
        generator, name, days = self._generator, f"{number:04d}.csv", list(days)
        for bank in generator.profiles:
            rows = pl.concat(generator.generate_rows(bank, day) for day in days)
            labels = pl.concat(generator.generate_labels(bank, day) for day in days)
            labels = labels.unique(labels.columns[0], keep="last", maintain_order=True)
            for directory, frame in ((self.data_paths, rows), (self.label_paths, labels)):
                if frame.height:
                    text = frame.write_csv(datetime_format="%F %T")
                    write_atomically(directory[bank] / name, text.encode())
