"""What a bank's checks for patterns have spent. The records share the budget's directory."""

from dataclasses import dataclass
from typing import Literal, get_args

import numpy as np
from numpy.typing import NDArray

from ringvet.bank.private_files import Arrays, encode_private_file, get_bytes
from ringvet.protocol.document import Digest, Document

RowUse = Literal["counted", "fitted", "baseline", "closed"]
"""A row has each use at most once. One that is closed is never counted again."""

CHARGED_SHARES: dict[RowUse, float] = {"counted": 0.04, "fitted": 0.42, "baseline": 0.04}
"""counted covers two counts, since a restore can lose the record of one. fitted includes the count
of reversed labels."""


class PatternHeader(Document):
    pattern_version: Literal[1] = 1
    unix_seconds: int
    """Greater than that of every earlier record. It identifies the record's pattern."""
    data_key: Digest
    generation: int
    """Of the bank's latest submission."""
    has_ids: bool
    row_count: int
    surge: float = 0.0
    is_submitted: bool = False
    """Whether the next generation follows, so that the ledger shows a loss of this record."""
    fitted_count: float = 0.0
    """A noisy count."""
    baseline_deviation: float = 0.0
    retracted_times: tuple[int, ...] = ()


@dataclass(frozen=True)
class PatternRecord:
    """One check of the bank's rows."""

    header: PatternHeader
    row_hashes: dict[RowUse, NDArray[np.uint64]]
    value_hashes: dict[RowUse, NDArray[np.uint64]]
    """Both are as in BudgetEntry, and lack a use without rows."""
    pattern: bytes | None = None
    baseline_counts: NDArray[np.float64] | None = None
    fitted_days: NDArray[np.int64] | None = None
    """The day since 1970 of each fitted row, which shows if it has expired. 0.5.0 stored none."""
    digest: str = ""
    """Of its file, once it is stored."""

    @classmethod
    def from_arrays(cls, header: PatternHeader, arrays: Arrays, digest: str) -> "PatternRecord":
        row_hashes, value_hashes = (
            {use: arrays[f"{use}_{kind}"] for use in get_args(RowUse) if f"{use}_{kind}" in arrays}
            for kind in ("rows", "values")
        )
        pattern, baseline_counts = get_bytes(arrays, "pattern"), arrays.get("baseline_counts")
        fitted_days = arrays.get("fitted_days")
        return cls(header, row_hashes, value_hashes, pattern, baseline_counts, fitted_days, digest)

    def to_bytes(self) -> bytes:
        return encode_private_file(
            self.header,
            pattern=self.pattern,
            baseline_counts=self.baseline_counts,
            fitted_days=self.fitted_days,
            **{f"{use}_rows": hashes for use, hashes in self.row_hashes.items()},
            **{f"{use}_values": hashes for use, hashes in self.value_hashes.items()},
        )
