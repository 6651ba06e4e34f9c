"""The list of a bank's stored batches. Replacing it is the only step that changes the rows.

0.5.0 refuses a manifest with an unknown field. So later fields are stored in an extension beside
the header, which that release neither reads nor keeps. Their defaults describe its batches.
"""

from pathlib import Path
from typing import Any, Literal

from pydantic import Field, TypeAdapter

from ringvet.bank.private_files import encode_private_file, get_bytes, read_private_file
from ringvet.data.checks.profile import TrainingProfile
from ringvet.data.format import FileFormat
from ringvet.data.options import InputOptions
from ringvet.data.revisions import create_data_revision
from ringvet.protocol.document import Digest, Document, compute_digest, encode_json
from ringvet.storage.files import PRIVATE_FILE_MODE, write_atomically

ROW_DIRECTORY, CACHE_DIRECTORY = "rows", "cache"
MANIFEST_FILES = ("manifest.bin", "manifest-copy.bin")
"""The batches are of no use without their order, so the manifest is stored twice."""
SECONDS_PER_DAY = 86_400
ANNOUNCED_BATCH_COUNT = 32
_EXTENSION_KEY = "extension"

BatchKind = Literal["rows", "labels", "deletion"]


class DataSummary(Document):
    """What a new file is compared with. The counts are 0 if they were not recorded."""

    source_digest: Digest
    """Identifies the rows."""
    profile: TrainingProfile
    legitimate_count: int = 0
    """Includes the unlabelled rows."""
    fraud_count: int = 0
    acceptance_unix_nanoseconds: int = Field(default=0, exclude_if=lambda item: item == 0)
    """Orders summaries, since a forced recovery reuses attempt ids. 0 in 0.3.0 and earlier."""

    @property
    def row_count(self) -> int:
        return self.legitimate_count + self.fraud_count


class BatchExtension(Document):
    read_unix_nanoseconds: int = 0
    """When the file was last read with other options or columns. An erasure does not change it."""
    change_revision: int | None = None
    """The last revision in which a further reading of the file changed rows."""
    changed_count: int | None = None
    """How many rows or labels the last reading with a change added or changed."""
    table_digest: Digest | None = None
    """Of the content of all columns, unread ones included, in any order and any file format."""
    canonical_digest: Digest | None = None
    """table_digest with the keys of the canonical ids. None if the two are equal."""
    id_count: int | None = None
    """Of a deletion, whose row_count also has aliases."""
    added_digest: Digest | None = None
    """Of the values of the added columns. None if the file has none."""
    has_label_column: bool | None = None
    has_erased_rows: bool = False


class Batch(BatchExtension):
    """One imported file. The record outlives its rows, so that a redelivery is recognised."""

    number: int = 0
    """The name that operators use. It is the revision that added the batch."""
    revision: int = 0
    """The last revision that wrote the batch's record, as an erasure does."""
    import_unix_nanoseconds: int = 0
    """Orders the batches, and identifies one across backups."""
    kind: BatchKind
    source_name: str
    source_digest: Digest
    """Of the file's bytes."""
    content_digest: Digest
    """Of its keys, values and labels, in any order and any file format."""
    input: InputOptions
    format: FileFormat | None = None
    is_forced: bool = False
    """Whether values and labels apply although an earlier batch has the same ones."""
    is_withdrawn: bool = False
    row_count: int = 0
    oldest_unix_seconds: int | None = None
    clock_unix_seconds: int | None = None
    """The time up to which the batch describes the bank's transactions."""
    index_digest: Digest | None = None
    values_digest: Digest | None = None
    repeats_digest: Digest | None = None

    @property
    def has_ids(self) -> bool:
        return bool(self.input.id_columns)

    @property
    def reported_count(self) -> int:
        return self.id_count or self.row_count

    @property
    def claimed_revision(self) -> int:
        """The last revision in which the batch brought values or labels to train on."""
        return self.change_revision or self.number

    def withdraw(self) -> "Batch":
        """Return the record without files."""
        update = dict.fromkeys(("index_digest", "values_digest", "repeats_digest"))
        return self.model_copy(update=update | {"is_withdrawn": True})

    def has_same_content(self, other: "Batch") -> bool:
        """0.5.0 did not hash the unread columns, so for its batches the read ones decide."""
        if self.table_digest and other.table_digest:
            if self.is_withdrawn or other.is_withdrawn:  # The store has lost its ids' spelling.
                digests = {item.canonical_digest or item.table_digest for item in (self, other)}
                return len(digests) == 1
            return self.table_digest == other.table_digest
        has_added_values = self.added_digest or other.added_digest
        is_comparable = not has_added_values or self.is_withdrawn or other.is_withdrawn
        return is_comparable and self.content_digest == other.content_digest

    @property
    def file_digests(self) -> list[str]:
        """The index's digest is the first."""
        return list(filter(None, (self.index_digest, self.values_digest, self.repeats_digest)))


class SourceState(Document):
    """The outcome of the last attempt to import one file of data_path or labels_path."""

    status_key: Digest
    error: str | None = None
    source_digest: Digest | None = None
    arrival_unix_nanoseconds: int | None = None
    """The import time that is reserved for the path until its file is imported or replaced."""


class ImportNotice(Document):
    """What an import has ignored."""

    revision: int
    source_name: str
    source_digest: Digest
    messages: tuple[str, ...]


class ManifestExtension(Document):
    newest_row_unix_seconds: int | None = None
    """Of the current rows, without outliers. None if no row has a transaction time."""
    erasure_unix_nanoseconds: int = 0
    """The latest time in the erased keys."""
    notices: tuple[ImportNotice, ...] = ()
    held_digests: dict[int, Digest] = Field(default_factory=dict)
    """The content_digest of each held file, by the import time that is reserved for it."""
    merged_digests: tuple[Digest, ...] = ()
    """The files that 0.5.0 imported without a batch, after it had merged their added values."""


class Manifest(ManifestExtension):
    version: Literal[1] = 1
    revision: int = 0
    """Rises with each change of batches."""
    batches: tuple[Batch, ...] = ()
    summary: DataSummary | None = None
    summarized_counts: tuple[int, int] = (0, 0)
    """The rows and the fraud labels that the batches had when summary was computed."""
    confirmed_profile: TrainingProfile | None = None
    """Of the last batch that was held and confirmed. Later batches may resemble it instead."""
    restored_format: FileFormat | None = None
    """The format from a backup that has no rows. It applies until a file is imported."""
    expiry_unix_seconds: int | None = None
    """The rows that were older than this have been erased, under retention_days."""
    sources: dict[Digest, SourceState] = Field(default_factory=dict)
    """By the digest of the path."""

    @property
    def has_ids(self) -> bool:
        return any(batch.has_ids for batch in self.list_batches("rows"))

    @property
    def has_only_ids(self) -> bool:
        """False while rows without ids are stored, which data_path may yet replace."""
        return self.has_ids and all(batch.has_ids for batch in self.list_batches("rows"))

    @property
    def clock_unix_seconds(self) -> int:
        """The time from which ages are measured, so that a replay ages like live data."""
        if self.newest_row_unix_seconds is not None:
            return self.newest_row_unix_seconds
        batches = (batch for batch in self.batches if not batch.is_withdrawn)
        return max((batch.clock_unix_seconds or 0 for batch in batches), default=0)

    def list_batches(self, kind: BatchKind) -> list[Batch]:
        return [batch for batch in self.batches if batch.kind == kind and not batch.is_withdrawn]

    def get_newest_batch_sizes(self) -> dict[int, int]:
        """Return, by data revision, the row counts of the newest batches of rows or labels."""
        sizes = sorted(
            (create_data_revision(batch.claimed_revision, batch.import_unix_nanoseconds), count)
            for batch in self.batches
            if batch.kind != "deletion" and batch.changed_count != 0
            if (count := min(batch.changed_count or batch.row_count, batch.row_count))
        )
        return dict(sizes[-ANNOUNCED_BATCH_COUNT:])

    def count_batches_before(self, unix_nanoseconds: int) -> int:
        return sum(batch.import_unix_nanoseconds < unix_nanoseconds for batch in self.batches)

    def list_batches_since(self, revision: int) -> list[Batch]:
        """Return the batches that were added, rewritten or withdrawn after revision."""
        return [batch for batch in self.batches if batch.revision > revision]

    def find_newest_batch(self, kind: BatchKind = "rows") -> Batch | None:
        """Return the batch whose file was read last."""
        batches = self.list_batches(kind)
        return max(batches, key=lambda batch: batch.read_unix_nanoseconds, default=None)

    def attach_format(self, options: InputOptions, kind: BatchKind = "rows") -> InputOptions:
        """Return options with the format in which the newest file of kind was written."""
        batch = self.find_newest_batch(kind)
        return options.attach_format(batch.format if batch else self.restored_format)

    def compute_content_digest(self) -> str:
        """Return the digest of the data file or, with ids, one of all batches."""
        batch = self.find_newest_batch()
        return batch.source_digest if batch and not self.has_ids else self.compute_data_key(0)

    def compute_data_key(self, label_delay_days: int) -> str:
        """Return a digest that changes whenever the rows or their labels may have."""
        digests = [batch.file_digests for batch in self.batches if batch.file_digests]
        return compute_digest(encode_json([digests, self.clock_unix_seconds, label_delay_days]))


def get_row_directory(state_directory: Path) -> Path:
    return state_directory / ROW_DIRECTORY


_EXTENSIONS = TypeAdapter(tuple[ManifestExtension, list[BatchExtension]])


def load_manifest(
    state_directory: Path, names: tuple[str, ...] = MANIFEST_FILES
) -> Manifest | None:
    """Return None if no intact manifest is stored."""
    for name in names:
        if content := read_private_file(get_row_directory(state_directory) / name, Manifest):
            return _extend_manifest(content[0], get_bytes(content[1], _EXTENSION_KEY))
    return None


def _extend_manifest(header: Manifest, content: bytes | None) -> Manifest:
    fields: dict[str, Any] = {}
    if content:
        extension, batch_extensions = _EXTENSIONS.validate_json(content)
        fields, updates = dict(extension), list(map(dict, batch_extensions))
    else:
        digests = {item.source_digest for item in header.sources.values()}
        digests -= {item.source_digest for item in header.batches}
        failed_digests = {item.source_digest for item in header.sources.values() if item.error}
        fields = {"merged_digests": tuple(sorted(filter(None, digests - failed_digests)))}
        # This orders different batches by their import, and copies of one by their revision.
        updates = [
            {"read_unix_nanoseconds": item.import_unix_nanoseconds + item.revision - item.number}
            for item in header.batches
        ]
    pairs = zip(header.batches, updates, strict=True)
    batches = tuple(batch.model_copy(update=update) for batch, update in pairs)
    return header.model_copy(update=fields | {"batches": batches})


def store_manifest(state_directory: Path, manifest: Manifest, name: str) -> None:
    header = manifest.model_dump(mode="json")
    extension = {key: header.pop(key) for key in ManifestExtension.model_fields}
    batch_extensions = [
        {key: batch.pop(key) for key in BatchExtension.model_fields} for batch in header["batches"]
    ]
    content = encode_private_file(
        encode_json(header), **{_EXTENSION_KEY: encode_json([extension, batch_extensions])}
    )
    write_atomically(get_row_directory(state_directory) / name, content, PRIVATE_FILE_MODE)


def get_stored_options(state_directory: Path, options: InputOptions) -> InputOptions:
    """Return the options with which the newest stored rows were read, or options if none are."""
    batch = (load_manifest(state_directory) or Manifest()).find_newest_batch()
    return batch.input if batch else options
