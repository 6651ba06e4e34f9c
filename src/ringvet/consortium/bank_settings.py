"""The settings that a bank works with: the ring's, less what it has not consented to.

The kit has the charter's settings, to which the bank agreed by enrolling. The ring's later ones
come from replicas, so each is compared with what the bank has used so far.
"""

import json
from collections.abc import Mapping
from contextlib import suppress
from functools import lru_cache
from pathlib import Path
from typing import Any, Self

import structlog
from filelock import BaseFileLock
from pydantic import Field

from ringvet.consortium.amendable_keys import KEY_RULES, list_values
from ringvet.consortium.config import BankConfig
from ringvet.consortium.kits import SETTINGS_FILE, load_settings
from ringvet.data.schema import Column, Schema
from ringvet.data.schema_growth import describe_added_column
from ringvet.protocol.document import Document, compute_digest
from ringvet.settings import LearningSettings
from ringvet.storage.files import PRIVATE_FILE_MODE, create_directory, write_atomically
from ringvet.storage.locks import create_file_lock

logger = structlog.get_logger()

ADOPTED_SETTINGS_FILE = "adopted-settings.txt"

Terms = Mapping[str, str]
"""The values that a bank accepts, as JSON by their key. A column has its digest."""


class AdoptedSettings(Document):
    ring_digest: str
    """Of the ring's settings from which these follow."""
    settings: LearningSettings
    amendment_id: int = 0
    """0.5.0 applies no consent to this amendment or an earlier one again."""
    terms: dict[str, str] = Field(default_factory=dict)
    """Holds the three properties below. 0.5.0 reads no other field, and drops these."""

    @classmethod
    def create(
        cls,
        ring_digest: str,
        settings: LearningSettings,
        enacted_id: int,
        consent_index: int,
        consent_unix_seconds: float,
    ) -> Self:
        terms = {
            "enacted_id": str(enacted_id),
            "consent_index": str(consent_index),
            "consent_unix_seconds": str(consent_unix_seconds),
        }
        amendment_id = max(0, consent_index - 1)
        return cls(
            ring_digest=ring_digest, settings=settings, amendment_id=amendment_id, terms=terms
        )

    @property
    def enacted_id(self) -> int | None:
        """The newest amendment that settings reflects, or None in a file of 0.5.0."""
        return int(self.terms["enacted_id"]) if "enacted_id" in self.terms else None

    @property
    def consent_index(self) -> int:
        """The bank's consents up to this ledger index have been applied."""
        return int(self.terms.get("consent_index", 0))

    @property
    def consent_unix_seconds(self) -> float:
        """Orders consents across a forced recovery, which reuses ledger indexes."""
        return float(self.terms.get("consent_unix_seconds", 0))


def get_adopted_path(config: BankConfig) -> Path:
    return config.state_directory / ADOPTED_SETTINGS_FILE


def read_adopted_settings(path: Path) -> AdoptedSettings | None:
    """Return None if the file is absent or damaged."""
    with suppress(FileNotFoundError, NotADirectoryError):
        checksum, _, data = path.read_bytes().partition(b"\n")
        if checksum == compute_digest(data).encode():
            return AdoptedSettings.model_validate_json(data)
        logger.error("private_file_damaged", path=str(path))
    return None


def load_adopted_settings(config: BankConfig) -> AdoptedSettings:
    """Without an intact file, return the kit's. The ring's then replace them, as on a new disk."""
    if adopted := read_adopted_settings(get_adopted_path(config)):
        return adopted
    digest = compute_digest((config.kit_directory / SETTINGS_FILE).read_bytes())
    return AdoptedSettings.create(digest, load_settings(config.kit_directory), 0, 0, 0)


def lock_adopted_settings(config: BankConfig) -> BaseFileLock:
    create_directory(config.state_directory, 0o700)
    return create_file_lock(get_adopted_path(config).with_suffix(".lock"))


def restore_adopted_settings(config: BankConfig, restored: AdoptedSettings) -> None:
    """Keep the stored settings if they follow from a later consent or amendment."""

    def get_position(item: AdoptedSettings) -> tuple[float, int, int]:
        return (
            item.consent_unix_seconds,
            item.consent_index or item.amendment_id,
            item.enacted_id or 0,
        )

    with lock_adopted_settings(config):
        stored = read_adopted_settings(get_adopted_path(config))
        if stored is None or get_position(restored) > get_position(stored):
            store_adopted_settings(config, restored)


def store_adopted_settings(config: BankConfig, adopted: AdoptedSettings) -> None:
    data = adopted.model_dump_json().encode()
    content = compute_digest(data).encode() + b"\n" + data
    write_atomically(get_adopted_path(config), content, PRIVATE_FILE_MODE)


def load_bank_settings(config: BankConfig) -> LearningSettings:
    """Return the settings that the bank last adopted. It needs no connection."""
    return load_adopted_settings(config).settings


def _digest_column(column: Column) -> str:
    return compute_digest(column.to_bytes(exclude={"is_withheld"}))[:32]


def list_terms(settings: LearningSettings) -> dict[str, str]:
    """Return the terms with which a bank accepts all of settings that it does not withhold."""
    terms = {
        key: json.dumps(value)
        for key, value in list_values(settings).items()
        if KEY_RULES[key].revealing_change
    }
    return terms | {
        f"column.{index}": _digest_column(column)
        for index, column in enumerate(settings.data_schema.columns)
        if column.is_added and not column.is_withheld
    }


def constrain_settings(
    own: LearningSettings, ring: LearningSettings, terms: Terms
) -> LearningSettings:
    """Return ring, but with the value of terms, or else of own, where ring's reveals more.

    A fixed key keeps own's value.
    """
    own_values = list_values(own)
    tables: dict[str, Any] = ring.model_dump(exclude={"data_schema"})
    for key, value in list_values(ring).items():
        rule, (table, _, name) = KEY_RULES[key], key.rpartition(".")
        permitted = json.loads(terms[key]) if key in terms else own_values[key]
        if rule.fixed_reason or rule.is_revealing(permitted, value):
            (tables[table] if table else tables)[name] = permitted
    schema = _constrain_schema(own, ring.data_schema, terms)
    return LearningSettings.model_validate(tables | {"data_schema": schema})


def _constrain_schema(own: LearningSettings, schema: Schema, terms: Terms) -> Schema:
    if schema.founding_schema != own.data_schema.founding_schema:
        return own.data_schema
    accepted_terms = {*list_terms(own).items(), *terms.items()}
    return schema.withhold_columns(
        {
            index
            for index, column in enumerate(schema.columns)
            if column.is_added and (f"column.{index}", _digest_column(column)) not in accepted_terms
        }
    )


def list_unshared_keys(own: LearningSettings, ring_text: str) -> list[str]:
    """Return the keys that a bank must share with the leader, and in which own reveals less."""
    own_values, ring_values = list_values(own), _parse_values(ring_text)
    return [
        key
        for key, value in ring_values.items()
        if KEY_RULES[key].is_common and KEY_RULES[key].is_revealing(own_values[key], value)
    ]


@lru_cache(maxsize=1)
def _parse_values(text: str) -> dict[str, Any]:
    return list_values(LearningSettings.model_validate_json(text))


def describe_differences(own: LearningSettings, ring: LearningSettings) -> list[str]:
    """Return one line for each change of own that ring would need the bank's consent for."""
    kept = constrain_settings(own, ring, {})
    accepted = constrain_settings(own, ring, list_terms(ring))
    kept_values = list_values(kept)
    lines = [
        f"{key}: {kept_values[key]} -> {value}"
        for key, value in list_values(accepted).items()
        if value != kept_values[key]
    ]
    columns = zip(kept.data_schema.columns, accepted.data_schema.columns, strict=True)
    return lines + [describe_added_column(new) for old, new in columns if old != new]
