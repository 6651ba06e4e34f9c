"""Checks of a member's installation, each of which names its cause and fix."""

import asyncio
import os
import shutil
from collections.abc import Callable, Iterator
from datetime import UTC, datetime
from pathlib import Path

from ringvet.consortium.bank_settings import load_bank_settings
from ringvet.consortium.config import BankConfig, ClientConfig, NodeConfig, ReplicaConfig
from ringvet.consortium.expiry import EXPIRY_WARNING_PERIOD, RENEWAL_ADVICE
from ringvet.consortium.findings import DoctorFinding
from ringvet.consortium.kits import load_charter, load_end_layer_seed, load_settings
from ringvet.consortium.reachability import check_replicas
from ringvet.errors import RingvetError
from ringvet.ledger.etcd_binary import require_etcd
from ringvet.protocol.identity import load_certificates
from ringvet.transport.credentials import Credentials

_MIN_FREE_BYTES = 2**30


def diagnose_member(config: ClientConfig) -> Iterator[DoctorFinding]:
    """Yield findings as they are made. Checks that need a failed one are left out."""
    try:
        credentials = config.load_credentials()
    except RingvetError as error:
        yield DoctorFinding.fail("kit", "kit_invalid", str(error))
        return
    yield (certificate_finding := check_certificate(credentials))
    if isinstance(config, NodeConfig):
        yield check_state_directory(config.state_directory)
        yield _run_check("device", "device_unavailable", lambda: _describe_device(config.device))
        try:
            load_settings(config.kit_directory)
        except (RingvetError, OSError) as error:
            yield DoctorFinding.fail("settings", "kit_invalid", str(error))
            return
    if isinstance(config, ReplicaConfig):
        yield _run_check("charter", "kit_invalid", lambda: _describe_charter(config))
        if len(config.replicas) > 1:
            yield _run_check("etcd", "etcd_missing", lambda: str(require_etcd()))
    if isinstance(config, BankConfig):
        yield _run_check("end-layer seed", "kit_invalid", lambda: _describe_seed(config))
        yield _run_check("amendments", "kit_invalid", lambda: _describe_adoption(config))
        yield check_data(config)
    if certificate_finding.level != "failed":
        yield from asyncio.run(check_replicas(config, credentials))


def _run_check(subject: str, failure_cause: str, describe: Callable[[], str]) -> DoctorFinding:
    try:
        return DoctorFinding.succeed(subject, describe())
    except (RingvetError, OSError) as error:
        return DoctorFinding.fail(subject, failure_cause, str(error))


def check_certificate(credentials: Credentials) -> DoctorFinding:
    certificate, now = load_certificates(credentials.certificate_pem)[0], datetime.now(UTC)
    start, end = certificate.not_valid_before_utc, certificate.not_valid_after_utc
    owner = f"{credentials.identity.role} {credentials.identity.name!r}"
    advice = RENEWAL_ADVICE
    if now < start:
        message = f"valid from {start:%F %T} UTC, but the clock says {now:%F %T}. Set the clock."
        return DoctorFinding.fail("certificate", "clock_wrong", message)
    if now > end:
        return DoctorFinding.fail(
            "certificate", "expired", f"{owner}, expired on {end:%F}. {advice}"
        )
    if now > end - EXPIRY_WARNING_PERIOD:
        return DoctorFinding.warn(
            "certificate", "expiring", f"{owner}, expires on {end:%F}. {advice}"
        )
    return DoctorFinding.succeed("certificate", f"{owner}, valid until {end:%F}")


def check_state_directory(directory: Path) -> DoctorFinding:
    existing = next(path for path in (directory, *directory.parents) if path.exists())
    if not existing.is_dir() or not os.access(existing, os.W_OK):
        message = f"{existing} is not a directory that this user can write to"
        return DoctorFinding.fail("state_directory", "not_writable", message)
    free_bytes = shutil.disk_usage(existing).free
    message = f"{free_bytes / 2**30:,.1f} GiB free"
    if free_bytes < _MIN_FREE_BYTES:
        return DoctorFinding.warn("state_directory", "disk_low", f"only {message}")
    return DoctorFinding.succeed("state_directory", message)


def check_data(config: BankConfig) -> DoctorFinding:
    from ringvet.data.file_lists import list_tables
    from ringvet.data.reading_errors import convert_unexpected_errors
    from ringvet.data.validation import validate_bank_files  # Only banks pay for importing polars.

    if config.input.id_columns:  # Files come and go, and check_stored_rows reads the new ones.
        return DoctorFinding.succeed("data", "`ringvet bank batches` lists the imported files")
    try:
        schema = load_bank_settings(config).data_schema
        with convert_unexpected_errors(config.data_path):
            report = validate_bank_files(list_tables(config.data_path), schema, config.input)
    except (RingvetError, OSError) as error:
        cause = "schema_mismatch" if config.data_path.exists() else "data_missing"
        return DoctorFinding.fail("data", cause, str(error))
    if report is None:
        return DoctorFinding.fail("data", "schema_mismatch", f"{config.data_path} has no data rows")
    message = f"{report.row_count:,} rows match the schema, {report.fraud_count:,} of them fraud"
    if report.warnings:
        return DoctorFinding.warn("data", "data_unusual", "; ".join((message, *report.warnings)))
    return DoctorFinding.succeed("data", message)


def _describe_adoption(config: BankConfig) -> str:
    columns = load_bank_settings(config).data_schema.columns
    withheld_count = sum(column.is_withheld for column in columns)
    text = f"{sum(column.is_added for column in columns)} additions to the schema"
    return text + f", {withheld_count} withheld (`ringvet bank consent`)" * bool(withheld_count)


def _describe_device(name: str) -> str:
    if name == "cpu":
        return name
    from ringvet.model.devices import parse_device

    return str(parse_device(name))


def _describe_charter(config: ReplicaConfig) -> str:
    charter = load_charter(config.kit_directory)
    return f"run {charter.run_id}, {len(charter.certificates)} founding members"


def _describe_seed(config: BankConfig) -> str:
    load_end_layer_seed(config.kit_directory)
    return "present and private"
