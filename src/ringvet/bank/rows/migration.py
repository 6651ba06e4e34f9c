"""Moves the copy of the data file that 0.3.0 and 0.4.0 kept into the row store."""

from ringvet.bank.rows.accepted_copy import ACCEPTED_DIRECTORY, load_accepted_data
from ringvet.bank.rows.importing import import_file
from ringvet.bank.rows.requests import ImportRequest
from ringvet.bank.rows.store import RowStore
from ringvet.data.errors import DataError
from ringvet.data.tables.sources import compute_source_digest


def migrate_accepted_copy(store: RowStore) -> None:
    """Import the copy into an empty store, so that the bank has rows while its file is held.

    If the copy is damaged, or this release refuses it, only its summary is compared with the file.
    """
    state_directory = store.config.state_directory
    if store.manifest.batches or not (accepted := load_accepted_data(state_directory)):
        return
    path = state_directory / ACCEPTED_DIRECTORY / accepted.content_digest[:16] / accepted.file_name
    # A format that this release no longer detects may be stated in [input] since the upgrade.
    stated = accepted.input.apply_overrides(store.config.input).model_copy(
        update={"id_columns": ()}
    )
    for options in (accepted.input, stated):
        try:
            if compute_source_digest(path) == (accepted.copy_digest or accepted.content_digest):
                request = ImportRequest(
                    path, "rows", options, is_confirmed=True, is_configured=True
                )
                batch = import_file(store, request).batch
                # The copy has no separator or header, so the data file is read for its format.
                store.update_batch(batch, source_name=ACCEPTED_DIRECTORY, format=None)
            return
        except DataError as error:
            if isinstance(error.__cause__, OSError):
                raise
