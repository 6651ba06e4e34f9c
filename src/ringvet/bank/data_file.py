"""The data file that a bank's configuration names."""

from ringvet.consortium.config import BankConfig
from ringvet.data.dataset import Dataset, open_dataset
from ringvet.data.schema import Schema
from ringvet.data.tables.sources import get_source_status
from ringvet.protocol.document import compute_digest


def open_bank_dataset(config: BankConfig, schema: Schema) -> Dataset:
    return open_dataset(config.data_path, schema, config.state_directory / "cache", config.input)


def compute_source_key(config: BankConfig, schema: Schema) -> str:
    """Return a digest of the data file's status, schema and input options. No row is read."""
    status = repr(get_source_status(config.data_path)).encode()
    return compute_digest(status + schema.to_bytes() + config.input.to_bytes())
