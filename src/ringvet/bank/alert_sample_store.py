"""The samples of alerts that a bank has drawn for labelling. They hold hashes of ids, no values."""

import time
from pathlib import Path

from ringvet.bank.private_files import encode_private_file, read_private_file
from ringvet.errors import RingvetError
from ringvet.model.ensemble.alert_samples import AlertSample
from ringvet.storage.files import (
    PRIVATE_FILE_MODE,
    create_directory,
    list_matching_paths,
    write_atomically,
)

SAMPLE_DIRECTORY, SAMPLE_PATTERN = "alert-samples", "[0-9]*.sample"


class DamagedSampleError(RingvetError):
    """A stored sample is damaged, and the model would lack the correction that it may hold."""


def store_alert_sample(state_directory: Path, sample: AlertSample) -> None:
    """Do nothing if an equal sample is stored."""
    if sample in load_alert_samples(state_directory):
        return
    path = state_directory / SAMPLE_DIRECTORY / f"{time.time_ns():020}.sample"
    create_directory(path.parent, 0o700)
    write_atomically(path, encode_private_file(sample), PRIVATE_FILE_MODE)


def load_alert_samples(state_directory: Path) -> list[AlertSample]:
    """Return the samples, oldest first."""
    samples = []
    for path in sorted(list_matching_paths(state_directory / SAMPLE_DIRECTORY, SAMPLE_PATTERN)):
        if (content := read_private_file(path, AlertSample)) is None:
            raise DamagedSampleError(
                f"{path} is damaged. Run `ringvet bank restore`, or delete the file and run "
                "`ringvet bank sample-alerts` again."
            )
        samples.append(content[0])
    return samples
