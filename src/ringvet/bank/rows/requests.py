"""What an import is asked to do, and its outcomes."""

from collections.abc import Sequence
from dataclasses import dataclass
from pathlib import Path
from typing import Literal

from ringvet.bank.rows.manifest import Batch
from ringvet.data.errors import DataError
from ringvet.data.options import InputOptions

REREAD_REASON = "it was imported with other options than [input] has now, and gave other rows"


class DataHeldError(DataError):
    """A valid file differs from the stored rows in a way that requires confirmation."""

    def __init__(
        self, request: "ImportRequest", batch: Batch, reasons: Sequence[str], command: str
    ) -> None:
        self.request, self.batch = request, batch
        super().__init__(
            f"{request.path} is held, and does not change the bank's rows and models: "
            f"{'; '.join(reasons)}. Correct the file, or run `ringvet bank {command}` if the "
            "change is intended."
        )


@dataclass(frozen=True)
class ImportRequest:
    path: Path
    kind: Literal["rows", "labels"]
    options: InputOptions
    is_confirmed: bool = False
    is_forced: bool = False
    """Whether to apply a file, values or labels that were imported before."""
    is_configured: bool = False
    """Whether the file is in data_path or labels_path. Its rows replace any without ids."""
    arrival_unix_nanoseconds: int | None = None
    """When an import of this file first failed. It precedes the batches that were added since."""

    def require_confirmation(self, batch: Batch, reasons: Sequence[str]) -> None:
        if reasons and not self.is_confirmed:
            command = "import" if self.kind == "rows" else "import-labels"
            command = "confirm-data" if self.is_configured else f"{command} --confirm FILE"
            raise DataHeldError(self, batch, reasons, command)


@dataclass(frozen=True)
class ImportResult:
    """The counts are of the file's distinct ids."""

    batch: Batch
    source_name: str = ""
    """Of the file, which differs from that of batch in a redelivery under another name."""
    is_redelivery: bool = False
    new_count: int = 0
    """For labels, the ids of which no row is stored yet."""
    changed_count: int = 0
    filled_count: int = 0
    """The rows in which only the values of added columns have changed."""
    unchanged_count: int = 0
    """The ids whose values and label were the current ones already."""
    ignored_count: int = 0
    """The other ids, for which nothing was applied. notices has the reasons."""
    waived_reasons: Sequence[str] = ()
    warnings: Sequence[str] = ()
    """The findings of the input checks that do not hold the file."""
    notices: Sequence[str] = ()
    """What the import has ignored, why, and how to apply it."""
    erasure_notices: Sequence[str] = ()
    """Those of notices that count deleted or expired ids. Ignoring them was requested."""


def require_id_columns(options: InputOptions, subject: str) -> None:
    if not options.id_columns:
        raise DataError(
            f"{subject} needs the column that identifies a transaction. Set "
            'id_columns = ["COLUMN"] under [input] in bank.toml.'
        )
