"""The data file that a bank's configuration names."""

from ringvet.consortium.config import BankConfig
from ringvet.data.cache import prune_cache
from ringvet.data.dataset import Dataset, open_dataset
from ringvet.data.schema import Schema
from ringvet.data.tables.sources import get_source_status
from ringvet.protocol.document import compute_digest

READING_VERSION = 3
"""Increment it when a file gives other rows than before, so that banks rebuild their models."""
CACHE_DIRECTORY = "cache"


def open_bank_dataset(config: BankConfig, schema: Schema) -> Dataset:
    cache_directory = config.state_directory / CACHE_DIRECTORY
    return open_dataset(config.data_path, schema, cache_directory, config.input)


def prune_bank_cache(config: BankConfig) -> None:
    prune_cache(config.data_path, config.state_directory / CACHE_DIRECTORY)


def compute_source_key(config: BankConfig, schema: Schema) -> str:
    """Return a digest of the data file's status, schema and input options. No row is read."""
    status = repr((READING_VERSION, get_source_status(config.data_path))).encode()
    return compute_digest(status + schema.to_bytes() + config.input.to_bytes())
