"""The accepted checkpoints that have left the ring state, with the indexes that a flag needs."""

from bisect import bisect_right
from collections.abc import Iterator, Mapping, Sequence
from copy import copy
from sys import maxsize
from typing import TYPE_CHECKING, Self

from ringvet.protocol.records import AttemptKind
from ringvet.protocol.tables import Row, Tables

if TYPE_CHECKING:
    from ringvet.protocol.state import Checkpoint

CHECKPOINT_TABLE = "c"
RELEASE_TABLE = "r"
BANK_TABLE_PREFIX = "b/"
LAP_TABLE_PREFIX = "l/"
RELEASE_DIGEST_TABLE_PREFIX = "d/"


class CheckpointArchive(Mapping[int, "Checkpoint"]):
    """By id in ascending order. A replica keeps it on disk, so avoid a pass over all of it.

    Its checkpoints are never modified. retention.py moves one back into the state to change it.
    """

    def __init__(self, count: int = 0, flagged_ranges: Sequence[tuple[int, int]] = ()) -> None:
        self.checkpoints: Tables[Checkpoint] = Tables()
        self.indexes = Tables[str]()
        """Keyed by id. They keep the rows of a checkpoint that was taken out again."""
        self.flagged_ranges = tuple(flagged_ranges)
        """Sorted starts and stops of ids that are flagged, whatever their rows say."""
        self._count = count

    def __len__(self) -> int:
        return self._count

    def __getitem__(self, checkpoint_id: int) -> "Checkpoint":
        if (checkpoint := self.checkpoints.read_row(CHECKPOINT_TABLE, checkpoint_id)) is None:
            raise KeyError(checkpoint_id)
        return self._apply_ranges(checkpoint)

    def __iter__(self) -> Iterator[int]:
        return (item.id for item in self.iterate_checkpoints())

    def __or__(self, other: dict[int, "Checkpoint"]) -> dict[int, "Checkpoint"]:
        return {item.id: item for item in self.iterate_checkpoints()} | other

    def __deepcopy__(self, _memo: object) -> Self:
        archive = copy(self)
        archive.checkpoints, archive.indexes = self.checkpoints.copy(), self.indexes.copy()
        return archive

    def _is_in_range(self, checkpoint_id: int) -> bool:
        index = bisect_right(self.flagged_ranges, (checkpoint_id, maxsize))
        return index > 0 and checkpoint_id < self.flagged_ranges[index - 1][1]

    def _apply_ranges(self, checkpoint: "Checkpoint") -> "Checkpoint":
        if checkpoint.flagged or not self._is_in_range(checkpoint.id):
            return checkpoint
        return checkpoint.model_copy(update={"flagged": True, "previous_settlement": None})

    def flag_range(self, start_id: int, stop_id: int) -> None:
        """Flag the ids from start_id, which is in no range, to stop_id, which exceeds them all."""
        earlier_ranges = (item for item in self.flagged_ranges if item[0] < start_id)
        self.flagged_ranges = (*earlier_ranges, (start_id, stop_id))

    def add_checkpoint(self, checkpoint: "Checkpoint") -> None:
        is_indexed = checkpoint.id in self.checkpoints.changes.get(CHECKPOINT_TABLE, ())
        self.checkpoints.write_row(CHECKPOINT_TABLE, checkpoint.id, checkpoint)
        self._count += 1
        if is_indexed:
            return
        write_row = self.indexes.write_row
        if checkpoint.kind is AttemptKind.RELEASE:
            write_row(RELEASE_TABLE, checkpoint.id, "")
            write_row(RELEASE_DIGEST_TABLE_PREFIX + checkpoint.digest, checkpoint.id, "")
        if checkpoint.bank:
            write_row(BANK_TABLE_PREFIX + checkpoint.bank, checkpoint.id, "")
        if slot := checkpoint.slot:
            write_row(f"{LAP_TABLE_PREFIX}{slot.lap}", checkpoint.id, slot.bank)

    def take_checkpoint(self, checkpoint: "Checkpoint") -> "Checkpoint":
        """Remove checkpoint, which this archive returned, and return one that may be modified."""
        is_shared = checkpoint.id in self.checkpoints.changes.get(CHECKPOINT_TABLE, ())
        self.checkpoints.write_row(CHECKPOINT_TABLE, checkpoint.id, None)
        self._count -= 1
        return checkpoint.model_copy() if is_shared else checkpoint

    def iterate_checkpoints(
        self, start_id: int = 0, is_descending: bool = False
    ) -> Iterator["Checkpoint"]:
        rows = self.checkpoints.iterate_rows(CHECKPOINT_TABLE, start_id, is_descending)
        return (self._apply_ranges(checkpoint) for _, checkpoint in rows)

    def _iterate_outside_ranges(
        self, tables: Tables[Row], table: str, first_id: int
    ) -> Iterator[tuple[int, Row]]:
        for start_id, stop_id in (*self.flagged_ranges, (maxsize, maxsize)):
            if first_id < start_id:
                for key, row in tables.iterate_rows(table, first_id):
                    if key >= start_id:
                        break
                    yield key, row
            first_id = max(first_id, stop_id)

    def iterate_unflagged(
        self, first_id: int, bank: str | None = None, lap: int | None = None
    ) -> Iterator["Checkpoint"]:
        """Yield the unflagged checkpoints from first_id on: all, or those of one bank or lap."""
        checkpoints: Iterator[Checkpoint | None]
        if bank is None and lap is None:
            rows = self._iterate_outside_ranges(self.checkpoints, CHECKPOINT_TABLE, first_id)
            checkpoints = (checkpoint for _, checkpoint in rows)
        else:
            table = BANK_TABLE_PREFIX + bank if bank else f"{LAP_TABLE_PREFIX}{lap}"
            keys = self._iterate_outside_ranges(self.indexes, table, first_id)
            checkpoints = (self.get(key) for key, _ in keys)
        return (item for item in checkpoints if item and not item.flagged)

    def iterate_unflagged_releases(self) -> Iterator["Checkpoint"]:
        """Yield them newest first."""
        rows = self.indexes.iterate_rows(RELEASE_TABLE, maxsize, is_descending=True)
        checkpoints = (self.get(key) for key, _ in rows if not self._is_in_range(key))
        return (item for item in checkpoints if item and not item.flagged)

    def _iterate_index(
        self, table: str, value: str = "", last_id: int = maxsize
    ) -> Iterator["Checkpoint"]:
        rows = self.indexes.iterate_rows(table, last_id, is_descending=True)
        return filter(None, (self.get(key) for key, item in rows if item == value))

    def iterate_releases(self, digest: str | None = None) -> Iterator["Checkpoint"]:
        """Yield the releases, or those with the weights digest, newest first."""
        return self._iterate_index(
            RELEASE_DIGEST_TABLE_PREFIX + digest if digest else RELEASE_TABLE
        )

    def iterate_updates(self, bank: str, last_id: int = maxsize) -> Iterator["Checkpoint"]:
        """Yield the checkpoints up to last_id that carry a delta of bank, newest first."""
        return self._iterate_index(BANK_TABLE_PREFIX + bank, last_id=last_id)

    def iterate_turn(self, lap: int, bank: str) -> Iterator["Checkpoint"]:
        """Yield the checkpoints that the turn of bank in lap produced, newest first."""
        return self._iterate_index(f"{LAP_TABLE_PREFIX}{lap}", bank)
