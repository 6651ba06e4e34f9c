"""A file reader that collects what the checks need as the rows pass."""

from collections.abc import Iterator
from pathlib import Path

import numpy as np
import polars as pl
from numpy.typing import NDArray

from ringvet.data.checks import check_batch
from ringvet.data.checks.findings import Finding, rank_findings
from ringvet.data.checks.profile import TrainingProfile
from ringvet.data.checks.sampling import RowSampler
from ringvet.data.checks.statistics import compute_statistics
from ringvet.data.options import InputOptions
from ringvet.data.reading import FileReader
from ringvet.data.schema import Schema

_ASSUMED_UTC_DETAIL = (
    "Unix times were read as UTC; if the model is trained on local times, pass --time-zone, "
    "and otherwise --time-zone UTC"
)


class CheckedReader(FileReader):
    """Samples the rows of one pass, so that checking a file does not read it again."""

    def __init__(self, path: Path, schema: Schema, options: InputOptions) -> None:
        super().__init__(path, schema, options)
        self._sampler = RowSampler()

    def iterate_frames(
        self, require_label: bool
    ) -> Iterator[tuple[pl.DataFrame, NDArray[np.float32] | None]]:
        for frame, labels in super().iterate_frames(require_label):
            self._sampler.add_rows(frame)
            yield frame, labels

    def list_findings(self, profile: TrainingProfile | None) -> list[Finding]:
        """Return the ranked findings. Call after the pass has ended."""
        findings = check_batch(compute_statistics(self._sampler.sample, self._schema), profile)
        findings += [
            Finding(cause="assumed_utc", column=name, detail=_ASSUMED_UTC_DETAIL, affected_share=1)
            for name in self.assumed_utc_columns
        ]
        return rank_findings(findings)
