"""Reads the banks' files before a simulation claims its directory, so that errors come early."""

from concurrent.futures import BrokenExecutor, Executor, ProcessPoolExecutor, ThreadPoolExecutor
from itertools import repeat
from multiprocessing import get_context
from pathlib import Path

from ringvet.bank.rows.configured_files import list_configured_files
from ringvet.bank.rows.manifest import Manifest, load_manifest
from ringvet.consortium.config import BankConfig
from ringvet.consortium.kits import CHARTER_FILE
from ringvet.data.file_lists import compute_input_digest, list_tables
from ringvet.data.schema import Schema
from ringvet.data.validation import FileReport, merge_warnings, validate_bank_files
from ringvet.model.parallel import count_usable_cores
from ringvet.simulation.cluster import ClusterSpec
from ringvet.simulation.planning import VALIDATION_THREAD_COUNT
from ringvet.simulation.processes import attach_to_simulator
from ringvet.simulation.run import RunError
from ringvet.simulation.trained_data import create_row_config

MAX_PROCESS_COUNT = 8


def _validate_bank(config: BankConfig, path: Path, schema: Schema) -> FileReport | None:
    if (manifest := load_manifest(config.state_directory) or Manifest()).has_ids:
        files = (
            item for item in list_configured_files(config, schema) if not item.is_imported(manifest)
        )
        paths = [item.request.path for item in files if item.request.kind == "rows"]
    else:
        paths = list_tables(path)
    return validate_bank_files(paths, schema, config.input)


def _create_executor(bank_count: int) -> Executor:
    """Threads mostly wait for the GIL, but with few banks or cores they need no fork server."""
    count = min(bank_count, count_usable_cores(), MAX_PROCESS_COUNT)
    if count <= VALIDATION_THREAD_COUNT:
        return ThreadPoolExecutor(VALIDATION_THREAD_COUNT)
    return ProcessPoolExecutor(count, get_context("forkserver"), attach_to_simulator)


def check_bank_files(run_directory: Path, spec: ClusterSpec) -> list[str]:
    """Return warnings, or raise DataError or RunError. Files imported by id are not read again."""
    schema, files = spec.settings.data_schema, spec.bank_files
    configs = [create_row_config(run_directory, spec, name) for name in files]
    try:
        with _create_executor(len(files)) as executor:
            all_reports = executor.map(_validate_bank, configs, files.values(), repeat(schema))
            results = dict(zip(files, all_reports, strict=True))
    except BrokenExecutor:
        raise RunError("a process that read the banks' files was killed.") from None
    reports = {name: report for name, report in results.items() if report}
    is_new = not (run_directory / CHARTER_FILE).exists()
    has_labels = any("labels_path" in options for options in spec.row_options.values())
    if is_new and not (has_labels or any(report.fraud_count for report in reports.values())):
        raise RunError(
            f"no row of any file has a true {schema.label!r}, so nothing can be learnt. If another "
            "value marks fraud, name it with --fraud-value. If the labels are in other files, pass "
            "--labels."
        )
    copies = _describe_copies([spec.bank_files[name] for name in reports])
    if copies and is_new:
        raise RunError(f"{copies[0]} Remove one.")
    return [*copies, *merge_warnings(list(reports.values()))]


def _describe_copies(paths: list[Path]) -> list[str]:
    first_paths: dict[str, Path] = {}
    return [
        f"{first} and {path} have the same content, so each row would spend its privacy budget at "
        "two banks, and count twice in the floor."
        for path in paths
        if (first := first_paths.setdefault(compute_input_digest(path), path)) != path
    ]
