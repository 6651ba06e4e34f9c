"""Which rows each simulated bank's turns have trained on, and the laps that new rows have added."""

from contextlib import suppress
from dataclasses import replace
from pathlib import Path

from ringvet.bank.rows.configured_files import list_configured_files
from ringvet.bank.rows.manifest import Manifest, load_manifest
from ringvet.consortium.config import BankConfig
from ringvet.consortium.documents import load_document
from ringvet.data.errors import DataError
from ringvet.data.file_lists import compute_input_digest
from ringvet.data.schema import Schema
from ringvet.logs import read_log_events
from ringvet.protocol.document import Digest, Document, compute_digest
from ringvet.simulation.cluster import ClusterSpec
from ringvet.simulation.report import RunReport
from ringvet.storage.files import write_atomically

TRAINED_DATA_FILE = "trained-data.json"
_EMPTY_DIGEST = Manifest().compute_content_digest()


class TrainedData(Document):
    """The content of each active bank's rows at its newest turn in the model of a complete run."""

    lap_count: int
    digests: dict[str, Digest]
    added_laps: tuple[int, ...] = ()
    """The laps that were added for new rows, and not by --laps."""
    added_columns_digest: str = ""


def create_row_config(run_directory: Path, spec: ClusterSpec, name: str) -> BankConfig:
    """Return the part of a bank's configuration that concerns its rows."""
    return BankConfig.model_construct(
        state_directory=run_directory / "banks" / name / "state",
        data_path=spec.bank_files[name].absolute(),
        input=spec.input_options[name],
        **spec.row_options.get(name, {}),
    )


def record_trained_data(run_directory: Path, spec: ClusterSpec, report: RunReport) -> None:
    """Call once the run is complete."""
    attempt_ids = {turn.bank: turn.attempt_id for turn in report.turns if turn.in_final_model}
    previous, digests = _load_record(run_directory), {}
    for name in spec.bank_files.keys() - report.inactive_banks:
        log_path = run_directory / "banks" / name / "log.jsonl"
        digests[name] = (
            _find_turn_digest(log_path, attempt_ids.get(name))
            or previous.digests.get(name)
            or _compute_stored_digest(create_row_config(run_directory, spec, name))
        )
    update = {
        "lap_count": report.lap_count or 0,
        "digests": digests,
        "added_columns_digest": _digest_added_columns(spec),
    }
    _store_record(run_directory, previous.model_copy(update=update))


def list_untrained_banks(run_directory: Path, spec: ClusterSpec) -> list[str]:
    """Return the banks with rows or labels that no turn has seen. A held file does not count."""
    names, record = [], _load_record(run_directory)
    if _digest_added_columns(spec) not in ("", record.added_columns_digest):
        return sorted(record.digests)
    for name, trained_digest in sorted(record.digests.items()):
        config = create_row_config(run_directory, spec, name)
        with suppress(DataError, OSError):  # The bank trains on the rows that it has stored.
            is_changed = _compute_stored_digest(config) not in (trained_digest, _EMPTY_DIGEST)
            if is_changed or _has_new_files(config, spec.settings.data_schema):
                names.append(name)
    return names


def _digest_added_columns(spec: ClusterSpec) -> str:
    schema = spec.settings.data_schema
    return compute_digest(schema.to_bytes()) if schema.columns[-1].is_added else ""


def _has_new_files(config: BankConfig, schema: Schema) -> bool:
    """Compare the content, since a copy of the run's files has another status."""
    manifest = load_manifest(config.state_directory) or Manifest()
    digests = {batch.source_digest for batch in manifest.batches}
    files = (
        item for item in list_configured_files(config, schema) if not item.find_state(manifest)
    )
    names = [*schema.source_names, schema.label, *config.input.id_columns]
    # A bank of an earlier release has no store until it runs.
    return bool(digests) and any(
        compute_input_digest(item.request.path, names) not in digests for item in files
    )


def list_banks_awaiting_lap(run_directory: Path, spec: ClusterSpec) -> list[str]:
    """Like list_untrained_banks, but none if spec has laps left to train anyway."""
    is_complete = _load_record(run_directory).lap_count == spec.rules.lap_count
    return list_untrained_banks(run_directory, spec) if is_complete else []


def add_lap(run_directory: Path, spec: ClusterSpec) -> ClusterSpec:
    record = _load_record(run_directory)
    lap_count = record.lap_count + 1
    added_laps = tuple(sorted({*record.added_laps, lap_count}))
    _store_record(run_directory, record.model_copy(update={"added_laps": added_laps}))
    return replace(spec, rules=spec.rules.model_copy(update={"lap_count": lap_count}))


def include_added_laps(run_directory: Path, lap_count: int | None) -> int | None:
    """Return --laps with the laps that were added after it, so that a command can be repeated."""
    added_laps = _load_record(run_directory).added_laps
    while lap_count is not None and lap_count + 1 in added_laps:
        lap_count += 1
    return lap_count


def count_trained_laps(run_directory: Path) -> int:
    return _load_record(run_directory).lap_count


def _compute_stored_digest(config: BankConfig) -> str:
    return (load_manifest(config.state_directory) or Manifest()).compute_content_digest()


def _load_record(run_directory: Path) -> TrainedData:
    path = run_directory / TRAINED_DATA_FILE
    return (
        load_document(TrainedData, path) if path.exists() else TrainedData(lap_count=0, digests={})
    )


def _store_record(run_directory: Path, record: TrainedData) -> None:
    write_atomically(run_directory / TRAINED_DATA_FILE, record.to_bytes())


def _find_turn_digest(log_path: Path, attempt_id: int | None) -> str | None:
    """Return the digest of the rows that a bank had loaded at attempt_id, or for None its first.

    The log spans every start, however it ended. One of 0.3.0 or earlier has no digests.
    """
    digests: dict[int | None, str | None] = {}
    loaded_digest = None
    for event in read_log_events(log_path) if log_path.exists() else ():
        if event["event"] == "data_loaded":
            digests.setdefault(None, loaded_digest := event.get("content_digest"))
        elif event["event"] == "turn_started":
            digests[event["attempt_id"]] = loaded_digest
    return digests.get(attempt_id)
