"""The check of `ringvet doctor` that reads a bank's state directory."""

from collections.abc import Iterator

from ringvet.bank.accepted_data import load_accepted_data
from ringvet.bank.data_admission import (
    DataHeldError,
    find_load_failure,
    is_data_file_accepted,
    validate_replacement,
)
from ringvet.consortium.config import BankConfig
from ringvet.consortium.findings import Finding
from ringvet.consortium.kits import load_settings
from ringvet.errors import RingvetError

_SUBJECT = "data replacement"


def check_replacement(config: BankConfig) -> Iterator[Finding]:
    """Yield a finding if the data file is valid, but the bank does not use its rows."""
    try:
        settings = load_settings(config.kit_directory)
        if is_data_file_accepted(config, settings.data_schema):
            return
        candidate = validate_replacement(config, settings)
        accepted = load_accepted_data(config.state_directory)
        failure = find_load_failure(config, settings.data_schema)
    except DataHeldError as error:
        yield Finding.fail(_SUBJECT, "data_held", str(error))
    except (RingvetError, OSError):
        return  # diagnose_member reports an invalid kit, state directory or data file.
    else:
        if accepted and not accepted.has_same_rows(candidate):
            cause = failure or "it does so once it runs and its disk has space for a copy"
            message = f"the bank has not loaded the present {config.data_path}: {cause}"
            yield Finding.warn(_SUBJECT, "data_not_loaded", message)
