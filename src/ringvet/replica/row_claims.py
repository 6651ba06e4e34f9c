"""What a bank says about its rows. No replica can verify it."""

from collections.abc import Mapping
from dataclasses import dataclass, field


@dataclass(frozen=True)
class RowClaim:
    row_count: int
    batch_row_counts: Mapping[int, int] = field(default_factory=dict)
    """By data revision, the sizes of the bank's newest batches of rows or labels."""

    @property
    def revision(self) -> int | None:
        return max(self.batch_row_counts, default=None)

    def count_new_rows(self, trained_revision: int | None) -> int:
        """Return the rows and labels after trained_revision, or all rows if that is not listed."""
        if trained_revision is None or trained_revision not in self.batch_row_counts:
            return self.row_count
        items = self.batch_row_counts.items()
        return sum(row_count for revision, row_count in items if revision > trained_revision)
