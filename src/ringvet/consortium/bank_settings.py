"""The settings that a bank works with: the ring's, less what it has not consented to.

The kit has the charter's settings, to which the bank agreed by enrolling. The ring's later ones
come from replicas, so each is compared with what the bank has used so far.
"""

import json
from collections.abc import Mapping
from contextlib import suppress
from functools import lru_cache
from pathlib import Path
from typing import Any

import structlog
from pydantic import Field

from ringvet.consortium.amendable_keys import KEY_RULES, list_values
from ringvet.consortium.config import BankConfig
from ringvet.consortium.kits import SETTINGS_FILE, load_settings
from ringvet.data.schema import Column, Schema
from ringvet.data.schema_growth import describe_added_column
from ringvet.protocol.document import Document, compute_digest
from ringvet.settings import LearningSettings
from ringvet.storage.files import PRIVATE_FILE_MODE, write_atomically

logger = structlog.get_logger()

ADOPTED_SETTINGS_FILE = "adopted-settings.txt"

Terms = Mapping[str, str]
"""The values that a bank accepts, as JSON by their key. A column has its digest."""


class AdoptedSettings(Document):
    ring_digest: str
    """Of the ring's settings from which these follow."""
    settings: LearningSettings
    amendment_id: int = 0
    """The newest amendment to which the bank has consented."""
    terms: dict[str, str] = Field(default_factory=dict)
    """What it has accepted of that amendment, and the ring has yet to enact."""


def get_adopted_path(config: BankConfig) -> Path:
    return config.state_directory / ADOPTED_SETTINGS_FILE


def load_adopted_settings(config: BankConfig) -> AdoptedSettings:
    """Without an intact file, return the kit's. The ring's then replace them, as on a new disk."""
    with suppress(FileNotFoundError, NotADirectoryError):
        checksum, _, data = (path := get_adopted_path(config)).read_bytes().partition(b"\n")
        if checksum == compute_digest(data).encode():
            return AdoptedSettings.model_validate_json(data)
        logger.error("private_file_damaged", path=str(path))
    settings = load_settings(config.kit_directory)
    digest = compute_digest((config.kit_directory / SETTINGS_FILE).read_bytes())
    return AdoptedSettings(ring_digest=digest, settings=settings)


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
    """Return ring, but with own's value where a change is fixed, or reveals more without terms."""
    own_values, offered_terms = list_values(own), list_terms(ring)
    tables: dict[str, Any] = ring.model_dump(exclude={"data_schema"})
    for key, value in list_values(ring).items():
        rule, (table, _, name) = KEY_RULES[key], key.rpartition(".")
        is_revealing = rule.is_revealing(own_values[key], value)
        if rule.fixed_reason or (is_revealing and terms.get(key) != offered_terms[key]):
            (tables[table] if table else tables)[name] = own_values[key]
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
