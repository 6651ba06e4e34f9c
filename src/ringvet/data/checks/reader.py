"""A file reader that collects what the checks need as the rows pass."""

from collections.abc import Iterator, Sequence
from pathlib import Path

from ringvet.data.checks import check_batch
from ringvet.data.checks.findings import InputFinding, rank_findings
from ringvet.data.checks.profile import TrainingProfile
from ringvet.data.checks.sampling import RowSampler
from ringvet.data.checks.statistics import compute_statistics
from ringvet.data.options import InputOptions
from ringvet.data.reading import FileReader, LabelMode, RowBatch
from ringvet.data.schema import Schema

_ASSUMED_UTC_DETAIL = (
    "Unix times were read as UTC; if the model is trained on local times, pass --time-zone, "
    "and otherwise --time-zone UTC"
)
_ABSENT_DETAIL = "the model reads this added column, and the file lacks it, so it is missing"


class CheckedReader(FileReader):
    """Samples the rows of one pass, so that checking a file does not read it again."""

    def __init__(self, path: Path, schema: Schema, options: InputOptions) -> None:
        super().__init__(path, schema, options)
        self._sampler, self.table.reads_ahead = RowSampler(), True

    def select_batches(self, label_mode: LabelMode, id_names: Sequence[str]) -> Iterator[RowBatch]:
        for batch in super().select_batches(label_mode, id_names):
            self._sampler.add_rows(batch.features)
            yield batch

    def list_findings(self, profile: TrainingProfile | None) -> list[InputFinding]:
        """Return the ranked findings. Call after the pass has ended."""
        findings = check_batch(compute_statistics(self._sampler.sample, self._schema), profile)
        findings += [
            InputFinding(
                cause="assumed_utc", column=name, detail=_ASSUMED_UTC_DETAIL, affected_share=1
            )
            for name in self.assumed_utc_columns
        ]
        findings += [
            InputFinding(cause="missing", column=name, detail=_ABSENT_DETAIL, affected_share=1)
            for name in (self._schema.optional_source_names if profile else ())
            if not self.table.has_column(name)
        ]
        return rank_findings(findings)
