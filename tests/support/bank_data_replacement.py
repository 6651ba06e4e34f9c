"""Fixtures and helpers that test_bank_data_replacement.py shares with other tests."""

from contextlib import suppress
from types import SimpleNamespace

from ringvet.bank import local_model_store
from ringvet.bank.end_layer_store import EndLayerStore
from ringvet.bank.local_model_store import (
    create_local_model_file,
    store_local_model,
)
from ringvet.bank.private_files import encode_private_file, read_private_file
from ringvet.bank.rows.configured_files import import_configured_files
from ringvet.bank.rows.manifest import load_manifest
from ringvet.bank.rows.requests import DataHeldError
from ringvet.data.options import InputOptions
from ringvet.model.weights import create_initial_weights
from ringvet.protocol.document import Document
from ringvet.serving import assembly as serving
from tests.support.bank_data_watcher import (
    SCHEMA,
    SETTINGS,
    replace_file,
)


def accept_rows(config, rows):
    """Return the summary of rows, once they are confirmed and accepted."""
    replace_file(config, rows.write_csv())
    import_configured_files(config, SCHEMA, is_confirmed=True)
    return load_manifest(config.state_directory).summary


def update_local_model(config):
    store_local_model(config, create_local_model_file(config, SCHEMA))


def set_input_options(config, **options):
    return config.model_copy(update={"input": InputOptions(**options)})


def start_bank(config, is_confirmed=False):
    """Import the data file unless it is held, and train the local model on the stored rows."""
    with suppress(DataHeldError):
        import_configured_files(config, SCHEMA, is_confirmed=is_confirmed)
    if load_manifest(config.state_directory).batches:
        update_local_model(config)


def assemble_model(config, end_layer_profile=None):
    release = serving.Release(
        SETTINGS,
        config.input,
        end_layer_profile,
        {"digest": "0" * 64},
        (),
        id=1,
        weights=create_initial_weights(SETTINGS.model, 0),
        end_layers=EndLayerStore(config.state_directory, SETTINGS, b"seed").load(None).eval(),
    )
    selection = SimpleNamespace(count_malicious_banks=lambda: 0)
    return serving._assemble_model(config, release, selection, {})


def downgrade_local_model(config):
    """Replace the stored model's header with one of 0.3.0."""

    class ReleasedHeader(Document):
        version: int = 1
        source_key: str = "0" * 64

    path = config.state_directory / local_model_store.LOCAL_MODEL_FILE
    arrays = read_private_file(path, local_model_store.LocalModelHeader)[1]
    path.write_bytes(encode_private_file(ReleasedHeader(), **arrays))
