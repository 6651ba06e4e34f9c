"""The integer by which a bank names one of its batches to the ring."""

_TAG_RANGE = 2**20


def create_data_revision(batch_number: int, import_unix_nanoseconds: int = 0) -> int:
    """Revisions sort like batch numbers, and differ for a number that a restored bank reuses."""
    return batch_number * _TAG_RANGE + import_unix_nanoseconds // 1000 % _TAG_RANGE


def get_batch_number(data_revision: int) -> int:
    return data_revision // _TAG_RANGE
